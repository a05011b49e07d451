package edge_test

import (
	"context"
	"math"
	"slices"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/ingestpb"
)

// mockExporters is the state of an edge.ExporterRoster and of its shard. The fixture's mutex protects it.
type mockExporters struct {
	own, stored []byte
	firstEpoch  traffic.Epoch
	// calls has the coordinator of each call of SyncExporters. Those of a coordinator in errors fail.
	calls  []string
	errors map[string]codes.Code
}

type mockExporterRoster struct{ fixture *fixture }

func (r mockExporterRoster) ExportExporters() ([]byte, error) {
	r.fixture.mutex.Lock()
	defer r.fixture.mutex.Unlock()
	return r.fixture.exporters.own, nil
}

func (r mockExporterRoster) RestoreExporters(encoded []byte) (traffic.Epoch, error) {
	r.fixture.mutex.Lock()
	defer r.fixture.mutex.Unlock()
	r.fixture.exporters.own = slices.Concat(encoded, []byte(" and learned"))
	return r.fixture.exporters.firstEpoch, nil
}

func (m *mockCoordinator) SyncExporters(_ context.Context, request *ingestpb.SyncExportersRequest) (*ingestpb.SyncExportersResponse, error) {
	m.fixture.mutex.Lock()
	defer m.fixture.mutex.Unlock()
	exporters := m.fixture.exporters
	exporters.calls = append(exporters.calls, m.name)
	if code := exporters.errors[m.name]; code != codes.OK {
		return nil, status.Error(code, "refused by the test")
	}
	if request.Exporters != nil {
		exporters.stored = request.Exporters
	}
	return &ingestpb.SyncExportersResponse{Exporters: exporters.stored}, nil
}

// The call to a fails, and that to b succeeds.
func TestEdgeRestoresExportersBeforeItReplacesThem(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.stopEdge()
		exporters := &mockExporters{stored: []byte("stored"), errors: map[string]codes.Code{"a:1": codes.Unavailable}}
		f.exporters, f.config.Exporters = exporters, mockExporterRoster{f}
		// Each new stream makes every mock announce itself again, and each announcement causes a call.
		f.change(func() { f.leader = "" })
		f.startEdge()
		time.Sleep(time.Second / 4)
		f.change(func() { f.leader = "a:1" })
		expectState := func(seconds float64, expectedCopy string, expectedCalls ...string) {
			t.Helper()
			f.sleepUntil(seconds)
			f.mutex.Lock()
			defer f.mutex.Unlock()
			if string(exporters.stored) != expectedCopy || !slices.Equal(exporters.calls, expectedCalls) {
				t.Errorf("at %g s the copy is %q after calls to %v, expected %q and %v", seconds, exporters.stored, exporters.calls, expectedCopy, expectedCalls)
			}
			exporters.calls = nil
		}
		expectState(4, "stored", "a:1")
		f.change(func() { f.leader, f.term = "b:1", 2 })
		expectState(20.5, "stored and learned", "b:1", "b:1")
		f.expectReasons(traffic.ReasonStartedMidEpoch, covered)
		// A shard that was restored, or that the edge has moved to, gets the copy again.
		f.change(func() { f.leader, f.term, exporters.stored = "c:1", 3, nil })
		expectState(100.5, "stored and learned", "c:1")
	})
}

// The clock is confirmed at first, or no coordinator answers. An exporter is first heard in epoch 3.
func TestEdgeHoldsSummariesUntilItHasItsExporters(t *testing.T) {
	for _, isSilent := range []bool{false, true} {
		runFixture(t, func(_ *testing.T, f *fixture) {
			f.stopEdge()
			f.exporters, f.config.Exporters = &mockExporters{firstEpoch: f.firstEpoch + 3}, mockExporterRoster{f}
			f.change(func() { f.leader = "" })
			f.setAllSilent(isSilent)
			f.startEdge()
			f.sleepUntil(45)
			f.change(func() { f.leader = "a:1" })
			f.setAllSilent(false)
			f.sleepUntil(120)
			f.expectReasons(traffic.ReasonStartedMidEpoch, traffic.ReasonNoSummary, traffic.ReasonNoSummary, covered, covered, covered)
		})
	}
}

// The input has finished epoch 3 when the copy arrives, and the spool does not have its summary yet.
func TestEdgeDiscardsSummaryThatIsSpooledAfterTheRestoration(t *testing.T) {
	runFixture(t, func(_ *testing.T, f *fixture) {
		f.stopEdge()
		f.exporters, f.config.Exporters = &mockExporters{firstEpoch: math.MaxInt64}, mockExporterRoster{f}
		f.change(func() { f.leader = "" })
		f.startEdge()
		f.sleepUntil(39)
		f.collectDelay.Store(int64(3 * time.Second))
		f.sleepUntil(41)
		f.change(func() { f.leader = "a:1" })
		f.sleepUntil(120)
		absent := traffic.ReasonNoSummary
		f.expectReasons(traffic.ReasonStartedMidEpoch, absent, absent, absent, covered, covered)
	})
}
