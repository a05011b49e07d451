package rows

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/testcluster"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// An epoch has too few rows to give one to each of the 3,000 quiet interfaces.
func TestRankingOfAQuietInterfaceBoundsTheKeysThatItLacks(t *testing.T) {
	t.Parallel()
	testcluster.Run(t, func(t *testing.T) {
		c := testcluster.Start(t, testcluster.Options{MemberCount: 1})
		flows := slices.Repeat(testcluster.StandardFlows[:1], 5000)
		for index := range flows {
			flows[index].SrcPort, flows[index].Packets, flows[index].Bytes, flows[index].Interface = uint16(1024+index), 20_000, 2_000_000, "eth0"
		}
		for index := range 3000 {
			flows[index].Packets, flows[index].Bytes, flows[index].Interface = 1, 100, fmt.Sprint("vlan", index)
		}
		h := c.NewHost("a")
		h.ListFlows = func(traffic.Epoch, traffic.Direction) []testcluster.Flow { return flows }
		testkit.RequireNoError(t, h.Enroll(api.NewEdge{Region: "fra"}))
		h.Start()
		start := time.Now().Add(90 * time.Second).Truncate(time.Minute)
		time.Sleep(time.Until(start.Add(150 * time.Second)))
		for index := range 20 {
			answer, err := c.Admin().Query(t.Context(), query.Request{
				Dimension: traffic.SrcPort, Filters: map[traffic.Dimension]string{traffic.Interface: fmt.Sprint("vlan", index)}, Start: start, End: start.Add(time.Minute), ShouldReadRows: true,
			})
			testkit.RequireNoError(t, err)
			if answer.Partial || len(answer.Results) == 0 && answer.MaxOmittedEstimate < 6 {
				t.Fatalf("the answer is %+v, expected a complete one that lists or bounds a key of 6 packets", answer)
			}
		}
	})
}
