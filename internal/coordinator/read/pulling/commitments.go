package pulling

import (
	"maps"
	"sync"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/rivermark/sketchmon/internal/coordinator/storage/store"
	"github.com/rivermark/sketchmon/internal/stats/pull"
	"github.com/rivermark/sketchmon/internal/stats/summary"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// commitmentCache describes the stored summaries that pulls have asked about, so that each
// is read and hashed once. It is safe for concurrent use.
type commitmentCache struct {
	store *store.Store

	mutex sync.Mutex
	// epochs has maps that are replaced, and never modified.
	epochs map[directedEpoch]map[traffic.EdgeID]pull.Commitment
}

type directedEpoch struct {
	epoch     traffic.Epoch
	direction traffic.Direction
}

// load returns a commitment for at least each of edges that has a summary in state. The caller must not modify the map.
func (c *commitmentCache) load(state *store.State, key directedEpoch, edges []traffic.Edge) (map[traffic.EdgeID]pull.Commitment, error) {
	c.mutex.Lock()
	commitments := c.epochs[key]
	c.mutex.Unlock()
	index := state.Epoch(key.epoch)
	unread := roaring.New()
	for _, edge := range edges {
		if _, isKnown := commitments[edge.ID]; !isKnown && index.Stored.Contains(uint32(edge.ID)) {
			unread.Add(uint32(edge.ID))
		}
	}
	if unread.IsEmpty() && index.Conflicts.IsEmpty() {
		return commitments, nil
	}
	updated := make(map[traffic.EdgeID]pull.Commitment, len(commitments)+int(unread.GetCardinality()))
	maps.Copy(updated, commitments)
	err := c.store.ReadSummaries(key.epoch, unread, func(edge traffic.EdgeID, data []byte) error {
		sealed, err := summary.Parse(data)
		if err == nil {
			updated[edge] = pull.NewCommitment(sealed, key.direction, summary.ComputeDigest(data))
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	for edge := range roaring.Values(index.Conflicts) {
		if commitment, isKnown := updated[traffic.EdgeID(edge)]; isKnown {
			// Either host may reply. If that is not the one of the first summary, its reply for all epochs would mismatch.
			commitment.Missing = traffic.ReasonIdentityConflict
			updated[traffic.EdgeID(edge)] = commitment
		}
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	maps.DeleteFunc(c.epochs, func(cached directedEpoch, _ map[traffic.EdgeID]pull.Commitment) bool {
		return cached.epoch < key.epoch-traffic.Epoch(pull.MaxEpochCount)
	})
	c.epochs[key] = updated
	return updated, nil
}
