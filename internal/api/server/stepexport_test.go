package server_test

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/api/apitest"
	"github.com/rivermark/sketchmon/internal/api/server"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

func TestCSVExportOverHTTP10IsWholeOrRefused(t *testing.T) {
	backend := apitest.NewBackend(t)
	address := apitest.Serve(t, server.Options{Backend: backend, AnonymousReads: true}).Listener.Addr().String()
	fetchExport := func() (status int, contentLength int64, _ string) {
		connection, err := new(net.Dialer).DialContext(t.Context(), "tcp", address)
		testkit.RequireNoError(t, err)
		defer connection.Close()
		fmt.Fprintf(connection, "GET %s/export/steps?start=1m&step=10s&format=csv&key=acme HTTP/1.0\r\nHost: localhost\r\n\r\n", api.BasePath)
		response, err := http.ReadResponse(bufio.NewReader(connection), nil)
		testkit.RequireNoError(t, err)
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		testkit.RequireNoError(t, err)
		return response.StatusCode, response.ContentLength, string(body)
	}
	if _, contentLength, body := fetchExport(); contentLength != int64(len(body)) || strings.Count(body, ",acme,") != 6 {
		t.Errorf("the export has the length %d and the body %q, expected its own length and 6 steps", contentLength, body)
	}
	backend.SetCondition(apitest.Condition{NewestEpoch: apitest.LastEpoch, EditRequest: func(request *query.Request) error {
		if request.Start.Equal(traffic.Epoch(apitest.LastEpoch).Start()) {
			return query.ErrNoQuorum
		}
		return nil
	}})
	if status, _, body := fetchExport(); status != http.StatusServiceUnavailable {
		t.Errorf("an export whose last step fails has status %d and the body %q, expected 503", status, body)
	}
}

// isolatedAccess is that of a coordinator without a quorum.
type isolatedAccess struct {
	api.Access
	token api.Token
}

func (a isolatedAccess) FindToken(context.Context, []byte) (api.Token, bool, error) {
	return a.token, a.token.Name != "", fmt.Errorf("%w: coordinator fra-a of shard 3", query.ErrNoQuorum)
}

func TestOnlyAnOperatorLearnsWhyATokenCannotBeChecked(t *testing.T) {
	backend := apitest.NewBackend(t)
	for _, token := range []api.Token{{}, {Name: "portal", Customer: "acme", State: api.TokenUsable}, {Name: "operator", State: api.TokenUsable}} {
		caller := apitest.NewCaller(t, apitest.Serve(t, server.Options{Backend: backend, Access: isolatedAccess{token: token}}).URL, "secret")
		status, body := caller.Call(t, http.MethodGet, api.BasePath+"/top?dimension=dst_port", "")
		if status != http.StatusServiceUnavailable || strings.Contains(string(body), "fra-a") != (token.Name == "operator") {
			t.Errorf("token %q gets status %d and %s, expected 503 with the cause only for the operator", token.Name, status, body)
		}
	}
}
