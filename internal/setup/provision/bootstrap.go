package provision

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"

	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/coordinator"
	"github.com/rivermark/sketchmon/internal/coordinator/control/backups"
	"github.com/rivermark/sketchmon/internal/coordinator/member"
	"github.com/rivermark/sketchmon/internal/coordinator/replica"
	"github.com/rivermark/sketchmon/internal/coordinator/storage/store"
)

// This file creates a cluster in two steps, for a platform that gives each coordinator secrets and an empty volume.

// secretsMachineName is that of the directory which has the secrets of all coordinators.
const secretsMachineName = "coordinators"

// CreateSecrets writes a cluster's directory without any data. Clients reach its API at address, which is HOST[:PORT].
func CreateSecrets(directory, address string) (Cluster, error) {
	node, err := ParseNode(secretsMachineName + "=" + address)
	if err != nil {
		return Cluster{}, fmt.Errorf("%q is not HOST or HOST:PORT", address)
	}
	// A coordinator behind a forwarded port has TLS also if its clients dial loopback.
	node.API = coordinator.Listener{Listen: fmt.Sprint(":", defaultPort), Advertise: node.API.Address()}
	if err := checkEmpty(directory); err != nil {
		return Cluster{}, err
	}
	if err := writeSecrets(directory); err != nil {
		return Cluster{}, err
	}
	if err := writeMachine(directory, node); err != nil {
		return Cluster{}, err
	}
	return layout{Shards: [][]Node{{node}}}.writeClusterFiles(directory, nil)
}

// Bootstrap writes the first data of a new cluster of one shard for the coordinator with config. Its peers then
// join it with empty directories. Each one's name is the first label of its host name. It reads the Contract, Sketch and Dimensions of options.
func Bootstrap(ctx context.Context, config coordinator.Config, options Options) error {
	firstChange, err := newFirstChange(options)
	if err = errors.Join(err, config.Validate()); err != nil {
		return err
	}
	if config.Shard != catalog.FirstShard {
		return fmt.Errorf("shard is %d, and only shard %d starts a cluster", config.Shard, catalog.FirstShard)
	}
	members := []replica.Member{config.ReplicaMember()}
	for _, address := range config.Peers {
		host, _, _ := net.SplitHostPort(address)
		name, _, _ := strings.Cut(host, ".")
		if net.ParseIP(host) != nil || name == "" || (name == config.Name) != (address == config.Peer.Address()) {
			return fmt.Errorf("the host name of peer %q does not start with that coordinator's name; create such a cluster with `sketchmon init`", address)
		}
		if name != config.Name {
			other := config.ReplicaMember()
			other.Name, other.Address = name, address
			members = append(members, other)
		}
	}
	if len(members) != len(config.Peers) || len(members)%2 == 0 {
		return fmt.Errorf("peers has %d addresses, and needs an odd number that includes %s", len(config.Peers), config.Peer.Address())
	}
	if address := config.FindListeningPeer(ctx, coordinator.Options{}); address != "" {
		return fmt.Errorf("the coordinator at %s is running, so the cluster exists; an empty coordinator joins it by itself", address)
	}
	if err := checkNoBackupExists(ctx, config); err != nil {
		return err
	}
	firstChange.FeatureVersion, firstChange.Shards = catalog.FeatureVersion, []catalog.Shard{member.DescribeShard(catalog.FirstShard, members)}
	return replica.BootstrapFirstMember(members, config.DataDirectory, func(batch *pebble.Batch) error {
		return errors.Join(store.WriteFeatureVersion(batch, catalog.FeatureVersion), store.WriteChange(batch, firstChange))
	})
}

// checkNoBackupExists refuses secrets that a cluster has already used. A new one's backups would become the latest, and expire that one's.
func checkNoBackupExists(ctx context.Context, config coordinator.Config) error {
	if !config.Backups.IsSet() {
		return nil
	}
	replicaConfig, err := config.LoadReplicaConfig()
	if err != nil {
		return err
	}
	repository, err := backups.Open(ctx, config.Backups, config.Shard, replicaConfig)
	if err != nil {
		return err
	}
	stored, err := repository.List(ctx)
	if err != nil {
		return fmt.Errorf("list the stored backups: %w", err)
	}
	if index := slices.IndexFunc(stored, repository.IsOfCluster); index >= 0 {
		return fmt.Errorf("a cluster with these secrets has stored the backup %s; restore it, or create new secrets", stored[index].FormatID())
	}
	return nil
}
