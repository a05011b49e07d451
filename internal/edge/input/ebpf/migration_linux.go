package ebpf

import (
	"errors"
	"fmt"
	"unsafe"

	"github.com/cilium/ebpf"
	"golang.org/x/sys/unix"
)

// This file continues a handover of release 94e35a2e, whose maps have another layout. The new program gets new
// maps with that release's settings, and the process adds the final counters and samples of the old maps.

// releasedFormatDigest is the SHA-256 of describeFormat in that release. The zero value is right for each field that its handover lacks.
const releasedFormatDigest = "7ab244d9e08b005b533644611d2532966680ff92e3b9efb34221d834687c8e58"

var releasedMapNames = []string{"states", "batches", "samples", ".bss"}

// releasedState is the value of its per-CPU map "states".
type releasedState struct {
	_                        [4]uint64
	Counters                 [openEpochCount + 1]counters
	Added                    addedCounts
	Dropped, Oversized       volume
	_                        [3]uint64
	AddedPackets, AddedBytes uint64
	MaxFullCount             uint64
	_                        [27]uint64
}

// migration holds the old maps of one attachment until their samples are recorded.
type migration struct {
	states *ebpf.Map
	// batchMapping is the memory of the map "batches", whose values are a kernelBatch.
	batchMapping []byte
	reader       *sampleReader
}

// startMigration copies the settings of releasedMaps to a.program, which must not be attached yet.
func (a *attachment) startMigration(releasedMaps map[string]*ebpf.Map) (err error) {
	settings, err := releasedMaps[".bss"].LookupBytes(uint32(0))
	if err != nil {
		return fmt.Errorf("read the previous program's settings: %w", err)
	}
	copy(a.program.globalsMapping, settings)
	m := new(migration)
	a.migration = m
	if m.states, err = releasedMaps["states"].Clone(); err != nil {
		return err
	}
	if m.batchMapping, err = mapValues(releasedMaps["batches"]); err != nil {
		return err
	}
	var batches []*kernelBatch
	for offset := 0; offset < len(m.batchMapping); offset += int(unsafe.Sizeof(kernelBatch{})) {
		batches = append(batches, (*kernelBatch)(unsafe.Pointer(&m.batchMapping[offset])))
	}
	m.reader, err = newSampleReader(releasedMaps["samples"], batches)
	return err
}

// migrateCounters sets MigratedCounters. Every old program, also one for XDP's drops, must have been replaced.
func (c *Capture) migrateCounters() error {
	for _, a := range c.attachments {
		if a.migration == nil {
			continue
		}
		c.sleep(queueDelay) // A CPU may still be in an old program.
		states := make([]releasedState, ebpf.MustPossibleCPU())
		if err := a.migration.states.Lookup(uint32(0), states); err != nil {
			return fmt.Errorf("read the previous program's counters: %w", err)
		}
		for _, s := range states {
			a.MigratedCounters.addTotals(&cpuTotals{
				Counters: s.Counters, Dropped: s.Dropped, Oversized: s.Oversized, Added: s.Added,
				AddedPackets: s.AddedPackets, AddedBytes: s.AddedBytes, MaxFullCount: s.MaxFullCount,
			})
		}
	}
	return nil
}

// finishMigration records the old maps' samples, once the meter has their epochs.
func (a *attachment) finishMigration() {
	if a.migration != nil {
		a.consumer.drainReader(a.migration.reader)
		_ = a.closeMigration() // The maps have no further use.
	}
}

func (a *attachment) closeMigration() (err error) {
	m := a.migration
	if a.migration = nil; m == nil {
		return nil
	}
	if m.reader != nil {
		err = m.reader.close()
	}
	return errors.Join(err, m.states.Close(), unix.Munmap(m.batchMapping))
}
