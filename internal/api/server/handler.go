// Package server serves the HTTP API of a cluster or a simulation.
package server

import (
	"context"
	"errors"
	"log/slog"
	"math"
	"net/http"
	"net/url"
	"runtime/debug"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"golang.org/x/sync/semaphore"

	"github.com/rivermark/sketchmon/internal/actor"
	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/api/report"
	"github.com/rivermark/sketchmon/internal/api/web"
	"github.com/rivermark/sketchmon/internal/coordinator/alert"
	"github.com/rivermark/sketchmon/internal/errortype"
	"github.com/rivermark/sketchmon/internal/querybudget"
	"github.com/rivermark/sketchmon/internal/stats/pull"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/traffic"
)

const writeTimeout = 30 * time.Second

// Options configures NewHandler. Only Backend is required.
type Options struct {
	Backend api.Backend
	// Admin and Access are nil on a read-only server.
	Admin  api.Admin
	Access api.Access
	Proxy  Proxy
	// Alerts is nil on a server without alerting.
	Alerts *alert.Manager
	// WatchAnswers returns a function that waits until the default answer may have changed. Without it, event streams poll.
	WatchAnswers func() func(context.Context)
	// ReadToken permits reads, and AdminToken everything. Each holds any number of tokens, one per line.
	ReadToken, AdminToken string
	// AnonymousReads permits reads without a token, from this host only.
	AnonymousReads bool
	// LacksConnections, unless nil, reports whether the connections that are left must be kept for admin calls and health checks.
	LacksConnections func() bool
	// Memory limits exports and unsent replies. Without it, only the number of processors does.
	Memory *querybudget.Memory
	// Registry receives the handler's metrics, and is served at /metrics.
	Registry *prometheus.Registry
	Logger   *slog.Logger
}

type server struct {
	Options
	version string
	guard   *guard
	events  batcher
	queries queryQueues
	unusual report.UnusualFinder
	replies *unsentReplies
	// optionalPulls limits the queries that have left their queue for a pull, to maxPulledReadCount.
	optionalPulls *semaphore.Weighted
	// optionalRowReads limits the reads of sample rows that may only improve an answer.
	optionalRowReads *semaphore.Weighted
}

// route is one endpoint.
type route struct {
	// pattern is a method and a path, as http.ServeMux takes them.
	pattern string
	role    role
	// parameters lists the query parameters. Any other is refused, since a misspelled
	// filter would otherwise get the answer to another question.
	parameters []string
	serve      endpoint
}

// endpoint writes a response, or returns an error without having written any of one.
type endpoint func(http.ResponseWriter, *http.Request, url.Values) error

// NewHandler serves the API, /metrics, /healthz, /readyz and the web page. An event stream ends
// only with its request's context, so stop the http.Server with Close, or cancel its BaseContext.
func NewHandler(options Options) http.Handler {
	if options.Registry == nil {
		options.Registry = prometheus.NewRegistry()
	}
	if options.Logger == nil {
		options.Logger = slog.Default()
	}
	if options.Memory == nil {
		options.Memory = querybudget.NewMemory(math.MaxInt64)
	}
	s := &server{
		Options: options, guard: newGuard(options), queries: newQueryQueues(),
		replies: newUnsentReplies(options.Memory.Replies), optionalPulls: semaphore.NewWeighted(maxPulledReadCount),
		optionalRowReads: semaphore.NewWeighted(maxHistoryReadCount),
	}
	if build, ok := debug.ReadBuildInfo(); ok {
		s.version = build.Main.Version
	}
	durations := prometheus.NewHistogramVec(prometheus.HistogramOpts{
		Name:    "sketchmon_api_request_duration_seconds",
		Help:    "Time to answer an HTTP request.",
		Buckets: []float64{0.001, 0.005, 0.02, 0.1, 0.5, 2, 10},
	}, []string{"route", "code"})
	options.Registry.MustRegister(durations)

	mux := http.NewServeMux()
	methodsByPath := map[string][]string{}
	customerEndpoints := s.listCustomerEndpoints()
	for _, route := range s.listRoutes() {
		mux.Handle(route.pattern, promhttp.InstrumentHandlerDuration(
			durations.MustCurryWith(prometheus.Labels{"route": route.pattern}), s.handleRoute(route, customerEndpoints[route.pattern])))
		method, path, _ := strings.Cut(route.pattern, " ")
		methodsByPath[path] = append(methodsByPath[path], method)
	}
	for path, methods := range methodsByPath {
		mux.HandleFunc(path, func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set("Allow", strings.Join(methods, ", "))
			writeProblem(w, errortype.NewProblem(http.StatusMethodNotAllowed, "%s takes %s, not %s", r.URL.Path, w.Header().Get("Allow"), r.Method))
		})
	}
	mux.HandleFunc("/api/", func(w http.ResponseWriter, r *http.Request) {
		writeProblem(w, errortype.NewProblem(http.StatusNotFound, "%s is not an endpoint; %s/openapi.yaml lists them", r.URL.Path, api.BasePath))
	})
	mux.Handle("/", web.NewHandler())
	return mux
}

// handleRoute refuses a token for one customer if customerEndpoint is nil.
func (s *server) handleRoute(route route, customerEndpoint endpoint) http.HandlerFunc {
	selectQueue := s.queries.newSelector(route)
	return func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Cache-Control", "no-store")
		w.Header().Set("X-Content-Type-Options", "nosniff")
		parameters, parseErr := parseParameters(r.URL.RawQuery, route.parameters)
		sender, err := s.guard.authorize(r, route.role)
		if err != nil && (sender.customer == "" || customerEndpoint == nil) {
			writeProblem(w, errortype.ConvertError(err))
			return
		}
		caller, queue := describeCaller(r, sender), selectQueue(parameters)
		if caller.IsPrivileged && queue == s.queries.pulled {
			queue = s.queries.adminPulled
		}
		ctx := context.WithValue(pull.WithCaller(r.Context(), caller), unsentRepliesKey{}, s.replies)
		if route.role == roleAdmin {
			ctx = actor.WithTokenHash(actor.WithName(ctx, sender.name), sender.tokenHash)
		}
		err = s.guard.admit(r.WithContext(ctx), route.role, queue, func(r *http.Request) error {
			if route.role == roleAdmin && s.Admin == nil {
				return errortype.NewProblem(http.StatusNotImplemented, "this server is read-only")
			}
			if parseErr != nil {
				return parseErr
			}
			layer, err := traffic.ParseLayer(parameters.Get("layer"))
			if err != nil {
				return newBadRequest("%v", err)
			}
			r, err = attachBaseVersion(r.WithContext(query.WithLayer(r.Context(), layer)), parameters)
			if err != nil {
				return err
			}
			if sender.customer != "" {
				return s.serveCustomer(customerEndpoint, sender.customer, w, r, parameters)
			}
			return route.serve(w, r, parameters)
		})
		if err == nil {
			return
		}
		// A stream that a panic has cut short must not end as if it were whole.
		if errors.Is(err, errortype.ErrPanicked) && w.Header().Get("Content-Type") != "" {
			panic(http.ErrAbortHandler)
		}
		problem := errortype.ConvertError(err)
		if problem.Status == http.StatusInternalServerError {
			s.Logger.Error("request failed", "route", route.pattern, "error", err)
		}
		writeProblem(w, problem)
	}
}

func parseParameters(rawQuery string, known []string) (url.Values, error) {
	parameters, err := url.ParseQuery(rawQuery)
	if err != nil {
		return nil, newBadRequest("the query string is malformed: %v", err)
	}
	for name, values := range parameters {
		switch {
		case !slices.Contains(known, name):
			return nil, newBadRequest("parameter %q is unknown; this endpoint takes [%s]", name, strings.Join(known, ", "))
		case len(values) > 1 && !slices.Contains([]string{"key", "expand", "label", "top"}, name):
			return nil, newBadRequest("parameter %q is given %d times, and takes one value", name, len(values))
		}
	}
	return parameters, nil
}

// serveJSON returns an endpoint that sends the result of answer, which has timeout to produce it.
// The result of a GET must depend only on its parameters, since identical ones can share it.
func serveJSON[Reply any](timeout time.Duration, answer func(context.Context, *http.Request, url.Values) (Reply, error)) endpoint {
	batches := &batcher{}
	return func(w http.ResponseWriter, r *http.Request, parameters url.Values) (err error) {
		reply := newReply(r.Context())
		defer reply.release()
		compute := func() ([]byte, error) {
			ctx, cancel := context.WithTimeout(r.Context(), timeout)
			defer cancel()
			result, err := answer(ctx, r, parameters)
			if err != nil {
				return nil, err
			}
			_, stop := querybudget.Measure(ctx)
			body, err := api.EncodeJSON(result)
			// The result of a change must reach its caller. A read waits within its queue, which limits the bodies that have no reservation.
			if stop(); err == nil && r.Method == http.MethodGet {
				err = reply.reserve(r.Context(), body)
			}
			if err != nil {
				return nil, err
			}
			return body, nil
		}
		var body []byte
		if r.Method == http.MethodGet {
			// An admin must not share the refusal of a reader's pull.
			body, err = batches.share(r.Context(), strconv.FormatBool(pull.FindCaller(r.Context()).IsPrivileged)+r.URL.RawQuery, compute)
			if err == nil {
				err = reply.reserve(r.Context(), body)
			}
		} else {
			body, err = compute()
		}
		if err == nil {
			writeBody(reply.wrapWriter(w), http.StatusOK, "application/json", body)
		}
		return err
	}
}

func writeBody(w http.ResponseWriter, status int, contentType string, body []byte) {
	w.Header().Set("Content-Type", contentType)
	w.Header().Set("Content-Length", strconv.Itoa(len(body)))
	// The deadline keeps a client that stops reading from holding its slot.
	_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(writeTimeout))
	w.WriteHeader(status)
	_, _ = w.Write(body) // A failed write means that the client has gone.
}

func newBadRequest(format string, arguments ...any) *errortype.Problem {
	return errortype.NewProblem(http.StatusBadRequest, format, arguments...)
}

func writeProblem(w http.ResponseWriter, problem *errortype.Problem) {
	switch problem.Status {
	case http.StatusUnauthorized:
		w.Header().Set("WWW-Authenticate", "Bearer")
	case http.StatusTooManyRequests, http.StatusServiceUnavailable:
		w.Header().Set("Retry-After", "1")
	}
	body, _ := api.EncodeJSON(problem) // A Problem always encodes.
	writeBody(w, problem.Status, errortype.ProblemContentType, body)
}
