package epochs

import (
	"context"
	"time"

	"github.com/rivermark/sketchmon/internal/coordinator/member"
	"github.com/rivermark/sketchmon/internal/coordinator/replica"
	"github.com/rivermark/sketchmon/internal/coordinator/storage/store"
	"github.com/rivermark/sketchmon/proto/peerpb"
)

// Dependencies is what the package needs from its coordinator. member.Member and replica.Node implement
// the interfaces, and document their methods.
type Dependencies struct {
	Shard   int
	Store   *store.Store
	Clock   Clock
	Replica Replica
	Log     Log
	Tasks   Tasks
	Peers   Peers
	Limits  Limits
}

// Clock reads the shard's clock.
type Clock interface {
	ReadClock() time.Time
}

// Replica is this coordinator's node of its shard's Raft group.
type Replica interface {
	IsLeader() bool
	Leadership() (replica.Leadership, <-chan struct{})
	Checkpoint()
	ReportReadError(err error)
}

// Log is the shard's replicated log. Its methods need a quorum.
type Log interface {
	ReadState(ctx context.Context) (*store.State, error)
	ProposeCommand(ctx context.Context, command []byte) error
}

// Tasks schedules background work.
type Tasks interface {
	NewWatch() member.Watch
	SignalChange()
	RepeatTask(ctx context.Context, name string, interval, timeout time.Duration, task func(context.Context) error)
	RepeatAsLeader(ctx context.Context, name string, interval, timeout time.Duration, task func(context.Context) error)
	RepeatOnChange(ctx context.Context, name string, interval, timeout time.Duration, task func(context.Context) error, offsets ...time.Duration)
}

// Peers calls other coordinators.
type Peers interface {
	ReadShardWithin(number int, timeout time.Duration) peerpb.CoordinatorClient
}

// Limits states how long and how much the shard stores.
type Limits interface {
	FindRetention() member.Retention
	FindHistoryBudget() member.HistoryBudget
}
