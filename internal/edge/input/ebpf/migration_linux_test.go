package ebpf

import (
	"bytes"
	"encoding/binary"
	"encoding/gob"
	"os"
	"strings"
	"testing"
	"unsafe"

	"github.com/cilium/ebpf"

	"github.com/rivermark/sketchmon/internal/edge/input/inputtest"
	"github.com/rivermark/sketchmon/internal/testkit"
)

// attachReleasedProgram replaces the fixture's program with that of 94e35a2e, on maps of its own with the same settings.
func (f *fixture) attachReleasedProgram(t *testing.T) *ebpf.Collection {
	t.Helper()
	spec, err := ebpf.LoadCollectionSpec("testdata/94e35a2e-sampler.o")
	testkit.RequireNoError(t, err)
	cpuCount := ebpf.MustPossibleCPU()
	spec.Maps["samples"].MaxEntries, spec.Maps["batches"].MaxEntries = minRingBytes, uint32(cpuCount)
	released, err := ebpf.NewCollection(spec)
	testkit.RequireNoError(t, err)
	t.Cleanup(released.Close)
	const stateIndexOffset, batchIndexOffset = 276, 48
	states := make([][464]byte, cpuCount)
	for cpu := range uint32(cpuCount) {
		binary.NativeEndian.PutUint32(states[cpu][stateIndexOffset:], cpu)
		batch := make([]byte, released.Maps["batches"].ValueSize())
		binary.NativeEndian.PutUint32(batch[batchIndexOffset:], cpu)
		testkit.RequireNoError(t, released.Maps["batches"].Put(cpu, batch))
	}
	testkit.RequireNoError(t, released.Maps["states"].Put(uint32(0), states))
	settings := make([]byte, released.Maps[".bss"].ValueSize())
	copy(settings, f.program.globalsMapping)
	testkit.RequireNoError(t, released.Maps[".bss"].Put(uint32(0), settings))
	testkit.RequireNoError(t, f.link.Update(released.Programs["sample_packet"]))
	return released
}

// replaceHandover makes the pins of a stopped fixture those that 94e35a2e leaves.
func (f *fixture) replaceHandover(t *testing.T, released *ebpf.Collection) {
	t.Helper()
	var err error
	f.pins, err = openPinDirectory(f.config.PinDirectory)
	testkit.RequireNoError(t, err)
	defer f.pins.close()
	encoded, err := f.pins.loadBytes(f.buildStateName())
	testkit.RequireNoError(t, err)
	state, err := f.decodeHandover(encoded)
	testkit.RequireNoError(t, err)
	testkit.RequireNoError(t, os.Remove(f.pins.buildPath(f.buildStateName())))
	for name := range new(kernelObjects).listMaps() {
		testkit.RequireNoError(t, os.Remove(f.buildPinPath(0, name)))
	}
	for _, name := range releasedMapNames {
		testkit.RequireNoError(t, released.Maps[name].Pin(f.buildPinPath(0, name)))
	}
	format, err := os.ReadFile("testdata/94e35a2e-format.txt")
	testkit.RequireNoError(t, err)
	var replacement bytes.Buffer
	encoder := gob.NewEncoder(&replacement)
	testkit.RequireNoError(t, encoder.Encode(string(format)))
	testkit.RequireNoError(t, encoder.Encode(state))
	testkit.RequireNoError(t, f.pins.storeBytes(f.buildStateName(), replacement.Bytes()))
}

// 100 samples fill three batches, so the old ring and an old batch both have some.
func TestUpgradeFromLastReleaseLosesNoPacket(t *testing.T) {
	f := newFixture(t, Config{Interface: receiverName, PinDirectory: inputtest.MountBPFFileSystem(t)})
	f.Schedule(inputtest.NewSettings(testEpoch, 1))
	f.setClock(testEpoch.Start())
	released := f.attachReleasedProgram(t)
	sendPlainFrames(t, senderName, 100)()
	f.stop(t, "")
	f.replaceHandover(t, released)
	for range 2 {
		if !f.restart(t) {
			t.Fatal("the epoch was not resumed")
		}
		sendPlainFrames(t, senderName, 3)()
		f.stop(t, "")
	}
	f.restart(t)
	f.setClock(testEpoch.End())
	assertExact(t, f.Collect(testEpoch), portCounts{53: {Packets: 106, Bytes: 10_600}})
}

// startMigration copies the settings byte by byte, and indexes the old batches by the size of a kernelBatch.
func TestMigratedMapsHaveLayoutOfLastRelease(t *testing.T) {
	released, err := os.ReadFile("testdata/94e35a2e-format.txt")
	testkit.RequireNoError(t, err)
	_, expected, _ := strings.Cut(string(released), " TAIOffset ")
	if _, actual, _ := strings.Cut(describeFormat(), " TAIOffset "); actual != expected || expected == "" {
		t.Errorf("kernelSettings has the format %q, expected %q; convert the settings in startMigration", actual, expected)
	}
	spec, err := ebpf.LoadCollectionSpec("testdata/94e35a2e-sampler.o")
	testkit.RequireNoError(t, err)
	actualSizes := [...]uint32{uint32(unsafe.Sizeof(kernelSettings{})), uint32(unsafe.Sizeof(kernelBatch{})), uint32(unsafe.Sizeof(releasedState{}))}
	if expected := [...]uint32{spec.Variables["settings"].Size(), spec.Maps["batches"].ValueSize, spec.Maps["states"].ValueSize}; actualSizes != expected {
		t.Errorf("the settings, a batch and a state have %v bytes, expected %v", actualSizes, expected)
	}
}
