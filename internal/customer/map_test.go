package customer

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"net/netip"
	"slices"
	"strings"
	"testing"

	"github.com/rivermark/sketchmon/internal/traffic"
)

func readMap(t testing.TB, text string, previous *Map) *Map {
	t.Helper()
	customers, err := ReadCSV(strings.NewReader(text), previous)
	if err != nil {
		t.Fatal(err)
	}
	return customers
}

func lookupName(customers *Map, address string) string {
	name, _ := customers.Name(customers.Lookup(traffic.AddressFrom(netip.MustParseAddr(address)), traffic.None, traffic.None))
	return name
}

// flipBits returns address with up to three random bits inverted.
func flipBits(random *rand.Rand, address netip.Addr) netip.Addr {
	octets := address.AsSlice()
	for range random.IntN(4) {
		octets[random.IntN(len(octets))] ^= 1 << random.IntN(8)
	}
	address, _ = netip.AddrFromSlice(octets)
	return address
}

func TestLookupMatchesLinearSearch(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 1000 {
		var addresses []netip.Addr
		for _, text := range []string{"0.0.0.0", "255.255.255.255", "10.1.2.3", "::", "2001:db8::1", "ffff:ffff:ffff:ffff:ffff:ffff:ffff:ffff"} {
			addresses = append(addresses, netip.MustParseAddr(text))
		}
		builder := NewBuilder(nil)
		names := map[netip.Prefix]string{}
		for range random.IntN(1 << random.IntN(8)) {
			address := flipBits(random, addresses[random.IntN(len(addresses))])
			addresses = append(addresses, address)
			prefix, _ := address.Prefix(random.IntN(address.BitLen() + 1))
			names[prefix] = prefix.String()
			if err := builder.AddPrefix(prefix, names[prefix]); err != nil {
				t.Fatal(err)
			}
		}
		customers, err := Decode(builder.Build().Encode())
		if err != nil {
			t.Fatal(err)
		}
		var batch []traffic.Address
		for range 200 {
			address := flipBits(random, addresses[random.IntN(len(addresses))])
			batch = append(batch, traffic.AddressFrom(address))
			expected := NoneName
			longest := -1
			for prefix, name := range names {
				if prefix.Contains(address) && prefix.Bits() > longest {
					expected = name
					longest = prefix.Bits()
				}
			}
			if actual := lookupName(customers, address.String()); actual != expected {
				t.Fatalf("Lookup(%s) = %s, expected %s, in %v", address, actual, expected, names)
			}
		}
		ids := slices.Repeat([]uint32{1}, len(batch))
		prefixes, err := DecodeForEdge(customers.Encode(), false)
		if err != nil || prefixes.Digest() != customers.Digest() {
			t.Fatalf("DecodeForEdge gives digest %x, %v, expected %x", prefixes.Digest(), err, customers.Digest())
		}
		prefixes.LookupBatch(batch, nil, ids)
		for i, address := range batch {
			if expected := customers.Lookup(address, traffic.None, traffic.None); ids[i] != expected {
				t.Fatalf("LookupBatch gives %d for %+v, expected %d", ids[i], address, expected)
			}
		}
	}
}

func TestReadCSVAppliesLongestMatch(t *testing.T) {
	const rows = "10.0.0.0/8,A\n10.1.0.0/16,B\n10.1.0.0/16,B\n10.2.0.0/16,none\n10.3.0.1,Cafe\u0301\u00a0Ltd\n2001:db8::/32,A\n"
	for _, header := range []string{"", "prefix,customer\n", "CIDR,Customer Name\n"} {
		customers := readMap(t, header+rows, nil)
		for address, expected := range map[string]string{
			"10.1.2.3": "B", "10.9.0.1": "A", "10.2.0.1": "none", "10.3.0.1": "Caf\u00e9 Ltd",
			"11.0.0.0": "none", "2001:db8::1": "A", "a00::": "none",
		} {
			if actual := lookupName(customers, address); actual != expected {
				t.Errorf("header %q: Lookup(%s) = %q, expected %q", header, address, actual, expected)
			}
		}
		if customers.PrefixCount() != 5 || customers.NameCount() != 3 || customers.Lookup(traffic.Address{}, traffic.None, traffic.None) != 0 {
			t.Errorf("PrefixCount() = %d and NameCount() = %d, expected 5 and 3", customers.PrefixCount(), customers.NameCount())
		}
	}
}

func TestReadCSVNamesInvalidLine(t *testing.T) {
	for row, expected := range map[string]string{
		"10.0.0.0/8,B":                            `line 4: prefix 10.0.0.0/8 of customer "B" conflicts with an earlier row for customer "A"`,
		"10.1.2.3/16,B":                           "line 4: prefix 10.1.2.3/16 has bits set beyond its length; its network is 10.1.0.0/16",
		"10.1.0.0/16,\"B\n10.2.0.0/16,C\"":        `line 4: a quoted cell continues over 2 lines, and "10.2.0.0/16,C" in it`,
		"::ffff:10.0.0.0/104,B":                   `line 4: prefix 10.0.0.0/8 of customer "B" conflicts`,
		"10.1/16,B":                               `line 4: prefix "10.1/16" is not`,
		"10.1.0.0/16,":                            "line 4: customer name is empty",
		"10.1.0.0/16,Caf\xe9":                     "is not UTF-8",
		"10.1.0.0/16,\x1b[31mB":                   "control character",
		"10.1.0.0/16,Acme, Inc":                   "line 4: row has 3 cells",
		"10.1.0.0/16," + strings.Repeat("x", 256): "longer than 255 bytes",
	} {
		_, err := ReadCSV(strings.NewReader("prefix,customer\n10.0.0.0/8,A\n\n"+row), nil)
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("row %q: error is %v, expected %q", row, err, expected)
		}
	}
}

func TestNewMapRetainsPreviousIDs(t *testing.T) {
	first := readMap(t, "10.0.0.0/8,A\n11.0.0.0/8,B\n", nil)
	second := readMap(t, "12.0.0.0/8,C\n10.0.0.0/8,B\n", first)
	for expected, name := range []string{NoneName, "A", "B", "C"} {
		if actual, exists := second.ID(name); !exists || actual != uint32(expected) {
			t.Errorf("ID(%q) = %d, %t, expected %d", name, actual, exists, expected)
		}
	}
	if _, exists := first.ID("C"); exists || lookupName(first, "10.0.0.1") != "A" {
		t.Error("building the second map changed the first")
	}
	if lookupName(second, "10.0.0.1") != "B" || lookupName(second, "11.0.0.1") != NoneName {
		t.Error("the second map retains prefixes of the first")
	}
	if reordered := readMap(t, "10.0.0.0/8,B\n12.0.0.0/8,C\n", second); reordered.Digest() != second.Digest() || first.Digest() == second.Digest() {
		t.Errorf("digests are %x, %x and %x, expected only the last two to be equal", first.Digest(), second.Digest(), reordered.Digest())
	}
	if empty := readMap(t, "prefix,customer\n", nil); empty.Digest() != 0 || lookupName(empty, "10.0.0.1") != NoneName {
		t.Errorf("the empty map has digest %x, expected 0", empty.Digest())
	}
}

func TestReadCSVLoadsMillionRows(t *testing.T) {
	if testing.Short() {
		t.Skip("slow with the race detector")
	}
	customers := readMap(t, buildCSV(1_000_000), nil)
	if actual := lookupName(customers, "15.66.63.9"); actual != "customer-19999" || customers.PrefixCount() != 1_000_000 {
		t.Errorf("Lookup = %q among %d prefixes, expected customer-19999 among 1000000", actual, customers.PrefixCount())
	}
}

const fuzzSeed = "prefix;customer\r\n10.0.0.0/8;A\r\n10.1.0.0/17;\"B\"\r\n2001:db8::1;A\r\n::/0;none\r\n"

const portFuzzSeed = "none,a\n2001:db8::/32,b,1-999\n2001:db8::/32,a,443\n2001:db8::1,c,80\n2001:db8::/48,c\n"

func FuzzReadCSV(f *testing.F) {
	f.Add(fuzzSeed)
	f.Add(portFuzzSeed)
	f.Fuzz(func(t *testing.T, text string) {
		customers, err := ReadCSV(strings.NewReader(text), nil)
		if err != nil {
			return
		}
		if decoded, err := Decode(customers.Encode()); err != nil || decoded.Digest() != customers.Digest() {
			t.Fatalf("Decode = digest %x, %v, expected digest %x", decoded.Digest(), err, customers.Digest())
		}
	})
}

func FuzzDecode(f *testing.F) {
	f.Add(readMap(f, fuzzSeed, nil).Encode())
	f.Add(readMap(f, portFuzzSeed, nil).Encode())
	f.Fuzz(func(t *testing.T, encoded []byte) {
		customers, err := Decode(encoded)
		if err != nil {
			if !errors.Is(err, ErrCorrupt) {
				t.Fatalf("error is %v, expected ErrCorrupt", err)
			}
			return
		}
		if id := customers.Lookup(traffic.AddressFrom(netip.MustParseAddr("2001:db8::1")), traffic.EncodePort(443), traffic.None); int(id) > customers.NameCount() {
			t.Fatalf("Lookup = %d, expected at most %d", id, customers.NameCount())
		}
		if decoded, err := Decode(customers.Encode()); err != nil || !bytes.Equal(decoded.Encode(), customers.Encode()) {
			t.Fatalf("second Decode differs: %v", err)
		}
	})
}

func TestReadCSVEquatesSpellings(t *testing.T) {
	const persianName = "\u0646\u0631\u0645\u200c\u0627\u0641\u0632\u0627\u0631"
	customers := readMap(t, "::ffff:10.0.0.0/112,Acme\n11.0.0.0/8,Ac\u200bme\n::ffff:12.0.0.1,"+persianName+"\n", nil)
	for address, expected := range map[string]string{"10.0.9.9": "Acme", "10.1.0.0": NoneName, "11.0.0.1": "Acme", "12.0.0.1": persianName} {
		if actual := lookupName(customers, address); actual != expected {
			t.Errorf("Lookup(%s) = %q, expected %q", address, actual, expected)
		}
	}
	if id, exists := customers.ID("Acme\u200b"); id != 1 || !exists {
		t.Errorf("ID of Acme with a zero-width space = %d, %t, expected 1", id, exists)
	}
}

func TestReadCSVRefusesRowsAboveTheHeader(t *testing.T) {
	_, err := ReadCSV(strings.NewReader("# customers\n10.0.0.0/8,A\nprefix,customer\n11.0.0.0/8,B\n"), nil)
	if expected := `line 2: "10.0.0.0/8,A" looks like a data row`; err == nil || !strings.Contains(err.Error(), expected) {
		t.Errorf("error is %v, expected %q", err, expected)
	}
}

// A name was stored in a form that Decode normalized to another customer's.
func TestJoinerAfterNoBreakSpaceNamesTheSameCustomer(t *testing.T) {
	first := readMap(t, "prefix,customer\n203.0.113.0/24,Acme\n192.0.2.0/24,Acme\u00a0\u200c\n", nil)
	if actual := first.ListNames(); !slices.Equal(actual, []string{"Acme"}) {
		t.Errorf("the names are %q, expected only Acme", actual)
	}
}

func TestNormalizeNameIsIdempotent(t *testing.T) {
	alphabet := []rune("ae \u00a0\u2003\u200b\u200c\u200d\u0301\u212a\u037e\U000e0041\u00e9")
	random := rand.New(rand.NewPCG(1, 1))
	for range 20000 {
		name := make([]rune, 1+random.IntN(7))
		for index := range name {
			name[index] = alphabet[random.IntN(len(alphabet))]
		}
		if once := normalizeName(string(name)); normalizeName(once) != once {
			t.Fatalf("%+q is normalized to %+q, and that to %+q", string(name), once, normalizeName(once))
		}
	}
}

func TestDecodeAcceptsNamesThatAnEarlierReleaseStored(t *testing.T) {
	stored := []string{"Acme \u200c", "Acme", "Bolt \u200cCorp", "none \u200c", "Bolt \u200dCorp"}
	decoded, err := Decode(encode(stored, nil))
	if err != nil {
		t.Fatal(err)
	}
	expected := []string{stored[0], stored[1], "Bolt Corp", stored[3], stored[4]}
	if actual := decoded.ListNames(); !slices.Equal(actual, expected) {
		t.Fatalf("the names are %+q, expected %+q", actual, expected)
	}
	next, err := Decode(readMap(t, "prefix,customer\n192.0.2.0/24,Acme\u00a0\u200c\n", decoded).Encode())
	if err != nil || lookupName(next, "192.0.2.1") != "Acme" {
		t.Fatalf("the next map gives 192.0.2.1 to %+q, with error %v, expected Acme", lookupName(next, "192.0.2.1"), err)
	}
}
