package coordinator_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/testcluster"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

func TestEdgeDownloadsNoDroppedNames(t *testing.T) {
	testcluster.Run(t, func(t *testing.T) {
		c := testcluster.Start(t, testcluster.Options{ShardCount: 2})
		var mistaken []byte
		for index := range 2000 {
			mistaken = fmt.Appendf(mistaken, "10.0.%d.%d/32,%0100d\n", index/256, index%256, index)
		}
		must(c.Admin().SetCustomers(t.Context(), mistaken))
		must(c.Admin().ChangeCustomers(t.Context(), []byte("192.0.2.0/24,acme"), api.CustomerMapOptions{IsConfirmed: true}))
		time.Sleep(2 * traffic.EpochDuration)
		h, node := c.NewHost("edge"), c.Shards[1][0]
		testkit.RequireNoError(t, h.Enroll(api.NewEdge{Region: "ams", Shard: new(1)}))
		h.Start()
		time.Sleep(4 * traffic.EpochDuration)
		answer := must(node.Client.Query(t.Context(), query.Request{Dimension: traffic.Customer}))
		if answer.Partial || answer.Results[0].Key != "acme" || answer.Results[0].Estimate != answer.Total {
			t.Errorf("the answer has %+v of %g packets with coverage %+v, expected all for acme", answer.Results, answer.Total, answer.Coverage)
		}
		if actual := node.ReadMetric("sketchmon_ingest_sent_bytes_total"); actual > 20_000 {
			t.Errorf("the edge has received %g bytes, expected a tenth of the 200,000 of the dropped names at most", actual)
		}
		dropped := must(node.Client.Query(t.Context(), query.Request{Dimension: traffic.Customer, Keys: []string{fmt.Sprintf("%0100d", 7)}}))
		if len(dropped.Coverage.UnmappedCustomers) != 1 {
			t.Errorf("the coverage is %+v, expected that a further shard knows the dropped name", dropped.Coverage)
		}
	})
}
