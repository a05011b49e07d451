package alerts

import (
	"flag"
	"fmt"
	"net/netip"
	"runtime"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/coordinator/alert"
	"github.com/rivermark/sketchmon/internal/testcluster"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

var (
	customerCount = flag.Int("customers", 300, "customers of TestBaselinesOfManyCustomers")
	historyLength = flag.Duration("history", 12*time.Minute, "simulated time of TestBaselinesOfManyCustomers before it measures")
)

// measureCPU returns the CPU time of the process in call, which has one processor.
func measureCPU(call func()) time.Duration {
	readTime := func() time.Duration {
		var usage syscall.Rusage
		_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // Its arguments are valid.
		return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
	}
	runtime.GC()
	start := readTime()
	call()
	return (readTime() - start).Round(time.Millisecond)
}

// TestBaselinesOfManyCustomers logs the figures of docs/internals/baselines.md. A dry run begins without cached baselines.
func TestBaselinesOfManyCustomers(t *testing.T) {
	runParallel(t, func(t *testing.T) {
		f := startFleet(t, testcluster.Options{Retention: 16 * time.Minute}, "fra-1", "fra-2", "fra-3")
		var csv strings.Builder
		flows := map[string][]testcluster.Flow{}
		const largestRate = 3e6
		for index := range *customerCount {
			address, packetCount := netip.AddrFrom4([4]byte{10, byte(index >> 16), byte(index >> 8), byte(index)}), uint64(10*largestRate/(index+1))
			fmt.Fprintf(&csv, "%s/32,c%d\n", address, index)
			host := fmt.Sprint("fra-", index%3+1)
			flows[host] = append(flows[host], testcluster.Flow{Source: netip.MustParseAddr("192.0.2.1"), Destination: address, DstPort: 80, Packets: packetCount, Bytes: packetCount})
		}
		f.setCustomers(csv.String())
		f.mutex.Lock()
		f.furtherFlows = flows
		f.mutex.Unlock()
		time.Sleep(time.Until(time.Now().Truncate(10 * time.Minute).Add(*historyLength + 5*time.Second)))
		start := time.Now().Add(-time.Minute).Truncate(time.Minute).Format(time.RFC3339)
		for _, candidateCount := range []int{1, *customerCount / 300, *customerCount / 31} {
			for _, factor := range []float64{0, 0, 5} {
				rule := newBaselineRule("Unusual")
				rule.Above, rule.BaselineFactor = largestRate/(float64(candidateCount)+0.5), factor
				if factor == 0 { // This has the same ranking.
					rule.Except = []string{"c0"}
				}
				var run alert.DryRun
				cost := measureCPU(func() {
					var err error
					run, err = f.Admin().DryRunAlerts(t.Context(), alert.Config{Rules: []alert.Rule{rule}}, start, "")
					testkit.RequireNoError(t, err)
				})
				if t.Logf("a dry run of a minute with %d candidates and baseline_factor %g takes %s", candidateCount, factor, cost); factor > 0 && len(run.Breaches)+len(run.Errors) > 0 {
					t.Errorf("steady customers have given %+v", run)
				}
			}
		}
		measureSteps := func() time.Duration {
			time.Sleep(time.Until(traffic.EpochAt(time.Now()).End()) + 4*time.Second)
			return measureCPU(func() { time.Sleep(5 * time.Second) }) / 5
		}
		idleCost, rule := measureSteps(), newBaselineRule("Unusual")
		rule.Above = largestRate / float64(*customerCount/31)
		f.setRules(rule)
		t.Logf("a second between two epochs takes %s with the last rule, and %s without", measureSteps(), idleCost)
		last := &flows["fra-3"][len(flows["fra-3"])-1]
		f.mutex.Lock()
		last.Packets = 10 * largestRate
		f.mutex.Unlock()
		time.Sleep(20 * time.Second)
		f.expectFirings(fmt.Sprint("Unusual c", *customerCount/3*3-1))
		f.expectLateErrors()
	})
}
