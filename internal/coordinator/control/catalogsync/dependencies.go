package catalogsync

import (
	"context"
	"log/slog"
	"time"

	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/coordinator/member"
	"github.com/rivermark/sketchmon/internal/coordinator/peer"
	"github.com/rivermark/sketchmon/internal/coordinator/storage/store"
	"github.com/rivermark/sketchmon/proto/peerpb"
)

// Dependencies is what the package needs from its coordinator. member.Member and replica.Node implement
// the interfaces, and document their methods.
type Dependencies struct {
	Name  string
	Shard int
	// FirstShardPeers and Seeds are the keys first_shard_peers and peers of the configuration.
	FirstShardPeers []string
	Seeds           []string
	Store           *store.Store
	Logger          *slog.Logger
	Clock           Clock
	Replica         Replica
	Log             Log
	Tasks           Tasks
	Peers           Peers
	Reports         Reports
	Membership      Membership
	Features        Features
	Activity        Activity
}

// Clock reads the shard's clock.
type Clock interface {
	ReadClock() time.Time
	ReadLocalClock() time.Time
	ReadClockRange() (earliest, latest time.Time)
}

// Replica is this coordinator's node of its shard's Raft group.
type Replica interface {
	IsLeader() bool
	IsCopy() bool
	IsInactive() bool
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
	RepeatOnChange(ctx context.Context, name string, interval, timeout time.Duration, task func(context.Context) error, offsets ...time.Duration)
}

// Peers calls other coordinators.
type Peers interface {
	CallShard(number int) peerpb.CoordinatorClient
	CallLeader(number int) peerpb.CoordinatorClient
	CallForActivation(address string, generation *uint64) peerpb.CoordinatorClient
	ReadShard(number int) peerpb.CoordinatorClient
	ReadShardWithin(number int, timeout time.Duration) peerpb.CoordinatorClient
	ChooseTransport(number int) peer.Transport
}

// Reports has the results of polling other coordinators.
type Reports interface {
	FindRecentReport(name string) (member.Report, bool)
	FetchReport(ctx context.Context, address string) (member.Report, error)
	FindLastContact(shard catalog.Shard, isSelected func(*peerpb.Report) bool) (last time.Time)
}

// Membership describes the cluster's coordinators.
type Membership interface {
	ClusterID() string
	NoteShardCount(count int32)
	DescribeOwnShard() catalog.Shard
	ListShards(current *catalog.Catalog) []catalog.Shard
	ListPeerAddresses(number int) []string
}

// Features checks and raises feature versions.
type Features interface {
	CheckClusterFeatures(version int) error
	CheckShardFeatures(version int) error
	FindCommonFeatureVersion(current *catalog.Catalog) int
	RaiseFeatureVersion(ctx context.Context) error
	RaiseCopyFeatureVersion(ctx context.Context) error
}

// Activity tells an active coordinator from a restored or retired one.
type Activity interface {
	CheckActive() error
	DescribeCopy() string
	IsRetired() bool
	Retire(reason string)
	PersistRetirement(ctx context.Context) error
}
