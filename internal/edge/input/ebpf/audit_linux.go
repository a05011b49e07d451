package ebpf

import (
	"cmp"
	"slices"
	"time"

	"github.com/rivermark/sketchmon/internal/edge/controller"
	"github.com/rivermark/sketchmon/internal/traffic"
)

const (
	// queueDelay is the longest that a packet is expected to wait between the program and the interface's
	// counters, outside a qdisc. The edge's reading at 100 ms before each boundary is older than that.
	queueDelay = 50 * time.Millisecond
	// maxSettledAge is twice the age of that reading at the boundary.
	maxSettledAge = 200 * time.Millisecond
	// hardwareCounterDelay exceeds the period, of 1 or 2 s, at which some drivers refresh their counters.
	hardwareCounterDelay = 3 * time.Second
	// historyLength spans hardwareCounterDelay, at two readings a second.
	historyLength = 16
	// tolerancePackets allows for the control frames that a device handles by itself in an epoch.
	tolerancePackets = 10
	// maxExtraBytes is the most that a device's byte count exceeds a frame's length: by
	// padding to 60 bytes, the frame check sequence, or a virtio header.
	maxExtraBytes = 32
	// maxOmittedBytes is the Ethernet header with a VLAN tag, which some devices do not count.
	maxOmittedBytes = 18
	// minSegmentBytes is the least payload that a segment of an unseen buffer is taken to have: TCP_MIN_SND_MSS.
	minSegmentBytes = 48
)

// volume is an amount of traffic, or a difference of two.
type volume struct{ Packets, Bytes int64 }

func (v volume) add(other volume) volume {
	return volume{v.Packets + other.Packets, v.Bytes + other.Bytes}
}

func (v volume) subtract(other volume) volume {
	return volume{v.Packets - other.Packets, v.Bytes - other.Bytes}
}

// limit returns the smaller of v and other, in each measure.
func (v volume) limit(other volume) volume {
	return volume{min(v.Packets, other.Packets), min(v.Bytes, other.Bytes)}
}

// countPackets returns the fewest packets that v can consist of. One packet in a device's
// counters may be a whole offloaded buffer, which shows only in its bytes.
func (v volume) countPackets(maxPacketBytes int64) int64 {
	return max(v.Packets, (v.Bytes+maxPacketBytes-1)/maxPacketBytes, 0)
}

// boundSegments returns the most packets that v, whose packets may be offloaded buffers, can consist of.
func (v volume) boundSegments() int64 {
	return max(v.Packets, (v.Bytes+minSegmentBytes-1)/minSegmentBytes, 0)
}

// reading holds the cumulative counts of a program, and those of its interface just after.
type reading struct {
	Time time.Time
	// These are as in programCounters.
	Segments, Buffers, Dropped, Oversized volume
	Added                                 addedCounts
	MaxSegmentCount                       int64

	Interface volume
	// RemovedPortCount changes when a port leaves a bridge. Interface may lack that port's last packets.
	RemovedPortCount int64
	// LaterBuffers and LaterAdded are Buffers and Added just after Interface was read.
	LaterBuffers volume
	LaterAdded   addedCounts
	// Stack is nil in a reading that cannot start or end an audited interval.
	Stack *stackReading
}

// boundBacklog returns the most segments that wait between the program and the interface's counters.
func (r *reading) boundBacklog() volume {
	return volume{r.Stack.Backlog.Packets * r.MaxSegmentCount, r.Stack.Backlog.Bytes}
}

// checkpoint is a reading that starts or ends an audited interval.
type checkpoint struct {
	Current reading
	// Settled is the newest earlier reading whose packets Current.Interface certainly includes.
	Settled reading
	// Drained is the oldest reading that certainly has the packets of Current.Interface, or nil. Only late counters have one.
	Drained *reading
}

// audit compares a program's totals with the counters of its interface. It reports only
// a difference that no queue, counter delay or offload explains, so with steady traffic it
// misses one below about 1% until that has added up over several intervals. See journal/interface-counters.md.
type audit struct {
	// History holds the last readings, the oldest first.
	History []reading
	// Start is the start of the interval, or nil until a reading has settled.
	Start *checkpoint
	// HasLateCounters is set once the interface's counters have stood still under traffic.
	HasLateCounters bool
	// DriverCountsSegments is set while the driver is seen to count the segments of the TCP buffers that it sends.
	DriverCountsSegments bool
	// UnseenSince and ExcessSince are each the start of an unbroken run of intervals, up to Start, whose
	// counters differed in that way before any margin. Each is nil if the last interval's did not.
	UnseenSince, ExcessSince *checkpoint
}

// isReadingDue selects, among the edge's load observations, the two that can settle by the next
// boundary: the last one, and one before hardwareCounterDelay. Reading the interface's
// counters at every observation doubles the CPU time of a quiet edge, and is worth it only to
// find when late counters were refreshed.
func (a *audit) isReadingDue(now time.Time) bool {
	remaining := traffic.EpochAt(now).End().Sub(now)
	return a.Start == nil || a.HasLateCounters || remaining < controller.ObserveInterval ||
		remaining >= hardwareCounterDelay && remaining < hardwareCounterDelay+controller.ObserveInterval
}

// computeIdleTime returns how long the audit needs no reading, apart from the last one before the boundary.
func (a *audit) computeIdleTime(now time.Time, counterDelay time.Duration) time.Duration {
	if a.Start == nil && len(a.History) > 0 {
		return 0
	}
	return max(traffic.EpochAt(now).End().Sub(now)-counterDelay, 0)
}

// getInterfaceTotal returns Interface of the last reading, or 0.
func (a *audit) getInterfaceTotal() volume {
	if len(a.History) == 0 {
		return volume{}
	}
	return a.History[len(a.History)-1].Interface
}

// record adds a reading. counterDelay is the longest that the interface's counters stay out of date.
func (a *audit) record(current reading, counterDelay time.Duration) {
	if len(a.History) > 0 {
		last := a.History[len(a.History)-1]
		if current.Time.Sub(last.Time) >= queueDelay && current.Interface == last.Interface && current.Segments.Packets-last.Segments.Packets > tolerancePackets {
			a.HasLateCounters = true
		}
	}
	a.History = append(slices.Delete(a.History, 0, max(0, len(a.History)+1-historyLength)), current)
	if a.Start == nil && current.Stack != nil {
		a.Start, a.UnseenSince, a.ExcessSince = a.findCheckpoint(counterDelay), nil, nil
	}
}

// findCheckpoint returns the checkpoint of the last reading, or nil if no earlier one has settled.
func (a *audit) findCheckpoint(counterDelay time.Duration) *checkpoint {
	current := a.History[len(a.History)-1]
	for _, earlier := range slices.Backward(a.History) {
		age := current.Time.Sub(earlier.Time)
		isRefreshed := earlier.Interface != current.Interface
		if age >= queueDelay && (isRefreshed || age >= counterDelay) {
			return &checkpoint{Current: current, Settled: earlier, Drained: a.findDrainedReading()}
		}
	}
	return nil
}

// findDrainedReading returns the first reading that follows the last refresh of late counters by queueDelay or more, or nil.
func (a *audit) findDrainedReading() *reading {
	counted := a.getInterfaceTotal()
	refreshed := a.History[slices.IndexFunc(a.History, func(r reading) bool { return r.Interface == counted })]
	for _, later := range a.History {
		if a.HasLateCounters && later.Time.Sub(refreshed.Time) >= queueDelay {
			return &later
		}
	}
	return nil
}

// lacksRecentReading reports whether another reading, queueDelay later, would narrow the margins of the last one.
func (a *audit) lacksRecentReading(counterDelay time.Duration) bool {
	if len(a.History) == 0 || a.HasLateCounters && counterDelay != 0 {
		return false
	}
	last := a.findCheckpoint(counterDelay)
	return last != nil && last.Current.Time.Sub(last.Settled.Time) > maxSettledAge &&
		last.Current.Segments.Packets-last.Settled.Segments.Packets > tolerancePackets
}

// endInterval starts the next interval at the last reading, and returns the one that ends there, if any.
func (a *audit) endInterval(counterDelay time.Duration, maxPacketBytes int64, direction traffic.Direction) (ended comparison, isEnded bool) {
	start := a.Start
	if start == nil {
		return comparison{}, false
	}
	if a.Start = a.findCheckpoint(counterDelay); a.Start == nil {
		return comparison{}, false
	}
	startRule, endRule := start.Current.Stack.Counting, a.Start.Current.Stack.Counting
	ended = comparison{start: start, end: a.Start, maxPacketBytes: maxPacketBytes, direction: direction, rule: startRule.intersect(endRule), hasLateCounters: a.HasLateCounters && counterDelay != 0}
	if ended.rule.HasWholeTSO {
		if countsSegments, isShown := ended.inferDriverCounting(); isShown {
			a.DriverCountsSegments = countsSegments
		}
		if a.DriverCountsSegments {
			ended.rule.SplitsTCP, ended.rule.SplitsUDP = true, true
		}
	}
	return ended, true
}

// findDifferences returns the most packets of an interval that the program did not see, and the most traffic that it counted
// in excess. Each is 0 unless the interval proves such a difference, alone or with the run of intervals before it.
// readLater returns the program's counts queueDelay or more after the interval.
func (a *audit) findDifferences(c comparison, readLater func() reading) (unseenCount int64, excess volume) {
	isProgramShort := func(span comparison) bool {
		if span.hasLateCounters && span.end.Drained != nil {
			return span.isProgramShort(*span.end.Drained)
		}
		return span.isProgramShort(span.end.Current) && span.isProgramShort(readLater())
	}
	// Flooded copies are a lasting difference of a healthy interface, and no counter separates them.
	isDifferent := !c.end.Current.Stack.CountsFloodedCopies && c.removeMargins().isProgramShort(c.end.Current)
	if a.testRun(&a.UnseenSince, c, isDifferent, isProgramShort) {
		unseenCount = c.boundUnseen()
	}
	return unseenCount, c.boundExcess(a.testRun(&a.ExcessSince, c, c.removeMargins().isInterfaceShort(), comparison.isInterfaceShort))
}

// testRun reports whether isShort holds for the interval c, or for the run from *runStart that c continues if
// isDifferent is set. The margins apply once to a whole run, so a lasting difference outgrows them.
func (a *audit) testRun(runStart **checkpoint, c comparison, isDifferent bool, isShort func(comparison) bool) (isProved bool) {
	run := c
	run.start = cmp.Or(*runStart, c.start)
	isProved = isShort(c) || isDifferent && run != c && isShort(run)
	// Late counters differ in many intervals by their phase alone, so they prove each report anew.
	if isDifferent && c.start.Current.Stack.Counting == c.end.Current.Stack.Counting && (!isProved || !a.HasLateCounters) {
		*runStart = run.start
	} else {
		*runStart = nil
	}
	return isProved
}
