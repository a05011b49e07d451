package coverage

import (
	"slices"
	"sync"

	"github.com/RoaringBitmap/roaring/v2"
)

// shardIDs is the edges of one shard in one answer. Its bitmaps are immutable.
type shardIDs struct {
	expected, covered *roaring.Bitmap
	hasMissing        bool
}

// joinedIDs is the union of some shardIDs. It is immutable.
type joinedIDs struct {
	shards []shardIDs
	// For each shard, moved has its edges that an earlier shard expects too, and movedMissing those that both lack.
	moved, movedMissing []*roaring.Bitmap
	// covered has the edges that no shard lacks. isCoveredTwice is set if two shards cover one edge.
	covered        *roaring.Bitmap
	isCoveredTwice bool
	// coveredText and missingText are results of FormatIDs.
	coveredText, missingText string
}

func joinIDs(shards []shardIDs) *joinedIDs {
	j := &joinedIDs{shards: shards, covered: roaring.New()}
	listed, uncovered := roaring.New(), roaring.New()
	for _, shard := range shards {
		j.isCoveredTwice = j.isCoveredTwice || j.covered.Intersects(shard.covered)
		missing := roaring.New()
		if shard.hasMissing {
			missing = SubtractEdges(shard.expected, shard.covered)
		}
		j.moved, j.movedMissing = append(j.moved, roaring.And(listed, shard.expected)), append(j.movedMissing, roaring.And(uncovered, missing))
		listed, j.covered, uncovered = roaring.Or(listed, shard.expected), roaring.Or(j.covered, shard.covered), roaring.Or(uncovered, missing)
	}
	j.covered = SubtractEdges(j.covered, uncovered)
	j.coveredText, j.missingText = FormatIDs(j.covered), FormatIDs(uncovered)
	return j
}

const (
	maxCachedJoinCount = 8
	// A smaller scope is cheap to join, and its many regions would displace the fleet.
	minCachedEdgeCount = 2000
)

// JoinCache holds the last unions of the edges of large scopes, whose cost grows with their ranges of IDs. The answers
// about one revision share a union. The zero value is empty, and nil holds nothing. It is safe for concurrent use.
type JoinCache struct {
	mutex sync.Mutex
	// joins is replaced and never modified. The newest is first.
	joins []*joinedIDs
}

// load returns joinIDs of shards, which have edgeCount edges.
func (c *JoinCache) load(shards []shardIDs, edgeCount int) *joinedIDs {
	if c == nil || edgeCount < minCachedEdgeCount {
		return joinIDs(shards)
	}
	c.mutex.Lock()
	joins := c.joins
	c.mutex.Unlock()
	for _, cached := range joins {
		if slices.EqualFunc(cached.shards, shards, func(a, b shardIDs) bool {
			return a.expected == b.expected && a.hasMissing == b.hasMissing && (a.covered == b.covered || a.covered.Equals(b.covered))
		}) {
			return cached
		}
	}
	joined := joinIDs(shards)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.joins = append([]*joinedIDs{joined}, c.joins[:min(len(c.joins), maxCachedJoinCount-1)]...)
	return joined
}
