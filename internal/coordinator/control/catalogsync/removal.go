package catalogsync

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/coordinator/member"
	"github.com/rivermark/sketchmon/internal/coordinator/peercall"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// readRemovalEpoch returns the epoch after that of the latest clock among this shard's members.
// A removal that is early makes answers short, while one that is late only makes them partial,
// so one right clock is enough.
func (s *Syncer) readRemovalEpoch(ctx context.Context) (traffic.Epoch, error) {
	readings, err := s.pollClocks(ctx)
	if err != nil {
		return 0, err
	}
	latest := slices.MaxFunc(readings, time.Time.Compare)
	// The only right clock may be that of a member that is down. Its last reading drifts, so a small lead proves nothing.
	if _, lastReading := s.clock.ReadClockRange(); lastReading.Sub(latest) > traffic.EpochDuration {
		latest = lastReading
	}
	return traffic.EpochAt(latest) + 1, nil
}

// readEnrollmentEpoch returns the epoch in which an enrollment takes place, and whether a member's clock is behind the shard's.
// An enrollment that is late makes answers short, so that clock then counts, as far as findEndedEpoch allows.
func (s *Syncer) readEnrollmentEpoch(ctx context.Context) (_ traffic.Epoch, isUncertain bool, _ error) {
	now := s.clock.ReadClock()
	readings, err := s.pollClocks(ctx)
	if err != nil {
		return 0, false, err
	}
	slices.SortFunc(readings, time.Time.Compare)
	earliest, highestEpoch := readings[0], s.findEndedEpoch()
	if highestEpoch < 0 {
		earliest = readings[(len(readings)-1)/2] // Nothing limits the error of one clock.
	}
	if now.Sub(earliest) <= traffic.ClockTolerance {
		return s.readCurrentEpoch(), false, nil
	}
	return max(traffic.EpochAt(earliest), highestEpoch+1, traffic.EpochAt(now.Add(-catalog.MaxBackdating))), true, nil
}

// ReadClockRange implements ingest.Roster.
func (s *Syncer) ReadClockRange() (earliest, latest time.Time) { return s.clock.ReadClockRange() }

// pollClocks reads the clocks of this shard's members now, since this machine may have been
// suspended after its last poll. It waits PollTimeout for all, and then for a majority.
func (s *Syncer) pollClocks(ctx context.Context) ([]time.Time, error) {
	ctx, cancel := context.WithTimeout(ctx, member.RemoteTimeout)
	defer cancel()
	members := s.membership.DescribeOwnShard().Members
	replies := make(chan time.Time, len(members))
	for _, polled := range members {
		if polled.Name == s.name {
			replies <- s.clock.ReadLocalClock().Round(0)
			continue
		}
		go func() {
			for ; ctx.Err() == nil; time.Sleep(member.PollTimeout / 10) {
				if report, err := s.reports.FetchReport(ctx, polled.PeerAddress); err == nil {
					replies <- report.Time()
					return
				}
			}
		}()
	}
	var readings []time.Time
	majorityCount := len(members)/2 + 1
	timeout := time.After(member.PollTimeout)
	for requiredCount := max(len(members), majorityCount); len(readings) < requiredCount; {
		select {
		case reading := <-replies:
			readings = append(readings, reading)
		case <-timeout:
			requiredCount = majorityCount
		case <-ctx.Done():
			return nil, fmt.Errorf("%w: coordinator %s read %d of the %d clocks of shard %d", query.ErrNoQuorum, s.name, len(readings), len(members), s.shard)
		}
	}
	return readings, nil
}

// correctDates moves to the next epoch each enrollment and removal that a clock that was ahead
// has dated later. The new date is as safe for a removal as the first: see readRemovalEpoch.
func (s *Syncer) correctDates(ctx context.Context) error {
	current := s.store.State().Catalog
	if len(current.ListFutureDatedEdges(s.readCurrentEpoch()+1)) == 0 || len(current.ListFutureDatedEdges(s.findEndedEpoch()+1)) == 0 {
		return nil
	}
	redateEdges := func(mayNeedFence bool) error {
		_, err := s.commitFenced(ctx, 0, func(current *catalog.Catalog) (catalog.Change, error) {
			epoch, err := s.readRemovalEpoch(ctx)
			change := catalog.Change{FirstEpoch: max(epoch, s.findEndedEpoch()+1)}
			for _, id := range current.ListFutureDatedEdges(change.FirstEpoch) {
				_, isPending := current.FindPendingRemoval(id)
				isFenced := current.IsFenced(catalog.Change{FirstEpoch: change.FirstEpoch, RedatedEdges: []traffic.EdgeID{id}})
				if isFenced || mayNeedFence && !isPending {
					change.RedatedEdges = append(change.RedatedEdges, id)
				}
			}
			return change, err
		})
		return err
	}
	// An enrollment that is late makes answers short, so its correction waits for no other shard.
	return errors.Join(redateEdges(false), redateEdges(true))
}

// RemoveEdges implements api.Admin.
func (a *Admin) RemoveEdges(ctx context.Context, names []string) error {
	request, err := newChange(ctx, a, names)
	if err != nil {
		return err
	}
	_, err = peercall.CommitRemoval.Call(ctx, a.committer, request)
	return err
}

// CommitRemoval serves peercall.CommitRemoval. It succeeds once the credentials are revoked.
func (a *Admin) CommitRemoval(ctx context.Context, request peercall.Change[[]string]) (*emptypb.Empty, error) {
	names := request.Value
	if err := a.voidReceipts(ctx, names, a.syncer.readCurrentEpoch()+1); err != nil {
		return nil, err
	}
	var ids []traffic.EdgeID
	current, err := a.syncer.commitChange(ctx, request.BaseVersion, func(current *catalog.Catalog) (_ catalog.Change, err error) {
		if ids, err = current.PrepareRemoval(names); err != nil || len(ids) == 0 {
			return catalog.Change{}, err
		}
		firstEpoch, err := a.syncer.readRemovalEpoch(ctx)
		// An owner's summaries show which epochs have ended, even if every clock of this shard is behind.
		isOwner := map[int]bool{}
		for _, id := range ids {
			isOwner[current.Edge(id).Shard] = true
		}
		for number := range isOwner {
			firstEpoch = max(firstEpoch, a.syncer.findReportedEpoch(current.Shard(number))+1)
		}
		return catalog.Change{FirstEpoch: firstEpoch, RemovedEdges: ids}, err
	})
	if err == nil {
		_, _ = a.syncer.finishRemovals(ctx, current, selectFences(current, ids)) // After a failure, resolveFences repeats it.
	}
	return &emptypb.Empty{}, err
}

// voidReceipts commits catalog.PrepareVoidedReceipts. It precedes the removal, which fails for a name that a recovery has lost.
func (a *Admin) voidReceipts(ctx context.Context, names []string, endEpoch traffic.Epoch) error {
	_, err := a.syncer.commitChange(ctx, anyVersion, func(current *catalog.Catalog) (catalog.Change, error) {
		return current.PrepareVoidedReceipts(names, endEpoch), nil
	})
	return err
}

// findReportedEpoch returns the highest epoch with a summary that a member of shard has reported, or -1.
func (s *Syncer) findReportedEpoch(shard catalog.Shard) traffic.Epoch {
	highest := traffic.Epoch(-1)
	for _, polled := range shard.Members {
		// An old report only gives a lower bound.
		if report, _ := s.reports.FindRecentReport(polled.Name); report.Report != nil {
			highest = max(highest, traffic.Epoch(report.HighestEpoch))
		}
	}
	return highest
}

// findEndedEpoch returns the highest epoch with a summary, which has ended whatever this shard's clocks read, or -1.
// A first shard without regions takes the lowest that the shards with regions report, so that one with a wrong clock does not count.
func (s *Syncer) findEndedEpoch() traffic.Epoch {
	state := s.store.State()
	if len(state.Catalog.ListRegions(s.shard)) > 0 {
		return state.HighestEpoch
	}
	var reported []traffic.Epoch
	for _, number := range listFurtherShards(state.Catalog) {
		if epoch := s.findReportedEpoch(state.Catalog.Shard(number)); epoch >= 0 && len(state.Catalog.ListRegions(number)) > 0 {
			reported = append(reported, epoch)
		}
	}
	if len(reported) == 0 {
		return state.HighestEpoch
	}
	return max(state.HighestEpoch, slices.Min(reported))
}
