package layers

import (
	"net/netip"
	"net/url"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/coordinator/alert"
	"github.com/rivermark/sketchmon/internal/edge/meter"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/testcluster"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// startSwitches starts an edge whose other exporter, of 9,000 packets in an epoch, is silent in the given epochs.
func (f *fleet) startSwitches(packetCount *atomic.Uint64, silence traffic.EpochSpan) {
	host := f.NewHost("switches")
	host.ListFlows = func(traffic.Epoch, traffic.Direction) []testcluster.Flow {
		count := packetCount.Load()
		return []testcluster.Flow{{
			Source: netip.MustParseAddr("10.0.0.1"), Destination: netip.MustParseAddr("192.0.2.1"), SrcPort: 53, DstPort: 80, Packets: count, Bytes: 100 * count,
		}}
	}
	host.EditTotals = func(epoch traffic.Epoch, totals *meter.Totals) {
		if epoch >= silence.First && epoch < silence.End {
			totals.IsLossUnbounded, totals.LostPackets = true, 9000
		}
	}
	testkit.RequireNoError(f.t, host.Enroll(api.NewEdge{Region: "fra"}))
	host.Start()
}

func TestEdgeWithAnUnboundedLossIsMissingAndKeepsItsCounts(t *testing.T) {
	runFleet(t, func(f *fleet) {
		start := time.Now().Truncate(time.Minute).Add(2 * time.Minute)
		epoch, end := traffic.EpochAt(start), start.Add(time.Minute)
		var packetCount atomic.Uint64
		packetCount.Store(2000)
		f.startSwitches(&packetCount, traffic.EpochSpan{First: epoch, End: epoch + 2})
		time.Sleep(6 * time.Minute)
		for _, request := range []query.Request{{Epoch: &epoch}, {Start: start, End: end}} {
			for _, request.Measure = range []traffic.Measure{traffic.Packets, traffic.Bytes} {
				request.Grouping = traffic.EdgeAttribute
				answer, err := f.Admin().Query(f.t.Context(), request)
				if testkit.RequireNoError(f.t, err); answer.Coverage.EstimatedTrafficShare > 0.6 {
					f.t.Errorf("the totals of %+v have the coverage %+v, expected a share of at most 0.6", request, answer.Coverage)
				}
			}
		}
		for source, request := range map[query.SourceKind]query.Request{
			query.SourceSummaries: {Dimension: traffic.DstPort, Epoch: &epoch},
			query.SourcePull:      {Dimension: traffic.SrcPort, Epoch: &epoch},
			query.SourceHistory:   {Dimension: traffic.DstPort, Start: start, End: end},
			query.SourceRows:      {Dimension: traffic.SrcPort, Start: start, End: end, ShouldReadRows: true},
		} {
			for edge, coveredCount := range map[string]int{"": 1, "switches": 0} {
				if request.Edge = edge; edge != "" && source == query.SourceHistory {
					continue // History has no table of one edge.
				}
				answer, err := f.Admin().Query(f.t.Context(), request)
				testkit.RequireNoError(f.t, err)
				c, expectedGap, expectedCount := answer.Coverage, query.Gap{Edge: "switches", Reason: traffic.ReasonUnboundedLoss}, 2000.0
				if request.Epoch == nil {
					expectedGap.EpochCount, expectedCount = 2, 12_000
				}
				if !answer.Partial || !slices.Equal(c.Missing, []query.Gap{expectedGap}) || len(c.Degraded) > 0 || c.CoveredCount != coveredCount ||
					c.ExpectedCount != coveredCount+1 || c.EstimatedTrafficShare > 0.6 && !c.IsLoadUnknown || c.IsLoadUnknown != (source == query.SourceRows) {
					f.t.Errorf("the coverage of %q from %s is %+v, expected only the missing edge %+v", edge, source, c, expectedGap)
				}
				// The estimate of the loss is in no bound.
				if result := answer.Results[0]; answer.Source != source || result.Lower < expectedCount/2 || result.Upper > 1.5*expectedCount || result.HasNoCoveredEdge {
					f.t.Errorf("the result of %q from %s is %+v, expected about %g packets", edge, answer.Source, result, expectedCount)
				}
			}
		}
	})
}

// The rule on src_port has a standing query, and that on dst_port reads a pushed table.
func TestCountsBesideAnUnboundedLossFireAndClearAlerts(t *testing.T) {
	runFleet(t, func(f *fleet) {
		var packetCount atomic.Uint64
		packetCount.Store(100)
		f.startSwitches(&packetCount, traffic.EpochSpan{End: traffic.EpochAt(time.Now().Add(time.Hour))})
		var config alert.Config
		for _, dimension := range []traffic.Dimension{traffic.DstPort, traffic.SrcPort} {
			config.Rules = append(config.Rules, alert.Rule{Name: dimension.String(), Dimension: dimension, Unit: alert.PacketsPerSecond, Thresholds: alert.Thresholds{Above: 500}})
		}
		_, err := f.Admin().SetAlerts(f.t.Context(), config)
		testkit.RequireNoError(f.t, err)
		for _, phase := range []struct {
			packetCount        uint64
			expectedAlertCount int
		}{{100, 0}, {50_000, 2}, {100, 0}} {
			packetCount.Store(phase.packetCount)
			time.Sleep(3 * time.Minute)
			state, err := f.Admin().Alerts(f.t.Context())
			testkit.RequireNoError(f.t, err)
			if state.Alerts = slices.DeleteFunc(state.Alerts, func(a alert.Alert) bool { return !a.IsFiring() }); len(state.Alerts) != phase.expectedAlertCount {
				f.t.Errorf("at %d packets, the alerts are %+v, expected %d", phase.packetCount, state.Alerts, phase.expectedAlertCount)
			}
		}
	})
}

func TestPercentileTakesAnUnboundedLossForAGap(t *testing.T) {
	runFleet(t, func(f *fleet) {
		start := time.Now().Truncate(5 * time.Minute).Add(5 * time.Minute)
		var packetCount atomic.Uint64
		packetCount.Store(2000)
		f.startSwitches(&packetCount, traffic.EpochSpan{First: traffic.EpochAt(start), End: traffic.EpochAt(start) + 20})
		time.Sleep(time.Until(start.Add(6 * time.Minute)))
		answer, err := f.Admin().ComputePercentiles(f.t.Context(), url.Values{"start": {start.Format(time.RFC3339)}})
		testkit.RequireNoError(f.t, err)
		if answer.StepCount != 1 || answer.GapCount != 1 || answer.DoesUpperAllowForGaps {
			f.t.Errorf("the percentile is %+v, expected one step with a gap, and no upper bound", answer)
		}
	})
}

// The router always lacks one exporter. Its flood then stops with the whole edge or with a second exporter, returns, and ends.
func TestAlertBesideAnUnboundedLossOutlastsAFurtherLoss(t *testing.T) {
	for _, layer := range []traffic.Layer{traffic.DefaultLayer, flows} {
		for fault, stopsEdge := range map[string]bool{"edge": true, "exporter": false} {
			t.Run(string(layer)+"/"+fault, func(t *testing.T) {
				runFlowFleet(t, func(_ *testing.T, f *flowFleet) { f.testFurtherLoss(layer, stopsEdge) })
			})
		}
	}
}

func (f *flowFleet) testFurtherLoss(layer traffic.Layer, stopsEdge bool) {
	var floodPackets, lostPackets atomic.Uint64
	host := f.NewHost("switches")
	host.ListFlows = func(traffic.Epoch, traffic.Direction) []testcluster.Flow {
		count := 100 + floodPackets.Load()
		return []testcluster.Flow{{
			Source: netip.MustParseAddr("10.0.0.1"), Destination: netip.MustParseAddr("192.0.2.1"), SrcPort: 53, DstPort: 80, Packets: count, Bytes: 100 * count,
		}}
	}
	rule := alert.Rule{Name: "Flood", Layer: layer, Dimension: traffic.DstPort, Key: "80", Unit: alert.PacketsPerSecond, Thresholds: alert.Thresholds{Above: 2000}}
	if layer == flows {
		rule.For = alert.Duration(time.Minute)
	}
	host.EditTotals = func(_ traffic.Epoch, totals *meter.Totals) {
		if totals.IsLossUnbounded, totals.LostPackets = true, 9000+lostPackets.Load(); layer == flows {
			totals.MaxDelaySeconds, totals.HasFlowRecords = uint8(flowDelay.Seconds()), true
		}
	}
	testkit.RequireNoError(f.t, host.Enroll(api.NewEdge{Region: "lhr", Layer: layer}))
	host.Start()
	_, err := f.Admin().SetAlerts(f.t.Context(), alert.Config{Rules: []alert.Rule{rule}})
	testkit.RequireNoError(f.t, err)
	// Each change is in the middle of an epoch.
	time.Sleep(time.Until(traffic.EpochAt(time.Now()).End().Add(2*time.Minute + traffic.EpochDuration/2)))
	floodPackets.Store(100_000)
	time.Sleep(2 * time.Minute)
	f.expectResolutions("")
	if stopsEdge {
		host.Stop()
	} else {
		lostPackets.Store(floodPackets.Swap(0))
	}
	time.Sleep(2 * time.Minute)
	f.expectResolutions("")
	floodPackets.Store(0)
	if lostPackets.Store(0); stopsEdge {
		host.Start()
	}
	time.Sleep(2 * time.Minute)
	f.expectResolutions(alert.Cleared)
}

// A restore marks only the last hour before its backup. Once it marks all that an amendment can reach, expect
// a partial answer here, and delete the line of docs/known-issues.md.
func TestKnownBugRestoreLosesAnAmendmentOfOverAnHourAgo(t *testing.T) {
	testkit.SkipUnlessSlowTier(t, "takes over an hour of virtual time")
	runFlowFleet(t, func(t *testing.T, f *flowFleet) {
		epoch := traffic.EpochAt(time.Now().Truncate(time.Minute).Add(time.Minute))
		time.Sleep(65 * time.Minute)
		request := query.Request{Layer: flows, Dimension: traffic.DstPort, Start: epoch.Start(), End: epoch.Start().Add(time.Minute)}
		f.restoreAfter(func() {
			f.amender.spans.Store(new(traffic.EpochSpans{{First: epoch, End: epoch + 1}}))
			time.Sleep(3 * time.Second)
			if !f.query(request).Partial {
				t.Fatalf("epoch %d is complete before the restore, expected late_evidence", epoch)
			}
			f.hosts["router"].Stop()
		})
		if answer := f.query(request); answer.Partial {
			t.Errorf("epoch %d has the coverage %+v, so the bug is gone", epoch, answer.Coverage)
		}
	})
}
