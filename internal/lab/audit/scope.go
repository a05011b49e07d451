package audit

import (
	"context"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"

	"github.com/rivermark/sketchmon/internal/contract"
	"github.com/rivermark/sketchmon/internal/lab/workload"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/traffic"
)

const (
	topLimit = 100
	// drawsPerFloor random packets are expected from a key at the floor, so the check omits 0.7% of such keys.
	drawsPerFloor = 5
	minDrawCount  = 500
	maxDrawCount  = 100_000
	// foreignKeyCount keys come from the whole fleet's previous epoch. Many have no traffic in the scope.
	foreignKeyCount = 30
)

// keysPerDecade limits the keys below the floor that are checked in each scope and dimension.
var keysPerDecade = map[string]int{"fleet": 400, "region": 100, "edge": 25}

var measures = []traffic.Measure{traffic.Packets, traffic.Bytes}

// scopeCheck checks one scope in one epoch.
type scopeCheck struct {
	*Checker
	scope   query.Request
	epoch   int
	packets []*workload.Packets
	random  *rand.Rand
	tally   Tally

	// first is the answer whose coverage the true counts are summed over.
	first *query.Answer
	// floor and byteFloor are from the true counts of the covered edges. Each is 0 if the scope has no such target.
	floor, byteFloor float64
}

func (s *scopeCheck) run(ctx context.Context) error {
	coveredIndexes, err := s.queryCoverage(ctx)
	if err != nil || len(coveredIndexes) == 0 {
		return err
	}
	drawn := s.drawPackets(coveredIndexes)
	selections := make([]workload.Selection, len(s.dimensions))
	chosenKeys, topRows := make([][]traffic.Key, len(s.dimensions)), make([][]topRow, len(s.dimensions))
	for index, dimension := range s.dimensions {
		// Random packets find the large keys, and the uniform sample of keys finds the small ones.
		chosenKeys[index] = slices.Concat(s.listWatchedKeys(dimension, traffic.Packets), s.listWatchedKeys(dimension, traffic.Bytes))
		for _, sample := range drawn {
			chosenKeys[index] = append(chosenKeys[index], sample.Key(dimension))
		}
		if topRows[index], err = s.queryTopRows(ctx, dimension); err != nil {
			return err
		}
		selections[index] = workload.Selection{Dimension: dimension, SampleSize: 4 * keysPerDecade[s.first.Scope], Keys: slices.Clone(chosenKeys[index])}
		for _, row := range topRows[index] {
			selections[index].Keys = append(selections[index].Keys, row.key)
		}
	}
	for index, truth := range s.Workload.CountKeys(coveredIndexes, s.epoch, selections) {
		dimension := s.dimensions[index]
		s.tally.recordTopRows(s.first.Scope, dimension, topRows[index], truth)
		// The top rows' keys depend on the samples, so they would bias the check of count requests.
		for _, key := range chosenKeys[index] {
			truth.Sampled[key] = truth.Named[key]
		}
		if err := s.checkCounts(ctx, dimension, truth.Sampled); err != nil {
			return err
		}
	}
	return nil
}

func (s *scopeCheck) queryTopRows(ctx context.Context, dimension traffic.Dimension) (rows []topRow, err error) {
	for _, measure := range measures {
		top, err := s.query(ctx, dimension, measure, nil)
		if err != nil {
			return nil, err
		}
		parsed, err := s.parseTopRows(top)
		if err != nil {
			return nil, err
		}
		rows = append(rows, parsed...)
	}
	return rows, nil
}

func containsCount(result query.Result, trueCount uint64) bool {
	return result.Lower <= float64(trueCount) && float64(trueCount) <= result.Upper
}

// queryCoverage sets s.first, and returns the indexes of the covered edges.
func (s *scopeCheck) queryCoverage(ctx context.Context) (coveredIndexes []int, err error) {
	request := s.scope
	request.Dimension, request.Limit, request.ExpandEdges = s.dimensions[0], 1, true
	if s.first, err = s.Querier.Query(ctx, request); err != nil {
		return nil, err
	}
	for _, name := range s.first.Coverage.Covered {
		index, exists := s.edgeIndexes[name]
		if !exists {
			return nil, fmt.Errorf("covered edge %q is not in the workload, so its true counts are unknown", name)
		}
		coveredIndexes = append(coveredIndexes, index)
	}
	return coveredIndexes, nil
}

// query asks for keys, or for the top rows if there are none. If the answer covers other
// edges than s.first, it is counted as skipped and returned without results.
func (s *scopeCheck) query(ctx context.Context, dimension traffic.Dimension, measure traffic.Measure, keys []string) (*query.Answer, error) {
	request := s.scope
	request.Dimension, request.Measure, request.Keys = dimension, measure, keys
	if keys == nil {
		request.Limit = topLimit
	}
	answer, err := s.Querier.Query(ctx, request)
	switch {
	case err != nil:
		return nil, err
	case keys != nil && len(answer.Results) != len(keys):
		return nil, fmt.Errorf("an answer has %d results for %d keys", len(answer.Results), len(keys))
	case answer.Coverage.CoveredIDs != s.first.Coverage.CoveredIDs:
		s.tally.skippedAnswerCount++
		return &query.Answer{}, nil
	}
	return answer, nil
}

// drawPackets sets the floors, and returns random packets of the covered edges, and a few others.
func (s *scopeCheck) drawPackets(coveredIndexes []int) (drawn []traffic.Sample) {
	var packetCount, byteCount float64
	for _, index := range coveredIndexes {
		packetCount += float64(s.packets[index].Count())
	}
	targets := s.Contract.SelectTargets(s.RegionLabels[s.Workload.Edges[coveredIndexes[0]].Region])
	target := map[string]contract.Target{"fleet": s.Contract.Fleet, "region": targets.Region, "edge": targets.Edge}[s.first.Scope]
	minKeyPackets := math.Inf(1)
	if target.RelativeError > 0 {
		s.floor = target.Floor(packetCount)
		minKeyPackets = s.floor
	}
	if target.ByteError > 0 {
		for _, index := range coveredIndexes {
			byteCount += float64(s.packets[index].ByteCount())
		}
		s.byteFloor = target.ComputeFloor(traffic.Bytes, byteCount, packetCount)
		minKeyPackets = min(minKeyPackets, max(s.byteFloor/float64(s.Workload.MaxPacketBytes), 1))
	}
	drawCount := min(max(drawsPerFloor*packetCount/minKeyPackets, minDrawCount), maxDrawCount)
	draw := func(packets *workload.Packets, count int) {
		for index := 0; index < count && packets.Count() > 0; index++ {
			drawn = append(drawn, packets.At(s.random.Uint64N(packets.Count())))
		}
	}
	for _, index := range coveredIndexes {
		draw(s.packets[index], int(drawCount*float64(s.packets[index].Count())/max(packetCount, 1)+s.random.Float64()))
	}
	draw(s.Workload.Packets(s.random.IntN(len(s.packets)), s.epoch-1), foreignKeyCount)
	return drawn
}

// listWatchedKeys returns the contract's keys with a watch in measure, if the scope is the fleet.
func (s *scopeCheck) listWatchedKeys(dimension traffic.Dimension, measure traffic.Measure) (keys []traffic.Key) {
	for _, watch := range s.Contract.Watches {
		if key, err := query.ParseKey(watch.Dimension, watch.Key, s.customers); err == nil && watch.Dimension == dimension && s.first.Scope == "fleet" && watch.Target().SelectError(measure) > 0 {
			keys = append(keys, key)
		}
	}
	return keys
}

func nameDecade(packetCount uint64) string {
	if packetCount == 0 {
		return "0"
	}
	return "1e" + strconv.Itoa(len(strconv.FormatUint(packetCount, 10))-1)
}

// nameLength returns the Group.Length of a key.
func nameLength(count workload.Count) string {
	const maxShortBytes, minLongBytes = 200, 1200
	switch {
	case count.Bytes <= maxShortBytes*count.Packets:
		return "short"
	case count.Bytes < minLongBytes*count.Packets:
		return "mixed"
	default:
		return "long"
	}
}

// checkCounts queries every key of truth that has a target, and a random subset of each decade of the others.
func (s *scopeCheck) checkCounts(ctx context.Context, dimension traffic.Dimension, truth map[traffic.Key]workload.Count) error {
	watchedKeys := map[traffic.Measure][]traffic.Key{}
	for _, measure := range measures {
		watchedKeys[measure] = s.listWatchedKeys(dimension, measure)
	}
	floors := map[traffic.Measure]float64{traffic.Packets: s.floor, traffic.Bytes: s.byteFloor}
	hasTarget := func(key traffic.Key, measure traffic.Measure) bool {
		return floors[measure] > 0 && !dimension.IsPair() && float64(truth[key].In(measure)) >= floors[measure]
	}
	keys := slices.SortedFunc(maps.Keys(truth), traffic.Key.Compare)
	s.random.Shuffle(len(keys), func(i, j int) { keys[i], keys[j] = keys[j], keys[i] })
	decadeSizes := map[string]int{}
	keys = slices.DeleteFunc(keys, func(key traffic.Key) bool {
		decade := nameDecade(truth[key].Packets)
		decadeSizes[decade]++
		isRequired := func(measure traffic.Measure) bool {
			return hasTarget(key, measure) || slices.Contains(watchedKeys[measure], key)
		}
		return decadeSizes[decade] > keysPerDecade[s.first.Scope] && !slices.ContainsFunc(measures, isRequired)
	})
	for batch := range slices.Chunk(keys, query.MaxKeyCount) {
		texts := make([]string, len(batch))
		for index, key := range batch {
			texts[index] = query.FormatKey(dimension, key, s.customers)
		}
		for _, measure := range measures {
			answer, err := s.query(ctx, dimension, measure, texts)
			if err != nil {
				return err
			}
			for index, result := range answer.Results {
				key := batch[index]
				group := Group{Scope: answer.Scope, Dimension: dimension, Measure: measure, Decade: nameDecade(truth[key].Packets)}
				s.tally.record(countHoldsTruth, group, containsCount(result, truth[key].In(measure)))
				scopeTest, watchTest, targetMeasure := meetsScopeTarget, meetsWatchTarget, traffic.Measure("")
				if measure == traffic.Bytes {
					scopeTest, watchTest, targetMeasure = meetsScopeByteTarget, meetsWatchByteTarget, measure
					s.tally.record(bytesHoldTruth, Group{Measure: measure, Length: nameLength(truth[key]), Decade: group.Decade}, containsCount(result, truth[key].Bytes))
				}
				if slices.Contains(watchedKeys[measure], key) {
					s.tally.record(watchTest, Group{Dimension: dimension, Measure: targetMeasure, Key: texts[index]}, result.MeetsTarget)
				} else if hasTarget(key, measure) {
					s.tally.record(scopeTest, Group{Scope: answer.Scope, Measure: targetMeasure}, result.MeetsTarget)
				}
			}
		}
	}
	return nil
}
