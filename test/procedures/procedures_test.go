package procedures

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/url"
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

// age exceeds the retention of everything but the archive.
const age = 33 * 24 * time.Hour

func must[Value any](value Value, err error) Value {
	if err != nil {
		panic(err)
	}
	return value
}

type world struct {
	*testcluster.Cluster
	t     *testing.T
	hosts map[string]*testcluster.Host
	// queries have a period that has ended. expected has the result of describeState before any procedure.
	queries  []string
	expected map[string]string
}

func (w *world) startHost(name, region string, shard int, labels traffic.Labels) {
	h := w.NewHost(name)
	h.Config.Labels, w.hosts[name] = labels, h
	testkit.RequireNoError(w.t, h.Enroll(api.NewEdge{Region: region, Shard: &shard}))
	h.Start()
}

func formatPeriod(start time.Time, length time.Duration) string {
	return "&start=" + start.UTC().Format(time.RFC3339) + "&end=" + start.Add(length).UTC().Format(time.RFC3339)
}

// startAgedWorld returns a cluster with an hour that only the archive has, whose edges were removed, and with recent data of every kind.
func startAgedWorld(t *testing.T, memberCount int) *world {
	w := &world{t: t, hosts: map[string]*testcluster.Host{}, Cluster: testcluster.Start(t, testcluster.Options{
		ShardCount: 2, MemberCount: memberCount, Retention: time.Minute, EditConfig: func(config *coordinator.Config) { config.ReportRetentionDays = 3 },
	})}
	ctx, oldHour := t.Context(), time.Now().Truncate(time.Hour)
	must(w.Admin().SetCustomers(ctx, []byte("192.0.2.0/31,acme\n")))
	w.startHost("old-0", "ams", 0, nil)
	w.startHost("old-1", "sin", 1, nil)
	time.Sleep(time.Minute)
	end := traffic.EpochAt(time.Now()).End()
	time.Sleep(time.Until(end) + 2*time.Second)
	for name, h := range w.hosts {
		h.Stop()
		delete(w.hosts, name)
		testkit.RequireNoError(t, w.Admin().CorrectDates(ctx, []string{name}, url.Values{"as_of": {end.UTC().Format(time.RFC3339)}}))
	}
	time.Sleep(20 * time.Second)
	w.StopShard(0)
	w.StopShard(1)
	time.Sleep(age)
	w.startShards()

	must(w.Admin().SetCustomers(ctx, []byte("192.0.2.0/31,acme\n192.0.2.2/32,bolt\n")))
	w.startHost("a", "ams", 0, traffic.Labels{"role": "cache"})
	w.startHost("b", "sin", 1, traffic.Labels{"role": "origin"})
	w.startHost("c", "sin", 1, nil)
	must(w.AddRelay("sin-a", "sin")).Start()
	testkit.RequireNoError(t, w.CreateJoinToken("ams", "ams", 24*time.Hour))
	w.hosts["joined"] = w.NewHost("joined")
	w.hosts["joined"].UseJoinToken("ams")
	w.hosts["joined"].Start()
	must(w.Admin().CreateToken(ctx, api.NewToken{Name: "reader", Role: api.RoleRead}))
	must(w.Admin().SetLabels(ctx, []api.LabelSet{{LabelTarget: catalog.LabelTarget{Region: "sin"}, Labels: traffic.Labels{"continent": "asia"}}}))
	var rules alert.Config
	testkit.RequireNoError(t, json.Unmarshal([]byte(`{"rules":[{"name":"Acme","dimension":"customer","key":"acme","above":1,"unit":"packets/s"}]}`), &rules))
	must(w.Admin().SetAlerts(ctx, rules))
	recentMinute := time.Now().Truncate(time.Minute).Add(2 * time.Minute)
	time.Sleep(5 * time.Minute)

	for _, parameters := range []string{"dimension=customer", "dimension=dst_port&region=sin", "dimension=edge"} {
		w.queries = append(w.queries, parameters+formatPeriod(oldHour, time.Hour))
	}
	for _, parameters := range []string{"dimension=customer", "dimension=src_prefix&region=sin", "dimension=label.role", "dimension=protocol&source=rows"} {
		w.queries = append(w.queries, parameters+formatPeriod(recentMinute, time.Minute))
	}
	w.expected = w.describeState()
	for _, parameters := range w.queries {
		if text := w.expected[parameters]; !strings.HasPrefix(text, "partial false") || strings.Contains(text, "total 0:") {
			t.Fatalf("%s is %s, expected a complete answer with traffic", parameters, text)
		}
	}
	return w
}

func (w *world) startShards() {
	for shard := range w.Shards {
		w.StartShard(shard)
	}
	time.Sleep(5 * time.Second)
}

// describeState returns the answer to each query, and each listing, by name. An answer is described only by its error or its counts.
func (w *world) describeState() map[string]string {
	ctx, admin := w.t.Context(), w.Admin()
	state := map[string]string{}
	for _, parameters := range w.queries {
		answer, err := admin.QueryParameters(ctx, must(url.ParseQuery(parameters)))
		if state[parameters] = fmt.Sprint("error: ", err); err == nil {
			state[parameters] = fmt.Sprintf("partial %t, total %.0f:", answer.Partial, answer.Total)
			for _, result := range answer.Results {
				state[parameters] += fmt.Sprintf(" %s=%.0f[%.0f,%.0f]", result.Key, result.Estimate, result.Lower, result.Upper)
			}
		}
	}
	describe := func(listing any, err error) string { return fmt.Sprint(string(must(json.Marshal(listing))), err) }
	state["roster"], state["labels"] = describe(admin.Roster(ctx)), describe(admin.ListLabels(ctx))
	state["contract"], state["customers"] = describe(admin.Contract(ctx)), describe(admin.ExportCustomers(ctx))
	state["join tokens"] = describe(admin.ListJoinTokens(ctx))
	tokens, err := admin.ListTokens(ctx)
	state["tokens"] = describe(len(tokens), err)
	alerts, err := admin.Alerts(ctx)
	state["alert rules"] = describe(alerts.Config, err)
	return state
}

// expectUnchanged waits for the state to equal w.expected.
func (w *world) expectUnchanged(procedure string) {
	w.t.Helper()
	actual := w.describeState()
	for deadline := time.Now().Add(2 * time.Minute); !maps.Equal(actual, w.expected) && time.Now().Before(deadline); actual = w.describeState() {
		time.Sleep(5 * time.Second)
	}
	for _, name := range slices.Sorted(maps.Keys(w.expected)) {
		if actual[name] != w.expected[name] {
			w.t.Errorf("after %q, %s is\n%s\nexpected\n%s", procedure, name, actual[name], w.expected[name])
		}
	}
	if w.t.Failed() {
		w.t.FailNow()
	}
}

// expectNoWrongAnswer requires that each answer is unchanged, partial or refused.
func (w *world) expectNoWrongAnswer(step string) {
	w.t.Helper()
	actual := w.describeState()
	for _, parameters := range w.queries {
		if text := actual[parameters]; text != w.expected[parameters] && strings.HasPrefix(text, "partial false") {
			w.t.Errorf("after %s, %s is\n%s\nexpected\n%s", step, parameters, text, w.expected[parameters])
		}
	}
}

// runStep repeats step until it succeeds, and then cuts the power of every coordinator. step may start and stop them.
func (w *world) runStep(name string, step func() error) {
	w.t.Helper()
	testkit.WaitUntil(w.t, step)
	w.runCommand(name, func() error { return nil })
}

// maxInterruptionCount exceeds the attempts that any command needs.
const maxInterruptionCount = 100

// runCommand repeats command until it succeeds uninterrupted. It cuts the power of every coordinator after ever more of their syncs,
// and after the success. Each number is used twice, since a repetition may omit the writes that an earlier attempt has made.
func (w *world) runCommand(name string, command func() error) {
	w.t.Helper()
	for attempt := range maxInterruptionCount {
		syncCount := 1 + attempt/2
		isInterrupted, err := w.InterruptAfterSyncs(syncCount, command)
		w.startShards()
		if w.expectNoWrongAnswer(fmt.Sprintf("%d syncs of attempt %d to %s", syncCount, attempt+1, name)); !isInterrupted && err == nil {
			w.t.Logf("%s: %d interruptions", name, attempt)
			return
		} else if attempt == maxInterruptionCount-1 {
			w.t.Fatalf("the last attempt to %s has failed: %v", name, err)
		}
	}
}

// recoverShards runs replaceData, the activation and the confirmation.
func (w *world) recoverShards(procedure string, replaceData func() error) {
	w.t.Helper()
	w.runStep(procedure, replaceData)
	w.runCommand(procedure+", and activate", func() error { return w.Activate(len(w.Shards)) })
	w.runCommand(procedure+", and confirm", func() error {
		_, err := w.Admin().ConfirmRosterWithOptions(w.t.Context(), api.ConfirmationOptions{IsNothingLost: true, IgnoresUnknown: true})
		return err
	})
}

// runRecovery is recoverShards for a procedure that loses nothing.
func (w *world) runRecovery(procedure string, replaceData func() error) {
	w.t.Helper()
	w.recoverShards(procedure, replaceData)
	w.expectUnchanged(procedure)
}

// replaceAuthority follows the manual, and requires that every edge reports afterwards.
func (w *world) replaceAuthority() {
	w.t.Helper()
	authority := w.CreateAuthority()
	w.runStep("install a new authority", func() error {
		w.InstallAuthority(authority)
		return nil
	})
	w.expectUnchanged("replace the authority")
	w.expectCompleteEpoch()
}

func (w *world) expectCompleteEpoch() {
	w.t.Helper()
	time.Sleep(30 * time.Second)
	if answer := w.query("dimension=dst_port"); answer.Partial || answer.Coverage.CoveredCount != len(w.hosts) {
		w.t.Fatalf("the newest epoch has the coverage %+v, expected all %d edges", answer.Coverage, len(w.hosts))
	}
}

// restoreShards restores backups, after the shards have acknowledged further summaries.
func (w *world) restoreShards(procedure string, backups ...testcluster.Backup) {
	w.t.Helper()
	time.Sleep(20 * time.Second)
	w.runRecovery(procedure, func() (err error) {
		for _, backup := range backups {
			err = errors.Join(err, w.RestoreShard(backup))
		}
		return err
	})
}

func (w *world) takeBackup(shard int) testcluster.Backup {
	return must(w.Shards[shard][0].TakeBackup())
}

func TestProceduresChangeNoAnswerOrListing(t *testing.T) {
	if testing.Short() {
		t.Skip("history records 33 days, which takes minutes under the race detector")
	}
	testcluster.Run(t, func(t *testing.T) {
		w := startAgedWorld(t, 1)
		w.runStep("restart", func() error { return nil })
		w.expectUnchanged("restart")
		w.restoreShards("restore shard 1", w.takeBackup(1))
		w.restoreShards("restore shard 0", w.takeBackup(0))
		for shard := range 2 {
			w.runRecovery(fmt.Sprint("force shard ", shard), func() error { return w.Shards[shard][0].Force(time.Time{}) })
		}

		// The edges must declare their labels again, also an empty set.
		backups := []testcluster.Backup{w.takeBackup(0), w.takeBackup(1)}
		for name, labels := range map[string]traffic.Labels{"a": nil, "b": {"role": "cache"}} {
			w.hosts[name].Stop()
			w.hosts[name].Config.Labels = labels
			w.hosts[name].Start()
		}
		time.Sleep(20 * time.Second)
		w.expected = w.describeState()
		w.restoreShards("restore every shard", backups...)

		w.runStep("add a shard", func() error {
			w.AddShard()
			return nil
		})
		for _, shard := range []int{2, 1} {
			w.runCommand(fmt.Sprint("move a region to shard ", shard), func() error {
				_, err := w.Admin().MoveRegions(t.Context(), []string{"sin"}, shard)
				return err
			})
		}
		w.expectUnchanged("move a region there and back")

		backup := w.takeBackup(0)
		w.replaceAuthority()
		w.restoreShards("restore shard 0 from before the new authority", backup)

		// An empty shard has lost its history, so its answers may be marked for good. The catalog outlasts both.
		w.runRecovery("empty the shard that has none of those epochs", func() error { return w.Shards[2][0].CreateEmpty(0) })
		for shard := range 2 {
			procedure := fmt.Sprint("empty shard ", shard)
			w.recoverShards(procedure, func() error { return w.Shards[shard][0].CreateEmpty(2) })
			w.expectCompleteEpoch()
			w.expectNoWrongAnswer(procedure)
			w.expectListingsUnchanged(procedure)
		}
	})
}

func (w *world) expectListingsUnchanged(procedure string) {
	w.t.Helper()
	for name, actual := range w.describeState() {
		if !slices.Contains(w.queries, name) && actual != w.expected[name] {
			w.t.Errorf("after %q, %s is\n%s\nexpected\n%s", procedure, name, actual, w.expected[name])
		}
	}
}

// In the end no coordinator of the first shard has its original disk.
func TestReplacementsChangeNoAnswerOrListing(t *testing.T) {
	if testing.Short() {
		t.Skip("history records 33 days, which takes minutes under the race detector")
	}
	t.Parallel()
	testcluster.Run(t, func(t *testing.T) {
		w := startAgedWorld(t, 3)
		for syncCount, isInterrupted := 0, true; isInterrupted; syncCount++ {
			n := w.Shards[0][syncCount%len(w.Shards[0])]
			procedure := fmt.Sprintf("replace %s, with a power loss after %d syncs", n.Config.Name, syncCount)
			checkHealth := func() error {
				health, err := n.Client.ReadMachineHealth(t.Context(), n.Config.Name)
				return cmp.Or(err, health.CheckMembers())
			}
			n.EraseDisk()
			n.Start()
			isInterrupted, _ = w.InterruptAfterSyncs(syncCount, func() error {
				for deadline := time.Now().Add(10 * time.Second); checkHealth() != nil && time.Now().Before(deadline); {
					time.Sleep(50 * time.Millisecond)
				}
				return nil
			})
			w.startShards()
			w.expectNoWrongAnswer(procedure)
			testkit.WaitUntil(t, checkHealth)
			w.expectUnchanged(procedure)
			t.Log(procedure)
		}
		w.replaceAuthority()
	})
}
