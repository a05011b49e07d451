package cluster

import (
	"context"
	"fmt"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/api/client"
	"github.com/rivermark/sketchmon/internal/lab/loadgen"
	"github.com/rivermark/sketchmon/internal/loopback"
)

// RelayProcess runs one relay of each of several regions. No region has both its relays in one process.
type RelayProcess struct {
	Name string `json:"name"`
	PID  int    `json:"pid"`
	// Relays are the names of its relays.
	Relays     []string `json:"relays"`
	MetricsURL string   `json:"metrics_url"`
}

// reservePort returns a loopback address that is reserved until Stop.
func (c *Cluster) reservePort() (string, error) {
	reservation, err := loopback.Reserve(0)
	if err == nil {
		c.nodes.reservations = append(c.nodes.reservations, reservation)
	}
	return reservation.Address, err
}

// startRelays adds and starts the relays of the enrolled workload's sites. In a replay, the edges' processes run them.
func (c *Cluster) startRelays(ctx context.Context, credentialDirectory string) error {
	if c.options.Replay != nil {
		return loadgen.AddReplayedRelays(ctx, c.Client, c.Workload, credentialDirectory)
	}
	// A group is the sites whose edges fit the open files of one process.
	var groups [][]loadgen.Site
	maxEdgeCount, edgeCount := readFileLimit()/2/CoordinatorsPerShard, 0
	for _, site := range loadgen.ListSites(c.Workload) {
		if edgeCount += site.EdgeCount + 1; groups == nil || edgeCount > maxEdgeCount {
			groups, edgeCount = append(groups, nil), site.EdgeCount+1
		}
		groups[len(groups)-1] = append(groups[len(groups)-1], site)
	}
	for rank := range loadgen.RelaysPerSite {
		for _, sites := range groups {
			if err := c.startRelayProcess(ctx, sites, rank, credentialDirectory); err != nil {
				return err
			}
		}
	}
	return nil
}

func (c *Cluster) startRelayProcess(ctx context.Context, sites []loadgen.Site, rank int, credentialDirectory string) error {
	metricsAddress, err := c.reservePort()
	if err != nil {
		return err
	}
	described := RelayProcess{Name: fmt.Sprint("relays-", len(c.RelayProcesses)+1), MetricsURL: "http://" + metricsAddress}
	arguments := []string{"relay", "--metrics-listen", metricsAddress}
	var relays []api.Relay
	for _, site := range sites {
		address, err := c.reservePort()
		if err != nil {
			return err
		}
		relay := site.DescribeRelay(rank, address)
		relays, described.Relays = append(relays, relay), append(described.Relays, relay.Name)
		arguments = append(arguments, "--credential", client.RelayCredentialPath(credentialDirectory, relay.Name))
	}
	if err := c.Client.AddRelays(ctx, relays, credentialDirectory); err != nil {
		return fmt.Errorf("add %d relays: %w", len(relays), err)
	}
	started, err := c.startProcess(described.Name, nil, arguments...)
	if err != nil {
		return err
	}
	described.PID = started.PID()
	c.edgeProcesses, c.RelayProcesses = append(c.edgeProcesses, started), append(c.RelayProcesses, described)
	return nil
}
