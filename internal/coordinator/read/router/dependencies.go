package router

import (
	"context"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/coordinator/control/backups"
	"github.com/rivermark/sketchmon/internal/coordinator/control/catalogsync"
	"github.com/rivermark/sketchmon/internal/coordinator/ingest"
	"github.com/rivermark/sketchmon/internal/coordinator/member"
	"github.com/rivermark/sketchmon/internal/coordinator/peer"
	"github.com/rivermark/sketchmon/internal/coordinator/read/epochs"
	"github.com/rivermark/sketchmon/internal/coordinator/read/pulling"
	"github.com/rivermark/sketchmon/internal/coordinator/replica"
	"github.com/rivermark/sketchmon/internal/coordinator/storage/store"
	"github.com/rivermark/sketchmon/internal/querybudget"
	"github.com/rivermark/sketchmon/internal/stats/geo"
	"github.com/rivermark/sketchmon/internal/traffic"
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
	Limits     Limits

	Epochs           *epochs.Service
	Syncer           *catalogsync.Syncer
	Customers        *catalogsync.CustomerCache
	Ingest           *ingest.Server
	Pulls            *pulling.Service
	Databases        geo.Databases
	ReadBackupStatus func() *backups.Status
	// Memory may be nil, which selects a share of the machine's memory.
	Memory *querybudget.Memory
	// APIURL is the base URL of this coordinator's HTTP API.
	APIURL     string
	Registerer prometheus.Registerer
}

// Clock reads the shard's clock.
type Clock interface {
	ReadClock() time.Time
	ReadLocalClock() time.Time
}

// Replica is this coordinator's node of its shard's Raft group.
type Replica interface {
	IsLeader() bool
	Status() replica.Status
	ListOlderMembers() []string
	ReportReadError(err error)
}

// Log is the shard's replicated log. Its methods need a quorum.
type Log interface {
	ReadState(ctx context.Context) (*store.State, error)
	ReadEpochState(ctx context.Context, epoch traffic.Epoch) (*store.State, error)
}

// Tasks schedules background work.
type Tasks interface {
	NewWatch() member.Watch
}

// Peers calls other coordinators.
type Peers interface {
	CallLeader(number int) peerpb.CoordinatorClient
	CallMembers(number int) peerpb.CoordinatorClient
	ReadShard(number int) peerpb.CoordinatorClient
	ReadShardWithin(number int, timeout time.Duration) peerpb.CoordinatorClient
	ReadLeader(number int) peerpb.CoordinatorClient
	FindOwnLeader() (_ catalog.Member, isFound bool)
	ReadOwnLeader(leader catalog.Member) peerpb.CoordinatorClient
	OrderByDelay(number int) peer.OrderOption
	OrderLeaderFirst(number int) peer.OrderOption
}

// Reports has the results of polling other coordinators.
type Reports interface {
	FindRecentReport(name string) (member.Report, bool)
	RefreshReports(ctx context.Context)
	PollShard(ctx context.Context, number int, before time.Time)
	ListSilentShards() (numbers []int32)
	ListUnknownShards() (numbers []int32)
}

// Membership describes the cluster's coordinators.
type Membership interface {
	ListShards(current *catalog.Catalog) []catalog.Shard
	CountMachineCoordinators() (count int)
}

// Features checks feature versions.
type Features interface {
	CheckClusterFeatures(version int) error
}

// Activity tells an active coordinator from a restored or retired one.
type Activity interface {
	DescribeCopy() string
}

// Limits states how long and how much the shard stores.
type Limits interface {
	FindRetention() member.Retention
	DescribeHistorySpace() *peerpb.HistorySpace
}
