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
		load, lengthRatio := float64(measurement.PacketCount), 1.0
		if maxBytes := load * float64(measurement.MaxPacketBytes); maxBytes > 0 {
			lengthRatio = min(float64(measurement.ByteCount)/maxBytes, 1)
		}
		parts[index] = bundle.Part{
			RecordPart: summary.RecordPart{Measurement: measurement, MaxError: limits.ComputeCutError(load, lengthRatio), Quantum: limits.CutQuantum},
			Allowance:  bundle.Allowance{Quantum: limits.Quantum, SiteQuantum: limits.SiteQuantum, SiteShare: limits.SiteShare},
		}
	}
	return bundle.EncodeFeed(encoded, parts, random)
}
