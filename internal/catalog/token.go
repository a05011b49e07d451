package catalog

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/rivermark/sketchmon/internal/traffic"
)

// MaxJoinTokenLifetime limits how far ahead a join token expires.
const MaxJoinTokenLifetime = 10 * 366 * 24 * time.Hour

// ErrJoinRefused indicates a join token that is unknown, revoked, expired or exhausted.
var ErrJoinRefused = errors.New("join refused")

// ErrUnknownJoinToken indicates a join token that is false, or that a recovery has lost. It wraps ErrJoinRefused.
var ErrUnknownJoinToken = fmt.Errorf("%w: the join token is not one of this cluster's", ErrJoinRefused)

// maxJoinTokenCount limits the tokens that are neither revoked nor expired.
const maxJoinTokenCount = 1000

// JoinToken lets its holders enroll new edges in one region, and nothing else.
type JoinToken struct {
	Name      string `json:"name"`
	Region    string `json:"region"`
	TokenHash []byte `json:"token_hash"`
	// PeakPacketRate is that of every edge that joins.
	PeakPacketRate float64 `json:"peak_packet_rate,omitempty"`
	// Labels are those of every edge that joins. They need feature version 4.
	Labels traffic.Labels `json:"labels,omitempty"`
	// Layer is that of Region.
	Layer traffic.Layer `json:"layer,omitempty"`
	// Shard is the shard whose addresses the token's file lists. It takes Region if that is new.
	// A token from before feature version 3 has none.
	Shard *int `json:"shard,omitempty"`
	// FirstEpoch is the epoch of the token's creation.
	FirstEpoch traffic.Epoch `json:"first_epoch"`
	ExpiresAt  time.Time     `json:"expires_at"`
	// JoinCount never falls, and never exceeds MaxJoinCount.
	JoinCount    int  `json:"join_count,omitempty"`
	MaxJoinCount int  `json:"max_join_count"`
	IsRevoked    bool `json:"is_revoked,omitempty"`
	// RecordsHosts makes a revoked token still record its hosts as refused.
	RecordsHosts bool `json:"records_hosts,omitempty"`
	// RefusalCount is the number of hosts that were refused with this token and have not joined since.
	RefusalCount int `json:"refusal_count,omitempty"`
}

// IsLeaked reports whether the token is revoked, and its holders affect no answer.
func (t JoinToken) IsLeaked() bool { return t.IsRevoked && !t.RecordsHosts }

// revoke returns the token as revoked. A leaked token stays so.
func (t JoinToken) revoke(isLeaked bool) JoinToken {
	t.IsRevoked, t.RecordsHosts = true, !isLeaked && !t.IsLeaked()
	return t
}

// findEarliestEpoch returns the least FirstEpoch of a join with the token. Its host may have begun to try with another.
func (t JoinToken) findEarliestEpoch() traffic.Epoch {
	return traffic.EpochAt(t.FirstEpoch.Start().Add(-MaxBackdating))
}

// CheckUsable returns an error that wraps ErrJoinRefused unless the token can enroll an edge at now.
func (t JoinToken) CheckUsable(now time.Time) error {
	switch {
	case t.IsRevoked:
		return fmt.Errorf("%w: join token %q is revoked", ErrJoinRefused, t.Name)
	case !now.Before(t.ExpiresAt):
		return fmt.Errorf("%w: join token %q expired at %s", ErrJoinRefused, t.Name, t.ExpiresAt.UTC().Format(time.RFC3339))
	case t.JoinCount >= t.MaxJoinCount:
		return fmt.Errorf("%w: join token %q has enrolled its limit of %d edges", ErrJoinRefused, t.Name, t.MaxJoinCount)
	}
	return nil
}

// ListJoinTokens returns the tokens by name. Prune deletes only those that are both leaked and expired.
func (c *Catalog) ListJoinTokens() []JoinToken {
	return slices.SortedFunc(maps.Values(c.joinTokens), func(a, b JoinToken) int { return strings.Compare(a.Name, b.Name) })
}

// JoinToken returns the token with the given name.
func (c *Catalog) JoinToken(name string) (token JoinToken, exists bool) {
	token, exists = c.joinTokens[name]
	return token, exists
}

// FindJoinToken returns the token with the given hash, or an error that wraps ErrJoinRefused.
func (c *Catalog) FindJoinToken(tokenHash []byte) (JoinToken, error) {
	for _, token := range c.joinTokens {
		if bytes.Equal(token.TokenHash, tokenHash) {
			return token, nil
		}
	}
	return JoinToken{}, ErrUnknownJoinToken
}

// PrepareJoinToken returns the JoinTokens that create requested at now. A name is never reused
// while it is listed, so a late copy of a request cannot undo a revocation or reset a count.
func (c *Catalog) PrepareJoinToken(requested JoinToken, now time.Time) ([]JoinToken, error) {
	usableCount := 0
	for _, token := range c.joinTokens {
		hasSameName := token.Name == requested.Name
		hasSameHash := bytes.Equal(token.TokenHash, requested.TokenHash)
		if hasSameName && hasSameHash {
			return nil, nil
		}
		if hasSameName || hasSameHash {
			return nil, fmt.Errorf("%w: join token %q already has that name or token_hash; choose another", ErrConflict, token.Name)
		}
		if token.CheckUsable(now) == nil {
			usableCount++
		}
	}
	if usableCount >= maxJoinTokenCount {
		return nil, fmt.Errorf("%w: the cluster has its limit of %d usable join tokens; revoke one", ErrConflict, maxJoinTokenCount)
	}
	if err := c.checkHoldsLabels(); err != nil && len(requested.Labels) > 0 {
		return nil, err
	}
	requested.FirstEpoch = traffic.EpochAt(now)
	requested, err := c.placeJoinToken(requested)
	if err != nil {
		return nil, err
	}
	return []JoinToken{requested}, nil
}

// placeJoinToken returns token with the shard of its region, which it chooses for a new region.
func (c *Catalog) placeJoinToken(token JoinToken) (JoinToken, error) {
	hosts, err := c.PlaceInLayers([]Edge{{Edge: traffic.Edge{Region: token.Region}, Shard: AnyShard}}, []traffic.Layer{token.Layer})
	if err != nil {
		return JoinToken{}, err
	}
	if hosts[0].Shard == AnyShard {
		c.assignShards(hosts, maps.Clone(c.regionShards))
	}
	token.Shard = &hosts[0].Shard
	return token, nil
}

func (c *Catalog) applyJoinTokens(change Change) {
	if len(change.JoinTokens) == 0 && change.UsedJoinToken == "" {
		return
	}
	c.joinTokens = maps.Clone(c.joinTokens)
	for _, token := range change.JoinTokens {
		c.joinTokens[token.Name] = token
		if _, exists := c.regionShards[token.Region]; !exists && token.Shard != nil {
			c.regionShards[token.Region] = *token.Shard
		}
	}
	if token, exists := c.joinTokens[change.UsedJoinToken]; exists {
		token.JoinCount = min(token.JoinCount+1, token.MaxJoinCount) // A receipt passes the limit.
		c.joinTokens[token.Name] = token
	}
}

// listTokenRegions returns the set of regions that have a shard and a token that is not revoked, but no edge.
func (c *Catalog) listTokenRegions() map[string]bool {
	regions := map[string]bool{}
	for _, token := range c.joinTokens {
		if token.Shard != nil && !token.IsRevoked && c.regionEdgeCounts[token.Region] == 0 {
			regions[token.Region] = true
		}
	}
	return regions
}

// isPrunable reports whether the token has no effect from horizon onward. One that has not leaked still identifies hosts.
func (t JoinToken) isPrunable(horizon traffic.Epoch) bool {
	return t.IsLeaked() && !t.ExpiresAt.After(horizon.Start())
}

// mayReceiveToken reports whether the file of token lists shard, or shard has owned its region since its creation.
// Without a Shard, the file lists the first shard if the region was new.
func (c *Catalog) mayReceiveToken(shard int, token JoinToken) bool {
	listedShard := FirstShard
	if token.Shard != nil {
		listedShard = *token.Shard
	}
	wasOwner := func(move Move) bool { return move.From == shard && token.FirstEpoch <= move.FirstEpoch }
	return listedShard == shard || c.regionShards[token.Region] == shard || slices.ContainsFunc(c.moves[token.Region].Committed, wasOwner)
}

// MayHaveUnknownHosts reports whether a host of region, or of any for "", may have presented a token to shard, with a start
// by lastEpoch. Until shard has forwarded such a join, only it knows the host.
func (c *Catalog) MayHaveUnknownHosts(shard int, region string, lastEpoch traffic.Epoch) bool {
	for _, token := range c.joinTokens {
		if !token.IsLeaked() && token.findEarliestEpoch() <= lastEpoch && c.mayReceiveToken(shard, token) && (region == "" || region == token.Region) {
			return true
		}
	}
	return false
}

// MayEnrollHosts reports whether shard has a token that is neither revoked nor used up.
func (c *Catalog) MayEnrollHosts(shard int) bool {
	for _, token := range c.joinTokens {
		if !token.IsRevoked && token.JoinCount < token.MaxJoinCount && c.mayReceiveToken(shard, token) {
			return true
		}
	}
	return false
}

// PrepareRevocation returns the change that revokes token. If isLeaked, it erases the token's refused hosts that have no end.
func (c *Catalog) PrepareRevocation(token JoinToken, isLeaked bool) (change Change) {
	if revoked := token.revoke(isLeaked); !token.IsRevoked || revoked.RecordsHosts != token.RecordsHosts {
		change.JoinTokens = []JoinToken{revoked}
	}
	for _, edge := range c.ListRefusedHosts() {
		if isLeaked && edge.Refusal.JoinToken == token.Name {
			change.Departures = append(change.Departures, Departure{Edge: edge.ID})
		}
	}
	return change
}
