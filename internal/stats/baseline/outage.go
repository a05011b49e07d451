package baseline

import (
	"math"
	"slices"
	"time"

	"github.com/rivermark/sketchmon/internal/parallel"
)

// This file finds the rates from before an outage that fills the last hour. History does not know a key's edges, so any outage may have had them all.

const (
	// Without an earlier day, the slots of the last day are searched at intervals of firstDayInterval.
	firstDayInterval = 30 * time.Minute
	// Otherwise each slot is ageFactor times as old as the one before, up to maxOutageDuration.
	ageFactor, maxOutageDuration = 1.2, 60 * 24 * time.Hour
)

// readBeforeOutage returns windows with rates that have the edges which all of recent lack. It returns none if the earlier
// days have those edges by themselves. readSlot counts the first keyCount keys. recentEnd is the end of recent.
func readBeforeOutage(recent, daySlots []window, recentEnd time.Time, readSlot func(start time.Time, keyCount int) (window, error)) ([]window, error) {
	outageShare := findLowestMissingShare(recent)
	if outageShare <= toleratedMissingShare {
		return nil, nil
	}
	precedesOutage := func(w window) bool { return w.hasRates() && isOutage(outageShare, w.missingShare) }
	var earlier []window
	// outageCount days have rates without those edges.
	outageCount, isLowered := 0, false
	for day, slots := range slices.Collect(slices.Chunk(daySlots, daySlotCount)) {
		if index := slices.IndexFunc(slots, precedesOutage); index >= 0 {
			// Later steps change the rates of daySlots.
			earlier = append(earlier, window{rates: slices.Clone(slots[index].rates), lacksShard: slots[index].lacksShard})
		} else if slices.ContainsFunc(slots, window.hasRates) {
			outageCount, isLowered = outageCount+1, day == dayCount-1 // That day limits Baseline.DailyRate.
		}
	}
	if len(earlier) > outageCount && !isLowered {
		return nil, nil
	} else if len(earlier) > 0 {
		return earlier, nil
	}
	// One key shows the coverage. A large fleet always lacks some edges, and so always gets here.
	ages := listSearchedAges(outageCount > 0)
	probes := make([]window, len(ages))
	var group parallel.Group
	for index, age := range ages {
		group.Go(func() (err error) {
			probes[index], err = readSlot(recentEnd.Add(-age), 1)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	dropOutages(probes)
	index := slices.IndexFunc(probes, precedesOutage)
	if index < 0 {
		return nil, nil
	}
	found, err := readSlot(recentEnd.Add(-ages[index]), math.MaxInt)
	if err != nil || !found.hasRates() {
		return nil, err
	}
	return []window{found}, nil
}

// listSearchedAges returns, in ascending order, how long before the end of the last hour each searched slot starts.
func listSearchedAges(hasEarlierDay bool) (ages []time.Duration) {
	age := (recentWindowCount + 1) * SlotDuration
	for ; age < 24*time.Hour; age += firstDayInterval {
		if !hasEarlierDay {
			ages = append(ages, age)
		}
	}
	for ; age <= maxOutageDuration; age = time.Duration(ageFactor * float64(age)).Truncate(SlotDuration) {
		ages = append(ages, age)
	}
	return ages
}
