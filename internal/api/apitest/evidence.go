package apitest

import (
	"context"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/rivermark/sketchmon/internal/coordinator/alert"
	"github.com/rivermark/sketchmon/internal/coordinator/alert/evidence"
	"github.com/rivermark/sketchmon/internal/customer"
	"github.com/rivermark/sketchmon/internal/lab/attack"
	"github.com/rivermark/sketchmon/internal/stats/aggregate"
	"github.com/rivermark/sketchmon/internal/stats/draw"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// NewCollector returns a collector on four edges. They have 10,000 normal packets a second of the customer
// acme. In floodEpoch, the first two also share 60,000 packets a second from flood.
func NewCollector(t testing.TB, floodEpoch traffic.Epoch, flood attack.Generator) *evidence.Collector {
	fleet, err := attack.NewFleet(4, 1)
	testkit.RequireNoError(t, err)
	normal := attack.Load{Generate: attack.Normal, Rate: 10_000, EdgeCount: 4}
	fleet.RecordEpoch(floodEpoch-2, 0.05, normal)
	fleet.RecordEpoch(floodEpoch, 0.05, normal, attack.Load{Generate: flood, Rate: 60_000, EdgeCount: 2})
	return &evidence.Collector{
		Draw: func(_ context.Context, _ aggregate.Scope, query draw.Query) (draw.Reply, int) {
			return fleet.Draw(query), len(fleet.Edges)
		},
		LoadCustomers: func() (*customer.Map, error) {
			return customer.ReadCSV(strings.NewReader(attack.ServicePrefix.String()+",acme\n"+attack.ServiceIPv6Prefix.String()+",acme\n"), nil)
		},
		Random: rand.New(rand.NewPCG(1, 1)),
	}
}

// History is an alert.History in memory, which applies only the IDs of a query.
type History struct{ records sync.Map }

// StoreFirings implements alert.History.
func (h *History) StoreFirings(_ context.Context, alerts []alert.Alert, _ uint64) error {
	for _, record := range alerts {
		h.records.Store(record.ID, record)
	}
	return nil
}

// ReadFirings implements alert.History.
func (h *History) ReadFirings(_ context.Context, selection alert.FiringQuery) (records []alert.Alert, _ error) {
	for id, record := range h.records.Range {
		if selection.IDs == nil || slices.Contains(selection.IDs, id.(string)) {
			records = append(records, record.(alert.Alert))
		}
	}
	return records, nil
}
