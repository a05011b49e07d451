// Package rowsender draws an edge's sample rows from its sample memory, spools them, and sends
// them behind its summaries. docs/internals/sample-rows.md describes them.
package rowsender

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"path/filepath"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/rivermark/sketchmon/internal/edge/samples"
	"github.com/rivermark/sketchmon/internal/stats/samplerow"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/internal/wait"
	"github.com/rivermark/sketchmon/proto/rowpb"
)

// Link is the part of uplink.Uplink that a Sender uses. Its calls fail without a leader.
type Link interface {
	SubmitRows(context.Context, *rowpb.SubmitRequest) (*rowpb.SubmitResponse, error)
	FetchRowTable(context.Context, *rowpb.TableRequest) (*rowpb.Table, error)
	// MayLackRows reports whether a restore may have lost what the shard of receipt has answered.
	MayLackRows(*rowpb.Receipt) bool
}

// Config holds a Sender's dependencies.
type Config struct {
	// DataDirectory is the edge's. SpoolBytes limits the rows in it.
	DataDirectory string
	SpoolBytes    int64
	// Memories is indexed by direction. An element is nil if that direction is not counted.
	Memories [traffic.DirectionCount]*samples.Memory
	// ListUnsentEpochs returns the epochs whose summaries a shard has yet to get.
	ListUnsentEpochs func() []traffic.Epoch
	// Now reads the edge's wall clock.
	Now    func() time.Time
	Logger *slog.Logger
}

// Sender is safe for concurrent use. Start, Stop and Deliver are for one goroutine.
type Sender struct {
	config Config
	link   Link
	spool  *spool
	// phase is the edge's time of sending in each epoch, and of drawing unless that is done. The fleet's are spread.
	phase time.Duration
	// drawn is signaled after each round of drawing.
	drawn chan struct{}
	// planned is signaled by AddPlans.
	planned chan struct{}
	cancel  context.CancelFunc
	workers sync.WaitGroup
	// The next four fields belong to the goroutine that draws. plannedRowCounts has the rows of the last epoch whose plan had this edge's load.
	plannedRowCounts [traffic.DirectionCount]int
	tables           [traffic.DirectionCount]samplerow.Table
	planStoreTimes   [traffic.DirectionCount]time.Time
	random           *rand.Rand
	// The next two fields belong to the goroutine that sends. isDeferred is set if the last response has deferred a minute.
	isDeferred bool
	// callBytes is the size from which a call takes no further minute.
	callBytes int
	// markMutex is held from the removal of verifiedEpochs until they are spooled.
	markMutex wait.Mutex
	// failureLog limits the records of a failed disk.
	failureLog rate.Sometimes

	// mutex protects the fields below, and is never held during I/O.
	mutex sync.Mutex
	// plans has the newest ones, and the last with each direction, in the order of their arrival.
	plans []*rowpb.Plans
	// undrawn is in the order of sealing. An epoch stays in it until its rows are spooled.
	undrawn []SealedEpoch
	// verifiedEpochs are yet to be spooled.
	verifiedEpochs []traffic.Epoch
}

// New returns a sender that only takes plans and epochs until Start.
func New(config Config) *Sender {
	return &Sender{
		config:     config,
		spool:      &spool{directory: filepath.Join(config.DataDirectory, "rows"), maxBytes: config.SpoolBytes, minutes: map[traffic.Epoch]*spooledMinute{}},
		phase:      samplerow.MinDrawPhase + rand.N(samplerow.MaxDrawPhase-samplerow.MinDrawPhase),
		callBytes:  initialCallBytes,
		drawn:      make(chan struct{}, 1),
		planned:    make(chan struct{}, 1),
		random:     rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())),
		failureLog: rate.Sometimes{Interval: 10 * time.Minute},
	}
}

// Start loads the spool, and then draws and sends until Stop, all in the background.
func (s *Sender) Start(link Link) {
	var ctx context.Context
	ctx, s.cancel = context.WithCancel(context.Background())
	s.link = link
	s.workers.Go(func() {
		s.reportSpoolError(s.spool.load())
		s.loadPlan()
		s.workers.Go(func() { s.runDelivery(ctx) })
		for s.waitForRound(ctx) {
			s.fetchTables(ctx)
			s.drawEpochs(s.findLastDueEpoch())
			wait.SendSignal(s.drawn)
		}
	})
}

// waitForRound returns at the edge's next phase, or false once ctx has ended. Meanwhile it draws an epoch when its plan
// arrives, which is with an acknowledgement. A phase that then has no work is skipped, which saves a quiet edge a wake-up.
func (s *Sender) waitForRound(ctx context.Context) bool {
	now := s.config.Now()
	roundEpoch := traffic.EpochAt(now.Add(-s.phase)) + 1
	deadline := time.Now().Add(roundEpoch.Start().Add(s.phase).Sub(now))
	for {
		select {
		case <-ctx.Done():
			return false
		case <-time.After(time.Until(deadline)):
			return true
		case <-s.planned:
		}
		if due := s.findLastDueEpoch(); due == roundEpoch-2 && s.isReadyToDraw(due) {
			s.drawEpochs(due)
			if len(s.deleteOpenMinutes(s.spool.listDueMinutes(deadline, s.link.MayLackRows))) == 0 {
				roundEpoch, deadline = roundEpoch+1, deadline.Add(traffic.EpochDuration)
			}
		}
	}
}

// findLastDueEpoch returns the newest epoch whose plan has had the time to arrive.
func (s *Sender) findLastDueEpoch() traffic.Epoch { return traffic.EpochAt(s.config.Now()) - 2 }

// Stop ends the background work, and spools the rows of every sealed epoch. It may be repeated.
func (s *Sender) Stop() {
	s.cancel()
	s.workers.Wait()
	s.drawEpochs(lastEpoch)
	s.reportSpoolError(s.spool.closeFile())
}

func (s *Sender) reportSpoolError(err error) {
	if err != nil {
		s.failureLog.Do(func() { s.config.Logger.Warn("use the spool of sample rows", "error", err) })
	}
}
