package catalog

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"strings"
)

// MaxRegionRelayCount limits the relays that an edge tries before it dials a coordinator.
const MaxRegionRelayCount = 4

// Relay carries the streams of one region's edges, and adds their counts. It needs feature version 4.
type Relay struct {
	Name   string `json:"name"`
	Region string `json:"region"`
	// Address is the host and port that the region's edges dial.
	Address   string `json:"address"`
	TokenHash []byte `json:"token_hash"`
	// PublicKey is that of the relay's TLS certificate.
	PublicKey []byte `json:"public_key"`
}

// Equal reports whether r and other have the same fields.
func (r Relay) Equal(other Relay) bool {
	return r.Name == other.Name && r.Region == other.Region && r.Address == other.Address &&
		bytes.Equal(r.TokenHash, other.TokenHash) && bytes.Equal(r.PublicKey, other.PublicKey)
}

func searchRelay(relays []Relay, name string) (index int, exists bool) {
	return slices.BinarySearchFunc(relays, name, func(relay Relay, name string) int { return strings.Compare(relay.Name, name) })
}

// ListRelays returns the relays by name, which is also the order in which a region's edges prefer them.
func (c *Catalog) ListRelays() []Relay { return c.relays }

// FindRelay returns the relay with the given name.
func (c *Catalog) FindRelay(name string) (relay Relay, exists bool) {
	index, exists := searchRelay(c.relays, name)
	if exists {
		relay = c.relays[index]
	}
	return relay, exists
}

// PrepareRelays returns the change that adds requested, whose names must differ. It omits those that the catalog has.
func (c *Catalog) PrepareRelays(requested []Relay) (change Change, _ error) {
	if c.FeatureVersion() < FourthFeatureVersion {
		return change, fmt.Errorf("%w: relays need every coordinator to run this release", ErrConflict)
	}
	regionRelays := map[string][]Relay{}
	for _, relay := range c.relays {
		regionRelays[relay.Region] = append(regionRelays[relay.Region], relay)
	}
	for _, relay := range requested {
		existing, exists := c.FindRelay(relay.Name)
		others := regionRelays[relay.Region]
		_, hasRegion := c.regionShards[relay.Region]
		switch index := slices.IndexFunc(others, func(other Relay) bool { return other.Address == relay.Address }); {
		case exists && existing.Equal(relay):
			continue
		case exists:
			return Change{}, fmt.Errorf("%w: relay %q exists; remove it first", ErrConflict, relay.Name)
		case !hasRegion:
			return Change{}, fmt.Errorf("region %q of relay %q: %w", relay.Region, relay.Name, ErrUnknownRegion)
		case index >= 0:
			return Change{}, fmt.Errorf("%w: relay %q already has the address %s", ErrConflict, others[index].Name, relay.Address)
		case len(others) >= MaxRegionRelayCount:
			return Change{}, fmt.Errorf("%w: region %q has its limit of %d relays", ErrConflict, relay.Region, MaxRegionRelayCount)
		}
		regionRelays[relay.Region] = append(others, relay)
		change.AddedRelays = append(change.AddedRelays, relay)
	}
	return change, nil
}

// listRelayNames returns the relays that c adds or removes.
func (c Change) listRelayNames() []string {
	names := slices.Clone(c.RemovedRelays)
	for _, relay := range c.AddedRelays {
		names = append(names, relay.Name)
	}
	return names
}

func (c *Catalog) applyRelays(change Change) {
	if len(change.AddedRelays)+len(change.RemovedRelays) == 0 {
		return
	}
	versions := map[string]uint64{}
	maps.Copy(versions, c.relayVersions)
	for _, name := range change.listRelayNames() {
		versions[name] = c.version
	}
	c.relayVersions = versions
	c.relays = slices.DeleteFunc(slices.Clone(c.relays), func(relay Relay) bool { return slices.Contains(change.RemovedRelays, relay.Name) })
	for _, relay := range change.AddedRelays {
		if index, exists := searchRelay(c.relays, relay.Name); exists {
			c.relays[index] = relay
		} else {
			c.relays = slices.Insert(c.relays, index, relay)
		}
	}
}

// HasRemovedRelay reports whether a relay with the given name was removed since the last snapshot, and not added again.
func (c *Catalog) HasRemovedRelay(name string) bool {
	_, exists := c.FindRelay(name)
	return !exists && c.relayVersions[name] != 0
}
