package summary

import (
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"os"
	"slices"
	"testing"

	"github.com/rivermark/sketchmon/internal/stats/keylist"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// recordedSummary is a summary that a release sealed, with what that release decoded from one of its directions.
// The files of version 2 and 3 are from b89c8a0 and b365764, and must never be regenerated.
type recordedSummary struct {
	Name    string
	Encoded []byte
	Header  Header
	Tables  []struct {
		Dimension                 traffic.Dimension
		Weight, UnroundedWeight   float64
		ListedWeight              *float64
		Candidates, UnroundedKeys []traffic.Key
		Entries                   []Entry
	}
}

func readReleasedSummaries(t testing.TB) []recordedSummary {
	return append(readRecordedSummaries(t, version2), readRecordedSummaries(t, 3)...)
}

func readRecordedSummaries(t testing.TB, version byte) (summaries []recordedSummary) {
	file, err := os.Open(fmt.Sprintf("testdata/version%d.jsonl.gz", version))
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	content, err := gzip.NewReader(file)
	if err != nil {
		t.Fatal(err)
	}
	for decoder := json.NewDecoder(content); decoder.More(); {
		var recorded recordedSummary
		// Those releases had one key list, and so one digest.
		var released struct {
			Header struct {
				KeyList struct{ Digest keylist.Digest }
			}
		}
		var line json.RawMessage
		if err := errors.Join(decoder.Decode(&line), json.Unmarshal(line, &recorded), json.Unmarshal(line, &released)); err != nil || recorded.Encoded[0] != version {
			t.Fatalf("summary %d is not of version %d, or has the error %v", len(summaries), version, err)
		}
		recorded.Header.KeyList.Digests[keylist.RegionList] = released.Header.KeyList.Digest
		if version == version2 {
			recorded.Header.Directions = 1 << traffic.Ingress
		}
		summaries = append(summaries, recorded)
	}
	return summaries
}

// isClose allows for the architectures that fuse a multiplication with an addition.
func isClose(a, b float64) bool { return math.Abs(a-b) <= 1e-12*math.Abs(b) }

func TestReleasedSummariesKeepTheirMeaning(t *testing.T) {
	for _, expected := range readReleasedSummaries(t) {
		whole := mustDecode(t, expected.Encoded)
		s := whole.SelectDirection(expected.Header.Direction)
		if header, err := ParseHeader(expected.Encoded); s.Header != expected.Header || header != whole.Header || err != nil || len(s.Tables) != len(expected.Tables) {
			t.Fatalf("%s has %+v, %d tables and the error %v, expected %+v", expected.Name, s.Header, len(s.Tables), err, expected.Header)
		}
		for _, direction := range traffic.BothDirections.List() {
			if isCounted := whole.SelectDirection(direction) != nil; isCounted != slices.Contains(s.Directions.List(), direction) {
				t.Errorf("%s has the directions %v, and counts %s: %t", expected.Name, s.Directions, direction, isCounted)
			}
		}
		for i, table := range expected.Tables {
			actual := &s.Tables[i]
			hasEqualEntries := slices.EqualFunc(decodeEntries(t, actual), table.Entries, func(a, b Entry) bool {
				return a.Key == b.Key && isClose(a.Packets.Value, b.Packets.Value) && isClose(a.Packets.Variance, b.Packets.Variance) &&
					isClose(a.Bytes.Value, b.Bytes.Value) && isClose(a.Bytes.Variance, b.Bytes.Variance)
			})
			if !hasEqualEntries || actual.Dimension != table.Dimension || !isClose(actual.Weight(), table.Weight) || !isClose(actual.UnroundedWeight(), table.UnroundedWeight) ||
				table.ListedWeight != nil && !isClose(actual.ListedWeight(), *table.ListedWeight) ||
				!slices.Equal(actual.Candidates, table.Candidates) || !slices.Equal(actual.UnroundedKeys, table.UnroundedKeys) {
				t.Errorf("%s: the table of %s differs from the recorded one", expected.Name, table.Dimension)
			}
		}
	}
}
