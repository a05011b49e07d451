package netflow

import (
	"math"
	"net/netip"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/edge/input/inputtest"
	"github.com/rivermark/sketchmon/internal/edge/input/telemetry"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// lineCards numbers the datagrams of each domain of one exporter.
type lineCards map[uint32]uint32

func (c lineCards) buildDatagram(domain uint32) []byte {
	c[domain]++
	return inputtest.FlowHeader{Version: 9, Domain: domain, Sequence: c[domain]}.BuildDatagram(buildSets(9, 256, 0, newFlow(443, 1)))
}

// sendEpoch sends 100 records from each of domains, evenly over the epoch.
func (c lineCards) sendEpoch(b *bench, domains ...uint32) {
	epoch := b.recorder.Settings().Epoch
	for b.now = epoch.Start(); b.now.Before(epoch.End()); b.now = b.now.Add(100 * time.Millisecond) {
		for _, domain := range domains {
			b.send(c.buildDatagram(domain))
		}
	}
}

func TestStoppedDomainDegradesUntilItSendsOrIsRetired(t *testing.T) {
	for _, settings := range []ExporterConfig{flows, packets} {
		settings.MaxPacketRate = 1000
		config, cards, rate := newBench(t, settings).receiver.config, lineCards{}, uint64(settings.DefaultRate)
		config.DataDirectory = t.TempDir()
		b := startBench(t, config, firstEpoch)
		assertStopped := func() {
			t.Helper()
			cards.sendEpoch(b, 1)
			if m := b.assertEpoch("degraded by silent_exporter", 100*rate); m.LostPackets < 100*rate {
				t.Errorf("kind %s has lost %d packets, expected at least %d", settings.Kind, m.LostPackets, 100*rate)
			}
		}
		cards.sendEpoch(b, 1, 2)
		b.assertEpoch("complete", 200*rate)
		assertStopped()
		// Once the pause is no longer recent, the next one shows as soon as the first.
		for range telemetry.RecentEpochCount + 1 {
			cards.sendEpoch(b, 1, 2)
			b.assertEpoch("complete", 200*rate)
		}
		for range 15 {
			assertStopped()
		}

		// Neither a restart of the edge nor the expiry of the domain's templates ends that.
		testkit.RequireNoError(t, b.receiver.SaveState())
		b = startBench(t, config, firstEpoch+10_000)
		cards.sendEpoch(b, 1)
		b.finishEpoch()
		assertStopped()
		assertStopped()

		b.receiver.reconfigure(Config{})
		b.receiver.reconfigure(config)
		cards.sendEpoch(b, 1)
		b.assertEpoch("complete", 100*rate)
	}
}

func TestNewDomainsReplaceThoseThatAllStoppedBefore(t *testing.T) {
	b, cards := newBench(t, flows), lineCards{}
	cards.sendEpoch(b, 1, 2)
	b.assertEpoch("complete", 200)
	cards.sendEpoch(b, 3, 4)
	b.assertEpoch("unbounded by silent_exporter", 200)
	cards.sendEpoch(b, 3, 4)
	b.assertEpoch("complete", 200)
	// Domain 3 has outlived domain 4, so domain 5 may be another line card.
	for range 2 {
		cards.sendEpoch(b, 3, 5)
		b.assertEpoch("unbounded by silent_exporter", 200)
	}
}

// The second exporter sends as the first in epoch 0, and then has a fault that no bound limits.
func TestUnboundedLossKeepsTheCountsOfTheOtherExporters(t *testing.T) {
	for name, test := range map[string]struct {
		buildDatagram func(lineCards) []byte
		expectedState string
		// packetCount is what counts of the second exporter.
		packetCount uint64
	}{
		"silence": {func(lineCards) []byte { return nil }, "unbounded by silent_exporter", 0},
		"gap":     {func(c lineCards) []byte { c[1]++; return c.buildDatagram(1) }, "unbounded by sequence_gap", 100},
		"template": {func(c lineCards) []byte {
			c[1]++
			return inputtest.FlowHeader{Version: 9, Domain: 1, Sequence: c[1]}.BuildDatagram(inputtest.BuildDataSet(300, newFlow(443, 1)))
		}, "unbounded by no_template", 0},
	} {
		t.Run(name, func(t *testing.T) {
			b, first, second := newBench(t, flows), lineCards{}, lineCards{}
			sendEpoch := func(buildDatagram func(lineCards) []byte) {
				epoch := b.recorder.Settings().Epoch
				for b.now = epoch.Start(); b.now.Before(epoch.End()); b.now = b.now.Add(100 * time.Millisecond) {
					b.send(first.buildDatagram(1))
					_ = b.receiver.Record(&b.recorder, buildDatagram(second), netip.MustParseAddr("192.0.2.2"), b.now) // Finish reports it.
				}
			}
			sendEpoch(func(c lineCards) []byte { return c.buildDatagram(1) })
			b.assertEpoch("complete", 200)
			for range 20 {
				sendEpoch(test.buildDatagram)
				b.assertEpoch(test.expectedState, 100+test.packetCount)
			}
		})
	}
}

func TestNewDataDirectoryExpectsTheShardsDomains(t *testing.T) {
	b, cards := newBench(t, flows), lineCards{}
	_, err := b.receiver.restoreRoster(nil)
	testkit.RequireNoError(t, err)
	cards.sendEpoch(b, 1, 2)
	encoded, err := b.receiver.exportRoster()
	testkit.RequireNoError(t, err)

	b = startBench(t, b.receiver.config, firstEpoch+10)
	cards.sendEpoch(b, 1)
	if epoch, err := b.receiver.restoreRoster(encoded); epoch != math.MaxInt64 || err != nil {
		t.Errorf("the first whole epoch is %d, %v; expected none", epoch, err)
	}
	b.finishEpoch()
	for range 3 {
		cards.sendEpoch(b, 1)
		b.assertEpoch("unbounded by silent_exporter", 100)
	}
	cards.sendEpoch(b, 1, 2)
	b.finishEpoch()
	cards.sendEpoch(b, 1, 2)
	b.assertEpoch("complete", 200)
}

func TestEpochAwaitsTheDatagramThatRevealsTheLossOfItsLast(t *testing.T) {
	for expectedState, settings := range map[string]ExporterConfig{"unbounded by sequence_gap": flows, "degraded by sequence_gap": packets} {
		b, cards := newBench(t, settings), lineCards{}
		cards.sendEpoch(b, 1, 2)
		cards.buildDatagram(2) // It is lost.
		next := startBench(t, b.receiver.config, firstEpoch+1)
		next.receiver, next.now = b.receiver, firstEpoch.End()
		for domain := uint32(1); domain <= 2; domain++ {
			if !b.receiver.AwaitsConfirmation(firstEpoch, next.now) {
				t.Fatalf("kind %s does not await domain %d", settings.Kind, domain)
			}
			next.send(cards.buildDatagram(domain))
		}
		if !b.receiver.AwaitsConfirmation(firstEpoch, next.now) || b.receiver.AwaitsConfirmation(firstEpoch, next.now.Add(telemetry.SequenceTimeout)) {
			t.Errorf("kind %s does not await the missing datagram for %s", settings.Kind, telemetry.SequenceTimeout)
		}
		b.assertEpoch(expectedState, 200*uint64(settings.DefaultRate))
	}
}

func TestNewDomainReplacesAnotherBesideARestartedOptionsDomain(t *testing.T) {
	b, cards, options := newBench(t, flows), lineCards{}, stream{6: 900}
	for _, domain := range []uint32{256, 512} {
		cards.sendEpoch(b, domain)
		options.send(b, 6, 300, 1, newOptions(1, newField(48, 1, 2)))
		b.finishEpoch()
		clear(options)
	}
	cards.sendEpoch(b, 512)
	b.assertEpoch("complete", 100)
}

// Domain 2 is quiet, and stops after epoch 0. It passes for idle until the silence timeout.
func TestLongOutageOfADomainHasNoEpochWithAnAssumedLoad(t *testing.T) {
	b, cards := newBench(t, packets), lineCards{}
	b.send(cards.buildDatagram(1), cards.buildDatagram(2))
	b.finishEpoch()
	for epoch := 1; epoch < 20; epoch++ {
		if cards.sendEpoch(b, 1); epoch < 6 {
			b.assertEpoch("complete", 10_000)
		} else {
			b.assertEpoch("unbounded by silent_exporter", 10_000)
		}
	}
	b.assertAmendments(0, 6)
}

// Domain 2 stopped just before the edge's restart.
func TestDomainThatIsDeadAcrossARestartHasNoAssumedLoad(t *testing.T) {
	config, cards := newBench(t, packets).receiver.config, lineCards{}
	config.DataDirectory = t.TempDir()
	b := startBench(t, config, firstEpoch)
	b.send(cards.buildDatagram(1), cards.buildDatagram(2))
	b.finishEpoch()
	testkit.RequireNoError(t, b.receiver.SaveState())
	b = startBench(t, config, firstEpoch+1000)
	cards.sendEpoch(b, 1)
	b.finishEpoch()
	for range 10 {
		cards.sendEpoch(b, 1)
		b.assertEpoch("unbounded by silent_exporter", 10_000)
	}
	b.assertAmendments(0, 7)
}

// Domain 2 has replaced domain 1, whose silence is then no outage, also when the exporter stops after a restart of the edge.
func TestReplacedDomainAmendsNoEpochsOfItsSuccessor(t *testing.T) {
	config, cards := newBench(t, packets).receiver.config, lineCards{}
	config.DataDirectory = t.TempDir()
	b := startBench(t, config, firstEpoch)
	for _, domain := range []uint32{1, 2, 2} {
		cards.sendEpoch(b, domain)
		b.finishEpoch()
	}
	testkit.RequireNoError(t, b.receiver.SaveState())
	b = startBench(t, config, firstEpoch+10)
	for range 20 {
		cards.sendEpoch(b, 2)
		b.finishEpoch()
	}
	b.assertEpoch("silent_exporter", 0)
	if spans := b.receiver.amendments.Spans.Clip(traffic.EpochSpan{First: firstEpoch + 10, End: firstEpoch + 29}); len(spans) > 0 {
		t.Errorf("the amendments include %v, expected none while domain 2 was sending", spans)
	}
}
