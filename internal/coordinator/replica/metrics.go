package replica

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	writeSeconds, applySeconds, readSeconds prometheus.Histogram
	droppedMessages, installedSnapshots     prometheus.Counter
	sentBytes, skippedBytes                 prometheus.Counter
}

func newMetrics(registerer prometheus.Registerer, n *Node) *metrics {
	const prefix = "sketchmon_replica_"
	factory := promauto.With(registerer)
	addGauge := func(name, help string, read func(*core) uint64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: prefix + name, Help: help}, func() float64 {
			n.mutex.Lock()
			defer n.mutex.Unlock()
			return float64(read(n.core))
		})
	}
	addGauge("term", "Raft term.", func(c *core) uint64 { return c.log.hardState.term })
	addGauge("leader_id", "Raft ID of the leader, or 0 if none is known.", func(c *core) uint64 { return c.leadership.leaderID })
	addGauge("voters", "Number of voting members.", func(c *core) uint64 { return uint64(len(buildConfState(c.membership).Voters)) })
	addGauge("commit_index", "Last log index known to be committed.", func(c *core) uint64 { return c.log.hardState.commit })
	addGauge("applied_index", "Last log index applied.", func(c *core) uint64 { return c.applied.index })
	addGauge("log_bytes", "Size of the retained log entries.", func(c *core) uint64 { return uint64(c.log.totalBytes) })
	addGauge("stall_percent", "Recent share of the time in which this process could not run.", func(c *core) uint64 { return uint64(c.stalls.measurePercent()) })
	newHistogram := func(name, help string) prometheus.Histogram {
		return factory.NewHistogram(prometheus.HistogramOpts{Name: prefix + name, Help: help, Buckets: prometheus.ExponentialBuckets(0.001, 2, 13)})
	}
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: prefix + name, Help: help})
	}
	return &metrics{
		writeSeconds:       newHistogram("log_write_seconds", "Duration of one group commit to the log."),
		applySeconds:       newHistogram("apply_seconds", "Duration of applying one log entry."),
		readSeconds:        newHistogram("read_barrier_seconds", "Time that a read waits for a quorum and for the entries before it."),
		droppedMessages:    newCounter("dropped_messages_total", "Messages not sent because a peer was unreachable or slow."),
		installedSnapshots: newCounter("installed_snapshots_total", "Snapshots received and installed."),
		sentBytes:          newCounter("snapshot_sent_bytes_total", "Keys and values sent in snapshots."),
		skippedBytes:       newCounter("snapshot_skipped_bytes_total", "Keys and values left out of snapshots because the receiver had them."),
	}
}
