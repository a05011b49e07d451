// Package pull describes one-off summaries of the edges' retained samples, by any fields and
// with any filter, and merges them. docs/internals/pulls.md describes the protocol.
package pull

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/protobuf/proto"

	"github.com/rivermark/sketchmon/internal/stats/sketch"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/querypb"
)

const (
	// MaxEpochCount is traffic.PullWindow, plus the epochs that can end while a request for it is under way.
	MaxEpochCount = int(traffic.PullWindow/traffic.EpochDuration) + 2
	// MaxKeyCount limits Query.Keys, which every edge of the scope receives.
	MaxKeyCount = 256
	// MaxReplyBytes limits the summary in one reply.
	MaxReplyBytes = 256 << 10
	// StepDimension is the dimension of the table that answers a series. Its key is Query.FindStepKey.
	StepDimension = traffic.SrcPort
)

// Reasons for which an edge is missing from a pulled answer, although its summary is committed.
const (
	ReasonUnsupported traffic.Reason = "pull_unsupported"
	ReasonUnreachable traffic.Reason = "pull_unreachable"
	ReasonTimeout     traffic.Reason = "pull_timeout"
	ReasonLimited                    = traffic.ReasonPullLimited
	ReasonMismatch    traffic.Reason = "pull_mismatch"
	ReasonNotRetained traffic.Reason = "samples_not_retained"
	ReasonNotObserved traffic.Reason = "field_not_observed"
)

// Query selects what the edges count.
type Query struct {
	// First is the first of EpochCount epochs, which is in [1, MaxEpochCount].
	First      traffic.Epoch
	EpochCount int
	Direction  traffic.Direction
	Dimension  traffic.Dimension
	Filter     traffic.Filter
	// Interfaces, unless empty, ascend. Only their samples count, or with ExcludesInterfaces only the others.
	Interfaces         []uint32
	ExcludesInterfaces bool
	// AddressMask applies to the dst_addr of each sample that passes Filter.
	AddressMask traffic.AddressMask
	// Keys, unless empty, restricts the count to these keys of Dimension. They ascend and are disjoint.
	Keys []traffic.KeyRange
	// StepEpochCount, unless 0, asks for a series: the count of each of Keys in each aligned step of that many epochs.
	StepEpochCount int
	// KeepsPushed counts the pushed summary of each edge that has no reply from all of its samples. It needs
	// one epoch, no filter, a pushed table that lists keys, and lookups of Keys only. Encode leaves it out.
	KeepsPushed bool
}

// Last returns the last epoch.
func (q *Query) Last() traffic.Epoch { return q.First + traffic.Epoch(q.EpochCount) - 1 }

// Schema returns the schema of the replies. It names no customer map, because customer IDs
// are the same in every map, and the coordinator excludes the epochs with a wrong one.
func (q *Query) Schema() sketch.Schema {
	dimension := q.Dimension
	if q.StepEpochCount > 0 {
		dimension = StepDimension
	}
	return sketch.Schema{Kind: traffic.SketchKeyed, Dimensions: []traffic.Dimension{dimension}}
}

// FindStepKey returns the key in StepDimension of Keys[keyIndex] in the step that contains epoch.
func (q *Query) FindStepKey(keyIndex int, epoch traffic.Epoch) traffic.Key {
	const _ = uint16(MaxKeyCount * MaxEpochCount) // Every result is a port.
	length := traffic.Epoch(q.StepEpochCount)
	return traffic.Key{Value: uint64(keyIndex*MaxEpochCount) + uint64(epoch/length-q.First/length+1)}
}

// ListFields returns the fields that the query reads.
func (q *Query) ListFields() traffic.FieldSet {
	if len(q.Interfaces) > 0 {
		return q.Filter.ListFields(q.Dimension).With(traffic.Interface)
	}
	return q.Filter.ListFields(q.Dimension)
}

// selectSample reports whether sample passes the filters, and then applies AddressMask to it.
func (q *Query) selectSample(sample *traffic.Sample) bool {
	if !q.Filter.Matches(sample) || len(q.Interfaces) > 0 && !q.SelectsInterface(sample.Interface) {
		return false
	}
	if q.AddressMask != (traffic.AddressMask{}) {
		q.AddressMask.Apply(&sample.DstAddr)
	}
	return true
}

// SetKeys sets Keys to the union of keys. It leaves Keys empty, which counts every key, if that has more than MaxKeyCount ranges.
func (q *Query) SetKeys(keys []traffic.KeyRange) {
	q.Keys = nil
	for _, next := range slices.SortedFunc(slices.Values(keys), func(a, b traffic.KeyRange) int { return a.First.Compare(b.First) }) {
		if last := len(q.Keys) - 1; last < 0 || !q.Keys[last].Contains(next.First) {
			q.Keys = append(q.Keys, next)
		} else if q.Keys[last].Last.Compare(next.Last) < 0 {
			q.Keys[last].Last = next.Last
		}
	}
	if len(q.Keys) > MaxKeyCount {
		q.Keys = nil
	}
}

// SetSeriesKeys is SetKeys, but splits the union at each end of keys, so that each of those is a sum of elements of Keys.
func (q *Query) SetSeriesKeys(keys []traffic.KeyRange) error {
	var starts []traffic.Key
	for _, keyRange := range keys {
		starts = append(starts, keyRange.First)
		if last := keyRange.Last; last.Value < math.MaxUint64 {
			starts = append(starts, traffic.Key{Group: last.Group, Value: last.Value + 1})
		}
	}
	slices.SortFunc(starts, traffic.Key.Compare)
	q.SetKeys(keys)
	var parts []traffic.KeyRange
	for _, rest := range q.Keys {
		for _, start := range starts {
			if start != rest.First && rest.Contains(start) {
				parts = append(parts, traffic.KeyRange{First: rest.First, Last: traffic.Key{Group: start.Group, Value: start.Value - 1}})
				rest.First = start
			}
		}
		parts = append(parts, rest)
	}
	if q.Keys = parts; len(parts) == 0 || len(parts) > MaxKeyCount {
		return fmt.Errorf("a pulled series needs keys that form 1 to %d disjoint ranges, and has %d keys", MaxKeyCount, len(keys))
	}
	return nil
}

// NewMatcher returns a function that reports whether the query counts a sample, and the index of its
// element of Keys, or 0 if there are none. That applies AddressMask to the sample, and is not safe for concurrent use.
func (q *Query) NewMatcher() func(*traffic.Sample) (keyIndex int, isMatch bool) {
	if len(q.Keys) == 0 {
		return func(sample *traffic.Sample) (int, bool) { return 0, q.selectSample(sample) }
	}
	reader := traffic.NewKeyReader(q.Dimension)
	// A bit for the hash of each single key spares most other samples the search.
	const hashBits = 14
	var isPossible [1 << hashBits / 64]uint64
	hashKey := func(key traffic.Key) uint64 {
		return (key.Value ^ uint64(key.Group)<<32) * 0x9e3779b97f4a7c15 >> (64 - hashBits)
	}
	hasRange := false
	for _, keys := range q.Keys {
		hash := hashKey(keys.First)
		isPossible[hash/64] |= 1 << (hash % 64)
		hasRange = hasRange || keys.First != keys.Last
	}
	return func(sample *traffic.Sample) (int, bool) {
		if !q.selectSample(sample) {
			return 0, false
		}
		key := reader.ReadKey(sample)
		if hash := hashKey(key); !hasRange && isPossible[hash/64]>>(hash%64)&1 == 0 {
			return 0, false
		}
		index, _ := slices.BinarySearchFunc(q.Keys, key, func(keys traffic.KeyRange, key traffic.Key) int { return keys.Last.Compare(key) })
		return index, index < len(q.Keys) && q.Keys[index].First.Compare(key) <= 0
	}
}

// MayMatch reports whether the query could count sample with other values in unknownFields, which lack the customer.
func (q *Query) MayMatch(sample *traffic.Sample, unknownFields traffic.FieldSet) bool {
	if len(q.Keys) > 0 && q.Dimension == traffic.CustomerDstPort {
		index, _ := slices.BinarySearchFunc(q.Keys, traffic.Key{Group: sample.Customer}, func(keys traffic.KeyRange, key traffic.Key) int { return keys.Last.Compare(key) })
		if index == len(q.Keys) || q.Keys[index].First.Group > sample.Customer {
			return false
		}
	}
	return q.Filter.MayMatch(sample, unknownFields)
}

// Encode returns a querypb.PullQuery. Equal queries have equal encodings.
func (q *Query) Encode() []byte {
	message := &querypb.PullQuery{
		FirstEpoch:         int64(q.First),
		EpochCount:         uint32(q.EpochCount),
		StepEpochCount:     uint32(q.StepEpochCount),
		Direction:          uint32(q.Direction),
		Dimension:          uint32(q.Dimension),
		Conditions:         querypb.EncodeFilter(q.Filter),
		SeparatesKeys:      q.StepEpochCount > 0 && len(q.Keys) > 1,
		Interfaces:         q.Interfaces,
		ExcludesInterfaces: q.ExcludesInterfaces,
		Ipv4HostBits:       uint32(q.AddressMask.IPv4HostBits),
		Ipv6HostBits:       uint32(q.AddressMask.IPv6HostBits),
	}
	var previous traffic.Key
	for _, keys := range q.Keys {
		for _, key := range [...]traffic.Key{keys.First, keys.Last} {
			if key.Group != previous.Group {
				previous.Value = 0
			}
			message.KeyGaps = append(message.KeyGaps, uint64(key.Group-previous.Group), key.Value-previous.Value)
			previous = key
		}
	}
	encoded, _ := proto.MarshalOptions{Deterministic: true}.Marshal(message) // It has no string, so it cannot fail.
	return encoded
}

// DecodeQuery is the inverse of Query.Encode. It refuses a query that this release cannot answer.
func DecodeQuery(encoded []byte) (*Query, error) {
	const numbersPerRange, maxFirstEpoch = 4, 1 << 33
	var message querypb.PullQuery
	if err := proto.Unmarshal(encoded, &message); err != nil {
		return nil, fmt.Errorf("decode a pull query: %w", err)
	}
	q := &Query{
		First:              traffic.Epoch(message.FirstEpoch),
		EpochCount:         int(message.EpochCount),
		StepEpochCount:     int(message.StepEpochCount),
		Direction:          traffic.Direction(message.Direction),
		Dimension:          traffic.Dimension(message.Dimension),
		Interfaces:         message.Interfaces,
		ExcludesInterfaces: message.ExcludesInterfaces,
		AddressMask:        traffic.AddressMask{IPv4HostBits: uint8(message.Ipv4HostBits), IPv6HostBits: uint8(message.Ipv6HostBits)},
	}
	switch {
	case len(message.ProtoReflect().GetUnknown()) > 0:
		return nil, errors.New("the pull query has a field of a newer release")
	case q.First < 0 || q.First > maxFirstEpoch || q.EpochCount < 1 || q.EpochCount > MaxEpochCount:
		return nil, fmt.Errorf("the pull query has %d epochs from %d, expected 1 to %d", q.EpochCount, q.First, MaxEpochCount)
	case message.Direction >= traffic.DirectionCount || !q.Dimension.IsValid():
		return nil, fmt.Errorf("the pull query has direction %d and %s", message.Direction, q.Dimension)
	case message.Ipv4HostBits > 32 || message.Ipv6HostBits > 128 || !slices.IsSorted(q.Interfaces):
		return nil, fmt.Errorf("the pull query has %d and %d host bits, or interfaces that do not ascend", message.Ipv4HostBits, message.Ipv6HostBits)
	case len(message.KeyGaps)%numbersPerRange != 0 || len(message.KeyGaps) > numbersPerRange*MaxKeyCount || len(message.Conditions) > len(traffic.Fields()):
		return nil, fmt.Errorf("the pull query has %d key gaps and %d conditions", len(message.KeyGaps), len(message.Conditions))
	}
	var err error
	if q.Filter, err = querypb.DecodeFilter(message.Conditions); err != nil {
		return nil, err
	}
	var previous traffic.Key
	readKey := func(gaps []uint64) traffic.Key {
		if gaps[0] != 0 {
			previous.Value = 0
		}
		previous = traffic.Key{Group: previous.Group + uint32(gaps[0]), Value: previous.Value + gaps[1]}
		return previous
	}
	for gaps := range slices.Chunk(message.KeyGaps, numbersPerRange) {
		q.Keys = append(q.Keys, traffic.KeyRange{First: readKey(gaps), Last: readKey(gaps[2:])})
	}
	return q, nil
}

// ComputeDigest returns the number by which a reply names the encoded summary of an epoch.
func ComputeDigest(encodedSummary []byte) uint64 { return xxhash.Sum64(encodedSummary) }

// EpochSet has a bit for each epoch of a Query, by its index from Query.First. Absent bytes are zero.
type EpochSet []byte

// Contains reports whether the epoch at index is in s.
func (s EpochSet) Contains(index int) bool { return index/8 < len(s) && s[index/8]>>(index%8)&1 != 0 }

// With adds the epoch at index, as append does.
func (s EpochSet) With(index int) EpochSet {
	for len(s) <= index/8 {
		s = append(s, 0)
	}
	s[index/8] |= 1 << (index % 8)
	return s
}

// BuildRefusal returns a reply that has only the reason for which an edge counted nothing.
func BuildRefusal(reason traffic.Reason) *querypb.PullReply {
	return &querypb.PullReply{Reason: string(reason)}
}
