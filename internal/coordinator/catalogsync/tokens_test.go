package catalogsync

import (
	"context"
	"errors"
	"testing"

	"google.golang.org/grpc"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/coordinator/member"
	"github.com/rivermark/sketchmon/internal/coordinator/peer"
	"github.com/rivermark/sketchmon/internal/coordinator/store"
	"github.com/rivermark/sketchmon/internal/errortype"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/proto/peerpb"
)

// mockCommitter records whether the first shard has received a revocation.
type mockCommitter struct {
	peerpb.CoordinatorClient
	isCalled bool
}

func (m *mockCommitter) CommitJoinTokenRevocation(context.Context, *peerpb.JSON, ...grpc.CallOption) (*peerpb.JSON, error) {
	m.isCalled = true
	return peer.EncodeJSON(api.JoinToken{}, nil)
}

// testadmin-5: a member of release 2b44958 would erase the token's refused hosts.
func TestFurtherShardForwardsNoRevocationDuringTheUpgrade(t *testing.T) {
	for _, test := range []struct {
		shard, featureVersion int
		expected              error
	}{
		{catalog.FirstShard + 1, catalog.SecondFeatureVersion, errortype.ErrConflict},
		{catalog.FirstShard + 1, catalog.ThirdFeatureVersion, nil},
		{catalog.FirstShard, catalog.SecondFeatureVersion, nil},
	} {
		shardStore, _, applyCommand := openTestStore(t, test.shard)
		command, err := store.EncodeCopiedChanges([]catalog.Change{{Version: 1, FeatureVersion: test.featureVersion}}, 0)
		testkit.RequireNoError(t, err)
		applyCommand(command)
		committer := &mockCommitter{}
		admin := &Admin{member: &member.Member{Shard: test.shard, Store: shardStore}, committer: committer}
		if _, err := admin.RevokeJoinToken(t.Context(), "fra", false); !errors.Is(err, test.expected) || committer.isCalled != (test.expected == nil) {
			t.Errorf("shard %d at feature version %d returns %v with isCalled %t, expected %v", test.shard, test.featureVersion, err, committer.isCalled, test.expected)
		}
	}
}
