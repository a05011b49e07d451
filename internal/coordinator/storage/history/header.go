package history

import (
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/rivermark/sketchmon/internal/stats/aggregate"
	"github.com/rivermark/sketchmon/internal/stats/coverage"
	"github.com/rivermark/sketchmon/internal/stats/interval"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/historypb"
)

// maxGapNameBytes limits the edges' names in a header, and in the idle regions of a period. One command writes either.
const maxGapNameBytes = 8 << 20

// limitGapNames omits all names of lists if they exceed maxGapNameBytes. coverage.Tally.Prove takes them from the roster.
func limitGapNames(lists ...[]*historypb.Gap) {
	byteCount := 0
	for _, gaps := range lists {
		for _, gap := range gaps {
			byteCount += len(gap.GetEdge())
		}
	}
	if byteCount > maxGapNameBytes {
		for _, gap := range slices.Concat(lists...) {
			gap.Edge = ""
		}
	}
}

// encodeHeader describes t and its reduced copy, which is t itself if t is small.
func encodeHeader(t, reduced *table) ([]byte, error) {
	covered := t.coverage.Covered.Clone()
	covered.RunOptimize()
	coveredIDs, err := covered.ToBytes()
	if err != nil {
		return nil, err
	}
	header := &historypb.Header{
		Packets:           encodeScope(t.scopes.Packets),
		Bytes:             encodeScope(t.scopes.Bytes),
		Threshold:         &historypb.Threshold{Packets: t.threshold.packets, Bytes: t.threshold.bytes},
		CoveredIds:        coveredIDs,
		Missing:           encodeGaps(t.coverage.Missing),
		Degraded:          encodeGaps(t.coverage.Degraded),
		CoveredPackets:    t.coverage.CoveredVolume[coverage.PacketsIndex],
		CoveredBytes:      &t.coverage.CoveredVolume[coverage.BytesIndex],
		LostBytes:         t.coverage.LostVolume[coverage.BytesIndex],
		MissingPackets:    t.missingPackets,
		ReassignedPackets: t.coverage.ReassignedVolume[coverage.PacketsIndex],
		ReassignedBytes:   t.coverage.ReassignedVolume[coverage.BytesIndex],
		ExemptCount:       uint32(t.coverage.ExemptCount),
	}
	limitGapNames(header.Missing, header.Degraded)
	for _, gap := range header.Missing {
		setGapLoad(gap, t.coverage.Loads[traffic.EdgeID(gap.EdgeId)])
	}
	// missingPackets also has the loads of idle regions, whose gaps the header omits.
	if len(header.Missing) > 0 || t.missingPackets != t.coverage.LostVolume[coverage.PacketsIndex] {
		header.LostPackets = &t.coverage.LostVolume[coverage.PacketsIndex]
	}
	header.LateEpochCounts = t.lateEpochCounts
	if reduced != t {
		header.ReducedThreshold = &historypb.Threshold{Packets: reduced.threshold.packets, Bytes: reduced.threshold.bytes}
	}
	for _, key := range t.watchedKeys {
		header.WatchedValues = append(header.WatchedValues, key.Value)
	}
	return proto.Marshal(header)
}

// decodeHeader returns a table without entries, and the part that holds them: the reduced copy
// if there is one and prefersReduced is set.
func decodeHeader(header *historypb.Header, prefersReduced bool) (t *table, part byte, err error) {
	stored := header.GetThreshold()
	part = byte(entriesPart)
	if prefersReduced && header.GetReducedThreshold() != nil {
		stored = header.GetReducedThreshold()
		part = reducedPart
	}
	t = &table{
		scopes:    aggregate.Scopes{Packets: decodeScope(header.GetPackets()), Bytes: decodeScope(header.GetBytes())},
		threshold: threshold{stored.GetPackets(), stored.GetBytes()},
		coverage:  coverage.NewTally(),
	}
	t.coverage.ExemptCount = int(header.GetExemptCount())
	t.missingPackets = header.GetMissingPackets()
	decodeGaps(t.coverage.Missing, header.GetMissing())
	decodeGaps(t.coverage.Degraded, header.GetDegraded())
	decodeLoads(&t.coverage, header)
	t.lateEpochCounts = header.GetLateEpochCounts()
	for _, value := range header.GetWatchedValues() {
		t.watchedKeys = append(t.watchedKeys, traffic.Key{Value: value})
	}
	return t, part, t.coverage.Covered.UnmarshalBinary(header.GetCoveredIds())
}

// decodeLoads sets the loads and the volumes of tally, which has the gaps of header.
func decodeLoads(tally *coverage.Tally, header *historypb.Header) {
	lostPackets := header.GetLostPackets()
	if header.LostPackets == nil {
		lostPackets = divideMissingPackets(tally, header)
	} else {
		for _, gap := range header.GetMissing() {
			tally.Loads[traffic.EdgeID(gap.GetEdgeId())] = decodeGapLoad(gap)
		}
	}
	coveredBytes, lostBytes := header.GetCoveredBytes(), header.GetLostBytes()
	if header.CoveredBytes == nil {
		meanBytes := max(header.GetBytes().GetTotal()/max(header.GetPackets().GetTotal(), 1), 1)
		coveredBytes, lostBytes = meanBytes*header.GetCoveredPackets(), meanBytes*lostPackets
	}
	tally.CoveredVolume, tally.LostVolume = coverage.Volume{header.GetCoveredPackets(), coveredBytes}, coverage.Volume{lostPackets, lostBytes}
	tally.ReassignedVolume = coverage.Volume{header.GetReassignedPackets(), header.GetReassignedBytes()}
}

func setGapLoad(gap *historypb.Gap, load coverage.Load) {
	gap.LoadPackets, gap.LoadEpochCount = load[coverage.PacketsIndex].Sum, uint32(load[coverage.PacketsIndex].EpochCount)
	gap.LoadBytes, gap.LoadByteEpochCount = load[coverage.BytesIndex].Sum, uint32(load[coverage.BytesIndex].EpochCount)
}

func decodeGapLoad(gap *historypb.Gap) coverage.Load {
	return coverage.Load{
		coverage.PacketsIndex: {Sum: gap.GetLoadPackets(), EpochCount: int(gap.GetLoadEpochCount())},
		coverage.BytesIndex:   {Sum: gap.GetLoadBytes(), EpochCount: int(gap.GetLoadByteEpochCount())},
	}
}

// divideMissingPackets sets the loads of tally from a header that has only their sum with the counted loss, which it returns.
// That is one without gaps, or of a release up to b365764. If the sum is all loss, nothing was known of the gaps' load.
func divideMissingPackets(tally *coverage.Tally, header *historypb.Header) (lostPackets float64) {
	const maxRelativeError = 1e-9 // The two fields sum the losses in different orders.
	lostPackets = header.GetMissingPackets()
	epochCount := 0
	for _, gap := range tally.Missing {
		epochCount += gap.EpochCount
	}
	if loadPackets := lostPackets - header.GetPackets().GetLoss(); loadPackets > maxRelativeError*lostPackets && epochCount > 0 {
		lostPackets -= loadPackets
		for id, gap := range tally.Missing {
			tally.Loads[id] = coverage.Load{coverage.PacketsIndex: {Sum: loadPackets * float64(gap.EpochCount) / float64(epochCount), EpochCount: gap.EpochCount}}
		}
	}
	return lostPackets
}

func encodeScope(scope interval.Scope) *historypb.Scope {
	return &historypb.Scope{
		Weight:             scope.Weight,
		Loss:               scope.Loss.Value,
		LossVariance:       scope.Loss.Variance,
		Undecided:          scope.Undecided.Value,
		UndecidedVariance:  scope.Undecided.Variance,
		Reassigned:         scope.Reassigned.Value,
		ReassignedVariance: scope.Reassigned.Variance,
		Excess:             scope.Excess,
		Total:              scope.Total,
		IsTotalInexact:     scope.IsTotalInexact,
	}
}

func decodeScope(scope *historypb.Scope) interval.Scope {
	return interval.Scope{
		Weight: scope.GetWeight(), Loss: interval.Estimate{Value: scope.GetLoss(), Variance: scope.GetLossVariance()},
		Undecided:  interval.Estimate{Value: scope.GetUndecided(), Variance: scope.GetUndecidedVariance()},
		Reassigned: interval.Estimate{Value: scope.GetReassigned(), Variance: scope.GetReassignedVariance()},
		Excess:     scope.GetExcess(), Total: scope.GetTotal(), IsTotalInexact: scope.GetIsTotalInexact(),
	}
}

func encodeGaps(gaps coverage.GapSet) (encoded []*historypb.Gap) {
	for _, id := range slices.Sorted(maps.Keys(gaps)) {
		gap := gaps[id]
		encoded = append(encoded, &historypb.Gap{
			EdgeId:            uint32(id),
			Edge:              gap.Edge,
			Reason:            string(gap.Reason),
			EpochCount:        uint32(gap.EpochCount),
			LostPackets:       gap.LostPackets,
			LostSamples:       gap.LostSamples,
			ExcessPackets:     gap.ExcessPackets,
			Reasons:           string(gap.Reasons),
			IsLossEstimated:   gap.IsLossEstimated,
			UnreportedPackets: gap.UnreportedPackets,
		})
	}
	return encoded
}

func decodeGaps(gaps coverage.GapSet, encoded []*historypb.Gap) {
	for _, gap := range encoded {
		gaps[traffic.EdgeID(gap.GetEdgeId())] = coverage.Gap{
			Edge:              gap.GetEdge(),
			Reason:            traffic.Reason(gap.GetReason()),
			EpochCount:        int(gap.GetEpochCount()),
			LostPackets:       gap.GetLostPackets(),
			LostSamples:       gap.GetLostSamples(),
			ExcessPackets:     gap.GetExcessPackets(),
			Reasons:           decodeReasons(gap),
			IsLossEstimated:   gap.GetIsLossEstimated(),
			UnreportedPackets: gap.GetUnreportedPackets(),
		}
	}
}

// decodeReasons also reads a gap of release 94e35a2e.
func decodeReasons(gap *historypb.Gap) coverage.ReasonCounts {
	if gap.GetStatedReason() == "" {
		return coverage.ReasonCounts(gap.GetReasons())
	}
	unstatedReason, statedCount := traffic.ReasonNoSummary, int(gap.GetStatedEpochCount())
	if gap.GetReason() != gap.GetStatedReason() {
		unstatedReason = traffic.Reason(gap.GetReason())
	}
	return coverage.FormatReasonCounts(map[traffic.Reason]int{traffic.Reason(gap.GetStatedReason()): statedCount, unstatedReason: int(gap.GetEpochCount()) - statedCount})
}
