package server_test

import (
	"net/http"
	"strings"
	"testing"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/api/apitest"
	"github.com/rivermark/sketchmon/internal/api/server"
	"github.com/rivermark/sketchmon/internal/stats/query"
)

func TestEveryEndpointThatAbridgesGapsCanListThemAll(t *testing.T) {
	backend := apitest.NewBackend(t)
	caller := apitest.NewCaller(t, apitest.Serve(t, server.Options{Backend: backend, AnonymousReads: true}).URL, "")
	for _, target := range []string{"/top?dimension=dst_port", "/count?dimension=dst_port&key=443", "/changes?dimension=dst_port", "/export?measure=bytes"} {
		for suffix, expected := range map[string]bool{"": true, "&expand=missing": false} {
			backend.SetCondition(apitest.Condition{NewestEpoch: apitest.LastEpoch, EditRequest: func(request *query.Request) error {
				if request.AbridgesGaps != expected {
					t.Errorf("%s%s has AbridgesGaps %t, expected %t", target, suffix, request.AbridgesGaps, expected)
				}
				return nil
			}})
			if status, body := caller.Call(t, http.MethodGet, api.BasePath+target+suffix, ""); status != http.StatusOK {
				t.Errorf("%s%s = %d %s", target, suffix, status, body)
			}
		}
	}
	for _, target := range []string{"/changes?dimension=dst_port&expand=edges", "/export?expand=regions"} {
		if status, body := caller.Call(t, http.MethodGet, api.BasePath+target, ""); status != http.StatusBadRequest || !strings.Contains(string(body), "takes the value missing") {
			t.Errorf("%s = %d %s, expected a refusal of the expansion", target, status, body)
		}
	}
}
