package store

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/coordinator/storage/history"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/historypb"
)

// replaySummaryCommands applies a seeded log of summaries and cutoffs, and returns a digest of each outcome and of the
// keys after each step. It writes history's markers and the sizes of late summaries directly.
func replaySummaryCommands(t *testing.T, featureVersion int) (digest string, outcomes map[Outcome]bool) {
	const stepCount, epochLevel, lateMinuteLevel = 1500, 0, 129
	s, random, hash := newTestStore(t, 0), rand.New(rand.NewPCG(1, 2)), sha256.New()
	s.execute(EncodeFeatureVersion(featureVersion))
	s.enroll(1, 0, 0, 0, 0)
	setMarker := func(level byte, first traffic.Epoch, revision uint64) {
		encoded, err := proto.Marshal(&historypb.Marker{Revision: revision})
		s.check(err)
		s.check(s.db.Load().Set(binary.BigEndian.AppendUint64([]byte{history.KeyPrefix, level}, uint64(first)), encoded, pebble.NoSync))
	}
	outcomes = map[Outcome]bool{}
	for step := range stepCount {
		// The last fifth of the log is a day later, so that the late cutoff passes the earlier summaries.
		newest := traffic.Epoch(step/10 + step*5/(4*stepCount)*(traffic.EpochsPerDay-100))
		epoch := max(0, newest-traffic.Epoch(random.IntN(40)))
		switch kind := random.IntN(20); {
		case kind < 8:
			var summaries []Summary
			for range 1 + random.IntN(4) {
				data := []byte{byte(random.IntN(12) / 11)}
				summaries = append(summaries, Summary{max(0, epoch-traffic.Epoch(random.IntN(3))), traffic.EdgeID(1 + random.IntN(5)), data})
			}
			for _, outcome := range s.execute(EncodeSummaries(summaries)).Outcomes {
				outcomes[outcome] = true
				hash.Write([]byte{byte(outcome)})
			}
		case kind < 12:
			s.execute(EncodeCutoff(max(0, newest-12)))
		case kind < 18:
			for _, stored := range s.State().StoredEpochs() {
				setMarker(epochLevel, stored, s.State().Epoch(stored).Revision())
			}
			for unit := range history.ScanUnits(s.State().Feed.Before(s.State().Cutoff), s.State().Cutoff) {
				if int(unit.First)/6%2 == step%2 {
					setMarker(lateMinuteLevel, unit.First, unit.Revision())
				}
			}
		case kind < 19:
			key := encodeKey(prefixLateIndex, uint64(epoch))
			if value, err := readValue(s.db.Load(), key); err == nil && binary.BigEndian.Uint64(value) > 0 {
				s.check(s.db.Load().Set(key, slices.Concat(binary.BigEndian.AppendUint64(nil, 6<<30), value[8:]), pebble.NoSync))
			}
			s.restart()
		}
		for _, prefix := range []byte{prefixChecksums, prefixEpochIndex, prefixLateCutoff, prefixLateIndex, prefixCutoff, prefixSummary} {
			s.check(scanPrefix(s.db.Load(), prefix, func(key, value []byte) error {
				_, err := fmt.Fprintf(hash, "%x=%x;", key, value)
				return err
			}))
		}
	}
	return fmt.Sprintf("%x", hash.Sum(nil)[:8]), outcomes
}

// A member of release 94e35a2e applies the same log during an upgrade. The digests are those of its store.
func TestSummaryCommandsApplyAsInTheLastRelease(t *testing.T) {
	for featureVersion, expected := range map[int]string{1: "07a0a8daf0d7c6c7", 2: "7bf37e4c4be0b182", 3: "ec884f2b7bd19a96"} {
		actual, outcomes := replaySummaryCommands(t, featureVersion)
		if actual != expected {
			t.Errorf("the digest in feature version %d is %s, expected %s", featureVersion, actual, expected)
		}
		for _, outcome := range []Outcome{Accepted, Duplicate, Conflict, NotEnrolled, Deferred, RecordedConflict} {
			if featureVersion == catalog.ThirdFeatureVersion && !outcomes[outcome] {
				t.Errorf("the log has no outcome %d", outcome)
			}
		}
	}
}
