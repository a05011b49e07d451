package agent

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"os/signal"
	"sync"
	"syscall"

	"github.com/rivermark/sketchmon/internal/edge/input/netflow"
	"github.com/rivermark/sketchmon/internal/edge/input/sflow"
	"github.com/rivermark/sketchmon/internal/edge/meter"
)

// subscribeToReloads returns the channel of SIGHUP. Without a configuration file, that signal keeps its default action.
func subscribeToReloads(config Config) chan os.Signal {
	signals := make(chan os.Signal, 1)
	if config.Reload != nil {
		signal.Notify(signals, syscall.SIGHUP)
	}
	return signals
}

// startReloader applies the file's exporters to input at each signal, until stop is called.
func startReloader(ctx context.Context, signals <-chan os.Signal, config Config, input meter.Duplex, logger *slog.Logger) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var reloader sync.WaitGroup
	reloader.Go(func() {
		for {
			select {
			case <-ctx.Done():
				return
			case <-signals:
			}
			if err := reloadExporters(config, input); err != nil {
				logger.Error("the reload has changed nothing", "error", err)
			} else {
				logger.Info("reloaded exporters and ignore; other keys apply at the next start")
			}
		}
	})
	return func() {
		cancel()
		reloader.Wait()
	}
}

func reloadExporters(config Config, input meter.Duplex) error {
	reloaded, err := config.Reload()
	if err != nil {
		return err
	}
	switch listener := input.(type) {
	case interface{ Reconfigure(sflow.Config) error }:
		return listener.Reconfigure(reloaded.SFlow)
	case interface{ Reconfigure(netflow.Config) error }:
		return listener.Reconfigure(reloaded.NetFlow)
	default:
		return errors.New("only exporters and ignore of sflow and netflow can be reloaded; restart the edge")
	}
}
