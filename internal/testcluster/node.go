package testcluster

import (
	"context"
	"errors"
	"math/rand/v2"
	"os"
	"sync/atomic"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rivermark/sketchmon/internal/api/client"
	"github.com/rivermark/sketchmon/internal/coordinator"
	"github.com/rivermark/sketchmon/internal/coordinator/peer"
	"github.com/rivermark/sketchmon/internal/querybudget"
	"github.com/rivermark/sketchmon/internal/testkit"
)

// Node is the machine of one coordinator.
type Node struct {
	// Config is read at each Start.
	Config coordinator.Config
	// Client has the admin token, and calls only this coordinator.
	Client *client.Client
	// StopTimeout is that of coordinator.Options. After a Stop that it has ended, Start must wait for the disk.
	StopTimeout time.Duration
	// Memory is that of coordinator.Options.
	Memory *querybudget.Memory

	cluster *Cluster
	// endpoint names the source of the node's connections. A drill shares Config.Name with the node that it copies.
	endpoint   string
	fileSystem *vfs.MemFS
	// syncResumeTime is in Unix nanoseconds.
	syncResumeTime atomic.Int64
	diskUsage      atomic.Pointer[vfs.DiskUsage]
	// peers is nil until ReadCatalogLog needs it, and after Stop.
	peers       *peer.Pool
	clockOffset atomic.Int64
	// cancel is nil while the coordinator is stopped. done receives the result of coordinator.Run.
	cancel context.CancelFunc
	done   chan error
}

// clientEndpoint names the source of the operator's connections, which no fault blocks.
const clientEndpoint = "client"

func (c *Cluster) newNode(endpoint string, config coordinator.Config) *Node {
	n := &Node{Config: config, cluster: c, endpoint: endpoint, fileSystem: vfs.NewCrashableMem()}
	n.Client = n.NewClient(c.clientConfig.Token)
	return n
}

// NewClient returns a client that calls only this coordinator, with token.
func (n *Node) NewClient(token string) *client.Client {
	c, clientConfig := n.cluster, n.cluster.clientConfig
	clientConfig.URLs, clientConfig.Token = []string{n.Config.APIURL()}, token
	clientConfig.Dial = c.network.DialHTTP
	apiClient, err := client.New(clientConfig)
	testkit.RequireNoError(c.t, err)
	c.t.Cleanup(apiClient.Close)
	return apiClient
}

// IsRunning reports whether the coordinator was started and not stopped.
func (n *Node) IsRunning() bool { return n.cancel != nil }

// Start runs the coordinator in the background, unless it is running. An error of coordinator.Run fails the test at Stop.
func (n *Node) Start() {
	if n.IsRunning() {
		return
	}
	ctx, cancel := context.WithCancel(context.Background())
	config, done := n.Config, make(chan error, 1)
	n.cancel, n.done = cancel, done
	options := coordinator.Options{
		StopTimeout: n.StopTimeout,
		Memory:      n.Memory,
		Logger:      n.cluster.Logger,
		Now:         n.ReadClock,
		Listen:      n.cluster.network.Listen,
		Dial:        n.cluster.network.newDialer(n.endpoint),
		FileSystem:  sizedFS{stallingFS{n.fileSystem, &n.syncResumeTime, &n.cluster.syncLimit}, &n.diskUsage},
	}
	go func() { done <- coordinator.Run(ctx, config, options) }()
}

// Stop ends a running coordinator as SIGTERM does.
func (n *Node) Stop() {
	if !n.IsRunning() {
		return
	}
	if n.peers != nil {
		n.peers.Close()
		n.peers = nil
	}
	n.cancel()
	n.cancel = nil
	if err := <-n.done; err != nil && !errors.Is(err, coordinator.ErrStopTimeout) {
		n.cluster.t.Errorf("coordinator %s: %v", n.endpoint, err)
	}
}

// CutPower stops the coordinator, and drops what it has not synced. Nothing that it sends meanwhile arrives.
func (n *Node) CutPower() {
	synctest.Wait()
	crashed := n.fileSystem.CrashClone(vfs.CrashCloneCfg{})
	n.cluster.network.setIsolated(n.endpoint, n.Config.Peer.Address(), n.Config.Ingest.Address())
	n.Stop()
	n.cluster.network.setIsolated()
	n.fileSystem = crashed
}

// EraseDisk stops the coordinator, and empties its data directory.
func (n *Node) EraseDisk() {
	n.Stop()
	n.fileSystem = vfs.NewCrashableMem()
}

// SetClockOffset steps the node's wall clock to the true time plus offset.
func (n *Node) SetClockOffset(offset time.Duration) { n.clockOffset.Store(int64(offset)) }

// ReadClock reads the node's wall clock. It is safe for concurrent use.
func (n *Node) ReadClock() time.Time { return time.Now().Add(time.Duration(n.clockOffset.Load())) }

// SetRouteBlocked blocks or heals the connections that n makes to the peer address of target.
func (n *Node) SetRouteBlocked(target *Node, isBlocked bool) {
	n.cluster.network.setBlocked(route{n.endpoint, target.Config.Peer.Address()}, isBlocked)
}

// EditDataDirectory stops the coordinator, and lets edit use its data directory on the operating system's
// file system, as the recovery commands do.
func (n *Node) EditDataDirectory(edit func(directory string) error) error {
	n.Stop()
	directory := n.Config.DataDirectory
	_, err := vfs.Clone(n.fileSystem, vfs.Default, directory, directory)
	testkit.RequireNoError(n.cluster.t, err)
	defer n.loadDataDirectory()
	return edit(directory)
}

// loadDataDirectory moves the data directory from the operating system's file system to a new one in memory.
func (n *Node) loadDataDirectory() {
	directory, loaded := n.Config.DataDirectory, vfs.NewCrashableMem()
	_, err := vfs.Clone(vfs.Default, loaded, directory, directory)
	testkit.RequireNoError(n.cluster.t, err)
	testkit.RequireNoError(n.cluster.t, os.RemoveAll(directory))
	// In this clone everything counts as synced.
	n.fileSystem = loaded.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(0, 0))})
}
