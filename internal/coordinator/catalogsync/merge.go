package catalogsync

import (
	"bytes"
	"context"
	"fmt"
	"math"
	"slices"

	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/coordinator/peer"
	"github.com/rivermark/sketchmon/internal/coordinator/store"
	"github.com/rivermark/sketchmon/internal/customer"
	"github.com/rivermark/sketchmon/internal/errortype"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/peerpb"
)

// This file hands the changes that a recovery of the first shard has lost back to it. See journal/catalog-recovery.md.

// replaceLostChanges has the first shard merge the changes of current that recovery, a change of source, has lost.
// It then replaces them. With the merge in the same command, a lost edge is never unknown in between.
func (s *Syncer) replaceLostChanges(ctx context.Context, source peerpb.CoordinatorClient, current *catalog.Catalog, recovery catalog.Change) error {
	baseVersion, firstEpoch, err := s.findBranch(ctx, source, recovery)
	if err == nil && baseVersion != recovery.BaseVersion {
		err = s.member.CheckShardFeatures(catalog.ThirdFeatureVersion)
	}
	// On the first shard, an earlier recovery has discarded these changes of the backup.
	if err == nil && s.member.Shard != catalog.FirstShard {
		source = s.member.CallShard(catalog.FirstShard)
		err = s.sendLostChanges(ctx, current, current.DescribeLostChanges(baseVersion, firstEpoch, s.member.Store.State().HighestEpoch))
	}
	var changes []catalog.Change
	for version := baseVersion; err == nil; version = changes[len(changes)-1].Version {
		var page []catalog.Change
		if page, err = s.fetchChanges(ctx, source, version); len(page) == 0 {
			break
		}
		changes = append(changes, page...)
	}
	if err == nil {
		err = s.copyCustomerMaps(ctx, source, changes)
	}
	if err != nil {
		return err
	}
	if s.member.CheckShardFeatures(catalog.ThirdFeatureVersion) != nil {
		return s.proposeCopy(ctx, changes)
	}
	command, err := store.EncodeRollback(changes, baseVersion, current.Version(), s.readCurrentEpoch())
	if err != nil {
		return err
	}
	return s.member.ProposeCommand(ctx, command)
}

// findBranch returns the newest version that both this shard and source have, and the least UnconfirmedEpoch of the recoveries
// after it. That version precedes the BaseVersion of recovery if its backup has changes that an earlier recovery had discarded.
func (s *Syncer) findBranch(ctx context.Context, source peerpb.CoordinatorClient, recovery catalog.Change) (uint64, traffic.Epoch, error) {
	baseVersion, firstEpoch := recovery.BaseVersion, *recovery.UnconfirmedEpoch
	// One side has baseVersion. If the other lacks it, its next change is a recovery with an older base.
	for asked, other := s.member.CallShard(s.member.Shard), source; ; asked, other = other, asked {
		changes, err := s.fetchChanges(ctx, asked, baseVersion-1)
		if err != nil || len(changes) > 0 && changes[0].Version == baseVersion {
			return baseVersion, firstEpoch, err
		}
		if len(changes) == 0 || changes[0].BaseVersion == 0 {
			return 0, 0, fmt.Errorf("the first shard was restored to version %d of the catalog, which is older than the changes of shard %d; restore the first shard again while shard %d runs",
				baseVersion, s.member.Shard, s.member.Shard)
		}
		baseVersion, firstEpoch = changes[0].BaseVersion, min(firstEpoch, *changes[0].UnconfirmedEpoch)
	}
}

func (s *Syncer) sendLostChanges(ctx context.Context, current *catalog.Catalog, lost catalog.LostChanges) error {
	first := s.member.CallShard(catalog.FirstShard)
	alteredEpoch, isRecovered, err := s.member.Store.FindRecoveryAfter(lost.BaseVersion)
	if err != nil {
		return err
	} else if isRecovered {
		current.ExtendLostDates(&lost, alteredEpoch)
	}
	if lost.Dates != nil {
		// A restart erases refreshedEpoch. LimitCutoff has kept the cutoff from passing it.
		lost.Dates.UncopiedEpoch = max(traffic.Epoch(s.refreshedEpoch.Load())+1, s.member.Store.State().Cutoff)
	}
	err = s.member.Store.DescribeReplacedValues(&lost, math.MaxUint64)
	encoded, err := peer.EncodeJSON(lost, err)
	if err != nil {
		return err
	}
	request := &peerpb.LostChanges{Changes: encoded, Shard: int32(s.member.Shard)}
	if lost.Dates != nil {
		// A backup from before an upgrade has the earlier version, under which a merge would lose the dates.
		var reply *peerpb.CatalogVersion
		if reply, err = first.ReadCatalogVersion(ctx, &emptypb.Empty{}); err == nil && reply.FeatureVersion < catalog.ThirdFeatureVersion {
			err = fmt.Errorf("a merge of the catalogs needs feature version %d: start every coordinator of the restored first shard, with this release%.0w",
				catalog.ThirdFeatureVersion, errortype.ErrConflict)
		}
	} else if hasCustomerMap(lost.Effect) {
		request.CustomerMap, err = s.member.Store.ReadCustomerMap(lost.Effect.Schema.Customers.Digest)
	}
	if err == nil {
		_, err = first.MergeLostChanges(ctx, request)
	}
	return err
}

// MergeLostChanges implements peerpb.CoordinatorServer.
func (s *Syncer) MergeLostChanges(ctx context.Context, request *peerpb.LostChanges) (*emptypb.Empty, error) {
	lost, err := peer.DecodeJSON[catalog.LostChanges](request.Changes, nil)
	// Release 2b44958 omits the replaced values. This shard has those of the backup, since it has committed the recovery.
	if err == nil && lost.BasePeakPacketRates == nil {
		if _, err = s.readBaseCatalog(ctx); err == nil {
			err = s.member.Store.DescribeReplacedValues(&lost, lost.BaseVersion)
		}
	}
	if err == nil && lost.Dates != nil {
		_, err = s.commitChange(ctx, anyVersion, func(current *catalog.Catalog) (catalog.Change, error) {
			return s.prepareMerge(ctx, current, lost, int(request.Shard))
		})
	} else if err == nil {
		err = s.mergeWithoutDates(ctx, lost, request.CustomerMap)
	}
	return &emptypb.Empty{}, err
}

// prepareMerge returns the merge of lost, which the shard sender has, and stores the customer map that it names.
func (s *Syncer) prepareMerge(ctx context.Context, current *catalog.Catalog, lost catalog.LostChanges, sender int) (catalog.Change, error) {
	merged := current.PrepareMerge(lost)
	if err := s.member.CheckShardFeatures(catalog.ThirdFeatureVersion); err != nil || !hasCustomerMap(lost.Effect) {
		return merged, err
	}
	lostDigest := lost.Effect.Schema.Customers.Digest
	source := lost.Effect.Shards[slices.IndexFunc(lost.Effect.Shards, func(shard catalog.Shard) bool { return shard.Number == sender })]
	if err := s.copyCustomerMap(ctx, s.dialShard(source), lostDigest); err != nil || merged.Schema.Customers.Digest == lostDigest {
		return merged, err
	}
	renumbered, renumbering, err := s.renumberCustomers(lostDigest)
	if err != nil || renumbered == nil {
		return merged, err
	}
	merged = current.RenumberCustomers(renumbering, describeMap(renumbered).Compact()).PrepareMerge(lost)
	return merged, s.proposeCustomerMap(ctx, renumbered.Digest(), renumbered.Encode())
}

// renumberCustomers returns the newest customer map with the IDs of the stored map that has lostDigest, and how its IDs
// change. The map is nil if it has those IDs already. The newest map names the customers of every epoch.
func (s *Syncer) renumberCustomers(lostDigest uint64) (_ *customer.Map, renumbering catalog.Renumbering, _ error) {
	newest, err := s.customers.LoadNewest()
	if err != nil {
		return nil, renumbering, err
	}
	encoded, err := s.member.Store.ReadCustomerMap(lostDigest)
	if err != nil {
		return nil, renumbering, err
	}
	lost, err := customer.Decode(encoded)
	if err != nil {
		return nil, renumbering, err
	}
	names, retainedCount := newest.ListNames(), 0
	for retainedCount < min(len(names), lost.NameCount()) && names[retainedCount] == lost.ListNames()[retainedCount] {
		retainedCount++
	}
	if retainedCount == lost.NameCount() {
		return nil, renumbering, nil
	}
	renumbering = catalog.Renumbering{Digest: newest.Digest(), RetainedCount: retainedCount}
	// A customer without a prefix may have had one in an earlier map, and so needs an ID too.
	dictionary := customer.NewBuilder(lost)
	for _, name := range names[retainedCount:] {
		id, err := dictionary.AddName(name)
		if err != nil {
			return nil, renumbering, err
		}
		renumbering.IDs = append(renumbering.IDs, id)
	}
	var csv bytes.Buffer
	if err := newest.WriteCSV(&csv); err != nil {
		return nil, renumbering, err
	}
	renumbered, err := customer.ReadCSV(&csv, dictionary.Build())
	return renumbered, renumbering, err
}

// mergeWithoutDates serves a shard whose catalog precedes feature version 3.
func (s *Syncer) mergeWithoutDates(ctx context.Context, lost catalog.LostChanges, customerMap []byte) error {
	// Removals come first, because a lost enrollment may reuse the name of a removed edge.
	_, err := s.commitChange(ctx, anyVersion, func(current *catalog.Catalog) (catalog.Change, error) {
		return catalog.Change{Departures: current.PrepareDepartures(lost.Effect.Departures)}, nil
	})
	if err != nil {
		return err
	}
	_, err = s.commitChange(ctx, anyVersion, func(current *catalog.Catalog) (catalog.Change, error) {
		merged := current.PrepareMerge(lost)
		if merged.Schema == nil {
			return merged, nil
		}
		return merged, s.proposeCustomerMap(ctx, merged.Schema.Customers.Digest, customerMap)
	})
	return err
}
