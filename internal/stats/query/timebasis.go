package query

import (
	"time"

	"github.com/rivermark/sketchmon/internal/traffic"
)

// The values of Timing.TimeBasis.
const (
	// TimeBasisExport bounds the packets of the flows that were exported in the period.
	TimeBasisExport = "export"
	// TimeBasisWire has the same estimates, and bounds the packets that were on the wire in the period.
	TimeBasisWire = "wire"
)

// minTargetDelayCount is the shortest period that can meet a target, in multiples of the delay. In
// a shorter one, over a tenth of the exported packets can belong to another time.
const minTargetDelayCount = 10

// Timing states when the edges of an answer count a packet. It is zero unless they count flows.
type Timing struct {
	TimeBasis string `json:"time_basis,omitempty"`
	// MaxDelaySeconds is the longest time from a packet to the export of its flow.
	MaxDelaySeconds int `json:"max_delay,omitempty"`
}

// CountsFlows reports whether t is set.
func (t Timing) CountsFlows() bool { return t.MaxDelaySeconds > 0 }

// MaxDelay returns MaxDelaySeconds.
func (t Timing) MaxDelay() time.Duration { return time.Duration(t.MaxDelaySeconds) * time.Second }

// CheckFlowFields refuses a request to a layer of flows if it reads a field that only single packets have.
func (r *Request) CheckFlowFields() error {
	for _, id := range []traffic.Dimension{traffic.PacketLength, traffic.TCPFlags} {
		if _, isFiltered := r.Filters[id]; isFiltered || r.Dimension.IsValid() && (traffic.Filter{}).ListFields(r.Dimension).Contains(id) {
			return NewBadRequest("layer %s counts flows, whose records do not state the %s of each packet", r.Layer, id)
		}
	}
	return nil
}

// MarkExportTime states that a is from a layer with the given MaxDelay, unless that is 0.
func (a *Answer) MarkExportTime(maxDelay time.Duration) {
	if maxDelay == 0 {
		return
	}
	if a.Timing = (Timing{TimeBasisExport, int(maxDelay / time.Second)}); a.End.Sub(a.Start) < minTargetDelayCount*maxDelay {
		a.ClearTarget()
	}
}

// ClearTarget withdraws every verdict on a target.
func (a *Answer) ClearTarget() {
	a.Target = nil
	for index := range a.Results {
		a.Results[index].MeetsTarget = false
	}
	for _, region := range a.Regions {
		for index := range region.Results {
			region.Results[index].MeetsTarget = false
		}
	}
}
