package coordinator

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net"
	"slices"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/coordinator/member"
	"github.com/rivermark/sketchmon/internal/coordinator/peer"
	"github.com/rivermark/sketchmon/internal/coordinator/peercall"
	"github.com/rivermark/sketchmon/internal/coordinator/replica"
)

// MemberSource tells CreateEmptyShard the members of a shard.
type MemberSource struct {
	// PeerAddresses are those of running coordinators of other shards. The default is Config.FirstShardPeers.
	PeerAddresses []string
	// Members has the peer address of each member by name, for a shard that no other knows. With it, nobody is asked.
	Members map[string]string
}

// CreateEmptyShard writes to config's data directory a copy of its shard that has no data.
func CreateEmptyShard(ctx context.Context, config Config, source MemberSource, options Options) error {
	options = options.applyDefaults()
	replicaConfig, err := config.LoadReplicaConfig()
	if err != nil {
		return err
	}
	replicaConfig.FileSystem = options.FileSystem
	if len(source.Members) > 0 {
		shard, err := describeDeclaredShard(config, source.Members)
		if err != nil {
			return err
		}
		return replica.CreateGeneration(replicaConfig, listReplicaMembers(shard, config), options.Now())
	}
	peerAddresses := source.PeerAddresses
	if len(peerAddresses) == 0 {
		peerAddresses = config.FirstShardPeers
	}
	pool := peer.NewPool(append(replicaConfig.DialOptions, grpc.WithContextDialer(options.Dial)), config.AddressOverrides)
	defer pool.Close()
	err = fmt.Errorf("no coordinator has listed the members of shard %d; give --peer, with the peer address of a running coordinator of another shard, "+
		"or --members if none knows the shard", config.Shard)
	for _, address := range peerAddresses {
		shard, fetchErr := fetchShard(ctx, pool, address, config.Shard)
		if fetchErr == nil {
			return replica.CreateGeneration(replicaConfig, listReplicaMembers(shard, config), options.Now())
		}
		err = errors.Join(err, fetchErr)
	}
	return err
}

// describeDeclaredShard returns the shard with the peer addresses of members. Until a member has published
// its ingest address, that has the port of config's.
func describeDeclaredShard(config Config, members map[string]string) (shard catalog.Shard, _ error) {
	if len(members)%2 == 0 || members[config.Name] == "" {
		return shard, fmt.Errorf("--members has %d names, expected an odd number that includes %q", len(members), config.Name)
	}
	_, ingestPort, err := net.SplitHostPort(config.Ingest.Address())
	if err != nil {
		return shard, err
	}
	for _, name := range slices.Sorted(maps.Keys(members)) {
		host, _, err := net.SplitHostPort(members[name])
		if err != nil {
			return shard, fmt.Errorf("--members has no peer address for %q: %w", name, err)
		}
		shard.Members = append(shard.Members, catalog.Member{Name: name, PeerAddress: members[name], IngestAddress: net.JoinHostPort(host, ingestPort)})
	}
	return shard, nil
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
