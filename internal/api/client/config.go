package client

import (
	"context"
	"errors"
	"fmt"
	"net"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/setup/httpurl"
)

// Config says how to reach a cluster. It is also the format of the client configuration file.
type Config struct {
	// URLs are the base URLs of coordinators, in order of preference.
	URLs []string `yaml:"urls"`
	// Authority is the PEM certificate of the cluster's authority. If it is empty,
	// an https URL is verified against the system's roots.
	Authority string `yaml:"authority,omitempty"`
	// Token is the read token or the admin token.
	Token string `yaml:"token,omitempty"`
	// ShardCount is the number of shards that have been created, or 0. A restore can make the cluster forget some of them.
	ShardCount int `yaml:"shard_count,omitempty"`
	// Dial connects to a coordinator. Nil selects TCP.
	Dial func(ctx context.Context, network, address string) (net.Conn, error) `yaml:"-"`
}

// Validate rejects a malformed URL, and one that would expose Token to the network.
func (c Config) Validate() error {
	if len(c.URLs) == 0 {
		return errors.New("urls is empty; list at least one coordinator, such as https://coordinator-1:7700")
	}
	for index, text := range c.URLs {
		parsed, err := httpurl.Parse(text)
		if err != nil {
			return fmt.Errorf("coordinator URL %d of %d %w", index+1, len(c.URLs), err)
		}
		if parsed.Scheme == "http" && c.Token != "" && !api.IsLoopbackHost(parsed.Host) {
			return fmt.Errorf("coordinator URL %q would send the token unencrypted; use https", httpurl.Redact(text))
		}
	}
	return nil
}
