package server

import (
	"context"
	"net/http"
	"net/url"

	"github.com/rivermark/sketchmon/internal/api/report"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/traffic"
)

var unusualParameters = []string{"layer", "dimension", "measure", "direction", "epoch"}

func (s *server) getUnusual(ctx context.Context, _ *http.Request, parameters url.Values) (*report.Unusual, error) {
	dimension := parameters.Get("dimension")
	if dimension != traffic.RegionAttribute && dimension != traffic.Customer.String() {
		return nil, newBadRequest("dimension %q is not one of region, customer", dimension)
	}
	selection, err := decodeRequest(parameters)
	if err != nil {
		return nil, err
	}
	request := report.UnusualRequest{
		Layer: query.FindLayer(ctx), Epoch: s.Backend.ChooseDefaultEpoch(), Direction: selection.Direction, Measure: selection.Measure, IsByCustomer: selection.Grouping == "",
	}
	if selection.Epoch != nil {
		request.Epoch = *selection.Epoch
	}
	return s.unusual.FindUnusual(ctx, s.Backend, request)
}
