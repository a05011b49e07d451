package catalogsync

import (
	"context"
	"fmt"

	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/proto/peerpb"
)

// AddRelays implements api.Admin.
func (a *Admin) AddRelays(ctx context.Context, relays []api.NewRelay) (added []api.AddedRelay, _ error) {
	request := &peerpb.RelayChange{}
	for _, relay := range relays {
		request.Added = append(request.Added, &peerpb.Relay{
			Name: relay.Name, Region: relay.Region, Address: relay.Address, TokenHash: relay.TokenHash, PublicKey: relay.PublicKey,
		})
	}
	if err := a.changeRelays(ctx, request); err != nil {
		return nil, err
	}
	current, err := a.syncer.ReadCatalog(ctx)
	if err != nil {
		return nil, err
	}
	for _, relay := range relays {
		number, _ := current.RegionShard(relay.Region)
		added = append(added, api.AddedRelay{Relay: relay.Relay, Coordinators: current.Shard(number).IngestAddresses(), Authority: a.dependencies.Authority})
	}
	return added, nil
}

// RemoveRelays implements api.Admin.
func (a *Admin) RemoveRelays(ctx context.Context, names []string) error {
	return a.changeRelays(ctx, &peerpb.RelayChange{RemovedNames: names})
}

func (a *Admin) changeRelays(ctx context.Context, request *peerpb.RelayChange) (err error) {
	if request.BaseVersion, err = a.readBaseVersion(ctx); err == nil {
		_, err = a.committer.CommitRelays(ctx, request)
	}
	return err
}

// CommitRelays implements peerpb.CoordinatorServer.
func (a *Admin) CommitRelays(ctx context.Context, request *peerpb.RelayChange) (*emptypb.Empty, error) {
	var requested []catalog.Relay
	for _, relay := range request.GetAdded() {
		requested = append(requested, catalog.Relay{
			Name: relay.GetName(), Region: relay.GetRegion(), Address: relay.GetAddress(), TokenHash: relay.GetTokenHash(), PublicKey: relay.GetPublicKey(),
		})
	}
	_, err := a.syncer.commitChange(ctx, request.GetBaseVersion(), func(current *catalog.Catalog) (catalog.Change, error) {
		change, err := current.PrepareRelays(requested)
		for _, name := range request.GetRemovedNames() {
			if _, exists := current.FindRelay(name); exists {
				change.RemovedRelays = append(change.RemovedRelays, name)
			} else if !current.HasRemovedRelay(name) {
				return catalog.Change{}, fmt.Errorf("%w: no relay has the name %q", query.ErrNotFound, name)
			}
		}
		return change, err
	})
	return &emptypb.Empty{}, err
}
