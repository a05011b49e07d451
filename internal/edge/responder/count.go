package responder

import (
	"cmp"
	"math"
	"math/bits"
	"math/rand/v2"
	"slices"

	"github.com/rivermark/sketchmon/internal/edge/samples"
	"github.com/rivermark/sketchmon/internal/stats/pull"
	"github.com/rivermark/sketchmon/internal/stats/sketch"
	"github.com/rivermark/sketchmon/internal/stats/summary"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/querypb"
)

// A pull's table has about an entry for each byte of its reply, which is several times what the
// reply can hold. A larger one would only miss the processor's cache. The limits are 200 KB and 3 MB.
const minEntryCount, maxEntryCount = 1 << 12, 1 << 16

// Count answers request, whose decoded query it takes, from the memory of the edge with the given
// ID. It also returns the bytes of samples that it read, as a measure of its work.
func Count(memory *samples.Memory, edge traffic.EdgeID, query *pull.Query, request *querypb.PullRequest, random *rand.Rand) (reply *querypb.PullReply, readBytes int) {
	reply = &querypb.PullReply{Id: request.GetId()}
	byteLimit := min(max(int(request.GetByteLimit()), 1), pull.MaxReplyBytes)
	var measurement sketch.Measurement
	memory.Read(query.First, query.EpochCount, func(epochs []*samples.Epoch) {
		if readBytes = selectEpochs(epochs, query, request.GetExcludedEpochs(), reply); readBytes >= 0 {
			measurement = measureEpochs(epochs, query, byteLimit, random)
		}
	})
	if readBytes < 0 {
		return reply, 0
	}
	options := summary.Options{Edge: edge, Schema: query.Schema(), ByteLimit: byteLimit, SkipsTrials: true}
	reply.Summary = summary.Seal(options, measurement, random)
	return reply, readBytes
}

// selectEpochs sets the epochs that are not counted to nil, and describes the result in reply.
// It returns the size of the others, or -1 if there are none.
func selectEpochs(epochs []*samples.Epoch, query *pull.Query, excluded pull.EpochSet, reply *querypb.PullReply) (byteCount int) {
	omit := func(index int, reason traffic.Reason) {
		epochs[index] = nil
		reply.OmittedEpochs = pull.EpochSet(reply.OmittedEpochs).With(index)
		reply.Reason = string(reason)
	}
	byteCount = -1
	fields := query.ListFields()
	for index, epoch := range epochs {
		switch {
		case excluded.Contains(index):
			epochs[index] = nil
		case epoch == nil:
			omit(index, pull.ReasonNotRetained)
		case epoch.RecountedDigest != 0 && fields.Contains(traffic.Customer):
			omit(index, traffic.ReasonConfigurationMismatch)
		case epoch.Unobserved&fields != 0:
			omit(index, pull.ReasonNotObserved)
		default:
			reply.Digest += cmp.Or(epoch.RecountedDigest, epoch.Digest)
			byteCount = max(byteCount, 0) + epoch.ByteCount
		}
	}
	return byteCount
}

// selectTotals returns the totals of epoch, with the packets and bytes of only the interfaces that query selects.
func selectTotals(epoch *samples.Epoch, query *pull.Query) sketch.Totals {
	totals := epoch.Totals
	if len(query.Interfaces) == 0 || !epoch.Interfaces.IsComplete(totals.PacketCount) {
		return totals
	}
	totals.PacketCount, totals.ByteCount = query.SumSelectedInterfaces(epoch.Interfaces)
	return totals
}

// measureEpochs counts the epochs that are not nil. One summary has one probability, so it thins them all to the lowest of theirs.
func measureEpochs(epochs []*samples.Epoch, query *pull.Query, byteLimit int, random *rand.Rand) sketch.Measurement {
	probability := 1.0
	for _, epoch := range epochs {
		if epoch != nil {
			probability = min(probability, epoch.RetainedProbability)
		}
	}
	counter := sketch.NewSampleCounter(sketch.SampleConfig{
		Dimension:     query.Schema().Dimensions[0],
		Probability:   probability,
		Seed:          random.Uint64(),
		MaxEntryCount: min(max(1<<bits.Len(uint(byteLimit/2)), minEntryCount), maxEntryCount),
	})
	base := sketch.Measurement{Epoch: query.Last(), Direction: query.Direction}
	matchSample := query.NewMatcher()
	var lostSamples, ambiguousSamples float64
	// The cut-off samples that may match are at most all of them, and at most the matching samples that lack the same fields.
	var cutOffSamples, candidateCounts [len(traffic.CutOffSets)]float64
	fields := query.ListFields()
	var selected [1]traffic.Sample
	for index, epoch := range epochs {
		if epoch == nil {
			continue
		}
		base.AddTotals(sketch.Measurement{Totals: selectTotals(epoch, query)})
		lostSamples += float64(epoch.Totals.CountLostSamples(false)) * (probability / epoch.Probability)
		ambiguousSamples += float64(epoch.Totals.AmbiguousSamples) * (probability / epoch.Probability)
		for set, sampleCount := range epoch.Totals.CutOffSamples {
			cutOffSamples[set] += float64(sampleCount) * (probability / epoch.Probability)
		}
		readsCutOffField := epoch.Totals.CountCutOffSamples(fields) > 0
		filter := query.Filter
		if readsCutOffField {
			filter = nil // A sample that lacks a field of the filter may still be a candidate.
		}
		for sample := range epoch.DrawCandidates(probability, random.Uint64(), filter) {
			if readsCutOffField {
				if absentFields := sample.ListAbsentFields(); absentFields != 0 && query.MayMatch(sample, absentFields) {
					candidateCounts[slices.Index(traffic.CutOffSets[:], absentFields)]++
				}
			}
			keyIndex, isMatch := matchSample(sample)
			if !isMatch {
				continue
			}
			if selected[0] = *sample; query.StepEpochCount > 0 {
				selected[0].SrcPort = uint32(query.FindStepKey(keyIndex, query.First+traffic.Epoch(index)).Value) // pull.StepDimension
			}
			counter.Add(selected[:])
		}
	}
	base.AmbiguousSamples = uint64(math.Ceil(ambiguousSamples))
	base.LostSamples = uint64(math.Ceil(lostSamples)) + base.AmbiguousSamples
	for set, sampleCount := range cutOffSamples {
		base.CutOffSamples[set] = uint64(min(math.Ceil(sampleCount), candidateCounts[set]))
	}
	return counter.Measure(base)
}
