package access_test

import (
	"bytes"
	"encoding/csv"
	"encoding/json"
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/testcluster"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// findLargestNumber returns the largest number in value, which is decoded JSON, apart from the epoch.
func findLargestNumber(value any) (largest float64) {
	switch typed := value.(type) {
	case float64:
		return typed
	case []any:
		for _, element := range typed {
			largest = max(largest, findLargestNumber(element))
		}
	case map[string]any:
		for key, element := range typed {
			if key != "epoch" {
				largest = max(largest, findLargestNumber(element))
			}
		}
	}
	return largest
}

// The second map moves an idle address from hidden-corp to gaining. sharing has one port of an address, and unchanged its own.
func TestCustomerTokenReadsNoOtherTrafficUnderALateMap(t *testing.T) {
	t.Parallel()
	testcluster.Run(t, func(t *testing.T) {
		const rows = "prefix,customer,port\n192.0.2.1/32,gaining,\n192.0.2.2/32,unchanged,\n192.0.2.3/32,sharing,443\n192.0.2.3/32,idle,80\n198.51.100.0/24,hidden-corp,\n"
		f := &customerFleet{Cluster: testcluster.Start(t, testcluster.Options{}), t: t}
		_, err := f.Admin().SetCustomers(t.Context(), []byte(rows))
		testkit.RequireNoError(t, err)
		time.Sleep(traffic.EpochDuration)
		host := f.NewHost("hidden-1")
		host.NamesCustomers = true
		host.ListFlows = func(traffic.Epoch, traffic.Direction) (flows []testcluster.Flow) {
			for index, address := range []string{"192.0.2.1", "192.0.2.2", "192.0.2.3", "198.51.100.1"} {
				flows = append(flows, testcluster.Flow{Source: netip.MustParseAddr("10.0.0.1"), Destination: netip.MustParseAddr(address), DstPort: 443, Packets: ownPackets, Bytes: 100 * ownPackets})
				if index == 3 {
					flows[index].Packets, flows[index].Bytes = otherPackets, 100*otherPackets
				}
			}
			return flows
		}
		testkit.RequireNoError(t, host.Enroll(api.NewEdge{Region: "hidden-region"}))
		host.Start()
		time.Sleep(30 * time.Second)
		host.SetCutOff(true)
		_, err = f.Admin().SetCustomers(t.Context(), []byte(rows+"198.51.100.9/32,gaining,\n"))
		testkit.RequireNoError(t, err)
		start := time.Now().Truncate(5 * time.Minute).Add(5 * time.Minute)
		time.Sleep(time.Until(start) + 310*time.Second)
		host.SetCutOff(false)
		time.Sleep(2 * time.Minute)

		end := start.Add(5 * time.Minute)
		period := "start=" + start.UTC().Format(time.RFC3339) + "&end=" + end.UTC().Format(time.RFC3339)
		for _, name := range []string{"gaining", "sharing", "unchanged"} {
			f.secret = createToken(t, f.Cluster, api.NewToken{Name: name, Role: api.RoleRead, Customer: name})
			// The operator's answer comes first, so that a cache which both shared would hold it.
			answer, err := f.Admin().Query(t.Context(), query.Request{Dimension: traffic.Customer, Keys: []string{name}, Start: start, End: end})
			testkit.RequireNoError(t, err)
			if upper := answer.Results[0].Upper; name == "gaining" && upper < otherPackets {
				t.Errorf("the operator's upper bound of %s is %g, expected at least %d", name, upper, otherPackets)
			}
			_, body := f.call("GET", api.BasePath+"/export/steps?format=csv&measure=packets&"+period)
			records, err := csv.NewReader(bytes.NewReader(body)).ReadAll()
			testkit.RequireNoError(t, err)
			if upper := records[1][slices.Index(records[0], "upper")]; (upper == "") != (name == "gaining") {
				t.Errorf("the CSV of %s has the upper bound %q, expected an empty one only for gaining", name, upper)
			}
			for _, target := range []string{
				"count?dimension=customer&key=" + name + "&" + period,
				fmt.Sprintf("count?dimension=customer&key=%s&epoch=%d", name, traffic.EpochAt(end)-1),
				"top?dimension=customer&" + period,
				"series?dimension=customer&measure=packets&step=10s&" + period,
				"percentile?measure=packets&" + period,
				"export?measure=packets&" + period,
			} {
				_, body := f.call("GET", api.BasePath+"/"+target)
				var reply map[string]any
				testkit.RequireNoError(t, json.Unmarshal(body, &reply))
				// The limit is above its own packets in 5 minutes, and below those of hidden-corp in one second.
				if isPartial := name == "gaining"; reply["partial"] != isPartial || findLargestNumber(reply) > otherPackets/12 {
					t.Errorf("%s gives %s the reply %s, expected partial=%t and only its own traffic", target, name, body, isPartial)
				}
				// A percentile has no upper bound of a step, and takes the step as a gap.
				if isMarked := strings.Contains(string(body), `"upper_unknown":true`); isMarked != (name == "gaining" && !strings.HasPrefix(target, "percentile")) {
					t.Errorf("%s gives %s the reply %s, expected upper_unknown=%t", target, name, body, !isMarked)
				}
			}
		}
	})
}
