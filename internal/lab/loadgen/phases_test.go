package loadgen

import (
	"testing"

	"github.com/google/pprof/profile"

	"github.com/rivermark/sketchmon/internal/coordinator/phase"
)

func TestTimingSumsTheIncreasesOfAllLeaders(t *testing.T) {
	scrape := func(startTime float64, counts ...float64) metricValues {
		values := metricValues{startTimeMetric: startTime}
		for index, bound := range []string{"1", "2", "4", "8", "+Inf"} {
			values[phase.MetricName+`_bucket{phase="merge",le="`+bound+`"}`] = counts[index]
		}
		return values
	}
	earlier := scrape(1, 5, 5, 5, 5, 5)
	timing := measureTiming(
		map[target]metricValues{{"a", "fast"}: earlier, {"b", "slow"}: earlier, {"c", "follower"}: earlier, {"c", "restarted"}: earlier},
		map[target]metricValues{
			{"a", "fast"}: scrape(1, 25, 85, 85, 85, 85), {"b", "slow"}: scrape(1, 5, 5, 25, 25, 25),
			{"c", "follower"}: earlier, {"c", "restarted"}: scrape(2, 0, 0, 0, 9, 9),
		})
	if actual, expected := timing.Phases[phase.Merge], (Quantiles{100, 1.5, 3, 3.9, 4}); actual != expected {
		t.Errorf("the merge has %+v, expected %+v", actual, expected)
	}
	if len(timing.Phases) != 1 || len(timing.Leaders) != 2 || timing.Leaders["slow"].Phases[phase.Merge].P50Seconds != 3 {
		t.Errorf("the timing is %+v, expected one phase, two leaders, and a median of 3 s on the slow one", timing)
	}
}

func TestSamplesAreClassifiedFromTheLeaf(t *testing.T) {
	actual := MachineTime{Waiting: 10}
	for index, stack := range [][]string{
		{"syscall.write", "net.(*conn).Write", "crypto/tls.(*Conn).Write"},
		{"syscall.write", "os.(*File).Write", "net/http.(*conn).serve"},
		{"runtime.mallocgc", "net/http.(*conn).serve"},
	} {
		var sample profile.Sample
		for _, name := range stack {
			sample.Location = append(sample.Location, &profile.Location{Line: []profile.Line{{Function: &profile.Function{Name: name}}}})
		}
		actual.addSample(&sample, float64(index+1))
	}
	if expected := (MachineTime{Network: 1, Disk: 2, Computing: 3, Waiting: 4}); actual != expected {
		t.Errorf("the time is %+v, expected %+v", actual, expected)
	}
}
