package aggregate

import (
	"math/rand/v2"
	"testing"

	"github.com/rivermark/sketchmon/internal/edge/meter"
	"github.com/rivermark/sketchmon/internal/stats/summary"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

func TestViewNoneMatchesTheWholeViewAtEachRevision(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	edges, roster := buildExactEdges(random, 20, 0)
	partial, whole := New(Config{Schema: testSchema, Roster: roster}), New(Config{Schema: testSchema, Roster: roster})
	for index, edge := range edges {
		var recorder meter.Recorder
		recorder.Reset(meter.Settings{Probability: 1, Schema: testSchema}, 1)
		for packet := range uint64(10 * index) {
			recorder.Add(traffic.Sample{SrcPrefix: (traffic.IPv4Base + packet) * min(packet%3+uint64(index%2), 1), Count: 1, Bytes: 100})
			recorder.PacketCount, recorder.ByteCount = packet+1, 100*(packet+1)
		}
		sealed, err := summary.Decode(summary.Seal(summary.Options{Schema: testSchema}, recorder.Measure(), random))
		testkit.RequireNoError(t, err)
		testkit.RequireNoError(t, partial.Add(edge.ID, sealed))
		testkit.RequireNoError(t, whole.Add(edge.ID, sealed))
		for _, scope := range []Scope{{}, {Region: edge.Region}} {
			actual, err := partial.ViewNone(partial.Revision(), scope, traffic.SrcPrefix)
			testkit.RequireNoError(t, err)
			expected, err := whole.View(scope, traffic.SrcPrefix)
			testkit.RequireNoError(t, err)
			actualRow, expectedRow := actual.Lookup(traffic.KeyRange{}, traffic.Bytes), expected.Lookup(traffic.KeyRange{}, traffic.Bytes)
			if actualRow != expectedRow || actual.Scopes != expected.Scopes || !actual.Coverage.Covered.Equals(expected.Coverage.Covered) {
				t.Errorf("scope %+v has %+v after %d summaries, expected %+v", scope, actualRow, index+1, expectedRow)
			}
			if scope == (Scope{}) && index >= 2 && expectedRow.Estimate.Value == 0 {
				t.Errorf("the fleet lacks the key none after %d summaries", index+1)
			}
		}
	}
}
