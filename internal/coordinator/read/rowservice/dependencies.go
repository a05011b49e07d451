package rowservice

import (
	"context"
	"log/slog"
	"time"

	"github.com/rivermark/sketchmon/internal/coordinator/member"
	"github.com/rivermark/sketchmon/internal/coordinator/storage/store"
	"github.com/rivermark/sketchmon/proto/peerpb"
)

// Dependencies is what the package needs from its coordinator. member.Member and replica.Node implement
// the interfaces, and document their methods.
type Dependencies struct {
	Shard   int
	Store   *store.Store
	Logger  *slog.Logger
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
	IsCopy() bool
	ReportReadError(err error)
}

// Log is the shard's replicated log. Its methods need a quorum.
type Log interface {
	ProposeCommand(ctx context.Context, command []byte) error
}

// Tasks schedules background work.
type Tasks interface {
	NewWatch() member.Watch
	RepeatAsLeader(ctx context.Context, name string, interval, timeout time.Duration, task func(context.Context) error)
}

// Peers calls other coordinators.
type Peers interface {
	ReadShardWithin(number int, timeout time.Duration) peerpb.CoordinatorClient
}

// Limits states how long and how much the shard stores.
type Limits interface {
	FindHistoryBudget() member.HistoryBudget
}
