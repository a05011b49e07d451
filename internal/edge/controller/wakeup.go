package controller

import (
	"time"

	"github.com/rivermark/sketchmon/internal/traffic"
)

// fallCheckLeads are the times before a boundary at which a sleeping edge checks for a fall in load. A hint
// after the first is answered with the limits of all shards, and one at the second by the edge's own shard.
var fallCheckLeads = [...]time.Duration{1600 * time.Millisecond, 600 * time.Millisecond}

// Wakeup says when Controller.Observe is next due: at At, or as soon as the packets exceed its token bucket.
type Wakeup struct {
	At time.Time
	// PacketRate, in packets per second, and BurstPackets are the rate and the depth of a token bucket.
	PacketRate, BurstPackets float64
}

// Replay supplies the packet count of an observation that the caller has omitted. A call of Observe must follow.
func (c *Controller) Replay(omittedAt time.Time, packetCount uint64) {
	c.tracker.Replay(omittedAt, packetCount)
	c.replayedAt = omittedAt
}

// endsWholeInterval reports whether an observation at now shows all that it would have shown without the sleep before it.
func (c *Controller) endsWholeInterval(now time.Time) bool {
	return (now.Sub(c.replayedAt) - ObserveInterval).Abs() <= ObserveInterval/10
}

// ComputeWakeup lets a caller replace calls of Observe with later calls of Replay. boundary is the end of the current
// epoch, on the clock of Observe. The result is valid until the next Observe or ApplyPlan.
func (c *Controller) ComputeWakeup(boundary time.Time) Wakeup {
	maxLoad, burst := c.tracker.ComputeMaxLoad(c.plan.Load)
	packetRate := maxLoad / traffic.EpochDuration.Seconds()
	wakeup := Wakeup{At: c.observedAt.Add(ObserveInterval), PacketRate: packetRate, BurstPackets: packetRate * burst.Seconds()}
	estimate, _ := c.tracker.EstimateLoad()
	// During a burst, the bucket could end every sleep after a shorter time than ObserveInterval.
	if c.isLoadRequested || c.isSettling || !c.tracker.HasWholeEpoch() || c.hasLeftPlan(estimate) || c.tracker.ComputeMeanLoad(ObserveInterval) > maxLoad {
		return wakeup
	}
	for _, lead := range fallCheckLeads {
		if checkAt := boundary.Add(-lead); checkAt.Sub(c.observedAt) > ObserveInterval/2 {
			wakeup.At = checkAt
			return wakeup
		}
	}
	if boundary.After(wakeup.At) {
		wakeup.At = boundary
	}
	return wakeup
}
