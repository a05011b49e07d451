package ingest

import (
	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/proto/ingestpb"
)

// This file tells edges which activation of a shard has their summaries, so that they can refill a later one.

// listActivations returns Configuration.activations. After any recovery it has every shard, since a region may have
// moved from any. A shard that it then lacks is one whose addition a recovery has lost.
func listActivations(current *catalog.Catalog) (activations []*ingestpb.Activation) {
	if len(current.Recoveries().Activations) == 0 {
		return nil
	}
	for _, number := range current.ShardNumbers() {
		activation := current.Recoveries().FindActivation(number)
		activations = append(activations, &ingestpb.Activation{
			Shard: uint32(number), Generation: activation.Generation,
			PreviousGeneration: activation.PreviousGeneration, LostEpoch: int64(activation.LostEpoch),
		})
	}
	return activations
}

// identifyActivation returns Acknowledgement.activation for the shard owner. current must precede the decision on the
// summary. No earlier generation then makes that decision, since it refuses the calls of a shard that knows a later one.
func (s *Server) identifyActivation(current *catalog.Catalog, owner int) *ingestpb.Activation {
	if owner == catalog.AnyShard {
		owner = s.config.Shard
	}
	return &ingestpb.Activation{Shard: uint32(owner), Generation: current.Recoveries().FindActivation(owner).Generation}
}
