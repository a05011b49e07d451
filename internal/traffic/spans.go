package traffic

import (
	"cmp"
	"maps"
	"slices"
)

// MaxSpanCount limits the length of EpochSpans.
const MaxSpanCount = 256

// EpochSpan is the epochs from First up to End.
type EpochSpan struct {
	First Epoch `json:"first"`
	End   Epoch `json:"end"`
	// LostPackets estimates what an amended span lacks. It is 0 if that is not known, and needs feature version 5 in a store.
	LostPackets uint64 `json:"lost_packets,omitempty"`
}

// join returns the span from s to later, which does not start earlier. Overlapping spans are taken to state the same loss.
func (s EpochSpan) join(later EpochSpan) EpochSpan {
	switch {
	case s.LostPackets == 0 || later.LostPackets == 0:
		s.LostPackets = 0
	case later.First < s.End:
		s.LostPackets = max(s.LostPackets, later.LostPackets)
	default:
		s.LostPackets += later.LostPackets
	}
	s.End = max(s.End, later.End)
	return s
}

// EpochSpans is a set of epochs. Its spans ascend, and neither touch nor are empty. No method modifies it.
type EpochSpans []EpochSpan

// Add returns the union with added, which may be in any order. Above MaxSpanCount, that also has the shortest intervals between its spans.
func (s EpochSpans) Add(added ...EpochSpan) (union EpochSpans) {
	sorted := slices.Concat(s, added)
	slices.SortFunc(sorted, func(a, b EpochSpan) int { return cmp.Compare(a.First, b.First) })
	for _, span := range sorted {
		switch last := len(union) - 1; {
		case span.First >= span.End:
		case last >= 0 && span.First <= union[last].End:
			union[last] = union[last].join(span)
		default:
			union = append(union, span)
		}
	}
	for len(union) > MaxSpanCount {
		closest := 1
		for index := 2; index < len(union); index++ {
			if union[index].First-union[index-1].End < union[closest].First-union[closest-1].End {
				closest = index
			}
		}
		union[closest-1] = union[closest-1].join(union[closest])
		union = slices.Delete(union, closest, closest+1)
	}
	return union
}

// AddLoss is Add for a span whose LostPackets no span of s has yet.
func (s EpochSpans) AddLoss(added EpochSpan) EpochSpans {
	for _, span := range s.Clip(added) {
		if added.LostPackets > 0 {
			added.LostPackets += span.LostPackets
		}
	}
	return s.Add(added)
}

// ClearLosses returns the same epochs without their LostPackets.
func (s EpochSpans) ClearLosses() EpochSpans {
	cleared := slices.Clone(s)
	for index := range cleared {
		cleared[index].LostPackets = 0
	}
	return cleared
}

// Prune returns the spans that end after horizon.
func (s EpochSpans) Prune(horizon Epoch) EpochSpans {
	index, _ := slices.BinarySearchFunc(s, horizon+1, func(span EpochSpan, end Epoch) int { return cmp.Compare(span.End, end) })
	return s[index:]
}

// Clip returns its epochs that are within period.
func (s EpochSpans) Clip(period EpochSpan) (clipped EpochSpans) {
	for _, span := range s.Prune(period.First) {
		if span.First >= period.End {
			break
		}
		clipped = append(clipped, EpochSpan{First: max(span.First, period.First), End: min(span.End, period.End), LostPackets: span.LostPackets})
	}
	return clipped
}

// DeleteContained returns the spans that have an epoch outside other, or a greater loss than it states. An unknown loss is the greatest.
func (s EpochSpans) DeleteContained(other EpochSpans) EpochSpans {
	return slices.DeleteFunc(slices.Clone(s), func(span EpochSpan) bool {
		clipped := other.Clip(span)
		return len(clipped) == 1 && clipped[0].join(span) == clipped[0] && clipped[0].First == span.First
	})
}

// CountEpochs returns the number of its epochs that are within period.
func (s EpochSpans) CountEpochs(period EpochSpan) (epochCount int) {
	for _, span := range s.Prune(period.First) {
		if span.First >= period.End {
			break
		}
		epochCount += int(min(span.End, period.End) - max(span.First, period.First))
	}
	return epochCount
}

// EdgeSpans has a set of epochs for each of some edges. No method modifies it.
type EdgeSpans map[EdgeID]EpochSpans

// Add returns the union with added.
func (e EdgeSpans) Add(added EdgeSpans) EdgeSpans {
	if len(added) == 0 {
		return e
	}
	union := EdgeSpans{}
	maps.Copy(union, e)
	for id, spans := range added {
		union[id] = union[id].Add(spans...)
	}
	return union
}

// Prune returns the spans that end after horizon, or nil if there is none.
func (e EdgeSpans) Prune(horizon Epoch) EdgeSpans {
	return e.mapSpans(func(spans EpochSpans) EpochSpans { return spans.Prune(horizon) })
}

// Clip returns the epochs that are within period, or nil if there is none.
func (e EdgeSpans) Clip(period EpochSpan) EdgeSpans {
	return e.mapSpans(func(spans EpochSpans) EpochSpans { return spans.Clip(period) })
}

// mapSpans omits each edge for which convert returns no span.
func (e EdgeSpans) mapSpans(convert func(EpochSpans) EpochSpans) (converted EdgeSpans) {
	for id, spans := range e {
		if spans = convert(spans); len(spans) > 0 {
			if converted == nil {
				converted = EdgeSpans{}
			}
			converted[id] = spans
		}
	}
	return converted
}
