package coordinator

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/coordinator/member"
	"github.com/rivermark/sketchmon/internal/coordinator/peer"
	"github.com/rivermark/sketchmon/internal/coordinator/peercall"
	"github.com/rivermark/sketchmon/internal/coordinator/replica"
)

// CreateEmptyShard writes to config's data directory a copy of its shard that has no data. It takes the
// shard's members from a running coordinator of another shard, at peerAddresses or else at FirstShardPeers.
func CreateEmptyShard(ctx context.Context, config Config, peerAddresses []string, options Options) error {
	options = options.applyDefaults()
	replicaConfig, err := config.LoadReplicaConfig()
	if err != nil {
		return err
	}
	replicaConfig.FileSystem = options.FileSystem
	if len(peerAddresses) == 0 {
		peerAddresses = config.FirstShardPeers
	}
	pool := peer.NewPool(append(replicaConfig.DialOptions, grpc.WithContextDialer(options.Dial)), config.AddressOverrides)
	defer pool.Close()
	err = fmt.Errorf("no coordinator has listed the members of shard %d; give --peer, with the peer address of a running coordinator of another shard", config.Shard)
	for _, address := range peerAddresses {
		shard, fetchErr := fetchShard(ctx, pool, address, config.Shard)
		if fetchErr == nil {
			return replica.CreateGeneration(replicaConfig, listReplicaMembers(shard, config), options.Now())
		}
		err = errors.Join(err, fetchErr)
	}
	return err
}

// fetchShard returns the entry with the given number in the shard map of the coordinator at address.
func fetchShard(ctx context.Context, pool *peer.Pool, address string, number int) (catalog.Shard, error) {
	ctx, cancel := context.WithTimeout(ctx, 2*member.RemoteTimeout)
	defer cancel()
	state, err := member.NewActivationClient(pool, "", address, nil).DescribeMember(ctx, &emptypb.Empty{})
	if err != nil {
		return catalog.Shard{}, err
	}
	shards := peercall.DecodeShards(state.ShardMap)
	index := slices.IndexFunc(shards, func(shard catalog.Shard) bool { return shard.Number == number && len(shard.Members) > 0 })
	if index < 0 {
		return catalog.Shard{}, fmt.Errorf("coordinator %s at %s does not know shard %d", state.Name, address, number)
	}
	return shards[index], nil
}

// listReplicaMembers is the inverse of member.DescribeShard. Every member starts with the settings of config.
func listReplicaMembers(shard catalog.Shard, config Config) (members []replica.Member) {
	for _, listed := range shard.Members {
		described := config.ReplicaMember()
		if listed.Name != config.Name {
			described.Name, described.Address = listed.Name, listed.PeerAddress
			described.Metadata[member.IngestAddressKey] = listed.IngestAddress
		}
		members = append(members, described)
	}
	return members
}
