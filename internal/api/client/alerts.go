package client

import (
	"context"
	"encoding/json"
	"net/http"
	"net/url"
	"time"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/coordinator/alert"
)

// DryRunAlerts returns what the rules of config would have fired from start to end, which are as in a query and may be empty.
func (c *Client) DryRunAlerts(ctx context.Context, config alert.Config, start, end string) (run alert.DryRun, _ error) {
	parameters := url.Values{}
	for name, value := range map[string]string{"start": start, "end": end} {
		if value != "" {
			parameters.Set(name, value)
		}
	}
	for hasMore := true; hasMore; hasMore = run.End.Before(run.RequestedEnd) {
		body, err := json.Marshal(alert.DryRunRequest{Config: config, Earlier: run.ListHeld()})
		if err != nil {
			return run, err
		}
		next, err := fetch[alert.DryRun](ctx, c, call{
			method: http.MethodPost, path: "/alerts/dry-run?" + parameters.Encode(), contentType: "application/json", body: body, timeout: api.AdminTimeout,
		})
		if err != nil {
			return run, err
		}
		run.Append(next)
		parameters = url.Values{"start": {run.End.Format(time.RFC3339)}, "end": {run.RequestedEnd.Format(time.RFC3339)}}
	}
	run.ApplyFor(config)
	return run, nil
}
