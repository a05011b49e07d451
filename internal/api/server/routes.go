package server

import (
	"cmp"
	"context"
	"net/http"
	"net/url"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/stats/allocator"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/traffic"
)

func (s *server) listRoutes() []route {
	const get, post, put = "GET " + api.BasePath, "POST " + api.BasePath, "PUT " + api.BasePath
	return []route{
		{get + "/count", roleRead, countParameters, serveJSON(api.HistoryTimeout, s.getCount)},
		{get + "/top", roleRead, topParameters, serveJSON(api.HistoryTimeout, s.getAnswer)},
		{get + "/series", roleRead, seriesParameters, serveJSON(api.HistoryTimeout, s.getSeries)},
		{get + "/changes", roleRead, changesParameters, serveJSON(api.HistoryTimeout, s.getChanges)},
		{get + "/unusual", roleRead, unusualParameters, serveJSON(api.HistoryTimeout, s.getUnusual)},
		{get + "/percentile", roleRead, percentileParameters, serveJSON(api.HistoryTimeout, s.getPercentiles)},
		{get + "/export", roleRead, exportParameters, s.serveExport},
		{get + "/export/steps", roleRead, stepExportParameters, s.serveSteps},
		{get + "/export/percentiles", roleRead, allPercentileParameters, s.serveAllPercentiles},
		{get + "/export/samples", roleRead, sampleExportParameters, s.serveSamples},
		{get + "/search", roleRead, []string{"q", "limit"}, serveJSON(api.ReadTimeout, s.getSuggestions)},
		{get + "/choices", roleRead, choicesParameters, serveJSON(api.ReadTimeout, s.getChoices)},
		{get + "/verdict", roleRead, []string{"layer", "epoch", "direction", "all_regions"}, serveJSON(api.HistoryTimeout, s.getVerdict)},
		{get + "/status", roleRead, []string{"layer", "all_regions"}, serveJSON(api.ReadTimeout, s.getStatus)},
		{get + "/fleet", roleRead, fleetParameters, serveJSON(api.HistoryTimeout, s.getFleet)},
		{get + "/explain", roleRead, []string{"direction", "edge"}, serveJSON(api.ReadTimeout, s.getExplanation)},
		{get + "/events", roleRead, []string{"layer"}, s.serveEvents},
		{get + "/edges", roleRead, nil, s.requireNewestCatalog(serveValue(s.Backend.Roster))},
		{post + "/edges", roleAdmin, nil, serveJSON(api.AdminTimeout, s.addEdges)},
		{post + "/edges/update", roleAdmin, nil, serveJSON(api.AdminTimeout, s.updateEdges)},
		{post + "/edges/remove", roleAdmin, nil, serveJSON(api.AdminTimeout, s.removeEdges)},
		{post + "/edges/dates", roleAdmin, []string{"since", "as_of"}, serveJSON(api.AdminTimeout, s.correctDates)},
		{get + "/catalog-version", roleAdmin, nil, serveJSON(api.AdminTimeout, s.getCatalogVersion)},
		{post + "/edges/confirm", roleAdmin, []string{"ignore_unknown", "nothing_lost"}, serveJSON(api.AdminTimeout, s.confirmRoster)},
		{post + "/activation", roleAdmin, []string{"dry_run"}, serveJSON(api.AdminTimeout, s.activateShards)},
		{get + "/regions", roleRead, nil, s.requireNewestCatalog(serveJSON(api.ReadTimeout, s.listRegions))},
		{post + "/regions/move", roleAdmin, nil, serveJSON(api.AdminTimeout, s.moveRegions)},
		{get + "/labels", roleRead, nil, s.requireNewestCatalog(serveJSON(api.ReadTimeout, s.listLabels))},
		{post + "/labels", roleAdmin, nil, serveJSON(api.AdminTimeout, s.setLabels)},
		{get + "/join-tokens", roleAdmin, nil, s.requireNewestCatalog(serveJSON(api.AdminTimeout, s.listJoinTokens))},
		{post + "/join-tokens", roleAdmin, nil, serveJSON(api.AdminTimeout, s.createJoinToken)},
		{post + "/join-tokens/revoke", roleAdmin, []string{"name", "leaked"}, serveJSON(api.AdminTimeout, s.revokeJoinToken)},
		{post + "/relays", roleAdmin, nil, serveJSON(api.AdminTimeout, s.addRelays)},
		{post + "/relays/remove", roleAdmin, nil, serveJSON(api.AdminTimeout, s.removeRelays)},
		{get + "/tokens", roleAdmin, nil, s.requireNewestCatalog(serveJSON(api.AdminTimeout, s.listTokens))},
		{post + "/tokens", roleAdmin, nil, serveJSON(api.AdminTimeout, s.createToken)},
		{post + "/tokens/revoke", roleAdmin, []string{"name"}, serveJSON(api.AdminTimeout, s.revokeToken)},
		{get + "/audit", roleAdmin, []string{"before", "limit"}, serveJSON(api.AdminTimeout, s.listAuditEntries)},
		{get + "/contract", roleRead, nil, s.requireNewestCatalog(serveValue(s.Backend.Contract))},
		{put + "/contract", roleAdmin, []string{"layer", "dry_run", "base_digest"}, serveJSON(api.AdminTimeout, s.setContract)},
		{get + "/customers", roleAdmin, nil, s.requireNewestCatalog(s.exportCustomers)},
		{put + "/customers", roleAdmin, []string{"dry_run", "confirm", "since", "ignore_columns"}, serveJSON(api.AdminTimeout, s.setCustomers)},
		{get + "/alerts", roleRead, []string{"omit"}, serveJSON(api.ReadTimeout, s.getAlerts)},
		{get + "/alerts/history", roleRead, []string{"rule", "key", "before", "limit"}, serveJSON(api.ReadTimeout, s.listFirings)},
		{get + "/alerts/firing", roleRead, []string{"id", "unproved"}, serveJSON(api.ReadTimeout, s.getFiring)},
		// A change that is based on outdated rules would count as overtaken, and so be dropped.
		{put + "/alerts", roleAdmin, nil, s.requireNewestCatalog(serveJSON(api.AdminTimeout, s.setAlerts))},
		{post + "/alerts/dry-run", roleAdmin, []string{"start", "end"}, serveJSON(api.AdminTimeout, s.runAlertsDry)},
		{get + "/profile", roleAdmin, []string{"kind", "seconds"}, serveProfile},
		{get + "/openapi.yaml", rolePublic, nil, serveSpecification},
		{"GET /healthz", rolePublic, nil, serveJSON(api.ReadTimeout, getHealth)},
		{"GET /readyz", rolePublic, nil, serveJSON(statusQueryTimeout, s.getReadiness)},
		{"GET /metrics", roleRead, []string{"layer", "process_only", "top", "key"}, s.serveMetrics},
	}
}

// requireNewestCatalog returns an endpoint whose reply cannot be marked as partial, and which is therefore refused on an outdated copy.
func (s *server) requireNewestCatalog(serve endpoint) endpoint {
	return func(w http.ResponseWriter, r *http.Request, parameters url.Values) error {
		if s.Admin != nil {
			ctx, cancel := context.WithTimeout(r.Context(), api.ReadTimeout)
			defer cancel()
			if err := s.Admin.AwaitCatalog(ctx); err != nil {
				return err
			}
		}
		return serve(w, r, parameters)
	}
}

// serveMetrics leaves the queue before it sends, so that a slow scraper delays no other.
func (s *server) serveMetrics(w http.ResponseWriter, r *http.Request, parameters url.Values) error {
	isProcessOnly, err := parseFlag(parameters, "process_only")
	if err != nil {
		return err
	}
	requested, err := parseKeySelections(parameters)
	if err != nil {
		return err
	}
	var refusal error
	gatherers, layer := prometheus.Gatherers{}, query.FindLayer(r.Context())
	// The scrape of a further layer repeats no metric of the process.
	if layer == traffic.DefaultLayer {
		gatherers = append(gatherers, s.Registry)
	}
	if !isProcessOnly {
		cluster := prometheus.NewRegistry()
		cluster.MustRegister(clusterCollector{s, layer, requested, &refusal})
		gatherers = append(gatherers, cluster)
	}
	gather := prometheus.GathererFunc(sync.OnceValues(gatherers.Gather))
	if err := runInQueue(r.Context(), func() { _, _ = gather() }); err != nil || refusal != nil { // The handler reports an error of gather.
		return cmp.Or(err, refusal)
	}
	_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(writeTimeout))
	promhttp.HandlerFor(gather, promhttp.HandlerOpts{}).ServeHTTP(w, r)
	return nil
}

func serveSpecification(w http.ResponseWriter, _ *http.Request, _ url.Values) error {
	writeBody(w, http.StatusOK, "application/yaml", api.Specification)
	return nil
}

// serveValue returns an endpoint that takes no input.
func serveValue[Reply any](get func(context.Context) (Reply, error)) endpoint {
	return serveJSON(api.ReadTimeout, func(ctx context.Context, _ *http.Request, _ url.Values) (Reply, error) { return get(ctx) })
}

func (s *server) getExplanation(ctx context.Context, _ *http.Request, parameters url.Values) (allocator.EdgeExplanation, error) {
	if parameters.Get("edge") == "" {
		return allocator.EdgeExplanation{}, newBadRequest("explain needs the parameter edge")
	}
	direction, err := traffic.ParseDirection(parameters.Get("direction"))
	if err != nil {
		return allocator.EdgeExplanation{}, newBadRequest("%v", err)
	}
	return s.Backend.Explain(ctx, direction, parameters.Get("edge"))
}
