package alerting

import (
	"context"
	"maps"
	"sync"
	"time"

	"github.com/RoaringBitmap/roaring/v2"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/rivermark/sketchmon/internal/coordinator/alert"
	"github.com/rivermark/sketchmon/internal/coordinator/storage/feed"
	"github.com/rivermark/sketchmon/internal/coordinator/storage/history"
	"github.com/rivermark/sketchmon/internal/coordinator/storage/store"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/peerpb"
)

const (
	minuteEpochCount = traffic.Epoch(time.Minute / traffic.EpochDuration)
	// maxLateEdgeCount limits the edges that are named for one minute.
	maxLateEdgeCount = 64
)

// MinuteLister lists the revisions at which this shard's history has the minutes of the last day.
type MinuteLister struct {
	shard   int
	store   *store.Store
	clock   Clock
	replica Replica
	peers   Peers

	mutex sync.Mutex
	// previous is the state of the last listing, or nil.
	previous *store.State
	minutes  map[traffic.Epoch]*listedMinute
}

// listedMinute is a cache. Without it, a listing is slower and names fewer edges.
type listedMinute struct {
	// revision was read, with nothing left to record, when the feed had feedRevision and the cutoff had passed expiredCount of the epochs.
	revision, feedRevision uint64
	expiredCount           traffic.Epoch
	isRecorded             bool
	// The feed was seen to gain lateCount too late for the rules, from lateEdges unless hasUnknownEdges is set.
	lateCount       uint64
	lateEdges       roaring.Bitmap
	hasUnknownEdges bool
}

// NewMinuteLister returns the handler of self.
func NewMinuteLister(dependencies Dependencies) *MinuteLister {
	return &MinuteLister{
		shard: dependencies.Shard, store: dependencies.Store, clock: dependencies.Clock, replica: dependencies.Replica, peers: dependencies.Peers,
		minutes: map[traffic.Epoch]*listedMinute{},
	}
}

// ReadMinuteRevisions implements peerpb.CoordinatorServer.
func (l *MinuteLister) ReadMinuteRevisions(ctx context.Context, request *emptypb.Empty) (*peerpb.MinuteRevisions, error) {
	if !l.replica.IsLeader() {
		return callOwnLeader(l.peers, l.shard).ReadMinuteRevisions(ctx, request)
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	state, now := l.store.State(), l.clock.ReadClock()
	first := history.FindMinute(traffic.EpochAt(now) - alert.ScanEpochCount).First
	maps.DeleteFunc(l.minutes, func(minute traffic.Epoch, _ *listedMinute) bool { return minute < first })
	if l.previous == nil {
		l.previous = &store.State{Feed: state.Feed.From(state.Cutoff), Cutoff: state.Cutoff}
	}
	for entry := range state.Feed.From(first).All() {
		if entry.Epoch < state.Cutoff || alert.IsTooLate(entry.Epoch, now) {
			l.addGain(entry, state.Cutoff)
		}
	}
	l.previous = state
	reply := &peerpb.MinuteRevisions{Cutoff: int64(state.Cutoff)}
	for minute := first; minute+minuteEpochCount <= traffic.EpochAt(now); minute += minuteEpochCount {
		listed := l.findMinute(minute)
		if err := l.refreshMinute(listed, minute, state); err != nil {
			return nil, err
		}
		if !listed.isRecorded || listed.revision == 0 {
			continue
		}
		message := &peerpb.MinuteRevision{FirstEpoch: int64(minute), Revision: listed.revision, LateCount: listed.lateCount}
		if !listed.hasUnknownEdges {
			message.LateEdges = listed.lateEdges.ToArray()
		}
		reply.Minutes = append(reply.Minutes, message)
	}
	return reply, nil
}

func (l *MinuteLister) findMinute(minute traffic.Epoch) *listedMinute {
	if l.minutes[minute] == nil {
		l.minutes[minute] = new(listedMinute)
	}
	return l.minutes[minute]
}

// addGain counts what entry has gained since the last listing.
func (l *MinuteLister) addGain(entry feed.Entry, cutoff traffic.Epoch) {
	earlier := l.previous.Feed.Find(entry.Epoch)
	// The cutoff has deleted that entry, and a late summary has started this one.
	if l.previous.Cutoff <= entry.Epoch && entry.Epoch < cutoff {
		earlier = feed.NewEntry(entry.Epoch)
	}
	if entry.Stored == earlier.Stored && entry.Conflicts == earlier.Conflicts || entry.Revision() <= earlier.Revision() {
		return
	}
	listed := l.findMinute(history.FindMinute(entry.Epoch).First)
	listed.lateCount += entry.Revision() - earlier.Revision()
	listed.lateEdges.Or(roaring.Or(roaring.AndNot(entry.Stored, earlier.Stored), roaring.AndNot(entry.Conflicts, earlier.Conflicts)))
	if listed.lateEdges.GetCardinality() > maxLateEdgeCount || entry.CompactedRevision > earlier.CompactedRevision {
		listed.lateEdges, listed.hasUnknownEdges = roaring.Bitmap{}, true
	}
}

func (l *MinuteLister) refreshMinute(listed *listedMinute, minute traffic.Epoch, state *store.State) (err error) {
	entries := state.Feed.From(minute).Before(minute + minuteEpochCount)
	feedRevision, _ := entries.SumRevisions()
	expiredCount := min(max(state.Cutoff-minute, 0), minuteEpochCount)
	if listed.isRecorded && listed.feedRevision == feedRevision && listed.expiredCount == expiredCount {
		return nil
	}
	listed.isRecorded, listed.feedRevision, listed.expiredCount = false, feedRevision, expiredCount
	db := l.store.HistoryDB()
	for unit := range history.ScanUnits(entries, state.Cutoff) {
		if isRecorded, err := unit.IsRecorded(db); !isRecorded {
			return err
		}
	}
	listed.revision, err = history.ReadMinuteRevision(db, minute)
	listed.isRecorded = err == nil
	return err
}
