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

func TestEdgeDownloadsOnlyTheChangeOfACustomerMap(t *testing.T) {
	testcluster.Run(t, func(t *testing.T) {
		c := testcluster.Start(t, testcluster.Options{})
		h := c.NewHost("edge")
		h.ListFlows = func(epoch traffic.Epoch, direction traffic.Direction) []testcluster.Flow {
			return testcluster.GenerateFlows(0, 1, epoch, direction)
		}
		testkit.RequireNoError(t, h.Enroll(api.NewEdge{Region: "ams"}))
		h.Start()
		csv := []byte("prefix,customer\n")
		for index := range 5000 {
			csv = fmt.Appendf(csv, "10.%d.%d.0/24,customer-with-a-long-name-%d\n", index>>8, index&255, index)
		}
		var sentBytes []float64
		// The last change follows a restart, so its base is the edge's file.
		for index, name := range []string{"first", "second", "third"} {
			if index == 2 {
				h.Stop()
				h.Start()
				time.Sleep(traffic.EpochDuration)
			}
			earlierBytes := c.Shards[0][0].ReadMetric("sketchmon_ingest_sent_bytes_total")
			csv = fmt.Appendf(csv, "192.0.2.0/%d,%s\n", 24+index, name)
			must(c.Admin().SetCustomers(t.Context(), csv))
			time.Sleep(4 * traffic.EpochDuration)
			sentBytes = append(sentBytes, c.Shards[0][0].ReadMetric("sketchmon_ingest_sent_bytes_total")-earlierBytes)
			answer := must(c.Admin().Query(t.Context(), query.Request{Dimension: traffic.Customer, Keys: []string{name}}))
			if answer.Partial || answer.Total == 0 || answer.Results[0].Estimate != answer.Total {
				t.Errorf("customer %s has %+v of %g packets with coverage %+v, expected all", name, answer.Results, answer.Total, answer.Coverage)
			}
		}
		if max(sentBytes[1], sentBytes[2]) > sentBytes[0]/10 {
			t.Errorf("the three maps took %v bytes, expected under a tenth of the first for the others", sentBytes)
		}
	})
}
