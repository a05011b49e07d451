package catalog

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/rivermark/sketchmon/internal/traffic"
)

// A change that is made while the roster is unconfirmed may repeat a lost one, whose date no shard knows.

// maxPostponedEpochCount is a day, after which an update no longer repeats one that was postponed.
const maxPostponedEpochCount = 8640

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
	if change.MergedDates != nil || c.FeatureVersion() < ThirdFeatureVersion {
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
	if !change.IsSnapshot && change.UsedJoinToken != "" && c.MayBeLost(edge.ID) && c.FeatureVersion() >= ThirdFeatureVersion {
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

// PreparePostponedUpdates returns the PostponedUpdates for requested, if the roster is unconfirmed and one of
// them needs a region of another shard. The move that it may have followed can be repeated only after the confirmation.
func (c *Catalog) PreparePostponedUpdates(requested []Update) (postponed []traffic.Edge) {
	needsMove := false
	for _, update := range requested {
		existing := c.FindEdge(update.Name)
		if existing == nil || existing.IsRemoved() || existing.Refusal != nil {
			return nil
		}
		edge := existing.Edge
		edge.Region, edge.Directions = cmp.Or(update.Region, edge.Region), cmp.Or(update.Directions, edge.Directions)
		if owner, exists := c.regionShards[edge.Region]; exists && owner != existing.Shard {
			needsMove = true
		}
		if existing.IsUpdatedBy(&edge) {
			postponed = append(postponed, edge)
		}
	}
	if !needsMove || c.unconfirmedEpoch == nil || c.FeatureVersion() < ThirdFeatureVersion {
		return nil
	}
	return postponed
}

func (c *Catalog) applyPostponedUpdates(change Change) {
	for _, updated := range change.PostponedUpdates {
		if previous := c.Edge(updated.ID); previous != nil {
			c.appendUndatedUpdate(undatedUpdate{Previous: previous.Edge, Updated: updated, EndEpoch: change.FirstEpoch, IsPostponed: true, RefusalEpoch: change.FirstEpoch})
		}
	}
}

// mayRepeatUpdate reports whether the edge with the given ID has an undated update from epoch that may have taken effect in lostEpoch.
func (c *Catalog) mayRepeatUpdate(id traffic.EdgeID, epoch, lostEpoch traffic.Epoch) bool {
	return slices.ContainsFunc(c.undatedUpdates, func(update undatedUpdate) bool {
		return update.Updated.ID == id && !update.IsPostponed && update.EndEpoch == epoch && update.overlaps(lostEpoch, lostEpoch)
	})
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

// HasUndatedRegion reports whether any edge may have changed its region at an unknown date that matters for some of the epochs from first to last.
func (c *Catalog) HasUndatedRegion(first, last traffic.Epoch) bool {
	return slices.ContainsFunc(c.undatedUpdates, func(update undatedUpdate) bool {
		return update.Previous.Region != update.Updated.Region && update.overlaps(first, last)
	})
}

// HasUndatedUpdate reports whether an edge may have entered or left region, which is "" for the fleet, or have gained
// traffic in direction, at an unknown date that matters for some of the epochs from first to last.
func (c *Catalog) HasUndatedUpdate(region string, direction traffic.Direction, first, last traffic.Epoch) bool {
	return slices.ContainsFunc(c.undatedUpdates, func(update undatedUpdate) bool {
		isInRegion := region == update.Previous.Region || region == update.Updated.Region
		isMoved := isInRegion && update.Previous.Region != update.Updated.Region
		isRedirected := (isInRegion || region == "") && update.Updated.HasTraffic(direction) && !update.Previous.HasTraffic(direction)
		return (isMoved || isRedirected) && update.overlaps(first, last)
	})
}

// PrepareCustomerMap returns the change that applies customers from firstEpoch. While the roster
// is unconfirmed, that may repeat a lost change which has taken effect in lostEpoch or later.
func (c *Catalog) PrepareCustomerMap(customers CustomerMap, firstEpoch, lostEpoch traffic.Epoch) (Change, error) {
	schema := c.NewestSchema()
	switch {
	case schema.Customers.Digest == customers.Digest:
		return Change{}, nil
	case c.unconfirmedEpoch != nil && c.FeatureVersion() < ThirdFeatureVersion:
		return Change{}, fmt.Errorf("%w: while the roster is unconfirmed, a new customer map needs feature version %d; start every coordinator of every shard with this release, and repeat the call",
			ErrConflict, ThirdFeatureVersion)
	case c.unconfirmedEpoch != nil:
		schema.UndatedEpoch = &lostEpoch
	case schema.FirstEpoch < firstEpoch: // Otherwise the new schema replaces the newest one.
		schema.UndatedEpoch = nil
	}
	schema.Customers = customers
	change := Change{Schema: &schema, FirstEpoch: firstEpoch}
	for _, entry := range c.schemas {
		if entry.FirstEpoch >= firstEpoch && entry.Value.UndatedEpoch != nil {
			replaced := ReplacedMap{entry.Value.Customers.Digest, *entry.Value.UndatedEpoch, firstEpoch}
			change.ReplacedMaps = new(append(slices.Clone(*cmp.Or(change.ReplacedMaps, &c.replacedMaps)), replaced))
		}
	}
	return change, nil
}

// ReplacedMap is an undated map that the next one has replaced before it took effect, so that no
// schema has it. It may have been in force in any epoch of [FirstEpoch, EndEpoch).
type ReplacedMap struct {
	Digest     uint64        `json:"digest"`
	FirstEpoch traffic.Epoch `json:"first_epoch"`
	EndEpoch   traffic.Epoch `json:"end_epoch"`
}

// mergeReplacedMaps returns the replaced maps of c and of lost, without one for each map to which lost gives a date.
func (c *Catalog) mergeReplacedMaps(lost *LostDates) *[]ReplacedMap {
	merged := append([]ReplacedMap{}, c.replacedMaps...)
	for _, entry := range lost.Schemas {
		index := slices.IndexFunc(merged, func(replaced ReplacedMap) bool {
			return replaced.Digest == entry.Value.Customers.Digest && replaced.FirstEpoch <= entry.FirstEpoch && entry.FirstEpoch < replaced.EndEpoch
		})
		if index >= 0 && c.hasOtherMap(merged[index].Digest, entry.FirstEpoch, entry.FirstEpoch) {
			merged = slices.Delete(merged, index, index+1)
		}
	}
	for _, replaced := range lost.ReplacedMaps {
		if !slices.Contains(merged, replaced) {
			merged = append(merged, replaced)
		}
	}
	return &merged
}

// HasUndatedMap reports whether some of the epochs from first to last may have had a customer map that the catalog dates later.
func (c *Catalog) HasUndatedMap(first, last traffic.Epoch) bool {
	return slices.ContainsFunc(c.replacedMaps, func(replaced ReplacedMap) bool {
		return c.hasOtherMap(replaced.Digest, max(first, replaced.FirstEpoch), min(last, replaced.EndEpoch-1))
	}) || slices.ContainsFunc(c.schemas[c.schemas.findIndex(first):], func(entry fromEpoch[Schema]) bool {
		undatedEpoch := entry.Value.UndatedEpoch
		return undatedEpoch != nil && c.hasOtherMap(entry.Value.Customers.Digest, max(first, *undatedEpoch), min(last, entry.FirstEpoch-1))
	})
}

// hasOtherMap reports whether one of the epochs from first to last has a customer map with another digest.
func (c *Catalog) hasOtherMap(digest uint64, first, last traffic.Epoch) bool {
	return first <= last && slices.ContainsFunc(c.ListSchemas(first, last), func(other Schema) bool { return other.Customers.Digest != digest })
}

// PrepareBackdating returns the change that gives every epoch from first onward the newest schema, unless
// all have its customer map. lostEpoch is as in PrepareCustomerMap, and may have risen since that call.
func (c *Catalog) PrepareBackdating(first, lostEpoch traffic.Epoch) Change {
	newest := c.NewestSchema()
	if !c.hasOtherMap(newest.Customers.Digest, first, noEndEpoch) {
		return Change{}
	}
	if newest.UndatedEpoch != nil {
		newest.UndatedEpoch = new(max(*newest.UndatedEpoch, lostEpoch))
	}
	// The replaced maps have preceded the newest one.
	replacedMaps := append([]ReplacedMap{}, c.replacedMaps...)
	for index, replaced := range replacedMaps {
		if replaced.EndEpoch > first {
			replacedMaps[index].FirstEpoch, replacedMaps[index].EndEpoch = max(replaced.FirstEpoch, lostEpoch), first
		}
	}
	// An edge compares the newest schema's date with its own, so that entry stays.
	return Change{ReplacedMaps: &replacedMaps, MergedDates: &MergedDates{Schemas: timeline[Schema]{{first, newest}, {newest.FirstEpoch, newest}}}}
}

// limitUndatedMaps returns the schemas, in which no map that was set since the recovery is undated in the epochs for which the
// sender of lost is known to have every map. It may have counted later ones while it was cut off, and have missed a map then.
func (c *Catalog) limitUndatedMaps(lost LostChanges) timeline[Schema] {
	schemas := slices.Clone(c.schemas)
	uncopiedEpoch := max(lost.Dates.UncopiedEpoch, lost.Dates.Schemas[len(lost.Dates.Schemas)-1].FirstEpoch)
	for index, entry := range schemas {
		if entry.Value.UndatedEpoch != nil && entry.FirstEpoch >= lost.FirstEpoch {
			schemas[index].Value.UndatedEpoch = new(max(*entry.Value.UndatedEpoch, uncopiedEpoch))
		}
	}
	return schemas
}
