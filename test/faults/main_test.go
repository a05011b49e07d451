//go:build linux

package faults

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/contract"
	"github.com/rivermark/sketchmon/internal/testkit"
)

var (
	seed        = flag.Uint64("seed", 1, "seed of the traffic, the requests and the faults")
	spoolParent = flag.String("spools", "", "directory for the edges' spools, such as a tmpfs, so that thousands of edges do not sync the coordinators' disk")

	campaignDuration = flag.Duration("campaign", 0, "run TestCampaign, and inject faults for this long")
	edgeCount        = flag.Int("edges", 4000, "edges of TestCampaign, TestRecoveries and the timing tests")
	shardCount       = flag.Int("shards", 1, "shards of TestCampaign and TestRecoveries")
	shardsPerGroup   = flag.Int("shards-per-group", 1, "in TestCampaign, run this many shards on the machines of each of -shards, and also fail whole machines")
	isInstrumented   = flag.Bool("instrumented", false, "in TestCampaign, also inject power loss, slow disks and clock steps into coordinators")
	relayedRegions   = flag.Int("relayed-regions", 0, "in TestCampaign, divide the edges into this many regions with relays, and also fail those")
	keyLists         = flag.String("key-lists", "", "key_lists of TestCampaign's contract")
	runsRecoveries   = flag.Bool("recoveries", false, "run TestRecoveries")
	retention        = flag.Duration("retention", 0, "retention of TestCampaign, at least 2m; it adds partitions of about that length")
)

func TestMain(m *testing.M) {
	if config := os.Getenv(childVariable); config != "" {
		fmt.Fprintln(os.Stderr, runChild(config))
		os.Exit(1)
	}
	os.Exit(m.Run())
}

// TestFaults injects most kinds of fault once in the slow tier, and otherwise only two.
func TestFaults(t *testing.T) {
	t.Parallel()
	if !testkit.IsSlowTier() {
		runScripts(t, newOptions(t, 1, 4),
			script{faults: findFaults(t, "kill the leader")},
			script{faults: findFaults(t, "lose acknowledgements")},
		).reportResult()
		return
	}
	sharded, instrumented := newOptions(t, 2, 24), newOptions(t, 1, 16)
	sharded.sketchmonBinary = buildSketchmon(t)
	runConcurrently(t, map[string]func(*testing.T){
		"catalog and pulls": func(t *testing.T) {
			options := sharded
			options.edgeCount, options.lateEdgeCount, options.joinsLateEdges, options.keyLists = 18, 2, true, contract.KeyListsCoarse
			options.hasPullsAndEgress, options.pulledTruthBudget = true, 100
			runScripts(t, options,
				script{faults: findFaults(t, "move an edge", "replace the customer map across a partition", "rotate credentials", "move an edge across a partition", "remove edges", "remove edges")},
				script{hostIndex: 0, faults: findFaults(t, "drop packets", "partition edges", "drop packets")},
				script{faults: findFaults(t, "join and leave across partitions", "join, restart and leave")},
				script{hostIndex: 1, faults: findFaults(t, "repeat pull replies", "pause edges", "delay pull replies", "duplicate edge identities")},
				script{hostIndex: 2, faults: findFaults(t, "delay pull replies", "repeat pull replies", "drop key list updates", "kill edges")},
				script{shard: 0, faults: findFaults(t, "kill the leader", "kill the leader", "kill the leader")},
			).reportResult("edges counted under an earlier map", "edges with counted loss in answers", "refusals with status 400",
				"complete answers with a joined edge", "answers with an unconfirmed roster", "changes: leave", "summaries sent with a key list",
				"pulled gaps pull_timeout", "pulled gaps samples_not_retained", "refined intervals")
		},
		"moves": func(t *testing.T) {
			options := sharded
			options.edgeCount, options.hasPullsAndEgress, options.pulledTruthBudget = 16, true, 100
			runScripts(t, options,
				script{faults: findFaults(t, "move regions and back")},
				script{shard: 1, faults: findFaults(t, "kill a follower", "kill the leader", "kill the leader")},
				script{hostIndex: 0, faults: findFaults(t, "lose acknowledgements", "partition edges", "kill edges after spooling")},
			).reportResult()
		},
		"recovery": func(t *testing.T) {
			options := sharded
			options.shardCount, options.edgeCount, options.lateEdgeCount = 1, 16, 2
			runScripts(t, options, script{faults: findFaults(t, "restore drill", "restore a backup", "force a lagging coordinator")}).reportResult("answers with an unconfirmed roster")
		},
		"sharded": func(t *testing.T) {
			runScripts(t, sharded,
				script{shard: 0, faults: findFaults(t, "kill the leader", "empty coordinator disk", "pause a coordinator", "full coordinator disk")},
				script{shard: 1, faults: findFaults(t, "kill a follower", "kill a shard after its acknowledgements", "corrupt coordinator disk", "kill two coordinators")},
				script{shard: 1, faults: findFaults(t, "partition a shard", "block a coordinator's input", "cut one peer link", "partition all edges")},
				script{hostIndex: 0, faults: findFaults(t, "kill edges before sealing", "kill edges after sending", "empty spools", "pause edges")},
				script{hostIndex: 1, faults: findFaults(t, "duplicate edge identities", "lose acknowledgements", "corrupt spools")},
			).reportResult()
		},
		"relays": func(t *testing.T) {
			options := sharded
			options.shardCount, options.edgeCount, options.relayedRegionCount, options.hasPullsAndEgress, options.pulledTruthBudget = 1, 16, 2, true, 100
			runScripts(t, options,
				script{faults: findFaults(t, "split the edges between the relays", "kill the first relays", "cut the first relays off", "lose the results of bundles", "kill all relays", "pause the first relays")},
				script{faults: findFaults(t, "kill a follower", "kill the leader", "kill a shard after its acknowledgements", "kill the leader")},
				script{hostIndex: 2, faults: findFaults(t, "lose acknowledgements", "kill edges after sending", "kill edges on acknowledgement", "pause edges")},
			).reportResult()
		},
		"shared machines": func(t *testing.T) {
			options := sharded
			options.shardsPerGroup, options.edgeCount = 2, 8
			faults := append(findFaults(t, "isolate a machine", "kill a machine"), leaderReturn, leaderDisplacement, leaderReturn)
			runScripts(t, options, script{faults: faults}).reportResult(transferCountName)
		},
		"instrumented": func(t *testing.T) {
			runScripts(t, instrumented,
				script{faults: findFaults(t, "old disk beside a lagging follower", "kill a shard after its acknowledgements", "old coordinator disk", "slow coordinator disk")},
				script{faults: findFaults(t, "skew one coordinator's clock", "cut the leader from its followers", "block a coordinator's output")},
				script{hostIndex: 0, faults: findFaults(t, "kill edges while sealing", "kill edges on acknowledgement", "old spools", "kill edges")},
				script{hostIndex: 1, faults: findFaults(t, "skew edge clocks", "full edge disk", "kill edges after spooling")},
			).reportResult()
		},
	})
}

// TestCampaign injects random, overlapping faults into one cluster.
func TestCampaign(t *testing.T) {
	if *campaignDuration == 0 {
		t.Skip("the test needs -campaign")
	}
	options := newOptions(t, *shardCount**shardsPerGroup, *edgeCount)
	options.shardsPerGroup, options.relayedRegionCount = *shardsPerGroup, *relayedRegions
	options.retention, options.changesContract, options.keyLists = *retention, true, contract.KeyLists(*keyLists)
	options.hasPullsAndEgress, options.pulledTruthBudget, options.hasAlerts = true, 2000, true
	options.lateEdgeCount, options.joinsLateEdges = min(*edgeCount/5, int(*campaignDuration/minJoinDuration)), true
	if !*isInstrumented {
		options.sketchmonBinary = buildSketchmon(t)
	}
	runScripts(t, options, listRandomScripts(options, *campaignDuration)...).reportResult()
}

// TestRecoveries restores and forces each shard, while edges fail.
func TestRecoveries(t *testing.T) {
	if !*runsRecoveries {
		t.Skip("the test needs -recoveries")
	}
	options := newOptions(t, *shardCount, *edgeCount)
	options.sketchmonBinary, options.lateEdgeCount = buildSketchmon(t), 2**shardCount
	options.hasPullsAndEgress, options.pulledTruthBudget, options.hasAlerts = true, 500, true
	var faults []fault
	for shard := range *shardCount {
		for _, f := range recoveryFaults {
			faults = append(faults, fault{f.name, func(i *injector) {
				i.shard = shard
				f.inject(i)
			}})
		}
	}
	runScripts(t, options, script{faults: faults},
		script{hostIndex: 0, faults: findFaults(t, "kill edges", "partition edges", "lose acknowledgements", "drop packets"), duration: time.Duration(*shardCount) * time.Minute, meanGap: 10 * time.Second},
	).reportResult()
}

// TestLateSummariesOfDuplicateEdges lets a second process send its summaries after retention has deleted those of the first.
func TestLateSummariesOfDuplicateEdges(t *testing.T) {
	if *retention == 0 {
		t.Skip("the test needs -retention")
	}
	options := newOptions(t, 1, 8)
	options.retention = *retention
	runScripts(t, options, script{faults: []fault{{"send duplicates after the retention", func(i *injector) {
		i.duplicateEdges() // This gives the second process the configuration.
		lift := i.imposeConditions(i.blockBothWays(i.clones[0].Name, "")...)
		i.duplicateEdges()
		time.Sleep(i.retention + 30*time.Second)
		lift()
		i.duplicateEdges()
	}}}}).reportResult("conflicts after the retention")
}

// script is the work of one injector: its faults in order, or shuffled and repeated for duration if that is set.
type script struct {
	shard, hostIndex int
	faults           []fault
	duration         time.Duration
	// meanGap is the mean time without a fault after each one.
	meanGap time.Duration
}

// listRandomScripts leaves some edges without faults of their own, and the coordinators available most of the time.
func listRandomScripts(options clusterOptions, duration time.Duration) (scripts []script) {
	conditionFaults, changes := networkFaults, catalogChanges
	if options.shardCount > 1 {
		changes = slices.Concat(changes, partitionedChanges, regionMoves)
		conditionFaults = slices.Concat(conditionFaults, shardFaults)
	}
	if options.sketchmonBinary == "" {
		conditionFaults = slices.Concat(conditionFaults, instrumentedFaults)
	}
	processFaults := coordinatorFaults
	if options.shardsPerGroup > 1 {
		// A group has the injectors of one shard, so that each shard is at times stable enough for its leader to return.
		processFaults = spreadOverGroup(slices.Concat(coordinatorFaults, machineFaults))
		conditionFaults = spreadOverGroup(conditionFaults)
	}
	for shard := 0; shard < options.shardCount; shard += max(1, options.shardsPerGroup) {
		scripts = append(scripts, script{shard: shard, faults: processFaults, duration: duration, meanGap: 2 * time.Second},
			script{shard: shard, faults: conditionFaults, duration: duration, meanGap: 8 * time.Second})
	}
	scripts = append(scripts, script{faults: changes, duration: duration, meanGap: 15 * time.Second},
		script{hostIndex: hostCount - 1, faults: lossFaults, duration: duration, meanGap: 30 * time.Second},
		script{hostIndex: 0, faults: messageFaults, duration: duration, meanGap: 5 * time.Second},
		script{hostIndex: hostCount - 1, faults: messageFaults, duration: duration, meanGap: 15 * time.Second},
		script{faults: joinFaults, duration: duration, meanGap: 5 * time.Second})
	if options.retention > 0 {
		scripts = append(scripts, script{hostIndex: hostCount / 2, faults: retentionFaults, duration: duration, meanGap: 10 * time.Second})
	}
	if options.relayedRegionCount > 0 {
		scripts = append(scripts, script{faults: relayFaults, duration: duration, meanGap: 10 * time.Second})
	}
	for hostIndex := range hostCount / 2 {
		scripts = append(scripts, script{hostIndex: hostIndex, faults: edgeFaults, duration: duration, meanGap: 6 * time.Second})
	}
	return scripts
}

// runScripts runs the scripts concurrently on a new cluster under load, and audits it.
func runScripts(t *testing.T, options clusterOptions, scripts ...script) *checker {
	c := startCluster(t, options)
	stopClients := c.startClients()
	defer stopClients()
	start := c.firstEpoch.Start().Add(time.Second)
	time.Sleep(time.Until(start))
	var injectors sync.WaitGroup
	for index, s := range scripts {
		i := &injector{harness: c, random: rand.New(rand.NewPCG(options.seed, uint64(index))), shard: s.shard, hostIndex: s.hostIndex}
		injectors.Go(func() {
			if s.duration == 0 {
				for _, f := range s.faults {
					i.injectFault(f)
				}
			}
			for order := []int{}; time.Since(start) < s.duration; order = order[1:] {
				if len(order) == 0 {
					order = i.random.Perm(len(s.faults))
				}
				i.injectFault(s.faults[order[0]])
				time.Sleep(min(i.drawDuration(0, 2*s.meanGap), s.duration-time.Since(start)))
			}
		})
	}
	injectors.Wait()
	return c.auditCluster(stopClients)
}

func findFaults(t *testing.T, names ...string) (faults []fault) {
	known := slices.Concat(coordinatorFaults, machineFaults, relayFaults, networkFaults, shardFaults, instrumentedFaults, edgeFaults, lossFaults, catalogChanges, partitionedChanges, regionMoves, recoveryFaults, messageFaults, joinFaults, partitionedJoins)
	for _, name := range names {
		index := slices.IndexFunc(known, func(f fault) bool { return f.name == name })
		if index < 0 {
			t.Fatalf("no fault has the name %q", name)
		}
		faults = append(faults, known[index])
	}
	return faults
}

// runConcurrently runs subtests at once, which t.Parallel would limit to the number of cores.
func runConcurrently(t *testing.T, tests map[string]func(*testing.T)) {
	var group sync.WaitGroup
	for name, test := range tests {
		group.Go(func() { t.Run(name, test) })
	}
	group.Wait()
}

func newOptions(t *testing.T, shardCount, edgeCount int) clusterOptions {
	executable, err := os.Executable()
	if err != nil {
		t.Fatal(err)
	}
	return clusterOptions{shardCount: shardCount, edgeCount: edgeCount, childBinary: executable, seed: *seed}
}

func hasFault(faults []fault, name string) bool {
	return slices.ContainsFunc(faults, func(f fault) bool { return f.name == name })
}

func buildSketchmon(t *testing.T, buildFlags ...string) string {
	path := filepath.Join(t.TempDir(), "sketchmon")
	runGoCommand(t, slices.Concat([]string{"build", "-o", path}, buildFlags, []string{"../../cmd/sketchmon"})...)
	return path
}

func runGoCommand(t *testing.T, arguments ...string) {
	if output, err := exec.CommandContext(t.Context(), "go", arguments...).CombinedOutput(); err != nil {
		t.Fatalf("go %s: %v\n%s", strings.Join(arguments, " "), err, output)
	}
}

func readLoadAverage() string {
	text, _ := os.ReadFile("/proc/loadavg") // the figure is only informative
	return strings.Split(string(text), " ")[0]
}

// reportResult fails the test if a promise was broken, or if the record lacks what the checks need, or one of requiredCounts.
func (c *checker) reportResult(requiredCounts ...string) {
	for name, starts := range c.record.faultStarts {
		kind := "faults"
		if hasFault(catalogChanges, name) || hasFault(joinFaults, name) || name == "leave" {
			kind = "changes"
		}
		c.counts[kind] += len(starts)
		c.counts[kind+": "+name] = len(starts)
	}
	if c.shardsPerGroup > 1 {
		c.counts[transferCountName] = c.countTransfers()
	}
	var text strings.Builder
	for _, name := range slices.Sorted(maps.Keys(c.counts)) {
		fmt.Fprintf(&text, "%9d %s\n", c.counts[name], name)
	}
	c.t.Logf("%d edges, %d shards, seed %d, load average %s:\n%s", c.edgeCount, c.shardCount, c.seed, readLoadAverage(), &text)
	for broken, texts := range c.violations {
		c.logf("all violations of %q:\n%s", broken, strings.Join(texts, "\n"))
		c.t.Errorf("%d violations of %q, first:\n%s", len(texts), broken, strings.Join(texts[:min(len(texts), 3)], "\n"))
	}
	if c.hasPullsAndEgress {
		requiredCounts = append(requiredCounts, "pulled estimates compared with the samples", "pulled intervals", "egress: estimates compared with the sent summaries", "egress: intervals")
	}
	if c.relayedRegionCount > 0 {
		requiredCounts = append(requiredCounts, "members of bundles", "members accepted")
	}
	if c.hasAlerts {
		requiredCounts = append(requiredCounts, "alert intervals", "epochs and keys that needed an alert")
	}
	for _, name := range append(requiredCounts, "acknowledgements accepted", "estimates compared with the sent summaries", "range estimates compared with the sent summaries",
		"series points", "intervals", "range intervals") {
		if c.counts[name] == 0 {
			c.t.Errorf("the record has no %s", name)
		}
	}
}
