package edge

import (
	"cmp"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/rivermark/sketchmon/internal/edge/meter"
	"github.com/rivermark/sketchmon/internal/edge/responder"
	"github.com/rivermark/sketchmon/internal/edge/uplink"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// Metrics may be shared by the edges of one process. Gauges then show the edge that sealed last.
type Metrics struct {
	uplink    *uplink.Metrics
	responder *responder.Metrics

	packets, sampledPackets, lostPackets, lostSamples prometheus.Counter
	excessPackets                                     prometheus.Counter
	summaryBytes, droppedSummaries, spoolErrors       prometheus.Counter
	epochs                                            *prometheus.CounterVec
	probability, pendingSummaries, retainedSummaries  prometheus.Gauge
}

// NewMetrics registers the metrics with registerer, which may be nil.
func NewMetrics(registerer prometheus.Registerer) *Metrics {
	const prefix = "sketchmon_edge_"
	factory := promauto.With(registerer)
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: prefix + name, Help: help})
	}
	newGauge := func(name, help string) prometheus.Gauge {
		return factory.NewGauge(prometheus.GaugeOpts{Name: prefix + name, Help: help})
	}
	return &Metrics{
		uplink:            uplink.NewMetrics(registerer),
		responder:         responder.NewMetrics(registerer),
		packets:           newCounter("packets_total", "Packets observed in sealed epochs."),
		sampledPackets:    newCounter("sampled_packets_total", "Packets sampled in sealed epochs."),
		lostPackets:       newCounter("lost_packets_total", "Packets dropped before sampling."),
		lostSamples:       newCounter("lost_samples_total", "Samples dropped before they were counted."),
		excessPackets:     newCounter("excess_packets_total", "Upper bound on the counted packets that were dropped later, or counted twice."),
		summaryBytes:      newCounter("summary_bytes_total", "Encoded size of sealed summaries."),
		droppedSummaries:  newCounter("dropped_summaries_total", "Unacknowledged summaries dropped from a full spool."),
		spoolErrors:       newCounter("spool_errors_total", "Failed writes to the spool."),
		probability:       newGauge("sampling_probability", "Sampling probability of the last sealed epoch."),
		pendingSummaries:  newGauge("pending_summaries", "Earlier summaries that were unacknowledged, or due to a restored shard, at the last boundary."),
		retainedSummaries: newGauge("retained_summaries", "Acknowledged summaries that the spool retains for a restored shard."),
		epochs: factory.NewCounterVec(prometheus.CounterOpts{
			Name: prefix + "epochs_total", Help: "Sealed epochs, by the reason for which they are missing, or covered.",
		}, []string{"coverage"}),
	}
}

// recordEpoch sums the directions. The probability is that of the first.
func (m *Metrics) recordEpoch(measurements []meter.Measurement, missing traffic.Reason, summaryBytes int) {
	m.epochs.WithLabelValues(string(cmp.Or(missing, "covered"))).Inc()
	for _, measurement := range measurements {
		m.packets.Add(float64(measurement.PacketCount))
		m.sampledPackets.Add(float64(measurement.SampledCount))
		m.lostPackets.Add(float64(measurement.LostPackets - measurement.AmbiguousPackets))
		m.lostSamples.Add(float64(measurement.LostSamples - measurement.AmbiguousSamples))
		m.excessPackets.Add(float64(measurement.ExcessPackets))
	}
	m.summaryBytes.Add(float64(summaryBytes))
	m.probability.Set(measurements[0].Probability)
}
