package history_test

import (
	"bytes"
	"flag"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/rivermark/sketchmon/internal/coordinator/storage/history"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

var billedCustomerCount = flag.Int("billed-customers", 12_000, "customers in BenchmarkMonth/all-percentiles, of which each takes 130 kB of disk")

func readProcessTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	testkit.RequireNoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkMonth queries one coordinator of 4,000 edges over HTTP, for 30 days. Each case writes up to 3 GB to a temporary directory.
func BenchmarkMonth(b *testing.B) {
	epochs := history.Range{First: firstSeededEpoch, Last: firstSeededEpoch + 30*traffic.EpochsPerDay - 1}
	for _, test := range []struct {
		name, target string
		seed         history.MonthSeed
	}{
		{"link-percentile", "/percentile?dimension=edge%2Binterface&key=edge-77%2Beth1", history.MonthSeed{}},
		{"region-percentile", "/percentile?region=region-7", history.MonthSeed{}},
		{"label-percentile", "/percentile?dimension=label.continent&key=continent-2", history.MonthSeed{}},
		{"customer-by-continent", "/top?dimension=label.continent&customer=customer-77", history.MonthSeed{IsByRegion: true, CustomerCount: 8000}},
		{"all-percentiles", "/export/percentiles?percentile=95", history.MonthSeed{CustomerCount: *billedCustomerCount}},
	} {
		b.Run(test.name, func(b *testing.B) {
			url, stop := startSeededCoordinator(b, epochs, max(test.seed.CustomerCount, 1), func(db *pebble.DB, edges []traffic.Edge, digest uint64) {
				history.SeedMonth(b, db, edges, epochs, digest, test.seed)
			})
			defer stop()
			url += test.target + "&measure=bytes&start=" + epochs.First.Start().UTC().Format(time.RFC3339)
			start := readProcessTime(b)
			for b.Loop() {
				if body, err := fetchBody(b, url); err != nil || bytes.Contains(body, []byte(`"partial":true`)) || !bytes.Contains(body, []byte(`"lower":`)) {
					b.Fatalf("error %v, body %.600s, expected a complete answer", err, body)
				}
			}
			b.ReportMetric((readProcessTime(b)-start).Seconds()/float64(b.N), "cpu-s/op")
		})
	}
}
