// Package listplanner chooses the key lists of a shard and of its regions from merged epochs, decides from measured
// costs which edges use them while no budget binds, and encodes the edges' updates. It runs on a shard's leader, does no
// I/O, and is not safe for concurrent use. docs/internals/key-lists.md describes the method.
package listplanner

import (
	"cmp"
	"errors"

	"github.com/rivermark/sketchmon/internal/parallel"
	"github.com/rivermark/sketchmon/internal/stats/aggregate"
	"github.com/rivermark/sketchmon/internal/stats/allocator"
	"github.com/rivermark/sketchmon/internal/stats/keylist"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// The whole lists that edges receive in one epoch take at most maxRolloutShare of the uplink, or minRolloutBytes if that is more.
const (
	maxRolloutShare = 2
	minRolloutBytes = 32 << 20
)

// pullBytesPerEdge is what coarse lists must save in each epoch, for each edge of the shard: about the
// requests and replies of two fleet-wide counts of a small key, which only such lists make necessary.
const pullBytesPerEdge = 200

// Update is an encoded keylist update to send to an edge.
type Update struct {
	Edge    traffic.EdgeID
	Encoded []byte
}

// Result is what a Planner decides for one epoch.
type Result struct {
	Updates []Update
	// ListBytes is the argument of allocator.Planner.SetListBytes.
	ListBytes map[traffic.EdgeID]float64
}

// Planner plans the lists of one shard in one direction. The zero value is ready for use, also after an
// election: it learns from the summaries which lists the edges hold. It must not be copied after its first use.
type Planner struct {
	shard   plannedList
	regions map[string]*region
	// repeatedBytes is the length of the results of RepeatUpdates since the last Plan.
	repeatedBytes int
}

func (p *Planner) loadRegion(name string) *region {
	if p.regions == nil {
		p.regions = map[string]*region{}
	}
	if p.regions[name] == nil {
		p.regions[name] = &region{shard: &p.shard}
	}
	return p.regions[name]
}

// AdoptLists takes the lists of an earlier leader from the summaries of merged, where the planner has yet to choose its own.
func (p *Planner) AdoptLists(merged *aggregate.Aggregate) {
	for _, name := range merged.Roster().Regions() {
		r := p.loadRegion(name)
		if r.epochCount > 0 {
			continue
		}
		for _, edge := range merged.Roster().ListEdges(aggregate.Scope{Region: name}) {
			sealed := merged.FindSummary(edge.ID).SelectDirection(merged.Direction())
			if sealed == nil || !sealed.Budget.IsSet {
				continue
			}
			r.list = cmp.Or(sealed.KeyList.Contents[keylist.RegionList], r.list)
			if p.shard.epochCount == 0 {
				p.shard.list = cmp.Or(sealed.KeyList.Contents[keylist.ShardList], p.shard.list)
			}
		}
	}
}

// Plan returns the updates to send in openEpoch, which must follow the epoch of merged. Call it once for each epoch, when
// most summaries have arrived. An edge keeps its lists until its next update. A nil limits changes nothing.
func (p *Planner) Plan(merged *aggregate.Aggregate, limits *allocator.ListLimits, openEpoch traffic.Epoch) (Result, error) {
	if limits == nil {
		return Result{}, nil
	}
	p.AdoptLists(merged)
	p.repeatedBytes = 0
	var regions []*region
	var edges []*edge
	known := p.regions
	p.regions = map[string]*region{}
	for i := range limits.Regions {
		if name := limits.Regions[i].Name; len(merged.Roster().ListEdges(aggregate.Scope{Region: name})) > 0 {
			r := known[name]
			r.limits, r.observedEpoch, p.regions[name] = &limits.Regions[i], openEpoch-1, r
			r.observeSummaries(merged)
			regions, edges = append(regions, r), append(edges, r.edges...)
		}
	}
	// The summaries are not retained until the next epoch.
	defer func() {
		for _, e := range edges {
			e.newest = nil
		}
	}()
	if p.shard.setEdges(edges); p.shard.uplinkBytes == 0 {
		return Result{}, nil
	}
	selected := selection{
		scope: aggregate.Scope{}, findFloor: limits.FindShardFloor, maxUnlistedSize: limits.MaxUnlistedSize,
		hasCustomers: limits.NeedsShardCustomers, retainedCount: 0, isLimited: p.shard.isLimited,
	}
	if limits.IsStandby {
		selected.retainedCount = retainedEpochCount
	}
	if err := p.shard.observeEpoch(merged, selected); err != nil {
		return Result{}, err
	}
	p.shard.chooseNext(limits.IsStandby)
	errs := make([]error, len(regions))
	planRegion := func(i int) { errs[i] = regions[i].planList(merged, limits, i) }
	if limits.IsStandby && !p.shard.isLimited {
		// No edge uses these lists yet, and one region at a time needs only one buffer.
		for i := range regions {
			planRegion(i)
		}
	} else {
		parallel.Run(len(regions), planRegion)
	}
	if err := errors.Join(errs...); err != nil {
		return Result{}, err
	}
	if limits.IsCoarse {
		chargePulls(regions)
	}
	p.limitRollout()
	p.shard.chooseCarriers(keylist.ShardList)
	for _, r := range regions {
		r.chooseCarriers(keylist.RegionList)
	}
	// Compaction exempts the keys that were listed when the epoch began, so a flood needs the lists before the boundary.
	firstEpoch := openEpoch
	if limits.IsStandby || p.shard.isLimited {
		firstEpoch++
	}
	return p.encodeUpdates(firstEpoch), nil
}

// chargePulls declines all coarse quanta unless their savings exceed pullBytesPerEdge.
func chargePulls(regions []*region) {
	var netSavedBytes float64
	for _, r := range regions {
		netSavedBytes += r.netSavedBytes - pullBytesPerEdge*float64(len(r.edges))
	}
	if netSavedBytes <= 0 {
		for _, r := range regions {
			r.declineQuanta()
		}
	}
}

// limitRollout postpones the edges whose whole lists exceed maxRolloutShare.
func (p *Planner) limitRollout() {
	var sentBytes float64
	for _, e := range p.shard.edges {
		if e.needsWholeLists() {
			e.isPostponed = sentBytes >= max(maxRolloutShare*p.shard.uplinkBytes, minRolloutBytes)
			sentBytes += e.region.countBytes() + p.shard.countBytes()
		}
	}
}

// encodeUpdates returns an update from firstEpoch on for each edge that needs one.
func (p *Planner) encodeUpdates(firstEpoch traffic.Epoch) Result {
	result := Result{ListBytes: map[traffic.EdgeID]float64{}}
	cachedDifferences := map[[2]*keylist.List]*keylist.List{}
	for _, e := range p.shard.edges {
		assigned, needsUpdate := e.chooseAssignment(firstEpoch)
		if !needsUpdate {
			continue
		}
		base := e.held
		if base == (keylist.Lists{}) && e.isUnconfirmed() {
			base = e.sent[0].Lists // If that update was lost, the next summary shows it.
		}
		var differences keylist.Lists
		for index, list := range assigned.Lists {
			pair := [2]*keylist.List{base[index], list}
			if cachedDifferences[pair] == nil {
				cachedDifferences[pair] = base[index].ComputeDifference(list)
			}
			differences[index] = cachedDifferences[pair]
		}
		e.sent = [2]keylist.Assignment{assigned, e.sent[0]}
		result.Updates = append(result.Updates, Update{e.limits.ID, keylist.EncodeUpdate(assigned, base, differences)})
		// The weights rise only for an edge that has shown that it uses its lists.
		if e.isProfitable && e.newest.UsesLists() {
			result.ListBytes[e.limits.ID] = e.region.countBytes() + p.shard.countBytes()
		}
	}
	return result
}
