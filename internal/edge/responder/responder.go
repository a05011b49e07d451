// Package responder answers the pulls of coordinators from an edge's sample memory.
package responder

import (
	"context"
	"math/rand/v2"
	"runtime"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"
	"google.golang.org/protobuf/proto"

	"github.com/rivermark/sketchmon/internal/edge/samples"
	"github.com/rivermark/sketchmon/internal/stats/draw"
	"github.com/rivermark/sketchmon/internal/stats/pull"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/querypb"
)

// The limits of one edge, over all coordinators.
const (
	// These allow 15 pulls a second of a hot edge's epoch. Those take 5% of a core for one customer, and at most a core without a filter.
	readBytesPerSecond, readByteBurst   = 200 << 20, 768 << 20
	replyBytesPerSecond, replyByteBurst = 256 << 10, 2 << 20
	// Draws are for the evidence of alerts. They have a queue and limits of their own, so that no other pull excludes them.
	drawBytesPerSecond, drawByteBurst = 256 << 10, 4 << 20
	maxQueuedCount                    = 32
)

// processorSlots limits the pulls that the edges of one process count at once, so that
// processors remain for packets and summaries.
var processorSlots = make(chan struct{}, max(1, runtime.GOMAXPROCS(0)*3/4))

// Metrics may be shared by the edges of one process.
type Metrics struct {
	replies    *prometheus.CounterVec
	replyBytes prometheus.Counter
	seconds    prometheus.Counter
	// UsedBytes is for the caller of samples.Memory.Trim to update.
	UsedBytes prometheus.Gauge
}

// NewMetrics registers the metrics with registerer, which may be nil.
func NewMetrics(registerer prometheus.Registerer) *Metrics {
	factory := promauto.With(registerer)
	return &Metrics{
		replies: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "sketchmon_edge_pulls_total", Help: "Pulls that were answered, by outcome: counted, or the reason for an omitted epoch.",
		}, []string{"outcome"}),
		replyBytes: factory.NewCounter(prometheus.CounterOpts{Name: "sketchmon_edge_pull_bytes_total", Help: "Payload bytes of the replies to pulls."}),
		seconds:    factory.NewCounter(prometheus.CounterOpts{Name: "sketchmon_edge_pull_seconds_total", Help: "Time spent counting samples for pulls."}),
		UsedBytes:  factory.NewGauge(prometheus.GaugeOpts{Name: "sketchmon_edge_sample_memory_bytes", Help: "Bytes of the samples of ended epochs."}),
	}
}

// Responder answers one edge's pulls, one at a time and within its limits.
type Responder struct {
	edge atomic.Uint32
	// memories is indexed by traffic.Direction. An element is nil if that direction is not counted.
	memories [traffic.DirectionCount]*samples.Memory
	metrics  *Metrics
	// ReadWindow is the source of the periods that are windows. It may be nil, and must be set before Run.
	ReadWindow   draw.Source
	pulls, draws queue
	// random belongs to Run.
	random *rand.Rand
}

// queue holds the requests of one kind, and their limits.
type queue struct {
	requests                  chan queuedPull
	readLimiter, replyLimiter *rate.Limiter
}

func newQueue(replyLimiter *rate.Limiter) queue {
	return queue{make(chan queuedPull, maxQueuedCount), rate.NewLimiter(readBytesPerSecond, readByteBurst), replyLimiter}
}

func (r *Responder) selectQueue(request *querypb.PullRequest) queue {
	if len(request.GetDrawQuery()) > 0 {
		return r.draws
	}
	return r.pulls
}

type queuedPull struct {
	request  *querypb.PullRequest
	deadline time.Time
	respond  func(*querypb.PullReply)
}

// New returns a responder that answers nothing until Run. It takes ownership of random.
func New(edge traffic.EdgeID, memories [traffic.DirectionCount]*samples.Memory, random *rand.Rand, metrics *Metrics) *Responder {
	r := &Responder{
		memories: memories,
		metrics:  metrics,
		random:   random,
		pulls:    newQueue(rate.NewLimiter(replyBytesPerSecond, replyByteBurst)),
		draws:    newQueue(rate.NewLimiter(drawBytesPerSecond, drawByteBurst)),
	}
	r.SetEdge(edge)
	return r
}

// SetEdge replaces the ID in later replies. It may be called during Run.
func (r *Responder) SetEdge(edge traffic.EdgeID) { r.edge.Store(uint32(edge)) }

// Submit has respond called once, unless Run ends first. It never blocks, and is safe for concurrent use.
func (r *Responder) Submit(request *querypb.PullRequest, respond func(*querypb.PullReply)) {
	queued := queuedPull{request, time.Now().Add(time.Duration(request.GetTimeoutMs()) * time.Millisecond), respond}
	select {
	case r.selectQueue(request).requests <- queued:
	default:
		r.sendReply(queued, pull.BuildRefusal(pull.ReasonLimited))
	}
}

// Run answers pulls until ctx ends.
func (r *Responder) Run(ctx context.Context) {
	for {
		var queued queuedPull
		select {
		case <-ctx.Done():
			return
		case queued = <-r.pulls.requests:
		case queued = <-r.draws.requests:
		}
		processorSlots <- struct{}{}
		reply := r.answer(queued, time.Now())
		<-processorSlots
		r.sendReply(queued, reply)
	}
}

// PrepareAnswer decodes request. The result computes the reply without any limit, and the bytes of samples that it read.
func (r *Responder) PrepareAnswer(request *querypb.PullRequest) (func() (*querypb.PullReply, int), error) {
	if len(request.GetDrawQuery()) > 0 {
		query, err := draw.DecodeQuery(request.GetDrawQuery())
		return func() (*querypb.PullReply, int) { return r.drawSamples(query) }, err
	}
	query, err := pull.DecodeQuery(request.GetQuery())
	return func() (*querypb.PullReply, int) {
		if r.memories[query.Direction] == nil {
			return pull.BuildRefusal(pull.ReasonNotRetained), 0
		}
		return Count(r.memories[query.Direction], traffic.EdgeID(r.edge.Load()), query, request, r.random)
	}, err
}

// answer decides on a refusal before it reads a sample, so that no refusal depends on the counts.
// A pull may overdraw the limits, and later ones are refused until that is repaid.
func (r *Responder) answer(queued queuedPull, now time.Time) *querypb.PullReply {
	computeReply, err := r.PrepareAnswer(queued.request)
	limits := r.selectQueue(queued.request)
	switch {
	case err != nil:
		return pull.BuildRefusal(pull.ReasonUnsupported)
	case now.After(queued.deadline):
		return pull.BuildRefusal(pull.ReasonTimeout)
	case limits.readLimiter.TokensAt(now) <= 0 || limits.replyLimiter.TokensAt(now) <= 0:
		return pull.BuildRefusal(pull.ReasonLimited)
	}
	timer := prometheus.NewTimer(prometheus.ObserverFunc(r.metrics.seconds.Add))
	defer timer.ObserveDuration()
	reply, readBytes := computeReply()
	limits.readLimiter.ReserveN(now, min(readBytes, readByteBurst))
	limits.replyLimiter.ReserveN(now, proto.Size(reply))
	return reply
}

func (r *Responder) sendReply(queued queuedPull, reply *querypb.PullReply) {
	reply.Id = queued.request.GetId()
	outcome := reply.GetReason()
	if outcome == "" {
		outcome = "counted"
	}
	r.metrics.replies.WithLabelValues(outcome).Inc()
	r.metrics.replyBytes.Add(float64(proto.Size(reply)))
	queued.respond(reply)
}
