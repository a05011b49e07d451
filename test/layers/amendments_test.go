package layers

import (
	"bytes"
	"fmt"
	"net/url"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/api/client"
	"github.com/rivermark/sketchmon/internal/api/sampleexport"
	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/testcluster"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// amender is the edge.AmendingInput and the edge.ExporterRoster of a router.
type amender struct {
	spans atomic.Pointer[traffic.EpochSpans]
	// hasNewDirectory is set until RestoreExporters.
	hasNewDirectory atomic.Bool
}

func (a *amender) ExportExporters() ([]byte, error) {
	if a.hasNewDirectory.Load() {
		return nil, nil
	}
	return []byte("[]"), nil
}

func (a *amender) RestoreExporters([]byte) (traffic.Epoch, error) {
	a.hasNewDirectory.Store(false)
	return 0, nil
}

func (a *amender) ListAmendments() traffic.EpochSpans {
	if spans := a.spans.Load(); spans != nil {
		return *spans
	}
	return nil
}

func formatFlowRange(start, end time.Time) url.Values {
	return url.Values{"layer": {string(flows)}, "start": {start.Format(time.RFC3339)}, "end": {end.Format(time.RFC3339)}}
}

func (f *flowFleet) exportCoverage(reader *client.Client, start, end time.Time) *api.SampleCoverage {
	f.t.Helper()
	var exported bytes.Buffer
	testkit.RequireNoError(f.t, reader.ExportSamples(f.t.Context(), formatFlowRange(start, end), &exported))
	coverage, _, err := sampleexport.ReadCoverage(bytes.NewReader(exported.Bytes()), int64(exported.Len()))
	testkit.RequireNoError(f.t, err)
	return coverage
}

// assertAnswers reads epoch, and the minute that it starts, from every source.
func (f *flowFleet) assertAnswers(reader *client.Client, epoch traffic.Epoch, isAmended bool) {
	t := f.t
	t.Helper()
	start, end := epoch.Start(), epoch.Start().Add(time.Minute)
	for name, request := range map[string]query.Request{
		"epoch":   {Dimension: traffic.DstPort, Epoch: &epoch},
		"pull":    {Dimension: traffic.SrcPort, Epoch: &epoch},
		"history": {Dimension: traffic.DstPort, Start: start, End: end},
		"region":  {Dimension: traffic.DstPort, Start: start, End: end, Region: "fra-core"},
		"edge":    {Dimension: traffic.DstPort, Epoch: &epoch, Edge: "router"},
		"rows":    {Dimension: traffic.SrcPort, Start: start, End: end, ShouldReadRows: true},
	} {
		request.Layer = flows
		answer, err := reader.Query(t.Context(), request)
		testkit.RequireNoError(t, err)
		gaps := answer.Coverage.Degraded
		if answer.Partial != isAmended || len(answer.Results) == 0 || isAmended && (len(gaps) != 1 || gaps[0].Edge != "router" || gaps[0].Reason != traffic.ReasonLateEvidence) {
			t.Errorf("the answer of the %s has the coverage %+v, expected late_evidence: %t", name, answer.Coverage, isAmended)
		}
	}
	view, err := reader.Fleet(t.Context(), url.Values{"layer": {string(flows)}, "epoch": {fmt.Sprint(epoch)}, "region": {"fra-core"}})
	if err != nil || view.Timeline[len(view.Timeline)-1].Partial != isAmended || (view.Edges[0].Reason == traffic.ReasonLateEvidence) != isAmended {
		t.Errorf("the fleet's view is %+v, %v; expected late_evidence: %t", view, err, isAmended)
	}
	if coverage := f.exportCoverage(reader, start, end); coverage.Partial != isAmended {
		t.Errorf("the export of rows has the coverage %+v, expected it to be partial: %t", coverage, isAmended)
	}
	parameters := formatFlowRange(start, end)
	parameters.Set("dimension", "dst_port")
	parameters.Set("key", "443")
	if series, err := reader.Series(t.Context(), parameters); err != nil || series.Partial != isAmended {
		t.Errorf("the series is %+v, %v; expected it to be partial: %t", series, err, isAmended)
	}
}

func TestAmendedEpochsBecomePartial(t *testing.T) {
	runFlowFleet(t, func(t *testing.T, f *flowFleet) {
		epoch := traffic.EpochAt(time.Now().Truncate(time.Minute).Add(2 * time.Minute))
		time.Sleep(8 * time.Minute)
		start, end := epoch.Start(), epoch.Start().Add(time.Minute)
		assertAnswers := func(isAmended bool) {
			t.Helper()
			f.assertAnswers(f.Admin(), epoch, isAmended)
			for name, request := range map[string]query.Request{
				"an earlier range": {Layer: flows, Start: start.Add(-time.Minute), End: start},
				"a later epoch":    {Layer: flows, Epoch: new(epoch + 2)},
				"another layer":    {Start: start, End: end},
			} {
				request.Dimension = traffic.DstPort
				if answer := f.query(request); answer.Partial {
					t.Errorf("the answer of %s has the coverage %+v, expected a complete one", name, answer.Coverage)
				}
			}
		}
		assertAnswers(false)
		f.amender.spans.Store(&traffic.EpochSpans{{First: epoch, End: epoch + 2}})
		time.Sleep(3 * time.Second)
		assertAnswers(true)
	})
}

// Shard 1 has the router, and shard 2 has only the catalog.
func TestAmendmentIsAnsweredWithoutTheFirstShard(t *testing.T) {
	runFlowFleetWithOptions(t, testcluster.Options{MemberCount: 3}, func(t *testing.T, f *flowFleet) {
		f.AddShard()
		epoch := traffic.EpochAt(time.Now().Truncate(time.Minute).Add(time.Minute))
		time.Sleep(3 * time.Minute)
		f.StopShard(0)
		assertEveryNode := func(isAmended bool) {
			t.Helper()
			for _, node := range f.ListNodes() {
				if node.IsRunning() {
					f.assertAnswers(node.Client, epoch, isAmended)
				}
			}
		}
		assertEveryNode(false)
		f.amender.spans.Store(&traffic.EpochSpans{{First: epoch, End: epoch + 2}})
		time.Sleep(3 * time.Second)
		assertEveryNode(true)

		// From here on the edge cannot repeat its amendment.
		f.amender.spans.Store(nil)
		for _, node := range f.Shards[1] {
			node.Stop()
			time.Sleep(20 * time.Second)
			assertEveryNode(true)
			node.Start()
			time.Sleep(10 * time.Second)
		}
		f.CutShardPower(1)
		f.StartShard(1)
		time.Sleep(time.Minute)
		assertEveryNode(true)

		f.StartShard(0)
		time.Sleep(time.Minute)
		assertEveryNode(true)
		log, err := f.ReadShardLog(0)
		testkit.RequireNoError(t, err)
		if !slices.ContainsFunc(log, func(entry testcluster.LogEntry) bool { return len(entry.Amendments) > 0 }) {
			t.Error("the first shard's catalog has no amendment, expected the pending one of shard 1")
		}
	})
}

// amendEpoch has the router amend an epoch that is complete.
func (f *flowFleet) amendEpoch(epoch traffic.Epoch) {
	f.t.Helper()
	if answer := f.query(query.Request{Layer: flows, Dimension: traffic.DstPort, Epoch: &epoch}); answer.Partial {
		f.t.Fatalf("epoch %d has the coverage %+v, expected a complete one", epoch, answer.Coverage)
	}
	f.amender.spans.Store(new(f.amender.ListAmendments().Add(traffic.EpochSpan{First: epoch, End: epoch + 1})))
	time.Sleep(3 * time.Second)
}

func (f *flowFleet) assertAmended(epoch traffic.Epoch) {
	f.t.Helper()
	coverage := f.query(query.Request{Layer: flows, Dimension: traffic.DstPort, Epoch: &epoch}).Coverage
	if len(coverage.Degraded) != 1 || coverage.Degraded[0].Reason != traffic.ReasonLateEvidence {
		f.t.Errorf("epoch %d has the coverage %+v, expected late_evidence", epoch, coverage)
	}
}

func (f *flowFleet) assertUnmarked(reader *client.Client, epoch traffic.Epoch) {
	f.t.Helper()
	answer, err := reader.Query(f.t.Context(), query.Request{Layer: flows, Dimension: traffic.DstPort, Epoch: &epoch})
	if err != nil || answer.Partial {
		f.t.Errorf("epoch %d has the answer %+v, %v; expected a complete one", epoch, answer, err)
	}
}

// restoreAfter takes a backup of each shard, calls prepare, and restores them.
func (f *flowFleet) restoreAfter(prepare func()) {
	t := f.t
	var backups []testcluster.Backup
	for _, nodes := range f.Shards {
		backup, err := nodes[0].TakeBackup()
		testkit.RequireNoError(t, err)
		backups = append(backups, backup)
	}
	prepare()
	for _, backup := range backups {
		testkit.RequireNoError(t, f.RestoreShard(backup))
	}
	for shard := range backups {
		f.StartShard(shard)
	}
	testkit.WaitUntil(t, func() error { return f.Activate(len(f.Shards)) })
	time.Sleep(30 * time.Second)
	_, err := f.Admin().ConfirmRosterWithOptions(t.Context(), api.ConfirmationOptions{})
	testkit.RequireNoError(t, err)
}

// restoreBeforeAmendment amends an epoch, calls prepare, and restores backups that have the epoch and lack its amendment.
// The epoch precedes the backups, so the recovery does not mark it.
func (f *flowFleet) restoreBeforeAmendment(prepare func()) traffic.Epoch {
	epoch := traffic.EpochAt(time.Now())
	time.Sleep(2 * time.Minute)
	f.restoreAfter(func() {
		f.amendEpoch(epoch)
		f.assertAmended(epoch)
		prepare()
	})
	return epoch
}

func TestSecondRestoreKeepsTheMarksOfAnEdgeThatIsGone(t *testing.T) {
	testkit.SkipUnlessSlowTier(t, "takes over an hour of virtual time")
	runFlowFleet(t, func(t *testing.T, f *flowFleet) {
		epoch := f.restoreBeforeAmendment(f.hosts["router"].Stop)
		time.Sleep(65 * time.Minute)
		f.restoreAfter(func() {})
		answer := f.query(query.Request{Layer: flows, Dimension: traffic.DstPort, Start: epoch.Start(), End: epoch.End()})
		if gaps := answer.Coverage.Degraded; len(gaps) != 1 || gaps[0].Reason != traffic.ReasonLateEvidence {
			t.Errorf("epoch %d has the coverage %+v, expected late_evidence", epoch, answer.Coverage)
		}
	})
}

func TestAmendmentOutlastsARestore(t *testing.T) {
	runFlowFleet(t, func(_ *testing.T, f *flowFleet) {
		epoch := f.restoreBeforeAmendment(func() {})
		f.assertAmended(epoch)
		f.assertUnmarked(f.Admin(), epoch+1)
	})
}

func TestRestoreMarksTheLastHourOfAnEdgeUntilItRepeatsItsAmendments(t *testing.T) {
	for name, hasNewDirectory := range map[string]bool{"same data directory": false, "new data directory": true} {
		t.Run(name, func(t *testing.T) {
			runFlowFleet(t, func(_ *testing.T, f *flowFleet) {
				epoch := f.restoreBeforeAmendment(f.hosts["router"].Stop)
				f.assertAmended(epoch)
				f.assertAmended(epoch + 1)
				if f.amender.hasNewDirectory.Store(hasNewDirectory); hasNewDirectory {
					f.amender.spans.Store(nil)
				}
				f.hosts["router"].Start()
				time.Sleep(time.Minute)
				if f.assertAmended(epoch); !hasNewDirectory {
					f.assertUnmarked(f.Admin(), epoch+1)
				}
			})
		})
	}
}

func TestDirectoryThatIsNewerThanTheBackupRepeatsNothing(t *testing.T) {
	runFlowFleet(t, func(_ *testing.T, f *flowFleet) {
		router := f.hosts["router"]
		epoch := f.restoreBeforeAmendment(func() {
			router.Stop()
			f.amender.spans.Store(nil)
			f.amender.hasNewDirectory.Store(true)
			router.Start()
			time.Sleep(time.Minute)
			router.Stop()
			router.Start()
		})
		f.assertAmended(epoch)
	})
}

func TestRestoreMarksAnEdgeThatIsGoneOnItsFormerShardToo(t *testing.T) {
	runFlowFleet(t, func(t *testing.T, f *flowFleet) {
		start := f.moveRouter()
		f.restoreAfter(f.hosts["router"].Stop)
		answer := f.query(query.Request{Layer: flows, Dimension: traffic.DstPort, Start: start, End: start.Add(time.Minute)})
		if gaps := answer.Coverage.Degraded; len(gaps) != 1 || gaps[0].Reason != traffic.ReasonLateEvidence {
			t.Errorf("the minute before the move has the coverage %+v, expected late_evidence", answer.Coverage)
		}
	})
}

// moveRouter moves the router's region to a new shard, and returns the start of a minute from before the move.
func (f *flowFleet) moveRouter() time.Time {
	f.AddLayerShard(catalog.Layer{Name: flows, MaxDelay: flowDelay})
	start := time.Now().Truncate(time.Minute).Add(time.Minute)
	time.Sleep(3 * time.Minute)
	_, err := f.Admin().MoveRegions(f.t.Context(), []string{"fra-core"}, 2)
	testkit.RequireNoError(f.t, err)
	time.Sleep(6 * time.Minute)
	return start
}

// The router's new shard survives, so the router never reaches the restored shard that has its earlier epochs.
func TestEdgeThatHasMovedRepeatsItsAmendmentsToItsFormerShard(t *testing.T) {
	for name, hasNewDirectory := range map[string]bool{"same data directory": false, "new data directory": true} {
		t.Run(name, func(t *testing.T) {
			runFlowFleet(t, func(t *testing.T, f *flowFleet) {
				epoch := traffic.EpochAt(time.Now())
				time.Sleep(2 * time.Minute)
				f.restoreAfter(func() {
					if f.moveRouter(); hasNewDirectory {
						f.hosts["router"].Stop()
					}
				})
				if f.amender.hasNewDirectory.Store(hasNewDirectory); hasNewDirectory {
					f.hosts["router"].Start()
				}
				time.Sleep(2 * time.Minute)
				answer := f.query(query.Request{Layer: flows, Dimension: traffic.DstPort, Start: epoch.Start(), End: epoch.End()})
				if answer.Partial != hasNewDirectory {
					t.Errorf("epoch %d has the coverage %+v, expected late_evidence: %t", epoch, answer.Coverage, hasNewDirectory)
				}
			})
		})
	}
}

func TestAmendmentAcrossAMoveIsListedOnce(t *testing.T) {
	runFlowFleet(t, func(t *testing.T, f *flowFleet) {
		start := f.moveRouter()
		end := start.Add(5 * time.Minute)
		f.amender.spans.Store(&traffic.EpochSpans{{First: traffic.EpochAt(start), End: traffic.EpochAt(end)}})
		time.Sleep(3 * time.Second)
		f.assertAnswers(f.Admin(), traffic.EpochAt(start), true)
		if gaps := f.exportCoverage(f.Admin(), start, end).Gaps; len(gaps) != 1 || !gaps[0].Start.Equal(start) || !gaps[0].End.Equal(end) {
			t.Errorf("the export has the gaps %+v, expected one from %v to %v", gaps, start, end)
		}
	})
}

func TestAmendmentFromBeforeAMoveIsAnsweredWithoutTheFirstShard(t *testing.T) {
	runFlowFleet(t, func(_ *testing.T, f *flowFleet) {
		epoch := traffic.EpochAt(f.moveRouter())
		f.StopShard(0)
		f.amender.spans.Store(&traffic.EpochSpans{{First: epoch, End: epoch + 1}})
		time.Sleep(15 * time.Second)
		f.assertAnswers(f.Shards[1][0].Client, epoch, true)
		f.assertAnswers(f.Shards[2][0].Client, epoch, true)
		f.StartShard(0)
		time.Sleep(time.Minute)
		f.assertAmended(epoch)
	})
}

// The last span is the closest to another, and the epoch between them has no evidence against it.
func TestKnownBugSpansBeyondTheMaximumMarkTheEpochsBetweenTwo(t *testing.T) {
	runFlowFleet(t, func(_ *testing.T, f *flowFleet) {
		epoch := traffic.EpochAt(time.Now())
		time.Sleep(time.Minute)
		var spans traffic.EpochSpans
		for index := range traffic.Epoch(traffic.MaxSpanCount) {
			spans = spans.Add(traffic.EpochSpan{First: epoch - 3*index, End: epoch - 3*index + 1})
		}
		f.amender.spans.Store(&spans)
		time.Sleep(time.Minute)
		f.assertUnmarked(f.Admin(), epoch+1)
		f.amender.spans.Store(&traffic.EpochSpans{{First: epoch + 2, End: epoch + 3}})
		time.Sleep(time.Minute)
		f.assertAmended(epoch + 1)
	})
}

// The second amendment awaits the end of the interval that follows the first.
func TestStoppedEdgeSendsItsLastAmendment(t *testing.T) {
	runFlowFleet(t, func(_ *testing.T, f *flowFleet) {
		epoch := traffic.EpochAt(time.Now())
		time.Sleep(time.Minute)
		f.amendEpoch(epoch)
		f.amendEpoch(epoch + 2)
		f.hosts["router"].Stop()
		time.Sleep(time.Second)
		f.assertAmended(epoch + 2)
	})
}
