package model

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/errortype"
	"github.com/rivermark/sketchmon/internal/testcluster"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// This file is the operator after an activation, who compares the cluster with the truth and repeats what it lacks.
// A repetition changes no truth: answers must be right for the original dates, or unconfirmed.

func (w *world) repeatLostChanges() bool {
	if !w.needsRepair || !w.areConnected(w.listShards(), 5*time.Second) {
		return false
	}
	w.recordStep("repeat the lost changes")
	w.needsRepair, w.isFirstShardRepaired = false, true
	w.readMoves()
	w.checkLogs()
	w.repeatCustomerMaps()
	for name := range w.revokedTokens {
		_, err := w.Admin().RevokeJoinToken(w.t.Context(), name, true)
		w.requireNoError(err)
	}
	roster, err := w.Admin().Roster(w.t.Context())
	w.requireNoError(err)
	// A host precedes the later ones of its name, so its removal frees the name for them.
	for _, h := range w.hosts {
		if id := h.refreshID(); id != 0 {
			index := slices.IndexFunc(roster, func(edge traffic.Edge) bool { return edge.ID == id })
			if index >= 0 {
				w.repairEnrolledHost(h, roster[index])
			} else {
				w.repairAbsentHost(h)
			}
		}
	}
	return true
}

// repeatCustomerMaps sets each map that follows the cluster's newest, with or without its date.
func (w *world) repeatCustomerMaps() {
	status, err := w.Admin().Status(w.t.Context())
	w.requireNoError(err)
	isDated := w.random.IntN(2) == 0
	newest := slices.IndexFunc(w.customerMaps, func(customers *customerMap) bool { return customers.digest == status.Customers.Digest })
	for _, lost := range w.customerMaps[newest+1:] {
		options := api.CustomerMapOptions{IsConfirmed: true}
		if isDated && lost.firstEpoch.Start().Before(time.Now()) {
			options.Since = lost.firstEpoch.Start()
		}
		change, err := w.Admin().ChangeCustomers(w.t.Context(), lost.encodeCSV(), options)
		w.recordStep("repeat the customers %q, with their date: %t", lost.names, isDated)
		w.requireNoError(err)
		w.lastChangeEpoch = max(w.lastChangeEpoch, change.FirstEpoch)
		w.hasLostChanges = true
	}
}

func (w *world) repairEnrolledHost(h *host, edge traffic.Edge) {
	if h.isStartCorrected && w.hasLostChanges {
		w.requireNoError(w.correctDate(h, "since", h.firstEpoch))
	}
	if h.isRemoved || h.hasExited() {
		w.repeatRemoval(h)
		return
	}
	h.mayLackEnd = false
	if current := h.findAssignment(never); edge.Region != current.region || cmp.Or(edge.Directions, traffic.BothDirections) != current.listDirections() {
		if shard := w.findRegionShard(edge.Region, never); shard != w.findRegionShard(current.region, never) {
			w.moveRegionsTo([]string{current.region}, shard)
		}
		_, err := w.Admin().UpdateEdges(w.t.Context(), []api.EdgeUpdate{{Name: h.Name, Region: current.region, Directions: current.listDirections()}})
		w.recordStep("repeat the update of %s", h.Name)
		w.requireNoError(err)
		w.hasLostChanges = true
	}
	if h.isRotated && w.hasLostChanges {
		w.rotate(h)
	}
}

// repeatRemoval states the original end, unless the edge has reported since.
func (w *world) repeatRemoval(h *host) {
	err := errortype.ErrConflict
	if h.lastEpoch < traffic.EpochAt(time.Now()) {
		err = w.correctDate(h, "as_of", h.lastEpoch+1)
	}
	w.recordStep("repeat the removal of %s: %v", h.Name, err)
	if errors.Is(err, errortype.ErrConflict) {
		err = w.Admin().RemoveEdges(w.t.Context(), []string{h.Name})
	}
	w.requireNoError(err)
	h.isRemoved, h.isEndCorrected, h.mayLackEnd, h.departureEpoch = true, true, false, never
}

// repairAbsentHost repeats the enrollment of a host that still has traffic. The operator forgets any other.
func (w *world) repairAbsentHost(h *host) {
	wasEnrolled := slices.ContainsFunc(w.log, func(entry testcluster.LogEntry) bool {
		return slices.ContainsFunc(entry.AddedEdges, func(edge catalog.Edge) bool { return edge.ID == h.id })
	})
	if wasEnrolled && h.lastEpoch != never {
		h.mayLackEnd = false
		return
	}
	w.hasLostChanges = true
	if h.lastEpoch != never {
		w.recordStep("forget %s", h.Name)
		h.stopEdge()
		h.isKnown, h.isForgotten, h.isRemoved, h.mayLackEnd, h.latestEpoch = false, true, true, true, never
		h.blindEpochs = append(h.blindEpochs, epochRange{h.knownEpoch, h.lastEpoch})
		return
	}
	w.recordStep("repeat the enrollment of %s", h.Name)
	first := h.assignments[0]
	w.allowEarlyStart(h)
	w.requireNoError(h.Enroll(api.NewEdge{Region: first.region, Directions: first.listDirections()}))
	// A repeated enrollment is expected from the start of the blind span, or from the join by the host's own clock.
	if h.ClockOffset < 0 {
		h.earliestEpoch = min(h.earliestEpoch, traffic.EpochAt(h.joinedAt.Add(h.ClockOffset)))
	}
	h.earliestEpoch = min(h.earliestEpoch, max(w.findOpenSpanStart(), w.hosts[0].firstEpoch))
	w.readMoves() // A region without an edge was not listed, so a lost move of it shows only now.
	w.repairEnrolledHost(h, traffic.Edge{Region: first.region, Directions: first.listDirections()})
}

// findOpenSpanStart returns the first epoch of the recovery that awaits its confirmation.
func (m *model) findOpenSpanStart() traffic.Epoch {
	// A backup from before an earlier confirmation has that recovery's span still open.
	spanStart := never
	for _, span := range slices.Backward(m.blindSpans) {
		if span.last == never || span.shard == 0 && span.last >= spanStart {
			spanStart = min(spanStart, span.first)
		}
	}
	return spanStart
}

// confirmRoster must fail while a shard is down, cut off or a copy.
func (w *world) confirmRoster() bool {
	if !w.isUnconfirmed || !w.isFirstShardRepaired || !w.isUp(0, 5*time.Second) {
		return false
	}
	hasUnenrolledHost := slices.ContainsFunc(w.hosts, func(h *host) bool { return h.refreshID() == 0 })
	isNothingLost := !w.hasLostChanges && !hasUnenrolledHost && w.random.IntN(2) == 0
	mustSucceed, maySucceed := w.areConnected(w.listShards(), recoveryTime), w.areConnected(w.listShards(), 0)
	_, err := w.Admin().ConfirmRosterWithOptions(w.t.Context(), api.ConfirmationOptions{IgnoresUnknown: true, IsNothingLost: isNothingLost})
	w.recordStep("confirm the roster, with nothing lost %t: %v", isNothingLost, err)
	switch {
	case err == nil && !maySucceed:
		w.requireNoError(errors.New("the confirmation has succeeded without a shard"))
	case err == nil:
		w.isUnconfirmed, w.hasLostChanges, w.confirmedAt = false, false, time.Now()
		if isNothingLost {
			w.blindSpans = slices.DeleteFunc(w.blindSpans, func(span blindSpan) bool { return span.shard == 0 && span.last == never })
		}
		last := max(traffic.EpochAt(time.Now()), w.lastChangeEpoch-1)
		if time.Since(w.clocksCorrectedAt) < time.Minute {
			last += minuteEpochCount // A removal may be dated by a clock that is ahead.
		}
		w.endBlindSpans(0, last)
	case mustSucceed:
		w.requireNoError(err)
	}
	return true
}
