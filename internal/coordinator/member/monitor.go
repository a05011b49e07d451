package member

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/peerpb"
)

// unreachableAge is the age at which a member's last report is no longer shown.
const unreachableAge = 1500 * time.Millisecond

// Report is what a coordinator tells the others about itself.
type Report struct {
	*peerpb.Report
	// createdAt is on the receiver's monotonic clock.
	createdAt time.Time
}

// Time returns the sender's wall clock at the time of the report.
func (r Report) Time() time.Time { return time.Unix(0, r.GetUnixNanoseconds()) }

// readClock advances Time with the local monotonic clock.
func (r Report) readClock() time.Time { return r.Time().Add(time.Since(r.createdAt)) }

// Monitor holds the last report of every other coordinator, and derives the
// shard's clock from them. It is safe for concurrent use.
type Monitor struct {
	readLocalClock func() time.Time
	// shardReports holds the reports of the other members of this shard, however old.
	shardReports atomic.Pointer[[]Report]
	// shardCallTimes maps the number of a shard to the time.Time of its last call.
	shardCallTimes sync.Map
	// statedShardCount is the highest argument of NoteShardCount while the roster has been unconfirmed.
	statedShardCount atomic.Int32

	mutex sync.Mutex
	peers map[string]peerRecord
	// suspects holds the numbers of the shards that the next round polls.
	suspects map[int]bool
	// changed is closed at the next call of SignalChange.
	changed chan struct{}
}

// peerRecord is what the polls have shown of one coordinator.
type peerRecord struct {
	report Report
	// polledAt is the start of the last poll that has ended.
	polledAt time.Time
	// failingSince is zero unless the last poll failed.
	failingSince time.Time
	// repliedAt is the start of the poll that has returned report.
	repliedAt time.Time
	// roundTrip is the shortest that any poll took. lastRoundTrip is that of report, or 0 after maxPollTimeout of failures.
	roundTrip, lastRoundTrip time.Duration
}

func (r peerRecord) chooseTimeout() time.Duration {
	return min(max(r.lastRoundTrip*3/2, PollTimeout), maxPollTimeout)
}

func (r peerRecord) isFailing() bool { return !r.failingSince.IsZero() }

// NewMonitor returns a monitor without reports. now reads this machine's wall clock.
func NewMonitor(now func() time.Time) *Monitor {
	m := &Monitor{readLocalClock: now, peers: map[string]peerRecord{}, suspects: map[int]bool{}, changed: make(chan struct{})}
	m.shardReports.Store(&[]Report{})
	return m
}

// ReadLocalClock reads this machine's wall clock alone.
func (m *Monitor) ReadLocalClock() time.Time { return m.readLocalClock() }

// ReadClock returns the median of the clocks of the shard's members, so that one wrong
// clock of three has no effect. A member that is down keeps its vote: its last reading
// advances with the local monotonic clock. Of two readings, the earlier is used.
func (m *Monitor) ReadClock() time.Time {
	var buffer [5]time.Time // Every summary and query reads the clock, so this stays on the stack.
	readings := m.sortReadings(buffer[:0])
	return readings[(len(readings)-1)/2]
}

// ReadClockForEdges is ReadClock, except that of two middle readings it takes the one nearer to this machine's.
// Two members then do not both state the wrong clock of one, for which edges would discard their counts.
// isCorroborated is set if another member's clock agrees with the result.
func (m *Monitor) ReadClockForEdges() (now time.Time, isCorroborated bool) {
	var buffer [5]time.Time
	readings := m.sortReadings(buffer[:0])
	now, upper := readings[(len(readings)-1)/2], readings[len(readings)/2]
	if local := m.ReadLocalClock(); local.Sub(now) > upper.Sub(local) {
		now = upper
	}
	agreeing := slices.DeleteFunc(readings, func(reading time.Time) bool { return reading.Sub(now).Abs() > traffic.ClockTolerance })
	return now, len(agreeing) >= 2
}

// ReadClockRange returns the earliest and the latest of the readings of ReadClock. One right clock puts the true time between them.
func (m *Monitor) ReadClockRange() (earliest, latest time.Time) {
	readings := m.sortReadings(nil)
	return readings[0], readings[len(readings)-1]
}

// sortReadings returns the clocks of the shard's members in ascending order, in the empty slice readings.
func (m *Monitor) sortReadings(readings []time.Time) []time.Time {
	readings = append(readings, m.ReadLocalClock().Round(0))
	for _, report := range *m.shardReports.Load() {
		readings = append(readings, report.readClock())
	}
	slices.SortFunc(readings, time.Time.Compare)
	return readings
}

// hasClockOffset reports whether the last reading of any member of this shard differs from the local clock.
func (m *Monitor) hasClockOffset() bool {
	return slices.ContainsFunc(*m.shardReports.Load(), func(report Report) bool {
		return report.readClock().Sub(m.ReadLocalClock()).Abs() > maxClockDrift
	})
}

// findReportedLeader returns the leader that the members of shard have named in the highest term, or "".
func (m *Monitor) findReportedLeader(shard catalog.Shard) string {
	var newest Report
	for _, member := range shard.Members {
		if report := m.findRecord(member.Name).report; report.GetLeader() != "" && report.Term >= newest.GetTerm() {
			newest = report
		}
	}
	return newest.GetLeader()
}

// recordPoll stores the result of a poll of the member name that began at start. report is
// empty if it failed. shardMembers are those of this coordinator's shard. Polls overlap, so one
// that began before that of the stored report changes nothing.
func (m *Monitor) recordPoll(name string, start time.Time, report Report, shardMembers []catalog.Member) (previous, record peerRecord) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if previous, record = m.peers[name], m.peers[name]; start.Before(record.repliedAt) {
		return previous, record
	}
	if start.After(record.polledAt) {
		record.polledAt = start
	}
	switch {
	case report.Report != nil:
		record.report, record.repliedAt, record.failingSince, record.lastRoundTrip = report, start, time.Time{}, time.Since(start)
		if record.roundTrip == 0 || record.lastRoundTrip < record.roundTrip {
			record.roundTrip = record.lastRoundTrip
		}
	case !record.isFailing():
		record.failingSince = start
	case time.Since(record.failingSince) > maxPollTimeout:
		record.lastRoundTrip = 0
	}
	m.peers[name] = record
	var shardReports []Report
	for _, member := range shardMembers {
		if report := m.peers[member.Name].report; report.Report != nil {
			shardReports = append(shardReports, report)
		}
	}
	m.shardReports.Store(&shardReports)
	return previous, record
}

// FindPollTimeout returns how long a small call to any member of shards may take. It is PollTimeout unless one is distant.
func (m *Monitor) FindPollTimeout(shards ...catalog.Shard) time.Duration {
	timeout := PollTimeout
	for _, shard := range shards {
		for _, member := range shard.Members {
			timeout = max(timeout, m.findRecord(member.Name).chooseTimeout())
		}
	}
	return timeout
}

func (m *Monitor) findRecord(name string) peerRecord {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.peers[name]
}

// FindRecentReport returns the last report of the member name, and whether it is younger than
// unreachableAge. That is usual only after RefreshReports.
func (m *Monitor) FindRecentReport(name string) (Report, bool) {
	report := m.findRecord(name).report
	return report, report.Report != nil && time.Since(report.createdAt) < unreachableAge
}

// MayBeReachable is false once polls of member have failed for unreachableAge.
func (m *Monitor) MayBeReachable(member catalog.Member) bool {
	failingSince := m.findRecord(member.Name).failingSince
	return failingSince.IsZero() || time.Since(failingSince) < unreachableAge
}

// mayHaveQuorum is false if most members of shard are unreachable, and none of the others has reported a leader.
func (m *Monitor) mayHaveQuorum(shard catalog.Shard) bool {
	reachableCount := 0
	for _, member := range shard.Members {
		if m.MayBeReachable(member) {
			if reachableCount++; 2*reachableCount > len(shard.Members) || m.findRecord(member.Name).report.GetLeader() != "" {
				return true
			}
		}
	}
	return false
}

// isSilent reports whether the last poll of each member of shard has failed.
func (m *Monitor) isSilent(shard catalog.Shard) bool {
	return !slices.ContainsFunc(shard.Members, func(member catalog.Member) bool { return !m.findRecord(member.Name).isFailing() })
}

// suspectShard has the next round poll the shard with the given number.
func (m *Monitor) suspectShard(number int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.suspects[number] = true
}

func (m *Monitor) takeSuspects() (suspects map[int]bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	suspects, m.suspects = m.suspects, map[int]bool{}
	return suspects
}

// SignalChange ends every Watch.
func (m *Monitor) SignalChange() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	close(m.changed)
	m.changed = make(chan struct{})
}
