package reads

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/coordinator/alert"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/testcluster"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// wrongNames has a valid name of each part of a dimension, and then a mistyped one and any of another layer.
var wrongNames = map[string][]string{
	"region": {"fra", "fraa", "core"}, "edge": {"fra-1", "fra-9", "core-1"}, "interface": {"eth0", "eht0", "xe-0"}, "customer": {"acme", "acmee"},
	"label.continent": {"europe", "asai", "backbone"}, "label.role": {"cache", "cahce"}, "label.provider": {"lumen", "arelon", "unplugged"},
}

// listWrongReads returns a read for each position that a wrong name of part can have.
func listWrongReads(part, valid, wrong string) []url.Values {
	filter := func(list string) url.Values {
		parameters := url.Values{"dimension": {"dst_port"}, "key": {"443"}}
		if label, isLabel := strings.CutPrefix(part, traffic.LabelAttributePrefix); isLabel {
			parameters.Set("label", label+"="+list)
		} else {
			parameters.Set(part, list)
		}
		return parameters
	}
	return []url.Values{
		filter(wrong), filter(valid + "," + wrong),
		{"dimension": {part}, "key": {wrong}}, {"dimension": {part}, "key": {valid, wrong}}, {"dimension": {"dst_port+" + part}, "key": {"443+" + wrong}},
	}
}

func TestNoWrongNameCountsZero(t *testing.T) {
	t.Parallel()
	testcluster.Run(t, func(t *testing.T) {
		f := startFleet(t, 12*time.Minute)
		f.setLabel(catalog.LabelTarget{Edge: "fra-1", Interface: "eht1"}, "provider", "unplugged")
		end := time.Now().Add(-30 * time.Second).Truncate(5 * time.Minute)
		period := formatPeriod(end.Add(-5*time.Minute), end)
		reads := []url.Values{
			{"dimension": {"edge+interface"}, "key": {"fra-1+xe-0"}}, {"dimension": {"dst_port"}, "key": {"443"}, "edge": {"fra-1"}, "interface": {"eth0,xe-0"}},
			{"dimension": {"dst_port"}, "key": {"443"}, "label": {"provder=none"}},
		}
		for part, names := range wrongNames {
			for _, wrong := range append(names[1:], strings.Repeat("x", 100_000)) {
				reads = append(reads, listWrongReads(part, names[0], wrong)...)
			}
		}
		for number, read := range reads {
			reader := f.Shards[number%len(f.Shards)][0].Client
			for _, endpoint := range endpoints {
				for _, times := range []string{"", period, period + "&source=rows"} {
					if endpoint.ranks || endpoint.needsRange && times == "" {
						continue
					}
					parameters := addParameters(read, times)
					samples, err := retryPull(func() ([]sample, error) { return endpoint.read(t, reader, parameters) })
					isMarked := len(samples) > 0 && !slices.ContainsFunc(samples, func(s sample) bool { return !s.results[len(s.results)-1].IsUnknown })
					if !errors.Is(err, query.ErrBadRequest) && !isMarked {
						t.Errorf("%s of %.200s returned %+v and %v, expected a refusal or unknown_key", endpoint.name, parameters.Encode(), samples, err)
					}
				}
			}
			if read.Get("dimension") == "dst_port" {
				parameters := addParameters(read, period)
				parameters.Del("key")
				parameters.Del("dimension")
				if err := reader.ExportSamples(t.Context(), parameters, io.Discard); !errors.Is(err, query.ErrBadRequest) {
					t.Errorf("the export of the samples of %.200s returned %v, expected a refusal", parameters.Encode(), err)
				}
			}
		}
		if answer, err := f.query("dimension=label.provder"); !errors.Is(err, query.ErrBadRequest) {
			t.Errorf("the ranking of a mistyped label returned %+v and %v, expected a refusal", answer, err)
		}
		// Each part of a dimension can rank the groups of a customer that the map has dropped.
		for _, dimension := range append(slices.Clone(attributes), "interface", "dst_port") {
			for _, endpoint := range endpoints {
				parameters := addParameters(url.Values{"dimension": {dimension}, "customer": {"dropped"}}, period)
				if !endpoint.ranks {
					continue
				}
				if samples, err := retryPull(func() ([]sample, error) { return endpoint.read(t, f.Admin(), parameters) }); err != nil || !samples[0].isPartial {
					t.Errorf("%s of %s returned %+v and %v, expected a partial answer", endpoint.name, parameters.Encode(), samples, err)
				}
			}
		}
	})
}

func (f *fleet) query(text string) (*query.Answer, error) {
	return retryPull(func() (*query.Answer, error) {
		return f.Admin().QueryParameters(f.t.Context(), must(url.ParseQuery(text)))
	})
}

func TestInterfaceIsKnownFromItsFirstEpochOn(t *testing.T) {
	t.Parallel()
	testcluster.Run(t, func(t *testing.T) {
		f := startFleet(t, time.Minute)
		activeEpoch := traffic.EpochAt(time.Now()) + 6
		f.startHost("lon-1", api.NewEdge{Region: "lon", Shard: new(1)}, func(epoch traffic.Epoch) []testcluster.Flow {
			flows := listFlows(0, epoch)
			if epoch == activeEpoch {
				flows[0].Interface = "standby"
			}
			return flows
		})
		rule := alert.Rule{
			Name: "Links", Dimension: traffic.DstPort, Key: "443", Filters: map[traffic.Dimension]string{traffic.Interface: "eth0,standby"},
			Unit: alert.PacketsPerSecond, Thresholds: alert.Thresholds{Above: 10},
		}
		must(f.Admin().SetAlerts(t.Context(), alert.Config{Rules: []alert.Rule{rule}}))
		const count = "dimension=interface&key=standby"
		time.Sleep(time.Until(activeEpoch.Start().Add(5 * time.Second)))
		if _, err := f.query(count); !errors.Is(err, query.ErrBadRequest) {
			t.Errorf("before any traffic, the count returned %v, expected a refusal", err)
		}
		if state := must(f.Admin().Alerts(t.Context())); len(state.Alerts) != 1 || !strings.Contains(state.Evaluations[rule.Name].Error, `"standby"`) {
			t.Errorf("the alerts are %+v, expected one for eth0 and an error that names standby", state)
		}
		time.Sleep(time.Until(activeEpoch.End().Add(time.Second)))
		if answer, err := f.query(count); err != nil || answer.Results[0].Estimate != float64(countPackets(0, 0, activeEpoch)) {
			t.Errorf("just after its epoch, the count returned %+v and %v", answer, err)
		}
		// A new process has only the stored names.
		time.Sleep(3 * time.Minute)
		for shard := range 2 {
			f.StopShard(shard)
			f.StartShard(shard)
		}
		time.Sleep(time.Minute)
		if answer, err := f.query(count); err != nil || answer.Partial || answer.Results[0].Upper != 0 {
			t.Errorf("for the idle interface, the count returned %+v and %v, expected a complete 0", answer, err)
		}
		if actual := must(f.Admin().Alerts(t.Context())).Evaluations[rule.Name].Error; strings.Contains(actual, "standby") {
			t.Errorf("the rule still has the error %q", actual)
		}
		// Shard 0 has fra. Only shard 1 could deny a name in a list, or one of the fleet.
		f.SetShardIsolated(1, true)
		const ports = "dimension=dst_port&key=443"
		if answer, err := f.query(ports + "&edge=fra-1&interface=eht0"); !errors.Is(err, query.ErrBadRequest) {
			t.Errorf("without the other shard, the count returned %+v and %v, expected a refusal", answer, err)
		}
		if answer, err := f.query(ports + "&region=fra&interface=eth0,bond0"); err != nil || answer.Partial || answer.Results[0].Estimate == 0 {
			t.Errorf("without the other shard, the count of a list returned %+v and %v, expected a complete answer", answer, err)
		}
		if answer, err := f.query(ports + "&interface=bond0"); err != nil || !answer.Partial {
			t.Errorf("without a shard, the count of the fleet returned %+v and %v, expected a partial answer", answer, err)
		}
	})
}

func TestOnlyAnEdgeWithTrafficDeniesAnInterface(t *testing.T) {
	t.Parallel()
	testcluster.Run(t, func(t *testing.T) {
		f := startFleet(t, time.Minute)
		testkit.RequireNoError(t, f.NewHost("lon-1").Enroll(api.NewEdge{Region: "lon"}))
		time.Sleep(time.Minute)
		for link, expected := range map[[2]string]bool{
			{"fra-1", "eth1"}: true, {"fra-1", "eht1"}: false, {"core-1", "xe-0"}: true, {"core-1", "eth0"}: false, {"lon-1", "eth0"}: true,
		} {
			if err := f.Admin().CheckInterface(t.Context(), link[0], link[1]); (err == nil) != expected {
				t.Errorf("the check of %v returned %v, expected acceptance: %t", link, err, expected)
			}
		}
	})
}

func TestFilterExcludesAnotherInterfaceWithTheSameHash(t *testing.T) {
	t.Parallel()
	testcluster.Run(t, func(t *testing.T) {
		f := &fleet{t: t, Cluster: testcluster.Start(t, testcluster.Options{MemberCount: 1})}
		names := []string{"10.0.199.1/13", "10.3.109.1/5"}
		if traffic.EncodeInterface(names[0]) != traffic.EncodeInterface(names[1]) {
			t.Fatal("the names have different values")
		}
		for index, name := range names {
			f.startHost(hosts[index].name, api.NewEdge{Region: "fra"}, func(traffic.Epoch) []testcluster.Flow {
				flows := listFlows(index, 0)[:1]
				flows[0].Interface = name
				return flows
			})
		}
		time.Sleep(5 * time.Minute)
		for _, text := range []string{"dimension=region&key=fra", "dimension=dst_port&key=443", "dimension=interface%2Bdst_port"} {
			for _, times := range []string{"", "&start=3m&end=2m", "&start=3m&end=2m&source=rows"} {
				answer, err := f.query(text + times + "&interface=" + names[0])
				testkit.RequireNoError(t, err)
				expected := float64(countPackets(0, 0, 0)) * float64(answer.End.Sub(answer.Start)/traffic.EpochDuration)
				if answer.Partial || len(answer.Results) != 1 || answer.Results[0].Estimate != expected {
					t.Errorf("%s has %+v, and partial is %t; expected %g", text+times, answer.Results, answer.Partial, expected)
				}
			}
		}
	})
}

func TestZeroOfMissingEdgesIsMarked(t *testing.T) {
	t.Parallel()
	testcluster.Run(t, func(t *testing.T) {
		f := startFleet(t, time.Minute)
		f.hosts[3].Stop()
		time.Sleep(12 * time.Minute)
		for text, expected := range map[string][]bool{
			"dimension=region&key=fra&key=sin": {false, true}, "dimension=edge&key=sin-1&key=fra-1": {true, false}, "dimension=label.role&key=origin&key=none": {true, false},
			"dimension=region%2Bdst_port&key=fra%2B9&key=sin%2B443": {false, true}, "dimension=dst_port&key=443&region=sin": {true}, "dimension=dst_port&key=9": {false},
			"dimension=dst_port&key=443&direction=egress": {true},
		} {
			parameters := must(url.ParseQuery(text + "&start=6m"))
			answer := must(f.Admin().QueryParameters(t.Context(), parameters))
			points := must(f.Admin().Series(t.Context(), parameters)).Points
			percentiles := must(f.Admin().ComputePercentiles(t.Context(), parameters))
			for index, result := range answer.Results {
				if result.HasNoCoveredEdge != expected[index] || result.HasNoCoveredEdge && result.MeetsTarget || percentiles.Results[index].HasNoCoveredEdge != expected[index] {
					t.Errorf("%s has %+v and the percentile %+v, expected no_covered_edge to be %t", text, result, percentiles.Results[index], expected[index])
				}
			}
			if points[0].HasNoCoveredEdge != expected[0] {
				t.Errorf("%s has the point %+v, expected no_covered_edge to be %t", text, points[0], expected[0])
			}
		}
		parameters := must(url.ParseQuery("key=acme&direction=egress&start=6m"))
		if result := must(f.createCustomerClient().ComputePercentiles(t.Context(), parameters)).Results[0]; !result.HasNoCoveredEdge {
			t.Errorf("a customer's percentile of a direction that is not counted is %+v", result)
		}
	})
}

func TestSplitByRegionRepeatsEachKeyAndItsMark(t *testing.T) {
	t.Parallel()
	testcluster.Run(t, func(t *testing.T) {
		f := startFleet(t, time.Minute)
		for _, text := range []string{"dimension=dst_addr&key=192.0.2.0/24", "dimension=customer&key=dropped"} {
			answer := must(f.query(text + "&expand=regions"))
			for _, region := range answer.Regions {
				if actual, expected := region.Results[0], answer.Results[0]; actual.Key != expected.Key || actual.IsUnknown != expected.IsUnknown {
					t.Errorf("%s: region %s has %+v, and the fleet %+v", text, region.Region, actual, expected)
				}
			}
			if len(answer.Regions) != 3 {
				t.Errorf("%s has %d regions, expected 3", text, len(answer.Regions))
			}
		}
	})
}

func TestScopeIsNotCalledEmptyUnderOutdatedLabels(t *testing.T) {
	t.Parallel()
	testcluster.Run(t, func(t *testing.T) {
		f := startFleet(t, 12*time.Minute)
		end := time.Now().Truncate(5 * time.Minute)
		f.SetShardIsolated(1, true)
		f.setLabel(catalog.LabelTarget{Edge: "sin-1", Interface: "eth0"}, "provider", "lumen")
		reader, period := f.Shards[1][0].Client, must(url.ParseQuery("region=sin&label=provider=lumen"+formatPeriod(end.Add(-5*time.Minute), end)))
		for _, endpoint := range endpoints {
			if endpoint.ranks || endpoint.name == "split" {
				continue
			}
			if _, err := endpoint.read(t, reader, addParameters(period, "dimension=dst_port&key=443")); !errors.Is(err, query.ErrUnavailable) {
				t.Errorf("%s returned %v, expected %v", endpoint.name, err, query.ErrUnavailable)
			}
		}
		if err := reader.ExportSamples(t.Context(), period, io.Discard); !errors.Is(err, query.ErrUnavailable) {
			t.Errorf("the export of samples returned %v, expected %v", err, query.ErrUnavailable)
		}
	})
}

func TestScrapeOmitsOnlyTheKeysWithAnUnknownName(t *testing.T) {
	t.Parallel()
	testcluster.Run(t, func(t *testing.T) {
		f := startFleet(t, time.Minute)
		f.setLabel(catalog.LabelTarget{Edge: "sin-1"}, "role", "none")
		hasSeries := map[string]bool{
			"edge+interface:fra-1+eth0": true, "edge+interface:fra-9+eth0": false, "edge+interface:fra-1+standby": false, "edge+interface:ams-1+standby": false,
			"label.role:cache": true, "label.role:origin": false, "region+dst_port:fra+9": true, "region+dst_port:lon+443": false, "edge:fra-1": true,
		}
		text := f.Shards[0][0].FetchText("/metrics?" + url.Values{"key": slices.Sorted(maps.Keys(hasSeries))}.Encode())
		expectedLines := map[string]bool{"sketchmon_answer_partial 0": true}
		for parameter, expected := range hasSeries {
			dimension, key, _ := strings.Cut(parameter, ":")
			expectedLines[fmt.Sprintf(`sketchmon_key_packets_per_second{bound="estimate",dimension=%q,key=%q,`, dimension, key)] = expected
			expectedLines[fmt.Sprintf(`sketchmon_selection_partial{dimension=%q,selection="named"} 1`, dimension)] = dimension != "edge"
		}
		for line, expected := range expectedLines {
			if strings.Contains(text, line) != expected {
				t.Errorf("the scrape has %s: %t, expected %t", line, !expected, expected)
			}
		}
	})
}

// The page, and a percentile of keys, narrow the scope and keep the filter.
func TestListOfInterfacesStaysValidInANarrowerScope(t *testing.T) {
	t.Parallel()
	testcluster.Run(t, func(t *testing.T) {
		f := startFleet(t, 0)
		f.startHost("lon-1", api.NewEdge{Region: "lon"}, func(epoch traffic.Epoch) []testcluster.Flow {
			flows := listFlows(0, epoch)[:1]
			flows[0].Interface = "bond0"
			return flows
		})
		time.Sleep(12 * time.Minute)
		const filter = "&interface=eth0,bond0"
		for _, text := range []string{"dimension=dst_port&key=443&edge=lon-1", "dimension=dst_port&key=443&region=lon"} {
			if answer, err := f.query(text + filter); err != nil || answer.Partial || answer.Results[0].Estimate != float64(countPackets(0, 0, answer.Epoch)) {
				t.Errorf("%s returned %+v and %v, expected the traffic of bond0", text, answer, err)
			}
		}
		_, err := f.Admin().ComputePercentiles(t.Context(), must(url.ParseQuery("dimension=edge&key=lon-1&start=6m"+filter)))
		testkit.RequireNoError(t, err)
		for _, list := range []string{"eth0", "bond0,eht0"} {
			if _, err := f.query("dimension=dst_port&key=443&edge=lon-1&interface=" + list); !errors.Is(err, query.ErrBadRequest) {
				t.Errorf("the interfaces %s of lon-1 returned %v, expected a refusal", list, err)
			}
		}
	})
}
