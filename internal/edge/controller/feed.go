package controller

import (
	"math/rand/v2"

	"github.com/rivermark/sketchmon/internal/stats/bundle"
	"github.com/rivermark/sketchmon/internal/stats/sketch"
	"github.com/rivermark/sketchmon/internal/stats/summary"
)

// EncodeFeed returns the feed of the summary encoded, or nil if that must travel by itself. roundings and measurements
// have the arguments of Rounding.Seal for each of its directions, in order.
func EncodeFeed(encoded []byte, roundings []Rounding, measurements []sketch.Measurement, random *rand.Rand) []byte {
	parts := make([]bundle.Part, len(measurements))
	for index := range measurements {
		limits, measurement := &roundings[index].Site, &measurements[index]
		if !roundings[index].canFeed {
			return nil
		}
		parts[index] = bundle.Part{
			RecordPart: summary.RecordPart{Measurement: measurement, MaxError: limits.ComputeCutError(float64(measurement.PacketCount)), Quantum: limits.CutQuantum},
			Allowance:  bundle.Allowance{Quantum: limits.Quantum, SiteQuantum: limits.SiteQuantum, SiteShare: limits.SiteShare},
		}
	}
	return bundle.EncodeFeed(encoded, parts, random)
}
