package alert

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/rivermark/sketchmon/internal/stats/standing"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// This file applies the key "for" to whole epochs.

// maxRunCount limits the runs of one key. Late epochs can form runs before the current one, and join them.
const maxRunCount = 12

// Run is consecutive epochs in which a key was past a rule's threshold.
type Run struct {
	First traffic.Epoch `json:"first"`
	Last  traffic.Epoch `json:"last"`
}

// selectHeld records that the keys of alerts were past the threshold in their epoch. It returns
// those that have been so for the rule's For, with Since set to the start of their run.
func (e evaluator) selectHeld(alerts []Alert) (held []Alert) {
	if e.rule.For == 0 || len(alerts) == 0 || alerts[0].CountsFlows() {
		return alerts
	}
	if e.state.Runs[e.rule.Name] == nil {
		e.state.Runs[e.rule.Name] = map[string][]Run{}
	}
	runs := e.state.Runs[e.rule.Name]
	for _, alert := range alerts {
		var run Run
		runs[alert.FormatSubject()], run = extendRuns(runs[alert.FormatSubject()], alert.Epoch)
		run.First = min(max(run.First, e.labelEpoch), run.Last)
		// An epoch's rate is known at its end. A shorter window may have been over the threshold only at its start.
		heldUntil := run.Last.End()
		if e.rule.Window > 0 {
			heldUntil = run.Last.Start().Add(time.Duration(e.rule.Window))
		}
		if alert.Since = run.First.Start(); heldUntil.Sub(run.First.End()) >= time.Duration(e.rule.For) {
			held = append(held, alert)
		}
		// An epoch with a break can end one run and begin the next, but cannot join them.
		if last := &runs[alert.FormatSubject()][len(runs[alert.FormatSubject()])-1]; last.Last == alert.Epoch && last.First < last.Last && e.source.isInterrupted(alert) {
			last.First = last.Last
		}
	}
	return held
}

func (q ruleQuerier) isInterrupted(alert Alert) bool {
	m := q.manager
	if q.rule.Window == 0 {
		return false
	}
	customers, err := m.Cluster.LoadCustomers()
	if err != nil {
		return false
	}
	tuple, isKnown := q.rule.parseTuple(alert.Key, customers)
	// Edges stop reporting a rise that has lasted for MaxHold, so a gap in their reports then needs the proof of the upper bound.
	rate := alert.Estimate
	if alert.Epoch.Start().Sub(alert.Since) >= standing.MaxHold {
		rate = alert.Upper
	}
	m.standingMutex.Lock()
	defer m.standingMutex.Unlock()
	return isKnown && m.sums.IsInterrupted(q.ruleIndex, tuple, alert.Epoch, rate/q.rule.convertToRate(1))
}

// extendRuns adds epoch to runs, which ascend. It also returns the run that then contains epoch.
func extendRuns(runs []Run, epoch traffic.Epoch) (_ []Run, extended Run) {
	extended = Run{epoch, epoch}
	runs = slices.DeleteFunc(runs, func(run Run) bool {
		isAdjacent := run.First <= epoch+1 && epoch-1 <= run.Last
		if isAdjacent {
			extended = Run{min(extended.First, run.First), max(extended.Last, run.Last)}
		}
		return isAdjacent
	})
	runs = append(runs[max(len(runs)+1-maxRunCount, 0):], extended)
	slices.SortFunc(runs, func(a, b Run) int { return cmp.Compare(a.First, b.First) })
	return runs, extended
}

// dropRuns drops the keys whose runs no late epoch can extend, and the oldest beyond twice a rule's slots.
func (s *storedState) dropRuns(now time.Time) {
	for name, runs := range s.Runs {
		findLast := func(key string) traffic.Epoch { return runs[key][len(runs[key])-1].Last }
		keys := slices.SortedFunc(maps.Keys(runs), func(a, b string) int { return cmp.Or(cmp.Compare(findLast(b), findLast(a)), cmp.Compare(a, b)) })
		for rank, key := range keys {
			if rank >= 2*s.countSlots(name) || findLast(key) < traffic.EpochAt(now)-lateEpochCount {
				delete(runs, key)
			}
		}
		if len(runs) == 0 {
			delete(s.Runs, name)
		}
	}
}
