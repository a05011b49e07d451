package api

import "github.com/rivermark/sketchmon/internal/traffic"

// Limits of an ActivationRequest.
const (
	MaxShardCount       = 1000
	MaxPeerAddressCount = 5 * MaxShardCount
)

// ActivationRequest asks that the restored, forced or empty shards replace their earlier data.
type ActivationRequest struct {
	// ShardCount is the number of shards that the cluster has ever had. A backup can lack some.
	ShardCount int `json:"shard_count"`
	// PeerAddresses adds to the coordinators that the cluster knows. A copy calls nobody, so only the operator knows a new address.
	PeerAddresses []string `json:"peer_addresses,omitempty"`
	// Generations has the ActivatedShard.Generation of each copy, from a dry run. A delayed request so cannot activate a later restore.
	Generations []string `json:"generations,omitempty"`
}

// The values of ActivatedShard.State.
const (
	// ShardCopy is the state in a dry run of a shard that would be ShardActivated.
	ShardCopy      = "copy"
	ShardActivated = "activated"
	// ShardActive needed no activation.
	ShardActive = "active"
	// ShardUnavailable has no reachable leader. Only the activation of further shards can do without it.
	ShardUnavailable = "unavailable"
)

// Activation is the result of an ActivationRequest.
type Activation struct {
	// Shards has an element for each shard, by number.
	Shards []ActivatedShard `json:"shards"`
	// UnconfirmedEpoch is as in Status.
	UnconfirmedEpoch *traffic.Epoch `json:"unconfirmed_epoch,omitempty"`
}

// ActivatedShard describes one shard as an activation has found it.
type ActivatedShard struct {
	Shard  int    `json:"shard"`
	State  string `json:"state"`
	Leader string `json:"leader,omitempty"`
	// Generation identifies a restore. It is a string because it exceeds 2^53.
	Generation string `json:"generation,omitempty"`
	// CatalogVersion is from before the activation.
	CatalogVersion uint64 `json:"catalog_version"`
}

// ConfirmationOptions modifies a confirmation of the roster.
type ConfirmationOptions struct {
	// IgnoresUnknown skips the wait for edges and hosts that the roster lacks.
	IgnoresUnknown bool `json:"-"`
	// IsNothingLost states that the recovery has lost no change, so that the epochs since the backup can be complete.
	IsNothingLost bool `json:"is_nothing_lost,omitempty"`
}

// UncertainSpan is the epochs from FirstEpoch to LastEpoch, whose answers a recovery has left with roster_unconfirmed.
type UncertainSpan struct {
	FirstEpoch traffic.Epoch `json:"first_epoch"`
	LastEpoch  traffic.Epoch `json:"last_epoch"`
	// Regions is empty if all are affected.
	Regions []string `json:"regions,omitempty"`
	Reason  string   `json:"reason"`
}
