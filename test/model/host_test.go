package model

import (
	"cmp"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/rivermark/sketchmon/internal/customer"
	"github.com/rivermark/sketchmon/internal/edge/detector"
	"github.com/rivermark/sketchmon/internal/edge/meter"
	"github.com/rivermark/sketchmon/internal/testcluster"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// never is the epoch of an event that has not happened.
const never traffic.Epoch = math.MaxInt32

// host is a machine with traffic, and what the model knows about it.
type host struct {
	*testcluster.Host
	scale uint64

	// The host has traffic from firstEpoch to lastEpoch. Answers may also expect it, without
	// traffic, from earliestEpoch to latestEpoch.
	earliestEpoch, firstEpoch, lastEpoch, latestEpoch traffic.Epoch
	// assignments holds what the operator has stated, by ascending first epoch.
	assignments []assignment
	// isKnown is set once the host is enrolled, or has certainly reached a coordinator.
	isKnown bool
	// knownEpoch is when isKnown was last set. blindEpochs are required although a restore has made the host unknown.
	knownEpoch  traffic.Epoch
	blindEpochs []epochRange
	// isCovered has the epochs after the removal in which an answer has counted the edge.
	isCovered map[traffic.Epoch]bool
	// needsRefill is set from a restore of the host's shard until deliveredEpoch rises again.
	needsRefill bool
	// isForgotten is set if the host had ended when the operator found its enrollment lost.
	isForgotten bool
	// mayLackEnd is set from a restore, which may have lost the host's removal or leave, until the operator has checked that.
	mayLackEnd                             bool
	isRemoved, isRotated, isStartCorrected bool
	// isEndCorrected is set by a removal as of an earlier time.
	isEndCorrected bool
	// wasRefused is set if the host began with an expired token or a taken name. mayBeRefused is set if
	// it also had no credential when the reads under check began.
	wasRefused, mayBeRefused bool
	// tokenName names the join token in the host's token file.
	tokenName string
	// deliveredEpoch is the last epoch whose summary has had ample time to arrive.
	deliveredEpoch traffic.Epoch

	// joinedAt is when the host was created, and startedAt the last start of its edge.
	joinedAt, startedAt time.Time
	// connectedAt is the time of the edge's start or of its network's return. It is zero while either is down.
	connectedAt time.Time
	// reroutedAt is the last time at which a relay of the host or its clone may have had its stream.
	reroutedAt time.Time
	// clonedEpochs are those in which a second edge has had the host's credential.
	clonedEpochs []epochRange

	// mutex protects the fields below, which the edge's goroutines use.
	mutex sync.Mutex
	// floodEndEpoch is the first epoch without floods.
	floodEndEpoch traffic.Epoch
	shouldLeave   bool
	hasLeft       bool
	// departureEpoch is the last epoch in which a host that has left may be expected.
	departureEpoch traffic.Epoch
	// id is 0 until the edge has a credential.
	id traffic.EdgeID
	// measured has the prefixCount of the customer map of each epoch that the edge has counted whole.
	measured map[traffic.Epoch]int
	// recounted has that of the map under which the edge has sealed such an epoch again.
	recounted map[traffic.Epoch]int
	// detector counts the standing queries of the edge's ingress.
	detector *detector.Detector
}

type assignment struct {
	firstEpoch traffic.Epoch
	region     string
	// isIngressOnly declares that the host has no egress.
	isIngressOnly bool
}

func (h *host) findAssignment(epoch traffic.Epoch) assignment {
	found := h.assignments[0]
	for _, candidate := range h.assignments {
		if candidate.firstEpoch <= epoch {
			found = candidate
		}
	}
	return found
}

func (h *host) listFlows(epoch traffic.Epoch, direction traffic.Direction) []flow {
	if epoch < h.firstEpoch || epoch > h.lastEpoch {
		return nil
	}
	var flows []flow
	for index, generated := range testcluster.GenerateFlows(h.Index, h.scale, epoch, direction) {
		flows = append(flows, flow{generated, index})
	}
	return flows
}

// observeEdge gives the edge its traffic, and records what it does.
func (h *host) observeEdge() {
	h.ListFlows = func(epoch traffic.Epoch, direction traffic.Direction) (flows []testcluster.Flow) {
		h.mutex.Lock()
		defer h.mutex.Unlock()
		for _, f := range h.listFlows(epoch, direction) {
			flows = append(flows, f.Flow)
		}
		if direction == traffic.Ingress {
			flows = append(flows, h.listFloods(epoch)...)
		}
		return flows
	}
	h.OnSchedule = func(direction traffic.Direction, settings meter.Settings) {
		h.mutex.Lock()
		defer h.mutex.Unlock()
		if direction == traffic.Ingress {
			h.detector = settings.Detector
		}
		if h.id == 0 {
			h.id = h.ReadID()
		}
	}
	h.OnMeasure = func(settings meter.Settings) {
		h.mutex.Lock()
		defer h.mutex.Unlock()
		h.measured[settings.Epoch] = settings.Customers.PrefixCount()
	}
	h.Config.OnRecount = func(epoch traffic.Epoch, customers *customer.Map) {
		h.mutex.Lock()
		defer h.mutex.Unlock()
		h.recounted[epoch] = customers.PrefixCount()
	}
	h.OnExit = func(err error) {
		h.mutex.Lock()
		defer h.mutex.Unlock()
		h.hasLeft = h.shouldLeave && err == nil
		// A coordinator dates the leave of a host that has no clock to prove, by the time of its arrival.
		h.departureEpoch = max(h.departureEpoch, h.lastEpoch)
		if h.ClockOffset != 0 || h.id == 0 || h.departureEpoch > h.lastEpoch {
			h.departureEpoch = traffic.EpochAt(time.Now().Add(traffic.ClockTolerance))
		}
	}
}

func (h *host) startEdge() {
	h.recordStart()
	h.Start()
}

func (h *host) recordStart() {
	h.startedAt = time.Now()
	if !h.IsCutOff() {
		h.connectedAt = h.startedAt
	}
}

// stopEdge does not end the host's traffic.
func (h *host) stopEdge() {
	h.Stop()
	h.connectedAt = time.Time{}
}

func (h *host) wasInRegion(region string) bool {
	return slices.ContainsFunc(h.assignments, func(a assignment) bool { return a.region == region })
}

func (a assignment) listDirections() traffic.DirectionSet {
	if a.isIngressOnly {
		return traffic.DirectionSet(0).With(traffic.Ingress)
	}
	return traffic.BothDirections
}

func (h *host) setKnown() {
	if !h.isKnown && !h.isForgotten {
		h.isKnown, h.knownEpoch = true, traffic.EpochAt(time.Now())
	}
}

// refreshID returns h.id, also just after a join.
func (h *host) refreshID() traffic.EdgeID {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.id = cmp.Or(h.id, h.ReadID())
	return h.id
}

// hasExited reports whether the host has shut down, and its edge has left or given up.
func (h *host) hasExited() bool { return h.shouldLeave && !h.IsRunning() }

// findCountedMap returns the prefixCount of the map under which the host's summary of epoch is, or with readsSamples its samples.
func (h *host) findCountedMap(epoch traffic.Epoch, readsSamples bool) (prefixCount int, isMeasured bool) {
	if prefixCount, isMeasured = h.recounted[epoch]; !isMeasured || readsSamples {
		prefixCount, isMeasured = h.measured[epoch]
	}
	return prefixCount, isMeasured
}
