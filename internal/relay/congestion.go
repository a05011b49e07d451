package relay

import (
	"net"
	"time"

	"github.com/rivermark/sketchmon/internal/relaylink"
	"github.com/rivermark/sketchmon/internal/wait"
)

// This file tells a full uplink from a silent coordinator. Edges that left the relay would only add to the uplink's load.

const (
	// A write that succeeds after minBlockedTime has waited for the uplink, which has carried earlier bytes meanwhile.
	minBlockedTime = 50 * time.Millisecond
	// The uplink is congested for congestionDuration after a burst of such writes that has lasted minCutOffTimeout. That spans two
	// deliveries of sample rows. A batch then has congestedBulkBytes, so that no bundle waits long behind it.
	congestionDuration, congestedBulkBytes = 2 * time.Minute, 8 << 10
)

// congestionConn reports each successful write to its stream.
type congestionConn struct {
	net.Conn
	stream *coordinatorStream
}

func (c congestionConn) Write(data []byte) (int, error) {
	start := time.Now()
	size, err := c.Conn.Write(data)
	if err == nil {
		c.stream.recordWrite(start, size)
	}
	return size, err
}

// congestion is the state of a stream's writes.
type congestion struct {
	// openedAt is the start of the stream. The other times are zero before the first blocked write.
	openedAt time.Time
	// unwrittenBytes is at most the size of the batches that gRPC has taken, and has not written to the socket.
	unwrittenBytes int
	// isBulkHeld is set while frames wait for those to be written.
	isBulkHeld bool
	// The last burst has lasted from burstStart to unblockedAt. congestedAt is the end of the last long one.
	burstStart, unblockedAt, congestedAt time.Time
}

// limitBulkBytes returns the size of the next batch, or 0 while gRPC has that much to write, since its queue has no priorities.
// A new stream may follow an outage, and counts as congested until it has had the time to find out.
func (c *congestion) limitBulkBytes() int {
	limitBytes := relaylink.BatchBytes
	if time.Since(c.congestedAt) < congestionDuration || time.Since(c.openedAt) < silenceTimeout {
		limitBytes = congestedBulkBytes
	}
	if c.isBulkHeld = c.unwrittenBytes >= limitBytes; c.isBulkHeld {
		return 0
	}
	return limitBytes
}

// recordWrite restarts the wait for a reply if the write has blocked, since the ping may still be behind the bytes that are leaving.
func (s *coordinatorStream) recordWrite(start time.Time, byteCount int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.unwrittenBytes = max(s.unwrittenBytes-byteCount, 0); s.isBulkHeld {
		wait.SendSignal(s.wakeup)
	}
	if time.Since(start) < minBlockedTime {
		return
	}
	if start.Sub(s.unblockedAt) > minCutOffTimeout {
		s.burstStart = start
	}
	if s.unblockedAt = time.Now(); s.unblockedAt.Sub(s.burstStart) >= minCutOffTimeout {
		s.congestedAt = s.unblockedAt
	}
	if s.isAwaited {
		s.watchdog.Reset(silenceTimeout)
	}
}

// isCongested reports whether the uplink was recently full, and so may delay or drop the packets of any stream.
func (s *coordinatorStream) isCongested() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return time.Since(s.congestedAt) < congestionDuration
}
