package catalogsync

import (
	"context"
	"fmt"
	"slices"

	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/peerpb"
)

// comparisonPageSize limits the number of edges in one request of unifyDates.
const comparisonPageSize = 4096

// raiseFeatureVersions raises the version of this shard and, on the first shard, that of the catalog.
func (s *Syncer) raiseFeatureVersions(ctx context.Context) error {
	if err := s.features.RaiseFeatureVersion(ctx); err != nil {
		return err
	}
	current := s.store.State().Catalog
	version := s.features.FindCommonFeatureVersion(current)
	if s.shard != catalog.FirstShard || version <= current.FeatureVersion() {
		return nil
	}
	if current.FeatureVersion() < catalog.ThirdFeatureVersion {
		version = min(version, catalog.ThirdFeatureVersion) // unifyDates needs that.
	} else if current.FeatureVersion() == catalog.ThirdFeatureVersion {
		if err := s.unifyDates(ctx, current); err != nil {
			return err
		}
	}
	_, err := s.commitChange(ctx, 0, func(current *catalog.Catalog) (catalog.Change, error) {
		if min(version, s.features.FindCommonFeatureVersion(current)) <= current.FeatureVersion() {
			return catalog.Change{}, nil
		}
		change := catalog.Change{FeatureVersion: version}
		if current.FeatureVersion() < catalog.FourthFeatureVersion && version >= catalog.FourthFeatureVersion {
			if err := s.checkNoDelayedEnds(ctx, current); err != nil {
				return catalog.Change{}, err
			}
			for _, ends := range s.oneSidedEnds {
				change.DelayedEnds = append(change.DelayedEnds, current.PrepareDelayedEnds(ends).DelayedEnds...)
			}
		}
		return change, nil
	})
	return err
}

func listFurtherShards(current *catalog.Catalog) []int {
	return slices.DeleteFunc(current.ShardNumbers(), func(number int) bool { return number == catalog.FirstShard })
}

// checkNoDelayedEnds fails unless every shard has copied current, and has passed on each date that it has altered.
func (s *Syncer) checkNoDelayedEnds(ctx context.Context, current *catalog.Catalog) error {
	for _, number := range listFurtherShards(current) {
		reply, err := s.peers.ReadShard(number).ReadEnrollments(ctx, &peerpb.EdgesRequest{Sender: s.describeSender(current)})
		if err != nil {
			return err
		} else if reply.HasDelayedEnds {
			return fmt.Errorf("the upgrade waits for shard %d to pass on the ends of its removed edges", number)
		}
	}
	return nil
}

// unifyDates gives each edge of current the same dates on every shard. Before feature version 3, a shard did not list the
// dates that it altered: it could end its own edge later, and then start the next edge of that name later too.
func (s *Syncer) unifyDates(ctx context.Context, current *catalog.Catalog) error {
	var ids []uint32
	for _, record := range current.Edges() {
		if record.ID >= s.nextComparedID {
			ids = append(ids, uint32(record.ID))
		}
	}
	for page := range slices.Chunk(slices.Compact(ids), comparisonPageSize) {
		for _, number := range listFurtherShards(current) {
			if err := s.compareDates(ctx, number, page); err != nil {
				return fmt.Errorf("compare the edges' dates with those of shard %d: %w", number, err)
			}
		}
		s.nextComparedID = traffic.EdgeID(page[len(page)-1] + 1)
	}
	return nil
}

func (s *Syncer) compareDates(ctx context.Context, number int, ids []uint32) error {
	request := &peerpb.EdgesRequest{Sender: s.describeSender(s.store.State().Catalog), EdgeIds: ids}
	reply, err := s.peers.ReadShard(number).ReadEnrollments(ctx, request)
	if err != nil {
		return err
	}
	reported := catalog.DelayedEnds{Version: reply.CatalogVersion}
	for index, message := range reply.Spans[:min(len(ids), len(reply.Spans))] {
		span := decodeSpan(message)
		reported.Ends = append(reported.Ends, catalog.DelayedEnd{Edge: traffic.EdgeID(ids[index]), FirstEpoch: span.FirstEpoch, EndEpoch: span.EndEpoch})
	}
	oneSided := s.store.State().Catalog.SelectOneSidedEnds(reported)
	_, err = s.commitChange(ctx, anyVersion, func(current *catalog.Catalog) (catalog.Change, error) {
		return current.PrepareCommonDates(reported, s.readCurrentEpoch())
	})
	if err == nil && len(oneSided.Ends) > 0 {
		s.oneSidedEnds = append(s.oneSidedEnds, oneSided)
	}
	return err
}

// ReadEnrollments implements peerpb.CoordinatorServer.
func (s *Syncer) ReadEnrollments(ctx context.Context, request *peerpb.EdgesRequest) (*peerpb.EdgeSpans, error) {
	state, ids, err := s.readStateForEdges(ctx, request)
	if err != nil {
		return nil, err
	}
	reply := &peerpb.EdgeSpans{CatalogVersion: state.Catalog.Version(), HasDelayedEnds: len(state.Catalog.ListDelayedEnds().Ends) > 0}
	for _, id := range ids {
		first, end := state.Catalog.FindEnrollment(id)
		reply.Spans = append(reply.Spans, &peerpb.EdgeSpan{FirstEpoch: int64(first), EndEpoch: int64(end)})
	}
	return reply, nil
}
