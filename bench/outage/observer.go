package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/rivermark/sketchmon/internal/api/client"
	"github.com/rivermark/sketchmon/internal/coordinator/storage/history"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/stats/summary"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/internal/wait"
)

const (
	pollInterval = 50 * time.Millisecond
	// freshnessTimeout is reported for an answer that is still partial that long after its epoch's end.
	freshnessTimeout = 9 * time.Second
	// connectionTime after the fleet's start is left out of the freshness, since the edges still connect.
	connectionTime = 10 * time.Second
	// newRangeEpochCount is the length of the range that ends with each live epoch.
	newRangeEpochCount = 6
)

// observer queries the shard, and compares the total of every complete answer with that of the summaries.
type observer struct {
	client *client.Client
	edges  *fleet
	// packetCounts has the packets of each epoch modulo distinctEpochCount, by region. That of "" is the fleet's.
	packetCounts         map[string]*[distinctEpochCount]uint64
	start, backfillStart time.Time

	// measureFreshness writes these.
	epochDelays, rangeDelays []time.Duration
	// measureBackfill writes these. The lead and the lag are from the median edge.
	maxLead, maxLag traffic.Epoch
	maxDiskBytes    int64
	deliveredCount  int
	deliveryTime    time.Duration
}

func newObserver(admin *client.Client, edges *fleet) (*observer, error) {
	o := &observer{client: admin, edges: edges, packetCounts: map[string]*[distinctEpochCount]uint64{}, start: time.Now()}
	o.backfillStart = o.start.Add(*backfillDelay)
	for variant, encoded := range edges.summaries.Epochs {
		for index, edge := range edges.summaries.Edges {
			header, err := summary.ParseHeader(encoded[index])
			if err != nil {
				return nil, err
			}
			for _, region := range []string{"", edge.Region} {
				if o.packetCounts[region] == nil {
					o.packetCounts[region] = new([distinctEpochCount]uint64)
				}
				o.packetCounts[region][variant] += header.PacketCount
			}
		}
	}
	return o, nil
}

func newRangeRequest(epochs history.Range) query.Request {
	return query.Request{Start: epochs.First.Start(), End: epochs.Last.End(), Dimension: traffic.DstPort}
}

// checkAnswer reports whether request has a complete answer. It fails only if that has a wrong total.
func (o *observer) checkAnswer(ctx context.Context, request query.Request) (isComplete bool, _ error) {
	request.Limit, request.OmitMissing = 1, true
	answer, _ := o.client.Query(ctx, request)
	// A refusal is no answer. A range ends with the default epoch at the latest.
	if answer == nil || answer.Partial || answer.End.Before(request.End) {
		return false, nil
	}
	var expected uint64
	for epoch := traffic.EpochAt(answer.Start); epoch <= answer.Epoch; epoch++ {
		expected += o.packetCounts[request.Region][epoch%distinctEpochCount]
	}
	if answer.Total != float64(expected) {
		return false, fmt.Errorf("%s in region %q from %s to %s has the total %.0f, expected %d",
			request.Dimension, request.Region, answer.Start, answer.End, answer.Total, expected)
	}
	return true, nil
}

// waitForAnswer polls until request has a complete answer, which it reports, or ctx ends.
func (o *observer) waitForAnswer(ctx context.Context, request query.Request, interval time.Duration) (isComplete bool, err error) {
	for {
		if isComplete, err = o.checkAnswer(ctx, request); isComplete || err != nil || !wait.Sleep(ctx, interval) {
			return isComplete, err
		}
	}
}

// waitForHistory checks each minute of the backlog in turn. It returns the epochs that are complete when ctx ends.
func (o *observer) waitForHistory(ctx context.Context) (epochCount int, _ error) {
	backlog := o.edges.backlog
	for first := backlog.First; first <= backlog.Last; first = history.FindMinute(first).Last + 1 {
		minute := history.Range{First: first, Last: min(history.FindMinute(first).Last, backlog.Last)}
		if isComplete, err := o.waitForAnswer(ctx, newRangeRequest(minute), 10*pollInterval); !isComplete {
			return epochCount, err
		}
		epochCount += minute.EpochCount()
	}
	return epochCount, nil
}

// measureFreshness times the answers for each live epoch and for the range that ends with it, until ctx ends.
func (o *observer) measureFreshness(ctx context.Context) error {
	first := traffic.EpochAt(o.start.Add(connectionTime))
	for epoch := first; wait.Sleep(ctx, time.Until(epoch.End())); epoch++ {
		// A range that starts before the retention is widened to whole minutes, which can be in the outage.
		epochs := history.NewRange(epoch, min(newRangeEpochCount, int(epoch-first+1), int(*retention/traffic.EpochDuration)))
		var group errgroup.Group
		for delays, request := range map[*[]time.Duration]query.Request{
			&o.epochDelays: {Epoch: &epoch, Dimension: traffic.DstPort},
			&o.rangeDelays: newRangeRequest(epochs),
		} {
			group.Go(func() error {
				pollContext, cancel := context.WithDeadline(ctx, epoch.End().Add(freshnessTimeout))
				defer cancel()
				_, err := o.waitForAnswer(pollContext, request, pollInterval)
				if ctx.Err() == nil {
					*delays = append(*delays, time.Since(epoch.End()))
				}
				return err
			})
		}
		if err := group.Wait(); err != nil {
			return err
		}
	}
	return nil
}

// measureBackfill samples the spools and the disk until ctx ends.
func (o *observer) measureBackfill(ctx context.Context, coordinators *shard) {
	wait.Sleep(ctx, time.Until(o.backfillStart)+time.Second)
	for wait.Sleep(ctx, 10*pollInterval) {
		o.maxDiskBytes = max(o.maxDiskBytes, coordinators.measureDisk())
		positions := o.edges.listPositions()
		median := positions[len(positions)/2]
		o.maxLead, o.maxLag = max(o.maxLead, positions[len(positions)-1]-median), max(o.maxLag, median-positions[0])
		if o.deliveredCount < o.edges.backlog.EpochCount() {
			o.deliveredCount, o.deliveryTime = int(positions[0]-o.edges.backlog.First), time.Since(o.backfillStart)
		}
	}
}

// checkRanges checks the whole backlog in every region and dimension, each five minutes of customers, and random ranges.
func (o *observer) checkRanges(ctx context.Context) (rangeCount int, _ error) {
	const randomRangeCount, reportEpochCount = 100, 30
	backlog := o.edges.backlog
	var requests []query.Request
	for region := range o.packetCounts {
		for _, dimension := range o.edges.summaries.Schema.Dimensions {
			request := newRangeRequest(backlog)
			request.Region, request.Dimension = region, dimension
			requests = append(requests, request)
		}
	}
	for last := backlog.Last - backlog.Last%reportEpochCount - 1; last-reportEpochCount >= backlog.First; last -= reportEpochCount {
		request := newRangeRequest(history.NewRange(last, reportEpochCount))
		request.Dimension = traffic.Customer
		requests = append(requests, request)
	}
	random := rand.New(rand.NewPCG(*seed, 0))
	for range randomRangeCount {
		first := backlog.First + traffic.Epoch(random.IntN(backlog.EpochCount()))
		request := newRangeRequest(history.Range{First: first, Last: first + traffic.Epoch(random.Int64N(int64(backlog.Last-first+1)))})
		request.Region = o.edges.summaries.Edges[random.IntN(len(o.edges.spools))].Region
		requests = append(requests, request)
	}
	for _, request := range requests {
		// A range that is widened to a whole minute can include live epochs that are still being recorded.
		pollContext, cancel := context.WithTimeout(ctx, time.Minute)
		isComplete, err := o.waitForAnswer(pollContext, request, pollInterval)
		if cancel(); !isComplete {
			return 0, errors.Join(err, fmt.Errorf("%+v has no complete answer", request))
		}
	}
	return len(requests), nil
}

func (o *observer) printFigures() {
	for index, delays := range [][]time.Duration{o.epochDelays, o.rangeDelays} {
		if slices.Sort(delays); len(delays) > 0 {
			fmt.Printf("freshness of %d %s: median %.2f s, maximum %.2f s\n", len(delays), []string{"live epochs", "new ranges"}[index],
				delays[len(delays)/2].Seconds(), delays[len(delays)-1].Seconds())
		}
	}
	fmt.Printf("largest lead and lag of an edge: %d and %d epochs\n", o.maxLead, o.maxLag)
	fmt.Printf("largest disk of a coordinator: %.1f GB\n", float64(o.maxDiskBytes)/1e9)
	fmt.Printf("delivery: %d epochs in %.0f s, %.1f times real time\n",
		o.deliveredCount, o.deliveryTime.Seconds(), computeSpeed(o.deliveredCount, o.deliveryTime))
}
