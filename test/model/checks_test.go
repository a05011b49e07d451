package model

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/errortype"
	"github.com/rivermark/sketchmon/internal/stats/pull"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// maxShareError allows for the variation of a missing edge's load.
const maxShareError = 0.1

// checkAnswer checks the coverage and the counts of an answer. Without keys, it must list every key.
func (m *model) checkAnswer(s selection, keys []string, answer *query.Answer) error {
	s.isPulled, s.isFromRows = answer.IsPulled, answer.Source == query.SourceRows
	coverage := &answer.Coverage
	hasCause := len(coverage.Missing) > 0 || coverage.IsRosterUnconfirmed || len(coverage.UnmappedCustomers) > 0 || answer.Uncovered.HasExpired()
	if hasCause = hasCause || len(coverage.Degraded) > 0; answer.Partial != hasCause {
		return fmt.Errorf("partial is %t, and the answer names a cause: %t", answer.Partial, hasCause)
	}
	first, last := traffic.EpochAt(answer.Start), traffic.EpochAt(answer.End)-1
	for _, gap := range coverage.Degraded {
		isStale := slices.ContainsFunc(m.listEdgeEpochs(s, first, last, true), func(e edgeEpoch) bool { return e.host.Name == gap.Edge && hasStaleMap(e) })
		if !m.isCausedByClone(gap, first, last) && (gap.Reason != traffic.ReasonConfigurationMismatch || !isStale) {
			return fmt.Errorf("%s is degraded with the reason %s", gap.Edge, gap.Reason)
		}
	}
	if coverage.IsRosterUnconfirmed && !m.mayBeUnconfirmed(s, first, last) {
		return errors.New("the roster is unconfirmed without a cause")
	}
	if coverage.IsRosterUnconfirmed {
		s.customerMaps = m.findNamedMaps(coverage.CustomerMaps)
	}
	draws, err := m.checkCoverage(s, first, last, coverage)
	if err != nil {
		return err
	}
	counts := map[string]query.Result{"": {Estimate: answer.Total, Lower: answer.Total, Upper: answer.Total}}
	if len(keys) == 0 {
		for _, key := range m.listKeys(s.dimension) {
			counts[key] = query.Result{}
		}
	} else if len(answer.Results) != len(keys) {
		return fmt.Errorf("%d results for %d keys", len(answer.Results), len(keys))
	}
	for _, result := range answer.Results {
		counts[result.Key] = result
	}
	for key, result := range counts {
		if err := m.checkCount(s, draws, key, result); err != nil {
			return err
		}
	}
	if s.dimension == traffic.Customer && !coverage.IsRosterUnconfirmed {
		if err := m.checkDroppedCustomers(keys, first, last, coverage); err != nil {
			return err
		}
	}
	return m.checkShares(s, first, last, answer)
}

// checkCoverage checks that every edge is covered or named as missing, and returns what the answer may have counted.
func (m *model) checkCoverage(s selection, first, last traffic.Epoch, coverage *query.Coverage) (draws []draw, _ error) {
	missingCounts := map[string]int{}
	missingCount := 0
	isLimited := false
	for _, gap := range coverage.Missing {
		missingCounts[getHostName(gap)] += max(gap.EpochCount, 1)
		missingCount += max(gap.EpochCount, 1)
		isLimited = isLimited || gap.Reason == pull.ReasonLimited
	}
	if actual := coverage.ExpectedEdgeEpochCount - coverage.CoveredEdgeEpochCount; actual != missingCount {
		return nil, fmt.Errorf("%d edge-epochs are not covered, and the gaps name %d", actual, missingCount)
	}
	if actual := coverage.ExpectedCount - coverage.CoveredCount; actual != len(coverage.Missing) && !coverage.IsRosterUnconfirmed {
		return nil, fmt.Errorf("%d edges are not covered, and %d are missing", actual, len(coverage.Missing))
	}
	edgeEpochs := m.listEdgeEpochs(s, first, last, coverage.IsRosterUnconfirmed)
	if coverage.IsRosterUnconfirmed {
		candidates := filter(edgeEpochs, func(e edgeEpoch) bool {
			return e.isCountable && (slices.Contains(coverage.Covered, e.host.Name) || first < last && missingCounts[e.host.Name] > 0)
		})
		return newSingleDraw(candidates, coverage.CoveredEdgeEpochCount)
	}
	// An answer cannot name the hosts that have joined a shard that it names as unreachable.
	for index, e := range edgeEpochs {
		if !m.isHealthy && e.host.Config.Join != nil && m.isShardMissing(m.initialShards[e.host.assignments[0].region], coverage) {
			edgeEpochs[index].isRequired = false
		}
	}
	byName := map[string][]edgeEpoch{}
	for _, name := range coverage.Covered {
		byName[name] = nil
	}
	for name := range missingCounts {
		byName[name] = nil
	}
	for _, e := range edgeEpochs {
		if _, isNamed := byName[e.host.Name]; isNamed {
			byName[e.host.Name] = append(byName[e.host.Name], e)
		} else if e.isRequired {
			return nil, fmt.Errorf("%s is neither covered nor missing in epoch %d", e.host.Name, e.epoch)
		}
	}
	var minCount, maxCount int
	for name, own := range byName {
		candidates := filter(own, isCountable)
		required := filter(own, isRequired)
		minMissingCount := len(required) - len(filter(required, isCountable))
		maxMissingCount := len(own)
		if !isLimited {
			maxMissingCount -= len(filter(own, isDue))
		}
		if actual := missingCounts[name]; len(own) == 0 || actual < minMissingCount || actual > maxMissingCount {
			return nil, fmt.Errorf("%s is missing in %d of its %d epochs, expected %d to %d", name, actual, len(own), minMissingCount, maxMissingCount)
		}
		d := draw{candidates, max(len(required)-missingCounts[name], 0), min(len(own)-missingCounts[name], len(candidates))}
		draws = append(draws, d)
		minCount += d.minCount
		maxCount += d.maxCount
	}
	if actual := coverage.CoveredEdgeEpochCount; actual < minCount || actual > maxCount {
		return nil, fmt.Errorf("%d edge-epochs are covered, expected %d to %d", actual, minCount, maxCount)
	}
	return draws, nil
}

func (m *model) isShardMissing(shard int, coverage *query.Coverage) bool {
	return slices.ContainsFunc(coverage.Missing, func(gap query.Gap) bool {
		isOfShard := func(h *host) bool {
			return h.Name == getHostName(gap) && slices.ContainsFunc(h.assignments, func(a assignment) bool {
				return m.initialShards[a.region] == shard || len(m.moves[a.region]) > 0
			})
		}
		return (&query.Coverage{Missing: []query.Gap{gap}, IsShardLoadUnknown: coverage.IsShardLoadUnknown}).LacksShard() && slices.ContainsFunc(m.hosts, isOfShard)
	})
}

func getHostName(gap query.Gap) string {
	name, _, _ := strings.Cut(gap.Edge, " (refused ")
	return name
}

func newSingleDraw(candidates []edgeEpoch, coveredCount int) ([]draw, error) {
	if coveredCount > len(candidates) {
		return nil, fmt.Errorf("%d edge-epochs are covered, and only %d were counted", coveredCount, len(candidates))
	}
	return []draw{{candidates, coveredCount, coveredCount}}, nil
}

// checkCount also requires bounds without width, since nothing was sampled or rounded. Only a clone's traffic
// raises the upper one, and for a customer whose addresses have changed, that which was counted under an earlier map.
func (m *model) checkCount(s selection, draws []draw, key string, result query.Result) error {
	trueLower, upper := m.boundKey(s, draws, key)
	lower, _ := boundSum(draws, func(e edgeEpoch) float64 {
		if m.isReassigned(e, key) {
			return 0
		}
		return m.countKey(s, e, key)
	})
	_, reassigned := boundSum(draws, func(e edgeEpoch) float64 {
		if m.isReassigned(e, key) {
			return 2 * m.countKey(s, e, "")
		}
		return 0
	})
	isListed := result != query.Result{}
	if result.Estimate < lower || result.Estimate > upper || result.Lower != result.Estimate || isListed && result.Upper < trueLower ||
		result.Upper < result.Estimate || result.Upper > result.Estimate+reassigned+m.boundClonedTraffic(s, draws) {
		return fmt.Errorf("key %q has %.0f in [%.0f, %.0f], expected an exact count from %.0f to %.0f", key, result.Estimate, result.Lower, result.Upper, lower, upper)
	}
	return nil
}

func (m *model) checkDroppedCustomers(keys []string, first, last traffic.Epoch, coverage *query.Coverage) error {
	for _, name := range customerNames {
		isDropped := false
		for epoch := first; epoch <= last; epoch++ {
			isDropped = isDropped || m.isDropped(name, epoch)
		}
		if isNamed := slices.Contains(coverage.UnmappedCustomers, name); isNamed != isDropped && (isNamed || slices.Contains(keys, name)) {
			return fmt.Errorf("customer %s is unmapped: %t, expected %t", name, isNamed, isDropped)
		}
	}
	return nil
}

func (m *model) checkShares(s selection, first, last traffic.Epoch, answer *query.Answer) error {
	coverage := &answer.Coverage
	if coverage.IsRosterUnconfirmed || coverage.ExpectedEdgeEpochCount == 0 {
		return nil
	}
	expected := float64(coverage.CoveredEdgeEpochCount) / float64(coverage.ExpectedEdgeEpochCount)
	if math.Abs(coverage.EdgeEpochShare-expected) > 1e-9 || coverage.EstimatedTrafficShare < 0 || coverage.EstimatedTrafficShare > 1 {
		return fmt.Errorf("the shares are %g of edge-epochs and %g of traffic, expected %g of edge-epochs", coverage.EdgeEpochShare, coverage.EstimatedTrafficShare, expected)
	}
	// A host can join and report while the reads run, before the model knows it.
	isExpected := func(e edgeEpoch) bool { return e.isRequired || hasID(coverage.CoveredIDs, e.host.id) }
	if total := m.sumKey(s, filter(m.listEdgeEpochs(s, first, last, false), isExpected), ""); total > 0 && m.isGapPredictable(s, first, last, coverage) {
		minOmitted, maxOmitted := m.boundOmittedTraffic(s, m.listEdgeEpochs(s, first, last, false), answer)
		var minUnreported, maxUnreported float64
		for _, gap := range coverage.Degraded {
			// The refused summaries of a clone are uncounted traffic. Their packets have the edge's mean length.
			s.edge = getHostName(gap)
			own, packets := m.listEdgeEpochs(s, first, last, false), s
			if packets.measure = traffic.Packets; gap.LostPackets > 0 {
				total += float64(gap.LostPackets) * m.sumKey(s, own, "") / m.sumKey(packets, own, "")
			}
			// A clone without counts is taken to be as busy as the edge. The gap does not state which epochs had one.
			if epochCount, exists := gap.CountReasons()[traffic.ReasonIdentityConflict]; exists {
				unreported := draw{filter(own, isCountable), max(epochCount, 1), max(epochCount, 1)}
				if gap.LostPackets > 0 {
					unreported.minCount, unreported.maxCount = 0, unreported.maxCount-1
				}
				lower, upper := m.boundKey(s, []draw{unreported}, "")
				minUnreported, maxUnreported = minUnreported+lower, maxUnreported+upper
			}
		}
		lowest, highest := (answer.Total-maxOmitted)/(total+maxUnreported), (answer.Total-minOmitted)/(total+minUnreported)
		if share := coverage.EstimatedTrafficShare; share < lowest-maxShareError || share > highest+maxShareError {
			return fmt.Errorf("the estimated traffic share is %.3f, expected about %.3f to %.3f", share, lowest, highest)
		}
	}
	return nil
}

// boundOmittedTraffic returns the least and the most traffic that late maps take from the share of answer: that of the customers
// who have lost addresses. The two differ only for an edge that lacks some epochs, and where a shard has only a sum.
// Both are 0 if the answer names no such edge, and has no result for a customer whose flows have changed.
func (m *model) boundOmittedTraffic(s selection, edgeEpochs []edgeEpoch, answer *query.Answer) (least, most float64) {
	isAffected := slices.ContainsFunc(answer.Coverage.Degraded, func(gap query.Gap) bool {
		_, exists := gap.CountReasons()[traffic.ReasonConfigurationMismatch]
		return exists
	})
	for _, e := range filter(edgeEpochs, hasStaleMap) {
		isCovered, total := e.isRequired && hasID(answer.Coverage.CoveredIDs, e.host.id), m.countKey(s, e, "")
		e.flows = filter(e.flows, func(f flow) bool {
			names := []string{f.formatKey(s.dimension, e.staleMap), f.formatKey(s.dimension, m.findCustomerMap(e.epoch))}
			isAffected = isAffected || isCovered && names[0] != names[1] && slices.ContainsFunc(answer.Results, func(r query.Result) bool { return slices.Contains(names, r.Key) })
			return m.hasLostAddresses(e, names[0])
		})
		omitted := m.countKey(s, e, "")
		if isCovered {
			least += omitted
		}
		if e.mayBeSummed {
			omitted = total
		}
		most += omitted
	}
	if !isAffected {
		return 0, 0
	}
	return least, most
}

// isGapPredictable reports whether every missing edge has traffic throughout, and had delivered such an epoch shortly before.
func (m *model) isGapPredictable(s selection, first, last traffic.Epoch, coverage *query.Coverage) bool {
	const lookbackEpochCount = 3
	s.isPulled, s.isFromRows = false, false
	return !m.hasCorrectedEnd(last) && !coverage.IsRosterUnconfirmed && !slices.ContainsFunc(coverage.Missing, func(gap query.Gap) bool {
		if gap.Reason == pull.ReasonLimited && coverage.IsShardLoadUnknown {
			return true // The shard has refused the pull, and so states no load.
		}
		s.edge = getHostName(gap)
		own := m.listEdgeEpochs(s, first-lookbackEpochCount, last, false)
		return !slices.ContainsFunc(own, func(e edgeEpoch) bool { return e.epoch < first && e.isDue && e.flows != nil }) ||
			slices.ContainsFunc(own, func(e edgeEpoch) bool { return e.flows == nil || e.host != own[0].host }) || m.mayForgetLoad(s, own)
	})
}

// mayForgetLoad reports whether a move or a restart of its shard within own, which are the epochs of one host, came after retention had deleted all its summaries.
func (m *model) mayForgetLoad(s selection, own []edgeEpoch) bool {
	return slices.ContainsFunc(own, func(e edgeEpoch) bool {
		region := e.host.findAssignment(e.epoch).region
		isMoved := slices.ContainsFunc(m.moves[region], func(moved ownership) bool { return moved.firstEpoch == e.epoch })
		return (isMoved || slices.Contains(m.faults[m.findRegionShard(region, e.epoch)].restartEpochs, e.epoch)) &&
			!slices.ContainsFunc(m.listEdgeEpochs(s, e.epoch-retentionEpochCount, e.epoch-1, false), func(earlier edgeEpoch) bool {
				return earlier.isCountable && earlier.epoch <= e.host.deliveredEpoch
			})
	})
}

// checkTime checks that each requested epoch is counted, or named as uncovered for a true reason.
// isMarked is whether the answer states that its roster is unconfirmed.
func (m *model) checkTime(s selection, first, last traffic.Epoch, counted, uncovered query.Periods, isMarked bool) error {
	// A coordinator that has just started has no other clock to go by, and the members of a copy do not poll each other.
	var lagEpochCount, leadEpochCount traffic.Epoch
	mayBeFromCopy := m.hasCopy() && (isMarked || len(counted) == 0) // A series without a point has no mark.
	if !m.isHealthy && (m.now.Sub(m.clocksCorrectedAt) < recoveryTime || mayBeFromCopy) {
		lagEpochCount, leadEpochCount = countEpochs(-m.minClockOffset), countEpochs(m.maxClockOffset)
	}
	for epoch := first; epoch <= last; epoch++ {
		hasEpoch := func(period query.Period) bool {
			return epoch.Start().Before(period.End) && period.Start.Before(epoch.End())
		}
		index := slices.IndexFunc(uncovered, hasEpoch)
		isValid := slices.ContainsFunc(counted, hasEpoch)
		if !isValid && index >= 0 {
			switch uncovered[index].Reason {
			case query.PeriodNotEnrolled:
				isValid = m.isUnconfirmed && isMarked || !slices.ContainsFunc(m.listEdgeEpochs(s, epoch, epoch, false), isRequired)
			case query.PeriodExpired:
				isValid = s.hasExpired(epoch - leadEpochCount)
			case query.PeriodNotEnded:
				isValid = epoch > m.findLastEpoch()-lagEpochCount || s.isFromRows && epoch > findLastRowEpoch(m.now.Add(-time.Duration(lagEpochCount)*traffic.EpochDuration))
			}
		}
		if !isValid {
			return fmt.Errorf("epoch %d is neither counted nor uncovered for a true reason", epoch)
		}
	}
	return nil
}

// findLastEpoch returns the newest epoch that is past the deadline for its summaries.
func (m *model) findLastEpoch() traffic.Epoch {
	return traffic.EpochAt(m.now.Add(-3*time.Second-time.Millisecond)) - 1
}

// findLastRowEpoch returns the end of the newest minute that has ended 20 s before now, from when its sample rows must be read.
func findLastRowEpoch(now time.Time) traffic.Epoch {
	epoch := traffic.EpochAt(now.Add(-20 * time.Second))
	return epoch - epoch%minuteEpochCount - 1
}

func hasStatus(err error, status int) bool {
	problem, isProblem := errors.AsType[*errortype.Problem](err)
	return isProblem && problem.Status == status
}

// checkRefusalOfShard checks a refusal by a coordinator of shard. While another shard is down or cut off,
// a shard that is up must still answer a read that has counts of its own edges.
func (m *model) checkRefusalOfShard(shard int, r *read, err error) error {
	// Reads that wait for the other shard can fill the coordinator's queue.
	if m.isHealthy || !m.isUp(shard, recoveryTime) || hasStatus(err, http.StatusTooManyRequests) {
		return m.checkRefusal(r, err)
	}
	local := *m
	local.isHealthy = true
	local.hosts = slices.DeleteFunc(slices.Clone(m.hosts), func(h *host) bool {
		// A step or a part of a range is refused if it has only the other shard's edges, so the host must span them all.
		// The shard may not know a later assignment, and a region that has moved needs both shards.
		return h.firstEpoch > m.hosts[0].firstEpoch || h.lastEpoch != never || h.isRemoved || h.deliveredEpoch <= h.assignments[len(h.assignments)-1].firstEpoch ||
			slices.ContainsFunc(h.assignments, func(a assignment) bool {
				return m.initialShards[a.region] != shard || len(m.moves[a.region]) > 0 || m.undecidedMove.mayApply(a.region, r.last)
			})
	})
	return local.checkRefusalOfCounts(r, err, isDue)
}

// checkRefusal accepts err if the cluster is not healthy, or if the read has nothing to count.
func (m *model) checkRefusal(r *read, err error) error {
	return m.checkRefusalOfCounts(r, err, isRequired)
}

// checkRefusalOfCounts is checkRefusal for the edge-epochs that isCounted accepts.
func (m *model) checkRefusalOfCounts(r *read, err error, isCounted func(edgeEpoch) bool) error {
	if hasStatus(err, http.StatusInternalServerError) {
		return fmt.Errorf("no fault excuses an internal error: %w", err)
	}
	if !m.isHealthy || errors.Is(err, query.ErrPullLimited) {
		return nil
	}
	hasCounts := func(first, last traffic.Epoch) bool {
		if r.isFromRows {
			last = min(last, findLastRowEpoch(m.now))
		}
		return slices.ContainsFunc(m.listEdgeEpochs(r.selection, first, min(last, m.findLastEpoch()), false), func(e edgeEpoch) bool {
			return isCounted(e) && e.host.id != 0 && !r.hasExpired(e.epoch)
		})
	}
	isAnswerable := hasCounts(r.first, r.last)
	switch r.kind.name {
	case "changes":
		isAnswerable = isAnswerable && r.last <= m.findLastEpoch() && hasCounts(2*r.first-r.last-1, r.first-1)
	case "export":
		isAnswerable = isAnswerable && !splitsStoredMinute(r.first) && !splitsStoredMinute(r.last+1)
	case "percentile":
		isAnswerable = hasCounts(r.first, (min(r.last, m.findLastEpoch())+1)/percentileStep*percentileStep-1)
	}
	if !isAnswerable {
		return nil
	}
	return fmt.Errorf("the coordinator refuses, although it has counts: %w", err)
}

// checkUnnamedCoverage checks a count that states only how many edge-epochs it covers.
func (m *model) checkUnnamedCoverage(s selection, first, last traffic.Epoch, isPartial bool, expectedCount, coveredCount int) ([]draw, error) {
	edgeEpochs := m.listEdgeEpochs(s, first, last, false)
	if dueCount := len(filter(edgeEpochs, isDue)); !s.isPulled && !m.mayBeUnconfirmed(s, first, last) {
		if coveredCount < dueCount || isPartial && dueCount == len(edgeEpochs) && !slices.ContainsFunc(edgeEpochs, hasStaleMap) {
			return nil, fmt.Errorf("partial is %t with %d edge-epochs covered, and %d of %d are due", isPartial, coveredCount, dueCount, len(edgeEpochs))
		}
	}
	if isPartial {
		return newSingleDraw(filter(m.listEdgeEpochs(s, first, last, m.mayBeUnconfirmed(s, first, last)), isCountable), coveredCount)
	}
	required := filter(edgeEpochs, isRequired)
	for _, e := range required {
		if !e.isCountable {
			return nil, fmt.Errorf("complete without %s in epoch %d", e.host.Name, e.epoch)
		}
	}
	optional := filter(edgeEpochs, func(e edgeEpoch) bool { return e.isCountable && !e.isRequired })
	if coveredCount != expectedCount || coveredCount < len(required) {
		return nil, fmt.Errorf("complete with %d of %d edge-epochs, expected at least %d", coveredCount, expectedCount, len(required))
	}
	draws, err := newSingleDraw(optional, coveredCount-len(required))
	return append(draws, draw{required, len(required), len(required)}), err
}

func (m *model) checkPoint(s selection, keys []string, point api.Point) error {
	draws, err := m.checkUnnamedCoverage(s, traffic.EpochAt(point.Start), traffic.EpochAt(point.End)-1, point.Partial, point.ExpectedCount, point.CoveredCount)
	if err != nil {
		return err
	}
	results := append([]query.Result{
		{Estimate: point.Total, Lower: point.Total, Upper: point.Total},
		{Key: cmp.Or(keys...), Estimate: point.Estimate, Lower: point.Lower, Upper: point.Upper},
	}, point.Results...)
	for _, result := range results {
		if err := m.checkCount(s, draws, result.Key, result); err != nil {
			return err
		}
	}
	return nil
}
