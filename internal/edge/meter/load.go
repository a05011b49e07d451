package meter

import (
	"time"

	"github.com/rivermark/sketchmon/internal/traffic"
)

// LoadLimit is a token bucket for the packets of one direction.
type LoadLimit struct {
	// PacketRate is in packets per second. 0 is no limit.
	PacketRate, BurstPackets float64
	// OnExceeded is called at most every 100 ms while the packets exceed the limit, from any
	// goroutine, after the input has recorded its queued samples. It must not block.
	OnExceeded func()
	// NeedsSamples makes Input.PacketCount record the queued samples too.
	NeedsSamples bool
}

// PastCount is the result that Input.PacketCount would have had Age ago.
type PastCount struct {
	Age         time.Duration
	PacketCount uint64
}

// LoadWatcher is implemented by Inputs that record the load, and notice a rise in it, while the process sleeps.
type LoadWatcher interface {
	// WatchLoad replaces the limit of a counted direction. It returns how long the Input needs no call of
	// PacketCount, other than one just before the boundary. The goroutine that uses the Input calls it.
	WatchLoad(traffic.Direction, LoadLimit) (idleTime time.Duration)
	// ListPastCounts returns the counts of a direction up to maxAge ago, the oldest first. They are those of the
	// times at which the epoch loop would have observed the load. The same goroutine calls it.
	ListPastCounts(direction traffic.Direction, maxAge time.Duration) []PastCount
}
