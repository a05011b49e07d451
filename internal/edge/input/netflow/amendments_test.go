package netflow

import (
	"slices"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/edge/input/inputtest"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// assertAmendments takes the first and the end of the only span, relative to firstEpoch. They are equal if none is expected.
func (b *bench) assertAmendments(first, end traffic.Epoch) {
	b.t.Helper()
	expected := traffic.EpochSpans{}.Add(traffic.EpochSpan{First: firstEpoch + first, End: firstEpoch + end})
	if actual := b.receiver.amendments.Spans; !slices.Equal(actual, expected) {
		b.t.Errorf("the amendments are %v, expected %v", actual, expected)
	}
}

func TestGapOfAQuietDomainAmendsTheEpochsSinceItsPreviousDatagram(t *testing.T) {
	config, cards := newBench(t, flows).receiver.config, lineCards{}
	config.DataDirectory = t.TempDir()
	b := startBench(t, config, firstEpoch)
	for range 2 {
		b.send(cards.buildDatagram(1))
		b.assertEpoch("complete", 1)
	}
	cards.buildDatagram(1) // It is lost.
	b.assertEpoch("complete", 0)
	testkit.RequireNoError(t, b.receiver.SaveState())
	b.send(cards.buildDatagram(1))
	b.assertEpoch("sequence_gap", 0)
	b.assertAmendments(1, 3)

	b.send(cards.buildDatagram(1)) // It confirms the last epoch.
	testkit.RequireNoError(t, b.receiver.SaveStateWithin(1<<62))
	// A backup from before the amendment can be restored for as long as history has its epochs.
	b = startBench(t, config, firstEpoch+397*traffic.EpochsPerDay)
	b.finishEpoch()
	b.assertAmendments(1, 3)
	for range 3 {
		b.finishEpoch()
	}
	b.assertAmendments(0, 0)
}

func TestGapThatIsKnownAtTheSealNeedsNoAmendment(t *testing.T) {
	b, cards := newBench(t, flows), lineCards{}
	b.send(cards.buildDatagram(1))
	cards.buildDatagram(1) // It is lost.
	next := startBench(t, b.receiver.config, firstEpoch+1)
	next.receiver, next.now = b.receiver, firstEpoch.End()
	next.send(cards.buildDatagram(1))
	b.assertEpoch("sequence_gap", 0)
	b.assertEpoch("sequence_gap", 0)
	b.assertAmendments(0, 0)
}

// An epoch has more than maxGapCount gaps, and the next epoch's first ones precede its seal.
func TestSteadyLossOfABusyDomainNeedsNoAmendmentAndDoesNotAccumulate(t *testing.T) {
	b, cards := newBench(t, packets), lineCards{}
	sendUntil := func(b *bench, end time.Time) {
		for ; b.now.Before(end); b.now = b.now.Add(10 * time.Millisecond) {
			cards.buildDatagram(1) // It is lost.
			b.send(cards.buildDatagram(1), cards.buildDatagram(1))
		}
	}
	b.now = firstEpoch.Start()
	var losses []uint64
	for epoch := firstEpoch; epoch < firstEpoch+10; epoch++ {
		next := startBench(t, b.receiver.config, epoch+1)
		sendUntil(b, epoch.End())
		next.receiver, next.now = b.receiver, epoch.End()
		sendUntil(next, epoch.End().Add(time.Second))
		losses = append(losses, b.finishEpoch().LostPackets)
		b = next
	}
	// Each epoch has lost 1,000 datagrams, which can hold 39 samples of 100 packets.
	if slices.Min(losses) < 3_900_000 || slices.Max(losses) > 4_000_000 {
		t.Errorf("the epochs have lost %v packets, expected bounds of 3,900,000", losses)
	}
	b.assertAmendments(0, 0)
}

// The datagrams that follow the step have no epoch, so they leave a gap that appears to last 30 days.
func TestGapAcrossAClockStepAmendsOnlyTheSilenceTimeout(t *testing.T) {
	b, cards := newBench(t, flows), lineCards{}
	b.send(cards.buildDatagram(1))
	b.assertEpoch("complete", 1)
	b.startEpoch(firstEpoch + 30*traffic.EpochsPerDay)
	cards.buildDatagram(1)
	b.send(cards.buildDatagram(1))
	b.assertEpoch("sequence_gap", 0)
	b.assertAmendments(0, 13)
}

func TestLateChangeAmendsEarlierEpochs(t *testing.T) {
	record := newFlow(443, 100, newField(48, 1, 2))
	announceRate := func(rate uint64) []byte { return buildOptions(300, newField(48, 1, 2), newField(34, 4, rate)) }
	announceOtherSampler := buildOptions(300, newField(48, 1, 1), newField(34, 4, 10))
	for name, test := range map[string]struct {
		// announcementDomain, unless 0, announces the rate 10 in the second epoch. The records are in domain 1.
		announcementDomain uint32
		evidence           []byte
		expectedFirst      traffic.Epoch
	}{
		"rate":                                  {1, announceRate(40), 1},
		"the same rate":                         {1, announceRate(10), 4},
		"borrowed rate":                         {7, announceRate(40), 2},
		"default rate":                          {0, announceRate(40), 2},
		"default rate that another sampler has": {0, append(announceOtherSampler, announceRate(40)...), 2},
		"rate in a new options template":        {1, buildOptions(301, newField(48, 1, 2), newField(34, 4, 40)), 1},
		"template":                              {1, swapCounters(record).BuildTemplateSet(10, 256, 0), 1},
	} {
		t.Run(name, func(t *testing.T) {
			b, sequences := newBench(t, modify(flows, func(c *ExporterConfig) { c.DefaultRate = 10 })), map[uint32]uint32{}
			send := func(domain, recordCount uint32, sets []byte) {
				b.send(inputtest.FlowHeader{Version: 10, Domain: domain, Sequence: sequences[domain]}.BuildDatagram(sets))
				sequences[domain] += recordCount
			}
			b.finishEpoch()
			if send(1, 0, record.BuildTemplateSet(10, 256, 0)); test.announcementDomain != 0 {
				send(test.announcementDomain, 1, announceRate(10))
			}
			b.assertEpoch("complete", 0)
			for range 2 {
				send(1, 1, inputtest.BuildDataSet(256, record))
				b.assertEpoch("complete", 1000)
			}
			send(1, 0, test.evidence)
			b.assertAmendments(test.expectedFirst, 4)
		})
	}
}

func TestNewSamplerAmendsNothingAnHourAfterTheLastGuess(t *testing.T) {
	b := newBench(t, modify(flows, func(c *ExporterConfig) { c.DefaultRate = 10 }))
	b.send(buildDatagram(10, 0, buildSets(10, 256, 0, newFlow(443, 1, newField(48, 1, 1))), buildOptions(300, newField(48, 1, 1), newField(34, 4, 10))))
	b.assertEpoch("complete", 10)
	b.startEpoch(firstEpoch + 361)
	b.send(buildDatagram(10, 2, buildOptions(300, newField(48, 1, 2), newField(34, 4, 40))))
	b.assertEpoch("complete", 0)
	b.assertAmendments(0, 0)
}

// The exporter announces a rate of 40 after 2 hours under a default_rate of 10, and the edge restarts after the first.
// A short refresh interval shows that the sampler is new, and a long one that it may have had that rate throughout.
func TestChangeAmendsAsFarAsTheRefreshIntervalReaches(t *testing.T) {
	const epochCount = 720
	for interval, expectedFirst := range map[uint32]traffic.Epoch{6: 360, 800: 0} {
		config := newBench(t, modify(flows, func(c *ExporterConfig) { c.DefaultRate, c.HasFixedTemplates = 10, true })).receiver.config
		config.DataDirectory = t.TempDir()
		b := startBench(t, config, firstEpoch)
		for index := range epochCount + interval + 1 {
			if index == epochCount/2 {
				testkit.RequireNoError(t, b.receiver.SaveState())
				b = startBench(t, config, firstEpoch+epochCount/2)
			}
			sets := buildSets(10, 256, 0, newFlow(443, 1, newField(48, 1, 2)))
			if index == epochCount || index == epochCount+interval {
				sets = buildOptions(300, newField(48, 1, 2), newField(34, 4, 40))
			}
			b.send(buildDatagram(10, index, sets))
			b.finishEpoch()
		}
		b.assertAmendments(expectedFirst, epochCount)
	}
}

func TestGapAmendsADomainThatHasSentOnlyTemplates(t *testing.T) {
	b, template := newBench(t, packets), newFlow(443, 1).BuildTemplateSet(9, 256, 0)
	b.send(buildDatagram(9, 1, template))
	b.assertEpoch("complete", 0)
	b.assertEpoch("complete", 0)
	b.send(buildDatagram(9, 12, template))
	b.finishEpoch()
	b.assertAmendments(0, 2)
}

func TestFirstDatagramAfterARestartOfTheEdgeConfirmsOrAmends(t *testing.T) {
	for lostCount, expectedEnd := range []traffic.Epoch{0, 2} {
		config, cards := newBench(t, flows).receiver.config, lineCards{}
		config.DataDirectory = t.TempDir()
		b := startBench(t, config, firstEpoch)
		b.send(cards.buildDatagram(1))
		b.assertEpoch("complete", 1)
		cards[1] += uint32(lostCount)
		b.assertEpoch("complete", 0)
		testkit.RequireNoError(t, b.receiver.SaveStateWithin(time.Hour))
		b = startBench(t, config, firstEpoch+2)
		b.send(cards.buildDatagram(1))
		b.assertAmendments(0, expectedEnd)
	}
}

// The last datagram of epoch 0 arrives 0.1 s before its end, and the edge crashes before or after the next one.
func TestCrashAmendsOnlyAnEpochThatIsUnconfirmed(t *testing.T) {
	for isConfirmed, expectedEnd := range map[bool]traffic.Epoch{false: 1, true: 0} {
		config, cards := newBench(t, packets).receiver.config, lineCards{}
		config.DataDirectory = t.TempDir()
		b := startBench(t, config, firstEpoch)
		b.send(cards.buildDatagram(1))
		b.assertEpoch("complete", 100)
		testkit.RequireNoError(t, b.receiver.SaveStateWithin(time.Hour))
		if b.now = firstEpoch.End(); isConfirmed {
			b.send(cards.buildDatagram(1))
		}
		if b.receiver.IsSaveDue(b.now) {
			testkit.RequireNoError(t, b.receiver.SaveStateWithin(time.Hour))
		}
		cards[1] += 50
		b = startBench(t, config, firstEpoch+1)
		b.send(cards.buildDatagram(1))
		b.assertAmendments(0, expectedEnd)
	}
}

// The exporter is down from the middle of epoch 0, and returns while epoch 1 awaits another one.
func TestReturnAfterTheBoundaryHidesNoOutage(t *testing.T) {
	b, cards := newBench(t, packets), lineCards{1: 5000}
	for b.now = firstEpoch.Start(); b.now.Before(firstEpoch.Start().Add(5 * time.Second)); b.now = b.now.Add(100 * time.Millisecond) {
		b.send(cards.buildDatagram(1))
	}
	b.assertEpoch("unbounded by silent_exporter", 5000)
	next := startBench(t, b.receiver.config, firstEpoch+2)
	next.receiver, next.now = b.receiver, (firstEpoch + 2).Start()
	next.send(lineCards{}.buildDatagram(1))
	b.assertEpoch("silent_exporter", 0)
}
