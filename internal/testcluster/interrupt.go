package testcluster

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// syncLimit calls interrupt before each sync of any log beyond remainingCount. It never blocks a sync for
// a virtual time, since Pebble may hold a mutex, and a goroutine that waits for one stops that time.
type syncLimit struct {
	remainingCount atomic.Int64
	interrupt      atomic.Pointer[func()]
}

func (l *syncLimit) admitSync() {
	if interrupt := l.interrupt.Load(); interrupt != nil && l.remainingCount.Add(-1) < 0 {
		(*interrupt)()
	}
}

// InterruptAfterSyncs runs command, and cuts the power of every coordinator at once: when command returns, or when their logs have
// made syncCount syncs and begin another. It returns the error of command, which must not start or stop a coordinator.
func (c *Cluster) InterruptAfterSyncs(syncCount int, command func() error) (isInterrupted bool, err error) {
	nodes := slices.DeleteFunc(c.ListNodes(), func(n *Node) bool { return !n.IsRunning() })
	var endpoints []string
	for _, n := range nodes {
		endpoints = append(endpoints, n.endpoint, n.Config.Peer.Address(), n.Config.Ingest.Address(), n.Config.API.Address())
	}
	crashed, reached, done := make([]*vfs.MemFS, len(nodes)), make(chan struct{}), make(chan struct{})
	// No reply leaves a coordinator after its disk has been cloned.
	cutPower := sync.OnceFunc(func() {
		c.network.setIsolated(endpoints...)
		for index, n := range nodes {
			crashed[index] = n.fileSystem.CrashClone(vfs.CrashCloneCfg{})
		}
		close(reached)
	})
	c.syncLimit.remainingCount.Store(int64(syncCount))
	c.syncLimit.interrupt.Store(&cutPower)
	go func() {
		defer close(done)
		err = command()
	}()
	select {
	case <-reached:
		isInterrupted = true
	case <-done:
	}
	c.syncLimit.interrupt.Store(nil)
	cutPower()
	for index, n := range nodes {
		n.Stop()
		n.fileSystem = crashed[index]
	}
	c.network.setIsolated()
	<-done
	return isInterrupted, err
}
