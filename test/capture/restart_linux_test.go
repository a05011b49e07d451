package capture_test

import (
	"fmt"
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/edge/input/inputtest"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// restart stops an edge with signal, and starts it again. Its times count from the first covered epoch.
type restart struct {
	signal      syscall.Signal
	stop, start time.Duration
}

// TestRollingRestartLosesNoEpoch restarts every edge under traffic within two epochs, and kills one in the third.
func TestRollingRestartLosesNoEpoch(t *testing.T) {
	testkit.SkipUnlessSlowTier(t, "takes five epochs")
	inputtest.RequireNamespace(t)
	const second = time.Second
	restartsByEdge := map[string][]restart{
		"twice":    {{syscall.SIGTERM, 2 * second, 2 * second}, {syscall.SIGINT, 5 * second, 6 * second}},
		"boundary": {{syscall.SIGTERM, 9 * second, 11 * second}},
		"killed":   {{syscall.SIGTERM, 14 * second, 15 * second}, {syscall.SIGKILL, 22 * second, 22 * second}},
	}
	c := startCluster(t, traffic.SketchKeyed)
	// Each edge is enrolled and running before the epoch that precedes first has ended.
	first := max(c.customerEpoch, traffic.EpochAt(time.Now().Add(5*second))+1)
	subtests := map[string]func(*testing.T){}
	directions := map[string]string{"twice": "ingress", "boundary": "both", "killed": "ingress"}
	for name, restarts := range restartsByEdge {
		subtests[name] = func(t *testing.T) { c.testRestarts(t, name, directions[name], first, restarts) }
	}
	runConcurrently(t, subtests)

	for epoch := first; epoch < first+2; epoch++ {
		if answer := c.waitForAnswer(t, "", epoch, query.Request{Dimension: traffic.Customer}); answer.Partial {
			t.Errorf("epoch %d has coverage %+v, expected the whole fleet", epoch, answer.Coverage)
		}
	}
}

// testRestarts runs an edge on two interfaces, and checks the two epochs from first against the sender's counts.
func (c *fixture) testRestarts(t *testing.T, name, direction string, first traffic.Epoch, restarts []restart) {
	var sockets [2]*os.File
	for i := range sockets {
		inputtest.CreateVethPair(t, fmt.Sprint("to-", name, i), fmt.Sprint(name, i))
		sockets[i] = inputtest.OpenPacketSocket(t, fmt.Sprint("to-", name, i))
	}
	process := c.newEdgeProcess(t, name, "--interface", name+"0,"+name+"1", "--direction", direction, "--pin-directory", inputtest.MountBPFFileSystem(t))
	start := func() {
		process = exec.CommandContext(t.Context(), process.Path, process.Args[1:]...)
		process.Stderr = t.Output()
		testkit.RequireNoError(t, process.Start())
	}
	start()
	t.Cleanup(func() { _ = process.Wait() })

	senders := []*sender{newSender(0), newSender(1)}
	runConcurrently(t, map[string]func(*testing.T){
		"traffic": func(t *testing.T) {
			// The sender pauses before each boundary, so that it knows each frame's epoch.
			for index, s := range senders {
				epoch := first + traffic.Epoch(index)
				sendUntil(epoch.Start(), epoch.End().Add(-300*time.Millisecond), func() {
					inputtest.SendFrames(t, sockets[s.random.IntN(len(sockets))], s.drawFrame(), 1)
				})
			}
		},
		"restarts": func(t *testing.T) {
			for _, step := range restarts {
				time.Sleep(time.Until(first.Start().Add(step.stop)))
				testkit.RequireNoError(t, process.Process.Signal(step.signal))
				if err := process.Wait(); (err != nil) != (step.signal == syscall.SIGKILL) {
					t.Errorf("after %v the edge exited with %v", step.signal, err)
				}
				time.Sleep(time.Until(first.Start().Add(step.start)))
				start()
			}
		},
	})
	for index, s := range senders {
		c.assertCounts(t, name, first+traffic.Epoch(index), s.truth)
	}
	if last := restarts[len(restarts)-1]; last.signal == syscall.SIGKILL {
		c.assertMissing(t, name, traffic.EpochAt(first.Start().Add(last.stop)), traffic.ReasonStartedMidEpoch)
	}
}
