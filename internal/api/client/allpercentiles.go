package client

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"net/url"
	"slices"

	"github.com/rivermark/sketchmon/internal/api/report"
)

// ComputeAllPercentiles returns a percentile of every customer, by descending estimate, given the API's parameters.
func (c *Client) ComputeAllPercentiles(ctx context.Context, parameters url.Values) (merged *report.Percentiles, _ error) {
	var reply bytes.Buffer
	if err := c.download(ctx, "/export/percentiles?"+parameters.Encode(), &reply); err != nil {
		return nil, err
	}
	for decoder, isLast := json.NewDecoder(&reply), false; !isLast; {
		batch := report.PercentileBatch{Percentiles: &report.Percentiles{}}
		if err := decoder.Decode(&batch); err != nil {
			return nil, fmt.Errorf("%w: %w", errInterrupted, err)
		}
		if isLast = batch.IsLast; merged == nil {
			merged = batch.Percentiles
		} else {
			merged.MergeBatch(batch.Percentiles)
		}
	}
	slices.SortFunc(merged.Results, func(a, b report.PercentileResult) int {
		return cmp.Or(cmp.Compare(b.Estimate, a.Estimate), cmp.Compare(a.Key, b.Key))
	})
	return merged, nil
}
