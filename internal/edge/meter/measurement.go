// Package meter connects packet inputs to the edge. A Recorder samples and counts one
// epoch on one goroutine; a Meter hands Recorders to concurrent workers without locks.
package meter

import (
	"time"

	"github.com/rivermark/sketchmon/internal/customer"
	"github.com/rivermark/sketchmon/internal/edge/detector"
	"github.com/rivermark/sketchmon/internal/edge/packet"
	"github.com/rivermark/sketchmon/internal/edge/samples"
	"github.com/rivermark/sketchmon/internal/stats/sketch"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// SettleDelay is the time after a boundary in which an input finishes the packets that it began
// before. Collect may wait for its end, so a caller saves a wake-up by not calling earlier.
const SettleDelay = time.Millisecond

// Input is a source of per-epoch measurements. One goroutine calls its methods.
type Input interface {
	// Schedule sets the settings of an epoch. A later call for the same epoch replaces
	// them only if the input has not begun to count that epoch.
	Schedule(Settings)
	// Collect returns the measurement of an epoch that has ended, once. An epoch that
	// began without settings is Missing. The caller owns the result.
	Collect(traffic.Epoch) Measurement
	// PacketCount returns the number of packets observed since the input was opened.
	PacketCount() uint64
	Close() error
}

// Settings are the parameters of one epoch.
type Settings struct {
	Epoch traffic.Epoch
	// Probability is that with which each packet is sampled, in (0, 1].
	Probability float64
	Schema      sketch.Schema
	// ExemptKeys may be nil.
	ExemptKeys *sketch.ExemptKeys
	// Customers is the map with Schema.CustomerMapDigest.
	Customers *customer.Map
	// Balancers selects the tunnels whose inner headers give the keys. It may be nil.
	Balancers *packet.Balancers
	// HasNoEarlierTraffic states that the epoch is whole although it began before it was scheduled.
	HasNoEarlierTraffic bool
	// Samples receives every sample with all its fields. It may be nil.
	Samples *samples.Memory
	// Detector receives the samples that alert rules need, and states how soon it needs them. It may be nil.
	Detector *detector.Detector
}

// Totals are the counters of an epoch that the input maintains.
type Totals = sketch.Totals

// Measurement is the result of one epoch, ready to be sealed.
type Measurement = sketch.Measurement
