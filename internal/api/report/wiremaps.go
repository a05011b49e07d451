package report

import (
	"slices"
	"time"

	"github.com/rivermark/sketchmon/internal/stats/query"
)

// maxMapWindowCount limits the counts of one export for its changes of the customer map. Further changes share a count.
const maxMapWindowCount = 32

// reassignedBounds has, by customer, the most of its packets that an edge has given to others, and the most of others' that it has given to it.
type reassignedBounds struct{ lost, gained map[string]float64 }

// boundReassigned returns those bounds for the results of outer. An edge attributes a flow by the map of its export, which can
// be delay after its packets. isBounded is unset if a change does not state its customers, or if countRange omits one that it needs.
func boundReassigned(outer *query.Answer, delay time.Duration, countRange func(start, end time.Time, keys []string) (*query.Answer, error)) (_ reassignedBounds, isBounded bool, _ error) {
	bounds := reassignedBounds{map[string]float64{}, map[string]float64{}}
	if outer.ListMapChanges == nil {
		return bounds, true, nil
	}
	changes, isExported := outer.ListMapChanges(), map[string]bool{}
	for _, result := range outer.Results {
		isExported[result.Key] = true
	}
	for group := range slices.Chunk(changes, len(changes)/maxMapWindowCount+1) {
		var losing, gaining []string
		for _, change := range group {
			if !change.IsKnown {
				return bounds, false, nil
			}
			losing, gaining = append(losing, change.LosingNames...), append(gaining, change.GainingNames...)
		}
		losing = slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(losing))), func(name string) bool { return !isExported[name] })
		if gaining = slices.Compact(slices.Sorted(slices.Values(gaining))); len(gaining) > maxExportBatchLength {
			return bounds, false, nil
		}
		if len(gaining) == 0 || len(losing) == 0 && !slices.ContainsFunc(gaining, func(name string) bool { return isExported[name] }) {
			continue
		}
		start := group[0].Start
		window, err := countRange(start, start.Add(min(group[len(group)-1].Start.Add(delay).Sub(start), outer.End.Sub(start))), gaining)
		if err != nil {
			return bounds, false, err
		}
		// A backend for one customer counts only that one.
		if len(losing) > 0 && (len(window.Results) != len(gaining) || window.Results[0].Key != gaining[0] && window.Results[0].Key != "") {
			return bounds, false, nil
		}
		var gainedSum float64
		for _, result := range window.Results {
			bounds.gained[result.Key] += result.Upper
			gainedSum += result.Upper
		}
		for _, name := range losing {
			bounds.lost[name] += gainedSum
		}
	}
	return bounds, true, nil
}
