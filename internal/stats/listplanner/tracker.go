package listplanner

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"github.com/rivermark/sketchmon/internal/stats/aggregate"
	"github.com/rivermark/sketchmon/internal/stats/keylist"
	"github.com/rivermark/sketchmon/internal/stats/summary"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// newShare is the weight of the newest epoch in every smoothed value.
const newShare = 0.3

// A key joins a list when its smoothed size reaches the largest that an unlisted key may have, or at once
// at joinFactor times that. It leaves below leaveShare of it. The gaps keep noise from causing changes.
const (
	joinFactor = 2
	leaveShare = 0.5
)

// Under the uplink budget, rounding can promote one spoofed packet to a region's floor. A size then
// counts only if it exceeds what random keys give each key by limitedDeviations.
const limitedDeviations = 2.5

// retainedEpochCount keeps a key on a list that no edge uses through a surge that raises the floor for some minutes.
const retainedEpochCount = 30

// size is a key's packets in an epoch, in units of its scope's floor.
type size struct {
	newest, smoothed float64
	// wasLarge is set if the epochs before the newest one made the key join a list.
	wasLarge bool
	// retainedCount is the number of further observations for which the key stays listed, whatever its size.
	retainedCount int
}

// tracker follows the large keys of one region, or of the shard.
type tracker struct {
	// sizes is indexed like keylist.Dimensions, and then by traffic.Key.Value.
	sizes      [len(keylist.Dimensions)]map[uint64]size
	epochCount int
	// maxUnlistedSize is the largest size at which an unlisted key still gets its planned error.
	maxUnlistedSize float64
}

// selection is the keys that a tracker follows.
type selection struct {
	scope aggregate.Scope
	// findFloor returns the floor, given the scope's packets.
	findFloor       func(packets float64) float64
	maxUnlistedSize float64
	hasCustomers    bool
	// retainedCount is the size.retainedCount of a large key.
	retainedCount int
	// isLimited is set if the uplink budget has limited a summary of the scope.
	isLimited bool
}

// observeEpoch adds the selected keys of merged. It retains no table, and sorts none.
func (t *tracker) observeEpoch(merged *aggregate.Aggregate, selected selection) error {
	t.maxUnlistedSize = selected.maxUnlistedSize
	weight := newShare
	if t.epochCount++; t.epochCount == 1 {
		weight = 1
	}
	buffer := aggregate.AcquireBuffer()
	defer buffer.Release()
	// A smaller size counts as 0.
	minSize := leaveShare * t.maxUnlistedSize / 2
	for index, dimension := range keylist.Dimensions {
		previous := t.sizes[index]
		t.sizes[index] = make(map[uint64]size, len(previous))
		if !merged.Schema().IsCounted(dimension) || dimension == traffic.Customer && !selected.hasCustomers {
			continue
		}
		advanceSize := func(value uint64, newest float64) {
			old := previous[value]
			next := size{newest, old.smoothed + weight*(newest-old.smoothed), t.isLarge(old), max(old.retainedCount-1, 0)}
			if t.isLarge(next) {
				next.retainedCount = selected.retainedCount
			}
			t.sizes[index][value] = next
		}
		for value, old := range previous {
			if old.smoothed >= minSize || old.retainedCount > 0 {
				advanceSize(value, 0)
			}
		}
		err := merged.ScanTable(merged.Direction(), selected.scope, dimension, buffer, func(parameters *aggregate.View, blocks [][]summary.Entry) {
			floor := selected.findFloor(parameters.Scopes.Packets.Total)
			var randomPackets float64
			if dimension == traffic.DstPort {
				randomPackets = parameters.Scopes.Packets.Total / (1 << 16)
			}
			for _, entries := range blocks {
				for i := range entries {
					packets := entries[i].Packets
					if packets.Value >= minSize*floor && (!selected.isLimited || packets.Value-limitedDeviations*math.Sqrt(packets.Variance) > randomPackets) {
						advanceSize(entries[i].Key.Value, packets.Value/floor)
					}
				}
			}
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func (t *tracker) isLarge(s size) bool {
	return s.newest >= joinFactor*t.maxUnlistedSize || s.smoothed >= t.maxUnlistedSize
}

// chooseList returns the list that follows previous. It returns previous unless an unlisted key joins that has had
// minChangeSize. While isLimited, a key joins at once, also one that was large recently. No key of pinned leaves.
func (t *tracker) chooseList(previous, pinned *keylist.List, minChangeSize float64, isLimited bool) *keylist.List {
	if previous != nil && !t.hasJoiningKey(previous, minChangeSize, isLimited) {
		return previous
	}
	var values keylist.Values
	for index, dimension := range keylist.Dimensions {
		listed, sizes := previous.SelectValues(dimension), t.sizes[index]
		// chosen has the priority of each key. With the key none, no list is empty.
		chosen := map[uint64]float64{}
		for value, s := range sizes {
			if t.mayJoin(s, isLimited) || (s.smoothed >= leaveShare*t.maxUnlistedSize || s.retainedCount > 0) && keylist.ContainsValue(listed, value) {
				chosen[value] = s.smoothed
			}
		}
		for _, value := range append([]uint64{traffic.None}, pinned.SelectValues(dimension)...) {
			chosen[value] = math.Inf(1)
		}
		values[index] = slices.Sorted(maps.Keys(chosen))
		if len(chosen) > keylist.MaxKeyCount {
			slices.SortStableFunc(values[index], func(a, b uint64) int { return cmp.Compare(chosen[b], chosen[a]) })
			values[index] = values[index][:keylist.MaxKeyCount]
			slices.Sort(values[index])
		}
	}
	return keylist.New(values)
}

func (t *tracker) mayJoin(s size, isLimited bool) bool {
	return t.isLarge(s) || isLimited && (s.newest >= t.maxUnlistedSize || s.retainedCount > 0)
}

// hasJoiningKey reports whether list lacks a key that may join it, and has had minChangeSize.
func (t *tracker) hasJoiningKey(list *keylist.List, minChangeSize float64, isLimited bool) bool {
	for index, dimension := range keylist.Dimensions {
		listed := list.SelectValues(dimension)
		for value, s := range t.sizes[index] {
			if value != traffic.None && max(s.newest, s.smoothed) >= minChangeSize && t.mayJoin(s, isLimited) && !keylist.ContainsValue(listed, value) {
				return true
			}
		}
	}
	return false
}

// isPredicted reports whether lists, or the earlier epochs, foresaw nearly all keys at or above a floor in the newest epoch.
func isPredicted(lists keylist.Lists, trackers ...*tracker) bool {
	var keyCount, unlistedCount float64
	for index, dimension := range keylist.Dimensions {
		listed := lists.Select(dimension)
		for _, t := range trackers {
			for value, s := range t.sizes[index] {
				if s.newest < 1 {
					continue
				}
				keyCount++
				if !s.wasLarge && !listed.Contains(value) {
					unlistedCount++
				}
			}
		}
	}
	return unlistedCount <= maxUnlistedShare*keyCount
}
