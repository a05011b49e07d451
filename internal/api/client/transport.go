// Package client calls the HTTP API of a cluster, and fails over between its coordinators.
package client

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/pki"
)

// ErrUnreachable indicates that no coordinator sent an HTTP response.
var ErrUnreachable = errors.New("no coordinator is reachable")

const (
	// hedgeDelay is how long a read waits for one coordinator before it also asks the next.
	hedgeDelay = 500 * time.Millisecond
	// timeoutMargin lets a coordinator report its own timeout before the client's expires.
	timeoutMargin = 2 * time.Second
	// maxIdleConnections is per coordinator, and lets concurrent callers reuse connections.
	maxIdleConnections = 256
	maxProblemBytes    = 64 << 10
)

// Client is safe for concurrent use. A call that a coordinator refuses returns an
// *api.Problem, which matches the sentinel errors listed at api.Backend.
type Client struct {
	config Config
	http   *http.Client
	// preferredIndex is the index in config.URLs of the coordinator that last answered.
	preferredIndex atomic.Int64
}

// New returns a client. It makes no connection yet.
func New(config Config) (*Client, error) {
	if err := config.Validate(); err != nil {
		return nil, err
	}
	transport := &http.Transport{
		Proxy:               http.ProxyFromEnvironment,
		MaxIdleConnsPerHost: maxIdleConnections,
		IdleConnTimeout:     time.Minute,
	}
	if config.Authority != "" {
		var err error
		if transport.TLSClientConfig, err = pki.NewClientConfig([]byte(config.Authority)); err != nil {
			return nil, err
		}
	}
	return &Client{config: config, http: &http.Client{Transport: transport}}, nil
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
	// headerTimeout limits each coordinator's time to begin its response.
	headerTimeout time.Duration
}

type attempt struct {
	index    int
	response *http.Response
	err      error
}

// open returns the first successful response, or the first refusal that any coordinator
// would repeat. Reads overlap after hedgeDelay; changes go to one coordinator at a time.
// The attempts that are still running end with ctx, which the caller must cancel.
func (c *Client) open(ctx context.Context, call call) (*http.Response, error) {
	attempts := make(chan attempt)
	firstIndex := int(c.preferredIndex.Load())
	var failures []error
	for startedCount := 0; len(failures) < len(c.config.URLs); {
		var hedge <-chan time.Time
		if startedCount < len(c.config.URLs) {
			go c.runAttempt(ctx, call, (firstIndex+startedCount)%len(c.config.URLs), attempts)
			startedCount++
			if call.method == http.MethodGet {
				hedge = time.After(hedgeDelay)
			}
		}
		select {
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		case <-hedge:
		case result := <-attempts:
			if result.err == nil || isFinal(result.err) {
				c.preferredIndex.Store(int64(result.index))
				return result.response, result.err
			}
			failures = append(failures, fmt.Errorf("%s: %w", c.config.URLs[result.index], result.err))
		}
	}
	err := errors.Join(failures...)
	if _, isRefused := errors.AsType[*api.Problem](err); isRefused {
		return nil, err
	}
	return nil, fmt.Errorf("%w:\n%w", ErrUnreachable, err)
}

func isFinal(err error) bool {
	problem, ok := errors.AsType[*api.Problem](err)
	return ok && problem.Status != http.StatusTooManyRequests &&
		(problem.Status < http.StatusInternalServerError || problem.Status == http.StatusNotImplemented)
}

func (c *Client) runAttempt(ctx context.Context, call call, index int, attempts chan<- attempt) {
	response, err := c.send(ctx, call, c.config.URLs[index])
	select {
	case attempts <- attempt{index, response, err}:
	case <-ctx.Done():
		if err == nil {
			response.Body.Close()
		}
	}
}

func (c *Client) send(ctx context.Context, call call, baseURL string) (*http.Response, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	timer := time.AfterFunc(call.headerTimeout+timeoutMargin, func() {
		cancel(fmt.Errorf("no response within %s", call.headerTimeout+timeoutMargin))
	})
	defer timer.Stop()
	request, err := http.NewRequestWithContext(ctx, call.method,
		strings.TrimSuffix(baseURL, "/")+api.BasePath+call.path, bytes.NewReader(call.body))
	if err != nil {
		return nil, err
	}
	if call.contentType != "" {
		request.Header.Set("Content-Type", call.contentType)
	}
	if c.config.Token != "" {
		request.Header.Set("Authorization", "Bearer "+c.config.Token)
	}
	response, err := c.http.Do(request)
	if err != nil {
		return nil, errors.Unwrap(err) // Drop *url.Error, which repeats a URL of up to 1,000 keys.
	}
	if response.StatusCode < http.StatusMultipleChoices {
		return response, nil
	}
	defer response.Body.Close()
	body, _ := io.ReadAll(io.LimitReader(response.Body, maxProblemBytes))
	problem := new(api.Problem)
	if response.Header.Get("Content-Type") != api.ProblemContentType || json.Unmarshal(body, problem) != nil {
		return nil, fmt.Errorf("unexpected response %s: %.200q", response.Status, body)
	}
	return nil, problem
}

// fetch makes a call and decodes its JSON reply.
func fetch[Reply any](ctx context.Context, c *Client, call call) (Reply, error) {
	var reply Reply
	ctx, cancel := context.WithTimeout(ctx, time.Duration(len(c.config.URLs)+1)*(call.headerTimeout+timeoutMargin))
	defer cancel()
	response, err := c.open(ctx, call)
	if err != nil {
		return reply, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err == nil {
		err = json.Unmarshal(body, &reply)
	}
	if err != nil {
		return reply, fmt.Errorf("read the response of %s: %w", response.Request.URL.Host, err)
	}
	return reply, nil
}
