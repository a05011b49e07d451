package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"sync/atomic"
	"time"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/setup/httpurl"
)

// ExportSamples copies a Parquet file of sample rows to output, given the API's parameters.
func (c *Client) ExportSamples(ctx context.Context, parameters url.Values, output io.Writer) error {
	return c.download(ctx, "/export/samples?"+parameters.Encode(), output)
}

// download copies the reply at path to output. It asks one coordinator after another until one starts to reply,
// and has no limit on the time that the reply then takes.
func (c *Client) download(ctx context.Context, path string, output io.Writer) error {
	request := call{method: http.MethodGet, path: path, timeout: 2 * api.HistoryTimeout, output: output}
	var failures []error
	firstIndex := int(c.preferredIndex.Load())
	for offset := range c.config.URLs {
		index := (firstIndex + offset) % len(c.config.URLs)
		baseURL := c.config.URLs[index]
		_, err := c.send(ctx, request, baseURL)
		if errors.Is(err, errInterrupted) {
			c.preferredIndex.Store(int64((index + 1) % len(c.config.URLs)))
		}
		if err == nil || isFinal(err) || errors.Is(err, errInterrupted) || ctx.Err() != nil {
			return err
		}
		failures = append(failures, fmt.Errorf("%s: %w", httpurl.Redact(baseURL), err))
	}
	return joinFailures(failures)
}

var errInterrupted = errors.New("the export was interrupted")

// A stream can be silent for long, as in a scan of sample rows that matches none. After silenceInterval, its coordinator must
// answer a health check within probeTimeout. The kernel of a paused process still answers TCP keepalives.
const silenceInterval, probeTimeout = 10 * time.Second, 20 * time.Second

// copyStream copies body, which is from the coordinator at baseURL, to output. It calls abort if that coordinator stops responding.
func (c *Client) copyStream(ctx context.Context, output io.Writer, body io.Reader, baseURL string, abort func()) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	reader := &progressReader{Reader: body}
	go func() {
		for ticks := time.Tick(silenceInterval); ctx.Err() == nil; {
			select {
			case <-ctx.Done():
			case <-ticks:
				if !reader.hasProgress.Swap(false) && !c.isResponding(ctx, baseURL) && !reader.hasProgress.Load() {
					cancel(fmt.Errorf("%s has not responded for %s", httpurl.Redact(baseURL), probeTimeout))
					abort()
				}
			}
		}
	}()
	if _, err := io.Copy(output, reader); err != nil {
		return fmt.Errorf("%w: %w", errInterrupted, cmp.Or(context.Cause(ctx), err))
	}
	return nil
}

// isResponding reports whether baseURL answers a health check within probeTimeout, with any status.
func (c *Client) isResponding(ctx context.Context, baseURL string) bool {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, strings.TrimSuffix(baseURL, "/")+"/healthz", nil)
	if err != nil {
		return false
	}
	response, err := c.http.Do(request)
	return err == nil && response.Body.Close() == nil
}

// progressReader sets hasProgress after each read.
type progressReader struct {
	io.Reader
	hasProgress atomic.Bool
}

func (r *progressReader) Read(data []byte) (int, error) {
	defer r.hasProgress.Store(true)
	return r.Reader.Read(data)
}
