package ingest

import (
	"slices"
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

// CountActiveEdges returns the number of this shard's edges that have sent a message within activityTimeout.
func (s *Server) CountActiveEdges() (edgeCount int) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	for _, sessions := range s.sessions {
		if !sessions[0].route.isGuest && slices.ContainsFunc(sessions, (*session).isActive) {
			edgeCount++
		}
	}
	return edgeCount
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
