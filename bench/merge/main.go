// Merge measures a leader's work on one epoch's summaries, without the network and the store:
// validation, the merge while summaries trickle in and clients poll, and the tables of history.
package main

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"runtime"
	"runtime/pprof"
	"slices"
	"syscall"
	"time"

	"github.com/rivermark/sketchmon/internal/lab/dataset"
	"github.com/rivermark/sketchmon/internal/lab/workload"
	"github.com/rivermark/sketchmon/internal/stats/aggregate"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/stats/summary"
	"github.com/rivermark/sketchmon/internal/traffic"
)

const warmEpochCount = 2

var (
	scenario       = flag.String("scenario", "steady", "scenario of the summaries")
	edgeCount      = flag.Int("edges", 4000, "number of edges")
	regionCount    = flag.Int("regions", 0, "number of regions, or 0 for the scenario's")
	customerCount  = flag.Int("customers", 0, "number of customers, or 0 for the scenario's")
	epochCount     = flag.Int("epochs", 5, "measured epochs")
	commitInterval = flag.Duration("commits", 20*time.Millisecond, "time between commits, each of which is merged and then polled")
	directory      = flag.String("directory", os.TempDir(), "where the simulated summaries are kept between runs")
	recordsHistory = flag.Bool("history", false, "measure the writer of history instead: its time, its allocations and the size of a period")
	isLate         = flag.Bool("late", false, "with -history, record epochs that have left the cache, and so have no running sums")
	profilePath    = flag.String("profile", "", "output file for a CPU profile")
)

func check(err error) {
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

type benchmark struct {
	*dataset.Dataset
	roster *aggregate.Roster
	// live has the two newest epochs, as in a coordinator.
	live    [2]*aggregate.Aggregate
	buffer  aggregate.Buffer
	names   []string
	samples map[string][]float64
}

func main() {
	flag.Parse()
	distinctEpochCount := 2
	if *recordsHistory {
		distinctEpochCount = minuteEpochCount
	}
	spec := workload.Spec{Scenario: *scenario, EdgeCount: *edgeCount, RegionCount: *regionCount, CustomerCount: *customerCount, Seed: 1, HasEgress: true}
	d, err := dataset.Load(*directory, spec, distinctEpochCount)
	check(err)
	b := &benchmark{Dataset: d, roster: aggregate.NewRoster(d.Edges), samples: map[string][]float64{}}
	baseBytes := readLiveBytes()
	if *profilePath != "" {
		file, err := os.Create(*profilePath)
		check(cmp.Or(err, pprof.StartCPUProfile(file)))
		defer pprof.StopCPUProfile()
	}
	if *recordsHistory {
		b.runHistory()
		b.printSamples()
		return
	}
	for index := range warmEpochCount + *epochCount {
		b.runEpoch(index)
	}
	liveBytes := readLiveBytes() - baseBytes
	for index := range warmEpochCount + *epochCount {
		b.runColdMerge(index)
	}
	b.printSamples()
	fmt.Printf("%-26s %7.1f\n", "live MB", liveBytes/1e6)
}

func (b *benchmark) printSamples() {
	fmt.Printf("%s, %d edges: median (least to most)\n", *scenario, *edgeCount)
	for _, name := range b.names {
		values := slices.Sorted(slices.Values(b.samples[name][warmEpochCount:]))
		fmt.Printf("%-26s %7.1f (%.1f to %.1f)\n", name, values[len(values)/2], values[0], values[len(values)-1])
	}
}

func readLiveBytes() float64 {
	runtime.GC()
	runtime.GC() // The second empties the pools.
	return float64(readMemory().HeapAlloc)
}

func readMemory() (stats runtime.MemStats) {
	runtime.ReadMemStats(&stats)
	return stats
}

func readCPUTime() time.Duration {
	var usage syscall.Rusage
	check(syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func (b *benchmark) addSample(name string, value float64) {
	if b.samples[name] == nil {
		b.names = append(b.names, name)
	}
	b.samples[name] = append(b.samples[name], value)
}

func (b *benchmark) measureStep(name string, step func()) {
	allocatedBytes, start := readMemory().TotalAlloc, readCPUTime()
	step()
	b.addSample(name+": CPU ms", (readCPUTime()-start).Seconds()*1e3)
	b.addSample(name+": allocated MB", float64(readMemory().TotalAlloc-allocatedBytes)/1e6)
}

// drawCommits returns the summaries of each commit. As on a worldwide network, half arrive
// by 0.3 s and 99% by 0.75 s. The rest, until 1.1 s, are among the largest tenth.
func drawCommits(encoded [][]byte, random *rand.Rand) [][][]byte {
	bySize := slices.SortedFunc(slices.Values(encoded), func(a, b []byte) int { return len(b) - len(a) })
	commits := make([][][]byte, int(1.1/commitInterval.Seconds())+1)
	for rank, data := range bySize {
		seconds := 0.03 + 0.27*random.Float64()
		if rank < len(bySize)/10 && rank%10 == 5 {
			seconds = 0.75 + 0.35*random.Float64()
		} else if random.IntN(2) == 0 {
			seconds = 0.3 + 0.45*random.Float64()*random.Float64()
		}
		index := int(seconds / commitInterval.Seconds())
		commits[index] = append(commits[index], data)
	}
	return slices.DeleteFunc(commits, func(commit [][]byte) bool { return len(commit) == 0 })
}

func (b *benchmark) newAggregate(encoded [][]byte) *aggregate.Aggregate {
	header, err := summary.ParseHeader(encoded[0])
	check(err)
	return aggregate.New(aggregate.Config{Epoch: header.Epoch, Schema: b.Schema, Roster: b.roster})
}

func addSummaries(merged *aggregate.Aggregate, encoded [][]byte) {
	reports := make([]aggregate.Report, len(encoded))
	for index, data := range encoded {
		parsed, err := summary.Parse(slices.Clone(data))
		check(err)
		reports[index] = aggregate.Report{Edge: parsed.Edge, Summary: parsed}
	}
	check(merged.Update(reports...))
}

// queryTop reads the top source prefixes of the fleet.
func (b *benchmark) queryTop(merged *aggregate.Aggregate) {
	request := &query.ShardRequest{Sketch: b.Schema.Kind, Dimension: traffic.SrcPrefix, Measure: traffic.Packets, Limit: query.DefaultLimit}
	_, err := query.LocalShard{Source: query.MergedEpoch{Aggregate: merged, Request: request, MinRevision: merged.Revision()}}.Query(context.Background(), request)
	check(err)
}

func (b *benchmark) runEpoch(index int) {
	encoded := b.Epochs[index%len(b.Epochs)]
	b.measureStep("validation", func() {
		for _, data := range encoded {
			_, err := summary.Decode(data)
			check(err)
		}
	})
	commits := drawCommits(encoded, rand.New(rand.NewPCG(1, uint64(index))))
	merged := b.newAggregate(encoded)
	var latency time.Duration
	b.measureStep("trickle", func() {
		if earlier := b.live[index%len(b.live)]; earlier != nil {
			merged.ReuseMemory(earlier)
		}
		b.live[index%len(b.live)] = merged
		for _, commit := range commits {
			start := time.Now()
			addSummaries(merged, commit)
			check(merged.UpdateRunningSums())
			b.queryTop(merged)
			latency = time.Since(start)
		}
	})
	b.addSample("last commit to top: ms", latency.Seconds()*1e3)
	b.measureStep("history", func() {
		for _, direction := range merged.Directions().List() {
			for _, region := range append([]string{""}, b.roster.Regions()...) {
				for _, dimension := range b.Schema.Dimensions {
					check(merged.ScanTable(direction, aggregate.Scope{Region: region}, dimension, &b.buffer, func(*aggregate.View, [][]summary.Entry) {}))
				}
			}
		}
	})
}

func (b *benchmark) runColdMerge(index int) {
	encoded := b.Epochs[index%len(b.Epochs)]
	start := time.Now()
	merged := b.newAggregate(encoded)
	addSummaries(merged, encoded)
	b.queryTop(merged)
	b.addSample("cold top: ms", time.Since(start).Seconds()*1e3)
}
