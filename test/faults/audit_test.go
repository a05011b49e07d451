//go:build linux

package faults

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
	"gonum.org/v1/gonum/stat/distuv"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/contract"
	"github.com/rivermark/sketchmon/internal/coordinator"
	"github.com/rivermark/sketchmon/internal/lab/audit"
	"github.com/rivermark/sketchmon/internal/lab/workload"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/stats/sketch"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/ingestpb"
)

// findRetainedEpoch returns the first epoch that must be retained at a time.
func (c *harness) findRetainedEpoch(now time.Time) traffic.Epoch {
	return max(c.firstEpoch, traffic.EpochAt(now.Add(-cmp.Or(c.retention, coordinator.DefaultRetention)))+2)
}

// findAcceptedEpoch returns the first epoch that must accept summaries at a time.
func (c *checker) findAcceptedEpoch(now time.Time) traffic.Epoch {
	return c.findRetainedEpoch(now.Add(-24 * time.Hour))
}

// checkDelivery returns an error unless every summary up to lastEpoch that a host has sealed into its present spool was answered.
// A removed edge has no valid credential, and is exempt.
func (c *harness) checkDelivery(host *process, lastEpoch traffic.Epoch) error {
	c.record.mutex.Lock()
	defer c.record.mutex.Unlock()
	spool, config := host.getSpoolName(), host.child.Edges
	isSent := func(e edgeEvent) bool { return e.Spool == spool && e.Sent != nil }
	followsSeal := func(e edgeEvent) bool { return e.Spool == spool && e.IsPreviousSealed }
	// An edge seals nothing for an epoch that, by most of its coordinators' clocks, had ended before its start. It reads them again after that boundary.
	mayPrecedeRun := func(id summaryID) bool {
		// A run's first epoch follows no seal, so the run has begun before the end of firstEpoch.
		firstEpoch := id.epoch
		for slices.ContainsFunc(c.record.events[summaryID{id.edge, firstEpoch}], followsSeal) {
			firstEpoch--
		}
		return slices.ContainsFunc(c.record.clockLeads, func(lead clockLead) bool {
			return id.epoch.End().After(lead.start) && id.epoch.Start().Before(lead.end) && id.epoch.End().Sub(firstEpoch.End()) < lead.offset
		})
	}
	isAnswered := func(e edgeEvent) bool { return e.Outcome != 0 && e.Outcome != ingestpb.Acknowledgement_OUTCOME_RETRY }
	for index := config.Slice; index < config.EndIndex; index += config.SliceCount {
		for id := (summaryID{c.workload.Edges[index].ID, c.firstEpoch}); id.epoch <= lastEpoch && !c.record.isRemoved[index]; id.epoch++ {
			events := c.record.events[id]
			isSealed := slices.ContainsFunc(events, isSent) || slices.ContainsFunc(c.record.events[summaryID{id.edge, id.epoch + 1}], followsSeal) && !mayPrecedeRun(id)
			if isSealed && !slices.ContainsFunc(events, isAnswered) {
				return fmt.Errorf("a summary was not delivered: %s", &summaryHistory{id: id, events: events})
			}
		}
	}
	return nil
}

// waitForCompleteEpoch returns an epoch that ends after the call, and for which every edge is covered.
func (c *harness) waitForCompleteEpoch() (lastEpoch traffic.Epoch, err error) {
	sleepUntilPhase(0)
	gaps := map[traffic.Epoch][]query.Gap{}
	err = waitUntil(func() error {
		lastEpoch = traffic.EpochAt(time.Now()) - 1
		answer, err := c.client.Query(c.t.Context(), query.Request{Epoch: &lastEpoch, Dimension: traffic.Customer, Limit: 1})
		if err == nil && answer.Partial {
			gaps[lastEpoch] = answer.Coverage.Missing[:min(len(answer.Coverage.Missing), 5)]
			return fmt.Errorf("no epoch was complete after the faults; the first missing edges of each are %v", gaps)
		}
		return err
	})
	return lastEpoch, err
}

// waitForDelivery returns once every spool is delivered up to lastEpoch, and every coordinator is a voter again.
func (c *harness) waitForDelivery(lastEpoch traffic.Epoch) error {
	return waitUntil(func() error {
		for _, host := range c.hosts {
			if err := c.checkDelivery(host, lastEpoch); err != nil {
				return err
			}
		}
		return c.checkShards(func(status api.ShardStatus) error {
			if status.BacklogCount > 0 {
				return fmt.Errorf("shard %d has a backlog of %d summaries", status.Shard, status.BacklogCount)
			}
			return nil
		})
	})
}

// readFinalAnswers adds to the record every coordinator's answer for every epoch that stays
// retained during the audit, and returns the last coordinator's.
func (c *harness) readFinalAnswers(direction traffic.Direction, lastEpoch traffic.Epoch) (answers []*query.Answer, err error) {
	const auditDuration = time.Minute
	for epoch := min(lastEpoch, c.findRetainedEpoch(time.Now().Add(auditDuration))); epoch <= lastEpoch; epoch++ {
		var sent exchange
		request := newProbeRequest(epoch)
		request.Direction = direction
		for _, m := range c.members {
			err = waitUntil(func() error {
				if sent = c.sendRequest(m, request); sent.err == nil && slices.ContainsFunc(sent.answer.Coverage.Missing, isUnreachable) {
					return fmt.Errorf("%s names an unreachable shard", sent)
				}
				return sent.err
			})
			if err != nil {
				return nil, fmt.Errorf("%s gives no final answer for epoch %d: %w", m.Name, epoch, err)
			}
		}
		answers = append(answers, sent.answer)
	}
	return answers, nil
}

func isUnreachable(gap query.Gap) bool { return gap.Reason == traffic.ReasonShardUnreachable }

// checkWholeRange checks that the history of the run, expired epochs included, counts every summary that is known to be stored.
func (c *checker) checkWholeRange(lastEpoch traffic.Epoch) {
	err := waitUntil(func() error {
		request := newProbeRequest(0)
		request.Epoch, request.Start, request.End = nil, c.firstEpoch.Start(), lastEpoch.End()
		answer, err := scopeQuerier{c}.Query(c.t.Context(), request)
		if err != nil {
			return err
		}
		if answer.Start.After(request.Start) {
			return fmt.Errorf("history starts at %s, expected at most %s", answer.Start, request.Start)
		}
		var lowest, highest uint64
		for epoch := traffic.EpochAt(answer.Start); epoch <= answer.Epoch; epoch++ {
			for index, count := range c.LoadTotals(epoch) {
				h := &c.loadHistories(epoch)[index]
				isCountable := slices.ContainsFunc(h.sent, func(s sentSummary) bool { return s.Missing == "" })
				if !h.conflictAt.IsZero() && h.isAlwaysCountable() && !c.isDegraded(answer, index) {
					return fmt.Errorf("history does not name a conflicted edge as degraded: %s", h)
				}
				if isCountable {
					highest += count.Packets
				}
				if h.isAlwaysCountable() && c.isDurable(h, time.Now(), time.Now()) {
					lowest += count.Packets
				}
			}
		}
		c.counts["packets of the run in history"], c.counts["packets of the run known to be stored"] = int(answer.Total), int(lowest)
		if answer.Total < float64(lowest) || answer.Total > float64(highest) {
			return fmt.Errorf("history from %s to %s has %.0f packets, expected %d to %d", answer.Start, answer.End, answer.Total, lowest, highest)
		}
		return nil
	})
	if err != nil {
		c.addViolation(audit.Durable, "%v", err)
	}
}

// auditCluster waits for a cluster without faults to recover, and then checks its final state and its whole record.
// It returns the checker of ingress, which also has the counts of egress.
func (c *harness) auditCluster(stopClients func()) *checker {
	lastEpoch, err := c.waitForCompleteEpoch()
	if err == nil {
		err = c.waitForDelivery(lastEpoch)
	}
	stopClients()
	checkers := []*checker{c.newChecker(traffic.Ingress)}
	if c.hasPullsAndEgress {
		checkers = append(checkers, c.newChecker(traffic.Egress))
	}
	if err == nil && c.hasPullsAndEgress {
		err = c.waitForCompletePulls(lastEpoch)
	}
	c.logf("delivery has ended with epoch %d", lastEpoch)
	// Without edges, the final answers stay as they are.
	killProcesses(c.hosts...)
	var answers [traffic.DirectionCount][]*query.Answer
	for index := 0; index < len(checkers) && err == nil; index++ {
		answers[index], err = c.readFinalAnswers(checkers[index].direction, lastEpoch)
	}
	if err == nil {
		err = c.compareHistories(answers[traffic.Ingress][0].Epoch, lastEpoch)
	}
	c.logf("the final answers were read")
	for _, checker := range checkers {
		checker.checkRecord()
	}
	checkers[traffic.Ingress].checkContractCalls()
	if err == nil && c.hasAlerts {
		checkers[traffic.Ingress].checkAlerts(lastEpoch)
	}
	c.logf("the record was checked")
	if err == nil {
		var group errgroup.Group
		for _, checker := range checkers {
			group.Go(func() error { return checker.checkFinalAnswers(answers[checker.direction]) })
		}
		err = group.Wait()
	}
	if errors.Is(err, query.ErrNotFound) {
		c.addViolation(audit.Durable, "a retained epoch is unknown: %v", err)
	} else if err != nil {
		c.addViolation(audit.Recovery, "%v", err)
	}
	for _, egress := range checkers[1:] {
		for name, count := range egress.counts {
			checkers[traffic.Ingress].counts["egress: "+name] = count
		}
	}
	c.logf("the intervals were checked")
	return checkers[traffic.Ingress]
}

func (c *checker) checkFinalAnswers(answers []*query.Answer) error {
	for _, answer := range answers {
		c.counts["final edge-epochs covered"] += answer.Coverage.CoveredCount
		for _, gap := range slices.Concat(answer.Coverage.Missing, answer.Coverage.Degraded) {
			c.counts["final edge-epochs "+string(gap.Reason)]++
		}
	}
	if err := c.checkIntervals(answers); err != nil {
		return err
	}
	c.checkWholeRange(answers[len(answers)-1].Epoch)
	return c.checkPulledIntervals()
}

// checkIntervals checks a sample of the top answers that clients got during the faults, ranges over
// the final answers, and keys of every size in the final answers with the most and the fewest edges.
func (c *checker) checkIntervals(finalAnswers []*query.Answer) error {
	ctx := c.t.Context()
	// The true counts cost time in proportion to the edges and the dimensions.
	remainingEdgeCount, dimensions := 20_000, traffic.DefaultDimensions()
	if testing.Short() || c.direction == traffic.Egress && *campaignDuration == 0 {
		remainingEdgeCount, dimensions = 1000, dimensions[:1]
	}
	validator, err := audit.NewChecker(audit.Config{
		Workload: c.workload, Querier: scopeQuerier{c}, FirstEpoch: c.zeroEpoch, Contract: contract.Default(), Seed: c.seed,
		Schema: sketch.Schema{Kind: traffic.DefaultSketch, Dimensions: dimensions},
	})
	if err != nil {
		return err
	}
	var tally audit.Tally
	isChecked := map[string]bool{}
	for _, index := range rand.New(rand.NewPCG(c.seed, 0)).Perm(len(c.record.exchanges)) {
		sent := c.record.exchanges[index]
		if sent.answer == nil || sent.request.Keys != nil || sent.isRange() || sent.answer.Epoch < c.firstEpoch || remainingEdgeCount <= 0 ||
			sent.request.Direction != c.direction || sent.request.ShouldPull || c.coversAbsentTraffic(sent.answer) {
			continue
		}
		// Answers from the same table would repeat the same errors.
		if table := fmt.Sprint(sent.answer.Epoch, sent.answer.Dimension, sent.answer.Region, sent.answer.Edge); !isChecked[table] {
			isChecked[table] = true
			remainingEdgeCount -= sent.answer.Coverage.CoveredCount + 200
			if err := validator.CheckPartialTop(&tally, sent.answer, c.listCoveredIndexes(sent.answer.Coverage)); err != nil {
				return err
			}
		}
	}
	c.logf("the intervals of %d recorded answers were checked", len(isChecked))
	covering := slices.DeleteFunc(slices.Clone(finalAnswers), func(a *query.Answer) bool { return a.Coverage.CoveredCount == 0 || c.coversAbsentTraffic(a) })
	if len(covering) == 0 {
		return fmt.Errorf("no edge is covered in any of %d epochs", len(finalAnswers))
	}
	fewest := slices.MinFunc(covering, func(a, b *query.Answer) int { return a.Coverage.CoveredCount - b.Coverage.CoveredCount })
	epochTally, err := validator.CheckEpoch(ctx, int(fewest.Epoch-c.zeroEpoch))
	if err != nil {
		return err
	}
	tally.Merge(epochTally)
	report := tally.Report()
	c.counts["intervals"] += report.IntervalCount
	c.counts["intervals that held"] += int(math.Round(report.IntervalCoverage * float64(report.IntervalCount)))
	for _, group := range report.InvalidGroups {
		c.addViolation(audit.ValidBounds, "intervals held for %s", group)
	}
	const rangeEpochCount = 4
	first := max(0, min(int(fewest.Epoch-c.firstEpoch)-1, len(finalAnswers)-rangeEpochCount))
	return c.checkRangeIntervals(finalAnswers[first:min(first+rangeEpochCount, len(finalAnswers))])
}

// checkRangeIntervals checks the top source prefixes over consecutive epochs against the truth of each epoch's covered edges.
func (c *checker) checkRangeIntervals(answers []*query.Answer) error {
	top, err := scopeQuerier{c}.Query(c.t.Context(), query.Request{
		Start: answers[0].Start, End: answers[len(answers)-1].End, Dimension: traffic.SrcPrefix, Limit: 500,
	})
	if err != nil {
		return err
	}
	selection := workload.Selection{Dimension: traffic.SrcPrefix, Keys: make([]traffic.Key, len(top.Results))}
	for index, result := range top.Results {
		if selection.Keys[index], err = query.ParseKey(traffic.SrcPrefix, result.Key, nil); err != nil {
			return err
		}
	}
	trueCounts := map[traffic.Key]float64{}
	for _, answer := range answers {
		indexes := c.listCoveredIndexes(answer.Coverage)
		for key, count := range c.workload.CountKeys(indexes, int(answer.Epoch-c.zeroEpoch), []workload.Selection{selection})[0].Named {
			trueCounts[key] += float64(count.Packets)
		}
		c.visitAbsentPackets(indexes, answer.Epoch, func(absent *traffic.Sample) { trueCounts[absent.Key(traffic.SrcPrefix)]-- })
	}
	heldCount := 0
	for index, result := range top.Results {
		if trueCount := trueCounts[selection.Keys[index]]; result.Lower <= trueCount && trueCount <= result.Upper {
			heldCount++
		}
	}
	c.checkIntervalGroup("range", len(top.Results), heldCount)
	return nil
}

func (c *checker) checkIntervalGroup(name string, count, heldCount int) {
	c.counts[name+" intervals"] += count
	c.counts[name+" intervals that held"] += heldCount
	// A large group with exactly 95% coverage fails the normal approximation of package audit with a probability
	// under 0.001, and a group of 4 with one of 0.014. Series have few points, so they also get the exact probability.
	isImprobable := count == 0 || name != "series" || distuv.Binomial{N: float64(count), P: 0.95}.CDF(float64(heldCount)) < 0.001
	if isImprobable && float64(heldCount) <= 0.95*float64(count)-4*math.Sqrt(0.95*0.05*float64(count)) {
		c.addViolation(audit.ValidBounds, "%d of %d %s intervals of %s held", heldCount, count, name, c.direction)
	}
}

// scopeQuerier asks for the checker's direction. It gives an empty answer for a region or an edge that a change of the roster has emptied.
type scopeQuerier struct{ *checker }

func (s scopeQuerier) Query(ctx context.Context, request query.Request) (*query.Answer, error) {
	request.Direction = s.direction
	answer, err := s.querier.Query(ctx, request)
	if errors.Is(err, query.ErrBadRequest) && request.ExpandEdges && len(s.record.regionChanges)+s.lateEdgeCount > 0 {
		return &query.Answer{}, nil
	}
	return answer, err
}
