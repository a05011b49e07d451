package server_test

import (
	"net/http"
	"regexp"
	"slices"
	"strings"
	"testing"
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
