package sflow

import (
	"strconv"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	datagrams, samples, discarded, lossEpochs *prometheus.CounterVec
	silentExporters                           prometheus.Gauge
}

// exporterMetrics holds one exporter's series. docs/internals/inputs.md defines each outcome.
type exporterMetrics struct {
	receivedDatagrams, duplicateDatagrams, skippedDatagrams, lateDatagrams prometheus.Counter

	countedSamples, counterSamples, otherDirectionSamples, otherInterfaceSamples prometheus.Counter
	unscaledSamples, undecodableSamples, droppedSamples, ambiguousSamples        prometheus.Counter
}

func newMetrics(registerer prometheus.Registerer) metrics {
	factory := promauto.With(registerer)
	newCounter := func(name, help string, labels ...string) *prometheus.CounterVec {
		return factory.NewCounterVec(prometheus.CounterOpts{Name: name, Help: help}, labels)
	}
	m := metrics{
		datagrams: newCounter("sketchmon_sflow_datagrams_total", "sFlow datagrams by exporter. Those lost are skipped minus late.",
			"exporter", "sub_agent", "outcome"),
		samples:    newCounter("sketchmon_sflow_samples_total", "sFlow samples by exporter, unscaled.", "exporter", "sub_agent", "outcome"),
		discarded:  newCounter("sketchmon_sflow_discarded_datagrams_total", "Datagrams that were not attributed to an exporter.", "reason"),
		lossEpochs: newCounter("sketchmon_sflow_loss_epochs_total", "Epochs with known or assumed loss, by cause.", "cause"),
		silentExporters: factory.NewGauge(prometheus.GaugeOpts{
			Name: "sketchmon_sflow_silent_exporters", Help: "Expected exporters that were silent in the last epoch.",
		}),
	}
	for _, cause := range lossCauseNames {
		m.lossEpochs.WithLabelValues(cause) // A series that starts at 1 shows no increase.
	}
	return m
}

func (id agentID) labels() prometheus.Labels {
	return prometheus.Labels{"exporter": id.address.String(), "sub_agent": strconv.FormatUint(uint64(id.subAgent), 10)}
}

func (m metrics) addExporter(id agentID) exporterMetrics {
	datagrams := m.datagrams.MustCurryWith(id.labels())
	samples := m.samples.MustCurryWith(id.labels())
	return exporterMetrics{
		receivedDatagrams:     datagrams.WithLabelValues("received"),
		duplicateDatagrams:    datagrams.WithLabelValues("duplicate"),
		skippedDatagrams:      datagrams.WithLabelValues("skipped"),
		lateDatagrams:         datagrams.WithLabelValues("late"),
		countedSamples:        samples.WithLabelValues("counted"),
		counterSamples:        samples.WithLabelValues("counter"),
		otherDirectionSamples: samples.WithLabelValues("other_direction"),
		otherInterfaceSamples: samples.WithLabelValues("other_interface"),
		ambiguousSamples:      samples.WithLabelValues("unknown_direction"),
		unscaledSamples:       samples.WithLabelValues("unknown_rate"),
		undecodableSamples:    samples.WithLabelValues("undecodable"),
		droppedSamples:        samples.WithLabelValues("dropped"),
	}
}

func (m metrics) deleteExporter(id agentID) {
	m.datagrams.DeletePartialMatch(id.labels())
	m.samples.DeletePartialMatch(id.labels())
}
