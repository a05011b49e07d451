package allocator

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/rivermark/sketchmon/internal/contract"
	"github.com/rivermark/sketchmon/internal/stats/forecast"
	"github.com/rivermark/sketchmon/internal/stats/summary"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/planpb"
)

// shareTolerance is the relative change of a direction's share of a fixed budget that is worth new plans.
const shareTolerance = 0.05

// budgetShare is one direction's part of a fixed fleet budget.
type budgetShare struct {
	share float64
	// edgeCount sizes the whole budget. It is that of the direction with more edges.
	edgeCount int
}

// Duplex plans both directions under one contract, with a Planner for each. An edge is taken to
// count ingress alone until it reports otherwise, and a fleet without egress gets the plans of
// a single Planner.
type Duplex struct {
	planners [traffic.DirectionCount]*Planner
	config   Config
	// directions has what each edge of config counts.
	directions map[traffic.EdgeID]traffic.DirectionSet
	// planned is the directions that any edge of any shard has counted. It never shrinks.
	planned traffic.DirectionSet
	// deferred holds the observations since directions last changed. The planners' rosters lack that change.
	deferred []func()
	// importedDirections has the directions of each other shard's last statistics.
	importedDirections map[string]traffic.DirectionSet
}

// NewDuplex returns planners with no history, for a leader elected in term.
func NewDuplex(term uint64, config Config) *Duplex {
	d := &Duplex{planned: traffic.IngressOnly, importedDirections: map[string]traffic.DirectionSet{}}
	for direction := range d.planners {
		d.planners[direction] = NewPlanner(term, Config{})
		d.planners[direction].direction = traffic.Direction(direction)
	}
	ingress, egress := d.planners[traffic.Ingress], d.planners[traffic.Egress]
	ingress.opposite, egress.opposite = egress, ingress
	d.Configure(config)
	return d
}

// Select returns the planner of direction, which has every observation so far.
func (d *Duplex) Select(direction traffic.Direction) *Planner {
	if len(d.deferred) > 0 {
		d.Configure(d.config)
	}
	return d.planners[direction]
}

// Configure is as in Planner.
func (d *Duplex) Configure(config Config) {
	directions := make(map[traffic.EdgeID]traffic.DirectionSet, len(config.Edges))
	for _, edge := range config.Edges {
		directions[edge.ID] = cmp.Or(d.directions[edge.ID], traffic.IngressOnly)
	}
	d.config = config
	d.directions = directions
	for _, p := range d.planners {
		own := config
		own.Contract = SelectWatches(config.Contract, p.direction)
		own.Edges = slices.DeleteFunc(slices.Clone(config.Edges), func(edge traffic.Edge) bool { return !directions[edge.ID].Contains(p.direction) })
		p.Configure(own)
		p.rosterCount = len(config.Edges)
		for id, edge := range p.edges {
			edge.directionCount = float64(len(directions[id].List()))
		}
	}
	for _, observe := range d.deferred {
		observe()
	}
	d.deferred = nil
}

// SelectWatches returns whole with only the watches of direction.
func SelectWatches(whole contract.Contract, direction traffic.Direction) contract.Contract {
	whole.Watches = slices.DeleteFunc(slices.Clone(whole.Watches), func(watch contract.Watch) bool { return watch.Direction != direction })
	return whole
}

// ObserveSummary records each direction of a live summary that is not missing, as that of epoch.
func (d *Duplex) ObserveSummary(live *summary.Summary, epoch traffic.Epoch) {
	d.observe(live.Edge, live.Directions, func() {
		entryCount := countEntries(live.SelectDirection(traffic.Ingress)) + countEntries(live.SelectDirection(traffic.Egress))
		byteCount := live.EncodedSize
		for _, direction := range live.Directions.List() {
			byteCount -= live.SelectDirection(direction).KeyList.CountContentBytes()
		}
		for _, p := range d.planners {
			if own := live.SelectDirection(p.direction); own != nil && own.Missing == "" {
				observation := NewObservation(own)
				observation.Epoch = epoch
				observation.SummaryBytes = int(float64(byteCount) * countEntries(own) / entryCount)
				p.ObserveSummary(observation)
			}
		}
	})
}

// countEntries returns the weight of one direction, which may be nil, in the size of its summary.
func countEntries(own *summary.Summary) float64 {
	if own == nil {
		return 0
	}
	entryCount := 1 // the header
	for index := range own.Tables {
		entryCount += own.Tables[index].EntryCount
	}
	return float64(entryCount)
}

// ObserveHint is as in Planner.
func (d *Duplex) ObserveHint(edge traffic.EdgeID, direction traffic.Direction, now time.Time, packetRate float64) {
	d.observe(edge, d.directions[edge].With(direction), func() { d.planners[direction].ObserveHint(edge, now, packetRate) })
}

// observe records that edge counts directions, and calls apply once the rosters agree. Deferring
// it configures the planners once for a whole fleet's reports.
func (d *Duplex) observe(edge traffic.EdgeID, directions traffic.DirectionSet, apply func()) {
	switch known, isEnrolled := d.directions[edge]; {
	case !isEnrolled:
	case known == directions && len(d.deferred) == 0:
		apply()
	default:
		d.directions[edge] = directions
		d.planned |= directions
		d.deferred = append(d.deferred, apply)
	}
}

// Plan is as in Planner.
func (d *Duplex) Plan(now time.Time) (updates []Update) {
	if d.planned == traffic.BothDirections {
		d.splitBudget()
	}
	for _, direction := range d.planned.List() {
		updates = append(updates, d.Select(direction).Plan(now)...)
	}
	return updates
}

// splitBudget gives each direction the share of a fixed budget that it would have of one that follows
// the load. The shares sum to 1, and a change makes both planners solve again at once.
func (d *Duplex) splitBudget() {
	ingress := d.Select(traffic.Ingress)
	egress := d.Select(traffic.Egress)
	next := budgetShare{0.5, len(d.config.Edges)}
	if ingress.solution != nil && egress.solution != nil {
		demand := ingress.solution.computeDemand()
		next.share = demand / (demand + egress.solution.computeDemand())
		next.edgeCount = int(max(ingress.solution.countEdges(), egress.solution.countEdges()))
	}
	current := ingress.budgetShare
	if next.edgeCount == current.edgeCount && math.Abs(next.share-current.share) <= shareTolerance*min(next.share, 1-next.share) {
		return
	}
	ingress.budgetShare = next
	egress.budgetShare = budgetShare{1 - next.share, next.edgeCount}
	for _, p := range d.planners {
		p.isPlanStale = true
		p.solvedAt = time.Time{}
	}
}

// Explain is as in Planner.
func (d *Duplex) Explain(now time.Time) FleetExplanation {
	return d.explainDirections(func(p *Planner) FleetExplanation { return p.Explain(now) })
}

// DryRun is as in Planner. proposals has the result of each other shard's ExportProposal, by its name. A watch that
// the current contract lacks names the shards without a valid one, since their part of its cost is unknown.
func (d *Duplex) DryRun(now time.Time, proposed contract.Contract, recent []*summary.Summary, proposals map[string][]byte) FleetExplanation {
	others := [traffic.DirectionCount]map[string]*loadStatistics{{}, {}}
	var unknownShards []string
	for _, name := range slices.Sorted(maps.Keys(d.config.OtherEdgeCounts)) {
		err := d.importDirections(proposals[name], func(p *Planner, part []byte) (err error) {
			others[p.direction][name], err = decodeStatistics(name, part)
			return err
		})
		if _, isPlanned := d.planners[traffic.Ingress].exchange.shards[name]; err != nil || len(proposals[name]) == 0 || !isPlanned {
			unknownShards = append(unknownShards, name)
		}
	}
	return d.explainDirections(func(p *Planner) FleetExplanation {
		own := SelectWatches(proposed, p.direction)
		explanation := p.dryRun(now, own, selectDirection(recent, p.direction), others[p.direction])
		for index, watch := range own.Watches {
			if len(unknownShards) > 0 && !d.config.Contract.HasWatchedKey(watch) {
				explanation.Watches[index].UnknownShards = unknownShards
			}
		}
		return explanation
	})
}

// ExportProposal returns the statistics that the first shard's DryRun of proposed needs. recent is as in DryRun.
func (d *Duplex) ExportProposal(now time.Time, proposed contract.Contract, recent []*summary.Summary) []byte {
	return d.exportDirections(func(p *Planner) []byte {
		return encodeExchange(p.summarizeProposal(now, SelectWatches(proposed, p.direction), selectDirection(recent, p.direction)))
	})
}

func selectDirection(summaries []*summary.Summary, direction traffic.Direction) (own []*summary.Summary) {
	for _, sealed := range summaries {
		if selected := sealed.SelectDirection(direction); selected != nil {
			own = append(own, selected)
		}
	}
	return own
}

func (d *Duplex) explainDirections(explain func(*Planner) FleetExplanation) FleetExplanation {
	explanation := explain(d.Select(traffic.Ingress))
	if d.planned.Contains(traffic.Egress) {
		explanation.Egress = new(explain(d.Select(traffic.Egress)))
	}
	return explanation
}

// ExportStatistics is as in Planner.
func (d *Duplex) ExportStatistics(now time.Time) *planpb.Statistics {
	message := &planpb.Statistics{Directions: map[uint32]*planpb.LoadStatistics{}}
	for _, direction := range d.planned.List() {
		if part := d.Select(direction).ExportStatistics(now); part != nil {
			message.Directions[uint32(direction)] = part
		}
	}
	return message
}

// ImportStatistics is as in Planner.
func (d *Duplex) ImportStatistics(shard string, now time.Time, message *planpb.Statistics) (err error) {
	delete(d.importedDirections, shard)
	for number, part := range message.GetDirections() {
		if number >= traffic.DirectionCount {
			err = errors.Join(err, fmt.Errorf("the statistics of shard %s have the unknown direction %d", shard, number))
			continue
		}
		direction := traffic.Direction(number)
		d.planned = d.planned.With(direction)
		if partErr := d.Select(direction).ImportStatistics(shard, now, part); partErr != nil {
			err = errors.Join(err, partErr)
		} else {
			d.importedDirections[shard] = d.importedDirections[shard].With(direction)
		}
	}
	return err
}

// RenewStatistics has the effect of repeating the last ImportStatistics of shard.
// It returns false if the planner has deleted those statistics since.
func (d *Duplex) RenewStatistics(shard string, now time.Time) bool {
	for _, direction := range d.importedDirections[shard].List() {
		p := d.Select(direction)
		known, isKnown := p.exchange.shards[shard]
		if !isKnown {
			return false
		}
		p.recordStatistics(shard, now, known.loadStatistics)
	}
	return true
}

// StatisticsVersion is comparable. Equal values stand for the same result of ExportStatistics.
type StatisticsVersion [traffic.DirectionCount]*loadStatistics

// FindStatisticsVersion returns the version of ExportStatistics(now), without the cost of encoding.
func (d *Duplex) FindStatisticsVersion(now time.Time) (version StatisticsVersion) {
	for _, direction := range d.planned.List() {
		if p := d.Select(direction); p.isWarm(now) {
			version[direction] = p.refreshStatistics(now)
		}
	}
	return version
}

// ExportLimits is as in Planner.
func (d *Duplex) ExportLimits(shard string) []byte {
	return d.exportDirections(func(p *Planner) []byte { return p.ExportLimits(shard) })
}

// ImportLimits is as in Planner.
func (d *Duplex) ImportLimits(now time.Time, encoded []byte) error {
	return d.importDirections(encoded, func(p *Planner, part []byte) error { return p.ImportLimits(now, part) })
}

func (d *Duplex) exportDirections(export func(*Planner) []byte) []byte {
	message := map[traffic.Direction]jsontext.Value{}
	for _, direction := range d.planned.List() {
		if part := export(d.Select(direction)); part != nil {
			message[direction] = part
		}
	}
	encoded, _ := json.Marshal(message, json.Deterministic(true)) // Each part is valid JSON.
	return encoded
}

func (d *Duplex) importDirections(encoded []byte, importPart func(*Planner, []byte) error) error {
	if len(encoded) == 0 {
		return nil
	}
	var message map[traffic.Direction]jsontext.Value
	err := json.Unmarshal(encoded, &message)
	for direction, part := range message {
		err = errors.Join(err, importPart(d.Select(direction), part))
	}
	return err
}

// SetTerm gives the plans from now on the Version.Term term, which must not be below the previous one.
func (d *Duplex) SetTerm(term uint64) {
	for _, planner := range d.planners {
		planner.version.Term = term
	}
}

// AdoptEdgeLoads gives the planner of direction the loads, in ascending order, that another shard has stored of edges that have
// moved here. That shard's statistics keep the hour of their sum, so neither they nor their summaries enter this planner's memory.
func (d *Duplex) AdoptEdgeLoads(direction traffic.Direction, now time.Time, loads []StoredLoad) {
	ids := map[traffic.EdgeID]bool{}
	for _, load := range loads {
		ids[load.Edge] = true
	}
	for id := range ids {
		d.observe(id, d.directions[id].With(direction), func() {})
	}
	p := d.Select(direction)
	for _, load := range loads {
		if edge := p.edges[load.Edge]; edge != nil {
			edge.load.RestoreLoad(load.Epoch, min(float64(load.PacketCount), maxPacketRate*epochSeconds))
		}
	}
	discarded := forecast.Memory{}
	for id := range ids {
		if edge := p.edges[id]; edge != nil {
			discarded.AddRestoredEdge(&edge.load, now)
		}
	}
	p.loads = nil
}
