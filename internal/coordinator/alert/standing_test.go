package alert_test

import (
	"context"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/coordinator/alert"
	"github.com/rivermark/sketchmon/internal/customer"
	"github.com/rivermark/sketchmon/internal/edge/detector"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/stats/sketch"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/querypb"
)

var calmDuration = flag.Duration("calm-duration", 2*time.Minute, "simulated time of TestCalmTrafficFiresNothing")

const (
	fleetEdgeCount   = 4
	fleetProbability = 0.02
	fleetThreshold   = 20_000
	fleetTick        = 100 * time.Millisecond
)

var victimRule = alert.Rule{
	Name: "Victim", Dimension: traffic.DstAddr, Filters: map[traffic.Dimension]string{traffic.Protocol: "udp"},
	Unit: alert.PacketsPerSecond, Thresholds: alert.Thresholds{Above: fleetThreshold},
}

// detectorFleet connects real detectors to a Manager in virtual time. Every summary is committed, and has no counts.
type detectorFleet struct {
	*cluster
	manager   *alert.Manager
	roster    *catalog.Catalog
	customers *customer.Map
	now       time.Time
	random    *rand.Rand
	detectors [fleetEdgeCount]*detector.Detector
	taps      [fleetEdgeCount]detector.Tap
	reports   []*querypb.StandingReport
	// oldEdge, unless 0, sends no report.
	oldEdge   uint32
	pullCount int
	// firstEpoch is the first in which the scope has an edge.
	firstEpoch traffic.Epoch
	// outageEpoch, unless 0, is the first in which every edge is missing.
	outageEpoch traffic.Epoch
	// idleEdgeCount is the number of edges that get none of the traffic of sendTraffic. They share idleFactor times the threshold.
	idleEdgeCount int
	idleFactor    float64
}

func newDetectorFleet(t *testing.T, seed uint64, window, hold time.Duration) *detectorFleet {
	rule := victimRule
	rule.Window, rule.For, rule.Direction = alert.Duration(window), alert.Duration(hold), traffic.Direction(seed%2)
	f := &detectorFleet{cluster: newClusterOfVersion(t, alert.Config{Rules: []alert.Rule{rule}}, catalog.FirstFeatureVersion), roster: catalog.New(), now: traffic.Epoch(1e8).Start(), random: rand.New(rand.NewPCG(seed, 0))}
	f.replaceLeader()
	for index := range f.detectors {
		f.detectors[index] = detector.New(rule.Direction, func() time.Time { return f.now.Add(-1) }, f.random.Uint64(), func() {})
		testkit.RequireNoError(t, f.detectors[index].Configure(f.manager.StandingQueries()))
	}
	return f
}

func (f *detectorFleet) ReadCatalog() *catalog.Catalog         { return f.roster }
func (f *detectorFleet) LoadCustomers() (*customer.Map, error) { return f.customers, nil }

func (f *detectorFleet) DescribeMap(schema catalog.Schema) catalog.CustomerMap {
	return schema.Customers
}

func (f *detectorFleet) Query(_ context.Context, request query.Request) (*query.Answer, error) {
	epoch := traffic.EpochAt(f.now) - 1
	if request.Epoch != nil {
		epoch = *request.Epoch
	}
	if epoch < f.firstEpoch {
		return nil, fmt.Errorf("%w%w", query.ErrBadRequest, query.ErrEmptyScope)
	}
	answer := &query.Answer{Epoch: epoch, Start: epoch.Start(), Coverage: query.Coverage{CoveredCount: fleetEdgeCount, CoveredIDs: fmt.Sprint("1-", fleetEdgeCount)}}
	if f.outageEpoch != 0 && epoch >= f.outageEpoch {
		answer.Partial, answer.Coverage = true, query.Coverage{}
		for index := range fleetEdgeCount {
			answer.Coverage.Missing = append(answer.Coverage.Missing, query.Gap{Edge: fmt.Sprint(index + 1)})
		}
	} else if request.Edge != "" {
		answer.Coverage = query.Coverage{CoveredCount: 1, CoveredIDs: request.Edge}
	}
	if len(request.Filters) > 0 {
		f.pullCount++
		answer.Results = []query.Result{{Key: "192.0.2.9", Estimate: 1e6, Lower: 1e6, Upper: 1e6}}
	}
	return answer, nil
}

// replaceLeader starts another manager, which gets every report again, twice.
func (f *detectorFleet) replaceLeader() {
	f.manager = f.newManager(f)
	f.manager.Cluster = f
	testkit.RequireNoError(f, f.manager.Step(f.Context(), f.now))
	f.manager.AddReports(f.reports, f.now)
	f.manager.AddReports(f.reports, f.now)
}

// sendTraffic spreads UDP at factor times the threshold over the edges, beside as much TCP. It returns the time until an alert fired, or 0.
func (f *detectorFleet) sendTraffic(duration time.Duration, factor float64) (delay time.Duration) {
	sample := traffic.Sample{Count: 1, Bytes: 100, DstAddr: traffic.AddressFrom(netip.MustParseAddr("2001:db8::1"))}
	computeMeanGap := func(edgeCount int, factor float64) float64 {
		return float64(time.Second) * float64(edgeCount) / (2 * factor * fleetThreshold * fleetProbability)
	}
	for elapsed := fleetTick; elapsed <= duration; elapsed += fleetTick {
		start, epoch, version := f.now, traffic.EpochAt(f.now), f.Records.Version
		f.now = f.now.Add(fleetTick)
		for index, d := range f.detectors {
			tap := &f.taps[index]
			if start.Equal(epoch.Start()) {
				tap.Reset(d, epoch, fleetProbability, nil, f.random.Uint64())
			}
			meanGap := computeMeanGap(fleetEdgeCount-f.idleEdgeCount, factor)
			if index < f.idleEdgeCount {
				meanGap = computeMeanGap(f.idleEdgeCount, f.idleFactor)
			}
			for offset := meanGap * f.random.ExpFloat64(); offset < float64(fleetTick); offset += meanGap * f.random.ExpFloat64() {
				if sample.Protocol = traffic.EncodeOctet([]uint8{6, 17}[f.random.IntN(2)]); tap.Select(1, sample.Bytes) {
					tap.Add(sample, detector.Origin{ArrivalTime: start.UnixNano() + int64(offset)})
				}
			}
			if d.IsActive() {
				report, _ := d.TakeRises()
				f.relayReport(index, report)
			}
			if f.now.Equal(epoch.End()) {
				tap.Flush(0)
				f.relayReport(index, d.TakeTables(&sketch.Measurement{Epoch: epoch, Probability: fleetProbability, Totals: sketch.Totals{ExporterRate: 1}}))
			}
		}
		testkit.RequireNoError(f, f.manager.FireRises(f.Context(), f.now))
		if f.now.Nanosecond() == 0 && f.now.Second()%10 < 3 {
			testkit.RequireNoError(f, f.manager.Step(f.Context(), f.now))
			testkit.RequireNoError(f, f.manager.RunPull(f.Context()))
		}
		if delay == 0 && f.Records.Version != version && f.findVictim().Rule != "" && f.findVictim().IsFiring() {
			delay = elapsed
		}
	}
	return delay
}

func (f *detectorFleet) relayReport(edgeIndex int, report *querypb.StandingReport) {
	if report != nil && uint32(edgeIndex+1) != f.oldEdge {
		report.EdgeId = uint32(edgeIndex + 1)
		f.reports = append(f.reports, report)
		f.manager.AddReports([]*querypb.StandingReport{report}, f.now)
	}
}

func (f *detectorFleet) readState() alert.State {
	state, err := f.manager.State(f.Context())
	testkit.RequireNoError(f, err)
	return state
}

func (f *detectorFleet) findVictim() (found alert.Alert) {
	for _, stored := range f.readState().Alerts {
		if stored.Key == "2001:db8::1" {
			found = stored
		}
	}
	return found
}

func TestFloodsFireInsideTheEpoch(t *testing.T) {
	for _, test := range []struct {
		window, maxDelay time.Duration
		factor           float64
	}{{time.Second, 1200 * time.Millisecond, 2.5}, {0, 2700 * time.Millisecond, 10}} {
		for seed := range uint64(34) {
			f := newDetectorFleet(t, seed, test.window, 0)
			f.sendTraffic(20*time.Second+3*fleetTick*time.Duration(seed), 0.1)
			earlyDelay := f.sendTraffic(3*fleetTick, test.factor)
			f.replaceLeader()
			delay := f.sendTraffic(27*fleetTick, test.factor)
			if fired := f.findVictim(); earlyDelay != 0 || delay == 0 || 3*fleetTick+delay > test.maxDelay || fired.Lower > test.factor*fleetThreshold {
				t.Errorf("%+v, seed %d: fired %s after the failover and %s before it: %+v", test, seed, delay, earlyDelay, fired)
			}
			f.sendTraffic(21*time.Second, 0.1)
			f.replaceLeader()
			if f.sendTraffic(15*time.Second, 0.1) != 0 || f.findVictim().Resolution != alert.Cleared {
				t.Errorf("%+v, seed %d: the alert is %+v, expected it to stay cleared", test, seed, f.findVictim())
			}
		}
	}
}

func TestAlertInTheFirstEpochOfItsScopeKeepsFiring(t *testing.T) {
	f := newDetectorFleet(t, 0, time.Second, 0)
	f.firstEpoch = traffic.EpochAt(f.now)
	if delay := f.sendTraffic(5*time.Second, 2.5); delay == 0 || !f.findVictim().IsFiring() {
		t.Errorf("the alert fired after %s and is %+v, expected it to keep firing", delay, f.findVictim())
	}
}

// The flood starts late in its epoch, so the edges' last summaries have a mean below the threshold.
func TestAlertKeepsFiringIfItsEdgesStopAfterTheEpochOfTheRise(t *testing.T) {
	f := newDetectorFleet(t, 0, time.Second, 0)
	change := catalog.Change{Version: 1, FirstEpoch: 1}
	for index := range fleetEdgeCount {
		change.AddedEdges = append(change.AddedEdges, catalog.Edge{Edge: traffic.Edge{ID: traffic.EdgeID(index + 1), Name: fmt.Sprint(index + 1), Region: "fra"}})
	}
	testkit.RequireNoError(t, f.roster.Apply(change))
	f.sendTraffic(28*time.Second, 0.1)
	f.outageEpoch = traffic.EpochAt(f.now) + 1
	delay := f.sendTraffic(2*time.Second, 2.5)
	if f.sendTraffic(35*time.Second, 0.001); delay == 0 || !f.findVictim().IsFiring() {
		t.Errorf("the alert fired after %s and is %+v, expected it to keep firing", delay, f.findVictim())
	}
}

func TestForNeedsAnUninterruptedExcess(t *testing.T) {
	for _, test := range []struct{ window, hold, short, maxDelay time.Duration }{{1, 25, 24, 27}, {0, 30, 20, 41}, {1, 70, 60, 91}} {
		f := newDetectorFleet(t, 1, test.window*time.Second, test.hold*time.Second)
		f.sendTraffic(23*time.Second, 0.1)
		if delay := f.sendTraffic(test.short*time.Second, 2.5) + f.sendTraffic(30*time.Second-test.short%10*time.Second, 0.1); delay != 0 {
			t.Errorf("%v: a short flood fired after %s", test, delay)
		}
		if delay := f.sendTraffic(test.maxDelay*time.Second, 2.5); delay < test.hold*time.Second {
			t.Errorf("%v: a long flood fired after %s", test, delay)
		}
	}
}

func TestCalmTrafficFiresNothing(t *testing.T) {
	for seed := range uint64(64) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			f := newDetectorFleet(t, seed, time.Second, 0)
			delay := f.sendTraffic(20*time.Second, 0.8)
			f.reports, f.pullCount = nil, 0
			delay += f.sendTraffic(*calmDuration, 0.8)
			tableCount := fleetEdgeCount * int(*calmDuration/traffic.EpochDuration)
			if riseCount := len(f.reports) - tableCount; delay != 0 || f.pullCount != 0 || riseCount < 0 || riseCount > tableCount/2 {
				t.Errorf("an alert after %s, %d pulls and %d rises beside %d tables", delay, f.pullCount, riseCount, tableCount)
			}
			t.Logf("%d reports, of which %d are tables", len(f.reports), tableCount)
		})
	}
}

func TestTableHasNoRateForADroppedCustomer(t *testing.T) {
	f := newDetectorFleet(t, 0, 0, 0)
	var err error
	f.customers, err = customer.ReadCSV(strings.NewReader("192.0.2.0/24,acme\n192.0.3.0/24,bolt\n"), nil)
	testkit.RequireNoError(t, err)
	droppedID, _ := f.customers.ID("acme")
	schema := f.roster.NewestSchema()
	schema.Customers = catalog.CustomerMap{Digest: 1, CustomerCount: 2, UnmappedIDs: []uint32{droppedID}}
	testkit.RequireNoError(t, f.roster.Apply(catalog.Change{Version: 1, FirstEpoch: 1, Schema: &schema}))
	var config alert.Config
	for _, name := range []string{"acme", "bolt"} {
		config.Rules = append(config.Rules, alert.Rule{
			Name: name, Dimension: traffic.Customer, Key: name, Filters: victimRule.Filters, Unit: alert.PacketsPerSecond, Thresholds: alert.Thresholds{Below: fleetThreshold},
		})
	}
	f.configure(config)
	f.replaceLeader()
	epoch := traffic.EpochAt(f.now) - 1
	for index := range fleetEdgeCount {
		f.relayReport(index, &querypb.StandingReport{Version: f.manager.StandingQueries().GetVersion(), Epoch: int64(epoch), RuleMask: 0b11})
	}
	testkit.RequireNoError(t, f.manager.Step(t.Context(), f.now))
	if state := f.readState(); len(state.Alerts) != 1 || state.Alerts[0].Key != "bolt" || !strings.Contains(state.Evaluations["acme"].Error, "not in the customer map") {
		t.Errorf("the state is %+v, expected an alert for bolt and an error for acme", state)
	}
}

// The map drops acme, and adds cask in a later epoch. Only bolt has a rate, which is 0.
func TestOnlyACustomerOfTheEpochsMapFires(t *testing.T) {
	f := newDetectorFleet(t, 0, 0, 0)
	var err error
	f.customers, err = customer.ReadCSV(strings.NewReader("192.0.2.0/24,acme\n192.0.3.0/24,bolt\n192.0.4.0/24,cask\n"), nil)
	testkit.RequireNoError(t, err)
	epoch := traffic.EpochAt(f.now) - 1
	droppedID, _ := f.customers.ID("acme")
	for index, firstEpoch := range []traffic.Epoch{1, epoch + 2} {
		schema := f.roster.NewestSchema()
		schema.Customers = catalog.CustomerMap{Digest: uint64(1 + index), CustomerCount: 2 + index, UnmappedIDs: []uint32{droppedID}}
		testkit.RequireNoError(t, f.roster.Apply(catalog.Change{Version: uint64(1 + index), BaseVersion: uint64(index), FirstEpoch: firstEpoch, Schema: &schema}))
	}
	var config alert.Config
	for _, name := range []string{"acme", "bolt", "cask"} {
		byKey := alert.Rule{Name: "key " + name, Dimension: traffic.Customer, Key: name, Filters: victimRule.Filters, Unit: alert.PacketsPerSecond, Thresholds: alert.Thresholds{Below: fleetThreshold}}
		byFilter := byKey
		byFilter.Name, byFilter.Dimension, byFilter.Key, byFilter.Filters = "filter "+name, traffic.Protocol, "udp", map[traffic.Dimension]string{traffic.Customer: name}
		config.Rules = append(config.Rules, byKey, byFilter)
	}
	f.configure(config)
	f.replaceLeader()
	for index := range fleetEdgeCount {
		f.relayReport(index, &querypb.StandingReport{Version: f.manager.StandingQueries().GetVersion(), Epoch: int64(epoch), RuleMask: 0b111111})
	}
	testkit.RequireNoError(t, f.manager.Step(t.Context(), f.now))
	state := f.readState()
	for _, rule := range config.Rules {
		hasFired := slices.ContainsFunc(state.Alerts, func(fired alert.Alert) bool { return fired.Rule == rule.Name })
		message := state.Evaluations[rule.Name].Error
		if isMapped := strings.HasSuffix(rule.Name, "bolt"); hasFired != isMapped || strings.Contains(message, "not in the customer map") == isMapped {
			t.Errorf("rule %q has fired: %t, and has the error %q; expected an alert only for bolt, and an error for the others", rule.Name, hasFired, message)
		}
	}
}

func TestBacklogIsPulledAtOneEpochInEachStep(t *testing.T) {
	const epochCount = 60
	f := newDetectorFleet(t, 0, time.Second, 0)
	f.sendTraffic(35*time.Second, 0.1)
	revisions := map[traffic.Epoch]alert.ShardRevisions{}
	for offset := range traffic.Epoch(epochCount) {
		revisions[traffic.EpochAt(f.now)+offset] = alert.ShardRevisions{0: 1}
	}
	f.manager.Feed = fixedFeed(revisions)
	f.now = f.now.Add((epochCount + 1) * traffic.EpochDuration)
	// The first steps, and one in each epoch, evaluate only the newest.
	for range epochCount * 5 / 4 {
		f.now, f.pullCount = f.now.Add(alert.StepInterval), 0
		testkit.RequireNoError(t, f.manager.Step(t.Context(), f.now))
		for len(f.manager.PullsDue) > 0 {
			<-f.manager.PullsDue
			testkit.RequireNoError(t, f.manager.RunPull(t.Context()))
		}
		if f.pullCount > 2 {
			t.Fatalf("a step caused %d pulls, expected at most one of the newest epoch and one of the backlog", f.pullCount)
		}
	}
	if evaluated := f.decodeInternals().Revisions; !maps.EqualFunc(evaluated, revisions, func(sum uint64, listed alert.ShardRevisions) bool { return sum == listed[0] }) {
		t.Errorf("the evaluated revisions are %v, expected 1 for each of %d epochs", evaluated, epochCount)
	}
}

func TestEdgeWithoutTablesCausesAPull(t *testing.T) {
	f := newDetectorFleet(t, 0, time.Second, 0)
	f.sendTraffic(35*time.Second, 0.1)
	f.oldEdge, f.pullCount = 2, 0
	f.sendTraffic(10*time.Second, 0.1)
	state := f.readState()
	if f.pullCount != 1 || len(state.Alerts) != 1 || !state.Alerts[0].IsFiring() {
		t.Errorf("after %d pulls the state is %+v, expected one pull and its alert", f.pullCount, state)
	}
}

func TestUnreachableShardIsAnErrorOnlyForTheWindowRulesOfItsEdges(t *testing.T) {
	f := newDetectorFleet(t, 0, time.Second, 0)
	testkit.RequireNoError(t, f.roster.Apply(catalog.Change{Version: 1, FirstEpoch: 1, AddedEdges: []catalog.Edge{
		{Edge: traffic.Edge{ID: 1, Name: "fra-1", Region: "fra"}},
		{Edge: traffic.Edge{ID: 2, Name: "ams-1", Region: "ams"}, Shard: 1},
	}}))
	var config alert.Config
	for _, scope := range [][3]string{{"Fleet"}, {"Fra", "fra"}, {"Ams", "ams"}, {"Fra1", "", "fra-1"}, {"Ams1", "", "ams-1"}} {
		rule := portRule
		rule.Name, rule.Region, rule.Edge, rule.Window = scope[0], scope[1], scope[2], alert.Duration(time.Second)
		config.Rules = append(config.Rules, rule)
	}
	f.configure(config)
	for shard, expected := range map[int][]string{1: {"Fleet", "Ams", "Ams1"}, 2: nil} {
		f.manager.SetRelayStatus("remote", &alert.RelayStatus{Shard: shard, Err: query.ErrUnavailable})
		testkit.RequireNoError(t, f.manager.Step(t.Context(), f.now))
		for name, evaluation := range f.readState().Evaluations {
			if strings.Contains(evaluation.Error, fmt.Sprintf("shard %d is unreachable", shard)) != slices.Contains(expected, name) {
				t.Errorf("while shard %d is unreachable, rule %s has the error %q; expected one only for %q", shard, name, evaluation.Error, expected)
			}
		}
	}
}

// After a move of its region, an edge is connected to both shards.
func TestUnsupportedEdgeOfTwoShardsCountsOnce(t *testing.T) {
	f := newDetectorFleet(t, 0, time.Second, 0)
	edge := catalog.Edge{Edge: traffic.Edge{ID: 1, Name: "fra-1", Region: "fra"}}
	testkit.RequireNoError(t, f.roster.Apply(catalog.Change{Version: 1, FirstEpoch: 1, AddedEdges: []catalog.Edge{edge}}))
	for shard := range 2 {
		f.manager.SetRelayStatus(fmt.Sprint(shard), &alert.RelayStatus{Shard: shard, UnsupportedEdges: []uint32{1}})
	}
	f.sendTraffic(15*time.Second, 0.1)
	if actual := f.readState().Evaluations["Victim"].Error; !strings.Contains(actual, "on 1 of the scope's edges") {
		t.Errorf("the rule's error is %q, expected one about 1 edge", actual)
	}
}

func TestSteadyFloodOnOneEdgeDoesNotRestartFor(t *testing.T) {
	const hold = 90 * time.Second
	for seed, factor := range []float64{1.15, 1.2, 1.25, 1.3} {
		f := newDetectorFleet(t, uint64(seed), time.Second, hold)
		f.idleEdgeCount = fleetEdgeCount - 1
		f.sendTraffic(20*time.Second, 0.01)
		if f.sendTraffic(hold+4*traffic.EpochDuration, factor) == 0 {
			t.Errorf("a steady flood at %g times the threshold has not fired", factor)
		}
	}
}

func TestPulsesAfterAMinuteOfFloodRestartFor(t *testing.T) {
	f := newDetectorFleet(t, 0, time.Second, 2*time.Minute)
	f.sendTraffic(23*time.Second, 0.01)
	f.sendTraffic(80*time.Second, 3)
	for range 8 {
		f.sendTraffic(2*time.Second, 10)
		f.sendTraffic(8*time.Second, 0.01)
	}
	if actual := f.findVictim(); actual.Rule != "" {
		t.Errorf("a flood of 80 s and pulses of 2 s have fired %+v", actual)
	}
}

// The edge stops reporting a lasting flood, so its reports have only the spike.
func TestSpikeInASteadyFloodDoesNotRestartFor(t *testing.T) {
	const hold = 3 * time.Minute
	for seed := range uint64(3) {
		f := newDetectorFleet(t, seed, time.Second, hold)
		f.idleEdgeCount = fleetEdgeCount - 1
		f.sendTraffic(20*time.Second, 0.01)
		f.sendTraffic(160*time.Second, 1.3)
		f.sendTraffic(8*time.Second, 20)
		if f.sendTraffic(52*time.Second, 1.3) == 0 {
			t.Errorf("seed %d: a steady flood with a spike has not fired", seed)
		}
	}
}

func (*detectorFleet) IdentifySender() alert.Sender { return alert.Sender{} }
