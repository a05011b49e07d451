package layers

import (
	"net/netip"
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
