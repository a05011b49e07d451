package store

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
)

// ErrBlobVersion indicates that a blob was replaced after its writer had read it.
var ErrBlobVersion = errors.New("the blob has another version")

// Blob is a small named value that is replaced by compare-and-swap.
type Blob struct {
	Name string `json:"name"`
	// Version is the number of writes. A blob that was never written has version 0.
	Version uint64 `json:"version"`
	Data    []byte `json:"data"`
	// Parts are further values, which a write replaces one by one. It deletes an empty one. They need feature version 4.
	Parts map[string][]byte `json:"parts,omitempty"`
}

// EncodeBlob returns the command that stores blob if the stored version is blob.Version - 1.
func EncodeBlob(blob Blob) ([]byte, error) {
	payload, err := json.Marshal(blob)
	return append([]byte{commandBlob}, payload...), err
}

// ReadBlob returns the blob with the given name, without its parts.
func (s *Store) ReadBlob(name string) (Blob, error) {
	blob, err := readBlob(s.db.Load(), name)
	return blob, s.checkRead(err)
}

// ReadBlobWithParts returns the blob with the given name, and the parts of that version.
func (s *Store) ReadBlobWithParts(name string) (Blob, error) {
	blob, key := Blob{Name: name, Parts: map[string][]byte{}}, encodeBlobKey(name)
	err := scanRange(s.db.Load(), key, encodeBlobKey(name+"\x01"), func(found, value []byte) error {
		if len(found) == len(key) {
			return json.Unmarshal(value, &blob)
		}
		blob.Parts[string(found[len(key)+1:])] = bytes.Clone(value)
		return nil
	})
	return blob, s.checkRead(err)
}

func encodeBlobKey(name string) []byte { return append([]byte{prefixBlob}, name...) }

func readBlob(db *pebble.DB, name string) (Blob, error) {
	blob := Blob{Name: name}
	value, err := readValue(db, encodeBlobKey(name))
	if errors.Is(err, ErrNotFound) {
		return blob, nil
	} else if err != nil {
		return blob, err
	}
	return blob, json.Unmarshal(value, &blob)
}

func (u *update) replaceBlob(payload []byte) error {
	var blob Blob
	if err := json.Unmarshal(payload, &blob); err != nil {
		return u.refuse(fmt.Errorf("%w: %w", errMalformedCommand, err))
	}
	stored, err := readBlob(u.db, blob.Name)
	if err != nil {
		return err
	}
	if blob.Version != stored.Version+1 {
		return u.refuse(fmt.Errorf("write version %d of %q over version %d: %w", blob.Version, blob.Name, stored.Version, ErrBlobVersion))
	}
	u.state.amending.noteBlob(blob)
	for part, data := range blob.Parts {
		if key := encodeBlobKey(blob.Name + "\x00" + part); len(data) == 0 {
			err = errors.Join(err, u.batch.Delete(key, nil))
		} else {
			err = errors.Join(err, u.batch.Set(key, data, nil))
		}
	}
	if len(blob.Parts) > 0 {
		blob.Parts = nil
		payload, _ = json.Marshal(blob) // Its fields have no invalid values.
	}
	return errors.Join(err, u.batch.Set(encodeBlobKey(blob.Name), payload, nil))
}
