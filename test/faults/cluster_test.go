//go:build linux

package faults

import (
	"cmp"
	"context"
	"fmt"
	"log"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/api/client"
	"github.com/rivermark/sketchmon/internal/contract"
	"github.com/rivermark/sketchmon/internal/coordinator"
	"github.com/rivermark/sketchmon/internal/customer"
	"github.com/rivermark/sketchmon/internal/lab/audit"
	"github.com/rivermark/sketchmon/internal/lab/cluster"
	"github.com/rivermark/sketchmon/internal/lab/loadgen"
	"github.com/rivermark/sketchmon/internal/lab/workload"
	"github.com/rivermark/sketchmon/internal/setup/configfile"
	"github.com/rivermark/sketchmon/internal/setup/credential"
	"github.com/rivermark/sketchmon/internal/setup/provision"
	"github.com/rivermark/sketchmon/internal/traffic"
)

const (
	memberCount = cluster.CoordinatorsPerShard
	hostCount   = 4
	// recoveryTimeout bounds every wait for a cluster to reach a state that it must reach.
	recoveryTimeout = 90 * time.Second
)

type clusterOptions struct {
	shardCount, edgeCount int
	// shardsPerGroup consecutive shards share machines. It divides shardCount.
	shardsPerGroup int
	// childBinary is the test binary that hosts the edges.
	childBinary string
	// sketchmonBinary runs the coordinators. If it is empty childBinary does, with a clock and a disk that can fail.
	sketchmonBinary string
	seed            uint64
	// lateEdgeCount edges, the workload's last, are not enrolled at the start. Each recovery fault enrolls one.
	lateEdgeCount int
	// joinsLateEdges lets the joinFaults use those edges instead.
	joinsLateEdges bool
	// hasPullsAndEgress adds egress, and clients that ask for it and for pulls. That about doubles the CPU time.
	hasPullsAndEgress bool
	// pulledTruthBudget is the edge-epochs whose true counts are computed for each kind of pulled result.
	pulledTruthBudget int
	// keyLists is the contract's.
	keyLists contract.KeyLists
	// release, if set, is the version that every process has at the start.
	release *release
	// tracePath replaces the scenario.
	tracePath string
	// retention is 0 for the default.
	retention time.Duration
	// changesContract adds a client that replaces the contract, and so the rates, several times in each epoch.
	changesContract bool
	// hasAlerts adds alert rules and an Alertmanager.
	hasAlerts bool
	// relayedRegionCount, unless 0, divides the edges into that many regions, which have relays.
	relayedRegionCount int
}

// member is a coordinator.
type member struct {
	*process
	// client calls only this coordinator.
	client *client.Client
}

// harness is a running set of coordinators and edge hosts, and its record.
type harness struct {
	clusterOptions
	t         *testing.T
	directory string
	workload  *workload.Workload
	// customers has the workload's IDs.
	customers  *customer.Map
	firstEpoch traffic.Epoch
	// members lists the coordinators by shard.
	members []*member
	// hosts has hostCount processes, and then one for each late edge that is enrolled. environmentMutex protects its growth.
	hosts      []*process
	hostConfig edgeHostConfig
	// hasSpareEdges is set by the injector that enrolls one.
	hasSpareEdges bool
	// clones has a host for each of hosts, with the same credentials and other spools. They are normally stopped.
	clones []*process
	// joiners has a host for each late edge that joins with a token. Each runs once.
	joiners []*process
	// relays has the processes of the first and of the second relay of every region.
	relays []*process
	// client fails over between the coordinators.
	client  *client.Client
	querier *audit.RetryingQuerier
	record  *record
	alerts  *alertRecord
	logger  *log.Logger

	environmentMutex sync.Mutex
	environment      *environment

	// joinMutex keeps two wrong clocks, which the fault model excludes, from dating a join token or a join.
	joinMutex sync.Mutex

	violationMutex sync.Mutex
	violations     map[audit.Promise][]string
}

// startCluster returns once every process runs. The first epoch starts at most about 15 s later.
func startCluster(t *testing.T, options clusterOptions) *harness {
	c := &harness{
		clusterOptions: options, t: t, directory: t.TempDir(),
		record: newRecord(), environment: newEnvironment(), violations: map[audit.Promise][]string{},
	}
	logFile, err := os.Create(filepath.Join(t.ArtifactDir(), "harness.log"))
	c.requireNoError(err)
	c.logger = log.New(logFile, "", log.Ltime|log.Lmicroseconds)
	t.Cleanup(func() {
		killProcesses(c.listProcesses()...)
		for _, host := range slices.Concat(c.hosts, c.clones, c.joiners) {
			os.RemoveAll(filepath.Dir(host.dataDirectory))
		}
		logFile.Close()
	})
	spec := workload.Spec{Scenario: workload.RecurringFlashCrowd, EdgeCount: options.edgeCount, RegionCount: options.relayedRegionCount, Seed: options.seed}
	if options.tracePath != "" {
		spec = workload.Spec{TracePath: options.tracePath}
	}
	c.workload, err = workload.Load(spec)
	c.requireNoError(err)
	c.customers, err = c.workload.BuildCustomerMap()
	c.requireNoError(err)
	config := edgeHostConfig{Workload: spec, SliceCount: hostCount, EndIndex: c.edgeCount - c.lateEdgeCount, CredentialDirectory: filepath.Join(c.directory, "credentials")}
	config.HasEgress = c.hasPullsAndEgress
	config.CoordinatorNames = c.startCoordinators()

	initial := &workload.Workload{Edges: c.workload.Edges[:config.EndIndex], Customers: c.workload.Customers}
	var enrolledEpoch traffic.Epoch
	c.requireNoError(waitUntil(func() (err error) {
		if err = c.checkShards(func(api.ShardStatus) error { return nil }); err == nil && c.release != nil {
			enrolledEpoch, err = c.enrollWithRelease(config.CredentialDirectory)
		} else if err == nil {
			enrolledEpoch, err = loadgen.Enroll(t.Context(), c.client, initial, config.CredentialDirectory)
		}
		return err
	}))
	if c.keyLists != "" {
		c.requireNoError(waitUntil(func() error {
			_, err := c.client.SetContract(t.Context(), c.buildContract(), false)
			return err
		}))
	}
	if c.relayedRegionCount > 0 {
		c.startRelays(&config)
	}
	c.firstEpoch = max(enrolledEpoch, traffic.EpochAt(time.Now().Add(2*time.Second))+1)
	config.FirstEpoch = c.firstEpoch
	c.hostConfig = config
	for index := range initial.Edges {
		c.record.edgeIndexes[c.loadCredential(index).EdgeID] = index
	}
	for config.Slice = range hostCount {
		c.hosts = append(c.hosts, c.newHost(fmt.Sprint("edges-", config.Slice), config))
		c.clones = append(c.clones, c.newHost(fmt.Sprint("clones-", config.Slice), config))
		c.hosts[config.Slice].start()
	}
	for index := config.EndIndex; index < c.edgeCount && c.joinsLateEdges; index++ {
		name := fmt.Sprint("joiner-", index+1)
		config.Slice, config.EndIndex, config.JoinTokenFile = index, index+1, filepath.Join(c.directory, name+".yaml")
		c.joiners = append(c.joiners, c.newHost(name, config))
	}
	if c.hasAlerts {
		c.setAlertRules()
	}
	c.logf("the first epoch is %d", c.firstEpoch)
	return c
}

func (c *harness) newHost(name string, config edgeHostConfig) *process {
	parent, err := os.MkdirTemp(cmp.Or(*spoolParent, c.directory), "spools")
	c.requireNoError(err)
	config.SpoolDirectory = filepath.Join(parent, name)
	binary := c.childBinary
	if c.release != nil {
		binary = c.release.childBinary
	}
	return c.newProcess(name, config.SpoolDirectory, &childConfig{Name: name, Edges: &config}, binary)
}

// startLateHost runs one edge that has been enrolled during the run.
func (c *harness) startLateHost(edgeIndex int, id traffic.EdgeID) {
	c.record.mutex.Lock()
	c.record.edgeIndexes[id] = edgeIndex
	c.record.mutex.Unlock()
	config := c.hostConfig
	config.Slice, config.EndIndex = edgeIndex, edgeIndex+1
	host := c.newHost(fmt.Sprint("late-edge-", edgeIndex+1), config)
	c.environmentMutex.Lock()
	c.hosts = append(c.hosts, host)
	c.environmentMutex.Unlock()
	host.start()
}

func (c *harness) getHost(index int) *process {
	c.environmentMutex.Lock()
	defer c.environmentMutex.Unlock()
	return c.hosts[index]
}

func (c *harness) loadCredential(edgeIndex int) credential.Credential {
	loaded, err := credential.Load(client.CredentialPath(c.hostConfig.CredentialDirectory, c.workload.Edges[edgeIndex].Name))
	c.requireNoError(err)
	return loaded
}

// findShard returns the shard of an edge that has been enrolled.
func (c *harness) findShard(edgeIndex int) int {
	name := c.hostConfig.CoordinatorNames[c.loadCredential(edgeIndex).Coordinators[0]]
	return slices.IndexFunc(c.members, func(m *member) bool { return m.Name == name }) / memberCount
}

func (c *harness) provisionCluster() provision.Cluster {
	directory := filepath.Join(c.directory, "cluster")
	if c.release != nil {
		return c.provisionRelease(directory)
	}
	nodes, err := cluster.ReserveNodes(c.shardCount, max(1, c.shardsPerGroup), 0)
	c.requireNoError(err)
	c.t.Cleanup(nodes.Release)
	files, err := provision.Create(provision.Options{Directory: directory, Shards: nodes.Shards, Retention: c.retention})
	c.requireNoError(err)
	return files
}

// startCoordinators returns their names by ingest address. Each dials every other through its own proxy.
func (c *harness) startCoordinators() map[string]string {
	files, names := c.provisionCluster(), map[string]string{}
	var configs []coordinator.Config
	for _, node := range files.Coordinators {
		config, err := coordinator.LoadConfig(node.ConfigFile)
		c.requireNoError(err)
		configs = append(configs, config)
		names[config.Ingest.Address()] = node.Name
	}
	var clientConfig client.Config
	c.requireNoError(configfile.Load(files.AdminClientFile, &clientConfig))
	c.client = c.newClient(clientConfig)
	c.querier = &audit.RetryingQuerier{Querier: c.client, Timeout: recoveryTimeout, RequiresAllShards: true}
	for index, node := range files.Coordinators {
		config := configs[index]
		config.Retention = cmp.Or(c.retention, config.Retention) // A released init has written the default.
		config.AddressOverrides = map[string]string{}
		for _, peer := range configs {
			listener, err := net.Listen("tcp", "127.0.0.1:0")
			c.requireNoError(err)
			c.t.Cleanup(func() { listener.Close() })
			config.AddressOverrides[peer.Peer.Address()] = listener.Addr().String()
			go c.environment.serveProxy(listener, node.Name, peer.Name, peer.Peer.Address())
		}
		c.requireNoError(configfile.Save(node.ConfigFile, config))
		p := c.newProcess(node.Name, config.DataDirectory, nil, c.sketchmonBinary, "coordinator", "--config", node.ConfigFile)
		p.configFile = node.ConfigFile
		if c.release != nil {
			p.Arguments[0] = c.release.sketchmonBinary
		} else if c.sketchmonBinary == "" {
			p.Arguments = []string{c.childBinary}
			p.child = &childConfig{Name: node.Name, CoordinatorFile: node.ConfigFile}
		}
		clientConfig.URLs = []string{config.APIURL()}
		c.members = append(c.members, &member{process: p, client: c.newClient(clientConfig)})
		p.start()
	}
	return names
}

func (c *harness) newClient(config client.Config) *client.Client {
	created, err := client.New(config)
	c.requireNoError(err)
	c.t.Cleanup(created.Close)
	return created
}

func (c *harness) listProcesses() []*process {
	return slices.Concat(listProcesses(c.members), c.hosts, c.clones, c.joiners, c.relays)
}

func listProcesses(members []*member) (processes []*process) {
	for _, m := range members {
		processes = append(processes, m.process)
	}
	return processes
}

func (c *harness) listMembers(shard int) []*member {
	return c.members[shard*memberCount:][:memberCount:memberCount]
}

// imposeConditions puts conditions in force until the result is called.
func (c *harness) imposeConditions(conditions ...*condition) (lift func()) {
	update := func(change func([]*condition) []*condition) {
		c.environmentMutex.Lock()
		defer c.environmentMutex.Unlock()
		current, _ := c.environment.loadConditions()
		c.environment.storeConditions(change(slices.Clone(current)))
		for _, p := range c.listProcesses() {
			p.sendConditions()
		}
	}
	for _, imposed := range conditions {
		c.logf("  impose %+v", *imposed)
	}
	update(func(current []*condition) []*condition { return append(current, conditions...) })
	return func() {
		update(func(current []*condition) []*condition {
			return slices.DeleteFunc(current, func(other *condition) bool { return slices.Contains(conditions, other) })
		})
	}
}

// readShardStatus returns a member's view of its own shard.
func (m *member) readShardStatus(ctx context.Context, shard int) (api.ShardStatus, error) {
	status, err := m.client.Status(ctx)
	if err != nil || !status.Ready || shard >= len(status.Shards) {
		return api.ShardStatus{}, cmp.Or(err, fmt.Errorf("%s is not ready: %+v", m.Name, status.Shards))
	}
	return status.Shards[shard], nil
}

// checkShard returns an error unless each member of shard sees three voters, and its view passes check.
func (c *harness) checkShard(shard int, check func(api.ShardStatus) error) error {
	for _, m := range c.listMembers(shard) {
		status, err := m.readShardStatus(c.t.Context(), shard)
		if err != nil {
			return err
		}
		for _, peer := range status.Coordinators {
			if peer.State != "leader" && peer.State != "follower" {
				return fmt.Errorf("%s sees %s as %s", m.Name, peer.Name, peer.State)
			}
		}
		if err := check(status); err != nil {
			return err
		}
	}
	return nil
}

func (c *harness) checkShards(check func(api.ShardStatus) error) (err error) {
	for shard := 0; shard < c.shardCount && err == nil; shard++ {
		err = c.checkShard(shard, check)
	}
	return err
}

func (c *harness) logf(format string, arguments ...any) { c.logger.Printf(format, arguments...) }

// requireNoError fails the test and ends the calling goroutine if the harness itself has failed.
func (c *harness) requireNoError(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Errorf("harness: %v", err)
		c.t.FailNow() // outside the test's goroutine this only ends the caller
	}
}

// waitUntil polls check until it returns nil, and returns its last error after recoveryTimeout.
func waitUntil(check func() error) error {
	for deadline := time.Now().Add(recoveryTimeout); ; time.Sleep(100 * time.Millisecond) {
		if err := check(); err == nil || time.Now().After(deadline) {
			return err
		}
	}
}
