package catalogsync_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/coordinator"
	"github.com/rivermark/sketchmon/internal/coordinator/alert"
	"github.com/rivermark/sketchmon/internal/errortype"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/testcluster"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// startFarEdge returns a cluster of three shards, whose only edge is far, in the region syd of shard 1.
func startFarEdge(t *testing.T) *testcluster.Cluster {
	c := testcluster.Start(t, testcluster.Options{ShardCount: 3})
	host := c.NewHost("far")
	testkit.RequireNoError(t, host.Enroll(api.NewEdge{Region: "syd", Shard: new(1)}))
	host.Start()
	time.Sleep(3 * traffic.EpochDuration)
	return c
}

// Shard 1 answers the first round. It then gets the fence from shard 2, or not at all, and its reply is lost.
func TestInterruptedUpdateIsAborted(t *testing.T) {
	for name, shouldCrash := range map[string]bool{"by its call": false, "by the next leader": true} {
		t.Run(name, func(t *testing.T) {
			testcluster.Run(t, func(t *testing.T) {
				c := startFarEdge(t)
				first, owner := c.Shards[0][0], c.Shards[1][0]
				owner.SetRouteBlocked(first, true)
				owner.SetRouteBlocked(c.Shards[2][0], true)
				start := traffic.EpochAt(time.Now()).Start()
				result := make(chan error)
				go func() {
					_, err := c.Admin().UpdateEdges(t.Context(), []api.EdgeUpdate{{Name: "far", Region: "mel"}})
					result <- err
				}()
				if time.Sleep(time.Second); shouldCrash {
					first.CutPower()
					owner.SetRouteBlocked(c.Shards[2][0], false)
					time.Sleep(4 * traffic.EpochDuration)
					expectFence(t, owner)
				}
				if err := <-result; err == nil {
					t.Fatal("the update succeeded, expected an error")
				}
				first.Start()
				owner.SetRouteBlocked(first, false)
				time.Sleep(6 * traffic.EpochDuration)
				request := query.Request{Dimension: traffic.DstPort, Limit: 1, Region: "syd", Start: start, End: start.Add(5 * traffic.EpochDuration)}
				for _, request := range []query.Request{request, {Dimension: traffic.DstPort, Limit: 1, Region: "syd"}} {
					if answer, err := c.Admin().Query(t.Context(), request); err != nil || answer.Partial || answer.Total == 0 {
						t.Errorf("the answer is %+v with the error %v, expected a complete one for the former region", answer, err)
					}
				}
			})
		})
	}
}

// expectFence expects that owner has accepted no summary of the last epoch.
func expectFence(t *testing.T, owner *testcluster.Node) {
	t.Helper()
	request := query.Request{Dimension: traffic.DstPort, Limit: 1, Region: "syd", Epoch: new(traffic.EpochAt(time.Now()) - 2)}
	if answer, err := owner.Client.Query(t.Context(), request); err != nil || answer.Coverage.CoveredCount != 0 {
		t.Errorf("behind the fence, the answer is %+v with the error %v, expected a missing edge", answer, err)
	}
}

func TestCustomerMapNeedsEveryShardWithRegions(t *testing.T) {
	testcluster.Run(t, func(t *testing.T) {
		c := startFarEdge(t)
		setMap := func(name string, options api.CustomerMapOptions) error {
			_, err := c.Admin().ChangeCustomers(t.Context(), []byte("prefix,customer\n192.0.2.0/24,acme\n198.51.100.0/24,"+name+"\n"), options)
			return err
		}
		c.SetShardIsolated(2, true)
		testkit.RequireNoError(t, setMap("acme", api.CustomerMapOptions{}))
		c.SetShardIsolated(1, true)
		testkit.RequireNoError(t, setMap("acme", api.CustomerMapOptions{}))
		if err := setMap("bolt", api.CustomerMapOptions{}); !errors.Is(err, errortype.ErrConflict) || !strings.Contains(err.Error(), "shard 1") {
			t.Errorf("a new map returns %v, expected a conflict that names shard 1", err)
		}
		testkit.RequireNoError(t, setMap("bolt", api.CustomerMapOptions{IsConfirmed: true}))
	})
}

func TestRecoveryRegainsTheAlertRules(t *testing.T) {
	testcluster.Run(t, func(t *testing.T) {
		c := startFarEdge(t)
		setRule := func(name string) {
			t.Helper()
			rule := alert.Rule{Name: name, Dimension: traffic.DstPort, Unit: alert.PacketsPerSecond, Thresholds: alert.Thresholds{Above: 1}}
			_, err := c.Admin().SetAlerts(t.Context(), alert.Config{Rules: []alert.Rule{rule}})
			testkit.RequireNoError(t, err)
		}
		expectRule := func(name string) {
			t.Helper()
			time.Sleep(4 * traffic.EpochDuration)
			state, err := c.Admin().Alerts(t.Context())
			testkit.RequireNoError(t, err)
			firingRules := map[string]bool{}
			for _, firing := range state.Alerts {
				if firing.ResolvedAt.IsZero() {
					firingRules[firing.Rule] = true
				}
			}
			if len(state.Rules) != 1 || state.Rules[0].Name != name || len(firingRules) != 1 || !firingRules[name] {
				t.Errorf("the rules are %+v and %v fire, expected only %s", state.Rules, firingRules, name)
			}
		}
		setRule("InBackup")
		expectRule("InBackup")
		backup, err := c.Shards[0][0].TakeBackup()
		testkit.RequireNoError(t, err)
		setRule("Superseded")
		setRule("AfterBackup")
		testkit.RequireNoError(t, c.RestoreShard(backup))
		c.StartShard(0)
		time.Sleep(5 * time.Second)
		_, err = c.Admin().Activate(t.Context(), 3)
		testkit.RequireNoError(t, err)
		time.Sleep(5 * time.Second)
		_, err = c.Admin().ConfirmRosterWithOptions(t.Context(), api.ConfirmationOptions{})
		testkit.RequireNoError(t, err)
		expectRule("AfterBackup")
		setRule("AfterRecovery")
		expectRule("AfterRecovery")
	})
}

// The control shard has no summary, and its coordinators must still know which epochs have expired.
func TestControlShardAnswersAsTheOthersAfterTheRetention(t *testing.T) {
	testcluster.Run(t, func(t *testing.T) {
		c := testcluster.Start(t, testcluster.Options{ShardCount: 2, Retention: time.Minute, EditConfig: func(config *coordinator.Config) {
			config.NoRegions = config.Shard == 0
		}})
		host := c.NewHost("far")
		testkit.RequireNoError(t, host.Enroll(api.NewEdge{Region: "syd"}))
		host.Start()
		first := traffic.EpochAt(time.Now()) + 2
		time.Sleep(5 * time.Minute)
		end := traffic.EpochAt(time.Now()) - 1
		for _, request := range []query.Request{
			{Dimension: traffic.DstPort, Epoch: &first},
			{Dimension: traffic.DstPort, Start: first.Start(), End: end.Start()},
			{Dimension: traffic.DstPort, Start: first.Start(), End: end.Start(), Edge: "far"},
			{Dimension: traffic.DstPort, Start: first.Start(), End: end.Start(), ShouldPull: true},
		} {
			request.Limit = 1
			describeAnswer := func(shard int) string {
				answer, err := c.Shards[shard][0].Client.Query(t.Context(), request)
				if err != nil {
					return fmt.Sprint("status ", errortype.ConvertError(err).Status)
				}
				return fmt.Sprint(answer.Start, answer.End, answer.Total, answer.Partial, answer.Coverage.Missing)
			}
			if actual, expected := describeAnswer(0), describeAnswer(1); actual != expected {
				t.Errorf("for %+v the control shard answers %s, expected %s", request, actual, expected)
			}
		}
	})
}
