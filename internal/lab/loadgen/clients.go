package loadgen

import (
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/rivermark/sketchmon/internal/api/client"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// Percentiles summarizes durations, by nearest rank. Those of failed attempts are included.
type Percentiles struct {
	Count        int     `json:"count"`
	FailureCount int     `json:"failure_count"`
	P50Seconds   float64 `json:"p50_seconds"`
	P99Seconds   float64 `json:"p99_seconds"`
	MaxSeconds   float64 `json:"max_seconds"`
}

// latencies collects durations from concurrent callers.
type latencies struct {
	mutex        sync.Mutex
	seconds      []float64
	failureCount int
}

func (l *latencies) add(seconds float64, hasSucceeded bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.seconds = append(l.seconds, seconds)
	if !hasSucceeded {
		l.failureCount++
	}
}

func (l *latencies) summarize() Percentiles {
	if len(l.seconds) == 0 {
		return Percentiles{}
	}
	slices.Sort(l.seconds)
	return Percentiles{
		Count: len(l.seconds), FailureCount: l.failureCount, P50Seconds: findByRank(l.seconds, 0.5),
		P99Seconds: findByRank(l.seconds, 0.99), MaxSeconds: findByRank(l.seconds, 1),
	}
}

// runClients queries the newest epoch from start to end, and returns the latencies of count and top.
func (o *observer) runClients(ctx context.Context, start, end time.Time) (map[string]Percentiles, error) {
	if o.ClientCount == 0 {
		return nil, nil
	}
	requests, err := o.buildRequests()
	if err != nil {
		return nil, err
	}
	var countLatencies, topLatencies latencies
	group, ctx := errgroup.WithContext(ctx)
	for index := range o.ClientCount {
		group.Go(func() error {
			// Each client has its own connection, and they prefer the coordinators in turn.
			config := o.Client
			preferred := index % len(o.Client.URLs)
			config.URLs = slices.Concat(config.URLs[preferred:], config.URLs[:preferred])
			apiClient, err := client.New(config)
			if err != nil {
				return err
			}
			defer apiClient.Close()
			random := rand.New(rand.NewPCG(o.Seed, uint64(index)))
			for due := start.Add(o.ClientInterval * time.Duration(index) / time.Duration(o.ClientCount)); due.Before(end); {
				if err := sleepUntil(ctx, due); err != nil {
					return err
				}
				request := requests[random.IntN(len(requests))]
				collected := &countLatencies
				if len(request.Keys) == 0 {
					collected = &topLatencies
				}
				_, err := apiClient.Query(ctx, request)
				// Latency counts from the due time, so a stall is charged to every query that it delays.
				collected.add(time.Since(due).Seconds(), err == nil)
				if due = due.Add(o.ClientInterval); o.ClientInterval == 0 {
					due = time.Now()
				}
			}
			return nil
		})
	}
	err = group.Wait()
	return map[string]Percentiles{"count": countLatencies.summarize(), "top": topLatencies.summarize()}, err
}

// buildRequests returns as many top-100 requests as count requests for 10 keys of random packets.
// Half are for the fleet, and half for a random region.
func (o *observer) buildRequests() (requests []query.Request, err error) {
	const pairCount, keyCount = 600, 10
	customers, err := o.workload.BuildCustomerMap()
	random := rand.New(rand.NewPCG(o.Seed, math.MaxUint64))
	for index := range pairCount {
		edgeIndex := random.IntN(len(o.workload.Edges))
		top := query.Request{Dimension: traffic.SrcPrefix + traffic.Dimension(index%3)}
		if index%2 == 1 {
			top.Region = o.workload.Edges[edgeIndex].Region
		}
		count := top
		packets := o.workload.Packets(edgeIndex, o.StartEpoch)
		for range keyCount {
			var sample traffic.Sample
			if packets.Count() > 0 {
				sample = packets.At(random.Uint64N(packets.Count()))
			}
			count.Keys = append(count.Keys, query.FormatKey(count.Dimension, sample.Key(count.Dimension), customers))
		}
		requests = append(requests, top, count)
	}
	return requests, err
}
