package listplanner

import (
	"github.com/rivermark/sketchmon/internal/stats/allocator"
	"github.com/rivermark/sketchmon/internal/stats/keylist"
	"github.com/rivermark/sketchmon/internal/stats/summary"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// estimateEpochCount is the time after which the savings of an edge that does not use its lists are estimated again.
const estimateEpochCount = 30

// edge is the state of one edge's lists.
type edge struct {
	region *region
	limits allocator.EdgeListLimits
	// newest is the summary of the newest epoch, or nil if that is missing or from an edge that takes no updates.
	newest *summary.Summary
	// held are the lists that a summary of the edge last named. They are nil if it named none, or unknown ones.
	held keylist.Lists
	// sent has the last two updates, the newer one first.
	sent       [2]keylist.Assignment
	inclusions [keylist.ListCount]keylist.Inclusion
	// hasStarted is set if the newest summary is missing because the edge started in its epoch, and so without lists.
	hasStarted bool
	// isPostponed is set if the edge needs whole lists, and the epoch's share for those is spent.
	isPostponed bool

	// savedBytes is measured while the edge uses its lists, and otherwise estimated. It is from
	// the summary of basisEpoch, which has basisBytes without them.
	savedBytes, basisBytes float64
	basisEpoch             traffic.Epoch
	// isProfitable is set if the edge should use its lists although no budget binds. wasProfitable is its value one epoch earlier.
	isProfitable, wasProfitable bool
}

// observeSummary records which lists the edge holds, and what they saved. sealed may be nil.
func (e *edge) observeSummary(sealed *summary.Summary) {
	e.newest, e.wasProfitable, e.isProfitable, e.isPostponed = nil, e.isProfitable, false, false
	if e.hasStarted = sealed != nil && sealed.Missing == traffic.ReasonStartedMidEpoch; e.hasStarted {
		e.held, e.sent = keylist.Lists{}, [2]keylist.Assignment{}
	}
	if sealed == nil || !sealed.Budget.IsSet {
		return
	}
	candidates := [...]keylist.Lists{e.held, e.sent[0].Lists, e.sent[1].Lists, e.region.getLists()}
	e.newest, e.held = sealed, keylist.Lists{}
	for _, lists := range candidates {
		if lists.MatchesChecksum(sealed.Budget.ListChecksum) {
			e.held = lists
		}
	}
	if sealed.KeyList.PlainBytes > 0 {
		e.recordSavings(float64(sealed.CountSavedBytes()))
	}
}

func (e *edge) countPlainBytes() float64 {
	if e.newest.Member != nil {
		// The lists of a bundled edge serve the summaries that it sends in a flood.
		return float64(max(e.newest.Budget.UsualBytes, 1))
	}
	return float64(e.newest.EncodedSize - e.newest.KeyList.CountContentBytes() + e.newest.CountSavedBytes())
}

func (e *edge) recordSavings(savedBytes float64) {
	e.savedBytes, e.basisBytes, e.basisEpoch = savedBytes, e.countPlainBytes(), e.newest.Epoch
}

// estimateNetSavings returns the savings in each epoch, less the update that each needs. It renews an estimate
// that is old, or from a summary of a very different size.
func (e *edge) estimateNetSavings() float64 {
	plainBytes := e.countPlainBytes()
	isStale := e.newest.Epoch >= e.basisEpoch+estimateEpochCount || plainBytes > 2*e.basisBytes || plainBytes < e.basisBytes/2
	if isStale && !e.newest.IsLimited() {
		e.recordSavings(e.newest.EstimateSavedBytes(e.region.getLists(), e.limits.CoarseQuantum))
	}
	return e.savedBytes - float64(keylist.UpdateOverhead) - e.region.changeBytes - e.region.shard.changeBytes
}

// chooseAssignment returns what the edge should have from epoch on, and whether that takes an update.
func (e *edge) chooseAssignment(epoch traffic.Epoch) (assigned keylist.Assignment, needsUpdate bool) {
	assigned = keylist.Assignment{Epoch: epoch, Holding: keylist.Holding{Lists: e.region.getLists(), Inclusions: e.inclusions}}
	// The weight of an edge that was profitable is fixed for epoch, and leaves little variance to round without a list.
	if !e.isPostponed && (e.isProfitable || e.wasProfitable && e.held != keylist.Lists{}) {
		assigned.Quanta = e.limits.Quanta
		return assigned, true
	}
	if e.lacksListsInFlood() && !e.isPostponed {
		assigned.Epoch = e.region.observedEpoch + 1
		return assigned, assigned.Lists != keylist.Lists{}
	}
	if e.newest == nil || e.isPostponed {
		return assigned, false
	}
	checksum := e.newest.Budget.ListChecksum
	if e.isUnconfirmed() {
		checksum = e.sent[0].ComputeChecksum()
	}
	return assigned, checksum != assigned.ComputeChecksum()
}

// isUnconfirmed reports whether the last update applies only after the newest epoch.
func (e *edge) isUnconfirmed() bool { return e.sent[0].Epoch > e.region.observedEpoch }

// needsWholeLists reports whether the edge holds no known lists, and has none on their way.
func (e *edge) needsWholeLists() bool {
	return e.newest != nil && e.held == keylist.Lists{} && !e.isUnconfirmed() || e.lacksListsInFlood()
}

// lacksListsInFlood reports whether the uplink budget binds, and the edge has no lists at all. It then gets them for the open epoch.
func (e *edge) lacksListsInFlood() bool {
	holdsNone := e.hasStarted || e.newest != nil && e.newest.Budget.ListChecksum == 0
	return holdsNone && e.region.shard.isLimited && !e.isUnconfirmed()
}
