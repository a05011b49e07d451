package history

import (
	"errors"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/stats/aggregate"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/stats/sketch"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// firstHour is the first epoch of the first whole hour of a fixture.
const firstHour = firstEpoch + 2

func newCustomerFixture(t *testing.T) *fixture {
	f := newFixture(t)
	f.findSchema = func(traffic.Epoch) sketch.Schema {
		return sketch.Schema{Kind: traffic.SketchKeyed, Dimensions: []traffic.Dimension{traffic.Customer}}
	}
	return f
}

func (f *fixture) deleteLevel(l level) {
	testkit.RequireNoError(f, f.db.DeleteRange([]byte{KeyPrefix, byte(l)}, []byte{KeyPrefix, byte(l) + 1}, nil))
}

func TestStoreWithoutReportsGainsThemFromItsMinutes(t *testing.T) {
	f := newCustomerFixture(t)
	f.withheld = []traffic.Epoch{firstHour + 40}
	f.egressEpochs = []traffic.Epoch{firstHour + 31, firstHour + 59}
	f.advance(200)
	f.deleteLevel(reportLevel)
	f.writer = &Writer{Propose: f.applyCommand, Random: f.writer.Random}
	f.updateHistory()
	f.deleteLevel(minuteLevel)

	epochs := Range{firstHour + 30, firstHour + 59}
	request := query.Request{Dimension: traffic.Customer, Keys: []string{"none"}}
	// Each summary has 6 packets.
	if answer := f.requireAnswer(epochs, request); answer.Results[0].Estimate != 59*6 || answer.Total != 59*6 || answer.Coverage.CoveredEdgeEpochCount != 59 {
		t.Errorf("ingress is %+v, expected 59 summaries", answer)
	}
	request.Direction = traffic.Egress
	if answer := f.requireAnswer(epochs, request); answer.Results[0].Estimate != 2*6 || answer.Coverage.CoveredEdgeEpochCount != 2 {
		t.Errorf("egress is %+v, expected 2 summaries", answer)
	}
	request.Region = "east"
	if _, err := f.queryRange(epochs, request); !errors.Is(err, ErrExpired) {
		t.Errorf("the query of a region returned %v, expected %v", err, ErrExpired)
	}
}

func TestReportsExpireAfterTheirOwnRetention(t *testing.T) {
	const retention = 40 * 24 * time.Hour
	f := newCustomerFixture(t)
	f.progress.ReportRetention = retention
	f.advance(500)
	for _, test := range []struct{ horizon, expected traffic.Epoch }{
		{firstHour + 39*traffic.EpochsPerDay, firstHour - 30},
		{firstHour + 40*traffic.EpochsPerDay + 360, firstHour + 360},
	} {
		u := f.startUpdate()
		testkit.RequireNoError(t, u.deleteExpired(test.horizon))
		if actual, err := FindFirstReport(f.db); actual != test.expected || err != nil {
			t.Errorf("at horizon %d, FindFirstReport() = %d, %v, expected %d", test.horizon, actual, err, test.expected)
		}

		// Only a deleted period shows the retention of the other shards.
		if actual, err := BoundFirstReport(f.db, test.horizon); (actual == test.expected) != (test.expected > firstEpoch) || actual > test.expected || err != nil {
			t.Errorf("at horizon %d, BoundFirstReport() = %d, %v, with the first period at %d", test.horizon, actual, err, test.expected)
		}

		// A longer retention does not bring deleted periods back.
		extent, err := NewExtent(Range{firstEpoch, test.horizon}, 0).IncludeReports(f.db, MaxReportRetention)
		testkit.RequireNoError(t, err)
		actual, _ := extent.Resolve(firstEpoch.Start(), (firstHour + 400).Start())
		if expected := (Range{max(firstEpoch, test.expected), firstHour + 419}); actual != expected {
			t.Errorf("at horizon %d, Resolve() = %v, expected %v", test.horizon, actual, expected)
		}
		if limited, _ := extent.ExcludeBefore(firstHour+361).Resolve(firstEpoch.Start(), (firstHour + 400).Start()); limited.First != firstHour+390 {
			t.Errorf("at horizon %d, Resolve() = %v after ExcludeBefore, expected the next whole period", test.horizon, limited)
		}
		answer := f.requireAnswer(actual, query.Request{Dimension: traffic.Customer})
		if expected := float64(12 * actual.EpochCount()); answer.Results[0].Estimate != expected || answer.Partial {
			t.Errorf("at horizon %d, the answer is %+v, expected %g packets", test.horizon, answer, expected)
		}
	}
}

func TestShardWithoutAWholeReportLimitsNoReports(t *testing.T) {
	f := newCustomerFixture(t)
	f.progress.First, f.progress.Last = firstHour, firstHour-1
	for range 40 {
		counted := Range{firstHour - 40*traffic.EpochsPerDay, f.progress.Last}
		extent, err := NewExtent(counted, 0).IncludeReports(f.db, DefaultReportRetention)
		if err != nil || extent.Range != counted {
			t.Fatalf("after %d epochs the extent is %v with the error %v, expected %v", f.progress.Last+1-firstHour, extent.Range, err, counted)
		}
		f.advance(1)
	}
}

func TestRegionKeepsEveryCustomer(t *testing.T) {
	f := newCustomerFixture(t)
	f.portCount, f.customersPerPort = 9000, 1
	f.countPackets = func(port int) int { return 1 + port%3 }
	f.advance(8)
	f.portCount = 1
	f.advance(354)
	id := traffic.TableID{Region: "east", Dimension: traffic.Customer}
	countCustomers := func(epochs Range) (customerCount int, isRounded bool) {
		reader := newTestShard(f.db, testRoster, epochs).Reader
		snapshot, err := reader.OpenSnapshot(t.Context(), Request{Range: epochs, Dimension: id.Dimension, Keys: []traffic.KeyRange{allKeys}})
		testkit.RequireNoError(t, err)
		defer snapshot.Close()
		view, err := snapshot.ViewDirection(id.Direction, aggregate.Scope{Region: id.Region}, id.Dimension)
		testkit.RequireNoError(t, err)
		return view.Entries.Count(), snapshot.IsRounded()
	}
	minute := period{level: minuteLevel, first: firstHour}
	for _, p := range []period{minute, {level: hourLevel, first: firstHour}} {
		if actual, isRounded := countCustomers(Range{p.first, p.end() - 1}); actual != 9000 || isRounded {
			t.Errorf("period %+v has %d of 9000 customers, and IsRounded() = %t", p, actual, isRounded)
		}
	}

	// Release b365764 rounded these tables.
	whole, err := readTable(f.db, minute, id, selectAllKeys())
	testkit.RequireNoError(t, err)
	u := f.startUpdate()
	testkit.RequireNoError(t, errors.Join(u.replaceTable(minute, id, u.round(&table{}, whole, limitTo(levels[minuteLevel].regionLimit), f.writer.Random)), u.commit()))
	if actual, isRounded := countCustomers(Range{minute.first, minute.end() - 1}); !isRounded {
		t.Errorf("a table with %d of 9000 customers is not reported as rounded", actual)
	}
}

// The control shard has no usage, and its coordinators answer most queries.
func TestShardWithoutEdgesLimitsNoArchive(t *testing.T) {
	usage, counted := (&update{}).newUsage(), Range{firstHour - 40*traffic.EpochsPerDay, firstHour}
	if extent := NewExtent(counted, time.Hour, nil, usage).IncludeArchive(); extent.Range != counted {
		t.Errorf("the extent is %v, expected %v", extent.Range, counted)
	}
}
