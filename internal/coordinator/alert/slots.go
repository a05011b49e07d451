package alert

import (
	"cmp"
	"strings"

	"github.com/rivermark/sketchmon/internal/stats/query"
)

// This file bounds the size of the state, which is written in one command. Each alert repeats the texts of its rule,
// so every limit on the number of alerts counts one with long texts several times.

const (
	// maxFiringCount is shared by the rules on any key, since the state is replicated in each epoch.
	maxFiringCount = 100 * maxRuleCount
	// An alert counts once for each slotTextBytes of its texts in JSON.
	slotTextBytes = 1024
	// maxMissingRateCount is shared by the MissingRates of all alerts. One that needs more than its share does not clear.
	maxMissingRateCount = 400_000
	// maxLabelFilterBytes limits Rule.MatchLabels.
	maxLabelFilterBytes = 4096
)

// computeWeight returns the number of alerts as which a counts.
func (a Alert) computeWeight() int {
	byteCount := countJSONBytes(a.Rule) + countJSONBytes(a.Region) + countJSONBytes(a.Edge)
	for name, value := range a.Labels {
		byteCount += len(name) + countJSONBytes(value)
	}
	for _, value := range a.Filters {
		byteCount += countJSONBytes(value)
	}
	return 1 + byteCount/slotTextBytes
}

// countJSONBytes returns at least the length of text in JSON, without its quotes.
func countJSONBytes(text string) int {
	byteCount := len(text)
	for _, character := range text {
		if character < ' ' || strings.ContainsRune("\"\\<>&\u2028\u2029\ufffd", character) {
			byteCount += len(`\u0026`) - 1
		}
	}
	return byteCount
}

// countWithinWeight returns the number of leading alerts whose weights add up to at most limit.
func countWithinWeight(alerts []Alert, limit int) int {
	for index, alert := range alerts {
		if limit -= alert.computeWeight(); limit < 0 {
			return index
		}
	}
	return len(alerts)
}

// countSlots returns the number of alerts that the named rule can fire.
func (s *storedState) countSlots(ruleName string) int {
	if s.slotCounts == nil {
		anyKeyCount := 0
		for _, rule := range s.Rules {
			if rule.Key == "" || rule.By != "" {
				anyKeyCount++
			}
		}
		s.slotCounts = map[string]int{}
		for _, rule := range s.Rules {
			weight := Alert{Rule: rule.Name, Region: rule.Region, Edge: rule.Edge, Filters: rule.Filters, Labels: rule.buildLabels(rule.Key)}.computeWeight()
			s.slotCounts[rule.Name] = min(query.MaxKeyCount, maxFiringCount/max(anyKeyCount, 1)/weight)
		}
	}
	return cmp.Or(s.slotCounts[ruleName], 1)
}
