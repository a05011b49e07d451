package main

import (
	"context"
	"encoding/json"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/internal/wait"
)

// result is the outcome of one read.
type result struct {
	// latency counts from the time at which the read was due.
	latency time.Duration
	body    []byte
	err     error
}

// results is safe for concurrent use.
type results struct {
	mutex                   sync.Mutex
	latencies               []time.Duration
	byteCount, failureCount int
	// failures counts the errors by their first characters.
	failures map[string]int
}

func (r *results) add(added result) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.latencies = append(r.latencies, added.latency)
	r.byteCount += len(added.body)
	if added.err != nil {
		if r.failureCount++; r.failures == nil {
			r.failures = map[string]int{}
		}
		r.failures[fmt.Sprintf("%.32s", added.err)]++
	}
}

func (r *results) print(name string) {
	count := len(r.latencies)
	if count == 0 {
		return
	}
	slices.Sort(r.latencies)
	findSeconds := func(share float64) float64 { return r.latencies[int(math.Ceil(share*float64(count)))-1].Seconds() }
	fmt.Printf("%s count=%d failures=%d p50_seconds=%.3f p99_seconds=%.3f mean_bytes=%d %v\n",
		name, count, r.failureCount, findSeconds(0.5), findSeconds(0.99), r.byteCount/count, r.failures)
}

func (f *fleet) send(ctx context.Context, index int, path string, due time.Time) result {
	var header []string
	if *clientFile != "" { // A local cluster permits anonymous reads.
		header = []string{"Authorization", "Bearer " + f.token}
	}
	body, err := f.call(ctx, index, path, nil, header...)
	return result{time.Since(due), body, err}
}

// startClients has each of count clients call read in every period from start until end, at its own offset.
func startClients(ctx context.Context, group *sync.WaitGroup, count int, period time.Duration, start, end time.Time, read func(index int, random *rand.Rand, due time.Time)) {
	for index := range count {
		group.Go(func() {
			random := rand.New(rand.NewPCG(*seed+uint64(start.Unix()), uint64(index)))
			for due := start.Add(time.Duration(random.Float64() * float64(period))); time.Now().Before(end) && due.Before(end) && wait.Sleep(ctx, time.Until(due)); {
				read(index, random, due)
				if due = due.Add(period); period == 0 {
					due = time.Now()
				}
			}
		})
	}
}

// startDashboards sends fleet-wide queries: half for a top 100, and half for a count.
func (f *fleet) startDashboards(ctx context.Context, group *sync.WaitGroup, start, end time.Time, collected *results) {
	startClients(ctx, group, *dashboardCount, *interval, start, end, func(index int, random *rand.Rand, due time.Time) {
		path := "/top?dimension=" + []string{"src_prefix", "customer", "dst_port"}[random.IntN(3)]
		if random.IntN(2) == 0 {
			path = fmt.Sprintf("/count?dimension=dst_port&key=443&key=%d", 1+random.IntN(60_000))
		}
		if *dashboardPath != "" {
			path = fmt.Sprintf(*dashboardPath, random.IntN(1000))
		}
		collected.add(f.send(ctx, index, path+"&"+*extraParameters, due))
	})
}

// startUsers sends pulls of the newest epoch. Half are for one of the 200 largest customers, and half for a range of ports.
// One that lacks an edge has failed.
func (f *fleet) startUsers(ctx context.Context, group *sync.WaitGroup, start, end time.Time, collected *results) {
	startClients(ctx, group, *userCount, traffic.EpochDuration, start, end, func(index int, random *rand.Rand, due time.Time) {
		dimension := []string{"protocol%2Bsrc_port", "dst_addr", "tcp_flags", "src_prefix"}[random.IntN(4)]
		filter := fmt.Sprintf("dst_port=%d-%d", 1+random.IntN(53), 443+random.IntN(1000))
		if customers := f.Workload.Customers; index%2 == 0 {
			filter = "customer=" + customers[random.IntN(min(len(customers), 200))]
		}
		sent := f.send(ctx, index, fmt.Sprintf("/top?pull=true&limit=20&dimension=%s&%s", dimension, filter), due)
		var answer query.Answer
		if sent.err == nil {
			sent.err = json.Unmarshal(sent.body, &answer)
		}
		if missing := answer.Coverage.Missing; sent.err == nil && answer.Coverage.CoveredCount < *edgeCount {
			sent.err = fmt.Errorf("partial: %s", missing[0].Reason)
		}
		collected.add(sent)
	})
}
