package netflow

import (
	"cmp"
	"fmt"
	"log/slog"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/rivermark/sketchmon/internal/edge/input/telemetry"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// Listener is the meter.Duplex of a NetFlow socket.
type Listener struct{ *telemetry.Listener[*Receiver] }

// Open starts to receive datagrams.
func Open(config Config, logger *slog.Logger, registerer prometheus.Registerer) (*Listener, error) {
	if err := config.validate(); err != nil {
		return nil, err
	}
	hasWriter, shared := false, new(telemetry.Amendments)
	l, err := telemetry.NewListener(telemetry.ListenerConfig{
		Protocol: "NetFlow", Address: config.Listen, Directions: config.Direction, MaxPacketBytes: cmp.Or(config.MaxPacketBytes, DefaultMaxPacketBytes),
		// To sample a flow record would add the square of its size to the variance.
		CountsAllRecords: config.FindMaxDelay() > 0,
		Amendments:       shared, Logger: logger, Registerer: registerer,
	}, func(direction traffic.Direction, registerer prometheus.Registerer) *Receiver {
		r := newReceiver(config, direction, registerer)
		r.amendments, r.isReadOnly, hasWriter = shared, hasWriter, true
		r.loadState()
		return r
	})
	if err != nil {
		return nil, err
	}
	l.Start()
	return &Listener{l}, nil
}

// Reconfigure applies the Exporters and Ignore of config, in every direction. After an error, nothing has changed.
func (l *Listener) Reconfigure(config Config) error {
	return l.UpdateReceivers(func(r *Receiver) error {
		config.Listen, config.Direction = r.config.Listen, r.config.Direction
		if err := config.validate(); err != nil {
			return err
		}
		if current, next := r.config.FindMaxDelay(), config.FindMaxDelay(); next != current {
			return fmt.Errorf("the longest max_delay would change from %s to %s; restart the edge", current, next)
		}
		r.reconfigure(config)
		return nil
	})
}

// ExportExporters implements edge.ExporterRoster.
func (l *Listener) ExportExporters() ([]byte, error) {
	l.Mutex.Lock()
	defer l.Mutex.Unlock()
	return l.Receiver.exportRoster()
}

// RestoreExporters implements edge.ExporterRoster, for every direction.
func (l *Listener) RestoreExporters(encoded []byte) (traffic.Epoch, error) {
	return l.RestoreReceivers(func(r *Receiver) (traffic.Epoch, error) { return r.restoreRoster(encoded) })
}
