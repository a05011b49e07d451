package labels

import (
	"maps"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/api/report"
	"github.com/rivermark/sketchmon/internal/testcluster"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

func TestUnusualListsRisesAndFallsButNoMissingRegion(t *testing.T) {
	t.Parallel()
	testcluster.Run(t, func(t *testing.T) {
		c := testcluster.Start(t, testcluster.Options{ShardCount: 2, MemberCount: 1})
		must(c.Admin().SetCustomers(t.Context(), []byte("192.0.2.0,acme\n192.0.2.1,globex\n192.0.2.2,initech\n")))
		changeEpoch := traffic.EpochAt(time.Now().Add(13 * time.Minute))
		hosts := map[string]*testcluster.Host{}
		for _, region := range []string{"crowded", "drained", "steady", "stopped"} {
			host := c.NewHost(region + "-1")
			host.ListFlows = func(epoch traffic.Epoch, direction traffic.Direction) []testcluster.Flow {
				flows := testcluster.GenerateFlows(host.Index, 10, epoch, direction)
				switch {
				case epoch < changeEpoch:
				// After a minute, the others are as usual, and this region has 1.7 times its traffic.
				case epoch >= changeEpoch+5:
					if region == "steady" {
						flows = testcluster.GenerateFlows(host.Index, 17, epoch, direction)
					}
				case region == "crowded":
					flows[0].Packets, flows[0].Bytes = 100*flows[0].Packets, 100*flows[0].Bytes
				case region == "drained":
					flows = flows[:1]
				}
				return flows
			}
			testkit.RequireNoError(t, host.Enroll(api.NewEdge{Region: region}))
			host.Start()
			hosts[region] = host
		}
		// expectUnusual takes, for each expected key, whether it has risen.
		expectUnusual := func(dimension string, hasHistory bool, expected map[string]bool) {
			t.Helper()
			for _, node := range c.ListNodes() {
				unusual := must(node.Client.FindUnusual(t.Context(), map[string][]string{"dimension": {dimension}}))
				if actual := listRises(unusual); unusual.HasHistory != hasHistory || !maps.Equal(actual, expected) {
					t.Errorf("by %s, the answer is %+v, expected %v and history: %t", dimension, unusual, expected, hasHistory)
				}
			}
		}
		time.Sleep(35 * time.Second)
		expectUnusual("region", false, nil)
		time.Sleep(time.Until(changeEpoch.Start()))
		expectUnusual("region", true, nil)
		expectUnusual("customer", true, nil)
		hosts["stopped"].Stop()
		time.Sleep(25 * time.Second)
		expectUnusual("region", true, map[string]bool{"crowded": true, "drained": false})
		expectUnusual("customer", true, map[string]bool{"acme": true})
		time.Sleep(time.Until((changeEpoch + 7).Start()))
		expectUnusual("region", true, map[string]bool{"steady": true})
	})
}

func listRises(unusual *report.Unusual) map[string]bool {
	hasRisen := map[string]bool{}
	for _, result := range unusual.Results {
		hasRisen[result.Key] = result.Estimate > result.UsualHigh
	}
	return hasRisen
}

func TestDroppedCustomerIsNeitherUnusualNorAGap(t *testing.T) {
	t.Parallel()
	testcluster.Run(t, func(t *testing.T) {
		c := testcluster.Start(t, testcluster.Options{MemberCount: 1})
		must(c.Admin().SetCustomers(t.Context(), []byte("192.0.2.0,acme\n192.0.2.1,globex\n")))
		host := c.NewHost("fra-1")
		host.ListFlows = func(epoch traffic.Epoch, direction traffic.Direction) []testcluster.Flow {
			return testcluster.GenerateFlows(host.Index, 10, epoch, direction)
		}
		testkit.RequireNoError(t, host.Enroll(api.NewEdge{Region: "fra"}))
		host.Start()
		time.Sleep(3 * time.Minute)
		must(c.Admin().ChangeCustomers(t.Context(), []byte("192.0.2.0,acme\n192.0.2.1,renamed\n"), api.CustomerMapOptions{IsConfirmed: true}))
		time.Sleep(35 * time.Second)
		unusual := must(c.Admin().FindUnusual(t.Context(), map[string][]string{"dimension": {"customer"}}))
		if unusual.Partial || !maps.Equal(listRises(unusual), map[string]bool{"renamed": true}) {
			t.Errorf("the answer is %+v, expected a complete one with the rise of renamed", unusual)
		}
	})
}
