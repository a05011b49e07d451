package uplink

import (
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/edge/spool"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/ingestpb"
)

// lead announces a leader of shard 0 with plenty of credits. activation may be nil.
func (c *scriptedCoordinator) lead(term uint64, activation *ingestpb.Activation) {
	configuration := &ingestpb.Configuration{}
	if activation != nil {
		configuration.Activations = append(configuration.Activations, activation)
	}
	leadership := &ingestpb.Leadership{Term: term, ShardTerm: term, IsLeader: true}
	c.send(&ingestpb.CoordinatorMessage{Leadership: leadership, Configuration: configuration, CreditCount: 100})
}

// answer acknowledges the summaries of ages for a generation of shard 0.
func (f *fixture) answer(sender *scriptedCoordinator, generation uint64, outcome ingestpb.Acknowledgement_Outcome, ages ...int) {
	for _, age := range ages {
		sender.send(&ingestpb.CoordinatorMessage{Acknowledgements: []*ingestpb.Acknowledgement{{
			Epoch: int64(f.startEpoch) - int64(age), Outcome: outcome, Activation: &ingestpb.Activation{Generation: generation},
		}}})
	}
}

func TestEdgeRefillsTheLiveShardAfterAnActivatedCopy(t *testing.T) {
	runFixture(t, func(_ *testing.T, f *fixture) {
		f.a.lead(1, nil)
		f.seal(9)
		f.answer(f.a, 0, accepted, 9)
		advance(5 * time.Minute)
		backupEpoch := traffic.EpochAt(time.Now())
		f.seal(8)
		f.answer(f.a, 0, accepted, 8)
		f.expectSummaries(f.a, 9, 8)

		f.b.lead(2, &ingestpb.Activation{Generation: 5, LostEpoch: int64(backupEpoch)})
		f.seal(7, 6)
		f.expectSummaries(f.b, 8, 7, 6)
		f.answer(f.b, 5, accepted, 8, 7)
		f.answer(f.b, 5, ingestpb.Acknowledgement_OUTCOME_EXPIRED, 6)

		f.b.resign()
		f.a.lead(1, nil)
		f.expectSummaries(f.a, 8, 7, 6)
		f.answer(f.a, 0, accepted, 8, 7, 6)
		advance(time.Minute)
		f.c.lead(2, nil)
		f.expectSummaries(f.a)
		f.expectSummaries(f.c)
	})
}

func TestLateAcknowledgementOfTheLostGenerationDoesNotEndARefill(t *testing.T) {
	runFixture(t, func(_ *testing.T, f *fixture) {
		f.seal(1)
		f.b.lead(2, &ingestpb.Activation{Generation: 5, LostEpoch: int64(f.startEpoch)})
		f.answer(f.a, 0, accepted, 1)
		f.b.send(&ingestpb.CoordinatorMessage{CreditCount: 1})
		f.expectSummaries(f.b, 1)
		f.c.lead(3, &ingestpb.Activation{Generation: 5, LostEpoch: int64(f.startEpoch)})
		f.expectSummaries(f.c, 1)
	})
}

func TestRefusalEndsTheRefillOfASummary(t *testing.T) {
	runFixture(t, func(_ *testing.T, f *fixture) {
		f.a.lead(1, nil)
		f.seal(9, 8, 7)
		f.answer(f.a, 0, accepted, 9, 8, 7)
		activation := &ingestpb.Activation{Generation: 5}
		f.b.lead(2, activation)
		f.expectSummaries(f.b, 9, 8, 7)
		f.answer(f.b, 5, ingestpb.Acknowledgement_OUTCOME_EXPIRED, 9)
		f.answer(f.b, 5, ingestpb.Acknowledgement_OUTCOME_CONFLICT, 8)
		f.answer(f.b, 5, ingestpb.Acknowledgement_OUTCOME_INVALID, 7)
		advance(time.Minute)
		f.c.lead(3, activation)
		f.expectSummaries(f.b)
		f.expectSummaries(f.c)
	})
}

func TestNewIdentityRefillsNothingOfTheEarlierOne(t *testing.T) {
	runFixture(t, func(_ *testing.T, f *fixture) {
		f.seal(1)
		f.answer(f.a, 0, accepted, 1)
		replacement := f.config.Credential
		replacement.EdgeID++
		f.SetCredential(replacement)
		advance(time.Second)
		f.b.lead(2, &ingestpb.Activation{Generation: 5})
		f.expectSummaries(f.b)
		f.expectEvents("configuration")
	})
}

// Every cluster numbers its edges from 1. Within one, a rotation keeps the authority, and a new authority keeps the token.
func TestEqualEdgeIDRefillsOnlyItsOwnCluster(t *testing.T) {
	for name, test := range map[string]struct {
		tokenSuffix, authoritySuffix string
		expectedAges                 []byte
	}{
		"rotated token":   {"2", "", []byte{1}},
		"new authority":   {"", "\n", []byte{1}},
		"another cluster": {"2", "\n", nil},
	} {
		t.Run(name, func(t *testing.T) {
			runFixture(t, func(_ *testing.T, f *fixture) {
				f.seal(1)
				f.answer(f.a, 0, accepted, 1)
				replacement := f.config.Credential
				replacement.Token += test.tokenSuffix
				replacement.Authority += test.authoritySuffix
				f.SetCredential(replacement)
				advance(time.Second)
				f.b.lead(2, &ingestpb.Activation{Generation: 5})
				f.expectSummaries(f.b, test.expectedAges...)
			})
		})
	}
}

func TestMayBeLostComparesTheActivationOfTheReceiptsShard(t *testing.T) {
	activations := []*ingestpb.Activation{{Shard: 0}, {Shard: 1, Generation: 30, PreviousGeneration: 20, LostEpoch: 100}}
	for receipt, expected := range map[spool.Receipt]bool{
		{Shard: 0, Epoch: 200}:                 false,
		{Shard: 0, Generation: 30}:             true,
		{Shard: 1, Generation: 30, Epoch: 200}: false,
		{Shard: 1, Generation: 20, Epoch: 93}:  false,
		{Shard: 1, Generation: 20, Epoch: 94}:  true,
		{Shard: 1, Generation: 0, Epoch: 1}:    true,
		{Shard: 1, Generation: 40, Epoch: 1}:   true,
		{Shard: 2}:                             true,
	} {
		if actual := mayBeLost(receipt, activations); actual != expected {
			t.Errorf("mayBeLost(%+v) = %t, expected %t", receipt, actual, expected)
		}
	}
}
