package traffic

import (
	"bytes"
	"slices"
	"testing"
)

func TestTableKeyOfEarlierReleasesIsUnchanged(t *testing.T) {
	for expected, id := range map[string]TableID{
		"\x01\x00":     {Dimension: SrcPrefix},
		"\x86\x04east": {Region: "east", Direction: Egress, Dimension: DstPortSrcPrefix},
	} {
		if actual := id.AppendKey(nil); string(actual) != expected {
			t.Errorf("the key of %+v is %q, expected %q", id, actual, expected)
		}
	}
}

func TestTableKeysAreReversibleAndPrefixFree(t *testing.T) {
	var keys [][]byte
	for dimension := range fieldsByDimension {
		for _, id := range []TableID{{}, {Region: "a"}, {Layer: "a"}, {Layer: "a", Region: "b"}, {Layer: "ab"}, {Direction: Egress}} {
			id.Dimension = dimension
			key := id.AppendKey(nil)
			if actual, rest, isValid := CutTableKey(append(key, 7)); !isValid || actual != id || !bytes.Equal(rest, []byte{7}) {
				t.Fatalf("CutTableKey(%q) = %+v, %q, %t, expected %+v", key, actual, rest, isValid, id)
			}
			if _, _, isValid := CutTableKey(key[:len(key)-1]); isValid {
				t.Fatalf("CutTableKey accepts %q without its last byte", key)
			}
			keys = append(keys, key)
		}
	}
	slices.SortFunc(keys, bytes.Compare)
	for index := 1; index < len(keys); index++ {
		if bytes.HasPrefix(keys[index], keys[index-1]) {
			t.Fatalf("key %q is a prefix of %q", keys[index-1], keys[index])
		}
	}
}
