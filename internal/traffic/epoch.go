// Package traffic defines the values that every other package shares: epochs,
// edges, dimensions, keys and sampled packets.
package traffic

import "time"

// EpochDuration is the length of every epoch.
const EpochDuration = 10 * time.Second

// ClockTolerance is the largest offset between an edge's clock and its
// coordinator's clock at which the edge still counts as covered.
const ClockTolerance = 500 * time.Millisecond

// Epoch N covers Unix time [10 N, 10 (N + 1)) seconds.
type Epoch int64

// EpochsPerDay is the number of epochs in 24 hours. It is untyped, since it is both a count and a difference of epochs.
const EpochsPerDay = 24 * 60 * 60 / 10

// EpochAt returns the epoch that contains t, which must not precede 1970.
func EpochAt(t time.Time) Epoch {
	return Epoch(t.Unix() / int64(EpochDuration/time.Second))
}

// Start returns the first instant of the epoch, in UTC.
func (e Epoch) Start() time.Time {
	return time.Unix(int64(e)*int64(EpochDuration/time.Second), 0).UTC()
}

// End returns the first instant after the epoch, in UTC.
func (e Epoch) End() time.Time { return (e + 1).Start() }
