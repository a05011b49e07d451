package planning

import (
	"reflect"
	"time"

	"github.com/rivermark/sketchmon/internal/contract"
	"github.com/rivermark/sketchmon/internal/stats/allocator"
	"github.com/rivermark/sketchmon/internal/traffic"
)

const (
	// snapshotOffset is the time within an epoch at which the plan has the last epoch's summaries.
	snapshotOffset = 5 * time.Second
	// maxSnapshotAge allows for a late planner.
	maxSnapshotAge = 2 * traffic.EpochDuration
)

// snapshot is the explanation of a plan with more regions than a summary of it lists. Explaining 4,000 regions, and waiting
// for their solver, takes most of a second, so the first shard's leader does that once an epoch. See journal/many-regions.md.
type snapshot struct {
	whole, summary allocator.FleetExplanation
	contract       contract.Contract
	term           uint64
	createdAt      time.Time
}

// explainPlan requires p.plannerMutex. The shortfalls include the misses of the last epoch.
func (p *Service) explainPlan(planner *allocator.Duplex, now time.Time) allocator.FleetExplanation {
	explanation := planner.Explain(now)
	// Until its summaries have reached the planner, the epoch before the last one is the newest.
	for epoch := traffic.EpochAt(now) - 2; epoch < traffic.EpochAt(now); epoch++ {
		planner.AddMisses(&explanation, epoch, p.catalog.Contract(epoch), p.findBudget(epoch))
	}
	return explanation
}

// refreshSnapshot requires p.plannerMutex. It replaces the snapshot once an epoch and for each new contract, and keeps none for a fleet of few regions.
func (p *Service) refreshSnapshot(planner *allocator.Duplex, now time.Time) {
	if p.shard != p.findPlanningShard(p.catalog) || p.catalog.CountRegions() <= allocator.MaxSummarizedRegionCount {
		p.snapshot.Store(nil)
		return
	}
	if old := p.snapshot.Load(); old == nil || old.term != p.term || !reflect.DeepEqual(old.contract, p.plannedContract) ||
		traffic.EpochAt(old.createdAt.Add(-snapshotOffset)) != traffic.EpochAt(now.Add(-snapshotOffset)) {
		whole := p.explainPlan(planner, now)
		p.snapshot.Store(&snapshot{whole: whole, summary: whole.Summarize(), contract: p.plannedContract, term: p.term, createdAt: now})
	}
}

// readSnapshot returns false unless this leader has a recent snapshot.
func (p *Service) readSnapshot(listsAllRegions bool) (explanation allocator.FleetExplanation, exists bool) {
	leadership, _ := p.replica.Leadership()
	stored := p.snapshot.Load()
	if stored == nil || !leadership.IsLeader || leadership.Term != stored.term {
		return explanation, false
	}
	if explanation = stored.summary; listsAllRegions {
		explanation = stored.whole
	}
	age := p.clock.ReadClock().Sub(stored.createdAt)
	explanation.DataAgeSeconds += age.Seconds()
	if explanation.Egress != nil {
		explanation.Egress = new(*explanation.Egress)
		explanation.Egress.DataAgeSeconds += age.Seconds()
	}
	return explanation, age >= 0 && age < maxSnapshotAge
}
