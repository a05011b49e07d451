package model

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/rivermark/sketchmon/internal/coordinator"
	"github.com/rivermark/sketchmon/internal/testcluster"
	"github.com/rivermark/sketchmon/internal/traffic"
)

const (
	// retention is short, so that summaries expire and arrive after it within a run.
	retention = 2 * time.Minute
	// recoveryTime is how long after a fault the cluster and its edges may take to catch up.
	recoveryTime = 25 * time.Second
	// leaveTime is how long after its last epoch a leave may take to apply.
	leaveTime = time.Minute + recoveryTime
)

// layout is the shape of a cluster.
type layout struct {
	// regionShards has the initial shard of each of regions. The highest is the last shard. A shard 0 without one takes none.
	regionShards [4]int
	// memberCount is the number of coordinators in each shard. Three take three times as long as one.
	memberCount int
}

var twoShards = layout{[4]int{0, 0, 1, 1}, 1}

// layouts is indexed by a seed's remainder.
var layouts = []layout{
	{[4]int{0, 0, 1, 1}, 3},
	{[4]int{0, 0, 0, 0}, 1},
	twoShards,
	{[4]int{0, 1, 2, 2}, 1},
	{[4]int{0, 0, 0, 0}, 3},
	twoShards,
	{[4]int{1, 1, 2, 2}, 1},
	{[4]int{1, 1, 1, 1}, 1},
}

var regions = []string{"ams", "fra", "sin", "syd"}

// world is one run: the cluster, the model of it, and the faults in force.
type world struct {
	*testcluster.Cluster
	t    *testing.T
	seed uint64
	// steps has those that runSteps can take.
	steps  map[string]step
	relays []*siteRelay
	// plan lists the steps that runSteps has taken.
	plan []string
	model
	// random draws the steps, and readRandom the reads, so that a change of either leaves the other.
	random, readRandom *rand.Rand
	history            []string
	// checkState compares the cluster with the model, after every step.
	checkState func()
	// floodEndEpoch is that of each new host.
	floodEndEpoch traffic.Epoch

	// regionShards are the shards that take regions.
	regionShards  []int
	revokedTokens map[string]bool
	// backups starts with one of each shard.
	backups []*backup
	drill   *testcluster.Node
	// log is the longest catalog log that an active shard has had, since the last activation of shard 0.
	log testcluster.CatalogLog
	// needsRepair is set from any restore until repeatLostChanges. isFirstShardRepaired is unset only by one of shard 0.
	needsRepair, isFirstShardRepaired bool
	// hasLostChanges is set until the confirmation, once the operator has found a change to be lost.
	hasLostChanges bool
	// hasWrongGeneration is set once a restore has read a wrong clock.
	hasWrongGeneration bool
	// lastChangeEpoch is the highest from which a map or a move applies. A confirmation does not apply earlier.
	lastChangeEpoch traffic.Epoch
	// lostAlertEpochs are those in which the firings that a restore of shard 0 has lost were notified.
	lostAlertEpochs []epochRange
	// answerCounts counts the checked reads by kind, for those that were answered.
	answerCounts map[string]int
	failures     map[string]bool
}

func newWorld(t *testing.T, seed uint64, shape layout) *world {
	random := newRandom(seed)
	// A run starts in the first ten minutes of an hour, or crosses the next one.
	time.Sleep(time.Until(time.Date(2027, 1, 1, 0, pick(random, 0, 50)+random.IntN(10), random.IntN(60), 0, time.UTC)))
	w := &world{t: t, seed: seed, steps: steps, random: random, readRandom: newRandom(^seed), answerCounts: map[string]int{}, failures: map[string]bool{}}
	w.initialShards, w.moveTargets = map[string]int{}, map[string][]int{}
	for index, region := range regions {
		w.initialShards[region] = shape.regionShards[index]
	}
	w.faults = slices.Repeat([]shardFaults{{startedAt: time.Now()}}, slices.Max(shape.regionShards[:])+1)
	members := cmp.Or(*memberCount, shape.memberCount)
	w.regionShards = sortDistinct(shape.regionShards[:])
	w.Cluster = testcluster.Start(t, testcluster.Options{
		ShardCount:  len(w.faults),
		MemberCount: members,
		Retention:   retention,
		EditConfig:  func(config *coordinator.Config) { config.NoRegions = !slices.Contains(w.regionShards, config.Shard) },
	})
	w.recordStep("start %d coordinators in each shard, with the regions %v", members, w.initialShards)
	w.revokedTokens = map[string]bool{}
	w.customerMaps = []*customerMap{{}}
	w.moves = map[string][]ownership{}
	t.Cleanup(func() {
		if t.Failed() || testing.Verbose() {
			t.Logf("%s -plan=%s\nanswered %v after these steps:\n%s",
				strings.Join(formatSeedFlags(seed), " "), formatPlan(w.plan), w.answerCounts, strings.Join(w.history, "\n"))
		}
	})
	return w
}

func (w *world) recordStep(format string, arguments ...any) {
	now := time.Now()
	epoch := traffic.EpochAt(now)
	w.history = append(w.history, fmt.Sprintf("%d +%.2fs  %s", epoch, now.Sub(epoch.Start()).Seconds(), fmt.Sprintf(format, arguments...)))
}

// findShard returns the shard to which h reports.
func (w *world) findShard(h *host) int {
	return w.findRegionShard(h.findAssignment(never).region, never)
}

// canRecordHost reports whether a join request of h makes it known.
func (w *world) canRecordHost(h *host) bool {
	return !h.isRemoved && !w.revokedTokens[h.tokenName] && w.isUp(w.initialShards[h.assignments[0].region], recoveryTime)
}

// updateModel raises what the model demands, by the time that has passed without a fault.
func (w *world) updateModel() {
	w.now = time.Now()
	w.isHealthy = w.areHealthy(w.listShards())
	for _, change := range w.customerMaps {
		if w.isHealthy && change.copiedEpoch == never && change.madeAt.Before(w.now) {
			change.copiedEpoch = traffic.EpochAt(w.findFaultEnd(w.listShards()).Add(recoveryTime))
		}
	}
	for _, h := range w.hosts {
		h.mutex.Lock()
		isConnected := !h.connectedAt.IsZero() && time.Since(h.connectedAt) >= recoveryTime
		h.mayBeRefused = h.wasRefused && h.id == 0
		if h.id != 0 || isConnected && w.canRecordHost(h) {
			h.setKnown()
		}
		if w.areHealthy(w.listShardsOfHost(h)) && isConnected && h.id != 0 && h.ClockOffset == 0 && h.lastEpoch == never {
			h.deliveredEpoch, h.needsRefill = traffic.EpochAt(w.now.Add(-recoveryTime))-1, false
		}
		// A removal or a leave is dated by the latest clock, until that is corrected.
		isEndDated := w.isHealthy && !h.mayLackEnd && time.Since(w.clocksCorrectedAt) >= recoveryTime
		if isEndDated && h.hasLeft && time.Since(h.lastEpoch.End()) > leaveTime {
			h.latestEpoch = min(h.latestEpoch, max(h.departureEpoch, traffic.EpochAt(w.clocksCorrectedAt.Add(recoveryTime))))
			if h.ClockOffset == 0 && !h.isRemoved && !h.needsRefill {
				h.deliveredEpoch = h.lastEpoch
			}
		}
		if isEndDated && h.isRemoved {
			h.latestEpoch = min(h.latestEpoch, traffic.EpochAt(w.now)+1)
		}
		h.mutex.Unlock()
	}
}

// listReads returns a read of each kind, for the fleet, each region and two edges, in each direction.
func (w *world) listReads() (reads []*read) {
	scopes := []selection{{}, {edge: pick(w.readRandom, w.hosts...).Name}, {edge: w.hosts[len(w.hosts)-1].Name}}
	for _, region := range regions {
		scopes = append(scopes, selection{region: region})
	}
	for _, kind := range readKinds {
		for _, scope := range scopes {
			for _, scope.direction = range []traffic.Direction{traffic.Ingress, traffic.Egress} {
				if r := newRead(kind, scope, w.readRandom); r != nil {
					reads = append(reads, r)
				}
			}
		}
	}
	return reads
}

func (w *world) checkReads() { w.checkListedReads(w.listReads) }

// checkListedReads sends the reads of listReads at one instant, to a coordinator of each running shard.
func (w *world) checkListedReads(listReads func() []*read) {
	w.updateModel()
	type exchange struct {
		*read
		node  *testcluster.Node
		reply any
		err   error
	}
	var exchanges []*exchange
	var group sync.WaitGroup
	for _, nodes := range w.Shards {
		n := pick(w.readRandom, nodes...)
		for _, r := range listReads() {
			if e := (&exchange{read: r, node: n}); n.IsRunning() {
				exchanges = append(exchanges, e)
				group.Go(func() { e.reply, e.err = r.kind.send(w.t.Context(), n.Client, r.encodeParameters()) })
			}
		}
	}
	group.Wait()
	synctest.Wait()
	defer w.lockHosts()()
	for _, e := range exchanges {
		view, err := w.model, e.err
		view.isHealthy = w.areHealthy(w.listShardsOfRead(e.node.Config.Shard, e.selection))
		if err != nil {
			err = view.checkRefusalOfShard(e.node.Config.Shard, e.read, err)
		} else {
			w.answerCounts[e.kind.name]++
			err = e.kind.check(&view, e.read, e.reply)
		}
		if err != nil {
			w.reportFailure(e.kind.name, err, "on %s, for epochs %d to %d: %s\n\t%.2000s", e.node.Config.Name, e.first, e.last, e.encodeParameters().Encode(), encodeJSON(e.reply))
		}
	}
}

func (w *world) lockHosts() (unlock func()) {
	for _, h := range w.hosts {
		h.mutex.Lock()
	}
	return func() {
		for _, h := range w.hosts {
			h.mutex.Unlock()
		}
	}
}

// reportFailure reports each kind of failure once, with the formatted details.
func (w *world) reportFailure(kind string, err error, format string, arguments ...any) {
	if failure := kind + variablePattern.ReplaceAllString(err.Error(), ""); !w.failures[failure] {
		w.failures[failure] = true
		w.recordStep("WRONG %s: %v\n\t%s", kind, err, fmt.Sprintf(format, arguments...))
		w.t.Fail()
	}
}

// variablePattern matches what differs between two reports of one failure.
var variablePattern = regexp.MustCompile(`[\d.]+|"[^"]*"`)

// hasID reports whether text, such as "1-16,18", includes id.
func hasID(text string, id traffic.EdgeID) bool {
	for part := range strings.SplitSeq(text, ",") {
		var first, last traffic.EdgeID
		if count, _ := fmt.Sscanf(part, "%d-%d", &first, &last); count > 0 && first <= id && id <= max(first, last) {
			return true
		}
	}
	return false
}

// requireNoError ends the run if a call that no fault excuses has failed.
func (w *world) requireNoError(err error) {
	if err != nil {
		_, file, line, _ := runtime.Caller(1)
		w.reportFailure("call", err, "at %s:%d", filepath.Base(file), line)
		w.t.FailNow()
	}
}

// describeError returns the first line of err, which may be nil.
func describeError(err error) string {
	line, _, _ := strings.Cut(fmt.Sprint(err), "\n")
	return line
}
