package layers

import (
	"fmt"
	"net/url"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/testkit"
)

func TestBillOfFlowsHasMoreCustomersThanACount(t *testing.T) {
	runFlowFleet(t, func(t *testing.T, f *flowFleet) {
		rows := []byte("prefix,customer\n192.0.2.0/24,acme\n")
		for index := range query.MaxKeyCount {
			rows = fmt.Appendf(rows, "10.%d.%d.0/24,idle-%d\n", index>>8, index&255, index)
		}
		_, err := f.Admin().SetCustomers(t.Context(), rows)
		testkit.RequireNoError(t, err)
		time.Sleep(5 * time.Minute)
		answer, err := f.Admin().ExportCounts(t.Context(), url.Values{"layer": {"flows"}, "start": {"3m"}, "end": {"1m"}})
		testkit.RequireNoError(t, err)
		if first := answer.Results[0]; answer.Partial || answer.TimeBasis != query.TimeBasisWire || len(answer.Results) != query.MaxKeyCount+2 || first.Key != "acme" || first.Lower == 0 {
			t.Errorf("the bill has %d results from %+v on, by %s time, with partial=%t; expected all customers, complete and by wire time", len(answer.Results), first, answer.TimeBasis, answer.Partial)
		}
	})
}
