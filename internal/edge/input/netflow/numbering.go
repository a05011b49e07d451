package netflow

import (
	"math/bits"
	"time"

	"github.com/rivermark/sketchmon/internal/edge/input/telemetry"
)

// A numbering is a way to number datagrams: a combination of the bits below. 0 is the standard of each version,
// such as that of RFC 7011, section 3.1. The values are stored. See journal/netflow-numberings.md.
type numbering uint8

const (
	// omitsOptions does not count options records.
	omitsOptions numbering = 1 << iota
	// includesOwn states the count after the datagram's records, as softflowd and Open vSwitch's NetFlow 5 do.
	includesOwn
	// countsTemplates also counts template records, as Huawei routers do.
	countsTemplates
	// countsMessages takes one number for all counted records of an IPFIX message, as VPP does.
	countsMessages
	// separatesTemplates has a second counter for the NetFlow 9 datagrams without a data set, as H3C devices do.
	separatesTemplates
)

// numberings is indexed by version.
var numberings = [...][]numbering{
	version5: {0, includesOwn},
	version9: {0, separatesTemplates},
	versionIPFIX: {
		0, omitsOptions, includesOwn, countsTemplates, countsMessages,
		omitsOptions | includesOwn, omitsOptions | countsTemplates, countsMessages | omitsOptions, countsMessages | countsTemplates,
	},
}

// usage is the records of a datagram that can take numbers. A datagram of NetFlow 9 has a dataCount of 1.
type usage struct {
	dataCount, optionsCount, templateCount uint32
	// isPartial is set if the datagram has further records, which cannot be decoded yet.
	isPartial bool
}

// locate returns the first number of a datagram, and the one after its last.
func (n numbering) locate(sequence uint32, u usage) (start, end uint32) {
	count := u.dataCount
	if n&omitsOptions == 0 {
		count += u.optionsCount
	}
	if n&countsTemplates != 0 {
		count += u.templateCount
	}
	if n&countsMessages != 0 {
		count = min(count, 1)
	}
	if n&includesOwn != 0 {
		return sequence - count, sequence
	}
	return sequence, sequence + count
}

// The candidate with the lowest penalty is the exporter's numbering. Loss and reordering cost all candidates alike.
const (
	// gapPenalty is also charged for each bit by which a candidate differs from the preferred one, which wins a tie.
	// One gap that another numbering would explain thus remains a loss, and two do not.
	gapPenalty = 2
	// overlapPenalty is for a number that is used twice, which no fault of the network explains.
	overlapPenalty = 8
	// refutationPenalty above the lowest deletes a candidate until the exporter restarts.
	refutationPenalty = 24
	// maxAlternativeGapCount limits the gaps of a candidate that is not chosen.
	maxAlternativeGapCount = 4
)

// candidate reads a domain's datagrams by one numbering.
type candidate struct {
	numbering numbering
	penalty   int
	// counters is indexed by selectCounter.
	counters [2]counter
	gaps     telemetry.Gaps
	// placement is that of the last observed datagram.
	placement placement
}

type counter struct {
	// first is the number of the first datagram, and next the one that follows the latest.
	first, next           uint32
	firstTime, latestTime time.Time
}

// placement is how a datagram relates to the earlier ones of its counter.
type placement uint8

const (
	// placedAhead is the first datagram, or one after a gap.
	placedAhead placement = iota
	placedNext
	placedLate
	// placedOverlapping has the numbers of other records.
	placedOverlapping
)

// computePenalty returns the penalty of n before any datagram.
func (n numbering) computePenalty(preferred numbering) int {
	if n == preferred {
		return -1
	}
	return gapPenalty * bits.OnesCount8(uint8(n^preferred))
}

const softflowdTemplateCount = 4

// hasSoftflowdTemplates reports whether d has the four templates of softflowd: for IPv4 and IPv6, each followed by one for ICMP.
func (d *domain) hasSoftflowdTemplates() bool {
	for id, source := range map[uint16]slot{1024: slotSourceIPv4, 2048: slotSourceIPv6} {
		transport, icmp := d.templates[id], d.templates[id+1]
		if transport == nil || icmp == nil || !transport.has(source) || !icmp.has(source) || !transport.has(slotSourcePort) || icmp.has(slotSourcePort) {
			return false
		}
	}
	return true
}

// preferNumbering starts a new domain with the numbering of the exporter that it resembles.
// Under includesOwn, the first larger datagram has the same numbers as a loss has by the standard.
func (d *domain) preferNumbering(preferred numbering) {
	if candidates := d.sequence.candidates; d.restartCount == 0 && candidates[0].numbering == 0 {
		for index, c := range candidates {
			candidates[index].penalty += c.numbering.computePenalty(preferred) - c.numbering.computePenalty(0)
		}
	}
}

// listCandidates returns the numberings of version, with the preferred one first.
func listCandidates(version uint16, preferred numbering) (candidates []candidate) {
	for index, n := range numberings[version] {
		candidates = append(candidates, candidate{numbering: n, penalty: n.computePenalty(preferred)})
		if n == preferred {
			candidates[0], candidates[index] = candidates[index], candidates[0]
		}
	}
	return candidates
}

func (c *candidate) selectCounter(h *header) *counter {
	if c.numbering&separatesTemplates != 0 && h.hasOnlyTemplates {
		return &c.counters[1]
	}
	return &c.counters[0]
}

// observe sets c.placement.
func (c *candidate) observe(h *header, u usage, now time.Time, index datagramIndex, maxGapCount int) {
	own := c.selectCounter(h)
	start, end := c.numbering.locate(h.sequence, u)
	c.placement = placedAhead
	switch advance := int32(start - own.next); {
	case own.firstTime.IsZero():
		own.first, own.firstTime = h.sequence, now
	case advance == 0:
		c.placement = placedNext
	case advance > 0:
		c.penalty += gapPenalty
		c.gaps.Add(telemetry.Gap{
			Start: own.next, End: start, MissingCount: uint32(advance), StartTime: own.latestTime, EndTime: now, EndIndex: uint64(index),
		}, maxGapCount)
	default:
		isFilled, closedCount := c.gaps.Fill(start, end)
		c.placement, c.penalty = placedLate, c.penalty-gapPenalty*closedCount
		if precedesFirst := int32(end-own.first) <= 0 && now.Sub(own.firstTime) < telemetry.MaxLateness; !isFilled && start != end && !precedesFirst {
			c.placement, c.penalty = placedOverlapping, c.penalty+overlapPenalty
		}
		return
	}
	own.next, own.latestTime = end, now
}
