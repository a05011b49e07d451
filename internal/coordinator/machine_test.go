package coordinator_test

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/rivermark/sketchmon/internal/coordinator/replica"
	"github.com/rivermark/sketchmon/internal/testkit"
)

func TestRestartNeedsEveryMemberBesideALearner(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t, 0, 5)
		for _, node := range c.nodes {
			node.stop()
		}
		testkit.RequireNoError(t, replica.ForceGroup(c.nodes[0].config.DataDirectory, c.readRestoreTime()))
		for _, node := range c.nodes[1:] {
			testkit.RequireNoError(t, os.RemoveAll(node.config.DataDirectory))
		}
		for _, node := range c.nodes[:4] {
			node.start()
		}
		c.activate()
		expectCheck := func(expected string) {
			t.Helper()
			c.waitUntilReady()
			testkit.WaitUntil(t, func() error {
				health, err := c.nodes[0].client.ReadMachineHealth(t.Context(), c.nodes[1].config.Name)
				if actual := fmt.Sprint(health.CheckRestart()); err == nil && !strings.Contains(actual, expected) {
					return fmt.Errorf("the check returned %q, expected %q", actual, expected)
				}
				return err
			})
		}
		expectCheck("has a learner")
		c.nodes[4].start()
		expectCheck("<nil>")
	})
}
