package draw

import (
	"cmp"
	"slices"
	"time"

	"github.com/rivermark/sketchmon/internal/stats/coverage"
	"github.com/rivermark/sketchmon/internal/stats/summary"
	"github.com/rivermark/sketchmon/internal/traffic"
)

const (
	// MaxSelectionCount limits a Query.
	MaxSelectionCount = 256
	// MaxSampleCount limits the sum of the SampleCount of a Query. A reply then has at most 2 MB.
	MaxSampleCount = 32_000
	// TopEdgeCount and maxMissingCount limit the lists of a Result.
	TopEdgeCount, maxMissingCount = 5, 10
)

// Query is a sequence of groups. A group is a Selection that is no baseline, and the baselines that follow it.
type Query []Selection

// findGroup returns the group that begins at firstIndex.
func (q Query) findGroup(firstIndex int) Query {
	group := q[firstIndex:]
	if index := slices.IndexFunc(group[1:], func(s Selection) bool { return !s.IsBaseline }); index >= 0 {
		return group[:index+1]
	}
	return group
}

// Selection is the packets from which samples are drawn.
type Selection struct {
	Period
	Filter traffic.Filter
	// SampleCount is the expected number of samples, unless the edges have fewer. With 0, the packets are only counted.
	SampleCount int
	IsBaseline  bool
	// MayReadRows lets the stored sample rows of an edge stand in, if it lacks both this baseline and the first selection of the group.
	MayReadRows bool
}

// Period is an epoch or a shorter window, in one direction. Of a window, an edge has only the samples of keys that have just risen.
type Period struct {
	Direction traffic.Direction
	// Start is a whole number of milliseconds in UTC, so that periods are comparable.
	Start    time.Time
	Duration time.Duration
}

// NewEpochPeriod returns the period of a whole epoch.
func NewEpochPeriod(direction traffic.Direction, epoch traffic.Epoch) Period {
	return Period{direction, epoch.Start(), traffic.EpochDuration}
}

// Epoch returns the epoch in which the period starts.
func (p Period) Epoch() traffic.Epoch { return traffic.EpochAt(p.Start) }

// IsWindow reports whether the period is shorter than an epoch.
func (p Period) IsWindow() bool { return p.Duration < traffic.EpochDuration }

// Reply answers a Query for some edges.
type Reply struct {
	// Results has an element for each Selection.
	Results []Result
	// CallCount is the most requests to edges that one coordinator has sent, which determines its work.
	CallCount int
}

// Result describes one Selection on the edges that retain its period.
type Result struct {
	EdgeCount int
	// SubstitutedCount further edges have the first selection of the group, or are in Samples and Total with the mean
	// epoch of their last sample rows. It is 0 without Selection.MayReadRows.
	SubstitutedCount int
	// IsDegraded is set if one of those edges has lost packets or samples, or has cut off a field of packets that may be selected.
	IsDegraded bool
	// Total is from all the samples of the edges, drawn or not.
	Total summary.Counts
	// Samples are drawn independently. Those with different Unobserved fields may stand for the same packets: see IsPrimary.
	Samples []Sample
	// MaxWeight is the most that a Sample can weigh, on any of the edges.
	MaxWeight float64
	// MaxRowWeight is the same for sample rows, which MaxWeight omits.
	MaxRowWeight float64
	// TopEdges has the TopEdgeCount largest edges in each measure.
	TopEdges []EdgeTotal
	// Missing has the first few of the other edges.
	Missing []coverage.Gap
}

// EdgeTotal is the Result.Total of one edge.
type EdgeTotal struct {
	Name string
	summary.Counts
}

// Add merges the result of other edges into r.
func (r *Result) Add(other *Result) {
	r.EdgeCount += other.EdgeCount
	r.SubstitutedCount += other.SubstitutedCount
	r.IsDegraded = r.IsDegraded || other.IsDegraded
	r.Total.Accumulate(&other.Total)
	r.Samples = append(r.Samples, other.Samples...)
	r.MaxWeight, r.MaxRowWeight = max(r.MaxWeight, other.MaxWeight), max(r.MaxRowWeight, other.MaxRowWeight)
	r.TopEdges = append(r.TopEdges, other.TopEdges...)
	for _, gap := range other.Missing {
		r.AddMissing(gap.Edge, gap.Reason)
	}
}

// AddMissing names an edge that r lacks, unless it names enough of them.
func (r *Result) AddMissing(edge string, reason traffic.Reason) {
	if len(r.Missing) < maxMissingCount {
		r.Missing = append(r.Missing, coverage.Gap{Edge: edge, Reason: reason})
	}
}

// RankEdges reorders TopEdges, and returns a copy of the largest in measure.
func (r *Result) RankEdges(measure traffic.Measure) []EdgeTotal {
	slices.SortFunc(r.TopEdges, func(a, b EdgeTotal) int { return cmp.Compare(b.Select(measure).Value, a.Select(measure).Value) })
	return slices.Clone(r.TopEdges[:min(len(r.TopEdges), TopEdgeCount)])
}
