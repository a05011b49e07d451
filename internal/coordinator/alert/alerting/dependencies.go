package alerting

import (
	"context"
	"time"

	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/coordinator/alert"
	"github.com/rivermark/sketchmon/internal/coordinator/control/catalogsync"
	"github.com/rivermark/sketchmon/internal/coordinator/ingest"
	"github.com/rivermark/sketchmon/internal/coordinator/peer"
	"github.com/rivermark/sketchmon/internal/coordinator/read/epochs"
	"github.com/rivermark/sketchmon/internal/coordinator/read/router"
	"github.com/rivermark/sketchmon/internal/coordinator/replica"
	"github.com/rivermark/sketchmon/internal/coordinator/storage/store"
	"github.com/rivermark/sketchmon/internal/panicguard"
	"github.com/rivermark/sketchmon/internal/stats/geo"
	"github.com/rivermark/sketchmon/proto/peerpb"
)

// Dependencies is what the package needs from its coordinator. member.Member and replica.Node implement
// the interfaces, and document their methods.
type Dependencies struct {
	Name       string
	Shard      int
	Store      *store.Store
	Clock      Clock
	Replica    Replica
	Log        Log
	Tasks      Tasks
	Peers      Peers
	Reports    Reports
	Membership Membership
	Features   Features
	Activity   Activity

	Router    *router.Router
	Epochs    *epochs.Service
	Syncer    *catalogsync.Syncer
	Customers *catalogsync.CustomerCache
	Relay     *ingest.Relay
	Databases geo.Databases
	Dial      alert.DialFunc
	PageURL   string
	Panics    *panicguard.Guard
}

// Clock reads the shard's clock.
type Clock interface {
	ReadClock() time.Time
}

// Replica is this coordinator's node of its shard's Raft group.
type Replica interface {
	IsLeader() bool
	Leadership() (replica.Leadership, <-chan struct{})
	IsCopy() bool
	Generation() uint64
}

// Log is the shard's replicated log. Its methods need a quorum.
type Log interface {
	ReadState(ctx context.Context) (*store.State, error)
	ProposeCommand(ctx context.Context, command []byte) error
}

// Tasks schedules background work.
type Tasks interface {
	RepeatAsLeader(ctx context.Context, name string, interval, timeout time.Duration, task func(context.Context) error)
	RepeatOnSignal(ctx context.Context, name string, signal <-chan struct{}, timeout time.Duration, task func(context.Context) error)
}

// Peers calls other coordinators.
type Peers interface {
	CallShard(number int) peerpb.CoordinatorClient
	CallMembers(number int) peerpb.CoordinatorClient
	ReadShard(number int) peerpb.CoordinatorClient
	ReadLeader(number int) peerpb.CoordinatorClient
	FindOwnLeader() (_ catalog.Member, isFound bool)
	OrderLeaderFirst(number int) peer.OrderOption
	NewTransport(addresses ...string) peer.Transport
}

// Reports has the results of polling other coordinators.
type Reports interface {
	MayBeReachable(member catalog.Member) bool
	FindPollTimeout(shards ...catalog.Shard) time.Duration
}

// Membership describes the cluster's coordinators.
type Membership interface {
	ClusterID() string
	DescribeOwnShard() catalog.Shard
}

// Features checks feature versions.
type Features interface {
	CheckClusterFeatures(version int) error
}

// Activity tells an active coordinator from a restored or retired one.
type Activity interface {
	CheckActive() error
}
