package audit

import (
	"context"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/rivermark/sketchmon/internal/contract"
	"github.com/rivermark/sketchmon/internal/customer"
	"github.com/rivermark/sketchmon/internal/lab/workload"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/stats/sketch"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// The scopes that are checked in each epoch, besides the fleet and the region and edge of a random packet.
const (
	checkedRegionCount = 3
	checkedEdgeCount   = 40
)

// Querier answers count and top requests.
type Querier interface {
	Query(context.Context, query.Request) (*query.Answer, error)
}

// Config describes what a Checker compares.
type Config struct {
	Workload *workload.Workload
	Querier  Querier
	// FirstEpoch is the Querier's number for the workload's epoch 0.
	FirstEpoch traffic.Epoch
	Contract   contract.Contract
	// RegionLabels selects among the contract's overrides.
	RegionLabels map[string]traffic.Labels
	// Schema lists the dimensions to check. Those that its sketch does not count are skipped.
	Schema sketch.Schema
	// Seed determines the scopes and keys that are checked.
	Seed uint64
}

// Checker checks random scopes and keys, chosen without regard to what the edges sampled,
// and the top rows of those scopes. It is safe for concurrent use.
type Checker struct {
	Config
	customers   *customer.Map
	regions     []string
	dimensions  []traffic.Dimension
	edgeIndexes map[string]int
}

// NewChecker returns a Checker.
func NewChecker(config Config) (*Checker, error) {
	customers, err := config.Workload.BuildCustomerMap()
	c := &Checker{Config: config, customers: customers, edgeIndexes: config.Workload.IndexEdgeNames()}
	c.regions = config.Workload.ListRegions()
	c.dimensions = slices.DeleteFunc(slices.Clone(config.Schema.Dimensions), func(d traffic.Dimension) bool { return !config.Schema.IsCounted(d) })
	return c, err
}

// CheckEpoch checks the answers for one of the workload's epochs.
func (c *Checker) CheckEpoch(ctx context.Context, epoch int) (Tally, error) {
	random := rand.New(rand.NewPCG(c.Seed, uint64(epoch)))
	packets := make([]*workload.Packets, len(c.Workload.Edges))
	for index := range packets {
		packets[index] = c.Workload.Packets(index, epoch)
	}
	scopes := c.chooseScopes(packets, random)
	checks := make([]scopeCheck, len(scopes))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(min(runtime.GOMAXPROCS(0), 8))
	for index, scope := range scopes {
		scope.Epoch = new(c.FirstEpoch + traffic.Epoch(epoch))
		checks[index] = scopeCheck{Checker: c, scope: scope, epoch: epoch, packets: packets, random: rand.New(rand.NewPCG(random.Uint64(), 0))}
		group.Go(func() error { return checks[index].run(ctx) })
	}
	if err := group.Wait(); err != nil {
		return Tally{}, fmt.Errorf("check epoch %d: %w", c.FirstEpoch+traffic.Epoch(epoch), err)
	}
	var tally Tally
	for _, check := range checks {
		tally.Merge(check.tally)
	}
	return tally, nil
}

// CheckPartialTop adds to tally the rows of a top answer that was partial and covered the given edges.
func (c *Checker) CheckPartialTop(tally *Tally, answer *query.Answer, coveredIndexes []int) error {
	rows, err := c.parseTopRows(answer)
	selection := workload.Selection{Dimension: answer.Dimension.Dimension}
	for _, row := range rows {
		selection.Keys = append(selection.Keys, row.key)
	}
	truth := c.Workload.CountKeys(coveredIndexes, int(answer.Epoch-c.FirstEpoch), []workload.Selection{selection})[0]
	tally.recordTopRows("partial "+answer.Scope, answer.Dimension.Dimension, rows, truth)
	return err
}

type topRow struct {
	query.Result
	key     traffic.Key
	measure traffic.Measure
}

func (c *Checker) parseTopRows(top *query.Answer) (rows []topRow, err error) {
	for _, result := range top.Results {
		key, err := query.ParseKey(top.Dimension.Dimension, result.Key, c.customers)
		if err != nil {
			return nil, fmt.Errorf("a top row is not from the workload: %w", err)
		}
		rows = append(rows, topRow{result, key, top.Measure})
	}
	return rows, nil
}

func (t *Tally) recordTopRows(scope string, dimension traffic.Dimension, rows []topRow, truth workload.Truth) {
	for _, row := range rows {
		t.record(topHoldsTruth, Group{Scope: scope, Dimension: dimension, Measure: row.measure}, containsCount(row.Result, truth.Named[row.key].In(row.measure)))
	}
}

// chooseScopes returns requests in which only the scope is set.
func (c *Checker) chooseScopes(packets []*workload.Packets, random *rand.Rand) []query.Request {
	// A uniform choice would rarely include a hot edge or a region under a surge.
	var busyIndex int
	var packetCount uint64
	for index := range packets {
		if packetCount += packets[index].Count(); packetCount > 0 && random.Uint64N(packetCount) < packets[index].Count() {
			busyIndex = index
		}
	}
	busyRegionIndex := slices.Index(c.regions, c.Workload.Edges[busyIndex].Region)
	choose := func(count, chosenCount, extraIndex int) []int {
		indexes := slices.Concat(random.Perm(count)[:min(count, chosenCount)], []int{extraIndex})
		slices.Sort(indexes)
		return slices.Compact(indexes)
	}
	scopes := []query.Request{{}}
	for _, index := range choose(len(c.regions), checkedRegionCount, busyRegionIndex) {
		scopes = append(scopes, query.Request{Region: c.regions[index]})
	}
	for _, index := range choose(len(packets), checkedEdgeCount, busyIndex) {
		scopes = append(scopes, query.Request{Edge: c.Workload.Edges[index].Name})
	}
	return scopes
}
