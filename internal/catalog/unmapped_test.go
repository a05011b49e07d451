package catalog

import (
	"encoding/json"
	"testing"

	"github.com/rivermark/sketchmon/internal/testkit"
)

func TestManyUnmappedCustomersFitAChange(t *testing.T) {
	const customerCount = 9_000_000
	listed := CustomerMap{CustomerCount: customerCount}
	for id := uint32(1); id <= customerCount; id++ {
		if id%100 != 7 {
			listed.UnmappedIDs = append(listed.UnmappedIDs, id)
		}
	}
	encoded, err := json.Marshal(listed.Compact())
	var compact CustomerMap
	testkit.RequireNoError(t, err)
	testkit.RequireNoError(t, json.Unmarshal(encoded, &compact))
	if len(encoded) > customerCount/4 {
		t.Errorf("the description has %d bytes, expected under 2 bits for each of %d customers", len(encoded), customerCount)
	}
	if count := compact.CountMappedCustomers(); count != customerCount/100 {
		t.Errorf("%d customers are mapped, expected %d", count, customerCount/100)
	}
	for _, first := range []uint32{0, customerCount - 200} {
		for id := first; id < first+400; id++ {
			if actual, expected := compact.HasDropped(id), listed.HasDropped(id); actual != expected {
				t.Fatalf("HasDropped(%d) = %t, expected %t", id, actual, expected)
			}
		}
	}
}
