package display

import (
	"cmp"
	"strings"

	"github.com/rivermark/sketchmon/internal/api"
)

// maxNamedRelayCount limits the disconnected relays that a status names.
const maxNamedRelayCount = 10

// NewRelays lists relays with their state.
func NewRelays(relays []api.RelayStatus) *Document {
	d := &Document{value: append([]api.RelayStatus{}, relays...)}
	d.addLine("Relays: %s", formatCount(len(relays)))
	d.addRecord("name", "region", "address", "connected", "edge_count")
	var rows [][]string
	for _, relay := range relays {
		d.addRecord(relay.Name, relay.Region, relay.Address, relay.IsConnected, relay.EdgeCount)
		state := cmp.Or(chooseText(relay.IsConnected, "connected"), "DISCONNECTED")
		rows = append(rows, []string{relay.Name, relay.Region, relay.Address, state, formatCount(relay.EdgeCount)})
	}
	d.addTable([]string{"NAME", "REGION", "ADDRESS", "STATE", ">EDGES"}, rows)
	return d
}

// addRelays adds the line of a status about relays, if there are any.
func (d *Document) addRelays(relays []api.RelayStatus) {
	var disconnected []string
	edgeCount := 0
	for _, relay := range relays {
		if edgeCount += relay.EdgeCount; !relay.IsConnected {
			disconnected = append(disconnected, relay.Name)
		}
	}
	if len(relays) > 0 {
		names := strings.Join(disconnected[:min(len(disconnected), maxNamedRelayCount)], ", ") + chooseText(len(disconnected) > maxNamedRelayCount, ", ...")
		d.addLine("Relays:       %s of %s connected, with %s edges%s", formatCount(len(relays)-len(disconnected)), formatCount(len(relays)),
			formatCount(edgeCount), chooseText(len(disconnected) > 0, "; DISCONNECTED: "+names))
	}
}
