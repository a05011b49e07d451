package replica

import (
	"testing"
	"time"
)

// throttle stops the process of h for stoppedDuration in every period, while isThrottled. Like Node.sampleStalls,
// it passes samples to the core.
func (s *simulation) throttle(h *host, stoppedDuration, period time.Duration, isThrottled func() bool) {
	p := h.process
	var stop, sample func()
	stop = func() {
		if isThrottled() {
			p.pausedUntil = s.now + stoppedDuration
		}
		s.schedule(period, stop)
	}
	sample = func() {
		start, interval := s.now, s.drawDuration(p.core.stalls.chooseMaxInterval())
		p.schedule(interval, func() {
			p.step(func(c *core) {
				c.stalls.addSample(stallSample{elapsed: s.now - start, delay: s.now - start - interval})
			})
			sample()
		})
	}
	s.schedule(s.drawDuration(period), stop)
	sample()
}

// runThrottleSeeds calls script once all members are stable. A host gets 7% of its run time while isThrottled.
func runThrottleSeeds(t *testing.T, script func(s *simulation, first, second *host, isThrottled *func(*host) bool)) {
	runPlacementSeeds(t, func(s *simulation, first, second *host) {
		isThrottled := func(*host) bool { return false }
		period := chooseOne(s, 100*time.Millisecond, 250*time.Millisecond, 500*time.Millisecond)
		for _, h := range s.hosts {
			s.throttle(h, period*93/100, period, func() bool { return isThrottled(h) })
		}
		s.runTransfers(25 * time.Second)
		script(s, first, second, &isThrottled)
	})
}

func (s *simulation) requireLeaderCount(expected int) {
	if actual := len(s.checker.leaders); actual != expected {
		failf("at %v, %d leaders were elected, expected %d: %v", s.now, actual, expected, s.checker.leaders)
	}
}

func TestSlowLeaderHandsOverUntilItsHoldEnds(t *testing.T) {
	runThrottleSeeds(t, func(s *simulation, first, second *host, isThrottled *func(*host) bool) {
		*isThrottled = func(h *host) bool { return h == first }
		s.runTransfers(15 * time.Second)
		s.requireLeader(second)
		s.runTransfers(time.Minute)
		*isThrottled = func(*host) bool { return false }
		s.runTransfers(minHoldDuration - 80*time.Second)
		s.requireLeaderCount(2)
		s.runTransfers(30 * time.Second)
		s.requireLeader(first)
		s.requireLeaderCount(3)
	})
}

func TestSlowLeaderHandsOverDespiteGapsInItsContact(t *testing.T) {
	runThrottleSeeds(t, func(s *simulation, first, second *host, isThrottled *func(*host) bool) {
		*isThrottled = func(h *host) bool { return h == first }
		for range 15 {
			for id, follower := range first.process.core.peers {
				follower.activeTick = first.process.core.tickCount
				first.process.core.peers[id] = follower
			}
			s.runTransfers(time.Second)
		}
		s.requireLeader(second)
	})
}

func TestSlowLeaderPassesOverASlowFollower(t *testing.T) {
	runThrottleSeeds(t, func(s *simulation, first, second *host, isThrottled *func(*host) bool) {
		*isThrottled = func(h *host) bool { return h == second }
		s.runTransfers(10 * time.Second)
		*isThrottled = func(h *host) bool { return h == first || h == second }
		s.runTransfers(time.Minute)
		s.requireLeader(s.findHost(s.leaderPreference[2]))
		s.requireLeaderCount(2)
	})
}

func TestLeaderStaysWhileAllMembersAreSlow(t *testing.T) {
	runThrottleSeeds(t, func(s *simulation, _, _ *host, isThrottled *func(*host) bool) {
		*isThrottled = func(*host) bool { return true }
		s.runTransfers(3 * time.Minute)
		s.requireLeaderCount(1)
	})
}

// A CPU quota throttles whichever member has the leader's load.
func TestEachMemberLeadsOnceWhileOnlyLeadersAreSlow(t *testing.T) {
	runThrottleSeeds(t, func(s *simulation, _, _ *host, isThrottled *func(*host) bool) {
		*isThrottled = func(h *host) bool { return h.process.core.isRaftLeader() }
		s.runTransfers(4 * time.Minute)
		s.requireLeaderCount(3)
	})
}

func TestSlowFollowerTakesOverFromAnExcludedLeader(t *testing.T) {
	runThrottleSeeds(t, func(s *simulation, first, second *host, isThrottled *func(*host) bool) {
		*isThrottled = func(h *host) bool { return h != first }
		s.runTransfers(20 * time.Second)
		first.process.step(func(c *core) { c.transferToPreferred(first.Name) })
		s.runFor(3 * time.Second)
		s.requireLeader(second)
	})
}

// A member of release 94e35a2e sends no stall_percent, and ignores that of the others.
func TestEarlierReleaseDoesNotHandBackToASlowMember(t *testing.T) {
	runPlacementSeeds(t, func(s *simulation, first, second *host) {
		s.isDropped = func(_ *host, message outgoing) bool {
			message.envelope.StallPercent = nil
			return false
		}
		s.runFor(time.Second)
		for _, h := range s.hosts {
			for id, member := range h.process.core.peers {
				member.stallPercent = nil
				h.process.core.peers[id] = member
			}
		}
		s.throttle(first, 93*time.Millisecond, 100*time.Millisecond, func() bool { return true })
		s.runTransfers(3 * time.Minute)
		s.requireLeader(second)
		s.requireLeaderCount(2)
	})
}

// The leader's load needs 4 cores. A quota stalls it, and a lack of cores only fills them.
func TestSaturatedLeaderHandsOverOnlyToAMemberWithMoreCores(t *testing.T) {
	for name, test := range map[string]struct {
		coreCounts    [3]uint32
		delay         time.Duration
		expectedIndex int
	}{
		"quota":               {[3]uint32{2, 2, 8}, 50 * time.Millisecond, 2},
		"few cores":           {[3]uint32{2, 8, 8}, 0, 1},
		"equal members":       {[3]uint32{2, 2, 2}, 50 * time.Millisecond, 0},
		"similar members":     {[3]uint32{2, 3, 3}, 0, 0},
		"unsaturated leader":  {[3]uint32{8, 32, 32}, 0, 0},
		"of earlier releases": {[3]uint32{2, 0, 0}, 0, 0},
	} {
		t.Run(name, func(t *testing.T) {
			runPlacementSeeds(t, func(s *simulation, _, _ *host) {
				for range 60 {
					for index, name := range s.leaderPreference {
						s.findHost(name).process.step(func(c *core) {
							sample := stallSample{elapsed: time.Second, coreCount: test.coreCounts[index]}
							if c.isRaftLeader() && sample.coreCount < 4 {
								sample.cpuTime, sample.delay = time.Duration(sample.coreCount)*(time.Second-10*test.delay), test.delay
							} else if c.isRaftLeader() {
								sample.cpuTime = 4 * time.Second
							}
							c.stalls.addSample(sample)
						})
					}
					s.runTransfers(time.Second)
				}
				s.requireLeader(s.findHost(s.leaderPreference[test.expectedIndex]))
				s.requireLeaderCount(1 + min(test.expectedIndex, 1))
			})
		})
	}
}

func TestOnePauseOrOwnLoadMakesNoMemberSlow(t *testing.T) {
	var paused, busy stalls
	paused.addSample(stallSample{elapsed: time.Hour, delay: time.Hour})
	for range 1000 {
		busy.addSample(stallSample{elapsed: time.Second, delay: time.Second, cpuTime: time.Second, coreCount: 8})
	}
	if paused.measurePercent() >= slowPercent || busy.measurePercent() != 0 {
		t.Errorf("stalled %d%% after a pause and %d%% under load, expected under %d%% and 0%%", paused.measurePercent(), busy.measurePercent(), slowPercent)
	}
}

func TestHoldDoublesUntilALeaderHasLasted(t *testing.T) {
	var s stalls
	for index, step := range []struct{ elapsed, expected time.Duration }{
		{0, 5}, {1, 5}, {6, 10}, {11, 20}, {21, 40}, {41, 80}, {81, 80}, {161, 5},
	} {
		s.addSample(stallSample{elapsed: step.elapsed * time.Minute})
		if s.startHold(); s.holdDuration != step.expected*time.Minute {
			t.Errorf("hold %d lasts %v, expected %v", index, s.holdDuration, step.expected*time.Minute)
		}
	}
}
