package api

import (
	"cmp"
	"math"
	"time"

	"github.com/rivermark/sketchmon/internal/stats/aggregate"
	"github.com/rivermark/sketchmon/internal/stats/allocator"
	"github.com/rivermark/sketchmon/internal/stats/coverage"
	"github.com/rivermark/sketchmon/internal/stats/sketch"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// Status describes a cluster as one coordinator sees it.
type Status struct {
	// Name is the coordinator that answered.
	Name string `json:"name"`
	// Leader is the name of the first shard's leader, or empty if there is none.
	Leader string `json:"leader"`
	// Ready reports whether this coordinator has caught up and knows its own shard's leader.
	Ready      bool                `json:"ready"`
	Sketch     traffic.SketchKind  `json:"sketch"`
	Dimensions []traffic.Dimension `json:"dimensions"`
	// DerivedFields are the fields for which this coordinator has a database.
	DerivedFields []traffic.Dimension `json:"derived_fields,omitempty"`
	Customers     CustomerMap         `json:"customers"`
	Shards        []ShardStatus       `json:"shards"`
	// Layers is empty if the default layer is the only one, and counts no flows. Allocation and Latest are of the requested layer.
	Layers []Layer `json:"layers,omitempty"`
	// FeatureVersion is a version that every shard has reached.
	FeatureVersion int `json:"feature_version,omitempty"`
	// UnconfirmedEpoch is set after a recovery, which may have lost the changes since that epoch. All answers are partial until the roster is confirmed.
	UnconfirmedEpoch *traffic.Epoch `json:"unconfirmed_epoch,omitempty"`
	// UncertainSpans are the lasting marks of recoveries.
	UncertainSpans []UncertainSpan `json:"uncertain_spans,omitempty"`
	// CopyReason is why this coordinator is a read-only copy of its shard, or empty.
	CopyReason string `json:"copy_reason,omitempty"`
	// UnknownEdgeIDs have tried to connect lately, with credentials that the roster lacks.
	UnknownEdgeIDs []traffic.EdgeID `json:"unknown_edge_ids,omitempty"`
	// UnknownShards have called lately, or an edge has named them after a recovery, and are not in Shards.
	UnknownShards []int `json:"unknown_shards,omitempty"`
	// UnenrolledHosts lists up to MaxListedHostCount hosts of each state.
	UnenrolledHosts []UnenrolledHost `json:"unenrolled_hosts,omitempty"`
	// Relays are ordered by name.
	Relays []RelayStatus `json:"relays,omitempty"`
	// Allocation is the current plan, or nil if it is not known.
	Allocation *allocator.FleetExplanation `json:"allocation,omitempty"`
	// ShardShortfalls is set only without Allocation. It has the targets that the own plan of this coordinator's shard leaves unmet.
	ShardShortfalls []allocator.Shortfall `json:"shard_shortfalls,omitempty"`

	// The handler sets the fields below; a Backend leaves them empty.

	Version string `json:"version"`
	// Latest is the epoch that a query without one uses, or nil if there is none.
	Latest *EpochStatus `json:"latest,omitempty"`
}

// ShardStatus describes one Raft group.
type ShardStatus struct {
	Shard int `json:"shard"`
	// Leader is empty if the shard has no leader or is unreachable.
	Leader             string              `json:"leader"`
	Term               uint64              `json:"term"`
	Regions            []string            `json:"regions"`
	EdgeCount          int                 `json:"edge_count"`
	ConnectedEdgeCount int                 `json:"connected_edge_count"`
	BacklogCount       int                 `json:"backlog_count"` // summaries that edges have yet to backfill
	Coordinators       []CoordinatorStatus `json:"coordinators"`
	// IsDeferring is set if the leader has deferred a summary in the last minute, because the disks are nearly full.
	IsDeferring bool `json:"deferring,omitempty"`
	// PreferredLeader is the member that leads while all are healthy. It is empty unless the shard shares its machines.
	PreferredLeader string `json:"preferred_leader,omitempty"`
	// FeatureVersion is 0 if no reachable member reports one.
	FeatureVersion int `json:"feature_version,omitempty"`
	// IsStarting is set unless a reachable member has run for long enough to have seen every edge that tries to report.
	IsStarting bool `json:"is_starting,omitempty"`
	// CatalogVersion is that of the leader's catalog, or 0 if no leader is reachable.
	CatalogVersion uint64 `json:"catalog_version,omitempty"`
	// CatalogError states why the shard's leader cannot copy the first shard's catalog.
	CatalogError string `json:"catalog_error,omitempty"`
	// History is nil without a reachable leader, and before feature version 4.
	History *HistoryStatus `json:"history,omitempty"`
}

// CoordinatorStatus describes one member of a shard.
type CoordinatorStatus struct {
	Name    string `json:"name"`
	Machine string `json:"machine,omitempty"`
	Address string `json:"address"`
	// APIURL is empty until the coordinator has answered this one once.
	APIURL string `json:"api_url,omitempty"`
	// State is a state of replica.Status, "copy" or "unreachable".
	State string `json:"state"`
	// WaitingFor names the voters that have not answered the coordinator's restart probe, or the members that keep it a copy.
	WaitingFor   []string `json:"waiting_for,omitempty"`
	AppliedIndex uint64   `json:"applied_index"`
	// Backup is nil unless the coordinator is reachable and has scheduled backups.
	Backup *BackupStatus `json:"backup,omitempty"`
	// IsLearner is set for a member without a vote, also while it is unreachable. Only a member of its shard knows that.
	IsLearner bool `json:"is_learner,omitempty"`
}

// IsHealthy reports whether the coordinator votes and has caught up.
func (s CoordinatorStatus) IsHealthy() bool { return s.State == "leader" || s.State == "follower" }

// EpochStatus summarizes the fleet-wide coverage of an epoch.
type EpochStatus struct {
	Epoch         traffic.Epoch `json:"epoch"`
	Start         time.Time     `json:"start"`
	End           time.Time     `json:"end"`
	Revision      uint64        `json:"revision"`
	Partial       bool          `json:"partial"`
	ExpectedCount int           `json:"expected_count"`
	CoveredCount  int           `json:"covered_count"`
}

// CustomerMap describes the newest accepted customer map.
type CustomerMap struct {
	PrefixCount   int `json:"prefix_count"`
	CustomerCount int `json:"customer_count"`
	// Digest is as in coverage.CustomerMap.
	Digest string `json:"digest,omitempty"`
	// FirstEpoch is the epoch from which edges use the map.
	FirstEpoch traffic.Epoch `json:"first_epoch"`
}

// MaxLoadEpochCount limits the epochs of one fleet view.
const MaxLoadEpochCount = 180

// Load is the traffic and work of some edges in one epoch, from their summaries' exact totals.
type Load struct {
	Packets        uint64 `json:"packets"`
	Bytes          uint64 `json:"bytes"`
	SampledPackets uint64 `json:"sampled_packets"`
	SummaryBytes   uint64 `json:"summary_bytes"`
}

// EdgeLoad is one edge's epoch.
type EdgeLoad struct {
	Edge string `json:"edge"`
	Load
	Probability float64 `json:"probability"`
	Quantum     float64 `json:"quantum"`
	// Reason is empty for a fully covered edge, and a degradation for a degraded one.
	// Any other reason means that the edge is missing.
	Reason traffic.Reason `json:"reason,omitempty"`
}

// NewEdgeLoad describes one direction of the report of edge, in an epoch that has schema.
func NewEdgeLoad(edge *traffic.Edge, report aggregate.Report, direction traffic.Direction, schema sketch.Schema) EdgeLoad {
	load := EdgeLoad{Edge: edge.Name}
	matchesSchema := true
	if sealed := report.Summary.SelectDirection(direction); sealed != nil {
		load.Probability = sealed.Probability
		load.Load = Load{
			Packets:        sealed.PacketCount,
			Bytes:          sealed.ByteCount,
			SampledPackets: sealed.SampledCount,
			SummaryBytes:   uint64(sealed.EncodedSize),
		}
		for index := 0; sealed.Missing == "" && index < len(schema.Dimensions); index++ {
			dimension := schema.Dimensions[index]
			if table := cmp.Or(sealed.FindTable(schema, dimension), sealed.FindMemberTable(schema, dimension)); table == nil && schema.IsCounted(dimension) {
				matchesSchema = false
			} else if table != nil && !dimension.IsPair() {
				load.Quantum = max(load.Quantum, table.Quantum())
			}
		}
	}
	status := coverage.Classify(edge, direction, report.Describe(direction), matchesSchema)
	load.Reason = cmp.Or(status.Missing, status.Loss.Reason)
	return load
}

// RegionLoad is one region's epoch. Load sums the covered edges.
type RegionLoad struct {
	Epoch  traffic.Epoch `json:"epoch"`
	Region string        `json:"region"`
	Load
	ExpectedCount int `json:"expected_count"`
	CoveredCount  int `json:"covered_count"`
	DegradedCount int `json:"degraded_count"`
	// RoundingVariance approximates, in packets squared, what rounding adds to a small key that is on every covered edge.
	RoundingVariance float64 `json:"rounding_variance,omitempty"`
	// IsRosterUnconfirmed is as in query.Coverage.
	IsRosterUnconfirmed bool `json:"roster_unconfirmed,omitempty"`
	// Partial is the result of IsPartial. The handler sets it; a Backend leaves it false.
	Partial bool `json:"partial"`
}

// Add counts an edge of the region.
func (r *RegionLoad) Add(edge EdgeLoad) {
	r.ExpectedCount++
	if edge.Reason.IsDegradation() {
		r.DegradedCount++
	} else if edge.Reason != "" {
		return
	}
	r.CoveredCount++
	r.AddLoad(edge.Load)
	if edge.Probability > 0 {
		r.RoundingVariance += math.Round(math.Pow(max(edge.Quantum-1/edge.Probability, 0), 2) / 8)
	}
}

// IsPartial reports whether an edge is missing or degraded, or the roster may lack one.
func (r *RegionLoad) IsPartial() bool {
	return r.CoveredCount < r.ExpectedCount || r.DegradedCount > 0 || r.IsRosterUnconfirmed
}

// AddLoad adds the totals of other to l.
func (l *Load) AddLoad(other Load) {
	l.Packets += other.Packets
	l.Bytes += other.Bytes
	l.SampledPackets += other.SampledPackets
	l.SummaryBytes += other.SummaryBytes
}

// MaxEdgeBatchSize limits the edges of one call that adds or removes edges.
const MaxEdgeBatchSize = 5000

// NewEdge asks to enroll an edge. The client draws the edge's token and stores it
// before it asks, so a lost reply loses no credential.
type NewEdge struct {
	Name           string  `json:"name"`
	Region         string  `json:"region"`
	PeakPacketRate float64 `json:"peak_packet_rate,omitempty"`
	// Directions is as in traffic.Edge.
	Directions traffic.DirectionSet `json:"directions,omitzero"`
	// ID is set only to enroll again, with its credential, an edge whose enrollment a recovery lost.
	ID traffic.EdgeID `json:"id,omitempty"`
	// FirstEpoch is that of the credential with ID, if it has one.
	FirstEpoch traffic.Epoch `json:"first_epoch,omitempty"`
	// Layer is that of Region, and places it if it is new.
	Layer traffic.Layer `json:"layer,omitempty"`
	// Shard places a region that has no edges yet. Nil lets the cluster choose.
	Shard *int `json:"shard,omitempty"`
	// Labels are set by client.Enroll, in a call of their own.
	Labels traffic.Labels `json:"-"`
	// RemovedLabels names those that client.Enroll removes from the edge, unless Labels has them.
	RemovedLabels []string `json:"-"`
	// TokenHash is pki.HashToken of the edge's token.
	TokenHash []byte `json:"token_hash"`
}

// Enrollment is everything in an edge's credential except its token.
type Enrollment struct {
	traffic.Edge
	// FirstEpoch is the first epoch for which a summary is expected.
	FirstEpoch traffic.Epoch `json:"first_epoch"`
	// Coordinators are the ingest addresses of the edge's shard.
	Coordinators []string `json:"coordinators"`
	// Authority is the PEM certificate of the cluster's authority.
	Authority string `json:"authority"`
}

// ContractChange compares the plans of the current and a proposed contract at the current load.
type ContractChange struct {
	// FirstEpoch is the epoch from which the contract applies. It is 0 in a dry run.
	FirstEpoch traffic.Epoch              `json:"first_epoch,omitempty"`
	Current    allocator.FleetExplanation `json:"current"`
	Proposed   allocator.FleetExplanation `json:"proposed"`
}

// FleetView is the load, work and coverage of the fleet or of one region, up to an epoch.
type FleetView struct {
	// Direction is that of the loads. The budgets are shared by both directions.
	Direction traffic.Direction `json:"direction"`
	Epoch     traffic.Epoch     `json:"epoch"`
	// SampleRateBudget limits the whole fleet's sampled packets per second, and
	// EdgeSampleRateBudget those of one edge. Both are those of Epoch, unless IsBudgetFromPlan.
	SampleRateBudget     float64 `json:"sample_rate_budget"`
	EdgeSampleRateBudget float64 `json:"edge_sample_rate_budget"`
	SummaryBytesLimit    int     `json:"summary_bytes_limit"`
	// IsBudgetFromPlan is set if the fleet budget of Epoch followed the load, and its value is not
	// stored, so SampleRateBudget is that of the current plan.
	IsBudgetFromPlan bool `json:"budget_from_plan,omitempty"`
	// SampleRateBudgets has the fleet budget for each element of Timeline, or nil where it is not stored.
	SampleRateBudgets []*float64 `json:"sample_rate_budgets"`
	// Timeline holds the totals of the fleet or region, for consecutive epochs that end with Epoch.
	Timeline []RegionLoad `json:"timeline"`
	Regions  []RegionView `json:"regions"`
	// RegionCount counts the regions that match the request, of which Regions may be a page.
	// PartialRegionCount of them are partial, and UnknownRegionCount of those have no covered edge.
	RegionCount        int `json:"region_count"`
	PartialRegionCount int `json:"partial_region_count"`
	UnknownRegionCount int `json:"unknown_region_count"`
	// Edges is empty unless a region was selected.
	Edges []EdgeLoad `json:"edges"`
}

// MaxNamedEdgeCount limits RegionView.MissingEdges.
const MaxNamedEdgeCount = 20

// RegionView is a region in FleetView.Epoch.
type RegionView struct {
	RegionLoad
	// RecentPackets has one element per element of FleetView.Timeline. It is nil
	// for an epoch that is not fully covered, so that a gap never reads as a dip.
	RecentPackets []*uint64 `json:"recent_packets"`
	// IsUnknown is set if the region has edges and none is covered, so that its zero totals say nothing.
	IsUnknown bool `json:"unknown,omitempty"`
	// MissingEdges names up to MaxNamedEdgeCount of the edges that are not covered.
	MissingEdges []string `json:"missing_edges,omitempty"`
	// Accuracy is that of the current plan, if the request asks for it.
	Accuracy *allocator.Accuracy `json:"accuracy,omitempty"`
}
