package uplink

import (
	"fmt"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/rivermark/sketchmon/internal/setup/credential"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/ingestpb"
)

const accepted = ingestpb.Acknowledgement_OUTCOME_ACCEPTED

func TestOutcomeDecidesWhetherSummaryIsSentAgain(t *testing.T) {
	for outcome, test := range map[ingestpb.Acknowledgement_Outcome]struct {
		isResent bool
		events   []string
	}{
		accepted: {},
		ingestpb.Acknowledgement_OUTCOME_DUPLICATE: {},
		ingestpb.Acknowledgement_OUTCOME_CONFLICT:  {events: []string{"conflict: detail"}},
		ingestpb.Acknowledgement_OUTCOME_EXPIRED:   {events: []string{"expired: detail"}},
		ingestpb.Acknowledgement_OUTCOME_INVALID:   {events: []string{"invalid: detail"}},
		ingestpb.Acknowledgement_OUTCOME_NOT_ENDED: {isResent: true},
		ingestpb.Acknowledgement_OUTCOME_RETRY:     {isResent: true},
		99:                                         {isResent: true}, // from a newer coordinator
	} {
		t.Run(outcome.String(), func(t *testing.T) {
			runFixture(t, func(t *testing.T, f *fixture) {
				f.seal(1)
				f.expectSummaries(f.a, 1)
				f.acknowledge(f.a, 1, outcome)
				f.expectSummaries(f.a)
				advance(3 * retryDelay)
				if test.isResent {
					f.expectSummaries(f.a, 1)
				}
				f.expectSummaries(f.a)
				f.expectEvents(test.events...)
				if pending := f.spool.PendingEpochs(); (len(pending) > 0) != test.isResent {
					t.Errorf("epochs %v are pending", pending)
				}
			})
		})
	}
}

func TestEpochSealedEarlyCanBeSealedAgain(t *testing.T) {
	runFixture(t, func(_ *testing.T, f *fixture) {
		f.seal(0)
		f.acknowledge(f.a, 0, ingestpb.Acknowledgement_OUTCOME_NOT_ENDED)
		advance(time.Until(f.startEpoch.End()))
		f.seal(0)
		f.expectSummaries(f.a, 0)
	})
}

func TestBackfillSpendsCreditsOldestFirst(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.seal(4, 3, 2, 1)
		messages := f.expectSummaries(f.a, 1)
		if last := messages[len(messages)-1]; last.GetBacklogCount() != 3 || last.GetIsBackfill() {
			t.Errorf("the live message is %v, expected a backlog of 3", last)
		}
		f.a.send(&ingestpb.CoordinatorMessage{CreditCount: 2})
		for _, message := range f.expectSummaries(f.a, 4, 3) {
			if !message.GetIsBackfill() {
				t.Errorf("message %v is not marked as backfill", message)
			}
		}
		f.b.send(&ingestpb.CoordinatorMessage{CreditCount: 5})
		f.expectSummaries(f.a)
		f.expectSummaries(f.b)
	})
}

func TestHighestTermGetsWhatIsUnacknowledged(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.a.send(&ingestpb.CoordinatorMessage{CreditCount: 10})
		f.seal(2, 1)
		f.expectSummaries(f.a, 1, 2)
		f.b.announce(3)
		f.c.announce(2)
		f.expectSummaries(f.b, 1) // The credits ended with the leadership.
		f.expectSummaries(f.c)

		// A deposed leader's acknowledgement counts, but not its plan or configuration.
		f.acknowledge(f.a, 2, accepted)
		if pending := f.spool.PendingEpochs(); len(pending) != 1 || pending[0] != f.startEpoch-1 {
			t.Errorf("epochs %v are pending, expected only %d", pending, f.startEpoch-1)
		}
		f.a.send(&ingestpb.CoordinatorMessage{Plan: []byte("old"), Configuration: &ingestpb.Configuration{}})
		f.b.send(&ingestpb.CoordinatorMessage{Plan: []byte("new"), Configuration: &ingestpb.Configuration{}})
		f.expectEvents("configuration", "plan new")

		f.b.announce(4)
		f.expectSummaries(f.b, 1)
	})
}

func TestUnansweredSummaryIsSentAgainOnWorkingStream(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.a.send(&ingestpb.CoordinatorMessage{CreditCount: 1})
		f.seal(1)
		advance(resendDelay - time.Millisecond)
		f.expectSummaries(f.a, 1)
		advance(time.Millisecond)
		f.expectSummaries(f.a, 1)
		if actual := f.a.countStreams(); actual != 1 {
			t.Errorf("%d streams were opened, expected 1", actual)
		}
	})
}

func TestSilentStreamIsReplaced(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.a.update(func() { f.a.isSilent = true })
		f.seal(1)
		advance(silenceTimeout - time.Millisecond)
		countBefore := f.a.countStreams()
		advance(2 * minReconnectDelay)
		if actual := f.a.countStreams(); countBefore != 1 || actual != 2 || f.b.countStreams() != 1 {
			t.Errorf("%d streams were opened before the timeout and %d after, expected 1 and 2", countBefore, actual)
		}
	})
}

func TestReconnectsSlowlyAfterRefusedCredential(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.b.update(func() { f.b.refusal = status.Error(codes.Unavailable, "stopping") })
		f.c.update(func() { f.c.refusal = status.Error(codes.Unauthenticated, "revoked") })
		f.a.resign()
		f.SetAddresses([]string{"a:1"})
		f.SetAddresses(nil)
		advance(time.Minute)
		// The delays are 1 to 3 s after the first four, and 5 to 15 s.
		if unavailableCount, refusedCount := f.b.countStreams()-1, f.c.countStreams()-1; unavailableCount < 20 || unavailableCount > 65 || refusedCount < 4 || refusedCount > 13 {
			t.Errorf("%d and %d streams were opened in a minute, expected 20 to 65 and 4 to 13", unavailableCount, refusedCount)
		}
	})
}

func TestAdoptsRotatedTokenAfterRefusal(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		path := filepath.Join(t.TempDir(), "credential.yaml")
		testkit.RequireNoError(t, f.config.Credential.Save(path))
		loaded, err := credential.Load(path)
		testkit.RequireNoError(t, err)
		f.credential.Store(new(loaded))
		f.c.update(func() { f.c.refusal = status.Error(codes.Unauthenticated, "revoked") })
		f.SetAddresses([]string{"a:1"})
		f.SetAddresses(nil)
		for _, id := range []traffic.EdgeID{7, 8} {
			loaded.EdgeID = id
			loaded.Token = fmt.Sprint("token", id)
			testkit.RequireNoError(t, loaded.Save(path))
			// A rotation ends every stream, so the edge has no leader until it has adopted the token.
			f.a.resign()
			advance(2 * refusedReconnectDelay)
			f.a.announce(1)
			if encoded, err := f.FetchCustomerMap(t.Context(), 1, nil); err != nil || string(encoded) != "7token7" {
				t.Errorf("with edge_id %d in the file, the edge presents %q, %v, expected 7token7", id, encoded, err)
			}
		}
	})
}

func TestHintsAndDownloadsGoToLeaderOnly(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.SendHint(traffic.Ingress, 123)
		advance(0)
		hasHint := func(message *ingestpb.EdgeMessage) bool { return message.GetHint().GetPacketRate() == 123 }
		if !slices.ContainsFunc(f.expectSummaries(f.a), hasHint) || slices.ContainsFunc(f.expectSummaries(f.b), hasHint) {
			t.Error("the hint did not reach exactly the leader")
		}
		if encoded, err := f.FetchCustomerMap(t.Context(), 1, nil); err != nil || string(encoded) != "7secret" {
			t.Errorf("FetchCustomerMap returned %q, %v, expected both chunks", encoded, err)
		}
		f.SetAddresses([]string{"b:1", "c:1"})
		advance(0)
		if _, err := f.FetchCustomerMap(t.Context(), 1, nil); err == nil {
			t.Error("FetchCustomerMap succeeded after the leader's address was removed")
		}
	})
}

func TestClockOffsetNeedsMajority(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		for index, coordinator := range []*scriptedCoordinator{f.a, f.b} {
			coordinator.update(func() { coordinator.clockOffset = time.Second })
			f.ProbeClocks()
			advance(0)
			if actual, expected := f.HasClockOffset(), index == 1; actual != expected {
				t.Errorf("HasClockOffset() = %t with %d of 3 clocks off, expected %t", actual, index+1, expected)
			}
		}
	})
}

func TestPeriodicProbesShareOnePhaseOfTheEpoch(t *testing.T) {
	for offset := time.Duration(0); offset < traffic.EpochDuration; offset += 73 * time.Millisecond {
		l, now, edgeTime := link{}, time.Unix(1, 0), time.Unix(1e9, 0).Add(offset)
		l.startProbe(now, edgeTime)
		delay := l.nextProbeAt.Sub(now)
		if phase := (offset + delay) % traffic.EpochDuration; phase != probePhase || delay < 25*time.Second || delay > 95*time.Second {
			t.Errorf("the next probe is after %v at phase %v, expected 25 to 95 s and phase %v", delay, phase, probePhase)
		}
	}
}

func TestRedirectionIsAcceptedFromTheLeaderThatItDeposes(t *testing.T) {
	runFixture(t, func(_ *testing.T, f *fixture) {
		f.a.announce(0)
		f.b.announce(5)
		f.b.send(&ingestpb.CoordinatorMessage{Leadership: &ingestpb.Leadership{IsLeader: true}, Configuration: &ingestpb.Configuration{}})
		f.expectEvents("configuration")
	})
}
