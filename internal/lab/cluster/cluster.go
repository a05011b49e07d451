// Package cluster runs sketchmon's processes on loopback. Start runs coordinators and simulated
// edges for the demo, the benchmark and tests. Fault tests build on Process and ReserveNodes.
package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/api/client"
	"github.com/rivermark/sketchmon/internal/lab/loadgen"
	"github.com/rivermark/sketchmon/internal/lab/replay"
	"github.com/rivermark/sketchmon/internal/lab/workload"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/internal/wait"
)

// DefaultRetention covers the reach of a pull, in about half of a default cluster's disk space.
const DefaultRetention = traffic.PullWindow + time.Minute

// Options describes a demo cluster. Zero values select defaults.
type Options struct {
	// Executable is the sketchmon binary. The default is the running one.
	Executable string
	// Directory receives all files and is kept. The default is a temporary one, which Stop removes.
	Directory string
	Workload  workload.Spec
	// Replay, unless nil, selects prepared summaries of Workload. Start prepares the file, by default in Directory.
	Replay *replay.Options
	// UnreachableEdgeCount edges are enrolled and never started.
	UnreachableEdgeCount int
	// HasRelays gives each of loadgen.ListSites its relays.
	HasRelays bool
	Sketch    traffic.SketchKind
	// ShardCount is the number of groups of three machines, and each runs ShardsPerGroup shards.
	ShardCount, ShardsPerGroup int
	Retention                  time.Duration
	// MaxDelay, unless 0, makes the cluster count flows. It then refuses the summaries of Workload.
	MaxDelay time.Duration
	// CoordinatorCores is each coordinator's GOMAXPROCS. The default is all cores.
	CoordinatorCores int
	// FirstAPIPort starts the ports tried for the coordinators' APIs. The default is any free port.
	FirstAPIPort int
	// Progress receives a line for each step, and for each child that exits.
	Progress io.Writer
}

// Coordinator describes a running coordinator process.
type Coordinator struct {
	Name    string `json:"name"`
	Machine string `json:"machine"`
	PID     int    `json:"pid"`
	APIURL  string `json:"api_url"`
	Shard   int    `json:"shard"`
	// ConfigFile restarts the coordinator.
	ConfigFile string `json:"config_file"`
}

// Cluster is a running demo. Its JSON form is the ready file.
type Cluster struct {
	// FirstEpoch is the workload's time 0.
	FirstEpoch     traffic.Epoch  `json:"first_epoch"`
	Coordinators   []Coordinator  `json:"coordinators"`
	EdgePIDs       []int          `json:"edge_pids"`
	RelayProcesses []RelayProcess `json:"relay_processes,omitempty"`
	Directory      string         `json:"directory"`
	// AdminConfigFile is a client configuration with the admin token.
	AdminConfigFile string             `json:"admin_config_file"`
	Client          *client.Client     `json:"-"`
	Workload        *workload.Workload `json:"-"`
	// SealSeconds has the time of each edge's seal, in a replay.
	SealSeconds []float64 `json:"-"`

	options                             Options
	coordinatorProcesses, edgeProcesses []*Process
	nodes                               *Nodes
	progressMutex                       sync.Mutex
}

// Start returns once every process runs, which is before FirstEpoch begins. The caller must Stop the cluster.
func Start(ctx context.Context, options Options) (*Cluster, error) {
	c := &Cluster{options: options, Directory: options.Directory}
	if err := c.start(ctx); err != nil {
		return nil, errors.Join(err, c.Stop())
	}
	return c, nil
}

func (c *Cluster) start(ctx context.Context) (err error) {
	loadStart := time.Now()
	if c.Workload, err = workload.Load(c.options.Workload); err != nil {
		return err
	}
	loadDuration := time.Since(loadStart)
	if c.options.Executable == "" {
		if c.options.Executable, err = os.Executable(); err != nil {
			return err
		}
	}
	if c.Directory == "" {
		c.Directory, err = os.MkdirTemp("", "sketchmon-demo-")
	} else {
		c.Directory, err = filepath.Abs(c.Directory)
	}
	if err != nil {
		return err
	}
	if c.options.Replay != nil {
		if err := c.prepareReplay(ctx); err != nil {
			return err
		}
	}
	if err := c.startCoordinators(); err != nil {
		return err
	}
	err = c.waitUntil(ctx, "a leader", func() error {
		// A coordinator reports its status without a quorum too.
		status, err := c.Client.Status(ctx)
		if err == nil && (!status.Ready || slices.ContainsFunc(status.Shards, func(shard api.ShardStatus) bool { return shard.Leader == "" })) {
			return errors.New("a shard has no leader")
		}
		return err
	})
	if err != nil {
		return err
	}
	return c.startEdges(ctx, loadDuration)
}

// prepareReplay writes the file that the edges' processes read, and makes c.Workload the traffic that they then report.
func (c *Cluster) prepareReplay(ctx context.Context) (err error) {
	if sketch := cmp.Or(c.options.Sketch, traffic.DefaultSketch); sketch != traffic.DefaultSketch {
		return fmt.Errorf("the sketch is %s, and only summaries of %s can be replayed", sketch, traffic.DefaultSketch)
	}
	options := *c.options.Replay
	options.Spec, options.Path = c.options.Workload, cmp.Or(options.Path, filepath.Join(c.Directory, "summaries.replay"))
	options.HasRelays, options.UnreachableEdgeCount = c.options.HasRelays, c.options.UnreachableEdgeCount
	c.options.Replay = &options
	c.printf("Preparing the summaries in %s.\n", options.Path)
	if err := replay.Prepare(ctx, c.Workload, options); err != nil {
		return err
	}
	if c.SealSeconds, err = replay.ListSealSeconds(c.Workload, options); err != nil {
		return err
	}
	if c.Workload, err = c.Workload.Repeat(options.Cycle); err == nil {
		c.Workload.ComputeCycleTotals()
	}
	return err
}

func (c *Cluster) startEdges(ctx context.Context, loadDuration time.Duration) error {
	credentialDirectory := filepath.Join(c.Directory, "credentials")
	edgeCount := len(c.Workload.Edges)
	// Every edge must have loaded its workload and connected before the first epoch.
	startupTime := estimateStartupTime(edgeCount) + 3*loadDuration
	enrollmentTime := time.Second + time.Duration(edgeCount)*time.Millisecond
	// Enrolling early in an epoch lets the edges start before their first summary is expected.
	if remaining := time.Until(traffic.EpochAt(time.Now()).End()); remaining < startupTime+enrollmentTime {
		if !wait.Sleep(ctx, remaining) {
			return ctx.Err()
		}
	}
	c.printf("Enrolling %d edges.\n", edgeCount)
	enrolledEpoch, err := loadgen.Enroll(ctx, c.Client, c.Workload, credentialDirectory)
	if err != nil {
		return err
	}
	if c.options.HasRelays {
		if err := c.startRelays(ctx, credentialDirectory); err != nil {
			return err
		}
	}
	c.FirstEpoch = max(enrolledEpoch, traffic.EpochAt(time.Now().Add(startupTime))+1)

	spec := c.options.Workload
	source := []string{"--trace", spec.TracePath}
	if spec.TracePath == "" {
		source = []string{
			"--scenario", spec.Scenario, "--edges", strconv.Itoa(edgeCount),
			"--regions", strconv.Itoa(spec.RegionCount), "--customers", strconv.Itoa(spec.CustomerCount),
		}
	}
	source = append(source, "--unreachable-edges", strconv.Itoa(c.options.UnreachableEdgeCount))
	if options := c.options.Replay; options != nil {
		source = append(source, "--replay", "--replay-file", options.Path, fmt.Sprint("--relays=", options.HasRelays),
			"--replay-start", strconv.Itoa(options.Cycle.FirstEpoch), "--replay-epochs", strconv.Itoa(options.Cycle.EpochCount))
	}
	processCount := max(1, countEdgeProcesses(loadgen.CountConnectedEdges(c.Workload, c.options.Replay), c.options.Replay != nil))
	for index := range processCount {
		name := fmt.Sprintf("edges-%d", index+1)
		started, err := c.startProcess(name, nil, append([]string{
			"loadgen", "--credentials", credentialDirectory, "--spool", filepath.Join(c.Directory, name),
			"--seed", fmt.Sprint(spec.Seed), fmt.Sprint("--egress=", spec.HasEgress), "--first-epoch", fmt.Sprint(c.FirstEpoch),
			"--slice", strconv.Itoa(index), "--slices", strconv.Itoa(processCount),
		}, source...)...)
		if err != nil {
			return err
		}
		c.edgeProcesses = append(c.edgeProcesses, started)
		c.EdgePIDs = append(c.EdgePIDs, started.PID())
	}
	return nil
}

func (c *Cluster) startProcess(name string, environment []string, arguments ...string) (*Process, error) {
	p := &Process{
		Name: name, Arguments: append([]string{c.options.Executable}, arguments...),
		Environment: environment, LogPath: filepath.Join(c.Directory, name+".log"),
	}
	p.OnExit = func() {
		c.printf("%v\nThe rest keeps running. To restart it: %s\n", p.DescribeExit(), p.command)
	}
	return p, p.Start()
}

// WaitForFirstAnswer returns once a query without an epoch answers for FirstEpoch or later.
func (c *Cluster) WaitForFirstAnswer(ctx context.Context) error {
	return c.waitUntil(ctx, "the first answer", func() error {
		answer, err := c.Client.Query(ctx, query.Request{Dimension: traffic.DstPort, Limit: 1})
		if err == nil && answer.Epoch < c.FirstEpoch {
			return fmt.Errorf("the newest answer is for epoch %d, expected %d", answer.Epoch, c.FirstEpoch)
		}
		return err
	})
}

// waitUntil polls check until it returns nil. It fails if a child exits, or a minute after FirstEpoch.
func (c *Cluster) waitUntil(ctx context.Context, subject string, check func() error) error {
	deadline := max(c.FirstEpoch, traffic.EpochAt(time.Now())).End().Add(time.Minute)
	for {
		err := check()
		if err == nil {
			return nil
		}
		for _, p := range slices.Concat(c.coordinatorProcesses, c.edgeProcesses) {
			if !p.IsRunning() {
				return fmt.Errorf("wait for %s: %w", subject, p.DescribeExit())
			}
		}
		if time.Now().After(deadline) {
			return fmt.Errorf("wait for %s: %w", subject, err)
		}
		if !wait.Sleep(ctx, 100*time.Millisecond) {
			return ctx.Err()
		}
	}
}

// Stop ends every process, and removes the directory if it is a temporary one.
func (c *Cluster) Stop() error {
	if c.Client != nil {
		c.Client.Close()
	}
	Stop(c.edgeProcesses...)
	Stop(c.coordinatorProcesses...)
	if c.nodes != nil {
		c.nodes.Release()
	}
	if c.options.Directory != "" {
		return nil
	}
	return os.RemoveAll(c.Directory)
}

func (c *Cluster) printf(format string, arguments ...any) {
	if c.options.Progress != nil {
		c.progressMutex.Lock()
		defer c.progressMutex.Unlock()
		fmt.Fprintf(c.options.Progress, format, arguments...)
	}
}
