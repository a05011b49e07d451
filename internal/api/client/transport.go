// Package client calls the HTTP API of a cluster, and fails over between its coordinators.
package client

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"mime"
	"net/http"
	"net/http/httptrace"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/errortype"
	"github.com/rivermark/sketchmon/internal/setup/httpurl"
	"github.com/rivermark/sketchmon/internal/setup/pki"
)

// ErrUnreachable indicates that no coordinator sent an HTTP response.
var ErrUnreachable = errors.New("no coordinator is reachable")

const (
	// A read also asks the next coordinator after twice the time of the last reply, within these percentages of its timeout.
	// With a fixed delay, the clients of a slow cluster multiply its load, and keep it slow. See journal/new-leader-work.md.
	minHedgePercent, maxHedgePercent = 10, 80
	// timeoutMargin lets a coordinator report its own timeout before the client's expires.
	timeoutMargin = 2 * time.Second
	// maxIdleConnections is per coordinator, and lets concurrent callers reuse connections.
	maxIdleConnections = 256
)

// Client is safe for concurrent use. A call that a coordinator refuses returns an
// *errortype.Problem, which matches the sentinel errors listed at api.Backend.
type Client struct {
	config Config
	http   *http.Client
	// preferredIndex is the index in config.URLs of the coordinator that last answered.
	preferredIndex atomic.Int64
	// lastReplyPercent is the duration of the last read that a coordinator has answered or refused, as a percentage of its timeout.
	lastReplyPercent atomic.Int64
}

// New returns a client. It makes no connection yet.
func New(config Config) (*Client, error) {
	if err := config.Validate(); err != nil {
		return nil, err
	}
	transport := &http.Transport{
		Proxy:               http.ProxyFromEnvironment,
		DialContext:         config.Dial,
		MaxIdleConnsPerHost: maxIdleConnections,
		IdleConnTimeout:     time.Minute,
		Protocols:           new(http.Protocols),
	}
	// In HTTP/1.1, a request that times out closes its connection. HTTP/2 would reuse a dead one.
	transport.Protocols.SetHTTP1(true)
	if config.Authority != "" {
		var err error
		if transport.TLSClientConfig, err = pki.NewClientConfig([]byte(config.Authority)); err != nil {
			return nil, err
		}
	}
	return &Client{config: config, http: &http.Client{Transport: transport, CheckRedirect: httpurl.CheckRedirect}}, nil
}

// Config returns the configuration with which the client was made.
func (c *Client) Config() Config { return c.config }

// Close closes the idle connections.
func (c *Client) Close() { c.http.CloseIdleConnections() }

// call is one request to whichever coordinator answers.
type call struct {
	method      string
	path        string // relative to api.BasePath, with its query
	contentType string
	body        []byte
	// timeout is how long the coordinator's handler waits for its backend.
	timeout time.Duration
	// baseVersion is the value of api.BaseVersionHeader, or empty.
	baseVersion string
	// output, unless nil, gets a reply that is a Parquet file or JSON lines, for as long as the coordinator responds.
	output io.Writer
}

type attempt struct {
	index int
	body  []byte
	err   error
}

// fetch makes a call and decodes its JSON reply.
func fetch[Reply any](ctx context.Context, c *Client, call call) (reply Reply, err error) {
	body, err := c.sendToAny(ctx, call)
	if err != nil {
		return reply, err
	}
	if err := json.Unmarshal(body, &reply); err != nil {
		return reply, fmt.Errorf("decode the coordinator's reply: %w", err)
	}
	return reply, nil
}

// sendToAny returns the first successful reply, or the first refusal that any coordinator would
// repeat. A slow read also goes to the next coordinator; a change goes to one at a time.
func (c *Client) sendToAny(ctx context.Context, call call) ([]byte, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	urls := c.config.URLs
	firstIndex := int(c.preferredIndex.Load())
	attempts := make(chan attempt, len(urls))
	var failures []error
	for startedCount := 0; len(failures) < len(urls); startedCount++ {
		var hedge <-chan time.Time
		if startedCount < len(urls) {
			index := (firstIndex + startedCount) % len(urls)
			go func() {
				start := time.Now()
				body, err := c.send(ctx, call, urls[index])
				if _, isRefused := errors.AsType[*errortype.Problem](err); call.method == http.MethodGet && (err == nil || isRefused) {
					c.lastReplyPercent.Store(int64(100 * time.Since(start) / call.timeout))
				}
				attempts <- attempt{index, body, err}
			}()
			if call.method == http.MethodGet {
				hedge = time.After(call.timeout * time.Duration(min(max(2*c.lastReplyPercent.Load(), minHedgePercent), maxHedgePercent)) / 100)
			}
		}
		select {
		case <-hedge:
		case result := <-attempts:
			if ctx.Err() != nil {
				return nil, ctx.Err()
			}
			if result.err == nil || isFinal(result.err) {
				c.preferredIndex.Store(int64(result.index))
				return result.body, result.err
			}
			failures = append(failures, fmt.Errorf("%s: %w", httpurl.Redact(urls[result.index]), result.err))
		}
	}
	return nil, joinFailures(failures)
}

// joinFailures returns the error of a call that every coordinator has failed.
func joinFailures(failures []error) error {
	err := errors.Join(failures...)
	if _, isRefused := errors.AsType[*errortype.Problem](err); isRefused {
		return err
	}
	return fmt.Errorf("%w:\n%w", ErrUnreachable, err)
}

func isFinal(err error) bool {
	problem, ok := errors.AsType[*errortype.Problem](err)
	return ok && problem.Status != http.StatusTooManyRequests &&
		(problem.Status < http.StatusInternalServerError || problem.Status == http.StatusNotImplemented ||
			errors.Is(problem, errortype.ErrShardUnconfirmed) || errors.Is(problem, errortype.ErrPanicked))
}

// limitPhases returns a context for one request, in which the handshakes and the reply each have timeout. The name
// lookup has the limits of the system's resolver, which waits 5 s for each silent name server and search domain.
func limitPhases(ctx context.Context, timeout time.Duration) (context.Context, *time.Timer, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	timer := time.AfterFunc(timeout, func() { cancel(context.DeadlineExceeded) })
	trace := &httptrace.ClientTrace{
		DNSStart: func(httptrace.DNSStartInfo) { timer.Stop() },
		DNSDone:  func(httptrace.DNSDoneInfo) { timer.Reset(timeout) },
		GotConn:  func(httptrace.GotConnInfo) { timer.Reset(timeout) },
	}
	return httptrace.WithClientTrace(ctx, trace), timer, func() { timer.Stop(); cancel(nil) }
}

// userAgent tells a coordinator that this client is not one of an earlier release, which sends Go's default.
const userAgent = "sketchmon"

func (c *Client) send(callerContext context.Context, call call, baseURL string) ([]byte, error) {
	ctx, timer, cancel := limitPhases(callerContext, call.timeout+timeoutMargin)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, call.method,
		strings.TrimSuffix(baseURL, "/")+api.BasePath+call.path, bytes.NewReader(call.body))
	if err != nil {
		return nil, err
	}
	request.Header.Set("User-Agent", userAgent)
	if call.contentType != "" {
		request.Header.Set("Content-Type", call.contentType)
	}
	if call.baseVersion != "" {
		request.Header.Set(api.BaseVersionHeader, call.baseVersion)
	}
	if c.config.Token != "" {
		request.Header.Set("Authorization", "Bearer "+c.config.Token)
	}
	response, err := c.http.Do(request)
	if err != nil {
		return nil, errors.Unwrap(err) // Drop *url.Error, which repeats a URL of up to 1,000 keys.
	}
	defer response.Body.Close()
	// A proxy can add parameters, such as charset. A malformed header gives no media type.
	contentType, _, _ := mime.ParseMediaType(response.Header.Get("Content-Type"))
	if call.output != nil && (contentType == api.ParquetContentType || contentType == api.JSONLinesContentType) && response.StatusCode == http.StatusOK {
		timer.Stop()
		return nil, c.copyStream(callerContext, call.output, response.Body, baseURL, cancel)
	}
	body, err := io.ReadAll(response.Body)
	problem := new(errortype.Problem)
	switch {
	case err != nil:
		return nil, err
	case (contentType == "application/json" || contentType == "text/csv") && response.StatusCode == http.StatusOK:
		return body, nil
	case contentType == errortype.ProblemContentType && json.Unmarshal(body, problem) == nil && problem.Status == response.StatusCode:
		return nil, problem
	// A proxy refuses these for the size of the request, so the coordinators behind it are not unreachable.
	case slices.Contains([]int{http.StatusRequestEntityTooLarge, http.StatusRequestURITooLong, http.StatusRequestHeaderFieldsTooLarge}, response.StatusCode):
		return nil, errortype.NewProblem(response.StatusCode, "a proxy before %s refused the request with %s; raise its limit", httpurl.Redact(baseURL), response.Status)
	default:
		return nil, fmt.Errorf("the response %s is not a coordinator's, and may be a proxy's: %.200q", response.Status, body)
	}
}
