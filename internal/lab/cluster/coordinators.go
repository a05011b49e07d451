package cluster

import (
	"cmp"
	"fmt"
	"path/filepath"

	"github.com/rivermark/sketchmon/internal/api/client"
	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/coordinator"
	"github.com/rivermark/sketchmon/internal/loopback"
	"github.com/rivermark/sketchmon/internal/setup/configfile"
	"github.com/rivermark/sketchmon/internal/setup/provision"
)

// CoordinatorsPerShard is the size of every shard.
const CoordinatorsPerShard = 3

// Nodes is the names and loopback addresses of a cluster's coordinators.
type Nodes struct {
	Shards       [][]provision.Node
	reservations []loopback.Reservation
}

// ReserveNodes reserves the ports of shardCount shards until Release, so that a coordinator can start and restart at
// any time. Each shardsPerGroup consecutive shards share machines. The APIs get the ports from firstAPIPort on, if it is not 0 and they are free.
func ReserveNodes(shardCount, shardsPerGroup, firstAPIPort int) (*Nodes, error) {
	nodes := &Nodes{Shards: make([][]provision.Node, shardCount)}
	var err error
	reserve := func(preferredPort int) coordinator.Listener {
		reservation, reserveErr := loopback.Reserve(preferredPort)
		if err = cmp.Or(err, reserveErr); reserveErr == nil {
			nodes.reservations = append(nodes.reservations, reservation)
		}
		return coordinator.Listener{Listen: reservation.Address}
	}
	for index := range shardCount * CoordinatorsPerShard {
		apiPort := 0
		if firstAPIPort != 0 {
			apiPort = firstAPIPort + index
		}
		number := index / CoordinatorsPerShard
		name := fmt.Sprint("coordinator-", number/shardsPerGroup*CoordinatorsPerShard+index%CoordinatorsPerShard+1)
		if number%shardsPerGroup > 0 {
			name = catalog.FormatMemberName(name, number)
		}
		nodes.Shards[number] = append(nodes.Shards[number], provision.Node{
			Name:   name,
			API:    reserve(apiPort),
			Ingest: reserve(0),
			Peer:   reserve(0),
		})
	}
	if err != nil {
		nodes.Release()
		return nil, err
	}
	return nodes, nil
}

// Release frees the ports.
func (n *Nodes) Release() {
	for _, reservation := range n.reservations {
		reservation.Release()
	}
	n.reservations = nil
}

func (c *Cluster) startCoordinators() (err error) {
	shardsPerGroup := max(1, c.options.ShardsPerGroup)
	if c.nodes, err = ReserveNodes(max(1, c.options.ShardCount)*shardsPerGroup, shardsPerGroup, c.options.FirstAPIPort); err != nil {
		return err
	}
	files, err := provision.Create(provision.Options{
		Directory: filepath.Join(c.Directory, "cluster"), Shards: c.nodes.Shards,
		Sketch:         c.options.Sketch,
		Layer:          catalog.Layer{MaxDelay: c.options.MaxDelay},
		AnonymousReads: true, Retention: cmp.Or(c.options.Retention, DefaultRetention),
	})
	if err != nil {
		return err
	}
	var environment []string
	if c.options.CoordinatorCores > 0 {
		environment = []string{fmt.Sprintf("GOMAXPROCS=%d", c.options.CoordinatorCores)}
	}
	c.printf("Starting %d coordinators in %s.\n", len(files.Coordinators), c.Directory)
	for _, node := range files.Coordinators {
		started, err := c.startProcess(node.Name, environment, "coordinator", "--config", node.ConfigFile)
		if err != nil {
			return err
		}
		c.coordinatorProcesses = append(c.coordinatorProcesses, started)
		c.Coordinators = append(c.Coordinators, Coordinator{
			Name:       node.Name,
			Machine:    catalog.FindMachine(node.Name),
			PID:        started.PID(),
			APIURL:     node.APIURL,
			Shard:      node.Shard,
			ConfigFile: node.ConfigFile,
		})
	}
	c.AdminConfigFile = files.AdminClientFile
	var clientConfig client.Config
	if err := configfile.Load(c.AdminConfigFile, &clientConfig); err != nil {
		return err
	}
	c.Client, err = client.New(clientConfig)
	return err
}
