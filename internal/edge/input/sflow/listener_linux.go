package sflow

import (
	"cmp"
	"log/slog"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/rivermark/sketchmon/internal/edge/input/telemetry"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// Listener is the meter.Duplex of an sFlow socket.
type Listener struct{ *telemetry.Listener[*Receiver] }

// Open starts to receive datagrams.
func Open(config Config, logger *slog.Logger, registerer prometheus.Registerer) (*Listener, error) {
	l, err := newListener(config, logger, registerer)
	if err != nil {
		return nil, err
	}
	l.Start()
	return l, nil
}

// newListener returns a Listener that reads its socket only in Collect.
func newListener(config Config, logger *slog.Logger, registerer prometheus.Registerer) (*Listener, error) {
	if err := config.validate(); err != nil {
		return nil, err
	}
	hasWriter, shared := false, new(telemetry.Amendments)
	l, err := telemetry.NewListener(telemetry.ListenerConfig{
		Protocol: "sFlow", Address: config.Listen, Directions: config.Direction, MaxPacketBytes: cmp.Or(config.MaxPacketBytes, DefaultMaxPacketBytes),
		Amendments: shared, Logger: logger, Registerer: registerer,
	}, func(direction traffic.Direction, registerer prometheus.Registerer) *Receiver {
		own := config
		own.Direction = directions(0).With(direction)
		receiver := NewReceiver(own, registerer)
		receiver.amendments, receiver.isEvidenceReadOnly, hasWriter = shared, hasWriter, true
		receiver.loadExporters()
		return receiver
	})
	return &Listener{l}, err
}

// Reconfigure applies the Exporters and Ignore of config, in every direction. After an error, nothing has changed.
func (l *Listener) Reconfigure(config Config) error {
	if err := config.validate(); err != nil {
		return err
	}
	return l.UpdateReceivers(func(r *Receiver) error {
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
