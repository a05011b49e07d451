//go:build linux

package faults

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"net/url"
	"slices"
	"strconv"
	"time"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/contract"
	"github.com/rivermark/sketchmon/internal/query"
	"github.com/rivermark/sketchmon/internal/sketch"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/internal/validity"
	"github.com/rivermark/sketchmon/internal/workload"
	"github.com/rivermark/sketchmon/proto/ingestpb"
)

// waitForDelivery returns once every edge has delivered lastEpoch and all that it sent from its
// present spool, and every coordinator is a voter again.
func (c *cluster) waitForDelivery(lastEpoch traffic.Epoch) error {
	checkEvents := func() error {
		c.record.mutex.Lock()
		defer c.record.mutex.Unlock()
		for index, edge := range c.workload.Edges {
			spool := c.hosts[index%hostCount].getSpoolName()
			isSent := func(e edgeEvent) bool { return e.Sent != nil && e.Spool == spool }
			isAnswered := func(e edgeEvent) bool { return e.isStored() || e.Outcome == ingestpb.Acknowledgement_OUTCOME_NOT_ENDED }
			for epoch := c.firstEpoch; epoch <= lastEpoch; epoch++ {
				h := &summaryHistory{id: summaryID{edge.ID, epoch}, events: c.record.events[summaryID{edge.ID, epoch}]}
				if (epoch == lastEpoch || slices.ContainsFunc(h.events, isSent)) && !slices.ContainsFunc(h.events, isAnswered) {
					return fmt.Errorf("a summary was not delivered: %s", h)
				}
			}
		}
		return nil
	}
	time.Sleep(time.Until(lastEpoch.End()))
	return waitUntil(func() error {
		if err := checkEvents(); err != nil {
			return err
		}
		return c.checkShards(func(status api.ShardStatus) error {
			if status.BacklogCount > 0 {
				return fmt.Errorf("shard %d has a backlog of %d summaries", status.Shard, status.BacklogCount)
			}
			return nil
		})
	})
}

// readFinalAnswers adds to the record every coordinator's answer for every epoch, and returns the last one's.
func (c *cluster) readFinalAnswers(lastEpoch traffic.Epoch) (answers []*query.Answer, err error) {
	answers = make([]*query.Answer, lastEpoch-c.firstEpoch+1)
	for index := range answers {
		for _, m := range c.members {
			err = waitUntil(func() error {
				sent := c.sendRequest(m, newProbeRequest(c.firstEpoch+traffic.Epoch(index)))
				if answers[index] = sent.answer; sent.err == nil && slices.ContainsFunc(sent.answer.Coverage.Missing, isUnreachable) {
					return fmt.Errorf("%s names an unreachable shard", sent)
				}
				return sent.err
			})
			if err != nil {
				return nil, fmt.Errorf("%s gives no final answer for epoch %d: %w", m.name, c.firstEpoch+traffic.Epoch(index), err)
			}
		}
	}
	return answers, nil
}

func isUnreachable(gap query.Gap) bool { return gap.Reason == traffic.ReasonShardUnreachable }

// compareHistory returns an error unless the member's range and series over the final answers agree with them.
func (c *cluster) compareHistory(m *member, answers []*query.Answer) error {
	request := newProbeRequest(0)
	request.Epoch, request.Start, request.End = nil, answers[0].Start, answers[len(answers)-1].End
	sent := c.sendRequest(m, request)
	if sent.err != nil {
		return sent.err
	}
	series, err := m.client.Series(c.t.Context(), url.Values{
		"dimension": {"dst_port"}, "key": {strconv.Itoa(probePort)}, "step": {"10s"},
		"start": {request.Start.Format(time.RFC3339)}, "end": {request.End.Format(time.RFC3339)},
	})
	if err != nil || len(series.Points) != len(answers) {
		return fmt.Errorf("the series of %s has %d points, expected %d: %w", m.name, len(series.Points), len(answers), err)
	}
	var total float64
	for index, answer := range answers {
		total += answer.Total
		// History rounds each estimate to a sixteenth, and the API to an integer.
		if point := series.Points[index]; point.Partial != answer.Partial || point.CoveredCount != answer.Coverage.CoveredCount ||
			math.Abs(point.Estimate-answer.Results[0].Estimate) > 2 {
			return fmt.Errorf("the series of %s has %+v, and epoch %d has %+v over %d edges", m.name, point, answer.Epoch, answer.Results[0], answer.Coverage.CoveredCount)
		}
	}
	if sent.answer.Total != total {
		return fmt.Errorf("%s has the total %.0f, and its epochs have %.0f", sent, sent.answer.Total, total)
	}
	return nil
}

// auditCluster waits for a cluster without faults to recover, and then checks its final state and its whole record.
func (c *cluster) auditCluster(stopClients func()) *checker {
	checker, lastEpoch := c.newChecker(), traffic.EpochAt(time.Now().Add(3*time.Second))
	err := c.waitForDelivery(lastEpoch)
	stopClients()
	c.logf("delivery has ended with epoch %d", lastEpoch)
	// Without edges, the final answers stay as they are.
	killProcesses(c.hosts...)
	var answers []*query.Answer
	if err == nil {
		answers, err = c.readFinalAnswers(lastEpoch)
	}
	for index := 0; index < len(c.members) && err == nil; index++ {
		err = waitUntil(func() error { return c.compareHistory(c.members[index], answers) })
	}
	c.logf("the final answers were read")
	checker.checkRecord()
	c.logf("the record was checked")
	if err == nil {
		err = checker.checkIntervals(answers)
	}
	if err != nil {
		c.addViolation(promiseRecovery, "%v", err)
	}
	for _, answer := range answers {
		checker.counts["final edge-epochs covered"] += answer.Coverage.CoveredCount
		for _, gap := range answer.Coverage.Missing {
			checker.counts["final edge-epochs "+string(gap.Reason)]++
		}
	}
	c.logf("the intervals were checked")
	return checker
}

// checkIntervals checks a sample of the top answers that clients got during the faults, ranges over
// the final answers, and keys of every size in the final answers with the most and the fewest edges.
func (c *checker) checkIntervals(finalAnswers []*query.Answer) error {
	ctx := c.t.Context()
	validator, err := validity.NewChecker(validity.Config{
		Workload: c.workload, Querier: retryingQuerier{c.cluster}, FirstEpoch: c.firstEpoch, Contract: contract.Default(), Seed: c.seed,
		Schema: sketch.Schema{Kind: traffic.DefaultSketch, Dimensions: traffic.DefaultDimensions()},
	})
	if err != nil {
		return err
	}
	var tally validity.Tally
	// The true counts cost time in proportion to the edges.
	remainingEdgeCount, isChecked := 20_000, map[string]bool{}
	for _, index := range rand.New(rand.NewPCG(c.seed, 0)).Perm(len(c.record.exchanges)) {
		sent := c.record.exchanges[index]
		if sent.err != nil || sent.request.Keys != nil || sent.isRange() || sent.answer.Epoch < c.firstEpoch || remainingEdgeCount <= 0 {
			continue
		}
		// Answers from the same table would repeat the same errors.
		if table := fmt.Sprint(sent.answer.Epoch, sent.answer.Dimension, sent.answer.Region, sent.answer.Edge); !isChecked[table] {
			isChecked[table] = true
			remainingEdgeCount -= sent.answer.Coverage.CoveredCount + 200
			if err := validator.CheckPartialTop(&tally, sent.answer, listCoveredIndexes(sent.answer.Coverage)); err != nil {
				return err
			}
		}
	}
	c.logf("the intervals of %d recorded answers were checked", len(isChecked))
	covering := slices.DeleteFunc(slices.Clone(finalAnswers), func(a *query.Answer) bool { return a.Coverage.CoveredCount == 0 })
	if len(covering) == 0 {
		return fmt.Errorf("no edge is covered in any of %d epochs", len(finalAnswers))
	}
	fewest := slices.MinFunc(covering, func(a, b *query.Answer) int { return a.Coverage.CoveredCount - b.Coverage.CoveredCount })
	epochTally, err := validator.CheckEpoch(ctx, int(fewest.Epoch-c.firstEpoch))
	if err != nil {
		return err
	}
	tally.Merge(epochTally)
	report := tally.Report()
	c.counts["intervals"] += report.IntervalCount
	c.counts["intervals that held"] += int(math.Round(report.IntervalCoverage * float64(report.IntervalCount)))
	for _, group := range report.InvalidGroups {
		c.addViolation(promiseBounds, "intervals held for %s", group)
	}
	const rangeEpochCount = 4
	first := max(0, min(int(fewest.Epoch-c.firstEpoch)-1, len(finalAnswers)-rangeEpochCount))
	return c.checkRangeIntervals(finalAnswers[first:min(first+rangeEpochCount, len(finalAnswers))])
}

// checkRangeIntervals checks the top source prefixes over consecutive epochs against the truth of each epoch's covered edges.
func (c *checker) checkRangeIntervals(answers []*query.Answer) error {
	top, err := retryingQuerier{c.cluster}.Query(c.t.Context(), query.Request{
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
		for key, count := range c.workload.CountKeys(listCoveredIndexes(answer.Coverage), int(answer.Epoch-c.firstEpoch), []workload.Selection{selection})[0].Named {
			trueCounts[key] += float64(count.Packets)
		}
	}
	heldCount, count := 0, float64(len(top.Results))
	for index, result := range top.Results {
		if trueCount := trueCounts[selection.Keys[index]]; result.Lower <= trueCount && trueCount <= result.Upper {
			heldCount++
		}
	}
	c.counts["range intervals"] += len(top.Results)
	c.counts["range intervals that held"] += heldCount
	// As in package validity, intervals with exactly 95% coverage fail this with a probability under 0.001.
	if float64(heldCount) <= 0.95*count-4*math.Sqrt(0.95*0.05*count) {
		c.addViolation(promiseBounds, "%d of %.0f intervals held from %s to %s", heldCount, count, top.Start, top.End)
	}
	return nil
}

// retryingQuerier repeats a query that is refused or lacks a shard, as it may be on a busy machine.
type retryingQuerier struct{ cluster *cluster }

func (r retryingQuerier) Query(ctx context.Context, request query.Request) (answer *query.Answer, err error) {
	err = waitUntil(func() error {
		if answer, err = r.cluster.client.Query(ctx, request); err == nil && slices.ContainsFunc(answer.Coverage.Missing, isUnreachable) {
			return fmt.Errorf("the answer for epoch %d names an unreachable shard", answer.Epoch)
		}
		return err
	})
	return answer, err
}
