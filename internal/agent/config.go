// Package agent is the edge process: it opens the configured input, runs an edge on
// it, and serves the edge's metrics.
package agent

import (
	"errors"
	"fmt"

	"github.com/rivermark/sketchmon/internal/configfile"
	"github.com/rivermark/sketchmon/internal/contract"
	"github.com/rivermark/sketchmon/internal/input/pcap"
)

// Config is an edge's YAML file. Relative paths are relative to that file.
type Config struct {
	// CredentialFile is the file that "sketchmon fleet add" wrote for this edge.
	CredentialFile string `yaml:"credential_file"`
	DataDirectory  string `yaml:"data_directory"`
	// SpoolBytes limits the unacknowledged summaries. Zero selects edge.DefaultSpoolBytes.
	SpoolBytes int64 `yaml:"spool_bytes"`
	// MetricsListen is the loopback host:port of /metrics and /healthz. Empty serves neither.
	MetricsListen string `yaml:"metrics_listen"`

	// Exactly one input is set.
	Pcap pcap.Config `yaml:"pcap"`
}

// LoadConfig reads the file at path into config. Run validates the result.
func LoadConfig(path string, config *Config) error {
	if err := configfile.Load(path, config); err != nil {
		return err
	}
	configfile.ResolvePaths(path, &config.CredentialFile, &config.DataDirectory, &config.Pcap.Path)
	return nil
}

func (c Config) validate() error {
	switch {
	case c.CredentialFile == "":
		return errors.New("credential_file (--credential) is not set; `sketchmon fleet add` writes that file")
	case c.DataDirectory == "":
		return errors.New("data_directory (--data-directory) is not set")
	case c.SpoolBytes != 0 && c.SpoolBytes < contract.MaxSummaryBytes:
		return fmt.Errorf("spool_bytes %d is less than the largest summary, %d", c.SpoolBytes, contract.MaxSummaryBytes)
	}
	return nil
}
