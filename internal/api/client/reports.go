package client

import (
	"context"
	"net/url"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/api/report"
	"github.com/rivermark/sketchmon/internal/stats/query"
)

// FindChanges returns the keys that differ most between two periods, given the API's parameters.
func (c *Client) FindChanges(ctx context.Context, parameters url.Values) (*report.Changes, error) {
	return get[*report.Changes](ctx, c, "/changes", parameters, api.HistoryTimeout)
}

// ComputePercentiles returns a percentile of customers' five-minute counts, given the API's parameters.
func (c *Client) ComputePercentiles(ctx context.Context, parameters url.Values) (*report.Percentiles, error) {
	return get[*report.Percentiles](ctx, c, "/percentile", parameters, api.HistoryTimeout)
}

// ExportCounts returns the count of every customer, given the API's parameters.
func (c *Client) ExportCounts(ctx context.Context, parameters url.Values) (*query.Answer, error) {
	return get[*query.Answer](ctx, c, "/export", parameters, api.HistoryTimeout)
}

// FindUnusual returns the regions or the customers that are outside their usual range, given the API's parameters.
func (c *Client) FindUnusual(ctx context.Context, parameters url.Values) (*report.Unusual, error) {
	return get[*report.Unusual](ctx, c, "/unusual", parameters, api.HistoryTimeout)
}
