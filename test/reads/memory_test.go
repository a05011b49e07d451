package reads

import (
	"fmt"
	"io"
	"math"
	"net/http"
	"net/netip"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/coordinator"
	"github.com/rivermark/sketchmon/internal/coordinator/alert"
	"github.com/rivermark/sketchmon/internal/querybudget"
	"github.com/rivermark/sketchmon/internal/testcluster"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/testkit/geotest"
	"github.com/rivermark/sketchmon/internal/traffic"
)

const wideHostCount, wideFlowCount, wideCustomerCount = 4, 10_000, 4096

// listWideFlows gives each flow of each epoch a source prefix of its own.
func listWideFlows(hostIndex int, epoch traffic.Epoch) []testcluster.Flow {
	flows := make([]testcluster.Flow, wideFlowCount)
	for index := range flows {
		number := (int(epoch%64)*wideHostCount+hostIndex)*wideFlowCount + index
		flows[index] = testcluster.Flow{
			Source:      netip.AddrFrom4([4]byte{byte(1 + number>>16), byte(number >> 8), byte(number), 1}),
			Destination: netip.AddrFrom4([4]byte{100, 64, byte(index % wideCustomerCount >> 8), byte(index)}),
			SrcPort:     uint16(number), DstPort: uint16(index), Protocol: traffic.EncodeOctet(17), Packets: 1, Bytes: 100, Interface: fmt.Sprint("eth", index%64),
		}
	}
	return flows
}

// listCostliestReads returns each endpoint that reads traffic with its costliest parameters. They differ by index, so that no two reads share a result.
func listCostliestReads(start time.Time, index int) []string {
	period := "&start=" + start.Add(time.Duration(index)*traffic.EpochDuration).UTC().Format(time.RFC3339)
	epoch, networks := fmt.Sprint("&epoch=", int64(traffic.EpochAt(time.Now()))-5-int64(index)), "&key=0.0.0.0/0&key=::/0"
	for number := range 98 {
		networks += fmt.Sprintf("&key=%d.0.0.0/8", number)
	}
	return []string{
		"series?dimension=src_prefix&step=10s" + networks + period,
		"series?dimension=src_asn&key=64496&step=10s" + period,
		"series?dimension=src_prefix&step=1m&source=rows" + networks + period,
		"count?dimension=src_prefix" + networks + period,
		"top?dimension=src_prefix&prefix_length=16&limit=10000" + period,
		"top?dimension=src_country&limit=10000" + period,
		"top?dimension=region%2Bsrc_prefix&limit=10000" + period,
		"top?dimension=edge%2Binterface&limit=10000" + period,
		"top?dimension=src_prefix%2Bdst_addr%2Bsrc_port&limit=10000&source=rows" + period,
		"top?dimension=src_prefix%2Bdst_addr%2Bsrc_port&limit=10000" + epoch,
		"top?dimension=customer%2Bsrc_prefix&limit=10000" + epoch,
		fmt.Sprint("changes?dimension=src_prefix&limit=1000&start=2m&prefix_length=", 20+index),
		"percentile?dimension=src_prefix&key=0.0.0.0/0" + period,
		"unusual?dimension=customer" + epoch,
		"export?measure=bytes" + period,
		fmt.Sprint("export/steps?dimension=src_prefix&step=1m&start=5m&prefix_length=", 20+index),
		"export/percentiles?measure=bytes" + period,
		"export/samples?direction=ingress" + period,
		"verdict?all_regions=true" + epoch,
		fmt.Sprint("fleet?epochs=", 30+index),
	}
}

// listCostliestRules has each kind of rule, with a threshold that every key passes.
func listCostliestRules() []alert.Rule {
	rules := []alert.Rule{
		{Dimension: traffic.SrcPrefix},
		{Dimension: traffic.SrcPrefix, PrefixLength: 8, BaselineFactor: 5},
		{Dimension: traffic.Customer, By: "region", BaselineFactor: 5},
		{Dimension: traffic.SrcASN},
		{Dimension: traffic.SrcPort},
		{Dimension: traffic.DstAddr, Window: alert.Duration(2 * time.Second)},
		{Dimension: traffic.DstPort, Filters: map[traffic.Dimension]string{traffic.Interface: "eth0,eth1"}},
	}
	for index := range rules {
		rules[index].Name, rules[index].Unit, rules[index].Above = fmt.Sprint("Rule", index), alert.PacketsPerSecond, 1
	}
	return rules
}

// watchLiveBytes makes peakBytes the highest live heap after any garbage collection of this process.
func watchLiveBytes(peakBytes *atomic.Uint64) {
	sample := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(sample)
	peakBytes.Store(max(peakBytes.Load(), sample[0].Value.Uint64()))
	runtime.AddCleanup(new([64]byte), watchLiveBytes, peakBytes)
}

// The process has one processor, for which the documented machine has 1 GiB. The pools of reads then hold 320 MiB together.
// The heap also has the edges, the state of the alerts, and the store's files, which all grow meanwhile.
func TestEveryReadAndRuleAtItsMaximaStaysWithinTheMemoryBudget(t *testing.T) {
	testkit.SkipUnlessSlowTier(t, "reads millions of keys")
	t.Parallel()
	const clientCount, budgetBytes = 4, 768 << 20
	testcluster.Run(t, func(t *testing.T) {
		database := geotest.WriteFile(t, geotest.Record{Network: "16.0.0.0/4", ASN: 64496, Country: "DE"}, geotest.Record{Network: "32.0.0.0/4", ASN: 64497, Country: "FR"})
		f := &fleet{t: t, Cluster: testcluster.Start(t, testcluster.Options{MemberCount: 1, EditConfig: func(config *coordinator.Config) {
			config.Databases.ASNFile, config.Databases.CountryFile, config.CacheBytes = database, database, 16<<20
		}})}
		node := f.Shards[0][0]
		node.Stop()
		node.Memory = querybudget.NewMemory(math.MaxInt64)
		node.Start()
		time.Sleep(traffic.EpochDuration)
		var customers []byte
		for index := range wideCustomerCount {
			customers = fmt.Appendf(customers, "100.64.%d.%d/32,c%d\n", index>>8, index&255, index)
		}
		must(f.Admin().SetCustomers(t.Context(), customers))
		time.Sleep(traffic.EpochDuration)
		start := time.Now().Truncate(traffic.EpochDuration)
		for index := range wideHostCount {
			f.startHost(fmt.Sprint("edge-", index), api.NewEdge{Region: fmt.Sprint("region-", index%2)}, func(epoch traffic.Epoch) []testcluster.Flow { return listWideFlows(index, epoch) })
		}
		time.Sleep(6 * time.Minute)

		// The cap below cannot tell a lost reservation from the variation of the heap. Each of these reads has another one.
		period := "&start=" + start.UTC().Format(time.RFC3339)
		for target, pool := range map[string]*querybudget.Pool{
			"top?dimension=src_prefix&prefix_length=12" + period:       node.Memory.Tables,
			"top?dimension=src_prefix%2Bsrc_port&source=rows" + period: node.Memory.Tables,
			"export?measure=packets" + period:                          node.Memory.Exports,
			"export/percentiles?measure=packets" + period:              node.Memory.Exports,
			"top?dimension=dst_port&limit=10000" + period:              node.Memory.Replies,
		} {
			if !f.waitsForPool(pool, target) {
				t.Errorf("%s was answered while its pool had no free byte", target)
			}
		}

		var peakBytes atomic.Uint64
		debug.SetGCPercent(25)
		runtime.GC()
		watchLiveBytes(&peakBytes)
		idleBytes := peakBytes.Load()
		must(f.Admin().SetAlerts(t.Context(), alert.Config{Rules: listCostliestRules()}))
		sendReads := func(targets []string) (statuses []int) {
			statuses = make([]int, len(targets))
			var reads sync.WaitGroup
			for index, target := range targets {
				reads.Go(func() { statuses[index] = f.readStatus(target) })
			}
			reads.Wait()
			t.Logf("the live heap has risen by up to %d MiB after %d reads like %.60s", (peakBytes.Load()-idleBytes)>>20, len(targets), targets[0])
			if actual := peakBytes.Load() - idleBytes; actual > budgetBytes {
				t.Fatalf("reads like %.100s have raised the live heap by %d bytes, expected at most %d", targets[0], actual, budgetBytes)
			}
			return statuses
		}
		var all []string
		for kind := range listCostliestReads(start, 0) {
			for index := range clientCount {
				all = append(all, listCostliestReads(start, index)[kind])
			}
			if targets := all[len(all)-clientCount:]; !slices.Contains(sendReads(targets), http.StatusOK) {
				t.Errorf("no read like %.100s was answered", targets[0])
			}
		}
		sendReads(all)
		time.Sleep(time.Minute)
		sendReads(all[:1])
	})
}

// readStatus reads the whole reply to target, which must be an answer or a refusal for the coordinator's load.
func (f *fleet) readStatus(target string) int {
	response := f.Shards[0][0].Fetch(api.BasePath + "/" + target)
	defer response.Body.Close()
	if status := response.StatusCode; status != http.StatusOK && status != http.StatusTooManyRequests {
		f.t.Errorf("%.100s got status %d: %s", target, status, must(io.ReadAll(response.Body)))
	}
	must(io.Copy(io.Discard, response.Body))
	return response.StatusCode
}

// waitsForPool reports whether a read of target waits while pool has no free byte. The read must be answered afterwards.
func (f *fleet) waitsForPool(pool *querybudget.Pool, target string) (hasWaited bool) {
	release, statuses := must(pool.Reserve(f.t.Context(), pool.CapacityBytes())), make(chan int, 1)
	go func() { statuses <- f.readStatus(target) }()
	for len(statuses) == 0 && !hasWaited {
		time.Sleep(10 * time.Millisecond)
		hasWaited = pool.HasWaiter()
	}
	release()
	if status := <-statuses; status != http.StatusOK {
		f.t.Errorf("%.100s got status %d with free pools, expected 200", target, status)
	}
	return hasWaited
}
