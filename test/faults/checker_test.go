//go:build linux

package faults

import (
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/errortype"
	"github.com/rivermark/sketchmon/internal/lab/audit"
	"github.com/rivermark/sketchmon/internal/lab/workload"
	"github.com/rivermark/sketchmon/internal/stats/pull"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/ingestpb"
)

func (c *harness) addViolation(broken audit.Promise, format string, arguments ...any) {
	c.violationMutex.Lock()
	defer c.violationMutex.Unlock()
	const maxLoggedCount = 1000
	text := ""
	if len(c.violations[broken]) < maxLoggedCount {
		text = fmt.Sprintf(format, arguments...)
		c.logf("violation of %q: %s", broken, text)
	}
	c.violations[broken] = append(c.violations[broken], text)
}

// summaryHistory is what the record shows about one edge's epoch.
type summaryHistory struct {
	id     summaryID
	events []edgeEvent
	// sent holds the distinct summaries.
	sent []sentSummary
	// relayedEstimates has the further estimates of probePort that stand for those, if isFed.
	relayedEstimates []float64
	// summableEstimates has what the edge can add to a region or the fleet: its share of each bundle, and each summary that has travelled as such.
	summableEstimates []float64
	// mayBeMember is set if a relay has sent a bundle with one of its feeds.
	isFed, mayBeMember bool
	// customerMaps lists those that measurements used, and lost is what their inputs dropped.
	customerMaps []string
	lost         workload.Count
	// samples has an element for each measurement with packets.
	samples []probeSamples
	// thinnedAt is the time of the first reply that was thinned, or zero.
	thinnedAt time.Time
	// storedAt and conflictAt are the earliest times at which an edge or a client had proof of each, or zero.
	storedAt, conflictAt time.Time
}

func (h *summaryHistory) String() string {
	encoded, _ := json.Marshal(h.events[:min(len(h.events), 12)]) // the events were decoded from JSON
	return fmt.Sprintf("edge %d, epoch %d, events %s", h.id.edge, h.id.epoch, encoded)
}

// mayBeInConflict reports whether two spools have sent different summaries.
func (h *summaryHistory) mayBeInConflict() bool { return len(h.sent) > 1 && !h.hasOneSpool() }

// isAlwaysCountable reports whether the stored summary has counts, whichever of those that were sent it is.
func (h *summaryHistory) isAlwaysCountable() bool {
	return len(h.sent) > 0 && !slices.ContainsFunc(h.sent, func(s sentSummary) bool { return s.Missing != "" })
}

func findGap(gaps []query.Gap, edge string, reason traffic.Reason) (_ query.Gap, exists bool) {
	index := slices.IndexFunc(gaps, func(gap query.Gap) bool { return gap.Edge == edge && gap.Reason == reason })
	if index < 0 {
		return query.Gap{}, false
	}
	return gaps[index], true
}

func (h *summaryHistory) hasOneSpool() bool {
	return !slices.ContainsFunc(h.events, func(e edgeEvent) bool { return e.Spool != h.events[0].Spool })
}

func lowerTime(earliest *time.Time, candidate time.Time) {
	if earliest.IsZero() || candidate.Before(*earliest) {
		*earliest = candidate
	}
}

func isBefore(proof, start time.Time) bool { return !proof.IsZero() && proof.Before(start) }

// checker compares one direction of a finished record with the promises, and with the workload's true counts.
type checker struct {
	*harness
	*audit.Auditor
	direction traffic.Direction
	// zeroEpoch has the workload's epoch 0 in direction.
	zeroEpoch  traffic.Epoch
	initialMap string
	// pulledResults lists those whose true counts can be known.
	pulledResults []pulledResults
	// answerStart and answerEnd are the times by which listValues judges the answer that is being checked.
	answerStart, answerEnd time.Time
	// selected is the exchange of that answer.
	selected exchange
	// histories is by epoch and edge index.
	histories map[traffic.Epoch][]summaryHistory
	// counts holds what was checked, by description.
	counts map[string]int
}

func (c *harness) newChecker(direction traffic.Direction) *checker {
	zeroEpoch := findZeroEpoch(c.firstEpoch, direction)
	created := &checker{
		harness: c, Auditor: audit.NewAuditor(c.workload, zeroEpoch, c.addViolation),
		direction: direction, zeroEpoch: zeroEpoch, initialMap: strconv.Itoa(c.customers.PrefixCount()),
		histories: map[traffic.Epoch][]summaryHistory{}, counts: map[string]int{},
	}
	created.ListRegions = created.listRegions
	return created
}

// selectAnswer makes listRegions and listCustomerMaps return what the answer to sent may use.
func (c *checker) selectAnswer(sent exchange, isRosterUnconfirmed bool) {
	c.selected, c.answerStart, c.answerEnd = sent, sent.start, sent.end
	if isRosterUnconfirmed {
		c.answerStart = time.Time{}
	}
}

func (c *checker) listRegions(edgeIndex int, epoch traffic.Epoch) []string {
	regions := listValues(c.getInitialRegion(edgeIndex), c.record.regionChanges[edgeIndex], epoch, c.answerStart, c.answerEnd)
	// A removal never hides a summary that was stored.
	if last := len(regions) - 1; last > 0 && regions[last] == "" && !c.loadHistories(epoch)[edgeIndex].storedAt.IsZero() {
		return regions[:last]
	}
	return regions
}

func (c *checker) listCustomerMaps(epoch traffic.Epoch) []string {
	return listValues(c.initialMap, c.record.mapChanges, epoch, c.answerStart, c.answerEnd)
}

// mayHaveClusterMap reports whether an edge's epoch was measured with a map that the answer may use. An edge
// without packets records no map.
func (c *checker) mayHaveClusterMap(h *summaryHistory) bool {
	return len(h.customerMaps) == 0 || slices.ContainsFunc(c.listCustomerMaps(h.id.epoch), func(m string) bool { return slices.Contains(h.customerMaps, m) })
}

// mayCountCustomers is mayHaveClusterMap, or else reports whether sent may read the counts of an earlier map. The maps of
// a run differ only in customers without traffic.
func (c *checker) mayCountCustomers(sent exchange, h *summaryHistory) bool {
	readsSamples := sent.answer != nil && sent.answer.Source == query.SourceRows || sent.request.ShouldPull
	// A recounted edge refuses a pull by customer, so an unfiltered count keeps its summary.
	keepsRecount := sent.request.ShouldPull && sent.keepsPushed() && slices.ContainsFunc(h.events, func(event edgeEvent) bool {
		return event.RecountedMap != "" && slices.Contains(c.listCustomerMaps(h.id.epoch), event.RecountedMap)
	})
	return c.mayHaveClusterMap(h) || (!readsSamples || keepsRecount) && h.hasCountsByCustomer()
}

// hasCountsByCustomer reports whether one spool has both measured or recounted with a map that is not empty, and sent a countable
// summary. The empty map of another spool, such as that of a clone that has just started, does not affect that summary.
func (h *summaryHistory) hasCountsByCustomer() bool {
	return slices.ContainsFunc(h.events, func(sending edgeEvent) bool {
		if sending.Sent == nil || sending.Sent.Missing != "" {
			return false
		}
		var customerMaps []string
		for _, event := range h.events {
			if event.Spool == sending.Spool && event.CustomerMap != "" {
				customerMaps = append(customerMaps, event.CustomerMap)
			} else if event.Spool == sending.Spool && event.RecountedMap != "" && event.Time.Before(sending.Time) {
				customerMaps = []string{event.RecountedMap}
			}
		}
		return len(customerMaps) > 0 && !slices.Contains(customerMaps, "0")
	})
}

// isDurable reports whether a request from start to end must find a summary.
func (c *checker) isDurable(h *summaryHistory, start, end time.Time) bool {
	isKept := func(storedAt time.Time) bool {
		// A restored copy also lacks the moves of the edge's region, and so expects the epochs that another shard has stored.
		return isBefore(storedAt, start) && (len(c.record.rollbacks) == 0 || !c.isLostBetween(c.findShard(int(h.id.edge-1)), storedAt, end))
	}
	// The acknowledgement of a refill makes a lost summary durable again.
	return isKept(h.storedAt) || slices.ContainsFunc(h.events, func(event edgeEvent) bool { return event.isStored() && isKept(event.Time) })
}

// settlingDuration is how long after a fault or a confirmation a coordinator may still show its effect.
const settlingDuration = traffic.EpochDuration

// mayBeUnconfirmed reports whether an answer for the epochs from first to last may doubt its roster: during a recovery, around a join,
// at a shard that may not reach the first, or while an empty shard is unreachable.
func (c *checker) mayBeUnconfirmed(sent exchange, first, last traffic.Epoch) bool {
	isAtFirstShard := slices.IndexFunc(c.members, func(m *member) bool { return m.Name == sent.coordinator }) < memberCount
	return c.overlapsRollback(sent) || c.overlapsJoin(sent) || !isAtFirstShard && c.mayLackFirstShard(sent) || c.overlapsOutageOfEmptyShard(sent, first, last)
}

func (c *checker) overlapsRollback(sent exchange) bool {
	return slices.ContainsFunc(c.record.rollbacks, func(r rollback) bool { return sent.overlaps(r.stoppedAt, r.confirmedAt.Add(settlingDuration)) })
}

// mayLackFirstShard reports whether sent overlaps a fault of the cluster, or a stall of the machine that lets polls time out.
func (c *checker) mayLackFirstShard(sent exchange) bool {
	const pollTimeout = 500 * time.Millisecond
	return slices.ContainsFunc(c.record.clusterFaults, func(times [2]time.Time) bool { return sent.overlaps(times[0], times[1].Add(settlingDuration)) }) ||
		slices.ContainsFunc(c.record.exchanges, func(other exchange) bool {
			return other.end.Sub(other.start) >= pollTimeout && sent.overlaps(other.start, other.end.Add(4*pollTimeout))
		})
}

func (e exchange) overlaps(start, end time.Time) bool {
	return e.end.After(start) && e.start.Before(end)
}

func (c *checker) checkRecord() {
	c.answerStart, c.answerEnd = time.Now(), time.Now()
	c.subtractAbsentTraffic()
	for _, event := range c.record.siteShares {
		if h := &c.loadHistories(event.Epoch)[event.Edge-1]; event.Direction == c.direction {
			c.counts["members of bundles"]++
			h.relayedEstimates, h.summableEstimates = append(h.relayedEstimates, *event.SiteShare), append(h.summableEstimates, *event.SiteShare)
			h.mayBeMember = true
		}
	}
	for id, events := range c.record.events {
		h := &c.loadHistories(id.epoch)[id.edge-1]
		h.events = selectEvents(events, c.direction)
		c.checkEvents(h)
	}
	// In this order, an answer is checked after every answer that ended before its request began.
	slices.SortFunc(c.record.exchanges, func(a, b exchange) int { return a.end.Compare(b.end) })
	for _, sent := range c.record.exchanges {
		if sent.request.Direction != c.direction {
			continue
		}
		c.selectAnswer(sent, sent.answer != nil && sent.answer.Coverage.IsRosterUnconfirmed)
		problem, isRefused := errors.AsType[*errortype.Problem](sent.err)
		switch {
		case isRefused:
			c.checkRefusal(sent, problem)
		case sent.err != nil:
			c.counts["requests without a response"]++
		case sent.series != nil:
			c.checkSeries(sent)
		case sent.answer.Epoch >= c.firstEpoch:
			c.checkAnswer(sent)
		}
	}
}

// checkRefusal checks that a request is refused as invalid only if its scope has no edge.
func (c *checker) checkRefusal(sent exchange, problem *errortype.Problem) {
	c.counts["refusals with status "+strconv.Itoa(problem.Status)]++
	if errors.Is(problem, query.ErrUnavailable) || errors.Is(problem, query.ErrNotFound) {
		return
	}
	c.logf("%s: %v", sent, problem)
	if !errors.Is(problem, query.ErrBadRequest) {
		return
	}
	// A released coordinator has no source parameter, so this refusal claims nothing about the scope.
	if c.release != nil && sent.request.ShouldReadRows && strings.Contains(problem.Error(), `parameter "source" is unknown`) {
		c.counts["refusals of sample rows by a released coordinator"]++
		return
	}
	// A refusal does not say that the roster is unconfirmed.
	c.selectAnswer(sent, c.overlapsRollback(sent))
	if sent.request.Epoch != nil {
		c.checkEmptyScope(sent, *sent.request.Epoch, *sent.request.Epoch)
	} else if sent.isRange() {
		c.checkEmptyScope(sent, traffic.EpochAt(sent.request.Start), traffic.EpochAt(sent.request.End)-1)
	}
}

// checkEvents checks the measurements, sends and acknowledgements of one edge's epoch.
func (c *checker) checkEvents(h *summaryHistory) {
	digestsBySpool, outcomeCounts := map[string][]uint64{}, map[ingestpb.Acknowledgement_Outcome]int{}
	var probabilities []float64
	var acknowledgedSpools []string
	for _, event := range h.events {
		switch {
		case event.IsThinned:
			lowerTime(&h.thinnedAt, event.Time)
		case event.RecountedMap != "":
			c.counts["recounts"]++
		case event.Sent != nil:
			if c.counts["summaries sent"]++; event.Sent.HasKeyList {
				c.counts["summaries sent with a key list"]++
			}
			h.addSent(*event.Sent, event.IsFeed)
			digestsBySpool[event.Spool] = slices.Compact(append(digestsBySpool[event.Spool], event.Sent.Digest))
		case event.Outcome != 0:
			c.counts["acknowledgements "+strings.ToLower(strings.TrimPrefix(event.Outcome.String(), "OUTCOME_"))]++
			if outcomeCounts[event.Outcome]++; event.StoredDigest != 0 && event.Outcome == ingestpb.Acknowledgement_OUTCOME_ACCEPTED {
				c.counts["members accepted"]++
			}
			if event.Outcome == ingestpb.Acknowledgement_OUTCOME_EXPIRED && h.id.epoch >= c.findAcceptedEpoch(event.Time) && !slices.Contains(c.listRegions(int(h.id.edge-1), h.id.epoch), "") {
				c.addViolation(audit.Durable, "a summary was refused before a day had passed since its retention: %s", h)
			}
		default:
			c.counts["measurements"]++
			if event.CustomerMap != "" {
				h.customerMaps = append(h.customerMaps, event.CustomerMap)
			}
			if event.Probabilities != nil {
				h.samples = append(h.samples, event.Samples)
			}
			if event.Lost.Packets > 0 {
				h.lost = event.Lost
				total := &c.LoadTotals(h.id.epoch)[h.id.edge-1]
				total.Packets -= event.Lost.Packets
				total.Bytes -= event.Lost.Bytes
			}
			if probabilities = append(probabilities, event.Probabilities...); len(event.Probabilities) > 1 {
				c.addViolation(audit.FixedRate, "an epoch was sampled at the rates %v: %s", event.Probabilities, h)
			}
		}
		if event.isStored() {
			lowerTime(&h.storedAt, event.Time)
			switch {
			case event.Outcome != ingestpb.Acknowledgement_OUTCOME_CONFLICT:
				acknowledgedSpools = append(acknowledgedSpools, event.Spool)
			case !event.IsFirstCounted:
				lowerTime(&h.conflictAt, event.Time)
			case h.id.epoch >= c.findRetainedEpoch(event.Time) || h.hasOneSpool():
				c.addViolation(audit.CountedOnce, "a conflict left the first summary counted within the retention, or without a second spool: %s", h)
			default:
				c.counts["conflicts after the retention"]++
			}
		}
	}
	c.checkAcceptances(h)
	if outcomeCounts[ingestpb.Acknowledgement_OUTCOME_INVALID] > 0 {
		c.addViolation(audit.Recovery, "a production edge's summary was refused as invalid: %s", h)
	}
	acknowledgedDigests := map[uint64]bool{}
	for spool, digests := range digestsBySpool {
		// An epoch that was refused as not ended may be sealed again.
		if len(digests) > 1 && outcomeCounts[ingestpb.Acknowledgement_OUTCOME_NOT_ENDED] == 0 {
			c.addViolation(audit.CountedOnce, "a retry from spool %s had other bytes: %s", spool, h)
		}
		if slices.Contains(acknowledgedSpools, spool) {
			acknowledgedDigests[digests[len(digests)-1]] = true
		}
	}
	if len(acknowledgedDigests) > 1 {
		c.addViolation(audit.CountedOnce, "two different summaries were acknowledged as stored: %s", h)
	}
	for _, sent := range h.sent {
		c.checkRate(h, sent, probabilities)
	}
}

// checkRate compares a summary's stated rate with those that its meter used, and with its number of samples.
func (c *checker) checkRate(h *summaryHistory, sent sentSummary, probabilities []float64) {
	if sent.Missing != "" || sent.PacketCount == 0 {
		return
	}
	if !slices.Contains(probabilities, sent.Probability) {
		c.addViolation(audit.FixedRate, "a summary states the rate %g, and the meter used %v: %s", sent.Probability, probabilities, h)
	}
	// By Bernstein's inequality a binomial count is this far from its mean with a probability under 1e-13.
	mean := float64(sent.PacketCount) * sent.Probability
	if math.Abs(float64(sent.SampledCount)-mean) > 8*math.Sqrt(mean*(1-sent.Probability))+22 {
		c.addViolation(audit.FixedRate, "a summary has %d samples, expected about %.0f: %s", sent.SampledCount, mean, h)
	}
}

func (c *checker) loadHistories(epoch traffic.Epoch) []summaryHistory {
	for index := len(c.histories[epoch]); index < c.edgeCount; index++ {
		c.histories[epoch] = append(c.histories[epoch], summaryHistory{id: summaryID{c.workload.Edges[index].ID, epoch}})
	}
	return c.histories[epoch]
}

func (e exchange) String() string {
	result := "the refusal"
	if e.answer != nil {
		result = fmt.Sprintf("the answer for epoch %d, revision %d,", e.answer.Epoch, e.answer.Revision)
	} else if e.step != 0 {
		result = fmt.Sprint("the series by ", e.step)
	}
	return fmt.Sprintf("%s of %s to %s between %s and %s", result, e.coordinator,
		api.EncodeRequest(e.request).Encode(), e.start.Format(time.StampMicro), e.end.Format(time.StampMicro))
}

// isProbe reports whether the answer has the estimate that sent summaries record.
func (e exchange) isProbe() bool {
	return e.countsProbePort() && !e.answer.IsPulled
}

func (e exchange) countsProbePort() bool {
	return slices.Equal(e.request.Keys, newProbeRequest(0).Keys) && e.answer.Dimension.Dimension == traffic.DstPort && e.answer.Measure == traffic.Packets && len(e.answer.Results) == 1
}

// needsCustomerMap reports whether an edge with another map than the cluster's cannot be counted.
func (e exchange) needsCustomerMap() bool {
	return e.request.Dimension.HasCustomer() || e.request.Filters[traffic.Customer] != ""
}

func (e exchange) isRange() bool { return !e.request.Start.IsZero() }

// listCoveredIndexes parses text such as "1-16,18-4000".
func (c *checker) listCoveredIndexes(coverage query.Coverage) (indexes []int) {
	for text := range strings.SplitSeq(coverage.CoveredIDs, ",") {
		var first, last int
		_, _ = fmt.Sscanf(text, "%d-%d", &first, &last) // CheckAnswer reports the edges that a bad range omits
		for id := first; id > 0 && id <= max(first, last); id++ {
			if index, exists := c.record.edgeIndexes[traffic.EdgeID(id)]; exists {
				indexes = append(indexes, index)
			}
		}
	}
	return indexes
}

func (c *checker) checkAnswer(sent exchange) {
	kind := map[bool]string{false: "complete", true: "partial"}[sent.answer.Partial]
	if sent.isRange() {
		kind += " range"
	}
	if sent.answer.IsPulled {
		kind += map[bool]string{false: " refined", true: " pulled"}[sent.request.ShouldPull]
	}
	c.counts[kind+" answers"]++
	if sent.answer.Coverage.IsRosterUnconfirmed {
		c.counts["answers with an unconfirmed roster"]++
		if !c.mayBeUnconfirmed(sent, traffic.EpochAt(sent.answer.Start), sent.answer.Epoch) {
			c.addViolation(audit.Recovery, "%s has an unconfirmed roster without a recovery, a join or an unreachable shard", sent)
		}
	}
	for _, gap := range sent.answer.Coverage.Missing {
		if _, exists := c.EdgeIndexes[gap.Edge]; !exists && !strings.HasPrefix(gap.Edge, sparePrefix) {
			c.addViolation(audit.NeverShort, "%s names the unknown edge %s", sent, gap.Edge)
		}
	}
	c.checkLabels(sent)
	claim := audit.Claim{Request: sent.request, Answer: sent.answer, CoveredIndexes: c.listCoveredIndexes(sent.answer.Coverage), Subject: sent}
	if !c.CheckAnswer(claim) {
		return
	}
	if !sent.answer.Partial {
		c.checkJoinedEdges(sent, claim.CoveredIndexes)
	}
	if sent.isRange() {
		c.checkRange(sent, claim)
	} else {
		c.checkCoveredEdges(sent, claim.CoveredIndexes)
		c.checkMissingEdges(sent)
	}
	if sent.answer.IsPulled {
		c.checkPulledAnswer(sent, claim.CoveredIndexes)
	} else if sent.answer.Source == query.SourceRows {
		c.checkRowAnswer(sent, claim.CoveredIndexes)
	}
}

func (c *checker) isDegraded(answer *query.Answer, edgeIndex int) bool {
	return slices.ContainsFunc(answer.Coverage.Degraded, func(gap query.Gap) bool { return gap.Edge == c.workload.Edges[edgeIndex].Name })
}

// checkLabels checks that an answer names the requested epoch and a bound for each result.
func (c *checker) checkLabels(sent exchange) {
	answer := sent.answer
	isEpochWrong := sent.request.Epoch != nil && *sent.request.Epoch != answer.Epoch || !answer.End.Equal(answer.Epoch.End())
	isStartWrong := !answer.Start.Equal(answer.Epoch.Start())
	if sent.isRange() {
		// Past the retention by the shard's clock, a range is widened to whole minutes.
		mayBeWidened := traffic.EpochAt(sent.request.Start) < c.findRetainedEpoch(sent.end) || slices.ContainsFunc(c.record.faultStarts[skewTwoClocks], sent.end.After)
		isWidened := max(traffic.EpochAt(answer.Start), c.firstEpoch) == max(traffic.EpochAt(sent.request.Start.Truncate(time.Minute)), c.firstEpoch)
		isStartWrong = !answer.Start.Equal(sent.request.Start) && (!mayBeWidened || !isWidened)
		if answer.IsPulled {
			isStartWrong = !answer.Start.Equal(sent.request.Start) && (!mayBeWidened || !answer.Uncovered.HasExpired())
		}
	}
	if answer.Direction != sent.request.Direction || sent.request.ShouldPull && !answer.IsPulled {
		c.addViolation(audit.ValidBounds, "%s has the direction %s, and pulled=%t", sent, answer.Direction, answer.IsPulled)
	}
	if isEpochWrong || isStartWrong || answer.Confidence < 0.95 || sent.request.Keys != nil && len(answer.Results) != len(sent.request.Keys) {
		c.addViolation(audit.ValidBounds, "%s is from %s to %s, with confidence %g and %d results", sent, answer.Start, answer.End, answer.Confidence, len(answer.Results))
	}
	for _, result := range answer.Results {
		if result.Lower < 0 || result.Lower > result.Upper {
			c.addViolation(audit.ValidBounds, "%s has the result %+v", sent, result)
		}
	}
}

// checkCoveredEdges compares the estimate of probePort with the sum over the summaries that the covered edges sent.
func (c *checker) checkCoveredEdges(sent exchange, coveredIndexes []int) {
	var lowest, highest float64
	isComparable := sent.isProbe()
	histories := c.loadHistories(sent.answer.Epoch)
	var degraded []query.Gap
	for _, index := range coveredIndexes {
		h := &histories[index]
		lowerTime(&h.storedAt, sent.end)
		conflict, isConflictMarked := findGap(sent.answer.Coverage.Degraded, c.workload.Edges[index].Name, traffic.ReasonIdentityConflict)
		if isConflictMarked = isConflictMarked && h.mayBeInConflict(); isConflictMarked {
			c.counts["edges degraded by a conflict"]++
			lowerTime(&h.conflictAt, sent.end)
			degraded = append(degraded, conflict)
			// Both hosts count the same traffic.
			if total := c.LoadTotals(h.id.epoch)[index].Packets; h.isAlwaysCountable() && conflict.LostPackets < total {
				c.addViolation(audit.ValidBounds, "%s allows for %d of the %d packets of a refused summary: %s", sent, conflict.LostPackets, total, h)
			}
		}
		if !slices.ContainsFunc(h.sent, func(s sentSummary) bool { return s.Missing == "" }) || isBefore(h.conflictAt, sent.start) && !isConflictMarked {
			c.addViolation(audit.NeverShort, "%s covers an edge that sent no countable summary, or had a known conflict: %s", sent, h)
		}
		if sent.needsCustomerMap() && !c.mayCountCustomers(sent, h) {
			c.addViolation(audit.NeverShort, "%s covers an edge with another customer map than %v: %s", sent, c.listCustomerMaps(h.id.epoch), h)
		}
		if sent.needsCustomerMap() && !c.mayHaveClusterMap(h) {
			c.counts["edges counted under an earlier map"]++
		}
		if gap, isMarked := findGap(sent.answer.Coverage.Degraded, c.workload.Edges[index].Name, traffic.ReasonConfigurationMismatch); isMarked {
			c.checkMismatch(sent, h)
			degraded = append(degraded, gap)
		}
		if h.lost.Packets > 0 && !isConflictMarked {
			c.counts["edges with counted loss in answers"]++
			degraded = append(degraded, query.Gap{Edge: c.workload.Edges[index].Name, Reason: traffic.ReasonCountedLoss, LostPackets: h.lost.Packets})
		}
		isComparable = isComparable && len(h.sent) == 1
		switch {
		case !isComparable:
		case sent.request.Edge != "":
			low, high := h.widenProbe(h.sent[0].ProbeEstimate, h.sent[0].ProbeEstimate)
			lowest, highest = lowest+low, highest+high
		case len(h.summableEstimates) == 0:
			c.addViolation(audit.NeverShort, "%s covers an edge whose feed was in no bundle, and that sent no summary: %s", sent, h)
		default:
			lowest, highest = lowest+slices.Min(h.summableEstimates), highest+slices.Max(h.summableEstimates)
		}
	}
	if actual := sent.answer.Coverage.Degraded; len(actual) != len(degraded) || slices.ContainsFunc(degraded, func(gap query.Gap) bool { return !slices.Contains(actual, gap) }) {
		c.addViolation(audit.NeverShort, "%s has the degraded edges %+v, expected %+v", sent, actual, degraded)
	}
	if isComparable {
		c.counts["estimates compared with the sent summaries"]++
		c.checkSum(sent, "estimate", sent.answer.Results[0].Estimate, lowest, highest, 1)
	}
}

// checkMissingEdges checks each reason against what was sent, and what was known to be stored before the request.
func (c *checker) checkMissingEdges(sent exchange) {
	histories := c.loadHistories(sent.answer.Epoch)
	for _, gap := range sent.answer.Coverage.Missing {
		if strings.HasPrefix(gap.Edge, sparePrefix) {
			continue
		}
		h := &histories[c.EdgeIndexes[gap.Edge]]
		switch gap.Reason {
		case traffic.ReasonShardUnreachable:
			continue
		case traffic.ReasonNotRetained:
			if sent.answer.Epoch >= c.findRetainedEpoch(sent.end) {
				c.addViolation(audit.Durable, "%s gives the reason %s within the retention: %s", sent, gap.Reason, h)
			}
			continue
		case traffic.ReasonNoSummary:
			if c.isDurable(h, sent.start, sent.end) {
				c.addViolation(audit.Durable, "%s lacks a summary that was stored by %s: %s", sent, h.storedAt.Format(time.StampMicro), h)
			}
			continue
		case traffic.ReasonIdentityConflict:
			lowerTime(&h.conflictAt, sent.end)
			// A pull has no reply that it can trust. Any other answer lacks the edge only if its first summary counts nothing.
			if h.hasOneSpool() || !sent.answer.IsPulled && h.isAlwaysCountable() {
				c.addViolation(audit.Durable, "%s discards a summary as conflicting, and one spool had the epoch, or each had counts: %s", sent, h)
			}
		case traffic.ReasonConfigurationMismatch:
			c.checkMismatch(sent, h)
			if c.shardCount > 1 {
				continue // the edges of a shard with another map get this reason with or without a summary
			}
		case pull.ReasonNotRetained, pull.ReasonUnsupported, pull.ReasonUnreachable, pull.ReasonTimeout, pull.ReasonLimited, pull.ReasonMismatch:
			c.checkPullGap(sent, h, gap.Reason)
		default:
			if !slices.ContainsFunc(h.sent, func(s sentSummary) bool { return s.Missing == gap.Reason }) {
				c.addViolation(audit.Durable, "%s gives the reason %s, which the edge did not send: %s", sent, gap.Reason, h)
			}
		}
		lowerTime(&h.storedAt, sent.end)
	}
}

// mayHaveOtherMap reports whether an edge's epoch was measured with a map that the answer may not use. A recount proves two maps.
func (c *checker) mayHaveOtherMap(h *summaryHistory) bool {
	expected := c.listCustomerMaps(h.id.epoch)
	return slices.ContainsFunc(h.customerMaps, func(m string) bool { return len(expected) > 1 || m != expected[0] }) ||
		slices.ContainsFunc(h.events, func(event edgeEvent) bool { return event.RecountedMap != "" })
}

// checkMismatch requires proof that an edge or its shard had another customer map than the answer.
func (c *checker) checkMismatch(sent exchange, h *summaryHistory) {
	expected := c.listCustomerMaps(h.id.epoch)
	isShardLate := c.shardCount > 1 && len(h.customerMaps) == 0 && slices.ContainsFunc(c.record.mapChanges, func(change catalogChange) bool {
		return h.id.epoch >= change.firstEpoch && h.id.epoch <= traffic.EpochAt(change.copiedAt)+1
	})
	if !sent.needsCustomerMap() || !c.mayHaveOtherMap(h) && !isShardLate {
		c.addViolation(audit.Durable, "%s discards a summary for its customer map, and the cluster's is one of %v: %s", sent, expected, h)
	} else if !c.mayHaveClusterMap(h) {
		c.counts["mismatches proved by the edge's map"]++
	}
}
