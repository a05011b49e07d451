package analyze

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/edge/input/inputtest"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/traffic"
)

const uptimeOffset = 20

var sflowRequest = query.Request{Dimension: traffic.DstPort, Keys: []string{"443"}}

// buildSFlowFrames returns 200 datagrams, a second apart, each with one sample at 1 in 1,000 for each source, input and output.
func buildSFlowFrames(firstSequence uint32, paths ...[3]uint32) (frames [][]byte) {
	sampled := inputtest.BuildUDPFrame(caseClient, caseService, 443, nil)
	for sequence := firstSequence; sequence < firstSequence+200; sequence++ {
		var samples [][]byte
		for _, path := range paths {
			samples = append(samples, inputtest.SFlowSample{Source: path[0], Input: path[1], Output: path[2], Rate: 1000, Frame: sampled}.Encode())
		}
		datagram := inputtest.BuildSFlowDatagram("192.0.2.1", sequence, samples...)
		binary.BigEndian.PutUint32(datagram[uptimeOffset:], 100_000_000+1000*sequence)
		frames = append(frames, inputtest.BuildUDPFrame("192.0.2.101", "192.0.2.200", 6343, datagram))
	}
	return frames
}

func TestSFlowPartsCountOnceInAnyOrder(t *testing.T) {
	const fileHeaderBytes = 24
	for _, firstSequence := range []uint32{1, 5000} {
		frames := slices.Concat(buildSFlowFrames(firstSequence, [3]uint32{1, 1, 2}), buildSFlowFrames(firstSequence+200, [3]uint32{1, 1, 2}))
		file := inputtest.BuildCapture(time.Second, frames...)
		recordBytes := (len(file) - fileHeaderBytes) / len(frames)
		header, early, late := file[:fileHeaderBytes], file[fileHeaderBytes:][:200*recordBytes], file[fileHeaderBytes+200*recordBytes:]
		for name, test := range map[string]struct {
			capture       []byte
			expectedTotal float64
		}{
			"swapped":                 {slices.Concat(header, late, early), 400_000},
			"repeated":                {slices.Concat(header, early, late, early, late), 400_000},
			"swapped with an overlap": {slices.Concat(header, early[100*recordBytes:], late, early), 400_000},
			"swapped around a gap":    {slices.Concat(header, late, early[:100*recordBytes]), 300_000},
			"swapped with a gap":      {slices.Concat(header, late, early[:100*recordBytes], early[101*recordBytes:]), 399_000},
		} {
			answer := run(t, test.capture, Options{Probability: 1, IsSFlow: true}, sflowRequest)
			if answer.Total != test.expectedTotal || answer.Partial != (test.expectedTotal < 400_000) {
				t.Errorf("%s, from number %d: total is %g and partial %t, expected %g of 400000", name, firstSequence, answer.Total, answer.Partial, test.expectedTotal)
			}
		}
	}
}

// Six parts in a random order, of which one may be absent.
func TestSFlowPartsShowOnlyTheirGapsInAnyOrder(t *testing.T) {
	const fileHeaderBytes = 24
	bounds := []int{0, 70, 72, 73, 150, 170, 250}
	for _, firstSequence := range []uint32{1, 5000, 1<<32 - 150, 1<<32 - 71} {
		var frames [][]byte
		sampled := inputtest.BuildUDPFrame(caseClient, caseService, 443, nil)
		for index := range uint32(250) {
			sequence := firstSequence + index
			sample := inputtest.SFlowSample{Source: 1, Input: 1, Output: 2, Rate: 1000, Sequence: sequence, Pool: 1000 * sequence, Frame: sampled}
			datagram := inputtest.BuildSFlowDatagram("192.0.2.1", sequence, sample.Encode())
			binary.BigEndian.PutUint32(datagram[uptimeOffset:], 100_000_000+1000*sequence)
			frames = append(frames, inputtest.BuildUDPFrame("192.0.2.101", "192.0.2.200", 6343, datagram))
		}
		file := inputtest.BuildCapture(time.Second, frames...)
		recordBytes := (len(file) - fileHeaderBytes) / len(frames)
		random := rand.New(rand.NewPCG(1, 2))
		for range 60 {
			// Nothing shows an absent first or last part, and -1 omits none.
			order, omitted := random.Perm(len(bounds)-1), []int{-1, -1, -1, 1, 2, 3, 4}[random.IntN(7)]
			capture, expectedTotal := slices.Clone(file[:fileHeaderBytes]), 0
			for _, part := range order {
				if part != omitted {
					capture = append(capture, file[fileHeaderBytes:][bounds[part]*recordBytes:bounds[part+1]*recordBytes]...)
					expectedTotal += 1000 * (bounds[part+1] - bounds[part])
				}
			}
			answer := run(t, capture, Options{Probability: 1, IsSFlow: true}, sflowRequest)
			if answer.Total != float64(expectedTotal) || answer.Partial != (omitted >= 0) {
				t.Errorf("order %v without part %d, from number %d: total is %g and partial %t, expected %d", order, omitted, firstSequence, answer.Total, answer.Partial, expectedTotal)
			}
		}
	}
}

func TestSFlowCountsEachPacketOnceWithoutDirection(t *testing.T) {
	for name, test := range map[string]struct {
		paths         [][3]uint32
		expectedTotal float64
		hasWarning    bool
	}{
		"both ends":             {[][3]uint32{{2, 1, 2}, {1, 1, 2}}, 200_000, true},
		"ingress has no output": {[][3]uint32{{2, 1, 2}, {1, 1, 0}}, 200_000, true},
		"one port in both ways": {[][3]uint32{{1, 1, 2}, {1, 2, 1}}, 400_000, false},
		"egress only":           {[][3]uint32{{2, 1, 2}, {1, 2, 1}}, 400_000, false},
		"ends are unknown":      {[][3]uint32{{2, 0, 2}, {1, 1, 0}}, 400_000, true}, // The lower bound is halved.
	} {
		hasWarning := false
		options := Options{Probability: 1, IsSFlow: true, Warn: func(string) { hasWarning = true }}
		answer := run(t, inputtest.BuildCapture(time.Second, buildSFlowFrames(1, test.paths...)...), options, sflowRequest)
		if answer.Total != test.expectedTotal || answer.Partial || hasWarning != test.hasWarning || hasWarning && answer.Results[0].Lower > 200_000 {
			t.Errorf("%s: result is %+v, partial %t, warning %t, expected %g and warning %t", name, answer.Results[0], answer.Partial, hasWarning, test.expectedTotal, test.hasWarning)
		}
	}
}
