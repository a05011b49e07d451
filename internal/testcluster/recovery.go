package testcluster

import (
	"bytes"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"google.golang.org/grpc"

	"github.com/rivermark/sketchmon/internal/api/client"
	"github.com/rivermark/sketchmon/internal/coordinator"
	"github.com/rivermark/sketchmon/internal/coordinator/replica"
	"github.com/rivermark/sketchmon/internal/testkit"
)

// This file holds the operator's recovery commands.

// Backup is the result of "sketchmon backup".
type Backup struct {
	Shard int
	Data  []byte
}

// loadReplicaConfig returns the configuration with which the operator calls the peer address of n.
func (n *Node) loadReplicaConfig() replica.Config {
	config, err := n.Config.LoadReplicaConfig()
	testkit.RequireNoError(n.cluster.t, err)
	config.DialOptions = append(config.DialOptions, grpc.WithContextDialer(n.cluster.network.Dial))
	return config
}

// TakeBackup runs "sketchmon backup" on the node.
func (n *Node) TakeBackup() (Backup, error) {
	var data bytes.Buffer
	err := replica.Backup(n.cluster.t.Context(), n.loadReplicaConfig(), &data)
	return Backup{Shard: n.Config.Shard, Data: data.Bytes()}, err
}

// Restore erases the node's disk and runs "sketchmon restore" on it. It does not start the coordinator.
func (n *Node) Restore(backup Backup) error {
	n.EraseDisk()
	return n.EditDataDirectory(func(directory string) error {
		return replica.Restore(directory, n.Config.Name, bytes.NewReader(backup.Data), n.ReadClock())
	})
}

// Force stops the coordinator and runs "sketchmon recover force --after" on it. after may be zero. It does not start the coordinator.
func (n *Node) Force(after time.Time) error {
	now := slices.MaxFunc([]time.Time{n.ReadClock(), after}, time.Time.Compare)
	return n.EditDataDirectory(func(directory string) error { return replica.ForceGroup(directory, now) })
}

// RestoreShard erases the disks of the backup's shard, and restores its first coordinator. It starts none.
func (c *Cluster) RestoreShard(backup Backup) error {
	for _, n := range c.Shards[backup.Shard] {
		n.EraseDisk()
	}
	return c.Shards[backup.Shard][0].Restore(backup)
}

// StartDrill restores backup on a further machine with new addresses, and starts it beside the live shard.
func (c *Cluster) StartDrill(backup Backup) (*Node, error) {
	number := len(c.drills) + 1
	endpoint := fmt.Sprint("drill", number)
	newListener := func(port int) coordinator.Listener {
		return coordinator.Listener{Listen: fmt.Sprintf("127.1.0.%d:%d", number, port)}
	}
	config := c.Shards[backup.Shard][0].Config
	config.DataDirectory = filepath.Join(c.directory, endpoint)
	config.API, config.Ingest, config.Peer = newListener(1), newListener(2), newListener(3)
	config.Peers = []string{config.Peer.Address()}
	n := c.newNode(endpoint, config)
	c.drills = append(c.drills, n)
	if err := n.Restore(backup); err != nil {
		return nil, err
	}
	n.Start()
	return n, nil
}

// CreateEmpty erases the node's disk and runs "sketchmon recover empty" on it, with the coordinators of
// sourceShard as its peers. It does not start the coordinator.
func (n *Node) CreateEmpty(sourceShard int) error {
	var addresses []string
	for _, source := range n.cluster.Shards[sourceShard] {
		addresses = append(addresses, source.Config.Peer.Address())
	}
	return n.createEmpty(coordinator.MemberSource{PeerAddresses: addresses})
}

// CreateEmptyWithMembers is CreateEmpty with --members.
func (n *Node) CreateEmptyWithMembers() error {
	members := map[string]string{}
	for _, member := range n.cluster.Shards[n.Config.Shard] {
		members[member.Config.Name] = member.Config.Peer.Address()
	}
	return n.createEmpty(coordinator.MemberSource{Members: members})
}

func (n *Node) createEmpty(source coordinator.MemberSource) error {
	n.EraseDisk()
	options := coordinator.Options{Now: n.ReadClock, Dial: n.cluster.network.Dial}
	return n.EditDataDirectory(func(string) error {
		return coordinator.CreateEmptyShard(n.cluster.t.Context(), n.Config, source, options)
	})
}

// Activate runs "sketchmon recover activate" with a client file that has the URLs of nodes, or by default
// of all but the drills. Its shard_count does not contradict shardCount.
func (c *Cluster) Activate(shardCount int, nodes ...*Node) error {
	config := c.Shards[0][0].Client.Config()
	config.URLs, config.ShardCount = nil, 0
	if len(nodes) == 0 {
		nodes = c.ListNodes()
	}
	for _, n := range nodes {
		config.URLs = append(config.URLs, n.Config.APIURL())
	}
	operator, err := client.New(config)
	testkit.RequireNoError(c.t, err)
	defer operator.Close()
	_, err = operator.Activate(c.t.Context(), shardCount)
	return err
}
