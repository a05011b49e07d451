package backfill

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/traffic"
)

// testEdge sends the summaries of the epochs from next up to end, oldest first.
type testEdge struct {
	Account
	next, end    traffic.Epoch
	summaryBytes int
	// sendInterval is the least time between two summaries. The next may be sent at sendTime.
	sendInterval time.Duration
	sendTime     time.Time
	// connectTime is when the edge asks for credits, or zero once it has.
	connectTime time.Time
	// isRefused makes each summary end in a retry.
	isRefused    bool
	unspentCount int
}

// testFleet runs a Scheduler in steps of grantInterval.
type testFleet struct {
	*Scheduler
	t                 *testing.T
	now               time.Time
	edges             []*testEdge
	hasSpace          func(Span) bool
	skipsSlowAccounts bool
}

func newTestFleet(t *testing.T) *testFleet {
	f := &testFleet{Scheduler: NewScheduler(), t: t, now: time.Unix(1, 0), hasSpace: func(Span) bool { return true }}
	f.readClock = func() time.Time { return f.now }
	return f
}

func (f *testFleet) addEdges(count int, first, end traffic.Epoch) []*testEdge {
	for range count {
		edge := &testEdge{next: first, end: end, summaryBytes: 2000, connectTime: f.now}
		edge.SendCredits = func(count int) { edge.unspentCount += count }
		f.edges = append(f.edges, edge)
	}
	return f.edges[len(f.edges)-count:]
}

// step grants credits twice, since that must not exceed the window either, and lets the edges spend them.
func (f *testFleet) step() {
	f.now = f.now.Add(grantInterval)
	for _, edge := range f.edges {
		if !edge.connectTime.IsZero() && f.now.After(edge.connectTime) {
			edge.connectTime = time.Time{}
			f.RequestCredits(&edge.Account, int(edge.end-edge.next))
		}
	}
	f.grantCredits(f.hasSpace, f.skipsSlowAccounts)
	f.grantCredits(f.hasSpace, f.skipsSlowAccounts)
	pendingCount := 0
	for _, edge := range f.edges {
		if pendingCount += edge.pendingCount; edge.pendingCount > max(maxGrantBytes/edge.summaryBytes, 1) {
			f.t.Fatalf("an edge with summaries of %d bytes got %d credits at once", edge.summaryBytes, edge.pendingCount)
		}
		for ; edge.unspentCount > 0 && !f.now.Before(edge.sendTime); edge.unspentCount-- {
			if !f.ConsumeCredit(&edge.Account, edge.summaryBytes) {
				f.t.Fatal("a granted credit was refused")
			}
			f.CompleteSummary(&edge.Account, edge.next, !edge.isRefused)
			if edge.sendTime = f.now.Add(edge.sendInterval); !edge.isRefused {
				edge.next++
			}
		}
		if edge.unspentCount == 0 && f.ConsumeCredit(&edge.Account, edge.summaryBytes) {
			f.t.Fatal("a summary without a credit was accepted")
		}
	}
	if pendingCount > CreditWindow {
		f.t.Fatalf("%d credits are pending, expected at most %d", pendingCount, CreditWindow)
	}
}

// deliver steps until edges have sent everything, and calls check after each step. It fails after timeout.
func (f *testFleet) deliver(edges []*testEdge, timeout time.Duration, check func()) {
	f.t.Helper()
	for deadline := f.now.Add(timeout); slices.ContainsFunc(edges, func(edge *testEdge) bool { return edge.next != edge.end }); check() {
		if f.step(); f.now.After(deadline) {
			f.t.Fatalf("the positions are %v after %s", slices.Compact(listPositions(edges)), timeout)
		}
	}
}

func listPositions(edges []*testEdge) (positions []traffic.Epoch) {
	for _, edge := range edges {
		positions = append(positions, edge.next)
	}
	slices.Sort(positions)
	return positions
}

// computeWindowTime returns how long summaryCount summaries take if every step spends the whole window.
func computeWindowTime(summaryCount int) time.Duration {
	return time.Duration(summaryCount/(CreditWindow-maxGrantCount)+1) * grantInterval
}

// The edges connect over 6 s, and one in a hundred has summaries of 200 kB.
func TestNoEdgeRacesAheadOfAReconnectingFleet(t *testing.T) {
	const edgeCount, epochCount, connectionTime = 4000, 200, 6 * time.Second
	f, random := newTestFleet(t), rand.New(rand.NewPCG(1, 2))
	for index, edge := range f.addEdges(edgeCount, 1000, 1000+epochCount) {
		if edge.connectTime = f.now.Add(time.Duration(random.Int64N(int64(connectionTime)))); index%100 == 0 {
			edge.summaryBytes = 200_000
		}
	}
	f.deliver(f.edges, connectionTime+gatheringTime+computeWindowTime(edgeCount*epochCount)*11/10, func() {
		positions := listPositions(f.edges)
		// The first few edges cannot know that more will follow, and get the strides of a small group.
		median := positions[edgeCount/2]
		if lead, lag := positions[edgeCount-1]-median, median-positions[0]; lead > 2*maxGrantCount || lag > maxLagEpochCount {
			t.Fatalf("the edges are up to %d epochs ahead of the median, and %d behind it", lead, lag)
		}
	})
	if count := f.CountBacklog(); count != 0 {
		t.Errorf("the backlog is %d summaries, expected 0", count)
	}
}

func TestSlowMinorityDelaysTheOthersByAtMostHalf(t *testing.T) {
	const edgeCount, epochCount = 2000, 300
	f := newTestFleet(t)
	fast := f.addEdges(edgeCount, 1000, 1000+epochCount)
	for _, edge := range f.addEdges(edgeCount/20, 1000, 1000+epochCount) {
		edge.sendInterval = 150 * time.Millisecond
	}
	f.deliver(fast, gatheringTime+2*computeWindowTime(edgeCount*epochCount), func() {})
	if groups := f.listGroups(f.now); len(groups) != 1 || groups[0].First >= 1100 {
		t.Errorf("the groups are %+v, expected that of the slow edges", groups)
	}
}

func TestGrantFitsWhatTheEdgeSendsInASecond(t *testing.T) {
	for sendInterval, expected := range map[time.Duration]int{grantInterval: maxGrantBytes >> 18, 1100 * time.Millisecond: 1} {
		f := newTestFleet(t)
		edge := f.addEdges(1, 1000, 1050)[0]
		edge.summaryBytes, edge.sendInterval, edge.sendTime = 1<<18, sendInterval, f.now.Add(sendInterval)
		maxCount := 0
		edge.SendCredits = func(count int) { edge.unspentCount, maxCount = edge.unspentCount+count, max(maxCount, count) }
		if f.deliver(f.edges, time.Minute, func() {}); maxCount != expected {
			t.Errorf("an edge that sends 256 KiB in %s got up to %d credits at once, expected %d", sendInterval, maxCount, expected)
		}
	}
}

func TestShortBacklogDoesNotWaitForALongOne(t *testing.T) {
	f := newTestFleet(t)
	for _, edge := range f.addEdges(10, 1000, 9000) {
		edge.sendInterval = time.Second
	}
	f.deliver(f.addEdges(1, 8900, 9000), time.Second, func() {})
}

func TestEdgesThatStoreNothingStopSettingThePace(t *testing.T) {
	f := newTestFleet(t)
	refused, working := f.addEdges(3, 1000, 9000), f.addEdges(1, 1000, 1100)
	f.step()
	for _, edge := range refused {
		edge.isRefused = true
	}
	f.deliver(working, progressTimeout+time.Second, func() {})
	if groups := f.listGroups(f.now); len(groups) != 0 {
		t.Errorf("the groups are %+v, expected none", groups)
	}
}

func TestOnlyTheGroupWithoutSpaceWaits(t *testing.T) {
	f := newTestFleet(t)
	waiting, other := f.addEdges(2, 1000, 1100), f.addEdges(2, 2000, 2100)
	f.hasSpace = func(span Span) bool { return span.First >= 2000 }
	f.deliver(other, time.Second, func() {})
	// A wait for space is no lack of progress.
	f.now = f.now.Add(2 * progressTimeout)
	f.step()
	if positions := listPositions(waiting); !slices.Equal(positions, []traffic.Epoch{1001, 1001}) {
		t.Errorf("the edges without space are at %v, expected only the summary that shows their position", positions)
	}
	f.hasSpace = func(Span) bool { return true }
	f.deliver(waiting, time.Second, func() {})
}

func TestSilentEdgesDoNotHoldWindow(t *testing.T) {
	f := newTestFleet(t)
	for _, edge := range f.addEdges(CreditWindow, 1000, 1010) {
		edge.sendTime = f.now.Add(time.Hour)
	}
	waiting := f.addEdges(1, 1000, 1001)[0]
	if f.step(); waiting.next != 1000 {
		t.Fatal("a credit was granted beyond the window")
	}
	f.now = f.now.Add(grantTimeout)
	if f.step(); waiting.next != 1001 {
		t.Fatal("no credit was granted after the others' had timed out")
	}
}

// A live summary waits behind whatever its edge was granted and has yet to send.
func TestSlowEdgeHasOneSummaryInTransit(t *testing.T) {
	for _, sendInterval := range []time.Duration{1500 * time.Millisecond, 3 * grantTimeout} {
		f := newTestFleet(t)
		edge := f.addEdges(1, 1000, 1030)[0]
		edge.sendInterval, edge.sendTime = sendInterval, f.now.Add(sendInterval)
		f.deliver(f.edges, 31*(sendInterval+grantInterval), func() {
			if edge.unspentCount > 1 {
				t.Fatalf("an edge that sends a summary in %s has %d credits, expected 1", sendInterval, edge.unspentCount)
			}
		})
	}
}

func TestEdgeThatHasLostItsCreditsGetsNewOnes(t *testing.T) {
	f := newTestFleet(t)
	edge := f.addEdges(1, 1000, 1030)[0]
	sendCredits := edge.SendCredits
	edge.SendCredits = func(int) { edge.SendCredits = sendCredits }
	for deadline := f.now.Add(transitTimeout + time.Second); edge.unspentCount == 0; f.now = f.now.Add(grantInterval) {
		f.RequestCredits(&edge.Account, 30)
		if f.grantCredits(f.hasSpace, f.skipsSlowAccounts); f.now.After(deadline) {
			t.Fatalf("no further credit was granted within %s", transitTimeout)
		}
	}
}

func TestOnlySlowEdgesGetTheLongerPause(t *testing.T) {
	f := newTestFleet(t)
	edges := f.addEdges(2, 1000, 1100)
	slow := edges[0]
	slow.sendTime = f.now.Add(2 * targetTransitTime)
	f.skipsSlowAccounts = true
	f.deliver(edges[1:], time.Second, func() {})
	for range 5 * time.Second / grantInterval {
		f.step()
	}
	if slow.next != 1001 {
		t.Errorf("the slow edge is at epoch %d, expected only the summary that shows its link", slow.next)
	}
	f.skipsSlowAccounts = false
	f.deliver(edges, time.Second, func() {})
}
