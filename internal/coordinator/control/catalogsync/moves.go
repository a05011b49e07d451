package catalogsync

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/coordinator/peercall"
	"github.com/rivermark/sketchmon/internal/coordinator/storage/feed"
	"github.com/rivermark/sketchmon/internal/errortype"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/peerpb"
)

// forwardTimeout is below the time after which an edge ends a silent stream.
const forwardTimeout = 5 * time.Second

// ListRegions implements api.Admin.
func (a *Admin) ListRegions(ctx context.Context) ([]api.Region, error) {
	current, err := a.syncer.ReadCatalog(ctx)
	if err != nil {
		return nil, err
	}
	var names []string
	for _, number := range current.ShardNumbers() {
		names = append(names, current.ListRegions(number)...)
	}
	for _, fence := range current.ListFences() {
		names = append(names, fence.Region)
	}
	slices.Sort(names)
	return describeRegions(current, slices.Compact(names)), nil
}

func describeRegions(current *catalog.Catalog, names []string) []api.Region {
	movingTo := map[string]*int{}
	for _, fence := range current.ListFences() {
		movingTo[fence.Region] = &fence.To
	}
	regions := make([]api.Region, len(names))
	for index, name := range names {
		number, _ := current.RegionShard(name)
		regions[index] = api.Region{Name: name, Shard: number, Layer: current.Shard(number).Layer.Name, EdgeCount: current.CountRegionEdges(name), FirstEpoch: current.FindLastMove(name).FirstEpoch, MovingTo: movingTo[name]}
	}
	return regions
}

// MoveRegions implements api.Admin.
func (a *Admin) MoveRegions(ctx context.Context, move api.RegionMove) ([]api.Region, error) {
	request, err := newChange(ctx, a, move)
	if err != nil {
		return nil, err
	}
	return peercall.CommitMove.Call(ctx, a.committer, request)
}

// CommitMove serves peercall.CommitMove. If it stops after the fence, the leader's resumeMoves decides the move.
func (a *Admin) CommitMove(ctx context.Context, request peercall.Change[api.RegionMove]) ([]api.Region, error) {
	move := request.Value
	current, err := a.syncer.commitChange(ctx, request.BaseVersion, func(current *catalog.Catalog) (catalog.Change, error) {
		return current.PrepareFences(move.Regions, move.Shard, a.syncer.readCurrentEpoch()+1)
	})
	if err != nil {
		return nil, err
	}
	current, causes, err := a.syncer.decideMoves(ctx, current)
	if err != nil {
		return nil, err
	}
	regions := describeRegions(current, move.Regions)
	for _, region := range regions {
		if region.Shard != move.Shard {
			// The cause is not wrapped, so that no caller repeats the move.
			return nil, fmt.Errorf("%w: the move was aborted, and region %q stays on shard %d: %s", errortype.ErrConflict, region.Name, region.Shard,
				errors.Join(errors.New("it needs both shards and agreeing clocks"), causes[region.Name]).Error())
		}
	}
	return regions, nil
}

// resumeMoves decides the moves that have only a fence.
func (s *Syncer) resumeMoves(ctx context.Context) error {
	current := s.store.State().Catalog
	if len(current.ListFences()) == 0 {
		return nil
	}
	_, causes, err := s.decideMoves(ctx, current)
	for region, cause := range causes {
		s.logger.Warn("a shard has not confirmed a move", "region", region, "error", cause)
	}
	return err
}

// decideMoves commits each fence of fenced that both its shards confirm, and aborts the others, so that no
// epoch waits for a shard that is down. It returns a catalog without those fences, and why each region was aborted.
func (s *Syncer) decideMoves(ctx context.Context, fenced *catalog.Catalog) (_ *catalog.Catalog, causes map[string]error, _ error) {
	fences := fenced.ListFences()
	if len(fences) == 0 {
		return fenced, nil, nil
	}
	confirmations := map[int]func() (*peerpb.CatalogConfirmation, error){}
	for _, fence := range fences {
		for _, number := range []int{fence.From, fence.To} {
			confirmations[number] = sync.OnceValues(func() (*peerpb.CatalogConfirmation, error) {
				return s.peers.ReadShard(number).ConfirmCatalog(ctx, s.describeSender(fenced))
			})
		}
	}
	var calls sync.WaitGroup
	for confirm := range maps.Values(confirmations) {
		calls.Go(func() { _, _ = confirm() })
	}
	calls.Wait()
	decisions, causes := map[catalog.Fence]catalog.MoveDecision{}, map[string]error{}
	for _, fence := range fences {
		confirmation, fromErr := confirmations[fence.From]()
		_, toErr := confirmations[fence.To]()
		future, isFuture := confirmation.GetFutureSummaries()[fence.Region]
		if highest := traffic.Epoch(confirmation.GetHighestEpoch()); fromErr == nil && highest >= fence.FirstEpoch && !isFuture {
			fromErr = fmt.Errorf("shard %d already has summaries of epoch %d, and the move starts in epoch %d", fence.From, highest, fence.FirstEpoch)
		}
		cause := errors.Join(fromErr, toErr)
		if decisions[fence] = (catalog.MoveDecision{ShouldCommit: cause == nil, Exclusion: decodeExclusion(future)}); cause != nil {
			causes[fence.Region] = cause
		}
	}
	current, err := s.commitChange(ctx, anyVersion, func(current *catalog.Catalog) (catalog.Change, error) { return current.PrepareDecision(decisions), nil })
	return current, causes, err
}

// decodeExclusion returns nil if future, which may be nil, has no edge.
func decodeExclusion(future *peerpb.FutureSummaries) *catalog.MoveExclusion {
	if len(future.GetEdgeIds()) == 0 {
		return nil
	}
	span := decodeSpan(future.Epochs)
	exclusion := &catalog.MoveExclusion{FirstEpoch: span.FirstEpoch, EndEpoch: span.EndEpoch}
	for _, id := range future.EdgeIds {
		exclusion.Edges = append(exclusion.Edges, traffic.EdgeID(id))
	}
	return exclusion
}

func (s *Syncer) describeSender(current *catalog.Catalog) *peerpb.Sender {
	return &peerpb.Sender{Shard: int32(s.shard), CatalogVersion: current.Version()}
}

// ConfirmCatalog implements peerpb.CoordinatorServer.
func (s *Syncer) ConfirmCatalog(ctx context.Context, sender *peerpb.Sender) (*peerpb.CatalogConfirmation, error) {
	if _, err := s.log.ReadState(ctx); err != nil {
		return nil, err
	}
	state, err := s.ReachCatalogVersion(ctx, sender)
	if err != nil {
		return nil, err
	}
	confirmation := &peerpb.CatalogConfirmation{HighestEpoch: int64(state.HighestEpoch), FutureSummaries: map[string]*peerpb.FutureSummaries{}}
	for _, fence := range state.Catalog.ListFences() {
		later := state.Feed.From(fence.FirstEpoch)
		// A summary of an epoch that has begun shows that the first shard's clock is behind.
		isFuture := fence.FirstEpoch >= state.Cutoff && later.Len() > 0 && later.At(0).Epoch > max(fence.FirstEpoch, s.readCurrentEpoch())
		if isFuture && fence.From == s.shard && state.Catalog.FeatureVersion() >= catalog.FourthFeatureVersion {
			confirmation.FutureSummaries[fence.Region] = describeSummaries(state.Catalog, later, fence.Region)
		}
	}
	return confirmation, nil
}

// describeSummaries bounds the summaries in stored that are of region.
func describeSummaries(current *catalog.Catalog, stored feed.Feed, region string) *peerpb.FutureSummaries {
	edges, span := roaring.New(), catalog.Span{}
	for entry := range stored.All() {
		for id := range roaring.Values(entry.Stored) {
			if records := current.ListRecordsUntil(traffic.EdgeID(id), entry.Epoch); len(records) > 0 && records[0].Region == region {
				edges.Add(id)
				span = span.Include(catalog.Span{FirstEpoch: entry.Epoch, EndEpoch: entry.Epoch + 1})
			}
		}
	}
	return &peerpb.FutureSummaries{EdgeIds: edges.ToArray(), Epochs: &peerpb.EdgeSpan{FirstEpoch: int64(span.FirstEpoch), EndEpoch: int64(span.EndEpoch)}}
}

// ForwardSummary implements ingest.Shards.
func (s *Syncer) ForwardSummary(ctx context.Context, owner int, request *peerpb.ForwardedSummary) (*peerpb.SummaryOutcome, error) {
	request.Sender = s.describeSender(s.store.State().Catalog)
	return s.peers.ReadShardWithin(owner, forwardTimeout).SubmitSummary(ctx, request)
}

// ReadShardBlob implements ingest.Shards.
func (s *Syncer) ReadShardBlob(ctx context.Context, number int, name string) ([]byte, error) {
	blob, err := s.peers.ReadShard(number).ReadBlob(ctx, &peerpb.BlobName{Name: name})
	return blob.GetData(), err
}

// CheckReported implements ingest.Shards.
func (s *Syncer) CheckReported(ctx context.Context, id traffic.EdgeID, epoch traffic.Epoch) error {
	state := s.store.State()
	isStored, cutoff := state.Epoch(epoch).Stored.Contains(uint32(id)), state.Cutoff
	owner, _ := state.Catalog.FindOwner(id, epoch)
	if owner != s.shard {
		stored, err := peercall.ReadSummaryEpochs.Call(ctx, s.peers.ReadShard(owner), []traffic.EdgeID{id})
		if err != nil {
			return err
		}
		isStored, cutoff = stored.Spans[id].Intersect(peercall.EpochSpan{First: epoch, End: epoch + 1}).CountEpochs() > 0, stored.Cutoff
	}
	if first, _ := state.Catalog.FindEnrollment(id); !isStored && (epoch >= cutoff || epoch < first) {
		return fmt.Errorf("shard %d has no summary of edge %d for that epoch", owner, id)
	}
	return nil
}
