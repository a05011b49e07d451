package pull

import (
	"github.com/rivermark/sketchmon/internal/stats/aggregate"
	"github.com/rivermark/sketchmon/internal/stats/coverage"
	"github.com/rivermark/sketchmon/internal/stats/sketch"
	"github.com/rivermark/sketchmon/internal/stats/summary"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// Commitment describes one edge's committed summary of one epoch, in one direction.
type Commitment struct {
	coverage.Source
	// Digest is the result of ComputeDigest.
	Digest      uint64
	Probability float64
	interfaces  summary.InterfaceList
}

// NewCommitment describes a parsed summary whose encoding has digest.
func NewCommitment(whole *summary.Summary, direction traffic.Direction, digest uint64) Commitment {
	commitment := Commitment{Source: coverage.Describe(whole, direction), Digest: digest}
	if sealed := whole.SelectDirection(direction); sealed != nil {
		commitment.Probability, commitment.interfaces = sealed.Probability, sealed.Interfaces
	}
	return commitment
}

// sumSelectedTotals returns the totals of the interfaces that query selects. isKnown is false if the summary lacks them.
func (c *Commitment) sumSelectedTotals(query *Query) (packetCount, byteCount uint64, isKnown bool) {
	if len(query.Interfaces) == 0 {
		return c.PacketCount, c.ByteCount, true
	}
	totals, isKnown := c.listInterfaces()
	packetCount, byteCount = query.SumSelectedInterfaces(totals)
	return packetCount, byteCount, isKnown
}

func (c *Commitment) listInterfaces() (_ traffic.InterfaceTotals, isKnown bool) {
	var header summary.Header
	header.PacketCount, header.ByteCount, header.Interfaces = c.PacketCount, c.ByteCount, c.interfaces
	return header.ListInterfaces()
}

// SumSelectedInterfaces returns the sum of the elements of totals for which SelectsInterface is true.
func (q *Query) SumSelectedInterfaces(totals traffic.InterfaceTotals) (packetCount, byteCount uint64) {
	for _, total := range totals {
		if q.SelectsInterface(traffic.EncodeInterface(total.Name)) {
			packetCount += total.PacketCount
			byteCount += total.ByteCount
		}
	}
	return packetCount, byteCount
}

// Epoch is what a shard has committed for one epoch. A Round does not modify it.
type Epoch struct {
	Roster *aggregate.Roster
	// CustomerMapDigest is that of the map which the epoch's schema prescribes.
	CustomerMapDigest uint64
	Commitments       map[traffic.EdgeID]Commitment
	// IsDeleted is set if retention has deleted the epoch's summaries.
	IsDeleted bool
	// EstimateLoad may be nil.
	EstimateLoad coverage.LoadEstimator
	// Schema and LoadSummaries are needed only for Query.KeepsPushed.
	Schema        sketch.Schema
	LoadSummaries SummaryLoader
}
