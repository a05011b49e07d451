package sflow

import (
	"slices"
	"time"

	"github.com/rivermark/sketchmon/internal/edge/input/telemetry"
)

// Under the LAG specification, flow samples name a LAG's members, and only each member's
// counter samples name the LAG. A listed LAG's members are thus unknown for one polling interval.

// membership is what counter samples have shown about the LAG of a port.
type membership struct {
	// aggregator is the LAG, or 0. isKnown is set from the port's first counter sample.
	aggregator interfaceID
	isKnown    bool
	// hasCombinedRecords is set once a LAG record has come with the interface counters, as
	// the specification requires. Interface counters alone then show that the port has left.
	hasCombinedRecords bool
	// excludedPackets were outside the interface filter while isKnown was false, from excludedTime on.
	excludedPackets float64
	excludedTime    time.Time
}

// findListedLAG returns the listed LAG of which p is a member, or nil.
func (d *device) findListedLAG(p *port) *port {
	if lag := d.ports[p.membership.aggregator]; lag != nil && lag.isListed {
		return lag
	}
	return nil
}

// mayListLAG reports whether a listed interface may be a LAG whose samples name its members.
func (d *device) mayListLAG() bool {
	return slices.ContainsFunc(d.config.Interfaces, func(index uint32) bool {
		p := d.ports[interfaceID(index)]
		return !p.isSampled && !p.isSource && p.membership.aggregator == 0
	})
}

// updateMembership applies a counter sample of p. It reports whether p has left a listed LAG, and no longer counts.
func (d *device) updateMembership(p *port, sample *counterSample) (hasLeft bool) {
	m := &p.membership
	wasMember := d.findListedLAG(p) != nil
	if sample.hasLAGRecord || sample.hasPackets && m.hasCombinedRecords {
		m.aggregator = sample.aggregator
		m.hasCombinedRecords = m.hasCombinedRecords || sample.hasPackets && sample.aggregator != 0
	}
	if m.aggregator == interfaceID(sample.source) {
		m.aggregator = 0 // A LAG's own sample may have the record too.
	}
	m.isKnown = m.isKnown || sample.hasPackets || sample.hasLAGRecord
	lag := d.findListedLAG(p)
	if lag == nil {
		return wasMember && !p.isListed
	}
	lag.isNamed = true
	lag.explainedPackets += m.excludedPackets // They have been reported as loss.
	m.excludedPackets = 0
	return false
}

// excludeSample notes a sample outside the interface filter, whose packets may yet belong to a listed interface.
func (r *sampleReader) excludeSample(sample *flowSample, mayHaveDirection bool) {
	d := r.exporter.device
	r.exporter.metrics.otherInterfaceSamples.Inc()
	if !mayHaveDirection {
		return
	}
	id := sample.selectInterface(r.direction)
	if !id.isInterface() {
		id = interfaceID(sample.source)
	}
	// p is nil if a source of several interfaces states no single one.
	p := r.findPort(id)
	weight := d.computeWeight(sample.rate)
	if p != nil && !p.membership.isKnown {
		p.membership.excludedPackets += float64(weight)
		if p.membership.excludedTime.IsZero() {
			p.membership.excludedTime = r.now
		}
	}
	key := exclusionKey{d, p}
	earlier := r.loss.exclusions[key]
	r.loss.exclusions[key] = exclusion{earlier.sampleCount + 1, max(earlier.weight, weight)}
}

type exclusionKey struct {
	device *device
	port   *port
}

// exclusion holds one epoch's samples of a port outside the interface filter, each of at most weight packets.
type exclusion struct {
	sampleCount int
	weight      uint32
}

// addExclusionLoss adds the excluded samples that may be of a listed interface, in an epoch that ends at end.
func (r *Receiver) addExclusionLoss(loss *epochLoss, end time.Time) {
	for key, excluded := range loss.exclusions {
		var mayBeListed bool
		switch d, p := key.device, key.port; {
		case p == nil: // An occasional broadcast is within what every upper bound allows for.
			mayBeListed = excluded.sampleCount >= telemetry.AllowedSampleCount
		case p.membership.isKnown:
			mayBeListed = d.findListedLAG(p) != nil
		default: // A port that is never polled is no member. If it is one, the LAG's counters show it.
			mayBeListed = end.Sub(p.membership.excludedTime) <= r.config.SilenceTimeout && d.mayListLAG()
		}
		if mayBeListed {
			loss.addSamples(unknownInterface, float64(excluded.sampleCount), float64(excluded.weight))
		}
	}
}
