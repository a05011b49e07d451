package samples

import "github.com/rivermark/sketchmon/internal/traffic"

// maxPartSampleCount limits the expected samples of a Part, and so the time of a restart. It is several times an edge's most sample rows.
const maxPartSampleCount = 1 << 17

// Part is the samples of an open epoch, as one process hands them to the next.
type Part struct {
	// Samples has each of the OfferedCount samples with the probability KeptShare.
	Samples      []traffic.Sample
	OfferedCount uint64
	KeptShare    float64
	Unobserved   traffic.FieldSet
}

// ExportPart returns what the writers have flushed of epoch, or nil if that is nothing. m may be nil.
func (m *Memory) ExportPart(epoch traffic.Epoch, seed uint64) *Part {
	if m == nil {
		return nil
	}
	m.chainMutex.RLock()
	defer m.chainMutex.RUnlock()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	stored := m.epochs[epoch]
	if stored == nil || stored.offeredCount == 0 {
		return nil
	}
	part := &Part{OfferedCount: stored.offeredCount, Unobserved: stored.unobserved}
	part.KeptShare = min(stored.findKeptShare(), maxPartSampleCount/float64(stored.offeredCount))
	open := Epoch{Probability: 1, RetainedProbability: stored.findKeptShare(), arena: m.arena, chains: stored.chains}
	for sample := range open.DrawSamples(part.KeptShare, seed) {
		part.Samples = append(part.Samples, *sample)
	}
	return part
}

// ImportPart adds a result of ExportPart to epoch. No call of Trim may come between it and Commit. m and part may be nil.
func (m *Memory) ImportPart(epoch traffic.Epoch, part *Part, seed uint64) {
	if m == nil || part == nil {
		return
	}
	var writer Writer
	writer.Reset(m, epoch, seed)
	writer.Add(part.Samples)
	writer.offeredCount = part.OfferedCount
	writer.chain.keptShare *= part.KeptShare
	writer.backlog.keptShare *= part.KeptShare
	writer.Flush(part.Unobserved)
}
