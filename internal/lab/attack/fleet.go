package attack

import (
	"cmp"
	"fmt"
	"math/rand/v2"

	"github.com/rivermark/sketchmon/internal/edge/meter"
	"github.com/rivermark/sketchmon/internal/edge/responder"
	"github.com/rivermark/sketchmon/internal/edge/samples"
	"github.com/rivermark/sketchmon/internal/stats/draw"
	"github.com/rivermark/sketchmon/internal/stats/pull"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// CustomerID is the default customer of the samples of a Fleet.
const CustomerID = 1

// Fleet is the sample memories of some edges, which answer draws with the edges' own code. It is not safe for concurrent use.
type Fleet struct {
	// Edges have their index as their ID.
	Edges []traffic.Edge
	// Refuse, unless nil, returns why an edge does not answer a draw, or "". With pull.ReasonUnsupported, it answers pulls.
	Refuse func(traffic.EdgeID) traffic.Reason
	// StartEpochs has the first epoch that an edge records, if it has restarted.
	StartEpochs map[traffic.EdgeID]traffic.Epoch
	// ReadRows is as in draw.Collector.
	ReadRows draw.RowReader

	memories []*samples.Memory
	random   *rand.Rand
}

// Load is Rate packets a second, in equal parts on the first EdgeCount edges.
type Load struct {
	Generate  Generator
	Rate      float64
	EdgeCount int
	// Customer, unless 0, replaces CustomerID.
	Customer uint32
}

// NewFleet returns edges without samples.
func NewFleet(edgeCount int, seed uint64) (*Fleet, error) {
	f := &Fleet{random: rand.New(rand.NewPCG(seed, 0))}
	for index := range edgeCount {
		memory, err := samples.NewMemory(samples.Config{Bytes: max(samples.DefaultBytes/int64(edgeCount), 16*samples.MinBytes)}, 1, seed)
		if err != nil {
			return nil, err
		}
		f.memories = append(f.memories, memory)
		f.Edges = append(f.Edges, traffic.Edge{ID: traffic.EdgeID(index), Name: fmt.Sprintf("edge-%d", index)})
	}
	return f, nil
}

// RecordEpoch samples each packet of loads with probability, which must be small.
func (f *Fleet) RecordEpoch(epoch traffic.Epoch, probability float64, loads ...Load) {
	var recorder meter.Recorder
	for index, memory := range f.memories {
		if epoch < f.StartEpochs[traffic.EdgeID(index)] {
			continue
		}
		recorder.Reset(meter.Settings{Epoch: epoch, Probability: probability, Schema: (&pull.Query{Dimension: traffic.Customer}).Schema(), Samples: memory}, f.random.Uint64())
		recorder.IsByteCountEstimated = true
		for _, load := range loads {
			if index >= load.EdgeCount {
				continue
			}
			packetCount := load.Rate * traffic.EpochDuration.Seconds() / float64(load.EdgeCount)
			recorder.PacketCount += uint64(packetCount)
			for position := f.random.ExpFloat64(); position < packetCount*probability; position += f.random.ExpFloat64() {
				sample := load.Generate(f.random).ParseSample()
				sample.Customer = cmp.Or(load.Customer, CustomerID)
				recorder.Add(sample)
			}
		}
		memory.Commit(recorder.Measure(), 1)
	}
}

// Draw answers query as one shard does.
func (f *Fleet) Draw(query draw.Query) draw.Reply {
	readLoads := func(draw.Period) map[traffic.EdgeID]pull.Commitment { return nil }
	return draw.Collector{Edges: f.Edges, Send: f.answerCalls, ReadLoads: readLoads, ReadRows: f.ReadRows, Random: f.random}.Collect(query)
}

func (f *Fleet) answerCalls(calls []pull.Call) {
	for index := range calls {
		call := &calls[index]
		if f.Refuse != nil && len(call.Request.DrawQuery) > 0 && f.Refuse(call.Edge) != "" {
			call.Reply = pull.BuildRefusal(f.Refuse(call.Edge))
			continue
		}
		memories := [traffic.DirectionCount]*samples.Memory{f.memories[call.Edge]}
		call.Reply = pull.BuildRefusal(pull.ReasonMismatch)
		if computeReply, err := responder.New(call.Edge, memories, f.random, nil).PrepareAnswer(call.Request); err == nil {
			call.Reply, _ = computeReply()
		}
	}
}
