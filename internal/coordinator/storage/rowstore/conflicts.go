package rowstore

import (
	"encoding/binary"
	"errors"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/cockroachdb/pebble/v2"

	"github.com/rivermark/sketchmon/internal/traffic"
)

// The store records a conflict here in the command that detects it, so the record lasts as long as the rows.
// For example, the rows of edge 5 stop counting once a clone sends a summary of their epoch, even if it never sends rows.

// AddConflicts states that two hosts have sent summaries of epoch as each of edges. No answer then counts their rows.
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
	value, err := unite(stored[epoch], edges).ToBytes()
	return errors.Join(err, batch.Set(encodeMinuteKey(kindConflicts, epoch), value, nil))
}

// readConflicts returns the edges that are in conflict in each epoch from first to last that has any.
func readConflicts(db pebble.Reader, first, last traffic.Epoch) (map[traffic.Epoch]*roaring.Bitmap, error) {
	iterator, err := db.NewIter(&pebble.IterOptions{LowerBound: encodeMinuteKey(kindConflicts, first), UpperBound: encodeMinuteKey(kindConflicts, last+1)})
	if err != nil {
		return nil, err
	}
	conflicts := map[traffic.Epoch]*roaring.Bitmap{}
	for isValid := iterator.First(); isValid && err == nil; isValid = iterator.Next() {
		var value []byte
		if value, err = iterator.ValueAndErr(); err == nil {
			edges := roaring.New()
			conflicts[traffic.Epoch(binary.BigEndian.Uint64(iterator.Key()[2:]))], err = edges, edges.UnmarshalBinary(value)
		}
	}
	return conflicts, errors.Join(err, iterator.Close())
}
