package client_test

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httptrace"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc/test/bufconn"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/api/client"
	"github.com/rivermark/sketchmon/internal/coordinator/alert"
	"github.com/rivermark/sketchmon/internal/errortype"
)

func TestChangeThroughARedirectIsStoredOrFails(t *testing.T) {
	for status, expectedCount := range map[int]int32{301: 0, 302: 0, 303: 0, 307: 1, 308: 1} {
		var changeCount atomic.Int32
		address := startFaultyServer(t, new(atomic.Int32), func(w http.ResponseWriter, r *http.Request) {
			if path, isOld := strings.CutPrefix(r.URL.Path, "/old"); isOld {
				http.Redirect(w, r, path, status)
				return
			}
			if r.Method == http.MethodPut && r.ContentLength > 0 {
				changeCount.Add(1)
			}
			w.Header().Set("Content-Type", "application/json")
			fmt.Fprint(w, "{}")
		})
		_, err := newClient(t, client.Config{URLs: []string{address + "/old"}}).SetAlerts(t.Context(), alert.Config{})
		if changeCount.Load() != expectedCount || strings.Contains(fmt.Sprint(err), "redirects to") != (expectedCount == 0) {
			t.Errorf("status %d gives %d changes and the error %v, expected %d", status, changeCount.Load(), err, expectedCount)
		}
	}
}

func TestClientAcceptsACharsetAndPassesAProxysProblem(t *testing.T) {
	proxy := startFaultyServer(t, new(atomic.Int32), func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", errortype.ProblemContentType)
		w.WriteHeader(http.StatusBadGateway)
		fmt.Fprint(w, `{"title": "no upstream"}`)
	})
	coordinator := startFaultyServer(t, new(atomic.Int32), func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "Application/JSON; charset=utf-8")
		fmt.Fprint(w, `{"config_version": 7}`)
	})
	if state, err := newClient(t, client.Config{URLs: []string{proxy, coordinator}}).Alerts(t.Context()); state.ConfigVersion != 7 {
		t.Errorf("Alerts = %+v, %v; expected version 7", state, err)
	}
}

func TestSlowLookupTakesNoTimeFromTheReply(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		listener := bufconn.Listen(1 << 16)
		server := httptest.Server{Listener: listener, Config: &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			time.Sleep(api.ReadTimeout)
			w.Header().Set("Content-Type", "application/json")
			fmt.Fprint(w, "{}")
		})}}
		server.Start()
		defer server.Close()
		dial := func(ctx context.Context, _, _ string) (net.Conn, error) {
			trace := httptrace.ContextClientTrace(ctx)
			trace.DNSStart(httptrace.DNSStartInfo{})
			time.Sleep(20 * time.Second)
			trace.DNSDone(httptrace.DNSDoneInfo{})
			time.Sleep(3 * time.Second)
			return listener.Dial()
		}
		if _, err := newClient(t, client.Config{URLs: []string{"http://coordinator.test"}, Dial: dial}).Alerts(t.Context()); err != nil {
			t.Error(err)
		}
	})
}
