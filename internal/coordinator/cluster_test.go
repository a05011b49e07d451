package coordinator_test

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"log/slog"
	"math"
	"net/http"
	"path/filepath"
	"regexp"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"go.uber.org/goleak"
	"google.golang.org/grpc"

	"github.com/rivermark/sketchmon/internal/api/client"
	"github.com/rivermark/sketchmon/internal/coordinator"
	"github.com/rivermark/sketchmon/internal/coordinator/replica"
	"github.com/rivermark/sketchmon/internal/setup/configfile"
	"github.com/rivermark/sketchmon/internal/setup/provision"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// firstEpoch is the first epoch of the edges that a test enrolls before it sets the clock.
const firstEpoch traffic.Epoch = 180_000_000

// testCluster runs coordinators in this process, on testNetwork, with a clock that only the test moves.
type testCluster struct {
	t         *testing.T
	directory string
	nodes     []*testNode
	unixNano  atomic.Int64
}

type testNode struct {
	cluster *testCluster
	config  coordinator.Config
	client  *client.Client
	skew    atomic.Int64
	// retentionInterval, if not zero, replaces that of coordinator.Options.
	retentionInterval time.Duration
	// stop is nil while the node is stopped.
	stop func()
}

func describeShard(t *testing.T, number, memberCount int) (nodes []provision.Node) {
	reserveListener := func() coordinator.Listener { return coordinator.Listener{Listen: testNetwork.reserveAddress(t)} }
	for index := range memberCount {
		name := fmt.Sprintf("shard%d-%d", number, index)
		nodes = append(nodes, provision.Node{Name: name, Ingest: reserveListener(), Peer: reserveListener(), API: reserveListener()})
	}
	return nodes
}

// startCluster starts a shard for each of memberCounts, in the epoch before firstEpoch.
func startCluster(t *testing.T, retention time.Duration, memberCounts ...int) *testCluster {
	return startCustomCluster(t, provision.Options{Retention: retention}, memberCounts...)
}

// startCustomCluster is startCluster with further options.
func startCustomCluster(t *testing.T, options provision.Options, memberCounts ...int) *testCluster {
	c := &testCluster{t: t, directory: filepath.Join(t.TempDir(), "cluster")}
	c.unixNano.Store(firstEpoch.Start().Add(-5 * time.Second).UnixNano())
	options.Directory, options.Sketch, options.AnonymousReads = c.directory, traffic.SketchKeyed, true
	for number, memberCount := range memberCounts {
		options.Shards = append(options.Shards, describeShard(t, number, memberCount))
	}
	c.startNodes(must(provision.Create(options)))
	return c
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func (c *testCluster) startNodes(files provision.Cluster) {
	var clientConfig client.Config
	if err := configfile.Load(files.AdminClientFile, &clientConfig); err != nil {
		c.t.Fatal(err)
	}
	for _, created := range files.Coordinators {
		clientConfig.URLs = []string{created.APIURL}
		node := &testNode{cluster: c, config: must(coordinator.LoadConfig(created.ConfigFile)), client: newClient(clientConfig)}
		c.nodes = append(c.nodes, node)
		node.start()
		c.t.Cleanup(func() {
			if node.client.Close(); node.stop != nil {
				node.stop()
			}
		})
	}
	c.waitUntilReady()
}

func (n *testNode) start() {
	ctx, cancel := context.WithCancel(context.Background())
	done := make(chan error, 1)
	go func() {
		done <- coordinator.Run(ctx, n.config, coordinator.Options{
			Logger: slog.New(slog.NewTextHandler(n.cluster.t.Output(), &slog.HandlerOptions{Level: slog.LevelWarn})),
			Now:    func() time.Time { return time.Unix(0, n.cluster.unixNano.Load()+n.skew.Load()) },

			RetentionInterval: cmp.Or(n.retentionInterval, 100*time.Millisecond),
			Listen:            testNetwork.listen,
			Dial:              testNetwork.dial,
		})
	}()
	n.stop = func() {
		n.stop = nil
		cancel()
		if err := <-done; err != nil {
			n.cluster.t.Errorf("coordinator %s: %v", n.config.Name, err)
		}
	}
}

// loadReplicaConfig returns the configuration of the node's replica, which dials on testNetwork.
func (n *testNode) loadReplicaConfig() replica.Config {
	config := must(n.config.LoadReplicaConfig())
	config.DialOptions = append(config.DialOptions, grpc.WithContextDialer(testNetwork.dial))
	return config
}

func (c *testCluster) listRunningNodes() (nodes []*testNode) {
	for _, node := range c.nodes {
		if node.stop != nil {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

// waitUntilReady also waits until the running nodes reach each other. Readiness covers only a
// node's own shard, and a call to a node that was dialed before it listened fails during backoff.
func (c *testCluster) waitUntilReady() {
	c.t.Helper()
	for _, node := range c.listRunningNodes() {
		testkit.WaitUntil(c.t, func() error {
			status, err := node.client.Status(c.t.Context())
			reachableCount := 0
			for _, shard := range status.Shards {
				for _, member := range shard.Coordinators {
					if member.State != "unreachable" {
						reachableCount++
					}
				}
			}
			if err == nil && (!status.Ready || reachableCount < len(c.listRunningNodes())) {
				err = fmt.Errorf("%s is not ready: %+v", node.config.Name, status)
			}
			return err
		})
	}
}

// findLeader returns the running node that leads the shard with the given number.
func (c *testCluster) findLeader(number int) (leader *testNode) {
	c.t.Helper()
	testkit.WaitUntil(c.t, func() error {
		for _, leader = range c.listRunningNodes() {
			status, err := leader.client.Status(c.t.Context())
			if err == nil && leader.config.Shard == number && len(status.Shards) > number && status.Shards[number].Leader == leader.config.Name {
				return nil
			}
		}
		return fmt.Errorf("shard %d has no leader", number)
	})
	return leader
}

// endEpoch stops every clock at elapsed after the end of epoch, and waits until the nodes have exchanged that time.
func (c *testCluster) endEpoch(epoch traffic.Epoch, elapsed time.Duration) {
	c.t.Helper()
	c.unixNano.Store(epoch.End().Add(elapsed).UnixNano())
	for _, node := range c.listRunningNodes() {
		testkit.WaitUntil(c.t, func() error {
			expected := time.Duration(node.skew.Load()).Seconds()
			if actual := node.readMetric("sketchmon_coordinator_clock_offset_seconds"); math.Abs(actual-expected) > 0.7 {
				return fmt.Errorf("the clock offset of %s is %g s, expected %g s", node.config.Name, actual, expected)
			}
			return nil
		})
	}
}

// readMetric returns the first value that a scrape has. A scrape omits the answers that take over its timeout.
func (n *testNode) readMetric(name string) (value float64) {
	pattern := regexp.MustCompile(`(?m)^` + regexp.QuoteMeta(name) + ` (\S+)$`)
	testkit.WaitUntil(n.cluster.t, func() error {
		request := must(http.NewRequest(http.MethodGet, n.config.APIURL()+"/metrics", nil))
		response, err := sendRequest(request)
		testkit.RequireNoError(n.cluster.t, err)
		defer response.Body.Close()
		match := pattern.FindSubmatch(must(io.ReadAll(response.Body)))
		if match == nil {
			return fmt.Errorf("%s has no metric %s", n.config.Name, name)
		}
		value = must(strconv.ParseFloat(string(match[1]), 64))
		return nil
	})
	return value
}

func (n *testNode) queryPort(epoch traffic.Epoch) (*query.Answer, error) {
	return n.client.Query(n.cluster.t.Context(), query.Request{Epoch: &epoch, Dimension: traffic.DstPort, Keys: []string{"443"}})
}

// expectCount checks the exact count of port 443, and the missing edges, on every running node.
func (c *testCluster) expectCount(epoch traffic.Epoch, expectedCount float64, expectedMissing ...query.Gap) {
	c.t.Helper()
	for _, node := range c.listRunningNodes() {
		var answer *query.Answer
		testkit.WaitUntil(c.t, func() (err error) {
			answer, err = node.queryPort(epoch)
			return err
		})
		result := answer.Results[0]
		if result.Estimate != expectedCount || result.Lower != expectedCount || result.Upper != expectedCount {
			c.t.Errorf("%s counts %+v in epoch %d, expected exactly %g", node.config.Name, result, epoch, expectedCount)
		}
		if fmt.Sprint(answer.Coverage.Missing) != fmt.Sprint(expectedMissing) || answer.Partial != (len(expectedMissing) > 0) {
			c.t.Errorf("%s has partial %t and missing %v in epoch %d, expected missing %v",
				node.config.Name, answer.Partial, answer.Coverage.Missing, epoch, expectedMissing)
		}
	}
}
