package store

import (
	"encoding/binary"
	"errors"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// The changes of an earlier first shard can be in flight while the shard reports its version to an activation.
func TestSealRefusesChangesThatWereFetchedBeforeIt(t *testing.T) {
	s := newTestStore(t, 1)
	s.enroll(1, 1)
	command, err := EncodeCopiedChanges([]catalog.Change{{Version: 2}}, 0)
	s.check(errors.Join(err, s.execute(EncodeSeal(7)).Err, s.execute(EncodeSeal(8)).Err, s.execute(EncodeSeal(8)).Err))
	s.restart()
	for _, seal := range []uint64{0, 7} {
		if err := s.execute(GuardCommand(seal, command)).Err; !errors.Is(err, catalog.ErrVersionMismatch) {
			t.Errorf("a copy under seal %d returned %v, expected ErrVersionMismatch", seal, err)
		}
	}
	if err := s.execute(EncodeSeal(7)).Err; !errors.Is(err, catalog.ErrConflict) {
		t.Errorf("an earlier seal returned %v, expected ErrConflict", err)
	}
	for _, malformed := range [][]byte{{commandGuard}, encodeKey(commandGuard, 8), {commandSeal, 1}} {
		if err := s.execute(malformed).Err; !errors.Is(err, errMalformedCommand) {
			t.Errorf("the command %v returned %v, expected errMalformedCommand", malformed, err)
		}
	}
	s.check(s.execute(GuardCommand(8, command)).Err)
}

func TestOnlyTheActivationOfItsOwnGenerationEndsACopy(t *testing.T) {
	s := newTestStore(t, 1)
	s.enroll(1, 1)
	s.check(s.execute(EncodeRetirement("replaced")).Err)
	backupTime := traffic.Epoch(40).Start().Add(time.Second)
	value := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, 7), uint64(backupTime.UnixNano()))
	s.check(s.db.Load().Set([]byte{prefixRecoveryGeneration}, value, pebble.NoSync))
	s.restart()
	if state := s.State(); *state.Recovery != (Recovery{Generation: 7, FirstEpoch: 40}) || state.Retirement != "replaced" {
		t.Fatalf("the state has %+v and the retirement %q, expected generation 7 from epoch 40", state.Recovery, state.Retirement)
	}
	for _, activation := range []catalog.ShardActivation{{Shard: 0, Generation: 7}, {Shard: 1, Generation: 6}, {Shard: 1, Generation: 7}} {
		s.change(catalog.Change{Activation: &catalog.Activation{Shards: []catalog.ShardActivation{activation}}})
		for range 2 {
			if expected := activation.Shard == 0 || activation.Generation == 6; s.State().IsInactive() != expected {
				t.Errorf("after %+v, IsInactive is %t", activation, !expected)
			}
			s.restart()
		}
	}
}
