package rowstore

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
)

// partReader reads chunks and pages, fastest in ascending order. Unlike visitValue, it copies no value, and
// searches the levels of the database once. It is not safe for concurrent use.
type partReader struct {
	db pebble.Reader
	// iterators is indexed by the kind of key.
	iterators map[byte]*pebble.Iterator
}

// visitPart calls visit with the value at index of a segment, which is valid only during the call. It can fail with ErrDeleted.
func (r *partReader) visitPart(id segmentID, kind byte, index int, visit func([]byte) error) (err error) {
	iterator, key := r.iterators[kind], id.encodePartKey(kind, index)
	if iterator == nil {
		if iterator, err = r.db.NewIter(&pebble.IterOptions{LowerBound: []byte{KeyPrefix, kind}, UpperBound: []byte{KeyPrefix, kind + 1}}); err != nil {
			return err
		}
		if r.iterators == nil {
			r.iterators = map[byte]*pebble.Iterator{}
		}
		r.iterators[kind] = iterator
	}
	if !iterator.SeekGE(key) || !bytes.Equal(iterator.Key(), key) {
		if err := iterator.Error(); err != nil {
			return err
		}
		return ErrDeleted
	}
	value, err := iterator.ValueAndErr()
	if err != nil {
		return err
	}
	if err := visit(value); err != nil {
		return fmt.Errorf("the value of key %x: %w", key, err)
	}
	return nil
}

func (r *partReader) close() (err error) {
	for _, iterator := range r.iterators {
		err = errors.Join(err, iterator.Close())
	}
	return err
}
