package scenarios

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/testcluster"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

var relaySeedCount = flag.Uint64("relay-seeds", 1, "number of seeds of the tests of relays with random faults")

func runSeeds(t *testing.T, test func(*testing.T, *rand.Rand)) {
	t.Parallel()
	for seed := range *relaySeedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			testcluster.Run(t, func(t *testing.T) { test(t, rand.New(rand.NewPCG(seed, 0))) })
		})
	}
}

// relayedSite is a shard of three members, and one region with two relays.
type relayedSite struct {
	*testcluster.Cluster
	hosts  []*testcluster.Host
	relays []*testcluster.Relay
}

// startRelayedSite returns once the edges feed their relay.
func startRelayedSite(t *testing.T, edgeCount int) *relayedSite {
	s := &relayedSite{Cluster: testcluster.Start(t, testcluster.Options{MemberCount: 3})}
	for index := range edgeCount {
		host := s.NewHost(fmt.Sprint("edge-", index))
		testkit.RequireNoError(t, host.Enroll(api.NewEdge{Region: "fra"}))
		host.Start()
		s.hosts = append(s.hosts, host)
	}
	for index := range 2 {
		added, err := s.AddRelay(fmt.Sprint("fra-", index), "fra")
		testkit.RequireNoError(t, err)
		added.Start()
		s.relays = append(s.relays, added)
	}
	time.Sleep(time.Until((traffic.EpochAt(time.Now()) + 4).Start()) + traffic.EpochDuration/2)
	return s
}

func (s *relayedSite) findLeader() *testcluster.Node {
	nodes := s.ListNodes()
	return nodes[max(slices.IndexFunc(nodes, func(n *testcluster.Node) bool {
		return n.IsRunning() && n.ReadMetric("sketchmon_coordinator_leader") == 1
	}), 0)]
}

// sumFlow returns the packets of one of testcluster.StandardFlows on the edges that answer covers.
func (s *relayedSite) sumFlow(answer *query.Answer, flowIndex int) (packetCount float64) {
	for _, host := range s.hosts {
		if slices.Contains(answer.Coverage.Covered, host.Name) {
			packetCount += float64(host.ListFlows(answer.Epoch, traffic.Ingress)[flowIndex].Packets)
		}
	}
	return packetCount
}

// Each round stalls the followers' disks at a boundary, and fails a relay or the leader while the bundle waits for its commit.
func TestFailoverDuringASlowCommitCountsEachEdgeOnce(t *testing.T) {
	if testing.Short() {
		t.Skip("is too long for the race detector")
	}
	runSeeds(t, func(t *testing.T, random *rand.Rand) {
		s := startRelayedSite(t, 4)
		first := traffic.EpochAt(time.Now())
		for round := range 4 {
			time.Sleep(time.Until(traffic.EpochAt(time.Now()).End()) - time.Millisecond)
			leader, stall := s.findLeader(), time.Duration(2000+random.IntN(22_000))*time.Millisecond
			for _, n := range s.ListNodes() {
				if n != leader {
					n.StallSyncs(stall)
				}
			}
			time.Sleep(time.Duration(random.Int64N(int64(stall))))
			failed := s.relays[random.IntN(len(s.relays))]
			[]func(){failed.Stop, func() { failed.SetPaused(true) }, func() { failed.SetCutOff(true) }, leader.CutPower}[round]()
			time.Sleep(stall + 2*traffic.EpochDuration)
			if failed.SetPaused(false); !failed.IsRunning() {
				failed.Start()
			}
			if !leader.IsRunning() {
				leader.Start()
			}
			time.Sleep(3 * traffic.EpochDuration)
		}
		for epoch := first; epoch < traffic.EpochAt(time.Now())-1; epoch++ {
			answer, err := s.Admin().Query(t.Context(), query.Request{Dimension: traffic.DstPort, Keys: []string{"53"}, Epoch: &epoch, ExpandEdges: true})
			testkit.RequireNoError(t, err)
			if expected := s.sumFlow(answer, 2); answer.Partial || answer.Results[0].Estimate != expected {
				t.Errorf("epoch %d has %+v with the coverage %+v, expected all edges and %g", epoch-first, answer.Results, answer.Coverage, expected)
			}
		}
	})
}

// Every coordinator gets bursts of pulls that differ in their flow and epoch, while relays and routes fail.
func TestBatchedPullsGetTheirOwnRows(t *testing.T) {
	runSeeds(t, func(t *testing.T, random *rand.Rand) {
		s := startRelayedSite(t, 6)
		var completeCount, partialCount, errorCount atomic.Int64
		sendPull := func(n *testcluster.Node, epoch traffic.Epoch, flowIndex, round int) {
			flow := testcluster.StandardFlows[flowIndex]
			answer, err := n.Client.Query(t.Context(), query.Request{
				Dimension: traffic.DstPort, Epoch: &epoch, ExpandEdges: true, ShouldPull: true,
				// The range of ports excludes no flow, and keeps the rounds out of the cache.
				Filters: map[traffic.Dimension]string{traffic.DstAddr: flow.Destination.String(), traffic.SrcPort: fmt.Sprint("1-", 20_000+round)},
			})
			if err != nil {
				errorCount.Add(1)
				return
			}
			map[bool]*atomic.Int64{false: &completeCount, true: &partialCount}[answer.Partial].Add(1)
			expected := s.sumFlow(answer, flowIndex)
			isExact := expected == 0 && len(answer.Results) == 0 || len(answer.Results) == 1 && answer.Results[0].Key == fmt.Sprint(flow.DstPort) && answer.Results[0].Estimate == expected
			if !isExact || answer.Epoch != epoch || !answer.Partial && len(answer.Coverage.Covered) != len(s.hosts) {
				t.Errorf("flow %d of epoch %d has %+v with the coverage %+v, expected %g", flowIndex, epoch, answer.Results, answer.Coverage, expected)
			}
		}
		for round := range 12 {
			var group sync.WaitGroup
			last := traffic.EpochAt(time.Now().Add(-3*time.Second)) - 1
			for _, n := range s.ListNodes() {
				for index := range 8 {
					group.Go(func() { sendPull(n, last-traffic.Epoch(index/4), index%4, round) })
				}
			}
			time.Sleep(time.Duration(random.IntN(3000)) * time.Microsecond)
			failed, target := s.relays[random.IntN(len(s.relays))], s.ListNodes()[random.IntN(3)]
			switch round % 4 {
			case 1:
				failed.Stop()
				failed.Start()
			case 2:
				failed.SetRouteBlocked(target, true)
			case 3:
				failed.SetPaused(true)
			}
			time.Sleep(time.Duration(random.IntN(5000)) * time.Millisecond)
			failed.SetPaused(false)
			group.Wait()
			time.Sleep(time.Duration(random.IntN(3000)) * time.Millisecond)
		}
		if t.Logf("%d complete answers, %d partial ones and %d errors", completeCount.Load(), partialCount.Load(), errorCount.Load()); completeCount.Load() < 100 {
			t.Errorf("%d answers are complete, expected at least 100", completeCount.Load())
		}
	})
}

// Each map renames the customer of one flow and reorders its rows. Edges and relays miss some maps, and a restore discards some.
func TestPatchedCustomerMapsEqualTheCoordinators(t *testing.T) {
	if testing.Short() {
		t.Skip("is too long for the race detector")
	}
	runSeeds(t, func(t *testing.T, random *rand.Rand) {
		s := startRelayedSite(t, 3)
		direct := s.NewHost("direct")
		testkit.RequireNoError(t, direct.Enroll(api.NewEdge{Region: "ams"}))
		direct.Start()
		s.hosts = append(s.hosts, direct)
		var rows []string
		for index := range 2000 {
			rows = append(rows, fmt.Sprintf("10.%d.%d.0/24,customer-%d\n", index>>8, index&255, index))
		}
		var backup testcluster.Backup
		var name string
		setMap := func(version int) {
			name = fmt.Sprint("owner-", version%5)
			random.Shuffle(len(rows), func(a, b int) { rows[a], rows[b] = rows[b], rows[a] })
			csv := fmt.Appendf(nil, "prefix,customer\n%s/32,%s\n", testcluster.StandardFlows[2].Destination, name)
			for _, row := range rows[random.IntN(20):] {
				csv = append(csv, row...)
			}
			changed, err := s.Admin().ChangeCustomers(t.Context(), csv, api.CustomerMapOptions{IsConfirmed: true})
			testkit.RequireNoError(t, err)
			time.Sleep(time.Until(changed.FirstEpoch.Start()))
		}
		for round := range 6 {
			host, failed := s.hosts[random.IntN(len(s.hosts))], s.relays[random.IntN(len(s.relays))]
			failed.Stop()
			if round%2 == 0 {
				host.Stop()
			} else {
				host.SetCutOff(true)
			}
			for version := range 1 + round%3*2 {
				setMap(7*round + version)
			}
			switch round {
			case 1:
				var err error
				backup, err = s.findLeader().TakeBackup()
				testkit.RequireNoError(t, err)
			case 3:
				testkit.RequireNoError(t, s.RestoreShard(backup))
				s.StartShard(0)
				time.Sleep(5 * time.Second)
				testkit.RequireNoError(t, s.Activate(1))
				_, err := s.Admin().ConfirmRosterWithOptions(t.Context(), api.ConfirmationOptions{IgnoresUnknown: true})
				testkit.RequireNoError(t, err)
				setMap(2)
			}
			failed.Start()
			if host.SetCutOff(false); !host.IsRunning() {
				host.Start()
			}
			time.Sleep(6 * traffic.EpochDuration)
			epoch := traffic.EpochAt(time.Now()) - 2
			answer, err := s.Admin().Query(t.Context(), query.Request{Dimension: traffic.Customer, Keys: []string{name}, Epoch: &epoch, ExpandEdges: true})
			testkit.RequireNoError(t, err)
			if expected := s.sumFlow(answer, 2); answer.Partial || answer.Results[0].Estimate != expected {
				t.Errorf("round %d: %s has %+v with the coverage %+v, expected all edges and %g", round, name, answer.Results, answer.Coverage, expected)
			}
		}
	})
}
