package bytebudget

import (
	"math"
	"slices"

	"github.com/rivermark/sketchmon/internal/stats/sketch"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// KeyCounts describes the source prefixes and the ports that an edge sampled in one epoch.
type KeyCounts struct {
	// Distinct estimates the number of sampled keys. Repeated counts those with at least minRepeatedCount
	// samples, and Outliers those far above the median count of their table.
	Distinct float64 `json:"distinct"`
	Repeated float64 `json:"repeated"`
	Outliers float64 `json:"outliers"`
	// SampleWeight is the packets that one sample stands for, or 0 if that is unknown.
	SampleWeight float64 `json:"sample_weight"`
	// Customers is the result of CountCustomers.
	Customers float64 `json:"customers,omitempty"`
}

const minRepeatedCount = 10

// countAddedHeavyKeys returns the heavy keys of k beyond those of usual. Neither count does alone: a flood from few
// enough keys repeats them all, and one from very many lowers the median, which turns the usual keys into outliers.
func (k KeyCounts) countAddedHeavyKeys(usual KeyCounts) float64 {
	return max(min(k.Repeated-usual.Repeated, k.Outliers-usual.Outliers), 0)
}

// New traffic from real clients is skewed, so it adds heavy keys together with light ones. Random keys add none.
// A flood has more distinct keys than distinctTolerance times the usual ones, plus minFloodKeyCount, plus
// distinctPerHeavyKey for each added heavy key, plus distinctPerReplacedKey for each usual one: traffic with
// a longer tail may have replaced those. journal/flood-budget.md has the margins in each scenario.
const (
	distinctTolerance      = 1.25
	minFloodKeyCount       = 256
	distinctPerHeavyKey    = 128
	distinctPerReplacedKey = 6
)

// IsFlood reports whether k has more light keys than a change from usual to other skewed traffic explains.
func (k KeyCounts) IsFlood(usual KeyCounts) bool {
	explainedCount := distinctPerHeavyKey*k.countAddedHeavyKeys(usual) + distinctPerReplacedKey*min(k.Repeated, usual.Repeated)
	// At a higher sampling rate, the usual traffic has more distinct keys, at most in proportion.
	return k.Distinct > distinctTolerance*k.computeRateFactor(usual)*usual.Distinct+minFloodKeyCount+explainedCount
}

// computeRateFactor returns the rise of the sampling rate since usual, or 1.
func (k KeyCounts) computeRateFactor(usual KeyCounts) float64 {
	return max(usual.SampleWeight/max(k.SampleWeight, 1), 1)
}

// CountKeys returns the counts of a measurement. No key is counted in a count sketch, whose entries are not keys.
func CountKeys(measurement *sketch.Measurement) KeyCounts { return countKeys(measurement, 1) }

// RecountHeavyKeys returns k, the counts of measurement, with the heavy keys that the sampling rate of usual
// would show. At a finer rate more of the usual keys repeat, and each of those would explain many random ones.
func (k KeyCounts) RecountHeavyKeys(measurement *sketch.Measurement, usual KeyCounts) KeyCounts {
	if rateFactor := k.computeRateFactor(usual); rateFactor*minRepeatedCount >= minRepeatedCount+0.5 {
		scaled := countKeys(measurement, rateFactor)
		k.Repeated, k.Outliers = scaled.Repeated, scaled.Outliers
	}
	return k
}

// CountCustomers returns the expected entries in the measurement's table of customers, after rounding to quantum packets.
func CountCustomers(measurement *sketch.Measurement, quantum float64) (count float64) {
	for i := range measurement.Tables {
		if table := &measurement.Tables[i]; table.Dimension == traffic.Customer && measurement.Schema.ListsKeys() {
			quantumCount := max(quantum*measurement.Probability, 1)
			for j := range table.Entries {
				count += min(float64(table.Entries[j].Count)/quantumCount, 1)
			}
		}
	}
	return count
}

// countKeys is CountKeys, for which a heavy key needs rateFactor times minRepeatedCount samples.
func countKeys(measurement *sketch.Measurement, rateFactor float64) (keys KeyCounts) {
	exporterRate := uint64(max(measurement.ExporterRate, 1))
	if measurement.Probability > 0 {
		keys.SampleWeight = float64(exporterRate) / measurement.Probability
	}
	for i := range measurement.Tables {
		table := &measurement.Tables[i]
		if measurement.Schema.ListsKeys() && (table.Dimension == traffic.SrcPrefix || table.Dimension == traffic.DstPort) {
			keys.addTable(table, exporterRate, int(math.Round(rateFactor*minRepeatedCount)))
		}
	}
	return keys
}

// findCountPerSample returns what a sample adds to most counts of table. An exporter's sample adds its rate, and
// exporterRate is the highest of several. Most keys have one sample, so the lower quartile shows a lower rate.
func findCountPerSample(table *sketch.Table, exporterRate uint64) uint64 {
	const maxProbeCount = 256
	if exporterRate == 1 || len(table.Entries) == 0 {
		return exporterRate
	}
	counts := make([]uint64, 0, maxProbeCount)
	for i := 0; i < len(table.Entries); i += 1 + len(table.Entries)/maxProbeCount {
		counts = append(counts, table.Entries[i].Count)
	}
	slices.Sort(counts)
	return min(max(counts[len(counts)/4], 1), exporterRate)
}

func (k *KeyCounts) addTable(table *sketch.Table, exporterRate uint64, repeatedCount int) {
	countPerSample := findCountPerSample(table, exporterRate)
	// Compaction has raised the lowest count from one sample's to the threshold, so the histogram starts there.
	threshold := max(table.Threshold, countPerSample)
	var histogram [1024]int
	for i := range table.Entries {
		histogram[min((max(table.Entries[i].Count, threshold)-threshold)/countPerSample, uint64(len(histogram)-1))]++
	}
	// An entry at the threshold stands for 1 to threshold/countPerSample keys.
	k.Distinct += float64(len(table.Entries)) + float64(histogram[0])*float64(threshold/countPerSample-1)/2
	median := 0
	for lowerCount := histogram[0]; 2*lowerCount < len(table.Entries); lowerCount += histogram[median] {
		median++
	}
	// Equally likely keys have Poisson counts, which stay within six deviations.
	mean := float64(median + 1)
	firstOutlier := min(int(mean+6*math.Sqrt(mean))+2, len(histogram)-1)
	for index := min(repeatedCount, len(histogram)) - 1; index < len(histogram); index++ {
		if k.Repeated += float64(histogram[index]); index >= firstOutlier {
			k.Outliers += float64(histogram[index])
		}
	}
}
