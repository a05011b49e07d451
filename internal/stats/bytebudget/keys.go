package bytebudget

import (
	"math"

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
	rateFactor := max(usual.SampleWeight/max(k.SampleWeight, 1), 1)
	return k.Distinct > distinctTolerance*rateFactor*usual.Distinct+minFloodKeyCount+explainedCount
}

// CountKeys returns the counts of a measurement. No key is counted in a count sketch, whose entries are not keys.
func CountKeys(measurement *sketch.Measurement) (keys KeyCounts) {
	exporterRate := uint64(max(measurement.ExporterRate, 1))
	if measurement.Probability > 0 {
		keys.SampleWeight = float64(exporterRate) / measurement.Probability
	}
	for i := range measurement.Tables {
		table := &measurement.Tables[i]
		if measurement.Schema.ListsKeys() && (table.Dimension == traffic.SrcPrefix || table.Dimension == traffic.DstPort) {
			keys.addTable(table, exporterRate)
		}
	}
	return keys
}

func (k *KeyCounts) addTable(table *sketch.Table, exporterRate uint64) {
	// An exporter's sample adds its rate to a count. exporterRate is the highest of several, so a lower count replaces it.
	countPerSample := exporterRate
	for i := 0; i < len(table.Entries) && countPerSample > 1; i++ {
		countPerSample = min(countPerSample, max(table.Entries[i].Count, 1))
	}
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
	for index := minRepeatedCount - 1; index < len(histogram); index++ {
		if k.Repeated += float64(histogram[index]); index >= firstOutlier {
			k.Outliers += float64(histogram[index])
		}
	}
}
