package alerting

import (
	"context"
	"encoding/json"
	"fmt"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/rivermark/sketchmon/internal/coordinator/alert"
	"github.com/rivermark/sketchmon/internal/coordinator/store"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// This file replicates which summaries may be too late for the rules, before they are committed.
// A new leader reports those as arrivals, since no poll may have reached the one that accepted them.

const (
	// arrivalsBlobName is the blob of each shard that holds its pendingArrivals.
	arrivalsBlobName = "late-arrivals"
	// lookaheadEpochCount further epochs are included in pendingArrivals, so that a backlog needs few writes.
	lookaheadEpochCount = 30
	// pendingRetention is how long after their first poll arrivals stay pending, since the first shard may fail to store them at once.
	pendingRetention = time.Minute
)

// pendingArrivals is a superset of the summaries that are too late and that the rules may not know of. It is zero without any.
type pendingArrivals struct {
	FirstEpoch traffic.Epoch `json:"first_epoch"`
	LastEpoch  traffic.Epoch `json:"last_epoch"`
	// Edges is indexed by direction. An element may be nil.
	Edges [traffic.DirectionCount]*edgeSet `json:"edges"`
}

// edgeSet holds edge IDs. Its JSON is the base64 of the bitmap.
type edgeSet struct{ roaring.Bitmap }

// MarshalText implements encoding.TextMarshaler.
func (s *edgeSet) MarshalText() ([]byte, error) {
	text, err := s.ToBase64()
	return []byte(text), err
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *edgeSet) UnmarshalText(text []byte) error {
	_, err := s.FromBase64(string(text))
	return err
}

// addSummaries includes the epochs from first to last of an edge.
func (p *pendingArrivals) addSummaries(id traffic.EdgeID, direction traffic.Direction, first, last traffic.Epoch) {
	if p.LastEpoch == 0 {
		p.FirstEpoch = first
	}
	p.FirstEpoch, p.LastEpoch = min(p.FirstEpoch, first), max(p.LastEpoch, last)
	if p.Edges[direction] == nil {
		p.Edges[direction] = new(edgeSet)
	}
	p.Edges[direction].Add(uint32(id))
}

func (p *pendingArrivals) containsEdge(id traffic.EdgeID, direction traffic.Direction) bool {
	return p.Edges[direction] != nil && p.Edges[direction].Contains(uint32(id))
}

// ObserveSubmitted implements ingest.BackfillObserver.
func (a *LateArrivals) ObserveSubmitted(id traffic.EdgeID, direction traffic.Direction, epoch traffic.Epoch) {
	if now := a.member.ReadClock(); a.isTooLate(epoch, now) {
		a.mutex.Lock()
		defer a.mutex.Unlock()
		a.addPending(id, direction, epoch, now)
	}
}

// addPending needs mutex.
func (a *LateArrivals) addPending(id traffic.EdgeID, direction traffic.Direction, epoch traffic.Epoch, now time.Time) {
	a.activeAt = now
	if epoch > a.pending.LastEpoch {
		a.pending.addSummaries(id, direction, epoch, max(epoch, min(epoch+lookaheadEpochCount, traffic.EpochAt(now)-1)))
		a.changeCount++
	} else if epoch < a.pending.FirstEpoch || !a.pending.containsEdge(id, direction) {
		a.pending.addSummaries(id, direction, epoch, epoch)
		a.changeCount++
	}
}

// releasePending empties pending once the polls and history have had its arrivals for pendingRetention. A poll calls it with mutex.
func (a *LateArrivals) releasePending(now time.Time) {
	if len(a.unpolled)+len(a.unrecorded) > 0 {
		a.activeAt = now
	} else if a.pending.LastEpoch != 0 && now.Sub(a.activeAt) >= pendingRetention {
		a.pending = pendingArrivals{}
		a.changeCount++
	}
}

// PrepareCommit implements ingest.BackfillObserver. It returns once the summaries that have been submitted are in the blob.
func (a *LateArrivals) PrepareCommit(ctx context.Context) error {
	a.mutex.Lock()
	isStored := a.storedChangeCount == a.changeCount
	a.mutex.Unlock()
	if isStored {
		return nil
	}
	return a.syncPending(ctx)
}

// PersistPending reports the arrivals of earlier leaders, and stores the release of pending ones, until ctx ends.
func (a *LateArrivals) PersistPending(ctx context.Context) {
	a.member.RepeatAsLeader(ctx, "store the late arrivals of summaries", arrivalPollInterval, alertStepTimeout, a.syncPending)
}

// syncPending reads the blob once in each term, and writes it if pending has changed.
func (a *LateArrivals) syncPending(ctx context.Context) error {
	a.blobMutex.Lock()
	defer a.blobMutex.Unlock()
	a.mutex.Lock()
	leadership, _ := a.member.Node.Leadership()
	if !leadership.IsLeader {
		a.pending, a.storedChangeCount = pendingArrivals{}, a.changeCount
	}
	a.mutex.Unlock()
	if !leadership.IsLeader {
		return nil
	}
	if leadership.Term != a.loadedTerm {
		if err := a.loadPending(ctx); err != nil {
			return err
		}
		a.loadedTerm = leadership.Term
	}
	return a.storePending(ctx)
}

func (a *LateArrivals) loadPending(ctx context.Context) error {
	state, err := a.member.ReadState(ctx)
	if err != nil {
		return err
	}
	blob, err := a.member.Store.ReadBlob(arrivalsBlobName)
	if err != nil {
		return err
	}
	if a.blobVersion = blob.Version; blob.Version == 0 {
		return nil
	}
	var stored pendingArrivals
	if err := json.Unmarshal(blob.Data, &stored); err != nil {
		// An error would stop the shard's backfill for good.
		a.member.Logger.Warn("the late arrivals of an earlier leader cannot be decoded", "error", err)
		return nil
	}
	now := a.member.ReadClock()
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for edge := range state.Catalog.ScanRecords(a.member.Shard, stored.FirstEpoch, stored.LastEpoch) {
		for direction := range traffic.Direction(traffic.DirectionCount) {
			if stored.containsEdge(edge.ID, direction) {
				a.pending.addSummaries(edge.ID, direction, stored.FirstEpoch, stored.LastEpoch)
				a.addArrival(edge.Region, edge.Name, direction, alert.LateArrival{FirstEpoch: stored.FirstEpoch, Epoch: stored.LastEpoch, Time: now})
			}
		}
	}
	return nil
}

func (a *LateArrivals) storePending(ctx context.Context) error {
	a.mutex.Lock()
	changeCount, isStored := a.changeCount, a.changeCount == a.storedChangeCount
	data, err := json.Marshal(a.pending)
	a.mutex.Unlock()
	if isStored || err != nil {
		return err
	}
	command, err := store.EncodeBlob(store.Blob{Name: arrivalsBlobName, Version: a.blobVersion + 1, Data: data})
	if err == nil {
		err = a.member.ProposeCommand(ctx, command)
	}
	if err != nil {
		// The write may yet be applied, so the next attempt reads the version again.
		a.loadedTerm = 0
		return fmt.Errorf("store the blob %q: %w", arrivalsBlobName, err)
	}
	a.blobVersion++
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.storedChangeCount = changeCount
	return nil
}
