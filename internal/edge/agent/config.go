// Package agent is the edge process: it opens the configured input, runs an edge on
// it, and serves the edge's metrics.
package agent

import (
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"github.com/rivermark/sketchmon/internal/contract"
	"github.com/rivermark/sketchmon/internal/edge/input/ebpf"
	"github.com/rivermark/sketchmon/internal/edge/input/netflow"
	"github.com/rivermark/sketchmon/internal/edge/input/pcap"
	"github.com/rivermark/sketchmon/internal/edge/input/sflow"
	"github.com/rivermark/sketchmon/internal/setup/configfile"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// Config is an edge's YAML file. Relative paths are relative to that file.
type Config struct {
	// CredentialFile is the file that "sketchmon fleet add" wrote for this edge.
	CredentialFile string     `yaml:"credential_file"`
	Join           JoinConfig `yaml:"join"`
	DataDirectory  string     `yaml:"data_directory"`
	// RuntimeDirectory is set only by a flag, since it must be known if the file is refused. See join.Client.
	RuntimeDirectory string `yaml:"-"`
	// path is that of LoadConfig, or empty.
	path string
	// SpoolBytes limits the stored summaries. Zero selects edge.DefaultSpoolBytes.
	SpoolBytes int64 `yaml:"spool_bytes"`
	// SampleMemoryBytes and SampleRetention limit the samples that answer pulls. Zero selects 96 MiB and 15 minutes.
	SampleMemoryBytes int64         `yaml:"sample_memory_bytes"`
	SampleRetention   time.Duration `yaml:"sample_retention"`
	Metrics           MetricsConfig `yaml:"metrics"`
	// Relay runs a site relay in the edge's process.
	Relay RelayConfig `yaml:"relay"`
	// Labels are those of the edge. A label that an operator sets for it overrides one of the same name.
	Labels traffic.Labels `yaml:"labels"`
	// Balancers are the prefixes of the load balancers whose tunnels count by their inner headers.
	Balancers []netip.Prefix `yaml:"balancers"`

	// Exactly one input is set.
	Capture ebpf.Config    `yaml:"capture"`
	SFlow   sflow.Config   `yaml:"sflow"`
	NetFlow netflow.Config `yaml:"netflow"`
	Pcap    pcap.Config    `yaml:"pcap"`

	// Reload, unless nil, returns the present content of the file. Run calls it at each SIGHUP.
	Reload func() (Config, error) `yaml:"-"`
}

// MetricsConfig describes the listener of /metrics and /healthz.
type MetricsConfig struct {
	// Listen is a host:port. Empty serves nothing.
	Listen string `yaml:"listen"`
	// CertificateFile and KeyFile turn on TLS, which every address but loopback requires.
	CertificateFile string `yaml:"certificate_file"`
	KeyFile         string `yaml:"key_file"`
}

// LoadConfig reads the file at path into config. Run validates the result.
// After an error config has the valid keys, which ReportFailedStart and Leave need.
func LoadConfig(path string, config *Config) error {
	err := configfile.Load(path, config)
	if err != nil {
		configfile.LoadValidKeys(path, config)
	}
	config.path = path
	configfile.ResolvePaths(path, &config.CredentialFile, &config.DataDirectory, &config.Pcap.Path,
		&config.Join.TokenFile, &config.Join.LeaveFile, &config.Metrics.CertificateFile, &config.Metrics.KeyFile, &config.Relay.CredentialFile)
	return err
}

func (c Config) validate() error {
	inputs := slices.DeleteFunc([]string{c.Capture.Interface, c.SFlow.Listen, c.NetFlow.Listen, c.Pcap.Path}, func(name string) bool { return name == "" })
	switch {
	case len(inputs) != 1:
		return fmt.Errorf("%d inputs are set; set one of capture.interface (--interface), sflow.listen (--sflow), netflow.listen and pcap.path (--pcap)", len(inputs))
	case c.Relay.Listen != "" && c.Relay.CredentialFile == "":
		return errors.New("relay.listen is set without relay.credential_file (--relay-credential)")
	case c.DataDirectory == "":
		return errors.New("data_directory (--data-directory) is not set")
	case c.SpoolBytes != 0 && c.SpoolBytes < contract.MaxSummaryBytes:
		return fmt.Errorf("spool_bytes %d is less than the largest summary, %d", c.SpoolBytes, contract.MaxSummaryBytes)
	}
	return c.validateIdentity()
}
