package samplerow

import "math/rand/v2"

// Tier 0 has every row. Each further tier has one in TierFactor of the rows of the one before, except that
// tier 1 has all the protected ones. A row is stored once, in its highest tier.
const (
	TierCount  = 5
	TierFactor = 1 << tierBits
	tierBits   = 3
)

// ComputeTierFactor returns the number of rows of tier 0 that one row stands for in tier.
func ComputeTierFactor(tier int, isProtected bool) uint64 {
	if isProtected && tier > 0 {
		tier--
	}
	return 1 << (tierBits * tier)
}

// roundRatio returns value * numerator / denominator, rounded up or down without bias. numerator is at most denominator.
func roundRatio(value, numerator, denominator uint64, random *rand.Rand) uint64 {
	if value == 0 || numerator == 0 {
		return 0
	}
	return uint64(float64(value)*float64(numerator)/float64(denominator) + random.Float64()*(1-0x1p-20))
}

// AssignTiers returns the indexes of the rows whose highest tier is each, in the order of SortRows. It divides a row
// whose RowCount exceeds 1 among the tiers, and appends the parts to rows. Each count then stands for one weight.
func AssignTiers(rows Frame, random *rand.Rand) (indexes [TierCount][]int32) {
	for _, index := range SortRows(rows) {
		for tier := 0; ; tier++ {
			count := rows[RowCount][index]
			promotedCount := (count + random.Uint64N(TierFactor)) / TierFactor
			if tier == TierCount-1 {
				promotedCount = 0
			} else if tier == 0 && rows[RowIsProtected][index] != 0 {
				promotedCount = count
			}
			if promotedCount == count {
				continue
			}
			indexes[tier] = append(indexes[tier], index)
			if promotedCount == 0 {
				break
			}
			promotedBytes := roundRatio(rows[RowExtraBytes][index], promotedCount, count, random)
			rows.AppendElement(rows, int(index))
			rows[RowCount][index] -= promotedCount
			rows[RowExtraBytes][index] -= promotedBytes
			index = int32(rows.Len() - 1)
			rows[RowCount][index], rows[RowExtraBytes][index] = promotedCount, promotedBytes
		}
	}
	return indexes
}
