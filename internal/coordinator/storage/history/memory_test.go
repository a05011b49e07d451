package history

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/querybudget"
	"github.com/rivermark/sketchmon/internal/stats/aggregate"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/stats/sketch"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// newPrefixFixture has 20,000 prefixes from 0.0.0.0/24 on, in a minute and in the epochs after it.
func newPrefixFixture(t *testing.T) (*fixture, Range) {
	f := newFixture(t)
	f.portCount, f.countPackets = 20_000, func(port int) int { return 1 + port%7 }
	f.findSchema = func(traffic.Epoch) sketch.Schema {
		return sketch.Schema{Kind: traffic.SketchKeyed, Dimensions: []traffic.Dimension{traffic.SrcPrefix}}
	}
	f.advance(9)
	return f, Range{firstEpoch + 2, f.progress.Last + 1}
}

func TestCountOfNestedPrefixesIsExact(t *testing.T) {
	if testing.Short() {
		t.Skip("merges 20,000 keys in each of 20 epochs")
	}
	f, epochs := newPrefixFixture(t)
	random := rand.New(rand.NewPCG(1, 2))
	for range 10 {
		request := query.Request{Dimension: traffic.SrcPrefix}
		var expected []float64
		for range 12 {
			hostBits := random.IntN(17)
			first := random.IntN(1<<random.IntN(16)) >> hostBits << hostBits
			request.Keys = append(request.Keys, fmt.Sprint(netip.PrefixFrom(netip.AddrFrom4([4]byte{0, byte(first >> 8), byte(first), 0}), 24-hostBits)))
			packetCount := 0
			for port := first; port < min(first+1<<hostBits, f.portCount); port++ {
				packetCount += f.countPackets(port)
			}
			expected = append(expected, float64(2*packetCount*epochs.EpochCount()))
		}
		for index, actual := range f.requireAnswer(epochs, request).Results {
			if actual.Lower != expected[index] || actual.Upper != expected[index] {
				t.Fatalf("%+v among %v, expected exactly %g", actual, request.Keys, expected[index])
			}
		}
	}
}

func TestSplitRangesCrossesGroups(t *testing.T) {
	key := func(group uint32, value uint64) traffic.Key { return traffic.Key{Group: group, Value: value} }
	group := traffic.KeyRange{First: key(3, 0), Last: key(3, math.MaxUint64)}
	expected := []traffic.KeyRange{{Last: key(2, math.MaxUint64)}, group, {First: key(4, 0), Last: allKeys.Last}}
	if actual := splitRanges([]traffic.KeyRange{group, allKeys, group}); !slices.Equal(actual, expected) {
		t.Errorf("splitRanges() = %v, expected %v", actual, expected)
	}
}

// The pool is full, so only a read of under a megabyte finishes.
func TestCountOfWidePrefixNeedsNoMemoryAndItsRankingReservesIt(t *testing.T) {
	f, epochs := newPrefixFixture(t)
	pool := querybudget.NewPool(1 << 30)
	_, err := pool.Reserve(t.Context(), pool.CapacityBytes())
	testkit.RequireNoError(t, err)
	shard := newTestShard(f.db, f.roster, epochs)
	shard.LoadEpoch = f.loadEpoch
	isWithinMegabyte := func(request query.ShardRequest) (isFinished bool) {
		request.Epoch, request.EpochCount, request.Sketch, request.Dimension = epochs.Last, epochs.EpochCount(), traffic.SketchKeyed, traffic.SrcPrefix
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		return pool.Run(ctx, func(ctx context.Context) error {
			defer cancel()
			_, err := shard.Query(ctx, &request)
			return err
		}) == nil
	}
	if !isWithinMegabyte(query.ShardRequest{Keys: []traffic.KeyRange{{Last: traffic.Key{Value: math.MaxUint64}}}}) {
		t.Error("the count of all prefixes has needed a reservation")
	}
	if isWithinMegabyte(query.ShardRequest{Limit: 10, Selection: aggregate.Selection{IPv4HostBits: 8}}) {
		t.Error("the ranking of 20,000 prefixes has run without a reservation")
	}
}
