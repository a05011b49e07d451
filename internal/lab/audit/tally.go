package audit

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/rivermark/sketchmon/internal/contract"
	"github.com/rivermark/sketchmon/internal/traffic"
)

const (
	// MinGroupSize is the fewest intervals from which a group is judged.
	MinGroupSize = 100
	// invalidDeviations is how many standard deviations below the promised confidence make a group invalid.
	// Independent intervals with exactly that confidence fall so low with a probability under 0.001.
	invalidDeviations = 4
)

// Group identifies a set of results. An empty field stands for all its values.
type Group struct {
	Scope     string            `json:"scope,omitempty"`
	Dimension traffic.Dimension `json:"dimension,omitempty"`
	Measure   traffic.Measure   `json:"measure,omitempty"`
	// Decade is "0" for keys without traffic, and "1eN" for keys with 10^N to 10^(N+1)-1 true packets.
	Decade string `json:"decade,omitempty"`
	// Length is the class of a key's true mean packet length: short, mixed or long.
	Length string `json:"length,omitempty"`
	// Key is set for a watched key.
	Key string `json:"key,omitempty"`
}

// Share counts the results of a group that passed a test.
type Share struct {
	Group
	Count       int     `json:"count"`
	PassedCount int     `json:"passed_count"`
	Share       float64 `json:"share"`
}

// Report states how many intervals held the true count, and how many met their target.
type Report struct {
	// IntervalCoverage is the share of all checked intervals that held the true count.
	IntervalCoverage float64 `json:"interval_coverage"`
	// TargetMetShare is the lowest share in TargetByScope. The contract asks for 0.95.
	TargetMetShare float64 `json:"target_met_share"`
	// ByteTargetMetShare is that of ByteTargetByScope. It is nil if no key has a byte target.
	ByteTargetMetShare *float64 `json:"byte_target_met_share,omitempty"`
	// IntervalCount and TargetCount are the results behind the two shares. A share of none is 0.
	IntervalCount int `json:"interval_count"`
	TargetCount   int `json:"target_count"`
	// SkippedAnswerCount counts answers whose coverage changed while their scope was checked.
	SkippedAnswerCount int `json:"skipped_answer_count,omitempty"`
	// Lowest is the lowest of CoverageByDecade, CoverageByDimension, CoverageByLength and CoverageOfTopRows among groups of at least 100.
	Lowest Share `json:"lowest_coverage,omitzero"`
	// InvalidGroups are those whose coverage is significantly below the promised confidence.
	InvalidGroups       []Share `json:"invalid_groups,omitempty"`
	CoverageByDecade    []Share `json:"coverage_by_decade,omitempty"`
	CoverageByDimension []Share `json:"coverage_by_dimension,omitempty"`
	// CoverageByLength has the intervals of bytes, by Length and Decade.
	CoverageByLength  []Share `json:"coverage_by_length,omitempty"`
	CoverageOfTopRows []Share `json:"coverage_of_top_rows,omitempty"`
	// TargetByScope counts the keys of single-field dimensions whose true packets reach the floor.
	TargetByScope []Share `json:"target_by_scope,omitempty"`
	TargetByWatch []Share `json:"target_by_watch,omitempty"`
	// ByteTargetByScope and ByteTargetByWatch are the same for true bytes and the byte targets.
	ByteTargetByScope []Share `json:"byte_target_by_scope,omitempty"`
	ByteTargetByWatch []Share `json:"byte_target_by_watch,omitempty"`
}

// test names a property of a result.
type test int

const (
	countHoldsTruth test = iota
	topHoldsTruth
	meetsScopeTarget
	meetsWatchTarget
	meetsScopeByteTarget
	meetsWatchByteTarget
	// bytesHoldTruth repeats the bytes of countHoldsTruth, by Length.
	bytesHoldTruth
)

type cell struct {
	test test
	Group
}

type outcomes struct{ count, passedCount int }

// Tally accumulates checked results. Its zero value is empty.
type Tally struct {
	cells              map[cell]outcomes
	skippedAnswerCount int
}

func (t *Tally) add(c cell, added outcomes) {
	if t.cells == nil {
		t.cells = map[cell]outcomes{}
	}
	t.cells[c] = outcomes{t.cells[c].count + added.count, t.cells[c].passedCount + added.passedCount}
}

func (t *Tally) record(test test, group Group, hasPassed bool) {
	added := outcomes{count: 1}
	if hasPassed {
		added.passedCount = 1
	}
	t.add(cell{test, group}, added)
}

// Merge adds the results of other.
func (t *Tally) Merge(other Tally) {
	for c, added := range other.cells {
		t.add(c, added)
	}
	t.skippedAnswerCount += other.skippedAnswerCount
}

// listShares sums the cells of a test by the fields that project keeps.
func (t *Tally) listShares(test test, project func(Group) Group) []Share {
	shares := map[Group]Share{}
	for c, added := range t.cells {
		if c.test == test {
			group := project(c.Group)
			count, passedCount := shares[group].Count+added.count, shares[group].PassedCount+added.passedCount
			shares[group] = Share{group, count, passedCount, float64(passedCount) / float64(count)}
		}
	}
	return slices.SortedFunc(maps.Values(shares), func(a, b Share) int {
		return cmp.Or(cmp.Compare(a.Scope, b.Scope), cmp.Compare(b.Measure, a.Measure), cmp.Compare(a.Dimension, b.Dimension),
			cmp.Compare(a.Length, b.Length), cmp.Compare(len(a.Decade), len(b.Decade)), cmp.Compare(a.Decade, b.Decade), cmp.Compare(a.Key, b.Key))
	})
}

// Report summarizes the tally.
func (t *Tally) Report() Report {
	byDimension := func(g Group) Group { return Group{Scope: g.Scope, Measure: g.Measure, Dimension: g.Dimension} }
	report := Report{
		SkippedAnswerCount:  t.skippedAnswerCount,
		CoverageByDecade:    t.listShares(countHoldsTruth, func(g Group) Group { return Group{Scope: g.Scope, Measure: g.Measure, Decade: g.Decade} }),
		CoverageByDimension: t.listShares(countHoldsTruth, byDimension),
		CoverageOfTopRows:   t.listShares(topHoldsTruth, byDimension),
		TargetByScope:       t.listShares(meetsScopeTarget, func(g Group) Group { return Group{Scope: g.Scope} }),
		TargetByWatch:       t.listShares(meetsWatchTarget, func(g Group) Group { return Group{Dimension: g.Dimension, Key: g.Key} }),
	}
	keepGroup := func(g Group) Group { return g }
	report.CoverageByLength = t.listShares(bytesHoldTruth, keepGroup)
	report.ByteTargetByScope, report.ByteTargetByWatch = t.listShares(meetsScopeByteTarget, keepGroup), t.listShares(meetsWatchByteTarget, keepGroup)
	for _, share := range report.ByteTargetByScope {
		if report.ByteTargetMetShare == nil || share.Share < *report.ByteTargetMetShare {
			report.ByteTargetMetShare = &share.Share
		}
	}
	heldCount := 0
	for _, share := range slices.Concat(report.CoverageByDecade, report.CoverageOfTopRows) {
		report.IntervalCount += share.Count
		heldCount += share.PassedCount
		report.IntervalCoverage = float64(heldCount) / float64(report.IntervalCount)
	}
	for _, share := range slices.Concat(report.CoverageByDecade, report.CoverageByDimension, report.CoverageByLength, report.CoverageOfTopRows) {
		if share.Count < MinGroupSize {
			continue
		}
		if report.Lowest.Count == 0 || share.Share < report.Lowest.Share {
			report.Lowest = share
		}
		deviation := math.Sqrt(contract.Confidence * (1 - contract.Confidence) / float64(share.Count))
		if share.Share < contract.Confidence-invalidDeviations*deviation {
			report.InvalidGroups = append(report.InvalidGroups, share)
		}
	}
	for _, share := range report.TargetByScope {
		if report.TargetCount == 0 || share.Share < report.TargetMetShare {
			report.TargetMetShare = share.Share
		}
		report.TargetCount += share.Count
	}
	return report
}

// String returns a phrase such as "97.50% of 200 (fleet packets 1e3)".
func (s Share) String() string {
	words := []string{s.Scope, "", string(s.Measure), s.Length, s.Decade, s.Key}
	if s.Dimension != 0 {
		words[1] = s.Dimension.String()
	}
	words = slices.DeleteFunc(words, func(word string) bool { return word == "" })
	return fmt.Sprintf("%.2f%% of %d (%s)", 100*s.Share, s.Count, strings.Join(words, " "))
}

// Describe states the main shares in lines of text.
func (r *Report) Describe() string {
	var text strings.Builder
	fmt.Fprintf(&text, "Intervals that held the true count: %.2f%% of %d\n", 100*r.IntervalCoverage, r.IntervalCount)
	if r.Lowest.Count > 0 {
		fmt.Fprintf(&text, "In the lowest group: %s\n", r.Lowest)
	}
	for _, share := range r.InvalidGroups {
		fmt.Fprintf(&text, "Significantly below the promised confidence: %s\n", share)
	}
	for _, share := range slices.Concat(r.TargetByScope, r.TargetByWatch, r.ByteTargetByScope, r.ByteTargetByWatch) {
		fmt.Fprintf(&text, "Keys that met the target: %s\n", share)
	}
	return text.String()
}
