// Package replica replicates a state machine over a Raft group, with Pebble for
// storage and gRPC between members. A member may return with an old, empty or
// corrupt disk without the loss of an acknowledged command.
// docs/internals/replication.md describes the protocol and the stored formats.
package replica

import (
	"errors"
	"log/slog"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/grpc"

	"github.com/rivermark/sketchmon/internal/segment"
)

// MaxCommandBytes is the size limit of one command.
const MaxCommandBytes = 64 << 20

var (
	// ErrNoQuorum indicates that this member has no leader, or lost it during the
	// call. A command that failed with it may still be applied.
	ErrNoQuorum = errors.New("no quorum")
	// ErrOverloaded indicates that a command was rejected because too many bytes are
	// uncommitted. The command will not be applied.
	ErrOverloaded = errors.New("too many uncommitted bytes")
	// ErrReopen indicates that the member's data is corrupt or superseded. The next
	// Open sets the data aside and rejoins the group as an empty member.
	ErrReopen = errors.New("the replica must be reopened")
)

// StateMachine is the replicated application. Its methods are never called
// concurrently. It owns the database keys whose first byte is 0x01 through 0xfe.
// An error from any method stops the node.
type StateMachine interface {
	// Restore rebuilds all in-memory state from db. Open calls it, and the node calls
	// it again, with the same db, after a snapshot has replaced every key atomically.
	// db may be read from any goroutine until Node.Close, and is written only by Apply.
	Restore(db *pebble.DB) error
	// Apply executes one committed command deterministically and puts its writes in
	// batch, which is not indexed. db holds the writes of all earlier commands. Apply
	// may retain command but must not modify it. An invalid command must yield a
	// result, not an error. After a crash, db reverts to an earlier command and the
	// later ones are applied again.
	Apply(command []byte, batch *pebble.Batch) (result any, err error)
	// Publish receives the result of Apply once its batch is readable in db, before
	// Propose returns and before any later ReadBarrier does.
	Publish(result any)
}

// SegmentMachine is a StateMachine whose commands the log may store in segments.
type SegmentMachine interface {
	StateMachine
	// UseSegments precedes Restore. Every read of a key with segment.KeyPrefix needs a reader of segments.
	UseSegments(segments *segment.Set)
	// ClassifyCommand is called before command is committed, concurrently with the other methods. Members may disagree.
	// It must return segment.Inline until the applied state is one that a release without segments refuses to open.
	ClassifyCommand(command []byte) segment.Class
	// ApplyCommand replaces Apply.
	ApplyCommand(command segment.Command, batch *pebble.Batch) (result any, err error)
}

// TableSplitter is a StateMachine that knows which of its keys should not share a Pebble table.
type TableSplitter interface {
	// FindTableEnd returns the key, above startKey, before which a table that starts there should end, or nil.
	// It is called concurrently with the other methods, also before Restore.
	FindTableEnd(startKey []byte) []byte
}

// Member describes one process of the group.
type Member struct {
	// Name is permanent: a replacement uses the name of the member that it replaces.
	Name string `json:"name"`
	// Address is the host:port that the other members dial.
	Address string `json:"address"`
	// Metadata is replicated for the application, for example its other addresses. A key with an
	// empty value keeps the value that is published for this name, also by a predecessor.
	Metadata map[string]string `json:"metadata,omitempty"`
}

// Config configures a Node.
type Config struct {
	// Directory holds the data. If it is empty or absent, the node joins through Seeds.
	Directory string
	// FileSystem holds Directory. Nil selects the operating system's.
	FileSystem vfs.FS
	// MaxOpenFileCount limits the files that the state keeps open. 0 selects Pebble's default.
	MaxOpenFileCount int
	// Self describes this member. The node publishes changes of address and metadata.
	Self Member
	// SharedKeys lists the keys of Self.Metadata whose value must be the same on every member, because the
	// state machine depends on it. A process with another value stops before it takes part.
	SharedKeys []string
	// Seeds lists the addresses of the members. It may include Self.Address.
	Seeds []string
	// AddressOverrides maps a member's address to the one that this node dials
	// instead, such as a proxy's.
	AddressOverrides map[string]string
	// DialOptions must include the transport credentials.
	DialOptions []grpc.DialOption
	// AuthorityDigest identifies the certificate authority of DialOptions. Backup records it.
	AuthorityDigest uint64
	// RankCommand, if not nil, lets ReadBarrierUpTo skip commands. It must be fast, and the same on every member.
	RankCommand func(command []byte) uint64
	// IsInactive, if not nil, reports whether the application does not let this generation stand for the group. It must
	// be fast, and must not call the Node.
	IsInactive func() bool
	// Logger and Registerer may be nil.
	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

// Leadership is a member's view of the leader.
type Leadership struct {
	Term uint64
	// Leader is the leader's name, or empty if none is known.
	Leader string
	// IsLeader reports that this member leads and has applied every command of
	// earlier terms. It can be stale for 2 s.
	IsLeader bool
	// IsCopy is the result of Node.IsCopy, once the member has passed its restart probe.
	IsCopy bool
}

// Status is a member's view of itself and of the group.
type Status struct {
	Name string `json:"name"`
	// State is one of joining, probing, catching_up, learner, lagging, follower, candidate and leader.
	State string `json:"state"`
	// WaitingFor names the voters that have not answered the restart probe.
	WaitingFor []string `json:"waiting_for,omitempty"`
	// Generation is the Unix time in nanoseconds of the group's last restore or forced recovery, or 0.
	Generation uint64 `json:"generation,omitempty"`
	// IsCopy is the result of Node.IsCopy.
	IsCopy       bool           `json:"is_copy,omitempty"`
	Term         uint64         `json:"term"`
	Leader       string         `json:"leader"`
	CommitIndex  uint64         `json:"commit_index"`
	AppliedIndex uint64         `json:"applied_index"`
	Members      []MemberStatus `json:"members"`
}

// MemberStatus is one member in a Status.
type MemberStatus struct {
	Member
	ID      uint64 `json:"id"`
	IsVoter bool   `json:"is_voter"`
	// MatchIndex and IsActive are known only on the leader.
	MatchIndex uint64 `json:"match_index,omitempty"`
	IsActive   bool   `json:"is_active,omitempty"`
}
