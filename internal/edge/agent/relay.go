package agent

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"github.com/rivermark/sketchmon/internal/network"
	"github.com/rivermark/sketchmon/internal/relay"
	"github.com/rivermark/sketchmon/internal/setup/credential"
)

// RelayConfig describes a site relay, which runs alone or within an edge's process.
type RelayConfig struct {
	// CredentialFile is the file that "sketchmon fleet relay add" wrote. Empty runs no relay.
	CredentialFile string `yaml:"credential_file"`
	// Listen is a host:port. Empty selects the port of the credential's address, on every interface.
	Listen string `yaml:"listen"`
}

// openRelay loads the credential of config, and opens its port.
func openRelay(config RelayConfig, logger *slog.Logger, registerer prometheus.Registerer) (relay.Config, net.Listener, error) {
	own, err := credential.LoadRelay(config.CredentialFile)
	if err != nil {
		return relay.Config{}, nil, err
	}
	listener, err := network.ListenTCP(cmp.Or(config.Listen, own.FormatListenAddress()))
	if err != nil {
		return relay.Config{}, nil, fmt.Errorf("open the relay's port: %w", err)
	}
	logger.Info("relay started", "relay", own.Relay, "region", own.Region, "listen", listener.Addr())
	registerer = prometheus.WrapRegistererWith(prometheus.Labels{"relay": own.Relay}, registerer)
	return relay.Config{Credential: own, Logger: logger, Registerer: registerer}, listener, nil
}

// RunRelays runs relays without an edge, until ctx ends or one fails.
func RunRelays(ctx context.Context, configs []RelayConfig, metrics MetricsConfig, logger *slog.Logger) error {
	registry := prometheus.NewRegistry()
	if metrics.Listen != "" {
		server, err := serveMetrics(metrics, registry)
		if err != nil {
			return err
		}
		defer server.Close()
	}
	group, ctx := errgroup.WithContext(ctx)
	isRunning := map[string]bool{}
	for _, config := range configs {
		relayConfig, listener, err := openRelay(config, logger, registry)
		if name := relayConfig.Credential.Relay; err == nil && isRunning[name] {
			err = errors.Join(fmt.Errorf("two credentials are of relay %q", name), listener.Close())
		}
		if err != nil {
			group.Go(func() error { return err })
			return group.Wait()
		}
		isRunning[relayConfig.Credential.Relay] = true
		group.Go(func() error { return relay.Run(ctx, relayConfig, listener) })
	}
	notifyReady(logger)
	return group.Wait()
}

// startRelay runs a relay in the background until stop is called. It outlasts the edge's context, since an edge that leaves still reports.
func startRelay(config RelayConfig, logger *slog.Logger, registerer prometheus.Registerer) (stop func(), _ error) {
	relayConfig, listener, err := openRelay(config, logger, registerer)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(context.Background())
	done := make(chan struct{})
	go func() {
		defer close(done)
		if err := relay.Run(ctx, relayConfig, listener); err != nil {
			logger.Error("the relay has stopped; its edges use their next route", "error", err)
		}
	}()
	return func() {
		cancel()
		<-done
	}, nil
}
