package testcluster

import (
	"context"
	"fmt"
	"path/filepath"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/api/client"
	"github.com/rivermark/sketchmon/internal/relay"
	"github.com/rivermark/sketchmon/internal/setup/credential"
	"github.com/rivermark/sketchmon/internal/testkit"
)

// Relay is a production site relay on a machine of its own. Change Config only while it is stopped.
type Relay struct {
	Config relay.Config

	cluster *Cluster
	// stop is nil unless the relay runs.
	stop func()
}

// AddRelay runs "fleet relay add", and returns a relay that is not started.
func (c *Cluster) AddRelay(name, region string) (*Relay, error) {
	address := fmt.Sprintf("127.1.0.%d:7703", len(c.relays)+1)
	directory := filepath.Join(c.directory, fmt.Sprint("relay", len(c.relays)))
	if err := c.Admin().AddRelays(c.t.Context(), []api.Relay{{Name: name, Region: region, Address: address}}, directory); err != nil {
		return nil, err
	}
	own, err := credential.LoadRelay(client.RelayCredentialPath(directory, name))
	testkit.RequireNoError(c.t, err)
	r := &Relay{Config: relay.Config{Credential: own, Dial: c.network.newDialer(address), Logger: c.Logger}, cluster: c}
	c.relays = append(c.relays, r)
	return r, nil
}

// IsRunning reports whether the relay was started, and not stopped since.
func (r *Relay) IsRunning() bool { return r.stop != nil }

// Start runs the relay in the background.
func (r *Relay) Start() {
	listener, err := r.cluster.network.Listen(r.Config.Credential.Address)
	testkit.RequireNoError(r.cluster.t, err)
	ctx, cancel := context.WithCancel(context.Background())
	done := make(chan error)
	go func() { done <- relay.Run(ctx, r.Config, listener) }()
	r.stop = func() {
		cancel()
		testkit.RequireNoError(r.cluster.t, <-done)
	}
}

// Stop ends the relay, if it runs. A relay sends nothing at its end and stores nothing, so this is also its crash.
func (r *Relay) Stop() {
	if r.stop != nil {
		r.stop()
		r.stop = nil
	}
}

// SetCutOff blocks or heals the routes from the relay to every coordinator.
func (r *Relay) SetCutOff(isCutOff bool) {
	for _, target := range r.cluster.ListNodes() {
		r.SetRouteBlocked(target, isCutOff)
	}
}

// SetRouteBlocked blocks or heals the route from the relay to target.
func (r *Relay) SetRouteBlocked(target *Node, isBlocked bool) {
	r.cluster.network.setBlocked(route{r.Config.Credential.Address, target.Config.Ingest.Address()}, isBlocked)
}

// SetPaused blocks or heals the relay's routes to every coordinator and from every host that exists. Others see a paused process so.
func (r *Relay) SetPaused(isPaused bool) {
	r.SetCutOff(isPaused)
	for _, h := range r.cluster.hosts {
		h.SetRelayBlocked(r, isPaused)
	}
}

// SetRelayBlocked blocks or heals the route from the host to r.
func (h *Host) SetRelayBlocked(r *Relay, isBlocked bool) {
	h.cluster.network.setBlocked(route{h.formatEndpoint(), r.Config.Credential.Address}, isBlocked)
}
