package edge_test

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/edge/join"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/ingestpb"
)

// restartOffline starts the edge again in epoch 0, with a clock that is off by offset and without a coordinator.
func (f *fixture) restartOffline(offset time.Duration) {
	f.stopEdge()
	f.setAllSilent(true)
	f.clockOffset.Store(int64(offset))
	f.startEdge()
}

func TestSummariesOfAnOfflineEdgeCountOnlyIfItsClockWasRight(t *testing.T) {
	for name, test := range map[string]struct {
		offset                            time.Duration
		isCorrected, restarts, isRebooted bool
		expected                          []traffic.Reason
	}{
		"right":                  {expected: []traffic.Reason{started, covered, covered, covered}},
		"right, with a restart":  {restarts: true, expected: []traffic.Reason{started, covered, covered, covered}},
		"right, with a reboot":   {restarts: true, isRebooted: true, expected: []traffic.Reason{noSummary, noSummary, noSummary, noSummary}},
		"ahead":                  {offset: 10 * time.Second, expected: []traffic.Reason{noSummary, started, clockOffset, clockOffset}},
		"ahead, with a restart":  {offset: 10 * time.Second, restarts: true, expected: []traffic.Reason{noSummary, started, clockOffset, clockOffset}},
		"ahead, then corrected":  {offset: 10 * time.Second, isCorrected: true, expected: []traffic.Reason{noSummary, started, clockOffset, clockOffset}},
		"behind, then corrected": {offset: -time.Second, isCorrected: true, expected: []traffic.Reason{started, clockOffset, clockOffset, clockOffset}},
	} {
		t.Run(name, func(t *testing.T) {
			runFixture(t, func(_ *testing.T, f *fixture) {
				var bootID atomic.Value
				bootID.Store("first")
				start := time.Now()
				f.config.ReadUptime = func() join.Uptime { return join.Uptime{BootID: bootID.Load().(string), Elapsed: time.Since(start)} }
				f.restartOffline(test.offset)
				f.sleepUntil(45)
				if test.isCorrected {
					f.clockOffset.Store(0)
				}
				if test.restarts {
					f.stopEdge()
					if test.isRebooted {
						bootID.Store("second")
					}
					f.startEdge()
				}
				f.setAllSilent(false)
				f.sleepUntil(90)
				f.expectReasons(test.expected...)
			})
		})
	}
}

func TestClockOffsetOutlastsTheStreamsThatShowedIt(t *testing.T) {
	runFixture(t, func(_ *testing.T, f *fixture) {
		f.sleepUntil(15)
		f.clockOffset.Store(int64(2 * time.Second))
		f.sleepUntil(25)
		f.setAllSilent(true)
		f.sleepUntil(85)
		f.setAllSilent(false)
		f.sleepUntil(130)
		f.expectReasons(started, clockStep, clockOffset, clockOffset, clockOffset, clockOffset, clockOffset, clockOffset, clockOffset)
	})
}

func TestClockStepDuringAnOutageMakesTheLaterEpochsMissing(t *testing.T) {
	runFixture(t, func(_ *testing.T, f *fixture) {
		f.sleepUntil(24)
		f.setAllSilent(true)
		f.sleepUntil(29)
		f.clockOffset.Store(int64(20 * time.Second))
		f.sleepUntil(94)
		f.setAllSilent(false)
		f.sleepUntil(150)
		f.expectReasons(started, covered, clockStep, noSummary, clockStep, clockOffset, clockOffset, clockOffset, clockOffset, clockOffset, clockOffset, clockOffset)
	})
}

func TestVerifiedClockNeedsNoCoordinatorAfterAReboot(t *testing.T) {
	runFixture(t, func(_ *testing.T, f *fixture) {
		f.sleepUntil(15)
		f.setAllSilent(true)
		f.sleepUntil(25)
		f.stopEdge()
		f.startEdge()
		f.sleepUntil(65)
		f.stopEdge()
		f.config.ReadUptime = func() join.Uptime { return join.Uptime{BootID: "second"} }
		f.startEdge()
		f.setAllSilent(false)
		f.sleepUntil(90)
		f.expectReasons(started, covered, started, covered, covered, covered)
	})
}

// The mock fails the test if an epoch is sent with two contents.
func TestReplacementWithASlowClockSendsNoEpochOfItsPredecessor(t *testing.T) {
	for _, isOffline := range []bool{false, true} {
		runFixture(t, func(t *testing.T, f *fixture) {
			f.sleepUntil(53)
			f.stopEdge()
			f.config.DataDirectory = t.TempDir()
			f.setAllSilent(isOffline)
			f.clockOffset.Store(int64(-30 * time.Second))
			f.startEdge()
			f.sleepUntil(75)
			f.clockOffset.Store(0)
			f.sleepUntil(95)
			f.setAllSilent(false)
			f.sleepUntil(130)
			f.expectReasons(started, covered, covered, covered, covered, noSummary, noSummary, clockStep, covered)
		})
	}
}

func TestCoordinatorWithoutAQuorumCannotCondemnTheClock(t *testing.T) {
	runFixture(t, func(_ *testing.T, f *fixture) {
		f.sleepUntil(15)
		f.setAllSilent(true)
		f.sleepUntil(45)
		lone := f.coordinators["a:1"]
		f.change(func() { f.leader, lone.isSilent, lone.clockOffset = "", false, -time.Minute })
		f.sleepUntil(105)
		f.change(func() { f.leader, f.term, lone.clockOffset = "b:1", 2, 0 })
		f.setAllSilent(false)
		f.sleepUntil(150)
		f.expectReasons(started, covered, covered, covered, covered, covered, covered, covered, covered, covered)
	})
}

func TestOneCoordinatorCannotCondemnHeldSummaries(t *testing.T) {
	runFixture(t, func(_ *testing.T, f *fixture) {
		f.restartOffline(0)
		f.sleepUntil(35)
		leader := f.coordinators["a:1"]
		f.change(func() { leader.isSilent, leader.clockOffset = false, time.Minute })
		f.sleepUntil(65)
		f.setAllSilent(false)
		f.sleepUntil(100)
		f.expectReasons(started, covered, covered, covered, covered, covered, covered)
	})
}

// driftOffline cuts the edge off from 15 s until the middle of epoch epochCount, and adds drift to its clock in each epoch.
func (f *fixture) driftOffline(epochCount int, drift time.Duration) {
	f.sleepUntil(15)
	f.setAllSilent(true)
	for epoch := 2; epoch <= epochCount; epoch++ {
		f.sleepUntil(5 + 10*float64(epoch))
		f.clockOffset.Add(int64(drift))
	}
}

// At 400 ppm, the clock is 500 ms off in epoch 126.
func TestDriftDuringAnOutageMarksOnlyTheShiftedEpochs(t *testing.T) {
	const epochCount = 140
	for name, test := range map[string]struct {
		drift                   time.Duration
		isCorrected, isRebooted bool
		expectedLast            traffic.Reason
	}{
		"no drift":               {expectedLast: covered},
		"no drift, and a reboot": {isRebooted: true, expectedLast: covered},
		"ahead":                  {drift: 4 * time.Millisecond, expectedLast: clockOffset},
		"behind, then corrected": {drift: -4 * time.Millisecond, isCorrected: true, expectedLast: clockOffset},
	} {
		t.Run(name, func(t *testing.T) {
			runFixture(t, func(t *testing.T, f *fixture) {
				f.stopEdge()
				f.announceClockMark(true)
				start, bootID := time.Now(), "first"
				f.config.ReadUptime = func() join.Uptime {
					return join.Uptime{BootID: bootID, Elapsed: time.Since(start)}
				}
				f.startEdge()
				f.driftOffline(epochCount, test.drift)
				if test.isCorrected {
					f.clockOffset.Store(0)
				}
				if test.isRebooted {
					f.stopEdge()
					bootID = "second"
					f.startEdge()
				}
				f.setAllSilent(false)
				f.sleepUntil(10*epochCount + 60)
				f.expectReasons(append([]traffic.Reason{started}, slices.Repeat([]traffic.Reason{covered}, 115)...)...)
				if actual := f.findHeader(epochCount - 1).Missing; actual != test.expectedLast {
					t.Errorf("the last epoch of the outage has reason %q, expected %q", actual, test.expectedLast)
				}
			})
		})
	}
}

// At 2,000 ppm the clock gains 0.6 s, in steps that are each too small to be noticed. It passes the tolerance in epoch 26.
func TestFastDriftEarlyInAnOutageIsMarked(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		const epochCount = 31
		f.announceClockMark(true)
		f.driftOffline(epochCount, 20*time.Millisecond)
		f.sleepUntil(15 + 10*epochCount)
		f.setAllSilent(false)
		f.sleepUntil(80 + 10*epochCount)
		f.expectUnverified(20, 0, 0)
		if header := f.findHeader(epochCount - 1); header.Missing != covered || !header.IsClockUnverified {
			t.Errorf("the last epoch of the outage has reason %q and IsClockUnverified %t, expected its counts with the mark", header.Missing, header.IsClockUnverified)
		}
	})
}

func (f *fixture) announceClockMark(isAccepted bool) {
	f.change(func() {
		f.configuration = &ingestpb.Configuration{CoordinatorAddresses: f.config.Credential.Coordinators, AcceptsUnverifiedClock: isAccepted}
	})
}

// expectUnverified checks that exactly the epochs from first to last, of the first epochCount, are counted with the mark for that.
func (f *fixture) expectUnverified(epochCount, first, last traffic.Epoch) {
	f.t.Helper()
	for epoch := traffic.Epoch(1); epoch < epochCount; epoch++ {
		if header := f.findHeader(epoch); header.Missing != covered || header.IsClockUnverified != (first <= epoch && epoch <= last) {
			f.t.Errorf("epoch %d has reason %q and IsClockUnverified %t, expected the mark from %d to %d", epoch, header.Missing, header.IsClockUnverified, first, last)
		}
	}
}

// The clock gains 4 ms in each epoch up to 140. NTP then slews it back, by 20 ms in each, before the edge returns.
// It is at least 500 ms off from epoch 126 to 142. NTP also corrects a slow oscillator by 400 ppm throughout, which is no error.
func TestDriftThatIsSlewedBackMarksTheShiftedEpochs(t *testing.T) {
	runFixture(t, func(_ *testing.T, f *fixture) {
		const epochCount, slewEpochCount = 140, 28
		f.stopEdge()
		f.announceClockMark(true)
		start := time.Now()
		// Linux slews the uptime with the wall clock.
		f.config.ReadUptime = func() join.Uptime {
			return join.Uptime{BootID: "first", Elapsed: time.Since(start) + time.Duration(f.clockOffset.Load())}
		}
		f.config.ReadSlew = func() time.Duration { return time.Since(start)/2500 + time.Duration(f.clockOffset.Load()) }
		f.startEdge()
		f.driftOffline(epochCount, 4*time.Millisecond)
		for epoch := epochCount + 1; epoch <= epochCount+slewEpochCount; epoch++ {
			f.sleepUntil(5 + 10*float64(epoch))
			f.clockOffset.Add(int64(-20 * time.Millisecond))
		}
		f.setAllSilent(false)
		f.sleepUntil(10*(epochCount+slewEpochCount) + 60)
		f.expectUnverified(epochCount+slewEpochCount, 126, 142)
	})
}

// The last confirmation is at the end of epoch 0, and lasts for 100 epochs.
func TestRebootMarksTheEpochsThatMayHaveDrifted(t *testing.T) {
	for _, isAccepted := range []bool{true, false} {
		runFixture(t, func(t *testing.T, f *fixture) {
			const epochCount = 140
			f.stopEdge()
			f.announceClockMark(isAccepted)
			start := time.Now()
			f.config.ReadUptime = func() join.Uptime { return join.Uptime{BootID: "first", Elapsed: time.Since(start)} }
			f.startEdge()
			f.driftOffline(epochCount, 4*time.Millisecond)
			f.stopEdge()
			f.config.ReadUptime = func() join.Uptime { return join.Uptime{BootID: "second"} }
			f.clockOffset.Store(0)
			f.startEdge()
			f.setAllSilent(false)
			f.sleepUntil(10*epochCount + 60)
			if isAccepted {
				f.expectUnverified(epochCount, 103, epochCount)
			} else if actual := f.findHeader(epochCount - 1).Missing; actual != noSummary {
				t.Errorf("a shard that cannot read the mark has got an epoch with reason %q", actual)
			}
		})
	}
}

// No clock links the first boot to the second, and the spool has no earlier epoch, so another host may have reported these.
func TestSecondOfflineBootOfANewHostLeavesTheEpochsOfTheFirstMissing(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.restartOffline(0)
		f.sleepUntil(25)
		f.stopEdge()
		f.config.ReadUptime = func() join.Uptime { return join.Uptime{BootID: "second"} }
		f.startEdge()
		f.setAllSilent(false)
		f.sleepUntil(70)
		if actual := f.findHeader(1).Missing; actual != noSummary {
			t.Errorf("epoch 1 has reason %q, expected %q", actual, noSummary)
		}
	})
}

// The mock fails the test if an epoch is sent with two contents.
func TestSecondOfflineBootSendsTheEpochsOfTheFirstAsUnverified(t *testing.T) {
	for offset, expected := range map[time.Duration][]traffic.Epoch{0: {4, 5, 6}, -time.Minute: nil, 30 * time.Second: nil} {
		runFixture(t, func(t *testing.T, f *fixture) {
			boot := func(id string, offset time.Duration) {
				f.stopEdge()
				start := time.Now()
				f.clockOffset.Store(int64(offset))
				f.config.ReadUptime = func() join.Uptime { return join.Uptime{BootID: id, Elapsed: time.Since(start)} }
				f.startEdge()
			}
			f.announceClockMark(true)
			f.sleepUntil(34)
			f.setAllSilent(true)
			boot("first", offset)
			f.sleepUntil(74)
			boot("second", 0)
			f.setAllSilent(false)
			f.sleepUntil(150)
			var actual []traffic.Epoch
			for epoch := traffic.Epoch(-5); epoch < 14; epoch++ {
				if f.findHeader(epoch).IsClockUnverified {
					actual = append(actual, epoch)
				}
			}
			if f.expectReasons(started, covered, covered); !slices.Equal(actual, expected) {
				t.Errorf("with an offset of %s, the epochs %v are unverified, expected %v", offset, actual, expected)
			}
		})
	}
}
