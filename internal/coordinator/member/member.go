// Package member gives the other parts of a coordinator its replica, its shard's clock, and
// calls to other coordinators.
package member

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"strings"
	"sync/atomic"
	"time"

	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/coordinator/peer"
	"github.com/rivermark/sketchmon/internal/coordinator/replica"
	"github.com/rivermark/sketchmon/internal/coordinator/storage/store"
	"github.com/rivermark/sketchmon/internal/errortype"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// barrierTimeout is how long a read waits for a quorum, and then for this replica to catch up, before it is refused.
const barrierTimeout = replica.QuorumTimeout + 500*time.Millisecond

// Member is this coordinator's part in its shard. Only the wiring in package coordinator names this type: every
// other part declares interfaces of the methods that it calls. The fields do not change once a method has been
// called, and it is safe for concurrent use.
type Member struct {
	*Monitor
	// Name, Shard, IngestAddress and FirstShardPeers are as in the coordinator's configuration.
	Name            string
	IngestAddress   string
	Shard           int
	FirstShardPeers []string
	// ConfiguredRetention is this coordinator's own. FindRetention returns the one that applies.
	ConfiguredRetention Retention
	Disk                Disk

	Store *store.Store
	Node  *replica.Node
	Peers *peer.Pool
	// Local calls this coordinator's own handlers.
	Local  peer.Transport
	Logger *slog.Logger

	// retirement is the reason of the first call of Retire, or nil.
	retirement    atomic.Pointer[string]
	ruleRetention atomic.Pointer[ruleRetention]
}

// ReadState returns a state that holds every command acknowledged before the call.
func (m *Member) ReadState(ctx context.Context) (*store.State, error) {
	return m.awaitBarrier(ctx, math.MaxUint64)
}

// ReadEpochState is ReadState for a query of epoch's summaries. The state may lack later epochs, history and blobs.
func (m *Member) ReadEpochState(ctx context.Context, epoch traffic.Epoch) (*store.State, error) {
	return m.awaitBarrier(ctx, uint64(max(epoch, 0)))
}

func (m *Member) awaitBarrier(ctx context.Context, maxRank uint64) (*store.State, error) {
	ctx, cancel := context.WithTimeout(ctx, barrierTimeout)
	defer cancel()
	if err := m.Node.ReadBarrierUpTo(ctx, maxRank); err != nil {
		return nil, m.convertReplicaError(err)
	}
	return m.Store.State(), nil
}

// ProposeCommand returns the store's reason for refusing command, or an error that wraps errortype.ErrUnavailable.
func (m *Member) ProposeCommand(ctx context.Context, command []byte) error {
	if version := m.Store.State().FeatureVersion; version < catalog.OldestServedFeatureVersion {
		return store.NewUnservedError(fmt.Sprint("shard ", m.Shard), version)
	}
	return m.proposeAtAnyVersion(ctx, command)
}

func (m *Member) proposeAtAnyVersion(ctx context.Context, command []byte) error {
	if names := m.Node.ListOlderMembers(); len(names) > 0 {
		return fmt.Errorf("%w: coordinator %s is a restored copy of shard %d, and changes nothing while %s may work with the earlier data",
			errortype.ErrUnavailable, m.Name, m.Shard, strings.Join(names, " and "))
	}
	result, err := m.Node.Propose(ctx, command)
	if err != nil {
		return m.convertReplicaError(err)
	}
	return result.(store.Result).Err
}

// convertReplicaError tells a member without a leader from one that has a leader and is merely slow.
func (m *Member) convertReplicaError(cause error) error {
	if errors.Is(cause, replica.ErrNoQuorum) || m.Node.Status().Leader == "" {
		return fmt.Errorf("%w: coordinator %s is in contact with no leader of shard %d", errortype.ErrNoQuorum, m.Name, m.Shard)
	}
	return fmt.Errorf("%w: coordinator %s of shard %d: %w", errortype.ErrUnavailable, m.Name, m.Shard, cause)
}

// IsLeader reports whether this coordinator is the leader in the newest term that it has observed.
func (m *Member) IsLeader() bool { return m.Node.IsLeader() }
