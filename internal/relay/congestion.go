package relay

import (
	"net"
	"time"
)

// This file tells a full uplink from a silent coordinator. Edges that left the relay would only add to the uplink's load.

const (
	// A write that succeeds after minBlockedTime has waited for the uplink, which has carried earlier bytes meanwhile.
	minBlockedTime = 50 * time.Millisecond
	// The uplink is congested for congestionDuration after a burst of such writes that has lasted minCutOffTimeout. That spans two
	// deliveries of sample rows. A batch then has congestedBulkBytes, so that no bundle waits long behind it.
	congestionDuration, congestedBulkBytes = 2 * time.Minute, 8 << 10
)

// congestionConn reports the start of each write that has waited for the uplink.
type congestionConn struct {
	net.Conn
	onBlockedWrite func(start time.Time)
}

func (c congestionConn) Write(data []byte) (int, error) {
	start := time.Now()
	size, err := c.Conn.Write(data)
	if err == nil && time.Since(start) >= minBlockedTime {
		c.onBlockedWrite(start)
	}
	return size, err
}

// congestion has the times of a stream's blocked writes. Each is zero before the first.
type congestion struct {
	// The last burst has lasted from burstStart to unblockedAt. congestedAt is the end of the last long one.
	burstStart, unblockedAt, congestedAt time.Time
}

// recordBlockedWrite restarts the wait for a reply, since the ping may still be behind the bytes that are leaving.
func (s *coordinatorStream) recordBlockedWrite(start time.Time) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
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
