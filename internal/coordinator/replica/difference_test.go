package replica

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus/testutil"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/proto/replicapb"
)

// stageDifference is UpdateSnapshot without a stream, up to the installation.
func stageDifference(sender, receiver *disk, rangeBytes int) (_ *stagedSnapshot, sentBytes int, _ error) {
	state, err := sender.newStateReader()
	if err != nil {
		return nil, 0, err
	}
	defer state.close()
	reader := differenceReader{stateReader: state}
	writer, err := receiver.newDifferenceWriter(rangeBytes)
	if err != nil {
		return nil, 0, err
	}
	for err == nil && !writer.isComplete() {
		var digest *replicapb.RangeDigest
		if digest, err = writer.computeNextDigest(); err == nil {
			err = reader.answerDigest(digest, func(chunk *replicapb.Chunk) error {
				sentBytes += len(chunk.Pairs)
				return writer.addChunk(chunk)
			})
		}
	}
	snapshot, err := writer.finish(err)
	return snapshot, sentBytes, err
}

func dumpState(t *testing.T, d *disk) (pairs []byte) {
	testkit.RequireNoError(t, d.exportState(nil, func(chunk *replicapb.Chunk) error {
		pairs = append(pairs, chunk.Pairs...)
		return nil
	}))
	return pairs
}

func openDiskPair(t *testing.T) (sender, receiver *disk) {
	var disks []*disk
	for _, image := range bootstrappedImages(3)[:2] {
		opened, _, _ := openApplier(t, image.CrashClone(vfs.CrashCloneCfg{}))
		t.Cleanup(func() { testkit.RequireNoError(t, opened.disk.close()) })
		disks = append(disks, opened.disk)
	}
	return disks[0], disks[1]
}

func TestDifferenceTurnsAnyStateIntoTheSenders(t *testing.T) {
	t.Parallel()
	sender, receiver := openDiskPair(t)
	random := rand.New(rand.NewPCG(1, 0))
	drawKey := func() []byte {
		return []byte{byte(1 + random.IntN(254)), byte(random.IntN(3)), 0}[:1+random.IntN(3)]
	}
	for round := range 100 {
		for range random.IntN(60) {
			key, otherKey := drawKey(), drawKey()
			value := newCommand([]int{0, 1, 30, 300, 3000, chunkBytes / 2}[random.IntN(5+random.IntN(8)/7)])
			isDeletion := random.IntN(25) == 0 && bytes.Compare(key, otherKey) < 0
			for _, d := range [][]*disk{{sender}, {receiver}, {sender, receiver}}[random.IntN(3)] {
				if isDeletion {
					testkit.RequireNoError(t, d.state.DeleteRange(key, otherKey, pebble.NoSync))
				} else {
					testkit.RequireNoError(t, d.state.Set(key, value, pebble.NoSync))
				}
			}
		}
		rangeBytes := []int{1, 100, 5000, 2 * chunkBytes}[round%4]
		for _, isRepeated := range []bool{false, true} {
			snapshot, sentBytes, err := stageDifference(sender, receiver, rangeBytes)
			testkit.RequireNoError(t, err)
			testkit.RequireNoError(t, receiver.ingest(t.Context(), snapshot))
			testkit.RequireNoError(t, receiver.removeSnapshot())
			if !bytes.Equal(dumpState(t, receiver), dumpState(t, sender)) {
				t.Fatalf("round %d: the states differ", round)
			}
			if isRepeated && sentBytes > 200 {
				t.Fatalf("round %d: %d bytes were sent to an equal state, expected only the applied state", round, sentBytes)
			}
		}
	}
}

// A replaced range is larger than a table, and so is an equal one.
func TestDifferenceSpansSeveralTables(t *testing.T) {
	sender, receiver := openDiskPair(t)
	const valueCount = tableBytes>>20 + 4
	value := newCommand(1 << 20)
	for index := range valueCount {
		testkit.RequireNoError(t, sender.state.Set(fmt.Appendf(nil, "a%03d new", index), value, pebble.NoSync))
		testkit.RequireNoError(t, receiver.state.Set(fmt.Appendf(nil, "a%03d old", index/30*30), nil, pebble.NoSync))
		for _, d := range []*disk{sender, receiver} {
			testkit.RequireNoError(t, d.state.Set(fmt.Appendf(nil, "b%03d", index), value, pebble.NoSync))
		}
	}
	testkit.RequireNoError(t, receiver.state.Set([]byte("c"), nil, pebble.NoSync))
	snapshot, sentBytes, err := stageDifference(sender, receiver, defaultLimits.rangeBytes)
	testkit.RequireNoError(t, err)
	if len(snapshot.paths) != 3 || sentBytes>>20 != valueCount+1 {
		t.Errorf("%d MiB were staged in %d tables, expected %d in 3", sentBytes>>20, len(snapshot.paths), valueCount+1)
	}
	testkit.RequireNoError(t, receiver.ingest(t.Context(), snapshot))
	if !bytes.Equal(dumpState(t, receiver), dumpState(t, sender)) {
		t.Error("the states differ")
	}
}

func TestChunkThatDoesNotContinueItsRangeIsRefused(t *testing.T) {
	t.Parallel()
	_, receiver := openDiskPair(t)
	for name, chunks := range map[string][]*replicapb.Chunk{
		"no end":             {{}},
		"beyond the range":   {{EndKey: []byte{2}}},
		"partly equal":       {{EndKey: []byte{0, 1}, IsEqual: true}},
		"equal after a part": {{EndKey: []byte{0, 1}}, {EndKey: firstMachineKey, IsEqual: true}},
		"key beyond its end": {{EndKey: firstMachineKey, Pairs: []byte{1, 5, 0}}},
	} {
		writer, err := receiver.newDifferenceWriter(1)
		testkit.RequireNoError(t, err)
		_, err = writer.computeNextDigest()
		for _, chunk := range chunks {
			testkit.RequireNoError(t, err)
			err = writer.addChunk(chunk)
		}
		if _, _ = writer.finish(err); err == nil {
			t.Errorf("%s: addChunk returned no error", name)
		}
	}
}

func (c *testCluster) sumSentBytes() (byteCount float64) {
	for _, m := range c.members {
		if m.node != nil {
			byteCount += testutil.ToFloat64(m.node.metrics.sentBytes)
		}
	}
	return byteCount
}

func TestReturningMemberCopiesOnlyWhatItLacksOrHasWrong(t *testing.T) {
	c, leader, m := startFilledCluster(t)
	c.outrunMember(leader, m)
	c.editState(m, func(db *pebble.DB) {
		testkit.RequireNoError(t, db.Set(encodeListKey(100), newCommand(8<<10), pebble.NoSync))
		testkit.RequireNoError(t, db.Set([]byte("expired"), nil, pebble.NoSync))
	})
	// The whole state would not fit beside the member's own.
	limitDisk(m, 4400<<10)
	// A slow follower may have needed a snapshot of its own.
	earlierBytes := c.sumSentBytes()
	c.start(m)
	c.waitForVoters(m)
	c.verify(m)
	if _, _, err := m.node.disk.state.Get([]byte("expired")); err == nil {
		t.Error("the member still has a key that the leader lacks")
	}
	if sentBytes := c.sumSentBytes() - earlierBytes; sentBytes < 100*8<<10 || sentBytes > 300*8<<10 {
		t.Errorf("%g bytes were sent, expected at least the 100 new commands, and less than the 300 old ones", sentBytes)
	}
}

func TestMemberOfAnEarlierReleaseGetsTheWholeState(t *testing.T) {
	c, leader, m := startFilledCluster(t)
	c.outrunMember(leader, m)
	c.serverOptions = append(c.serverOptions, grpc.StreamInterceptor(
		func(server any, stream grpc.ServerStream, info *grpc.StreamServerInfo, handle grpc.StreamHandler) error {
			if info.FullMethod == replicapb.Peer_UpdateSnapshot_FullMethodName {
				return status.Error(codes.Unimplemented, "unknown method")
			}
			return handle(server, stream)
		}))
	c.start(m)
	c.waitForVoters(m)
	c.verify(m)
	if sentBytes := c.sumSentBytes(); sentBytes < 400*8<<10 {
		t.Errorf("%g bytes were sent, expected all 400 commands", sentBytes)
	}
}

// holdTransfers counts the steps of node's transfers, and blocks those after freeStepCount until isOpen is set.
func holdTransfers(node *Node, stepCount *atomic.Int64, freeStepCount int64, isOpen *atomic.Bool) {
	node.SetTransferGate(func(context.Context) error {
		for isHeld := stepCount.Add(1) > freeStepCount; isHeld; {
			isHeld = !isOpen.Load() && sleep(node.ctx, time.Millisecond)
		}
		return nil
	})
}

func TestTransferOutlastsAnElection(t *testing.T) {
	c, leader, m := startFilledCluster(t)
	c.outrunMember(leader, m)
	senders := slices.DeleteFunc(slices.Clone(c.members), func(other *testMember) bool { return other == m })
	var stepCounts [2]atomic.Int64
	var isOpen atomic.Bool
	for index, sender := range senders {
		holdTransfers(sender.node, &stepCounts[index], 50, &isOpen)
	}
	c.start(m)
	waitUntil(t, "the transfer is held", func() bool { return stepCounts[0].Load() > 50 || stepCounts[1].Load() > 50 })
	nextIndex := 0
	if stepCounts[0].Load() > 50 {
		nextIndex = 1
	}
	next, nextID := senders[nextIndex], uint64(0)
	next.node.step(func(c *core) { nextID = c.id() })
	waitUntil(t, "the other member leads", func() bool {
		senders[1-nextIndex].node.step(func(c *core) { c.raft.TransferLeader(nextID) })
		return next.node.IsLeader()
	})
	c.propose(next, 5)
	isOpen.Store(true)
	c.waitForVoters(c.members...)
	c.verify(c.members...)
	if stepCount := stepCounts[nextIndex].Load(); stepCount > 0 {
		t.Errorf("the new leader has sent %d chunks of a second transfer, expected none", stepCount)
	}
}

func TestFormerLeaderWithoutAQuorumEndsItsTransfer(t *testing.T) {
	if testing.Short() {
		t.Skip("it waits for transferQuorumTimeout")
	}
	c, leader, m := startFilledCluster(t)
	c.outrunMember(leader, m)
	c.erase(m)
	others := slices.DeleteFunc(slices.Clone(c.members), func(other *testMember) bool { return other == m })
	var stepCounts [2]atomic.Int64
	var isOpen atomic.Bool
	for index, other := range others {
		holdTransfers(other.node, &stepCounts[index], 1, &isOpen)
	}
	c.start(m)
	waitUntil(t, "the transfer is held", func() bool { return m.node.IsReceivingSnapshot() && stepCounts[0].Load()+stepCounts[1].Load() > 1 })
	follower := others[0]
	if stepCounts[0].Load() > stepCounts[1].Load() {
		follower = others[1]
	}
	c.kill(follower)
	waitUntil(t, "the receiver can take another transfer", func() bool { return !m.node.IsReceivingSnapshot() })
	isOpen.Store(true)
	c.start(follower)
	c.waitForVoters(c.members...)
	c.verify(c.members...)
}

func TestKnownBugTransferStartsAgainAfterItsReceiverRestarts(t *testing.T) {
	c, leader, m := startFilledCluster(t)
	c.outrunMember(leader, m)
	c.erase(m)
	var stepCount atomic.Int64
	var isOpen atomic.Bool
	for _, sender := range c.members {
		if sender != m {
			holdTransfers(sender.node, &stepCount, 3, &isOpen)
		}
	}
	c.start(m)
	waitUntil(t, "three chunks have been sent", func() bool { return stepCount.Load() > 3 })
	earlierBytes := c.sumSentBytes()
	c.kill(m)
	c.start(m)
	isOpen.Store(true)
	c.waitForVoters(m)
	c.verify(m)
	if sentBytes := c.sumSentBytes() - earlierBytes; sentBytes < 3e6 {
		t.Errorf("only %.0f bytes followed the restart: K52 is fixed, so assert that and delete its known issue", sentBytes)
	}
}

func TestAnyMemberMayRestartDuringATransfer(t *testing.T) {
	for index, role := range []string{"leader", "follower", "receiver"} {
		t.Run(role, func(t *testing.T) {
			c, leader, m := startFilledCluster(t)
			c.outrunMember(leader, m)
			follower := c.members[slices.IndexFunc(c.members, func(other *testMember) bool { return other != leader && other != m })]
			var stepCount atomic.Int64
			var isOpen atomic.Bool
			for _, sender := range []*testMember{leader, follower} {
				holdTransfers(sender.node, &stepCount, 50, &isOpen)
			}
			c.start(m)
			waitUntil(t, "the transfer is held", func() bool { return stepCount.Load() > 50 })
			c.propose(leader, 5)
			// "machine check" refuses a restart in this state.
			if state := m.node.Status().State; state != "catching_up" {
				t.Errorf("the receiver is %s, expected catching_up", state)
			}
			restarted := []*testMember{leader, follower, m}[index]
			c.kill(restarted)
			c.start(restarted)
			c.propose(follower, 5)
			isOpen.Store(true)
			c.waitForVoters(c.members...)
			c.verify(c.members...)
		})
	}
}
