package listplanner

import (
	"github.com/rivermark/sketchmon/internal/stats/keylist"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// RepeatUpdates returns the whole lists of openEpoch, and then any of the next one, for an edge of region that may have just
// started. It must follow Plan for openEpoch. It returns nil unless the uplink budget binds, and beyond minRolloutBytes in an epoch.
func (p *Planner) RepeatUpdates(region string, id traffic.EdgeID, openEpoch traffic.Epoch) (updates [][]byte) {
	r := p.regions[region]
	if r == nil || len(r.edges) == 0 || !p.shard.isLimited || p.repeatedBytes >= minRolloutBytes {
		return nil
	}
	// A host that has just joined gets the lists of its region's first edge.
	source := r.edges[0]
	for _, e := range r.edges {
		if e.limits.ID == id {
			source = e
		}
	}
	assignments := []keylist.Assignment{source.sent[0]}
	if source.sent[0].Epoch > openEpoch {
		assignments = []keylist.Assignment{source.sent[1], source.sent[0]}
	}
	for _, assigned := range assignments {
		if assigned.Lists == (keylist.Lists{}) {
			continue
		}
		if source.limits.ID != id {
			assigned = keylist.Assignment{Epoch: assigned.Epoch, Holding: keylist.Holding{Lists: assigned.Lists}}
		}
		encoded := keylist.EncodeUpdate(assigned, keylist.Lists{}, assigned.Lists)
		updates, p.repeatedBytes = append(updates, encoded), p.repeatedBytes+len(encoded)
	}
	return updates
}
