package edge

import (
	"cmp"
	"os"
	"path/filepath"
	"time"

	"github.com/rivermark/sketchmon/internal/edge/join"
	"github.com/rivermark/sketchmon/internal/edge/uplink"
	"github.com/rivermark/sketchmon/internal/setup/configfile"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/internal/wait"
)

// clockState is what the epoch loop knows about the wall clock.
type clockState struct {
	// isClockVerified is set while the wall clock has not stepped since it agreed with the coordinators'.
	isClockVerified bool
	// verifiedUptime is when it last agreed, and storedUptime the value of that in clockFileName.
	verifiedUptime, storedUptime time.Duration
	// verifiedSlew is the result of Config.ReadSlew at verifiedUptime. It is nil if an earlier release has stored that.
	verifiedSlew *time.Duration
	// clockWrites has the content that clockFileName has yet to get, which is nil if the clock is not verified.
	clockWrites chan *verifiedClock
}

// checkClock compares the wall clock with the coordinators', for an epoch that has ended. It returns the
// reason for which that epoch is missing, if any, and whether the edge has a summary of it at all.
func (e *edge) checkClock(ended openEpoch) (missing traffic.Reason, hasSummary bool) {
	clocks := e.uplink.ReadClocks()
	if clocks.IsEmpty() {
		if e.isClockVerified && e.storedUptime != e.verifiedUptime {
			e.queueClockWrite()
		}
		return ended.missing, true
	}
	state := clocks.Judge(e.Now())
	if e.setClockVerified(state == uplink.ClockRight || state == uplink.ClockPlausible && e.isClockVerified); !e.isClockVerified {
		e.uplink.ProbeClocks()
	}
	switch missing = ended.missing; state {
	case uplink.ClockUnknown, uplink.ClockPlausible:
		return missing, true
	case uplink.ClockWrong:
		missing = cmp.Or(missing, traffic.ReasonClockOffset)
	}
	return missing, missing == "" || !precedesRun(ended.epoch, clocks, e.ReadUptime().Elapsed-e.startUptime)
}

// clockFileName holds the verifiedClock of the last run, while that is confirmed.
const clockFileName = "clock"

// verifiedClock identifies a wall clock within one boot. A step changes its BootTime.
type verifiedClock struct {
	BootID   string    `yaml:"boot_id"`
	BootTime time.Time `yaml:"boot_time"`
	// Uptime is that of a confirmation, and of the last one once no coordinator is connected.
	Uptime time.Duration  `yaml:"uptime"`
	Slew   *time.Duration `yaml:"slew,omitempty"`
}

// setClockVerified also stores a change for the next run. If that fails, that run holds its summaries.
func (e *edge) setClockVerified(isVerified bool) {
	if isVerified {
		e.verifiedUptime, e.verifiedSlew = e.ReadUptime().Elapsed, new(e.ReadSlew())
	}
	if isVerified != e.isClockVerified {
		e.isClockVerified = isVerified
		e.queueClockWrite()
	}
}

// queueClockWrite replaces the element of e.clockWrites, so that the epoch loop never waits for the disk.
func (e *edge) queueClockWrite() {
	var clock *verifiedClock
	if e.isClockVerified {
		uptime, bootTime := e.readBootTime()
		clock, e.storedUptime = &verifiedClock{uptime.BootID, bootTime.UTC(), e.verifiedUptime, e.verifiedSlew}, e.verifiedUptime
	}
	select {
	case <-e.clockWrites:
	default:
	}
	e.clockWrites <- clock
}

// storeClocks applies e.clockWrites until that is closed.
func (e *edge) storeClocks() {
	path := filepath.Join(e.DataDirectory, clockFileName)
	for clock := range e.clockWrites {
		if clock == nil {
			_ = os.Remove(path)
		} else {
			_ = configfile.Save(path, clock)
		}
	}
}

// loadVerifiedClock takes the clock as confirmed if an earlier run of this boot did, and it has not stepped since.
func (e *edge) loadVerifiedClock() {
	stored, err := wait.StartCall(func() (stored verifiedClock, err error) {
		err = configfile.Load(filepath.Join(e.DataDirectory, clockFileName), &stored)
		return stored, err
	}).WaitFor(DiskTimeout)
	uptime, bootTime := e.readBootTime()
	e.isClockVerified = err == nil && stored.BootID == uptime.BootID && bootTime.Sub(stored.BootTime).Abs() <= maxClockSkew
	e.verifiedUptime, e.storedUptime, e.verifiedSlew = stored.Uptime, stored.Uptime, stored.Slew
}

// precedesRun reports whether, by clocks, epoch had ended when a run that is now runAge old began. Under a clock
// that is behind, a missing summary of such an epoch would conflict with that of the machine that this one replaces.
func precedesRun(epoch traffic.Epoch, clocks uplink.Clocks, runAge time.Duration) bool {
	return epoch < traffic.EpochAt(clocks.EstimateTime().Add(-runAge-traffic.ClockTolerance))
}

// readBootTime returns the uptime, and its origin by the wall clock.
func (e *edge) readBootTime() (join.Uptime, time.Time) {
	for {
		start := time.Now()
		uptime, wall := e.ReadUptime(), e.Now()
		if time.Since(start) <= maxClockSkew {
			return uptime, wall.Add(-uptime.Elapsed)
		}
	}
}
