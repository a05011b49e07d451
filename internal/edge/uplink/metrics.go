package uplink

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// Metrics may be shared by the uplinks of one process.
type Metrics struct {
	streams, relayedStreams prometheus.Gauge
	sentBytes               prometheus.Counter
	acknowledgements        *prometheus.CounterVec
}

// NewMetrics registers the metrics with registerer, which may be nil.
func NewMetrics(registerer prometheus.Registerer) *Metrics {
	factory := promauto.With(registerer)
	return &Metrics{
		streams: factory.NewGauge(prometheus.GaugeOpts{
			Name: "sketchmon_edge_coordinator_streams", Help: "Open streams to coordinators.",
		}),
		relayedStreams: factory.NewGauge(prometheus.GaugeOpts{
			Name: "sketchmon_edge_relayed_streams", Help: "Those of the open streams that a site relay carries.",
		}),
		sentBytes: factory.NewCounter(prometheus.CounterOpts{
			Name: "sketchmon_edge_sent_bytes_total", Help: "TCP payload bytes sent to coordinators and relays, including TLS and gRPC framing.",
		}),
		acknowledgements: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "sketchmon_edge_acknowledgements_total", Help: "Coordinators' answers to summaries, by outcome.",
		}, []string{"outcome"}),
	}
}
