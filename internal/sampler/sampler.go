// Package sampler selects each packet of a stream independently with a fixed
// probability. It draws the geometric gaps between selected packets, so its cost
// is proportional to the number of samples and a skipped packet is never read.
package sampler

import (
	"fmt"
	"math"
	"math/rand/v2"
)

// Sampler is a Bernoulli process over packet positions. It is not safe for concurrent use.
type Sampler struct {
	random *rand.Rand
	// gapScale converts a unit exponential variate to a gap: -1 / ln(1 - probability).
	gapScale float64
	// next is the offset of the next sample from the first packet of the next batch.
	next    uint64
	indexes []uint32
}

// New returns a Sampler whose selections are a function of seed. It panics unless
// probability is in (0, 1].
func New(probability float64, seed uint64) *Sampler {
	s := new(Sampler)
	s.Reset(probability, seed)
	return s
}

// Reset makes s equivalent to New(probability, seed).
func (s *Sampler) Reset(probability float64, seed uint64) {
	if !(probability > 0 && probability <= 1) {
		panic(fmt.Sprintf("sampler: probability %g is outside (0, 1]", probability))
	}
	s.random = rand.New(rand.NewPCG(seed, seed))
	s.gapScale = -1 / math.Log1p(-probability)
	s.next = s.drawGap()
}

// Select advances over the next packetCount packets, which must be fewer than 2^32,
// and returns the ascending indexes of the sampled ones, which are valid until the
// next call. The selection does not depend on how the stream is split into calls.
func (s *Sampler) Select(packetCount int) []uint32 {
	indexes := s.indexes[:0]
	for s.next < uint64(packetCount) {
		indexes = append(indexes, uint32(s.next))
		s.next += 1 + s.drawGap()
	}
	s.next -= uint64(packetCount)
	s.indexes = indexes
	return indexes
}

func (s *Sampler) drawGap() uint64 {
	return uint64(min(s.random.ExpFloat64()*s.gapScale, 1<<62))
}
