package customer

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/rivermark/sketchmon/internal/testkit"
)

// replaceLargeMap returns the map of one row that follows one with 10,000 names of 36 bytes, which start with prefix.
func replaceLargeMap(t *testing.T, prefix string) *Map {
	builder := NewBuilder(nil)
	for index := range 10_000 {
		testkit.RequireNoError(t, builder.listCustomer(fmt.Sprintf("%s%035d", prefix, index)))
	}
	next, err := ReadCSV(strings.NewReader("192.0.2.0/24,acme"), builder.Build())
	testkit.RequireNoError(t, err)
	return next.SplitDroppedNames()
}

func TestEdgesGetNoDroppedNames(t *testing.T) {
	split := replaceLargeMap(t, "a")
	edgePart := SelectEdgePart(split.Encode())
	forEdge, err := DecodeForEdge(edgePart, true)
	testkit.RequireNoError(t, err)
	if id, _ := forEdge.LookupName("acme"); id != 10_001 || forEdge.Digest() != split.Digest() || len(edgePart) > 21_000 {
		t.Errorf("an edge gets %d bytes with the digest %x and the ID %d, expected 2 bytes for each name, %x and 10001", len(edgePart), forEdge.Digest(), id, split.Digest())
	}
	decoded, err := Decode(split.Encode())
	testkit.RequireNoError(t, err)
	if !slices.Equal(decoded.ListNames(), split.ListNames()) || decoded.Digest() != split.Digest() || len(decoded.ListUnmappedIDs()) != 10_000 {
		t.Errorf("a coordinator decodes %d names with the digest %x, expected all names and %x", decoded.NameCount(), decoded.Digest(), split.Digest())
	}
	if replaceLargeMap(t, "b").Digest() == split.Digest() {
		t.Error("maps with other dropped names have the same digest")
	}
	if _, err := Decode(split.Encode()[:len(split.Encode())-1]); err == nil {
		t.Error("a truncated map is decoded")
	}
}

// Decode gives a name from an early release its normal form, which can be shorter.
func TestRowsFollowAStoredNameThatIsNotNormal(t *testing.T) {
	original, err := ReadCSV(strings.NewReader("192.0.2.0/24,acme"), nil)
	testkit.RequireNoError(t, err)
	decoded, err := Decode(encode([]string{"a  b"}, original.listRows()))
	if testkit.RequireNoError(t, err); !slices.Equal(decoded.listRows(), original.listRows()) {
		t.Errorf("the rows are %v, expected %v", decoded.listRows(), original.listRows())
	}
}
