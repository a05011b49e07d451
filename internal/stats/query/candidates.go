package query

import (
	"cmp"
	"slices"

	"github.com/rivermark/sketchmon/internal/traffic"
)

// candidate bounds the sum over the shards of a row that some of them have listed.
type candidate struct {
	keys         traffic.KeyRange
	lower, upper float64
}

// candidateSet is what one round of rankings tells about the sums of all keys.
type candidateSet struct {
	// listed descends by lower bound.
	listed []candidate
	// unlistedUpper bounds the sum of a key that no shard has listed.
	unlistedUpper float64
}

// collectCandidates combines the shards' replies to request.
func collectCandidates(replies []*ShardReply, request *ShardRequest) (set candidateSet) {
	rowCount := 0
	for _, reply := range replies {
		rowCount += len(reply.Ranking.Rows)
	}
	indexes := make(map[traffic.KeyRange]int, rowCount)
	set.listed = make([]candidate, 0, rowCount)
	for _, reply := range replies {
		// threshold bounds this shard's estimate of a key that it has not listed.
		rows := reply.Ranking.Rows
		threshold := request.MinValue
		if len(rows) == request.Limit {
			threshold = rows[len(rows)-1].Estimate.Value
		}
		set.unlistedUpper += threshold
		for _, row := range rows {
			index, isListed := indexes[row.Keys]
			if !isListed {
				index = len(set.listed)
				indexes[row.Keys] = index
				set.listed = append(set.listed, candidate{keys: row.Keys})
			}
			set.listed[index].lower += row.Estimate.Value
			set.listed[index].upper += row.Estimate.Value - threshold
		}
	}
	for index := range set.listed {
		set.listed[index].upper += set.unlistedUpper
	}
	slices.SortFunc(set.listed, func(a, b candidate) int {
		return cmp.Or(cmp.Compare(b.lower, a.lower), a.keys.First.Compare(b.keys.First))
	})
	return set
}

// needsWiderRound reports whether a key that no shard has listed can be among the limit largest.
func (s candidateSet) needsWiderRound(limit int) bool {
	return s.unlistedUpper > 0 && s.unlistedUpper >= s.findCutoff(limit)
}

// findCutoff returns a value that each of the limit largest sums reaches. It leaves a margin
// of 1 for the ties of aggregate.CompareRows.
func (s candidateSet) findCutoff(limit int) float64 {
	if len(s.listed) < limit {
		return 0
	}
	return max(s.listed[limit-1].lower-1, 0)
}

// selectFinalists returns up to rowBudget keys that can be among the limit largest, and an
// upper bound on the sum of any other key that can.
func (s candidateSet) selectFinalists(limit, rowBudget int) (finalists []traffic.KeyRange, maxOtherValue float64) {
	cutoff := s.findCutoff(limit)
	maxOtherValue = s.unlistedUpper
	for _, candidate := range s.listed {
		switch {
		case candidate.upper < cutoff:
		case len(finalists) < rowBudget:
			finalists = append(finalists, candidate.keys)
		default:
			maxOtherValue = max(maxOtherValue, candidate.upper)
		}
	}
	return finalists, maxOtherValue
}

// addSpareKeys returns finalists, which are in the order of listed, with the next spareRowCount keys,
// and an upper bound on the sum of any other key.
func (s candidateSet) addSpareKeys(finalists []traffic.KeyRange) (keys []traffic.KeyRange, otherUpper float64) {
	keys, otherUpper = finalists, s.unlistedUpper
	keyCount := len(finalists) + spareRowCount
	for _, candidate := range s.listed {
		switch {
		case len(finalists) > 0 && finalists[0] == candidate.keys:
			finalists = finalists[1:]
		case len(keys) < keyCount:
			keys = append(keys, candidate.keys)
		default:
			otherUpper = max(otherUpper, candidate.upper)
		}
	}
	return keys, otherUpper
}
