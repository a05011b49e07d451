package agent

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"net"
	"os"
	"time"

	"github.com/rivermark/sketchmon/internal/edge"
	"github.com/rivermark/sketchmon/internal/edge/join"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/internal/wait"
)

// unlimitedSpoolBytes exceeds the size of any spool.
const unlimitedSpoolBytes = 1 << 50

// JoinConfig makes the edge enroll itself, in place of Config.CredentialFile.
type JoinConfig struct {
	// TokenFile is the file that "sketchmon fleet token create" wrote.
	TokenFile string `yaml:"token_file"`
	// Name defaults to the host name with a random suffix.
	Name string `yaml:"name"`
	// HasNoEarlierTraffic declares that the host carries no traffic until the edge first reports ready.
	HasNoEarlierTraffic bool `yaml:"no_earlier_traffic"`
	// LeaveFile is a path that is created, while the edge runs, to declare that the host's traffic
	// has ended. The edge leaves if it exists when the edge is stopped.
	LeaveFile string `yaml:"leave_file"`
}

func (c Config) validateIdentity() error {
	switch hasToken := c.Join.TokenFile != ""; {
	case hasToken == (c.CredentialFile != ""):
		return errors.New("set one of credential_file (--credential), which `sketchmon fleet add` writes, and join.token_file (--join-token)")
	case !hasToken && c.Join != JoinConfig{}:
		return errors.New("join.name, join.no_earlier_traffic and join.leave_file need join.token_file (--join-token)")
	case c.Capture.Interface == "" && (c.Join.HasNoEarlierTraffic || c.Join.LeaveFile != ""):
		return errors.New("join.no_earlier_traffic and join.leave_file need capture.interface: the traffic of other inputs does not start and end with this host")
	}
	return nil
}

func (c JoinConfig) hasLeaveFile() bool {
	_, err := os.Lstat(c.LeaveFile)
	return err == nil
}

// newEdgeConfig returns nil without a TokenFile.
func (c JoinConfig) newEdgeConfig() *edge.JoinConfig {
	if c.TokenFile == "" {
		return nil
	}
	return &edge.JoinConfig{
		TokenFile: c.TokenFile, Name: c.Name, HasNoEarlierTraffic: c.HasNoEarlierTraffic,
		ShouldLeave: c.hasLeaveFile,
	}
}

// findDataDirectory also applies to a Config that is partly loaded. The packaged unit sets STATE_DIRECTORY.
func (c Config) findDataDirectory() string {
	return cmp.Or(c.DataDirectory, os.Getenv("STATE_DIRECTORY"))
}

// findRuntimeDirectory also applies to a Config that is partly loaded. After an error the result is empty.
func (c Config) findRuntimeDirectory() (string, error) {
	identityPath := cmp.Or(c.path, c.findDataDirectory())
	if c.RuntimeDirectory != "" || identityPath == "" {
		return c.RuntimeDirectory, nil
	}
	return join.FindRuntimeDirectory(identityPath)
}

// newHostConfig returns what edge.Announce and edge.Leave need of c, which may be invalid or partly loaded.
// isJoining is false if c does not describe a host that enrolls itself.
func (c Config) newHostConfig(logger *slog.Logger) (_ edge.Config, isJoining bool) {
	// Neither function adds a summary, and a wrong spool_bytes must not drop any.
	host := edge.Config{DataDirectory: c.findDataDirectory(), SpoolBytes: unlimitedSpoolBytes, Join: c.Join.newEdgeConfig(), Logger: logger}
	host.RuntimeDirectory, _ = c.findRuntimeDirectory() // Run reports the error.
	// The packaged file names a credential_file, which an operator can leave beside join.token_file.
	_, credentialErr := os.Stat(c.CredentialFile)
	return host, host.Join != nil && host.DataDirectory != "" && credentialErr != nil
}

// recordStart dates a later join from this start, should it fail. config may be invalid or partly loaded.
func recordStart(config Config) {
	client := join.Client{Directory: config.findDataDirectory(), ReadUptime: join.ReadHostUptime}
	client.RuntimeDirectory, _ = config.findRuntimeDirectory() // Run reports the error.
	if cmp.Or(client.Directory, client.RuntimeDirectory) != "" && config.Pcap.Path == "" {
		now := time.Now()
		// An edge that joins reports an unusable directory next.
		_ = wait.RunWithin(edge.DiskTimeout, func() error {
			if _ = client.RecordStart(traffic.EpochAt(now)); client.HasFailedStart() && client.Directory != "" {
				return client.RecordFailedEpochs(client.FindFirstStart(traffic.EpochAt(now)), now)
			}
			return nil
		})
	}
}

// announceHost makes the cluster expect a joining host whose edge cannot start.
func announceHost(ctx context.Context, config Config, logger *slog.Logger) {
	if host, isJoining := config.newHostConfig(logger); isJoining && config.Pcap.Path == "" {
		if err := edge.Announce(ctx, host); err != nil {
			logger.Warn("the edge cannot start, and the cluster may not know this host", "error", err)
		}
	}
}

// ReportFailedStart replaces Run for a config that LoadConfig has refused, and so has loaded in part.
func ReportFailedStart(ctx context.Context, config Config, logger *slog.Logger) {
	recordStart(config)
	announceHost(ctx, config, logger)
	awaitStartRecord(ctx, config, logger)
}

// awaitStartRecord keeps the process of a failed start running while only the default runtime directory has that start.
// That applies to process 1, whose exit ends its container and the directory.
func awaitStartRecord(ctx context.Context, config Config, logger *slog.Logger) {
	if host, isJoining := config.newHostConfig(logger); isJoining && config.Pcap.Path == "" && config.RuntimeDirectory == "" && os.Getpid() == 1 && ctx.Err() == nil {
		edge.AwaitStartRecord(ctx, host)
	}
}

// Leave ends the coverage of a host whose edge is stopped, if its leave file exists. Otherwise it does nothing.
// An error in config does not prevent the leave, since it has not prevented the host's announcement.
func Leave(ctx context.Context, config Config, logger *slog.Logger) error {
	host, isJoining := config.newHostConfig(logger)
	switch {
	case !config.Join.hasLeaveFile():
		logger.Info("not leaving: join.leave_file is not set or does not exist", "leave_file", config.Join.LeaveFile)
	case isJoining && config.SFlow.Listen == "" && config.Pcap.Path == "":
		return errors.Join(config.validate(), edge.Leave(ctx, host))
	}
	return config.validate()
}

// notifyReady tells the service manager, if it has asked, that the edge has started. See sd_notify(3).
func notifyReady(logger *slog.Logger) {
	address := os.Getenv("NOTIFY_SOCKET")
	if address == "" {
		return
	}
	connection, err := net.Dial("unixgram", address)
	if err == nil {
		defer connection.Close()
		_, err = connection.Write([]byte("READY=1"))
	}
	if err != nil {
		logger.Warn("notify the service manager", "error", err)
	}
}
