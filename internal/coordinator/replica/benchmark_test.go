package replica

import (
	"context"
	"encoding/binary"
	"errors"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"

	"github.com/rivermark/sketchmon/internal/segment"
	"github.com/rivermark/sketchmon/internal/setup/pki"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/proto/replicapb"
)

// An epoch's burst is burstCommands commands of commandBytes.
const (
	commandBytes  = 1 << 20
	burstCommands = 25
)

// benchmarkCluster has three members in one process, with mutual TLS and real disks.
type benchmarkCluster struct {
	*testCluster
	command      []byte
	writtenBytes atomic.Int64
	// isolated is the member whose traffic is discarded, in both directions.
	isolated atomic.Pointer[testMember]
}

type countingFS struct {
	vfs.FS
	count *atomic.Int64
}

type countingFile struct {
	vfs.File
	count *atomic.Int64
}

func (f countingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := f.FS.Create(name, category)
	return countingFile{file, f.count}, err
}

func (f countingFS) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := f.FS.ReuseForWrite(oldName, newName, category)
	return countingFile{file, f.count}, err
}

func (f countingFile) Write(data []byte) (int, error) {
	f.count.Add(int64(len(data)))
	return f.File.Write(data)
}

// lossyConn discards what is written while isCut returns true.
type lossyConn struct {
	net.Conn
	isCut func() bool
}

func (c lossyConn) Write(data []byte) (int, error) {
	if c.isCut() {
		return len(data), nil
	}
	return c.Conn.Write(data)
}

func startBenchmarkCluster(b *testing.B) *benchmarkCluster {
	c := &benchmarkCluster{testCluster: newCluster(b, 3, defaultLimits), command: newCommand(commandBytes)}
	authority, err := pki.NewAuthority()
	testkit.RequireNoError(b, err)
	identity, err := pki.IssueCoordinator(authority, "member", "127.0.0.1")
	testkit.RequireNoError(b, err)
	peerTLS, err := pki.NewPeerConfig(authority.Certificate, identity)
	testkit.RequireNoError(b, err)
	c.serverOptions = []grpc.ServerOption{grpc.Creds(credentials.NewTLS(peerTLS))}
	for _, m := range c.members {
		m.fs = countingFS{vfs.Default, &c.writtenBytes}
		m.config.Logger = nil
		m.config.DialOptions = []grpc.DialOption{
			grpc.WithTransportCredentials(credentials.NewTLS(peerTLS)),
			grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
				connection, err := (&net.Dialer{}).DialContext(ctx, "tcp", address)
				return lossyConn{connection, func() bool {
					isolated := c.isolated.Load()
					return isolated == m || isolated != nil && isolated.config.Self.Address == address
				}}, err
			}),
		}
	}
	c.start(c.members...)
	c.waitForVoters(c.members...)
	return c
}

// proposeMany fails the benchmark on any error, and so on any election.
func (c *benchmarkCluster) proposeMany(leader *testMember, commandCount int) {
	var group errgroup.Group
	group.SetLimit(burstCommands)
	for range commandCount {
		group.Go(func() error { _, err := leader.node.Propose(context.Background(), c.command); return err })
	}
	testkit.RequireNoError(c.t, group.Wait())
}

func reportPercentiles(b *testing.B, durations []time.Duration) {
	slices.Sort(durations)
	b.ReportMetric(0, "ns/op")
	for name, index := range map[string]int{"p50-ms": len(durations) / 2, "p90-ms": len(durations) * 9 / 10, "max-ms": len(durations) - 1} {
		b.ReportMetric(durations[index].Seconds()*1000, name)
	}
}

// BenchmarkBurst alternates a replicated burst with its roofline: three concurrent
// writes and syncs of the same bytes.
func BenchmarkBurst(b *testing.B) {
	c := startBenchmarkCluster(b)
	leader, _ := c.waitForLeader()
	var durations, rawDurations []time.Duration
	var cpuTime time.Duration
	rawDirectory := b.TempDir()
	for b.Loop() {
		start := time.Now()
		startCPU := readCPUTime()
		c.proposeMany(leader, burstCommands)
		durations = append(durations, time.Since(start))
		time.Sleep(300 * time.Millisecond)
		cpuTime += readCPUTime() - startCPU

		start = time.Now()
		var group errgroup.Group
		for _, m := range c.members {
			group.Go(func() error {
				file, err := os.Create(filepath.Join(rawDirectory, m.config.Self.Name))
				for i := 0; i < burstCommands && err == nil; i++ {
					_, err = file.Write(c.command)
				}
				return errors.Join(err, file.Sync(), file.Close())
			})
		}
		testkit.RequireNoError(b, group.Wait())
		rawDurations = append(rawDurations, time.Since(start))
	}
	reportPercentiles(b, durations)
	slices.Sort(rawDurations)
	b.ReportMetric(rawDurations[b.N/2].Seconds()*1000, "raw-p50-ms")
	b.ReportMetric(cpuTime.Seconds()*1000/float64(3*b.N), "cpu-ms/member")
	b.ReportMetric(float64(c.writtenBytes.Load())/float64(3*b.N*burstCommands*commandBytes), "write-amplification")
}

// BenchmarkIdle measures a group that has no command and no read, in steps of a second.
func BenchmarkIdle(b *testing.B) {
	startBenchmarkCluster(b)
	time.Sleep(2 * time.Second)
	startCPU := readCPUTime()
	for b.Loop() {
		time.Sleep(time.Second)
	}
	b.ReportMetric((readCPUTime()-startCPU).Seconds()*1000*10/float64(3*b.N), "cpu-ms/member/epoch")
}

const backfillCommands = 1500

func BenchmarkBackfill(b *testing.B) {
	c := startBenchmarkCluster(b)
	leader, _ := c.waitForLeader()
	b.SetBytes(backfillCommands * commandBytes)
	for b.Loop() {
		c.proposeMany(leader, backfillCommands)
	}
	b.ReportMetric(float64(c.writtenBytes.Load())/float64(3*b.N*backfillCommands*commandBytes), "write-amplification")
}

// BenchmarkReplacement runs from the start of an empty member to its promotion.
func BenchmarkReplacement(b *testing.B) {
	c := startBenchmarkCluster(b)
	leader, followers := c.waitForLeader()
	c.proposeMany(leader, backfillCommands)
	b.SetBytes(backfillCommands * commandBytes)
	for b.Loop() {
		b.StopTimer()
		c.kill(followers[0])
		c.erase(followers[0])
		time.Sleep(activeTicks * tickInterval)
		b.StartTimer()
		c.start(followers[0])
		c.waitForVoters(followers[0])
	}
}

// BenchmarkFailover runs from a fault of the leader to the next acknowledgement.
func BenchmarkFailover(b *testing.B) {
	for _, fault := range []string{"shutdown", "kill", "partition"} {
		b.Run(fault, func(b *testing.B) {
			var durations []time.Duration
			for b.Loop() {
				c := startBenchmarkCluster(b)
				leader, followers := c.waitForLeader()
				time.Sleep(2 * idleHeartbeatTicks * tickInterval)
				start := time.Now()
				switch fault {
				case "shutdown":
					leader.cancel()
				case "kill":
					leader.node.stop(errKilled)
				case "partition":
					c.isolated.Store(leader)
				}
				waitUntil(b, "a follower leads and acknowledges", func() bool {
					return slices.ContainsFunc(followers, func(m *testMember) bool {
						leadership, _ := m.node.Leadership()
						return leadership.IsLeader && c.tryPropose(b.Context(), m.node, 100) == nil
					})
				})
				durations = append(durations, time.Since(start))
				leader.cancel()
				_ = c.awaitExit(leader)
				c.kill(followers...)
			}
			reportPercentiles(b, durations)
		})
	}
}

// BenchmarkReadBarrier has 200 clients on a follower, while a burst arrives each second.
func BenchmarkReadBarrier(b *testing.B) {
	c := startBenchmarkCluster(b)
	leader, followers := c.waitForLeader()
	var mutex sync.Mutex
	var durations []time.Duration
	for b.Loop() {
		var group errgroup.Group
		deadline := time.Now().Add(time.Second)
		for range 200 {
			group.Go(func() (err error) {
				var own []time.Duration
				for start := time.Now(); err == nil && start.Before(deadline); start = time.Now() {
					err = followers[0].node.ReadBarrier(b.Context())
					own = append(own, time.Since(start))
				}
				mutex.Lock()
				defer mutex.Unlock()
				durations = append(durations, own...)
				return err
			})
		}
		c.proposeMany(leader, burstCommands)
		testkit.RequireNoError(b, group.Wait())
	}
	reportPercentiles(b, durations)
	b.ReportMetric(float64(len(durations))/b.Elapsed().Seconds(), "reads/s")
}

// BenchmarkRetention measures the state database once retention deletes as much as an epoch adds. Its
// keys and sizes are those of a shard of 5,500 edges, and it needs 12 GB of temporary files.
func BenchmarkRetention(b *testing.B) {
	const retainedCount, measuredCount = 180, 360
	var writtenBytes atomic.Int64
	directory, err := lockDirectory(countingFS{vfs.Default, &writtenBytes}, b.TempDir(), slog.New(slog.DiscardHandler))
	testkit.RequireNoError(b, err)
	disk, _, err := directory.openOrReset()
	testkit.RequireNoError(b, err)
	encodeKey := func(prefix string, epoch, index int) []byte {
		return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64([]byte(prefix), uint64(epoch)), uint64(index))
	}
	keySpaces := []struct {
		prefix                              string
		valueCount, valueBytes, epochPeriod int
		isExpiring, isFlushed               bool
	}{
		{"s", 5500, 3500, 1, true, false}, {"e", 1, 20, 1, false, false}, {"h\x00", 2000, 2500, 1, true, true},
		{"h\x00\x01", 4000, 2500, 1, true, false}, {"h\x01", 2000, 2500, 6, false, false}, {"r", 1, 8, 1, true, true},
	}
	values := newCommand(20 << 20)
	var addedBytes, liveBytes, peakDiskBytes int
	var startCPU time.Duration
	for epoch := range retainedCount + measuredCount {
		if epoch == retainedCount {
			startCPU, addedBytes = readCPUTime(), 0
			writtenBytes.Store(0)
		}
		for _, space := range keySpaces {
			batch := disk.state.NewBatchWithSize(2*commandBytes, retainBatchBuffer)
			// One log entry holds all summaries of the epoch.
			command := segment.Command{Data: values[:space.valueCount*space.valueBytes]}
			if entryIndex := uint64(epoch + 1); space.prefix == "s" {
				location, err := disk.segments.Append(segment.Retained, entryIndex, command.Data)
				testkit.RequireNoError(b, errors.Join(err, disk.segments.Sync()))
				command = disk.segments.NewCommand(entryIndex, location, command.Data)
				disk.segments.RecordCompaction(entryIndex - 1)
			}
			for index := 0; index < space.valueCount && epoch%space.epochPeriod == 0; index++ {
				value := command.Data[index*space.valueBytes:][:space.valueBytes]
				testkit.RequireNoError(b, command.SetValue(batch, encodeKey(space.prefix, epoch, index), value))
				addedBytes += space.valueBytes
				liveBytes += space.valueBytes
				if batch.Len() > commandBytes {
					testkit.RequireNoError(b, batch.Commit(pebble.NoSync))
					batch.Reset()
				}
			}
			if expired := epoch - retainedCount; expired >= 0 && space.isExpiring {
				testkit.RequireNoError(b, batch.DeleteRange(encodeKey(space.prefix, expired, 0), encodeKey(space.prefix, expired+1, 0), nil))
				liveBytes -= space.valueCount * space.valueBytes
			}
			testkit.RequireNoError(b, errors.Join(commitState(batch, &replicapb.AppliedState{}), batch.Close()))
			if space.isFlushed {
				testkit.RequireNoError(b, disk.checkpoint(b.Context()))
			}
		}
		// In production, compactions have 10 s to finish.
		for isCompacting := true; isCompacting; {
			time.Sleep(10 * time.Millisecond)
			metrics := disk.state.Metrics()
			segmentBytes, _ := disk.segments.Measure()
			peakDiskBytes, isCompacting = max(peakDiskBytes, int(metrics.DiskSpaceUsage()+segmentBytes)), metrics.Compact.NumInProgress > 0
		}
	}
	b.ReportMetric((readCPUTime()-startCPU).Seconds()*1000/measuredCount, "cpu-ms/epoch")
	b.ReportMetric(float64(writtenBytes.Load())/float64(addedBytes), "written/added")
	b.ReportMetric(float64(peakDiskBytes)/float64(liveBytes), "peak-disk/live")
	testkit.RequireNoError(b, errors.Join(disk.close(), directory.lock.Close()))
}
