// Package credential defines the file that lets one edge report to its shard.
package credential

import (
	"errors"
	"fmt"
	"net"

	"github.com/rivermark/sketchmon/internal/setup/configfile"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// The gRPC metadata keys under which an edge presents its credential.
const (
	EdgeIDMetadataKey = "edge-id"
	TokenMetadataKey  = "edge-token"
)

// ShardCountMetadataKey has the number of shards in the edge's configuration, if that exceeds 1.
const ShardCountMetadataKey = "edge-shard-count"

// PullsMetadataKey is sent, with any value, by an edge that answers pulls.
const PullsMetadataKey = "edge-pulls"

// StandingPullsValue is the value of PullsMetadataKey from an edge that also counts standing queries.
const StandingPullsValue = "2"

// Credential is everything that an edge needs to join a cluster. Token is secret.
type Credential struct {
	Edge   string         `json:"edge"    yaml:"edge"`
	EdgeID traffic.EdgeID `json:"edge_id" yaml:"edge_id"`
	Region string         `json:"region"  yaml:"region"`
	Token  string         `json:"token"   yaml:"token"`
	// Coordinators lists the ingest addresses, as host:port, of the edge's shard.
	Coordinators []string `json:"coordinators" yaml:"coordinators"`
	// Authority is the PEM certificate that signs the coordinators' certificates.
	Authority string `json:"authority" yaml:"authority"`
	// FirstEpoch is when a host that has joined first tried to, by its own clock, or after a rotation the roster's first epoch.
	// It dates an enrollment that a recovery has lost. The file has it in a comment.
	FirstEpoch traffic.Epoch `json:"first_epoch,omitempty" yaml:"-"`
	// ClusterID is that of the JoinToken with which the host has joined, or empty.
	ClusterID string `json:"-" yaml:"-"`

	// path is the file that Load read, or empty.
	path string
}

// Load reads and validates the credential file at path.
func Load(path string) (Credential, error) {
	var credential Credential
	err := configfile.Load(path, &credential)
	credential.path, credential.ClusterID = path, readComment(path, clusterIDPrefix)
	_, _ = fmt.Sscan(readComment(path, firstEpochPrefix), &credential.FirstEpoch) // Only a join and a rotation write that line.
	return credential, err
}

// ReloadToken returns the token that the credential's file holds now, as after a rotation.
// It fails if the file has another edge ID, which the running edge's summaries do not carry.
func (c Credential) ReloadToken() (string, error) {
	if c.path == "" {
		return c.Token, nil
	}
	current, err := Load(c.path)
	if err == nil && current.EdgeID != c.EdgeID {
		err = fmt.Errorf("%s now has edge_id %d, not %d: restart the edge", c.path, current.EdgeID, c.EdgeID)
	}
	return current.Token, err
}

// Save writes the credential to path, readable only by its owner.
func (c Credential) Save(path string) error {
	firstComment := firstEpochPrefix // Earlier releases read it only in the first line.
	if c.FirstEpoch != 0 {
		firstComment += fmt.Sprint(int64(c.FirstEpoch))
	}
	return saveWithComments(path, c, firstComment, clusterIDPrefix+c.ClusterID)
}

// Validate names the first field that is missing or malformed.
func (c Credential) Validate() error {
	if c.EdgeID == 0 || c.Token == "" || c.Authority == "" || len(c.Coordinators) == 0 {
		return errors.New("a credential needs edge_id, token, authority and coordinators; create one with `sketchmon fleet add`")
	}
	for _, address := range c.Coordinators {
		if _, _, err := net.SplitHostPort(address); err != nil {
			return fmt.Errorf("coordinators: %w", err)
		}
	}
	return nil
}
