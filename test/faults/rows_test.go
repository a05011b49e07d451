//go:build linux

package faults

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/stats/samplerow"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// sendRandomRowRead asks for a top of the sample rows of up to three epochs. Its largest keys have most of the
// rows, so a block that is stored twice, or is lost beside its section, puts their true counts outside their bounds.
func (c *harness) sendRandomRowRead(m *member, random *rand.Rand) {
	last := samplerow.FindLastEpoch(time.Now())
	if last < c.firstEpoch {
		return
	}
	first := c.firstEpoch + traffic.Epoch(random.Int64N(int64(last-c.firstEpoch)+1))
	request := query.Request{
		Start: first.Start(), End: min(first+traffic.Epoch(random.IntN(3)), last).End(), ShouldReadRows: true, Limit: 10,
		Direction: traffic.Direction(random.IntN(3) / 2), Measure: []traffic.Measure{traffic.Packets, traffic.Bytes}[random.IntN(2)],
	}
	fields := []traffic.Dimension{traffic.Customer, traffic.DstPort, traffic.Protocol, traffic.TCPFlags}
	random.Shuffle(len(fields), func(a, b int) { fields[a], fields[b] = fields[b], fields[a] })
	var chosen []*traffic.Field
	for _, field := range fields[:1+random.IntN(traffic.MaxFieldCount)] {
		chosen = append(chosen, field.Fields()[0])
	}
	request.Dimension = traffic.NewDimension(chosen...)
	switch edge := c.workload.Edges[random.IntN(c.edgeCount)]; random.IntN(4) {
	case 0:
		request.Region = edge.Region
	case 1:
		request.Edge = edge.Name
	}
	c.sendRequest(m, request)
}

// checkRowAnswer keeps the intervals of an answer from sample rows for checkPulledIntervals. checkRange has compared its total.
func (c *checker) checkRowAnswer(sent exchange, coveredIndexes []int) {
	answer := sent.answer
	c.counts["answers from sample rows"]++
	first := traffic.EpochAt(answer.Start)
	epochCount := int(answer.Epoch + 1 - first)
	// A range does not say which epochs of a missing edge it counts.
	isPartlyCounted := func(gap query.Gap) bool { return epochCount > 1 && gap.EpochCount != epochCount }
	if answer.Coverage.CoveredEdgeEpochCount == len(coveredIndexes)*epochCount && len(answer.Results) > 0 && !slices.ContainsFunc(answer.Coverage.Missing, isPartlyCounted) {
		c.pulledResults = append(c.pulledResults, pulledResults{"sample rows", sent, first, answer.Epoch, coveredIndexes, answer.Results})
	}
}
