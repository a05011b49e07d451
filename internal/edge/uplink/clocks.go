package uplink

import (
	"net/netip"
	"slices"
	"time"

	"github.com/rivermark/sketchmon/internal/traffic"
)

// Clocks holds a reading of each connected coordinator that has stated its time.
type Clocks struct {
	readings []clockReading
	// minOffsetCount is how many readings must show an offset to prove it.
	minOffsetCount int
	// awaitsSecondReading is set if the only reading is that of one coordinator of several, unless that has
	// led for secondReadingTimeout and another coordinator's clock agrees with its own.
	awaitsSecondReading bool
}

// secondReadingTimeout lets an edge with a leader dial each other coordinator twice.
const secondReadingTimeout = 25 * time.Second

// ClockState is what the coordinators' clocks show about another.
type ClockState int

// The states.
const (
	// ClockUnknown means that there is no reading, or that a single coordinator of several disagrees.
	ClockUnknown ClockState = iota
	// ClockPlausible means that half of the readings agree, or so far only one coordinator, which may share the edge's machine.
	ClockPlausible
	ClockRight
	// ClockWrong means a certain offset of more than traffic.ClockTolerance.
	ClockWrong
)

// IsLoopback reports whether address is a loopback IP address with a port.
func IsLoopback(address string) bool {
	parsed, err := netip.ParseAddrPort(address)
	return err == nil && parsed.Addr().IsLoopback()
}

// countCoordinators returns the least number of coordinators that the links can lead to. A loopback address
// beside advertised ones is a second address of one of those. u.mutex must be held.
func (u *Uplink) countCoordinators() int {
	loopbackCount := 0
	for _, l := range u.links {
		if IsLoopback(l.address) {
			loopbackCount++
		}
	}
	return max(loopbackCount, len(u.links)-loopbackCount)
}

// ReadClocks returns the current readings.
func (u *Uplink) ReadClocks() Clocks {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	clocks := Clocks{minOffsetCount: min(2, u.countCoordinators())}
	for _, l := range u.links {
		if !l.clock.receivedAt.IsZero() {
			clocks.readings = append(clocks.readings, l.clock)
			isSufficient := l == u.leader && time.Since(u.ledSince) >= secondReadingTimeout && !l.clock.isUncorroborated
			clocks.awaitsSecondReading = len(clocks.readings) < clocks.minOffsetCount && !isSufficient
		}
	}
	return clocks
}

// HasClockOffset reports whether most connected coordinators differ from the edge's clock, even if they are too few to prove it wrong.
func (u *Uplink) HasClockOffset() bool {
	clocks := u.ReadClocks()
	state := clocks.Judge(u.config.Now())
	return !clocks.IsEmpty() && state != ClockRight && state != ClockPlausible
}

// Judge returns the state of a clock that now shows edgeTime. One coordinator with a wrong clock is outvoted by the other two.
func (c Clocks) Judge(edgeTime time.Time) ClockState {
	offsetCount := 0
	for _, reading := range c.readings {
		if reading.computeMinOffset(edgeTime) > traffic.ClockTolerance {
			offsetCount++
		}
	}
	switch {
	case len(c.readings) == 0:
		return ClockUnknown
	case 2*offsetCount == len(c.readings), offsetCount == 0 && c.awaitsSecondReading:
		return ClockPlausible
	case 2*offsetCount < len(c.readings):
		return ClockRight
	case offsetCount < c.minOffsetCount:
		return ClockUnknown
	default:
		return ClockWrong
	}
}

// IsEmpty reports whether no coordinator has stated its time.
func (c Clocks) IsEmpty() bool { return len(c.readings) == 0 }

// EstimateTime returns the median of the coordinators' current times, or the earlier of two. c must not be empty.
func (c Clocks) EstimateTime() time.Time {
	times := make([]time.Time, len(c.readings))
	for index, reading := range c.readings {
		times[index] = reading.estimateTime()
	}
	slices.SortFunc(times, time.Time.Compare)
	return times[(len(times)-1)/2]
}

// releaseSummaries has the spool's held summaries decided, if l is the leader and any coordinator has stated its time.
func (u *Uplink) releaseSummaries(l *link) {
	if !u.config.Spool.HasHeld() {
		return
	}
	u.mutex.Lock()
	isLeader := l == u.leader && !l.isConfiguring
	u.mutex.Unlock()
	if clocks := u.ReadClocks(); isLeader && !clocks.IsEmpty() {
		u.config.ReleaseSummaries(clocks)
	}
}
