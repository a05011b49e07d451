package server

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/contract"
	"github.com/rivermark/sketchmon/internal/stats/query"
)

// blockingBackend blocks each query for more than maxSmallRowCount rows until release is closed.
type blockingBackend struct {
	api.Backend
	api.Admin
	release      chan struct{}
	blockedCount atomic.Int32
}

func (b *blockingBackend) Query(_ context.Context, request query.Request) (*query.Answer, error) {
	if request.Limit > maxSmallRowCount {
		b.blockedCount.Add(1)
		<-b.release
	}
	return &query.Answer{Dimension: request.NameDimension()}, nil
}

func (*blockingBackend) Status(context.Context, api.StatusOptions) (api.Status, error) {
	return api.Status{}, nil
}

func (*blockingBackend) AwaitCatalog(context.Context) error { return nil }

func (*blockingBackend) Contract(context.Context) (contract.Contract, error) {
	return contract.Default(), nil
}

func (*blockingBackend) RemoveEdges(context.Context, []string) error { return nil }

// newTestServer returns a function that calls a handler of backend in memory, with the admin token.
func newTestServer(backend *blockingBackend) func(ctx context.Context, method, target string) *httptest.ResponseRecorder {
	handler := NewHandler(Options{Backend: backend, Admin: backend, AdminToken: "admin"})
	return func(ctx context.Context, method, target string) *httptest.ResponseRecorder {
		request := httptest.NewRequestWithContext(ctx, method, target, strings.NewReader(`["fra-1"]`))
		request.Header.Set("Authorization", "Bearer admin")
		request.Header.Set(api.BaseVersionHeader, "1")
		response := httptest.NewRecorder()
		handler.ServeHTTP(response, request)
		return response
	}
}

func TestFullQueueExcludesNoOtherRequest(t *testing.T) {
	for _, targetFormat := range []string{"/api/v1/events%.0s", "/api/v1/top?dimension=src_prefix&limit=%s"} {
		synctest.Test(t, func(t *testing.T) {
			backend := &blockingBackend{release: make(chan struct{})}
			call := newTestServer(backend)
			var clients sync.WaitGroup
			ctx, cancel := context.WithCancel(t.Context())
			for index := range maxOpenReadCount {
				clients.Go(func() { call(ctx, http.MethodGet, fmt.Sprintf(targetFormat, fmt.Sprint(8000+index))) })
			}
			synctest.Wait()
			if actual, limit := int(backend.blockedCount.Load()), max(1, runtime.GOMAXPROCS(0)-reservedProcessorCount); actual > limit {
				t.Errorf("%d large queries run at once, expected at most %d", actual, limit)
			}
			for request, expected := range map[string]int{
				"GET " + fmt.Sprintf(targetFormat, "7000"): http.StatusTooManyRequests,
				"GET /metrics":                       http.StatusOK,
				"GET /api/v1/status":                 http.StatusOK,
				"GET /api/v1/contract":               http.StatusOK,
				"GET /api/v1/top?dimension=customer": http.StatusOK,
				"POST /api/v1/edges/remove":          http.StatusOK,
			} {
				method, target, _ := strings.Cut(request, " ")
				if actual := call(ctx, method, target); actual.Code != expected {
					t.Errorf("beside %s, %s returned %d %s, expected %d", targetFormat, request, actual.Code, actual.Body, expected)
				}
			}
			cancel()
			close(backend.release)
			clients.Wait()
			if actual := call(t.Context(), http.MethodGet, "/api/v1/top?dimension=src_prefix&limit=7000").Code; actual != http.StatusOK {
				t.Errorf("after the load, a large query returned %d", actual)
			}
		})
	}
}

func TestReadIsRefusedAfterMaxWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx := context.WithValue(t.Context(), queuedReadKey{}, &queuedRead{readQueue: newReadQueue("reads", 1, time.Second)})
		_ = runInQueue(ctx, func() {
			start := time.Now()
			err := runInQueue(ctx, func() { t.Error("a second read ran beside the first") })
			if readStatus(err) != http.StatusTooManyRequests || time.Since(start) != time.Second {
				t.Errorf("the second read returned %v after %s, expected 429 after 1s", err, time.Since(start))
			}
		})
	})
}

func TestQueriesThatScanTablesAreLarge(t *testing.T) {
	for rawQuery, expected := range map[string]bool{
		"dimension=src_prefix&limit=100&region=fra":  true,
		"dimension=src_prefix&key=192.0.2.0/24":      true,
		"dimension=src_prefix&limit=9001":            false,
		"dimension=src_prefix&prefix_length=16":      false,
		"dimension=src_prefix&customer=acme":         false,
		"dimension=customer%2Bsrc_prefix":            false,
		"dimension=customer&key=acme&expand=regions": false,
	} {
		if parameters, _ := url.ParseQuery(rawQuery); isSmallQuery(parameters) != expected {
			t.Errorf("isSmallQuery(%s) = %t", rawQuery, !expected)
		}
	}
}

func TestEmptyListIsNotNull(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		call := newTestServer(&blockingBackend{})
		for _, target := range []string{"/contract", "/status", "/top?dimension=customer"} {
			response := call(t.Context(), http.MethodGet, api.BasePath+target)
			if body := response.Body.String(); strings.Contains(body, "null") || !strings.Contains(body, "[]") {
				t.Errorf("GET %s returned %s, expected empty arrays and no null", target, body)
			}
		}
	})
}
