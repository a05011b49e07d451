package procedures

import (
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/testcluster"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// startMappedWorld returns one shard with edge a, which has counted under a map of acme and bolt.
func startMappedWorld(t *testing.T) *world {
	w := &world{t: t, hosts: map[string]*testcluster.Host{}, Cluster: testcluster.Start(t, testcluster.Options{})}
	must(w.Admin().SetCustomers(t.Context(), []byte("192.0.2.0/32,acme\n192.0.2.1/32,bolt\n")))
	w.startHost("a", "ams", 0, nil)
	time.Sleep(30 * time.Second)
	return w
}

// runOutage returns a whole minute between startOutage and endOutage, once its summaries and rows have arrived.
func (w *world) runOutage(startOutage, endOutage func()) (period string) {
	startOutage()
	minute := time.Now().Truncate(time.Minute).Add(2 * time.Minute)
	time.Sleep(time.Until(minute) + 70*time.Second)
	endOutage()
	time.Sleep(2 * time.Minute)
	return formatPeriod(minute, time.Minute)
}

func (w *world) query(parameters string) *query.Answer {
	return must(w.Admin().QueryParameters(w.t.Context(), must(url.ParseQuery(parameters))))
}

func TestRowsOfAnUnchangedCustomerOutlastALateMap(t *testing.T) {
	t.Parallel()
	testcluster.Run(t, func(t *testing.T) {
		w := startMappedWorld(t)
		period := w.runOutage(func() {
			w.hosts["a"].SetCutOff(true)
			must(w.Admin().SetCustomers(t.Context(), []byte("192.0.2.0/32,acme\n192.0.2.1/32,bolt\n192.0.2.2/32,bolt\n")))
		}, func() { w.hosts["a"].SetCutOff(false) })
		expected := w.query("dimension=customer&key=acme" + period).Results[0].Estimate
		if answer := w.query("dimension=protocol&customer=acme&source=rows" + period); answer.Partial || expected == 0 || answer.Results[0].Estimate != expected {
			t.Errorf("the rows give %+v with the coverage %+v, expected all %g packets of acme", answer.Results, answer.Coverage, expected)
		}
		if answer := w.query("dimension=protocol&customer=bolt&source=rows" + period); len(answer.Coverage.Missing) != 1 {
			t.Errorf("the coverage is %+v, expected that the edge is missing for a customer with further addresses", answer.Coverage)
		}
	})
}

// formatSoleOwnerMap returns a map that gives all of the hosts' traffic to owner.
func formatSoleOwnerMap(owner string) []byte {
	return []byte("192.0.2.0/24," + owner + "\nnone,acme\nnone,bolt\nnone,cask\n")
}

// expectCompleteCount checks that the summaries and the sample rows of period are complete, and that the former give customer every packet.
// With isPulled it checks a pull too.
func (w *world) expectCompleteCount(period, customer string, isPulled bool) {
	w.t.Helper()
	answer := w.query("dimension=customer&key=" + customer + period)
	if answer.Partial || answer.Total == 0 || answer.Results[0].Estimate != answer.Total {
		w.t.Errorf("%s has %+v of %g packets with the coverage %+v, expected all", customer, answer.Results, answer.Total, answer.Coverage)
	}
	if answer := w.query("dimension=protocol&source=rows" + period); answer.Partial {
		w.t.Errorf("the rows have the coverage %+v", answer.Coverage)
	}
	if isPulled && w.query("dimension=protocol&pull=true"+period).Partial {
		w.t.Error("the pull is partial")
	}
}

func TestCutOffEdgeCountsUnderTheMapThatItGetsLate(t *testing.T) {
	t.Parallel()
	testcluster.Run(t, func(t *testing.T) {
		w := startMappedWorld(t)
		for _, name := range []string{"cask", "dune"} {
			restarts := name == "dune"
			h := w.hosts["a"]
			period := w.runOutage(func() {
				h.SetCutOff(true)
				must(w.Admin().SetCustomers(t.Context(), formatSoleOwnerMap(name)))
			}, func() {
				if restarts {
					h.Stop()
					h.Start()
				}
				h.SetCutOff(false)
			})
			w.expectCompleteCount(period, name, !restarts)
			// The samples in memory and in the rows have the customers of the previous map.
			for _, source := range []string{"source=rows", "pull=true"} {
				answer, err := w.Admin().QueryParameters(t.Context(), must(url.ParseQuery("dimension=protocol&customer="+name+"&"+source+period)))
				if err == nil && !answer.Partial {
					t.Errorf("%s gives %s the complete results %+v", source, name, answer.Results)
				}
				if source == "pull=true" && !restarts && (err != nil || answer.Coverage.Missing[0].Reason != traffic.ReasonConfigurationMismatch) {
					t.Errorf("the pull gives %+v and the error %v, expected an edge with %s", answer, err, traffic.ReasonConfigurationMismatch)
				}
			}
		}
	})
}

func TestLeaveOfAStoppedEdgeCountsUnderTheMapThatItGetsLate(t *testing.T) {
	t.Parallel()
	testcluster.Run(t, func(t *testing.T) {
		w := startMappedWorld(t)
		testkit.RequireNoError(t, w.CreateJoinToken("pool", "ams", time.Hour))
		h := w.NewHost("leaving")
		h.UseJoinToken("pool")
		h.Start()
		time.Sleep(30 * time.Second)
		period := w.runOutage(func() {
			h.SetCutOff(true)
			must(w.Admin().SetCustomers(t.Context(), formatSoleOwnerMap("cask")))
		}, func() {
			h.Stop()
			h.SetCutOff(false)
			h.OnExit = func(err error) {
				if err != nil {
					t.Errorf("the leave failed: %v", err)
				}
			}
			h.StartLeave()
		})
		w.expectCompleteCount(period, "cask", false)
	})
}

func TestEdgeWithoutAnyMapCountsByCustomerOnceItHasOne(t *testing.T) {
	t.Parallel()
	testcluster.Run(t, func(t *testing.T) {
		w := startMappedWorld(t)
		must(w.Admin().SetCustomers(t.Context(), formatSoleOwnerMap("cask")))
		time.Sleep(30 * time.Second)
		h := w.NewHost("fresh")
		h.ListFlows = func(epoch traffic.Epoch, direction traffic.Direction) []testcluster.Flow {
			flows := testcluster.GenerateFlows(h.Index, 1, epoch, direction)
			flows[0].Interface = "eth0" // The later flows stay on it.
			return flows
		}
		testkit.RequireNoError(t, h.Enroll(api.NewEdge{Region: "sin"}))
		period := w.runOutage(func() {
			h.SetCutOff(true)
			h.Start()
		}, func() { h.SetCutOff(false) })
		w.expectCompleteCount(period, "cask", true)
		if answer := w.query("dimension=interface&region=sin" + period); answer.Partial || answer.Results[0].Key != "eth0" {
			t.Errorf("the interfaces are %+v with the coverage %+v, expected all of eth0", answer.Results, answer.Coverage)
		}
	})
}

// Once the edge keeps the names until it has a map, expect a complete answer, and delete the known issue.
func TestKnownBugEdgeWithoutAnyMapLosesItsNamedCustomers(t *testing.T) {
	t.Parallel()
	testcluster.Run(t, func(t *testing.T) {
		w := startMappedWorld(t)
		h := w.NewHost("fresh")
		h.NamesCustomers = true
		testkit.RequireNoError(t, h.Enroll(api.NewEdge{Region: "sin"}))
		period := w.runOutage(func() {
			h.SetCutOff(true)
			h.Start()
		}, func() { h.SetCutOff(false) })
		missing := w.query("dimension=customer" + period).Coverage.Missing
		if w.query("dimension=dst_port"+period).Partial || len(missing) != 1 || missing[0].Reason != traffic.ReasonConfigurationMismatch {
			t.Errorf("the answer by customer lacks %+v; if it lacks no edge, the bug is gone", missing)
		}
	})
}

func TestRestoreMarksAnswersByLabelUntilAnEdgeThatIsDownReturnsOrIsRemoved(t *testing.T) {
	t.Parallel()
	testcluster.Run(t, func(t *testing.T) {
		w := startMappedWorld(t)
		w.startHost("b", "fra", 0, traffic.Labels{"role": "running"})
		w.startHost("gone", "sin", 0, nil)
		time.Sleep(40 * time.Second)
		w.hosts["gone"].Stop()
		parameters := "dimension=label.role" + formatPeriod(traffic.EpochAt(time.Now()).Start().Add(-20*time.Second), 10*time.Second)
		h := w.hosts["a"]
		var backups []testcluster.Backup
		for _, role := range []string{"cache", "origin"} {
			h.Stop()
			h.Config.Labels = traffic.Labels{"role": role}
			h.Start()
			time.Sleep(20 * time.Second)
			backups = append(backups, w.takeBackup(0))
		}
		h.Stop()
		before := w.query(parameters + "&region=ams")
		testkit.RequireNoError(t, w.RestoreShard(backups[0]))
		w.startShards()
		testkit.RequireNoError(t, w.Activate(1))
		must(w.Admin().ConfirmRosterWithOptions(t.Context(), api.ConfirmationOptions{}))
		expectAnswer := func(parameters, expectedKey string, isPartial bool) {
			t.Helper()
			time.Sleep(10 * time.Second)
			if actual := w.query(parameters); actual.Partial != isPartial || expectedKey != "" && actual.Results[0].Key != expectedKey {
				t.Fatalf("%s is %+v with partial=%t, expected the key %q and %t", parameters, actual.Results, actual.Partial, expectedKey, isPartial)
			}
		}
		expectAnswer(parameters, "", true)
		expectAnswer(strings.Replace(parameters, "label.role", "dst_port", 1), "", false)
		expectAnswer(parameters+"&region=fra", "running", false)
		h.Start()
		expectAnswer(parameters+"&region=ams", before.Results[0].Key, false)
		expectAnswer(parameters, "", true)
		if w.query("dimension=label.role").Coverage.IsRosterUnconfirmed {
			t.Error("the newest epoch is roster_unconfirmed, so no alert by label would resolve")
		}
		testkit.RequireNoError(t, w.Admin().RemoveEdges(t.Context(), []string{"gone"}))
		expectAnswer(parameters, "", false)
	})
}
