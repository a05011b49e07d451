package report

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/stats/baseline"
	"github.com/rivermark/sketchmon/internal/stats/interval"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/traffic"
)

const (
	// unusualFactor is how far a rate must be beyond its usual range. One epoch varies more than the windows of that range.
	unusualFactor = 2
	// largeChangeFactor replaces it for a difference of largeChangeShare of the traffic, since a large region has little room to double.
	largeChangeFactor, largeChangeShare = 1.5, 0.1
	// minUnusualShare is the least difference from the usual range, as a share of the fleet's traffic.
	// At most maxCandidateCount keys have that share now, and as many had it before.
	minUnusualShare   = 0.002
	maxCandidateCount = int(1 / minUnusualShare)
	// maxBaselineSetCount limits the baselines that an UnusualFinder retains.
	maxBaselineSetCount = 32
	// provisionalEpochCount is how long baselines without baseline.Reading.IsComplete are reused.
	provisionalEpochCount = 6
)

// Unusual lists the regions or the customers whose rate in an epoch is outside their usual range.
type Unusual struct {
	Epoch     traffic.Epoch     `json:"epoch"`
	Direction traffic.Direction `json:"direction"`
	Measure   traffic.Measure   `json:"measure"`
	// HasHistory is set if a usual range is known. Results is empty otherwise.
	HasHistory bool `json:"has_history"`
	// Partial is set if the epoch lacks an edge, or the usual ranges lack a shard. A change can then be absent from Results.
	Partial bool `json:"partial"`
	// Results descend by their distance from the usual range.
	Results []UnusualKey `json:"results"`
}

// UnusualKey has packets or bytes per second, each rounded to an integer.
type UnusualKey struct {
	Key string `json:"key"`
	Bounded
	UsualLow  float64 `json:"usual_low"`
	UsualHigh float64 `json:"usual_high"`
}

// computeDistance returns how far the estimate is from the usual range.
func (k UnusualKey) computeDistance() float64 {
	return max(k.Estimate-k.UsualHigh, k.UsualLow-k.Estimate)
}

// UnusualRequest selects the regions, or with IsByCustomer the customers, of the whole fleet.
type UnusualRequest struct {
	// Layer is that of the context.
	Layer        traffic.Layer
	Epoch        traffic.Epoch
	Direction    traffic.Direction
	Measure      traffic.Measure
	IsByCustomer bool
}

// buildQuery returns the query of keys without a time. With no keys, it ranks the candidates.
func (r UnusualRequest) buildQuery(keys []string) query.Request {
	request := query.Request{Direction: r.Direction, Measure: r.Measure, Keys: keys, OmitMissing: true, IsPushedOnly: true}
	if len(keys) == 0 {
		request.Limit = maxCandidateCount
	}
	if r.IsByCustomer {
		request.Dimension = traffic.Customer
	} else {
		// Without the filter, history reads the tables of all regions.
		request.Grouping = traffic.RegionAttribute
		request.SetRegions(strings.Join(keys, ","))
	}
	return request
}

// UnusualFinder reads each key's baseline once for all callers. The zero value is ready, and safe for concurrent use.
type UnusualFinder struct {
	mutex sync.Mutex
	// sets is indexed by the request of the first epoch of a baseline.FindSlot.
	sets map[UnusualRequest]*baselineSet
}

// baselineSet has the baselines of one slot.
type baselineSet struct {
	mutex sync.Mutex
	// baselines has the keys that had minUnusualShare before the slot, and each that has had it since. It is nil until the first read.
	baselines map[string]baseline.Baseline
	// readEpoch is the epoch of that read.
	readEpoch                 traffic.Epoch
	isProvisional, lacksShard bool
}

func (f *UnusualFinder) findSet(request UnusualRequest) *baselineSet {
	request.Epoch = traffic.EpochAt(baseline.FindSlot(request.Epoch))
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.sets[request] == nil {
		if f.sets == nil || len(f.sets) == maxBaselineSetCount {
			f.sets = map[UnusualRequest]*baselineSet{}
		}
		f.sets[request] = &baselineSet{}
	}
	return f.sets[request]
}

// listLargeKeys returns the keys of answer that have minUnusualShare of its total.
func listLargeKeys(answer *query.Answer) (keys []string) {
	for _, result := range answer.Results {
		if result.Estimate > 0 && result.Estimate >= minUnusualShare*answer.Total {
			keys = append(keys, result.Key)
		}
	}
	return keys
}

// readBaselines returns the baselines of keys, and of the keys that were large before the slot.
func (s *baselineSet) readBaselines(ctx context.Context, backend api.Backend, request UnusualRequest, keys []string) (_ map[string]baseline.Baseline, lacksShard bool, _ error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	isNew := s.baselines == nil || s.isProvisional && (request.Epoch < s.readEpoch || request.Epoch >= s.readEpoch+provisionalEpochCount)
	// Callers keep reading an earlier result, so it is never modified.
	baselines := map[string]baseline.Baseline{}
	if isNew {
		earlier := request.buildQuery(nil)
		earlier.Start, earlier.End = baseline.FindSlot(request.Epoch).Add(-baseline.SlotDuration), request.Epoch.Start().Truncate(time.Minute)
		answer, err := backend.Query(ctx, earlier)
		if err == nil {
			keys = append(listLargeKeys(answer), keys...)
		} else if !errors.Is(err, query.ErrNotFound) {
			return nil, false, err
		}
	} else {
		maps.Copy(baselines, s.baselines)
	}
	keys = slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(keys))), func(key string) bool { _, exists := baselines[key]; return exists })
	reading := baseline.Reading{IsComplete: !isNew}
	if len(keys) > 0 {
		var err error
		if reading, err = baseline.Read(ctx, backend, request.buildQuery(keys), request.Epoch, 0); err != nil {
			return nil, false, err
		}
	}
	for index, key := range keys {
		baselines[key] = reading.Baselines[index]
	}
	if isNew {
		s.readEpoch, s.isProvisional, s.lacksShard = request.Epoch, false, false
	}
	s.baselines, s.isProvisional, s.lacksShard = baselines, s.isProvisional || !reading.IsComplete, s.lacksShard || reading.LacksShard
	return baselines, s.lacksShard, nil
}

// countRegions returns the exact total of every region. Result.Uncounted is infinite for a partial one.
func countRegions(ctx context.Context, backend api.Backend, request UnusualRequest) (*query.Answer, error) {
	loads, err := backend.RegionLoads(ctx, request.Direction, request.Epoch, request.Epoch)
	if err == nil && len(loads) == 0 {
		err = fmt.Errorf("%w: epoch %d has not ended, has expired or has no edge", query.ErrNotFound, request.Epoch)
	}
	answer := &query.Answer{}
	for _, load := range loads {
		count := float64(load.Packets)
		if request.Measure == traffic.Bytes {
			count = float64(load.Bytes)
		}
		result := query.Result{Key: load.Region, Estimate: count, Lower: count, Upper: count}
		if load.IsPartial() {
			answer.Partial, result.Uncounted = true, math.Inf(1)
		}
		answer.Results, answer.Total = append(answer.Results, result), answer.Total+count
	}
	return answer, err
}

// countCustomers counts keys, or without any ranks the candidates. Result.Uncounted is twice the traffic that the epoch is estimated to lack.
func countCustomers(ctx context.Context, backend api.Backend, request UnusualRequest, keys []string) (*query.Answer, error) {
	count := request.buildQuery(keys)
	count.Epoch, count.IncludesRows = &request.Epoch, len(keys) > 0
	shared, err := backend.Query(ctx, count)
	// A customer that the map has dropped has no rate to compare, and would make the answer partial.
	if err == nil && len(keys) > 0 && len(shared.Coverage.UnmappedCustomers) > 0 {
		var mapped []string
		for index, result := range shared.Results {
			if !result.IsUnknown {
				mapped = append(mapped, keys[index])
			}
		}
		if len(mapped) < len(keys) {
			return countCustomers(ctx, backend, request, mapped)
		}
	}
	if err != nil {
		return nil, err
	}
	answer := *shared
	answer.Results = slices.Clone(answer.Results)
	for index := range answer.Results {
		answer.Results[index].Uncounted = boundUncounted(shared, index)
	}
	return &answer, nil
}

// FindUnusual lists a key only if its bounds, and for a fall also the missing edges, leave it unusualFactor times beyond its usual range.
func (f *UnusualFinder) FindUnusual(ctx context.Context, backend api.Backend, request UnusualRequest) (*Unusual, error) {
	var current *query.Answer
	var err error
	if request.IsByCustomer {
		current, err = countCustomers(ctx, backend, request, nil)
	} else {
		current, err = countRegions(ctx, backend, request)
	}
	if err != nil {
		return nil, err
	}
	baselines, lacksShard, err := f.findSet(request).readBaselines(ctx, backend, request, listLargeKeys(current))
	if err == nil && request.IsByCustomer && len(baselines) > 0 {
		current, err = countCustomers(ctx, backend, request, slices.Sorted(maps.Keys(baselines)))
	}
	if err != nil {
		return nil, err
	}
	unusual := &Unusual{Epoch: request.Epoch, Direction: request.Direction, Measure: request.Measure, Partial: current.Partial || lacksShard, Results: []UnusualKey{}}
	seconds := traffic.EpochDuration.Seconds()
	for _, result := range current.Results {
		usual := baselines[result.Key]
		if !usual.IsKnown {
			continue
		}
		unusual.HasHistory = true
		bounds := interval.Interval{Lower: result.Lower / seconds, Upper: result.Upper / seconds}
		key := UnusualKey{Key: result.Key, Bounded: roundBounded(result.Estimate/seconds, bounds), UsualLow: math.Round(usual.Low), UsualHigh: math.Round(usual.High)}
		factor := float64(unusualFactor)
		if key.computeDistance() >= largeChangeShare*current.Total/seconds {
			factor = largeChangeFactor
		}
		hasRisen := bounds.Lower > factor*usual.High && !lacksShard
		hasFallen := factor*(bounds.Upper+result.Uncounted/seconds) < usual.Low
		if (hasRisen || hasFallen) && key.computeDistance() >= minUnusualShare*current.Total/seconds {
			unusual.Results = append(unusual.Results, key)
		}
	}
	slices.SortFunc(unusual.Results, func(a, b UnusualKey) int {
		return cmp.Or(cmp.Compare(b.computeDistance(), a.computeDistance()), cmp.Compare(a.Key, b.Key))
	})
	return unusual, nil
}
