// Package workload generates a fleet's traffic from a scenario or a trace, together
// with its exact counts. Traffic is a function of (seed, edge, epoch), so any process
// can build any edge's packets, and only the packets that are sampled.
package workload

import (
	"errors"
	"math"
	"math/bits"
	"slices"
	"sync"
	"time"

	"github.com/rivermark/sketchmon/internal/contract"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// An edge's packet rate is constant within each of the StepCount steps of an epoch.
const (
	StepDuration = 500 * time.Millisecond
	StepCount    = int(traffic.EpochDuration / StepDuration)
)

// Spec selects a workload. Processes that load equal specs get equal traffic.
type Spec struct {
	Scenario  string
	TracePath string
	// EdgeCount scales a scenario. Zero selects its own size, which is DefaultEdgeCount for most.
	EdgeCount int
	// RegionCount and CustomerCount reshape a scenario. Zero selects its own count for EdgeCount edges.
	RegionCount, CustomerCount int
	Seed                       uint64
	// HasEgress adds the egress of a scenario or a trace that has any.
	HasEgress bool
}

// Workload is the traffic of a fleet. Its epochs are numbered from 0. Before epoch
// 0, a scenario is in its initial state and a trace is idle. It is safe for concurrent use.
type Workload struct {
	// Edges[i].ID is i + 1. Methods identify an edge by its index i. A region's edges are consecutive.
	Edges []traffic.Edge
	// Customers[i] is the name of the customer whose field value is i + 1.
	Customers []string
	// EpochCount is the length of a trace, or the epochs in which a scenario's events occur.
	EpochCount int
	// MaxPacketBytes is at least the length of every packet.
	MaxPacketBytes uint32
	// Watches are the watched keys that belong to a scenario.
	Watches []contract.Watch
	// Egress is the packets that the same edges send, with oriented keys. It is nil if they count ingress alone.
	Egress *Workload

	seed   uint64
	source source
	// isFloodedEverywhere is set in FloodAll and FloodAllKeys.
	isFloodedEverywhere bool
	// cycleTotals has, in a result of Repeat, the result of ListTotals for each epoch of the cycle.
	cycleTotals []func() []Count
	// translation caches the result of translateCustomers.
	translation struct {
		sync.Mutex
		digest uint64
		ids    []uint32
	}
}

// source is a scenario or a trace.
type source interface {
	// buildEdgeEpoch returns the packets before the start of each step, and their flows.
	buildEdgeEpoch(edgeIndex, epoch int) (stepCounts, flowIndex)
	// visitFlows passes the packets of the edges to visit, grouped into flows. The
	// partitions 0 to partitionCount-1 together visit each packet once.
	visitFlows(edgeIndexes []int, epoch, partition, partitionCount int, visit func(fields *traffic.Sample, count Count))
}

type stepCounts [StepCount + 1]uint64

// flowIndex gives random access to one edge's packets of one epoch, ordered by flow.
type flowIndex interface {
	// buildPackets sets samples[i] to the packet at indexes[i], for at most BatchSize indexes.
	buildPackets(indexes []uint64, samples []traffic.Sample)
	byteCount() uint64
}

// Load builds the scenario, or reads the trace, that spec names.
func Load(spec Spec) (*Workload, error) {
	switch {
	case (spec.Scenario == "") == (spec.TracePath == ""):
		return nil, errors.New("specify either a scenario or a trace")
	case spec.TracePath == "":
		return newScenarioWorkload(spec)
	case spec.EdgeCount != 0 || spec.RegionCount != 0 || spec.CustomerCount != 0:
		return nil, errors.New("a count of edges, regions or customers applies only to a scenario: a trace names its own")
	default:
		return loadTrace(spec)
	}
}

// addEgress sets Egress, once the other fields are final.
func (w *Workload) addEgress(replies source) {
	w.Egress = &Workload{
		Edges:          w.Edges,
		Customers:      w.Customers,
		EpochCount:     w.EpochCount,
		MaxPacketBytes: w.MaxPacketBytes,
		seed:           mixBits(w.seed + 1),
		source:         replies,
	}
}

// ListDirections returns w and any Egress, indexed by traffic.Direction.
func (w *Workload) ListDirections() []*Workload {
	if w.Egress == nil {
		return []*Workload{w}
	}
	return []*Workload{w, w.Egress}
}

// ListRegions returns the regions in the order of their edges.
func (w *Workload) ListRegions() (regions []string) {
	for _, edge := range w.Edges {
		regions = append(regions, edge.Region)
	}
	return slices.Compact(regions)
}

// IndexEdgeNames returns the index of each edge by name.
func (w *Workload) IndexEdgeNames() map[string]int {
	indexes := make(map[string]int, len(w.Edges))
	for index, edge := range w.Edges {
		indexes[edge.Name] = index
	}
	return indexes
}

// Packets is the packets of one edge in one epoch, indexed in order of arrival.
type Packets struct {
	counts stepCounts
	flows  flowIndex
	// Packet i is packet (i*stride + offset) mod Count() of flows. Consecutive packets
	// belong to unrelated flows, so a table gains no locality from their order.
	stride, offset uint64
}

// BatchSize limits the packets of one call to Packets.Build.
const BatchSize = 64

// Packets returns the packets that the edge receives in epoch.
func (w *Workload) Packets(edgeIndex, epoch int) *Packets {
	counts, flows := w.source.buildEdgeEpoch(edgeIndex, epoch)
	packets := &Packets{counts: counts, flows: flows}
	if count := packets.Count(); count > 0 {
		packets.offset = hashValues(w.seed, saltOrder, edgeIndex, epoch) % count
		packets.stride = uint64(float64(count) / math.Phi)
		for computeGCD(packets.stride, count) != 1 {
			packets.stride++
		}
	}
	return packets
}

// Arrivals returns a copy that serves only Count and CountBefore, and retains no flow.
func (p *Packets) Arrivals() *Packets { return &Packets{counts: p.counts} }

// Count returns the number of packets.
func (p *Packets) Count() uint64 { return p.counts[StepCount] }

// ByteCount returns the sum of the packets' lengths.
func (p *Packets) ByteCount() uint64 { return p.flows.byteCount() }

// CountBefore returns the number of packets that arrive within elapsed of the epoch's start.
func (p *Packets) CountBefore(elapsed time.Duration) uint64 {
	if elapsed >= traffic.EpochDuration {
		return p.Count()
	}
	elapsed = max(elapsed, 0)
	step := elapsed / StepDuration
	share := float64(elapsed%StepDuration) / float64(StepDuration)
	return p.counts[step] + uint64(share*float64(p.counts[step+1]-p.counts[step]))
}

// Batch is the memory for building up to BatchSize packets at once, which is faster than one at a time.
type Batch struct {
	indexes [BatchSize]uint64
	samples [BatchSize]traffic.Sample
}

// Build returns the packet at index first + offset, which must be below Count, for each of at
// most BatchSize offsets. The result is valid until batch is used again.
func (p *Packets) Build(batch *Batch, first uint64, offsets []uint32) []traffic.Sample {
	indexes := batch.indexes[:len(offsets)]
	samples := batch.samples[:len(offsets)]
	for batchIndex, offset := range offsets {
		indexes[batchIndex] = p.permute(first + uint64(offset))
	}
	p.flows.buildPackets(indexes, samples)
	return samples
}

// At returns the packet at index, which must be below Count.
func (p *Packets) At(index uint64) traffic.Sample {
	samples := make([]traffic.Sample, 1)
	p.flows.buildPackets([]uint64{p.permute(index)}, samples)
	return samples[0]
}

func (p *Packets) permute(index uint64) uint64 {
	high, low := bits.Mul64(index, p.stride)
	low, carry := bits.Add64(low, p.offset, 0)
	_, remainder := bits.Div64(high+carry, low, p.Count())
	return remainder
}

func computeGCD(a, b uint64) uint64 {
	for b != 0 {
		a, b = b, a%b
	}
	return a
}
