package api

import (
	"crypto/sha256"
	"fmt"
	"time"

	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// JoinTokenLimits are the fields of a join token that an operator chooses.
type JoinTokenLimits struct {
	Name   string `json:"name"`
	Region string `json:"region"`
	// Layer is as in NewEdge.
	Layer traffic.Layer `json:"layer,omitempty"`
	// MaxJoinCount is the number of edges that the token enrolls in all. A leave returns none.
	MaxJoinCount int       `json:"max_join_count"`
	ExpiresAt    time.Time `json:"expires_at"`
	// PeakPacketRate is that of every edge that joins. Zero selects the default.
	PeakPacketRate float64 `json:"peak_packet_rate,omitempty"`
	// Labels are those of every edge that joins.
	Labels traffic.Labels `json:"labels,omitempty"`
}

// NewJoinToken asks to create a join token.
type NewJoinToken struct {
	JoinTokenLimits
	// TokenHash is pki.HashToken of a token that the caller has generated.
	TokenHash []byte `json:"token_hash"`
}

// Validate checks the fields, for a token that is created at now.
func (t NewJoinToken) Validate(now time.Time) error {
	switch {
	case t.MaxJoinCount < 1:
		return fmt.Errorf("max_join_count %d of join token %q is less than 1", t.MaxJoinCount, t.Name)
	case !t.ExpiresAt.After(now) || t.ExpiresAt.Sub(now) > catalog.MaxJoinTokenLifetime:
		return fmt.Errorf("expires_at %s of join token %q is not within the next ten years", t.ExpiresAt.UTC().Format(time.RFC3339), t.Name)
	case len(t.TokenHash) != sha256.Size:
		return fmt.Errorf("token_hash of join token %q has %d bytes, expected %d", t.Name, len(t.TokenHash), sha256.Size)
	}
	if err := (NewEdge{Name: t.Name, Region: t.Region, PeakPacketRate: t.PeakPacketRate, Labels: t.Labels}).Validate(); err != nil {
		return fmt.Errorf("a join token has the limits of an edge: %w", err)
	}
	return nil
}

// JoinToken describes a stored join token.
type JoinToken struct {
	JoinTokenLimits
	JoinCount int  `json:"join_count"`
	IsRevoked bool `json:"revoked"`
	// IsLeaked is set for a revoked token whose hosts affect no answer.
	IsLeaked bool `json:"leaked,omitempty"`
}

// CreatedJoinToken adds what a host needs besides the token.
type CreatedJoinToken struct {
	JoinToken
	// Coordinators are the ingest addresses of the region's shard.
	Coordinators []string `json:"coordinators"`
	Authority    string   `json:"authority"`
	// ClusterID differs between two clusters, also if they have the same authority.
	ClusterID string `json:"cluster_id,omitempty"`
}

// The states of an UnenrolledHost.
const (
	// HostPending waits for the first shard. Answers are partial from its first epoch.
	HostPending = "pending"
	// HostRefused has an authentic token that cannot enroll it. It is missing from its first epoch.
	HostRefused = "refused"
	// HostIgnored has lately presented a false or leaked token, or the credential of a removed edge. It affects no answer.
	HostIgnored = "ignored"
)

// MaxListedHostCount limits the hosts of each state in Status.UnenrolledHosts.
const MaxListedHostCount = 20

// UnenrolledHost is a host that has tried to join, and is not enrolled.
type UnenrolledHost struct {
	// Name is that in answers. That of an ignored or pending host is as the host sent it.
	Name  string `json:"name"`
	State string `json:"state"`
	Cause string `json:"cause,omitempty"`
	// An ignored host has none of the following.
	Region     string        `json:"region,omitempty"`
	JoinToken  string        `json:"join_token,omitempty"`
	FirstEpoch traffic.Epoch `json:"first_epoch,omitempty"`
}
