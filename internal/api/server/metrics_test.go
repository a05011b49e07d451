package server_test

import (
	"context"
	"fmt"
	"net/http"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil/promlint"

	"github.com/rivermark/sketchmon/internal/api/apitest"
	"github.com/rivermark/sketchmon/internal/api/server"
	"github.com/rivermark/sketchmon/internal/coordinator/alert"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// scrapeMetrics returns the value of each series, by its name and labels.
func scrapeMetrics(t *testing.T, caller *apitest.Caller) map[string]float64 {
	_, body := caller.Call(t, http.MethodGet, "/metrics", "")
	if problems, err := promlint.New(strings.NewReader(string(body))).Lint(); err != nil || len(problems) > 0 {
		t.Errorf("promlint: %v, %v", problems, err)
	}
	// Older releases of promtool refuse the name of any type of metric, and not only that of the metric's own.
	if match := regexp.MustCompile(`# TYPE \w+_(counter|gauge|histogram|summary)[_ ]`).Find(body); match != nil {
		t.Errorf("%q has a type of metric in its name", match)
	}
	values := map[string]float64{}
	for line := range strings.Lines(string(body)) {
		if index := strings.LastIndexByte(line, ' '); line[0] != '#' {
			values[strings.TrimPrefix(line[:index], "sketchmon_")], _ = strconv.ParseFloat(strings.TrimSpace(line[index:]), 64)
		}
	}
	return values
}

func TestMetricsEqualTheAnswersAndVanishWithThem(t *testing.T) {
	backend, caller := startServer(t)
	backend.SetCondition(apitest.Condition{NewestEpoch: 4, PartialEpochs: []traffic.Epoch{4}})
	watched := fetchReply[query.Answer](t, caller, "/count?dimension=customer&key=acme").Results[0]
	top := fetchReply[query.Answer](t, caller, "/top?dimension=dst_port&limit=20&measure=bytes").Results[0]
	const keySeries = `key_%s_per_second{bound=%q,dimension=%q,key=%q,selection=%q}`
	actual := scrapeMetrics(t, caller)
	for series, expected := range map[string]float64{
		"answer_available": 1, "answer_partial": 1, "answer_end_timestamp_seconds": 50, "answer_covered_edges": 2, "answer_expected_edges": 3,
		`answer_gap_edges{reason="no_summary"}`: 1, "fleet_packets_per_second": 7500, "fleet_bytes_per_second": 7.5e6,
		`region_packets_per_second{region="fra"}`: 5500, `region_bytes_per_second{region="ams"}`: 2e6, `region_covered_share{region="fra"}`: 1,
		`plan_samples_per_second{kind="budget"}`:                                   1e6,
		fmt.Sprintf(keySeries, "packets", "lower", "customer", "acme", "watch"):    watched.Lower / 10,
		fmt.Sprintf(keySeries, "packets", "estimate", "customer", "acme", "watch"): watched.Estimate / 10,
		fmt.Sprintf(keySeries, "bytes", "upper", "dst_port", "443", "top"):         top.Upper / 10,
	} {
		if actual[series] != expected {
			t.Errorf("%s = %g, expected %g", series, actual[series], expected)
		}
	}

	for expected, condition := range []apitest.Condition{{Err: query.ErrNoQuorum}, {NewestEpoch: 4, AreEdgesStopped: true}} {
		backend.SetCondition(condition)
		actual = scrapeMetrics(t, caller)
		if value, exists := actual["answer_available"]; !exists || value != float64(expected) {
			t.Errorf("with %+v, answer_available = %g (exists: %t)", condition, value, exists)
		}
		for series := range actual {
			if strings.HasPrefix(series, "key_") || strings.HasPrefix(series, "fleet_") {
				t.Errorf("with %+v, %s is exported", condition, series)
			}
		}
	}
}

func TestKeySeriesAreBoundedInAFlood(t *testing.T) {
	var rows []string
	for index := range 2000 {
		rows = append(rows, fmt.Sprintf("0,60000,fra-1,fra,10.%d.%d.1,customer-%d,%[3]d,600,64", index/256, index%256, index))
	}
	server := apitest.Serve(t, server.Options{Backend: apitest.NewBackend(t, rows...), AnonymousReads: true})
	actual := 0
	for series := range scrapeMetrics(t, apitest.NewCaller(t, server.URL, "")) {
		if strings.HasPrefix(series, "key_") {
			actual++
		}
	}
	// Three dimensions of 20 keys and one watch, in two measures with three bounds.
	if expected := (3*20 + 1) * 2 * 3; actual != expected {
		t.Errorf("%d key series are exported, expected %d", actual, expected)
	}
}

// stalledBackend answers no query until its alerts have been loaded.
type stalledBackend struct {
	*apitest.Backend
	alert.Store
	t        *testing.T
	isLoaded chan struct{}
}

func (b stalledBackend) LoadAlerts(context.Context) (alert.Records, error) {
	close(b.isLoaded)
	return alert.Records{}, nil
}

func (b stalledBackend) Query(context.Context, query.Request) (*query.Answer, error) {
	select {
	case <-b.isLoaded:
	case <-time.After(30 * time.Second):
		b.t.Error("the scrape has not loaded the alerts during its query")
	}
	return nil, query.ErrUnavailable
}

// The absence of sketchmon_alert_errors must mean an outage of the first shard, and of no other.
func TestSlowAnswersDelayNoMetricOfTheAlerts(t *testing.T) {
	backend := stalledBackend{Backend: apitest.NewBackend(t, "0,60000,fra-1,fra,10.0.0.1,acme,443,600,64"), t: t, isLoaded: make(chan struct{})}
	server := apitest.Serve(t, server.Options{Backend: backend, Alerts: apitest.NewAlertManager(backend, backend), AnonymousReads: true})
	if _, exists := scrapeMetrics(t, apitest.NewCaller(t, server.URL, ""))["alert_errors"]; !exists {
		t.Error("sketchmon_alert_errors is absent")
	}
}
