package draw

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rivermark/sketchmon/internal/stats/interval"
	"github.com/rivermark/sketchmon/internal/stats/summary"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/querypb"
)

const (
	numbersPerSample = len(fields) + 2
	// maxNumber is far above any weight or variance, and keeps their squares and sums finite.
	maxNumber = 1e36
)

// Encode returns a querypb.DrawQuery.
func (q Query) Encode() []byte {
	var message querypb.DrawQuery
	for index, s := range q {
		if s.MayReadRows {
			message.RowIndexes = append(message.RowIndexes, uint32(index))
		}
		message.Selections = append(message.Selections, &querypb.DrawSelection{
			Direction: uint32(s.Direction), StartUnixMs: s.Start.UnixMilli(), DurationMs: uint32(s.Duration.Milliseconds()),
			Conditions: querypb.EncodeFilter(s.Filter), SampleCount: uint32(s.SampleCount), IsBaseline: s.IsBaseline,
		})
	}
	encoded, _ := proto.Marshal(&message) // It has no string, so it cannot fail.
	return encoded
}

// DecodeQuery is the inverse of Query.Encode. It refuses a query that this release cannot answer.
func DecodeQuery(encoded []byte) (Query, error) {
	var message querypb.DrawQuery
	if err := proto.Unmarshal(encoded, &message); err != nil {
		return nil, fmt.Errorf("decode a draw query: %w", err)
	}
	if len(message.Selections) == 0 {
		return nil, errors.New("the draw query has no selection")
	}
	var query Query
	var sampleCount uint64
	for index, s := range message.Selections {
		filter, err := querypb.DecodeFilter(s.Conditions)
		period := Period{traffic.Direction(s.Direction), time.UnixMilli(s.StartUnixMs).UTC(), time.Duration(s.DurationMs) * time.Millisecond}
		switch sampleCount += uint64(s.SampleCount); {
		case err != nil:
			return nil, err
		case index >= MaxSelectionCount || sampleCount > MaxSampleCount:
			return nil, fmt.Errorf("the draw query has more than %d selections or %d samples", MaxSelectionCount, MaxSampleCount)
		case len(s.ProtoReflect().GetUnknown()) > 0 || s.Direction >= traffic.DirectionCount || len(filter) > 2*len(fields):
			return nil, fmt.Errorf("selection %d has direction %d, %d conditions, or a field of a newer release", index, s.Direction, len(filter))
		case s.StartUnixMs < 0 || !period.IsWindow() && period != NewEpochPeriod(period.Direction, period.Epoch()):
			return nil, fmt.Errorf("selection %d has %s from %d ms, expected an epoch or a shorter window", index, period.Duration, s.StartUnixMs)
		}
		query = append(query, Selection{period, filter, int(s.SampleCount), s.IsBaseline, slices.Contains(message.RowIndexes, uint32(index))})
	}
	return query, nil
}

// Encode returns a querypb.DrawReply.
func (r *Reply) Encode() ([]byte, error) {
	message := querypb.DrawReply{CallCount: uint32(r.CallCount)}
	for _, result := range r.Results {
		encoded := &querypb.DrawResult{EdgeCount: uint32(result.EdgeCount), IsDegraded: result.IsDegraded, MaxWeight: float32(result.MaxWeight), Total: encodeCounts(result.Total)}
		encoded.SubstitutedCount, encoded.MaxRowWeight = uint32(result.SubstitutedCount), float32(result.MaxRowWeight)
		for index := range result.Samples {
			encoded.Values = result.Samples[index].appendNumbers(encoded.Values)
			encoded.Weights = append(encoded.Weights, float32(result.Samples[index].Weight))
			encoded.IpLengths = append(encoded.IpLengths, uint32(result.Samples[index].IPLength))
			encoded.AbsenceMasks = append(encoded.AbsenceMasks, result.Samples[index].AbsenceMask)
		}
		for _, edge := range result.TopEdges {
			encoded.TopEdges = append(encoded.TopEdges, &querypb.DrawEdge{Name: edge.Name, Total: encodeCounts(edge.Counts)})
		}
		for _, gap := range result.Missing {
			encoded.Missing = append(encoded.Missing, &querypb.DrawEdge{Name: gap.Edge, Reason: string(gap.Reason)})
		}
		message.Results = append(message.Results, encoded)
	}
	return proto.Marshal(&message)
}

func (s *Sample) appendNumbers(numbers []uint64) []uint64 {
	for _, field := range fields {
		numbers = append(numbers, s.lows[field])
	}
	flags := uint64(s.Unobserved) << 2
	if s.isIPv6 {
		flags |= 1
	}
	if s.IsUnpaired {
		flags |= 2
	}
	return append(numbers, s.addressHigh, flags)
}

func encodeCounts(counts summary.Counts) []float64 {
	if counts == (summary.Counts{}) {
		return nil
	}
	return []float64{counts.Packets.Value, counts.Packets.Variance, counts.Bytes.Value, counts.Bytes.Variance}
}

// DecodeReply is the inverse of Reply.Encode, for a reply to selectionCount selections from an untrusted source.
func DecodeReply(encoded []byte, selectionCount int) (Reply, error) {
	var message querypb.DrawReply
	if err := proto.Unmarshal(encoded, &message); err != nil {
		return Reply{}, fmt.Errorf("decode a draw reply: %w", err)
	}
	if len(message.Results) != selectionCount {
		return Reply{}, fmt.Errorf("the draw reply has %d results, expected %d", len(message.Results), selectionCount)
	}
	reply := Reply{Results: make([]Result, selectionCount), CallCount: int(message.CallCount)}
	var d decoder
	for index, result := range message.Results {
		if d.decodeResult(&reply.Results[index], result); d.isInvalid {
			return Reply{}, errors.New("the draw reply has a number that is out of range")
		}
	}
	return reply, nil
}

// decoder retains whether any value was invalid.
type decoder struct{ isInvalid bool }

func (d *decoder) require(condition bool) bool {
	d.isInvalid = d.isInvalid || !condition
	return condition
}

func (d *decoder) checkNumber(number float64) float64 {
	d.require(number >= 0 && number <= maxNumber)
	return number
}

func (d *decoder) decodeCounts(numbers []float64) (counts summary.Counts) {
	if len(numbers) > 0 && d.require(len(numbers) == 4) {
		counts.Packets = interval.Estimate{Value: d.checkNumber(numbers[0]), Variance: d.checkNumber(numbers[1])}
		counts.Bytes = interval.Estimate{Value: d.checkNumber(numbers[2]), Variance: d.checkNumber(numbers[3])}
	}
	return counts
}

func (d *decoder) decodeResult(result *Result, message *querypb.DrawResult) {
	*result = Result{EdgeCount: int(message.EdgeCount), IsDegraded: message.IsDegraded, MaxWeight: d.checkNumber(float64(message.MaxWeight)), Total: d.decodeCounts(message.Total)}
	result.SubstitutedCount, result.MaxRowWeight = int(message.SubstitutedCount), d.checkNumber(float64(message.MaxRowWeight))
	if !d.require(len(message.Values) == numbersPerSample*len(message.Weights)) {
		return
	}
	result.Samples = make([]Sample, len(message.Weights))
	for index, weight := range message.Weights {
		sample, numbers := &result.Samples[index], message.Values[index*numbersPerSample:]
		flags := numbers[numbersPerSample-1]
		*sample = Sample{
			Weight: d.checkNumber(float64(weight)), Unobserved: traffic.FieldSet(flags >> 2), IsUnpaired: flags&2 != 0,
			isIPv6: flags&1 != 0, addressHigh: numbers[len(fields)],
		}
		d.require(weight >= 1)
		if index < min(len(message.IpLengths), len(message.AbsenceMasks)) {
			sample.IPLength, sample.AbsenceMask = uint16(message.IpLengths[index]), message.AbsenceMasks[index]
		}
		for position, field := range fields {
			sample.lows[field] = numbers[position]
			d.require(definitions[position].IsValid(sample.Value(field)))
		}
	}
	for _, edge := range message.TopEdges {
		result.TopEdges = append(result.TopEdges, EdgeTotal{edge.Name, d.decodeCounts(edge.Total)})
	}
	for _, edge := range message.Missing {
		result.AddMissing(edge.Name, traffic.Reason(edge.Reason))
	}
}
