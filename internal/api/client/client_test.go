package client_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/api/apitest"
	"github.com/rivermark/sketchmon/internal/api/client"
	apiserver "github.com/rivermark/sketchmon/internal/api/server"
	"github.com/rivermark/sketchmon/internal/errortype"
	"github.com/rivermark/sketchmon/internal/setup/pki"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

var topRequest = query.Request{Dimension: traffic.Customer}

func newClient(t *testing.T, config client.Config) *client.Client {
	result, err := client.New(config)
	testkit.RequireNoError(t, err)
	t.Cleanup(result.Close)
	return result
}

// startFaultyServer returns the URL of handler, and counts its requests.
func startFaultyServer(t *testing.T, requestCount *atomic.Int32, handler http.HandlerFunc) string {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		requestCount.Add(1)
		handler(w, r)
	}))
	t.Cleanup(server.Close)
	return server.URL
}

func dropConnection(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }

func TestClientFailsOverAndRemembersTheCoordinator(t *testing.T) {
	isolated := apitest.NewBackend(t)
	isolated.SetCondition(apitest.Condition{Err: query.ErrNoQuorum})
	healthyURL := apitest.Serve(t, apiserver.Options{Backend: apitest.NewBackend(t), AnonymousReads: true}).URL
	for name, handler := range map[string]http.HandlerFunc{
		"crashed":       dropConnection,
		"paused":        func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() },
		"no quorum":     apiserver.NewHandler(apiserver.Options{Backend: isolated, AnonymousReads: true}).ServeHTTP,
		"other program": http.NotFound,
		"crashed while replying": func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Content-Length", "100")
			fmt.Fprint(w, `{"epoch":`)
		},
	} {
		var requestCount atomic.Int32
		c := newClient(t, client.Config{URLs: []string{startFaultyServer(t, &requestCount, handler), healthyURL}})
		for range 2 {
			if answer, err := c.Query(t.Context(), topRequest); err != nil || answer.Results[0].Key != "acme" {
				t.Errorf("%s: Query = %+v, %v", name, answer, err)
			}
		}
		if requestCount.Load() != 1 {
			t.Errorf("%s: the faulty coordinator had %d requests, expected 1", name, requestCount.Load())
		}
	}
}

func TestClientReportsWhyNoCoordinatorAnswered(t *testing.T) {
	backend := apitest.NewBackend(t)
	var crashCount atomic.Int32
	crashedURL := startFaultyServer(t, &crashCount, dropConnection)
	c := newClient(t, client.Config{URLs: []string{apitest.Serve(t, apiserver.Options{Backend: backend, AnonymousReads: true}).URL, crashedURL}})
	if _, err := c.Query(t.Context(), query.Request{Dimension: traffic.Customer, Epoch: new(traffic.Epoch(99))}); !errors.Is(err, query.ErrNotFound) || crashCount.Load() != 0 {
		t.Errorf("a future epoch gives %v after %d retries, expected ErrNotFound after none", err, crashCount.Load())
	}
	backend.SetCondition(apitest.Condition{Err: query.ErrNoQuorum})
	if _, err := c.Query(t.Context(), topRequest); !errors.Is(err, query.ErrNoQuorum) || errors.Is(err, client.ErrUnreachable) {
		t.Errorf("no quorum gives %v", err)
	}
	if _, err := newClient(t, client.Config{URLs: []string{crashedURL}}).Status(t.Context()); !errors.Is(err, client.ErrUnreachable) || !strings.Contains(err.Error(), crashedURL) {
		t.Errorf("a crashed coordinator gives %v", err)
	}
}

// barrierBackend answers queries only once all the expected ones are in progress. They must differ, or they would be batched.
type barrierBackend struct {
	api.Backend
	arrivals *sync.WaitGroup
}

func (b barrierBackend) Query(ctx context.Context, request query.Request) (*query.Answer, error) {
	b.arrivals.Done()
	b.arrivals.Wait()
	return b.Backend.Query(ctx, request)
}

func TestTwoHundredConcurrentClientsAreNotThrottled(t *testing.T) {
	const clientCount = 200
	var arrivals, group sync.WaitGroup
	arrivals.Add(clientCount)
	server := apitest.Serve(t, apiserver.Options{Backend: barrierBackend{apitest.NewBackend(t), &arrivals}, ReadToken: "read"})
	c := newClient(t, client.Config{URLs: []string{server.URL}, Token: "read"})
	for index := range clientCount {
		group.Go(func() {
			if _, err := c.Query(t.Context(), query.Request{Dimension: traffic.Customer, Limit: index + 1}); err != nil {
				t.Error(err)
				arrivals.Done()
			}
		})
	}
	group.Wait()
}

func TestClientVerifiesTheAuthority(t *testing.T) {
	authority, err := pki.NewAuthority()
	testkit.RequireNoError(t, err)
	otherAuthority, err := pki.NewAuthority()
	testkit.RequireNoError(t, err)
	identity, err := pki.IssueCoordinator(authority, "c1")
	testkit.RequireNoError(t, err)
	server := httptest.NewUnstartedServer(apiserver.NewHandler(apiserver.Options{Backend: apitest.NewBackend(t), ReadToken: "read"}))
	server.TLS, err = pki.NewServerConfig(identity)
	testkit.RequireNoError(t, err)
	server.StartTLS()
	defer server.Close()
	for index, trusted := range []pki.KeyPair{authority, otherAuthority} {
		_, err := newClient(t, client.Config{URLs: []string{server.URL}, Token: "read", Authority: string(trusted.Certificate)}).Status(t.Context())
		if isTrusted := index == 0; (err == nil) != isTrusted {
			t.Errorf("with authority %d, Status fails with %v", index, err)
		}
	}
}

func TestConfigRefusesUnsafeURLs(t *testing.T) {
	for _, urls := range [][]string{nil, {"c1:7700"}, {"ftp://c1"}, {"https://c1", "http://c2:7700"}} {
		if err := (client.Config{URLs: urls, Token: "secret"}).Validate(); err == nil {
			t.Errorf("URLs %q are accepted", urls)
		}
	}
}

func TestReadFleetFile(t *testing.T) {
	edges, err := client.ReadFleetFile(testkit.WriteFile(t, "fleet.csv", "\ufeffFleet;;\r\n\r\nRegion;Name;Peak packet rate;Shard\r\nfra;fra-1;3E+06;1\r\nzürich;007;;\r\n;;;\r\n"))
	testkit.RequireNoError(t, err)
	if len(edges) != 2 || edges[0].PeakPacketRate != 3e6 || *edges[0].Shard != 1 || edges[1].Shard != nil ||
		!slices.Equal([]string{edges[0].Name, edges[0].Region, edges[1].Name, edges[1].Region}, []string{"fra-1", "fra", "007", "zürich"}) {
		t.Errorf("edges = %+v", edges)
	}
	for content, expected := range map[string]string{
		"edge,region\n":                             "no edges",
		"edge,site\na,fra\n":                        "region",
		"edge,region\na,fra\nb,fra\na,ams\n":        `line 4: edge "a" is already on line 2`,
		"edge,region\na/b,fra\n":                    `line 2: edge name "a/b"`,
		"edge,region\na,\n":                         `region name ""`,
		"edge,region,peak_packet_rate\na,b,3.000\n": "3.000",
	} {
		if _, err := client.ReadFleetFile(testkit.WriteFile(t, "fleet.csv", content)); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%q gives %v, expected %q", content, err, expected)
		}
	}
}

func TestUnconfirmedShardIsNotTriedOnOtherCoordinators(t *testing.T) {
	var requestCount atomic.Int32
	refuse := func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", errortype.ProblemContentType)
		w.WriteHeader(http.StatusServiceUnavailable)
		_ = json.NewEncoder(w).Encode(errortype.ConvertError(errortype.ErrShardUnconfirmed))
	}
	urls := []string{startFaultyServer(t, &requestCount, refuse), startFaultyServer(t, &requestCount, refuse)}
	err := newClient(t, client.Config{URLs: urls}).CorrectDates(t.Context(), []string{"web"}, nil)
	if !errors.Is(err, errortype.ErrShardUnconfirmed) || requestCount.Load() != 1 {
		t.Errorf("the call gives %v after %d requests, expected shard_unconfirmed after one", err, requestCount.Load())
	}
}

func TestStatusPrefersACoordinatorThatKnowsItsMembers(t *testing.T) {
	var urls []string
	for _, reply := range []string{`{"name": "a", "shards": [{}]}`, `{"name": "b", "shards": [{"coordinators": [{"name": "b"}]}]}`} {
		urls = append(urls, startFaultyServer(t, new(atomic.Int32), func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Content-Type", "application/json")
			_, _ = w.Write([]byte(reply))
		}))
	}
	if status, err := newClient(t, client.Config{URLs: urls}).Status(t.Context()); err != nil || status.Name != "b" {
		t.Errorf("the status is %+v (%v), expected that of b", status, err)
	}
}

func TestQueryOfAnOlderEpochWaitsLongerForItsCoordinator(t *testing.T) {
	var slowCount, otherCount atomic.Int32
	slowURL := startFaultyServer(t, &slowCount, func(w http.ResponseWriter, _ *http.Request) {
		time.Sleep(api.ReadTimeout / 7)
		w.Header().Set("Content-Type", "application/json")
		fmt.Fprint(w, "{}")
	})
	c := newClient(t, client.Config{URLs: []string{slowURL, startFaultyServer(t, &otherCount, dropConnection)}})
	_, err := c.Query(t.Context(), query.Request{Dimension: traffic.Customer, Epoch: new(traffic.EpochAt(time.Now()) - 10)})
	if err != nil || otherCount.Load() != 0 {
		t.Errorf("Query returned %v after %d requests to the other coordinator, expected nil after 0", err, otherCount.Load())
	}
}

func TestClientOfASlowClusterAsksOneCoordinator(t *testing.T) {
	var requestCount atomic.Int32
	var urls []string
	for range 3 {
		urls = append(urls, startFaultyServer(t, &requestCount, func(w http.ResponseWriter, _ *http.Request) {
			time.Sleep(api.ReadTimeout / 4)
			w.Header().Set("Content-Type", "application/json")
			fmt.Fprint(w, "{}")
		}))
	}
	c := newClient(t, client.Config{URLs: urls})
	for range 2 {
		requestCount.Store(0)
		_, err := c.Query(t.Context(), topRequest)
		testkit.RequireNoError(t, err)
	}
	if requestCount.Load() != 1 {
		t.Errorf("the second query made %d requests, expected 1", requestCount.Load())
	}
}
