package coverage

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"sync"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/rivermark/sketchmon/internal/traffic"
)

// Gap is an edge that is missing from an answer, or degraded in it.
type Gap struct {
	Edge   string         `json:"edge"`
	Reason traffic.Reason `json:"reason"`
	// The counted loss of a degraded edge.
	LostPackets uint64 `json:"lost_packets,omitempty"`
	LostSamples uint64 `json:"lost_samples,omitempty"`
	// UnsampledPackets is as in Loss. History and shards of earlier releases omit it.
	UnsampledPackets uint64 `json:"-"`
	// ExcessPackets bounds the packets that a degraded edge counted and that were not on the wire.
	ExcessPackets uint64 `json:"excess_packets,omitempty"`
	// EpochCount is the number of epochs with this gap, in a range of epochs.
	EpochCount int `json:"epoch_count,omitempty"`
	// Reasons divides EpochCount if the gap has several reasons. Only traffic.ReasonLateEvidence can share epochs with another.
	Reasons ReasonCounts `json:"reasons,omitempty"`
	// IsLossEstimated is set if the gap has a conflict or late evidence, and the share of traffic allows for all its epochs. Release 069217c1 omits it.
	IsLossEstimated bool `json:"-"`
	// UnreportedPackets estimates the traffic of a second host that has stated no counts. It lowers the share, and is in no bound.
	UnreportedPackets uint64 `json:"-"`
}

// add returns other, with the reason of g and the epochs and loss of both.
func (g Gap) add(other Gap) Gap {
	var counts map[traffic.Reason]int
	if g.Reason != other.Reason || g.Reasons != "" || other.Reasons != "" {
		counts = g.CountReasons()
		for reason, count := range other.CountReasons() {
			counts[reason] += count
		}
	}
	other.IsLossEstimated = (g.IsLossEstimated || other.IsLossEstimated) && !g.hasUnknownLoss() && !other.hasUnknownLoss()
	// A conflict or an unverified clock has no bound, so counted loss must not hide it.
	if g.Reason != traffic.ReasonCountedLoss {
		other.Reason = g.Reason
	}
	other.LostPackets += g.LostPackets
	other.LostSamples += g.LostSamples
	other.UnsampledPackets += g.UnsampledPackets
	other.ExcessPackets += g.ExcessPackets
	other.UnreportedPackets += g.UnreportedPackets
	// A count of 0 stands for an unknown number of epochs.
	isCounted := g.EpochCount != 0 && other.EpochCount != 0
	if other.EpochCount += g.EpochCount; counts == nil || !isCounted {
		other.Reasons = cmp.Or(other.Reasons, g.Reasons)
		return other
	}
	return other.fitReasons(counts)
}

// GapSet holds one gap for each edge: its first reason, with its epochs and loss summed.
type GapSet map[traffic.EdgeID]Gap

// Add includes a gap of the edge with the given ID in further epochs.
func (s GapSet) Add(id traffic.EdgeID, gap Gap) {
	if earlier, exists := s[id]; exists {
		gap = earlier.add(gap)
	}
	s[id] = gap
}

// SubtractLate removes epochCount epochs, for which late summaries have arrived, from the gap of the edge with the given ID.
func (s GapSet) SubtractLate(id traffic.EdgeID, epochCount int) {
	if gap := s[id]; gap.EpochCount > epochCount {
		s[id] = gap.LimitEpochs(gap.EpochCount - epochCount)
	} else {
		delete(s, id)
	}
}

// listGaps returns the gaps by ascending ID. Only those of a range have an EpochCount.
func (s GapSet) listGaps(isRange bool) (gaps []Gap) {
	gaps = slices.Grow(gaps, len(s))
	for _, id := range slices.Sorted(maps.Keys(s)) {
		gap := s[id]
		if !isRange {
			gap.EpochCount, gap.Reasons = 0, ""
		}
		gaps = append(gaps, gap)
	}
	return gaps
}

// Tally is the sum of the statuses of one shard's edges in one scope, over any number of epochs.
type Tally struct {
	// Covered holds the edges that were covered in at least one epoch.
	Covered           *roaring.Bitmap
	Missing, Degraded GapSet
	// Loads sums each edge's missing epochs that had a known load. Their mean stands for every epoch
	// of its gap, so that the estimate follows a later change of the gap.
	Loads map[traffic.EdgeID]Load
	// CoveredVolume was counted, and LostVolume is the loss of the degraded edges. That includes ReassignedVolume, the sum of Status.Reassigned.
	CoveredVolume, LostVolume, ReassignedVolume Volume
	// ExemptCount is the number of edge-epochs that are covered without a count.
	ExemptCount int
	// Silent has further gaps, which only Prove reads. They ascend by ID. Their edges are expected, and not in Missing.
	Silent []SilentGap
}

// SilentGap is all the missing epochs of an edge that has no summary in them. It takes no entry of a map.
type SilentGap struct {
	ID         traffic.EdgeID
	EpochCount int
	Load       Load
}

// NewTally returns an empty tally.
func NewTally() Tally {
	return Tally{Covered: roaring.New(), Missing: GapSet{}, Degraded: GapSet{}, Loads: map[traffic.EdgeID]Load{}}
}

// AddStatus includes one epoch of edge.
func (t *Tally) AddStatus(edge *traffic.Edge, status Status) {
	switch {
	case status.IsExempt:
		t.AddExempt(edge, 1)
	case status.Missing == "":
		t.Covered.Add(uint32(edge.ID))
		t.CoveredVolume = t.CoveredVolume.add(status.Load.SumVolume())
		t.AddLoss(edge, status.Loss, 1, 1)
		t.MarkReassigned(status.Reassigned)
	default:
		t.AddMissing(edge, status.Missing, 1)
		t.Loads[edge.ID] = t.Loads[edge.ID].Add(status.Load)
	}
}

// MarkReassigned moves volume from CoveredVolume to LostVolume and ReassignedVolume.
func (t *Tally) MarkReassigned(volume Volume) {
	for measure := range volume {
		moved := min(volume[measure], t.CoveredVolume[measure])
		t.CoveredVolume[measure] -= moved
		t.LostVolume[measure] += moved
		t.ReassignedVolume[measure] += moved
	}
}

// AddExempt includes epochCount epochs in which edge is covered without a count.
func (t *Tally) AddExempt(edge *traffic.Edge, epochCount int) {
	t.Covered.Add(uint32(edge.ID))
	t.ExemptCount += epochCount
}

// AddMissing includes epochCount epochs in which edge is missing, with an unknown load.
func (t *Tally) AddMissing(edge *traffic.Edge, reason traffic.Reason, epochCount int) {
	t.Missing.Add(edge.ID, Gap{Edge: edge.Name, Reason: reason, EpochCount: epochCount})
}

// AddLoss makes edge degraded, unless loss is zero. epochCount is the number of epochs that had
// the loss, or 0 if that is unknown. share is the part of the loss that belongs to the tally's epochs.
func (t *Tally) AddLoss(edge *traffic.Edge, loss Loss, epochCount int, share float64) {
	if loss.Reason == "" {
		return
	}
	t.Degraded.Add(edge.ID, Gap{
		Edge:              edge.Name,
		Reason:            loss.Reason,
		LostPackets:       loss.LostPackets,
		LostSamples:       loss.LostSamples,
		UnsampledPackets:  uint64(loss.UnsampledPackets),
		ExcessPackets:     loss.ExcessPackets,
		EpochCount:        epochCount,
		IsLossEstimated:   loss.IsLossEstimated,
		UnreportedPackets: loss.UnreportedPackets,
	})
	for measure, packetSize := range (Volume{1, loss.MeanPacketBytes}) {
		t.CoveredVolume[measure] = max(t.CoveredVolume[measure]-share*loss.UnsampledPackets*packetSize, 0)
		t.LostVolume[measure] += share * (float64(loss.LostPackets+loss.UnreportedPackets) + loss.UnsampledPackets) * packetSize
	}
}

// Add includes the tally of later epochs.
func (t *Tally) Add(other Tally) {
	// Bitmap.Or would add the elements of a run container to another one at a time.
	t.Covered = roaring.Or(t.Covered, other.Covered)
	for id, gap := range other.Missing {
		t.Missing.Add(id, gap)
	}
	for id, gap := range other.Degraded {
		t.Degraded.Add(id, gap)
	}
	for id, load := range other.Loads {
		t.Loads[id] = t.Loads[id].Add(load)
	}
	t.CoveredVolume = t.CoveredVolume.add(other.CoveredVolume)
	t.LostVolume = t.LostVolume.add(other.LostVolume)
	t.ReassignedVolume = t.ReassignedVolume.add(other.ReassignedVolume)
	t.ExemptCount += other.ExemptCount
}

// Expected is what the catalog expects of one shard, in one scope and in the epochs of an answer.
type Expected struct {
	// Edges ascend by ID, and IDs holds the same edges. Neither may be modified.
	Edges []traffic.Edge
	IDs   *roaring.Bitmap
	// EdgeEpochCount is the number of summaries, and CountEpochs returns that of one of Edges.
	EdgeEpochCount int
	CountEpochs    func(traffic.EdgeID) int
}

// nameGap returns gap with the name of the edge id, which history omits from very many gaps.
func (e Expected) nameGap(id traffic.EdgeID, gap Gap) Gap {
	if gap.Edge == "" {
		if index, isFound := slices.BinarySearchFunc(e.Edges, id, func(edge traffic.Edge, id traffic.EdgeID) int { return cmp.Compare(edge.ID, id) }); isFound {
			gap.Edge = e.Edges[index].Name
		}
	}
	return gap
}

// Counted is a Tally that was checked against its roster. It is the form in which a shard sends its coverage.
type Counted struct {
	// Covered holds the edges that are covered in all of their epochs. Every other edge of the roster is in Missing.
	Covered           *roaring.Bitmap
	Missing, Degraded []Gap
	// MissingIDs and DegradedIDs follow those lists if Prove has made them for a range, in which a name can have several enrollments. A shard sends neither.
	MissingIDs, DegradedIDs []traffic.EdgeID
	// UnlistedMissing and UnlistedDegraded count what Abridge has removed from those lists.
	UnlistedMissing, UnlistedDegraded []GapCount
	// MissingCount is the length of Missing, also if that is omitted or abridged.
	MissingCount int
	// EdgeEpochCount is the number of summaries that are expected, of which MissingEdgeEpochCount are not counted.
	EdgeEpochCount, MissingEdgeEpochCount int
	Traffic                               [MeasureCount]Traffic
	// MissingLoads has the load of each of Missing, and only ProveEpoch sets it, for history.
	// LostVolume and ExemptCount are as in Tally. A shard sends none of the three.
	MissingLoads []Load
	LostVolume   Volume
	ExemptCount  int
	// loadAbridged, unless nil, returns the result of abridgeLists.
	loadAbridged func() Counted
}

// SubtractEdges returns the edges of all that are not in removed. It replaces roaring.AndNot,
// whose time and allocation are quadratic in the runs of two run containers.
func SubtractEdges(all, removed *roaring.Bitmap) *roaring.Bitmap {
	if all.AndCardinality(removed) == all.GetCardinality() {
		return roaring.New()
	}
	return roaring.And(roaring.Xor(all, removed), all)
}

// AddUnproved makes each expected edge that is covered in no epoch missing in all of its epochs.
func (t *Tally) AddUnproved(expected Expected) {
	unproved := SubtractEdges(expected.IDs, t.Covered)
	for index := 0; index < len(expected.Edges) && !unproved.IsEmpty(); index++ {
		if edge := &expected.Edges[index]; unproved.Contains(uint32(edge.ID)) {
			if unlistedCount := expected.CountEpochs(edge.ID) - t.Missing[edge.ID].EpochCount; unlistedCount > 0 {
				t.AddMissing(edge, traffic.ReasonNotRecorded, unlistedCount)
			}
		}
	}
}

// Prove returns the coverage that t shows of expected. An expected edge of which t states nothing
// is missing. An edge with an unknown load is taken to be as busy as the mean of the others.
// Prove consumes t.
func (t *Tally) Prove(expected Expected, isRange bool) Counted {
	silentIDs := roaring.New()
	for index := range t.Silent {
		silentIDs.Add(uint32(t.Silent[index].ID))
	}
	if len(t.Silent) > 0 {
		t.Covered = roaring.Or(t.Covered, silentIDs)
	}
	t.AddUnproved(expected)
	if len(t.Silent) > 0 {
		t.Covered = SubtractEdges(t.Covered, silentIDs)
	}
	counted := Counted{Missing: slices.Grow([]Gap(nil), len(t.Missing)+len(t.Silent))}
	addGap := func(id traffic.EdgeID, gap Gap, load Load) {
		counted.MissingEdgeEpochCount += gap.EpochCount
		if counted.addGap(id, gap.EpochCount, load); !isRange {
			gap.EpochCount, gap.Reasons = 0, ""
		} else {
			counted.MissingIDs = append(counted.MissingIDs, id)
		}
		counted.Missing = append(counted.Missing, gap)
	}
	silent, edges := t.Silent, expected.Edges
	addSilentUpTo := func(last traffic.EdgeID) {
		for ; len(silent) > 0 && silent[0].ID <= last; silent = silent[1:] {
			for edges[0].ID != silent[0].ID {
				edges = edges[1:]
			}
			addGap(silent[0].ID, Gap{Edge: edges[0].Name, Reason: traffic.ReasonNoSummary, EpochCount: silent[0].EpochCount}, silent[0].Load)
		}
	}
	// A fixed order gives every coordinator the same rounding.
	for _, id := range slices.Sorted(maps.Keys(t.Missing)) {
		addSilentUpTo(id)
		gap := expected.nameGap(id, t.Missing[id])
		t.Covered.Remove(uint32(id))
		addGap(id, gap, t.Loads[id])
		// An edge that has just joined can be in a table, and not yet in the catalog of the query.
		if !expected.IDs.Contains(uint32(id)) {
			expected.EdgeEpochCount += gap.EpochCount
		}
	}
	addSilentUpTo(math.MaxUint32)
	for id, gap := range t.Degraded {
		if gap.Edge == "" {
			t.Degraded[id] = expected.nameGap(id, gap)
		}
	}
	if t.completeCounted(&counted, expected, isRange); isRange {
		counted.DegradedIDs = slices.Sorted(maps.Keys(t.Degraded))
	}
	return counted
}

// ProveEpoch is Prove for a tally of one epoch that will gain further edges, so it leaves t unchanged. It calls findStatus,
// by ascending ID, for each expected edge of which t states nothing. Unlike AddStatus, it needs no map of those edges.
func (t *Tally) ProveEpoch(expected Expected, findStatus func(*traffic.Edge) Status) Counted {
	sum := *t
	sum.Covered, sum.Degraded = t.Covered.Clone(), maps.Clone(t.Degraded)
	uncovered := SubtractEdges(expected.IDs, t.Covered)
	missing := slices.Grow([]Gap(nil), int(uncovered.GetCardinality()))
	loads := slices.Grow([]Load(nil), cap(missing))
	var counted Counted
	edges := expected.Edges
	for id := range roaring.Values(uncovered) {
		for uint32(edges[0].ID) != id {
			edges = edges[1:]
		}
		if gap, isListed := t.Missing[edges[0].ID]; isListed {
			missing = append(missing, Gap{Edge: gap.Edge, Reason: gap.Reason})
			loads = append(loads, t.Loads[edges[0].ID])
		} else if status := findStatus(&edges[0]); status.Missing == "" {
			sum.AddStatus(&edges[0], status)
			continue
		} else {
			missing = append(missing, Gap{Edge: edges[0].Name, Reason: status.Missing})
			loads = append(loads, status.Load)
		}
		counted.addGap(edges[0].ID, 1, loads[len(loads)-1])
	}
	if len(missing) > 0 {
		counted.Missing, counted.MissingLoads, counted.MissingEdgeEpochCount = missing, loads, len(missing)
	}
	sum.completeCounted(&counted, expected, false)
	if max(len(counted.Missing), len(counted.Degraded)) > maxListedGapCount {
		counted.loadAbridged = sync.OnceValue(new(counted).abridgeLists)
	}
	return counted
}

// completeCounted sets what counted lacks once it has its gaps. It takes t.Covered, which must lack their edges.
func (t *Tally) completeCounted(counted *Counted, expected Expected, isRange bool) {
	t.Covered.RunOptimize()
	counted.Covered, counted.Degraded = t.Covered, t.Degraded.listGaps(isRange)
	counted.MissingCount, counted.EdgeEpochCount = len(counted.Missing), expected.EdgeEpochCount
	counted.LostVolume, counted.ExemptCount = t.LostVolume, t.ExemptCount
	for measure := range counted.Traffic {
		counted.Traffic[measure].Covered, counted.Traffic[measure].Reassigned = t.CoveredVolume[measure], t.ReassignedVolume[measure]
		counted.Traffic[measure].Missing += t.LostVolume[measure]
	}
	counted.guessUnknownLoads()
}
