// Package apitest supports tests of the API and of everything that calls it.
package apitest

import (
	"context"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/rivermark/sketchmon/internal/api"
	apiserver "github.com/rivermark/sketchmon/internal/api/server"
	"github.com/rivermark/sketchmon/internal/contract"
	"github.com/rivermark/sketchmon/internal/lab/sim"
	"github.com/rivermark/sketchmon/internal/lab/workload"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// LastEpoch is the last of a Backend's epochs, which start at 0.
const LastEpoch = 5

// MarkupCustomer is a customer whose name is also a spreadsheet formula and holds HTML.
const MarkupCustomer = "=1+<img src=x onerror=document.title='injected'>"

// trace has, per second and at 1,000 bytes each: 6,000 packets of acme from 192.0.2.0/24
// (4,000 in region fra), 1,000 of acme from 192.0.3.0/24, and 500 of MarkupCustomer.
const trace = `start_ms,duration_ms,edge,region,src_addr,customer,dst_port,packets,packet_bytes
0,60000,fra-1,fra,192.0.2.1,acme,443,240000,1000
0,60000,ams-1,ams,192.0.2.9,acme,443,120000,1000
0,60000,fra-2,fra,192.0.3.1,acme,80,60000,1000
0,60000,fra-2,fra,2001:db8::1,` + MarkupCustomer + `,53,30000,1000
`

// Condition is a fault that a Backend shows.
type Condition struct {
	// Err fails every query.
	Err error
	// NewestEpoch is the epoch of a query that names none.
	NewestEpoch traffic.Epoch
	// PartialEpochs report the edge ams-1 as missing. Their counts do not change.
	PartialEpochs []traffic.Epoch
	// Uncovered is added to every answer.
	Uncovered query.Periods
	// AreEdgesStopped leaves every answer without a covered edge or a count.
	AreEdgesStopped bool
	// EditRequest, if set, changes or refuses each query.
	EditRequest func(*query.Request) error
	// EditAnswer, if set, changes each answer.
	EditAnswer func(*query.Answer)
}

// Backend is a simulation of three edges that watches the customer acme, with injectable faults.
type Backend struct {
	*sim.Simulation
	mutex     sync.Mutex
	condition Condition
}

// NewBackend runs the simulation, with extraRows appended to its trace.
func NewBackend(t testing.TB, extraRows ...string) *Backend {
	t.Helper()
	return NewCustomBackend(t, trace+strings.Join(extraRows, "\n"), func(*sim.Config) {})
}

// NewCustomBackend simulates the CSV text of a trace that has the customer acme, after configure has changed the settings.
func NewCustomBackend(t testing.TB, trace string, configure func(*sim.Config)) *Backend {
	t.Helper()
	config := sim.Config{
		EpochCount:    LastEpoch + 1,
		Contract:      contract.Default(),
		Sketch:        traffic.SketchKeyed,
		SkipsCheck:    true,
		RetainedBytes: 1 << 20,
	}
	config.Contract.Watches = []contract.Watch{{Dimension: traffic.Customer, Key: "acme", RelativeError: 0.05}}
	var err error
	config.Workload, err = workload.Load(workload.Spec{TracePath: testkit.WriteFile(t, "trace.csv", trace), Seed: 1, HasEgress: true})
	testkit.RequireNoError(t, err)
	configure(&config)
	simulation, err := sim.New(config)
	testkit.RequireNoError(t, err)
	_, err = simulation.Run(t.Context())
	testkit.RequireNoError(t, err)
	return &Backend{Simulation: simulation, condition: Condition{NewestEpoch: traffic.Epoch(config.EpochCount - 1)}}
}

// Fork returns a backend with the same simulation, and faults of its own.
func (b *Backend) Fork() *Backend {
	return &Backend{Simulation: b.Simulation, condition: b.loadCondition()}
}

// SetCondition replaces the faults.
func (b *Backend) SetCondition(condition Condition) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.condition = condition
}

func (b *Backend) loadCondition() Condition {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.condition
}

// Query implements api.Backend.
func (b *Backend) Query(ctx context.Context, request query.Request) (*query.Answer, error) {
	condition := b.loadCondition()
	if condition.Err != nil {
		return nil, condition.Err
	}
	if request.Epoch == nil && request.Start.IsZero() {
		request.Epoch = &condition.NewestEpoch
	}
	if condition.EditRequest != nil {
		if err := condition.EditRequest(&request); err != nil {
			return nil, err
		}
	}
	answer, err := b.Simulation.Query(ctx, request)
	if err != nil {
		return nil, err
	}
	answer.Uncovered = append(answer.Uncovered, condition.Uncovered...)
	if condition.AreEdgesStopped {
		answer.Partial = true
		answer.Coverage.CoveredCount, answer.Coverage.CoveredEdgeEpochCount = 0, 0
		for index, result := range answer.Results {
			answer.Results[index] = query.Result{Key: result.Key}
		}
	}
	if slices.Contains(condition.PartialEpochs, answer.Epoch) {
		answer.Partial = true
		answer.Coverage.Missing = []query.Gap{{Edge: "ams-1", Reason: traffic.ReasonNoSummary}}
		answer.Coverage.CoveredCount--
		answer.Coverage.CoveredEdgeEpochCount--
		answer.Coverage.EdgeEpochShare = 2.0 / 3
	}
	if condition.EditAnswer != nil {
		condition.EditAnswer(answer)
	}
	return answer, nil
}

// ChooseDefaultEpoch implements api.Backend.
func (b *Backend) ChooseDefaultEpoch() traffic.Epoch { return b.loadCondition().NewestEpoch }

// Series implements api.Backend.
func (b *Backend) Series(ctx context.Context, request api.SeriesRequest) (api.Series, error) {
	series, err := b.Simulation.Series(ctx, request)
	for index := range series.Points {
		if point := &series.Points[index]; slices.Contains(b.loadCondition().PartialEpochs, traffic.EpochAt(point.Start)) {
			series.Partial = true
			point.Partial = true
			point.CoveredCount--
			point.EdgeEpochShare = 2.0 / 3
		}
	}
	return series, err
}

// RegionLoads implements api.Backend.
func (b *Backend) RegionLoads(ctx context.Context, direction traffic.Direction, first, last traffic.Epoch) ([]api.RegionLoad, error) {
	rows, err := b.Simulation.RegionLoads(ctx, direction, first, last)
	for index, row := range rows {
		if row.Region == "ams" && slices.Contains(b.loadCondition().PartialEpochs, row.Epoch) {
			rows[index].Load = api.Load{}
			rows[index].CoveredCount = 0
		}
	}
	return rows, err
}

// Serve serves the API on loopback until the test ends.
func Serve(t testing.TB, options apiserver.Options) *httptest.Server {
	server := httptest.NewServer(apiserver.NewHandler(options))
	t.Cleanup(func() {
		server.CloseClientConnections()
		server.Close()
	})
	return server
}
