package testcluster

import (
	"cmp"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/api/client"
	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/contract"
	"github.com/rivermark/sketchmon/internal/coordinator"
	"github.com/rivermark/sketchmon/internal/setup/configfile"
	"github.com/rivermark/sketchmon/internal/setup/provision"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// Options describes a cluster. The zero value selects one shard with one coordinator.
type Options struct {
	ShardCount int
	// MemberCount is the number of coordinators in each shard.
	MemberCount int
	// Retention is that of coordinator.Config.
	Retention time.Duration
	// EditProvision and EditConfig, unless nil, change what "init" gets, and each coordinator's configuration.
	EditProvision func(*provision.Options)
	EditConfig    func(*coordinator.Config)
}

// Cluster holds coordinators and hosts, whose addresses exist only in its network.
// Its methods, and those of Node and Host, are for the test's goroutine.
type Cluster struct {
	// Shards lists the coordinators by shard number. It excludes those of StartDrill.
	Shards [][]*Node
	// Logger discards its records unless the test has the flag -log.
	Logger *slog.Logger

	t            *testing.T
	options      Options
	network      *Network
	directory    string
	clientConfig client.Config
	drills       []*Node
	hosts        []*Host
	relays       []*Relay
	// isolatedShards is indexed by shard number.
	isolatedShards map[int]bool
	syncLimit      syncLimit
}

// Start creates a cluster with an empty roster, and returns once all its shards have had time to register.
// It must be called within Run. The cluster stops when the test ends.
func Start(t *testing.T, options Options) *Cluster {
	c := &Cluster{
		Logger:         slog.New(slog.DiscardHandler),
		t:              t,
		options:        options,
		network:        NewNetwork(),
		directory:      t.TempDir(),
		isolatedShards: map[int]bool{},
	}
	if *shouldShowLog {
		c.Logger = slog.New(slog.NewTextHandler(t.Output(), nil))
	}
	files, err := provision.Create(c.describeProvision(options))
	testkit.RequireNoError(t, err)
	testkit.RequireNoError(t, configfile.Load(files.AdminClientFile, &c.clientConfig))
	t.Cleanup(c.stop)
	c.startCoordinators(files)
	return c
}

// AddShard runs "init --add-shard", and returns once the new shard has had time to register.
func (c *Cluster) AddShard() { c.AddLayerShard(catalog.Layer{}) }

// AddLayerShard is AddShard with "--layer" and "--max-delay".
func (c *Cluster) AddLayerShard(layer catalog.Layer) {
	files, err := provision.AddShards(filepath.Join(c.directory, "cluster"), c.describeMachines(len(c.Shards)), 0, provision.ShardRole{Layer: layer})
	testkit.RequireNoError(c.t, err)
	c.startCoordinators(files)
}

func (c *Cluster) startCoordinators(files provision.Cluster) {
	for _, created := range files.Coordinators {
		config, err := coordinator.LoadConfig(created.ConfigFile)
		testkit.RequireNoError(c.t, err)
		if c.options.EditConfig != nil {
			c.options.EditConfig(&config)
		}
		if created.Shard == len(c.Shards) {
			c.Shards = append(c.Shards, nil)
		}
		n := c.newNode(config.Name, config)
		c.Shards[created.Shard] = append(c.Shards[created.Shard], n)
		n.loadDataDirectory()
		n.Start()
	}
	time.Sleep(5 * time.Second)
}

func (c *Cluster) describeProvision(options Options) provision.Options {
	described := provision.Options{
		Directory: filepath.Join(c.directory, "cluster"),
		Contract:  contract.Default(),
		Sketch:    traffic.SketchKeyed,
		Retention: options.Retention,
	}
	// With these targets no edge and no relay rounds a count.
	described.Contract.Edge = contract.Target{RelativeError: 0.01, MinPackets: 1}
	described.Contract.Region = described.Contract.Edge
	for shard := range cmp.Or(options.ShardCount, 1) {
		described.Shards = append(described.Shards, c.describeMachines(shard))
	}
	if options.EditProvision != nil {
		options.EditProvision(&described)
	}
	return described
}

func (c *Cluster) describeMachines(shard int) (nodes []provision.Node) {
	for index := range cmp.Or(c.options.MemberCount, 1) {
		node, err := provision.ParseNode(fmt.Sprintf("shard%d-%d=127.0.%d.%d", shard, index, shard, index+1))
		testkit.RequireNoError(c.t, err)
		nodes = append(nodes, node)
	}
	return nodes
}

func (c *Cluster) stop() {
	for _, h := range c.hosts {
		h.Stop()
	}
	for _, r := range c.relays {
		r.Stop()
	}
	for _, n := range slices.Concat(c.ListNodes(), c.drills) {
		n.Client.Close()
		n.Stop()
	}
	c.network.CloseConnections()
	// The bubble must outlast the timers of connections that are closing.
	time.Sleep(time.Minute)
}

// ListNodes returns the coordinators of all shards.
func (c *Cluster) ListNodes() []*Node { return slices.Concat(c.Shards...) }

// Admin returns the client of the first running coordinator of shard 0, or of its first one if none runs.
func (c *Cluster) Admin() *client.Client {
	return c.Shards[0][max(slices.IndexFunc(c.Shards[0], (*Node).IsRunning), 0)].Client
}

// StartShard starts the stopped coordinators of shard.
func (c *Cluster) StartShard(shard int) {
	for _, n := range c.Shards[shard] {
		n.Start()
	}
}

// StopShard stops the running coordinators of shard, as SIGTERM does.
func (c *Cluster) StopShard(shard int) {
	for _, n := range c.Shards[shard] {
		n.Stop()
	}
}

// CutShardPower calls CutPower on the coordinators of shard.
func (c *Cluster) CutShardPower(shard int) {
	for _, n := range c.Shards[shard] {
		n.CutPower()
	}
}

// SetShardIsolated blocks or heals the routes between shard and the other shards. Edges and clients still reach it.
// The bytes that wait on a blocked route arrive when it heals.
func (c *Cluster) SetShardIsolated(shard int, isIsolated bool) {
	c.isolatedShards[shard] = isIsolated
	for _, source := range c.ListNodes() {
		for _, target := range c.ListNodes() {
			if from, to := source.Config.Shard, target.Config.Shard; from != to {
				source.SetRouteBlocked(target, c.isolatedShards[from] || c.isolatedShards[to])
			}
		}
	}
}

// IsShardIsolated returns what SetShardIsolated has last set for shard.
func (c *Cluster) IsShardIsolated(shard int) bool { return c.isolatedShards[shard] }

// StartHTTPServer serves handler at address, a host:port of the cluster's network, until the test ends. It can be an Alertmanager.
func (c *Cluster) StartHTTPServer(address string, handler http.Handler) {
	listener, err := c.network.Listen(address)
	testkit.RequireNoError(c.t, err)
	ServeHTTP(c.t, listener, handler)
}

// ServeHTTP serves handler on listener until the test ends.
func ServeHTTP(t *testing.T, listener net.Listener, handler http.Handler) {
	server := &http.Server{Handler: handler}
	go func() { _ = server.Serve(listener) }() // It fails only after Close.
	t.Cleanup(func() { _ = server.Close() })
}
