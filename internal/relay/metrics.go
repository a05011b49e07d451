package relay

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	channels, streams           prometheus.Gauge
	receivedBytes, sentBytes    prometheus.Counter
	bundles                     prometheus.Counter
	bundledFeeds, returnedFeeds prometheus.Counter
}

// newMetrics registers the metrics with registerer, which may be nil.
func newMetrics(registerer prometheus.Registerer) *metrics {
	const prefix = "sketchmon_relay_"
	factory := promauto.With(registerer)
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: prefix + name, Help: help})
	}
	feeds := factory.NewCounterVec(prometheus.CounterOpts{
		Name: prefix + "feeds_total", Help: "Edges' feeds, by outcome: bundled, or returned to an edge that then sends its summary.",
	}, []string{"outcome"})
	return &metrics{
		channels:      factory.NewGauge(prometheus.GaugeOpts{Name: prefix + "edge_streams", Help: "Streams of edges that a coordinator has accepted."}),
		streams:       factory.NewGauge(prometheus.GaugeOpts{Name: prefix + "coordinator_streams", Help: "Open streams to coordinators."}),
		receivedBytes: newCounter("received_bytes_total", "TCP payload bytes received from edges, including TLS."),
		sentBytes:     newCounter("sent_bytes_total", "TCP payload bytes sent to coordinators, including TLS and gRPC framing."),
		bundles:       newCounter("bundles_total", "Bundles sent, including rebuilt ones."),
		bundledFeeds:  feeds.WithLabelValues("bundled"),
		returnedFeeds: feeds.WithLabelValues("returned"),
	}
}
