package catalogsync

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/RoaringBitmap/roaring/v2"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/coordinator/peercall"
	"github.com/rivermark/sketchmon/internal/coordinator/storage/store"
	"github.com/rivermark/sketchmon/internal/errortype"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// exclusion is the epochs in which a correction no longer expects an edge.
type exclusion struct {
	*catalog.Edge
	epochs peercall.EpochSpan
	// statedEpoch precedes that of the correction's time, and may precede the edge.
	statedEpoch traffic.Epoch
}

// CorrectDates implements api.Admin.
func (a *Admin) CorrectDates(ctx context.Context, correction api.DateCorrection) error {
	if origin := correction.AgeOrigin; !origin.IsZero() {
		// This machine's clock may be wrong, so an age counts back from the shard's.
		stated := &correction.Since
		if stated.IsZero() {
			stated = &correction.AsOf
		}
		*stated = a.clock.ReadClock().Add(-time.Since(origin) - origin.Sub(*stated))
	}
	request, err := newChange(ctx, a, correction)
	if err == nil {
		_, err = peercall.CommitDates.Call(ctx, a.committer, request)
	}
	return err
}

// CommitDates serves peercall.CommitDates. Its checks call other shards, and so precede commitChange.
func (a *Admin) CommitDates(ctx context.Context, request peercall.Change[api.DateCorrection]) (*emptypb.Empty, error) {
	correction := request.Value
	if !correction.AsOf.IsZero() {
		if err := a.voidReceipts(ctx, correction.Names, min(traffic.EpochAt(correction.AsOf), a.syncer.readCurrentEpoch()+1)); err != nil {
			return nil, err
		}
	}
	current, err := a.syncer.readBaseCatalog(ctx)
	if err != nil {
		return nil, err
	}
	// The change can erase a refused host, whose name then no longer resolves.
	statedTime := cmp.Or(correction.AsOf, correction.Since)
	edges, err := current.ResolveCorrected(correction.Names, traffic.EpochAt(statedTime))
	if err == nil && !correction.AsOf.IsZero() {
		err = current.CheckAmbiguousEnd(correction.Names, correction.AsOf)
	}
	if err != nil {
		return nil, convertCatalogError(err)
	}
	// An earlier start excludes no summary.
	shards, err := a.readOwners(ctx, current, slices.DeleteFunc(slices.Clone(edges), func(edge *catalog.Edge) bool {
		first, _ := current.FindEnrollment(edge.ID)
		return correction.AsOf.IsZero() && traffic.EpochAt(correction.Since) <= first
	}))
	if err != nil {
		return nil, err
	}
	change, exclusions, err := prepareCorrection(current, edges, shards, correction, a.clock.ReadClock())
	if err != nil {
		return nil, convertCatalogError(err)
	}
	for number, stored := range shards {
		onShard := slices.DeleteFunc(slices.Clone(exclusions), func(e exclusion) bool {
			return e.epochs.CountEpochs() == 0 || e.Shard != number && !slices.Contains(current.ListOwners(e.ID, e.epochs.First), number)
		})
		if err := a.checkExclusions(ctx, current, stored, onShard); err != nil {
			return nil, err
		}
	}
	announced, err := a.syncer.announceArrivals(ctx, current, change.Arrivals)
	timeText := statedTime.UTC().Format(time.RFC3339Nano) // A repeated age would give a later time.
	if err != nil {
		return nil, fmt.Errorf("the correction is refused; repeat the call with the time %s, because %w", timeText, err)
	}
	corrected, err := a.syncer.commitFenced(ctx, request.BaseVersion, func(newest *catalog.Catalog) (catalog.Change, error) {
		if announced != nil && (a.syncer.readCurrentEpoch() >= announced.LastChangeEpoch || newest.Announcement().OpeningVersion != announced.OpeningVersion) {
			return change, fmt.Errorf("%w: the announcement of the earlier start has expired; repeat the call with the time %s", query.ErrUnavailable, timeText)
		}
		return change, nil
	})
	if err != nil {
		return nil, err
	}
	var ids []traffic.EdgeID
	for _, edge := range edges {
		ids = append(ids, edge.ID)
	}
	if !correction.AsOf.IsZero() {
		if corrected, err = a.syncer.finishRemovals(ctx, corrected, selectFences(corrected, ids)); err != nil {
			return nil, fmt.Errorf("the correction is stored; repeat the call with the time %s, because %w", timeText, err)
		}
	}
	// A shard answers for past epochs without asking the first shard, so it would miss the correction.
	var owners []int
	for _, edge := range edges {
		owners = append(append(owners, current.ListOwners(edge.ID, 0)...), corrected.ListOwners(edge.ID, 0)...)
		// Any shard that lacks an earlier start may not ask the owner at all. A repeated call cannot tell how the start has moved.
		if first, _ := current.FindEnrollment(edge.ID); correction.AsOf.IsZero() && traffic.EpochAt(correction.Since) <= first {
			owners = corrected.ShardNumbers()
			break
		}
	}
	if err := a.syncer.waitForSyncs(ctx, corrected.Version(), owners); err != nil {
		return nil, errortype.Errorf(errortype.ErrShardUnconfirmed, "the correction is stored; repeat the call with the time %s, because %w", timeText, err)
	}
	return &emptypb.Empty{}, nil
}

// readOwners returns, by shard number, what the shards that have a record of one of edges store of them.
func (a *Admin) readOwners(ctx context.Context, current *catalog.Catalog, edges []*catalog.Edge) (map[int]peercall.SummaryEpochs, error) {
	shardIDs := map[int][]traffic.EdgeID{}
	for _, edge := range edges {
		for _, number := range current.ListOwners(edge.ID, 0) {
			shardIDs[number] = append(shardIDs[number], edge.ID)
		}
	}
	shards := map[int]peercall.SummaryEpochs{}
	for number, ids := range shardIDs {
		stored, err := peercall.ReadSummaryEpochs.Call(ctx, a.peers.CallShard(number), ids)
		if err != nil {
			return nil, err
		}
		shards[number] = stored
	}
	return shards, nil
}

func prepareCorrection(current *catalog.Catalog, edges []*catalog.Edge, shards map[int]peercall.SummaryEpochs, correction api.DateCorrection, now time.Time) (change catalog.Change, exclusions []exclusion, _ error) {
	if limit := now.Add(traffic.ClockTolerance); correction.Since.After(limit) || correction.AsOf.After(limit) {
		return change, nil, fmt.Errorf("%w: the time is in the future; the cluster's clock reads %s", query.ErrBadRequest, now.UTC().Format(time.RFC3339))
	}
	for _, edge := range edges {
		first, end := current.FindEnrollment(edge.ID)
		if !correction.AsOf.IsZero() {
			// Before feature version 4, a shard that copies a removal late gives the edge a later end.
			for _, stored := range shards {
				end = max(end, stored.EndEpochs[edge.ID])
			}
			// The epoch in which the traffic ended stays expected.
			endEpoch := max(first, traffic.EpochAt(correction.AsOf.Add(traffic.EpochDuration-1)))
			if endEpoch < end {
				change.Departures = append(change.Departures, catalog.Departure{Edge: edge.ID, EndEpoch: endEpoch})
				exclusions = append(exclusions, exclusion{Edge: edge, epochs: peercall.EpochSpan{First: endEpoch, End: end}, statedEpoch: traffic.EpochAt(correction.AsOf) - 1})
			}
			continue
		}
		firstEpoch := traffic.EpochAt(correction.Since)
		if firstEpoch < first && now.Sub(correction.Since) > catalog.MaxBackdating {
			return change, nil, fmt.Errorf("%w: since precedes the enrollment of edge %q, and is over 31 days ago", query.ErrBadRequest, edge.Name)
		}
		arrivals, err := current.PrepareArrival(edge, firstEpoch, !correction.AgeOrigin.IsZero())
		if err != nil {
			return change, nil, err
		}
		change.Arrivals = append(change.Arrivals, arrivals...)
		exclusions = append(exclusions, exclusion{Edge: edge, epochs: peercall.EpochSpan{First: first, End: firstEpoch}, statedEpoch: firstEpoch - 1})
	}
	return change, exclusions, nil
}

// checkExclusions returns errortype.ErrConflict if the shard that has replied with stored has a summary in one of them.
func (a *Admin) checkExclusions(ctx context.Context, current *catalog.Catalog, stored peercall.SummaryEpochs, exclusions []exclusion) error {
	for _, excluded := range exclusions {
		if span := stored.Spans[excluded.ID]; span.Intersect(excluded.epochs).CountEpochs() > 0 {
			return fmt.Errorf("%w: the time excludes a summary of edge %q, whose summaries cover %s to %s%s", errortype.ErrConflict, excluded.Name,
				span.First.Start().UTC().Format(time.RFC3339), span.End.Start().UTC().Format(time.RFC3339), current.DescribePrevious(excluded.Edge, excluded.statedEpoch))
		}
		if excluded.epochs.First < stored.Cutoff {
			if err := a.checkHistory(ctx, current, excluded, min(excluded.epochs.End, stored.Cutoff)); err != nil {
				return err
			}
		}
	}
	return nil
}

// checkHistory is checkExclusions for the epochs before end, whose indexes have expired. History counts an
// edge's missing epochs by period and does not date them, so a period with an excluded epoch must have no summary.
func (a *Admin) checkHistory(ctx context.Context, current *catalog.Catalog, excluded exclusion, end traffic.Epoch) error {
	request := query.Request{Start: excluded.epochs.First.Start(), End: end.Start(), Dimension: current.NewestSchema().Dimensions[0], Limit: 1}
	if request.Layer = current.Shard(excluded.Shard).Layer.Name; !excluded.HasTraffic(traffic.Ingress) {
		request.Direction = traffic.Egress
	}
	answer, err := a.dependencies.Query(ctx, request)
	if errors.Is(err, query.ErrNotFound) || errors.Is(err, query.ErrBadRequest) {
		return nil // No history has these epochs.
	} else if err != nil {
		return fmt.Errorf("read the history of edge %q: %w", excluded.Name, err)
	}
	var enrolled peercall.EpochSpan
	enrolled.First, enrolled.End = current.FindEnrollment(excluded.ID)
	enrolled.End = max(enrolled.End, excluded.epochs.End) // The edge's shard may have a later end.
	countedCount := enrolled.Intersect(peercall.EpochSpan{First: traffic.EpochAt(answer.Start), End: traffic.EpochAt(answer.End)}).CountEpochs()
	missingCount, err := countMissingEpochs(current, excluded.Edge, answer)
	if err != nil {
		return fmt.Errorf("read the history of edge %q: %w", excluded.Name, err)
	}
	countedCount -= missingCount
	if countedCount > 0 {
		return fmt.Errorf("%w: history counts %d summaries of edge %q between %s and %s, and cannot date them; choose a time at the boundary of one of its periods",
			errortype.ErrConflict, countedCount, excluded.Name, answer.Start.UTC().Format(time.RFC3339), answer.End.UTC().Format(time.RFC3339))
	}
	return nil
}

// countMissingEpochs returns a lower bound of the epochs of answer in which edge has no summary. A gap has only a name,
// which other edges may share, and one shard lists its gaps by ascending ID. The reason not_recorded can be permanent.
// It counts as no summary, because the store retains an unrecorded one, which peercall.SummaryEpochs.Spans then has.
func countMissingEpochs(current *catalog.Catalog, edge *catalog.Edge, answer *query.Answer) (int, error) {
	var counts []int
	for _, gap := range answer.Coverage.Missing {
		switch {
		case gap.Edge != edge.Name:
		case gap.IsUnbounded():
			return 0, nil // The edge has counts in those epochs.
		case gap.Reason == traffic.ReasonShardUnreachable || gap.Reason == traffic.ReasonShardRefused:
			return 0, errortype.Errorf(errortype.ErrPeerUnreachable, "it is missing for the reason %s", gap.Reason)
		default:
			counts = append(counts, max(gap.EpochCount, 1))
		}
	}
	covered, uncovered, shards := answer.Coverage.ListCoveredIDs(), roaring.New(), map[int]bool{}
	if len(counts) == 0 || covered.Contains(uint32(edge.ID)) {
		return 0, nil
	}
	for record := range current.ScanRecords(catalog.AnyShard, traffic.EpochAt(answer.Start), answer.Epoch) {
		if record.Name == edge.Name && !covered.Contains(uint32(record.ID)) {
			uncovered.Add(uint32(record.ID))
			shards[record.Shard] = true
		}
	}
	if len(shards) == 1 && int(uncovered.GetCardinality()) == len(counts) && uncovered.Contains(uint32(edge.ID)) {
		return counts[uncovered.Rank(uint32(edge.ID))-1], nil
	}
	return slices.Min(counts), nil
}

// ReadSummaryEpochs serves peercall.ReadSummaryEpochs.
func (s *Syncer) ReadSummaryEpochs(ctx context.Context, ids []traffic.EdgeID) (peercall.SummaryEpochs, error) {
	state, err := s.log.ReadState(ctx)
	if err != nil {
		return peercall.SummaryEpochs{}, err
	}
	return s.findSummarySpans(state, ids, 0)
}

// findSummarySpans describes the summaries of the edges with the given IDs. It may omit those before firstEpoch.
func (s *Syncer) findSummarySpans(state *store.State, ids []traffic.EdgeID, firstEpoch traffic.Epoch) (peercall.SummaryEpochs, error) {
	reply := peercall.SummaryEpochs{Cutoff: state.LateCutoff, Spans: map[traffic.EdgeID]peercall.EpochSpan{}, EndEpochs: map[traffic.EdgeID]traffic.Epoch{}}
	for _, id := range ids {
		_, reply.EndEpochs[id] = state.Catalog.FindEnrollment(id)
		if first, last, exists := state.FindSummaryEpochs(id); exists {
			reply.Spans[id] = peercall.EpochSpan{First: first, End: last + 1}
		}
	}
	if firstEpoch >= state.Cutoff {
		return reply, nil
	}
	err := s.store.ScanStoredEdges(func(epoch traffic.Epoch, stored *roaring.Bitmap) {
		for _, id := range ids {
			if stored.Contains(uint32(id)) {
				span := cmp.Or(reply.Spans[id], peercall.EpochSpan{First: epoch, End: epoch})
				reply.Spans[id] = peercall.EpochSpan{First: min(span.First, epoch), End: max(span.End, epoch+1)}
			}
		}
	})
	reply.Cutoff = s.store.State().LateCutoff // It may have risen during the scan.
	return reply, err
}
