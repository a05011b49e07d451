// Package labels checks queries by region, edge, interface and label against known traffic, on a cluster in virtual time.
package labels

import (
	"bytes"
	"cmp"
	"errors"
	"maps"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/maxmind/mmdbwriter/mmdbtype"
	"github.com/parquet-go/parquet-go"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/api/client"
	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/coordinator"
	"github.com/rivermark/sketchmon/internal/coordinator/alert"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/testcluster"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/testkit/geotest"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// place is a host, and the values that its attributes are expected to have. Its even flows cross eth0, and its odd ones eth1.
type place struct {
	name, region, continent, role string
	shard                         int
	// providers has the label of each interface. A host without them does not observe the field.
	providers map[string]string
}

var places = []place{
	{"fra-1", "fra", "europe", "cache", 0, map[string]string{"eth0": "lumen", "eth1": "arelion"}},
	{"fra-2", "fra", "europe", "none", 0, map[string]string{"eth0": "none", "eth1": "lumen"}},
	{"ams-1", "ams", "europe", "cache", 1, map[string]string{"eth0": "lumen", "eth1": "none"}},
	{"sin-1", "sin", "asia", "origin", 1, map[string]string{"eth0": "none", "eth1": "none"}},
	{"gru-1", "gru", "none", "none", 0, nil},
}

var (
	systems   = [...]string{"64496", "64497", "64497", "64498"}
	customers = [...]string{"acme", "acme", "none", "none"}
)

type fleet struct {
	*testcluster.Cluster
	t     *testing.T
	hosts []*testcluster.Host
}

func listFlows(index int, epoch traffic.Epoch, direction traffic.Direction) []testcluster.Flow {
	flows := testcluster.GenerateFlows(index, 1, epoch, direction)
	for position := 0; position < len(flows) && places[index].providers != nil; position++ {
		flows[position].Interface = []string{"eth0", "eth1"}[position%2]
	}
	return flows
}

func must[Value any](value Value, err error) Value {
	if err != nil {
		panic(err)
	}
	return value
}

func (f *fleet) setLabels(region, edge, interfaceName, name, value string) {
	target := catalog.LabelTarget{Region: region, Edge: edge, Interface: interfaceName}
	must(f.Admin().SetLabels(f.t.Context(), []api.LabelSet{{LabelTarget: target, Labels: traffic.Labels{name: strings.TrimSuffix(value, "none")}}}))
}

// startFleet sets the labels only after duration, since they apply to the past. The role comes from each of its sources.
func startFleet(t *testing.T, duration time.Duration) *fleet {
	database := geotest.WriteFile(t, geotest.Record{Network: "10.0.0.0/16", ASN: 64496}, geotest.Record{Network: "172.16.0.0/16", ASN: 64498},
		geotest.Record{Network: "10.1.0.0/16", ASN: 64497, Fields: mmdbtype.Map{"autonomous_system_organization": mmdbtype.String("Example Net")}})
	options := testcluster.Options{ShardCount: 2, MemberCount: 1, EditConfig: func(config *coordinator.Config) { config.Databases.ASNFile = database }}
	f := &fleet{Cluster: testcluster.Start(t, options), t: t}
	must(f.Admin().SetCustomers(t.Context(), []byte("192.0.2.0/31,acme\n")))
	for index, p := range places {
		host, request := f.NewHost(p.name), api.NewEdge{Region: p.region, Shard: &p.shard}
		host.CountsEgress = true
		host.ListFlows = func(epoch traffic.Epoch, direction traffic.Direction) []testcluster.Flow {
			return listFlows(index, epoch, direction)
		}
		switch p.name {
		case "fra-1":
			request.Labels, host.Config.Labels = traffic.Labels{"role": p.role}, traffic.Labels{"role": "overridden"}
		case "ams-1":
			host.Config.Labels = traffic.Labels{"role": p.role}
		}
		testkit.RequireNoError(t, host.Enroll(request))
		host.Start()
		f.hosts = append(f.hosts, host)
	}
	time.Sleep(duration)
	f.setLabels("sin", "", "", "role", "origin")
	for _, p := range places {
		f.setLabels(p.region, "", "", "continent", p.continent)
		for name, provider := range p.providers {
			f.setLabels("", p.name, name, "provider", provider)
		}
	}
	return f
}

// sumTruth returns the true count of each key of the query in parameters, and the edges that have traffic in its scope.
func sumTruth(parameters url.Values, start, end time.Time) (counts map[string]float64, edges map[string]bool) {
	counts, edges = map[string]float64{}, map[string]bool{}
	conditions := maps.Clone(parameters)
	for _, condition := range parameters["label"] {
		name, values, _ := strings.Cut(condition, "=")
		conditions.Set("label."+name, values)
	}
	direction := must(traffic.ParseDirection(parameters.Get("direction")))
	for index, p := range places {
		for epoch := traffic.EpochAt(start); epoch < traffic.EpochAt(end); epoch++ {
			for position, flow := range listFlows(index, epoch, direction) {
				values := map[string]string{
					"region": p.region, "edge": p.name, "interface": flow.Interface, "label.continent": p.continent, "label.role": p.role,
					"label.provider": cmp.Or(p.providers[flow.Interface], "none"), "src_asn": systems[position], "customer": customers[position],
					"dst_port": []string{"443", "443", "53", "80"}[position], "dst_addr": []string{"192.0.2.0/31", "192.0.2.2/31"}[position/2],
				}
				isInScope, isMatch := true, true
				for name, value := range values {
					isMet := !conditions.Has(name) || slices.Contains(strings.Split(conditions.Get(name), ","), value)
					isMatch, isInScope = isMatch && isMet, isInScope && (isMet || name == "customer" || name == "dst_port")
				}
				if edges[p.name] = edges[p.name] || isInScope; !isMatch {
					continue
				}
				var key []string
				for name := range strings.SplitSeq(parameters.Get("dimension"), " ") {
					key = append(key, values[name])
				}
				counts[strings.Join(key, "+")] += float64(map[bool]uint64{false: flow.Packets, true: flow.Bytes}[parameters.Get("measure") == "bytes"])
			}
		}
	}
	maps.DeleteFunc(edges, func(_ string, isInScope bool) bool { return !isInScope })
	return counts, edges
}

// checkAnswer compares the top of text, and the count of its keys, with the truth. isExact requires bounds of zero width.
func (f *fleet) checkAnswer(reader *client.Client, text string, isExact bool) {
	f.t.Helper()
	parameters := must(url.ParseQuery(text))
	for range 2 {
		answer, err := reader.QueryParameters(f.t.Context(), parameters)
		if err != nil {
			f.t.Errorf("%s: %v", parameters.Encode(), err)
			return
		}
		expected, edges := sumTruth(parameters, answer.Start, answer.End)
		if answer.Partial || len(answer.Results) != len(expected) || answer.Coverage.ExpectedCount != len(edges) ||
			answer.Dimension.String() != strings.ReplaceAll(parameters.Get("dimension"), " ", "+") {
			f.t.Errorf("%s: the answer has %s, the results %v and the coverage %+v, expected %v on %v", parameters.Encode(), answer.Dimension, answer.Results, answer.Coverage, expected, edges)
		}
		for _, result := range answer.Results {
			if count := expected[result.Key]; count < result.Lower || count > result.Upper || isExact && result.Lower != result.Upper || result.Upper > 2*count {
				f.t.Errorf("%s: the result is %+v, expected %g", parameters.Encode(), result, count)
			}
			if strings.Contains(result.Key, "64497") != (result.Name == "Example Net") {
				f.t.Errorf("%s: key %s has the name %q", parameters.Encode(), result.Key, result.Name)
			}
		}
		parameters["key"] = slices.Sorted(maps.Keys(expected))
		parameters.Del("prefix_length")
	}
}

func TestAnswersHoldKnownTraffic(t *testing.T) {
	t.Parallel()
	testcluster.Run(t, func(t *testing.T) {
		f := startFleet(t, 22*time.Minute)
		const observed = "&region=fra,ams,sin"
		// The last time is beyond the reach of a pull.
		for _, times := range []string{"", "&start=2m", "&start=20m&end=17m"} {
			for _, node := range f.ListNodes() {
				for _, text := range []string{
					"dimension=region", "dimension=edge&measure=bytes", "dimension=label.continent&direction=egress", "dimension=label.role",
					"dimension=label.provider&measure=bytes", "dimension=interface" + observed, "dimension=edge+interface&label=provider=lumen",
					"dimension=interface&edge=fra-1", "dimension=region&label=continent=europe&label=role=cache,none", "dimension=edge&interface=eth1" + observed,
				} {
					f.checkAnswer(node.Client, text+times, true)
				}
				for _, text := range []string{
					"dimension=label.continent&customer=acme&direction=egress&measure=bytes", "dimension=dst_port&region=fra,sin", "dimension=customer+region",
				} {
					f.checkAnswer(node.Client, text+times, false)
				}
				for _, text := range []string{
					"dimension=src_asn&label=provider=lumen&measure=bytes", "dimension=label.continent+src_asn", "dimension=dst_port&label=role=cache",
					"dimension=label.provider+dst_port", "dimension=edge&dst_port=443", "dimension=dst_addr&prefix_length=31&label=continent=europe",
					"dimension=interface&customer=acme" + observed, "dimension=dst_port&label=provider=none&region=ams,sin,gru",
				} {
					f.checkAnswer(node.Client, text+strings.Replace(times, "&end", "&source=rows&end", 1), false)
					time.Sleep(time.Second) // A coordinator limits the rate of pulls.
				}
			}
		}
		f.checkSeries()
		f.checkPercentile()
		f.checkExport()
	})
}

func (f *fleet) checkSeries() {
	for _, text := range []string{
		"dimension=label.provider&key=lumen&key=arelion", "dimension=edge+interface&key=ams-1%2Beth1&step=1m&region=fra,ams",
		"dimension=label.role&key=cache&key=origin&dst_port=53", "dimension=dst_port&key=443&label=provider=lumen", "dimension=customer&key=acme&region=fra,ams",
	} {
		parameters := must(url.ParseQuery(text + "&start=3m"))
		series, err := f.Admin().Series(f.t.Context(), parameters)
		if err != nil || len(series.Points) < 3 || series.Partial {
			f.t.Fatalf("%s: the series is %+v, %v", text, series, err)
		}
		for _, point := range series.Points {
			if expected, _ := sumTruth(parameters, point.Start, point.End); expected[series.Key] < point.Lower || expected[series.Key] > point.Upper || point.Lower == 0 {
				f.t.Errorf("%s: the point is %+v, expected %v", text, point, expected)
			}
		}
	}
}

func (f *fleet) checkPercentile() {
	for _, text := range []string{"edge=fra-1&interface=eth1", "dimension=label.provider&key=lumen", "region=fra", "edge=gru-1", "dimension=region&key=ams", "label=continent=europe"} {
		parameters := must(url.ParseQuery(text + "&start=15m&measure=bytes"))
		answer, err := f.Admin().ComputePercentiles(f.t.Context(), parameters)
		if err != nil {
			f.t.Fatalf("%s: %v", text, err)
		}
		// The 95th percentile of fewer than 20 steps is the largest.
		var expected float64
		for start := answer.Start; start.Before(answer.End); start = start.Add(5 * time.Minute) {
			counts, _ := sumTruth(parameters, start, start.Add(5*time.Minute))
			expected = max(expected, counts[parameters.Get("key")])
		}
		if result := answer.Results[0]; answer.Partial || answer.StepCount < 3 || result.Lower != expected || result.Upper != expected {
			f.t.Errorf("%s: the percentile is %+v, expected exactly %g", text, answer, expected)
		}
	}
}

func (f *fleet) checkExport() {
	type row struct {
		Edge      string `parquet:"edge"`
		Interface string `parquet:"interface"`
	}
	for text, expected := range map[string]string{
		"label=provider=lumen": "ams-1+eth0 fra-1+eth0 fra-2+eth1", "region=ams,sin&interface=eth1,none": "ams-1+eth1 sin-1+eth1",
	} {
		var file bytes.Buffer
		testkit.RequireNoError(f.t, f.Admin().ExportSamples(f.t.Context(), must(url.ParseQuery(text+"&start=20m&end=17m")), &file))
		links := map[string]bool{}
		for _, row := range must(parquet.Read[row](bytes.NewReader(file.Bytes()), int64(file.Len()))) {
			links[row.Edge+"+"+row.Interface] = true
		}
		if actual := strings.Join(slices.Sorted(maps.Keys(links)), " "); actual != expected {
			f.t.Errorf("%s: the export has rows of %q, expected %q", text, actual, expected)
		}
	}
}

func (f *fleet) listMissing(reader *client.Client, text string) (missing []string, isPartial bool) {
	answer := must(reader.QueryParameters(f.t.Context(), must(url.ParseQuery(text))))
	for _, gap := range answer.Coverage.Missing {
		missing = append(missing, gap.Edge+" "+string(gap.Reason))
	}
	return missing, answer.Partial
}

func TestCoverageNamesOnlyEdgesOfScope(t *testing.T) {
	t.Parallel()
	testcluster.Run(t, func(t *testing.T) {
		f := startFleet(t, 2*time.Minute)
		f.hosts[3].Stop()
		time.Sleep(time.Minute)
		for text, expected := range map[string]string{
			"dimension=dst_port&label=continent=europe": "", "dimension=dst_port&label=continent=asia,none": "sin-1 no_summary",
			"dimension=edge&label=provider=lumen": "", "dimension=label.role": "sin-1 no_summary", "dimension=dst_port&label=role=origin": "sin-1 no_summary",
			"dimension=interface&region=fra,gru": "gru-1 field_not_observed", "dimension=dst_port&interface=eth0&region=fra,gru": "gru-1 field_not_observed",
		} {
			for _, times := range []string{"", "&start=40s"} {
				if missing, isPartial := f.listMissing(f.Admin(), text+times); strings.Join(missing, ",") != expected || isPartial != (expected != "") {
					t.Errorf("%s: %v are missing, and partial is %t, expected %q", text+times, missing, isPartial, expected)
				}
			}
		}
		for _, text := range []string{"dimension=edge&label=role=absent", "dimension=edge&region=fra,absent", "dimension=label.Role", "dimension=region+dst_port&key=fra"} {
			if _, err := f.Admin().QueryParameters(t.Context(), must(url.ParseQuery(text))); !errors.Is(err, query.ErrBadRequest) {
				t.Errorf("%s returned %v, expected a bad request", text, err)
			}
		}
		// Without the first shard, the second cannot know that its labels are the newest.
		const past = "dimension=dst_port&start=100s&end=70s&region=ams"
		f.SetShardIsolated(0, true)
		for text, expected := range map[string]bool{past: false, past + "&label=continent=europe": true} {
			if _, isPartial := f.listMissing(f.Shards[1][0].Client, text); isPartial != expected {
				t.Errorf("%s: partial is %t, expected %t", text, isPartial, expected)
			}
		}
	})
}

func TestAlertFollowsLabels(t *testing.T) {
	t.Parallel()
	testcluster.Run(t, func(t *testing.T) {
		f := startFleet(t, time.Minute)
		// Port 80 has about 44 packets a second on each host, and crosses eth1.
		newRule := func(name string, labels traffic.LabelFilter, above float64) alert.Rule {
			return alert.Rule{Name: name, Dimension: traffic.DstPort, Key: "80", MatchLabels: labels, Unit: alert.PacketsPerSecond, Thresholds: alert.Thresholds{Above: above}}
		}
		rules := []alert.Rule{
			newRule("europe", traffic.LabelFilter{"continent": "europe"}, 100), newRule("asia", traffic.LabelFilter{"continent": "asia"}, 70),
			newRule("lumen", traffic.LabelFilter{"provider": "lumen"}, 30), newRule("arelion", traffic.LabelFilter{"provider": "arelion"}, 70),
			newRule("regions", nil, 100),
		}
		rules[1].For, rules[4].Region = alert.Duration(time.Minute), "fra,sin"
		must(f.Admin().SetAlerts(t.Context(), alert.Config{Rules: rules}))
		checkFiring := func(delay time.Duration, expected string) {
			t.Helper()
			time.Sleep(delay)
			state := must(f.Admin().Alerts(t.Context()))
			var firing []string
			for _, listed := range state.Alerts {
				if listed.IsFiring() {
					firing = append(firing, listed.Rule)
				}
			}
			if slices.Sort(firing); strings.Join(firing, " ") != expected {
				t.Errorf("%v are firing, expected %s; the evaluations are %+v", firing, expected, state.Evaluations)
			}
		}
		checkFiring(40*time.Second, "europe lumen regions")
		f.setLabels("ams", "", "", "continent", "asia")
		f.setLabels("", "fra-2", "eth1", "provider", "arelion")
		checkFiring(50*time.Second, "arelion regions")
		checkFiring(time.Minute, "arelion asia regions")
	})
}

func TestTotalExcludesTheInterfacesThatAFilterOmits(t *testing.T) {
	t.Parallel()
	testcluster.Run(t, func(t *testing.T) {
		f := startFleet(t, 4*time.Minute)
		for _, source := range []string{"", "&source=rows"} {
			parameters := must(url.ParseQuery("dimension=dst_port&label=provider=lumen&start=3m&end=2m" + source))
			answer := must(f.Admin().QueryParameters(t.Context(), parameters))
			counts, _ := sumTruth(parameters, answer.Start, answer.End)
			if expected := counts["443"] + counts["53"] + counts["80"]; answer.Total != expected {
				t.Errorf("the total from %s is %g, expected %g", answer.Source, answer.Total, expected)
			}
		}
	})
}

func TestMissingEdgeHasAnUnknownLoadUnderAFilterOfInterfaces(t *testing.T) {
	t.Parallel()
	testcluster.Run(t, func(t *testing.T) {
		f := startFleet(t, 3*time.Minute)
		f.hosts[0].Stop()
		time.Sleep(3 * time.Minute)
		for text, expected := range map[string]bool{
			"label=provider=lumen&pull=true": true, "label=provider=lumen&source=rows": true, "region=fra&interface=eth0&source=rows": true,
			"label=continent=europe&source=rows": false, "edge=fra-1&interface=eth0&source=rows": false,
		} {
			answer := must(f.Admin().QueryParameters(t.Context(), must(url.ParseQuery("dimension=dst_port&start=5m&end=90s&"+text))))
			if !answer.Partial || answer.Coverage.IsLoadUnknown != expected {
				t.Errorf("%s has the coverage %+v, expected a partial one with load_unknown=%t", text, answer.Coverage, expected)
			}
		}
	})
}

func TestPulledSeriesTotalHasOnlySelectedInterfaces(t *testing.T) {
	t.Parallel()
	testcluster.Run(t, func(t *testing.T) {
		f := startFleet(t, 4*time.Minute)
		for _, text := range []string{
			"label=provider=lumen", "label=provider=none&step=1m", "interface=eth1&region=fra,ams&measure=bytes&direction=egress", "edge=fra-1&interface=eth0", "label=role=cache",
		} {
			parameters := must(url.ParseQuery("dimension=dst_port&key=443&start=3m&" + text))
			series := must(f.Admin().Series(t.Context(), parameters))
			if len(series.Points) < 3 || series.Partial {
				t.Fatalf("%s: the series is %+v, expected at least 3 complete points", text, series)
			}
			for _, point := range series.Points {
				counts, _ := sumTruth(parameters, point.Start, point.End)
				if expected := counts["443"] + counts["53"] + counts["80"]; point.Total != expected {
					t.Errorf("%s: the total at %s is %g, expected %g", text, point.Start, point.Total, expected)
					break
				}
			}
			time.Sleep(time.Second) // A coordinator limits the rate of pulls.
		}
	})
}

func TestTotalsHaveTheGapsOfEachEnrollmentOfAName(t *testing.T) {
	t.Parallel()
	testcluster.Run(t, func(t *testing.T) {
		f := &fleet{Cluster: testcluster.Start(t, testcluster.Options{MemberCount: 1}), t: t}
		for index := range 2 {
			host := f.NewHost("fra-1")
			testkit.RequireNoError(t, host.Enroll(api.NewEdge{Region: "fra"}))
			time.Sleep(time.Duration(index+2) * traffic.EpochDuration)
			host.Start()
			if time.Sleep(2 * time.Minute); index == 0 {
				testkit.RequireNoError(t, f.Admin().RemoveEdges(t.Context(), []string{"fra-1"}))
				time.Sleep(time.Minute)
				host.Stop()
			}
		}
		actual := must(f.Admin().QueryParameters(t.Context(), must(url.ParseQuery("dimension=edge&start=10m")))).Coverage
		expected := must(f.Admin().QueryParameters(t.Context(), must(url.ParseQuery("dimension=dst_port&start=10m")))).Coverage
		if len(expected.Missing) != 2 || !slices.Equal(actual.Missing, expected.Missing) || actual.CoveredEdgeEpochCount != expected.CoveredEdgeEpochCount {
			t.Errorf("the totals have the coverage %+v, expected %+v with two gaps", actual, expected)
		}
	})
}

func TestRepeatedImportRemovesTheLabelOfAnEmptiedCell(t *testing.T) {
	t.Parallel()
	testcluster.Run(t, func(t *testing.T) {
		admin, directory := testcluster.Start(t, testcluster.Options{MemberCount: 1}).Admin(), t.TempDir()
		for _, provider := range []string{"lumen", ""} {
			edges := must(client.ReadFleetFile(testkit.WriteFile(t, "fleet.csv", "edge,region,provider,role\nfra-1,fra,"+provider+",cache\nfra-2,fra,,\n")))
			must(admin.Enroll(t.Context(), edges, directory))
			if sets := must(admin.ListLabels(t.Context())); len(sets) != 1 || sets[0].Labels["provider"] != provider || sets[0].Labels["role"] != "cache" {
				t.Errorf("the labels are %+v, expected only fra-1's role and the provider %q", sets, provider)
			}
		}
	})
}

func TestImportMayHaveMoreLabelColumnsThanAnEdgeHasLabels(t *testing.T) {
	t.Parallel()
	testcluster.Run(t, func(t *testing.T) {
		const columnCount = 3 * traffic.MaxLabelCount
		admin, directory := testcluster.Start(t, testcluster.Options{MemberCount: 1}).Admin(), t.TempDir()
		header := "edge,region"
		for index := range columnCount {
			header += ",l" + strconv.Itoa(index)
		}
		for _, index := range []int{columnCount - 1, 0} {
			row := "fra-1,fra," + strings.Repeat(",", index) + "x" + strings.Repeat(",", columnCount-1-index)
			_, err := admin.Enroll(t.Context(), must(client.ReadFleetFile(testkit.WriteFile(t, "fleet.csv", header+"\n"+row+"\n"))), directory)
			testkit.RequireNoError(t, err)
			if sets := must(admin.ListLabels(t.Context())); len(sets) != 1 || len(sets[0].Labels) != 1 || sets[0].Labels["l"+strconv.Itoa(index)] != "x" {
				t.Errorf("the labels are %+v, expected only l%d", sets, index)
			}
		}
	})
}

func TestEnrollmentCarriesLabelsOfEarlierEdge(t *testing.T) {
	t.Parallel()
	testcluster.Run(t, func(t *testing.T) {
		f := startFleet(t, time.Minute)
		f.hosts[1].Stop()
		testkit.RequireNoError(t, f.Admin().RemoveEdges(t.Context(), []string{"fra-2"}))
		testkit.RequireNoError(t, f.NewHost("fra-2").Enroll(api.NewEdge{Region: "fra"}))
		time.Sleep(traffic.EpochDuration)
		log := must(f.ReadShardLog(1))
		change := log[len(log)-1].Change
		if len(change.AddedEdges) != 1 || !change.HasInheritedLabels || len(change.InheritedLabels) != 1 || change.InheritedLabels[0].Labels["provider"] != "lumen" {
			t.Errorf("the last change of shard 1 is %s, expected an enrollment that inherits provider=lumen", log[len(log)-1].Encoded)
		}
	})
}
