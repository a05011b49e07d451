package history

import (
	"cmp"
	"math"

	"github.com/rivermark/sketchmon/internal/contract"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// This file chooses how far each table is rounded. See journal/history-budget.md.

const (
	// pairDivisor lowers the limits for pairs, which have no accuracy target.
	pairDivisor = 4
	// reducedLimit is the expected entries of a table's reduced copy, which is rounded further and serves unfiltered rankings.
	reducedLimit = 4096
	// fullRegionCount is the most regions of a shard that each have their level's regionLimit. More share as many entries.
	fullRegionCount = 32
	// maxWholeEntryCount limits the entries that the customer tables of more regions may have in one epoch, and stay whole.
	maxWholeEntryCount = 1 << 19
	// maxWholeCoarsening is the last step of coarsening at which the regions' customer tables can be whole.
	maxWholeCoarsening = 1
	// epochThresholdFactor raises the threshold of an epoch, which is still a third of its minute's.
	epochThresholdFactor = 2
	// epochShareDivisor lowers what regions share in an epoch. Six epochs still have three times the keys of their minute.
	epochShareDivisor = 4
	// maxLongEntryCount is the most entries with which a table of the fleet, from five minutes on, has packRounded.
	maxLongEntryCount = 1 << 15
	// minLimit is the least to which sharing or coarsening lowers a limit.
	minLimit = 8
)

// tableLimit states how far a table is rounded. It depends on no random decision about the table, so it adds no bias.
type tableLimit struct {
	// maxCount is the most expected entries.
	maxCount int
	// A table of over freeCount entries is rounded toward that number, but at no higher threshold than maxThreshold, in packets.
	freeCount    int
	maxThreshold float64
}

// limitTo returns the limit of entryCount expected entries.
func limitTo(entryCount int) tableLimit {
	return tableLimit{maxCount: entryCount, freeCount: entryCount}
}

// isKeptWhole reports whether the fleet's table of dimension is never rounded, because it is billed.
func isKeptWhole(dimension traffic.Dimension) bool { return dimension.IsKeptWhole() }

// precision is what the limits of one period's tables depend on.
type precision struct {
	// findTarget is Policy.FindRegionTarget. If it is nil, each table has its level's fixed limit.
	findTarget  func(region string) contract.Target
	coarsening  int
	regionCount int
}

// computeLimit returns the limit of a table of p that has the given packets. canBeWhole is unset for a region's
// customers if they are too many, or if a part of the table is rounded already.
func (c precision) computeLimit(p period, id traffic.TableID, packets float64, canBeWhole bool) tableLimit {
	l := p.level.base()
	count := levels[l].fleetLimit
	if id.Region != "" {
		count = levels[l].regionLimit
	}
	if id.Dimension.IsPair() {
		count /= pairDivisor
	}
	count = max(count>>c.coarsening, minLimit)
	sharedCount := max(count*fullRegionCount/max(c.regionCount, fullRegionCount), minLimit)
	if l == epochLevel && c.regionCount > fullRegionCount {
		sharedCount = max(sharedCount/epochShareDivisor, minLimit)
	}
	switch {
	case id.Region == "" && isKeptWhole(id.Dimension):
		return limitTo(math.MaxInt)
	case id.Region == "":
		return limitTo(count)
	case l == archiveLevel:
		return limitTo(sharedCount)
	case isKeptWhole(id.Dimension) && c.coarsening <= maxWholeCoarsening &&
		(canBeWhole || l == dayLevel || c.findTarget == nil || c.regionCount <= fullRegionCount):
		return limitTo(math.MaxInt)
	case c.findTarget == nil || l == dayLevel:
		return limitTo(count)
	}
	return tableLimit{maxCount: count, freeCount: sharedCount, maxThreshold: c.computeMaxThreshold(p, id, packets)}
}

// selectPacking returns the packing of t, the table id of p. Only the tables that make history large pack the keys
// that were never rounded. A bill is summed from the fleet's epochs and minutes, so those do not.
func (c precision) selectPacking(p period, id traffic.TableID, t *table) packing {
	switch {
	case c.findTarget == nil:
		return packNone
	case id.Dimension == traffic.Interface:
		return packRounded
	case id.Region != "" && c.regionCount > fullRegionCount, id.Region == "" && p.level.base() > minuteLevel && len(t.entries) > maxLongEntryCount:
		return packAll
	}
	return packRounded
}

// computeMaxThreshold returns the absolute error that the contract allows at the floor of a region with the given packets in p.
// For example, 10% above a floor of 5,000 packets an epoch gives 3,000 packets for a minute. No key near the floor is then rounded.
func (c precision) computeMaxThreshold(p period, id traffic.TableID, packets float64) float64 {
	target := c.findTarget(id.Region)
	if !target.IsSet() {
		target = contract.Default().Region
	}
	epochCount := float64(p.epochs().EpochCount())
	threshold := min(target.RelativeError, cmp.Or(target.ByteError, target.RelativeError)) * target.Floor(packets/epochCount) * epochCount
	if id.Dimension.IsPair() {
		threshold *= pairDivisor
	}
	if p.level.base() == epochLevel {
		threshold *= epochThresholdFactor
	}
	return math.Ldexp(threshold, c.coarsening)
}
