package coordinator

import (
	"bytes"
	"context"
	"fmt"
	"reflect"
	"time"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/contract"
	"github.com/rivermark/sketchmon/internal/customer"
	"github.com/rivermark/sketchmon/internal/query"
	"github.com/rivermark/sketchmon/internal/shard"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// A new customer map takes effect once every edge has had time to download and decode it.
const (
	minDistributionTime = 3 * time.Second
	maxDistributionTime = 20 * time.Minute
	// Conservative rates in bytes per second: of a leader's uplink, and of one edge's download and decoding.
	leaderDistributionRate = 100e6
	edgeDistributionRate   = 2e6
)

// Each admin call runs on a member of the first shard.
var (
	methodAddEdges     = shard.Method[[]api.NewEdge, []api.Enrollment]{Name: "AddEdges", HedgeDelay: 3 * time.Second}
	methodRemoveEdges  = shard.Method[[]string, struct{}]{Name: "RemoveEdges", HedgeDelay: 3 * time.Second}
	methodSetContract  = shard.Method[contract.Contract, traffic.Epoch]{Name: "SetContract", HedgeDelay: 3 * time.Second}
	methodSetCustomers = shard.Method[[]byte, api.CustomerMap]{Name: "SetCustomers", HedgeDelay: 20 * time.Second}
)

func (c *coordinator) registerAdminMethods(service *shard.Service) {
	methodAddEdges.Handle(service, c.commitEnrollment)
	methodRemoveEdges.Handle(service, c.commitRemoval)
	methodSetContract.Handle(service, c.commitContract)
	methodSetCustomers.Handle(service, c.commitCustomers)
}

// AddEdges implements api.Admin.
func (c *coordinator) AddEdges(ctx context.Context, edges []api.NewEdge) ([]api.Enrollment, error) {
	return callShard(ctx, c, catalog.FirstShard, methodAddEdges, c.commitEnrollment, edges)
}

func (c *coordinator) commitEnrollment(ctx context.Context, edges []api.NewEdge) ([]api.Enrollment, error) {
	requested := make([]catalog.Edge, len(edges))
	for index, edge := range edges {
		requested[index] = catalog.Edge{
			Edge:  traffic.Edge{Name: edge.Name, Region: edge.Region, PeakPacketRate: edge.PeakPacketRate},
			Shard: catalog.AnyShard, TokenHash: edge.TokenHash,
		}
		if edge.Shard != nil {
			requested[index].Shard = *edge.Shard
		}
	}
	current, err := c.commitChange(ctx, func(current *catalog.Catalog) (catalog.Change, error) {
		added, err := current.PrepareEnrollment(requested)
		return catalog.Change{AddedEdges: added}, err
	})
	if err != nil {
		return nil, err
	}
	enrollments := make([]api.Enrollment, len(edges))
	for index, edge := range edges {
		enrolled := current.FindEdge(edge.Name)
		enrollments[index] = api.Enrollment{
			Edge: enrolled.Edge, FirstEpoch: enrolled.FirstEpoch,
			Coordinators: current.Shard(enrolled.Shard).IngestAddresses(), Authority: string(c.secrets.authority),
		}
	}
	return enrollments, nil
}

// RemoveEdges implements api.Admin.
func (c *coordinator) RemoveEdges(ctx context.Context, names []string) error {
	_, err := callShard(ctx, c, catalog.FirstShard, methodRemoveEdges, c.commitRemoval, names)
	return err
}

func (c *coordinator) commitRemoval(ctx context.Context, names []string) (struct{}, error) {
	_, err := c.commitChange(ctx, func(current *catalog.Catalog) (catalog.Change, error) {
		ids, err := current.PrepareRemoval(names)
		return catalog.Change{RemovedEdges: ids}, err
	})
	return struct{}{}, err
}

// SetContract implements api.Admin.
func (c *coordinator) SetContract(ctx context.Context, proposed contract.Contract, isDryRun bool) (api.ContractChange, error) {
	change, err := callLeader(ctx, c, catalog.FirstShard, methodCompareContract, c.planning.compareContract, proposed)
	if err == nil && !isDryRun {
		change.FirstEpoch, err = callShard(ctx, c, catalog.FirstShard, methodSetContract, c.commitContract, proposed)
	}
	return change, err
}

func (c *coordinator) commitContract(ctx context.Context, proposed contract.Contract) (traffic.Epoch, error) {
	current, err := c.commitChange(ctx, func(current *catalog.Catalog) (catalog.Change, error) {
		if newest, _ := current.NewestContract(); reflect.DeepEqual(newest, proposed) {
			return catalog.Change{}, nil
		}
		return catalog.Change{Contract: &proposed}, nil
	})
	if err != nil {
		return 0, err
	}
	_, firstEpoch := current.NewestContract()
	return firstEpoch, nil
}

// SetCustomers implements api.Admin.
func (c *coordinator) SetCustomers(ctx context.Context, csv []byte) (api.CustomerMap, error) {
	return callShard(ctx, c, catalog.FirstShard, methodSetCustomers, c.commitCustomers, csv)
}

func (c *coordinator) commitCustomers(ctx context.Context, csv []byte) (api.CustomerMap, error) {
	current, err := c.commitChange(ctx, func(current *catalog.Catalog) (catalog.Change, error) {
		// If previous is newer than current, the change fails on its version and is prepared again.
		previous, err := c.customers.loadNewest()
		if err != nil {
			return catalog.Change{}, err
		}
		next, err := customer.ReadCSV(bytes.NewReader(csv), previous)
		if err != nil {
			return catalog.Change{}, fmt.Errorf("%w: customer map: %w", query.ErrBadRequest, err)
		}
		schema := current.NewestSchema()
		if next.Digest() == schema.Customers.Digest {
			return catalog.Change{}, nil
		}
		schema.Customers = catalog.CustomerMap{Digest: next.Digest(), PrefixCount: next.PrefixCount(), CustomerCount: next.NameCount()}
		err = c.proposeCustomerMap(ctx, next.Digest(), next.Encode())
		readyTime := c.members.readClock().Add(estimateDistributionTime(current, len(next.Encode())))
		return catalog.Change{Schema: &schema, FirstEpoch: traffic.EpochAt(readyTime) + 1}, err
	})
	if err != nil {
		return api.CustomerMap{}, err
	}
	return describeCustomerMap(current.NewestSchema()), nil
}

// estimateDistributionTime returns how long the largest shard needs to distribute a map of mapBytes.
func estimateDistributionTime(current *catalog.Catalog, mapBytes int) time.Duration {
	maxEdgeCount := 0
	for _, edgeCount := range current.CountEdges() {
		maxEdgeCount = max(maxEdgeCount, edgeCount)
	}
	if maxEdgeCount == 0 {
		return 0
	}
	seconds := float64(mapBytes) * (float64(maxEdgeCount)/leaderDistributionRate + 1/edgeDistributionRate)
	return min(minDistributionTime+time.Duration(seconds*float64(time.Second)), maxDistributionTime)
}
