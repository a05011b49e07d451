package store

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/rivermark/sketchmon/internal/catalog"
)

// maxPendingJoinCount limits what the holders of tokens can store while the first shard is unreachable.
const maxPendingJoinCount = 10_000

// EncodePendingJoin returns the command that adds join to State.PendingJoins, unless the catalog has it.
func EncodePendingJoin(join catalog.Join) ([]byte, error) {
	payload, err := json.Marshal(join)
	return append([]byte{commandPendingJoin}, payload...), err
}

// findPendingJoin returns the position in PendingJoins of the host of join.
func (s *State) findPendingJoin(join catalog.Join) (index int, isFound bool) {
	return slices.BinarySearchFunc(s.PendingJoins, join, func(a, b catalog.Join) int { return bytes.Compare(a.TokenHash, b.TokenHash) })
}

// LacksJoin reports whether join tells something that neither the catalog nor PendingJoins has.
func (s *State) LacksJoin(join catalog.Join) bool {
	if index, isFound := s.findPendingJoin(join); isFound {
		stored := s.PendingJoins[index]
		if stored.EndEpoch != 0 || join.EndEpoch == 0 && join.Name == stored.Name && bytes.Equal(join.JoinTokenHash, stored.JoinTokenHash) {
			return join.FirstEpoch < stored.FirstEpoch && s.FeatureVersion >= catalog.ThirdFeatureVersion
		}
	}
	return s.Catalog.LacksJoin(join)
}

// PendingJoin is a join with the name and region of its token.
type PendingJoin struct {
	catalog.Join
	JoinToken, Region string
}

// ListPendingJoins returns PendingJoins with their tokens. The roster may lack each host from its FirstEpoch onward.
func (s *State) ListPendingJoins() (joins []PendingJoin) {
	for _, join := range s.PendingJoins {
		token, _ := s.Catalog.ResolveJoinToken(join) // A join is pending only while that succeeds.
		joins = append(joins, PendingJoin{join, token.Name, token.Region})
	}
	return joins
}

func encodePendingJoinKey(join catalog.Join) []byte {
	return append([]byte{prefixPendingJoin}, join.TokenHash...)
}

func (u *update) addPendingJoin(payload []byte) error {
	var join catalog.Join
	if err := json.Unmarshal(payload, &join); err != nil {
		return u.refuse(fmt.Errorf("%w: %w", errMalformedCommand, err))
	}
	if !u.state.LacksJoin(join) {
		return nil
	}
	pending := u.state.PendingJoins
	index, isFound := u.state.findPendingJoin(join)
	later := pending[index:]
	if isFound {
		firstEpoch := min(join.FirstEpoch, pending[index].FirstEpoch)
		if pending[index].EndEpoch != 0 {
			join = pending[index]
		}
		join.FirstEpoch = firstEpoch
		later = later[1:]
	} else if len(pending) >= maxPendingJoinCount {
		return u.refuse(fmt.Errorf("shard %d has its limit of %d joins that wait for the first shard", u.shard, maxPendingJoinCount))
	}
	u.state.PendingJoins = slices.Concat(pending[:index], []catalog.Join{join}, later)
	encoded, err := json.Marshal(join)
	return errors.Join(err, u.batch.Set(encodePendingJoinKey(join), encoded, nil))
}

// deleteResolvedJoins deletes the pending joins that the catalog now has, or whose tokens have leaked.
func (u *update) deleteResolvedJoins() (err error) {
	u.state.PendingJoins = slices.DeleteFunc(slices.Clone(u.state.PendingJoins), func(join catalog.Join) bool {
		if u.state.Catalog.LacksJoin(join) {
			return false
		}
		err = errors.Join(err, u.batch.Delete(encodePendingJoinKey(join), nil))
		return true
	})
	return err
}

func readPendingJoins(db *pebble.DB, state *State) error {
	return scanPrefix(db, prefixPendingJoin, func(_, value []byte) error {
		var join catalog.Join
		err := json.Unmarshal(value, &join)
		state.PendingJoins = append(state.PendingJoins, join)
		return err
	})
}
