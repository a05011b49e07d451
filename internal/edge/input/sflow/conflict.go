package sflow

import (
	"errors"
	"fmt"
	"math/bits"

	"github.com/rivermark/sketchmon/internal/traffic"
)

// Two processes with one agent address, sub-agent ID and clock, and nearly the same datagram numbers, are one exporter
// to the edge. Their numbers do not say which sent a datagram, so the stop of one leaves no trace. The edge therefore
// stores that it has seen such a pair, and adds the pair's peak load to the loss of every later epoch.

// minConflictReuseCount rising reused numbers show two streams. A restart reuses a low number, and only one.
const minConflictReuseCount = 3

// identityConflict is the evidence that an exporter is several processes.
type identityConflict struct {
	// reuseCount is the length of the run of reused numbers that ends with lastReused.
	reuseCount int
	lastReused uint32
	// epochPackets is the packets of all samples in epoch, in both directions, and peakPackets the most in any epoch of the run.
	epoch                     traffic.Epoch
	epochPackets, peakPackets uint64
	// boundPackets is 0 until the conflict is proved. It is then a power of two above peakPackets, so that it rarely changes.
	boundPackets uint64
}

// observeReuse adds a datagram that has the number of an earlier one of the same clock, and other bytes.
func (c *identityConflict) observeReuse(sequence uint32) {
	// A stream that is n numbers behind the other reuses every nth, and n is less than reorderWindow.
	if advance := sequence - c.lastReused; advance == 0 || advance > 2*reorderWindow {
		c.reuseCount, c.peakPackets = 0, 0
	}
	c.reuseCount++
	c.lastReused = sequence
}

// trackConflict adds the load of r.datagram to the conflict of e, if there is any sign of one.
func (r *Receiver) trackConflict(e *exporter, epoch traffic.Epoch) {
	c := &e.conflict
	if c.boundPackets == 0 && (c.reuseCount == 0 || r.datagram.sequence-c.lastReused > 2*reorderWindow) {
		return
	}
	if epoch != c.epoch {
		c.epoch, c.epochPackets = epoch, 0
	}
	for i := range r.datagram.flowSamples {
		c.epochPackets += r.boundSamplePackets(&r.datagram.flowSamples[i], e.device.config)
	}
	c.peakPackets = max(c.peakPackets, c.epochPackets)
	if (c.boundPackets > 0 || c.reuseCount >= minConflictReuseCount) && c.peakPackets >= c.boundPackets {
		c.boundPackets = 1 << bits.Len64(c.peakPackets)
		r.isRosterChanged = true
	}
}

// checkConflicts adds the loss of the exporters of which one process may have stopped.
func (r *Receiver) checkConflicts(loss *epochLoss) (err error) {
	for _, e := range r.exporters {
		if e.conflict.boundPackets > 0 {
			loss.addPackets(sharedSubAgent, float64(e.conflict.boundPackets), e.device.computeWeight(0))
			err = errors.Join(err, fmt.Errorf("several processes of exporter %s use the sub-agent ID %d; give each its own, "+
				"then stop the edge and delete the line shared_sub_agent_packets from %s", e.selectAddress(), e.agent.subAgent, rosterFileName))
		}
	}
	return err
}
