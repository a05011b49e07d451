package customer

import (
	"encoding/hex"
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/rivermark/sketchmon/internal/traffic"
)

// The rows are drawn from few addresses and ports, so that most of them nest.
func TestLookupMatchesLinearScanOfPortRows(t *testing.T) {
	const portCount, addressCount = 8, 16
	type referenceRow struct {
		prefix   netip.Prefix
		ports    portRange
		protocol uint16
		id       uint32
	}
	tcp, udp, icmp := traffic.EncodeOctet(6), traffic.EncodeOctet(17), traffic.EncodeOctet(1)
	rapid.Check(t, func(t *rapid.T) {
		var addresses []netip.Addr
		for index := range addressCount {
			addresses = append(addresses, netip.AddrFrom4([4]byte{10, 0, 0, byte(index)}), netip.AddrFrom16([16]byte{0: 10, 15: byte(index)}))
		}
		builder := NewBuilder(nil)
		var rows []referenceRow
		for range rapid.IntRange(1, 40).Draw(t, "rowCount") {
			address := rapid.SampledFrom(addresses).Draw(t, "address")
			prefix, _ := address.Prefix(address.BitLen() - rapid.SampledFrom([]int{0, 1, 2, 4, 32}).Draw(t, "hostBits"))
			var ports portRange
			if first := rapid.IntRange(-2, portCount-1).Draw(t, "first"); first >= 0 {
				ports = portRange{uint16(first), uint16(rapid.IntRange(first, portCount-1).Draw(t, "last")), true}
			}
			name := rapid.SampledFrom([]string{"a", "b", "c", "d", NoneName}).Draw(t, "name")
			protocol := rapid.SampledFrom([]uint16{traffic.None, traffic.None, tcp, udp}).Draw(t, "protocol")
			if builder.addPrefixRow(prefix, ports, protocol, name) == nil {
				rows = append(rows, referenceRow{prefix, ports, protocol, builder.ids[name]})
			}
		}
		customers, err := DecodeForEdge(builder.Build().Encode(), false)
		if err != nil {
			t.Fatal(err)
		}
		// A row that matches, or that might if the packet showed its port, gives its customer or none.
		findExpectedID := func(address netip.Addr, port uint32, protocol uint16) (expectedID uint32) {
			bestLength, bestWidth := -1, 0
			for _, row := range rows {
				width, id := 1<<17, row.id
				isMatch := row.prefix.Contains(address) && (row.protocol == traffic.None || row.protocol == protocol)
				switch {
				case row.ports.isSet && port == traffic.None && protocol != icmp:
					width, id = 0, traffic.None
				case row.ports.isSet:
					width = 2 * int(row.ports.last-row.ports.first)
					isMatch = isMatch && traffic.EncodePort(row.ports.first) <= port && port <= traffic.EncodePort(row.ports.last)
				}
				if row.protocol != traffic.None {
					width--
				}
				if isMatch && (row.prefix.Bits() > bestLength || row.prefix.Bits() == bestLength && width < bestWidth) {
					expectedID, bestLength, bestWidth = id, row.prefix.Bits(), width
				}
			}
			return expectedID
		}
		for _, address := range addresses {
			for port := range uint32(portCount + 2) {
				for _, protocol := range []uint16{tcp, udp, icmp} {
					expectedID := findExpectedID(address, port, protocol)
					var ids [1]uint32
					customers.LookupBatch([]traffic.Address{traffic.AddressFrom(address)}, func(int) (uint32, uint16) { return port, protocol }, ids[:])
					if actualID := customers.Lookup(traffic.AddressFrom(address), port, protocol); actualID != expectedID || ids[0] != expectedID {
						t.Fatalf("%s, values %d and %d: Lookup gives %d and LookupBatch %d, expected %d", address, port, protocol, actualID, ids[0], expectedID)
					}
					// Without its protocol, a packet is undecided or has the same customer.
					undecidedCount := customers.LookupBatch([]traffic.Address{traffic.AddressFrom(address)}, func(int) (uint32, uint16) { return port, traffic.None }, ids[:])
					if undecidedCount == 0 && ids[0] != expectedID {
						t.Fatalf("%s, port value %d: no protocol gives %d, and the protocol value %d gives %d", address, port, ids[0], protocol, expectedID)
					}
				}
			}
		}
	})
}

func TestUnstatedProtocolHasNoCustomerWhereItDecides(t *testing.T) {
	customers := readMap(t, "192.0.2.1,a\n192.0.2.1,b,443,udp\n192.0.2.2,a,443", nil)
	for address, expectedID := range map[string]uint32{"192.0.2.1": traffic.None, "192.0.2.2": 1} {
		if id := customers.Lookup(traffic.AddressFrom(netip.MustParseAddr(address)), traffic.EncodePort(443), traffic.EncodeOctet(0)); id != expectedID {
			t.Errorf("%s has customer %d, expected %d", address, id, expectedID)
		}
	}
}

// Stored maps and summaries name a map by the digest of this encoding, and an edge that knows
// only the base version must refuse a map that it would misread.
func TestOnlyExtendedRowsChangeVersion(t *testing.T) {
	const expected = "010161000118c0000201"
	for _, text := range []string{"192.0.2.0/24,a", "prefix,customer,port\n192.0.2.0/24,a,any"} {
		if actual := hex.EncodeToString(readMap(t, text, nil).Encode()); actual != expected {
			t.Errorf("encoding of %q is %s, expected %s", text, actual, expected)
		}
	}
	for text, expectedVersion := range map[string]byte{
		"192.0.2.0/24,a,443": extendedVersion, "none,a": extendedVersion, "192.0.2.0/24,a,443,any": extendedVersion,
		"192.0.2.0/24,a,443,udp": protocolVersion, "192.0.2.0/24,a,,icmp": protocolVersion,
	} {
		customers := readMap(t, text, nil)
		encoded := slices.Clone(customers.Encode())
		if encoded[0] != expectedVersion || customers.HasProtocols() != (expectedVersion == protocolVersion) {
			t.Errorf("version of %q is %d, expected %d", text, encoded[0], expectedVersion)
		}
		for length := 5; length < len(encoded); length++ {
			if _, err := Decode(encoded[:length]); err == nil {
				t.Errorf("Decode accepts %d of %d bytes of %q", length, len(encoded), text)
			}
		}
	}
}

func TestPortRowsSurviveExportAndCompare(t *testing.T) {
	const text = "prefix,customer,port\nnone,listed,\n192.0.2.0/24,a,\n192.0.2.0/24,b,8000-8099\n192.0.2.0/24,c,8080\n"
	previous := readMap(t, text, nil)
	var exported strings.Builder
	if err := previous.WriteCSV(&exported); err != nil || exported.String() != text {
		t.Errorf("export is %q, %v, expected %q", exported.String(), err, text)
	}
	next := readMap(t, "none,c\nnone,new\n192.0.2.0/24,a\n192.0.2.0/24,a,8000-8099\n192.0.2.0/24,b,443\n", previous)
	expected := Difference{AddedPrefixCount: 1, RemovedPrefixCount: 1, MovedPrefixCount: 1, AddedNames: []string{"new"}, DroppedNames: []string{"listed"}}
	if actual := Compare(previous, next); fmt.Sprint(actual) != fmt.Sprint(expected) {
		t.Errorf("difference is %+v, expected %+v", actual, expected)
	}
	edgeMap, err := DecodeForEdge(next.Encode(), true)
	if err != nil {
		t.Fatal(err)
	}
	for name, isExpected := range map[string]bool{"a": true, "c": true, "new": true, NoneName: true, "listed": false, "A": false} {
		expectedID, _ := next.ID(name)
		if id, isMapped := edgeMap.LookupName(name); isMapped != isExpected || isMapped && id != expectedID {
			t.Errorf("LookupName(%q) = %d, %t, expected %d, %t", name, id, isMapped, expectedID, isExpected)
		}
	}
}

func TestInvalidPortRowsAreRefused(t *testing.T) {
	var manyRanges strings.Builder
	for index := range maxPortRangeCount + 1 {
		fmt.Fprintf(&manyRanges, "::/0,a,%d-%d\n", 2*index, 2*index+1)
	}
	for text, expected := range map[string]string{
		"::/0,a,65536":                    `line 1: port "65536" is not a number`,
		"::/0,a,9-8":                      `port "9-8" is not`,
		"::/0,a,\"80,443\"":               `port "80,443" is not`,
		"::/0,a,8.080":                    `port "8.080" is not`,
		"none,a,80":                       "port 80 needs a prefix",
		"::/0,a,80\n::/0,b,80":            `line 2: prefix ::/0 port 80 of customer "b" conflicts`,
		"::/0,a,10-20\n::/0,b,20-30":      "line 2: ports 20-30 of prefix ::/0 overlap ports 10-20",
		"::/0,a,80,http":                  `protocol "http" is not`,
		"::/0,a,,IPv6":                    `protocol "IPv6" is not`,
		"::/0,a,,0":                       `protocol "0" is not`,
		"::/0,a,80,icmp":                  "protocol icmp has no ports",
		"none,a,,udp":                     "protocol udp needs a prefix",
		"::/0,a,80,tcp/udp\n::/0,b,80,17": "line 2: prefix ::/0 protocol udp port 80 of",
		"::/0,a,10-20\n::/0,b,20-30,udp":  "overlap ports 10-20",
		manyRanges.String():               "limit of 1000 port ranges",
	} {
		if _, err := ReadCSV(strings.NewReader(text), nil); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("input %.40q: error is %v, expected %q", text, err, expected)
		}
	}
}

// The copy ends before the protocol, and the map has no row with a protocol.
func TestPacketWithoutProtocolAndPortIsUndecidedAtSharedAddress(t *testing.T) {
	customers := readMap(t, "2001:db8:aa::/48,host\n2001:db8:aa::1/128,web,443", nil)
	addresses := []traffic.Address{traffic.AddressFrom(netip.MustParseAddr("2001:db8:aa::1")), traffic.AddressFrom(netip.MustParseAddr("2001:db8:aa::2"))}
	for _, protocol := range []uint16{traffic.None, traffic.EncodeOctet(0)} {
		var ids [2]uint32
		undecidedCount := customers.LookupBatch(addresses, func(int) (uint32, uint16) { return traffic.None, protocol }, ids[:])
		if undecidedCount != 1 || ids[0] != traffic.None || ids[1] == traffic.None {
			t.Errorf("the protocol value %d gives the IDs %v with %d undecided, expected only the first to be undecided", protocol, ids, undecidedCount)
		}
	}
}
