package alerts

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/coordinator"
	"github.com/rivermark/sketchmon/internal/coordinator/alert"
	"github.com/rivermark/sketchmon/internal/testcluster"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// A short retention puts an epoch out of reach after a minute, instead of after 30.
var twoShards = testcluster.Options{ShardCount: 2, Retention: time.Minute}

func runParallel(t *testing.T, test func(*testing.T)) {
	t.Parallel()
	testcluster.Run(t, test)
}

func (f *fleet) expectMinuteMeans() {
	f.t.Helper()
	for _, fired := range f.readState().Alerts {
		if fired.IsLate() && (!fired.IsMinuteMean || fired.Estimate < floodRate/6 || fired.Estimate > floodRate/6+100) {
			f.t.Errorf("the alert is %+v, expected the mean of a minute with one epoch at %d packets/s", fired, floodRate)
		}
	}
}

func TestSpooledFloodFiresLateAndGivesOnlyTheRulesOfItsEdgeAnError(t *testing.T) {
	runParallel(t, func(t *testing.T) {
		f := startFleet(t, twoShards, "fra-1", "ams-1", "ams-2")
		f.setRules(newRule("Fleet", "", ""), newRule("Ams", "ams", ""), newRule("Edge", "", "ams-1"), newRule("Fra", "fra", ""), newRule("Other", "", "ams-2"))
		f.hosts["ams-1"].SetCutOff(true)
		f.scheduleFlood("ams-1", 1)
		time.Sleep(4 * time.Minute)
		f.expectLateErrors()
		f.hosts["ams-1"].SetCutOff(false)
		time.Sleep(2 * time.Minute)
		f.expectFirings("Fleet 443 late", "Ams 443 late")
		f.expectMinuteMeans()
		f.expectLateErrors("Fleet", "Ams", "Edge")
	})
}

func TestSummaryOlderThanHalfAnHourFiresLateAndTimelyOnesCauseNoError(t *testing.T) {
	if testing.Short() {
		t.Skip("it simulates 47 minutes")
	}
	runParallel(t, func(t *testing.T) {
		f := startFleet(t, testcluster.Options{Retention: time.Hour}, "fra-1", "ams-1")
		f.setRules(newRule("Fleet", "", ""), newRule("Fra", "fra", ""))
		f.hosts["ams-1"].SetCutOff(true)
		f.scheduleFlood("ams-1", 1)
		time.Sleep(33 * time.Minute)
		f.expectLateErrors()
		f.hosts["ams-1"].SetCutOff(false)
		time.Sleep(2 * time.Minute)
		f.expectFirings("Fleet 443 late")
		f.expectMinuteMeans()
		f.expectLateErrors("Fleet")
		time.Sleep(11 * time.Minute)
		f.expectFirings("Fleet 443 late notified")
		f.expectLateErrors()
	})
}

// The first shard has deleted the epoch, and the second accepts its summary as an ordinary one.
func TestFloodThatArrivesBetweenTwoShardsCutoffsFiresLate(t *testing.T) {
	runParallel(t, func(t *testing.T) {
		options := twoShards
		options.EditConfig = func(config *coordinator.Config) { config.Retention += time.Duration(config.Shard) * time.Hour }
		f := startFleet(t, options, "fra-1", "ams-1")
		f.setRules(newRule("Fleet", "", ""))
		f.hosts["ams-1"].SetCutOff(true)
		f.scheduleFlood("ams-1", 1)
		time.Sleep(3 * time.Minute)
		f.hosts["ams-1"].SetCutOff(false)
		time.Sleep(2 * time.Minute)
		f.expectFirings("Fleet 443 late")
		f.expectLateErrors("Fleet")
	})
}

// No process that has seen the summary arrive runs when the rules read it.
func TestNewLeadersFindAFloodThatWasSpooledInAnOutageOfTheFirstShard(t *testing.T) {
	runParallel(t, func(t *testing.T) {
		f := startFleet(t, twoShards, "fra-1", "ams-1", "ams-2")
		f.setRules(newRule("Ams", "ams", ""))
		f.hosts["ams-1"].SetCutOff(true)
		f.scheduleFlood("ams-1", 1)
		time.Sleep(3 * time.Minute)
		f.StopShard(0)
		f.hosts["ams-1"].SetCutOff(false)
		time.Sleep(time.Minute)
		f.StopShard(1)
		f.StartShard(1)
		f.StartShard(0)
		time.Sleep(time.Minute)
		f.expectFirings("Ams 443 late")
		f.expectLateErrors("Ams")
	})
}

func TestFloodFiresLateIfARestoreEndsTheOutageAfterAnotherShardsNewTerm(t *testing.T) {
	runParallel(t, func(t *testing.T) {
		f := startFleet(t, twoShards, "fra-1", "ams-1")
		// Neither shard alone passes the threshold.
		rule := newRule("Fleet", "", "")
		rule.Above = 1.5 * floodRate
		f.setRules(rule)
		backup := f.takeBackup(0)
		f.StopShard(0)
		time.Sleep(time.Minute)
		f.scheduleFlood("fra-1", 12)
		f.scheduleFlood("ams-1", 12)
		time.Sleep(5 * time.Minute)
		f.StopShard(1)
		f.StartShard(1)
		f.recoverShard(backup)
		time.Sleep(2 * time.Minute)
		f.expectFirings("Fleet 443 late")
	})
}

func TestFloodThatAShardAcknowledgedAndLostFiresAfterItsRefill(t *testing.T) {
	runParallel(t, func(t *testing.T) {
		f := startFleet(t, twoShards, "fra-1", "ams-1")
		f.setRules(newRule("Ams", "ams", ""))
		backup := f.takeBackup(1)
		f.Shards[0][0].SetRouteBlocked(f.Shards[1][0], true)
		f.scheduleFlood("ams-1", 1)
		time.Sleep(time.Minute)
		f.StopShard(1)
		f.Shards[0][0].SetRouteBlocked(f.Shards[1][0], false)
		time.Sleep(4 * time.Minute)
		f.expectFirings("Ams 443 fallback_shard=1 cleared")
		f.recoverShard(backup)
		time.Sleep(3 * time.Minute)
		f.expectFirings("Ams 443 fallback_shard=1 cleared", "Ams 443 late")
	})
}

func TestSpooledFloodFiresWhileTwoLeadersCannotReachEachOther(t *testing.T) {
	runParallel(t, func(t *testing.T) {
		options := twoShards
		options.MemberCount = 3
		f := startFleet(t, options, "fra-1", "ams-1", "ams-2")
		f.setRules(newRule("Ams", "ams", ""))
		status, err := f.Admin().Status(t.Context())
		testkit.RequireNoError(t, err)
		leader := f.Shards[1][slices.IndexFunc(f.Shards[1], func(node *testcluster.Node) bool { return node.Config.Name == status.Shards[1].Leader })]
		for _, caller := range f.Shards[0] {
			caller.SetRouteBlocked(leader, true)
		}
		f.hosts["ams-1"].SetCutOff(true)
		f.scheduleFlood("ams-1", 1)
		time.Sleep(3 * time.Minute)
		f.hosts["ams-1"].SetCutOff(false)
		time.Sleep(90 * time.Second)
		f.expectFirings("Ams 443 late")
	})
}

func TestAuditLogNamesWhoSetsTheRulesOnAnyCoordinator(t *testing.T) {
	runParallel(t, func(t *testing.T) {
		f := startFleet(t, testcluster.Options{ShardCount: 2, MemberCount: 3})
		config := f.readState().Config
		for index, node := range f.ListNodes() {
			config.Rules = append(config.Rules, newRule(node.Config.Name, "", ""))
			state, err := node.Client.SetAlerts(t.Context(), config)
			if err != nil || len(state.Rules) != index+1 {
				t.Fatalf("%s returned %+v and the error %v, expected %d rules", node.Config.Name, state.Rules, err, index+1)
			}
		}
		time.Sleep(30 * time.Second)
		entries, err := f.Admin().ListAuditEntries(t.Context(), 100)
		testkit.RequireNoError(t, err)
		count := 0
		for _, entry := range entries {
			if strings.Contains(entry.Description, "alert rules") {
				if count++; entry.Actor != "shared admin token" {
					t.Errorf("the audit entry is %+v, expected the shared admin token as its actor", entry)
				}
			}
		}
		if count != len(config.Rules) {
			t.Errorf("the audit log has %d changes of the rules, expected %d", count, len(config.Rules))
		}
	})
}

// The rules Ams and Labeled fail in every epoch of the outage, which outlasts the retention.
func TestCutOffShardGivesNoErrorToTheRulesOfAnotherShard(t *testing.T) {
	runParallel(t, func(t *testing.T) {
		f := startFleet(t, twoShards, "fra-1", "ams-1")
		labeled := newRule("Labeled", "", "")
		labeled.MatchLabels = traffic.LabelFilter{"country": "nl"}
		_, err := f.Admin().SetLabels(t.Context(), []api.LabelSet{{LabelTarget: catalog.LabelTarget{Region: "ams"}, Labels: traffic.Labels{"country": "nl"}}})
		testkit.RequireNoError(t, err)
		f.setRules(newRule("Fleet", "", ""), newRule("Fra", "fra", ""), newRule("Ams", "ams", ""), labeled)
		f.SetShardIsolated(1, true)
		time.Sleep(4 * time.Minute)
		evaluations := f.readState().Evaluations
		if evaluations["Fleet"].Error+evaluations["Fra"].Error != "" || !strings.Contains(evaluations["Ams"].Error, "shard 1") {
			t.Errorf("the evaluations are %+v, expected no error for Fleet and Fra, and one that names shard 1 for Ams", evaluations)
		}
		f.SetShardIsolated(1, false)
		time.Sleep(2 * time.Minute)
		f.expectLateErrors("Fleet", "Ams", "Labeled")
	})
}

// Shard 1 is stopped, so it notifies of nothing itself, and its edge spools.
func TestRuleOfAnAbsentShardEvaluatesTheEpochsThatOtherRulesHaveFinished(t *testing.T) {
	runParallel(t, func(t *testing.T) {
		f := startFleet(t, testcluster.Options{ShardCount: 2}, "fra-1", "ams-1")
		f.setRules(newRule("Fra", "fra", ""), newRule("Ams", "ams", ""))
		f.StopShard(1)
		f.scheduleFlood("ams-1", 1)
		time.Sleep(2 * time.Minute)
		f.StartShard(1)
		time.Sleep(time.Minute)
		f.expectFirings("Ams 443 late")
		f.expectLateErrors()
	})
}

// Shard 1 returns with epochs that shard 0 has evaluated and deleted.
func TestRestartedShardGivesNoErrorToTheRulesOfAnotherShard(t *testing.T) {
	runParallel(t, func(t *testing.T) {
		f := startFleet(t, twoShards, "fra-1", "ams-1")
		f.setRules(newRule("Fleet", "", ""), newRule("Fra", "fra", ""), newRule("Ams", "ams", ""))
		f.StopShard(1)
		f.scheduleFlood("ams-1", 1)
		time.Sleep(4 * time.Minute)
		f.StartShard(1)
		time.Sleep(3 * time.Minute)
		f.expectFirings("Ams 443 late", "Fleet 443 late")
		f.expectLateErrors("Fleet", "Ams")
	})
}

// The epochs of the flood are deleted.
func TestMissingEdgeKeepsAtMostItsLoadAfterALongOutage(t *testing.T) {
	runParallel(t, func(t *testing.T) {
		f := startFleet(t, twoShards, "fra-1", "ams-1", "ams-2")
		f.setRules(newRule("Regions", "fra,ams", ""))
		f.scheduleFlood("ams-1", 6)
		time.Sleep(45 * time.Second)
		f.StopShard(0)
		f.hosts["ams-2"].Stop()
		time.Sleep(5 * time.Minute)
		f.StartShard(0)
		time.Sleep(time.Minute)
		if alerts := f.readState().Alerts; !slices.ContainsFunc(alerts, func(a alert.Alert) bool { return a.Resolution == alert.Cleared }) {
			t.Errorf("the alerts are %+v, expected one that has cleared", alerts)
		}
	})
}

func TestLateFloodFiresUnlessTheLabelsOfItsOwnEdgesHaveChanged(t *testing.T) {
	runParallel(t, func(t *testing.T) {
		f := startFleet(t, testcluster.Options{}, "fra-1", "lon-1", "sin-1")
		f.setLabel(catalog.LabelTarget{Region: "fra"}, "continent", "europe")
		europe, asia, groups := newRule("Europe", "", ""), newRule("Asia", "", ""), newRule("Groups", "", "")
		europe.MatchLabels, asia.MatchLabels, groups.By = traffic.LabelFilter{"continent": "europe"}, traffic.LabelFilter{"continent": "asia"}, "label.continent"
		f.setRules(europe, asia, groups)
		for _, name := range []string{"fra-1", "sin-1"} {
			f.hosts[name].SetCutOff(true)
			f.scheduleFlood(name, 2)
		}
		time.Sleep(time.Minute)
		f.setLabel(catalog.LabelTarget{Region: "sin"}, "continent", "asia")
		f.hosts["fra-1"].SetCutOff(false)
		f.hosts["sin-1"].SetCutOff(false)
		time.Sleep(time.Minute)
		f.expectFirings("Europe 443 late", "Groups europe+443 late")
		for name, evaluation := range f.readState().Evaluations {
			if strings.Contains(evaluation.Error, "after a change of the rule's labels") != (name != "Europe") {
				t.Errorf("rule %s has the error %q", name, evaluation.Error)
			}
		}
	})
}

// The edge ams-2 has more than the threshold in other keys, so only the evidence shows that it has not carried the flood.
func TestOnlyTheCarrierHoldsAnAlertOfAnyScopeAfterALongOutage(t *testing.T) {
	for stopped, expectedCount := range map[string]int{"ams-1": 3, "ams-2": 0} {
		t.Run(stopped, func(t *testing.T) {
			runParallel(t, func(t *testing.T) {
				f := startFleet(t, twoShards, "fra-1", "ams-1", "ams-2")
				f.setSmallPrefixes("ams-2", 20, 200)
				f.setLabel(catalog.LabelTarget{Region: "ams"}, "continent", "europe")
				labelRule, groupRule := newRule("Label", "", ""), newRule("Groups", "", "")
				labelRule.MatchLabels, groupRule.By = traffic.LabelFilter{"continent": "europe"}, "label.continent"
				f.setRules(newRule("Regions", "fra,ams", ""), labelRule, groupRule)
				f.scheduleFlood("ams-1", 6)
				time.Sleep(45 * time.Second)
				f.StopShard(0)
				f.hosts[stopped].Stop()
				time.Sleep(5 * time.Minute)
				f.StartShard(0)
				time.Sleep(time.Minute)
				firing := slices.DeleteFunc(f.readState().Alerts, func(a alert.Alert) bool { return !a.IsFiring() || a.IsLate() })
				if len(firing) != expectedCount {
					t.Errorf("the alerts %+v fire, expected %d", firing, expectedCount)
				}
			})
		})
	}
}

// A rule of several regions has no standing query, so only a pull or the rows can show it.
func TestFloodBeyondTheReachOfAPullFiresFromItsRows(t *testing.T) {
	runParallel(t, func(t *testing.T) {
		f := startFleet(t, testcluster.Options{}, "fra-1", "ams-1")
		rule, heldRule := newRule("Address", "fra,ams", ""), newRule("Held", "fra,ams", "")
		rule.Dimension, heldRule.Dimension, heldRule.For = traffic.DstAddr, traffic.DstAddr, alert.Duration(time.Minute)
		f.setRules(rule, heldRule)
		f.hosts["ams-1"].SetCutOff(true)
		f.scheduleFlood("ams-1", 2)
		time.Sleep(17 * time.Minute)
		f.hosts["ams-1"].SetCutOff(false)
		time.Sleep(5 * time.Minute)
		f.expectFirings("Address 192.0.2.1 late")
	})
}
