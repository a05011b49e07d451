package server_test

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/api/apitest"
	"github.com/rivermark/sketchmon/internal/api/server"
	"github.com/rivermark/sketchmon/internal/stats/query"
)

// panickingBackend panics in each query but a probe, in whichever goroutine makes it.
type panickingBackend struct{ *apitest.Backend }

func (b panickingBackend) Query(ctx context.Context, request query.Request) (*query.Answer, error) {
	if len(request.Keys) == 1 && request.Keys[0] == "none" {
		return b.Backend.Query(ctx, request)
	}
	panic("bug")
}

func (b panickingBackend) Series(ctx context.Context, request api.SeriesRequest) (api.Series, error) {
	return api.SeriesSource{Timeline: query.Timeline{Last: apitest.LastEpoch}, QueryStep: b.Query, Concurrency: 2}.BuildSeries(ctx, request)
}

func TestPanicFailsOnlyItsRequest(t *testing.T) {
	caller := apitest.NewCaller(t, apitest.Serve(t, server.Options{Backend: panickingBackend{apitest.NewBackend(t)}, AnonymousReads: true}).URL, "")
	targets := []string{
		"/top?dimension=dst_port", "/count?dimension=dst_port&key=443", "/series?dimension=dst_port&key=443&start=1m",
		"/changes?dimension=dst_port&start=20s", "/verdict", "/export/steps?dimension=dst_port&start=40s&step=10s",
	}
	// A slot or a lock that a panic has left taken would fail a later round.
	const roundCount = 6
	for range roundCount {
		for _, target := range targets {
			if status, body := caller.Call(t, http.MethodGet, api.BasePath+target, ""); status != http.StatusInternalServerError || !strings.Contains(string(body), "problem:panicked") {
				t.Fatalf("GET %s = %d %s, expected the problem panicked", target, status, body)
			}
		}
	}
	_, metrics := caller.Call(t, http.MethodGet, "/metrics", "")
	if expected := fmt.Sprintf(`sketchmon_recovered_panics_total{boundary="api"} %d`, roundCount*len(targets)); !strings.Contains(string(metrics), expected) {
		t.Errorf("the metrics lack %s:\n%s", expected, metrics)
	}
}

func TestOversizedKeyIsRefused(t *testing.T) {
	_, caller := startServer(t)
	for _, target := range []string{"/series?dimension=customer&start=1m&key=", "/count?dimension=customer%2Bdst_port&expand=regions&key=a%2B"} {
		if status, body := caller.Call(t, http.MethodGet, api.BasePath+target+strings.Repeat("0", 600), ""); status != http.StatusBadRequest || len(body) > 400 {
			t.Errorf("GET %s... = %d with %d bytes, expected a short refusal", target, status, len(body))
		}
	}
	fetchReply[query.Answer](t, caller, "/count?dimension=customer&key="+strings.Repeat("a", 255))
}
