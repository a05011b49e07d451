package script

import (
	"cmp"
	"fmt"
	"strings"
	"time"

	"github.com/rivermark/sketchmon/internal/testcluster"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// This file holds the commands for site relays.

// addRelay is "add-relay RELAY region=REGION". It starts the relay.
func addRelay(s *Scenario, line *Line) (string, error) {
	added, err := s.AddRelay(line.Subject(), line.Text("region", ""))
	if err == nil {
		s.relays[line.Subject()] = added
		added.Start()
	}
	return "", err
}

// FindRelay returns the relay with the given name.
func (s *Scenario) FindRelay(line *Line, name string) *testcluster.Relay {
	return findNamed(line, "relay", s.relays, name)
}

// removeRelay is "remove-relay RELAY". It does not stop the relay.
func removeRelay(s *Scenario, line *Line) (string, error) {
	return "", s.Admin().RemoveRelays(s.T.Context(), []string{line.Subject()})
}

// setRelayState is "set-relay RELAY state=STATE". The states are running, stopped, paused, and cut-off from every coordinator.
func setRelayState(s *Scenario, line *Line) (string, error) {
	r := s.FindRelay(line, line.Subject())
	findNamed(line, "state", map[string]func(){
		"running": func() {
			if r.SetPaused(false); !r.IsRunning() {
				r.Start()
			}
		},
		"stopped": r.Stop,
		"paused":  func() { r.SetPaused(true) },
		"cut-off": func() { r.SetCutOff(true) },
	}, line.Text("state", ""))()
	return "", nil
}

// listRelays is "relays [NODES]". It prints the edges that each relay carries to their leader.
func listRelays(s *Scenario, line *Line) (string, error) {
	status, err := s.ListSelectedNodes(line)[0].Client.Status(s.T.Context())
	var texts []string
	for _, relay := range status.Relays {
		if relay.IsConnected {
			texts = append(texts, fmt.Sprintf("%s has %d edges", relay.Name, relay.EdgeCount))
		} else {
			texts = append(texts, relay.Name+" is disconnected")
		}
	}
	return cmp.Or(strings.Join(texts, ", "), "none"), err
}

// countBundled is "count-bundled". It waits for the middle of the next epoch but one, and
// prints how many summaries the running coordinators have answered as members of bundles at its start.
func countBundled(s *Scenario, _ *Line) (string, error) {
	sumMetric := func() (sum float64) {
		time.Sleep(time.Until((traffic.EpochAt(time.Now()) + 1).Start().Add(traffic.EpochDuration / 2)))
		for _, n := range s.ListNodes() {
			if n.IsRunning() {
				sum += n.ReadMetric("sketchmon_ingest_bundled_summaries_total")
			}
		}
		return sum
	}
	before := sumMetric()
	return fmt.Sprint(sumMetric() - before), nil
}

// waitForBoundary is "wait-for-boundary [offset=DURATION]". It returns that long after the start of the next epoch.
func waitForBoundary(_ *Scenario, line *Line) (string, error) {
	offset := line.Duration("offset", 0)
	time.Sleep(time.Until(traffic.EpochAt(time.Now().Add(-offset)).End().Add(offset)))
	return "", nil
}

// crashLeader is "crash-leader [shard=N]". It cuts the power of that shard's leader.
func crashLeader(s *Scenario, line *Line) (string, error) {
	for _, n := range s.ListSelectedNodes(line) {
		if n.IsRunning() && n.ReadMetric("sketchmon_coordinator_leader") == 1 {
			n.CutPower()
			break // Its successor is elected meanwhile.
		}
	}
	return "", nil
}
