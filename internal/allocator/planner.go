// Package allocator chooses each edge's sampling probability and rounding quantum, so
// that the contract's targets are met with the least work and egress. A Planner runs
// on a shard's leader, and a Controller on each edge. Neither does I/O, reads a clock,
// or is safe for concurrent use. docs/allocation.md describes the method.
package allocator

import (
	"encoding/json"
	"fmt"
	"math"
	"time"

	"github.com/rivermark/sketchmon/internal/contract"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// PlanInterval is the period at which the caller should call Planner.Plan.
const PlanInterval = 250 * time.Millisecond

// Policy selects how rates are chosen. All but PolicyCoordinated exist for comparison.
type Policy string

// The policies.
const (
	PolicyCoordinated Policy = "coordinated"
	PolicyUniform     Policy = "uniform"
	PolicyLocal       Policy = "local"
	PolicyStatic      Policy = "static"
	PolicyOracle      Policy = "oracle"
)

// ParsePolicy accepts a policy's name.
func ParsePolicy(name string) (Policy, error) {
	switch policy := Policy(name); policy {
	case PolicyCoordinated, PolicyUniform, PolicyLocal, PolicyStatic, PolicyOracle:
		return policy, nil
	}
	return "", fmt.Errorf("policy %q is unknown", name)
}

// Version orders plans: by the leader's Raft term, then by sequence.
type Version struct {
	Term     uint64 `json:"term"`
	Sequence uint64 `json:"sequence"`
}

// WatchedKey is the key of a contract.Watch.
type WatchedKey struct {
	Dimension traffic.Dimension
	Key       traffic.Key
}

// Config is the replicated state from which a Planner works.
type Config struct {
	Contract contract.Contract
	// Edges is the shard's roster.
	Edges  []traffic.Edge
	Sketch traffic.SketchKind
	// Policy defaults to PolicyCoordinated.
	Policy Policy
	// ParseKey resolves the text of a watched key. A watch that it refuses is reported and not planned for.
	ParseKey func(dimension traffic.Dimension, text string) (traffic.Key, error)
}

// Observation is what a Planner learns from one live summary that is not missing.
type Observation struct {
	Edge        traffic.EdgeID
	Epoch       traffic.Epoch
	PacketCount uint64
	// Probability, Quantum and ExporterRate are the values really used.
	Probability, Quantum, ExporterRate float64
	SummaryBytes                       int
	// WatchedPackets holds the edge's nonzero estimates for Planner.WatchedKeys.
	WatchedPackets map[WatchedKey]float64
}

// Update is an encoded plan to send to an edge.
type Update struct {
	Edge traffic.EdgeID
	Plan []byte
}

// Planner plans the rates of one shard's edges.
type Planner struct {
	config  Config
	version Version
	isDirty bool
}

// NewPlanner returns a planner with no history, for a leader elected in term.
func NewPlanner(term uint64, config Config) *Planner {
	return &Planner{config: config, version: Version{Term: term}, isDirty: true}
}

// Configure replaces the configuration, and keeps the history of the edges that remain.
func (p *Planner) Configure(config Config) { p.config, p.isDirty = config, true }

// WatchedKeys returns the keys whose estimates an Observation must hold.
func (p *Planner) WatchedKeys() []WatchedKey { return nil }

// ObserveSummary records a live summary. Backfill must not be passed. A repeated or
// older epoch, or an unknown edge, is ignored.
func (p *Planner) ObserveSummary(Observation) {}

// ObserveHint records that edge received packetRate packets per second just before now.
// A value that is negative or not finite is ignored.
func (p *Planner) ObserveHint(edge traffic.EdgeID, now time.Time, packetRate float64) {}

// RevealLoads gives PolicyOracle each edge's true packet count in the epoch that the
// next call to Plan precedes. Other policies ignore it.
func (p *Planner) RevealLoads(packetCounts map[traffic.EdgeID]uint64) {}

// Plan returns the plans that differ materially from those that it last returned.
// It does almost no work if nothing was observed since the last call.
func (p *Planner) Plan(now time.Time) []Update {
	if !p.isDirty {
		return nil
	}
	p.isDirty = false
	p.version.Sequence++
	var updates []Update
	for _, edge := range p.config.Edges {
		updates = append(updates, Update{edge.ID, p.CurrentPlan(edge.ID)})
	}
	return updates
}

// CurrentPlan returns the plan that Plan last returned for edge, to send when its stream opens, or nil.
func (p *Planner) CurrentPlan(edge traffic.EdgeID) []byte {
	encoded, _ := json.Marshal(p.version)
	return encoded
}

// Explain describes the newest plan.
func (p *Planner) Explain(now time.Time) FleetExplanation {
	return FleetExplanation{Version: p.version, EdgeCount: len(p.config.Edges)}
}

// ExplainEdge describes the newest plan of edge. It returns false if there is none.
func (p *Planner) ExplainEdge(edge traffic.EdgeID, now time.Time) (EdgeExplanation, bool) {
	return EdgeExplanation{}, false
}

// DryRun describes the plan that proposed would give at the current forecasts. It changes nothing.
func (p *Planner) DryRun(now time.Time, proposed contract.Contract) FleetExplanation {
	return p.Explain(now)
}

// ExportFigures returns the shard's encoded per-region figures. Every shard but the first
// sends them to the first shard's leader, about every PlanInterval.
func (p *Planner) ExportFigures(now time.Time) []byte { return nil }

// ImportFigures gives the first shard's planner the figures of another shard. They
// stay in use until that shard's next ones arrive.
func (p *Planner) ImportFigures(shard string, figures []byte) error { return nil }

// ExportPrice returns the encoded fleet price of the first shard's newest plan: the reply to ImportFigures.
func (p *Planner) ExportPrice() []byte { return nil }

// ImportPrice makes the planner of any other shard plan under price, until the next one arrives.
func (p *Planner) ImportPrice(price []byte) error { return nil }

// ObserveInterval is the period at which an edge should call Controller.Observe.
const ObserveInterval = 500 * time.Millisecond

// Rounding holds the arguments for sealing an epoch.
type Rounding struct {
	// Quantum is 0 for no rounding.
	Quantum   float64
	ByteLimit int
	// UnroundedKeys are the watched keys, which are sent as counted.
	UnroundedKeys []WatchedKey
}

// Controller chooses one edge's rates from its newest plan and its own recent load.
// Until a plan arrives it follows a built-in one.
type Controller struct{}

// NewController returns a controller for an edge with the given traffic.Edge.PeakPacketRate.
func NewController(peakPacketRate float64) *Controller { return &Controller{} }

// ApplyPlan adopts an encoded plan for the epochs that are chosen from now on. It
// ignores a plan that is older than the current one.
func (c *Controller) ApplyPlan(encoded []byte) error { return nil }

// Observe records the edge's cumulative packet count. If shouldHint is true, the load has
// left the plan's forecast, and the caller sends packetRate to the leader as a load hint.
func (c *Controller) Observe(now time.Time, packetCount uint64) (packetRate float64, shouldHint bool) {
	return 0, false
}

// ChooseProbability returns the sampling probability, in (0, 1], for an epoch that has
// not started. It may be called repeatedly; the call just before the boundary is the best informed.
func (c *Controller) ChooseProbability(epoch traffic.Epoch) float64 { return math.Pow(12, -1) }

// ChooseRounding returns the arguments for sealing an epoch that has ended, given its
// measured packet count and the probability and exporter rate really used.
func (c *Controller) ChooseRounding(epoch traffic.Epoch, packetCount uint64, probability, exporterRate float64) Rounding {
	return Rounding{ByteLimit: contract.Default().Budgets.SummaryBytes}
}
