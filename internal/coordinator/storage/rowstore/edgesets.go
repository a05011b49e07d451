package rowstore

import (
	"github.com/RoaringBitmap/roaring/v2"

	"github.com/rivermark/sketchmon/internal/stats/coverage"
	"github.com/rivermark/sketchmon/proto/rowpb"
)

// maxCachedSetCount limits each map of an edgeSets. A steady minute has a few distinct sets.
const maxCachedSetCount = 64

// edgeSets computes with immutable sets of edges, and retains recent results. Most epochs repeat the sets of the
// previous one, and so get the same pointers without any computation. A nil set is empty. The zero value is ready.
type edgeSets struct {
	decoded                    map[string]*roaring.Bitmap
	intersections, differences map[[2]*roaring.Bitmap]*roaring.Bitmap
}

// storeSet adds set to cache, and returns it. An empty set becomes nil.
func storeSet[Key comparable](cache *map[Key]*roaring.Bitmap, key Key, set *roaring.Bitmap) *roaring.Bitmap {
	if *cache == nil || len(*cache) >= maxCachedSetCount {
		*cache = map[Key]*roaring.Bitmap{}
	}
	if set.IsEmpty() {
		set = nil
	}
	(*cache)[key] = set
	return set
}

// decodeGroup is decodeEdges.
func (s *edgeSets) decodeGroup(group *rowpb.Group) (*roaring.Bitmap, error) {
	if edges, isCached := s.decoded[string(group.GetEdges())]; isCached {
		return edges, checkEpochOffset(group)
	}
	edges, err := decodeEdges(group)
	if err != nil {
		return nil, err
	}
	return storeSet(&s.decoded, string(group.GetEdges()), edges), nil
}

// intersect returns a itself if b has all of it.
func (s *edgeSets) intersect(a, b *roaring.Bitmap) *roaring.Bitmap {
	key := [2]*roaring.Bitmap{a, b}
	if result, isCached := s.intersections[key]; isCached || a == nil || b == nil {
		return result
	}
	switch a.AndCardinality(b) {
	case a.GetCardinality():
		return storeSet(&s.intersections, key, a)
	case b.GetCardinality():
		return storeSet(&s.intersections, key, b)
	default:
		return storeSet(&s.intersections, key, roaring.And(a, b))
	}
}

func (s *edgeSets) subtract(all, removed *roaring.Bitmap) *roaring.Bitmap {
	if all == nil || removed == nil {
		return all
	}
	key := [2]*roaring.Bitmap{all, removed}
	if result, isCached := s.differences[key]; isCached {
		return result
	}
	return storeSet(&s.differences, key, coverage.SubtractEdges(all, removed))
}

// unite returns the union of a and b, either of which may be nil.
func unite(a, b *roaring.Bitmap) *roaring.Bitmap {
	if a == nil {
		return b
	} else if b == nil {
		return a
	}
	return roaring.Or(a, b)
}
