//go:build linux

package faults

import (
	"bytes"
	"fmt"
	"os"
	"slices"
	"syscall"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/lab/audit"
	"github.com/rivermark/sketchmon/internal/lab/cluster"
)

// transferCountName counts the leaders that began to hand over to a preferred member.
const transferCountName = "leader transfers"

// machineFaults hit every coordinator of one machine. The injector of a group's coordinatorFaults applies them.
var machineFaults = []fault{
	{"kill a machine", func(i *injector) { i.killAndRestart(i.chooseMachine()...) }},
	{"restart a machine", func(i *injector) {
		machine := i.chooseMachine()
		i.waitForIngest()
		cluster.Stop(unwrapProcesses(machine)...)
		startProcesses(machine...)
	}},
	{"pause a machine", func(i *injector) {
		machine := i.chooseMachine()
		i.waitForIngest()
		for _, p := range machine {
			p.Signal(syscall.SIGSTOP)
			defer p.Signal(syscall.SIGCONT)
		}
		i.holdFault()
	}},
	{"isolate a machine", (*injector).isolateMachine},
	{"replace a machine", func(i *injector) {
		machine := i.chooseMachine()
		i.waitForIngest()
		i.killProcesses(machine...)
		for _, p := range machine {
			i.removeData(p)
		}
		startProcesses(machine...)
		i.visitGroup(func() { i.waitForRecovery() })
	}},
}

// leaderReturn must not overlap with other faults of coordinators, which delay it.
var leaderReturn = fault{"wait for the preferred leaders", func(i *injector) {
	err := waitUntil(func() error {
		return i.checkShards(func(status api.ShardStatus) error {
			if status.Leader != status.PreferredLeader {
				return fmt.Errorf("%s leads shard %d, expected %s", status.Leader, status.Shard, status.PreferredLeader)
			}
			return nil
		})
	})
	if err != nil {
		i.addViolation(audit.Recovery, "the leaders did not return: %v", err)
	}
}}

// leaderDisplacement follows leaderReturn, and leaves another member as the leader. A fault of a fixed duration may end
// before an election does, or hit a leader that is not preferred, and then no transfer is due.
var leaderDisplacement = fault{"replace the preferred leader", func(i *injector) {
	preferred := i.orderMembers()[0]
	i.waitForIngest()
	i.killProcesses(preferred)
	defer startProcesses(preferred)
	err := waitUntil(func() error {
		for _, m := range i.listMembers(i.shard) {
			if status, _ := m.readShardStatus(i.t.Context(), i.shard); status.Leader == m.Name { // a member that fails names no leader
				return nil
			}
		}
		return fmt.Errorf("no member leads shard %d", i.shard)
	})
	if err != nil {
		i.addViolation(audit.Recovery, "%s has no successor: %v", preferred.Name, err)
	}
}}

// chooseMachine returns the coordinators on the machine of the shard's leader.
func (i *injector) chooseMachine() []*process {
	machine := catalog.FindMachine(i.orderMembers()[0].Name)
	i.logf("  choose machine %s", machine)
	return slices.DeleteFunc(listProcesses(i.members), func(p *process) bool { return catalog.FindMachine(p.Name) != machine })
}

// isolateMachine leaves the coordinators of a machine in contact only with each other.
func (i *injector) isolateMachine() {
	machine := i.chooseMachine()
	i.environmentMutex.Lock()
	hosts := i.hosts
	i.environmentMutex.Unlock()
	var blocks []*condition
	for _, outside := range slices.Concat(listProcesses(i.members), hosts, i.clones, i.joiners) {
		for _, inside := range machine {
			if !slices.Contains(machine, outside) {
				blocks = append(blocks, i.blockBothWays(inside.Name, outside.Name)...)
			}
		}
	}
	i.holdConditions(blocks...)
}

// visitGroup calls visit with the injector on each shard of its group.
func (i *injector) visitGroup(visit func()) {
	own := i.shard
	for index := range i.shardsPerGroup {
		i.shard = own - own%i.shardsPerGroup + index
		visit()
	}
	i.shard = own
}

// spreadOverGroup returns faults that each hit a random shard of the injector's group.
func spreadOverGroup(faults []fault) (spread []fault) {
	for _, f := range faults {
		spread = append(spread, fault{f.name, func(i *injector) {
			i.shard += i.random.IntN(i.shardsPerGroup) - i.shard%i.shardsPerGroup
			i.logf("  choose shard %d", i.shard)
			f.inject(i)
		}})
	}
	return spread
}

func (c *harness) countTransfers() (count int) {
	for _, m := range c.members {
		text, err := os.ReadFile(m.LogPath)
		c.requireNoError(err)
		count += bytes.Count(text, []byte("transferring leadership to a preferred member"))
	}
	return count
}
