package layers

import (
	"net/url"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

func TestAnswersNameAnEdgeInTheWrongLayer(t *testing.T) {
	runFlowFleet(t, func(t *testing.T, f *flowFleet) {
		f.startRouter("misplaced", api.NewEdge{Region: "fra"}, flowDelay)
		start := time.Now().Truncate(time.Minute).Add(2 * time.Minute)
		end, epoch := start.Add(time.Minute), traffic.EpochAt(start)
		time.Sleep(5 * time.Minute)
		for source, request := range map[query.SourceKind]query.Request{
			query.SourceSummaries: {Dimension: traffic.DstPort, Epoch: &epoch},
			query.SourcePull:      {Dimension: traffic.SrcPort, Epoch: &epoch},
			query.SourceHistory:   {Dimension: traffic.DstPort, Start: start, End: end},
			query.SourceRows:      {Dimension: traffic.SrcPort, Start: start, End: end, ShouldReadRows: true},
		} {
			answer := f.query(request)
			expected, expectedReason := 100*answer.End.Sub(answer.Start).Seconds(), traffic.ReasonWrongLayer
			if gaps := answer.Coverage.Missing; answer.Source != source || len(gaps) != 1 || gaps[0].Reason != expectedReason || len(answer.Results) != 1 || answer.Results[0].Lower > expected {
				t.Errorf("the answer from %s is %+v, expected the server's %g packets and %s", source, answer, expected, expectedReason)
			}
		}
	})
}

// The edge starts before its first epoch is moved back, and by then the refused epochs are over an hour old.
func TestCorrectedEnrollmentDeliversTheCountsThatTheWrongLayerRefused(t *testing.T) {
	runFlowFleet(t, func(t *testing.T, f *flowFleet) {
		f.startRouter("misplaced", api.NewEdge{Region: "fra"}, flowDelay)
		start := time.Now().Truncate(time.Minute).Add(2 * time.Minute)
		request := query.Request{Dimension: traffic.DstPort, Start: start, End: start.Add(time.Minute), Layer: flows}
		time.Sleep(5 * time.Minute)
		routerPackets := f.query(request).Total
		host := f.hosts["misplaced"]
		host.Stop()
		testkit.RequireNoError(t, f.Admin().RemoveEdges(t.Context(), []string{host.Name}))
		host.Name = "corrected"
		f.hosts["server"].Stop()
		f.hosts["router"].Stop()
		time.Sleep(time.Hour)
		testkit.RequireNoError(t, host.Enroll(api.NewEdge{Region: "ams-core", Layer: flows}))
		host.Start()
		time.Sleep(time.Minute)
		if actual := f.query(request).Total; actual != routerPackets {
			t.Errorf("the layer has %g packets from before the enrollment, expected only the other router's %g", actual, routerPackets)
		}
		testkit.RequireNoError(t, f.Admin().CorrectDates(t.Context(), []string{host.Name}, url.Values{"since": {start.UTC().Format(time.RFC3339)}}))
		for range 2 { // The second start must add nothing.
			host.Stop()
			host.Start()
			time.Sleep(2 * time.Minute)
			if answer := f.query(request); answer.Partial || routerPackets == 0 || answer.Total != 2*routerPackets {
				t.Errorf("the layer has %g packets with the coverage %+v, expected %g of each router", answer.Total, answer.Coverage, routerPackets)
			}
		}
	})
}
