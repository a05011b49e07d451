// Package customer maps destination addresses, ports and protocols to customers.
package customer

import (
	"slices"

	"github.com/rivermark/sketchmon/internal/traffic"
)

// NoneName is the key of traffic that matches no prefix. No customer can have this name.
const NoneName = "none"

// Map is an immutable set of prefixes and a dictionary of customer names. IDs count from 1.
// A Map built from a previous one retains all its names and IDs. A nil Map is empty.
type Map struct {
	// trie has the unrestricted rows. ports is nil if there are no others.
	trie  trie
	ports *portIndex
	// mappedIDs has the customers that have a row, by name. Only DecodeForEdge sets it.
	mappedIDs map[string]uint32
	// names[id-1] is the name of the customer with that ID.
	names       []string
	ids         map[string]uint32
	prefixCount int
	encoded     []byte
	digest      uint64
}

// Lookup returns the ID of the customer of a destination, or traffic.None. port and protocol are as in traffic.Sample.
// Of the rows that match, the longest prefix decides, then the narrowest range of ports, then a row with a protocol.
// A packet whose port or protocol could decide but is absent, as from a later fragment, has no customer.
func (m *Map) Lookup(address traffic.Address, port uint32, protocol uint16) uint32 {
	// This wrapper is inlined, which spares the caller a copy of address.
	return m.lookup(&address, port, protocol)
}

func (m *Map) lookup(address *traffic.Address, port uint32, protocol uint16) uint32 {
	if m == nil {
		return traffic.None
	}
	id := m.trie.lookup(address)
	if m.ports != nil {
		id, _ = m.ports.lookup(address, port, protocol, id)
	}
	return id
}

// LookupBatch sets ids[i] to the Lookup of addresses[i] and getService(i). With 64 or more addresses it takes a
// half to a fifth of the time of separate lookups. It calls getService only if the map has ports or protocols.
// It returns how many of the packets have no customer only because their port or protocol is absent.
func (m *Map) LookupBatch(addresses []traffic.Address, getService func(index int) (port uint32, protocol uint16), ids []uint32) (undecidedCount int) {
	if ids = ids[:len(addresses)]; m == nil {
		clear(ids)
		return 0
	}
	m.trie.lookupBatch(addresses, ids)
	if m.ports != nil {
		for i := range addresses {
			port, protocol := getService(i)
			var isDecided bool
			if ids[i], isDecided = m.ports.lookup(&addresses[i], port, protocol, ids[i]); !isDecided {
				undecidedCount++
			}
		}
	}
	return undecidedCount
}

// MayOwnUndecided reports whether a packet that LookupBatch leaves undecided may belong to the customer with the given ID.
func (m *Map) MayOwnUndecided(id uint32) bool {
	if m == nil || m.ports == nil || id == traffic.None {
		return id == traffic.None
	}
	_, isOwner := slices.BinarySearch(m.ports.ownerIDs, id)
	return isOwner
}

// HasProtocols reports whether a row has a protocol, which needs feature version 2. m must be from a Builder or from Decode.
func (m *Map) HasProtocols() bool { return m != nil && SelectEdgePart(m.encoded)[0] == protocolVersion }

// LookupName returns the ID of the customer with exactly that name, and whether it has a row. It
// does not allocate. m must be from DecodeForEdge with indexesNames.
func (m *Map) LookupName(name string) (id uint32, isMapped bool) {
	if m == nil {
		return traffic.None, name == NoneName
	}
	id, isMapped = m.mappedIDs[name]
	return id, isMapped
}

// ID returns the ID of the customer with the given name, and whether it exists.
// The ID of NoneName is traffic.None.
func (m *Map) ID(name string) (id uint32, exists bool) {
	normalized := normalizeName(name)
	if m != nil {
		// A stored map can have a name with invisible characters, which only its exact text finds.
		if id, exists = m.ids[name]; !exists {
			id, exists = m.ids[normalized]
		}
	}
	return id, exists || normalized == NoneName
}

// Name returns the name of the customer with the given ID, and whether it exists.
// The name of traffic.None is NoneName.
func (m *Map) Name(id uint32) (name string, exists bool) {
	if id == traffic.None {
		return NoneName, true
	}
	if int(id) > m.NameCount() {
		return "", false
	}
	return m.names[id-1], true
}

// ListNames returns the name of every customer that the map has had, by ascending ID. The caller must not modify it.
func (m *Map) ListNames() []string {
	if m == nil {
		return nil
	}
	return m.names
}

// NameCount returns the highest ID. It includes customers that no longer have a row.
func (m *Map) NameCount() int {
	if m == nil {
		return 0
	}
	return len(m.names)
}

// PrefixCount returns the number of rows with a prefix.
func (m *Map) PrefixCount() int {
	if m == nil {
		return 0
	}
	return m.prefixCount
}

// Digest identifies the map's prefixes and dictionary. It is 0 only for the empty map.
func (m *Map) Digest() uint64 {
	if m == nil {
		return 0
	}
	return m.digest
}

// Encode returns the input for Decode. The caller must not modify it.
func (m *Map) Encode() []byte {
	if m == nil {
		return nil
	}
	return m.encoded
}
