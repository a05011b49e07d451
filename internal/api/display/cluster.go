package display

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/stats/allocator"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// NewStatus describes a cluster. The CSV form has one row per coordinator.
func NewStatus(status api.Status, now time.Time) *Document {
	d := &Document{value: status}
	d.addLine("Coordinator:  %s, version %s%s", status.Name, status.Version, chooseText(!status.Ready, ", NOT READY"))
	d.addLine("Leader:       %s", cmp.Or(status.Leader, "NONE"))
	if latest := status.Latest; latest != nil {
		d.addLine("Newest epoch: %d, ended %s, %s: %s of %s edges", latest.Epoch, formatAge(latest.End, now),
			cmp.Or(chooseText(latest.Partial, "PARTIAL"), "complete"), formatCount(latest.CoveredCount), formatCount(latest.ExpectedCount))
	} else {
		d.addLine("Newest epoch: none can be answered")
	}
	if status.CopyReason != "" {
		d.addLine("Copy:         this coordinator is a READ-ONLY COPY of its shard: %s", status.CopyReason)
	} else if epoch := status.UnconfirmedEpoch; epoch != nil {
		d.addLine("Roster:       UNCONFIRMED after a recovery, so all answers are partial. Changes since epoch %d may be lost.", *epoch)
		d.addLine("              Repeat them, then run `sketchmon fleet confirm`. Until then, edges may have to spool.")
	}
	for _, shard := range status.Shards {
		if shard.CatalogError != "" {
			d.addLine("Catalog:      NOT COPIED to shard %d, whose roster may differ: %s", shard.Shard, shard.CatalogError)
		}
	}
	for _, number := range status.UnknownShards {
		d.addLine("Not registered: shard %d calls the cluster or is known to an edge, and needs a leader that reaches the first shard", number)
	}
	if ids := status.UnknownEdgeIDs; len(ids) > 0 {
		d.addLine("Not enrolled: %s edges try to report, with edge_id %v", formatCount(len(ids)), ids[:min(len(ids), 20)])
	}
	for _, host := range status.UnenrolledHosts {
		d.addHost(host)
	}
	if version := status.FeatureVersion; version != 0 && version < catalog.FeatureVersion {
		d.addLine("Upgrade:      UNFINISHED at feature version %d. Version %d starts once every coordinator runs this release.", version, catalog.FeatureVersion)
	}
	for _, layer := range status.Layers {
		d.addLine("Layer:        %s, on shards %v%s", layer.Name, layer.Shards,
			chooseText(layer.MaxDelaySeconds > 0, fmt.Sprintf(", counts flows up to %g s late", layer.MaxDelaySeconds)))
	}
	d.addRelays(status.Relays)
	d.addLine("Sketch:       %s, counting %v", status.Sketch, status.Dimensions)
	d.addLine("Customers:    %s with %s prefixes", formatCount(status.Customers.CustomerCount), formatCount(status.Customers.PrefixCount))
	if status.Allocation != nil {
		plan := new(status.Allocation.SumDirections())
		d.addLine("Load:         %s packets/s, from %s reporting edges; the last reports of all edges, weighted by load, are %.1f s old",
			formatQuantity(plan.Load.Expected, ""), formatCount(plan.ReportingEdgeCount), plan.DataAgeSeconds)
		if egress := status.Allocation.Egress; egress != nil {
			d.addLine("Egress:       %s packets/s, from %s reporting edges", formatQuantity(egress.Load.Expected, ""), formatCount(egress.ReportingEdgeCount))
		}
		d.addLine("Work:         %s samples/s (%s in a surge) of a budget of %s; %s of summaries per epoch",
			formatQuantity(plan.Cost.SampleRate, ""), formatQuantity(plan.SurgeSampleRate, ""),
			formatQuantity(plan.SampleRateBudget, ""), formatQuantity(plan.Cost.SummaryBytes, "B"))
		d.addTargetCosts(plan.TargetCosts)
		if plan.SummaryBytesBudget > 0 {
			d.addLine("Uplink:       a budget of %s per epoch", formatQuantity(plan.SummaryBytesBudget, "B"))
		}
		d.addLine("Fleet target: %s", formatAccuracy(plan.Accuracy))
		d.addTargets(plan)
	}
	d.addTargets(&allocator.FleetExplanation{Shortfalls: status.ShardShortfalls})

	d.addRecord("shard", "coordinator", "state", "address", "term", "applied_index", "edge_count", "connected_edge_count", "backlog_count")
	var shardRows, coordinatorRows [][]string
	for _, shard := range status.Shards {
		shardRows = append(shardRows, []string{strconv.Itoa(shard.Shard), cmp.Or(shard.Leader, "NONE"), fmt.Sprint(shard.Term),
			formatCount(len(shard.Regions)), formatCount(shard.EdgeCount), formatCount(shard.ConnectedEdgeCount), formatCount(shard.BacklogCount)})
		for _, member := range shard.Coordinators {
			d.addRecord(shard.Shard, member.Name, member.State, member.Address, shard.Term, member.AppliedIndex,
				shard.EdgeCount, shard.ConnectedEdgeCount, shard.BacklogCount)
			coordinatorRows = append(coordinatorRows, []string{strconv.Itoa(shard.Shard), member.Name, member.State, member.Address,
				fmt.Sprint(member.AppliedIndex), chooseText(len(member.WaitingFor) > 0, "waiting for "+strings.Join(member.WaitingFor, ", "))})
		}
	}
	d.addHistory(status.Shards)
	d.addBackups(status.Shards, now)
	d.addMachines(status.Shards)
	d.addTable([]string{"SHARD", "LEADER", ">TERM", ">REGIONS", ">EDGES", ">CONNECTED", ">BACKLOG"}, shardRows)
	d.addTable([]string{"SHARD", "COORDINATOR", "STATE", "ADDRESS", ">APPLIED", ""}, coordinatorRows)
	return d
}

// addMachines shows what each machine leads, if any shards share machines.
func (d *Document) addMachines(shards []api.ShardStatus) {
	if !slices.ContainsFunc(shards, func(shard api.ShardStatus) bool { return shard.PreferredLeader != "" }) {
		return
	}
	type machine struct {
		name                                                                string
		memberCount, healthyCount, unreachableCount, leaderCount, edgeCount int
	}
	var machines []machine
	var displacedShards []int
	for _, shard := range shards {
		if shard.PreferredLeader != "" && shard.PreferredLeader != shard.Leader {
			displacedShards = append(displacedShards, shard.Shard)
		}
		for _, member := range shard.Coordinators {
			index := slices.IndexFunc(machines, func(m machine) bool { return m.name == member.Machine })
			if index < 0 {
				index, machines = len(machines), append(machines, machine{name: member.Machine})
			}
			m := &machines[index]
			m.memberCount++
			if member.IsHealthy() {
				m.healthyCount++
			} else if member.State == "unreachable" {
				m.unreachableCount++
			}
			if member.Name == shard.Leader {
				m.leaderCount++
				m.edgeCount += shard.EdgeCount
			}
		}
	}
	if displacedShards != nil {
		d.addLine("Leaders:      UNBALANCED. Those of shards %v are not on their machines, and return once these are healthy.", displacedShards)
	}
	var rows [][]string
	for _, m := range machines {
		rows = append(rows, []string{m.name, fmt.Sprintf("%d of %d", m.healthyCount, m.memberCount), formatCount(m.leaderCount),
			formatCount(m.edgeCount), chooseText(m.unreachableCount == m.memberCount, "DOWN")})
	}
	d.addTable([]string{"MACHINE", ">HEALTHY", ">LEADERS", ">EDGES LED", ""}, rows)
}

// addHost quotes the name, which no coordinator may have validated.
func (d *Document) addHost(host api.UnenrolledHost) {
	switch host.State {
	case api.HostPending:
		d.addLine("Pending host: %q in %s waits for the first shard, so answers from epoch %d onward are partial.", host.Name, host.Region, host.FirstEpoch)
	case api.HostRefused:
		d.addLine("Refused host: %q in %s is missing from epoch %d onward: %s", host.Name, host.Region, host.FirstEpoch, host.Cause)
	default:
		d.addLine("Ignored host: %q is in no answer: %s", host.Name, host.Cause)
	}
}

// NewDateCorrection describes edges, which may have been removed, whose start is now since.
func NewDateCorrection(names []string, since string) *Document {
	d := &Document{value: names}
	d.addLine("Updated. Answers expect these edges since %s.", since)
	d.addRecord("edge")
	for _, name := range names {
		d.addRecord(name)
	}
	return d
}

// NewRoster describes enrolled edges. "sketchmon fleet import" accepts the CSV form.
func NewRoster(edges []traffic.Edge) *Document {
	d := &Document{value: edges}
	d.addLine("Enrolled edges: %s", formatCount(len(edges)))
	d.addRecord("id", "edge", "region", "peak_packet_rate", "directions")
	var rows [][]string
	for _, edge := range edges {
		peakPacketRate := cmp.Or(edge.PeakPacketRate, traffic.DefaultPeakPacketRate)
		d.addRecord(edge.ID, edge.Name, edge.Region, peakPacketRate, cmp.Or(edge.Directions, traffic.BothDirections))
		rows = append(rows, []string{fmt.Sprint(edge.ID), edge.Name, edge.Region, formatQuantity(peakPacketRate, ""),
			chooseText(len(edge.Directions.List()) == 1, edge.Directions.String()+" only")})
	}
	d.addTable([]string{">ID", "EDGE", "REGION", ">PEAK PACKETS/S", ""}, rows)
	return d
}

// NewFleetView describes the load of each region, or of each edge if the view has edges.
func NewFleetView(view api.FleetView, now time.Time) *Document {
	d := &Document{value: view}
	d.addLine("Epoch %d: %s, %s", view.Epoch, formatPeriod(view.Epoch.Start(), view.Epoch.End(), now), view.Direction)
	var rows [][]string
	addRow := func(name string, load api.Load, details ...string) {
		formatRate := func(count uint64) string { return formatQuantity(float64(count)/epochSeconds, "") }
		cells := []string{name, formatRate(load.Packets), formatRate(8 * load.Bytes), formatRate(load.SampledPackets), formatQuantity(float64(load.SummaryBytes), "B")}
		if load == (api.Load{}) { // No summary was counted.
			cells = []string{name, "-", "-", "-", "-"}
		}
		rows = append(rows, append(cells, details...))
	}
	if len(view.Edges) > 0 {
		d.addRecord("epoch", "edge", "packets", "bytes", "sampled_packets", "summary_bytes", "probability", "quantum", "reason")
		for _, edge := range view.Edges {
			d.addRecord(view.Epoch, edge.Edge, edge.Packets, edge.Bytes, edge.SampledPackets, edge.SummaryBytes, edge.Probability, edge.Quantum, edge.Reason)
			addRow(edge.Edge, edge.Load, formatSampling(edge.Probability), string(edge.Reason))
		}
		d.addTable([]string{"EDGE", ">PACKETS/S", ">BIT/S", ">SAMPLES/S", ">SUMMARY", ">SAMPLING", ""}, rows)
		return d
	}
	d.addRecord("epoch", "region", "packets", "bytes", "sampled_packets", "summary_bytes", "covered_count", "expected_count", "degraded_count")
	for _, region := range view.Regions {
		d.addRecord(view.Epoch, region.Region, region.Packets, region.Bytes, region.SampledPackets, region.SummaryBytes,
			region.CoveredCount, region.ExpectedCount, region.DegradedCount)
		addRow(region.Region, region.Load, formatSampling(float64(region.SampledPackets)/float64(max(region.Packets, 1))),
			fmt.Sprintf("%d of %d", region.CoveredCount, region.ExpectedCount), chooseText(region.IsPartial(), "PARTIAL"))
	}
	d.addTable([]string{"REGION", ">PACKETS/S", ">BIT/S", ">SAMPLES/S", ">SUMMARIES", ">SAMPLING", ">EDGES", ""}, rows)
	return d
}
