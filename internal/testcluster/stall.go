package testcluster

import (
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// StallSyncs makes each sync of the node's log wait until duration from now.
func (n *Node) StallSyncs(duration time.Duration) {
	n.syncResumeTime.Store(time.Now().Add(duration).UnixNano())
}

// stallingFS delays the SyncData of the files that it writes until resumeTime. Pebble's errorfs does not intercept that call.
type stallingFS struct {
	vfs.FS
	resumeTime *atomic.Int64
	limit      *syncLimit
}

type stallingFile struct {
	vfs.File
	resumeTime *atomic.Int64
	limit      *syncLimit
}

func (f stallingFS) wrapFile(file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return stallingFile{file, f.resumeTime, f.limit}, nil
}

func (f stallingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return f.wrapFile(f.FS.Create(name, category))
}

func (f stallingFS) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return f.wrapFile(f.FS.ReuseForWrite(oldName, newName, category))
}

func (f stallingFile) SyncData() error {
	time.Sleep(time.Until(time.Unix(0, f.resumeTime.Load())))
	f.limit.admitSync()
	return f.File.SyncData()
}
