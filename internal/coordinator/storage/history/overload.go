package history

import (
	"time"

	"github.com/rivermark/sketchmon/proto/historypb"
)

// A leader that lacks the processors for history lets its jobs wait, which loses nothing: the summaries stay on disk. If
// they go on accumulating, it rounds new epochs further, which saves up to a third of the work. See journal/history-overload.md.

const (
	// overloadInterval is the time between two steps of the coarsening.
	overloadInterval = time.Minute
	// The coarsening rises while over maxWaitingJobCount jobs wait, and their number grows. That is ten minutes of epochs.
	maxWaitingJobCount = 60
	// It falls once no more than minWaitingJobCount have waited.
	minWaitingJobCount    = 3
	maxOverloadCoarsening = 3
)

// overloadController chooses Usage.overload_coarsening. Its zero value is ready.
type overloadController struct {
	coarsening uint32
	// minJobCount is the least number of waiting jobs since start, and previousJobCount that of the previous interval.
	// A burst, such as that of an amendment, therefore has no effect, and neither has a backlog that shrinks.
	minJobCount, previousJobCount int
	// hasBackfill is set if edges have delivered their spools since start. Those add jobs faster than the clock does.
	hasBackfill bool
	start       time.Time
	// unlistedJobCount is the number of unrecorded units in plan.unlisted, as counted in the interval from countedStart on.
	unlistedJobCount int
	countedStart     time.Time
}

// countWaitingJobs also counts the jobs that the plan is too short for, or a long backlog would never seem to grow.
// That reads a marker for each of their units, so it is done only once in each overloadInterval.
func (p *plan) countWaitingJobs() (int, error) {
	c := &p.overload
	if len(p.unlisted) == 0 {
		c.unlistedJobCount, c.countedStart = 0, time.Time{}
	} else if !c.countedStart.Equal(c.start) || c.start.IsZero() {
		c.unlistedJobCount, c.countedStart = 0, c.start
		for _, entries := range p.unlisted {
			for unit := range ScanUnits(entries, p.Cutoff) {
				revision, err := unit.readRevision(p.db)
				if err != nil {
					return 0, err
				}
				c.unlistedJobCount += convertToBit(!unit.hasReached(revision))
			}
		}
	}
	return len(p.jobs) + c.unlistedJobCount, nil
}

// observePlan takes the number of jobs that wait or run at now, which is on the monotonic clock.
func (c *overloadController) observePlan(jobCount int, hasBackfill bool, now time.Time) {
	if c.start.IsZero() {
		c.start, c.minJobCount = now, jobCount
	}
	c.minJobCount, c.hasBackfill = min(c.minJobCount, jobCount), c.hasBackfill || hasBackfill
	if now.Sub(c.start) < overloadInterval {
		return
	}
	if c.minJobCount <= minWaitingJobCount && c.coarsening > 0 {
		c.coarsening--
	} else if !c.hasBackfill && c.previousJobCount > maxWaitingJobCount && c.minJobCount > c.previousJobCount {
		c.coarsening = min(c.coarsening+1, maxOverloadCoarsening)
	}
	if c.previousJobCount = c.minJobCount; c.hasBackfill {
		c.previousJobCount = 0
	}
	c.start, c.minJobCount, c.hasBackfill = now, jobCount, hasBackfill
}

// setOverloadCoarsening applies coarsening to the job's epochs, and publishes it. A shard without a budget has none.
func (u *update) setOverloadCoarsening(coarsening uint32) {
	if u.index.GetUsage() != nil {
		u.overloadCoarsening = int(coarsening)
		u.editIndex(func(index *historypb.Index) { index.Usage.OverloadCoarsening = coarsening })
	}
}
