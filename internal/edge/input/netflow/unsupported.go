//go:build !linux

package netflow

import (
	"errors"
	"fmt"
	"log/slog"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/rivermark/sketchmon/internal/edge/meter"
)

// Open returns an error, because only Linux reports a socket's drops.
func Open(Config, *slog.Logger, prometheus.Registerer) (meter.Duplex, error) {
	return nil, fmt.Errorf("listening for NetFlow requires Linux: %w", errors.ErrUnsupported)
}
