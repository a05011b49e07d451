package store

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"maps"

	"github.com/cockroachdb/pebble/v2"

	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// EncodePendingAmendment returns the command that adds spans to the State.PendingAmendments of an edge, unless the catalog has them.
func EncodePendingAmendment(id traffic.EdgeID, spans traffic.EpochSpans) ([]byte, error) {
	payload, err := json.Marshal(spans)
	return append(encodeKey(commandPendingAmendment, uint64(id)), payload...), err
}

// ListNewSpans returns those of spans that neither the catalog nor PendingAmendments has for an edge.
func (s *State) ListNewSpans(id traffic.EdgeID, spans traffic.EpochSpans) traffic.EpochSpans {
	return s.Catalog.ListNewSpans(id, spans).DeleteContained(s.PendingAmendments[id])
}

// ListAmendments returns the amendments within period that a catalog of version may lack. Version 0 selects all.
func (s *State) ListAmendments(period traffic.EpochSpan, version uint64) catalog.Amendments {
	listed := s.PendingAmendments.Clip(period).Add(s.ListUnrepeatedAmendments(period))
	if version < s.Catalog.Version() {
		return listed.Add(s.Catalog.Amendments().Clip(period))
	}
	return listed
}

func (u *update) addPendingAmendment(payload []byte) error {
	var spans traffic.EpochSpans
	if len(payload) < 8 || json.Unmarshal(payload[8:], &spans) != nil {
		return u.refuse(errMalformedCommand)
	}
	id := traffic.EdgeID(binary.BigEndian.Uint64(payload))
	if spans = u.state.ListNewSpans(id, traffic.EpochSpans{}.Add(spans...)); len(spans) == 0 {
		return nil
	}
	u.state.PendingAmendments = u.state.PendingAmendments.Add(catalog.Amendments{id: spans})
	return u.writePendingAmendment(id)
}

// deleteResolvedAmendments deletes the pending spans that the catalog now has, or has pruned.
func (u *update) deleteResolvedAmendments() (err error) {
	u.state.PendingAmendments = maps.Clone(u.state.PendingAmendments)
	for id, spans := range u.state.PendingAmendments {
		if remaining := u.state.Catalog.ListNewSpans(id, spans); len(remaining) < len(spans) {
			u.state.PendingAmendments[id] = remaining
			err = errors.Join(err, u.writePendingAmendment(id))
		}
	}
	maps.DeleteFunc(u.state.PendingAmendments, func(_ traffic.EdgeID, spans traffic.EpochSpans) bool { return len(spans) == 0 })
	return err
}

func (u *update) writePendingAmendment(id traffic.EdgeID) error {
	key, spans := encodeKey(prefixPendingAmendment, uint64(id)), u.state.PendingAmendments[id]
	if len(spans) == 0 {
		return u.batch.Delete(key, nil)
	}
	encoded, err := json.Marshal(spans)
	return errors.Join(err, u.batch.Set(key, encoded, nil))
}

func readPendingAmendments(db *pebble.DB, state *State) error {
	state.PendingAmendments = catalog.Amendments{}
	return scanPrefix(db, prefixPendingAmendment, func(key, value []byte) error {
		var spans traffic.EpochSpans
		err := json.Unmarshal(value, &spans)
		state.PendingAmendments[traffic.EdgeID(decodeFirstField(key))] = spans
		return err
	})
}
