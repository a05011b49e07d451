package server_test

import (
	"encoding/base64"
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/api/apitest"
	"github.com/rivermark/sketchmon/internal/api/server"
	"github.com/rivermark/sketchmon/internal/contract"
	"github.com/rivermark/sketchmon/internal/testkit"
)

// unreachedAdmin panics on any call.
type unreachedAdmin struct{ api.Admin }

func TestInvalidChangesNeverReachTheCluster(t *testing.T) {
	options := server.Options{Backend: apitest.NewBackend(t), Admin: unreachedAdmin{}, AdminToken: "admin", ReadToken: "read"}
	url := apitest.Serve(t, options).URL
	admin := apitest.NewCaller(t, url, "admin")
	admin.BaseVersion = "1"
	reader := apitest.NewCaller(t, url, "read")
	defaultContract, err := json.Marshal(contract.Default())
	testkit.RequireNoError(t, err)
	hash := base64.StdEncoding.EncodeToString(make([]byte, 32))
	edge := func(name, extra string) string {
		return fmt.Sprintf(`{"name": %q, "region": "fra", "token_hash": %q%s}`, name, hash, extra)
	}
	for _, test := range []struct {
		request, body string
		status        int
		detail        string
	}{
		{"POST /edges", "[]", 400, "0 edges"},
		{"POST /edges", "[" + edge("../a", "") + "]", 400, "../a"},
		{"POST /edges", "[" + edge("a", "") + "," + edge("a", "") + "]", 400, "twice"},
		{"POST /edges", "[" + edge("a", `, "peak_packet_rate": -1`) + "]", 400, "peak_packet_rate -1"},
		{"POST /edges", "[" + edge("a", `, "shard": -1`) + "]", 400, "shard -1"},
		{"POST /edges", "[" + edge("a", `, "site": 1`) + "]", 400, "site"},
		{"POST /edges", `[{"name": "a", "region": "fra"}]`, 400, "token_hash"},
		{"POST /edges/update", `[{"name": "a", "token_hash": "AA=="}]`, 400, "token_hash"},
		{"POST /edges/update", `[{"name": "a", "region": "../b"}]`, 400, "../b"},
		{"POST /edges/update", `[{"name": "a"}, {"name": "a"}]`, 400, "twice"},
		{"PUT /customers?confirm=perhaps", "", 400, "perhaps"},
		{"POST /edges/remove", `["a"] ["b"]`, 400, "continues"},
		{"POST /edges/remove", `["a"` + strings.Repeat(`,"a"`, api.MaxEdgeBatchSize) + "]", 400, "5001 edges"},
		{"PUT /contract", strings.Replace(string(defaultContract), "0.05", "2", 1), 400, "fleet.relative_error is 2"},
		{"PUT /contract", `{"fleet": {"relative_error": 0.1}}`, 400, "budgets, edge, fleet.min_packets, fleet.min_share, region, watches"},
		{"PUT /contract", "null", 400, "lacks"},
		{"POST /regions/move", `{"regions": ["fra"]}`, 400, "properties shard"},
		{"POST /regions/move", `{"regions": ["fra"], "shard": null}`, 400, "properties shard"},
		{"GET /profile?kind=memory", "", 400, "memory"},
		{"GET /profile?kind=heap", "", 200, ""},
		{"PUT /contract?dry_run=perhaps", "{}", 400, "perhaps"},
		{"PUT /contract", strings.Repeat(" ", 8<<20+1), 413, "exceeds"},
	} {
		method, path, _ := strings.Cut(test.request, " ")
		if status, body := admin.Call(t, method, api.BasePath+path, test.body); status != test.status || !strings.Contains(string(body), test.detail) {
			t.Errorf("%s with %.80s = %d %s, expected %d and %q", test.request, test.body, status, body, test.status, test.detail)
		}
	}

	anonymous := apitest.NewCaller(t, url, "")
	for path, item := range admin.Specification.Paths.Map() {
		for method, operation := range item.Operations() {
			if status, _ := anonymous.Call(t, method, path, ""); (status == http.StatusUnauthorized) != (operation.Security == nil) {
				t.Errorf("%s %s without a token = %d", method, path, status)
			}
			if !strings.HasSuffix(operation.Summary, "(admin)") && method == http.MethodGet {
				continue
			}
			if status, _ := reader.Call(t, method, path, ""); status != http.StatusForbidden {
				t.Errorf("%s %s with the read token = %d, expected 403", method, path, status)
			}
		}
	}
}

func TestChangeWithoutBaseVersionNeverReachesTheCluster(t *testing.T) {
	url := apitest.Serve(t, server.Options{Backend: apitest.NewBackend(t), Admin: unreachedAdmin{}, AdminToken: "admin"}).URL
	admin := apitest.NewCaller(t, url, "admin")
	for _, request := range []string{
		"POST /edges", "POST /edges/update", "POST /edges/remove", "POST /edges/dates?since=1m", "POST /regions/move",
		"PUT /contract", "PUT /contract?dry_run=false", "PUT /customers", "PUT /alerts",
	} {
		method, path, _ := strings.Cut(request, " ")
		if status, body := admin.Call(t, method, api.BasePath+path, `["a"]`); status != http.StatusPreconditionRequired {
			t.Errorf("%s = %d %s, expected 428", request, status, body)
		}
	}
	if status, body := admin.Call(t, http.MethodPut, api.BasePath+"/contract?dry_run=true", "[]"); status != http.StatusBadRequest {
		t.Errorf("a dry run with an invalid body = %d %s, expected 400", status, body)
	}
}
