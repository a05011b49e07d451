package replica

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/rivermark/sketchmon/internal/segment"
	"github.com/rivermark/sketchmon/proto/replicapb"
)

// violation is the panic value that ends a schedule.
type violation string

func failf(format string, values ...any) { panic(violation(fmt.Sprintf(format, values...))) }

type ballot struct{ voter, term uint64 }

// checker holds the history that every process must agree with.
type checker struct {
	// digests[n] is the digest after n+1 commands.
	digests []uint64
	// visibleCount is the longest history that any client has been shown.
	visibleCount uint64
	entryTerms   map[uint64]uint64
	leaders      map[uint64]uint64
	votes        map[ballot]uint64
	commands     map[uint64]uint64
	// ranks holds the rank of each command by its number.
	ranks     map[uint64]uint64
	readCount uint64
	// membership is the newest one applied anywhere, first when
	// membershipSerial commands had been proposed.
	membership       *replicapb.Membership
	membershipSerial uint64
}

func newChecker() *checker {
	return &checker{
		entryTerms: map[uint64]uint64{}, leaders: map[uint64]uint64{}, votes: map[ballot]uint64{},
		commands: map[uint64]uint64{}, ranks: map[uint64]uint64{},
	}
}

// requireUnique fails if key was seen with another value.
func requireUnique[K comparable](seen map[K]uint64, key K, value uint64, format string) {
	if previous, ok := seen[key]; ok && previous != value {
		failf(format, key, previous, value)
	}
	seen[key] = value
}

func (k *checker) observeReceipt(r receipt) {
	if r.count == uint64(len(k.digests))+1 {
		k.digests = append(k.digests, r.digest)
	} else if r.count > 0 && k.digests[r.count-1] != r.digest {
		failf("lost data: two histories differ at command %d, and %d commands are acknowledged", r.count, k.visibleCount)
	}
}

func (k *checker) observeEntry(entry *raftpb.Entry, commandCount uint64) {
	requireUnique(k.entryTerms, entry.GetIndex(), entry.GetTerm(), "lost data: index %d was applied with terms %d and %d")
	if membership := decodeMembership(entry); membership.GetIndex() > k.membership.GetIndex() {
		k.membership = membership
		k.membershipSerial = commandCount
	}
}

func (k *checker) observeCore(c *core) {
	if c.isRaftLeader() {
		requireUnique(k.leaders, c.leadership.view.Term, c.id(), "split brain: term %d has leaders %d and %d")
		k.observeVote(c.id(), c.leadership.view.Term, c.id())
	}
}

// observeVote records a vote that can be counted. A candidate's own vote is counted
// only by the process that cast it, so it is recorded when that process wins.
func (k *checker) observeVote(voter, term, candidate uint64) {
	requireUnique(k.votes, ballot{voter, term}, candidate, "double vote: %+v went to %d and %d")
}

// checkedMachine reports each state that it reaches to the checker.
type checkedMachine struct {
	listMachine
	s    *simulation
	host *host
}

func (m *checkedMachine) Restore(db *pebble.DB) error {
	err := m.listMachine.Restore(db)
	m.s.checker.observeReceipt(m.latest)
	for slot := range uint64(slotCount) {
		var expected, actual []byte
		if m.latest.count >= slot {
			expected = encodeSlotValue(m.latest.count - (m.latest.count-slot)%slotCount)
		}
		if value, closer, err := db.Get(encodeSlotKey(slot)); err == nil {
			actual = bytes.Clone(value)
			m.s.check(closer.Close())
		}
		if !bytes.Equal(actual, expected) {
			failf("mixed state: after %d commands, slot %d of %s has %x, expected %x", m.latest.count, slot, m.host.Address, actual, expected)
		}
	}
	m.checkRecentCommands(db)
	return err
}

// Each command of checkedMachine also overwrites or deletes one of slotCount keys, in turn. A slot returns to
// its earlier values, so a difference that is installed on another base than its own leaves a wrong one.
const slotCount = 4

func encodeSlotKey(number uint64) []byte { return []byte{'r', byte(number % slotCount)} }

// encodeSlotValue returns what the command with the given number writes, or nil if it deletes.
func encodeSlotValue(number uint64) []byte {
	if number%3 == 0 {
		return nil
	}
	return bytes.Repeat([]byte{byte(number % 3)}, 60)
}

func (m *checkedMachine) UseSegments(segments *segment.Set) { m.segments = segments }

// ClassifyCommand differs between the members.
func (m *checkedMachine) ClassifyCommand(command []byte) segment.Class {
	return segmentMachine{}.ClassifyCommand(binary.BigEndian.AppendUint64(nil, binary.BigEndian.Uint64(command)+uint64(m.host.Name[0])))
}

// Each command is also stored in one of recentCount keys, in turn. Only those are references, so that segments are deleted.
const recentCount = 5

func encodeRecentKey(number uint64) []byte {
	return []byte{segment.KeyPrefix, 0xff, byte(number % recentCount)}
}

func (m *checkedMachine) checkRecentCommands(db *pebble.DB) {
	for number := m.latest.count; number > 0 && number+recentCount > m.latest.count; number-- {
		actual, err := readResolved(m.segments, db, encodeRecentKey(number))
		if err != nil || !m.hasCommand(number, actual) {
			failf("mixed state: %s refers to %x for command %d, with the error %v", m.host.Address, actual, number, err)
		}
	}
}

func (m *checkedMachine) ApplyCommand(stored segment.Command, batch *pebble.Batch) (any, error) {
	command := stored.Data
	m.s.check(stored.SetValue(batch, encodeRecentKey(m.latest.count+1), command))
	serial := binary.BigEndian.Uint64(command)
	m.s.checker.observeReceipt(m.latest.extend(command))
	requireUnique(m.s.checker.commands, serial, m.latest.count+1, "duplicate: command %d was applied as numbers %d and %d")
	m.s.checker.ranks[m.latest.count+1] = rankSerial(command)
	m.s.observeProgress(m.host, serial)
	if number := m.latest.count + 1; encodeSlotValue(number) == nil {
		m.s.check(batch.Delete(encodeSlotKey(number), nil))
	} else {
		m.s.check(batch.Set(encodeSlotKey(number), encodeSlotValue(number), nil))
	}
	return m.listMachine.ApplyCommand(segment.Command{Data: command}, batch)
}

// propose submits a new command. onAcknowledged may be nil.
func (s *simulation) propose(p *process, onAcknowledged func()) {
	s.commandCount++
	command := append(binary.BigEndian.AppendUint64(nil, s.commandCount), make([]byte, s.random.IntN(40))...)
	k := s.checker
	minCount := s.checker.visibleCount + 1
	serial := s.commandCount
	p.step(func(c *core) {
		data := appendEntryData(nil, command)
		defer clear(data) // Node.Propose reuses it.
		c.propose(data, func(result any, err error) {
			if err != nil {
				return
			}
			if count := result.(receipt).count; count < minCount || count != k.commands[serial] {
				failf("lost data: command %d was acknowledged as number %d, expected %d and at least %d", serial, count, k.commands[serial], minCount)
			}
			k.visibleCount = max(k.visibleCount, result.(receipt).count)
			s.statistics["acknowledgements"]++
			s.trace("acknowledge command %d as number %d", serial, result.(receipt).count)
			if onAcknowledged != nil {
				onAcknowledged()
			}
		})
	})
}

// rankCount is the number of ranks that commands have in turn.
const rankCount = 4

func rankSerial(command []byte) uint64 { return binary.BigEndian.Uint64(command) % rankCount }

// read checks linearizability: a read sees at least what any client saw before it began.
// Every third one may skip the commands above some rank.
func (s *simulation) read(p *process, onFinished func()) {
	k := s.checker
	minCount := s.checker.visibleCount
	start := s.now
	maxRank := uint64(math.MaxUint64)
	if k.readCount++; k.readCount%3 == 0 {
		maxRank = k.readCount % rankCount
	}
	for minCount > 0 && k.ranks[minCount] > maxRank {
		minCount--
	}
	visibleCount := k.visibleCount
	p.step(func(c *core) {
		c.read(maxRank, func(_ any, err error) {
			if err != nil {
				return
			}
			if count := p.machine.latest.count; count < minCount {
				failf("stale read: %s shows %d commands, but %d were visible at %v", p.host.Address, count, minCount, start.Round(time.Millisecond))
			}
			if p.machine.latest.count < visibleCount {
				s.statistics["reads that skipped commands"]++
			}
			k.visibleCount = max(k.visibleCount, p.machine.latest.count)
			s.statistics["reads"]++
			if onFinished != nil {
				onFinished()
			}
		})
	})
}
