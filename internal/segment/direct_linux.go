package segment

import (
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// bypassPageCache makes the writes of file direct. Most of a segment is never read, and
// filling the page cache takes three times the CPU of the write. See journal/segments.md.
func bypassPageCache(file vfs.File) {
	if file.Fd() != vfs.InvalidFd {
		_, _ = unix.FcntlInt(file.Fd(), unix.F_SETFL, unix.O_DIRECT) // A file system that refuses takes the same writes through its cache.
	}
}
