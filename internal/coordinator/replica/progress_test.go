package replica

import (
	"encoding/binary"
	"errors"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

// An MTU black hole passes heartbeats and votes, and no entries.
func TestLeaderWhoseEntriesAreLostGivesWay(t *testing.T) {
	runScenario(t, 3, func(s *simulation) {
		a, b := s.hosts[0], s.hosts[1]
		s.runFor(time.Second)
		s.isDropped = func(from *host, message outgoing) bool {
			return (from == a || message.address == a.Address) && message.message.GetType() == raftpb.MsgApp
		}
		s.propose(a.process, nil)
		if !s.runUntil(8*time.Second, func() bool { return s.findLeader() != nil && s.findLeader() != a }) {
			failf("no other member leads")
		}
		s.commit(b)
		s.runFor(30 * time.Second)
		if count, state := len(s.checker.leaders), a.process.core.getState(); count != 2 || state != "lagging" {
			failf("%d leaders were elected and the first is %s, expected 2 and lagging", count, state)
		}
	})
}

func TestFollowerWithAStalledDiskIsLagging(t *testing.T) {
	runScenario(t, 3, func(s *simulation) {
		a, b, c := s.hosts[0], s.hosts[1], s.hosts[2]
		c.writeDelay = time.Hour
		s.generateLoad(time.Second)
		s.runFor(10 * time.Second)
		for h, expected := range map[*host]string{a: "leader", b: "follower", c: "lagging"} {
			if actual := h.process.core.getState(); actual != expected {
				failf("%s is %s, expected %s", h.Address, actual, expected)
			}
		}
		s.cutPower(c)
	})
}

// A link of 40 kB/s needs 26 s for a command of 1 MiB. A follower's command crosses it twice.
func TestProposalTimeoutGrowsWithTheCommand(t *testing.T) {
	t.Parallel()
	t.Run("leader", func(t *testing.T) {
		runScenario(t, 3, func(s *simulation) { s.checkDelayedProposals(s.hosts[0], 26*time.Second) })
	})
	t.Run("follower", func(t *testing.T) {
		runScenario(t, 3, func(s *simulation) { s.checkDelayedProposals(s.hosts[1], 52*time.Second) })
	})
}

// checkDelayedProposals proposes a large and a small command through proposer, and drops its appends for delay.
func (s *simulation) checkDelayedProposals(proposer *host, delay time.Duration) {
	s.runFor(time.Second)
	for _, h := range s.hosts {
		h.process.core.limits = defaultLimits
	}
	s.isDropped = func(sender *host, message outgoing) bool {
		return message.message.GetType() == raftpb.MsgApp && (sender == proposer || message.address == proposer.Address)
	}
	const largeSize, smallSize = 1 << 20, 10
	errorBySize := map[int]error{}
	for _, size := range []int{largeSize, smallSize} {
		s.commandCount++
		command := append(binary.BigEndian.AppendUint64(nil, s.commandCount), make([]byte, size)...)
		proposer.process.step(func(c *core) {
			c.propose(appendEntryData(nil, command), func(_ any, err error) { errorBySize[size] = err })
		})
	}
	s.runFor(delay)
	s.isDropped = nil
	if !s.runUntil(5*time.Second, func() bool { return len(errorBySize) == 2 }) || errorBySize[largeSize] != nil {
		failf("the proposals returned %v, expected the large one to succeed", errorBySize)
	}
	if err := errorBySize[smallSize]; err == nil || errors.Is(err, ErrNoQuorum) {
		failf("the small proposal returned %v, expected a timeout that reports no loss of the leader", err)
	}
}

// A link of 40 kB/s delivers nothing of a message of 1 MiB for 26 s.
func TestLeaderWaitsForALargeEntryOnSlowLinks(t *testing.T) {
	runScenario(t, 3, func(s *simulation) {
		a := s.hosts[0]
		s.runFor(time.Second)
		s.isDropped = func(_ *host, message outgoing) bool { return message.message.GetType() == raftpb.MsgApp }
		s.commandCount++
		command := append(binary.BigEndian.AppendUint64(nil, s.commandCount), make([]byte, 1<<20)...)
		a.process.step(func(c *core) {
			c.limits.pendingBytes = defaultLimits.pendingBytes
			c.propose(appendEntryData(nil, command), func(any, error) {})
		})
		s.runFor(26 * time.Second)
		if s.findLeader() != a || len(s.checker.leaders) != 1 {
			failf("the leader gave way during the transfer")
		}
		if !s.runUntil(15*time.Second, func() bool { return s.findLeader() != a }) {
			failf("the leader still waits for an entry that never arrives")
		}
	})
}
