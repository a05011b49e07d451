package client

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"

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
	for offset := range c.config.URLs {
		baseURL := c.config.URLs[(int(c.preferredIndex.Load())+offset)%len(c.config.URLs)]
		_, err := c.send(ctx, request, baseURL)
		if err == nil || isFinal(err) || errors.Is(err, errInterrupted) || ctx.Err() != nil {
			return err
		}
		failures = append(failures, fmt.Errorf("%s: %w", httpurl.Redact(baseURL), err))
	}
	return joinFailures(failures)
}

var errInterrupted = errors.New("the export was interrupted")
