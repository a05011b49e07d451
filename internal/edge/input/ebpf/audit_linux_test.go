package ebpf

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/traffic"
)

// deviceModel describes how a device's counters relate to a program's.
type deviceModel struct {
	// refreshPeriod is in milliseconds.
	refreshPeriod     int
	segmentsPerBuffer int64
	isBufferCounted   bool
	// extraBytes is the device's count of a packet minus the program's.
	extraBytes int64
	rule       countingRule
}

// simulateAudit returns in how many of 100 epochs the audit finds a difference, and checks each excess. The device counts
// passedShare of the program's traffic, which comes in bursts unless isSteady is set.
func simulateAudit(t *testing.T, model deviceModel, passedShare float64, isSteady bool) (unseenEpochCount, unsentEpochCount int) {
	const headerBytes, payloadBytes = 66, 1448
	random := rand.New(rand.NewPCG(1, uint64(model.refreshPeriod)))
	var a audit
	current := reading{MaxSegmentCount: model.segmentsPerBuffer, Stack: &stackReading{Counting: model.rule}}
	var device, dropped volume
	bufferCount := int64(100)
	for millisecond := range 101 * 10_000 {
		if !isSteady && random.IntN(300) == 0 {
			bufferCount = random.Int64N(2) * random.Int64N(20) * 100
		}
		count := func(bufferCount int64) (segments, buffers volume) {
			segmentCount := bufferCount * model.segmentsPerBuffer
			return volume{segmentCount, segmentCount * (headerBytes + payloadBytes)}, volume{bufferCount, bufferCount*headerBytes + segmentCount*payloadBytes}
		}
		segments, buffers := count(bufferCount)
		current.Segments = current.Segments.add(segments)
		current.Buffers = current.Buffers.add(buffers)
		current.Added.TCP += segments.Packets - buffers.Packets
		dropped = dropped.add(segments)
		segments, buffers = count(int64(float64(bufferCount) * passedShare))
		if dropped = dropped.subtract(segments); model.isBufferCounted {
			segments = buffers
		}
		device = device.add(volume{segments.Packets, segments.Bytes + segments.Packets*model.extraBytes})
		if (millisecond+337)%model.refreshPeriod == 0 {
			current.Interface = device
		}
		current.LaterBuffers, current.LaterAdded = current.Buffers, current.Added
		current.Time = time.UnixMilli(int64(millisecond))
		isBoundary := millisecond%10_000 == 0
		if isBoundary || millisecond%500 == 400 && a.isReadingDue(current.Time) {
			a.record(current, hardwareCounterDelay)
		}
		if isBoundary && a.Start != nil {
			compared, _ := a.endInterval(hardwareCounterDelay, 1522, traffic.Egress)
			unseenCount, excess := a.findDifferences(compared, func() reading { return current })
			if unseenEpochCount += int(min(1, unseenCount)); excess.Packets > 0 {
				unsentEpochCount++
				if millisecond > 10_000 && excess.limit(dropped) != dropped {
					t.Errorf("at %d ms the excess is %+v, expected at least the dropped %+v", millisecond, excess, dropped)
				}
			}
		}
		if isBoundary {
			dropped = volume{}
		}
	}
	return unseenEpochCount, unsentEpochCount
}

func TestAuditAllowsForOffloadAndLateCounters(t *testing.T) {
	for _, model := range []deviceModel{
		{refreshPeriod: 1, segmentsPerBuffer: 1, extraBytes: 4},
		{refreshPeriod: 1, segmentsPerBuffer: 40, extraBytes: 4},
		{refreshPeriod: 1, segmentsPerBuffer: 40, isBufferCounted: true, extraBytes: -14},
		{refreshPeriod: 1, segmentsPerBuffer: 40, rule: countingRule{HasWholeTSO: true}},
		{refreshPeriod: 1, segmentsPerBuffer: 40, isBufferCounted: true, rule: countingRule{HasWholeTSO: true}},
		{refreshPeriod: 2011, segmentsPerBuffer: 40, rule: countingRule{HasWholeTSO: true}},
		{refreshPeriod: 2011, segmentsPerBuffer: 40, isBufferCounted: true, rule: countingRule{HasWholeTSO: true}},
		{refreshPeriod: 1013, segmentsPerBuffer: 1},
		{refreshPeriod: 2011, segmentsPerBuffer: 40, extraBytes: 4},
	} {
		t.Run(fmt.Sprintf("%+v", model), func(t *testing.T) {
			if unseenCount, unsentCount := simulateAudit(t, model, 1, false); unseenCount+unsentCount != 0 {
				t.Errorf("%d epochs have unseen packets and %d unsent ones, expected none", unseenCount, unsentCount)
			}
			simulateAudit(t, model, 0.82, false)
			difference := 0.02
			switch {
			case model.refreshPeriod > 1 && model.isBufferCounted:
				difference = 0.35
			case model.refreshPeriod > 1:
				difference = 0.3
			case model.segmentsPerBuffer > 1:
				difference = 0.1
			}
			unseenCount, _ := simulateAudit(t, model, 1+difference, true)
			_, unsentCount := simulateAudit(t, model, 1-difference, true)
			if unseenCount < 99 || unsentCount < 99 {
				t.Errorf("a difference of %g was found in %d and %d epochs, expected all but the first of 100", difference, unseenCount, unsentCount)
			}
		})
	}
}

// A burst of 100 packets passes while the edge reads the counters, and nothing follows it.
func TestBurstDuringReadingIsNoExcess(t *testing.T) {
	burst := volume{100, 10_000}
	for direction, current := range map[traffic.Direction]reading{
		traffic.Egress:  {Interface: burst, LaterBuffers: burst},
		traffic.Ingress: {Interface: burst}, // It still waits for the program.
	} {
		current.Stack = new(stackReading)
		end := reading{Segments: burst, Buffers: burst, LaterBuffers: burst, Interface: burst, Stack: new(stackReading)}
		if compared := (comparison{start: &checkpoint{Current: current}, end: &checkpoint{Current: end, Settled: end}, maxPacketBytes: 1522, direction: direction}); compared.isInterfaceShort() {
			t.Errorf("%s has an excess of %+v, expected none", direction, compared.boundExcess(true))
		}
	}
}

// steadyLink is an egress interface whose traffic is 40,000 TCP segments in 1,000 buffers, and
// 10,000 short packets, in each tenth of a second. Its driver counts segments.
type steadyLink struct {
	audit               audit
	current             reading
	countsFloodedCopies bool
}

// runEpoch returns the differences of an epoch in which the interface counts extraCount more packets than the program.
func (l *steadyLink) runEpoch(extraCount int64) (unseenCount, excessCount int64) {
	l.current.MaxSegmentCount, l.current.Stack = 40, &stackReading{Counting: countingRule{HasWholeTSO: true}, CountsFloodedCopies: l.countsFloodedCopies}
	l.current.Interface = l.current.Interface.add(volume{extraCount, 60 * extraCount})
	for range 100 {
		segments := volume{50_000, 40_000*1514 + 10_000*60}
		l.current.Time = l.current.Time.Add(100 * time.Millisecond)
		l.current.Segments, l.current.Interface = l.current.Segments.add(segments), l.current.Interface.add(segments)
		l.current.Buffers = l.current.Buffers.add(segments.subtract(volume{39_000, 39_000 * 66}))
		l.current.Added.TCP += 39_000
		l.current.LaterBuffers, l.current.LaterAdded = l.current.Buffers, l.current.Added
		l.audit.record(l.current, hardwareCounterDelay)
	}
	compared, _ := l.audit.endInterval(hardwareCounterDelay, 1522, traffic.Egress)
	unseenCount, excess := l.audit.findDifferences(compared, func() reading { return l.current })
	return unseenCount, excess.Packets
}

func TestAuditLearnsThatDriverCountsSegments(t *testing.T) {
	const droppedCount = 200_000 // 4% of an epoch, and far fewer than the segments
	var link steadyLink
	link.runEpoch(0)
	if _, excessCount := link.runEpoch(-droppedCount); excessCount < droppedCount {
		t.Errorf("the excess is %d, expected at least %d", excessCount, droppedCount)
	}
}

// The margin is 1% of an epoch, so a difference of 0.2% outgrows it in the sixth.
func TestAuditReportsLastingDifferenceBelowMargin(t *testing.T) {
	const difference = 10_000
	for _, sign := range []int64{1, -1} {
		var link steadyLink
		link.runEpoch(0)
		for epoch := 1; epoch <= 20; epoch++ {
			if unseenCount, excessCount := link.runEpoch(sign * difference); epoch >= 6 && max(sign*unseenCount, -sign*excessCount) < difference {
				t.Errorf("epoch %d with a difference of %d has the loss %d and the excess %d", epoch, sign*difference, unseenCount, excessCount)
			}
		}
		if unseenCount, excessCount := link.runEpoch(0); unseenCount+excessCount != 0 {
			t.Errorf("the epoch after the difference has the loss %d and the excess %d, expected 0", unseenCount, excessCount)
		}
	}
}

// One burst below the margin cannot be told from packets in flight. boundBurst allows for it where something can take packets.
func TestSingleBurstBelowMarginIsNoProvedLoss(t *testing.T) {
	var link steadyLink
	link.runEpoch(0)
	if unseenCount, _ := link.runEpoch(10_000); unseenCount != 0 {
		t.Errorf("the loss is %d, expected 0", unseenCount)
	}
}

// findBurstWithLateCounters returns the loss of four epochs of 100,000 packets, the third of which has burstCount more
// that the program does not see. The driver refreshes its counters every period tenths of a second, from phase on.
func findBurstWithLateCounters(t *testing.T, period, phase int, burstCount int64) (lostCount int64) {
	var a audit
	current := reading{MaxSegmentCount: 1, Stack: new(stackReading)}
	var device volume
	for tenth := range 401 {
		current.Time = time.UnixMilli(100 * int64(tenth))
		current.Segments = current.Segments.add(volume{1000, 100_000})
		current.Buffers, current.LaterBuffers = current.Segments, current.Segments
		if device = device.add(volume{1000, 100_000}); tenth == 250 {
			device = device.add(volume{burstCount, 100 * burstCount})
		}
		if tenth%period == phase {
			current.Interface = device
		}
		if tenth%5 == 4 || tenth%100 == 0 {
			a.record(current, hardwareCounterDelay)
		}
		if tenth%100 != 0 {
			continue
		}
		compared, isEnded := a.endInterval(hardwareCounterDelay, 1522, traffic.Ingress)
		if tenth > 100 && !isEnded {
			t.Fatalf("no interval has ended at %d s", tenth/10)
		} else if isEnded {
			unseenCount, _ := a.findDifferences(compared, func() reading { return current })
			lostCount += unseenCount
		}
	}
	return lostCount
}

func TestAuditBoundsABurstOfASeventhWithLateCounters(t *testing.T) {
	const burstCount = 14_500
	for _, period := range []int{10, 20, 21} {
		for phase := range period {
			if healthy, lostCount := findBurstWithLateCounters(t, period, phase, 0), findBurstWithLateCounters(t, period, phase, burstCount); healthy != 0 || lostCount < burstCount {
				t.Errorf("period %d, phase %d: the loss is %d, and %d without the burst; expected at least %d, and 0", period, phase, lostCount, healthy, burstCount)
			}
		}
	}
}

// A reading shows only that a refresh was in the last half second.
func TestKnownBugAuditMissesBurstOfATwentiethWithLateCounters(t *testing.T) {
	if lostCount := findBurstWithLateCounters(t, 20, 2, 5000); lostCount != 0 {
		t.Errorf("the loss is %d: the audit now finds this burst, so make this a regression test and update the known issues", lostCount)
	}
}

// The program has missed 40 packets, for which control frames or flooded copies may account.
func TestBoundsHoldWhatControlFramesAndFloodedCopiesMayHide(t *testing.T) {
	for direction, stack := range map[traffic.Direction]*stackReading{traffic.Ingress: {ControlFrameRate: 3}, traffic.Egress: {ControlFrameRate: 3, CountsFloodedCopies: true}} {
		start, end := reading{Time: time.Unix(0, 0), Stack: stack}, reading{Time: time.Unix(10, 0), Interface: volume{40, 4000}, Stack: stack}
		c := comparison{start: &checkpoint{Current: start, Settled: start}, end: &checkpoint{Current: end, Settled: end}, maxPacketBytes: 1522, direction: direction}
		if c.isProgramShort(end) || c.boundBurst() != 40 {
			t.Errorf("%s has a loss: %t, and %d ambiguous packets; expected no loss, and 40", direction, c.isProgramShort(end), c.boundBurst())
		}
	}
}

// Each member of a bond may send 3 control frames a second, and has sent none. Another program has sent 40 packets through a member.
func TestKnownBugControlFramesOfABondHidePacketsThatBypassIt(t *testing.T) {
	stack := &stackReading{ControlFrameRate: 6}
	start, end := reading{Time: time.Unix(0, 0), Stack: stack}, reading{Time: time.Unix(10, 0), Interface: volume{40, 4000}, Stack: stack}
	c := comparison{start: &checkpoint{Current: start, Settled: start}, end: &checkpoint{Current: end, Settled: end}, maxPacketBytes: 1522, direction: traffic.Egress}
	if c.isProgramShort(end) || c.boundBurst() > 0 {
		t.Error("the audit now finds these packets, so make this a regression test and update the known issues")
	}
}
