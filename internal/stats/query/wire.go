package query

import (
	"errors"
	"fmt"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/rivermark/sketchmon/internal/stats/aggregate"
	"github.com/rivermark/sketchmon/internal/stats/coverage"
	"github.com/rivermark/sketchmon/internal/stats/interval"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/querypb"
)

const numbersPerKeyRange = 4

func appendKeyRange(numbers []uint64, keys traffic.KeyRange) []uint64 {
	return append(numbers, uint64(keys.First.Group), keys.First.Value, uint64(keys.Last.Group), keys.Last.Value)
}

func decodeKeyRange(numbers []uint64) traffic.KeyRange {
	return traffic.KeyRange{
		First: traffic.Key{Group: uint32(numbers[0]), Value: numbers[1]},
		Last:  traffic.Key{Group: uint32(numbers[2]), Value: numbers[3]},
	}
}

// EncodeShardRequest returns the message that carries r to another coordinator.
func EncodeShardRequest(r *ShardRequest) *querypb.ShardRequest {
	s := &r.Selection
	wire := &querypb.ShardRequest{
		Epoch:             int64(r.Epoch),
		EpochCount:        int64(r.EpochCount),
		Sketch:            string(r.Sketch),
		CustomerMapDigest: r.CustomerMapDigest,
		Region:            r.Scope.Region,
		Edge:              r.Scope.Edge,
		Dimension:         uint32(r.Dimension),
		Measure:           string(r.Measure),
		Direction:         uint32(r.Direction),
		OmitMissing:       r.OmitMissing,
		AbridgesGaps:      r.AbridgesGaps,
		SplitByRegion:     r.SplitByRegion,
		IsDense:           r.IsDense,
		Limit:             int64(r.Limit),
		MinValue:          r.MinValue,
		RankingLimit:      int64(r.RankingLimit),
		Rows:              encodeRowQuery(r.Rows),
		Selection: &querypb.Selection{
			HasGroup:      s.HasGroup,
			Group:         s.Group,
			HasValues:     s.HasValues,
			FirstValue:    s.FirstValue,
			LastValue:     s.LastValue,
			IsRowPerGroup: s.IsRowPerGroup,
			Ipv4HostBits:  uint32(s.IPv4HostBits),
			Ipv6HostBits:  uint32(s.IPv6HostBits),
		},
	}
	if d := &r.Derivation; *d != (Derivation{}) {
		wire.Derivation = &querypb.Derivation{Dimension: uint32(d.Dimension), Builds: d.Builds, BoundsSplitPrefixes: d.BoundsSplitPrefixes, AddsSplitLoss: d.AddsSplitLoss}
		for _, c := range d.Conditions {
			wire.Derivation.Conditions = append(wire.Derivation.Conditions, &querypb.Condition{Field: uint32(c.Field), First: c.First, Last: c.Last})
		}
	}
	if s := r.Subset; s != nil {
		wire.Subset = &querypb.Subset{
			Regions: s.Regions, Interfaces: s.Interfaces, Labels: s.Labels, Grouping: string(s.Grouping),
			KeyGroups: r.KeyGroups, GroupLimit: int64(r.GroupLimit), IsTotal: r.IsTotal,
		}
	}
	for _, keys := range r.Keys {
		wire.Keys = appendKeyRange(wire.Keys, keys)
	}
	return wire
}

// DecodeShardRequest is the inverse of EncodeShardRequest.
func DecodeShardRequest(wire *querypb.ShardRequest) *ShardRequest {
	s := wire.GetSelection()
	r := &ShardRequest{
		Epoch:             traffic.Epoch(wire.Epoch),
		EpochCount:        int(wire.EpochCount),
		Sketch:            traffic.SketchKind(wire.Sketch),
		CustomerMapDigest: wire.CustomerMapDigest,
		Scope:             aggregate.Scope{Region: wire.Region, Edge: wire.Edge},
		Dimension:         traffic.Dimension(wire.Dimension),
		Measure:           traffic.Measure(wire.Measure),
		Direction:         traffic.Direction(wire.Direction),
		OmitMissing:       wire.OmitMissing,
		AbridgesGaps:      wire.AbridgesGaps,
		SplitByRegion:     wire.SplitByRegion,
		IsDense:           wire.IsDense,
		Limit:             int(wire.Limit),
		MinValue:          wire.MinValue,
		RankingLimit:      int(wire.RankingLimit),
		Selection: aggregate.Selection{
			HasGroup:      s.GetHasGroup(),
			Group:         s.GetGroup(),
			HasValues:     s.GetHasValues(),
			FirstValue:    s.GetFirstValue(),
			LastValue:     s.GetLastValue(),
			IsRowPerGroup: s.GetIsRowPerGroup(),
			IPv4HostBits:  uint8(s.GetIpv4HostBits()),
			IPv6HostBits:  uint8(s.GetIpv6HostBits()),
		},
	}
	r.decodeRowQuery(wire.GetRows())
	if s := wire.GetSubset(); s != nil {
		r.Subset = &aggregate.Subset{Regions: s.Regions, Interfaces: s.Interfaces, Labels: s.Labels, Grouping: traffic.Grouping(s.Grouping)}
		r.KeyGroups, r.GroupLimit, r.IsTotal = s.KeyGroups, int(s.GroupLimit), s.IsTotal
	}
	d := wire.GetDerivation()
	r.Derivation = Derivation{Dimension: traffic.Dimension(d.GetDimension()), Builds: d.GetBuilds(), BoundsSplitPrefixes: d.GetBoundsSplitPrefixes(), AddsSplitLoss: d.GetAddsSplitLoss()}
	for i, c := range d.GetConditions()[:min(len(d.GetConditions()), maxConditionCount)] {
		r.Derivation.Conditions[i] = Condition{traffic.Dimension(c.Field), c.First, c.Last}
	}
	for numbers := wire.Keys; len(numbers) >= numbersPerKeyRange; numbers = numbers[numbersPerKeyRange:] {
		r.Keys = append(r.Keys, decodeKeyRange(numbers))
	}
	return r
}

// EncodeShardReply returns the message that carries r to another coordinator.
func EncodeShardReply(r *ShardReply) *querypb.ShardReply {
	rows := r.Ranking.Rows
	packets, bytes := &r.Coverage.Traffic[coverage.PacketsIndex], &r.Coverage.Traffic[coverage.BytesIndex]
	wire := &querypb.ShardReply{
		IsMismatched:          r.IsMismatched,
		IsRounded:             r.IsRounded,
		Revision:              r.Revision,
		Total:                 r.Total,
		PacketTotal:           r.PacketTotal,
		CutOff:                r.CutOff,
		OmittedKey:            r.Omitted.Key,
		OmittedSum:            r.Omitted.Sum,
		AbsentWeight:          r.AbsentWeight,
		RowGroups:             r.RowGroups,
		RankingTotal:          r.Ranking.Total,
		Missing:               encodeGaps(r.Coverage.Missing),
		Degraded:              encodeGaps(r.Coverage.Degraded),
		UnlistedMissing:       encodeGapCounts(r.Coverage.UnlistedMissing),
		UnlistedDegraded:      encodeGapCounts(r.Coverage.UnlistedDegraded),
		MissingCount:          int64(r.Coverage.MissingCount),
		EdgeEpochCount:        int64(r.Coverage.EdgeEpochCount),
		MissingEdgeEpochCount: int64(r.Coverage.MissingEdgeEpochCount),
		RowTier:               uint32(r.RowTier),
		CoveredPackets:        packets.Covered,
		MissingPackets:        packets.SumUncounted(),
		CoveredBytes:          bytes.Covered,
		MissingBytes:          bytes.SumUncounted(),
		ReassignedPackets:     packets.Reassigned,
		ReassignedBytes:       bytes.Reassigned,
		UnknownLoadCounts:     []int64{int64(packets.UnknownCount), int64(bytes.UnknownCount)},
		RowKeys:               make([]uint64, 0, numbersPerKeyRange*len(rows)),
		RowValues:             make([]float64, len(rows)),
		RowVariances:          make([]float64, len(rows)),
		Regions:               make(map[string]*querypb.ShardReply, len(r.Regions)),
		RowTuples:             map[uint32]*querypb.Tuple{},
	}
	if r.Coverage.Covered != nil {
		wire.CoveredIds, _ = r.Coverage.Covered.ToBytes() // A write to memory cannot fail.
	}
	for i, row := range rows {
		wire.RowKeys = appendKeyRange(wire.RowKeys, row.Keys)
		wire.RowValues[i] = row.Estimate.Value
		wire.RowVariances[i] = row.Estimate.Variance
		if s := row.Scope; i == 0 || s != rows[i-1].Scope {
			wire.RowScopes = append(wire.RowScopes, &querypb.ScopeRun{
				Weight:               s.Weight,
				UnsampledWeight:      s.UnsampledWeight,
				Loss:                 s.Loss.Value,
				LossVariance:         s.Loss.Variance,
				Undecided:            s.Undecided.Value,
				UndecidedVariance:    s.Undecided.Variance,
				Reassigned:           s.Reassigned.Value,
				ReassignedVariance:   s.Reassigned.Variance,
				CutOff:               s.CutOff.Value,
				CutOffVariance:       s.CutOff.Variance,
				Excess:               s.Excess,
				SplitLoss:            s.SplitLoss.Value,
				SplitLossVariance:    s.SplitLoss.Variance,
				SplitExcess:          s.SplitExcess,
				Collision:            s.Collision,
				Total:                s.Total,
				IsTotalInexact:       s.IsTotalInexact,
				IsVarianceOverstated: s.IsVarianceOverstated,
				UnlistedWeight:       s.UnlistedWeight,
			})
		}
		wire.RowScopes[len(wire.RowScopes)-1].RowCount++
		if row.Dense != nil {
			wire.DenseValues, wire.DenseVariances = row.Dense.Values, row.Dense.Variances
		}
		if row.Tuple != nil {
			wire.RowTuples[uint32(i)] = encodeTuple(row.Tuple)
		}
	}
	for _, host := range r.UnknownHosts {
		wire.UnknownHosts = append(wire.UnknownHosts, &querypb.UnknownHost{Region: host.Region, Name: host.Name, FirstEpoch: int64(host.First), LastEpoch: int64(host.Last)})
	}
	for id, spans := range r.Amendments {
		for _, span := range spans {
			wire.Amendments = append(wire.Amendments, &querypb.AmendedSpan{Edge: uint32(id), FirstEpoch: int64(span.First), EndEpoch: int64(span.End), LostPackets: span.LostPackets})
		}
	}
	for region, reply := range r.Regions {
		wire.Regions[region] = EncodeShardReply(reply)
	}
	return wire
}

// DecodeShardReply is the inverse of EncodeShardReply.
func DecodeShardReply(wire *querypb.ShardReply) (*ShardReply, error) {
	reply := new(ShardReply)
	return reply, reply.decode(wire)
}

func (r *ShardReply) decode(wire *querypb.ShardReply) (err error) {
	*r = ShardReply{
		IsMismatched: wire.IsMismatched,
		IsRounded:    wire.IsRounded,
		Revision:     wire.Revision,
		RowTier:      int(wire.RowTier),
		Total:        wire.Total,
		PacketTotal:  wire.PacketTotal,
		CutOff:       wire.CutOff,
		Omitted:      Omission{wire.OmittedKey, wire.OmittedSum},
		AbsentWeight: wire.AbsentWeight,
		RowGroups:    wire.RowGroups,
		Ranking:      aggregate.Ranking{Total: wire.RankingTotal},
		Regions:      make(map[string]*ShardReply, len(wire.Regions)),
		Coverage: coverage.Counted{
			MissingCount:          int(wire.MissingCount),
			EdgeEpochCount:        int(wire.EdgeEpochCount),
			MissingEdgeEpochCount: int(wire.MissingEdgeEpochCount),
			Covered:               roaring.New(),
			Missing:               decodeGaps(wire.Missing),
			Degraded:              decodeGaps(wire.Degraded),
			UnlistedMissing:       decodeGapCounts(wire.UnlistedMissing),
			UnlistedDegraded:      decodeGapCounts(wire.UnlistedDegraded),
			Traffic:               decodeTraffic(wire),
		},
	}
	r.UnknownHosts, r.Amendments = DecodeUnknownHosts(wire), decodeAmendments(wire.Amendments)
	if !r.IsMismatched {
		err = r.Coverage.Covered.UnmarshalBinary(wire.CoveredIds)
	}
	for region, reply := range wire.Regions {
		r.Regions[region] = new(ShardReply)
		err = errors.Join(err, r.Regions[region].decode(reply))
	}
	if err == nil {
		r.Ranking.Rows, err = decodeRows(wire)
	}
	if len(r.Ranking.Rows) == 1 && len(wire.DenseValues) > 0 {
		r.Ranking.Rows[0].Dense = &aggregate.DenseCounts{Values: wire.DenseValues, Variances: wire.DenseVariances}
	}
	return err
}

// decodeTraffic returns the Coverage.Traffic of a reply, whose Missing includes the guess.
func decodeTraffic(wire *querypb.ShardReply) [coverage.MeasureCount]coverage.Traffic {
	packets := coverage.Traffic{Covered: wire.CoveredPackets, Missing: wire.MissingPackets, Reassigned: wire.ReassignedPackets}
	bytes := coverage.Traffic{Covered: wire.CoveredBytes, Missing: wire.MissingBytes, Reassigned: wire.ReassignedBytes}
	if counts := wire.UnknownLoadCounts; len(counts) == coverage.MeasureCount {
		packets.UnknownCount, bytes.UnknownCount = int(counts[coverage.PacketsIndex]), int(counts[coverage.BytesIndex])
	}
	return [...]coverage.Traffic{coverage.PacketsIndex: packets, coverage.BytesIndex: bytes}
}

// DecodeUnknownHosts returns only the ShardReply.UnknownHosts of wire.
func DecodeUnknownHosts(wire *querypb.ShardReply) (hosts []coverage.UnknownHost) {
	for _, host := range wire.GetUnknownHosts() {
		hosts = append(hosts, coverage.UnknownHost{Region: host.Region, Name: host.Name, First: traffic.Epoch(host.FirstEpoch), Last: traffic.Epoch(host.LastEpoch)})
	}
	return hosts
}

// decodeAmendments expects the spans of each edge in ascending order.
func decodeAmendments(spans []*querypb.AmendedSpan) traffic.EdgeSpans {
	if len(spans) == 0 {
		return nil
	}
	amendments := traffic.EdgeSpans{}
	for _, span := range spans {
		id := traffic.EdgeID(span.GetEdge())
		amendments[id] = append(amendments[id], traffic.EpochSpan{First: traffic.Epoch(span.GetFirstEpoch()), End: traffic.Epoch(span.GetEndEpoch()), LostPackets: span.GetLostPackets()})
	}
	return amendments
}

func decodeRows(wire *querypb.ShardReply) ([]aggregate.Row, error) {
	rowCount := 0
	for _, run := range wire.RowScopes {
		rowCount += int(run.RowCount)
	}
	if len(wire.RowKeys) != numbersPerKeyRange*rowCount || len(wire.RowValues) != rowCount || len(wire.RowVariances) != rowCount {
		return nil, fmt.Errorf("shard reply has %d key fields, %d values and %d variances for %d rows",
			len(wire.RowKeys), len(wire.RowValues), len(wire.RowVariances), rowCount)
	}
	rows := make([]aggregate.Row, 0, rowCount)
	for _, run := range wire.RowScopes {
		scope := interval.Scope{
			Weight:               run.Weight,
			UnsampledWeight:      run.UnsampledWeight,
			Loss:                 interval.Estimate{Value: run.Loss, Variance: run.LossVariance},
			Undecided:            interval.Estimate{Value: run.Undecided, Variance: run.UndecidedVariance},
			Reassigned:           interval.Estimate{Value: run.Reassigned, Variance: run.ReassignedVariance},
			CutOff:               interval.Estimate{Value: run.CutOff, Variance: run.CutOffVariance},
			Excess:               run.Excess,
			SplitLoss:            interval.Estimate{Value: run.SplitLoss, Variance: run.SplitLossVariance},
			SplitExcess:          run.SplitExcess,
			Collision:            run.Collision,
			Total:                run.Total,
			IsTotalInexact:       run.IsTotalInexact,
			IsVarianceOverstated: run.IsVarianceOverstated,
			UnlistedWeight:       run.UnlistedWeight,
		}
		for range run.RowCount {
			i := len(rows)
			estimate := interval.Estimate{Value: wire.RowValues[i], Variance: wire.RowVariances[i]}
			rows = append(rows, aggregate.Row{Keys: decodeKeyRange(wire.RowKeys[numbersPerKeyRange*i:]), Estimate: estimate, Scope: scope})
		}
	}
	for index, tuple := range wire.RowTuples {
		lengths := [...]int{len(tuple.High), len(tuple.Low), len(tuple.IsIpv6)}
		if int(index) >= rowCount || slices.Min(lengths[:]) != traffic.MaxFieldCount {
			return nil, fmt.Errorf("shard reply of %d rows has a tuple with list lengths %v for row %d", rowCount, lengths, index)
		}
		rows[index].Tuple = new(traffic.Tuple)
		for i := range traffic.MaxFieldCount {
			rows[index].Tuple[i] = traffic.Value{High: tuple.High[i], Low: tuple.Low[i], IsIPv6: tuple.IsIpv6[i]}
		}
	}
	return rows, nil
}

func encodeTuple(tuple *traffic.Tuple) *querypb.Tuple {
	wire := new(querypb.Tuple)
	for _, value := range tuple {
		wire.High = append(wire.High, value.High)
		wire.Low = append(wire.Low, value.Low)
		wire.IsIpv6 = append(wire.IsIpv6, value.IsIPv6)
	}
	return wire
}

func encodeGaps(gaps []Gap) (runs []*querypb.GapRun) {
	var previous Gap
	for i, gap := range gaps {
		if previous.Edge = gap.Edge; i == 0 || gap != previous {
			runs = append(runs, &querypb.GapRun{
				Reason:            string(gap.Reason),
				LostPackets:       gap.LostPackets,
				LostSamples:       gap.LostSamples,
				UnsampledPackets:  gap.UnsampledPackets,
				ExcessPackets:     gap.ExcessPackets,
				EpochCount:        int64(gap.EpochCount),
				Reasons:           string(gap.Reasons),
				IsLossEstimated:   gap.IsLossEstimated,
				UnreportedPackets: gap.UnreportedPackets,
			})
		}
		run := runs[len(runs)-1]
		run.Edges = append(run.Edges, gap.Edge)
		previous = gap
	}
	return runs
}

func decodeGaps(runs []*querypb.GapRun) (gaps []Gap) {
	for _, run := range runs {
		gaps = slices.Grow(gaps, len(run.Edges))
		for _, edge := range run.Edges {
			gaps = append(gaps, Gap{
				Edge:              edge,
				Reason:            traffic.Reason(run.Reason),
				LostPackets:       run.LostPackets,
				LostSamples:       run.LostSamples,
				UnsampledPackets:  run.UnsampledPackets,
				ExcessPackets:     run.ExcessPackets,
				EpochCount:        int(run.EpochCount),
				Reasons:           coverage.ReasonCounts(run.Reasons),
				IsLossEstimated:   run.IsLossEstimated,
				UnreportedPackets: run.UnreportedPackets,
			})
		}
	}
	return gaps
}

func encodeGapCounts(counts []coverage.GapCount) (encoded []*querypb.GapCount) {
	for _, count := range counts {
		encoded = append(encoded, &querypb.GapCount{
			Reason: string(count.Reason), EdgeCount: int64(count.EdgeCount), MaxEpochCount: int64(count.MaxEpochCount), ExcessPackets: count.ExcessPackets,
		})
	}
	return encoded
}

func decodeGapCounts(encoded []*querypb.GapCount) (counts []coverage.GapCount) {
	for _, count := range encoded {
		counts = append(counts, coverage.GapCount{
			Reason: traffic.Reason(count.Reason), EdgeCount: int(count.EdgeCount), MaxEpochCount: int(count.MaxEpochCount), ExcessPackets: count.ExcessPackets,
		})
	}
	return counts
}
