//go:build linux

package faults

import (
	"context"
	"math"
	"math/rand/v2"
	"strconv"
	"sync"
	"time"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/traffic"
)

const (
	// randomClientCount clients of each coordinator send a random request every requestInterval.
	randomClientCount = 2
	requestInterval   = 200 * time.Millisecond
	// One more polls the epoch that ended last every pollInterval, until its answer is complete.
	pollInterval = 50 * time.Millisecond
	// One more asks for a series every seriesInterval.
	seriesInterval = time.Second
	// Two more ask for egress and for a pull every newRequestInterval.
	newRequestInterval = 400 * time.Millisecond
)

// sendRequest records the request and its result.
func (c *harness) sendRequest(m *member, request query.Request) exchange {
	sent := exchange{coordinator: m.Name, start: time.Now(), request: request}
	sent.answer, sent.err = m.client.Query(c.t.Context(), request)
	sent.end = time.Now()
	c.record.addExchange(sent)
	return sent
}

// sendSeriesRequest records the series of request's first key, and its result.
func (c *harness) sendSeriesRequest(m *member, request query.Request, step time.Duration) exchange {
	sent := exchange{coordinator: m.Name, start: time.Now(), request: request, step: step}
	parameters := api.EncodeRequest(request)
	parameters.Set("step", map[time.Duration]string{traffic.EpochDuration: "10s", time.Minute: "1m"}[step])
	series, err := m.client.Series(c.t.Context(), parameters)
	if sent.end, sent.err = time.Now(), err; err == nil {
		sent.series = &series
	}
	c.record.addExchange(sent)
	return sent
}

// startClients queries every coordinator, whatever its state, until the result is called.
func (c *harness) startClients() (stop func()) {
	ctx, cancel := context.WithCancel(c.t.Context())
	var clients sync.WaitGroup
	repeat := func(interval time.Duration, action func(lastEpoch traffic.Epoch)) {
		clients.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(interval) {
				if lastEpoch := traffic.EpochAt(time.Now()) - 1; lastEpoch >= c.firstEpoch {
					action(lastEpoch)
				}
			}
		})
	}
	if c.changesContract {
		random := rand.New(rand.NewPCG(c.seed, math.MaxUint64))
		repeat(contractInterval, func(traffic.Epoch) { c.writeContract(ctx, c.members[random.IntN(len(c.members))]) })
		for _, m := range c.members {
			repeat(requestInterval, func(traffic.Epoch) { c.readContract(ctx, m) })
		}
	}
	for memberIndex, m := range c.members {
		var completeEpoch traffic.Epoch
		repeat(pollInterval, func(lastEpoch traffic.Epoch) {
			if lastEpoch > completeEpoch {
				if sent := c.sendRequest(m, newProbeRequest(lastEpoch)); sent.err == nil && !sent.answer.Partial {
					completeEpoch = lastEpoch
				}
			}
		})
		for index := range randomClientCount {
			random := rand.New(rand.NewPCG(c.seed, uint64(memberIndex*randomClientCount+index)))
			repeat(requestInterval, func(lastEpoch traffic.Epoch) { c.sendRequest(m, c.drawRequest(random, lastEpoch)) })
		}
		random := rand.New(rand.NewPCG(^c.seed, uint64(memberIndex)))
		repeat(seriesInterval, func(lastEpoch traffic.Epoch) { c.sendRandomSeries(m, random, newProbeRequest(0), lastEpoch) })
		if !c.hasPullsAndEgress {
			continue
		}
		egressRandom := rand.New(rand.NewPCG(c.seed+1<<32, uint64(memberIndex)))
		repeat(newRequestInterval, func(lastEpoch traffic.Epoch) {
			if request := c.drawRequest(egressRandom, lastEpoch); egressRandom.IntN(5) != 0 {
				request.Direction = traffic.Egress
				c.sendRequest(m, request)
				return
			}
			request := newProbeRequest(0)
			request.Direction = traffic.Egress
			c.sendRandomSeries(m, egressRandom, request, lastEpoch)
		})
		pullRandom := rand.New(rand.NewPCG(c.seed+2<<32, uint64(memberIndex)))
		repeat(newRequestInterval, func(lastEpoch traffic.Epoch) { c.sendRandomPull(m, pullRandom, lastEpoch) })
		rowRandom := rand.New(rand.NewPCG(c.seed+3<<32, uint64(memberIndex)))
		repeat(newRequestInterval, func(traffic.Epoch) { c.sendRandomRowRead(m, rowRandom) })
	}
	return func() {
		cancel()
		clients.Wait()
	}
}

func (c *harness) sendRandomSeries(m *member, random *rand.Rand, request query.Request, lastEpoch traffic.Epoch) {
	request.Epoch, request.Start, request.End = nil, max(c.firstEpoch, lastEpoch-traffic.Epoch(random.IntN(8))).Start(), lastEpoch.End()
	if random.IntN(2) == 0 {
		request.Region = c.workload.Edges[random.IntN(c.edgeCount)].Region
	}
	c.sendSeriesRequest(m, request, []time.Duration{traffic.EpochDuration, time.Minute}[random.IntN(2)])
}

func newProbeRequest(epoch traffic.Epoch) query.Request {
	return query.Request{Epoch: &epoch, Dimension: traffic.DstPort, Keys: []string{strconv.Itoa(probePort)}}
}

func (c *harness) drawRequest(random *rand.Rand, lastEpoch traffic.Epoch) query.Request {
	drawEpoch := func(maxAge traffic.Epoch) traffic.Epoch {
		return lastEpoch - traffic.Epoch(random.Int64N(int64(min(maxAge, lastEpoch-c.firstEpoch)+1)))
	}
	request := newProbeRequest(drawEpoch(2))
	if random.IntN(2) == 0 {
		dimensions := traffic.DefaultDimensions()
		request.Dimension, request.Keys, request.Limit = dimensions[random.IntN(len(dimensions))], nil, 20
	}
	if random.IntN(4) == 0 {
		request.Measure = traffic.Bytes
	}
	edge := c.workload.Edges[random.IntN(len(c.workload.Edges))]
	if random.IntN(4) == 0 {
		request.Region = edge.Region
	}
	switch kind := random.IntN(20); {
	case kind < 6:
		request.Epoch = nil
	case kind < 9:
		request.Epoch, request.Start, request.End = nil, drawEpoch(12).Start(), lastEpoch.End()
	case kind < 11:
		request.Region, request.Edge = "", edge.Name
	case kind < 12:
		*request.Epoch = drawEpoch(lastEpoch)
	}
	return request
}
