package replica

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"go.uber.org/goleak"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/rivermark/sketchmon/internal/testkit"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

const testTimeout = time.Minute

// smallLimits make a few hundred kilobytes of commands evict and compact entries.
var smallLimits = limits{messageBytes: 16 << 10, pendingBytes: 4 << 20, cacheBytes: 32 << 10, retainedBytes: 256 << 10, rangeBytes: 16 << 10}

// testMember runs a Node with real sockets on loopback and a real directory.
type testMember struct {
	config  Config
	fs      vfs.FS
	node    *Node
	machine *listMachine
	server  *grpc.Server
	cancel  context.CancelFunc
	exited  chan error
	// listener holds the port while the member is stopped.
	listener *net.TCPListener
	// isInactive is the result of Config.IsInactive.
	isInactive atomic.Bool
}

type testCluster struct {
	t testing.TB
	// With limits.segmentBytes, the members have a segmentMachine.
	limits        limits
	serverOptions []grpc.ServerOption
	members       []*testMember

	mutex        sync.Mutex
	acknowledged map[uint64][]byte
}

// newCluster bootstraps a group without starting it.
func newCluster(t testing.TB, memberCount int, limits limits) *testCluster {
	c := &testCluster{t: t, limits: limits, acknowledged: map[uint64][]byte{}}
	var members []Member
	var directories, seeds []string
	for i := range memberCount {
		m := &testMember{fs: vfs.Default, config: Config{
			Directory: filepath.Join(t.TempDir(), "data"), Self: Member{Name: fmt.Sprint("member-", i)},
			DialOptions: []grpc.DialOption{grpc.WithTransportCredentials(insecure.NewCredentials())},
		}}
		m.config.Logger = slog.New(slog.NewTextHandler(t.Output(), nil)).With("self", i)
		c.assignAddress(m)
		c.members = append(c.members, m)
		members = append(members, m.config.Self)
		directories = append(directories, m.config.Directory)
		seeds = append(seeds, m.config.Self.Address)
	}
	for _, m := range c.members {
		m.config.Seeds = seeds
	}
	testkit.RequireNoError(t, Bootstrap(members, directories, nil))
	t.Cleanup(func() { c.kill(c.members...) })
	return c
}

func startCluster(t testing.TB, memberCount int) *testCluster {
	c := newCluster(t, memberCount, smallLimits)
	c.start(c.members...)
	return c
}

func waitUntil(t testing.TB, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(testTimeout); !condition(); time.Sleep(2 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timed out waiting until %s", description)
		}
	}
}

func (c *testCluster) assignAddress(m *testMember) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	testkit.RequireNoError(c.t, err)
	c.t.Cleanup(func() { _ = listener.Close() })
	m.listener = listener
	m.config.Self.Address = listener.Addr().String()
}

func (c *testCluster) start(members ...*testMember) {
	for _, m := range members {
		m.machine = &listMachine{}
		m.config.IsInactive = m.isInactive.Load
		m.config.Registerer = prometheus.NewRegistry()
		var machine StateMachine = m.machine
		if c.limits.segmentBytes > 0 {
			machine = segmentMachine{m.machine}
		}
		node, err := openNode(m.fs, m.config, machine, c.limits)
		testkit.RequireNoError(c.t, err)
		file, err := m.listener.File()
		testkit.RequireNoError(c.t, err)
		listener, err := net.FileListener(file)
		testkit.RequireNoError(c.t, errors.Join(err, file.Close()))
		server := grpc.NewServer(append(ServerOptions(), c.serverOptions...)...)
		exited := make(chan error, 1)
		node.Register(server, time.Now)
		ctx, cancel := context.WithCancel(context.Background())
		m.node = node
		m.server = server
		m.cancel = cancel
		m.exited = exited
		go func() { _ = server.Serve(listener) }()
		go func() { exited <- node.Run(ctx) }()
	}
}

// awaitExit waits for Run to return, releases the member, and returns Run's error.
func (c *testCluster) awaitExit(m *testMember) error {
	c.t.Helper()
	var err error
	select {
	case err = <-m.exited:
	case <-time.After(testTimeout):
		c.t.Fatalf("%s did not exit", m.config.Self.Name)
	}
	m.cancel()
	m.server.Stop()
	closeErr := m.node.Close()
	m.node = nil
	if err == nil {
		testkit.RequireNoError(c.t, closeErr)
	}
	return err
}

var errKilled = errors.New("killed")

// kill stops members with no transfer of leadership and no flush.
func (c *testCluster) kill(members ...*testMember) {
	for _, m := range members {
		if m.node != nil {
			m.node.stop(errKilled)
			if err := c.awaitExit(m); !errors.Is(err, errKilled) {
				c.t.Errorf("%s had exited with: %v", m.config.Self.Name, err)
			}
		}
	}
}

func (c *testCluster) erase(m *testMember) {
	testkit.RequireNoError(c.t, os.RemoveAll(m.config.Directory))
}

func (c *testCluster) waitForLeader() (leader *testMember, followers []*testMember) {
	c.t.Helper()
	waitUntil(c.t, "a member leads", func() bool {
		for _, m := range c.members {
			if m.node != nil {
				if leadership, _ := m.node.Leadership(); leadership.IsLeader {
					leader = m
				}
			}
		}
		return leader != nil
	})
	return leader, slices.DeleteFunc(slices.Clone(c.members), func(m *testMember) bool { return m == leader })
}

func (c *testCluster) waitForVoters(members ...*testMember) {
	c.t.Helper()
	for _, m := range members {
		waitUntil(c.t, m.config.Self.Name+" votes", func() bool {
			status := m.node.Status()
			return status.Leader != "" && (status.State == "follower" || status.State == "leader")
		})
	}
}

func newCommand(size int) []byte {
	command := make([]byte, size)
	var seed [32]byte
	copy(seed[:], fmt.Sprint(generatedCount.Add(1)))
	_, _ = rand.NewChaCha8(seed).Read(command)
	return command
}

var generatedCount atomic.Uint64

func (c *testCluster) tryPropose(ctx context.Context, node *Node, size int) error {
	command := newCommand(size)
	result, err := node.Propose(ctx, command)
	if err != nil {
		return err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	number := result.(receipt).count
	if c.acknowledged[number] != nil {
		c.t.Errorf("two commands were acknowledged as number %d", number)
	}
	c.acknowledged[number] = command
	return nil
}

// propose has commandCount commands of 8 KiB acknowledged through m.
func (c *testCluster) propose(m *testMember, commandCount int) {
	c.t.Helper()
	var group sync.WaitGroup
	ctx, cancel := context.WithTimeout(context.Background(), testTimeout)
	defer cancel()
	for range commandCount {
		group.Go(func() {
			for ctx.Err() == nil && c.tryPropose(ctx, m.node, 8<<10) != nil {
				time.Sleep(10 * time.Millisecond)
			}
		})
	}
	group.Wait()
	testkit.RequireNoError(c.t, ctx.Err())
}

// verify checks that each member, after a barrier, has every acknowledged command.
func (c *testCluster) verify(members ...*testMember) {
	c.t.Helper()
	for _, m := range members {
		waitUntil(c.t, m.config.Self.Name+" reads", func() bool { return m.node.ReadBarrier(context.Background()) == nil })
		for number, command := range c.acknowledged {
			if !m.machine.hasCommand(number, command) {
				c.t.Fatalf("%s lacks acknowledged command %d", m.config.Self.Name, number)
			}
		}
	}
}
