package store

import (
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/rivermark/sketchmon/internal/catalog"
)

// checkpointInterval is the number of changes between two checkpoints of the catalog. It limits a start's replay,
// and makes the write of a checkpoint, which delays the commands after it, rare. See journal/autoscaling.md.
const checkpointInterval = 1 << 16

// checkpointValueBytes limits each value of a part, because a snapshot or a backup sends a value in one message.
const checkpointValueBytes = 256 << 10

// writeCheckpoint replaces the checkpoint. A release of the first feature version would not
// replace it when it discards changes, so such a shard has none.
func (u *update) writeCheckpoint() error {
	if u.state.FeatureVersion == catalog.FirstFeatureVersion {
		return nil
	}
	parts, err := u.state.Catalog.EncodeCheckpoint()
	err = errors.Join(err, u.batch.DeleteRange([]byte{prefixCheckpoint}, []byte{prefixCheckpoint + 1}, nil))
	for index, part := range parts {
		for offset := 0; offset < len(part); offset += checkpointValueBytes {
			value := part[offset:min(offset+checkpointValueBytes, len(part))]
			err = errors.Join(err, u.batch.Set(encodeKey(prefixCheckpoint, uint64(index), uint64(offset)), value, nil))
		}
	}
	return err
}

// readCheckpoint returns the checkpoint's catalog. It returns an empty one if there is no checkpoint of a
// known format up to lastVersion, since the changes alone also give the catalog.
func readCheckpoint(db *pebble.DB, lastVersion uint64) (*catalog.Catalog, error) {
	var parts [][]byte
	readErr := scanPrefix(db, prefixCheckpoint, func(key, value []byte) error {
		if decodeFirstField(key) >= uint64(len(parts)) {
			parts = append(parts, nil)
		}
		parts[len(parts)-1] = append(parts[len(parts)-1], value...)
		return nil
	})
	restored, err := catalog.DecodeCheckpoint(parts)
	if err != nil || restored.Version() > lastVersion {
		restored = catalog.New()
	}
	return restored, readErr
}
