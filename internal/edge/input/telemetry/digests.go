package telemetry

import "time"

// MaxLateness is the time for which a delayed or repeated datagram is recognized.
const MaxLateness = 10 * time.Second

// DigestHistory holds the digests of the datagrams that were counted in at least the last
// MaxLateness, and of at least the last minDigestCount. Above 100,000 datagrams a second, it holds the last maxDigestCount.
type DigestHistory struct {
	current, previous map[uint64]struct{}
	// startTime is the arrival of the first datagram in current.
	startTime time.Time
}

// Contains reports whether a datagram with digest was counted.
func (h *DigestHistory) Contains(digest uint64) bool {
	_, isCurrent := h.current[digest]
	_, isPrevious := h.previous[digest]
	return isCurrent || isPrevious
}

// Add forgets nothing if keepsAll is set.
func (h *DigestHistory) Add(digest uint64, now time.Time, keepsAll bool) {
	const minDigestCount, maxDigestCount = 1 << 14, 1 << 20
	if h.current == nil || !keepsAll && len(h.current) >= minDigestCount && (now.Sub(h.startTime).Abs() > MaxLateness || len(h.current) >= maxDigestCount) {
		*h = DigestHistory{current: make(map[uint64]struct{}, len(h.current)), previous: h.current, startTime: now}
	}
	h.current[digest] = struct{}{}
}
