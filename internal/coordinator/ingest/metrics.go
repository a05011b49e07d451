package ingest

import (
	"net"
	"strings"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/rivermark/sketchmon/internal/coordinator/phase"
	"github.com/rivermark/sketchmon/internal/network"
	"github.com/rivermark/sketchmon/proto/ingestpb"
)

type metrics struct {
	receivedBytes, sentBytes        prometheus.Counter
	hints                           prometheus.Counter
	refusedCredentials              prometheus.Counter
	outcomes                        map[ingestpb.Acknowledgement_Outcome]prometheus.Counter
	bundledSummaries                prometheus.Counter
	acceptedBundles, refusedBundles prometheus.Counter
	beforeEnrollment                prometheus.Counter
	sent, validated                 phase.Timer
	queuedBytes                     *prometheus.GaugeVec
	commitSeconds                   *prometheus.HistogramVec
}

type queueMetrics struct {
	queuedBytes   prometheus.Gauge
	commitSeconds prometheus.Observer
}

func newMetrics(registerer prometheus.Registerer, server *Server) *metrics {
	factory := promauto.With(prometheus.WrapRegistererWithPrefix("sketchmon_ingest_", registerer))
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	m := &metrics{
		receivedBytes:      newCounter("received_bytes_total", "TCP payload bytes received from edges and relays, including TLS and gRPC framing."),
		sentBytes:          newCounter("sent_bytes_total", "TCP payload bytes sent to edges and relays, including TLS and gRPC framing."),
		hints:              newCounter("hints_total", "Load hints received."),
		refusedCredentials: newCounter("refused_credentials_total", "Calls with a missing, wrong or revoked credential."),
		outcomes:           map[ingestpb.Acknowledgement_Outcome]prometheus.Counter{},
		sent:               phase.NewTimer(registerer, phase.Send),
		validated:          phase.NewTimer(registerer, phase.Validate),
		queuedBytes: factory.NewGaugeVec(prometheus.GaugeOpts{
			Name: "queued_bytes", Help: "Bytes of summaries that are waiting for their commit.",
		}, []string{"queue"}),
		commitSeconds: factory.NewHistogramVec(prometheus.HistogramOpts{
			Name: "commit_seconds", Help: "Time from proposing a batch of summaries until it is applied.",
			Buckets: prometheus.ExponentialBuckets(0.001, 2, 14),
		}, []string{"queue"}),
	}
	outcomes := factory.NewCounterVec(prometheus.CounterOpts{Name: "summaries_total", Help: "Summaries answered, by outcome."}, []string{"outcome"})
	for outcome := ingestpb.Acknowledgement_OUTCOME_ACCEPTED; outcome <= ingestpb.Acknowledgement_OUTCOME_RETRY; outcome++ {
		m.outcomes[outcome] = outcomes.WithLabelValues(strings.ToLower(strings.TrimPrefix(outcome.String(), "OUTCOME_")))
	}
	m.beforeEnrollment = outcomes.WithLabelValues("before_enrollment")
	m.bundledSummaries = newCounter("bundled_summaries_total", "Summaries that were answered as members of a relay's bundle.")
	bundles := factory.NewCounterVec(prometheus.CounterOpts{Name: "bundles_total", Help: "Relays' bundles answered, by outcome: accepted or refused."}, []string{"outcome"})
	m.acceptedBundles, m.refusedBundles = bundles.WithLabelValues("accepted"), bundles.WithLabelValues("refused")
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "disconnected_relays", Help: "Relays of the shard's regions that have no working stream."},
		func() float64 { return float64(server.countDisconnectedRelays()) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "relayed_edges", Help: "Streams of edges that a relay carries."},
		func() (edgeCount float64) {
			for _, count := range server.CountRelayedEdges() {
				edgeCount += float64(count)
			}
			return edgeCount
		})
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "connected_edges", Help: "Edges with an open stream."},
		func() float64 { return float64(server.ConnectedEdgeCount()) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "backlog_summaries", Help: "Summaries that connected edges have yet to backfill."},
		func() float64 { return float64(server.BacklogCount()) })
	return m
}

func (m *metrics) newQueueMetrics(queue string) queueMetrics {
	return queueMetrics{m.queuedBytes.WithLabelValues(queue), m.commitSeconds.WithLabelValues(queue)}
}

// countingListener counts the bytes of its connections, below TLS.
type countingListener struct {
	net.Listener
	metrics *metrics
}

func (l countingListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return network.CountingConn{Conn: connection, ReceivedBytes: l.metrics.receivedBytes, SentBytes: l.metrics.sentBytes}, nil
}
