package layers

import (
	"bytes"
	"fmt"
	"net/url"
	"sync/atomic"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/api/sampleexport"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/testcluster"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// amender is the edge.AmendingInput of a router.
type amender struct {
	spans atomic.Pointer[traffic.EpochSpans]
}

func (a *amender) ListAmendments() traffic.EpochSpans {
	if spans := a.spans.Load(); spans != nil {
		return *spans
	}
	return nil
}

func TestAmendedEpochsBecomePartial(t *testing.T) {
	runFlowFleet(t, func(t *testing.T, f *flowFleet) {
		epoch := traffic.EpochAt(time.Now().Truncate(time.Minute).Add(2 * time.Minute))
		time.Sleep(8 * time.Minute)
		start, end := epoch.Start(), epoch.Start().Add(time.Minute)
		assertAnswers := func(isAmended bool) {
			t.Helper()
			for name, request := range map[string]query.Request{
				"epoch":   {Dimension: traffic.DstPort, Epoch: &epoch},
				"pull":    {Dimension: traffic.SrcPort, Epoch: &epoch},
				"history": {Dimension: traffic.DstPort, Start: start, End: end},
				"region":  {Dimension: traffic.DstPort, Start: start, End: end, Region: "fra-core"},
				"edge":    {Dimension: traffic.DstPort, Epoch: &epoch, Edge: "router"},
				"rows":    {Dimension: traffic.SrcPort, Start: start, End: end, ShouldReadRows: true},
			} {
				request.Layer = flows
				answer := f.query(request)
				gaps := answer.Coverage.Degraded
				if answer.Partial != isAmended || len(answer.Results) == 0 || isAmended && (len(gaps) != 1 || gaps[0].Edge != "router" || gaps[0].Reason != traffic.ReasonLateEvidence) {
					t.Errorf("the answer of the %s has the coverage %+v, expected late_evidence: %t", name, answer.Coverage, isAmended)
				}
			}
			view, err := f.Admin().Fleet(t.Context(), url.Values{"layer": {string(flows)}, "epoch": {fmt.Sprint(epoch)}, "region": {"fra-core"}})
			if err != nil || view.Timeline[len(view.Timeline)-1].Partial != isAmended || (view.Edges[0].Reason == traffic.ReasonLateEvidence) != isAmended {
				t.Errorf("the fleet's view is %+v, %v; expected late_evidence: %t", view, err, isAmended)
			}
			parameters := url.Values{"layer": {string(flows)}, "start": {start.Format(time.RFC3339)}, "end": {end.Format(time.RFC3339)}}
			var exported bytes.Buffer
			testkit.RequireNoError(t, f.Admin().ExportSamples(t.Context(), parameters, &exported))
			coverage, _, err := sampleexport.ReadCoverage(bytes.NewReader(exported.Bytes()), int64(exported.Len()))
			if err != nil || coverage.Partial != isAmended {
				t.Errorf("the export of rows has the coverage %+v, %v; expected it to be partial: %t", coverage, err, isAmended)
			}
			parameters.Set("dimension", "dst_port")
			parameters.Set("key", "443")
			if series, err := f.Admin().Series(t.Context(), parameters); err != nil || series.Partial != isAmended {
				t.Errorf("the series is %+v, %v; expected it to be partial: %t", series, err, isAmended)
			}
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

// The amended epoch precedes the backups, so the recovery does not mark it.
func TestAmendmentOutlastsARestore(t *testing.T) {
	runFlowFleet(t, func(t *testing.T, f *flowFleet) {
		epoch := traffic.EpochAt(time.Now())
		time.Sleep(2 * time.Minute)
		var backups []testcluster.Backup
		for _, nodes := range f.Shards {
			backup, err := nodes[0].TakeBackup()
			testkit.RequireNoError(t, err)
			backups = append(backups, backup)
		}
		f.amendEpoch(epoch)
		f.assertAmended(epoch)
		for _, backup := range backups {
			testkit.RequireNoError(t, f.RestoreShard(backup))
		}
		for shard := range f.Shards {
			f.StartShard(shard)
		}
		testkit.WaitUntil(t, func() error { return f.Activate(len(f.Shards)) })
		time.Sleep(30 * time.Second)
		_, err := f.Admin().ConfirmRosterWithOptions(t.Context(), api.ConfirmationOptions{})
		testkit.RequireNoError(t, err)
		f.assertAmended(epoch)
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
