package epochs

import (
	"bytes"
	"cmp"
	"sync"

	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/stats/summary"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// maxValidatedBytes limits the summaries that wait for their commit. The merge parses any others again.
const maxValidatedBytes = 64 << 20

// Validator validates live summaries, and holds the results until the merge reads the same bytes from the store.
// The merge thus needs no copy and no parse of its own. It is safe for concurrent use. See journal/decode-once.md.
type Validator struct {
	mutex sync.Mutex
	// waiting has only summaries of epoch, which is that of the last call of ValidateLive.
	epoch      traffic.Epoch
	waiting    map[traffic.EdgeID]validated
	totalBytes int
}

type validated struct {
	*summary.Summary
	encoded []byte
}

// ValidateLive is summary.Decode for a live summary that is about to be proposed. encoded must never be modified.
func (v *Validator) ValidateLive(encoded []byte) (*summary.Summary, error) {
	decoded, err := summary.Decode(encoded)
	if err != nil {
		return nil, err
	}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	// A straggler of the previous epoch displaces nothing, and a wrong clock does not block the later epochs.
	if decoded.Epoch == v.epoch-1 && v.waiting != nil {
		return decoded, nil
	} else if decoded.Epoch != v.epoch || v.waiting == nil {
		v.epoch, v.waiting, v.totalBytes = decoded.Epoch, map[traffic.EdgeID]validated{}, 0
	}
	if v.remove(decoded.Edge); v.totalBytes < maxValidatedBytes {
		v.waiting[decoded.Edge] = validated{decoded, encoded}
		v.totalBytes += len(encoded)
	}
	return decoded, nil
}

// remove needs v.mutex to be held.
func (v *Validator) remove(edge traffic.EdgeID) validated {
	removed := v.waiting[edge]
	delete(v.waiting, edge)
	v.totalBytes -= len(removed.encoded)
	return removed
}

// parseStored is summary.Parse for the stored summary of edge in epoch, as if it were counted under customers. The result
// does not alias stored, and must not be modified, since the planner may have it too. findLosing is as in summary.Summary.ReassignCustomers.
func (v *Validator) parseStored(epoch traffic.Epoch, edge traffic.EdgeID, stored []byte, customers catalog.CustomerMap, findLosing losingFinder) (*summary.Summary, error) {
	var found validated
	v.mutex.Lock()
	if epoch == v.epoch {
		found = v.remove(edge)
	}
	v.mutex.Unlock()
	// Another summary of that edge can have been committed first.
	if found.Summary != nil && found.HasCustomerMap(customers.Digest) && bytes.Equal(found.encoded, stored) {
		return found.Summary, nil
	}
	parsed, err := summary.Parse(bytes.Clone(stored))
	for _, renumbering := range customers.Renumberings {
		parsed.RenumberCustomers(renumbering.Digest, customers.Digest, renumbering.ConvertID)
	}
	return parsed, cmp.Or(err, parsed.ReassignCustomers(customers.Digest, findLosing))
}

// losingFinder returns a test for the result of catalog.Catalog.FindLosingIDs, or nil.
type losingFinder = func(digest uint64) func(id uint32) bool

// newLosingFinder returns the losingFinder of epoch, which caches its results and is not safe for concurrent use.
func newLosingFinder(current *catalog.Catalog, epoch traffic.Epoch) losingFinder {
	found := map[uint64]func(uint32) bool{}
	return func(digest uint64) func(uint32) bool {
		if _, isCached := found[digest]; !isCached {
			found[digest] = nil
			if ids := current.FindLosingIDs(epoch, digest); ids != nil {
				found[digest] = ids.Contains
			}
		}
		return found[digest]
	}
}

// clear frees the summaries that no merge will read.
func (v *Validator) clear() {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.waiting, v.totalBytes = nil, 0
}
