package coordinator_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/testcluster"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// The change has 5 MB, so the other shard fetches and stages it in chunks. One message would outlast its timeout on this link.
func TestShardCopiesALargeChange(t *testing.T) {
	if testing.Short() {
		t.Skip("encodes and decodes 5 MB of JSON many times")
	}
	testcluster.Run(t, func(t *testing.T) {
		c := testcluster.Start(t, testcluster.Options{ShardCount: 2})
		testkit.RequireNoError(t, c.NewHost("edge-1").Enroll(api.NewEdge{Region: "fra"}))
		labels := traffic.Labels{}
		for index := range traffic.MaxLabelCount {
			labels[fmt.Sprint("label-", index)] = strings.Repeat("v", traffic.MaxLabelValueBytes)
		}
		sets := make([]api.LabelSet, 1100)
		for index := range sets {
			sets[index] = api.LabelSet{LabelTarget: catalog.LabelTarget{Edge: "edge-1", Interface: fmt.Sprint("eth", index)}, Labels: labels}
		}
		c.Shards[1][0].SetByteRate(c.Shards[0][0], 60_000)
		must(c.Admin().SetLabels(t.Context(), sets))
		time.Sleep(2 * time.Minute)
		first, copied := must(c.ReadShardLog(0)), must(c.ReadShardLog(1))
		if !first.IsPrefixOf(copied) {
			t.Errorf("shard 1 has %d of the %d changes of shard 0", first.CountCommonEntries(copied), len(first))
		}
	})
}
