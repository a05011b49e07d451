//go:build linux

package faults

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"math"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/api/client"
	"github.com/rivermark/sketchmon/internal/lab/audit"
	"github.com/rivermark/sketchmon/internal/lab/workload"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// sparePrefix starts the name of an edge that is enrolled during a run, and never connects.
const sparePrefix = "spare-"

// catalogChange is an acknowledged change of one value of the catalog: an edge's region, or the customer map.
type catalogChange struct {
	value string
	// The value applies from an epoch between firstEpoch and lastEpoch.
	firstEpoch, lastEpoch traffic.Epoch
	// start is when the call began, and copiedAt when every shard was known to have the change.
	start, copiedAt time.Time
	// correctionDelay is how long after its copy the change may still have the date of a clock that is ahead.
	correctionDelay time.Duration
}

// regionMove states that region was on another shard in the epochs [firstEpoch, endEpoch).
type regionMove struct {
	region               string
	firstEpoch, endEpoch traffic.Epoch
}

// listValues returns the values that an answer may use for an epoch. An answer that
// began before a change was copied everywhere may use either value.
func listValues(initial string, changes []catalogChange, epoch traffic.Epoch, start, end time.Time) []string {
	values := []string{initial}
	for _, change := range changes {
		switch {
		case epoch < change.firstEpoch || end.Before(change.start):
		case epoch >= change.lastEpoch && isBefore(change.copiedAt, start.Add(-change.correctionDelay)):
			values = append(values[:0], change.value)
		default:
			values = append(values, change.value)
		}
	}
	return values
}

// catalogChanges are an operator's calls, which run beside the faults and are not counted as such.
// One injector at a time makes them.
var catalogChanges = []fault{
	{"enroll and remove an edge", (*injector).enrollSpareEdge},
	{"replace the customer map", func(i *injector) { i.replaceCustomerMap(nil) }},
	{"move an edge", func(i *injector) { i.moveEdge(nil) }},
	{"rotate credentials", (*injector).rotateCredentials},
	{"remove edges", (*injector).removeRegion},
}

// partitionedChanges make a change while a shard other than the first is cut off, and heal two epochs later.
// A change of that shard's edge must fail until then, and a customer map must need a confirmation.
var partitionedChanges = []fault{
	{"replace the customer map across a partition", func(i *injector) { i.replaceCustomerMap(i.partitionLastShard()) }},
	{"move an edge across a partition", func(i *injector) { i.moveEdge(i.partitionLastShard()) }},
}

// regionMoves need several shards. One injector at a time makes them and the other changes.
var regionMoves = []fault{
	{"move regions and back", (*injector).moveRegionsAndBack},
	{"abort a move", (*injector).abortMove},
}

// abortMove requests a move of a region of the first shard to a shard that is cut off, and then cancels any fence that remains.
func (i *injector) abortMove() {
	indexes, regions := i.listEnrolledIndexes()
	position := slices.IndexFunc(indexes, func(index int) bool { return i.findShard(index) == 0 })
	if position < 0 {
		return
	}
	names := []string{regions[position]}
	heal := i.partitionLastShard()
	i.waitForIngest()
	if _, err := i.client.MoveRegions(i.t.Context(), names, i.shard); err == nil {
		i.addViolation(audit.CountedOnce, "region %s moved to shard %d, which was cut off", names[0], i.shard)
	}
	heal()
	i.repeatCall(func(ctx context.Context) error {
		_, err := i.client.MoveRegions(ctx, names, 0)
		return err
	})
}

// moveRegionsAndBack lends half of the shard's regions to the next shard. It records no change of the roster, so no count may show one.
func (i *injector) moveRegionsAndBack() {
	var names []string
	i.repeatCall(func(ctx context.Context) error {
		regions, err := i.client.ListRegions(ctx)
		names = nil
		for _, region := range regions {
			if region.Shard == i.shard {
				names = append(names, region.Name)
			}
		}
		return err
	})
	if names = names[len(names)/2:]; len(names) == 0 {
		return
	}
	firstEpoch, isLent := i.moveRegions(names, (i.shard+1)%i.shardCount)
	if !isLent {
		return
	}
	endEpoch, isReturned := i.moveRegions(names, i.shard)
	if !isReturned {
		endEpoch = math.MaxInt64
	}
	i.record.mutex.Lock()
	defer i.record.mutex.Unlock()
	for _, name := range names {
		i.record.regionMoves = append(i.record.regionMoves, regionMove{name, firstEpoch, endEpoch})
	}
}

// moveRegions returns once the first epoch of the move is due, or once it is known not to have been made.
func (i *injector) moveRegions(names []string, shard int) (firstEpoch traffic.Epoch, isMade bool) {
	i.waitForIngest()
	isMade = i.repeatCall(func(ctx context.Context) error {
		moved, err := i.client.MoveRegions(ctx, names, shard)
		if err == nil {
			firstEpoch = moved[0].FirstEpoch
		}
		return err
	}) || i.readOutcome(func(ctx context.Context, c *client.Client) (bool, error) {
		regions, err := c.ListRegions(ctx)
		index := slices.IndexFunc(regions, func(region api.Region) bool { return region.Name == names[0] && region.Shard == shard })
		if index >= 0 {
			firstEpoch = regions[index].FirstEpoch
		}
		return index >= 0, err
	})
	if isMade {
		i.logf("  the regions %q are on shard %d from epoch %d on", names, shard, firstEpoch)
		time.Sleep(time.Until(firstEpoch.End().Add(2 * time.Second)))
	}
	return firstEpoch, isMade
}

func (i *injector) partitionLastShard() (heal func()) {
	i.shard = i.shardCount - 1
	lift := i.imposeConditions(i.blockShard()...)
	return func() {
		sleepUntilPhase(0)
		time.Sleep(2*traffic.EpochDuration + time.Second)
		lift()
	}
}

// repeatCall reports a violation if call never succeeds. Its change may then have been made or not.
func (i *injector) repeatCall(call func(context.Context) error) (hasSucceeded bool) {
	err := waitUntil(func() error { return call(i.t.Context()) })
	if err != nil {
		i.addViolation(audit.Recovery, "a change of the catalog never succeeded: %v", err)
	}
	return err == nil
}

// readOutcome reports whether the first shard has a change whose calls have all failed, since only their replies may be lost.
func (i *injector) readOutcome(hasChange changeProbe) (isMade bool) {
	i.repeatCall(func(ctx context.Context) (err error) {
		for _, m := range i.listMembers(0) {
			if isMade, err = hasChange(ctx, m.client); err == nil {
				break
			}
		}
		return err
	})
	return isMade
}

// changeProbe reports whether the shard of a client has some change.
type changeProbe func(context.Context, *client.Client) (bool, error)

// boundLostDate sets the epochs of change to every date that it can have, for want of a reply.
func (i *injector) boundLostDate(change *catalogChange) {
	change.firstEpoch, change.lastEpoch = traffic.EpochAt(change.start), i.findLatestDate(time.Now())
}

// findLatestDate returns the latest epoch from which a change can apply that every shard has at now.
func (i *injector) findLatestDate(now time.Time) traffic.Epoch {
	if i.sketchmonBinary == "" {
		now = now.Add(maxClockStep)
	}
	return traffic.EpochAt(now.Add(traffic.ClockTolerance)) + 1
}

// findRegion returns the region of an edge in roster, or "" if that lacks it.
func (i *injector) findRegion(roster []traffic.Edge, edgeIndex int) string {
	if index := slices.IndexFunc(roster, func(e traffic.Edge) bool { return e.Name == i.workload.Edges[edgeIndex].Name }); index >= 0 {
		return roster[index].Region
	}
	return ""
}

func (i *injector) newRegionProbe(edgeIndex int, region string) changeProbe {
	return func(ctx context.Context, c *client.Client) (bool, error) {
		roster, err := c.Roster(ctx)
		return err == nil && i.findRegion(roster, edgeIndex) == region, err
	}
}

// waitForCopies returns the time by which every shard has passed hasChange. One member speaks for
// its shard, because every read follows what the shard has committed.
func (i *injector) waitForCopies(hasChange changeProbe) time.Time {
	for shard := 1; shard < i.shardCount; shard++ {
		i.repeatCall(func(ctx context.Context) (err error) {
			for _, m := range i.listMembers(shard) {
				var isCopied bool
				if isCopied, err = hasChange(ctx, m.client); isCopied {
					return nil
				}
			}
			return cmp.Or(err, fmt.Errorf("shard %d has not copied the change", shard))
		})
	}
	return time.Now()
}

// recordRegion records an edge's new region, which is "" after a removal, once every shard has it.
func (i *injector) recordRegion(edgeIndex int, change catalogChange) {
	formerRegions := []string{i.workload.Edges[edgeIndex].Region}
	i.record.mutex.Lock()
	for _, former := range i.record.regionChanges[edgeIndex] {
		formerRegions = append(formerRegions, former.value)
	}
	i.record.mutex.Unlock()
	change.copiedAt = i.waitForCopies(func(ctx context.Context, c *client.Client) (bool, error) {
		roster, err := c.Roster(ctx)
		isPending := false
		if err == nil && change.value == "" {
			isPending, err = hasPendingRemoval(ctx, c, roster, formerRegions)
		}
		return err == nil && i.findRegion(roster, edgeIndex) == change.value && !isPending, err
	})
	i.record.mutex.Lock()
	defer i.record.mutex.Unlock()
	if change.value == "" && change.lastEpoch == 0 {
		// A removal is dated by the latest clock, and follows the last summary that its shard has accepted.
		change.lastEpoch = i.findLatestDate(change.copiedAt)
	}
	i.logf("  edge %d has the region %q from epoch %d to %d on", edgeIndex+1, change.value, change.firstEpoch, change.lastEpoch)
	i.record.regionChanges[edgeIndex] = append(i.record.regionChanges[edgeIndex], change)
}

// listEnrolledIndexes returns the edges that an operator has enrolled and not removed, and their regions.
func (c *harness) listEnrolledIndexes() (indexes []int, regions []string) {
	c.record.mutex.Lock()
	defer c.record.mutex.Unlock()
	for index := range c.workload.Edges {
		region := c.getInitialRegion(index)
		for _, change := range c.record.regionChanges[index] {
			region = change.value
		}
		if region != "" && !c.record.isRemoved[index] && c.record.joins[index] == nil {
			indexes, regions = append(indexes, index), append(regions, region)
		}
	}
	return indexes, regions
}

func (c *harness) getInitialRegion(edgeIndex int) string {
	if edgeIndex >= c.edgeCount-c.lateEdgeCount {
		return ""
	}
	return c.workload.Edges[edgeIndex].Region
}

func (i *injector) enrollSpareEdge() {
	i.hasSpareEdges = true
	spare := api.NewEdge{Name: fmt.Sprint(sparePrefix, i.random.Uint32()), Region: i.workload.Edges[i.random.IntN(i.edgeCount)].Region}
	i.repeatCall(func(ctx context.Context) error {
		_, err := i.client.Enroll(ctx, []api.NewEdge{spare}, filepath.Join(i.directory, "spares"))
		return err
	})
	time.Sleep(i.drawDuration(0, 20*time.Second))
	i.repeatCall(func(ctx context.Context) error { return i.client.RemoveEdges(ctx, []string{spare.Name}) })
}

// replaceCustomerMap adds a customer who has no traffic. The harness names a map by its number of prefixes.
// heal is nil unless a shard is cut off.
func (i *injector) replaceCustomerMap(heal func()) {
	names := slices.Clone(i.workload.Customers)
	for index := range len(i.record.mapChanges) + 1 {
		names = append(names, fmt.Sprint("idle-", index))
	}
	table := []byte("prefix,customer\n")
	for index, name := range names {
		for _, prefix := range workload.CustomerPrefixes(uint32(index + 1)) {
			table = fmt.Appendf(table, "%s,%s\n", prefix, name)
		}
	}
	change := catalogChange{start: time.Now()}
	indexes, _ := i.listEnrolledIndexes()
	if heal != nil && slices.ContainsFunc(indexes, func(index int) bool { return i.findShard(index) == i.shard }) {
		if _, err := i.client.SetCustomers(i.t.Context(), table); err == nil {
			i.addViolation(audit.Durable, "a customer map needed no confirmation, although shard %d was cut off", i.shard)
		}
	}
	hasMap := func(ctx context.Context, c *client.Client) (bool, error) {
		exported, err := c.ExportCustomers(ctx)
		return bytes.Contains(exported, []byte(names[len(names)-1])), err
	}
	hasSucceeded := i.repeatCall(func(ctx context.Context) error {
		replaced, err := i.client.ChangeCustomers(ctx, table, api.CustomerMapOptions{IsConfirmed: heal != nil})
		if err == nil {
			change.value, change.firstEpoch, change.lastEpoch = strconv.Itoa(replaced.PrefixCount), replaced.FirstEpoch, replaced.FirstEpoch
		}
		return err
	})
	if heal != nil {
		heal()
	}
	if !hasSucceeded {
		if !i.readOutcome(hasMap) {
			return
		}
		change.value = strconv.Itoa(bytes.Count(table, []byte("\n")) - 1)
		i.boundLostDate(&change)
	}
	change.copiedAt = i.waitForCopies(hasMap)
	i.logf("  the customer map has %s prefixes from epoch %d on", change.value, change.firstEpoch)
	i.record.mapChanges = append(i.record.mapChanges, change)
}

// moveEdge moves an edge of the injector's shard to another of that shard's regions, or to a new one if it has no other.
// heal is nil unless that shard is cut off.
func (i *injector) moveEdge(heal func()) {
	indexes, regions := i.listEnrolledIndexes()
	order := slices.DeleteFunc(i.random.Perm(len(indexes)), func(position int) bool { return i.findShard(indexes[position]) != i.shard })
	if len(order) == 0 {
		if heal != nil {
			heal()
		}
		return
	}
	moved := indexes[order[0]]
	change := catalogChange{start: time.Now(), value: fmt.Sprint("moved-", i.random.Uint32())}
	for _, position := range order {
		if regions[position] != regions[order[0]] {
			change.value = regions[position]
		}
	}
	updates := []api.EdgeUpdate{{Name: i.workload.Edges[moved].Name, Region: change.value}}
	if heal != nil {
		if _, err := i.client.UpdateEdges(i.t.Context(), updates); err == nil {
			i.addViolation(audit.Durable, "edge %d changed its region, although shard %d was cut off", moved+1, i.shard)
		}
		heal()
	}
	hasSucceeded := i.repeatCall(func(ctx context.Context) error {
		updated, err := i.client.UpdateEdges(ctx, updates)
		if err == nil {
			change.firstEpoch, change.lastEpoch = updated[0].FirstEpoch, updated[0].FirstEpoch
		}
		return err
	})
	if !hasSucceeded {
		if !i.readOutcome(i.newRegionProbe(moved, change.value)) {
			return
		}
		i.boundLostDate(&change)
	}
	i.recordRegion(moved, change)
}

// rotateCredentials revokes the tokens of running edges. It records no change, so no answer may show one.
func (i *injector) rotateCredentials() {
	var names []string
	indexes, _ := i.listEnrolledIndexes()
	for _, position := range i.random.Perm(len(indexes))[:min(len(indexes), 50)] {
		names = append(names, i.workload.Edges[indexes[position]].Name)
	}
	i.waitForIngest()
	i.repeatCall(func(ctx context.Context) error {
		_, err := i.client.RotateCredentials(ctx, names, i.hostConfig.CredentialDirectory)
		return err
	})
}

// removeRegion removes the running edges of a region of the last shard, as long as half of the fleet remains.
func (i *injector) removeRegion() {
	indexes, regions := i.listEnrolledIndexes()
	var region string
	for position, index := range indexes {
		if i.findShard(index) == i.shardCount-1 {
			region = regions[position]
		}
	}
	var removed []int
	var names []string
	for position, index := range indexes {
		if regions[position] == region {
			removed, names = append(removed, index), append(names, i.workload.Edges[index].Name)
		}
	}
	if len(removed) == 0 || 2*(len(indexes)-len(removed)) < i.edgeCount-i.lateEdgeCount {
		return
	}
	setRemoved := func(isRemoved bool) {
		i.record.mutex.Lock()
		defer i.record.mutex.Unlock()
		for _, index := range removed {
			i.record.isRemoved[index] = isRemoved
		}
	}
	setRemoved(true)
	change := catalogChange{start: time.Now()}
	change.firstEpoch = traffic.EpochAt(change.start) + 1
	if !i.repeatCall(func(ctx context.Context) error { return i.client.RemoveEdges(ctx, names) }) && !i.readOutcome(i.newRegionProbe(removed[0], "")) {
		setRemoved(false)
		return
	}
	for _, index := range removed {
		i.recordRegion(index, change)
	}
}

// hasPendingRemoval reports whether the shard of c expects more edges in one of regions than roster, which omits those, lists.
func hasPendingRemoval(ctx context.Context, c *client.Client, roster []traffic.Edge, regions []string) (bool, error) {
	listedCounts := map[string]int{}
	for _, edge := range roster {
		listedCounts[edge.Region]++
	}
	expected, err := c.ListRegions(ctx)
	return slices.ContainsFunc(expected, func(region api.Region) bool {
		return slices.Contains(regions, region.Name) && region.EdgeCount > listedCounts[region.Name]
	}), err
}
