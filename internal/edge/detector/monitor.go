package detector

import (
	"maps"
	"math"
	"math/rand/v2"
	"time"

	"github.com/rivermark/sketchmon/internal/stats/interval"
	"github.com/rivermark/sketchmon/internal/stats/sampler"
	"github.com/rivermark/sketchmon/internal/stats/sketch"
	"github.com/rivermark/sketchmon/internal/stats/standing"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/querypb"
)

// Each quantum is a fixed share of a rule's threshold, so the work for a rule does not depend on the sampling rate.
const (
	// A count at the limit of a window has detectionHitCount hits while no key is risen, and otherwise riseHitCount.
	detectionHitCount, riseHitCount = 128, 2048
	// tableHitCount is the hits in a count of one TableQuantum.
	tableHitCount = 4
	// minReportedHitCount keeps the keys of a flood from random sources out of the reports.
	minReportedHitCount = 2.5
	bucketBits          = 10
	// maxKeyBucketCount limits the buckets of single keys.
	maxKeyBucketCount = 1024
	// maxSealDelay is the longest that the sealing of an epoch is taken to lag its samples. An older epoch follows a step of the clock.
	maxSealDelay = traffic.Epoch(time.Hour / traffic.EpochDuration)
)

// monitor counts one query.
type monitor struct {
	// minQuantum is the least priority of a hit that the monitor needs now.
	minQuantum   float64
	measureIndex int
	standing.Query
	fields                        traffic.FieldSet
	detectionQuantum, riseQuantum float64
	capacity                      int
	hashSeed                      uint64
	random                        sampler.Random

	// buckets is indexed by bucketBits bits of a key's hash.
	buckets map[uint32]*bucket
	// keyBuckets is indexed by the whole hash. It has the large keys, whose noise would hide the rise of another key in their bucket.
	keyBuckets  map[uint64]*bucket
	prunedEpoch traffic.Epoch
	// risenUntil is the latest of the buckets'. isActive is set from the first rise until takeRises finds that it has passed.
	risenUntil int64
	isActive   bool
	rises      counter
	// unreported has the counts of risen keys that are too small for a report so far.
	unreported map[counterKey]interval.Estimate
	// tables is indexed by the parity of the epoch.
	tables [2]epochTable
}

type epochTable struct {
	counter
	// newestEpoch is the latest that this table has held.
	epoch, newestEpoch traffic.Epoch
	isIncomplete       bool
	// candidates has the traffic that lacks a field of the query, and meets the conditions on
	// its other fields. Its tuples are results of ClearCutOffFields.
	candidates counter
}

func newMonitor(query standing.Query, capacity int, seed uint64) *monitor {
	m := &monitor{Query: query, fields: query.Filter.ListFields(query.Dimension), capacity: capacity, detectionQuantum: math.Inf(1), riseQuantum: math.Inf(1)}
	m.hashSeed, m.random = sampler.Random(seed).Next()
	if query.CountsBytes {
		m.measureIndex = 1
	}
	if limit := query.ComputeLimit(); limit > 0 {
		m.detectionQuantum, m.riseQuantum = limit/detectionHitCount, limit/riseHitCount
		m.buckets, m.keyBuckets = map[uint32]*bucket{}, map[uint64]*bucket{}
	}
	m.rises.quantum = m.riseQuantum
	m.setActive(false)
	return m
}

func (m *monitor) setActive(isActive bool) {
	if m.isActive, m.minQuantum = isActive, m.detectionQuantum; isActive {
		m.minQuantum = m.riseQuantum
	}
	if m.TableQuantum > 0 {
		m.minQuantum = min(m.minQuantum, m.TableQuantum/tableHitCount)
	}
}

// countHit counts a hit that matches the filter, and reports whether its key is risen.
func (m *monitor) countHit(h *hit) (isRisen bool) {
	tuple := h.sample.Tuple(m.Dimension)
	if m.TableQuantum > 0 {
		m.findTable(h.epoch).add(counterKey{tuple: tuple}, h, m.measureIndex, m.capacity, &m.random)
	}
	priority := h.priorities[m.measureIndex]
	if priority < m.riseQuantum || priority < m.detectionQuantum && !m.isActive || h.unobserved&m.fields != 0 {
		return false
	}
	hash := hashTuple(tuple, m.hashSeed)
	index := uint32(hash >> (64 - bucketBits))
	b, isSeparate := m.keyBuckets[hash]
	if !isSeparate {
		b = m.buckets[index]
	}
	if priority >= m.detectionQuantum {
		if b == nil {
			b = new(bucket)
			m.buckets[index] = b
		}
		b.add(&m.Query, h, max(h.weights[m.measureIndex], m.detectionQuantum))
		// A key at the threshold has a hit of this priority about once in each window.
		if !isSeparate && m.Dimension != 0 && priority >= m.ComputeLimit() && (h.arrivalTime < b.risenUntil || b.baseline >= m.Threshold) {
			m.separateKey(hash, *b, h)
		}
	}
	if b == nil || !b.isReported(&m.Query, h) {
		return false
	}
	m.risenUntil = max(m.risenUntil, b.risenUntil, h.arrivalTime+int64(m.Window/2))
	m.setActive(true)
	m.rises.add(counterKey{tuple, standing.SlotAt(h.arrivalTime)}, h, m.measureIndex, m.capacity, &m.random)
	return true
}

// countCandidate adds a hit that lacks absentFields to its table's candidates, if it may match the filter.
func (m *monitor) countCandidate(h *hit, absentFields traffic.FieldSet) {
	if m.TableQuantum > 0 && m.Filter.MayMatch(&h.sample, absentFields) {
		key := counterKey{tuple: m.Dimension.ClearCutOffFields(h.sample.Tuple(m.Dimension))}
		m.findTable(h.epoch).candidates.add(key, h, m.measureIndex, m.capacity, &m.random)
	}
}

// separateKey gives the key of h a copy of its shared bucket, unless too many large keys have their own.
func (m *monitor) separateKey(hash uint64, shared bucket, h *hit) {
	if len(m.keyBuckets) >= maxKeyBucketCount && m.prunedEpoch != h.epoch {
		m.prunedEpoch = h.epoch
		maps.DeleteFunc(m.keyBuckets, func(_ uint64, b *bucket) bool { return b.isBelow(m.Threshold, h) })
	}
	if len(m.keyBuckets) < maxKeyBucketCount {
		m.keyBuckets[hash] = &shared
	}
}

// findTable starts the table of epoch if it is absent. That is incomplete if it may have been replaced before, as when sealing stalls.
func (m *monitor) findTable(epoch traffic.Epoch) *epochTable {
	table := &m.tables[epoch&1]
	if table.epoch != epoch {
		newestEpoch := max(epoch, table.newestEpoch)
		if newestEpoch-epoch > maxSealDelay {
			newestEpoch = epoch
		}
		empty := counter{quantum: m.TableQuantum / tableHitCount}
		*table = epochTable{counter: empty, epoch: epoch, newestEpoch: newestEpoch, isIncomplete: epoch <= table.newestEpoch, candidates: empty}
	}
	return table
}

func (m *monitor) takeRises(now int64) (rises counter) {
	rises, m.rises = m.rises, counter{quantum: m.riseQuantum}
	m.risenUntil = min(m.risenUntil, now+int64(m.Window)) // The clock may have stepped back.
	m.setActive(now < m.risenUntil)
	return rises
}

// selectRises adds rises to m.unreported, and takes from that the counts of the keys that have reached a
// detectionQuantum. It drops the other counts after a window, or if they fill half of m.capacity.
func (m *monitor) selectRises(rises counter, now int64, random *rand.Rand) (counts []*querypb.StandingCount) {
	if len(rises.counts) == 0 {
		return nil
	}
	for key, estimate := range m.unreported {
		if key.slot >= standing.SlotAt(now-int64(m.Window)) {
			rises.counts[key] = rises.counts[key].Add(estimate)
		}
	}
	totals := map[traffic.Tuple]interval.Estimate{}
	for key, estimate := range rises.counts {
		totals[key.tuple] = totals[key.tuple].Add(estimate)
	}
	for key, estimate := range rises.counts {
		if total := totals[key.tuple]; total.Value >= m.detectionQuantum && total.Value*total.Value >= minReportedHitCount*total.Variance {
			count := m.EncodeCount(key.tuple, estimate, random.Float64())
			count.Slot = int64(key.slot)
			counts = append(counts, count)
			delete(rises.counts, key)
		}
	}
	if m.unreported = rises.counts; len(m.unreported) > m.capacity/2 {
		m.unreported = nil
	}
	return counts
}

// encodeTable returns the rounded counts of table, and its bounds unless they are the default.
func (m *monitor) encodeTable(table epochTable, measurement *sketch.Measurement, random *rand.Rand) (counts []*querypb.StandingCount) {
	table.round(m.TableQuantum, new(sampler.Random(random.Uint64())))
	for key, estimate := range table.counts {
		counts = append(counts, m.EncodeCount(key.tuple, estimate, random.Float64()))
	}
	size, lost, excess := 1.0, float64(measurement.BoundLostPackets()), measurement.ExcessPackets
	if m.CountsBytes {
		size, lost, excess = float64(measurement.MaxPacketBytes), measurement.BoundLostBytes(), measurement.ExcessBytes
	}
	sampleWeight := size * float64(measurement.ExporterRate) / measurement.Probability
	bounds := &querypb.StandingBounds{Excess: excess}
	weight := max(sampleWeight, table.quantum)
	lostSamples := measurement.CountLostSamples(m.fields.Contains(traffic.Customer))
	if bounds.Loss = uint64(math.Ceil(lost + sampleWeight*float64(lostSamples))); lostSamples > 0 {
		bounds.LossDispersion = uint64(math.Ceil(sampleWeight))
		bounds.Undecided = uint64(sampleWeight * float64(lostSamples-measurement.CountLostSamples(false)))
	}
	var candidateCount float64
	for _, estimate := range table.candidates.counts {
		candidateCount += estimate.Value
	}
	if cutOff := min(sampleWeight*float64(measurement.CountCutOffSamples(m.fields)), candidateCount); cutOff > 0 {
		bounds.CutOff = uint64(math.Ceil(cutOff))
		bounds.Loss += bounds.CutOff
		bounds.LossDispersion = uint64(math.Ceil(max(sampleWeight, table.candidates.quantum)))
		weight = max(weight, table.candidates.quantum)
		counts = append(counts, m.encodeCandidates(table.candidates, random)...)
	}
	if weight > m.TableQuantum {
		bounds.Weight = uint64(math.Ceil(weight))
	}
	if bounds.Weight+bounds.Loss+bounds.Excess > 0 {
		counts = append(counts, &querypb.StandingCount{RuleIndex: uint32(m.RuleIndex), Bounds: bounds})
	}
	return counts
}

// encodeCandidates returns the rounded counts of candidates as bounds with a key, unless the query has no dimension.
func (m *monitor) encodeCandidates(candidates counter, random *rand.Rand) (counts []*querypb.StandingCount) {
	if m.Dimension == 0 {
		return nil
	}
	candidates.round(m.TableQuantum, new(sampler.Random(random.Uint64())))
	for key, estimate := range candidates.counts {
		count := m.EncodeCount(key.tuple, estimate, random.Float64())
		bounds := &querypb.StandingBounds{CutOff: count.GetCount(), LossDispersion: count.GetDispersion()}
		counts = append(counts, &querypb.StandingCount{RuleIndex: count.GetRuleIndex(), Key: count.GetKey(), Bounds: bounds})
	}
	return counts
}
