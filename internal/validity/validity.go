// Package validity compares the answers of a simulation or a cluster with a workload's true counts.
package validity

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/rivermark/sketchmon/internal/contract"
	"github.com/rivermark/sketchmon/internal/customer"
	"github.com/rivermark/sketchmon/internal/query"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/internal/workload"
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
	// Dimensions must all be counted by the Querier's sketch.
	Dimensions []traffic.Dimension
	// Seed determines the scopes and keys that are checked.
	Seed uint64
}

// Checker checks random scopes and keys, chosen without regard to what the edges sampled,
// and the top rows of those scopes. It is safe for concurrent use.
type Checker struct {
	Config
	customers   *customer.Map
	regions     []string
	edgeIndexes map[string]int
}

// NewChecker returns a Checker.
func NewChecker(config Config) (*Checker, error) {
	customers, err := config.Workload.BuildCustomerMap()
	c := &Checker{Config: config, customers: customers, edgeIndexes: map[string]int{}}
	regions := map[string]bool{}
	for index, edge := range config.Workload.Edges {
		c.edgeIndexes[edge.Name], regions[edge.Region] = index, true
	}
	c.regions = slices.Sorted(maps.Keys(regions))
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
	busyRegionIndex, _ := slices.BinarySearch(c.regions, c.Workload.Edges[busyIndex].Region)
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
