package ingest

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/rivermark/sketchmon/internal/traffic"
)

// activityTimeout exceeds the time between two summaries of an edge. A dead connection lasts much longer.
const activityTimeout = traffic.EpochDuration * 3 / 2

// processStart is the origin of activity.messageTime, on the monotonic clock.
var processStart = time.Now()

// activity tells whether a stream's client is alive. It is safe for concurrent use.
type activity struct {
	// messageTime is when the last message arrived, as a time.Duration since processStart.
	messageTime atomic.Int64
}

func (a *activity) recordMessage() { a.messageTime.Store(int64(time.Since(processStart))) }

func (a *activity) isActive() bool {
	return time.Since(processStart)-time.Duration(a.messageTime.Load()) < activityTimeout
}

// activeCountLifetime limits the scans of all sessions. Every poll asks for their result, and an overloaded cluster polls most.
const activeCountLifetime = 2 * time.Second

// activeCount is the last result of CountActiveEdges.
type activeCount struct {
	mutex     sync.Mutex
	countedAt time.Time
	edgeCount int
}

// CountActiveEdges returns the number of this shard's edges that had sent a message within activityTimeout, at most activeCountLifetime ago.
func (s *Server) CountActiveEdges() int {
	cached := &s.activeCount
	cached.mutex.Lock()
	defer cached.mutex.Unlock()
	if time.Since(cached.countedAt) < activeCountLifetime {
		return cached.edgeCount
	}
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	cached.countedAt, cached.edgeCount = time.Now(), 0
	for _, sessions := range s.sessions {
		if slices.ContainsFunc(sessions, (*session).isActive) && !sessions[0].route.isOwnedByOtherShard {
			cached.edgeCount++
		}
	}
	return cached.edgeCount
}

// CloseInactiveStreams ends the streams without a message within activityTimeout.
func (s *Server) CloseInactiveStreams() {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	for _, sessions := range s.sessions {
		for _, session := range sessions {
			if !session.isActive() {
				session.end(status.Errorf(codes.Unavailable, "the edge has sent no message for %s", activityTimeout))
			}
		}
	}
}
