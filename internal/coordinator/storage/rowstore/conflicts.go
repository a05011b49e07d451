package rowstore

import (
	"encoding/binary"
	"errors"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/cockroachdb/pebble/v2"

	"github.com/rivermark/sketchmon/internal/stats/coverage"
	"github.com/rivermark/sketchmon/internal/stats/samplerow"
	"github.com/rivermark/sketchmon/internal/stats/summary"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// The store records a conflict here in the command that detects it, so the record lasts as long as the rows.
// For example, the rows of edge 5 are degraded once a clone sends a summary of their epoch, even if it never sends rows.

// AddConflicts states that two hosts have sent summaries of epoch as each of edges.
// It reads db, so batch must have no earlier call for epoch.
func AddConflicts(db pebble.Reader, batch *pebble.Batch, epoch traffic.Epoch, edges *roaring.Bitmap) error {
	horizons, err := ReadHorizons(db)
	if err != nil || epoch < selectHorizon(horizons, kindConflicts) {
		return err
	}
	stored, err := readConflicts(db, epoch, epoch)
	if err != nil {
		return err
	}
	value, err := unite(stored[epoch].edges, edges).ToBytes()
	return errors.Join(err, batch.Set(encodeMinuteKey(kindConflicts, epoch), value, nil))
}

// AddRefusedVolumes follows AddConflicts, with the totals of the refused summary of edge that has checksum.
func AddRefusedVolumes(db pebble.Reader, batch *pebble.Batch, epoch traffic.Epoch, edge traffic.EdgeID, checksum uint32, volumes summary.Volumes) error {
	horizons, err := ReadHorizons(db)
	if err != nil || epoch < selectHorizon(horizons, kindConflicts) {
		return err
	}
	key := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(encodeMinuteKey(kindConflicts, epoch), uint32(edge)), checksum)
	value, err := binary.Append(nil, binary.BigEndian, volumes)
	return errors.Join(err, batch.Set(key, value, nil))
}

// epochConflicts is the conflicted edges of one epoch, and the sum of each one's refused summaries.
type epochConflicts struct {
	edges   *roaring.Bitmap
	volumes map[traffic.EdgeID]summary.Volumes
}

// readConflicts returns the conflicts of each epoch from first to last that has any.
func readConflicts(db pebble.Reader, first, last traffic.Epoch) (map[traffic.Epoch]epochConflicts, error) {
	iterator, err := db.NewIter(&pebble.IterOptions{LowerBound: encodeMinuteKey(kindConflicts, first), UpperBound: encodeMinuteKey(kindConflicts, last+1)})
	if err != nil {
		return nil, err
	}
	conflicts := map[traffic.Epoch]epochConflicts{}
	for isValid := iterator.First(); isValid && err == nil; isValid = iterator.Next() {
		var value []byte
		if value, err = iterator.ValueAndErr(); err != nil {
			break
		}
		epoch, suffix := traffic.Epoch(binary.BigEndian.Uint64(iterator.Key()[2:])), iterator.Key()[2+8:]
		if conflicts[epoch].edges == nil {
			conflicts[epoch] = epochConflicts{roaring.New(), map[traffic.EdgeID]summary.Volumes{}}
		}
		if len(suffix) == 0 {
			err = conflicts[epoch].edges.UnmarshalBinary(value)
			continue
		}
		var volumes summary.Volumes
		_, err = binary.Decode(value, binary.BigEndian, &volumes)
		edge := traffic.EdgeID(binary.BigEndian.Uint32(suffix))
		conflicts[epoch].volumes[edge] = conflicts[epoch].volumes[edge].Add(volumes)
	}
	return conflicts, errors.Join(err, iterator.Close())
}

// isUnreported reports whether edge is in a conflict whose refused summaries have no counts in direction.
func (c epochConflicts) isUnreported(edge traffic.EdgeID, direction traffic.Direction) bool {
	return c.edges != nil && c.edges.Contains(uint32(edge)) && c.volumes[edge][direction].PacketCount == 0
}

// addConflicts degrades the counted edges of facts that are in conflict, and adds their refused summaries as counted loss.
func (r *spanReader) addConflicts(facts *epochFacts, conflicts epochConflicts) {
	if conflicts.edges == nil || facts.counted == nil {
		return
	}
	edges := roaring.And(conflicts.edges, facts.counted)
	for index, reason := range gapReasons {
		if reason.IsDegradation() && facts.gaps[index] != nil {
			if reason != traffic.ReasonCountedLoss {
				r.unbounded.Or(roaring.And(facts.gaps[index], edges))
			}
			facts.gaps[index] = coverage.SubtractEdges(facts.gaps[index], edges) // An edge has one reason in an epoch.
		}
	}
	facts.addGap(traffic.ReasonIdentityConflict, edges)
	for edge := range roaring.Values(edges) {
		lost := conflicts.volumes[traffic.EdgeID(edge)][r.scope.Direction]
		totals := samplerow.NewLossTotals(lost.PacketCount, lost.ByteCount)
		r.Totals.Add(totals)
		if addEdgeTotals(r.losses, traffic.EdgeID(edge), totals); r.scope.SumsEdges {
			addEdgeTotals(r.EdgeTotals, traffic.EdgeID(edge), totals)
		}
	}
}
