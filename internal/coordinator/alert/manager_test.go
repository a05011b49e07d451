package alert_test

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/api/apitest"
	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/coordinator/alert"
	"github.com/rivermark/sketchmon/internal/stats/coverage"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// bounds is a key's lower and upper bound, per second.
type bounds [2]float64

type epochData struct {
	keys map[string]bounds
	// isPartial makes the answer partial without naming an edge.
	isPartial           bool
	isRosterUnconfirmed bool
	isPulled            bool
	// edges holds the rates of each covered edge, which add to keys. missing names the other edges.
	edges            map[string]map[string]float64
	missing          []string
	missingReason    traffic.Reason
	unknownKey       string
	lateSummaryCount uint64
	// revisions, if set, replaces the revision that follows from lateSummaryCount.
	revisions alert.ShardRevisions
	// lostPacketCount is the loss of an edge named lossy.
	lostPacketCount uint64
	// lostSampleCount is that edge's further loss, at a probability of 1%.
	lostSampleCount uint64
	// ambiguousRate is added to each upper bound, and leaves the answer complete.
	ambiguousRate float64
	// omittedRate is the answer's MaxOmittedEstimate, per second.
	omittedRate float64
	// err fails every query.
	err error
}

// cluster is a scripted alert.Querier and alert.Store. Its epochs end before the present.
type cluster struct {
	// direction is the only one that the cluster answers for.
	direction traffic.Direction
	*testing.T
	firstEpoch traffic.Epoch
	epochs     []epochData
	apitest.AlertStore
	dependencies apitest.AlertCluster
	// The time of each step is elapsed after startTime, so that no epoch ends by itself during a test.
	startTime time.Time
	elapsed   time.Duration
	// leader, if set, takes every step.
	leader *alert.Manager
	// lateCount is the late summaries of the second minute that history has recorded.
	lateCount uint64
}

var portRule = alert.Rule{Name: "Flood", Dimension: traffic.DstPort, Unit: alert.PacketsPerSecond, Thresholds: alert.Thresholds{Above: 100}}

func newCluster(t *testing.T, config alert.Config) *cluster {
	return newClusterOfVersion(t, config, catalog.FourthFeatureVersion)
}

func newClusterOfVersion(t *testing.T, config alert.Config, featureVersion int) *cluster {
	now := time.Now()
	c := &cluster{T: t, startTime: now, firstEpoch: traffic.EpochAt(now) - 30, dependencies: apitest.AlertCluster{FeatureVersion: featureVersion}}
	c.configure(config)
	return c
}

// newManager returns a new leader, which reads querier.
func (c *cluster) newManager(querier alert.Querier) *alert.Manager {
	return c.dependencies.NewManager(querier, c)
}

func (c *cluster) Query(ctx context.Context, request query.Request) (*query.Answer, error) {
	if request.IsRange() {
		return c.sumRange(ctx, request)
	}
	epoch := *cmp.Or(request.Epoch, new(c.firstEpoch+traffic.Epoch(len(c.epochs)-1)))
	if epoch < c.firstEpoch || request.Direction != c.direction {
		return nil, query.ErrNotFound
	}
	data := c.epochs[epoch-c.firstEpoch]
	keys := request.Keys
	if data.err != nil {
		return nil, data.err
	}
	answer := &query.Answer{Epoch: epoch, Start: epoch.Start(), End: epoch.End(), Measure: request.Measure, Partial: data.isPartial || data.isRosterUnconfirmed}
	answer.Coverage.IsRosterUnconfirmed = data.isRosterUnconfirmed
	answer.IsPulled = data.isPulled
	answer.MaxOmittedEstimate = data.omittedRate * traffic.EpochDuration.Seconds()
	if data.lostPacketCount+data.lostSampleCount > 0 {
		tally := coverage.NewTally()
		loss := coverage.Loss{Reason: traffic.ReasonCountedLoss, LostPackets: data.lostPacketCount, LostSamples: data.lostSampleCount, UnsampledPackets: 100 * float64(data.lostSampleCount)}
		tally.AddLoss(&traffic.Edge{Name: "lossy"}, loss, 0, 1)
		answer.Partial, answer.Coverage.Degraded = true, []query.Gap{tally.Degraded[0]}
	}
	// Without named edges, one edge has the keys.
	if answer.Coverage.CoveredCount = len(data.edges); data.edges == nil {
		answer.Coverage.CoveredCount = 1
	}
	if data.isPulled && slices.Contains(data.missing, request.Edge) {
		answer.Coverage.CoveredCount = 0
	}
	rates := map[string]bounds{}
	maps.Copy(rates, data.keys)
	for edge, edgeRates := range data.edges {
		if request.Edge == "" || request.Edge == edge {
			for key, rate := range edgeRates {
				rates[key] = bounds{rates[key][0] + rate, rates[key][1] + rate}
			}
		}
	}
	for _, edge := range data.missing {
		if request.Edge == "" || request.Edge == edge {
			answer.Partial = true
			answer.Coverage.Missing = append(answer.Coverage.Missing, query.Gap{Edge: edge, Reason: data.missingReason})
		}
	}
	if len(keys) == 0 {
		if !request.IsAlert {
			c.Error("a top request lacks IsAlert, so its lower bounds would fire on noise")
		}
		keys = slices.SortedFunc(maps.Keys(rates), func(a, b string) int { return cmp.Or(cmp.Compare(rates[b][1], rates[a][1]), cmp.Compare(a, b)) })
		keys = keys[:min(len(keys), request.Limit)]
	}
	for _, key := range keys {
		lower, upper := 10*rates[key][0], 10*rates[key][1]
		answer.Results = append(answer.Results, query.Result{
			Key: key, IsUnknown: key == "unknown" || key == data.unknownKey,
			Lower: lower, Upper: upper + 10*data.ambiguousRate, Estimate: (lower + upper) / 2, Uncounted: 10 * data.ambiguousRate,
		})
	}
	return answer, nil
}

func (c *cluster) configure(config alert.Config) {
	testkit.RequireNoError(c, c.newManager(c).Configure(c.Context(), config))
}

// step adds epochs, and evaluates with a new manager, as after a failover, unless c has a leader.
func (c *cluster) step(epochs ...epochData) error {
	c.epochs = append(c.epochs, epochs...)
	manager := cmp.Or(c.leader, c.newManager(c))
	manager.Feed = c
	err := stepAndDeliver(c.Context(), manager, c.startTime.Add(c.elapsed))
	if err != nil || len(c.loadState().Alertmanagers) > 0 {
		// The next step stores the outcome of a delivery.
		err = errors.Join(err, manager.Step(c.Context(), c.startTime.Add(c.elapsed)))
	}
	return err
}

func stepAndDeliver(ctx context.Context, manager *alert.Manager, now time.Time) error {
	return errors.Join(manager.Step(ctx, now), manager.DeliverTo(ctx, 0, now), manager.DeliverTo(ctx, 1, now))
}

func (c *cluster) ListRevisions(_ context.Context, first, last traffic.Epoch) map[traffic.Epoch]alert.ShardRevisions {
	revisions := map[traffic.Epoch]alert.ShardRevisions{}
	for index, data := range c.epochs {
		if epoch := c.firstEpoch + traffic.Epoch(index); first <= epoch && epoch <= last {
			revisions[epoch] = alert.ShardRevisions{0: 1 + data.lateSummaryCount}
			if data.revisions != nil {
				revisions[epoch] = data.revisions
			}
		}
	}
	return revisions
}

// ListMinutes omits the unfinished minute, and those with an epoch that fails or that history has not recorded.
func (c *cluster) ListMinutes() map[int]alert.ShardMinutes {
	listings, omitted := map[int]alert.ShardMinutes{}, map[traffic.Epoch]bool{}
	for index, data := range c.epochs {
		if data.err != nil || data.missingReason == traffic.ReasonNotRecorded {
			omitted[(c.firstEpoch+traffic.Epoch(index))/6*6] = true
		}
	}
	omitted[(c.firstEpoch+traffic.Epoch(len(c.epochs)))/6*6] = true
	for epoch, revisions := range c.ListRevisions(c.Context(), 0, math.MaxInt64) {
		if epoch == c.firstEpoch+6 && c.lateCount > 0 {
			revisions = alert.ShardRevisions{0: revisions[0] + c.lateCount}
		}
		for shard, revision := range revisions {
			if listings[shard].Minutes == nil {
				listings[shard] = alert.ShardMinutes{Minutes: map[traffic.Epoch]alert.MinuteRevision{}}
			}
			if minutes := listings[shard].Minutes; !omitted[epoch/6*6] {
				minutes[epoch/6*6] = alert.MinuteRevision{Revision: minutes[epoch/6*6].Revision + revision}
			}
		}
	}
	return listings
}

// fixedFeed lists the same revisions in every step.
type fixedFeed map[traffic.Epoch]alert.ShardRevisions

func (f fixedFeed) ListRevisions(context.Context, traffic.Epoch, traffic.Epoch) map[traffic.Epoch]alert.ShardRevisions {
	return f
}

func (fixedFeed) ListMinutes() map[int]alert.ShardMinutes { return nil }

func (c *cluster) decodeInternals() alert.Internals { return alert.DecodeInternals(c.Records) }

func (c *cluster) loadState() alert.State {
	state, err := c.newManager(c).State(c.Context())
	testkit.RequireNoError(c, err)
	return state
}

func (c *cluster) listFiring() (keys []string) {
	for _, current := range c.loadState().Alerts {
		if current.IsFiring() {
			keys = append(keys, current.Key)
		}
	}
	return keys
}

func newEpoch(lower, upper float64, isPartial bool) epochData {
	return epochData{keys: map[string]bounds{"53": {lower, upper}}, isPartial: isPartial}
}

func TestFiresOnLowerBoundAndClearsOnCompleteUpperBound(t *testing.T) {
	for _, key := range []string{"53", ""} {
		rule := portRule
		rule.Key = key
		rule.ClearBelow = 80
		c := newCluster(t, alert.Config{Rules: []alert.Rule{rule}})
		for _, step := range []struct {
			name     string
			epoch    epochData
			isFiring bool
		}{
			{"the estimate is above, and the lower bound is not", newEpoch(100, 200, false), false},
			{"a partial lower bound is above", newEpoch(101, 200, true), true},
			{"the estimate is below, and the upper bound is not", newEpoch(0, 110, false), true},
			{"the upper bound is not below clear_below", newEpoch(0, 80, false), true},
			{"a partial upper bound is below", newEpoch(0, 1, true), true},
			{"a complete upper bound is below", newEpoch(0, 79, false), false},
			{"the lower bound is above again", newEpoch(101, 102, false), true},
			{"the key is absent from a partial top", epochData{isPartial: true}, true},
			{"the key is absent from a complete top", epochData{}, false},
		} {
			testkit.RequireNoError(t, c.step(step.epoch))
			if actual := c.listFiring(); (len(actual) == 1) != step.isFiring || len(c.loadState().Alerts) > 1 {
				t.Errorf("rule key %q: when %s, firing = %v", key, step.name, actual)
			}
		}
	}
}

func TestBitRuleScalesBytes(t *testing.T) {
	rule := portRule
	rule.Unit = alert.BitsPerSecond
	c := newCluster(t, alert.Config{Rules: []alert.Rule{rule}})
	testkit.RequireNoError(t, c.step(epochData{keys: map[string]bounds{"53": {12, 13}, "80": {13, 14}}}))
	if alerts := c.loadState().Alerts; len(alerts) != 1 || alerts[0].Key != "80" || alerts[0].Lower != 104 {
		t.Errorf("alerts = %+v, expected only 80 with a lower bound of 104 bit/s", alerts)
	}
}

func TestRevisedNewestEpochIsEvaluated(t *testing.T) {
	c := newCluster(t, alert.Config{Rules: []alert.Rule{portRule}})
	testkit.RequireNoError(t, c.step(newEpoch(50, 60, true)))
	c.epochs[0] = newEpoch(150, 160, false)
	if testkit.RequireNoError(t, c.step()); len(c.listFiring()) != 1 {
		t.Error("late summaries did not fire the alert")
	}
	version := c.Records.Version
	if testkit.RequireNoError(t, c.step()); c.Records.Version != version {
		t.Error("a step without news wrote to the store")
	}
}

func TestRuleErrorsAreReported(t *testing.T) {
	unknown := alert.Rule{Name: "Typo", Dimension: traffic.Customer, Key: "unknown", Unit: alert.PacketsPerSecond, Thresholds: alert.Thresholds{Above: 1}}
	c := newCluster(t, alert.Config{Rules: []alert.Rule{unknown, portRule}})
	flood := epochData{keys: map[string]bounds{}}
	for port := range 2000 {
		flood.keys[strconv.Itoa(port)] = bounds{200, 300}
	}
	testkit.RequireNoError(t, c.step(flood))
	evaluations := c.loadState().Evaluations
	if len(c.listFiring()) != 1000 || !strings.Contains(evaluations["Flood"].Error, "more than 1000") || !strings.Contains(evaluations["Typo"].Error, "customer map") {
		t.Errorf("%d alerts fire, and evaluations = %+v", len(c.listFiring()), evaluations)
	}
}

func TestConfigureResolvesOnlyTheAlertsOfReplacedRules(t *testing.T) {
	c := newCluster(t, alert.Config{Rules: []alert.Rule{portRule}})
	testkit.RequireNoError(t, c.step(newEpoch(150, 160, false)))
	rule := portRule
	rule.Above = 120
	testkit.RequireNoError(t, c.step(newEpoch(151, 160, false)))
	if c.configure(alert.Config{Rules: []alert.Rule{rule}}); len(c.listFiring()) != 1 || c.loadState().Rules[0].Above != 120 {
		t.Errorf("after a new threshold, state = %+v", c.loadState())
	}
	rule.Labels = map[string]string{"severity": "page"}
	if c.configure(alert.Config{Rules: []alert.Rule{rule}}); len(c.listFiring()) != 0 {
		t.Error("the alert with the old labels still fires")
	}
}

func TestRuleOnAddressIsStoredAsItsPrefix(t *testing.T) {
	rule := portRule
	rule.Dimension = traffic.SrcPrefix
	rule.Key = "::ffff:192.0.2.77"
	if actual := newCluster(t, alert.Config{Rules: []alert.Rule{rule}}).loadState().Rules[0].Key; actual != "192.0.2.0/24" {
		t.Errorf("the rule has key %q, expected 192.0.2.0/24", actual)
	}
}

func TestSlowConfigureDoesNotUndoLaterOne(t *testing.T) {
	for _, featureVersion := range []int{catalog.ThirdFeatureVersion, catalog.FourthFeatureVersion} {
		c := newClusterOfVersion(t, alert.Config{}, featureVersion)
		laterRule := portRule
		laterRule.Name = "Later"
		slow := alert.ConfigChange{Config: alert.Config{Rules: []alert.Rule{portRule}}, ReadVersion: c.loadState().ConfigVersion, BaseVersion: math.MaxUint64}
		c.configure(alert.Config{Rules: []alert.Rule{laterRule}})
		testkit.RequireNoError(t, c.newManager(c).ApplyConfig(t.Context(), slow))
		if rules := c.loadState().Rules; len(rules) != 1 || rules[0].Name != laterRule.Name {
			t.Errorf("with feature version %d the rules are %+v, expected %s", featureVersion, rules, laterRule.Name)
		}
	}
}

func TestValidateNamesTheCause(t *testing.T) {
	for expected, change := range map[string]func(*alert.Rule){
		"same name":      func(r *alert.Rule) { r.Name = "First" },
		"dimension":      func(r *alert.Rule) { r.Dimension = 0 },
		`unit "Gbit/s"`:  func(r *alert.Rule) { r.Unit = "Gbit/s" },
		"above is NaN":   func(r *alert.Rule) { r.Above = math.NaN() },
		"above is 0":     func(r *alert.Rule) { r.Above = 0 },
		"clear_below is": func(r *alert.Rule) { r.ClearBelow = 101 },
		"outside [1e-06": func(r *alert.Rule) { r.ClearBelow = 1e-322 },
		"1e+30]":         func(r *alert.Rule) { r.Above = 1e200 },
		`"http"`:         func(r *alert.Rule) { r.Key = "http" },
		"either above": func(r *alert.Rule) {
			r.Key = "53"
			r.Below = 1
		},
		"needs a key": func(r *alert.Rule) { r.Thresholds = alert.Thresholds{Below: 1} },
		"clear_above is": func(r *alert.Rule) {
			r.Key = "53"
			r.Thresholds = alert.Thresholds{Below: 2, ClearAbove: 1}
		},
		"region or an edge": func(r *alert.Rule) {
			r.Region = "fra"
			r.Edge = "fra-1"
		},
		`label "key"`:  func(r *alert.Rule) { r.Labels = map[string]string{"key": "a"} },
		`label "late"`: func(r *alert.Rule) { r.Labels = map[string]string{"late": "true"} },
		`label "loss"`: func(r *alert.Rule) { r.Labels = map[string]string{"loss": "true"} },
		`label "a-b"`:  func(r *alert.Rule) { r.Labels = map[string]string{"a-b": "a"} },
	} {
		rules := []alert.Rule{portRule, portRule}
		rules[0].Name = "First"
		change(&rules[1])
		if err := (alert.Config{Rules: rules}).Validate(); !strings.Contains(fmt.Sprint(err), expected) || !strings.Contains(fmt.Sprint(err), "rules[1]") {
			t.Errorf("Validate() = %v, expected rules[1] and %q", err, expected)
		}
	}
}

func TestRuleHasAnErrorIfNoEdgeCountsItsDirection(t *testing.T) {
	for secondRate, isExpected := range map[float64]bool{missing: true, 0: false} {
		rule := portRule
		rule.Direction = traffic.Egress
		c := newCluster(t, alert.Config{Rules: []alert.Rule{rule}})
		data := newEdgeEpoch(missing, secondRate)
		c.direction, data.missingReason = traffic.Egress, traffic.ReasonDirectionNotCounted
		c.stepEach(data)
		if actual := c.loadState().Evaluations[rule.Name].Error; strings.Contains(actual, "counts egress") != isExpected {
			t.Errorf("with secondRate %g the rule's error is %q, expected one: %t", secondRate, actual, isExpected)
		}
	}
}
