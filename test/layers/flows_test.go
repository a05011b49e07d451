package layers

import (
	"bytes"
	"net/netip"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/api/display"
	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/coordinator/alert"
	"github.com/rivermark/sketchmon/internal/edge/meter"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/testcluster"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

const (
	flows traffic.Layer = "flows"
	// The router exports its cache in every exportEpochCount-th epoch, which is within flowDelay of each packet.
	exportEpochCount = 3
	flowDelay        = 30 * time.Second
)

// flowFleet has one router in a layer of flows.
type flowFleet struct {
	*fleet
	// countWirePackets returns the packets that passed the router in an epoch. The routers read both fields while they run.
	countWirePackets atomic.Pointer[func(traffic.Epoch) uint64]
	// lateEpoch is the epoch in which a flow exceeds its delay.
	lateEpoch              atomic.Int64
	hasUnconfirmedTemplate atomic.Bool
	amender                amender
}

func (f *flowFleet) setWirePackets(count func(traffic.Epoch) uint64) {
	f.countWirePackets.Store(&count)
}

func runFlowFleet(t *testing.T, test func(*testing.T, *flowFleet)) {
	runFlowFleetWithOptions(t, testcluster.Options{}, test)
}

func runFlowFleetWithOptions(t *testing.T, options testcluster.Options, test func(*testing.T, *flowFleet)) {
	t.Parallel()
	testcluster.Run(t, func(t *testing.T) {
		f := &flowFleet{fleet: &fleet{testcluster.Start(t, options), t, map[string]*testcluster.Host{}}}
		f.setWirePackets(func(traffic.Epoch) uint64 { return 10_000 })
		f.AddLayerShard(catalog.Layer{Name: flows, MaxDelay: flowDelay})
		f.startHost("server", api.NewEdge{Region: "fra"}, 1000)
		f.startRouter("router", api.NewEdge{Region: "fra-core", Layer: flows}, flowDelay)
		time.Sleep(3 * traffic.EpochDuration)
		test(t, f)
	})
}

func (f *flowFleet) startRouter(name string, edge api.NewEdge, maxDelay time.Duration) {
	host := f.NewHost(name)
	host.ListFlows = func(epoch traffic.Epoch, _ traffic.Direction) []testcluster.Flow {
		var packetCount uint64
		for age := range traffic.Epoch(exportEpochCount) {
			packetCount += (*f.countWirePackets.Load())(epoch - 1 - age)
		}
		if epoch%exportEpochCount != 0 || packetCount == 0 {
			return nil
		}
		return []testcluster.Flow{{
			Source: netip.MustParseAddr("10.0.0.1"), Destination: netip.MustParseAddr("192.0.2.1"), SrcPort: 123, DstPort: 443, Packets: packetCount, Bytes: 100 * packetCount,
		}}
	}
	host.Config.Amender, host.Config.Exporters = &f.amender, &f.amender
	host.EditTotals = func(epoch traffic.Epoch, totals *meter.Totals) {
		isMarked := int64(epoch) == f.lateEpoch.Load()
		totals.IsDelayExceeded, totals.IsTemplateUnconfirmed = isMarked, isMarked && f.hasUnconfirmedTemplate.Load()
		totals.MaxDelaySeconds, totals.HasFlowRecords = uint8(maxDelay.Seconds()), maxDelay > 0
	}
	testkit.RequireNoError(f.t, host.Enroll(edge))
	host.Start()
	f.hosts[name] = host
}

func (f *flowFleet) query(request query.Request) *query.Answer {
	f.t.Helper()
	answer, err := f.Admin().Query(f.t.Context(), request)
	testkit.RequireNoError(f.t, err)
	return answer
}

func TestAnswersOfFlowsStateTheirTimeBasis(t *testing.T) {
	for _, reason := range []traffic.Reason{traffic.ReasonDelayExceeded, traffic.ReasonTemplateUnconfirmed} {
		t.Run(string(reason), func(t *testing.T) { testTimeBasis(t, reason) })
	}
}

// testTimeBasis degrades one epoch with reason.
func testTimeBasis(t *testing.T, reason traffic.Reason) {
	runFlowFleet(t, func(t *testing.T, f *flowFleet) {
		f.hasUnconfirmedTemplate.Store(reason == traffic.ReasonTemplateUnconfirmed)
		lateEpoch := traffic.EpochAt(time.Now().Truncate(time.Minute).Add(2 * time.Minute))
		f.lateEpoch.Store(int64(lateEpoch))
		time.Sleep(8 * time.Minute)
		start, end, expected := lateEpoch.Start(), lateEpoch.Start().Add(time.Minute), query.Timing{TimeBasis: "export", MaxDelaySeconds: 30}
		for source, request := range map[query.SourceKind]query.Request{
			query.SourceSummaries: {Dimension: traffic.DstPort, Epoch: &lateEpoch},
			query.SourcePull:      {Dimension: traffic.SrcPort, Epoch: &lateEpoch},
			query.SourceHistory:   {Dimension: traffic.DstPort, Start: start, End: end},
			query.SourceRows:      {Dimension: traffic.SrcPort, Start: start, End: end, ShouldReadRows: true},
		} {
			request.Layer = flows
			answer := f.query(request)
			if gaps := answer.Coverage.Degraded; answer.Source != source || answer.Timing != expected || answer.Target != nil || answer.Results[0].MeetsTarget ||
				!answer.Partial || len(gaps) != 1 || gaps[0].Reason != reason {
				t.Errorf("the answer from %s is %+v, expected %+v, no target and %s", source, answer, expected, reason)
			}
		}
		long := f.query(query.Request{Layer: flows, Dimension: traffic.DstPort, Start: end, End: end.Add(10 * flowDelay)})
		if long.Partial || long.Timing != expected || !long.Results[0].MeetsTarget {
			t.Errorf("the answer for 10 delays is %+v, expected a complete one that meets its target", long)
		}
		if answer := f.query(query.Request{Dimension: traffic.DstPort}); answer.CountsFlows() {
			t.Errorf("the default layer has %+v, expected no time basis", answer.Timing)
		}
		for format, text := range map[display.Format][]string{display.Table: {"Counted at export, up to 30 s late."}, display.CSV: {",time_basis,max_delay\n", ",export,30\n"}} {
			var output bytes.Buffer
			testkit.RequireNoError(t, (&display.Printer{Output: &output, Format: format}).Print(display.NewAnswer(long, time.Now())))
			if !strings.Contains(output.String(), text[0]) || !strings.Contains(output.String(), text[len(text)-1]) {
				t.Errorf("the %s form is %s, expected %q", format, &output, text)
			}
		}

		for _, request := range []query.Request{{Dimension: traffic.PacketLength}, {Dimension: traffic.DstPort, Filters: map[traffic.Dimension]string{traffic.TCPFlags: "syn"}}} {
			request.Layer = flows
			_, err := f.Admin().Query(t.Context(), request)
			f.expectError(err, "layer flows counts flows, whose records do not state")
		}
		_, err := f.Admin().ComputePercentiles(t.Context(), url.Values{"layer": {"flows"}, "start": {start.Format(time.RFC3339)}})
		f.expectError(err, "five-minute rates have no useful bounds")
	})
}

func TestEdgeReportsOnlyInALayerOfItsKind(t *testing.T) {
	runFlowFleet(t, func(t *testing.T, f *flowFleet) {
		f.startRouter("prompt", api.NewEdge{Region: "fra-core", Layer: flows}, 10*time.Second)
		f.startRouter("slow", api.NewEdge{Region: "fra-core", Layer: flows}, time.Minute)
		f.startRouter("packets", api.NewEdge{Region: "fra-core", Layer: flows}, 0)
		f.startRouter("misplaced", api.NewEdge{Region: "fra"}, flowDelay)
		time.Sleep(time.Minute)
		for layer, expected := range map[traffic.Layer]string{flows: "slow packets ", traffic.DefaultLayer: "misplaced "} {
			var actual string
			for _, gap := range f.query(query.Request{Layer: layer, Dimension: traffic.DstPort}).Coverage.Missing {
				actual += gap.Edge + " "
			}
			if actual != expected {
				t.Errorf("layer %s lacks %q, expected %q", layer, actual, expected)
			}
		}
	})
}

func TestBillOfFlowsBoundsTheWireTime(t *testing.T) {
	runFlowFleet(t, func(t *testing.T, f *flowFleet) {
		start := time.Now().Truncate(time.Minute).Add(2 * time.Minute)
		end := start.Add(3 * time.Minute)
		// One burst precedes the first period and is exported within it. Another ends the second period, and is exported after it.
		f.setWirePackets(func(epoch traffic.Epoch) uint64 {
			if epoch == traffic.EpochAt(start)-1 || epoch == traffic.EpochAt(end.Add(3*time.Minute))-1 {
				return 5_000_000
			}
			return 10_000
		})
		export := func(start, end time.Time) *query.Answer {
			answer, err := f.Admin().ExportCounts(t.Context(), url.Values{"layer": {"flows"}, "start": {start.Format(time.RFC3339)}, "end": {end.Format(time.RFC3339)}})
			testkit.RequireNoError(t, err)
			return answer
		}
		time.Sleep(time.Until(end.Add(15 * time.Second)))
		if answer := export(start, end); !answer.Partial || !answer.Coverage.IsLoadUnknown {
			t.Errorf("the bill is %+v before the delay has passed, expected a partial one with an unknown load", answer)
		}
		time.Sleep(4 * time.Minute)
		for index, expected := range []float64{180_000, 5_170_000} {
			offset := time.Duration(index) * 3 * time.Minute
			answer := export(start.Add(offset), end.Add(offset))
			result := answer.Results[0]
			if answer.Partial || answer.TimeBasis != "wire" || result.Lower > expected || result.Upper < expected || result.Lower < 100_000 || result.Upper > 6_000_000 {
				t.Errorf("bill %d is %+v, expected complete bounds of %g packets", index, answer, expected)
			}
		}
	})
}

// At 1,000 packets/s, every third epoch counts 3,000 a second and the others none.
func TestRuleOnFlowsComparesTheMean(t *testing.T) {
	runFlowFleet(t, func(t *testing.T, f *flowFleet) {
		newRule := func(name string, thresholds alert.Thresholds) alert.Rule {
			return alert.Rule{Name: name, Layer: flows, Dimension: traffic.DstPort, Key: "443", Unit: alert.PacketsPerSecond, For: alert.Duration(time.Minute), Thresholds: thresholds}
		}
		for expected, change := range map[string]func(*alert.Rule){
			"for is 20s":             func(rule *alert.Rule) { rule.For = alert.Duration(20 * time.Second) },
			"need single packets":    func(rule *alert.Rule) { rule.Window = alert.Duration(time.Second) },
			"that the contract push": func(rule *alert.Rule) { rule.Dimension = traffic.SrcPort },
			"the packet_length of":   func(rule *alert.Rule) { rule.Dimension = traffic.PacketLength },
		} {
			rule := newRule("refused", alert.Thresholds{Above: 1})
			change(&rule)
			_, err := f.Admin().SetAlerts(t.Context(), alert.Config{Rules: []alert.Rule{rule}})
			f.expectError(err, expected)
		}
		anyKey := newRule("any_key", alert.Thresholds{Above: 2000})
		anyKey.Key = ""
		_, err := f.Admin().SetAlerts(t.Context(), alert.Config{Rules: []alert.Rule{anyKey, newRule("high", alert.Thresholds{Above: 2000}), newRule("low", alert.Thresholds{Below: 500})}})
		testkit.RequireNoError(t, err)
		for _, phase := range []struct {
			epochPackets uint64
			expected     string
		}{{10_000, ""}, {30_000, "any_key high "}, {10_000, ""}, {1000, "low "}, {10_000, ""}} {
			first, previous := traffic.EpochAt(time.Now()), *f.countWirePackets.Load()
			f.setWirePackets(func(epoch traffic.Epoch) uint64 {
				if epoch < first {
					return previous(epoch)
				}
				return phase.epochPackets
			})
			time.Sleep(time.Minute + flowDelay + traffic.EpochDuration)
			for range exportEpochCount {
				time.Sleep(traffic.EpochDuration)
				state, err := f.Admin().Alerts(t.Context())
				testkit.RequireNoError(t, err)
				var firing []string
				for _, fired := range state.Alerts {
					if fired.IsFiring() && fired.TimeBasis == "export" && fired.Evidence == nil {
						firing = append(firing, fired.Rule+" ")
					}
				}
				if slices.Sort(firing); strings.Join(firing, "") != phase.expected || phase.expected == "" && slices.ContainsFunc(state.Alerts, alert.Alert.IsFiring) {
					t.Errorf("at %d packets an epoch the state is %+v, expected the alerts %q", phase.epochPackets, state, phase.expected)
				}
				for name, evaluation := range state.Evaluations {
					if evaluation.Error != "" {
						t.Errorf("rule %s has the error %s", name, evaluation.Error)
					}
				}
			}
		}
	})
}

// The router's prefix passes from acme to bolt. Its burst of the last epoch before that is exported afterwards.
func TestBillOfFlowsBoundsTheWireTimeAcrossAChangeOfTheMap(t *testing.T) {
	runFlowFleet(t, func(t *testing.T, f *flowFleet) {
		setOwner := func(name string) traffic.Epoch {
			csv := "prefix,customer\n10.1.0.0/24,acme\n10.2.0.0/24,bolt\n10.3.0.0/24,cask\n192.0.2.0/24," + name + "\n"
			result, err := f.Admin().ChangeCustomers(t.Context(), []byte(csv), api.CustomerMapOptions{IsConfirmed: true})
			testkit.RequireNoError(t, err)
			return result.FirstEpoch
		}
		setOwner("acme")
		secret, err := f.Admin().CreateToken(t.Context(), api.NewToken{Name: "portal", Role: api.RoleRead, Customer: "acme"})
		testkit.RequireNoError(t, err)
		start := time.Now().Truncate(time.Minute).Add(3 * time.Minute)
		time.Sleep(time.Until(start.Add(2 * time.Minute)))
		changeEpoch, end := setOwner("bolt"), start.Add(6*time.Minute)
		f.setWirePackets(func(epoch traffic.Epoch) uint64 {
			if epoch == changeEpoch-1 {
				return 5_000_000
			}
			return 10_000
		})
		time.Sleep(time.Until(end.Add(2 * time.Minute)))
		parameters := url.Values{"layer": {"flows"}, "start": {start.Format(time.RFC3339)}, "end": {end.Format(time.RFC3339)}}
		answer, err := f.Admin().ExportCounts(t.Context(), parameters)
		testkit.RequireNoError(t, err)
		expected := map[string]float64{"acme": 4_990_000 + 10_000*float64(changeEpoch-traffic.EpochAt(start)), "bolt": 10_000 * float64(traffic.EpochAt(end)-changeEpoch)}
		for _, row := range answer.Results {
			if answer.Partial || answer.TimeBasis != "wire" || row.Lower > expected[row.Key] || row.Upper < expected[row.Key] || row.Key == "cask" && row.Upper > 10_000 {
				t.Errorf("the bill has %+v by %s time, and partial is %t; expected complete and useful bounds of %g packets", row, answer.TimeBasis, answer.Partial, expected[row.Key])
			}
		}
		// A wire-time bound would reveal the traffic of bolt to acme.
		if answer, err = f.Shards[0][0].NewClient(secret).ExportCounts(t.Context(), parameters); err != nil || answer.TimeBasis != "export" {
			t.Errorf("the customer's own bill is %+v, %v; expected one by export time", answer, err)
		}
	})
}

// The router exports the last flows of its former region after it has left that.
func TestBillOfARegionThatAnEdgeHasLeftIsByExportTime(t *testing.T) {
	runFlowFleet(t, func(t *testing.T, f *flowFleet) {
		_, err := f.Admin().SetCustomers(t.Context(), []byte("prefix,customer\n192.0.2.0/24,acme\n"))
		testkit.RequireNoError(t, err)
		start := time.Now().Truncate(time.Minute).Add(3 * time.Minute)
		time.Sleep(time.Until(start.Add(6 * time.Minute)))
		_, err = f.Admin().UpdateEdges(t.Context(), []api.EdgeUpdate{{Name: "router", Region: "ams-core"}})
		testkit.RequireNoError(t, err)
		time.Sleep(4 * time.Minute)
		for _, bill := range []struct {
			region, timeBasis string
			duration          time.Duration
		}{{"fra-core", "wire", 3 * time.Minute}, {"fra-core", "export", 6 * time.Minute}, {"", "wire", 6 * time.Minute}} {
			parameters := formatFlowRange(start, start.Add(bill.duration))
			if bill.region != "" {
				parameters.Set("region", bill.region)
			}
			if answer, err := f.Admin().ExportCounts(t.Context(), parameters); err != nil || answer.Partial || answer.TimeBasis != bill.timeBasis {
				t.Errorf("the bill for %v is %+v, %v; expected a complete one by %s time", parameters, answer, err, bill.timeBasis)
			}
		}
	})
}

func TestDroppedCustomerExportsItsFlows(t *testing.T) {
	runFlowFleet(t, func(t *testing.T, f *flowFleet) {
		_, err := f.Admin().SetCustomers(t.Context(), []byte("prefix,customer\n198.51.100.0/24,acme\n192.0.2.0/24,bolt\n"))
		testkit.RequireNoError(t, err)
		secret, err := f.Admin().CreateToken(t.Context(), api.NewToken{Name: "portal", Role: api.RoleRead, Customer: "acme"})
		testkit.RequireNoError(t, err)
		_, err = f.Admin().ChangeCustomers(t.Context(), []byte("prefix,customer\n192.0.2.0/24,bolt\n"), api.CustomerMapOptions{IsConfirmed: true})
		testkit.RequireNoError(t, err)
		time.Sleep(5 * time.Minute)
		answer, err := f.Shards[0][0].NewClient(secret).ExportCounts(t.Context(), url.Values{"layer": {"flows"}, "start": {"3m"}, "end": {"1m"}})
		if err != nil || !answer.Partial || len(answer.Results) != 1 || answer.Results[0].Key != "acme" || !answer.Results[0].IsUnknown {
			t.Errorf("the export is %+v with the error %v, expected a partial one of the unknown customer acme", answer, err)
		}
	})
}
