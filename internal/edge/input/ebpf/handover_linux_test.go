package ebpf

import (
	"log/slog"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/rivermark/sketchmon/internal/edge/input/inputtest"
	"github.com/rivermark/sketchmon/internal/edge/meter"
	"github.com/rivermark/sketchmon/internal/edge/samples"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// newPinnedFixture returns a capture that has counted 100 packets of testEpoch with probability 1.
func newPinnedFixture(t *testing.T) *fixture {
	f := newFixture(t, Config{Interface: receiverName, PinDirectory: inputtest.MountBPFFileSystem(t)})
	f.Schedule(inputtest.NewSettings(testEpoch, 1))
	f.Schedule(inputtest.NewSettings(testEpoch+1, 1))
	f.setClock(testEpoch.Start())
	sendPlainFrames(t, senderName, 100)()
	return f
}

func (f *fixture) stop(t *testing.T, missing traffic.Reason) {
	t.Helper()
	f.Suspend(testEpoch, missing)
	testkit.RequireNoError(t, f.Close())
}

// restart opens the next capture. It offers another probability, which a resumed epoch must not take.
func (f *fixture) restart(t *testing.T) (isResumed bool) {
	t.Helper()
	f.open(t, f.config)
	first, isResumed := f.Resume(func(epoch traffic.Epoch, _ traffic.Direction) meter.Settings {
		return inputtest.NewSettings(epoch, 0.5)
	})
	if isResumed && first != testEpoch {
		t.Errorf("the first resumed epoch is %d, expected %d", first, testEpoch)
	}
	f.Schedule(inputtest.NewSettings(traffic.EpochAt(f.now()), 0.5))
	return isResumed
}

// waitForProgramCount allows for the kernel to release an unpinned link in the background.
func waitForProgramCount(t *testing.T, expected int) {
	t.Helper()
	for deadline := time.Now().Add(10 * time.Second); countPrograms(t) != expected; time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("%d programs are attached, expected %d", countPrograms(t), expected)
		}
	}
}

func TestRestartsLoseNoPacket(t *testing.T) {
	f := newPinnedFixture(t)
	for range 3 {
		f.stop(t, "")
		sendPlainFrames(t, senderName, 20)()
		if !f.restart(t) {
			t.Fatal("the epoch was not resumed")
		}
		sendPlainFrames(t, senderName, 3)()
	}
	waitForProgramCount(t, 1)
	f.setClock(testEpoch.End())
	measurement := f.Collect(testEpoch)
	if assertExact(t, measurement, portCounts{53: {Packets: 169, Bytes: 16_900}}); measurement.Probability != 1 {
		t.Errorf("the probability is %g, expected 1", measurement.Probability)
	}
}

func TestRestartAcrossBoundaryKeepsBothEpochs(t *testing.T) {
	f := newPinnedFixture(t)
	f.setClock(testEpoch.End().Add(-time.Second))
	f.stop(t, "")
	time.Sleep(testEpoch.End().Sub(f.now()))
	sendPlainFrames(t, senderName, 20)()
	f.restart(t)
	assertExact(t, f.Collect(testEpoch), portCounts{53: {Packets: 100, Bytes: 10_000}})
	f.setClock((testEpoch + 1).End())
	assertExact(t, f.Collect(testEpoch+1), portCounts{53: {Packets: 20, Bytes: 2000}})
}

func TestBothDirectionsKeepTheirOwnRatesAcrossRestart(t *testing.T) {
	f := newFixture(t, Config{Interface: receiverName, Direction: traffic.BothDirections, PinDirectory: inputtest.MountBPFFileSystem(t)})
	f.Schedule(inputtest.NewSettings(testEpoch, 1))
	f.SelectDirection(traffic.Egress).Schedule(inputtest.NewSettings(testEpoch, 0.25))
	f.setClock(testEpoch.Start())
	exchangeFrames := func() {
		sendPlainFrames(t, senderName, 100)()
		sendPlainFrames(t, receiverName, 1000)()
	}
	exchangeFrames()
	f.stop(t, "")
	exchangeFrames()
	f.restart(t)
	f.setClock(testEpoch.End())
	assertExact(t, f.Collect(testEpoch), portCounts{53: {Packets: 200, Bytes: 20_000}})
	egress := f.SelectDirection(traffic.Egress).Collect(testEpoch)
	if egress.PacketCount != 2000 || egress.Probability != 0.25 || egress.LostSamples != 0 {
		t.Errorf("egress has totals %+v at probability %g, expected 2000 packets at 0.25", egress.Totals, egress.Probability)
	}
	const sourcePort = 50000 // An oriented key is the port of the service, which sent the frame.
	assertBinomial(t, inputtest.CountPorts(egress)[sourcePort].Packets, 2000, 0.25)
}

func TestHandoverKeepsReasonAndNoticesOtherSchema(t *testing.T) {
	for _, reason := range []traffic.Reason{traffic.ReasonClockOffset, traffic.ReasonConfigurationMismatch} {
		t.Run(string(reason), func(t *testing.T) {
			f := newPinnedFixture(t)
			settings := inputtest.NewSettings(testEpoch, 1)
			if reason == traffic.ReasonClockOffset {
				f.stop(t, reason)
			} else {
				f.stop(t, "")
				settings.Schema.CustomerMapDigest++
			}
			f.open(t, f.config)
			f.Resume(func(epoch traffic.Epoch, _ traffic.Direction) meter.Settings { settings.Epoch = epoch; return settings })
			if actual := f.Collect(testEpoch).Missing; actual != reason {
				t.Errorf("the reason is %q, expected %q", actual, reason)
			}
		})
	}
}

func TestUnusableHandoverLeavesEpochMissing(t *testing.T) {
	for name, change := range map[string]func(*testing.T, *fixture){
		"already consumed": func(t *testing.T, f *fixture) {
			f.restart(t)
			testkit.RequireNoError(t, f.Close()) // As in a crash, there is no Suspend.
			waitForProgramCount(t, 0)
		},
		"clock step":     func(_ *testing.T, f *fixture) { f.clockOffset.Add(int64(2 * time.Second)) },
		"other settings": func(_ *testing.T, f *fixture) { f.config.RingBytes = minRingBytes },
		"replaced interface": func(t *testing.T, _ *fixture) {
			inputtest.RunIP(t, "link delete %s", senderName)
			inputtest.CreateVethPair(t, senderName, receiverName)
		},
		"other format": func(t *testing.T, f *fixture) {
			pins, err := openPinDirectory(f.config.PinDirectory)
			testkit.RequireNoError(t, err)
			defer pins.close()
			encoded, err := pins.loadBytes(f.buildStateName())
			testkit.RequireNoError(t, err)
			testkit.RequireNoError(t, unix.Unlink(pins.buildPath(f.buildStateName())))
			testkit.RequireNoError(t, pins.storeBytes(f.buildStateName(), []byte(strings.Replace(string(encoded), " AddedBytes", " OtherBytes", 1))))
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newPinnedFixture(t)
			f.stop(t, "")
			change(t, f)
			if f.restart(t) || f.Collect(testEpoch).Missing == "" {
				t.Error("the epoch was resumed or is covered")
			}
			waitForProgramCount(t, 1)
		})
	}
}

func TestRestartKeepsEveryScheduledEpoch(t *testing.T) {
	f := newPinnedFixture(t)
	f.Schedule(inputtest.NewSettings(testEpoch+2, 1))
	for _, epoch := range []traffic.Epoch{testEpoch + 1, testEpoch + 2} {
		f.setClock(epoch.Start())
		sendPlainFrames(t, senderName, 100)()
	}
	if f.stop(t, ""); !f.restart(t) {
		t.Fatal("the epochs were not resumed")
	}
	f.setClock((testEpoch + 2).End())
	for epoch := testEpoch; epoch <= testEpoch+2; epoch++ {
		assertExact(t, f.Collect(epoch), portCounts{53: {Packets: 100, Bytes: 10_000}})
	}
}

func TestLateHandoverIsDiscarded(t *testing.T) {
	f := newPinnedFixture(t)
	f.setClock((testEpoch + 2).Start())
	if f.stop(t, ""); f.restart(t) {
		t.Error("an epoch was resumed after the last one whose rate the kernel had")
	}
	waitForProgramCount(t, 1)
}

// The packaged service unmounts its file system when the edge stops for good.
func TestUnmountDetachesSuspendedProgram(t *testing.T) {
	f := newPinnedFixture(t)
	f.stop(t, "")
	waitForProgramCount(t, 1)
	testkit.RequireNoError(t, unix.Unmount(f.config.PinDirectory, 0))
	waitForProgramCount(t, 0)
	f.open(t, Config{Interface: receiverName})
}

func TestRefusesUnusablePinDirectory(t *testing.T) {
	f := newPinnedFixture(t)
	for directory, expected := range map[string]string{f.config.PinDirectory: "in use by another edge", filepath.Join(t.TempDir(), "pins"): "not on a BPF file system"} {
		if _, err := Open(Config{Interface: receiverName, PinDirectory: directory}, slog.Default(), nil); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("Open returned %v, expected %q", err, expected)
		}
	}
}

func TestRestartsKeepTheSamplesOfTheirEpoch(t *testing.T) {
	f := newFixture(t, Config{Interface: receiverName, PinDirectory: inputtest.MountBPFFileSystem(t)})
	var memory *samples.Memory
	replaceMemory := func() {
		var err error
		memory, err = samples.NewMemory(samples.Config{}, 1, 1)
		testkit.RequireNoError(t, err)
	}
	selectSettings := func(epoch traffic.Epoch, _ traffic.Direction) meter.Settings {
		settings := inputtest.NewSettings(epoch, 1)
		settings.Samples = memory
		return settings
	}
	replaceMemory()
	f.Schedule(selectSettings(testEpoch, traffic.Ingress))
	f.Schedule(selectSettings(testEpoch+1, traffic.Ingress))
	f.setClock(testEpoch.Start())
	for range 2 {
		sendPlainFrames(t, senderName, 100)()
		f.stop(t, "")
		sendPlainFrames(t, senderName, 20)()
		replaceMemory()
		f.open(t, f.config)
		f.Resume(selectSettings)
	}
	f.setClock(testEpoch.End())
	memory.Commit(f.Collect(testEpoch), 1)
	sampleCount := 0
	memory.Read(testEpoch, 1, func(epochs []*samples.Epoch) {
		if epochs[0] == nil {
			t.Fatal("the epoch has no retained samples")
		}
		for range epochs[0].DrawSamples(1, 1) {
			sampleCount++
		}
	})
	if sampleCount != 240 {
		t.Errorf("the epoch has %d retained samples, expected 240", sampleCount)
	}
}
