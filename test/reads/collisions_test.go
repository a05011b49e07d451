package reads

import (
	"fmt"
	"maps"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/testcluster"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// The second of the two names has traffic in two epochs out of three.
func TestInterfacesWithOneHashKeepTheirOwnTotals(t *testing.T) {
	t.Parallel()
	testcluster.Run(t, func(t *testing.T) {
		const first, second = "198.51.100.58/48", "198.51.100.58/1969"
		if traffic.EncodeInterface(first) != traffic.EncodeInterface(second) {
			t.Fatal("the names have different values")
		}
		f := &fleet{t: t, Cluster: testcluster.Start(t, testcluster.Options{MemberCount: 1})}
		f.startHost("fra-1", api.NewEdge{Region: "fra"}, func(epoch traffic.Epoch) (flows []testcluster.Flow) {
			for name, packetCount := range map[string]uint64{"eth0": 1, first: 10, second: 100 * uint64(epoch%3)} {
				flow := listFlows(0, 0)[0]
				if flow.Interface, flow.Packets, flow.Bytes = name, packetCount, 100*packetCount; packetCount > 0 {
					flows = append(flows, flow)
				}
			}
			return flows
		})
		f.setLabel(catalog.LabelTarget{Edge: "fra-1", Interface: first}, "provider", "lumen")
		f.setLabel(catalog.LabelTarget{Edge: "fra-1", Interface: second}, "provider", "arelion")
		time.Sleep(5 * time.Minute)
		start := time.Now().Truncate(time.Minute).Add(-3 * time.Minute)
		for times, epochCount := range map[string]float64{formatPeriod(start, start.Add(time.Minute)): 6, "&epoch=" + fmt.Sprint(traffic.EpochAt(start)/3*3+1): 1} {
			for text, expected := range map[string]map[string]float64{
				"dimension=interface":                             {"eth0": 1, first: 10, second: 100},
				"dimension=edge%2Binterface&key=fra-1%2B" + first: {"fra-1+" + first: 10},
				"dimension=interface&key=" + second:               {second: 100},
				"dimension=edge&interface=" + second:              {"fra-1": 100},
				"dimension=label.provider":                        {"none": 1, "lumen": 10, "arelion": 100},
				"dimension=edge&label=provider%3Dlumen":           {"fra-1": 10},
				"dimension=edge":                                  {"fra-1": 111},
			} {
				answer, err := f.query(text + times)
				testkit.RequireNoError(t, err)
				actual := map[string]float64{}
				for _, result := range answer.Results {
					actual[result.Key] = result.Estimate / epochCount
				}
				if answer.Partial || !maps.Equal(actual, expected) {
					t.Errorf("%s has %v in each epoch, and partial is %t; expected %v", text+times, actual, answer.Partial, expected)
				}
			}
			// A sample has only the shared value.
			if answer, err := f.query("dimension=dst_port&interface=" + first + times); err == nil && !answer.Partial {
				t.Errorf("the samples of %s give the complete results %+v", first, answer.Results)
			}
		}
	})
}

// Once the second interface has its own name, expect that, and delete the known issue.
func TestKnownBugInterfaceTakesTheNameOfAnEarlierRunsWithItsHash(t *testing.T) {
	t.Parallel()
	testcluster.Run(t, func(t *testing.T) {
		const first, second = "198.51.100.58/48", "198.51.100.58/1969"
		f := &fleet{t: t, Cluster: testcluster.Start(t, testcluster.Options{MemberCount: 1})}
		flows := listFlows(0, 0)[:1]
		flows[0].Interface = first
		host := f.startHost("fra-1", api.NewEdge{Region: "fra"}, func(traffic.Epoch) []testcluster.Flow { return flows })
		time.Sleep(time.Minute)
		host.Stop()
		flows[0].Interface = second
		host.Start()
		time.Sleep(time.Minute)
		if answer := must(f.query("dimension=interface")); answer.Partial || answer.Results[0].Key != first {
			t.Errorf("the results are %+v, and partial is %t; if they name %s, the bug is gone", answer.Results, answer.Partial, second)
		}
	})
}
