package telemetry

import (
	"cmp"
	"math"

	"github.com/rivermark/sketchmon/internal/edge/meter"
	"github.com/rivermark/sketchmon/internal/stats/interval"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// BoundPackets returns the upper bound, at the confidence of an interval, of a sum of estimates that has the given variance.
func BoundPackets(variance float64, estimates ...float64) uint64 {
	const maxLostPackets = 1 << 50 // Summaries hold more, but sums of many must stay exact.
	bound := interval.Z * math.Sqrt(variance)
	for _, packets := range estimates {
		bound += packets
	}
	return uint64(math.Ceil(min(bound, maxLostPackets)))
}

// MarkMissing makes measurement Missing. An earlier reason stands.
func MarkMissing(measurement *meter.Measurement, reason traffic.Reason) {
	measurement.Missing = cmp.Or(measurement.Missing, reason)
	measurement.Tables = nil
}
