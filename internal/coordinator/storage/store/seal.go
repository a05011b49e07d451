package store

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"github.com/rivermark/sketchmon/internal/catalog"
)

// A seal makes a shard's version of the catalog final for the earlier generations of the first shard: a copy
// of changes applies only under the seal that was in force when they were fetched. See journal/activation.md.

// EncodeSeal returns the command that raises State.Seal to generation. The store refuses a lower one.
func EncodeSeal(generation uint64) []byte { return encodeKey(commandSeal, generation) }

func (u *update) applySeal(payload []byte) error {
	if len(payload) != 8 {
		return u.refuse(errMalformedCommand)
	}
	generation := binary.BigEndian.Uint64(payload)
	if generation < u.state.Seal {
		return u.refuse(fmt.Errorf("%w: shard %d is sealed for generation %d of the first shard, which follows generation %d",
			catalog.ErrConflict, u.shard, u.state.Seal, generation))
	}
	u.state.Seal = generation
	return u.batch.Set([]byte{prefixSeal}, payload, nil)
}

// GuardCommand returns command, which copies changes, in the form that applies only while State.Seal is seal.
func GuardCommand(seal uint64, command []byte) []byte {
	if seal == 0 {
		return command
	}
	return append(encodeKey(commandGuard, seal), command...)
}

// splitGuard is the inverse of GuardCommand. The command is empty if guarded is malformed.
func splitGuard(guarded []byte) (seal uint64, command []byte) {
	const headerBytes = 1 + 8
	switch {
	case len(guarded) == 0 || guarded[0] != commandGuard:
		return 0, guarded
	case len(guarded) < headerBytes:
		return 0, nil
	}
	return decodeFirstField(guarded), guarded[headerBytes:]
}

// checkSeal fails unless the command's changes were fetched under the present seal.
func (u *update) checkSeal() error {
	if u.guard != u.state.Seal {
		return fmt.Errorf("the changes were fetched under seal %d, and the shard has seal %d: %w", u.guard, u.state.Seal, catalog.ErrVersionMismatch)
	}
	return nil
}

// EncodeRetirement returns the command that sets State.Retirement to reason, unless that is set.
func EncodeRetirement(reason string) []byte { return append([]byte{commandRetirement}, reason...) }

func (u *update) applyRetirement(reason []byte) error {
	// The log of a forced member can end with the retirement of the previous generation.
	if u.state.Retirement != "" || u.state.Recovery != nil {
		return nil
	}
	u.state.Retirement = string(reason)
	return u.batch.Set([]byte{prefixRetirement}, reason, nil)
}

// restoreFences reads Seal and Retirement.
func (s *State) restoreFences(db *pebble.DB) error {
	return errors.Join(
		scanPrefix(db, prefixSeal, func(_, value []byte) error {
			s.Seal = binary.BigEndian.Uint64(value)
			return nil
		}),
		scanPrefix(db, prefixRetirement, func(_, value []byte) error {
			s.Retirement = string(value)
			return nil
		}),
	)
}

// FindLeastGeneration returns the lowest generation that may speak for the shard with the given number.
func (s *State) FindLeastGeneration(shard int) uint64 {
	generation := s.Catalog.Recoveries().FindActivation(shard).Generation
	if shard == catalog.FirstShard {
		return max(generation, s.Seal)
	}
	return generation
}
