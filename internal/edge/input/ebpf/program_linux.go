package ebpf

import (
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"runtime"
	"sync/atomic"
	"time"
	"unsafe"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/asm"
	"github.com/cilium/ebpf/features"
	"golang.org/x/sys/unix"

	"github.com/rivermark/sketchmon/internal/traffic"
)

const (
	openEpochCount   = 4
	maxRedirectCount = 4
	gapDigitCount    = 8
)

// The structures of bpf/state.h, which documents their fields.
type (
	gapTable struct {
		Overflow uint64
		Digits   [gapDigitCount]uint64
	}
	kernelSchedule struct {
		Epoch, Version atomic.Uint64
		Tables         [2]gapTable
	}
	kernelLoadLimit struct{ PacketCost, BurstNanoseconds, RefilledAt, NextWakeupAt, WakeupCount atomic.Uint64 }
	kernelSettings  struct {
		TAIOffset         time.Duration
		HasEthernetHeader uint64
		HasBalancers      uint64
		HasIPsec          uint64
		RedirectIndexes   [maxRedirectCount]uint32
		MaxPacketBytes    uint64
		WakeupMask        uint64
		WakeupBytes       uint64
		ChargePackets     uint64
		Schedules         [openEpochCount]kernelSchedule
		LoadLimit         kernelLoadLimit
		EncryptedCount    int64
	}
	counters struct{ Packets, Bytes, Samples uint64 }
	cpuState struct {
		Jiffies, Index, HasCopies, GapEnd uint64
		Counters                          [openEpochCount + 1]counters
		Added                             addedCounts
		Dropped, Oversized                volume
		_                                 [3]uint64
		AddedPackets, AddedBytes          uint64
		MaxFullCount                      uint64
		FullBytes, LastBytes              uint32
		SampledFullCount, IsLastSampled   uint32
		BufferEnd                         uint64
		IsGapEndSampled, CPUIndex         uint32
		ChargedPackets, ChargePackets     uint64
		Random, Now, Offset               uint64
		Epoch, Version                    uint64
		Table                             gapTable
		Cursor                            [24]byte
		XFRMState                         [32]byte // with is_first_skipped
	}
)

func computeEpochIndex(epoch traffic.Epoch) uint64 { return uint64(epoch) % openEpochCount }

// kernelObjects are the sampler and its maps.
type kernelObjects struct {
	Sampler *ebpf.Program `ebpf:"sample_packet"`
	States  *ebpf.Map     `ebpf:"states"`
	Batches *ebpf.Map     `ebpf:"batches"`
	Samples *ebpf.Map     `ebpf:"samples"`
	Globals *ebpf.Map     `ebpf:".bss"`
}

// program is the loaded sampler.
type program struct {
	kernelObjects
	// globalsMapping is the memory of Globals, which the kernel shares. settings points into it.
	globalsMapping []byte
	settings       *kernelSettings
	// stateKey and cpuStates are the buffers for States.
	stateKey  uint32
	cpuStates []cpuState
}

// listMaps returns the maps of bpf/sampler.c, which hold all of its state, by name.
func (o *kernelObjects) listMaps() map[string]*ebpf.Map {
	return map[string]*ebpf.Map{"states": o.States, "batches": o.Batches, "samples": o.Samples, ".bss": o.Globals}
}

// parseObject also sets the sizes and constants of bpf/batches.h.
func parseObject(ringBytes uint32) (*ebpf.CollectionSpec, error) {
	spec, err := ebpf.LoadCollectionSpecFromReader(bytes.NewReader(samplerObject))
	if err != nil {
		return nil, err
	}
	spec.Maps["samples"].MaxEntries = ringBytes
	spec.Maps["batches"].MaxEntries = uint32(ebpf.MustPossibleCPU())
	if runtime.GOARCH == "amd64" {
		if err := spec.Variables["has_ordered_stores"].Set(uint64(1)); err != nil {
			return nil, err
		}
	}
	return spec, nil
}

// loadProgram creates new maps if existingMaps is nil, and otherwise shares those, by name.
func loadProgram(ringBytes uint32, existingMaps map[string]*ebpf.Map) (*program, error) {
	if err := features.HaveProgramHelper(ebpf.SchedCLS, asm.FnKtimeGetTaiNs); err != nil {
		return nil, classifyError("probe bpf_ktime_get_tai_ns", err)
	}
	spec, err := parseObject(ringBytes)
	if err != nil {
		return nil, err
	}
	if errors.Is(features.HaveProgramHelper(ebpf.SchedCLS, asm.FnSkbGetXfrmState), ebpf.ErrNotSupported) {
		replaceWithFailure(spec.Programs["sample_packet"].Instructions, asm.FnSkbGetXfrmState) // The kernel has no IPsec.
	}
	p := new(program)
	if err := spec.LoadAndAssign(&p.kernelObjects, &ebpf.CollectionOptions{MapReplacements: existingMaps}); err != nil {
		return nil, classifyError("load eBPF program", err)
	}
	if p.globalsMapping, err = unix.Mmap(p.Globals.FD(), 0, int(p.Globals.ValueSize()), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED); err != nil {
		p.close()
		return nil, fmt.Errorf("map eBPF settings: %w", err)
	}
	p.settings = (*kernelSettings)(unsafe.Pointer(&p.globalsMapping[spec.Variables["settings"].Offset]))
	p.cpuStates = make([]cpuState, ebpf.MustPossibleCPU())
	if existingMaps != nil {
		return p, nil
	}
	for i := range p.cpuStates {
		_ = binary.Read(rand.Reader, binary.LittleEndian, &p.cpuStates[i].Random) // rand.Reader never fails.
		p.cpuStates[i].CPUIndex = uint32(i)
	}
	if err := p.States.Put(p.stateKey, p.cpuStates); err != nil {
		p.close()
		return nil, fmt.Errorf("seed eBPF program: %w", err)
	}
	return p, nil
}

// replaceWithFailure makes each call of helper return -1.
func replaceWithFailure(instructions asm.Instructions, helper asm.BuiltinFunc) {
	for i, instruction := range instructions {
		if instruction.IsBuiltinCall() && instruction.Constant == int64(helper) {
			instructions[i] = asm.Mov.Imm(asm.R0, -1).WithMetadata(instruction.Metadata)
		}
	}
}

// programCounters are sums over all CPUs since the maps were created.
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

func (p *program) readCounters() (sums programCounters, err error) {
	// Unlike Map.Lookup, this allocates nothing and leaves the runtime's monitor thread asleep.
	// It cannot block, and p is on the heap, where it does not move. See journal/quiet-edge.md.
	attributes := struct {
		descriptor, padding uint32
		key, value          uint64
	}{
		descriptor: uint32(p.States.FD()), key: uint64(uintptr(unsafe.Pointer(&p.stateKey))), value: uint64(uintptr(unsafe.Pointer(&p.cpuStates[0]))),
	}
	if _, _, errno := unix.RawSyscall(unix.SYS_BPF, unix.BPF_MAP_LOOKUP_ELEM, uintptr(unsafe.Pointer(&attributes)), unsafe.Sizeof(attributes)); errno != 0 {
		return sums, fmt.Errorf("read eBPF counters: %w", errno)
	}
	var added volume
	for i := range p.cpuStates {
		state := &p.cpuStates[i]
		added = added.add(volume{int64(state.AddedPackets), int64(state.AddedBytes)})
		sums.Added = addedCounts{sums.Added.TCP + state.Added.TCP, sums.Added.UDP + state.Added.UDP}
		sums.Dropped = sums.Dropped.add(state.Dropped)
		sums.Oversized = sums.Oversized.add(state.Oversized)
		sums.MaxSegmentCount = max(sums.MaxSegmentCount, int64(state.MaxFullCount)+1)
		for index, part := range state.Counters {
			sums.Epochs[index].Packets += part.Packets
			sums.Epochs[index].Bytes += part.Bytes
			sums.Epochs[index].Samples += part.Samples
			sums.Segments = sums.Segments.add(volume{int64(part.Packets), int64(part.Bytes)})
		}
	}
	sums.Buffers = sums.Segments.subtract(added).subtract(sums.Dropped)
	return sums, nil
}

func (p *program) close() error {
	return errors.Join(p.Sampler.Close(), p.States.Close(), p.Batches.Close(), p.Samples.Close(), p.Globals.Close(), unix.Munmap(p.globalsMapping))
}

// readTAIOffset returns CLOCK_TAI minus the wall clock, which is a whole number of seconds.
func readTAIOffset(now func() time.Time) time.Duration {
	for {
		var tai unix.Timespec
		before := now()
		_ = unix.ClockGettime(unix.CLOCK_TAI, &tai) // Every kernel with TCX has this clock.
		if now().Sub(before) < time.Second/4 {
			return time.Duration(tai.Nano() - before.UnixNano()).Round(time.Second)
		}
	}
}

// classifyError wraps ErrPrivilege or ErrKernelFeature where one of them is the cause.
func classifyError(operation string, err error) error {
	_, isFromVerifier := errors.AsType[*ebpf.VerifierError](err)
	switch {
	case isFromVerifier && errors.Is(err, unix.EACCES): // A missing capability gives EPERM.
		return fmt.Errorf("%s: %w: the kernel's verifier refuses the program: %w", operation, ErrKernelFeature, err)
	case errors.Is(err, os.ErrPermission):
		return fmt.Errorf("%s: %w: %w", operation, ErrPrivilege, err)
	case errors.Is(err, ebpf.ErrNotSupported), errors.Is(err, unix.ENOSYS):
		return fmt.Errorf("%s: %w: %w", operation, ErrKernelFeature, err)
	default:
		return fmt.Errorf("%s: %w", operation, err)
	}
}
