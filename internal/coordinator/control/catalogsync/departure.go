package catalogsync

import (
	"context"
	"errors"
	"slices"

	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/coordinator/peercall"
)

// departuresBlobName is the blob of each shard that holds its edges' departures, as JSON. A host
// cannot wait for the first shard, so its own shard stores the departure and forwards it.
const departuresBlobName = "departures"

// selectPendingDepartures deletes those of stored that this shard's catalog has. The database
// can be ahead of the state, which may so lack an edge whose departure is stored.
func (s *Syncer) selectPendingDepartures(stored []catalog.Departure) []catalog.Departure {
	return slices.DeleteFunc(stored, s.store.State().Catalog.HasDeparture)
}

// StoreDeparture implements ingest.Roster. The first shard has no other to wait for, so it also commits the
// departure: no answer that follows its reply names the edge as missing.
func (s *Syncer) StoreDeparture(ctx context.Context, departure catalog.Departure) error {
	if err := s.addPendingDeparture(ctx, departure); err != nil || s.shard != catalog.FirstShard {
		return err
	}
	return s.forwardDepartures(ctx)
}

// addPendingDeparture also deletes the departures that the catalog has.
func (s *Syncer) addPendingDeparture(ctx context.Context, departure catalog.Departure) error {
	s.departureMutex.Lock()
	defer s.departureMutex.Unlock()
	return editBlobList(ctx, s, departuresBlobName, func(stored []catalog.Departure) ([]catalog.Departure, bool) {
		pending := s.selectPendingDepartures(stored)
		return append(pending, departure), !slices.ContainsFunc(pending, func(other catalog.Departure) bool { return other.Edge == departure.Edge })
	})
}

// ForwardRosterChanges makes the leader send the pending departures, joins and delayed ends to the first shard, until ctx ends.
// A departure goes first, because it may free the name of a join.
func (s *Syncer) ForwardRosterChanges(ctx context.Context) {
	s.tasks.RepeatOnChange(ctx, "forward departures and joins", syncInterval, syncTimeout, func(ctx context.Context) error {
		if !s.replica.IsLeader() {
			return nil
		}
		if err := s.forwardDepartures(ctx); err != nil {
			return err
		}
		return errors.Join(s.forwardJoins(ctx), s.forwardDelayedEnds(ctx))
	})
}

func (s *Syncer) forwardDepartures(ctx context.Context) error {
	pending, _, err := readBlobList[catalog.Departure](s.store, departuresBlobName)
	if pending = s.selectPendingDepartures(pending); err != nil || len(pending) == 0 {
		return err
	}
	_, err = peercall.CommitDepartures.Call(ctx, s.peers.CallShard(catalog.FirstShard), pending)
	return err
}

// CommitDepartures serves peercall.CommitDepartures. resolveFences finishes those that need a fence.
func (s *Syncer) CommitDepartures(ctx context.Context, departures []catalog.Departure) (*emptypb.Empty, error) {
	_, err := s.commitChange(ctx, anyVersion, func(current *catalog.Catalog) (catalog.Change, error) {
		return catalog.Change{Departures: current.PrepareDepartures(departures)}, nil
	})
	return &emptypb.Empty{}, err
}

func (s *Syncer) forwardDelayedEnds(ctx context.Context) error {
	delayed := s.store.State().Catalog.ListDelayedEnds()
	if len(delayed.Ends) == 0 {
		return nil
	}
	_, err := peercall.CommitDelayedEnds.Call(ctx, s.peers.CallShard(catalog.FirstShard), delayed)
	return err
}

// CommitDelayedEnds serves peercall.CommitDelayedEnds.
func (s *Syncer) CommitDelayedEnds(ctx context.Context, delayed catalog.DelayedEnds) (*emptypb.Empty, error) {
	_, err := s.commitChange(ctx, anyVersion, func(current *catalog.Catalog) (catalog.Change, error) {
		if delayed.IsComparison {
			return current.PrepareCommonDates(delayed, s.readCurrentEpoch())
		}
		return current.PrepareDelayedEnds(delayed), nil
	})
	return &emptypb.Empty{}, err
}
