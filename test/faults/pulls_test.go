//go:build linux

package faults

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"

	"github.com/rivermark/sketchmon/internal/lab/audit"
	"github.com/rivermark/sketchmon/internal/stats/pull"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/traffic"
)

const (
	// maxProbeLength is the limit of the filter whose samples each input counts.
	maxProbeLength = 700
	// maxEnumeratedPackets limits an edge's epoch whose true counts are by packet_length, which visits every packet.
	maxEnumeratedPackets = 200_000
)

var probeFilter = "1-" + strconv.Itoa(maxProbeLength)

func newPulledProbeRequest(epoch traffic.Epoch) query.Request {
	request := newProbeRequest(epoch)
	request.ShouldPull, request.Filters = true, map[traffic.Dimension]string{traffic.PacketLength: probeFilter}
	return request
}

// sendRandomPull asks for the probe, for keys that a key list leaves to be refined, or for a top, a count or a
// series by any fields. Its keys and filters are those of random packets, so they do not depend on the samples.
func (c *harness) sendRandomPull(m *member, random *rand.Rand, lastEpoch traffic.Epoch) {
	epoch := max(c.firstEpoch, lastEpoch-traffic.Epoch(random.IntN(3)*random.IntN(3)))
	edgeIndex, direction := random.IntN(c.edgeCount), traffic.Direction(random.IntN(3)/2)
	packets := c.workload.Packets(edgeIndex, int(epoch-findZeroEpoch(c.firstEpoch, direction)))
	if packets.Count() == 0 {
		return
	}
	drawKeys := func(dimension traffic.Dimension, count int) (keys []string) {
		for range count {
			keys = append(keys, c.formatTuple(dimension, new(packets.At(random.Uint64N(packets.Count()))).Tuple(dimension)))
		}
		return slices.Compact(slices.Sorted(slices.Values(keys)))
	}
	request := newPulledProbeRequest(epoch)
	request.Direction = direction
	fields := []traffic.Dimension{traffic.SrcPrefix, traffic.Customer, traffic.DstPort, traffic.Protocol, traffic.SrcPort, traffic.TCPFlags}
	if c.tracePath == "" {
		fields = append(fields, traffic.DstAddr)
	}
	switch random.IntN(4) {
	case 0:
		request.Region = c.workload.Edges[edgeIndex].Region
	case 1:
		if request.Edge = c.workload.Edges[edgeIndex].Name; packets.Count() <= maxEnumeratedPackets {
			fields = append(fields, traffic.PacketLength)
		}
	}
	kind := random.IntN(10)
	if kind >= 2 {
		request.Filters = nil
	}
	if kind == 3 || kind == 4 {
		request.Dimension = []traffic.Dimension{traffic.SrcPrefix, traffic.DstPort}[kind-3]
		request.Keys, request.ShouldPull = drawKeys(request.Dimension, 40), false
	}
	if kind < 5 {
		c.sendRequest(m, request)
		return
	}
	random.Shuffle(len(fields), func(a, b int) { fields[a], fields[b] = fields[b], fields[a] })
	var chosen []*traffic.Field
	for _, field := range fields[:1+random.IntN(traffic.MaxFieldCount)] {
		chosen = append(chosen, field.Fields()[0])
	}
	request.Dimension, request.Filters = traffic.NewDimension(chosen...), map[traffic.Dimension]string{}
	for _, field := range fields[len(chosen):][:random.IntN(3)] {
		request.Filters[field] = drawKeys(field, 1)[0]
	}
	request.Measure = []traffic.Measure{traffic.Packets, traffic.Bytes}[random.IntN(3)/2]
	if kind == 5 {
		request.Keys, request.Region, request.Edge = drawKeys(request.Dimension, 1), "", ""
		c.sendRandomSeries(m, random, request, lastEpoch)
		return
	}
	if request.Keys = drawKeys(request.Dimension, 30); kind >= 8 {
		request.Keys, request.Limit = nil, 30
	}
	if random.IntN(3) == 0 {
		request.Epoch, request.Start, request.End = nil, epoch.Start(), lastEpoch.End()
	}
	c.sendRequest(m, request)
}

func (c *harness) formatTuple(dimension traffic.Dimension, tuple traffic.Tuple) string {
	return dimension.FormatKey(traffic.NewTupleRange(tuple, tuple), c.customers)
}

// waitForCompletePulls returns once every coordinator has pulled both directions of an epoch from every edge that can reply.
func (c *harness) waitForCompletePulls(epoch traffic.Epoch) (err error) {
	for index := 0; index < len(c.members)*traffic.DirectionCount && err == nil; index++ {
		err = waitUntil(func() error {
			request := newPulledProbeRequest(epoch)
			request.Direction = traffic.Direction(index % traffic.DirectionCount)
			sent := c.sendRequest(c.members[index/traffic.DirectionCount], request)
			if sent.err != nil {
				return fmt.Errorf("%s: %w", sent, sent.err)
			}
			for _, gap := range sent.answer.Coverage.Missing {
				if gap.Reason != traffic.ReasonDirectionNotCounted {
					return fmt.Errorf("after the faults, %s has the gap %+v", sent, gap)
				}
			}
			return nil
		})
	}
	return err
}

// keepsPushed reports whether an edge that does not reply must keep its pushed count.
func (e exchange) keepsPushed() bool {
	return !e.request.ShouldPull || !e.isRange() && e.request.Keys != nil && len(e.request.Filters) == 0 && slices.Contains(traffic.DefaultDimensions(), e.request.Dimension)
}

// checkPullGap checks a reason that only a pull gives, for one epoch.
func (c *checker) checkPullGap(sent exchange, h *summaryHistory, reason traffic.Reason) {
	c.counts["pulled gaps "+string(reason)]++
	// A bundle has no pushed count of one member that a pull could keep.
	isPossible := len(h.sent) > 0 && (!sent.keepsPushed() || h.mayBeMember && sent.request.ShouldPull)
	switch reason {
	case pull.ReasonUnsupported:
		isPossible = false
	case pull.ReasonMismatch:
		isPossible = isPossible && (len(h.sent) > 1 || !h.hasOneSpool())
	}
	if !isPossible {
		c.addViolation(audit.Durable, "%s gives the reason %s without cause: %s", sent, reason, h)
	}
}

// pulledResults is intervals about the packets of edgeIndexes in every epoch from first to last.
type pulledResults struct {
	// group names the kind of answer.
	group       string
	sent        exchange
	first, last traffic.Epoch
	edgeIndexes []int
	results     []query.Result
}

// checkPulledAnswer checks an answer that is pulled or refined, and whose coverage is valid.
func (c *checker) checkPulledAnswer(sent exchange, coveredIndexes []int) {
	answer := sent.answer
	if sent.countsProbePort() && !sent.isRange() && (len(sent.request.Filters) == 0 || sent.request.Filters[traffic.PacketLength] == probeFilter) {
		c.compareSamples(sent, coveredIndexes)
		return
	}
	first, group := traffic.EpochAt(answer.Start), "pulled"
	if !sent.request.ShouldPull {
		group = "refined"
	} else if sent.isRange() {
		group = "pulled range"
	}
	// A range does not say which epochs of a missing edge it counts.
	if answer.Coverage.CoveredEdgeEpochCount == len(coveredIndexes)*int(answer.Epoch+1-first) && len(answer.Results) > 0 &&
		(!sent.isRange() || !slices.ContainsFunc(answer.Coverage.Missing, func(gap query.Gap) bool { return gap.EpochCount != int(answer.Epoch+1-first) && first != answer.Epoch })) {
		c.pulledResults = append(c.pulledResults, pulledResults{group, sent, first, answer.Epoch, coveredIndexes, answer.Results})
	}
}

// compareSamples compares the probe's estimate with the samples that the covered edges' inputs counted themselves.
// A reply for one key is not rounded, so they are equal unless an edge has thinned the epoch or keeps its pushed count.
func (c *checker) compareSamples(sent exchange, coveredIndexes []int) {
	var lowest, highest float64
	for _, index := range coveredIndexes {
		h := &c.loadHistories(sent.answer.Epoch)[index]
		// A member of a bundle has no pushed count that could replace a thinned reply.
		if len(h.sent) != 1 || len(h.samples) != 1 || (!sent.keepsPushed() || h.mayBeMember) && isBefore(h.thinnedAt, sent.end) {
			return
		}
		low := float64(h.samples[0].ShortCount) / h.sent[0].Probability
		high := low
		if sent.keepsPushed() {
			sampled := float64(h.samples[0].Count) / h.sent[0].Probability
			low, high = h.widenProbe(min(sampled, h.sent[0].ProbeEstimate), max(sampled, h.sent[0].ProbeEstimate))
		}
		lowest += low
		highest += high
	}
	c.counts["pulled estimates compared with the samples"]++
	c.checkSum(sent, "estimate", sent.answer.Results[0].Estimate, lowest, highest, 1)
}

// checkPulledIntervals compares a sample of each group of pulledResults with the true counts.
func (c *checker) checkPulledIntervals() error {
	type tally struct{ count, heldCount, cost int }
	tallies, isChecked := map[string]tally{}, map[string]bool{}
	for _, index := range rand.New(rand.NewPCG(c.seed, 0)).Perm(len(c.pulledResults)) {
		pulled := c.pulledResults[index]
		t := tallies[pulled.group]
		needsLengths := pulled.sent.request.Filters[traffic.PacketLength] != "" || slices.Contains(pulled.sent.request.Dimension.Fields(), traffic.PacketLength.Fields()[0])
		// Answers from the same samples of the same keys would repeat the same errors.
		table := fmt.Sprint(pulled.last, pulled.sent.request.Dimension, pulled.sent.request.Filters)
		budget := c.pulledTruthBudget
		if pulled.group == "series" {
			budget *= 10 // A point has one interval, and other answers have up to 30.
		}
		if isChecked[table] || t.cost > budget || needsLengths && pulled.sent.request.Edge == "" {
			continue
		}
		isChecked[table] = true
		trueCounts, err := c.countTruth(pulled)
		if err != nil {
			return err
		}
		// An epoch's true counts have a fixed cost of about 50 edges.
		t.cost += (len(pulled.edgeIndexes) + 50) * int(pulled.last+1-pulled.first)
		for position, result := range pulled.results {
			if t.count++; result.Lower <= trueCounts[position] && trueCounts[position] <= result.Upper {
				t.heldCount++
			} else {
				c.logf("%s has %+v, and the true count is %.0f", pulled.sent, result, trueCounts[position])
			}
		}
		tallies[pulled.group] = t
	}
	for group, t := range tallies {
		c.checkIntervalGroup(group, t.count, t.heldCount)
	}
	return nil
}

// countTruth returns the true count of each of pulled's results.
func (c *checker) countTruth(pulled pulledResults) ([]float64, error) {
	request := pulled.sent.request
	filter, err := traffic.ParseFilter(request.Filters, c.customers)
	tuples := make([]traffic.Tuple, len(pulled.results))
	for position := 0; position < len(tuples) && err == nil; position++ {
		var ranges traffic.TupleRange
		ranges, err = request.Dimension.ParseKey(pulled.results[position].Key, c.customers)
		tuples[position], _ = ranges.Bounds()
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", pulled.sent, err)
	}
	trueCounts := make([]float64, len(tuples))
	for epoch := pulled.first; epoch <= pulled.last; epoch++ {
		counts := c.workload.CountTuples(pulled.edgeIndexes, int(epoch-c.zeroEpoch), request.Dimension, filter)
		c.visitAbsentPackets(pulled.edgeIndexes, epoch, func(absent *traffic.Sample) {
			if count, isNamed := counts[absent.Tuple(request.Dimension)]; isNamed && filter.Matches(absent) {
				count.Packets--
				count.Bytes -= absent.Bytes
				counts[absent.Tuple(request.Dimension)] = count
			}
		})
		for position, tuple := range tuples {
			trueCounts[position] += float64(counts[tuple].In(request.Measure))
		}
	}
	return trueCounts, nil
}
