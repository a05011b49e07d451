package sflow

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/rivermark/sketchmon/internal/edge/input/telemetry"
)

// device is a switch or host. Its sub-agents share one set of interfaces.
type device struct {
	config ExporterConfig
	// ports holds the interfaces that are listed, or that a sample has named.
	ports       map[interfaceID]*port
	sourceCount int
	// rate is that of the newest sample, or else the configured one. It is 0 if there is neither.
	rate uint32
	// clusterSize is the most packets that one random decision has recently taken.
	clusterSize telemetry.RecentMax
	// hasSelectedSample is set once a sample in the counted direction has passed the
	// interface filter, and hasOtherDirection once one was skipped for its direction.
	hasSelectedSample, hasOtherDirection bool
	directionProof                       directionProof
	samplesBuffers                       bool
	// pathSamplers is filled only by a Receiver that counts every sample.
	pathSamplers map[path]pathSampler
	// hasUnknownInput is set by such a Receiver once a sample on egress has named no input.
	hasUnknownInput bool
}

// port is an interface or a LAG, in the direction that counts.
type port struct {
	// name caches the result of nameInterface.
	name     string
	isListed bool
	// isNamed is set once a flow or counter sample has named the port.
	isNamed bool
	// isSampled is set once a sample of the port has been selected.
	isSampled bool
	// isSource is set once the port has taken a sample that names it.
	isSource bool
	// isInputOfEgressSample is set by a Receiver that counts every sample, once one on egress has named this input.
	isInputOfEgressSample bool
	directionProof        directionProof
	membership            membership

	// counters are those of the last counter sample, if hasCounters is set. The samples
	// since then stand for explainedPackets.
	counters        packetCounters
	counterSequence uint32
	hasCounters     bool
	counterTime     time.Time
	// hasInterval is set once two counter samples have measured its traffic.
	hasInterval      bool
	explainedPackets float64
	reconciler       reconciler
	// shortfall is the packets of the last counter interval that no sample explains.
	shortfall float64
}

func newDevice(config ExporterConfig) *device {
	d := &device{config: config, ports: map[interfaceID]*port{}, pathSamplers: map[path]pathSampler{}, rate: config.chooseRate(0)}
	for _, index := range config.Interfaces {
		d.ports[interfaceID(index)] = &port{isListed: true}
	}
	return d
}

// isIncluded reports whether the interface filter accepts one of ids, or its LAG.
func (d *device) isIncluded(ids ...interfaceID) bool {
	return len(d.config.Interfaces) == 0 || slices.ContainsFunc(ids, func(id interfaceID) bool {
		p := d.ports[id]
		return p != nil && (p.isListed || d.findListedLAG(p) != nil)
	})
}

// explainPackets sets packets against the counters of p, and of its LAG if that is listed.
func (d *device) explainPackets(p *port, packets float64) {
	p.explainedPackets += packets
	if lag := d.findListedLAG(p); lag != nil {
		lag.explainedPackets += packets
	}
}

// setDirectionProof records that the device and its ports with the given ids are sampled in the counted direction.
func (d *device) setDirectionProof(proof directionProof, ids ...interfaceID) {
	d.directionProof = proof
	for _, id := range ids {
		if p := d.ports[id]; p != nil {
			p.directionProof = proof
		}
	}
}

// isObserved reports whether samples have shown that an interface is sampled in direction, the counted one.
func (d *device) isObserved(id interfaceID, direction directions) bool {
	return d.ports[id] != nil && d.ports[id].directionProof.isValid(direction)
}

// lacksDirection reports whether the device has shown samples only in the opposite of direction, the counted one.
func (d *device) lacksDirection(direction directions) bool {
	return d.hasOtherDirection && !d.directionProof.isValid(direction)
}

// hasCounters reports whether an interface's counters are compared with its samples.
func (d *device) hasCounters(id interfaceID) bool {
	return d.ports[id] != nil && d.ports[id].hasCounters && !d.config.IgnoresCounters
}

// isMeasuredByCounters reports whether the device has interface counters, and each has measured an interval.
func (d *device) isMeasuredByCounters() (isMeasured bool) {
	for _, p := range d.ports {
		if p.hasCounters && !p.hasInterval {
			return false
		}
		isMeasured = isMeasured || p.hasInterval
	}
	return isMeasured && !d.config.IgnoresCounters
}

// hasUnseenPort reports whether no sample has named one of the listed interfaces.
func (d *device) hasUnseenPort() bool {
	return slices.ContainsFunc(d.config.Interfaces, func(index uint32) bool { return !d.ports[interfaceID(index)].isNamed })
}

// computeWeight returns the most packets that one random decision stands for at a source's rate.
func (d *device) computeWeight(rate uint32) uint32 {
	return uint32(min(uint64(cmp.Or(rate, d.rate, 1))*uint64(max(d.clusterSize.Get(), 1)), math.MaxUint32))
}

// advanceCounters stores a port's counters, and returns the interval that they end.
// isValid is false for the first counters, and for those that were cleared.
func (p *port) advanceCounters(counters packetCounters, sequence uint32) (interval tally, isValid bool) {
	interval.explained = p.explainedPackets
	_, isContinued := measureIncrease(p.counterSequence, sequence)
	isValid = p.hasCounters && isContinued
	for i, count := range counters {
		// An agent states an unknown counter as the largest value.
		if count != math.MaxUint32 && p.counters[i] != math.MaxUint32 {
			increase, isIncrease := measureIncrease(p.counters[i], count)
			interval.counted += float64(increase)
			isValid = isValid && isIncrease
		}
	}
	p.counters = counters
	p.counterSequence = sequence
	p.hasCounters = true
	p.hasInterval = p.hasInterval || isValid
	p.explainedPackets = 0
	return interval, isValid
}
