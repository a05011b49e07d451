package credential

import (
	"errors"
	"fmt"
	"net"
	"slices"

	"github.com/rivermark/sketchmon/internal/setup/configfile"
)

// The gRPC metadata keys under which a relay presents its credential.
const (
	RelayNameMetadataKey  = "relay-name"
	RelayTokenMetadataKey = "relay-token"
)

// Relay is everything that a relay needs to serve its region. Token is secret.
type Relay struct {
	Relay  string `yaml:"relay"`
	Region string `yaml:"region"`
	// Address is the host:port that the region's edges dial.
	Address string `yaml:"address"`
	Token   string `yaml:"token"`
	// Coordinators and Authority are as in Credential.
	Coordinators []string `yaml:"coordinators"`
	Authority    string   `yaml:"authority"`
}

// LoadRelay reads and validates the relay's credential file at path.
func LoadRelay(path string) (relay Relay, err error) {
	err = configfile.Load(path, &relay)
	return relay, err
}

// Save writes the credential to path, readable only by its owner.
func (r Relay) Save(path string) error { return configfile.Save(path, r) }

// Validate names the first field that is missing or malformed.
func (r Relay) Validate() error {
	if r.Relay == "" || r.Address == "" || r.Token == "" || r.Authority == "" || len(r.Coordinators) == 0 {
		return errors.New("a relay's credential needs relay, address, token, authority and coordinators; create one with `sketchmon fleet relay add`")
	}
	for _, address := range slices.Concat([]string{r.Address}, r.Coordinators) {
		if _, _, err := net.SplitHostPort(address); err != nil {
			return fmt.Errorf("address or coordinators: %w", err)
		}
	}
	return nil
}

// FormatListenAddress returns the port of Address on every interface, or Address itself if that is a loopback address.
func (r Relay) FormatListenAddress() string {
	host, port, _ := net.SplitHostPort(r.Address) // Validate has checked it.
	if net.ParseIP(host).IsLoopback() {
		return r.Address
	}
	return net.JoinHostPort("", port)
}
