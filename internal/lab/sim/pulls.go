package sim

import (
	"context"
	"fmt"
	"math/rand/v2"
	"runtime"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/rivermark/sketchmon/internal/edge/meter"
	"github.com/rivermark/sketchmon/internal/edge/responder"
	"github.com/rivermark/sketchmon/internal/edge/samples"
	"github.com/rivermark/sketchmon/internal/stats/aggregate"
	"github.com/rivermark/sketchmon/internal/stats/pull"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/stats/summary"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// epochRecord is what a pull needs to repeat one edge's sampling of one epoch.
type epochRecord struct {
	digest     uint64
	directions [traffic.DirectionCount]samplingState
}

type samplingState struct{ probability, queuedSamples float64 }

// puller answers pulls through the code of edges and coordinators. It keeps no samples: the
// workload is deterministic, so it samples the requested epochs again. It is safe for concurrent use.
type puller struct {
	simulation *Simulation
	// requestBytes and replyBytes are the payload of the pulls that no epoch's report has yet.
	requestBytes, replyBytes atomic.Uint64

	// recordMutex protects records, which has each edge's record of the epochs that a pull reaches.
	recordMutex sync.Mutex
	records     map[traffic.Epoch][]epochRecord

	// roundMutex is held during a round, and protects the fields below. They describe the last
	// round, which serves all the steps of a series.
	roundMutex sync.Mutex
	query      string
	scope      aggregate.Scope
	round      *pull.Round
}

func (p *puller) addRecords(epoch traffic.Epoch, records []epochRecord) {
	p.recordMutex.Lock()
	defer p.recordMutex.Unlock()
	p.records[epoch] = records
	delete(p.records, epoch-traffic.Epoch(pull.MaxEpochCount))
}

func (p *puller) findRecords(epoch traffic.Epoch) []epochRecord {
	p.recordMutex.Lock()
	defer p.recordMutex.Unlock()
	return p.records[epoch]
}

// pullShard is the query.Shard of the requests that have a Pull.
type pullShard struct {
	*puller
	roster *aggregate.Roster
}

func (s pullShard) Roster() *aggregate.Roster { return s.roster }

func (s pullShard) Query(ctx context.Context, request *query.ShardRequest) (*query.ShardReply, error) {
	if request.Pull == nil {
		return nil, fmt.Errorf("%w: a simulation records no history of the totals of regions and edges; count one epoch, or add a field", query.ErrNotFound)
	}
	round, err := s.findRound(ctx, request.Pull, request.Scope)
	if err != nil {
		return nil, err
	}
	return query.AnswerFromRound(ctx, round, s.roster, request)
}

func (p *puller) findRound(ctx context.Context, q *pull.Query, scope aggregate.Scope) (*pull.Round, error) {
	p.roundMutex.Lock()
	defer p.roundMutex.Unlock()
	encoded := string(q.Encode())
	if encoded == p.query && scope == p.scope {
		return p.round, nil
	}
	s := p.simulation
	epochs := make([]pull.Epoch, q.EpochCount)
	records := make([][]epochRecord, q.EpochCount)
	for index := range epochs {
		epoch := q.First + traffic.Epoch(index)
		summaries, err := s.archive.findSummaries(epoch)
		if err != nil {
			return nil, err
		}
		records[index] = p.findRecords(epoch)
		epochs[index] = pull.Epoch{Roster: s.archive.roster, CustomerMapDigest: s.schema.CustomerMapDigest, Commitments: map[traffic.EdgeID]pull.Commitment{}}
		epochs[index].Schema = s.schema
		epochs[index].LoadSummaries = func(edges []traffic.EdgeID) (selected []*summary.Summary, _ error) {
			for _, edge := range edges {
				selected = append(selected, summaries[edge-1])
			}
			return selected, nil
		}
		for edgeIndex, record := range records[index] {
			epochs[index].Commitments[summaries[edgeIndex].Edge] = pull.NewCommitment(summaries[edgeIndex], q.Direction, record.digest)
		}
	}
	round := pull.NewRound(q, scope, epochs)
	if err := p.answerCalls(ctx, q, round.Calls, records); err != nil {
		return nil, err
	}
	if err := round.Merge(); err != nil {
		return nil, err
	}
	requestBytes, replyBytes := pull.CountBytes(round.Calls)
	p.requestBytes.Add(uint64(requestBytes))
	p.replyBytes.Add(uint64(replyBytes))
	p.query = encoded
	p.scope = scope
	p.round = round
	return round, nil
}

// answerCalls fills one sample memory for each worker with the requested epochs of one edge after another.
func (p *puller) answerCalls(ctx context.Context, q *pull.Query, calls []pull.Call, records [][]epochRecord) error {
	var nextIndex atomic.Int64
	group, ctx := errgroup.WithContext(ctx)
	for range min(runtime.GOMAXPROCS(0), len(calls)) {
		group.Go(func() error {
			memory, err := samples.NewMemory(p.simulation.config.Samples, len(p.simulation.workloads), 0)
			if err != nil {
				return err
			}
			var recorder meter.Recorder
			for index := int(nextIndex.Add(1)) - 1; index < len(calls) && ctx.Err() == nil; index = int(nextIndex.Add(1)) - 1 {
				call := &calls[index]
				random := rand.New(rand.NewPCG(p.simulation.config.Seed^pull.ComputeDigest(call.Request.Query), uint64(call.Edge)))
				memory.Clear(random.Uint64())
				p.refillMemory(memory, &recorder, int(call.Edge)-1, q, records)
				call.Request.Id = 1
				call.Reply, _ = responder.Count(memory, call.Edge, q, call.Request, random)
			}
			return ctx.Err()
		})
	}
	return group.Wait()
}

// refillMemory samples the epochs of q again, with no sketch.
func (p *puller) refillMemory(memory *samples.Memory, recorder *meter.Recorder, edgeIndex int, q *pull.Query, records [][]epochRecord) {
	s := p.simulation
	for index, epochRecords := range records {
		if epochRecords == nil {
			continue
		}
		record := epochRecords[edgeIndex]
		state := record.directions[q.Direction]
		settings := meter.Settings{Epoch: q.First + traffic.Epoch(index), Probability: state.probability, Customers: s.customers, Samples: memory}
		settings.Schema.Kind = s.schema.Kind
		edge := simulatedEdge{direction: q.Direction, queuedSamples: state.queuedSamples}
		memory.Commit(s.measureEdge(recorder, &edge, edgeIndex, settings), record.digest)
		memory.Trim(settings.Epoch)
	}
}

func (s *Simulation) findTimeline() query.Timeline {
	_, last := s.archive.getEpochRange()
	return query.Timeline{Last: last}
}

// pullRange answers a request for an epoch or a range from the edges' samples.
func (s *Simulation) pullRange(ctx context.Context, request query.Request) (*query.Answer, error) {
	timeline := s.findTimeline()
	start, end := request.Start, request.End
	if start.IsZero() {
		epoch := timeline.Last
		if request.Epoch != nil {
			epoch = *request.Epoch
		}
		start, end = epoch.Start(), epoch.End()
	}
	last, epochCount, err := timeline.ResolvePull(start, end)
	if err != nil {
		return nil, err
	}
	answer, err := s.pullEpochs(ctx, last, epochCount, request)
	if err == nil {
		timeline.MarkUncovered(answer, start, end)
	}
	return answer, err
}

// pullEpochs is an api.RangeQuerier.
func (s *Simulation) pullEpochs(ctx context.Context, last traffic.Epoch, epochCount int, request query.Request) (*query.Answer, error) {
	// The samples also stand in for history, which a request with IsPushedOnly reads.
	request.ShouldPull, request.IsPushedOnly = true, false
	engine := query.Engine{
		FindRegionLabels: s.findRegionLabels,
		Epoch:            last,
		EpochCount:       epochCount,
		Schema:           s.schema,
		Contract:         s.config.Contract,
		Customers:        s.customers,
		CanPull:          true,
		Databases:        s.config.Databases,
		Shards:           []query.Shard{pullShard{s.puller, s.archive.roster.Repeat(epochCount)}},
	}
	return engine.Query(ctx, request)
}
