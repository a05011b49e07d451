//go:build linux

package faults

import (
	"context"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/lab/audit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// fault is injected and undone by one call.
type fault struct {
	name   string
	inject func(*injector)
}

// coordinatorFaults stop processes or alter disks, so one injector at a time applies them to a shard.
var coordinatorFaults = []fault{
	{"kill the leader", func(i *injector) { i.killAndRestart(i.orderMembers()[0]) }},
	{"kill a follower", func(i *injector) { i.killAndRestart(i.orderMembers()[1]) }},
	{"kill two coordinators", func(i *injector) { i.killAndRestart(i.orderMembers()[:2]...) }},
	{"kill a shard", func(i *injector) { i.killAndRestart(i.orderMembers()...) }},
	{"kill a shard after its acknowledgements", (*injector).killAfterAcknowledgements},
	{"lose a shard for several epochs", func(i *injector) {
		members := i.orderMembers()
		i.killProcesses(members...)
		time.Sleep(i.drawDuration(15*time.Second, 30*time.Second))
		startProcesses(members...)
	}},
	{"terminate a coordinator", (*injector).terminateCoordinator},
	{"pause a coordinator", func(i *injector) { i.pauseProcess(i.chooseMember()) }},
	{"empty coordinator disk", func(i *injector) { i.damageDisk(i.chooseMember(), i.removeData) }},
	{"corrupt coordinator disk", func(i *injector) { i.damageDisk(i.chooseMember(), i.corruptData) }},
	{"old coordinator disk", (*injector).rollBackCoordinator},
	{"old disk beside a lagging follower", (*injector).rollBackBesideLaggingFollower},
	{"full coordinator disk", func(i *injector) { i.fillDisk(i.chooseMember()) }},
}

var networkFaults = []fault{
	{"isolate a coordinator", func(i *injector) { i.holdConditions(i.blockBothWays(i.chooseMember().Name, "")...) }},
	{"block a coordinator's output", func(i *injector) { i.holdConditions(i.block(i.chooseMember().Name, "")) }},
	{"block a coordinator's input", func(i *injector) { i.holdConditions(i.block("", i.chooseMember().Name)) }},
	{"cut the leader from its followers", func(i *injector) {
		m := i.orderMembers()
		i.holdConditions(slices.Concat(i.blockBothWays(m[0].Name, m[1].Name), i.blockBothWays(m[0].Name, m[2].Name))...)
	}},
	{"cut one peer link", func(i *injector) {
		m := i.orderMembers()
		i.holdConditions(i.blockBothWays(m[0].Name, m[1].Name)...)
	}},
	{"partition all edges", func(i *injector) {
		var blocks []*condition
		for _, host := range i.hosts {
			blocks = append(blocks, i.blockBothWays(host.Name, "")...)
		}
		i.holdConditions(blocks...)
	}},
}

// shardFaults need several shards.
var shardFaults = []fault{{"partition a shard", func(i *injector) { i.holdConditions(i.blockShard()...) }}}

// maxClockStep is the largest error of a clock that a fault steps.
const maxClockStep = time.Hour

const skewTwoClocks = "skew two coordinators' clocks"

// instrumentedFaults need instrumented coordinators.
var instrumentedFaults = []fault{
	{"slow coordinator disk", func(i *injector) {
		i.holdConditions(&condition{Process: i.chooseMember().Name, SyncDelay: i.drawDuration(200*time.Millisecond, 4*time.Second)})
	}},
	{"skew one coordinator's clock", func(i *injector) { i.stepClocks(i.chooseMember()) }},
	{skewTwoClocks, func(i *injector) {
		i.joinMutex.Lock()
		defer i.joinMutex.Unlock()
		i.stepClocks(i.orderMembers()[:2]...)
	}},
}

// retentionFaults make summaries arrive as their epochs expire.
var retentionFaults = []fault{{"partition edges for the retention", func(i *injector) {
	defer i.imposeConditions(i.blockBothWays(i.host.Name, "")...)()
	time.Sleep(i.retention + i.drawDuration(-10*time.Second, 30*time.Second))
}}}

// lossFaults are for a host whose edges have no duplicates, so that the record has one loss for each epoch.
var lossFaults = []fault{{"drop packets", func(i *injector) {
	sleepUntilPhase(i.drawDuration(0, traffic.EpochDuration))
	defer i.imposeConditions(&condition{Process: i.host.Name, DropsPackets: true})()
	time.Sleep(i.drawDuration(time.Second, 5*time.Second))
}}}

// messageFaults alter the pulls and key lists of an edge host.
var messageFaults = []fault{
	{"delay pull replies", func(i *injector) { i.tamperWithMessages(delayReplies, 8*time.Second) }},
	{"repeat pull replies", func(i *injector) { i.tamperWithMessages(repeatReplies, 8*time.Second) }},
	{"drop key list updates", func(i *injector) { i.tamperWithMessages(dropListUpdates, 2*traffic.EpochDuration) }},
}

var edgeFaults = []fault{
	{"kill edges", func(i *injector) { i.killAndRestart(i.host) }},
	{"kill edges before sealing", func(i *injector) { i.crashEdges(crashBeforeSealing) }},
	{"kill edges while sealing", func(i *injector) { i.crashEdges(crashWhileSealing) }},
	{"kill edges after spooling", func(i *injector) { i.killAfterSpooling(func(*process) {}) }},
	{"kill edges after sending", func(i *injector) { i.crashEdges(crashAfterSending) }},
	{"kill edges on acknowledgement", func(i *injector) { i.crashEdges(crashOnAcknowledgement) }},
	{"pause edges", func(i *injector) { i.pauseProcess(i.host) }},
	{"partition edges", func(i *injector) { i.holdConditions(i.blockBothWays(i.host.Name, "")...) }},
	{"lose acknowledgements", (*injector).loseAcknowledgements},
	{"empty spools", func(i *injector) { i.killAfterSpooling(i.removeData) }},
	{"corrupt spools", func(i *injector) { i.killAfterSpooling(i.corruptData) }},
	{"old spools", (*injector).rollBackSpools},
	{"full edge disk", func(i *injector) { i.fillDisk(i.host) }},
	{"skew edge clocks", func(i *injector) { i.stepClocks(i.host) }},
	{"duplicate edge identities", (*injector).duplicateEdges},
}

// injector applies faults in sequence. Several run at once, so their faults overlap.
type injector struct {
	*harness
	random *rand.Rand
	// shard and hostIndex are the targets of the current fault. host is hosts[hostIndex].
	shard, hostIndex int
	host             *process
}

func (i *injector) injectFault(f fault) {
	i.host = i.getHost(i.hostIndex)
	i.logf("begin %q: shard %d, %s", f.name, i.shard, i.host.Name)
	i.record.addFault(f.name)
	if !slices.ContainsFunc(slices.Concat(edgeFaults, messageFaults, lossFaults, retentionFaults), func(other fault) bool { return other.name == f.name }) {
		defer i.record.addClusterFault(time.Now())
	}
	f.inject(i)
	i.logf("end %q", f.name)
}

func (i *injector) drawDuration(low, high time.Duration) time.Duration {
	return low + time.Duration(i.random.Int64N(int64(high-low)))
}

// sleepUntilPhase sleeps until the next time that is phase after a boundary. phase may be negative.
func sleepUntilPhase(phase time.Duration) {
	time.Sleep(time.Until(traffic.EpochAt(time.Now().Add(-phase)).End().Add(phase)))
}

// waitForIngest returns around the next boundary, when summaries are being sealed, sent and committed.
func (i *injector) waitForIngest() {
	sleepUntilPhase(i.drawDuration(-50*time.Millisecond, 50*time.Millisecond+time.Duration(i.edgeCount)*time.Millisecond/4))
}

// holdFault usually returns within the epoch, and sometimes after the next boundary.
func (i *injector) holdFault() {
	if i.random.IntN(5) == 0 {
		time.Sleep(traffic.EpochDuration)
	}
	time.Sleep(i.drawDuration(200*time.Millisecond, 5*time.Second))
}

// orderMembers returns the shard's leader, if one is known, and then its other members in random order.
func (i *injector) orderMembers() []*process {
	members := slices.Clone(i.listMembers(i.shard))
	i.random.Shuffle(len(members), func(a, b int) { members[a], members[b] = members[b], members[a] })
	for _, m := range members {
		ctx, cancel := context.WithTimeout(i.t.Context(), 2*time.Second)
		status, _ := m.readShardStatus(ctx, i.shard) // a member that fails names no leader
		cancel()
		if index := slices.IndexFunc(members, func(m *member) bool { return m.Name == status.Leader }); index >= 0 {
			members[0], members[index] = members[index], members[0]
			break
		}
	}
	return listProcesses(members)
}

// chooseMember returns the leader two times in three.
func (i *injector) chooseMember() *process { return i.orderMembers()[i.random.IntN(3)/2] }

func (i *injector) killProcesses(processes ...*process) {
	for _, p := range processes {
		i.logf("  kill %s", p.Name)
	}
	killProcesses(processes...)
}

func (i *injector) killAndRestart(processes ...*process) {
	i.waitForIngest()
	i.killProcesses(processes...)
	i.holdFault()
	startProcesses(processes...)
}

func (i *injector) killAfterAcknowledgements() {
	members := i.orderMembers()
	sleepUntilPhase(i.drawDuration(500*time.Millisecond, 2*time.Second))
	i.killProcesses(members...)
	startProcesses(members...)
}

func (i *injector) terminateCoordinator() {
	p := i.chooseMember()
	i.waitForIngest()
	i.logf("  terminate %s", p.Name)
	p.ExpectExit()
	p.Signal(syscall.SIGTERM)
	if !p.WaitForExit(recoveryTimeout) {
		i.addViolation(audit.Recovery, "%s did not exit on SIGTERM", p.Name)
		p.Signal(syscall.SIGQUIT) // logs its goroutines
		p.WaitForExit(recoveryTimeout)
	}
	p.start()
}

func (i *injector) pauseProcess(p *process) {
	i.waitForIngest()
	i.logf("  pause %s", p.Name)
	p.Signal(syscall.SIGSTOP)
	i.holdFault()
	p.Signal(syscall.SIGCONT)
}

func (i *injector) block(from, to string) *condition {
	return &condition{From: from, To: to, IsLossy: i.random.IntN(2) == 0}
}

func (i *injector) blockBothWays(a, b string) []*condition {
	forward := i.block(a, b)
	return []*condition{forward, {From: b, To: a, IsLossy: forward.IsLossy}}
}

// blockShard returns the blocks between the injector's shard and the other coordinators.
func (i *injector) blockShard() (blocks []*condition) {
	for index, outside := range i.members {
		for _, inside := range i.listMembers(i.shard) {
			if index/memberCount != i.shard {
				blocks = append(blocks, i.blockBothWays(inside.Name, outside.Name)...)
			}
		}
	}
	return blocks
}

func (i *injector) holdConditions(conditions ...*condition) {
	i.waitForIngest()
	defer i.imposeConditions(conditions...)()
	i.holdFault()
}

func (i *injector) tamperWithMessages(kind tampering, duration time.Duration) {
	i.waitForIngest()
	defer i.imposeConditions(&condition{Process: i.host.Name, Tampering: kind})()
	time.Sleep(duration)
}

func (i *injector) loseAcknowledgements() {
	sleepUntilPhase(-200 * time.Millisecond)
	defer i.imposeConditions(&condition{To: i.host.Name, IsLossy: true})()
	time.Sleep(time.Second)
	i.holdFault()
}

// stepClocks steps the clocks in the middle of an epoch, and back one or two epochs later.
func (i *injector) stepClocks(processes ...*process) {
	offsets := []time.Duration{200 * time.Millisecond, 3 * time.Second, 13 * time.Second, maxClockStep}
	offset := offsets[i.random.IntN(len(offsets))] * time.Duration(2*i.random.IntN(2)-1)
	var conditions []*condition
	for _, p := range processes {
		conditions = append(conditions, &condition{Process: p.Name, ClockOffset: offset})
	}
	sleepUntilPhase(traffic.EpochDuration / 2)
	start := time.Now()
	if len(processes) > 1 && offset.Abs() > traffic.ClockTolerance {
		defer i.record.beginSkew(&i.record.twoClockSkews)()
	}
	if processes[0] != i.host && offset > traffic.ClockTolerance {
		defer i.record.beginSkew(&i.record.forwardSkews)()
	}
	lift := i.imposeConditions(conditions...)
	time.Sleep(time.Duration(1+i.random.IntN(2)) * traffic.EpochDuration)
	lift()
	if len(processes) > 1 && offset > traffic.ClockTolerance {
		i.record.mutex.Lock()
		defer i.record.mutex.Unlock()
		i.record.clockLeads = append(i.record.clockLeads, clockLead{start, time.Now(), offset})
	}
}

func (i *injector) crashEdges(point crashPoint) {
	i.host.ExpectExit()
	lift := i.imposeConditions(&condition{Process: i.host.Name, CrashPoint: point})
	if !i.host.WaitForExit(recoveryTimeout) {
		i.addViolation(audit.Recovery, "no edge of %s reached the point %q", i.host.Name, point)
	}
	lift()
	i.host.start()
}

// killAfterSpooling kills the host while its summaries are spooled and unsent, and restarts it after alter.
func (i *injector) killAfterSpooling(alter func(*process)) {
	sleepUntilPhase(-200 * time.Millisecond)
	lift := i.imposeConditions(&condition{From: i.host.Name})
	time.Sleep(2 * time.Second)
	i.killProcesses(i.host)
	lift()
	alter(i.host)
	i.host.start()
}

func (i *injector) rollBackSpools() {
	i.killAfterSpooling(i.saveData)
	i.waitForIngest()
	i.killProcesses(i.host)
	i.restoreData(i.host)
	i.host.start()
}

// duplicateEdges runs a second process with the host's credentials for one whole epoch.
func (i *injector) duplicateEdges() {
	clone := i.clones[i.hostIndex]
	clone.start()
	sleepUntilPhase(0)
	time.Sleep(traffic.EpochDuration + 2*time.Second)
	i.killProcesses(clone)
}

// fillDisk makes the writes of p fail for one boundary. A coordinator may exit, and an edge must not.
func (i *injector) fillDisk(p *process) {
	sleepUntilPhase(-200 * time.Millisecond)
	i.logf("  fill the disk of %s", p.Name)
	if p != i.host {
		p.ExpectExit()
	}
	p.limitFileSize(0)
	p.WaitForExit(4 * time.Second)
	p.limitFileSize(unix.RLIM_INFINITY)
	if p != i.host {
		i.killProcesses(p)
		p.start()
		return
	}
	// A summary that is only in memory must be delivered from there.
	lastEpoch := traffic.EpochAt(time.Now()) - 1
	if err := waitUntil(func() error { return i.checkDelivery(i.host, lastEpoch) }); err != nil {
		i.addViolation(audit.Recovery, "after a full disk: %v", err)
	}
}

// damageDisk restarts p with altered data, and waits for its recovery, because the fault model allows one bad disk at a time.
func (i *injector) damageDisk(p *process, alter func(*process)) {
	i.waitForIngest()
	i.killProcesses(p)
	alter(p)
	p.start()
	i.waitForRecovery()
}

// waitForRecovery returns once the shard has three voters, and each has then applied a new entry.
// It returns the time of the former.
func (i *injector) waitForRecovery() (votedAt time.Time) {
	var highestIndex uint64
	err := waitUntil(func() error {
		return i.checkShard(i.shard, func(status api.ShardStatus) error {
			for _, m := range status.Coordinators {
				highestIndex = max(highestIndex, m.AppliedIndex)
			}
			return nil
		})
	})
	votedAt = time.Now()
	if i.logf("  shard %d has three voters", i.shard); err == nil {
		err = waitUntil(func() error {
			return i.checkShard(i.shard, func(status api.ShardStatus) error {
				if slices.ContainsFunc(status.Coordinators, func(m api.CoordinatorStatus) bool { return m.AppliedIndex <= highestIndex }) {
					return fmt.Errorf("a member has not applied an entry after index %d: %+v", highestIndex, status)
				}
				return nil
			})
		})
	}
	if err != nil {
		i.addViolation(audit.Recovery, "shard %d did not recover from a disk fault: %v", i.shard, err)
	}
	return votedAt
}

func (i *injector) snapshotCoordinator(p *process) {
	i.killProcesses(p)
	i.saveData(p)
	p.start()
}

func (i *injector) rollBackCoordinator() {
	p := i.chooseMember()
	i.snapshotCoordinator(p)
	sleepUntilPhase(2 * time.Second)
	i.damageDisk(p, i.restoreData)
}

// rollBackBesideLaggingFollower leaves the leader as the only holder of acknowledged summaries, and
// cuts it off. The two other members are a majority, and only the restart rule keeps them from serving.
func (i *injector) rollBackBesideLaggingFollower() {
	members := i.orderMembers()
	leader, rolledBack, lagging := members[0], members[1], members[2]
	i.snapshotCoordinator(rolledBack)
	time.Sleep(2 * time.Second)
	sleepUntilPhase(-time.Second)
	reconnectLagging := i.imposeConditions(&condition{From: leader.Name, To: lagging.Name, IsLossy: true}, &condition{From: rolledBack.Name, To: lagging.Name, IsLossy: true})
	time.Sleep(3 * time.Second)
	reconnectLeader := i.imposeConditions(i.blockBothWays(leader.Name, "")...)
	i.killProcesses(rolledBack)
	i.restoreData(rolledBack)
	reconnectLagging()
	rolledBack.start()
	time.Sleep(5 * time.Second)
	reconnectLeader()
	i.waitForRecovery()
}

func (i *injector) removeData(p *process) {
	p.dataVersion++
	i.requireNoError(os.RemoveAll(p.dataDirectory))
}

func (i *injector) saveData(p *process) {
	i.requireNoError(os.CopyFS(p.dataDirectory+".old", os.DirFS(p.dataDirectory)))
}

func (i *injector) restoreData(p *process) {
	i.removeData(p)
	i.requireNoError(os.Rename(p.dataDirectory+".old", p.dataDirectory))
}

// corruptData inverts a byte in a third of the files of p, and truncates another sixth.
func (i *injector) corruptData(p *process) {
	p.dataVersion++
	i.requireNoError(filepath.WalkDir(p.dataDirectory, func(path string, entry fs.DirEntry, err error) error {
		action := i.random.IntN(6)
		if err != nil || entry.IsDir() || action > 2 {
			return err
		}
		data, err := os.ReadFile(path)
		if err != nil || len(data) == 0 {
			return err
		}
		offset := i.random.IntN(len(data))
		i.logf("  corrupt %s at %d of %d bytes; truncated: %t", path, offset, len(data), action == 0)
		if data[offset] ^= 0xff; action == 0 {
			data = data[:offset]
		}
		return os.WriteFile(path, data, 0o600)
	}))
}
