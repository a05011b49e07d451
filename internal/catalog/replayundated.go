package catalog

import (
	"slices"

	"github.com/rivermark/sketchmon/internal/traffic"
)

// FROZEN; see replaymerge.go. In feature version 3, a change under an unconfirmed roster was marked as the possible
// repetition of a lost one, and a confirmation marked the regions with join tokens. Those marks stay.

// maxPostponedEpochCount is a day, after which an update no longer repeats one that was postponed.
const maxPostponedEpochCount = traffic.EpochsPerDay

// undatedUpdate is an update that may have taken effect in any epoch of [FirstEpoch, EndEpoch).
type undatedUpdate struct {
	Previous, Updated    traffic.Edge
	FirstEpoch, EndEpoch traffic.Epoch
	// IsPostponed is set until the update is applied.
	IsPostponed bool
	// RefusalEpoch is when the update was postponed, or when the edge repeated its join, or 0.
	RefusalEpoch traffic.Epoch
}

func (u undatedUpdate) overlaps(first, last traffic.Epoch) bool {
	return max(first, u.FirstEpoch) <= min(last, u.EndEpoch-1)
}

// addUndatedUpdate records an update that has been applied, if it may repeat a lost one.
func (c *Catalog) addUndatedUpdate(change Change, previous, updated Edge) {
	if change.MergedDates != nil || c.FeatureVersion() != ThirdFeatureVersion {
		return
	}
	update := undatedUpdate{Previous: previous.Edge, Updated: updated.Edge, EndEpoch: updated.FirstEpoch}
	// The lost updates that have followed a postponed one are repeated after it, and so also after the confirmation.
	isRecent := func(other undatedUpdate) bool {
		return other.RefusalEpoch != 0 && other.Updated.ID == updated.ID && updated.FirstEpoch-other.RefusalEpoch < maxPostponedEpochCount
	}
	isReplaced := func(other undatedUpdate) bool {
		return isRecent(other) && other.IsPostponed && other.Updated.Region == updated.Region
	}
	if index := slices.IndexFunc(c.undatedUpdates, isReplaced); index >= 0 {
		update.FirstEpoch, update.RefusalEpoch = c.undatedUpdates[index].FirstEpoch, c.undatedUpdates[index].RefusalEpoch
		c.undatedUpdates = slices.Clone(c.undatedUpdates)
		c.undatedUpdates[index] = update
	} else if index := slices.IndexFunc(c.undatedUpdates, isRecent); index >= 0 && c.unconfirmedEpoch == nil {
		update.FirstEpoch = c.undatedUpdates[index].FirstEpoch
		c.undatedUpdates = append(slices.Clip(c.undatedUpdates), update)
	} else {
		c.appendUndatedUpdate(update)
	}
}

// noteRepeatedJoin makes the updates of the next maxPostponedEpochCount epochs undated if change adds edge with an ID
// that a recovery has lost. Its lost updates could not be repeated before the confirmation. The entry itself marks no epoch.
func (c *Catalog) noteRepeatedJoin(change Change, edge Edge) {
	if !change.IsSnapshot && change.UsedJoinToken != "" && c.MayBeLost(edge.ID) && c.FeatureVersion() == ThirdFeatureVersion {
		update := undatedUpdate{Previous: edge.Edge, Updated: edge.Edge, FirstEpoch: edge.FirstEpoch, EndEpoch: edge.FirstEpoch, RefusalEpoch: change.FirstEpoch}
		c.undatedUpdates = append(slices.Clip(c.undatedUpdates), update)
	}
}

// appendUndatedUpdate starts update at the first unconfirmed epoch of its edge. It does nothing if the roster is confirmed.
func (c *Catalog) appendUndatedUpdate(update undatedUpdate) {
	if c.unconfirmedEpoch != nil {
		first, _ := c.FindEnrollment(update.Updated.ID)
		update.FirstEpoch = max(*c.unconfirmedEpoch, first)
		c.undatedUpdates = append(slices.Clip(c.undatedUpdates), update)
	}
}

func (c *Catalog) applyPostponedUpdates(change Change) {
	for _, updated := range change.PostponedUpdates {
		if previous := c.Edge(updated.ID); previous != nil {
			c.appendUndatedUpdate(undatedUpdate{Previous: previous.Edge, Updated: updated, EndEpoch: change.FirstEpoch, IsPostponed: true, RefusalEpoch: change.FirstEpoch})
		}
	}
}

// deleteDatedUpdates deletes the undated updates to which a merge gives their dates. Each needs an
// assignment of its own, after those of the edge's earlier updates. It must precede applyEdgeDates.
func (c *Catalog) deleteDatedUpdates(dates EdgeDates) {
	remaining := dates.Assignments
	// The first assignment is the enrollment, unless a lost update in that epoch has replaced it.
	if c.Edge(dates.Edge) == nil || c.describeDates(dates.Edge).Assignments[0].Value == remaining[0].Value {
		remaining = remaining[1:]
	}
	c.undatedUpdates = slices.DeleteFunc(slices.Clone(c.undatedUpdates), func(update undatedUpdate) bool {
		if update.Updated.ID != dates.Edge {
			return false
		}
		index := slices.IndexFunc(remaining, func(entry fromEpoch[Assignment]) bool {
			return update.overlaps(entry.FirstEpoch, entry.FirstEpoch) && entry.Value == Assignment{update.Updated.Region, update.Updated.Directions}
		})
		// The assignments from this update's own date onward are repetitions, and date no later update.
		remaining = slices.DeleteFunc(slices.Clone(remaining[index+1:]), func(entry fromEpoch[Assignment]) bool { return entry.FirstEpoch >= update.EndEpoch })
		return index >= 0
	})
}

// ReplacedMap is an undated map that the next one has replaced before it took effect, so that no
// schema has it. It may have been in force in any epoch of [FirstEpoch, EndEpoch).
type ReplacedMap struct {
	Digest     uint64        `json:"digest"`
	FirstEpoch traffic.Epoch `json:"first_epoch"`
	EndEpoch   traffic.Epoch `json:"end_epoch"`
}

// LostJoins is the epochs [FirstEpoch, EndEpoch) in which Regions may have had hosts that one recovery has lost.
type LostJoins struct {
	RecoveryVersion uint64        `json:"recovery_version"`
	FirstEpoch      traffic.Epoch `json:"first_epoch"`
	EndEpoch        traffic.Epoch `json:"end_epoch"`
	Regions         []string      `json:"regions,omitempty"`
}

func (l LostJoins) hasSameRecovery(other LostJoins) bool {
	return l.RecoveryVersion == other.RecoveryVersion
}

// listReplayedSpans returns the marks of this file as spans.
func (c *Catalog) listReplayedSpans() (spans UncertainSpans) {
	for _, lost := range c.lostJoins {
		if len(lost.Regions) > 0 {
			spans = append(spans, newLostJoinsSpan(lost.FirstEpoch, lost.EndEpoch, lost.Regions))
		}
	}
	for _, update := range c.undatedUpdates {
		spans = append(spans, update.listSpans()...)
	}
	for _, replaced := range c.replacedMaps {
		spans = append(spans, c.listUndatedMapSpans(replaced)...)
	}
	for _, entry := range c.schemas {
		if epoch := entry.Value.UndatedEpoch; epoch != nil {
			spans = append(spans, c.listUndatedMapSpans(ReplacedMap{entry.Value.Customers.Digest, *epoch, entry.FirstEpoch})...)
		}
	}
	return slices.DeleteFunc(spans, func(span UncertainSpan) bool { return span.FirstEpoch >= span.EndEpoch })
}

// listSpans has a span if the edge has changed its region, and one for each direction that it has gained.
func (u undatedUpdate) listSpans() (spans []UncertainSpan) {
	addSpan := func(scope UncertainScope) {
		spans = append(spans, UncertainSpan{scope, u.FirstEpoch, u.EndEpoch, ReasonUndatedUpdate})
	}
	if u.Previous.Region != u.Updated.Region {
		addSpan(UncertainScope{Regions: []string{u.Previous.Region, u.Updated.Region}})
	}
	for direction := range traffic.Direction(traffic.DirectionCount) {
		if u.Updated.HasTraffic(direction) && !u.Previous.HasTraffic(direction) {
			addSpan(UncertainScope{Regions: []string{u.Updated.Region, fleetRegion}, Direction: &direction})
		}
	}
	return spans
}

// listUndatedMapSpans returns the epochs of undated in which the catalog has another customer map.
func (c *Catalog) listUndatedMapSpans(undated ReplacedMap) (spans []UncertainSpan) {
	for index, entry := range c.schemas {
		span := UncertainSpan{UncertainScope{IsByCustomer: true}, undated.FirstEpoch, undated.EndEpoch, ReasonUndatedMap}
		if index > 0 {
			span.FirstEpoch = max(span.FirstEpoch, entry.FirstEpoch)
		}
		if index+1 < len(c.schemas) {
			span.EndEpoch = min(span.EndEpoch, c.schemas[index+1].FirstEpoch)
		}
		if entry.Value.Customers.Digest != undated.Digest {
			spans = append(spans, span)
		}
	}
	return spans
}
