package catalogsync

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/rivermark/sketchmon/internal/actor"
	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/errortype"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/proto/peerpb"
)

func (a *Admin) describeToken(token catalog.APIToken) api.Token {
	described := api.Token{Name: token.Name, Role: api.RoleRead, Customer: token.Customer, State: api.TokenUsable, CreatedAt: token.CreatedAt, ExpiresAt: token.ExpiresAt}
	if token.IsAdmin {
		described.Role = api.RoleAdmin
	}
	if !token.RevokedAt.IsZero() {
		described.State = api.TokenRevoked
	} else if !token.IsUsable(a.clock.ReadClock()) {
		described.State = api.TokenExpired
	}
	return described
}

// FindToken implements api.Access.
func (a *Admin) FindToken(ctx context.Context, tokenHash []byte) (_ api.Token, exists bool, barrierErr error) {
	_, barrierErr = a.log.ReadState(ctx)
	// This shard may have yet to copy the token's creation.
	if _, exists = a.store.State().Catalog.FindAPIToken(tokenHash); !exists && barrierErr == nil {
		ctx, cancel := context.WithTimeout(ctx, refreshTimeout)
		defer cancel()
		barrierErr = a.AwaitCatalog(ctx)
	}
	current := a.store.State().Catalog
	token, exists := current.FindAPIToken(tokenHash)
	return a.describeToken(token), exists, cmp.Or(barrierErr, current.CheckCopied(a.syncer.shard))
}

// checkActorToken fails if the token that has authorized the call of ctx is no longer usable in current, which its change is to follow.
// A restored copy may lack that token until an activation, which the token can request, has adopted it from another shard.
func (s *Syncer) checkActorToken(ctx context.Context, current *catalog.Catalog) error {
	if token, exists := current.FindAPIToken(actor.FindTokenHash(ctx)); exists && !token.IsUsable(s.clock.ReadClock()) {
		return fmt.Errorf("%w: token %q was revoked or has expired during the call", errortype.ErrConflict, token.Name)
	}
	return nil
}

// rowDigests has the arguments of catalog.PrepareCustomerTokens.
type rowDigests struct{ dropped, added map[string]uint64 }

// describeAffectedToken is findConfirmationReason for the usable tokens of the names that a map drops, or adds with other rows.
func (a *Admin) describeAffectedToken(current *catalog.Catalog, digests rowDigests) (reason string) {
	now, isBound := a.clock.ReadClock(), current.FeatureVersion() >= catalog.FifthFeatureVersion
	for _, token := range current.ListAPITokens() {
		_, isDropped := digests.dropped[token.Customer]
		switch digest, isAdded := digests.added[token.Customer]; {
		case !token.IsUsable(now):
		case isAdded && !isBound:
			return fmt.Sprintf("reuses the name %q, whose traffic the earlier token %q would read unless it is revoked", token.Customer, token.Name)
		case isAdded && digest != token.DroppedDigest:
			return fmt.Sprintf("reuses the name %q with other addresses, which revokes the earlier token %q", token.Customer, token.Name)
		case isDropped:
			reason = fmt.Sprintf("drops customer %q, whose token %q stays usable until it is revoked", token.Customer, token.Name)
		}
	}
	return reason
}

func (a *Admin) validateToken(token api.NewToken) error {
	switch {
	case token.Role != api.RoleRead && token.Role != api.RoleAdmin:
		return fmt.Errorf("role %q is not one of %s, %s", token.Role, api.RoleRead, api.RoleAdmin)
	case token.Customer != "" && token.Role != api.RoleRead:
		return fmt.Errorf("a token for one customer has the role %s, not %s", api.RoleRead, token.Role)
	case len(token.TokenHash) != sha256.Size:
		return fmt.Errorf("token_hash has %d bytes, expected %d", len(token.TokenHash), sha256.Size)
	case !token.ExpiresAt.IsZero() && !token.ExpiresAt.After(a.clock.ReadClock()):
		return fmt.Errorf("expires_at %s is not in the future", token.ExpiresAt.UTC().Format(time.RFC3339))
	}
	return catalog.CheckTokenName(token.Name)
}

// checkCustomer accepts the empty name, and one that any customer map has had.
func (a *Admin) checkCustomer(ctx context.Context, name string) error {
	if name == "" {
		return nil
	}
	current, err := a.syncer.ReadCatalog(ctx)
	if err != nil {
		return err
	}
	customers, err := a.syncer.customers.LoadNames(current.NewestSchema())
	if err == nil && !slices.Contains(customers.ListNames(), name) {
		err = query.NewBadRequest("the customer map has no customer %q", name)
	}
	return err
}

// CreateToken implements api.Access.
func (a *Admin) CreateToken(ctx context.Context, token api.NewToken) (api.Token, error) {
	if err := a.validateToken(token); err != nil {
		return api.Token{}, errortype.Errorf(query.ErrBadRequest, "%w", err)
	}
	if err := a.features.CheckClusterFeatures(catalog.FourthFeatureVersion); err != nil {
		return api.Token{}, fmt.Errorf("named tokens: %w", err)
	}
	if err := a.checkCustomer(ctx, token.Customer); err != nil {
		return api.Token{}, err
	}
	request := &peerpb.APIToken{Name: token.Name, Customer: token.Customer, TokenHash: token.TokenHash, IsAdmin: token.Role == api.RoleAdmin}
	if !token.ExpiresAt.IsZero() {
		request.ExpiryUnixSeconds = token.ExpiresAt.Unix()
	}
	if _, err := a.committer.CommitAPIToken(ctx, request); err != nil {
		return api.Token{}, err
	}
	current, err := a.syncer.ReadCatalog(ctx)
	if err != nil {
		return api.Token{}, err
	}
	created, _ := current.FindAPIToken(token.TokenHash)
	return a.describeToken(created), nil
}

// CommitAPIToken implements peerpb.CoordinatorServer.
func (a *Admin) CommitAPIToken(ctx context.Context, request *peerpb.APIToken) (*emptypb.Empty, error) {
	token := catalog.APIToken{Name: request.GetName(), TokenHash: request.GetTokenHash(), IsAdmin: request.GetIsAdmin(), Customer: request.GetCustomer()}
	if request.GetExpiryUnixSeconds() != 0 {
		token.ExpiresAt = time.Unix(request.GetExpiryUnixSeconds(), 0).UTC()
	}
	_, err := a.syncer.commitChange(ctx, anyVersion, func(current *catalog.Catalog) (catalog.Change, error) {
		return current.PrepareAPIToken(token, a.clock.ReadClock())
	})
	return &emptypb.Empty{}, err
}

// ListTokens implements api.Access.
func (a *Admin) ListTokens(ctx context.Context) ([]api.Token, error) {
	current, err := a.syncer.ReadCatalog(ctx)
	if err != nil {
		return nil, err
	}
	tokens := []api.Token{}
	for _, token := range current.ListAPITokens() {
		tokens = append(tokens, a.describeToken(token))
	}
	slices.SortFunc(tokens, func(a, b api.Token) int { return cmp.Or(cmp.Compare(a.Name, b.Name), a.CreatedAt.Compare(b.CreatedAt)) })
	return tokens, nil
}

// RevokeToken implements api.Access.
func (a *Admin) RevokeToken(ctx context.Context, name string) error {
	if err := a.features.CheckClusterFeatures(catalog.FourthFeatureVersion); err != nil {
		return fmt.Errorf("named tokens: %w", err)
	}
	_, err := a.peers.CallShard(catalog.FirstShard).CommitAPITokenRevocation(ctx, &peerpb.APIToken{Name: name})
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, refreshTimeout)
	defer cancel()
	if err := a.syncer.waitForAllSyncs(ctx); err != nil {
		return errortype.Errorf(errortype.ErrShardUnconfirmed, "the revocation is stored, but a shard accepts the token until it has copied that: %w", err)
	}
	return nil
}

// CommitAPITokenRevocation implements peerpb.CoordinatorServer.
func (a *Admin) CommitAPITokenRevocation(ctx context.Context, request *peerpb.APIToken) (*emptypb.Empty, error) {
	_, err := a.syncer.commitChange(ctx, anyVersion, func(current *catalog.Catalog) (catalog.Change, error) {
		change, exists := current.PrepareAPITokenRevocation(request.GetName(), a.clock.ReadClock())
		if !exists {
			return change, fmt.Errorf("%w: no token has the name %q", query.ErrNotFound, request.GetName())
		}
		return change, nil
	})
	return &emptypb.Empty{}, err
}
