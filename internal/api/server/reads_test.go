package server_test

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/api/apitest"
	"github.com/rivermark/sketchmon/internal/api/server"
	"github.com/rivermark/sketchmon/internal/errortype"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

func startServer(t *testing.T) (*apitest.Backend, *apitest.Caller) {
	backend := apitest.NewBackend(t)
	return backend, apitest.NewCaller(t, apitest.Serve(t, server.Options{Backend: backend, AnonymousReads: true}).URL, "")
}

func fetchReply[Reply any](t *testing.T, caller *apitest.Caller, target string) (reply Reply) {
	t.Helper()
	status, body := caller.Call(t, http.MethodGet, api.BasePath+target, "")
	if status != http.StatusOK {
		t.Fatalf("GET %s = %d %s", target, status, body)
	}
	testkit.RequireNoError(t, json.Unmarshal(body, &reply))
	return reply
}

func TestQueriesSelectTheRequestedTraffic(t *testing.T) {
	_, caller := startServer(t)
	type row struct {
		key   string
		count float64
	}
	for target, expected := range map[string][]row{
		"/count?dimension=src_prefix&key=192.0.3.0/24&key=192.0.2.7&key=none": {{"192.0.3.0/24", 10_000}, {"192.0.2.0/24", 60_000}, {"none", 0}},
		"/count?dimension=src_prefix&key=192.0.0.0/16&epoch=3":                {{"192.0.0.0/16", 70_000}},
		"/count?dimension=dst_port&key=443&region=fra":                        {{"443", 40_000}},
		"/count?dimension=dst_port&key=443&edge=ams-1&measure=bytes":          {{"443", 20e6}},
		"/count?dimension=customer+dst_port&key=acme%2B80":                    {{"acme+80", 10_000}},
		"/top?dimension=customer":                                             {{"acme", 70_000}, {apitest.MarkupCustomer, 5000}},
		"/top?dimension=dst_port&limit=1":                                     {{"443", 60_000}},
		"/top?dimension=dst_port&customer=acme":                               {{"443", 60_000}, {"80", 10_000}},
		"/top?dimension=src_prefix&prefix_length=8&ipv6_prefix_length=32":     {{"192.0.0.0/8", 70_000}, {"2001:db8::/32", 5000}},
	} {
		actual := fetchReply[query.Answer](t, caller, target).Results
		// At the planned accuracy, a miss of 20% is over five standard deviations.
		isClose := func(result query.Result, row row) bool {
			return result.Key == row.key && result.Estimate >= 0.8*row.count && result.Estimate <= 1.2*row.count
		}
		if !slices.EqualFunc(actual, expected, isClose) {
			t.Errorf("GET %s = %+v, expected about %v", target, actual, expected)
		}
	}
}

// emptiedBackend has no edge in its newest epoch.
type emptiedBackend struct{ *apitest.Backend }

func (b emptiedBackend) Query(ctx context.Context, request query.Request) (*query.Answer, error) {
	if request.Epoch == nil && !request.IsRange() {
		return nil, errortype.Errorf(query.ErrEmptyScope, "%w", query.ErrNotFound)
	}
	return b.Backend.Query(ctx, request)
}

func TestEarlierTimesAreAnsweredAfterTheLastEdgeHasLeft(t *testing.T) {
	caller := apitest.NewCaller(t, apitest.Serve(t, server.Options{Backend: emptiedBackend{apitest.NewBackend(t)}, AnonymousReads: true}).URL, "")
	for _, target := range []string{
		"/top?dimension=dst_port&at=1970-01-01T00:00:30Z",
		"/changes?dimension=dst_port&epoch=3&baseline_start=1970-01-01T00:00:10Z&baseline_end=1970-01-01T00:00:20Z",
		"/verdict?epoch=3",
	} {
		fetchReply[any](t, caller, target)
	}
}

func TestExpandAddsEdgesAndRegions(t *testing.T) {
	_, caller := startServer(t)
	const target = "/count?dimension=dst_port&key=443"
	if answer := fetchReply[query.Answer](t, caller, target); answer.Coverage.Covered != nil || answer.Regions != nil {
		t.Errorf("without expand, answer = %+v", answer)
	}
	answer := fetchReply[query.Answer](t, caller, target+"&expand=edges&expand=regions")
	if slices.Sort(answer.Coverage.Covered); !slices.Equal(answer.Coverage.Covered, []string{"ams-1", "fra-1", "fra-2"}) || len(answer.Regions) != 2 {
		t.Errorf("covered = %v and regions = %+v", answer.Coverage.Covered, answer.Regions)
	}
}

func TestErrorsNameTheirCause(t *testing.T) {
	_, caller := startServer(t)
	const top = "/top?dimension=customer&"
	for _, test := range []struct {
		target string
		status int
		detail string
	}{
		{"/top", 400, "src_prefix, customer"},
		{"/top?dimension=asn", 400, `"asn"`},
		{top + "measure=flows", 400, `"flows"`},
		{top + "limit=0", 400, `limit "0"`},
		{top + "limit=10001", 400, "1 to 10000"},
		{top + "epoch=-1", 400, `epoch "-1"`},
		{top + "epoch=", 400, `epoch ""`},
		{top + "regoin=fra", 400, `"regoin" is unknown`},
		{top + "key=acme", 400, `"key" is unknown`},
		{top + "region=fra&region=ams", 400, "2 times"},
		{top + "region=fra&edge=fra-1", 400, "exclude each other"},
		{top + "region=mars", 400, `"mars"`},
		{top + "expand=all", 400, `"all"`},
		{top + "omit=degraded", 400, `"degraded"`},
		{top + "region=%zz", 400, "malformed"},
		{top + "end=now", 400, "needs start"},
		{top + "start=1m&epoch=1", 400, "excludes epoch"},
		{top + "start=yesterday", 400, `"yesterday"`},
		{top + "start=10s&end=20s", 400, "not before end"},
		{top + "epoch=6", 404, "epoch 6"},
		{top + "epoch=9223372036854775807", 404, "epoch 9223372036854775807"},
		{"/count?dimension=dst_port", 400, "not 0"},
		{"/count?dimension=dst_port" + strings.Repeat("&key=1", 1001), 400, "not 1001"},
		{"/count?dimension=dst_port&key=65536", 400, `"65536"`},
		{"/count?dimension=src_prefix&key=192.0.2.0/25", 400, "/24"},
		{"/series?dimension=dst_port&customer=acme", 400, "no filter"},
		{"/series?dimension=dst_port&key=1&step=2m", 400, `"2m"`},
		{"/series?dimension=dst_port&key=1&step=10s&end=1970-02-01T00:00:00Z", 400, "limit is 3000"},
		{"/fleet?region=mars", 400, `"mars"`},
		{"/explain", 400, "edge"},
		{"/explain?edge=mars-1", 404, `"mars-1"`},
		{"/alerts", 501, "no alerting"},
		{"/counts", 404, "openapi.yaml"},
		{"/edges/remove", 405, "takes POST"},
	} {
		status, body := caller.Call(t, http.MethodGet, api.BasePath+test.target, "")
		var problem errortype.Problem
		testkit.RequireNoError(t, json.Unmarshal(body, &problem))
		if status != test.status || problem.Status != status || !strings.Contains(problem.Detail, test.detail) {
			t.Errorf("GET %.80s = %d %s, expected %d and %q", test.target, status, body, test.status, test.detail)
		}
	}
	if answer := fetchReply[query.Answer](t, caller, "/count?dimension=dst_port"+strings.Repeat("&key=1", 1000)); len(answer.Results) != 1000 {
		t.Errorf("1000 keys gave %d results", len(answer.Results))
	}
}

func TestWithoutQuorumOnlyStatusAndHealthAnswer(t *testing.T) {
	backend, caller := startServer(t)
	checkStatuses := func(expected map[string]int) {
		t.Helper()
		for target, status := range expected {
			if actual, body := caller.Call(t, http.MethodGet, target, ""); actual != status {
				t.Errorf("GET %s = %d %s, expected %d", target, actual, body, status)
			}
		}
	}
	if latest := fetchReply[api.Status](t, caller, "/status").Latest; latest == nil || latest.Epoch != apitest.LastEpoch || latest.CoveredCount != 3 {
		t.Errorf("latest = %+v", latest)
	}
	backend.SetCondition(apitest.Condition{Err: query.ErrNotFound})
	checkStatuses(map[string]int{"/readyz": 200})
	for _, err := range []error{query.ErrNoQuorum, context.DeadlineExceeded} {
		backend.SetCondition(apitest.Condition{Err: fmt.Errorf("read: %w", err)})
		checkStatuses(map[string]int{"/api/v1/top?dimension=customer": 503, "/api/v1/fleet": 503, "/readyz": 503, "/healthz": 200})
		if latest := fetchReply[api.Status](t, caller, "/status").Latest; latest != nil {
			t.Errorf("latest = %+v, expected none", latest)
		}
	}
}

func TestSeriesResolvesTimesAgainstTheNewestEpoch(t *testing.T) {
	_, caller := startServer(t)
	for parameters, expected := range map[string][]traffic.Epoch{
		"":                     {0, 1, 2, 3, 4, 5},
		"&start=20s":           {4, 5},
		"&start=-40s&end=-20s": {2, 3},
		"&start=7d&end=50s":    {0},
		"&start=1970-01-01T01:00:30+01:00&end=now": {3, 4, 5},
	} {
		var actual []traffic.Epoch
		for _, point := range fetchReply[api.Series](t, caller, "/series?dimension=customer&key=acme"+parameters).Points {
			actual = append(actual, traffic.EpochAt(point.Start))
		}
		if !slices.Equal(actual, expected) {
			t.Errorf("series with %q has epochs %v, expected %v", parameters, actual, expected)
		}
	}
}

func TestFleetViewSumsRegionsAndLeavesGaps(t *testing.T) {
	backend, caller := startServer(t)
	backend.SetCondition(apitest.Condition{NewestEpoch: 5, PartialEpochs: []traffic.Epoch{4}})
	view := fetchReply[api.FleetView](t, caller, "/fleet?epochs=3")
	var timeline []string
	for _, total := range view.Timeline {
		timeline = append(timeline, fmt.Sprint(total.Epoch, total.Packets, total.IsPartial()))
	}
	if expected := []string{"3 75000 false", "4 55000 true", "5 75000 false"}; !slices.Equal(timeline, expected) {
		t.Errorf("timeline = %q, expected %q", timeline, expected)
	}
	if expected := []*uint64{new(uint64(20_000)), nil, new(uint64(20_000))}; !reflect.DeepEqual(view.Regions[0].RecentPackets, expected) {
		t.Errorf("region %s has recent packets %v, expected a gap in the middle", view.Regions[0].Region, view.Regions[0].RecentPackets)
	}
	view = fetchReply[api.FleetView](t, caller, "/fleet?region=fra&epoch=2")
	if len(view.Edges) != 2 || view.Edges[0].Packets != 40_000 || len(view.Timeline) != 3 || view.Timeline[2].Packets != 55_000 {
		t.Errorf("view of fra = %+v", view)
	}
}

func TestEventsAnnounceEachChangeOnce(t *testing.T) {
	backend := apitest.NewBackend(t)
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		go func() {
			defer cancel()
			for _, condition := range []apitest.Condition{
				{NewestEpoch: 2, PartialEpochs: []traffic.Epoch{2}}, {Err: query.ErrNoQuorum}, {NewestEpoch: 2},
			} {
				time.Sleep(time.Second)
				backend.SetCondition(condition)
			}
			time.Sleep(time.Second)
		}()
		backend.SetCondition(apitest.Condition{NewestEpoch: 1})
		request := httptest.NewRequestWithContext(ctx, http.MethodGet, api.BasePath+"/events", nil)
		request.Header.Set("Authorization", "Bearer read")
		response := httptest.NewRecorder()
		server.NewHandler(server.Options{Backend: backend, ReadToken: "read"}).ServeHTTP(response, request)
		expected := regexp.MustCompile(`^event: epoch\ndata: .*"epoch":1,.*\n\n` + `event: epoch\ndata: .*"partial":true.*\n\n` +
			`event: unavailable\ndata: .*problem:no_quorum.*"status":503.*\n\n` + `event: epoch\ndata: .*"partial":false.*\n\n$`)
		if actual := response.Body.String(); !expected.MatchString(actual) {
			t.Errorf("the stream is %q, expected a match of %s", actual, expected)
		}
	})
}

func TestDecodeRequestInvertsEncodeRequest(t *testing.T) {
	expected := query.Request{
		Epoch: new(traffic.Epoch(0)), Dimension: traffic.CustomerSrcPrefix, Measure: traffic.Bytes, Region: "r&d", Edge: "e 1",
		Filters: map[traffic.Dimension]string{traffic.Customer: "a+b"}, Keys: []string{"a+b+80", "none"},
		Limit: 7, PrefixLength: 8, IPv6PrefixLength: 32, ExpandEdges: true, OmitMissing: true, SplitByRegion: true, IsPushedOnly: true,
	}
	parameters, err := url.ParseQuery(api.EncodeRequest(expected).Encode())
	testkit.RequireNoError(t, err)
	if actual, err := server.DecodeRequest(parameters); err != nil || !reflect.DeepEqual(actual, expected) {
		t.Errorf("decoded %+v, %v, expected %+v", actual, err, expected)
	}
}

func FuzzQueryString(f *testing.F) {
	f.Add("dimension=customer&key=acme&start=-1h&end=now&step=10s")
	f.Add("dimension=src_prefix&customer=acme&prefix_length=8&limit=3&epoch=2&expand=edges")
	f.Add("region=fra&epochs=2")
	handler := server.NewHandler(server.Options{Backend: apitest.NewBackend(f), AnonymousReads: true})
	f.Fuzz(func(t *testing.T, rawQuery string) {
		for _, path := range []string{"/count", "/top", "/series", "/fleet", "/explain"} {
			request := httptest.NewRequest(http.MethodGet, "http://localhost"+api.BasePath+path, nil)
			response := httptest.NewRecorder()
			request.URL.RawQuery = rawQuery
			request.RemoteAddr = "127.0.0.1:1"
			if handler.ServeHTTP(response, request); response.Code == http.StatusInternalServerError || !json.Valid(response.Body.Bytes()) {
				t.Errorf("GET %s?%s = %d %s", path, rawQuery, response.Code, response.Body)
			}
		}
	})
}
