package rowstore

import (
	"context"
	"testing"

	"github.com/rivermark/sketchmon/internal/querybudget"
	"github.com/rivermark/sketchmon/internal/stats/samplerow"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

func TestLargeRankingWaitsForItsMemory(t *testing.T) {
	const keyCount, poolBytes = 20_000, 64 << 20
	f := newFixture(t, 1)
	defer f.close()
	blocks := map[traffic.EdgeID]*samplerow.Block{}
	for edge := range traffic.EdgeID(keyCount / 100) {
		samples := make([]traffic.Sample, 100)
		for index := range samples {
			samples[index] = f.drawSample()
			samples[index].SrcPort = 100*uint32(edge) + uint32(index)
		}
		addBlock(blocks, edge+1, f.drawExactBlock(firstMinute, samples, nil))
	}
	testkit.RequireNoError(t, f.storeBlocks(firstMinute, blocks))
	q := Query{Dimension: traffic.SrcPort, CostShare: 1}
	selection, expected := f.count(newScope(firstMinute, firstMinute, keyCount/100, q), q)

	pool := querybudget.NewPool(poolBytes)
	release, err := pool.Reserve(t.Context(), poolBytes)
	testkit.RequireNoError(t, err)
	var actual *Count
	attemptCount := 0
	testkit.RequireNoError(t, pool.Run(t.Context(), func(ctx context.Context) (err error) {
		if attemptCount++; attemptCount == 1 {
			defer release()
		}
		actual, err = selection.Count(ctx, q)
		return err
	}))
	if attemptCount == 1 || actual.Table.Entries.Count() != keyCount || expected.Table.Entries.Count() != keyCount {
		t.Errorf("the ranking has %d keys after %d attempts, expected %d keys only after the pool was released", actual.Table.Entries.Count(), attemptCount, keyCount)
	}
}
