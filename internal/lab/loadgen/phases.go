package loadgen

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/rivermark/sketchmon/internal/coordinator/phase"
)

// SealPhase precedes the phases of package phase. Only a replay file has its times.
const SealPhase = "seal"

// PhaseNames lists the phases in the order of an epoch.
var PhaseNames = []string{SealPhase, phase.Send, phase.Validate, phase.Commit, phase.Merge, phase.Answer, phase.History}

// operationSeries has, by the name of an operation, the start of its histogram's series up to the label le.
var operationSeries = map[string]string{
	"log_sync":     `sketchmon_replica_log_write_seconds_bucket{`,
	"entry_commit": `sketchmon_ingest_commit_seconds_bucket{queue="live",`,
	"entry_apply":  `sketchmon_replica_apply_seconds_bucket{`,
	"merge_round":  `sketchmon_coordinator_merge_seconds_bucket{`,
	"read_barrier": `sketchmon_replica_read_barrier_seconds_bucket{`,
}

// Quantiles summarizes a histogram. A quantile is interpolated within its bucket, and LastSeconds is the end of the last bucket.
type Quantiles struct {
	Count       int     `json:"count"`
	P50Seconds  float64 `json:"p50_seconds"`
	P90Seconds  float64 `json:"p90_seconds"`
	P99Seconds  float64 `json:"p99_seconds"`
	LastSeconds float64 `json:"last_seconds"`
}

// Timing is where the time of one epoch went.
type Timing struct {
	// Phases has the times from the epoch's end, and Operations the durations of single ones.
	Phases     map[string]Quantiles `json:"phases"`
	Operations map[string]Quantiles `json:"operations"`
	// Leaders has the phases of each coordinator that has merged summaries, by its URL.
	Leaders map[string]LeaderTiming `json:"leaders"`
}

// LeaderTiming shows whether a shard was late for its machine, its load or its network.
type LeaderTiming struct {
	Machine    string               `json:"machine"`
	WireBytes  float64              `json:"wire_bytes"`
	CPUSeconds float64              `json:"cpu_seconds"`
	Phases     map[string]Quantiles `json:"phases"`
}

// histogram has the number of values up to each bound.
type histogram map[float64]float64

// addDifference adds the increase of the series that start with prefix.
func (h histogram) addDifference(prefix string, earlier, later metricValues) {
	for name, count := range later {
		if label, isFound := strings.CutPrefix(name, prefix+`le="`); isFound {
			if bound, err := strconv.ParseFloat(strings.TrimSuffix(label, `"}`), 64); err == nil {
				h[bound] += count - earlier[name]
			}
		}
	}
}

// summarize takes a value above the last finite bound to be that bound.
func (h histogram) summarize() Quantiles {
	total, bounds := h[math.Inf(1)], slices.Sorted(maps.Keys(h))
	findQuantile := func(share float64) (lower float64) {
		for _, bound := range bounds {
			if h[bound] >= share*total && total > 0 && !math.IsInf(bound, 1) {
				return lower + (bound-lower)*(share*total-h[lower])/(h[bound]-h[lower])
			} else if total > 0 && !math.IsInf(bound, 1) {
				lower = bound
			}
		}
		return lower
	}
	return Quantiles{
		Count: int(total), P50Seconds: findQuantile(0.5), P90Seconds: findQuantile(0.9), P99Seconds: findQuantile(0.99),
		LastSeconds: findQuantile(1),
	}
}

// measureTiming returns the timing between two scrapes, an epoch apart. It omits the coordinators that addMetrics does.
func measureTiming(before, after map[target]metricValues) *Timing {
	var scraped []target
	for candidate, later := range after {
		if isSameRun(before[candidate], later) {
			scraped = append(scraped, candidate)
		}
	}
	summarize := func(series map[string]string, targets ...target) map[string]Quantiles {
		results := map[string]Quantiles{}
		for name, prefix := range series {
			sum := histogram{}
			for _, t := range targets {
				sum.addDifference(prefix, before[t], after[t])
			}
			if quantiles := sum.summarize(); quantiles.Count > 0 {
				results[name] = quantiles
			}
		}
		return results
	}
	phaseSeries := map[string]string{}
	for _, name := range PhaseNames {
		phaseSeries[name] = phase.MetricName + `_bucket{phase="` + name + `",`
	}
	timing := &Timing{summarize(phaseSeries, scraped...), summarize(operationSeries, scraped...), map[string]LeaderTiming{}}
	for _, t := range scraped {
		if phases := summarize(phaseSeries, t); phases[phase.Merge].Count > 0 {
			increase := func(name string) float64 { return after[t][name] - before[t][name] }
			timing.Leaders[t.url] = LeaderTiming{t.machine, increase(receivedBytesMetric), increase(cpuSecondsMetric), phases}
		}
	}
	return timing
}

// combineEpochs returns, for each name, the medians of the epochs' quantiles.
func combineEpochs(epochs []EpochStatistics, read func(*Timing) map[string]Quantiles) map[string]Quantiles {
	byName := map[string][]Quantiles{}
	for _, statistics := range epochs {
		for name, quantiles := range read(statistics.Timing) {
			byName[name] = append(byName[name], quantiles)
		}
	}
	medians := map[string]Quantiles{}
	for name, all := range byName {
		findMedian := func(field func(Quantiles) float64) float64 {
			slices.SortFunc(all, func(a, b Quantiles) int { return cmp.Compare(field(a), field(b)) })
			return field(all[len(all)/2])
		}
		medians[name] = Quantiles{
			Count:      int(findMedian(func(q Quantiles) float64 { return float64(q.Count) })),
			P50Seconds: findMedian(func(q Quantiles) float64 { return q.P50Seconds }), P90Seconds: findMedian(func(q Quantiles) float64 { return q.P90Seconds }),
			P99Seconds: findMedian(func(q Quantiles) float64 { return q.P99Seconds }), LastSeconds: findMedian(func(q Quantiles) float64 { return q.LastSeconds }),
		}
	}
	return medians
}

// summarizeExactly sorts seconds, which is not empty.
func summarizeExactly(seconds []float64) Quantiles {
	slices.Sort(seconds)
	return Quantiles{
		Count: len(seconds), P50Seconds: findByRank(seconds, 0.5), P90Seconds: findByRank(seconds, 0.9),
		P99Seconds: findByRank(seconds, 0.99), LastSeconds: findByRank(seconds, 1),
	}
}

func findByRank(sorted []float64, share float64) float64 {
	return sorted[int(math.Ceil(share*float64(len(sorted))))-1]
}
