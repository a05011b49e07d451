package alert

import (
	"maps"

	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// This file tracks which epochs have changed since the rules evaluated them.

// feedCursor is how much of the shards' feeds the rules have evaluated. It is stored together with the alerts that this has fired.
type feedCursor struct {
	// Revisions holds the revision of each recent epoch when the rules last evaluated it.
	Revisions map[traffic.Epoch]uint64 `json:"revisions,omitempty"`
	// ShardRevisions holds the parts of the last such revision that every rule has evaluated. It keeps that of a shard that is absent since.
	ShardRevisions map[traffic.Epoch]ShardRevisions `json:"shard_revisions,omitempty"`
	Minutes        minuteCursor                     `json:"minutes,omitzero"`
	// Generations has, by shard, the last activation for which ShardRevisions was corrected. It is nil in the state of an earlier release.
	Generations map[int]uint64 `json:"generations,omitempty"`
}

// ShardRevisions has the revision of one epoch on each reachable shard that stores it, by shard number.
type ShardRevisions map[int]uint64

func (r ShardRevisions) sumRevisions() (sum uint64) {
	for _, revision := range r {
		sum += revision
	}
	return sum
}

// listRevisedShards returns the shards of listed that have another revision of epoch than the rules have evaluated.
func (s *storedState) listRevisedShards(epoch traffic.Epoch, listed ShardRevisions) (shards []int) {
	for shard, revision := range listed {
		if revision != s.ShardRevisions[epoch][shard] {
			shards = append(shards, shard)
		}
	}
	return shards
}

func (s *storedState) isRevised(epoch traffic.Epoch, listed ShardRevisions) bool {
	return len(s.listRevisedShards(epoch, listed)) > 0
}

// forgetReplacedShards marks as unevaluated each epoch that a newly activated generation of a shard may have with other
// summaries. Its revision only counts them, so it can equal that of the generation that the rules have evaluated.
func (s *storedState) forgetReplacedShards(activations []catalog.ShardActivation) {
	known := s.Generations
	s.Generations = map[int]uint64{catalog.FirstShard: 0}
	for _, activation := range activations {
		s.Generations[activation.Shard] = activation.Generation
		for epoch, evaluated := range s.ShardRevisions {
			if known != nil && known[activation.Shard] < activation.Generation && epoch >= activation.LostEpoch {
				delete(evaluated, activation.Shard)
			}
		}
	}
}

// raiseRevision records that the rules have evaluated epoch up to the sum evaluated, which is at most that of listed.
func (s *storedState) raiseRevision(epoch traffic.Epoch, listed ShardRevisions, evaluated uint64) {
	s.Revisions[epoch] = max(s.Revisions[epoch], evaluated)
	if evaluated == listed.sumRevisions() && s.isRevised(epoch, listed) {
		// A shard that has deleted the epoch has its minute in history, which must not become due.
		merged := ShardRevisions{}
		maps.Copy(merged, s.ShardRevisions[epoch])
		maps.Copy(merged, listed)
		s.ShardRevisions[epoch] = merged
	}
}

// lowerRevisions makes Revisions less than the listed sum of each epoch that is revised, and at most that of any other.
// A sum falls when a shard is restored, is unreachable or deletes the epoch, which must not cancel another shard's gain.
func (s *storedState) lowerRevisions(revisions map[traffic.Epoch]ShardRevisions, firstEpoch traffic.Epoch) {
	maps.DeleteFunc(s.Revisions, func(epoch traffic.Epoch, _ uint64) bool { return epoch < firstEpoch })
	for epoch, evaluated := range s.ShardRevisions {
		if epoch < firstEpoch {
			for shard, revision := range evaluated {
				s.Minutes.addOffset(shard, epoch, int64(revision))
			}
			delete(s.ShardRevisions, epoch)
		}
	}
	if revisions == nil {
		return
	}
	for epoch, evaluated := range s.Revisions {
		listed := revisions[epoch]
		sum := listed.sumRevisions()
		// An earlier release has stored only the sums.
		if s.ShardRevisions[epoch] == nil && sum > 0 && evaluated >= sum {
			s.ShardRevisions[epoch] = listed
		}
		if sum > 0 && s.isRevised(epoch, listed) {
			sum--
		}
		s.Revisions[epoch] = min(evaluated, sum)
	}
}
