package loadgen

import (
	"context"
	"errors"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/rivermark/sketchmon/internal/api/client"
	apiserver "github.com/rivermark/sketchmon/internal/api/server"
	"github.com/rivermark/sketchmon/internal/contract"
	"github.com/rivermark/sketchmon/internal/lab/replay"
	"github.com/rivermark/sketchmon/internal/lab/sim"
	"github.com/rivermark/sketchmon/internal/lab/workload"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// faultyBackend is a simulation whose answers pass through distort.
type faultyBackend struct {
	*sim.Simulation
	distort func(request query.Request, answer *query.Answer) error
}

func (b faultyBackend) Query(ctx context.Context, request query.Request) (*query.Answer, error) {
	answer, err := b.Simulation.Query(ctx, request)
	if err != nil || request.Epoch == nil {
		return answer, err
	}
	return answer, b.distort(request, answer)
}

func TestAuditFindsEachViolation(t *testing.T) {
	fleet, err := workload.Load(workload.Spec{Scenario: "no-hot-edges", EdgeCount: 2, Seed: 1})
	if err != nil {
		t.Fatal(err)
	}
	simulation, err := sim.New(sim.Config{
		Workload:      fleet,
		EpochCount:    2,
		Contract:      contract.Default(),
		Sketch:        traffic.SketchKeyed,
		SkipsCheck:    true,
		RetainedBytes: 1 << 30,
	})
	if err != nil {
		t.Fatal(err)
	}
	if _, err := simulation.Run(t.Context()); err != nil {
		t.Fatal(err)
	}
	// removeEdge leaves a consistent, partial answer without the first edge.
	removeEdge := func(answer *query.Answer) {
		packets := fleet.Packets(0, int(answer.Epoch))
		answer.Total -= float64(workload.Count{Packets: packets.Count(), Bytes: packets.ByteCount()}.In(answer.Measure))
		answer.Partial = true
		answer.Coverage.CoveredCount = 1
		answer.Coverage.CoveredEdgeEpochCount = 1
		answer.Coverage.Missing = []query.Gap{{Edge: fleet.Edges[0].Name, Reason: traffic.ReasonNoSummary}}
	}
	var refusalCount atomic.Int64
	for _, test := range []struct {
		name               string
		intervalEpochCount int
		distort            func(*query.Answer)
		expectedError      string
	}{
		{"correct", 1, func(*query.Answer) {}, ""},
		{"missing throughout", 0, removeEdge, ""},
		{"counted twice", 0, func(answer *query.Answer) { answer.Total *= 2 }, "but its covered edges had"},
		{"not marked partial", 0, func(answer *query.Answer) { removeEdge(answer); answer.Partial = false }, "is not partial"},
		{"not named", 0, func(answer *query.Answer) { removeEdge(answer); answer.Coverage.Missing = nil }, "not named as missing"},
		{"lost", 0, func(answer *query.Answer) {
			if answer.Measure == traffic.Packets { // the audit asks for bytes first
				removeEdge(answer)
			}
		}, "which an earlier answer covered"},
		{"short counts", 1, func(answer *query.Answer) {
			for index := range answer.Results {
				answer.Results[index].Upper = answer.Results[index].Estimate
			}
		}, "intervals held for"},
	} {
		t.Run(test.name, func(t *testing.T) {
			server := httptest.NewServer(apiserver.NewHandler(apiserver.Options{AnonymousReads: true, Backend: faultyBackend{simulation, func(_ query.Request, answer *query.Answer) error {
				if test.name == "correct" && refusalCount.Add(1) == 1 {
					return query.ErrNoQuorum
				}
				test.distort(answer)
				return nil
			}}}))
			defer server.Close()
			report, err := Check(t.Context(), fleet, CheckConfig{
				Client:             client.Config{URLs: []string{server.URL}},
				EpochCount:         2,
				IsAuditOnly:        true,
				IntervalEpochCount: test.intervalEpochCount,
			})
			if test.expectedError != "" {
				if report == nil || !errors.Is(err, ErrViolation) || !strings.Contains(err.Error(), test.expectedError) {
					t.Errorf("error %v, expected a report and a violation with %q", err, test.expectedError)
				}
				return
			}
			if err != nil {
				t.Fatal(err)
			}
			final := report.Epochs[1].Final
			isCorrect := !final.Partial && final.TrueTotal == report.Epochs[1].TruePackets && report.AuditRefusedCount == 1 && report.IntervalCount > 1000
			if isCorrect != (test.name == "correct") || final.MissingByReason[traffic.ReasonNoSummary]+final.CoveredCount != 2 {
				t.Errorf("unexpected answer %+v after %d refusals and %d intervals", final, report.AuditRefusedCount, report.IntervalCount)
			}
		})
	}
}

func TestSlicesPartitionTheFleet(t *testing.T) {
	for isContiguous, expected := range map[bool][]int{false: {0, 3, 6, 1, 4, 7, 2, 5}, true: {0, 1, 2, 3, 4, 5, 6, 7}} {
		var actual []int
		for slice := range 3 {
			actual = append(actual, HostConfig{Slice: slice, SliceCount: 3, IsContiguous: isContiguous}.listEdgeIndexes(&workload.Workload{Edges: make([]traffic.Edge, 8)})...)
		}
		if !slices.Equal(actual, expected) {
			t.Errorf("slices list %v, expected %v", actual, expected)
		}
	}
}

func TestOneSliceHasEachReplayedSite(t *testing.T) {
	w, err := workload.Load(workload.Spec{Scenario: "global", EdgeCount: 300, CustomerCount: 100, Seed: 1})
	testkit.RequireNoError(t, err)
	const sliceCount, unreachableCount = 4, 3
	for _, isContiguous := range []bool{false, true} {
		config := HostConfig{SliceCount: sliceCount, IsContiguous: isContiguous, UnreachableEdgeCount: unreachableCount, Replay: &replay.Options{HasRelays: true}}
		var all []int
		regionSlices := map[string][]int{}
		for config.Slice = range sliceCount {
			for _, index := range config.listEdgeIndexes(w) {
				all, regionSlices[w.Edges[index].Region] = append(all, index), append(regionSlices[w.Edges[index].Region], config.Slice)
			}
		}
		if slices.Sort(all); len(all) != len(w.Edges)-unreachableCount || len(slices.Compact(all)) != len(all) || len(ListSites(w)) == 0 {
			t.Errorf("the slices have the edges %v in %d sites, expected %d distinct ones", all, len(ListSites(w)), len(w.Edges)-unreachableCount)
		}
		for _, site := range ListSites(w) {
			if actual := slices.Compact(regionSlices[site.Region]); len(actual) != 1 {
				t.Errorf("region %s is in the slices %v, expected one", site.Region, actual)
			}
		}
	}
}
