package ingest

import (
	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/proto/ingestpb"
)

// This file tells edges which activation of a shard has their summaries, so that they can refill a later one.

// listActivations returns Configuration.activations. It has every shard's, since a region may have moved from any.
func listActivations(current *catalog.Catalog) (activations []*ingestpb.Activation) {
	for _, activation := range current.Recoveries().Activations {
		activations = append(activations, &ingestpb.Activation{
			Shard: uint32(activation.Shard), Generation: activation.Generation,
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
