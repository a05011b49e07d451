package store

import (
	"testing"

	"github.com/rivermark/sketchmon/internal/catalog"
)

func TestFiringsKeepTheHighestVersionWithinTheirLimits(t *testing.T) {
	const recordBytes = 11
	s := newTestStore(t, catalog.FirstShard)
	newRecord := func(version uint64) FiringRecord { return FiringRecord{version, []byte{'0' + byte(version)}} }
	for _, step := range []struct {
		batch    FiringBatch
		expected string
	}{
		{FiringBatch{Records: map[string]FiringRecord{"a": newRecord(2), "b": newRecord(2)}}, "b2 a2 "},
		{FiringBatch{Records: map[string]FiringRecord{"a": newRecord(1), "b": newRecord(3), "c": newRecord(3)}}, "c3 b3 a2 "},
		{FiringBatch{Records: map[string]FiringRecord{"d": newRecord(4)}}, "d4 c3 b3 "},
		{FiringBatch{FirstKey: "c"}, "d4 c3 "},
	} {
		step.batch.MaxBytes = 3 * recordBytes
		command, err := EncodeFirings(step.batch)
		s.check(err)
		s.execute(command)
		s.restart()
		actual := ""
		s.check(s.ScanFirings("", "~", func(key string, data []byte) bool {
			actual += key + string(data) + " "
			return true
		}))
		if actual != step.expected {
			t.Fatalf("the records are %q, expected %q", actual, step.expected)
		}
	}
}
