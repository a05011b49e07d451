package ebpf

import (
	"math/bits"
	"runtime"
	"sync/atomic"
	"unsafe"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/asm"
)

// The constants of bpf/state.h.
const (
	statesMapName   = ".data.states"
	markCount       = 32
	stateBytes      = 4096
	stateMaskMarker = 0x5a5a5000
)

// cpuState is struct cpu_state of bpf/state.h, which documents the fields. The program writes it concurrently.
type cpuState struct {
	kernelBatch
	Marks    [markCount]atomic.Uint64
	Sequence atomic.Uint64
	Totals   cpuTotals
	Random   uint64
	_        [stateBytes - unsafe.Sizeof(kernelBatch{}) - unsafe.Sizeof(cpuTotals{}) - 8*(markCount+2)]byte
}

// cpuTotals is the part of a cpuState that has its cumulative counts.
type cpuTotals struct {
	Index                    uint64
	Counters                 [openEpochCount + 1]counters
	Dropped, Oversized       volume
	Added                    addedCounts
	AddedPackets, AddedBytes uint64
	MaxFullCount             uint64
}

// resizeStates gives the map of states a power of two of elements, at least cpuCount, and the programs its mask.
func resizeStates(spec *ebpf.CollectionSpec, cpuCount int) {
	states := spec.Maps[statesMapName]
	states.ValueSize = stateBytes << bits.Len(uint(cpuCount-1))
	states.Key, states.Value, states.Contents = nil, nil, nil
	delete(spec.Variables, "cpu_states")
	for _, program := range spec.Programs {
		for i, instruction := range program.Instructions {
			if instruction.OpCode == asm.And.Op(asm.ImmSource) && instruction.Constant == stateMaskMarker {
				program.Instructions[i].Constant = int64(states.ValueSize - stateBytes)
			}
		}
	}
}

// copyWords copies source, which consists of 64-bit words, with an atomic load of each.
func copyWords[T any](target, source *T) {
	wordCount := unsafe.Sizeof(*source) / 8
	words, copies := unsafe.Slice((*atomic.Uint64)(unsafe.Pointer(source)), wordCount), unsafe.Slice((*uint64)(unsafe.Pointer(target)), wordCount)
	for index := range words {
		copies[index] = words[index].Load()
	}
}

// readTotals returns a copy in which every element of Counters is up to date. It is the reader of a sequence lock.
func (s *cpuState) readTotals() (totals cpuTotals) {
	for {
		sequence := s.Sequence.Load()
		copyWords(&totals, &s.Totals)
		copyWords(&totals.Counters[totals.Index], &s.Counters)
		if sequence%2 == 0 && s.Sequence.Load() == sequence {
			return totals
		}
		runtime.Gosched()
	}
}

// programCounters are sums over all CPUs since the program was first attached.
type programCounters struct {
	// Epochs is indexed by computeEpochIndex. Its last element is for unscheduled epochs.
	Epochs [openEpochCount + 1]counters
	// Segments is the traffic of all epochs. Buffers is the same before offloaded buffers are split, and
	// without the packets that XDP dropped, which only some drivers count.
	Segments, Buffers volume
	// Added is a part of what the splitting added to Segments.
	Added addedCounts
	// Dropped is the part of Segments that XDP dropped. Oversized is the buffers that it dropped, which Segments lacks.
	Dropped, Oversized volume
	// MaxSegmentCount is the most segments that one buffer has had.
	MaxSegmentCount int64
}

func (c *programCounters) addTotals(totals *cpuTotals) {
	var segments volume
	for index, part := range totals.Counters {
		c.Epochs[index].Packets += part.Packets
		c.Epochs[index].Bytes += part.Bytes
		c.Epochs[index].Samples += part.Samples
		segments = segments.add(volume{int64(part.Packets), int64(part.Bytes)})
	}
	c.Segments = c.Segments.add(segments)
	c.Buffers = c.Buffers.add(segments).subtract(volume{int64(totals.AddedPackets), int64(totals.AddedBytes)}).subtract(totals.Dropped)
	c.Added = addedCounts{c.Added.TCP + totals.Added.TCP, c.Added.UDP + totals.Added.UDP}
	c.Dropped = c.Dropped.add(totals.Dropped)
	c.Oversized = c.Oversized.add(totals.Oversized)
	c.MaxSegmentCount = max(c.MaxSegmentCount, int64(totals.MaxFullCount)+1)
}

// readCounters makes no system call.
func (a *attachment) readCounters() programCounters {
	sums := a.MigratedCounters
	for i := range a.program.cpuStates {
		totals := a.program.cpuStates[i].readTotals()
		sums.addTotals(&totals)
	}
	return sums
}
