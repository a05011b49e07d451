package report_test

import (
	"strings"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/api/display"
	"github.com/rivermark/sketchmon/internal/api/report"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

func TestSharesAreOfTheFilteredTraffic(t *testing.T) {
	const epoch traffic.Epoch = 100
	answer := &query.Answer{
		Epoch: epoch, Start: epoch.Start(), End: epoch.End(), Region: "fra", Dimension: traffic.NamedDimension{Dimension: traffic.SrcPrefix}, Measure: traffic.Packets, Total: 1000,
		Filters: map[traffic.Dimension]string{traffic.DstPort: "1-1023", traffic.Customer: "acme"},
		Results: []query.Result{{Key: "192.0.2.0/24", Estimate: 70, Lower: 70, Upper: 70}},
	}
	request, exists := report.BuildTotalRequest(answer)
	if !exists || request.Dimension != traffic.Customer || request.Keys[0] != "acme" || len(request.Filters) != 1 || *request.Epoch != epoch || request.Region != "fra" {
		t.Errorf("the request of the total is %+v", request)
	}
	for filteredTotal, expected := range map[float64]string{200: " 35% ", 0: " - "} {
		var output strings.Builder
		testkit.RequireNoError(t, (&display.Printer{Output: &output, Format: display.Table}).Print(display.NewFilteredAnswer(answer, filteredTotal, time.Now())))
		if !strings.Contains(output.String(), expected) || strings.Contains(output.String(), " 7% ") {
			t.Errorf("with a filtered total of %g, expected the share %q in:\n%s", filteredTotal, expected, &output)
		}
	}
	delete(answer.Filters, traffic.Customer)
	if request, exists := report.BuildTotalRequest(answer); exists {
		t.Errorf("a range of ports has the request %+v, expected none", request)
	}
}
