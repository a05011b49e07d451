// Package query answers count and top requests with intervals and coverage, by merging
// the replies of disjoint shards.
package query

import (
	"errors"
	"time"

	"github.com/rivermark/sketchmon/internal/errortype"
	"github.com/rivermark/sketchmon/internal/stats/aggregate"
	"github.com/rivermark/sketchmon/internal/stats/coverage"
	"github.com/rivermark/sketchmon/internal/stats/geo"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// The classes of error that a query returns. Package errortype describes those that it defines.
var (
	ErrBadRequest = errortype.ErrBadRequest
	// ErrNotFound is also returned for an epoch that is unfinished or past retention.
	ErrNotFound = errortype.ErrNotFound
	// ErrEmptyScope accompanies one of those two if the scope had no edge at the requested time.
	ErrEmptyScope  = errors.New("the scope has no edges")
	ErrUnavailable = errortype.ErrUnavailable
	ErrNoQuorum    = errortype.ErrNoQuorum
)

// Limits of a Request.
const (
	MaxKeyCount  = 1000
	DefaultLimit = 100
	MaxLimit     = 10_000
	// MaxSplitKeyCount replaces MaxKeyCount with SplitByRegion.
	MaxSplitKeyCount = 100
	// MaxDenseKeyCount limits Request.DenseKeys.
	MaxDenseKeyCount = 1 << 18
)

// Request is a count request if it has Keys, and otherwise a top request.
type Request struct {
	// Epoch, or the range from Start to End, selects the time. The caller of Engine resolves
	// them; a nil Epoch and a zero range select the newest epoch that is complete or past its deadline.
	Epoch      *traffic.Epoch
	Start, End time.Time

	Direction traffic.Direction
	// Dimension and Grouping are as from traffic.ParseGrouping.
	Dimension traffic.Dimension
	Grouping  traffic.Grouping
	// Measure defaults to packets.
	Measure traffic.Measure
	// Layer is the fleet that is read. The default one leaves the choice to WithLayer. The caller of Engine applies it.
	Layer traffic.Layer
	// Region or Edge, a name, narrows the scope from the fleet.
	Region, Edge string
	// Regions, which has several, and Labels narrow it too.
	Regions []string
	Labels  traffic.LabelFilter
	// Selector is that of Subset, under the labels that apply. The caller of Engine sets it.
	Selector *aggregate.Selector
	// AreLabelsUnconfirmed makes the answer partial, because newer labels may exist, or a name could not be checked.
	AreLabelsUnconfirmed bool
	// AcceptsUnknownNames replaces the refusal of a name that selects nothing with NameError, which the caller
	// of Engine sets and the answer repeats. A rule so keeps watching the other names of its lists, and a scrape its other keys.
	AcceptsUnknownNames bool
	NameError           error
	// UnknownNames accompanies NameError, and has every such name.
	UnknownNames map[Name]bool
	// resolution is set in a result of ResolveSubset.
	resolution *resolution
	// Filters restricts the traffic to one key of each listed single-field dimension. A
	// filter on another field than Dimension reads the pair of the two: the top src_prefix
	// of one customer, or the top customer of one dst_port. Any combination that is not
	// pushed is pulled, and a filter may then be a range.
	Filters map[traffic.Dimension]string

	// Keys are a CIDR (a /24 or /48, or any shorter one), an address (for its /24 or /48),
	// a customer name, a port, or "none". The key of a pair joins its two fields with "+".
	Keys []string

	// Limit is the most results of a top request. 0 selects DefaultLimit, or every key if
	// Engine.IsUnlimited is set.
	Limit int
	// PrefixLength and IPv6PrefixLength rank source prefixes shorter than /24 and /48, or prefixes of dst_addr. 0 keeps the keys whole.
	PrefixLength, IPv6PrefixLength int
	// IsAlert corrects each lower bound of a top request as if its row were the only one,
	// so that a threshold on any key seldom fires by chance.
	IsAlert bool
	// IsScreening gives a count request the same correction, since each of very many keys is compared with a threshold.
	IsScreening bool
	// IsTotalOnly states that the caller uses the scope of a row as that of the total.
	IsTotalOnly bool
	// IsRestricted is set for a token of one customer. Its bounds exclude the traffic that a late customer map has
	// left without an owner, which is mostly that of other customers. See Result.IsUpperUnknown.
	IsRestricted bool
	// AcceptsNoShard gives a count whose shards are all unreachable an answer that covers nothing, with Answer.ShardFailure.
	AcceptsNoShard bool

	// ExpandEdges fills Coverage.Covered.
	ExpandEdges bool
	// OmitMissing leaves Coverage.Missing nil, which is much cheaper while a large fleet is
	// still reporting. The counts of edges and Answer.Partial are unchanged.
	OmitMissing bool
	// AbridgesGaps bounds the length of Coverage.Missing and Degraded, in a scope of more than coverage.MaxUnabridgedEdgeCount.
	// The HTTP API sets it, unless a client has set ExpandMissing or ExpandEdges. Engine ignores ExpandMissing.
	AbridgesGaps, ExpandMissing bool
	// SplitByRegion fills Answer.Regions, in a count request on the fleet.
	SplitByRegion bool
	// IncludesRows fills Answer.Rows, and lifts MaxKeyCount. It is for callers in this process
	// that derive other intervals from the answer. With it, a Limit states that Keys are from
	// rankings of that length, and lets history read the tables of those.
	IncludesRows bool
	// MinRankedValue, unless 0, lets a ranking of one epoch's summaries list any smaller key in place of another such key.
	MinRankedValue float64
	// DenseKeys, unless nil, replaces the sole key of such a count of a pushed field. Its row then has aggregate.Row.Dense.
	DenseKeys *traffic.KeyRange

	// ShouldPull asks the edges' samples even if a pushed table can answer. With IsPushedOnly, no
	// edge is asked, and a request that needs them fails with ErrBadRequest. See SelectSource.
	ShouldPull, IsPushedOnly bool
	// ShouldReadRows selects the sample rows, whatever else can answer. MayReadRows lets them answer where they are the best source.
	ShouldReadRows, MayReadRows bool
	// IsEndExact forbids an answer that ends before an End that has passed. It waits for that epoch, and sample rows that lack it are partial.
	IsEndExact bool
	// BoundsAbsentKeys gives a ranking that is shorter than Limit the upper bound of a key without a row, as Answer.MaxOmittedEstimate.
	BoundsAbsentKeys bool
	// IsAlternative states that the caller chooses between this answer and one that has IsReplaceable.
	// The bounds then are those of interval.Scope.MayBeReplaced.
	IsAlternative bool
	Steps         Steps
}

// Answer is the result of a Request.
type Answer struct {
	Timing
	// Epoch is the last epoch from Start to End.
	Epoch traffic.Epoch `json:"epoch"`
	Start time.Time     `json:"start"`
	End   time.Time     `json:"end"`
	// Revision grows when a late summary or a conflict changes the epoch.
	Revision uint64 `json:"revision"`
	// Layer is empty for the default one.
	Layer traffic.Layer `json:"layer,omitempty"`
	// Scope is "fleet", "region", "edge", or "selection" for several regions, which Region then lists, or for labels.
	Scope     string                       `json:"scope"`
	Region    string                       `json:"region,omitempty"`
	Edge      string                       `json:"edge,omitempty"`
	Direction traffic.Direction            `json:"direction"`
	Labels    traffic.LabelFilter          `json:"labels,omitempty"`
	Dimension traffic.NamedDimension       `json:"dimension"`
	Filters   map[traffic.Dimension]string `json:"filters,omitempty"`
	Measure   traffic.Measure              `json:"measure"`
	// ByteLayer is set if Measure is bytes.
	ByteLayer  traffic.ByteLayer `json:"byte_layer,omitempty"`
	Confidence float64           `json:"confidence"`
	// Databases names the database of each derived field in Dimension and Filters.
	Databases []geo.Build `json:"databases,omitempty"`
	// Target is nil if the contract sets none in Measure, and for pairs.
	Target *Target `json:"target,omitempty"`
	// Source is the data that the answer is from. RowTier is the coarsest tier of sample rows that was read.
	Source  SourceKind `json:"source"`
	RowTier int        `json:"row_tier,omitempty"`
	// IsPulled is set if the edges counted the answer from their retained samples, on request.
	IsPulled bool `json:"pulled"`
	// IsReplaceable is set if a pair table has answered for an epoch that a pull reaches, and may narrow.
	IsReplaceable bool `json:"-"`
	// Total is what the covered edges observed in Measure, over all keys and without Filters.
	Total float64 `json:"total"`
	// IsRestricted is set for a token of one customer. Revision, Total and the counts of Coverage are then 0, and its shares 1 or 0.
	IsRestricted bool `json:"restricted,omitempty"`
	// Partial is set if an edge is missing or degraded, a part of the requested range has expired,
	// or Coverage names an unconfirmed roster or unmapped customers.
	Partial  bool     `json:"partial"`
	Coverage Coverage `json:"coverage"`
	// MayLackJoins is set if an unreachable shard, whose enrolled edges are missing, may know of further joins or leaves.
	MayLackJoins bool `json:"-"`
	// ShardFailure is the error that Request.AcceptsNoShard has suppressed, or nil.
	ShardFailure error `json:"-"`
	// NameError is as in Request.
	NameError error `json:"-"`
	// Uncovered is the parts of the requested range that are outside Start to End.
	Uncovered Periods `json:"uncovered,omitempty"`
	// MayOmitKeys is set in the top of a count sketch, which ranks only its candidates, and with MaxOmittedEstimate.
	MayOmitKeys bool `json:"may_omit_keys,omitempty"`
	// MaxOmittedEstimate is set if several shards had too many keys of about the size of the last result to compare them
	// all, or a split prefix could give another key a result. No key without one has a larger estimate, even with such prefixes.
	// See also Request.BoundsAbsentKeys.
	MaxOmittedEstimate float64 `json:"max_omitted_estimate,omitempty"`
	// RanksCandidates is set in the top of a count sketch. A key without a result can then be larger than any with one.
	RanksCandidates bool `json:"-"`
	// Results follow Request.Keys, or descending estimates.
	Results []Result       `json:"results"`
	Regions []RegionAnswer `json:"regions,omitempty"`
	// Rows has the estimate and the interval parameters of each of Results, if Request.IncludesRows is set.
	Rows []aggregate.Row `json:"-"`
	// ListMapChanges is nil unless the answer counts flows by customer under several maps. They ascend.
	ListMapChanges func() []MapChange `json:"-"`
	// HasRegionChange is set if the answer counts the flows of a part of the fleet, and one of its edges has changed its region meanwhile.
	HasRegionChange bool `json:"-"`
	// CutOff is the sum of ShardReply.CutOff.
	CutOff float64 `json:"-"`
	// IsCut is set if the answer is from the cut table of one edge. Result.Uncounted then includes what that omits.
	IsCut bool `json:"-"`
	// IsRounded is set if a shard's reply has it.
	IsRounded bool `json:"rounded,omitempty"`
}

// ScanResults yields each of Results, and then those of Regions.
func (a *Answer) ScanResults(yield func(*Result) bool) {
	for index := -1; index < len(a.Regions); index++ {
		results := a.Results
		if index >= 0 {
			results = a.Regions[index].Results
		}
		for position := range results {
			if !yield(&results[position]) {
				return
			}
		}
	}
}

// Target is the contract's target for the scope of an Answer.
type Target struct {
	RelativeError float64 `json:"relative_error"`
	// Floor is in the answer's measure. A smaller key is held to the floor's absolute error.
	Floor float64 `json:"floor"`
}

// Gap is an edge that is missing or degraded.
type Gap = coverage.Gap

// GapCount stands for the gaps that an abridged list leaves out.
type GapCount = coverage.GapCount

// Coverage names the edges that an Answer counts.
type Coverage = coverage.Coverage

// Result is the count of one key over the covered edges. Its numbers are integers.
type Result struct {
	Key string `json:"key"`
	// Name is that of the key's autonomous system, if it has one.
	Name     string  `json:"name,omitempty"`
	Estimate float64 `json:"estimate"`
	Lower    float64 `json:"lower"`
	Upper    float64 `json:"upper"`
	// MeetsTarget is set if the interval is within Answer.Target and the key's watch, or has
	// zero width. With neither a target nor a watch, only an exact result sets it.
	MeetsTarget bool `json:"meets_target"`
	// IsBelowResolution is set if sampling or rounding can explain at least half of the
	// estimate, and the interval overlaps that of a key of which nothing was sampled.
	IsBelowResolution bool `json:"below_resolution,omitempty"`
	// IsUnknown is set for a customer name that no customer map has had.
	IsUnknown bool `json:"unknown_key,omitempty"`
	// HasNoCoveredEdge is set if the count is 0, and every edge that can have the key is missing. The numbers then say nothing.
	HasNoCoveredEdge bool `json:"no_covered_edge,omitempty"`
	// IsUpperUnknown is set if Upper lacks traffic that the key may own, and that Request.IsRestricted hides. The answer is then partial.
	IsUpperUnknown bool `json:"upper_unknown,omitempty"`
	// HasUnknownName is set if the key has one of Request.UnknownNames.
	HasUnknownName bool `json:"-"`
	// Uncounted is the part of Upper that stands for lost or ambiguous packets, and so does not average out over epochs.
	Uncounted float64 `json:"-"`
	// SplitLoss and SplitExcess are as in interval.Scope. The bounds allow for them unless Request.IsAlert is set.
	// SplitLoss then also has its sampling error, so that its sum with Upper is a bound.
	SplitLoss, SplitExcess float64 `json:"-"`

	// group is set until Request.FinishAnswer adds it to Key.
	group string
}

// RegionAnswer is the share of one region in an Answer.
type RegionAnswer struct {
	Region        string `json:"region"`
	Partial       bool   `json:"partial"`
	ExpectedCount int    `json:"expected_count"`
	CoveredCount  int    `json:"covered_count"`
	CoveredIDs    string `json:"covered_ids"`
	// Total is as in Answer.
	Total   float64  `json:"total"`
	Results []Result `json:"results"`
}

// NameScope returns the Answer.Scope of scope.
func NameScope(scope aggregate.Scope) string {
	switch {
	case scope.Edge != "":
		return "edge"
	case scope.Region != "":
		return "region"
	default:
		return "fleet"
	}
}
