package client_test

import (
	"context"
	"errors"
	"net"
	"net/http"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc/test/bufconn"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/api/client"
	"github.com/rivermark/sketchmon/internal/api/stepexport"
	"github.com/rivermark/sketchmon/internal/errortype"
	"github.com/rivermark/sketchmon/internal/traffic"
)

func TestExportLeavesAPausedCoordinatorAndWaitsForASlowOne(t *testing.T) {
	for isPaused, expected := range map[bool]string{true: "a b", false: "a"} {
		synctest.Test(t, func(t *testing.T) {
			var hosts []string
			server := &http.Server{ReadHeaderTimeout: time.Minute, Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				writeStep := func(epoch traffic.Epoch) {
					w.Header().Set("Content-Type", api.JSONLinesContentType)
					_ = api.WriteJSON(w, stepexport.Step{
						Start: epoch.Start(), End: epoch.End(), ExportEnd: traffic.Epoch(1).End(), Dimension: traffic.NamedDimension{Dimension: traffic.Customer}, Measure: traffic.Packets,
					})
					_ = http.NewResponseController(w).Flush()
				}
				if r.URL.Path != "/healthz" {
					if hosts = append(hosts, r.Host); !r.URL.Query().Has("resumed") {
						writeStep(0)
					}
				}
				if isPaused && r.Host == "a" {
					select {
					case <-r.Context().Done():
					case <-time.After(time.Hour):
					}
				} else if r.URL.Path != "/healthz" {
					if !isPaused {
						time.Sleep(10 * time.Minute)
					}
					writeStep(1)
				}
			})}
			listener := bufconn.Listen(1 << 16)
			go func() { _ = server.Serve(listener) }()
			defer server.Close()
			c := newClient(t, client.Config{URLs: []string{"http://a", "http://b"}, Dial: func(ctx context.Context, _, _ string) (net.Conn, error) { return listener.DialContext(ctx) }})
			start, stepCount := time.Now(), 0
			err := c.ExportSteps(t.Context(), url.Values{}, nil, func(*stepexport.Step, []byte) error { stepCount++; return nil })
			if actual := strings.Join(hosts, " "); err != nil || stepCount != 2 || actual != expected || isPaused && time.Since(start) > time.Minute {
				t.Errorf("paused %t: %d steps from %q after %s and the error %v, expected 2 from %q", isPaused, stepCount, actual, time.Since(start), err, expected)
			}
		})
	}
}

func TestProxyRefusalOfALargeRequestIsNoOutage(t *testing.T) {
	for _, status := range []int{http.StatusRequestEntityTooLarge, http.StatusRequestURITooLong} {
		proxyURL := startFaultyServer(t, new(atomic.Int32), func(w http.ResponseWriter, _ *http.Request) { http.Error(w, "<html>", status) })
		_, err := newClient(t, client.Config{URLs: []string{proxyURL}}).Query(t.Context(), topRequest)
		if problem, isRefused := errors.AsType[*errortype.Problem](err); !isRefused || problem.Status != status || errors.Is(err, client.ErrUnreachable) {
			t.Errorf("status %d gives %v, expected a refusal with that status", status, err)
		}
	}
}
