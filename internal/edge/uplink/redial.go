package uplink

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"syscall"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/rivermark/sketchmon/internal/setup/credential"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/internal/wait"
)

// This file decides when a link dials. See journal/edge-dialing.md.

const (
	minReconnectDelay = 200 * time.Millisecond
	maxReconnectDelay = 2 * time.Second
	// refusedReconnectDelay follows a refused credential.
	refusedReconnectDelay = 10 * time.Second
	// A dial that can wait happens between these times after a boundary. The last epoch is
	// then answered, and the handshakes of a whole fleet end before the next summaries.
	minDialPhase, maxDialPhase = 2500 * time.Millisecond, 8500 * time.Millisecond
	// closedPortTimeout is how long a port must have been closed before an edge without any stream dials it only once an epoch.
	closedPortTimeout = 30 * time.Second
)

func drawDialPhase() time.Duration { return minDialPhase + rand.N(maxDialPhase-minDialPhase) }

// runLink keeps a stream open until ctx ends. An edge that has a leader dials once an epoch, at its
// dial phase. One that has none dials with jittered backoff.
func (u *Uplink) runLink(ctx context.Context, l *link) {
	// A slow leader makes every edge probe during the burst, which must not start the handshakes of a region's move.
	u.waitForDialPhase(ctx, l, func() bool { return u.leader == nil })
	delay := minReconnectDelay
	// Every dial after closedSince has found the port closed.
	closedSince := time.Now()
	var reloadErr error
	for isReported := false; ; {
		edge := u.credential.Load().EdgeID
		if !u.runRelayStreams(l) {
			wait.Sleep(ctx, addJitter(maxReconnectDelay))
			if u.waitForDialPhase(ctx, l, func() bool { return u.leader == nil || l.isProbeRequested }); ctx.Err() != nil {
				return
			}
			continue
		}
		err := u.runStream(ctx, l)
		if u.resetStream(l) {
			delay, isReported = minReconnectDelay, false
		}
		if ctx.Err() != nil {
			return
		}
		if errors.Is(err, errRerouted) {
			continue
		}
		if !errors.Is(err, syscall.ECONNREFUSED) {
			closedSince = time.Now()
		}
		isRefused := status.Code(err) == codes.Unauthenticated
		if isRefused {
			delay, isReported = refusedReconnectDelay, isReported && delay == maxReconnectDelay
			u.mutex.Lock()
			u.lookup.isRefused = true
			u.mutex.Unlock()
		}
		if removal, isRemoval := credential.ParseRemoval(status.Convert(err).Message()); isRemoval && u.config.OnRemoval != nil {
			u.config.OnRemoval(edge, removal)
		}
		if !isReported {
			u.config.Logger.Warn("coordinator stream ended; reconnecting", "address", l.address, "error", errors.Join(err, reloadErr))
			isReported = true
		}
		wait.Sleep(ctx, addJitter(delay))
		delay = min(2*delay, maxReconnectDelay)
		isPortClosed := time.Since(closedSince) >= closedPortTimeout
		u.waitForDialPhase(ctx, l, func() bool {
			if u.leader != nil {
				return l.isProbeRequested // The leader may have been replaced by this coordinator.
			}
			return !isPortClosed || u.hasStream()
		})
		if reloadErr = nil; isRefused {
			reloadErr = u.reloadToken()
		}
	}
}

// resetStream forgets the stream of l, which has ended. It reports whether the coordinator had accepted it.
func (u *Uplink) resetStream(l *link) (wasAccepted bool) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	wasAccepted = l.leadership != nil
	l.streamState = streamState{}
	u.selectLeader()
	return wasAccepted
}

// hasStream reports whether any coordinator has accepted a stream. u.mutex must be held.
func (u *Uplink) hasStream() bool {
	return slices.ContainsFunc(u.links, func(l *link) bool { return l.leadership != nil })
}

func (u *Uplink) computeTimeUntilDialPhase() time.Duration {
	shifted := u.config.Now().Add(-u.dialPhase)
	return traffic.EpochAt(shifted).End().Sub(shifted)
}

// waitForDialPhase returns at the next dial phase, or once ctx ends or isUrgent is true.
// It calls isUrgent with u.mutex held, at first and whenever l is woken.
func (u *Uplink) waitForDialPhase(ctx context.Context, l *link, isUrgent func() bool) {
	timer := time.NewTimer(u.computeTimeUntilDialPhase())
	defer timer.Stop()
	for {
		u.mutex.Lock()
		shouldDial := isUrgent()
		u.mutex.Unlock()
		if shouldDial {
			return
		}
		select {
		case <-ctx.Done():
			return
		case <-timer.C:
			return
		case <-l.wakeup:
		}
	}
}
