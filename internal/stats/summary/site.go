package summary

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/rivermark/sketchmon/internal/stats/sketch"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// A site's tables are a summary with the members' largest sample weight. Its exporter rate is the integer part of
// that weight, so that a count stands for less than two packets. The weight overstates the variance of a key on edges that sample more, so each
// large entry has a slope code k above its size code: its sampling variance is at most ((k + 1) / 8)^2 of the stated one.
const (
	slopeBits      = 3
	slopeCodeCount = 1 << slopeBits
	// minSlopeStepCount steps above the base are 4.5 quanta. Below that, the quantum dominates an interval.
	minSlopeStepCount = 24
)

// SiteOptions are the parameters of SealSite.
type SiteOptions struct {
	// Members has one direction of each member's record. All have the same epoch, customer map and dimensions.
	Members []*Summary
	// Quantum and ByteLimit are as in Options.
	Quantum   float64
	ByteLimit int
}

// SealSite rounds the sum of the members' counts, and encodes it as one direction. sums has the entries of each
// of the members' tables, without their watched keys and without the variance of compaction. Join joins the results.
// isCoarsened is set if ByteLimit has raised the quantum of the single fields above Quantum.
func SealSite(options SiteOptions, sums [][]Entry, random *rand.Rand) (encoded []byte, isCoarsened bool) {
	first := options.Members[0]
	// The members' headers state the totals and the loss, so the site adds none to a scope.
	measurement, sampleWeight := sketch.Measurement{Epoch: first.Epoch, Direction: first.Direction}, 1.0
	for _, member := range options.Members {
		if member.SampledCount > 0 {
			measurement.Merge(sketch.Statistics{SampledCount: member.SampledCount, MinSampledBytes: member.MinSampledBytes, MaxSampledBytes: member.MaxSampledBytes})
			sampleWeight = max(sampleWeight, member.SampleWeight())
			measurement.MaxPacketBytes = max(measurement.MaxPacketBytes, member.MaxPacketBytes)
		}
	}
	measurement.SampledCount, measurement.ExporterRate = min(measurement.SampledCount, maxTotal), uint32(min(sampleWeight, math.MaxUint32))
	measurement.Probability = float64(measurement.ExporterRate) / sampleWeight
	sealOptions := Options{
		Edge: first.Edge, Schema: sketch.Schema{Kind: first.Sketch, CustomerMapDigest: first.CustomerMapDigest},
		Quantum: max(options.Quantum, sampleWeight), ByteLimit: options.ByteLimit,
		UnroundedKeys: map[traffic.Dimension][]traffic.Key{}, slopeCodes: map[traffic.Dimension][]uint8{},
		HasFineLengths: slices.ContainsFunc(options.Members, func(member *Summary) bool { return member.HasFineLengths }),
	}
	for index, entries := range sums {
		dimension := first.Tables[index].Dimension
		table := sketch.Table{Dimension: dimension, Weight: 1 / measurement.Probability}
		table.Threshold, table.CompactionVariance = sumCompaction(options.Members, index, table.Weight)
		table.Entries, sealOptions.slopeCodes[dimension] = convertSums(entries, &measurement, sealOptions.Quantum, random.Uint64())
		measurement.Tables = append(measurement.Tables, table)
		sealOptions.UnroundedKeys[dimension] = listCommonWatchedKeys(options.Members, index)
	}
	encoded, _, isCoarsened = sealMeasurement(sealOptions, measurement, random)
	return encoded, isCoarsened
}

// sumCompaction returns the compaction of the members' tables at index, in counts of siteWeight packets.
func sumCompaction(members []*Summary, index int, siteWeight float64) (threshold uint64, variance float64) {
	threshold = 1
	for _, member := range members {
		if table, weight := &member.Tables[index], member.computeCountWeight()/siteWeight; table.threshold > 1 {
			threshold = max(threshold, uint64(min(math.Ceil(float64(table.threshold)*weight), maxCount)))
			variance += table.compactionVariance * weight * weight
		}
	}
	return threshold, min(variance, math.MaxFloat32)
}

// listCommonWatchedKeys returns the keys that each of members watches in its table at index. The site has no count of
// them, and names them so that its quantum does not widen their bounds.
func listCommonWatchedKeys(members []*Summary, index int) []traffic.Key {
	keys := slices.Clone(members[0].Tables[index].UnroundedKeys)
	for _, member := range members[1:] {
		if own := member.Tables[index].UnroundedKeys; !slices.Equal(own, keys) {
			keys = slices.DeleteFunc(keys, func(key traffic.Key) bool { return !slices.Contains(own, key) })
		}
	}
	return keys
}

// convertSums rounds sums to the site's counts without bias, and returns the slope code of each entry. The tables' quantum is at least minQuantum packets.
func convertSums(sums []Entry, site *sketch.Measurement, minQuantum float64, seed uint64) (entries []sketch.Entry, slopeCodes []uint8) {
	entries, slopeCodes = make([]sketch.Entry, 0, len(sums)), make([]uint8, 0, len(sums))
	m := model{minSize: float64(site.MinSampledBytes), maxSize: float64(site.MaxSampledBytes)}
	weight := 1 / site.Probability
	maxSlope := weight*float64(site.ExporterRate) - 1
	for i := range sums {
		packets, bytes := sums[i].Packets, sums[i].Bytes
		random := deriveRandom(seed, i)
		unrounded := packets.Value * site.Probability
		count := min(math.Floor(unrounded+float64(uint32(random))/(1<<32)), maxCount)
		if count == 0 {
			continue
		}
		size := min(max(bytes.Value/packets.Value, m.minSize), m.maxSize)
		byteCount := min(max(math.Floor(count*size+(float64(random>>44)+0.5)/(1<<20)), count*m.minSize), count*m.maxSize)
		var slopeCode float64
		switch {
		case maxSlope == 0:
			byteCount = min(max(bytes.Value, count*m.minSize), count*m.maxSize)
		case packets.Value < 2*minQuantum:
			// Most keys are this small, and their levels have no code. The highest one is valid for any key.
			slopeCode = slopeCodeCount - 1
		default:
			fraction := unrounded - math.Floor(unrounded)
			// Long packets can be on the edges with the large weights, so bytes can need the higher slope.
			variance := max(packets.Variance, bytes.Variance/max(m.computeByteVariance(1, 0, size-m.minSize, count*(size-m.minSize)), 1)) + fraction*(1-fraction)*weight*weight
			slopeCode = min(max(math.Ceil(slopeCodeCount*math.Sqrt(variance/(packets.Value*maxSlope))), 1), slopeCodeCount) - 1
		}
		entries = append(entries, sketch.Entry{Key: sums[i].Key, Count: uint64(count), Bytes: uint64(byteCount)})
		slopeCodes = append(slopeCodes, uint8(slopeCode))
	}
	return entries, slopeCodes
}

// hasSlopeCodes reports whether the table's large entries have a slope code.
func (t *Table) hasSlopeCodes() bool { return t.isSite && t.Header.SampleWeight() > 1 }

func (q *quantizer) needsSlopeCode(level uint64) bool {
	return level >= q.promotedLevelCount+minSlopeStepCount
}

// splitSlopeCode returns the sampling variance for each packet of an entry, and its size field without the slope code.
func (m *model) splitSlopeCode(code uint64, width uint) (slope float64, sizeCode uint64, sizeWidth uint) {
	sizeWidth = width - slopeBits
	root := float64(code>>sizeWidth+1) / slopeCodeCount
	return (m.sampleWeight - 1) * root * root, code & lowMasks[sizeWidth], sizeWidth
}

// DecodeSite is Decode for the tables of the site whose members are the results of DecodeRecord.
func DecodeSite(encoded []byte, members []*Summary) (*Summary, error) {
	if len(encoded) > MaxBytes {
		return nil, fmt.Errorf("%w: the %d bytes of a site's tables exceed the limit of %d", ErrInvalid, len(encoded), MaxBytes)
	}
	r := reader{data: encoded, isSite: true}
	first, err := readSummary(&r, len(encoded), nil)
	if err != nil {
		return nil, err
	}
	for _, member := range members {
		if r.version != formatVersion || !first.HasSameLayout(member) {
			return nil, fmt.Errorf("%w: edge %d and its site differ in the epoch, the directions, the customer map or the dimensions", ErrInvalid, member.Edge)
		}
	}
	if err := first.checkEntryCount(); err != nil {
		return nil, err
	}
	for s := first; s != nil; s = s.next {
		if err := s.validateSite(members); err != nil {
			return nil, err
		}
	}
	return first, nil
}

// validateSite checks one direction of a site's tables.
func (s *Summary) validateSite(members []*Summary) error {
	// An edge has signed each total and each loss, and the relay must not add one of its own.
	if s.Totals != (sketch.Totals{ExporterRate: s.ExporterRate, MaxPacketBytes: s.MaxPacketBytes}) || s.Budget.IsSet || s.KeyList.IsSet() {
		return fmt.Errorf("%w: the site's header has a total, a loss, a budget or a key list", ErrInvalid)
	}
	var packetCount, byteCount float64
	for _, member := range members {
		own := member.SelectDirection(s.Direction)
		packetCount, byteCount = packetCount+float64(own.PacketCount), byteCount+float64(own.ByteCount)
	}
	header := s.Header
	header.PacketCount, header.ByteCount = uint64(min(packetCount, maxTotal)), uint64(min(byteCount, maxTotal))
	for _, table := range s.Tables {
		if len(table.unrounded) > 0 || table.hasSlopeCodes() && table.hasExactBytes() {
			return fmt.Errorf("%w: the site's table of %s has the count of a watched key, or both slope codes and exact bytes", ErrInvalid, table.Dimension)
		}
		table.Header = &header
		if err := table.validate(); err != nil {
			return err
		}
	}
	return nil
}

// HasSameLayout reports whether s and other have the same epoch and directions, and in each direction the
// same sketch, customer map and sequence of dimensions. Both are the first direction of their summary.
func (s *Summary) HasSameLayout(other *Summary) bool {
	if s.Epoch != other.Epoch || s.Directions != other.Directions {
		return false
	}
	for ; s != nil; s, other = s.next, other.next {
		if s.Sketch != other.Sketch || s.CustomerMapDigest != other.CustomerMapDigest || s.Missing != other.Missing || len(s.Tables) != len(other.Tables) {
			return false
		}
		for i := range s.Tables {
			if s.Tables[i].Dimension != other.Tables[i].Dimension {
				return false
			}
		}
	}
	return true
}
