package samples

import (
	"iter"

	"github.com/rivermark/sketchmon/internal/stats/sketch"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// Epoch is the retained samples of one committed epoch.
type Epoch struct {
	// Digest, Probability, Totals and Interfaces are as given to Commit.
	Digest      uint64
	Probability float64
	Totals      sketch.Totals
	Interfaces  traffic.InterfaceTotals
	// RetainedProbability is Probability times the share of the samples that thinning has left.
	RetainedProbability float64
	// Unobserved has the fields that the input left out of the samples.
	Unobserved traffic.FieldSet
	ByteCount  int
	// HasStatedCustomers is set if the input has named a sample's customer, which then does not follow from the map.
	HasStatedCustomers bool
	// RecountedDigest, unless 0, is that of the summary which has replaced the one with Digest. The samples have the customers of the latter.
	RecountedDigest uint64

	arena  *arena
	chains []chain
}

// Read calls visit with an element for each of the epochCount epochs from first, which is nil
// unless that epoch is retained. The elements are valid, and Trim waits, until visit returns.
func (m *Memory) Read(first traffic.Epoch, epochCount int, visit func([]*Epoch)) {
	m.chainMutex.RLock()
	defer m.chainMutex.RUnlock()
	epochs := make([]*Epoch, epochCount)
	m.mutex.Lock()
	for index := range epochs {
		if stored := m.epochs[first+traffic.Epoch(index)]; stored != nil && stored.isCommitted {
			epochs[index] = &Epoch{
				Digest:              stored.digest,
				Probability:         stored.probability,
				Totals:              stored.totals,
				Interfaces:          stored.interfaces,
				RetainedProbability: stored.probability * stored.findKeptShare(),
				Unobserved:          stored.unobserved,
				ByteCount:           stored.countBlocks() * blockBytes,
				HasStatedCustomers:  stored.hasStatedCustomers,
				RecountedDigest:     stored.recountedDigest,
				arena:               m.arena,
				chains:              stored.chains,
			}
		}
	}
	m.mutex.Unlock()
	visit(epochs)
}

// DrawSamples yields each of the epoch's packets with the given probability, which is at most
// RetainedProbability. The caller may modify a sample, which is valid until the next one.
func (e *Epoch) DrawSamples(probability float64, seed uint64) iter.Seq[*traffic.Sample] {
	return e.DrawCandidates(probability, seed, nil)
}
