package standalone

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/api/client"
	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/coordinator"
	"github.com/rivermark/sketchmon/internal/setup/configfile"
	"github.com/rivermark/sketchmon/internal/setup/credential"
	"github.com/rivermark/sketchmon/internal/setup/provision"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// localName is that of the coordinator and of the edge's region, and of an edge whose host name is not valid for one.
const localName = "local"

// directory has "cluster", as from "sketchmon init", and "edge". Each appears only once it is complete, so a run can be killed at any time.
type directory string

// FindDefaultDirectory returns the directory of the user who runs this process.
func FindDefaultDirectory() (string, error) {
	if os.Geteuid() == 0 {
		return "/var/lib/sketchmon/up", nil
	}
	home, err := os.UserHomeDir()
	return filepath.Join(cmp.Or(os.Getenv("XDG_STATE_HOME"), filepath.Join(home, ".local", "state")), "sketchmon"), err
}

func (d directory) formatClientPath() string {
	return filepath.Join(string(d), "cluster", "client.yaml")
}

func (d directory) formatEdgeConfigPath() string {
	return filepath.Join(string(d), "edge", "edge.yaml")
}

// prepareCoordinator creates the cluster at the first run, and returns the coordinator's configuration.
func (d directory) prepareCoordinator(port int, advertisedHost string) (config coordinator.Config, err error) {
	clusterDirectory := filepath.Join(string(d), "cluster")
	path := filepath.Join(clusterDirectory, localName, "coordinator.yaml")
	if _, err = os.Stat(clusterDirectory); errors.Is(err, fs.ErrNotExist) {
		err = createCluster(clusterDirectory, cmp.Or(port, 7700))
	}
	if err == nil {
		err = configfile.Load(path, &config)
	}
	if err != nil {
		return config, err
	}
	if _, stored, _ := net.SplitHostPort(config.API.Listen); port != 0 && stored != strconv.Itoa(port) {
		return config, fmt.Errorf("--port is %d, and %s was created with port %s; omit the flag, or choose another --directory", port, d, stored)
	}
	_, ingestPort, _ := net.SplitHostPort(config.Ingest.Listen) // LoadConfig refuses a malformed address.
	if opened := (coordinator.Listener{Listen: ":" + ingestPort, Advertise: net.JoinHostPort(advertisedHost, ingestPort)}); advertisedHost != "" && opened != config.Ingest {
		if _, err := provision.ParseNode(localName + "=" + net.JoinHostPort(advertisedHost, ingestPort)); err != nil {
			return config, fmt.Errorf("--advertise %q is not a host name or an address without a port", advertisedHost)
		}
		config.Ingest = opened
		if err := config.Validate(); err != nil {
			return config, fmt.Errorf("--advertise: %w", err)
		}
		if err := configfile.Save(path, config); err != nil {
			return config, err
		}
	}
	if config, err = coordinator.LoadConfig(path); err != nil {
		return config, err
	}
	if _, err := os.Stat(config.KeyFile); errors.Is(err, fs.ErrNotExist) {
		return config, fmt.Errorf("%w, as after a purge of the package; move %s away to start without its data, or replace the certificate authority to keep that", err, d)
	}
	return config, nil
}

// newAdminClient reaches the coordinator as its configuration says, which may have changed since the client file was written.
func newAdminClient(config coordinator.Config) (*client.Client, error) {
	authority, authorityErr := os.ReadFile(config.AuthorityFile)
	token, tokenErr := readToken(config.AdminTokenFile)
	if err := errors.Join(authorityErr, tokenErr); err != nil {
		return nil, err
	}
	// This host may not reach the advertised address, as behind a NAT. The system dials a wildcard address over loopback.
	dial := func(ctx context.Context, network, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, network, config.API.Listen)
	}
	return client.New(client.Config{URLs: []string{config.APIURL()}, Authority: string(authority), Token: token, Dial: dial})
}

func readToken(path string) (string, error) {
	data, err := os.ReadFile(path)
	return strings.TrimSpace(string(data)), err
}

func createCluster(clusterDirectory string, port int) error {
	node, err := provision.ParseNode(fmt.Sprintf("%s=127.0.0.1:%d", localName, port))
	if err != nil {
		return fmt.Errorf("--port: %w", err)
	}
	// The directory keeps its ports, so a run that cannot have them must create none.
	for _, address := range []string{node.API.Listen, node.Ingest.Listen, node.Peer.Listen} {
		listener, err := net.Listen("tcp", address)
		if err != nil {
			return fmt.Errorf("%w; choose the first of three free ports with --port", err)
		}
		listener.Close()
	}
	if err := configfile.CreateDirectory(filepath.Dir(clusterDirectory)); err != nil {
		return err
	}
	unfinished, err := os.MkdirTemp(filepath.Dir(clusterDirectory), ".cluster-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(unfinished)
	if _, err := provision.Create(provision.Options{Directory: unfinished, Shards: [][]provision.Node{{node}}}); err != nil {
		return err
	}
	return os.Rename(unfinished, clusterDirectory)
}

// waitUntilActive waits for up to readyTimeout for the coordinator, and then for as long as that is a restored copy.
func (d directory) waitUntilActive(ctx context.Context, admin *client.Client, output io.Writer) error {
	readyContext, cancel := context.WithTimeout(ctx, readyTimeout)
	defer cancel()
	isCopy := false
	if err := waitForStatus(readyContext, admin, func(status api.Status) bool { isCopy = status.CopyReason != ""; return status.Ready }); err != nil {
		return fmt.Errorf("the coordinator is not ready after %s: %w", readyTimeout, err)
	}
	if !isCopy {
		return nil
	}
	fmt.Fprintf(output, "This is a restored copy. To count again, run:\n  %[1]s recover activate --shards 1 --config %[2]s\n  %[1]s fleet confirm --config %[2]s\n",
		os.Args[0], d.formatClientPath())
	return waitForStatus(ctx, admin, func(status api.Status) bool { return status.Ready && status.CopyReason == "" })
}

// prepareEdge enrolls this host unless it has its configuration. The operator may since have changed its region.
func (d directory) prepareEdge(ctx context.Context, admin *client.Client, ingest coordinator.Listener, output io.Writer) error {
	path := d.formatEdgeConfigPath()
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := d.waitUntilActive(ctx, admin, output); err != nil {
		return err
	}
	name, _ := os.Hostname() // CheckName refuses the empty name.
	if catalog.CheckName("edge", name) != nil {
		name = localName
	}
	roster, err := admin.Roster(ctx)
	if err != nil {
		return err
	}
	// A restored cluster has this host, whose credential was lost with its disk.
	credentials := filepath.Join(filepath.Dir(path), "credentials")
	if slices.ContainsFunc(roster, func(edge traffic.Edge) bool { return edge.Name == name }) {
		_, err = admin.RotateCredentials(ctx, []string{name}, credentials)
	} else {
		_, err = admin.Enroll(ctx, []api.NewEdge{{Name: name, Region: localName}}, credentials)
	}
	if err == nil {
		err = storeLoopbackAddress(client.CredentialPath(credentials, name), ingest)
	}
	if err != nil {
		return err
	}
	return configfile.Save(path, map[string]string{"credential_file": client.CredentialPath("credentials", name), "data_directory": "data"})
}

// storeLoopbackAddress puts loopback in the credential at path, if ingest listens on every address. This host may not reach the advertised one.
func storeLoopbackAddress(path string, ingest coordinator.Listener) error {
	issued, err := credential.Load(path)
	if err != nil || !strings.HasPrefix(ingest.Listen, ":") {
		return err
	}
	issued.Coordinators = []string{"127.0.0.1" + ingest.Listen}
	return issued.Save(path)
}
