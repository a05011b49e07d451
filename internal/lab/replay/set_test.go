package replay

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/rivermark/sketchmon/internal/lab/workload"
	"github.com/rivermark/sketchmon/internal/setup/credential"
	"github.com/rivermark/sketchmon/internal/stats/bundle"
	"github.com/rivermark/sketchmon/internal/stats/summary"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

func prepareFile(t *testing.T) (*workload.Workload, Options) {
	t.Helper()
	options := Options{
		Spec:  workload.Spec{Scenario: workload.Clients, EdgeCount: 3, CustomerCount: 100, Seed: 1, HasEgress: true},
		Cycle: workload.Cycle{FirstEpoch: 1, EpochCount: 2},
		Path:  filepath.Join(t.TempDir(), "summaries.replay"),
	}
	w, err := workload.Load(options.Spec)
	testkit.RequireNoError(t, err)
	testkit.RequireNoError(t, Prepare(t.Context(), w, options))
	return w, options
}

func TestSummariesHaveTheTotalsOfTheRepeatedWorkload(t *testing.T) {
	w, options := prepareFile(t)
	repeated, err := w.Repeat(options.Cycle)
	testkit.RequireNoError(t, err)
	const edgeIndex, edgeID, firstEpoch = 1, 70_000, 180_000_001
	for _, options.Path = range []string{options.Path, ""} {
		set, err := Load(t.Context(), w, options, []int{edgeIndex})
		testkit.RequireNoError(t, err)
		e := &edge{preparedEdge: set.edges[edgeIndex], host: &host{set: set, firstEpoch: firstEpoch}, credential: credential.Credential{EdgeID: edgeID}}
		for epoch := range 5 {
			decoded, err := summary.Decode(e.buildSummary(firstEpoch + traffic.Epoch(epoch)))
			testkit.RequireNoError(t, err)
			for direction, truth := range repeated.ListDirections() {
				part, packets := decoded.SelectDirection(traffic.Direction(direction)), w.ListDirections()[direction].Packets(edgeIndex, 1+epoch%2)
				actual, expected := workload.Count{Packets: part.PacketCount, Bytes: part.ByteCount}, workload.Count{Packets: packets.Count(), Bytes: packets.ByteCount()}
				if part.Edge != edgeID || part.Epoch != firstEpoch+traffic.Epoch(epoch) || actual != expected || truth.ListTotals(epoch)[edgeIndex] != expected {
					t.Errorf("epoch %d, direction %d: the summary is of edge %d and epoch %d, with %v, expected %v", epoch, direction, part.Edge, part.Epoch, actual, expected)
				}
			}
		}
	}
}

func TestAnotherOrTruncatedFileIsRefusedAndKept(t *testing.T) {
	w, options := prepareFile(t)
	content, err := os.ReadFile(options.Path)
	testkit.RequireNoError(t, err)
	other := options
	other.Spec.Seed++
	if err := Prepare(t.Context(), w, other); err == nil || !strings.Contains(err.Error(), "seed 2") {
		t.Errorf("Prepare returned %v for another seed, expected an error that names it", err)
	}
	if actual, _ := os.ReadFile(options.Path); !bytes.Equal(actual, content) {
		t.Error("Prepare has changed the file of another seed")
	}
	testkit.RequireNoError(t, os.Truncate(options.Path, int64(len(content)-1)))
	if _, err := Load(t.Context(), w, options, []int{0}); err == nil || !strings.Contains(err.Error(), w.Edges[2].Name) {
		t.Errorf("Load returned %v for a truncated file, expected an error that names the last edge", err)
	}
}

func TestBundlesAreReadOnlyForTheirUnreachableEdges(t *testing.T) {
	w, direct := prepareFile(t)
	direct.HasRelays = true
	if err := Prepare(t.Context(), w, direct); err == nil || !strings.Contains(err.Error(), "no bundles") {
		t.Errorf("Prepare returned %v for a file without bundles, expected an error that says so", err)
	}
	options := Options{
		Spec: workload.Spec{Scenario: workload.Clients, EdgeCount: 8, RegionCount: 1, CustomerCount: 100, Seed: 1}, Cycle: workload.Cycle{FirstEpoch: 1, EpochCount: 1},
		Path: filepath.Join(t.TempDir(), "bundles.replay"), HasRelays: true, UnreachableEdgeCount: 2,
	}
	w, err := workload.Load(options.Spec)
	testkit.RequireNoError(t, err)
	testkit.RequireNoError(t, Prepare(t.Context(), w, options))
	reachable := []int{0, 1, 2, 4, 5, 6}
	set, err := Load(t.Context(), w, options, reachable)
	testkit.RequireNoError(t, err)
	prepared := set.edges[6].bundles[0]
	if _, err := bundle.Decode(prepared.Bundle); err != nil || !slices.Equal(prepared.edgeIndexes, reachable) {
		t.Errorf("the bundle has the edges %v and the error %v, expected %v", prepared.edgeIndexes, err, reachable)
	}
	options.UnreachableEdgeCount = 0
	if _, err := Load(t.Context(), w, options, reachable); err == nil || !strings.Contains(err.Error(), "--unreachable-edges 2") {
		t.Errorf("Load returned %v for other unreachable edges, expected an error that names the file's", err)
	}
	options.HasRelays = false
	_, err = Load(t.Context(), w, options, reachable)
	testkit.RequireNoError(t, err)
}
