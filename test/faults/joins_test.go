//go:build linux

package faults

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/edge"
	"github.com/rivermark/sketchmon/internal/lab/audit"
	"github.com/rivermark/sketchmon/internal/lab/workload"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/traffic"
)

const (
	// minJoinDuration is about the least time that one of joinFaults takes.
	minJoinDuration = 25 * time.Second
	// waitingHostDuration is how long a coordinator remembers a host that waits to join, with a margin.
	waitingHostDuration = 35 * time.Second
)

// joinFaults each use the next late edge, so one injector at a time applies them.
var joinFaults = []fault{
	{"join and leave", func(i *injector) { i.joinAndLeave(i.random.IntN(i.shardCount), nil, func(*process) {}) }},
	{"join, restart and leave", func(i *injector) {
		i.joinAndLeave(i.random.IntN(i.shardCount), nil, func(host *process) { i.killAndRestart(host) })
	}},
}

// partitionedJoins need several shards, and no other fault of the last, so that the host is known to reach it.
var partitionedJoins = []fault{{"join and leave across partitions", func(i *injector) {
	i.shard = i.shardCount - 1
	i.joinAndLeave(i.shard, i.blockShard(), func(*process) {})
}}}

// trafficWindow is when a joining host carries traffic. A zero time has not come yet.
type trafficWindow struct{ Start, End time.Time }

// findIndexes returns the packets of an epoch that arrive in the window, from first up to end.
func (w trafficWindow) findIndexes(packets *workload.Packets, epoch traffic.Epoch) (first, end uint64) {
	countBefore := func(limit time.Time) uint64 {
		if limit.IsZero() || !limit.Before(epoch.End()) {
			return packets.Count()
		}
		return packets.CountBefore(max(limit.Sub(epoch.Start()), 0))
	}
	return countBefore(w.Start), countBefore(w.End)
}

// joinedEdge is what the record shows about a host with a join token.
type joinedEdge struct {
	trafficWindow
	region string
	// shard is that of the token, and had the edges shardEdgeIndexes at its creation.
	shard            int
	shardEdgeIndexes []int
	// The host started at startedAt, had reached its shard by reachedAt, and was known to every shard by copiedAt.
	startedAt, reachedAt, copiedAt time.Time
}

// configureJoin starts the host's traffic once its edge is ready. The result ends with that traffic.
func (h *edgeHost) configureJoin(ctx context.Context, config *edge.Config, name string) context.Context {
	h.traffic.Start = h.Edges.TrafficStart
	setTime := func(field *time.Time) {
		h.trafficMutex.Lock()
		defer h.trafficMutex.Unlock()
		if field.IsZero() {
			*field = time.Now()
			h.emitEvent(edgeEvent{Traffic: &h.traffic})
		}
	}
	config.OnReady = func() { setTime(&h.traffic.Start) }
	config.Join = &edge.JoinConfig{TokenFile: h.Edges.JoinTokenFile, Name: name, HasNoEarlierTraffic: true, ShouldLeave: func() bool { return true }}
	ctx, cancel := context.WithCancel(ctx)
	go func() {
		defer cancel()
		for _, changed := h.environment.loadConditions(); !h.readCondition().IsLeaving; _, changed = h.environment.loadConditions() {
			<-changed
		}
		setTime(&h.traffic.End)
	}()
	return ctx
}

func (h *edgeHost) readTraffic() trafficWindow {
	h.trafficMutex.Lock()
	defer h.trafficMutex.Unlock()
	return h.traffic
}

// joinAndLeave runs the next late edge in a region of shard. blocks are in force from its start until after
// the next boundary, and from its leave until history has the following epoch. whileRunning is called once every shard has the edge.
func (i *injector) joinAndLeave(shard int, blocks []*condition, whileRunning func(host *process)) {
	indexes, regions := i.listEnrolledIndexes()
	position := max(0, slices.IndexFunc(indexes, func(index int) bool { return i.findShard(index) == shard }))
	joined := &joinedEdge{region: regions[position], shard: i.findShard(indexes[position])}
	joined.shardEdgeIndexes = slices.DeleteFunc(indexes, func(index int) bool { return i.findShard(index) != joined.shard })
	if len(i.record.joins) == len(i.joiners) {
		return
	}
	host := i.joiners[len(i.record.joins)]
	config := host.child.Edges
	i.joinMutex.Lock()
	i.repeatCall(func(ctx context.Context) error {
		limits := api.JoinTokenLimits{
			Name: fmt.Sprint(host.Name, "-", i.random.Uint32()), Region: joined.region, MaxJoinCount: 1,
			ExpiresAt: time.Now().Add(24 * time.Hour), PeakPacketRate: i.workload.Edges[config.Slice].PeakPacketRate,
		}
		_, err := i.client.CreateJoinToken(ctx, limits, config.JoinTokenFile)
		return err
	})
	sleepUntilPhase(i.drawDuration(-6*time.Second, time.Second))
	joined.startedAt = time.Now()
	i.record.mutex.Lock()
	i.record.joins[config.Slice] = joined
	i.record.mutex.Unlock()
	lift := i.imposeConditions(blocks...)
	host.start()
	config.TrafficStart = i.waitForTraffic(joined, &joined.Start)
	if blocks != nil {
		joined.reachedAt = time.Now()
		sleepUntilPhase(0)
		time.Sleep(3 * time.Second)
	}
	lift()
	credentialPath := filepath.Join(config.SpoolDirectory, i.workload.Edges[config.Slice].Name, "credential.yaml")
	i.repeatCall(func(context.Context) error {
		_, err := os.Stat(credentialPath)
		return err
	})
	i.joinMutex.Unlock()
	lowerTime(&joined.reachedAt, time.Now())
	i.recordRegion(config.Slice, catalogChange{
		value: joined.region, start: joined.startedAt, firstEpoch: traffic.EpochAt(joined.startedAt), lastEpoch: traffic.EpochAt(config.TrafficStart),
	})
	joined.copiedAt = time.Now()
	whileRunning(host)
	sleepUntilPhase(0)
	time.Sleep(i.drawDuration(time.Second, traffic.EpochDuration))
	i.leaveCluster(host, joined, credentialPath, blocks)
}

// waitForTraffic returns field, one of joined's times, once the host has reported it.
func (i *injector) waitForTraffic(joined *joinedEdge, field *time.Time) (reported time.Time) {
	i.repeatCall(func(context.Context) error {
		i.record.mutex.Lock()
		defer i.record.mutex.Unlock()
		if reported = *field; reported.IsZero() {
			return fmt.Errorf("the host that started at %s has the traffic %+v", joined.startedAt, joined.trafficWindow)
		}
		return nil
	})
	return reported
}

// leaveCluster ends the host's traffic. As docs/autoscaling.md prescribes, it removes an edge whose leave has timed out.
func (i *injector) leaveCluster(host *process, joined *joinedEdge, credentialPath string, blocks []*condition) {
	edgeIndex, change := host.child.Edges.Slice, catalogChange{start: time.Now()}
	host.ExpectExit()
	lift := i.imposeConditions(blocks...)
	defer i.imposeConditions(&condition{Process: host.Name, IsLeaving: true})()
	end := i.waitForTraffic(joined, &joined.End)
	if !host.WaitForExit(recoveryTimeout) {
		i.addViolation(audit.Recovery, "%s did not exit after its traffic had ended", host.Name)
	}
	exitedAt := time.Now()
	if blocks != nil {
		// An epoch with a missing edge is recorded at its deadline.
		time.Sleep(time.Until((traffic.EpochAt(end) + 1).End().Add(6 * time.Second)))
	}
	lift()
	change.firstEpoch = traffic.EpochAt(end) + 1
	// The edge deletes its credential's file once a shard has the leave.
	if remaining, _ := filepath.Glob(filepath.Join(filepath.Dir(credentialPath), "*.yaml")); len(remaining) == 0 {
		i.record.addFault("leave")
		// An edge that has read two wrong clocks doubts its own, even if its last summary did not.
		if i.hasReportedClockOffset(edgeIndex, traffic.EpochAt(end)) || i.record.overlapsSkew(&i.record.twoClockSkews, end, exitedAt) {
			// A coordinator dates such a leave at its arrival by the latest clock that it has polled. The first shard corrects one that was ahead.
			if i.record.overlapsSkew(&i.record.forwardSkews, end.Add(-settlingDuration), exitedAt) {
				change.correctionDelay = settlingDuration
			}
			end = exitedAt
		}
		change.lastEpoch = traffic.EpochAt(end.Add(time.Second)) + 1
	} else {
		hasSucceeded := i.repeatCall(func(ctx context.Context) error {
			if err := i.client.RemoveEdges(ctx, []string{i.workload.Edges[edgeIndex].Name}); !errors.Is(err, query.ErrNotFound) {
				return err
			}
			return nil
		})
		if !hasSucceeded && !i.readOutcome(i.newRegionProbe(edgeIndex, "")) {
			return
		}
	}
	i.recordRegion(edgeIndex, change)
}

// hasReportedClockOffset reports whether the edge sent epoch as clock_offset, as it does beside two coordinators with wrong clocks.
func (c *harness) hasReportedClockOffset(edgeIndex int, epoch traffic.Epoch) bool {
	c.record.mutex.Lock()
	defer c.record.mutex.Unlock()
	return slices.ContainsFunc(c.record.events[summaryID{c.workload.Edges[edgeIndex].ID, epoch}], func(e edgeEvent) bool {
		return e.Sent != nil && e.Sent.Missing == traffic.ReasonClockOffset
	})
}

// clockSkews has the start and end of each time in which some coordinators' clocks were wrong. The end of a present one is zero.
type clockSkews []*[2]time.Time

// beginSkew adds a time to skews, a field of r, that lasts until the result is called.
func (r *record) beginSkew(skews *clockSkews) (endSkew func()) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	skew := &[2]time.Time{time.Now()}
	*skews = append(*skews, skew)
	return func() {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		skew[1] = time.Now()
	}
}

// overlapsSkew reports whether one of skews, a field of r, has a time between start and end.
func (r *record) overlapsSkew(skews *clockSkews, start, end time.Time) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.ContainsFunc(*skews, func(skew *[2]time.Time) bool {
		return skew[0].Before(end) && (skew[1].IsZero() || skew[1].After(start))
	})
}

// overlapsJoin reports whether a coordinator may have known of a host that waited to join during sent.
func (c *checker) overlapsJoin(sent exchange) bool {
	for _, joined := range c.record.joins {
		if sent.end.After(joined.startedAt) && sent.start.Before(joined.copiedAt.Add(waitingHostDuration)) {
			return true
		}
	}
	return false
}

// overlapsOutageOfEmptyShard reports whether a shard had a join token for the scope of sent and possibly no edge in it from first to last,
// and one of its coordinators failed a request or doubted its own roster at about that time. A host may have joined such a shard.
func (c *checker) overlapsOutageOfEmptyShard(sent exchange, first, last traffic.Epoch) bool {
	const margin = 5 * time.Second
	isInScope := func(region string) bool { return region != "" && cmp.Or(sent.request.Region, region) == region }
	// mayBeElsewhere reports whether the edges of region may be outside the scope, or on another shard, in one of those epochs.
	mayBeElsewhere := func(region string) bool {
		return !isInScope(region) || slices.ContainsFunc(c.record.regionMoves, func(move regionMove) bool {
			return move.region == region && move.firstEpoch <= last && first < move.endEpoch
		})
	}
	isEnrolled := func(edgeIndex int) bool {
		return !mayBeElsewhere(c.workload.Edges[edgeIndex].Region) &&
			!slices.ContainsFunc(c.record.regionChanges[edgeIndex], func(change catalogChange) bool { return mayBeElsewhere(change.value) && change.start.Before(sent.end) })
	}
	for _, joined := range c.record.joins {
		showsOutage := func(other exchange) bool {
			return other.end.After(sent.start.Add(-margin)) && other.start.Before(sent.end.Add(margin)) &&
				(other.err != nil && !errors.Is(other.err, query.ErrBadRequest) && !errors.Is(other.err, query.ErrNotFound) || other.answer != nil && other.answer.Coverage.IsRosterUnconfirmed) &&
				slices.ContainsFunc(c.listMembers(joined.shard), func(m *member) bool { return m.Name == other.coordinator })
		}
		if isInScope(joined.region) && !slices.ContainsFunc(joined.shardEdgeIndexes, isEnrolled) && slices.ContainsFunc(c.record.exchanges, showsOutage) {
			c.counts["answers unconfirmed by an empty shard"]++
			return true
		}
	}
	return false
}

// checkJoinedEdges requires a complete answer to cover each host that had traffic in its scope and had reached its shard.
func (c *checker) checkJoinedEdges(sent exchange, coveredIndexes []int) {
	for index, joined := range c.record.joins {
		isInScope := sent.request.Edge == "" && (sent.request.Region == "" || sent.request.Region == joined.region)
		if !isInScope || !joined.Start.Before(sent.answer.End) || joined.End.Before(sent.answer.Start) || !isBefore(joined.reachedAt, sent.start) {
			continue
		}
		if c.counts["complete answers with a joined edge"]++; !slices.Contains(coveredIndexes, index) {
			c.addViolation(audit.NeverShort, "%s is complete without edge %d: %+v", sent, index+1, *joined)
		}
	}
}

// findAbsentPackets returns an edge's packets of the workload, of which its host received only those from first up to end.
func (c *checker) findAbsentPackets(edgeIndex int, epoch traffic.Epoch) (packets *workload.Packets, first, end uint64) {
	packets = c.workload.Packets(edgeIndex, int(epoch-c.zeroEpoch))
	first, end = c.record.joins[edgeIndex].findIndexes(packets, epoch)
	return packets, first, end
}

// subtractAbsentTraffic limits the true totals of each joining host to its traffic window.
func (c *checker) subtractAbsentTraffic() {
	for index := range c.record.joins {
		for epoch := c.firstEpoch; epoch <= traffic.EpochAt(time.Now()); epoch++ {
			packets, first, end := c.findAbsentPackets(index, epoch)
			c.LoadTotals(epoch)[index] = workload.Count{Packets: end - first, Bytes: countBytesBefore(packets, end) - countBytesBefore(packets, first)}
		}
	}
}

// visitAbsentPackets visits the workload's packets of the edges that are outside their hosts' traffic windows.
func (c *checker) visitAbsentPackets(edgeIndexes []int, epoch traffic.Epoch, visit func(*traffic.Sample)) {
	for index := range c.record.joins {
		if !slices.Contains(edgeIndexes, index) {
			continue
		}
		packets, first, end := c.findAbsentPackets(index, epoch)
		for position := range packets.Count() - (end - first) {
			if position >= first {
				position += end - first
			}
			visit(new(packets.At(position)))
		}
	}
}

// coversAbsentTraffic reports whether the true counts of one epoch's answer are below the workload's.
func (c *checker) coversAbsentTraffic(answer *query.Answer) bool {
	return len(c.record.joins) > 0 && slices.ContainsFunc(c.listCoveredIndexes(answer.Coverage), func(index int) bool {
		joined := c.record.joins[index]
		return joined != nil && (joined.Start.After(answer.Start) || joined.End.Before(answer.End))
	})
}
