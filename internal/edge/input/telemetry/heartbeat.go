package telemetry

import "time"

// Heartbeat holds the period of what a stream sends even without traffic: its counter samples, or its templates.
// Until that is overdue, an idle stream cannot be told from a dead one. See journal/silent-streams.md.
type Heartbeat struct {
	// Interval is the longest time between two heartbeats without a loss between them, or 0.
	Interval time.Duration `json:"interval,omitempty"`
	lastTime time.Time
}

// Observe adds a datagram. Unless isConsecutive is set, a heartbeat may have been lost before it.
func (h *Heartbeat) Observe(now time.Time, isHeartbeat, isConsecutive bool) {
	const minInterval = 100 * time.Millisecond // Closer datagrams are parts of one heartbeat.
	if !isConsecutive {
		h.lastTime = time.Time{}
	}
	if !isHeartbeat {
		return
	}
	if interval := now.Sub(h.lastTime); !h.lastTime.IsZero() && interval >= minInterval {
		h.Interval = max(h.Interval, interval)
	}
	h.lastTime = now
}

// IsOverdue reports whether a silence of duration has missed two heartbeats. It is true while Interval is unknown.
func (h *Heartbeat) IsOverdue(duration time.Duration) bool { return duration > GapFactor*h.Interval }
