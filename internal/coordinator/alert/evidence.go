package alert

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/rivermark/sketchmon/internal/coordinator/alert/evidence"
	"github.com/rivermark/sketchmon/internal/stats/aggregate"
	"github.com/rivermark/sketchmon/internal/stats/draw"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/stats/signature"
	"github.com/rivermark/sketchmon/internal/stats/standing"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/internal/wait"
)

// This file decides which alerts get evidence, and when. See journal/alert-evidence.md.

const (
	// maxEvidenceAge keeps the epoch of the evidence within what the edges retain.
	maxEvidenceAge = 14 * time.Minute
	// The budget of evidence, in requests to edges. Its last half is for new alerts, so that no backlog delays one.
	evidenceCostPerSecond, evidenceCostBurst = 600, 12_000
	// A draw that finds under half of an alert's traffic is repeated, up to maxAttemptCount times.
	maxAttemptCount = 4
	// A later epoch is described only if it has minRateRatio of the rate.
	minRateRatio = 0.9
	// Provisional evidence is drawn again after firstRetryDelay, which doubles each time.
	firstRetryDelay = 5 * time.Second
	// An alert that fires inside an epoch is described by the windowLength around its own window's end, which
	// the edges have from windowDelay until windowRetention later.
	windowLength, windowDelay, windowRetention = 800 * time.Millisecond, 250 * time.Millisecond, 10 * time.Second
)

// collection is the progress of one firing's evidence.
type collection struct {
	// subject is the evaluation whose traffic is described. fields is nil if the alert gets no evidence.
	subject Alert
	fields  map[traffic.Dimension]string
	scope   drawScope
	// waitingSince is when CollectEvidence first found the firing ready.
	waitingSince   time.Time
	attemptCount   int
	hasTriedWindow bool
	// retryCount draws have left the evidence provisional, and the next is due at retryAt.
	retryCount int
	retryAt    time.Time
	refresh
}

// drawScope is the edges of an alert. Unlike aggregate.Scope, it is comparable.
type drawScope struct {
	layer        traffic.Layer
	region, edge string
	subset       aggregate.Subset
}

func (s drawScope) buildScope() aggregate.Scope {
	scope := aggregate.Scope{Region: s.region, Edge: s.edge}
	if s.subset != (aggregate.Subset{}) {
		scope.Selector = aggregate.NewSelector(s.subset)
	}
	return scope
}

// updateSubject prefers a later epoch, of which busy edges retain more, unless the traffic has fallen.
func (c *collection) updateSubject(alert Alert, rules []Rule) {
	if c.updateLatest(alert, rules); c.fields != nil {
		if alert.WindowEnd.IsZero() && alert.Estimate >= minRateRatio*c.subject.Estimate || alert.Epoch.Start().Sub(c.subject.Epoch.Start()) > maxEvidenceAge/2 {
			c.subject = alert
		}
		return
	}
	index := slices.IndexFunc(rules, func(rule Rule) bool { return rule.Name == alert.Rule })
	// Traffic that is absent or lost has no fields to describe.
	// A signature needs single packets.
	if index < 0 || alert.CountsFlows() || alert.IsLoss() || alert.IsBelow() || alert.Resolution == RuleChanged {
		return
	}
	if values, err := rules[index].Dimension.SplitKey(alert.Key); err == nil {
		c.subject, c.fields = alert, map[traffic.Dimension]string{}
		request := rules[index].selectGroup(alert.Group).newRequest(nil)
		c.scope = drawScope{alert.Layer, request.Region, request.Edge, request.Subset()}
		maps.Copy(c.fields, rules[index].Filters)
		// A draw has no list of values, so it counts all the interfaces of the selected edges.
		if strings.Contains(c.fields[traffic.Interface], ",") {
			delete(c.fields, traffic.Interface)
		}
		for position, field := range rules[index].Dimension.Fields() {
			c.fields[field.ID] = values[position]
		}
	}
}

// hasFinalEvidence reports whether no draw can improve the evidence. A window has only the edges on which the key has
// risen, so it gives way to a whole epoch. Its rule stays unless an epoch is over the threshold, since one dilutes a burst.
func (f *firing) hasFinalEvidence() bool {
	isEpochOverThreshold := f.subject.WindowEnd.IsZero() && f.subject.Lower > f.subject.Above
	return f.record.Evidence != nil && f.record.Evidence.Revision > 0 || f.record.Evidence.IsEpoch() && !f.record.Evidence.IsProvisional() || f.record.Evidence.HasRule() && !isEpochOverThreshold
}

// chooseSubject returns the subject of the next draw, and whether one is due. Only a refresh has a Previous.
func (f *firing) chooseSubject(now time.Time) (subject evidence.Subject, isDue bool) {
	subject = evidence.Subject{Fields: f.fields, Measure: f.subject.Unit.Measure(), FirstEpoch: traffic.EpochAt(f.subject.Since), IsPartial: f.subject.Partial}
	subject.HarmfulVectors = f.harmfulVectors
	if subject.Period, isDue = f.choosePeriod(now); isDue || !f.isRefreshDue(now) {
		return subject, isDue
	}
	subject.Period, subject.IsPartial, subject.Previous = draw.NewEpochPeriod(f.latest.Direction, f.latest.Epoch), f.latest.Partial, f.record.Evidence
	return subject, true
}

// choosePeriod returns the period of the next draw for the first description, and whether one is due.
func (f *firing) choosePeriod(now time.Time) (period draw.Period, isDue bool) {
	alert := &f.subject
	period = draw.NewEpochPeriod(alert.Direction, alert.Epoch)
	switch age := now.Sub(alert.Epoch.End()); {
	case f.fields == nil || !f.isLoaded || f.hasFinalEvidence() || age > maxEvidenceAge:
		return period, false
	case f.record.Evidence.IsProvisional():
		return period, !now.Before(f.retryAt) && age >= evidence.SealDelay
	case f.attemptCount >= maxAttemptCount:
		return period, false
	case alert.WindowEnd.IsZero():
		return period, true
	case f.hasTriedWindow || f.record.Evidence != nil || now.Sub(alert.WindowEnd) > windowRetention:
		return period, age >= evidence.SealDelay
	}
	return draw.Period{Direction: alert.Direction, Start: alert.WindowEnd.Add(-windowLength / 4).Truncate(standing.SlotDuration).UTC(), Duration: windowLength}, true
}

// chooseBatch returns firings that one draw can serve: the newest, and of those the furthest past their thresholds.
func (n *notifier) chooseBatch(now time.Time) (batch []*firing, subjects []evidence.Subject, scope drawScope) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	var due []*firing
	tokens := n.evidenceBudget.TokensAt(now)
	// A draw of a large fleet can cost half of the burst. It then waits for the whole.
	mayDrawBacklog := tokens >= min(evidenceCostBurst/2+float64(n.lastDrawCost), evidenceCostBurst)
	for _, f := range n.firings {
		if _, isDue := f.chooseSubject(now); isDue {
			f.waitingSince = cmp.Or(f.waitingSince, now)
			if isNew := f.waitingSince.After(n.collectedAt); mayDrawBacklog || tokens > 0 && isNew {
				due = append(due, f)
			}
		}
	}
	slices.SortFunc(due, func(a, b *firing) int {
		return cmp.Or(cmp.Compare(a.refreshedEpoch, b.refreshedEpoch), b.waitingSince.Compare(a.waitingSince), cmp.Compare(b.subject.Estimate/b.subject.Above, a.subject.Estimate/a.subject.Above))
	})
	for _, f := range due {
		subject, _ := f.chooseSubject(now)
		if len(batch) == 0 {
			scope, n.collectedAt = f.scope, now
		} else if period, first := subject.Period, subjects[0].Period; f.scope != scope || period.Epoch() != first.Epoch() || period.Direction != first.Direction {
			continue
		}
		subjects = append(subjects, subject)
		if batch = append(batch, f); len(batch) == evidence.MaxSubjectCount {
			break
		}
	}
	return batch, subjects, scope
}

// CollectEvidence draws the evidence of some alerts that lack it. Only one call may run at a time.
func (m *Manager) CollectEvidence(ctx context.Context, now time.Time) error {
	batch, subjects, scope := m.chooseBatch(now)
	if len(batch) == 0 {
		return nil
	}
	var delay time.Duration
	for _, subject := range subjects {
		if subject.Period.IsWindow() {
			delay = max(delay, subject.Period.Start.Add(windowLength+windowDelay).Sub(now))
		}
	}
	wait.Sleep(ctx, delay)
	outcomes, cost, err := m.Collector.Collect(query.WithLayer(ctx, scope.layer), scope.buildScope(), subjects)
	if m.evidenceBudget.ReserveN(now, min(cost, evidenceCostBurst)); err != nil {
		return err
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.lastDrawCost = cost
	for index, f := range batch {
		f.harmfulVectors = slices.Compact(slices.Sorted(slices.Values(slices.Concat(f.harmfulVectors, outcomes[index].HarmfulVectors))))
		if subjects[index].Previous != nil {
			if f.acceptRefresh(outcomes[index], subjects[index].Period.Epoch()) {
				m.evidenceVersion.Add(1)
			}
			m.signalTasks() // Another batch may be due.
			continue
		}
		// A draw that has failed waits for the next Step.
		if f.acceptOutcome(outcomes[index], subjects[index].Period, index == 0) {
			m.evidenceVersion.Add(1)
			m.signalTasks()
		}
		if f.record.Evidence.IsProvisional() {
			f.retryAt = now.Add(firstRetryDelay << f.retryCount)
			f.retryCount++
		}
	}
	return nil
}

// acceptOutcome reports whether the outcome has become the firing's evidence.
func (f *firing) acceptOutcome(outcome evidence.Outcome, period draw.Period, isFirst bool) bool {
	isShort := outcome.Rate < f.subject.Lower/2
	switch {
	case period.IsWindow():
		f.hasTriedWindow = true
	case !f.subject.WindowEnd.IsZero():
		// The burst may have filled only a tenth of its epoch.
		isShort = outcome.Rate*traffic.EpochDuration.Seconds() < f.subject.Lower/2
	}
	if isFirst {
		f.attemptCount++
	}
	if isShort && (f.attemptCount < maxAttemptCount || f.record.Evidence != nil) ||
		(outcome.HasVerdict(signature.Inconclusive) || outcome.IsProvisional()) && f.record.Evidence.HasRule() {
		return false
	}
	f.record.Evidence, f.isDirty = outcome.Evidence, true
	return true
}

// FormatSignature returns the summary of the alert's signature, or "".
func (a Alert) FormatSignature() string {
	if a.Evidence == nil || a.Evidence.Signature == nil {
		return ""
	}
	return a.Evidence.Signature.Summary
}

// FormatRules returns the signature of an alert that has an ID as filter rules, or a comment on why there are none.
// An unproved rule is commented out, unless acceptsUnproved is set.
func (a Alert) FormatRules(format signature.Format, acceptsUnproved bool) string {
	if a.FormatSignature() == "" {
		return "# No rule is known: this firing has no signature.\n"
	}
	found := a.Evidence.Signature
	if acceptsUnproved {
		found = found.AcceptUnproved()
	}
	return found.FormatRules(format, "sketchmon_"+strings.ReplaceAll(a.ID, "-", "_"), a.Direction)
}

// FormatEvidence returns a line for each table of the alert's evidence.
func (a Alert) FormatEvidence() (lines []string) {
	if a.Evidence == nil {
		return nil
	}
	for _, table := range a.Evidence.Tables {
		var rows []string
		for _, row := range table.Rows {
			key := strings.TrimSpace(row.Key + " " + row.Name)
			rows = append(rows, fmt.Sprintf("%s at %s (%s to %s)", key, a.formatRate(row.Estimate), a.formatRate(row.Lower), a.formatRate(row.Upper)))
		}
		field := table.Field
		if table.Partial {
			field += " (partial)"
		}
		lines = append(lines, field+": "+cmp.Or(table.Error, strings.Join(rows, ", "), "no samples"))
	}
	return lines
}
