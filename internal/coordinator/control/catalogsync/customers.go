package catalogsync

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/coordinator/member"
	"github.com/rivermark/sketchmon/internal/coordinator/peercall"
	"github.com/rivermark/sketchmon/internal/coordinator/storage/store"
	"github.com/rivermark/sketchmon/internal/customer"
	"github.com/rivermark/sketchmon/internal/errortype"
	"github.com/rivermark/sketchmon/internal/stats/coverage"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/peerpb"
)

// A new customer map takes effect once every edge has had time to download and decode it.
const (
	minDistributionTime = 3 * time.Second
	maxDistributionTime = 20 * time.Minute
	// Conservative rates in bytes per second: of a leader's uplink, and of one edge's download and decoding.
	leaderDistributionRate = 100e6
	edgeDistributionRate   = 2e6
)

const (
	// A map needs confirmation if it removes more prefixes than both of these, as a truncated file does.
	maxRemovedPrefixShare = 0.2
	maxRemovedPrefixCount = 10
	// usagePeriod is how long after its last traffic a customer is in use.
	usagePeriod = 24 * time.Hour
)

// SetCustomers implements api.Admin.
func (a *Admin) SetCustomers(ctx context.Context, csv []byte, options api.CustomerMapOptions) (api.CustomerMapChange, error) {
	// Another shard forwards the map, and a coordinator of an earlier release would read the ignored columns.
	if len(options.IgnoredColumns) > 0 && a.shard != catalog.FirstShard {
		if err := a.features.CheckClusterFeatures(catalog.FourthFeatureVersion); err != nil {
			return api.CustomerMapChange{}, fmt.Errorf("ignore_columns outside shard %d: %w", catalog.FirstShard, err)
		}
	}
	version, err := a.readBaseVersion(ctx)
	if err != nil {
		return api.CustomerMapChange{}, err
	}
	request := &peerpb.CustomersRequest{
		BaseVersion: version, Csv: csv, IsDryRun: options.IsDryRun, IsConfirmed: options.IsConfirmed, IgnoredColumns: options.IgnoredColumns,
	}
	if !options.Since.IsZero() {
		// A coordinator of an earlier release would ignore the date.
		if err := a.features.CheckClusterFeatures(catalog.FourthFeatureVersion); err != nil {
			return api.CustomerMapChange{}, fmt.Errorf("since: %w", err)
		}
		if now := a.clock.ReadClock(); options.Since.After(now.Add(traffic.ClockTolerance)) {
			return api.CustomerMapChange{}, fmt.Errorf("%w: since is in the future; the cluster's clock reads %s", query.ErrBadRequest, now.UTC().Format(time.RFC3339))
		}
		request.FirstEpoch = new(int64(traffic.EpochAt(options.Since)))
	}
	return peercall.CommitCustomers.Call(ctx, a.committer, request)
}

// CommitCustomers serves peercall.CommitCustomers.
func (a *Admin) CommitCustomers(ctx context.Context, request *peerpb.CustomersRequest) (api.CustomerMapChange, error) {
	a.uploadMutex.Lock()
	defer a.uploadMutex.Unlock()
	current, err := a.syncer.readBaseCatalog(ctx)
	if err != nil {
		return api.CustomerMapChange{}, err
	}
	if reply, isRepeated, err := a.redateRepeatedMap(ctx, current, request); isRepeated || err != nil {
		return reply, err
	}
	// If previous is newer than current, the change is a conflict or is empty.
	previous, err := a.syncer.customers.LoadNewest()
	if err != nil {
		return api.CustomerMapChange{}, err
	}
	next, err := customer.ReadCSV(bytes.NewReader(request.Csv), previous, request.IgnoredColumns...)
	if err != nil {
		return api.CustomerMapChange{}, fmt.Errorf("%w: customer map: %w", query.ErrBadRequest, err)
	}
	unsplitDigest := next.Digest()
	if current.FeatureVersion() >= catalog.FifthFeatureVersion {
		next = next.SplitDroppedNames()
	}
	if size := len(customer.SelectEdgePart(next.Encode())); size > customer.MaxEncodedBytes {
		return api.CustomerMapChange{}, fmt.Errorf("%w: the customer map takes %d bytes, and an edge downloads at most %d", query.ErrBadRequest, size, customer.MaxEncodedBytes)
	}
	difference := customer.Compare(previous, next)
	reply := describeDifference(difference, next)
	digests := rowDigests{previous.ComputeRowDigests(difference.DroppedNames), next.ComputeRowDigests(difference.AddedNames)}
	if request.IsDryRun || !request.IsConfirmed {
		reply.ConfirmationReason, err = a.findConfirmationReason(ctx, current, reply, previous)
		if err == nil && reply.ConfirmationReason == "" && next.Digest() != current.NewestSchema().Customers.Digest {
			reply.ConfirmationReason = a.describeSilentOwners(ctx, current)
		}
		// One confirmation covers every reason, so another reason must not hide this one.
		if reason := a.describeAffectedToken(current, digests); reason != "" && reply.ConfirmationReason != "" {
			reply.ConfirmationReason += ", and " + reason
		} else if reason != "" {
			reply.ConfirmationReason = reason
		}
	}
	if err != nil || request.IsDryRun {
		return reply, err
	}
	if reply.ConfirmationReason != "" {
		return api.CustomerMapChange{}, fmt.Errorf("%w: the map %s; check it with a dry run, and confirm it if that is intended", errortype.ErrConflict, reply.ConfirmationReason)
	}
	if next.Digest() != current.NewestSchema().Customers.Digest || request.FirstEpoch != nil {
		if current, err = a.commitCustomerMap(ctx, request, previous, next, unsplitDigest, digests); err != nil {
			return api.CustomerMapChange{}, err
		}
	}
	reply.CustomerMap = DescribeCustomerMap(current.NewestSchema())
	return reply, nil
}

// redateRepeatedMap handles a request for a lost map that was already repeated, and that another follows. As a new map,
// it would have the names of that other one, and so not the digest under which the edges have counted.
func (a *Admin) redateRepeatedMap(ctx context.Context, current *catalog.Catalog, request *peerpb.CustomersRequest) (reply api.CustomerMapChange, isRepeated bool, _ error) {
	firstEpoch := traffic.Epoch(request.GetFirstEpoch())
	for _, schema := range current.ListRedatableSchemas(firstEpoch) {
		stored, err := a.syncer.customers.readMap(schema.Customers.Digest)
		if err != nil {
			return reply, false, err
		}
		next, err := customer.ReadCSV(bytes.NewReader(request.Csv), stored, request.IgnoredColumns...)
		if err != nil || next.Digest() != stored.Digest() && next.SplitDroppedNames().Digest() != stored.Digest() {
			continue // CommitCustomers reports an invalid file.
		}
		if reply = describeDifference(customer.Difference{}, next); request.IsDryRun {
			return reply, true, nil
		}
		current, err = a.syncer.commitChange(ctx, request.BaseVersion, func(current *catalog.Catalog) (catalog.Change, error) {
			return current.PrepareRedatedMap(schema, firstEpoch)
		})
		if err == nil {
			reply.CustomerMap = DescribeCustomerMap(current.Schema(firstEpoch))
		}
		return reply, true, err
	}
	return reply, false, nil
}

// commitCustomerMap stores next, while other changes proceed, and then makes a schema name it.
// Only a change of schema deletes a stored map, and such a change makes this one a conflict.
func (a *Admin) commitCustomerMap(ctx context.Context, request *peerpb.CustomersRequest, previous, next *customer.Map, unsplitDigest uint64, digests rowDigests) (*catalog.Catalog, error) {
	described := describeMap(next).Compact()
	losingIDs, gainingIDs := customer.CompareOwners(previous, next)
	described.Reassignments = []catalog.Reassignment{catalog.NewReassignment(previous.Digest(), losingIDs, gainingIDs)}
	// An earlier feature version may have set the lost map, and the edges have then counted under its other digest.
	if request.FirstEpoch != nil && unsplitDigest != next.Digest() && unsplitDigest != previous.Digest() {
		described.Reassignments = append(described.Reassignments, catalog.NewReassignment(unsplitDigest, roaring.New(), roaring.New()))
	}
	encoded := next.Encode()
	if err := a.syncer.startUpload().proposeChunks(ctx, store.EncodeCustomerMap(described.Digest, encoded)...); err != nil {
		return nil, err
	}
	return a.syncer.commitChange(ctx, request.BaseVersion, func(current *catalog.Catalog) (change catalog.Change, err error) {
		if request.FirstEpoch != nil {
			change, err = current.PrepareBackdatedMap(described, traffic.Epoch(*request.FirstEpoch))
		} else {
			readyTime := a.clock.ReadClock().Add(estimateDistributionTime(current, len(customer.SelectEdgePart(encoded))))
			change = current.PrepareCustomerMap(described, traffic.EpochAt(readyTime)+1)
		}
		if change.Schema != nil {
			change.APITokens = current.PrepareCustomerTokens(digests.dropped, digests.added, a.clock.ReadClock())
		}
		return change, err
	})
}

func describeDifference(difference customer.Difference, next *customer.Map) api.CustomerMapChange {
	limitNames := func(names []string) []string {
		return append([]string{}, names[:min(len(names), api.MaxListedCustomerCount)]...)
	}
	return api.CustomerMapChange{
		CustomerMap:          api.CustomerMap{PrefixCount: next.PrefixCount(), CustomerCount: next.NameCount() - len(next.ListUnmappedIDs())},
		AddedPrefixCount:     difference.AddedPrefixCount,
		RemovedPrefixCount:   difference.RemovedPrefixCount,
		MovedPrefixCount:     difference.MovedPrefixCount,
		AddedCustomerCount:   len(difference.AddedNames),
		DroppedCustomerCount: len(difference.DroppedNames),
		AddedCustomers:       limitNames(difference.AddedNames),
		DroppedCustomers:     limitNames(difference.DroppedNames),
	}
}

// findConfirmationReason returns what makes change look like a mistake, or "".
func (a *Admin) findConfirmationReason(ctx context.Context, current *catalog.Catalog, change api.CustomerMapChange, previous *customer.Map) (string, error) {
	switch {
	case float64(change.RemovedPrefixCount) > max(maxRemovedPrefixCount, maxRemovedPrefixShare*float64(previous.PrefixCount())):
		return fmt.Sprintf("removes %d of %d prefixes", change.RemovedPrefixCount, previous.PrefixCount()), nil
	case change.DroppedCustomerCount > len(change.DroppedCustomers):
		return fmt.Sprintf("drops %d customers", change.DroppedCustomerCount), nil
	case change.DroppedCustomerCount == 0:
		return "", nil
	}
	usages, err := a.findUsages(ctx, current, change.DroppedCustomers, previous)
	if err != nil {
		return "", fmt.Errorf("check whether the dropped customers are in use: %w", err)
	}
	for _, name := range change.DroppedCustomers {
		if id, _ := previous.ID(name); usages[id] != "" {
			return fmt.Sprintf("drops customer %q, which %s", name, usages[id]), nil
		}
	}
	return "", nil
}

// describeSilentOwners is findConfirmationReason for the shards with regions that do not reply. Their edges would
// go on counting under the previous map. A fence would instead stop all ingest if the first shard failed.
func (a *Admin) describeSilentOwners(ctx context.Context, current *catalog.Catalog) string {
	owners := slices.DeleteFunc(current.ShardNumbers(), func(number int) bool { return len(current.ListRegions(number)) == 0 })
	ctx, cancel := context.WithTimeout(ctx, member.RemoteTimeout)
	defer cancel()
	if err := a.syncer.waitForSyncs(ctx, current.Version(), owners); err != nil {
		return fmt.Sprintf("would leave a shard's counts of the changed customers missing until it returns, because %v", err)
	}
	return ""
}

// findUsages describes, by customer ID, the watches, alert rules and recent traffic that use names. It may list other customers too.
func (a *Admin) findUsages(ctx context.Context, current *catalog.Catalog, names []string, customers *customer.Map) (map[uint32]string, error) {
	usages := map[uint32]string{}
	now := a.clock.ReadClock()
	// A count sketch has no history, so the newest epoch is asked as well.
	var requests []query.Request
	for direction := range traffic.Direction(traffic.DirectionCount) {
		for _, layer := range current.ListLayers() {
			requests = append(requests, query.Request{Layer: layer, Direction: direction}, query.Request{Layer: layer, Direction: direction, Start: now.Add(-usagePeriod), End: now})
		}
	}
	for _, request := range requests {
		request.Dimension = traffic.Customer
		request.Keys = names
		answer, err := a.dependencies.Query(ctx, request)
		if errors.Is(err, query.ErrNotFound) || errors.Is(err, query.ErrBadRequest) {
			continue // no edge was enrolled, or the dimension is not counted
		} else if err != nil {
			return nil, err
		}
		isShardMissing := answer.Coverage.LacksShard()
		for _, result := range answer.Results {
			if id := query.ParseCustomerID(traffic.Customer, result.Key, customers); result.Estimate > 0 {
				usages[id] = "has recent traffic"
			} else if isShardMissing && usages[id] == "" {
				usages[id] = "may have traffic on an unreachable shard"
			}
		}
	}
	newest, _ := current.NewestContract()
	for _, watch := range newest.Watches {
		usages[query.ParseCustomerID(watch.Dimension, watch.Key, customers)] = "the contract watches"
	}
	alerts, err := a.dependencies.ReadAlerts(ctx)
	for _, rule := range alerts.Rules {
		usages[query.ParseCustomerID(rule.Dimension, rule.Key, customers)] = fmt.Sprintf("alert rule %q names", rule.Name)
		usages[query.ParseCustomerID(traffic.Customer, rule.Filters[traffic.Customer], customers)] = fmt.Sprintf("alert rule %q names", rule.Name)
	}
	return usages, err
}

// ExportCustomers implements api.Admin.
func (a *Admin) ExportCustomers(ctx context.Context) ([]byte, error) {
	if _, err := a.syncer.ReadCatalog(ctx); err != nil {
		return nil, err
	}
	newest, err := a.syncer.customers.LoadNewest()
	if err != nil {
		return nil, err
	}
	var csv bytes.Buffer
	err = newest.WriteCSV(&csv)
	return csv.Bytes(), err
}

// DescribeCustomerMap returns the API's description of the map in schema.
func DescribeCustomerMap(schema catalog.Schema) api.CustomerMap {
	return api.CustomerMap{
		PrefixCount:   schema.Customers.PrefixCount,
		CustomerCount: schema.Customers.CountMappedCustomers(),
		Digest:        coverage.FormatDigest(schema.Customers.Digest),
		FirstEpoch:    schema.FirstEpoch,
	}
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
