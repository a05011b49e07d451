package ebpf

import (
	"bytes"
	"os"
	"slices"
	"strconv"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/rivermark/sketchmon/internal/traffic"
)

// netDevFile reads /proc/net/dev, which unlike rtnetlink never waits for another process that is
// configuring a device. It stays open, and is read by raw system calls, which leave the
// runtime's monitor thread asleep. See journal/quiet-edge.md. The zero value is ready for use.
type netDevFile struct {
	file *os.File
	// descriptor is that of file. Each call of File.Fd makes a system call that is not raw.
	descriptor uintptr
	content    []byte
}

// read replaces the content.
func (f *netDevFile) read() (err error) {
	if f.file == nil {
		if f.file, err = os.Open("/proc/self/net/dev"); err != nil {
			return err
		}
		f.descriptor = f.file.Fd()
	}
	for f.content = f.content[:0]; ; {
		f.content = slices.Grow(f.content, os.Getpagesize())
		free := f.content[len(f.content):cap(f.content)]
		size, _, errno := unix.RawSyscall6(unix.SYS_PREAD64, f.descriptor, uintptr(unsafe.Pointer(&free[0])), uintptr(len(free)), uintptr(len(f.content)), 0, 0)
		if errno != 0 {
			return os.NewSyscallError("read /proc/self/net/dev", errno)
		}
		if size == 0 {
			return nil
		}
		f.content = f.content[:len(f.content)+int(size)]
	}
}

func (f *netDevFile) findCounters(name string, direction traffic.Direction) (counters volume, isListed bool) {
	// A line is the name, a colon, and these columns for each direction. Bytes and packets come first.
	const columnCount = 8
	for line := range bytes.Lines(f.content) {
		label, numbers, _ := bytes.Cut(line, []byte(":"))
		if string(bytes.TrimSpace(label)) != name {
			continue
		}
		if columns := bytes.Fields(numbers); len(columns) == traffic.DirectionCount*columnCount {
			columns = columns[int(direction)*columnCount:]
			// The kernel writes decimal numbers.
			byteCount, _ := strconv.ParseUint(string(columns[0]), 10, 64)
			packetCount, _ := strconv.ParseUint(string(columns[1]), 10, 64)
			return volume{int64(packetCount), int64(byteCount)}, true
		}
	}
	return volume{}, false
}

func (f *netDevFile) close() error {
	if f.file == nil {
		return nil
	}
	return f.file.Close()
}
