package netflow

import (
	"net/netip"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	datagrams, records, discarded, lossEpochs *prometheus.CounterVec
	silentExporters                           prometheus.Gauge
}

type exporterMetrics struct {
	receivedDatagrams, duplicateDatagrams prometheus.Counter
	records                               [outcomeCount]prometheus.Counter
}

var outcomeNames = [outcomeCount]string{"counted", "skipped", "no_traffic", "held", "lost"}

func newMetrics(registerer prometheus.Registerer) metrics {
	factory := promauto.With(registerer)
	newCounter := func(name, help string, labels ...string) *prometheus.CounterVec {
		return factory.NewCounterVec(prometheus.CounterOpts{Name: name, Help: help}, labels)
	}
	m := metrics{
		datagrams:  newCounter("sketchmon_netflow_datagrams_total", "NetFlow and IPFIX datagrams by exporter.", "exporter", "outcome"),
		records:    newCounter("sketchmon_netflow_records_total", "Data records by exporter. A held record later gets a second outcome.", "exporter", "outcome"),
		discarded:  newCounter("sketchmon_netflow_discarded_datagrams_total", "Datagrams that were not decoded.", "reason"),
		lossEpochs: newCounter("sketchmon_netflow_loss_epochs_total", "Epochs with known or assumed loss, by cause.", "cause"),
		silentExporters: factory.NewGauge(prometheus.GaugeOpts{
			Name: "sketchmon_netflow_silent_exporters", Help: "Expected exporters that were silent in the last epoch.",
		}),
	}
	for _, c := range causes {
		m.lossEpochs.WithLabelValues(c.name) // A series that starts at 1 shows no increase.
	}
	return m
}

func (m metrics) addExporter(address netip.Addr) (added exporterMetrics) {
	added.receivedDatagrams = m.datagrams.WithLabelValues(address.String(), "received")
	added.duplicateDatagrams = m.datagrams.WithLabelValues(address.String(), "duplicate")
	for outcome, name := range outcomeNames {
		added.records[outcome] = m.records.WithLabelValues(address.String(), name)
	}
	return added
}

func (m metrics) deleteExporter(address netip.Addr) {
	m.datagrams.DeletePartialMatch(prometheus.Labels{"exporter": address.String()})
	m.records.DeletePartialMatch(prometheus.Labels{"exporter": address.String()})
}
