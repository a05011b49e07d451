package api

import (
	"cmp"
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"net"
	"net/netip"
	"regexp"
	"strconv"

	"github.com/rivermark/sketchmon/internal/catalog"
)

// Relay describes a site relay.
type Relay struct {
	Name   string `json:"name"`
	Region string `json:"region"`
	// Address is the host:port that the region's edges dial.
	Address string `json:"address"`
}

// NewRelay asks to add a relay, whose token the caller has generated.
type NewRelay struct {
	Relay
	// TokenHash is pki.HashToken of the token, and PublicKey relaylink.DerivePublicKey of it.
	TokenHash []byte `json:"token_hash"`
	PublicKey []byte `json:"public_key"`
}

var hostNamePattern = regexp.MustCompile(`^[A-Za-z0-9_][A-Za-z0-9_.-]{0,252}$`)

// Validate checks the fields that need no catalog.
func (r NewRelay) Validate() error {
	if err := cmp.Or(catalog.CheckName("relay", r.Name), catalog.CheckName("region", r.Region)); err != nil {
		return err
	}
	host, port, _ := net.SplitHostPort(r.Address)
	portNumber, portErr := strconv.ParseUint(port, 10, 16)
	ip, ipErr := netip.ParseAddr(host)
	switch {
	case portErr != nil || portNumber == 0 || ip.IsUnspecified() || ipErr != nil && !hostNamePattern.MatchString(host):
		return fmt.Errorf("address %q of relay %q is not a host and a port that edges can dial, such as 10.0.0.5:7703", r.Address, r.Name)
	case len(r.TokenHash) != sha256.Size || len(r.PublicKey) != ed25519.PublicKeySize:
		return fmt.Errorf("token_hash and public_key of relay %q have %d and %d bytes, expected %d each", r.Name, len(r.TokenHash), len(r.PublicKey), sha256.Size)
	}
	return nil
}

// AddedRelay adds what a relay's credential needs besides the token.
type AddedRelay struct {
	Relay
	// Coordinators are the ingest addresses of the region's shard.
	Coordinators []string `json:"coordinators"`
	Authority    string   `json:"authority"`
}

// RelayStatus is a relay as the leader of its region's shard sees it.
type RelayStatus struct {
	Relay
	IsConnected bool `json:"connected"`
	// EdgeCount is the edges that reach that leader through the relay.
	EdgeCount int `json:"edge_count"`
}
