package catalogsync

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/coordinator/peercall"
	"github.com/rivermark/sketchmon/internal/coordinator/storage/store"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/proto/peerpb"
)

// errSlowSync indicates changes that are large, or need a customer map.
var errSlowSync = errors.New("the copy of a customer map is in progress, or that of another large change")

// slowSync is a request to runSlowSyncs.
type slowSync struct {
	source peerpb.CoordinatorClient
	result chan<- error
}

// syncCatalog applies to this shard the changes that the shard source has and it lacks. Any member may call it.
// Every query that sees a newer catalog does, so a slow copy runs once, and continues after its caller's deadline.
func (s *Syncer) syncCatalog(ctx context.Context, source peerpb.CoordinatorClient) error {
	if err := s.syncChanges(ctx, source, false); !errors.Is(err, errSlowSync) {
		return err
	}
	result := make(chan error, 1)
	for requests := s.slowSyncs; ; requests = nil {
		select {
		case requests <- slowSync{source, result}:
		case err := <-result:
			return err
		case <-ctx.Done():
			return fmt.Errorf("%w: shard %d: %w", query.ErrUnavailable, s.shard, errSlowSync)
		}
	}
}

// runSlowSyncs serves slowSyncs until ctx ends. Each call and proposal of a copy has a timeout, and the whole copy has none.
func (s *Syncer) runSlowSyncs(ctx context.Context) {
	for {
		select {
		case request := <-s.slowSyncs:
			request.result <- s.syncChanges(ctx, request.source, true)
		case <-ctx.Done():
			return
		}
	}
}

// syncChanges returns errSlowSync in place of a slow copy, unless mayBeSlow is set.
func (s *Syncer) syncChanges(ctx context.Context, source peerpb.CoordinatorClient, mayBeSlow bool) error {
	for {
		// The seal is read first, so the source is of a generation that it admits.
		state := s.store.State()
		current := state.Catalog
		changes, err := s.fetchChanges(ctx, source, current.Version(), mayBeSlow)
		if err != nil || len(changes) == 0 {
			return err
		}
		if changes[0].Excludes(current.Version()) {
			return s.retireForeignLog(current.Version())
		}
		if !mayBeSlow && slices.ContainsFunc(changes, hasCustomerMap) {
			return errSlowSync
		}
		if err = s.syncCustomerMaps(ctx, source, changes); err == nil {
			err = s.proposeSyncedChanges(ctx, state.Seal, changes, mayBeSlow)
		}
		// A mismatch is expected only if another member has copied changes meanwhile.
		if err != nil && (!errors.Is(err, catalog.ErrVersionMismatch) || s.store.State().Catalog.Version() == current.Version()) {
			return err
		}
	}
}

// fetchChanges returns a page of the changes of source that follow version.
func (s *Syncer) fetchChanges(ctx context.Context, source peerpb.CoordinatorClient, version uint64, mayBeSlow bool) ([]catalog.Change, error) {
	request := &peerpb.CatalogVersion{Version: version, FeatureVersion: uint32(s.store.State().FeatureVersion), AcceptsChunks: true}
	callContext, cancel := context.WithTimeout(ctx, syncTimeout)
	defer cancel()
	changes, err := peercall.ReadChanges.Call(callContext, source, request)
	if err != nil || len(changes) == 0 || changes[0].Version != 0 {
		return changes, err
	} else if !mayBeSlow {
		return nil, errSlowSync
	}
	changes[0], err = fetchChunkedChange(ctx, source, request)
	return changes, err
}

func (s *Syncer) proposeSyncedChanges(ctx context.Context, seal uint64, changes []catalog.Change, mayBeSlow bool) error {
	commands, err := s.store.EncodeCopy(changes, s.readCurrentEpoch(), seal)
	if err != nil {
		return err
	}
	last := len(commands) - 1
	if last > 0 && !mayBeSlow {
		return errSlowSync
	}
	if err := s.startUpload().proposeChunks(ctx, commands[:last]...); err != nil {
		return err
	}
	return s.proposeWithTimeout(ctx, commands[last])
}

// retireForeignLog makes this shard a copy, because the cluster's log lacks its version of the catalog. It returns that reason.
func (s *Syncer) retireForeignLog(version uint64) error {
	reason := fmt.Sprintf("shard %d has version %d of the catalog, which a recovery of the first shard has discarded", s.shard, version)
	s.activity.Retire(reason)
	return fmt.Errorf("%w: %s", query.ErrUnavailable, reason)
}

func hasCustomerMap(change catalog.Change) bool {
	return change.Schema != nil && change.Schema.Customers.Digest != 0
}

// syncCustomerMaps stores the maps that changes name. Only a change of the catalog deletes a chunk, so
// they are complete for a command that depends on a version that the caller has read before.
func (s *Syncer) syncCustomerMaps(ctx context.Context, source peerpb.CoordinatorClient, changes []catalog.Change) (err error) {
	for _, change := range changes {
		if err == nil && hasCustomerMap(change) {
			err = s.syncCustomerMap(ctx, source, change.Schema.Customers.Digest)
		}
	}
	return err
}

// syncCustomerMap skips the chunks that an earlier call or another member has stored.
func (s *Syncer) syncCustomerMap(ctx context.Context, source peerpb.CoordinatorClient, digest uint64) error {
	for index, upload := uint64(0), s.startUpload(); ; index++ {
		if stored, err := s.store.ReadCustomerMapChunk(digest, index); err != nil {
			return err
		} else if stored != nil {
			continue
		}
		callContext, cancel := context.WithTimeout(ctx, chunkTimeout)
		reply, err := source.ReadCustomerMap(callContext, &peerpb.CustomerMapRequest{Digest: digest, ChunkIndex: &index})
		if cancel(); err != nil || len(reply.Encoded) == 0 {
			return err
		}
		if err := upload.proposeChunks(ctx, store.EncodeCustomerMapChunk(digest, index, reply.Encoded)); err != nil {
			return err
		}
	}
}
