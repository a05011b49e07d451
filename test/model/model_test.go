package model

import (
	"cmp"
	"slices"
	"time"

	"github.com/rivermark/sketchmon/internal/stats/coverage"
	"github.com/rivermark/sketchmon/internal/testcluster"
	"github.com/rivermark/sketchmon/internal/traffic"
)

const (
	retentionEpochCount = traffic.Epoch(retention / traffic.EpochDuration)
	// tableSlackEpochCount is how long history retains an epoch's own tables after its summaries.
	tableSlackEpochCount = 30
)

// model is what the guarantees say about a run. It uses no code of the coordinator.
type model struct {
	hosts []*host
	// customerMaps ascend by first epoch. The first is empty.
	customerMaps []*customerMap
	// moves ascend by first epoch.
	moves map[string][]ownership
	// initialShards has the shard of each region whose addresses its join tokens have, and moveTargets that of each attempted move.
	initialShards map[string]int
	moveTargets   map[string][]int
	// undecidedMove is set while the outcome of a move is unknown.
	undecidedMove *regionMove
	// blindSpans has an element for each restore.
	blindSpans []blindSpan
	// hasRelays is set if the hosts of relayedRegions may send bundles.
	hasRelays bool
	// faults is indexed by shard.
	faults []shardFaults
	// hasRestoredFirstShard is set from the first restore of shard 0, which alone can lose a map.
	hasRestoredFirstShard bool
	// isUnconfirmed is set from a restore of shard 0 until confirmedAt.
	isUnconfirmed bool
	confirmedAt   time.Time
	// clocksCorrectedAt is the last time at which a coordinator had a wrong clock.
	clocksCorrectedAt time.Time
	// minClockOffset and maxClockOffset bound the clock offsets that a coordinator may still go by.
	minClockOffset, maxClockOffset time.Duration
	// isHealthy is the result of areHealthy for all shards, or while a read is checked, for those that it needs.
	isHealthy bool
	// now is the time at which the reads under check began.
	now time.Time
}

// selection is what a read asks for, apart from time and keys.
type selection struct {
	region, edge string
	direction    traffic.Direction
	dimension    traffic.Dimension
	measure      traffic.Measure
	isPulled     bool
	// isFromRows is set if the read asks for sample rows, or its answer names them as its source.
	isFromRows bool
	// lifetime is how long the cluster must keep what the read needs.
	lifetime time.Duration
	// customerMaps are those under which an answer counts. Nil selects the true ones.
	customerMaps []*customerMap
}

func (s selection) hasExpired(epoch traffic.Epoch) bool {
	return time.Since(epoch.Start()) > s.lifetime
}

// edgeEpoch is one host in one epoch.
type edgeEpoch struct {
	host  *host
	epoch traffic.Epoch
	// flows is the true traffic.
	flows []flow
	// isRequired: a complete answer must count it. Any other may be expected, or not.
	isRequired bool
	// isCountable: an answer may count it.
	isCountable bool
	// isDue: an answer must count it.
	isDue bool
	// staleMap is the earlier map with which the edge has counted customers, or nil.
	// It is also set if history may have summed the epoch with such epochs of its minute.
	staleMap *customerMap
	// mayBeSummed: the shard may have its counts by customer only in a sum with other edges: in a bundle, or in history from before it got the map.
	mayBeSummed bool
}

func (m *model) findCustomerMap(epoch traffic.Epoch) *customerMap {
	return findLastMap(m.customerMaps, epoch)
}

func findLastMap(customerMaps []*customerMap, epoch traffic.Epoch) (found *customerMap) {
	for _, candidate := range customerMaps {
		if candidate.firstEpoch <= epoch {
			found = candidate
		}
	}
	return found
}

// findNamedMaps returns the maps of names with the dates that those state, which are later for a repeated map.
func (m *model) findNamedMaps(names []coverage.CustomerMap) (named []*customerMap) {
	for _, name := range names {
		for _, customers := range m.customerMaps {
			if dated := *customers; dated.digest == name.Digest && dated.firstEpoch <= name.FirstEpoch {
				dated.firstEpoch = name.FirstEpoch
				named = append(named, &dated)
			}
		}
	}
	return named
}

// listEdgeEpochs returns the edge-epochs of s from first to last. With isStale it adds those that
// a shard with an older catalog could take to be in s.
func (m *model) listEdgeEpochs(s selection, first, last traffic.Epoch, isStale bool) (edgeEpochs []edgeEpoch) {
	for _, h := range m.hosts {
		wasInRegion := isStale && h.wasInRegion(s.region)
		for epoch := max(first, h.earliestEpoch); epoch <= last && (epoch <= h.latestEpoch || isStale); epoch++ {
			if (s.edge == "" || s.edge == h.Name) && (s.region == "" || s.region == h.findAssignment(epoch).region || wasInRegion) {
				edgeEpochs = append(edgeEpochs, m.describeEdgeEpoch(s, h, epoch, isStale))
			}
		}
	}
	return edgeEpochs
}

func (m *model) describeEdgeEpoch(s selection, h *host, epoch traffic.Epoch, isStale bool) edgeEpoch {
	e := edgeEpoch{host: h, epoch: epoch}
	e.isRequired = (h.isKnown || containsEpoch(h.blindEpochs, epoch)) && h.firstEpoch <= epoch && epoch <= h.lastEpoch
	// A removal ends no edge before a summary that its shard has accepted.
	e.isRequired = e.isRequired || h.isCovered[epoch]
	isDelivered := m.isHealthy && epoch <= h.deliveredEpoch && !s.hasExpired(epoch) && !m.mayBeOutdated(s, epoch) && !containsEpoch(h.clonedEpochs, epoch)
	if s.edge != "" && h.mayBeRefused {
		e.isRequired = false // A refused host is listed under another name.
	}
	if s.direction == traffic.Egress && !h.CountsEgress {
		if e.isCountable = h.findAssignment(epoch).isIngressOnly || isStale; !e.isCountable {
			e.flows = h.listFlows(epoch, s.direction)
		}
		e.isDue = e.isCountable && e.isRequired && isDelivered
		return e
	}
	e.flows = h.listFlows(epoch, s.direction)
	// A pull of a pushed dimension may use the summary.
	prefixCount, isMeasured := h.findCountedMap(epoch, s.isFromRows)
	if isMeasured && s.dimension == traffic.Customer && !s.isPulled && !s.isFromRows {
		index := slices.IndexFunc(m.customerMaps, func(other *customerMap) bool { return other.prefixCount == prefixCount })
		if index > 0 && (prefixCount != m.findCustomerMap(epoch).prefixCount || m.mayBeInMismatchedMinute(h, epoch)) {
			e.mayBeSummed = m.mayBeRecordedBeforeMap(h, epoch, epoch, 0) || m.mayBeInMismatchedMinute(h, epoch) || m.hasRelays && slices.ContainsFunc(relayedRegions, h.wasInRegion)
			e.staleMap = m.customerMaps[index]
		}
	}
	e.isCountable = isMeasured && (s.dimension != traffic.Customer || isStale || e.staleMap != nil || prefixCount == m.findCustomerMap(epoch).prefixCount)
	hasSamples := !h.connectedAt.IsZero() && m.now.Sub(h.connectedAt) >= recoveryTime && h.startedAt.Before(epoch.Start()) && h.lastEpoch == never
	hasSamples = hasSamples && m.now.Sub(h.reroutedAt) >= recoveryTime
	e.isDue = e.isCountable && e.isRequired && isDelivered && (!s.isPulled || hasSamples)
	// An edge sends a minute's rows an epoch after its last summary, and they are stored within another epoch.
	if minuteEnd := epoch - epoch%minuteEpochCount + minuteEpochCount; s.isFromRows {
		// The rows of a backlog follow its summaries, with the edge's one call in each epoch.
		hasSamples = hasSamples && (h.connectedAt.Before(epoch.Start()) || m.now.Sub(h.connectedAt) >= recoveryTime+traffic.EpochDuration)
		e.isDue = e.isDue && minuteEnd <= h.deliveredEpoch && h.startedAt.Before(epoch.Start()) && (hasSamples || h.hasLeft && h.deliveredEpoch == h.lastEpoch)
	}
	return e
}

// mayBeRecordedBeforeMap reports whether the shard of h may have lacked the map of an epoch from first to last until delay epochs after it.
func (m *model) mayBeRecordedBeforeMap(h *host, first, last, delay traffic.Epoch) bool {
	return slices.ContainsFunc(m.customerMaps[1:], func(customers *customerMap) bool {
		return max(first, customers.firstEpoch) <= min(last, min(customers.copiedEpoch, traffic.EpochAt(m.now))-delay)
	}) && (m.hasRestoredFirstShard || slices.Max(m.listOwnersOfHost(h)) > 0)
}

// mayBeInMismatchedMinute reports whether history may have epoch only in the sum of its minute, which has a later map
// that the shard of h got after it had deleted the summaries.
func (m *model) mayBeInMismatchedMinute(h *host, epoch traffic.Epoch) bool {
	first := epoch - epoch%minuteEpochCount
	last := first + minuteEpochCount - 1
	return traffic.EpochAt(m.now)-first >= retentionEpochCount+tableSlackEpochCount &&
		m.findCustomerMap(epoch) != m.findCustomerMap(last) && m.mayBeRecordedBeforeMap(h, epoch+1, last, retentionEpochCount)
}

// mayBeOutdated reports whether history may name a shard's edges as missing from epoch for good, since they had no customer map or
// one that a restore has lost. The gap takes the whole minute if the epoch's own tables had expired by the copy.
func (m *model) mayBeOutdated(s selection, epoch traffic.Epoch) bool {
	readsSamples := s.isPulled || s.isFromRows
	isCopiedLate := func(customers *customerMap) bool {
		first, last := epoch, epoch
		if customers.copiedEpoch-customers.firstEpoch >= tableSlackEpochCount {
			first = epoch - epoch%minuteEpochCount
			last = first + minuteEpochCount - 1
		}
		return max(first, customers.firstEpoch) <= min(last, customers.copiedEpoch) && (customers == m.customerMaps[1] || readsSamples || m.hasRestoredFirstShard)
	}
	hasUsedWrongMap := func(h *host) bool {
		prefixCount, isMeasured := h.findCountedMap(epoch, readsSamples)
		return isMeasured && prefixCount != m.findCustomerMap(epoch).prefixCount && (prefixCount == 0 || readsSamples || m.hasRestoredFirstShard)
	}
	return s.dimension == traffic.Customer && (slices.ContainsFunc(m.customerMaps[1:], isCopiedLate) || slices.ContainsFunc(m.hosts, hasUsedWrongMap))
}

// mayBeUnconfirmed reports whether an answer for s from first to last has a cause for roster_unconfirmed.
func (m *model) mayBeUnconfirmed(s selection, first, last traffic.Epoch) bool {
	mayLackHosts := slices.ContainsFunc(m.blindSpans, func(span blindSpan) bool {
		for epoch := max(first, span.first); epoch <= min(last, span.last); epoch++ {
			// A further shard can lose only joins, and no such host can have had the name of an enrolled one.
			isNameTaken := slices.ContainsFunc(m.hosts, func(h *host) bool {
				return h.Name == s.edge && h.id != 0 && !h.wasRefused && !h.isForgotten && h.firstEpoch <= epoch && epoch <= h.lastEpoch
			})
			if span.shard == 0 || !isNameTaken && (s.region == "" || slices.Contains(m.listOwnersOfRegion(s.region), span.shard)) {
				return true
			}
		}
		return false
	})
	return !m.isHealthy || mayLackHosts || slices.ContainsFunc(m.hosts, func(h *host) bool {
		mayBeJoining := m.now.Sub(h.startedAt) < recoveryTime || m.now.Sub(h.connectedAt) < recoveryTime ||
			h.lastEpoch != never && m.now.Sub(h.lastEpoch.End()) < leaveTime
		isInScope := (s.region == "" || s.region == h.assignments[0].region) && (s.edge == "" || s.edge == h.Name)
		return h.Config.Join != nil && mayBeJoining && isInScope && h.earliestEpoch <= last
	})
}

// hasCorrectedEnd reports whether an operator has removed a host from an epoch up to last. History keeps its estimate of that host's load.
func (m *model) hasCorrectedEnd(last traffic.Epoch) bool {
	return slices.ContainsFunc(m.hosts, func(h *host) bool { return h.isEndCorrected && h.lastEpoch < last })
}

// isDropped reports whether the customer was in an earlier map, and is not in that of epoch.
func (m *model) isDropped(name string, epoch traffic.Epoch) bool {
	hasName := func(customers *customerMap) bool {
		return customers.firstEpoch <= epoch && slices.Contains(customers.names[:], name)
	}
	return name != customerNames[0] && slices.ContainsFunc(m.customerMaps, hasName) && !hasName(m.findCustomerMap(epoch))
}

// listKeys returns every key that can have traffic, some of them repeatedly.
func (m *model) listKeys(dimension traffic.Dimension) (keys []string) {
	for index, f := range testcluster.StandardFlows {
		for _, customers := range m.customerMaps {
			keys = append(keys, flow{f, index}.formatKey(dimension, customers))
		}
	}
	return keys
}

// isReassigned reports whether two maps differ in the addresses of the customer key, which may be none.
func (m *model) isReassigned(e edgeEpoch, key string) bool {
	if e.staleMap == nil || key == "" {
		return false
	}
	// The padding of each map passes between none and the first customer. A key that no map names is bounded as none is.
	return key == customerNames[0] || !slices.Contains(e.staleMap.names[:], key) || slices.ContainsFunc(m.customerMaps, func(other *customerMap) bool {
		for index, name := range other.names {
			if (name == key) != (e.staleMap.names[index] == key) {
				return true
			}
		}
		return false
	})
}

// hasLostAddresses reports whether the customer key, which may be none, has lost an address in a map after e.staleMap, up to that of e's epoch.
func (m *model) hasLostAddresses(e edgeEpoch, key string) bool {
	for index := slices.Index(m.customerMaps, e.staleMap) + 1; index < len(m.customerMaps) && m.customerMaps[index].firstEpoch <= e.epoch; index++ {
		if m.customerMaps[index].takesAddressFrom(m.customerMaps[index-1], key) {
			return true
		}
	}
	return false
}

// countKey returns the true count of key, or of everything if key is empty.
func (m *model) countKey(s selection, e edgeEpoch, key string) (count float64) {
	customers := cmp.Or(findLastMap(s.customerMaps, e.epoch), m.findCustomerMap(e.epoch))
	for _, f := range e.flows {
		switch {
		case !f.hasKey(s.dimension, key, customers):
		case s.measure == traffic.Bytes:
			count += float64(f.Bytes)
		default:
			count += float64(f.Packets)
		}
	}
	return count
}

func (m *model) sumKey(s selection, edgeEpochs []edgeEpoch, key string) (sum float64) {
	for _, e := range edgeEpochs {
		sum += m.countKey(s, e, key)
	}
	return sum
}

// draw is a set of edge-epochs of which an answer states only how many it counts. Nearly
// always that is all or none of them, so that one count is possible.
type draw struct {
	candidates         []edgeEpoch
	minCount, maxCount int
}

// boundKey returns the least and the greatest count of key that draws can add up to.
func (m *model) boundKey(s selection, draws []draw, key string) (lower, upper float64) {
	return boundSum(draws, func(e edgeEpoch) float64 { return m.countKey(s, e, key) })
}

// boundSum returns the least and the greatest sum of countEdgeEpoch that draws can have.
func boundSum(draws []draw, countEdgeEpoch func(edgeEpoch) float64) (lower, upper float64) {
	for _, d := range draws {
		var counts []float64
		for _, e := range d.candidates {
			counts = append(counts, countEdgeEpoch(e))
		}
		slices.Sort(counts)
		for index, count := range counts {
			if index < d.minCount {
				lower += count
			}
			if index >= len(counts)-d.maxCount {
				upper += count
			}
		}
	}
	return lower, upper
}

func filter[T any](values []T, isSelected func(T) bool) []T {
	return slices.DeleteFunc(slices.Clone(values), func(value T) bool { return !isSelected(value) })
}

func isRequired(e edgeEpoch) bool  { return e.isRequired }
func isCountable(e edgeEpoch) bool { return e.isCountable }
func isDue(e edgeEpoch) bool       { return e.isDue }
func hasStaleMap(e edgeEpoch) bool { return e.staleMap != nil }
