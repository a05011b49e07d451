package server

import (
	"cmp"
	"context"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"github.com/rivermark/sketchmon/internal/coordinator/alert"
	"github.com/rivermark/sketchmon/internal/stats/signature"
)

func (s *server) listFirings(ctx context.Context, _ *http.Request, parameters url.Values) ([]alert.Alert, error) {
	if s.Alerts == nil {
		return nil, errNoAlerting
	}
	limit, err := strconv.Atoi(cmp.Or(parameters.Get("limit"), "0"))
	if err != nil {
		return nil, newBadRequest("limit %q is not an integer", parameters.Get("limit"))
	}
	return s.Alerts.ListFirings(ctx, alert.FiringQuery{Rule: parameters.Get("rule"), Key: parameters.Get("key"), Before: parameters.Get("before"), Limit: limit})
}

func (s *server) getFiring(ctx context.Context, _ *http.Request, parameters url.Values) (alert.FiringReport, error) {
	if s.Alerts == nil {
		return alert.FiringReport{}, errNoAlerting
	}
	if parameters.Get("id") == "" {
		return alert.FiringReport{}, newBadRequest("this endpoint needs the parameter id")
	}
	acceptsUnproved, err := parseFlag(parameters, "unproved")
	if err != nil {
		return alert.FiringReport{}, err
	}
	firing, err := s.Alerts.ReadFiring(ctx, parameters.Get("id"))
	return alert.FiringReport{
		Alert: firing, Nftables: firing.FormatRules(signature.Nftables, acceptsUnproved), Flowspec: firing.FormatRules(signature.Flowspec, acceptsUnproved),
	}, err
}

func (s *server) runAlertsDry(ctx context.Context, r *http.Request, parameters url.Values) (alert.DryRun, error) {
	if s.Alerts == nil {
		return alert.DryRun{}, errNoAlerting
	}
	var request alert.DryRunRequest
	now := s.Alerts.ReadClock()
	end, endErr := s.parseQueryTime(ctx, "end", cmp.Or(parameters.Get("end"), "now"), now)
	start, startErr := s.parseQueryTime(ctx, "start", cmp.Or(parameters.Get("start"), end.Add(-time.Hour).Format(time.RFC3339)), now)
	if err := cmp.Or(endErr, startErr, decodeBody(r, &request)); err != nil {
		return alert.DryRun{}, err
	}
	return s.Alerts.RunDry(ctx, request, start, end)
}
