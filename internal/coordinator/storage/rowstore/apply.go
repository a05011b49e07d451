package rowstore

import (
	"errors"
	"fmt"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"github.com/rivermark/sketchmon/internal/stats/samplerow"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/rowpb"
)

// ErrRefused indicates a command that Apply has rejected, as every replica does, before any write.
var ErrRefused = errors.New("the command of sample rows is refused")

// tableMargin is how long before the first retained minute a table can have been made, and still be named by its sections.
// A table that is deleted earlier only widens bounds.
const tableMargin = samplerow.FineRetention

// Index states which edge-epochs the segments of one minute and direction have. Each is in at most one segment, so it is counted once.
type Index struct {
	// Stored is indexed by epoch offset.
	Stored       [samplerow.MinuteEpochCount]roaring.Bitmap
	segmentCount uint32
}

// ReadIndex returns the index of minute in direction.
func ReadIndex(db pebble.Reader, minute traffic.Epoch, direction traffic.Direction) (*Index, error) {
	index := &Index{}
	return index, scanMarkers(db, direction, minute, minute+1, func(_ segmentID, marker *rowpb.Marker) error { return index.addMarker(marker, nil) })
}

// addMarker fails if the index has an edge-epoch of marker, or mayStore, unless nil, rejects one.
func (i *Index) addMarker(marker *rowpb.Marker, mayStore func(epochOffset uint32, edge traffic.EdgeID) bool) error {
	i.segmentCount++
	for _, group := range marker.GetGroups() {
		edges, err := decodeEdges(group)
		if err != nil {
			return err
		}
		offset := group.GetEpochOffset()
		if i.Stored[offset].Intersects(edges) {
			return fmt.Errorf("the epoch at offset %d has rows of edge %d", offset, roaring.And(&i.Stored[offset], edges).Minimum())
		}
		for iterator := edges.Iterator(); mayStore != nil && iterator.HasNext(); {
			if edge := traffic.EdgeID(iterator.Next()); !mayStore(offset, edge) {
				return fmt.Errorf("the epoch at offset %d has no summary of edge %d that this shard counts", offset, edge)
			}
		}
		i.Stored[offset].Or(edges)
	}
	return nil
}

func checkEpochOffset(group *rowpb.Group) error {
	if group.GetEpochOffset() >= samplerow.MinuteEpochCount {
		return fmt.Errorf("a group has the epoch offset %d", group.GetEpochOffset())
	}
	return nil
}

// decodeEdges also checks the other fields of group that a reader uses as indexes.
func decodeEdges(group *rowpb.Group) (*roaring.Bitmap, error) {
	if err := checkEpochOffset(group); err != nil {
		return nil, err
	}
	edges := roaring.New()
	return edges, edges.UnmarshalBinary(group.GetEdges())
}

// Apply adds the writes of an encoded rowpb.Command to batch. mayStore reports whether the shard takes rows of
// an edge-epoch. An error that does not wrap ErrRefused is a failure of the database.
func Apply(db pebble.Reader, batch *pebble.Batch, encoded []byte, mayStore func(traffic.Epoch, traffic.EdgeID) bool) error {
	command := &rowpb.Command{}
	if err := proto.Unmarshal(encoded, command); err != nil {
		return fmt.Errorf("%w as malformed: %w", ErrRefused, err)
	}
	horizons, err := ReadHorizons(db)
	if err != nil {
		return err
	}
	var ids []segmentID
	for _, segment := range command.GetSegments() {
		id, marker := segmentID{minute: traffic.Epoch(segment.GetMinute()), direction: traffic.Direction(segment.GetDirection())}, segment.GetMarker()
		isRepeated := slices.ContainsFunc(ids, func(other segmentID) bool { return other.minute == id.minute && other.direction == id.direction })
		if isRepeated || segment.GetMinute() < horizons.GetFirstMinute() || id.minute != samplerow.FindMinute(id.minute) || segment.GetDirection() >= traffic.DirectionCount ||
			!hasValidLists(segment) {
			return fmt.Errorf("%w: the segment of epoch %d is malformed, repeated or expired", ErrRefused, id.minute)
		}
		index, err := ReadIndex(db, id.minute, id.direction)
		if err != nil {
			return err
		}
		id.number = index.segmentCount
		if err := index.addMarker(marker, func(offset uint32, edge traffic.EdgeID) bool { return mayStore(id.minute+traffic.Epoch(offset), edge) }); err != nil {
			return fmt.Errorf("%w: in the minute of epoch %d, %w", ErrRefused, id.minute, err)
		}
		ids = append(ids, id)
	}
	for position, segment := range command.GetSegments() {
		err = errors.Join(err, writeSegment(batch, ids[position], segment, horizons))
	}
	if table := command.GetTable(); table != nil {
		err = errors.Join(err, batch.Set(encodeTableKey(traffic.Direction(command.GetTableDirection()), table.GetId()), table.GetLevels(), nil))
	}
	if command.GetHorizons() != nil {
		err = errors.Join(err, raiseHorizons(batch, horizons, command.GetHorizons()))
	}
	return err
}

// hasValidLists reports whether the lists of segment that share their indexes have equal lengths, and each tier exists. Readers rely on that.
func hasValidLists(segment *rowpb.Segment) bool {
	chunks, pages := segment.GetMarker().GetChunks(), segment.GetMarker().GetPages()
	hasLength := func(length int, lists ...[]uint32) bool {
		return !slices.ContainsFunc(lists, func(list []uint32) bool { return len(list) != length })
	}
	return hasLength(len(segment.GetChunks()), chunks.GetTiers(), chunks.GetFirstCustomers(), chunks.GetLastCustomers(), chunks.GetRowCounts()) &&
		!slices.ContainsFunc(chunks.GetTiers(), func(tier uint32) bool { return tier >= samplerow.TierCount }) &&
		hasLength(len(segment.GetPages()), pages.GetFirstEdges(), pages.GetLastEdges()) &&
		!slices.ContainsFunc(segment.GetMarker().GetGroups(), func(group *rowpb.Group) bool {
			return !hasLength(len(group.GetRisenWeights()), group.GetRisenCustomers())
		})
}

func writeSegment(batch *pebble.Batch, id segmentID, segment *rowpb.Segment, horizons *rowpb.Horizons) error {
	value, err := proto.MarshalOptions{Deterministic: true}.Marshal(segment.GetMarker())
	err = errors.Join(err, batch.Set(id.encodeKey(kindMarker), value, nil))
	for index, tier := range segment.GetMarker().GetChunks().GetTiers() {
		if kind := selectChunkKind(tier); id.minute >= selectHorizon(horizons, kind) {
			err = errors.Join(err, batch.Set(id.encodePartKey(kind, index), segment.GetChunks()[index], nil))
		}
	}
	for index, page := range segment.GetPages() {
		err = errors.Join(err, batch.Set(id.encodePartKey(kindPage, index), page, nil))
	}
	return err
}

// raiseHorizons deletes from the previous horizons on, so that the ranges of successive commands do not overlap.
func raiseHorizons(batch *pebble.Batch, previous, target *rowpb.Horizons) error {
	next := &rowpb.Horizons{
		FirstMinute:     max(previous.GetFirstMinute(), target.GetFirstMinute()),
		FirstFineMinute: max(previous.GetFirstFineMinute(), target.GetFirstFineMinute(), target.GetFirstMinute()),
	}
	value, err := proto.MarshalOptions{Deterministic: true}.Marshal(next)
	err = errors.Join(err, batch.Set([]byte{KeyPrefix, kindHorizons}, value, nil))
	for _, kind := range append([]byte{kindConflicts}, segmentKinds...) {
		if first, end := selectHorizon(previous, kind), selectHorizon(next, kind); first < end {
			err = errors.Join(err, batch.DeleteRange(encodeMinuteKey(kind, first), encodeMinuteKey(kind, end), nil))
		}
	}
	findTableID := func(horizons *rowpb.Horizons) uint64 {
		return uint64(max(horizons.GetFirstMinute()-int64(tableMargin), 0)) << 32
	}
	for direction := range traffic.Direction(traffic.DirectionCount) {
		if first, end := findTableID(previous), findTableID(next); first < end {
			err = errors.Join(err, batch.DeleteRange(encodeTableKey(direction, first), encodeTableKey(direction, end), nil))
		}
	}
	return err
}
