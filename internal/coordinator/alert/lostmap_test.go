package alert_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/coordinator/alert"
	"github.com/rivermark/sketchmon/internal/customer"
	"github.com/rivermark/sketchmon/internal/stats/standing"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/querypb"
)

// The edge reports a burst of two customers, of which the restored map has only the first.
func TestBurstUnderALostMapFiresOnceThatIsRepeated(t *testing.T) {
	const acmeRow, boltRow = "192.0.2.0/24,acme\n", "198.51.100.0/24,bolt\n"
	f := newDetectorFleet(t, 0, 0, 0)
	readMap := func(rows string) *customer.Map {
		customers, err := customer.ReadCSV(strings.NewReader(rows), nil)
		testkit.RequireNoError(t, err)
		return customers
	}
	setMap := func(rows string, version uint64) {
		f.customers = readMap(rows)
		schema := f.roster.NewestSchema()
		schema.Customers = catalog.CustomerMap{Digest: f.customers.Digest(), CustomerCount: f.customers.NameCount()}
		testkit.RequireNoError(t, f.roster.Apply(catalog.Change{Version: version, FirstEpoch: 1, Schema: &schema}))
	}
	expectKeys := func(expected ...string) {
		t.Helper()
		testkit.RequireNoError(t, f.manager.FireRises(t.Context(), f.now.Add(time.Second)))
		var actual []string
		for _, fired := range f.readState().Alerts {
			if actual = append(actual, fired.Key); fired.Estimate > 11*fleetThreshold {
				t.Errorf("the alert is %+v, expected that its count is added once", fired)
			}
		}
		if slices.Sort(actual); !slices.Equal(actual, expected) {
			t.Fatalf("the alerts have the keys %q, expected %q", actual, expected)
		}
	}
	setMap(acmeRow, 1)
	f.configure(alert.Config{Rules: []alert.Rule{{
		Name: "Customer", Dimension: traffic.Customer, Window: alert.Duration(time.Second), Unit: alert.PacketsPerSecond, Thresholds: alert.Thresholds{Above: fleetThreshold},
	}}})
	f.replaceLeader()
	report := &querypb.StandingReport{Version: f.manager.StandingQueries().GetVersion(), EdgeId: 1, RiseId: 1, CustomerMapDigests: []uint64{readMap(acmeRow + boltRow).Digest()}}
	for id := range uint64(2) {
		report.Counts = append(report.Counts, &querypb.StandingCount{
			Key: standing.EncodeKey(traffic.Customer, traffic.Tuple{{Low: id + 1}}), Count: 10 * fleetThreshold, Dispersion: 1, Slot: int64(standing.SlotAt(f.now.UnixNano())),
		})
	}
	f.manager.AddReports([]*querypb.StandingReport{report}, f.now)
	expectKeys("acme")
	f.sendTraffic(2*time.Minute, 0)
	expectKeys("acme")
	setMap(acmeRow+boltRow, 2)
	f.sendTraffic(2*traffic.EpochDuration, 0)
	expectKeys("acme", "bolt")
}
