package capture_test

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/link"

	"github.com/rivermark/sketchmon/internal/edge/input/inputtest"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

var releasedExecutable = flag.String("released", "", "the absolute path of the last release's binary, which TestUpgradeIsExactOrMarked needs")

// upgradeStep stops an edge's process with signal at the time stop, which counts from the first checked epoch, and starts the next one.
type upgradeStep struct {
	signal syscall.Signal
	stop   time.Duration
	// lifetime, unless it is 0, replaces stop, and counts from the start of the process.
	lifetime   time.Duration
	isReleased bool
}

// TestUpgradeIsExactOrMarked replaces edges of the last release under traffic in both directions, half of whose ingress XDP drops.
func TestUpgradeIsExactOrMarked(t *testing.T) {
	if testing.Short() || *releasedExecutable == "" {
		t.Skip("needs -released, and takes five epochs")
	}
	inputtest.RequireNamespace(t)
	const second = time.Second
	upgrade := upgradeStep{signal: syscall.SIGTERM, stop: 4 * second}
	exactCases := map[string][]upgradeStep{
		"middle":   {upgrade},
		"twice":    {upgrade, {signal: syscall.SIGTERM, stop: 8 * second}},
		"boundary": {{signal: syscall.SIGTERM, stop: 9850 * time.Millisecond}},
		"after":    {{signal: syscall.SIGTERM, stop: 10020 * time.Millisecond}},
	}
	otherCases := map[string][]upgradeStep{"back": {upgrade, {signal: syscall.SIGTERM, stop: 7 * second, isReleased: true}}}
	for _, milliseconds := range []int{40, 80, 130, 200, 300, 450, 700} {
		for _, signal := range []syscall.Signal{syscall.SIGKILL, syscall.SIGTERM} {
			otherCases[fmt.Sprintf("s%d-%d", signal, milliseconds)] = []upgradeStep{upgrade, {signal: signal, lifetime: time.Duration(milliseconds) * time.Millisecond}}
		}
	}
	c := startCluster(t, traffic.SketchKeyed)
	first := max(c.customerEpoch, traffic.EpochAt(time.Now().Add(8*second))+1)
	subtests := map[string]func(*testing.T){}
	for name, steps := range exactCases {
		subtests[name] = func(t *testing.T) { c.testUpgrade(t, name, first, steps, true) }
	}
	for name, steps := range otherCases {
		subtests[name] = func(t *testing.T) { c.testUpgrade(t, name, first, steps, false) }
	}
	runConcurrently(t, subtests)
}

// testUpgrade checks three epochs from first. The last is exact, and so are the others if isExact is set or they have no mark.
func (c *fixture) testUpgrade(t *testing.T, name string, first traffic.Epoch, steps []upgradeStep, isExact bool) {
	passing, dropping := name+"p", name+"d"
	inputtest.CreateVethPair(t, "to-"+passing, passing)
	inputtest.CreateVethPair(t, "to-"+dropping, dropping)
	dropMapPath := inputtest.CreateDropMapPath(t)
	inputtest.AttachXDP(t, dropping, link.XDPDriverMode, &ebpf.ProgramSpec{
		Type: ebpf.XDP, AttachType: ebpf.AttachXDP, Instructions: inputtest.BuildCountedDrop(inputtest.PinMap(t, dropMapPath, inputtest.BuildDropMapSpec())),
	})
	arguments := c.newEdgeProcess(t, name, "--interface", passing+","+dropping, "--direction", "both", "--xdp-drop-map", dropMapPath,
		"--pin-directory", inputtest.MountBPFFileSystem(t)).Args[1:]
	var process *exec.Cmd
	start := func(isReleased bool) {
		process = exec.CommandContext(t.Context(), map[bool]string{true: *releasedExecutable, false: os.Getenv(executableVariable)}[isReleased], arguments...)
		process.Stderr = t.Output()
		testkit.RequireNoError(t, process.Start())
	}
	start(true)
	t.Cleanup(func() { _ = process.Wait() })

	var senders [3][traffic.DirectionCount]*sender
	var group sync.WaitGroup
	for direction, interfaces := range [...][]string{traffic.Ingress: {"to-" + passing, "to-" + dropping}, traffic.Egress: {passing, passing}} {
		sockets := []*os.File{inputtest.OpenPacketSocket(t, interfaces[0]), inputtest.OpenPacketSocket(t, interfaces[1])}
		group.Go(func() {
			for index := range senders {
				s, epoch := newSender(uint64(index)), first+traffic.Epoch(index)
				senders[index][direction] = s
				// The sender pauses before each boundary, so that it knows each frame's epoch.
				sendUntil(epoch.Start(), epoch.End().Add(-300*time.Millisecond), func() {
					inputtest.SendFrames(t, sockets[s.random.IntN(len(sockets))], s.drawFrame(), 1)
				})
			}
		})
	}
	for _, step := range steps {
		time.Sleep(max(step.lifetime, time.Until(first.Start().Add(step.stop))))
		testkit.RequireNoError(t, process.Process.Signal(step.signal))
		_ = process.Wait() // An early signal ends the process before it has a handler.
		start(step.isReleased)
	}
	group.Wait()

	for index, directions := range senders {
		for direction, s := range directions {
			for _, measure := range []traffic.Measure{traffic.Packets, traffic.Bytes} {
				var expected float64
				for _, counts := range s.truth[traffic.DstPort] {
					expected += selectMeasure(counts, measure)
				}
				answer := c.waitForAnswer(t, name, first+traffic.Epoch(index), query.Request{Dimension: traffic.DstPort, Measure: measure, Direction: traffic.Direction(direction)})
				t.Logf("RESULT %s epoch %d, %v: %g of %g %s, missing %+v, degraded %+v", name, index, traffic.Direction(direction), answer.Total, expected, measure, answer.Coverage.Missing, answer.Coverage.Degraded)
				if mayBeMarked := !isExact && index < len(senders)-1; answer.Partial && !mayBeMarked || !answer.Partial && answer.Total != expected {
					t.Errorf("epoch %d has %g %s of %v with the coverage %+v, expected %g", index, answer.Total, measure, traffic.Direction(direction), answer.Coverage, expected)
				}
			}
		}
		if isExact {
			c.assertIntervals(t, name, first+traffic.Epoch(index), directions[traffic.Ingress].truth)
		}
	}
}
