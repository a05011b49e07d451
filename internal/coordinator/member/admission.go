package member

import (
	"context"
	"slices"
	"strconv"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"github.com/rivermark/sketchmon/internal/errortype"
	"github.com/rivermark/sketchmon/internal/setup/credential"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// The gRPC metadata with which a caller states whom it means. An address and a certificate do not
// prove that: addresses are reused, and a backup can be another cluster's.
const (
	clusterMetadataKey = "cluster-id"
	shardMetadataKey   = "shard"
)

// callerShardMetadataKey has the caller's own shard.
const callerShardMetadataKey = "caller-shard"

// recentCallAge exceeds the interval of a coordinator's routine polls.
const recentCallAge = 3 * traffic.EpochDuration

// ClusterID returns a digest of the hash secret, which never changes, or "" without a catalog.
func (m *Member) ClusterID() string {
	current := m.Store.State().Catalog
	if current.Version() == 0 {
		return ""
	}
	return credential.ComputeClusterID(current.NewestSchema().HashSecret)
}

// RequireShard makes a call with the result fail unless it reaches the shard with the given number.
func RequireShard(ctx context.Context, number int) context.Context {
	return metadata.AppendToOutgoingContext(ctx, shardMetadataKey, strconv.Itoa(number))
}

// AdmitCall is the server interceptor that refuses a call which this coordinator cannot stand for. The caller tries the next address.
func (m *Member) AdmitCall(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
	wasEmpty := m.Store.State().Catalog.Version() == 0
	if err := m.checkCall(ctx); err != nil {
		return nil, err
	}
	reply, err := handler(ctx, request)
	// An empty member passes every check, and handler can wait until it has joined a copy or a replaced generation.
	if wasEmpty {
		if err := m.checkCall(ctx); err != nil {
			return nil, err
		}
	}
	return reply, err
}

func (m *Member) checkCall(ctx context.Context) error {
	for _, own := range [...][2]string{{clusterMetadataKey, m.ClusterID()}, {shardMetadataKey, strconv.Itoa(m.Shard)}} {
		key, actual := own[0], own[1]
		if expected := metadata.ValueFromIncomingContext(ctx, key); len(expected) > 0 && expected[0] != "" && actual != "" && expected[0] != actual {
			return errortype.Errorf(errortype.ErrPeerUnreachable, "coordinator %s has the %s %s, and the caller expects %s", m.Name, key, actual, expected[0])
		}
	}
	return m.admitSender(ctx)
}

// NoteShardCount records that an edge knows count shards. That shows a shard which a recovery has left out, even if it is down.
func (m *Member) NoteShardCount(count int32) {
	for highest := m.statedShardCount.Load(); count > highest && m.Store.State().IsRosterUnconfirmed(); highest = m.statedShardCount.Load() {
		m.statedShardCount.CompareAndSwap(highest, count)
	}
}

// ListUnknownShards returns the other shards that have called lately and are not in the catalog. Only a leader registers its shard.
// Until the confirmation of a recovery, it also has the last shard that an edge knows, if the catalog lacks that.
func (m *Member) ListUnknownShards() (numbers []int32) {
	known := append(m.Store.State().Catalog.ShardNumbers(), m.Shard)
	for number, calledAt := range m.shardCallTimes.Range {
		if !slices.Contains(known, number.(int)) && time.Since(calledAt.(time.Time)) < recentCallAge {
			numbers = append(numbers, int32(number.(int)))
		}
	}
	if !m.Store.State().IsRosterUnconfirmed() {
		m.statedShardCount.Store(0)
	}
	if last := m.statedShardCount.Load() - 1; last > 0 && !slices.Contains(known, int(last)) {
		numbers = append(numbers, last)
	}
	return numbers
}
