package catalogsync

import (
	"context"
	"fmt"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/coordinator/peercall"
	"github.com/rivermark/sketchmon/internal/errortype"
	"github.com/rivermark/sketchmon/internal/setup/credential"
	"github.com/rivermark/sketchmon/internal/stats/query"
)

// anyVersion is the base version of a change whose late copies change nothing.
const anyVersion = ^uint64(0)

func describeJoinToken(token catalog.JoinToken) api.JoinToken {
	return api.JoinToken{
		JoinTokenLimits: api.JoinTokenLimits{
			Name:           token.Name,
			Region:         token.Region,
			Layer:          token.Layer,
			MaxJoinCount:   token.MaxJoinCount,
			ExpiresAt:      token.ExpiresAt,
			PeakPacketRate: token.PeakPacketRate,
			Labels:         token.Labels,
		},
		JoinCount: token.JoinCount, IsRevoked: token.IsRevoked, IsLeaked: token.IsLeaked(),
	}
}

// CreateJoinToken implements api.Admin.
func (a *Admin) CreateJoinToken(ctx context.Context, token api.NewJoinToken) (api.CreatedJoinToken, error) {
	if err := token.Validate(a.clock.ReadClock()); err != nil {
		return api.CreatedJoinToken{}, errortype.Errorf(query.ErrBadRequest, "%w", err)
	}
	// An earlier release would store the token without these.
	if err := a.features.CheckClusterFeatures(catalog.FourthFeatureVersion); err != nil && (len(token.Labels) > 0 || token.Layer != "") {
		return api.CreatedJoinToken{}, fmt.Errorf("labels or a layer: %w", err)
	}
	return peercall.CommitJoinToken.Call(ctx, a.committer, catalog.JoinToken{
		Name:           token.Name,
		Region:         token.Region,
		Layer:          token.Layer,
		TokenHash:      token.TokenHash,
		MaxJoinCount:   token.MaxJoinCount,
		ExpiresAt:      token.ExpiresAt.UTC(),
		PeakPacketRate: token.PeakPacketRate,
		Labels:         token.Labels.Merge(nil),
	})
}

// CommitJoinToken serves peercall.CommitJoinToken.
func (a *Admin) CommitJoinToken(ctx context.Context, requested catalog.JoinToken) (api.CreatedJoinToken, error) {
	current, err := a.syncer.commitChange(ctx, anyVersion, func(current *catalog.Catalog) (catalog.Change, error) {
		tokens, err := current.PrepareJoinToken(requested, a.clock.ReadClock())
		return catalog.Change{JoinTokens: tokens}, err
	})
	if err != nil {
		return api.CreatedJoinToken{}, err
	}
	token, err := current.FindJoinToken(requested.TokenHash)
	number, _ := current.RegionShard(token.Region)
	return api.CreatedJoinToken{
		JoinToken: describeJoinToken(token), Coordinators: current.Shard(number).IngestAddresses(), Authority: a.dependencies.Authority,
		ClusterID: credential.ComputeClusterID(current.NewestSchema().HashSecret),
	}, err
}

// ListJoinTokens implements api.Admin.
func (a *Admin) ListJoinTokens(ctx context.Context) ([]api.JoinToken, error) {
	current, err := a.syncer.ReadCatalog(ctx)
	if err != nil {
		return nil, err
	}
	tokens := []api.JoinToken{}
	for _, token := range current.ListJoinTokens() {
		tokens = append(tokens, describeJoinToken(token))
	}
	return tokens, nil
}

// RevokeJoinToken implements api.Admin.
func (a *Admin) RevokeJoinToken(ctx context.Context, name string, isLeaked bool) (api.JoinToken, error) {
	if isLeaked {
		return peercall.CommitJoinTokenLeak.Call(ctx, a.committer, name)
	}
	return peercall.CommitJoinTokenRevocation.Call(ctx, a.committer, name)
}

// CommitJoinTokenRevocation serves peercall.CommitJoinTokenRevocation.
func (a *Admin) CommitJoinTokenRevocation(ctx context.Context, name string) (api.JoinToken, error) {
	return a.commitRevocation(ctx, name, false)
}

// CommitJoinTokenLeak serves peercall.CommitJoinTokenLeak.
func (a *Admin) CommitJoinTokenLeak(ctx context.Context, name string) (api.JoinToken, error) {
	return a.commitRevocation(ctx, name, true)
}

func (a *Admin) commitRevocation(ctx context.Context, name string, isLeaked bool) (api.JoinToken, error) {
	var token catalog.JoinToken
	_, err := a.syncer.commitChange(ctx, anyVersion, func(current *catalog.Catalog) (catalog.Change, error) {
		var exists bool
		if token, exists = current.JoinToken(name); !exists {
			return catalog.Change{}, fmt.Errorf("%w: no join token has the name %q", query.ErrNotFound, name)
		}
		change := current.PrepareRevocation(token, isLeaked)
		if len(change.JoinTokens) > 0 {
			token = change.JoinTokens[0]
		}
		return change, nil
	})
	return describeJoinToken(token), err
}
