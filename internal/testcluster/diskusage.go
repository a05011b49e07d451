package testcluster

import (
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// SetFreeSpace sets what the node's file system reports. No write fails for it.
func (n *Node) SetFreeSpace(freeBytes, totalBytes uint64) {
	n.diskUsage.Store(&vfs.DiskUsage{AvailBytes: freeBytes, TotalBytes: totalBytes, UsedBytes: totalBytes - freeBytes})
}

// sizedFS reports usage, unless that is nil.
type sizedFS struct {
	vfs.FS
	usage *atomic.Pointer[vfs.DiskUsage]
}

func (f sizedFS) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	if usage := f.usage.Load(); usage != nil {
		return *usage, nil
	}
	return f.FS.GetDiskUsage(path)
}
