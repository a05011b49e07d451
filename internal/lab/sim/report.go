package sim

import (
	"fmt"
	"io"
	"slices"
	"text/tabwriter"

	"github.com/dustin/go-humanize"

	"github.com/rivermark/sketchmon/internal/contract"
	"github.com/rivermark/sketchmon/internal/lab/audit"
	"github.com/rivermark/sketchmon/internal/lab/policy"
	"github.com/rivermark/sketchmon/internal/lab/workload"
	"github.com/rivermark/sketchmon/internal/stats/allocator"
	"github.com/rivermark/sketchmon/internal/stats/summary"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// Report is the result of a simulation. docs/internals/simulation.md describes its fields.
type Report struct {
	Policy    policy.Name        `json:"policy"`
	Sketch    traffic.SketchKind `json:"sketch"`
	Seed      uint64             `json:"seed"`
	EdgeCount int                `json:"edge_count"`
	Contract  contract.Contract  `json:"contract"`
	Epochs    []EpochReport      `json:"epochs"`
	// Report covers all epochs. It is nil if Config.SkipsCheck is set.
	*audit.Report
	// Allocation is the last plan.
	Allocation allocator.FleetExplanation `json:"allocation"`
}

// EpochReport is the cost and accuracy of one epoch.
type EpochReport struct {
	Epoch   int    `json:"epoch"`
	Packets uint64 `json:"packets"`
	// SampledPackets includes DroppedSamples.
	SampledPackets        uint64 `json:"sampled_packets"`
	MaxEdgeSampledPackets uint64 `json:"max_edge_sampled_packets"`
	DroppedSamples        uint64 `json:"dropped_samples"`
	SummaryBytes          uint64 `json:"summary_bytes"`
	MaxEdgeSummaryBytes   uint64 `json:"max_edge_summary_bytes"`
	// LimitedEdgeCount is the number of summaries, in each direction, that the fleet's uplink budget has limited.
	LimitedEdgeCount int `json:"limited_edge_count"`
	// These are the part of egress in Packets, SampledPackets and SummaryBytes.
	EgressPackets        uint64 `json:"egress_packets,omitempty"`
	EgressSampledPackets uint64 `json:"egress_sampled_packets,omitempty"`
	EgressSummaryBytes   uint64 `json:"egress_summary_bytes,omitempty"`
	// Relays is absent without a bundle. SummaryBytes has the bundles in place of their edges' summaries.
	Relays RelayReport `json:"relays,omitzero"`
	// The peak rates are sampled packets per second in the busiest half second, of the fleet and of any edge.
	PeakSampleRate     float64 `json:"peak_sample_rate"`
	PeakEdgeSampleRate float64 `json:"peak_edge_sample_rate"`
	HintCount          uint64  `json:"hint_count"`
	PlanCount          uint64  `json:"plan_count"`
	PlanBytes          uint64  `json:"plan_bytes"`
	// ListBytes is the key list updates for this epoch.
	ListBytes uint64 `json:"list_bytes"`
	// PullBytes is the replies to the pulls that were made since the previous epoch ended.
	PullBytes uint64 `json:"pull_bytes"`
	// UplinkBytes and DownlinkBytes are all payload that the edges sent and received.
	UplinkBytes   uint64 `json:"uplink_bytes"`
	DownlinkBytes uint64 `json:"downlink_bytes"`
	// SampleBudget is the fleet's budget of sampled packets for this epoch.
	SampleBudget uint64 `json:"sample_budget"`
	// UnmetTargets lists the kinds of scope of which the plan left some target unmet before the epoch began.
	UnmetTargets []allocator.ScopeKind `json:"unmet_targets"`
	// The fields below are absent if Config.SkipsCheck is set.
	IntervalCoverage *float64 `json:"interval_coverage,omitempty"`
	// TargetKeyCount is the number of keys behind each share of a kind of scope.
	TargetKeyCount map[string]int `json:"target_key_count,omitempty"`
	// TargetMetShare is by kind of scope, and by watched key.
	TargetMetShare map[string]float64 `json:"target_met_share,omitempty"`
	// ByteTargetKeyCount and ByteTargetMetShare are the same for the byte targets, if there are any.
	ByteTargetKeyCount map[string]int     `json:"byte_target_key_count,omitempty"`
	ByteTargetMetShare map[string]float64 `json:"byte_target_met_share,omitempty"`
}

// hintBytes is the payload of a load hint: one float64.
const hintBytes = 8

func (s *Simulation) reportEpoch(epoch int, summaries []*summary.Summary) EpochReport {
	plan := s.explainDecisions(s.control.current).SumDirections()
	r := EpochReport{
		Epoch:         epoch,
		HintCount:     s.control.hintCount,
		PlanCount:     s.control.planCount,
		PlanBytes:     s.control.planBytes,
		DownlinkBytes: s.control.planBytes,
		SampleBudget:  uint64(plan.SampleRateBudget * traffic.EpochDuration.Seconds()),
		UnmetTargets:  []allocator.ScopeKind{},
		Relays:        s.relays.usage,
	}
	for _, shortfall := range plan.Shortfalls {
		if !slices.Contains(r.UnmetTargets, shortfall.Scope) {
			r.UnmetTargets = append(r.UnmetTargets, shortfall.Scope)
		}
	}
	var fleetSamples [workload.StepCount]uint64
	var peakEdgeSamples uint64
	for index, sealed := range summaries {
		var sampledCount uint64
		var stepSamples [workload.StepCount]uint64
		for direction := range traffic.Direction(len(s.workloads)) {
			own := sealed.SelectDirection(direction)
			edge := s.findEdge(index, direction)
			r.Packets += own.PacketCount
			sampledCount += own.SampledCount + own.LostSamples
			r.DroppedSamples += own.LostSamples
			if own.IsLimited() {
				r.LimitedEdgeCount++
			}
			for step, sampleCount := range edge.stepSamples {
				stepSamples[step] += sampleCount
			}
			if direction == traffic.Egress {
				r.EgressPackets += own.PacketCount
				r.EgressSampledPackets += own.SampledCount + own.LostSamples
				r.EgressSummaryBytes += s.countEgressBytes(sealed)
			}
		}
		r.SampledPackets += sampledCount
		r.MaxEdgeSampledPackets = max(r.MaxEdgeSampledPackets, sampledCount)
		r.SummaryBytes += uint64(sealed.EncodedSize)
		r.MaxEdgeSummaryBytes = max(r.MaxEdgeSummaryBytes, uint64(sealed.EncodedSize))
		for step, sampleCount := range stepSamples {
			fleetSamples[step] += sampleCount
			peakEdgeSamples = max(peakEdgeSamples, sampleCount)
		}
	}
	r.PullBytes = s.puller.replyBytes.Swap(0)
	r.UplinkBytes = r.SummaryBytes + r.HintCount*hintBytes + r.PullBytes
	r.ListBytes = s.control.listBytes
	r.DownlinkBytes += r.ListBytes + s.puller.requestBytes.Swap(0)
	r.PeakSampleRate = float64(slices.Max(fleetSamples[:])) / workload.StepDuration.Seconds()
	r.PeakEdgeSampleRate = float64(peakEdgeSamples) / workload.StepDuration.Seconds()
	return r
}

// countEgressBytes returns the part of egress in sealed. A bundle is divided as the summaries of its members are.
func (s *Simulation) countEgressBytes(sealed *summary.Summary) uint64 {
	ingressBytes := s.findEdge(int(sealed.Edge)-1, traffic.Ingress).summaryBytes
	if sealed.Member == nil {
		return uint64(sealed.EncodedSize - ingressBytes)
	}
	egressBytes := s.findEdge(int(sealed.Edge)-1, traffic.Egress).summaryBytes
	return uint64(sealed.EncodedSize * egressBytes / (ingressBytes + egressBytes))
}

func (r *EpochReport) setValidity(report audit.Report) {
	r.IntervalCoverage = &report.IntervalCoverage
	r.TargetMetShare, r.TargetKeyCount = indexShares(report.TargetByScope, report.TargetByWatch)
	r.ByteTargetMetShare, r.ByteTargetKeyCount = indexShares(report.ByteTargetByScope, report.ByteTargetByWatch)
}

func indexShares(byScope, byWatch []audit.Share) (shares map[string]float64, keyCounts map[string]int) {
	shares, keyCounts = map[string]float64{}, map[string]int{}
	for _, share := range byScope {
		shares[share.Scope], keyCounts[share.Scope] = share.Share, share.Count
	}
	for _, share := range byWatch {
		shares[share.Dimension.String()+"="+share.Key] = share.Share
	}
	return shares, keyCounts
}

// WriteText writes the main statistics as a table.
func (r *Report) WriteText(output io.Writer) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintln(table, "EPOCH\tPACKETS\tSAMPLED\tBUDGET\tMAX EDGE\tDROPPED\tSUMMARY BYTES\t")
	for _, e := range r.Epochs {
		fmt.Fprint(table, e.Epoch)
		for _, count := range []uint64{e.Packets, e.SampledPackets, e.SampleBudget, e.MaxEdgeSampledPackets, e.DroppedSamples, e.SummaryBytes} {
			fmt.Fprint(table, "\t", humanize.Comma(int64(count)))
		}
		fmt.Fprintln(table, "\t")
	}
	if r.Report != nil {
		fmt.Fprintf(table, "\n%s", r.Describe())
	}
	for _, shortfall := range r.Allocation.SumDirections().Shortfalls {
		fmt.Fprintln(table, shortfall.Reason)
	}
	for _, watch := range r.Allocation.SumDirections().Watches {
		fmt.Fprintf(table, "Watch %s=%s: %s\n", watch.Dimension, watch.Key, watch.Reason)
	}
	return table.Flush()
}
