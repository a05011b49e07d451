package replica

import (
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/catalog"
)

// runPlacementSeeds calls script with the hosts in their order of preference, once the first one leads.
func runPlacementSeeds(t *testing.T, script func(s *simulation, first, second *host)) {
	t.Parallel()
	for seed := range 24 {
		s := newSimulation(uint64(seed), 3, noDefect)
		s.leaderPreference = catalog.OrderLeaders(s.seeds, seed)
		failure := s.execute(func() {
			if seed >= 12 {
				s.spreadOverRegions()
			}
			for _, h := range s.hosts {
				s.start(h)
			}
			s.runFor(2*time.Second + s.drawDuration(time.Second))
			first := s.findHost(s.leaderPreference[0])
			s.requireLeader(first)
			script(s, first, s.findHost(s.leaderPreference[1]))
		})
		if failure != "" {
			t.Fatalf("seed %d: %s", seed, failure)
		}
	}
}

func (s *simulation) requireLeader(expected *host) {
	if actual := s.findLeader(); actual != expected {
		failf("at %v, %s does not lead; the order is %v, and the leaders by term are %v", s.now, expected.Name, s.leaderPreference, s.checker.leaders)
	}
}

// runTransfers calls transferToPreferred on every member each second, for duration.
func (s *simulation) runTransfers(duration time.Duration) {
	for range duration / time.Second {
		for _, h := range s.hosts {
			if p := h.process; p != nil {
				p.schedule(0, func() { p.step(func(c *core) { c.transferToPreferred() }) })
			}
		}
		s.runFor(time.Second)
	}
}

func TestSecondChoiceLeadsUntilTheFirstIsStable(t *testing.T) {
	runPlacementSeeds(t, func(s *simulation, first, second *host) {
		chooseOne(s, s.closeAndKill, s.cutPower)(first)
		s.runTransfers(5 * time.Second)
		s.requireLeader(second)
		for range 3 {
			s.kill(first)
			s.start(first)
			s.commit(second)
			s.runTransfers(15 * time.Second)
			s.requireLeader(second)
		}
		s.runTransfers(20 * time.Second)
		s.requireLeader(first)
		if count := len(s.checker.leaders); count != 3 {
			failf("%d leaders were elected, expected 3", count)
		}
	})
}

func TestPreferredMemberMustHaveAppliedItsLog(t *testing.T) {
	runPlacementSeeds(t, func(s *simulation, first, second *host) {
		s.closeAndKill(first)
		s.runFor(time.Second)
		for range 3 * maxLagCount {
			s.commit(second)
		}
		first.applyDelay = time.Minute
		s.start(first)
		s.runTransfers(30 * time.Second)
		s.requireLeader(second)
	})
}

func TestFailedTransferIsAborted(t *testing.T) {
	runPlacementSeeds(t, func(s *simulation, first, second *host) {
		s.isolate(second)
		first.process.step(func(c *core) { c.startTransfer(second.process.core.id()) })
		s.runFor(time.Second)
		s.commit(first)
		s.requireLeader(first)
	})
}

func TestIdleGroupWakesOnlyForHeartbeats(t *testing.T) {
	runPlacementSeeds(t, func(s *simulation, _, _ *host) {
		clear(s.statistics)
		s.runFor(10 * time.Second)
		if count := s.statistics["wake-ups"]; count > 60 {
			failf("the timers of three members fired %d times in 10 s, expected at most 60", count)
		}
	})
}

func TestStoppingLeaderHandsOverToTheSecondChoice(t *testing.T) {
	runPlacementSeeds(t, func(s *simulation, first, second *host) {
		first.process.step(func(c *core) { c.transferLeadership() })
		s.runFor(time.Second)
		s.requireLeader(second)
	})
}

func TestThirdChoiceHandsOverAtOnceAfterAFailover(t *testing.T) {
	runPlacementSeeds(t, func(s *simulation, first, second *host) {
		s.runFor(stableTicks * tickInterval)
		// The third choice gets the longer log, and so wins the election.
		s.isolate(second)
		s.commit(first)
		s.cutPower(first)
		clear(s.blockedLinks)
		s.runFor(3 * time.Second)
		s.requireLeader(s.findHost(s.leaderPreference[2]))
		s.runTransfers(2 * time.Second)
		s.requireLeader(second)
	})
}
