package uplink

import (
	"testing"

	"github.com/cespare/xxhash/v2"

	"github.com/rivermark/sketchmon/proto/ingestpb"
)

func TestNewLeaderGetsOnlyASummaryThatItLacks(t *testing.T) {
	for name, test := range map[string]struct {
		age          int
		data         byte
		expectedAges []byte
	}{"the same bytes": {1, 1, nil}, "other bytes": {1, 9, []byte{1}}, "another epoch": {2, 1, []byte{1}}} {
		t.Run(name, func(t *testing.T) {
			runFixture(t, func(t *testing.T, f *fixture) {
				f.seal(1)
				f.expectSummaries(f.a, 1)
				f.b.send(&ingestpb.CoordinatorMessage{
					Leadership:    &ingestpb.Leadership{Term: 2, ShardTerm: 2, IsLeader: true},
					StoredSummary: &ingestpb.StoredSummary{Epoch: int64(f.startEpoch) - int64(test.age), Digest: xxhash.Sum64([]byte{test.data})},
				})
				f.expectSummaries(f.b, test.expectedAges...)
				if actual := len(f.spool.PendingEpochs()); actual != len(test.expectedAges) {
					t.Errorf("%d summaries are pending, expected %d", actual, len(test.expectedAges))
				}
			})
		})
	}
}
