package replica

import (
	"flag"
	"slices"
	"testing"
	"time"
)

// These tests measure elections in virtual time, so their bounds are independent of the machine.

var electionSeedCount = flag.Int("election-seeds", 30, "number of seeds of each test of elections")

// runElectionSeeds calls script for each seed, on a group of three that has a leader and is under load.
func runElectionSeeds(t *testing.T, isWideArea bool, script func(s *simulation)) {
	for seed := range uint64(*electionSeedCount) {
		s := newSimulation(seed, 3, noDefect)
		failure := s.execute(func() {
			if isWideArea {
				s.spreadOverRegions()
			}
			for _, h := range s.hosts {
				s.start(h)
			}
			s.waitUntil("a member leads", func() bool { return s.findLeader() != nil })
			s.runFor(2*time.Second + s.drawDuration(time.Second))
			script(s)
		})
		if failure != "" {
			t.Fatalf("seed %d: %s", seed, failure)
		}
	}
}

// proposeBurst has the leader propose a command every 10 ms for duration, as after a boundary.
func (s *simulation) proposeBurst(duration time.Duration) {
	for delay := time.Duration(0); delay < duration; delay += 10 * time.Millisecond {
		s.schedule(delay, func() {
			if leader := s.findLeader(); leader != nil {
				p := leader.process
				p.schedule(0, func() { s.propose(p, nil) })
			}
		})
	}
}

// measureFailover returns the time from a fault of the leader until another member leads.
func (s *simulation) measureFailover(inject func(*simulation, *host)) time.Duration {
	leader, start := s.findLeader(), s.now
	inject(s, leader)
	s.waitUntil("another member leads", func() bool { return s.findLeader() != nil && s.findLeader() != leader })
	return s.now - start
}

func pauseForGood(s *simulation, h *host) { h.process.pausedUntil = s.now + time.Hour }

func TestFailoverAcrossRegions(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]struct {
		inject  func(*simulation, *host)
		timeout time.Duration
	}{
		"killed":  {(*simulation).closeAndKill, 600 * time.Millisecond},
		"paused":  {pauseForGood, 1400 * time.Millisecond},
		"cut off": {(*simulation).isolate, 1400 * time.Millisecond},
	} {
		var durations []time.Duration
		runElectionSeeds(t, true, func(s *simulation) {
			s.proposeBurst(300 * time.Millisecond)
			s.runFor(s.drawDuration(200 * time.Millisecond))
			durations = append(durations, s.measureFailover(fault.inject).Round(time.Millisecond))
		})
		slices.Sort(durations)
		t.Logf("leader %s: median %v, 90th percentile %v, worst %v", name, durations[len(durations)/2], durations[len(durations)*9/10], slices.Max(durations))
		if worst := slices.Max(durations); worst > fault.timeout {
			t.Errorf("leader %s: a failover took %v, expected at most %v", name, worst, fault.timeout)
		}
	}
}

func TestStallsCauseNoRepeatedElection(t *testing.T) {
	t.Parallel()
	const maxStall = 1200 * time.Millisecond
	for name, stall := range map[string]func(*simulation){
		"all links": func(s *simulation) {
			duration := s.drawDuration(maxStall)
			for _, h := range s.hosts {
				s.stallLinks(h, duration)
			}
		},
		"the leader's links, for the longest time": func(s *simulation) { s.stallLinks(s.findLeader(), maxStall) },
		"the leader's links":                       func(s *simulation) { s.stallLinks(s.findLeader(), s.drawDuration(maxStall)) },
		"the leader's process":                     func(s *simulation) { s.findLeader().process.pausedUntil = s.now + s.drawDuration(maxStall) },
	} {
		for _, isWideArea := range []bool{false, true} {
			var total, worst int
			runElectionSeeds(t, isWideArea, func(s *simulation) {
				firstCount := len(s.checker.leaders)
				for end := s.now + 70*time.Second; s.now < end; s.runFor(maxStall + 50*time.Millisecond + s.drawDuration(8*time.Second)) {
					s.waitUntil("a member leads", func() bool { return s.findLeader() != nil })
					s.proposeBurst(s.drawDuration(50 * time.Millisecond))
					stall(s)
				}
				total += len(s.checker.leaders) - firstCount
				worst = max(worst, len(s.checker.leaders)-firstCount)
			})
			t.Logf("stalls of %s, wide area %t: %.2f elections in 70 s, at most %d", name, isWideArea, float64(total)/float64(*electionSeedCount), worst)
			if worst > 1 {
				t.Errorf("stalls of %s, wide area %t: %d elections, expected at most 1", name, isWideArea, worst)
			}
		}
	}
}

func TestTimeoutGrowsAndDecays(t *testing.T) {
	t.Parallel()
	for _, test := range []struct{ quietDuration, minDuration, maxDuration time.Duration }{
		{5 * time.Second, 1500 * time.Millisecond, 2400 * time.Millisecond},
		{time.Minute, 500 * time.Millisecond, time.Second},
	} {
		runElectionSeeds(t, false, func(s *simulation) {
			s.stallLinks(s.findLeader(), 1200*time.Millisecond)
			s.runFor(1200*time.Millisecond + test.quietDuration)
			if actual := s.measureFailover((*simulation).isolate); actual < test.minDuration || actual > test.maxDuration {
				failf("%v after a stall, a failover took %v, expected %v to %v", test.quietDuration, actual, test.minDuration, test.maxDuration)
			}
		})
	}
}

func TestClosedConnectionIgnoresTheGrownTimeout(t *testing.T) {
	t.Parallel()
	runElectionSeeds(t, false, func(s *simulation) {
		s.stallLinks(s.findLeader(), 1200*time.Millisecond)
		s.runFor(5 * time.Second)
		if actual := s.measureFailover((*simulation).closeAndKill); actual > 200*time.Millisecond {
			failf("a failover took %v, expected at most 200ms", actual)
		}
	})
}

// The followers keep a leader that they hear, so it must step down by itself.
func TestLeaderThatReceivesNothingStepsDown(t *testing.T) {
	t.Parallel()
	runElectionSeeds(t, false, func(s *simulation) {
		actual := s.measureFailover(func(s *simulation, leader *host) {
			for _, h := range s.hosts {
				s.blockedLinks[[2]*host{h, leader}] = true
			}
		})
		if actual > 2500*time.Millisecond {
			failf("a failover took %v, expected at most 2.5s", actual)
		}
	})
}

func (s *simulation) delayLinks(linkDelay time.Duration) {
	for _, source := range s.hosts {
		for _, target := range s.hosts {
			s.linkDelays[[2]*host{source, target}] = linkDelay
		}
	}
}

// measureSlowElection delays every link and kills the leader. It waits a minute for a successor, which must then last for 20 s.
func (s *simulation) measureSlowElection(linkDelay time.Duration) (duration time.Duration, isLasting bool) {
	s.delayLinks(linkDelay)
	s.closeAndKill(s.findLeader())
	start := s.now
	for s.findLeader() == nil && s.now < start+time.Minute {
		s.runFor(100 * time.Millisecond)
	}
	duration, leaderCount := s.now-start, len(s.checker.leaders)
	s.runFor(20 * time.Second)
	return duration, len(s.checker.leaders) == leaderCount && s.findLeader() != nil
}

// The queues of a congested link delay every message, and lose none.
func TestElectionEndsOnLinksSlowerThanItsTimeout(t *testing.T) {
	t.Parallel()
	const maxRoundTripCount = 15
	for _, linkDelay := range []time.Duration{600 * time.Millisecond, 900 * time.Millisecond, 1500 * time.Millisecond} {
		var worst time.Duration
		runElectionSeeds(t, false, func(s *simulation) {
			duration, isLasting := s.measureSlowElection(linkDelay)
			if worst = max(worst, duration); !isLasting {
				failf("no lasting leader at a one-way delay of %v", linkDelay)
			}
		})
		t.Logf("one-way delay %v: a lasting leader after at most %v", linkDelay, worst)
		if worst > maxRoundTripCount*2*linkDelay {
			t.Errorf("one-way delay %v: a lasting leader after %v, expected at most %v", linkDelay, worst, maxRoundTripCount*2*linkDelay)
		}
	}
}

func TestLimitRoundTripOfEightSecondsPreventsALastingLeader(t *testing.T) {
	t.Parallel()
	lastingCount := 0
	runElectionSeeds(t, false, func(s *simulation) {
		if _, isLasting := s.measureSlowElection(4 * time.Second); isLasting {
			lastingCount++
		}
	})
	if lastingCount == *electionSeedCount {
		t.Error("every seed has a lasting leader, so the documented limit no longer holds")
	}
}

// Until its delayed heartbeats arrive, such a leader looks like one that has stopped.
func TestLimitSuddenDelayDeposesTheLeader(t *testing.T) {
	t.Parallel()
	const linkDelay = 2500 * time.Millisecond
	deposedCount := 0
	runElectionSeeds(t, false, func(s *simulation) {
		leader := s.findLeader()
		s.delayLinks(linkDelay)
		if s.runUntil(4*linkDelay, func() bool { return s.findLeader() != leader }) {
			deposedCount++
		}
	})
	if deposedCount == 0 {
		t.Error("every seed keeps its leader, so the documented limit no longer holds")
	}
}
