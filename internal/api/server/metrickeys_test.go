package server_test

import (
	"fmt"
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/rivermark/sketchmon/internal/api/apitest"
	"github.com/rivermark/sketchmon/internal/stats/query"
)

func TestScrapeParametersSelectTheKeys(t *testing.T) {
	_, caller := startServer(t)
	pattern := regexp.MustCompile(`sketchmon_key_packets_per_second\{bound="estimate",dimension="(.*)",key="(.*)",selection="(.*)"\}`)
	for parameters, expected := range map[string]string{
		"top=customer:0": "watch customer acme",
		"top=customer:0&key=customer:absent&key=customer:acme":                      "named customer acme, watch customer acme",
		"top=dst_port:2&top=region:1":                                               "top dst_port 443, top dst_port 80, top region fra, watch customer acme",
		"top=customer:0&key=src_prefix:2001:db8::/48&key=edge:ams-1&key=edge:ams-1": "named edge ams-1, named src_prefix 2001:db8::/48, watch customer acme",
	} {
		_, body := caller.Call(t, http.MethodGet, "/metrics?"+parameters, "")
		var keys []string
		for _, match := range pattern.FindAllStringSubmatch(string(body), -1) {
			keys = append(keys, match[3]+" "+match[1]+" "+match[2])
		}
		if slices.Sort(keys); strings.Join(keys, ", ") != expected || !strings.Contains(string(body), "sketchmon_fleet_packets_per_second 7500\n") {
			t.Errorf("%s exports the keys %q, expected %q and the fleet's total", parameters, keys, expected)
		}
	}
	for parameters, expected := range map[string]string{
		"top=customer": "not a dimension and a value", "top=colour:5": "not a dimension", "top=customer:-1": "from 0 to 2000", "top=customer:1&top=customer:2": "repeats",
		"top=customer:2000&key=dst_port:80": "2001 keys", "top=tcp_flags:5": "tcp_flags cannot be scraped", "key=dst_port:http-ish": "dst_port cannot be scraped",
	} {
		if status, body := caller.Call(t, http.MethodGet, "/metrics?"+parameters, ""); status != http.StatusBadRequest || !strings.Contains(string(body), expected) {
			t.Errorf("%s has status %d and %.200s, expected 400 and %q", parameters, status, body, expected)
		}
	}
}

func scrapeText(t *testing.T, caller *apitest.Caller, parameters string) string {
	status, body := caller.Call(t, http.MethodGet, "/metrics?"+parameters, "")
	if status != http.StatusOK {
		t.Fatalf("the scrape has status %d: %.200s", status, body)
	}
	return string(body)
}

func TestScrapeHasAsManyKeysOfOneDimensionAsItsLimit(t *testing.T) {
	_, caller := startServer(t)
	parameters := url.Values{}
	for port := range 2000 {
		parameters.Add("key", fmt.Sprint("dst_port:", port))
	}
	if actual := strings.Count(scrapeText(t, caller, parameters.Encode()), `selection="named"} `); actual != 6*2000+1 {
		t.Errorf("the scrape has %d series of named keys, expected 6 for each of 2000 and their mark", actual)
	}
}

func TestPartialSelectionHasNoZeroAndLeavesTheFleetComplete(t *testing.T) {
	backend, caller := startServer(t)
	backend.SetCondition(apitest.Condition{NewestEpoch: apitest.LastEpoch, EditAnswer: func(answer *query.Answer) {
		if answer.Dimension.Grouping != "" {
			answer.Partial, answer.Total, answer.Results[0] = true, 10, query.Result{Key: answer.Results[0].Key, HasNoCoveredEdge: true}
		}
	}})
	for parameters, selection := range map[string]string{"key=edge:ams-1&key=edge:fra-1": "named", "top=edge:2": "top"} {
		body := scrapeText(t, caller, parameters)
		for _, expected := range []string{
			"sketchmon_answer_partial 0\n", "sketchmon_fleet_packets_per_second 7500\n", `sketchmon_selection_partial{dimension="edge",selection="` + selection + `"} 1`,
		} {
			if !strings.Contains(body, expected) {
				t.Errorf("%s lacks %q", parameters, expected)
			}
		}
		if actual := strings.Count(body, `sketchmon_key_packets_per_second{bound="upper",dimension="edge"`); actual != 1 {
			t.Errorf("%s has the rates of %d edges, expected only that of the covered one", parameters, actual)
		}
	}
}
