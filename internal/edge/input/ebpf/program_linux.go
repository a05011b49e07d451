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
)

func computeEpochIndex(epoch traffic.Epoch) uint64 { return uint64(epoch) % openEpochCount }

// kernelObjects are the sampler and its maps.
type kernelObjects struct {
	Sampler *ebpf.Program `ebpf:"sample_packet"`
	States  *ebpf.Map     `ebpf:".data.states"`
	Samples *ebpf.Map     `ebpf:"samples"`
	Globals *ebpf.Map     `ebpf:".bss"`
}

// program is the loaded sampler.
type program struct {
	kernelObjects
	// globalsMapping is the memory of Globals, which the kernel shares. settings points into it.
	globalsMapping []byte
	settings       *kernelSettings
	// statesMapping is the memory of States. cpuStates has its element of each possible CPU.
	statesMapping []byte
	cpuStates     []cpuState
}

// listMaps returns the maps of bpf/sampler.c, which hold all of its state, by name.
func (o *kernelObjects) listMaps() map[string]*ebpf.Map {
	return map[string]*ebpf.Map{statesMapName: o.States, "samples": o.Samples, ".bss": o.Globals}
}

// parseObject also sets the sizes and constants of bpf/state.h and bpf/batches.h.
func parseObject(ringBytes uint32) (*ebpf.CollectionSpec, error) {
	spec, err := ebpf.LoadCollectionSpecFromReader(bytes.NewReader(samplerObject))
	if err != nil {
		return nil, err
	}
	spec.Maps["samples"].MaxEntries = ringBytes
	resizeStates(spec, ebpf.MustPossibleCPU())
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
	if p.globalsMapping, err = mapValues(p.Globals); err == nil {
		p.statesMapping, err = mapValues(p.States)
	}
	if err != nil {
		p.close()
		return nil, err
	}
	p.settings = (*kernelSettings)(unsafe.Pointer(&p.globalsMapping[spec.Variables["settings"].Offset]))
	p.cpuStates = unsafe.Slice((*cpuState)(unsafe.Pointer(&p.statesMapping[0])), ebpf.MustPossibleCPU())
	if existingMaps != nil {
		return p, nil
	}
	for i := range p.cpuStates {
		_ = binary.Read(rand.Reader, binary.LittleEndian, &p.cpuStates[i].Random) // rand.Reader never fails.
		p.cpuStates[i].CPUIndex = uint64(i)
	}
	return p, nil
}

// mapValues maps all values of an array. The caller unmaps the result.
func mapValues(array *ebpf.Map) ([]byte, error) {
	mapping, err := unix.Mmap(array.FD(), 0, int(array.MaxEntries()*array.ValueSize()), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, fmt.Errorf("map eBPF array %v: %w", array, err)
	}
	return mapping, nil
}

// replaceWithFailure makes each call of helper return -1.
func replaceWithFailure(instructions asm.Instructions, helper asm.BuiltinFunc) {
	for i, instruction := range instructions {
		if instruction.IsBuiltinCall() && instruction.Constant == int64(helper) {
			instructions[i] = asm.Mov.Imm(asm.R0, -1).WithMetadata(instruction.Metadata)
		}
	}
}

func (p *program) close() error {
	return errors.Join(p.Sampler.Close(), p.States.Close(), p.Samples.Close(), p.Globals.Close(), unix.Munmap(p.globalsMapping), unix.Munmap(p.statesMapping))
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
