package uplink

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/internal/wait"
	"github.com/rivermark/sketchmon/proto/ingestpb"
)

// This file finds a shard that a recovery has moved to new addresses. See journal/bugs/edges-lose-a-shard-at-new-addresses.md.

const (
	// lookupInterval limits the handshakes that the edges of a shard without a leader cause on the other shards.
	lookupInterval = 2 * traffic.EpochDuration
	lookupTimeout  = 5 * time.Second
)

// lookupState is protected by Uplink.mutex.
type lookupState struct {
	// addresses is the argument of SetLookupAddresses.
	addresses []string
	// found is the result of the last lookup that has succeeded, until the edge has a leader.
	found []string
	// isRefused is set if a coordinator has refused the credential in this lookupInterval. Another shard would too.
	isRefused bool
}

// SetLookupAddresses replaces the addresses of the other shards, which an edge without a leader asks for those of its own.
func (u *Uplink) SetLookupAddresses(addresses []string) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.lookup.addresses = addresses
}

// runLookups asks one other coordinator in each lookupInterval that starts and ends without a leader, until u.ctx ends.
func (u *Uplink) runLookups() {
	for hadLeader := true; u.waitForLookup(hadLeader); {
		u.mutex.Lock()
		state, hasLeader := u.lookup, u.leader != nil
		if u.lookup.isRefused = false; hadLeader && hasLeader && state.found != nil {
			u.lookup.found = nil // The leader's configuration has replaced u.addresses by now.
			u.updateLinks()
		}
		u.mutex.Unlock()
		if !hadLeader && !hasLeader && !state.isRefused && len(state.addresses) > 0 {
			// The failure of one coordinator is not logged, since the links have reported the outage.
			if found, err := u.lookUpAddresses(state.addresses[rand.N(len(state.addresses))]); err == nil {
				u.applyFoundAddresses(found)
			}
		}
		hadLeader = hasLeader
	}
}

// waitForLookup returns at the end of a lookupInterval, or false once u.ctx has ended. While the edge has a
// leader and nothing to clear, it first waits for the loss of that leader, which saves a quiet edge its wake-ups.
func (u *Uplink) waitForLookup(hadLeader bool) bool {
	u.mutex.Lock()
	isIdle := hadLeader && u.leader != nil && u.lookup.found == nil
	u.mutex.Unlock()
	end := time.Now().Add(u.computeTimeUntilDialPhase() + lookupInterval - traffic.EpochDuration)
	if isIdle {
		select {
		case <-u.ctx.Done():
		case <-u.leaderLosses:
		}
		// The intervals keep their times, as if none had been skipped.
		if lateness := time.Since(end); lateness > 0 {
			end = end.Add(lateness.Truncate(lookupInterval) + lookupInterval)
		}
	}
	return wait.Sleep(u.ctx, time.Until(end))
}

func (u *Uplink) lookUpAddresses(address string) (found []string, err error) {
	ctx, cancel := context.WithTimeout(u.ctx, lookupTimeout)
	defer cancel()
	err = u.callDirectly(ctx, address, func(client ingestpb.IngestClient) error {
		response, err := client.LookUpAddresses(u.addCredential(ctx), &ingestpb.LookUpAddressesRequest{})
		found = response.GetCoordinatorAddresses()
		return err
	})
	return found, err
}

// callDirectly runs call on a connection of its own to the coordinator at address.
func (u *Uplink) callDirectly(ctx context.Context, address string, call func(ingestpb.IngestClient) error) error {
	socket, err := u.config.Dial(ctx, address)
	if err != nil {
		return err
	}
	defer socket.Close()
	connection, err := u.newConnection(address, socket)
	if err != nil {
		return err
	}
	defer connection.Close()
	return call(ingestpb.NewIngestClient(connection))
}

func (u *Uplink) applyFoundAddresses(found []string) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	isNew := func(address string) bool {
		return !slices.ContainsFunc(u.links, func(l *link) bool { return l.address == address })
	}
	if slices.ContainsFunc(found, isNew) {
		u.config.Logger.Info("another shard has listed new addresses of this edge's shard", "addresses", found)
	}
	u.lookup.found = found
	u.updateLinks()
}
