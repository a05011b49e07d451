package samples

import (
	"iter"
	"runtime"

	"github.com/rivermark/sketchmon/internal/stats/sampler"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// shortSlot locates a member of traffic.Sample in a short record, which holds it less base.
type shortSlot struct {
	word, shift, width uint8
	base               uint64
}

// slotTest is met by a short record if its word under mask is at most span above first.
type slotTest struct {
	word              uint8
	mask, first, span uint64
}

// buildSlotTests returns tests that each short record meets if its sample matches filter. It skips the computed fields.
func buildSlotTests(filter traffic.Filter) (tests []slotTest) {
	for _, condition := range filter {
		slot, isStored := shortSlots[condition.Field.Member]
		if !isStored || condition.Values.First.IsIPv6 || condition.Values.Last.IsIPv6 {
			continue
		}
		limit := uint64(1)<<slot.width - 1
		// A range outside the slot is clamped to its end, and so passes a few records that Filter.Matches rejects.
		clamp := func(value uint64) uint64 { return min(max(value, slot.base)-slot.base, limit) << slot.shift }
		first, last := clamp(condition.Values.First.Low), clamp(condition.Values.Last.Low)
		tests = append(tests, slotTest{slot.word, limit << slot.shift, first, last - first})
	}
	return tests
}

// DrawCandidates is DrawSamples, except that it may skip samples that do not match filter, without decoding them.
func (e *Epoch) DrawCandidates(probability float64, seed uint64, filter traffic.Filter) iter.Seq[*traffic.Sample] {
	tests := buildSlotTests(filter)
	return func(yield func(*traffic.Sample) bool) {
		defer runtime.KeepAlive(e.arena)
		random := sampler.Random(seed)
		var sample traffic.Sample
		for _, c := range e.chains {
			share := probability / (e.Probability * c.keptShare)
			for id := c.first; id != 0; {
				var words []uint64
				for words, id = c.readBlock(e.arena, id); len(words) > 0; {
					if words = skipMismatches(words, tests); len(words) == 0 {
						break
					}
					length := countWords(words[0])
					if isDrawn(share, &random) {
						if decodeRecord(&sample, words[:length], c.encapsulationBytes); !yield(&sample) {
							return
						}
					}
					words = words[length:]
				}
			}
		}
	}
}

// skipMismatches returns words from its first record that is long or meets all of tests.
func skipMismatches(words []uint64, tests []slotTest) []uint64 {
records:
	for ; len(words) >= shortWords && words[0]&1 == 0; words = words[shortWords:] {
		for _, test := range tests {
			if words[test.word]&test.mask-test.first > test.span {
				continue records
			}
		}
		break
	}
	return words
}
