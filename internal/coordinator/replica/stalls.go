package replica

import (
	"math"
	"math/rand/v2"
	"runtime"
	"syscall"
	"time"
)

// This file measures the share of the time in which a member's process cannot run, because it is stopped,
// throttled or without a CPU. placement.go acts on it. See journal/slow-leader.md.

const (
	// A sample is a sleep of random length, which cannot follow the period of a throttle. It is at most idleSampleInterval,
	// or preciseSampleInterval from precisePercent on, so that equally slow members do not differ by chance.
	idleSampleInterval, preciseSampleInterval = 500 * time.Millisecond, 100 * time.Millisecond
	precisePercent                            = 5
	// A sleep that ends minStallDelay late has ended in a stall. A runnable thread of a busy machine waits less.
	minStallDelay = 20 * time.Millisecond
	// stallTimeConstant is the age at which a sample has lost 63% of its weight.
	stallTimeConstant = 8 * time.Second
	// maxSampleWeight keeps one pause, however long, from making a member slow.
	maxSampleWeight = 2 * time.Second

	// A leader is slow from slowPercent on. Its successor must be stalled successorMarginPercent less.
	slowPercent, successorMarginPercent = 45, 30
	// A leader that is not slow hands over only to a member below maxPreferredPercent.
	maxPreferredPercent = 20
	// A leader that its own load saturates for slowPercent of the time hands over to a member with successorCoreFactor times its cores.
	successorCoreFactor = 2
	// saturatedCPUShare of its cores saturate a process, even if no sleep ends late.
	saturatedCPUShare = 0.9

	// The first hold lasts minHoldDuration. One that follows within maxHoldDuration lasts twice as long as the last.
	minHoldDuration, maxHoldDuration = 5 * time.Minute, 80 * time.Minute
)

// stallSample describes one sleep.
type stallSample struct {
	// elapsed is the whole time of the sleep, and delay the part of it that was not requested.
	elapsed, delay time.Duration
	// cpuTime is what the process has used meanwhile.
	cpuTime time.Duration
	// coreCount is GOMAXPROCS, which follows the process's CPU quota and affinity.
	coreCount uint32
}

// isBusy reports whether the process used a quarter of its cores, or one whole core. Its own load then explains
// the delay, and that load would move with the leadership.
func (s stallSample) isBusy() bool {
	return s.cpuTime > 0 && 4*s.cpuTime >= s.elapsed*time.Duration(min(s.coreCount, 4))
}

func (s stallSample) isSaturated() bool {
	return s.isBusy() && (s.delay >= minStallDelay || float64(s.cpuTime) >= saturatedCPUShare*float64(s.elapsed)*float64(s.coreCount))
}

// stalls is a member's estimate of its own stalled time. It counts no ticks, since a stalled member drops them.
type stalls struct {
	// share and saturatedShare, the time in which its own load has stalled it, are in [0, 1].
	share, saturatedShare float64
	// usedCores is the recent mean of the CPU time for each second.
	usedCores float64
	// now is the sum of all samples, and coreCount that of the last.
	now       time.Duration
	coreCount uint32
	// A member that was a slow leader reports 100% until holdEnd, since a CPU quota may stall it only under a leader's load.
	holdEnd, holdDuration time.Duration
}

func (s *stalls) addSample(sample stallSample) {
	s.now, s.coreCount = s.now+sample.elapsed, sample.coreCount
	weight := -math.Expm1(-float64(min(sample.elapsed, maxSampleWeight)) / float64(stallTimeConstant))
	s.share, s.saturatedShare = (1-weight)*s.share, (1-weight)*s.saturatedShare
	s.usedCores += weight * (float64(sample.cpuTime)/float64(max(sample.elapsed, 1)) - s.usedCores)
	if sample.isSaturated() {
		s.saturatedShare += weight
	} else if sample.delay >= minStallDelay {
		s.share += weight
	}
}

func (s *stalls) measurePercent() uint32 { return uint32(100 * s.share) }

func (s *stalls) isSlow() bool { return s.measurePercent() >= slowPercent }

// isSaturated reports whether this member lacks CPU, which only a member with more cores can improve on.
func (s *stalls) isSaturated() bool { return 100*(s.share+s.saturatedShare) >= slowPercent }

// IsSlow reports whether this process gets so little run time that it should not lead.
func (n *Node) IsSlow() bool {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.core.stalls.isSlow() || n.core.isUndersized()
}

// chooseMaxInterval returns the longest sleep of the next sample.
func (s *stalls) chooseMaxInterval() time.Duration {
	if s.measurePercent() >= precisePercent {
		return preciseSampleInterval
	}
	return idleSampleInterval
}

// reportPercent returns the share of the time that this member expects to be stalled as the leader.
func (s *stalls) reportPercent() uint32 {
	if s.now < s.holdEnd {
		return 100
	}
	return s.measurePercent()
}

// startHold runs when a slow leader starts a transfer. The repetition of a failed transfer doubles nothing.
func (s *stalls) startHold() {
	switch {
	case s.now < s.holdEnd:
	case s.now < s.holdEnd+maxHoldDuration:
		s.holdDuration = min(max(2*s.holdDuration, minHoldDuration), maxHoldDuration)
	default:
		s.holdDuration = minHoldDuration
	}
	s.holdEnd = s.now + s.holdDuration
}

// sampleStalls passes samples to the core until the node stops.
func (n *Node) sampleStalls() error {
	maxInterval := idleSampleInterval
	for start, startCPUTime := time.Now(), readCPUTime(); ; {
		interval := rand.N(maxInterval)
		sleepStart := time.Now()
		if !sleep(n.ctx, interval) {
			return nil
		}
		now, cpuTime := time.Now(), readCPUTime()
		sample := stallSample{elapsed: now.Sub(start), delay: now.Sub(sleepStart) - interval, cpuTime: cpuTime - startCPUTime, coreCount: uint32(runtime.GOMAXPROCS(0))}
		start, startCPUTime = now, cpuTime
		n.step(func(c *core) {
			c.stalls.addSample(sample)
			maxInterval = c.stalls.chooseMaxInterval()
		})
	}
}

func readCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for an invalid argument.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
