package customer

import (
	"net/netip"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/rivermark/sketchmon/internal/traffic"
)

func TestCompareOwnersHasEveryPacketThatChangesItsCustomer(t *testing.T) {
	const portCount, addressCount = 3, 8
	protocols := []uint16{traffic.None, traffic.EncodeOctet(6), traffic.EncodeOctet(17), traffic.EncodeOctet(1)}
	rapid.Check(t, func(t *rapid.T) {
		builders := [2]*Builder{NewBuilder(nil), NewBuilder(nil)}
		names := append(strings.Split("abcdefghijkl", ""), NoneName)
		for _, name := range names {
			_, _ = builders[0].AddName(name)
			_, _ = builders[1].AddName(name)
		}
		hasPorts := rapid.Bool().Draw(t, "hasPorts")
		for range rapid.IntRange(1, 12).Draw(t, "rowCount") {
			address := netip.AddrFrom4([4]byte{10, 0, 0, byte(rapid.IntRange(0, addressCount-1).Draw(t, "address"))})
			prefix, _ := address.Prefix(32 - rapid.IntRange(0, 3).Draw(t, "hostBits"))
			var ports portRange
			var protocol uint16
			if first := rapid.IntRange(-3, portCount-1).Draw(t, "first"); hasPorts && first >= 0 {
				ports = portRange{uint16(first), uint16(rapid.IntRange(first, portCount-1).Draw(t, "last")), true}
			}
			if hasPorts {
				protocol = protocols[max(rapid.IntRange(-2, 2).Draw(t, "protocol"), 0)]
			}
			name := rapid.SampledFrom(names).Draw(t, "name")
			for _, side := range rapid.SampledFrom([][]int{{0}, {1}, {0, 1}, {0, 1}, {0, 1}}).Draw(t, "sides") {
				_ = builders[side].addPrefixRow(prefix, ports, protocol, name) // A conflicting row is left out.
			}
		}
		previous, next := builders[0].Build(), builders[1].Build()
		losingIDs, gainingIDs := CompareOwners(previous, next)
		for index := range addressCount + 1 {
			address := traffic.AddressFrom(netip.AddrFrom4([4]byte{10, 0, 0, byte(index)}))
			for _, port := range []uint32{traffic.None, traffic.EncodePort(0), traffic.EncodePort(1), traffic.EncodePort(2), traffic.EncodePort(3)} {
				for _, protocol := range protocols {
					before, after := previous.Lookup(address, port, protocol), next.Lookup(address, port, protocol)
					if before != after && (!losingIDs.Contains(before) || !gainingIDs.Contains(after)) {
						t.Fatalf("address %d, port %d and protocol %d pass from %d to %d, and the sets are %v and %v", index, port, protocol, before, after, losingIDs, gainingIDs)
					}
				}
			}
		}
	})
}

func TestCompareOwnersOmitsUnaffectedCustomers(t *testing.T) {
	const base = "10.0.0.0/8,a\n10.1.0.0/16,b\n2001:db8::/32,c\n"
	previous, _ := ReadCSV(strings.NewReader(base), nil)
	for text, expected := range map[string]string{
		base:                              "{} {}",
		base + "10.2.0.0/16,a\n":          "{} {}",
		base + "11.0.0.0/8,d\n":           "{0} {4}",
		base + "10.1.1.0/24,d\n":          "{2} {4}",
		"10.0.0.0/8,a\n2001:db8::/32,c\n": "{2} {1}",
	} {
		next, err := ReadCSV(strings.NewReader(text), previous)
		losingIDs, gainingIDs := CompareOwners(previous, next)
		if actual := losingIDs.String() + " " + gainingIDs.String(); err != nil || actual != expected {
			t.Errorf("the sets for %q are %s after the error %v, expected %s", text, actual, err, expected)
		}
	}
}
