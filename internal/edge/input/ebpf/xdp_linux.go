package ebpf

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/cilium/ebpf"
	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
	"golang.org/x/time/rate"

	"github.com/rivermark/sketchmon/internal/traffic"
)

// dropMapName guards against a wrong Config.XDPDropMap. In any other program array, count_drop would drop good packets.
const dropMapName = "sketchmon_drops"

// maxReplacedMapCount limits the descriptors and the kernel memory that dropMap.replaced holds.
const maxReplacedMapCount = 256

// dropMap is the operator's program array, whose key is an interface index. Their XDP program
// tail-calls an entry instead of returning XDP_DROP. See journal/xdp-drops.md.
type dropMap struct {
	// entries is the last map that was pinned and in use, or nil. The descriptor keeps the kernel from emptying it.
	entries   *ebpf.Map
	entriesID ebpf.MapID
	// replaced holds the earlier such maps, the oldest first. Some interface's program may still use
	// one, and only CAP_SYS_ADMIN could tell which.
	replaced []*ebpf.Map
	// pinnedID is entriesID at the last success of pinDropMaps, or nil.
	pinnedID *ebpf.MapID
	// lastError stays in effect for maxReattachDelay after openedAt, because each attempt can load programs.
	lastError error
	openedAt  time.Time
	warning   rate.Sometimes
	// absenceWarning runs once, because the operator may load their program much later.
	absenceWarning sync.Once
}

// dropEntries describes the entries of one attachment in a dropMap.
type dropEntries struct {
	Indexes   []uint32
	ProgramID ebpf.ProgramID
	// VerifiedAt is the last time at which they were in effect, or the interface had no XDP program.
	VerifiedAt time.Time
}

func (c *Capture) hasDropMapPath() bool {
	return c.config.XDPDropMap != "" && c.direction == traffic.Ingress
}

// checkDropMap keeps each attachment's program in the map, and marks the epochs in which drops may have passed it by.
func (c *Capture) checkDropMap() error {
	if !c.hasDropMapPath() {
		return nil
	}
	d, now := &c.dropMap, c.now()
	if d.lastError == nil || now.Sub(d.openedAt).Abs() >= maxReattachDelay {
		d.lastError = d.open(c.config.XDPDropMap)
		if d.lastError == nil && (d.pinnedID == nil || *d.pinnedID != d.entriesID) {
			d.lastError = c.pinDropMaps()
		}
		d.openedAt = now
	}
	for _, a := range c.attachments {
		if !slices.Equal(a.DropEntries.Indexes, a.xdpIndexes) && len(a.DropEntries.Indexes) > 0 {
			a.DropEntries.VerifiedAt = time.Time{} // A bond's members are read only at boundaries.
		}
		wasInEffect := d.lastError == nil && d.countsDrops(a)
		if d.lastError == nil && d.entries != nil && (!wasInEffect || !a.hasOwnDropProgram) {
			d.lastError = d.installProgram(a)
		}
		if !wasInEffect {
			c.markMissing(a.DropEntries.VerifiedAt, traffic.ReasonDeadInput)
		}
		a.program.settings.MaxPacketBytes = uint64(a.device.maxPacketBytes)
		a.DropEntries.VerifiedAt = now
	}
	if d.lastError != nil {
		return fmt.Errorf("xdp_drop_map %s: %w", c.config.XDPDropMap, d.lastError)
	}
	if d.entries == nil {
		d.absenceWarning.Do(func() {
			c.logger.Warn("XDP's drops are not counted until a program uses a map that is pinned at xdp_drop_map", "path", c.config.XDPDropMap)
		})
	}
	return nil
}

// open leaves d.entries unchanged if nothing is pinned at path, or if no program uses that map yet.
func (d *dropMap) open(path string) error {
	pinned, err := ebpf.LoadPinnedMap(path, nil)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		// The kernel also reports EACCES for a directory, or a file on another file system.
		return fmt.Errorf("%w; expected a map on a BPF file system that this user can reach, read and write", err)
	}
	defer func() { pinned.Close() }()
	info, err := pinned.Info()
	if err != nil {
		return err
	}
	if info.Type != ebpf.ProgramArray || info.Name != dropMapName {
		return fmt.Errorf("the map is the %v %q, expected the %v %q", info.Type, info.Name, ebpf.ProgramArray, dropMapName)
	}
	// The first program in or with a map fixes the attributes of all others. If that were count_drop, the
	// kernel could refuse the operator's.
	description, err := os.ReadFile(fmt.Sprint("/proc/self/fdinfo/", pinned.FD()))
	if bytes.Contains(description, []byte("owner_prog_type:")) {
		if id, _ := info.ID(); d.entries == nil || id != d.entriesID {
			d.selectMap(pinned, id)
			pinned = nil
		}
	}
	return err
}

// selectMap takes ownership of a map, and makes it d.entries.
func (d *dropMap) selectMap(selected *ebpf.Map, selectedID ebpf.MapID) {
	d.replaced = slices.DeleteFunc(d.listMaps(), func(held *ebpf.Map) bool {
		if readMapID(held) != selectedID {
			return false
		}
		held.Close()
		return true
	})
	if d.entries, d.entriesID = selected, selectedID; len(d.replaced) > maxReplacedMapCount {
		d.replaced[0].Close()
		d.replaced = d.replaced[1:]
	}
}

// readMapID returns 0 if the kernel does not answer.
func readMapID(m *ebpf.Map) (id ebpf.MapID) {
	if info, err := m.Info(); err == nil {
		id, _ = info.ID() // Every kernel with TCX reports it.
	}
	return id
}

// listMaps returns every map that d holds, the oldest first.
func (d *dropMap) listMaps() []*ebpf.Map {
	if d.entries == nil {
		return d.replaced
	}
	return append(slices.Clip(d.replaced), d.entries)
}

func (d *dropMap) close() (err error) {
	for _, held := range d.listMaps() {
		err = errors.Join(err, held.Close())
	}
	return err
}

// countsDrops reports whether the map holds the attachment's program or, without a map, whether XDP cannot drop its packets.
func (d *dropMap) countsDrops(a *attachment) bool {
	if d.entries == nil {
		return !slices.ContainsFunc(a.xdpIndexes, mayRunXDP)
	}
	return slices.Equal(a.DropEntries.Indexes, a.xdpIndexes) &&
		!slices.ContainsFunc(a.xdpIndexes, func(index uint32) bool { return d.readEntry(index) != a.DropEntries.ProgramID })
}

// mayRunXDP queries the device, because the kernel does not announce every change of its XDP program.
func mayRunXDP(interfaceIndex uint32) bool {
	device, err := netlink.LinkByIndex(int(interfaceIndex))
	return err != nil || device.Attrs().Xdp != nil && device.Attrs().Xdp.Attached
}

// readEntry returns 0 for an empty entry.
func (d *dropMap) readEntry(index uint32) (id ebpf.ProgramID) {
	_ = d.entries.Lookup(index, &id) // Every error leaves the entry unusable.
	return id
}

// installProgram replaces the entries of a.xdpIndexes, each atomically, and removes the attachment's other ones.
func (d *dropMap) installProgram(a *attachment) error {
	programID, err := insertProgram(d.entries, a)
	if err != nil {
		return err
	}
	if !slices.Equal(a.DropEntries.Indexes, a.xdpIndexes) || a.migration != nil {
		for _, replaced := range d.replaced {
			_, _ = insertProgram(replaced, a) // The operator may have replaced this map because it is unusable.
		}
	}
	err = d.removeProgram(a)
	a.DropEntries.ProgramID = programID
	a.DropEntries.Indexes = a.xdpIndexes
	a.hasOwnDropProgram = true
	a.logger.Info("counting the packets that the XDP program drops")
	return err
}

// insertProgram puts a new count_drop at a.xdpIndexes.
func insertProgram(entries *ebpf.Map, a *attachment) (ebpf.ProgramID, error) {
	if index := slices.Max(a.xdpIndexes); index >= entries.MaxEntries() {
		return 0, fmt.Errorf("max_entries is %d, expected more than the interface index %d of %q", entries.MaxEntries(), index, a.name)
	}
	counter, err := insertCompatibleProgram(entries, a.program, a.xdpIndexes[0])
	if err != nil {
		return 0, err
	}
	defer counter.Close()
	info, err := counter.Info()
	if err != nil {
		return 0, err
	}
	for _, index := range a.xdpIndexes[1:] {
		err = errors.Join(err, entries.Put(index, counter))
	}
	programID, _ := info.ID() // Every kernel with TCX reports it.
	return programID, err
}

// insertCompatibleProgram tries each combination of the attributes that must equal those of
// the operator's program, because reading them requires CAP_SYS_ADMIN.
func insertCompatibleProgram(entries *ebpf.Map, p *program, index uint32) (counter *ebpf.Program, err error) {
	for _, attachType := range []ebpf.AttachType{ebpf.AttachXDP, ebpf.AttachNone} {
		for _, flags := range []uint32{0, unix.BPF_F_XDP_HAS_FRAGS} {
			if counter, err = p.loadDropCounter(attachType, flags); err != nil {
				return nil, err
			}
			if err = entries.Put(index, counter); err == nil {
				return counter, nil
			}
			counter.Close()
		}
	}
	return nil, fmt.Errorf("the map accepts no XDP program for an interface: %w", err)
}

// removeProgram deletes the entries that still hold a.DropEntries.ProgramID.
func (d *dropMap) removeProgram(a *attachment) (err error) {
	for _, index := range a.DropEntries.Indexes {
		if d.entries != nil && d.readEntry(index) == a.DropEntries.ProgramID {
			err = errors.Join(err, d.entries.Delete(index))
		}
	}
	return err
}

// loadDropCounter loads count_drop of bpf/xdp.h on the maps of p.
func (p *program) loadDropCounter(attachType ebpf.AttachType, flags uint32) (*ebpf.Program, error) {
	spec, err := parseObject(p.Samples.MaxEntries())
	if err != nil {
		return nil, err
	}
	spec.Programs["count_drop"].AttachType, spec.Programs["count_drop"].Flags = attachType, flags
	var loaded struct {
		Counter *ebpf.Program `ebpf:"count_drop"`
	}
	if err := spec.LoadAndAssign(&loaded, &ebpf.CollectionOptions{MapReplacements: p.listMaps()}); err != nil {
		return nil, classifyError("load XDP program", err)
	}
	return loaded.Counter, nil
}

// listXDPIndexes returns the interface and, for a bond, its members, whose drivers run the bond's XDP program.
func (t *topology) listXDPIndexes(interfaceIndex int) []uint32 {
	indexes := []uint32{uint32(interfaceIndex)}
	if bond := t.links[interfaceIndex]; bond != nil && bond.Type() == "bond" {
		for _, member := range slices.Sorted(slices.Values(t.lowerIndexes[interfaceIndex])) {
			indexes = append(indexes, uint32(member))
		}
	}
	return indexes
}
