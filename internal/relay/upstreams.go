package relay

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/rivermark/sketchmon/internal/wait"
)

// This file decides which coordinators the relay dials, and whether it still reaches them.

const (
	// After a failed dial the relay retries sooner than its edges do, so that they find it connected when a coordinator returns.
	dialRetryDelay, maxReconnectDelay = 250 * time.Millisecond, 2 * time.Second
	// refusedReconnectDelay follows a refused credential.
	refusedReconnectDelay = 10 * time.Second
	// idlePingInterval is well below the time after which a coordinator reports the relay as disconnected.
	idlePingInterval = 5 * time.Second
	// The relay is cut off once no coordinator has answered for minCutOffTimeout, and for cutOffRoundTripCount round trips.
	minCutOffTimeout, cutOffRoundTripCount = 900 * time.Millisecond, 4
	// unresponsiveTimeout applies to one coordinator while another answers. It is longer, since
	// that coordinator is probably busy, and would only get busier if every edge dialed it.
	unresponsiveTimeout = 5 * time.Second
	// silenceTimeout ends a stream, as at an edge.
	silenceTimeout = 15 * time.Second
)

// upstream is one coordinator's address. relay.mutex protects its mutable fields.
type upstream struct {
	addedAt time.Time
	address string
	cancel  context.CancelFunc
	// stream is nil unless the coordinator has accepted one.
	stream *coordinatorStream
	// assignedAddresses are the last that the coordinator has sent.
	assignedAddresses []string
}

// updateUpstreams keeps an upstream for each address that a connected coordinator assigns, and for each that has a
// channel. Without any stream it keeps all, and adds those of the credential. It takes r.mutex.
func (r *relay) updateUpstreams() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	var addresses []string
	for _, u := range r.upstreams {
		if u.stream != nil {
			addresses = append(addresses, u.assignedAddresses...)
		}
	}
	isConnected := len(addresses) > 0
	if !isConnected {
		addresses = r.Credential.Coordinators
	}
	r.upstreams = slices.DeleteFunc(r.upstreams, func(u *upstream) bool {
		// Two shards can each name the other during a move or a restore. Without the minimum age, the relay would alternate between them at once.
		isRemoved := isConnected && time.Since(u.addedAt) >= idlePingInterval && !slices.Contains(addresses, u.address) && (u.stream == nil || u.stream.countChannels() == 0)
		if isRemoved {
			u.cancel()
		}
		return isRemoved
	})
	for _, address := range addresses {
		if !slices.ContainsFunc(r.upstreams, func(u *upstream) bool { return u.address == address }) {
			ctx, cancel := context.WithCancel(r.ctx)
			added := &upstream{address: address, addedAt: time.Now(), cancel: cancel}
			r.upstreams = append(r.upstreams, added)
			r.workers.Go(func() { r.runUpstream(ctx, added) })
		}
	}
}

// setStream records the stream of u, which is nil once it has ended, and what its coordinator assigns.
func (r *relay) setStream(u *upstream, stream *coordinatorStream, assignedAddresses []string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if u.stream == nil && stream != nil {
		r.metrics.streams.Inc()
	} else if u.stream != nil && stream == nil {
		r.metrics.streams.Dec()
	}
	u.stream, u.assignedAddresses = stream, assignedAddresses
}

// runUpstream keeps a stream open until ctx ends.
func (r *relay) runUpstream(ctx context.Context, u *upstream) {
	delay := dialRetryDelay
	for isReported := false; ctx.Err() == nil; wait.Sleep(ctx, delay/2+rand.N(delay)) {
		wasAccepted, err := r.runStream(ctx, u)
		switch _, isStatus := status.FromError(err); {
		case status.Code(err) == codes.Unauthenticated:
			delay, isReported = refusedReconnectDelay, isReported && delay == refusedReconnectDelay
		case wasAccepted || !isStatus:
			delay, isReported = dialRetryDelay, isReported && !wasAccepted
		default:
			delay = min(2*delay, maxReconnectDelay)
		}
		if !isReported && ctx.Err() == nil {
			r.Logger.Warn("coordinator stream ended; reconnecting", "address", u.address, "error", err)
			isReported = true
		}
	}
}

// maintainUpstreams pings idle streams, and drops the upstreams of a former shard once their edges have.
func (r *relay) maintainUpstreams() {
	for wait.Sleep(r.ctx, idlePingInterval) {
		r.pingCoordinators()
		r.updateUpstreams()
	}
}

func (r *relay) listStreams() (streams []*coordinatorStream) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, u := range r.upstreams {
		if u.stream != nil {
			streams = append(streams, u.stream)
		}
	}
	return streams
}

// findStream returns the stream to the coordinator at address, or an error unless that is responsive.
func (r *relay) findStream(address string) (*coordinatorStream, error) {
	for _, stream := range r.listStreams() {
		if stream.address == address {
			return stream, r.checkResponsive(stream)
		}
	}
	return nil, fmt.Errorf("the relay is not connected to coordinator %q", address)
}

// pingCoordinators is called whenever an edge waits for a reply, so that checkResponsive has a recent basis.
func (r *relay) pingCoordinators() {
	for _, stream := range r.listStreams() {
		stream.sendPing()
	}
}

// checkResponsive returns an error if the edges of stream should try their next relay.
func (r *relay) checkResponsive(stream *coordinatorStream) error {
	silence, isOverdue := stream.measureSilence()
	isAnswering := func(other *coordinatorStream) bool {
		_, isOverdue := other.measureSilence()
		return !isOverdue || other.isCongested()
	}
	switch {
	case !isOverdue:
	case silence >= unresponsiveTimeout:
		return fmt.Errorf("coordinator %s has not answered the relay for %s", stream.address, silence.Round(time.Second))
	case !slices.ContainsFunc(r.listStreams(), isAnswering):
		return errors.New("no coordinator answers the relay")
	}
	return nil
}
