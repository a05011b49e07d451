package report_test

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/api/report"
	"github.com/rivermark/sketchmon/internal/stats/query"
)

// roundedBackend answers from a table that lacks some small customers.
type roundedBackend struct{ rampBackend }

func (roundedBackend) Query(context.Context, query.Request) (*query.Answer, error) {
	return &query.Answer{IsRounded: true, Results: []query.Result{{Key: "acme"}, {Key: "none"}}}, nil
}

func TestExportOfRoundedHistoryListsEveryCustomerAndIsMarked(t *testing.T) {
	if answer, err := report.ExportCustomers(t.Context(), roundedBackend{}, report.ExportRequest{Request: query.Request{Region: "fra"}}); err != nil || !answer.IsRounded || len(answer.Results) != 2 {
		t.Errorf("ExportCustomers() = %+v, %v, expected two results and IsRounded", answer, err)
	}
}

// hourlyBackend widens every range to whole hours.
type hourlyBackend struct{ rampBackend }

func (hourlyBackend) Query(_ context.Context, request query.Request) (*query.Answer, error) {
	return &query.Answer{Start: request.Start.Truncate(time.Hour).UTC(), End: request.End.Add(time.Hour - 1).Truncate(time.Hour).UTC()}, nil
}

func TestExportIsCutAtItsStatedTimesOrRefused(t *testing.T) {
	midnight := time.Date(2026, 12, 1, 0, 0, 0, 0, time.FixedZone("", 5*3600+1800))
	hour := midnight.Add(30 * time.Minute)
	for _, test := range []struct {
		start, end time.Time
		isExact    bool
		expected   string
	}{
		{hour, hour.Add(time.Hour), true, ""},
		{midnight, midnight.Add(time.Hour), false, ""},
		{midnight, hour, true, "start 2026-12-01T00:00:00+05:30 is within a period"},
		{midnight, hour, true, "use 2026-11-30T23:30:00+05:30, or a midnight of the contract's billing_time_zone"},
		{hour.Add(-time.Hour), midnight, true, "end 2026-12-01T00:00:00+05:30 is within a period"},
	} {
		_, err := report.ExportCustomers(t.Context(), hourlyBackend{}, report.ExportRequest{
			Request: query.Request{Region: "bom", Start: test.start, End: test.end, IsEndExact: test.isExact}, IsStartExact: test.isExact,
		})
		if (err == nil) != (test.expected == "") || err != nil && (!errors.Is(err, query.ErrNotFound) || !strings.Contains(err.Error(), test.expected)) {
			t.Errorf("%+v returned %v", test, err)
		}
	}
}
