package ingest

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/coordinator/storage/store"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/internal/wait"
)

// This file ends the marks that a restore puts on the epochs whose amendments it may have lost.

// repetitionPollInterval separates a leader's reads of the repetitions that other shards have recorded.
const repetitionPollInterval = 30 * time.Second

// findLastGeneration returns the highest activated generation of any shard, or 0 while no recovery awaits repetitions.
func findLastGeneration(current *catalog.Catalog) (generation uint64) {
	if recoveries := current.Recoveries(); recoveries.RepetitionEpoch != 0 {
		for _, activation := range recoveries.Activations {
			generation = max(generation, activation.Generation)
		}
	}
	return generation
}

// recordRepetition stores an edge's first repetition since a recovery of any shard, since that may be the edge's former one.
// A data directory that is newer than the backup cannot repeat its predecessor's, so all the epochs that those may have concerned are amended.
func (s *Server) recordRepetition(ctx context.Context, id traffic.EdgeID, repetition store.Repetition) error {
	blob, err := s.config.Store.ReadBlob(store.FormatRepetitionBlobName(id))
	if err != nil || store.DecodeRepetition(blob.Data).Generation >= repetition.Generation {
		return err
	}
	spans, _ := s.config.Store.State().ListUnrepeatedSpans(id)
	if spans = repetition.ListLostSpans(spans); len(spans) > 0 {
		if err := s.config.Roster.AmendEpochs(ctx, id, spans); err != nil {
			return err
		}
	}
	blob.Data = repetition.Encode()
	return s.replaceBlob(ctx, blob)
}

// followRepetitions copies the repetitions of the marked edges that have moved to another shard, until ctx ends.
func (s *Server) followRepetitions(ctx context.Context) {
	for wait.Sleep(ctx, repetitionPollInterval) {
		if leadership, _ := s.config.Log.Leadership(); !leadership.IsLeader {
			continue
		}
		pollContext, cancel := context.WithTimeout(ctx, repetitionPollInterval)
		state := s.config.Store.State()
		for id := range state.ListUnrepeatedAmendments(traffic.EpochSpan{End: math.MaxInt64}) {
			_ = s.copyRepetition(pollContext, state, id) // The edge stays marked, and the next poll tries again.
		}
		cancel()
	}
}

// copyRepetition records the earliest repetition that one of an edge's other shards has for this shard's restore.
func (s *Server) copyRepetition(ctx context.Context, state *store.State, id traffic.EdgeID) error {
	_, generation := state.ListUnrepeatedSpans(id)
	lostEpoch := state.Catalog.Recoveries().FindActivation(s.config.Shard).LostEpoch
	for _, record := range slices.Backward(state.Catalog.ListRecordsUntil(id, traffic.EpochAt(s.config.Now()))) {
		if record.Shard == s.config.Shard || record.EndEpoch <= lostEpoch {
			continue
		}
		data, err := s.config.Shards.ReadShardBlob(ctx, record.Shard, store.FormatRepetitionBlobName(id))
		if err != nil {
			return err
		}
		if repetition := store.DecodeRepetition(data); repetition.Generation >= generation {
			return s.recordRepetition(ctx, id, repetition)
		}
	}
	return nil
}
