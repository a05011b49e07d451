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
	// neededBytes is where the last line ended that the last call of read was asked for, or 0.
	neededBytes int
}

// read replaces the content. With names, it can end after their lines, since each line costs the kernel a query of a driver.
func (f *netDevFile) read(names ...string) (err error) {
	if f.file == nil {
		if f.file, err = os.Open("/proc/self/net/dev"); err != nil {
			return err
		}
		f.descriptor = f.file.Fd()
	}
	for f.content = f.content[:0]; ; {
		f.content = slices.Grow(f.content, os.Getpagesize())
		free := f.content[len(f.content):cap(f.content)]
		if len(f.content) == 0 && len(names) > 0 && f.neededBytes > 0 {
			free = free[:min(f.neededBytes, len(free))]
		}
		size, _, errno := unix.RawSyscall6(unix.SYS_PREAD64, f.descriptor, uintptr(unsafe.Pointer(&free[0])), uintptr(len(free)), uintptr(len(f.content)), 0, 0)
		if errno != 0 {
			return os.NewSyscallError("read /proc/self/net/dev", errno)
		}
		if size == 0 {
			return nil
		}
		f.content = f.content[:len(f.content)+int(size)]
		if f.neededBytes = f.findLinesEnd(names); f.neededBytes > 0 {
			return nil
		}
	}
}

// findLinesEnd returns the end of the last of the lines of names, or 0 unless the content has them all.
func (f *netDevFile) findLinesEnd(names []string) (end int) {
	foundCount := 0
	for line := range bytes.Lines(f.content) {
		end += len(line)
		label, _, _ := bytes.Cut(line, []byte(":"))
		if line[len(line)-1] == '\n' && slices.Contains(names, string(bytes.TrimSpace(label))) {
			if foundCount++; foundCount == len(names) {
				return end
			}
		}
	}
	return 0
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
