package catalogsync

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/coordinator/member"
	"github.com/rivermark/sketchmon/internal/coordinator/peer"
	"github.com/rivermark/sketchmon/internal/errortype"
	"github.com/rivermark/sketchmon/proto/peerpb"
)

// A restored shard probes only the addresses of its backup, and may be cut off from those. Another shard
// has its present addresses, and other links. See journal/bugs/testreplica-3-4-restore-addresses.md.

// FindLiveLeader implements peerpb.CoordinatorServer.
func (s *Syncer) FindLiveLeader(ctx context.Context, sender *peerpb.Sender) (*peerpb.JSON, error) {
	ctx, cancel := context.WithTimeout(member.RequireShard(ctx, int(sender.Shard)), member.PollTimeout)
	defer cancel()
	members := s.member.Store.State().Catalog.Shard(int(sender.Shard)).Members
	addresses := make([]string, len(members))
	var calls sync.WaitGroup
	for index, polled := range members {
		calls.Go(func() {
			// Release 2b44958 reports neither a highest epoch nor its recovery.
			if report, err := s.member.FetchReport(ctx, polled.PeerAddress); err == nil && report.State == "leader" && report.HighestEpoch != 0 && !report.IsRecovering {
				addresses[index] = polled.PeerAddress
			}
		})
	}
	calls.Wait()
	return peer.EncodeJSON(cmp.Or(addresses...), nil)
}

// checkSuccession fails if this shard is recovering, and another shard has reached a leader of it that is not. That
// one has the earlier data. The failure lasts until a restart, or a restart of that leader would hand the shard to this one.
func (s *Syncer) checkSuccession(ctx context.Context) error {
	state := s.member.Store.State()
	if state.Recovery == nil {
		return nil
	}
	if err := s.FindSuccessionError(); err != nil {
		return err
	}
	numbers := []int{catalog.FirstShard}
	if s.member.Shard == catalog.FirstShard {
		numbers = state.Catalog.ShardNumbers()
	}
	addresses, errs := make([]string, len(numbers)), make([]error, len(numbers))
	var calls sync.WaitGroup
	for index, number := range numbers {
		sender := s.describeSender(state.Catalog)
		if s.member.Shard != catalog.FirstShard {
			calls.Go(func() {
				addresses[index], errs[index] = peer.DecodeJSON[string](s.member.CallShard(number).FindLiveLeader(ctx, sender))
			})
		} else if number != s.member.Shard {
			// The first shard recovers without the others.
			calls.Go(func() {
				addresses[index], _ = peer.DecodeJSON[string](s.member.ReadShard(number).FindLiveLeader(ctx, sender))
			})
		}
	}
	calls.Wait()
	address, err := cmp.Or(addresses...), cmp.Or(errs...)
	if errors.Is(err, errortype.ErrVersionMismatch) {
		return nil
	} else if address == "" {
		return err
	}
	// The reply can name this shard's own leader only if the recovery has ended.
	if state, err = s.member.ReadState(ctx); err != nil || state.Recovery == nil {
		return err
	}
	s.liveLeaderAddress.Store(&address)
	return s.FindSuccessionError()
}

// FindSuccessionError returns the lasting failure of checkSuccession, or nil.
func (s *Syncer) FindSuccessionError() error {
	if address := s.liveLeaderAddress.Load(); address != nil && s.member.Store.State().Recovery != nil {
		return fmt.Errorf("%w: coordinator %s was restored or forced, and shard %d has a leader with the earlier data at %s; to replace that data, stop those coordinators and restart this one",
			errortype.ErrNotReady, s.member.Name, s.member.Shard, *address)
	}
	return nil
}
