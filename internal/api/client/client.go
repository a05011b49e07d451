package client

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/klauspost/compress/gzip"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/contract"
	"github.com/rivermark/sketchmon/internal/coordinator/alert"
	"github.com/rivermark/sketchmon/internal/stats/allocator"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// Query answers a count request if it has keys, and otherwise a top request.
func (c *Client) Query(ctx context.Context, request query.Request) (*query.Answer, error) {
	return c.QueryParameters(ctx, api.EncodeRequest(request))
}

// QueryParameters is Query with the API's own parameters, which also express relative times.
func (c *Client) QueryParameters(ctx context.Context, parameters url.Values) (*query.Answer, error) {
	path := "/top"
	timeout := api.ReadTimeout
	if len(parameters["key"]) > 0 {
		path = "/count"
	}
	// The timeout also sets when the next coordinator is asked, which would repeat the merge of an older epoch.
	epoch, err := strconv.ParseInt(parameters.Get("epoch"), 10, 64)
	if parameters.Has("start") || parameters.Has("at") || err == nil && api.IsOlderEpoch(traffic.Epoch(epoch), time.Now()) {
		timeout = api.HistoryTimeout
	}
	return get[*query.Answer](ctx, c, path, parameters, timeout)
}

// Series returns counts over time, given the API's parameters.
func (c *Client) Series(ctx context.Context, parameters url.Values) (api.Series, error) {
	return get[api.Series](ctx, c, "/series", parameters, api.HistoryTimeout)
}

// Status returns the view of the first coordinator that responds, with or without a quorum.
// It prefers one that knows its shard's members, which a replacement does not until it has joined.
func (c *Client) Status(ctx context.Context) (api.Status, error) { return c.StatusParameters(ctx, nil) }

// StatusParameters is Status with the API's parameters.
func (c *Client) StatusParameters(ctx context.Context, parameters url.Values) (api.Status, error) {
	hasMembers := func(status api.Status) bool {
		return slices.ContainsFunc(status.Shards, func(shard api.ShardStatus) bool { return len(shard.Coordinators) > 0 })
	}
	status, err := get[api.Status](ctx, c, "/status", parameters, api.ReadTimeout)
	if err == nil && !hasMembers(status) && len(c.config.URLs) > 1 {
		replies := c.readStatuses(ctx, c.config.URLs)
		if index := slices.IndexFunc(replies, hasMembers); index >= 0 {
			return replies[index], nil
		}
	}
	return status, err
}

// Fleet returns the load, work and coverage of regions or edges, given the API's parameters.
func (c *Client) Fleet(ctx context.Context, parameters url.Values) (api.FleetView, error) {
	return get[api.FleetView](ctx, c, "/fleet", parameters, api.HistoryTimeout)
}

// Explain returns the current plan of the named edge.
func (c *Client) Explain(ctx context.Context, direction traffic.Direction, edge string) (allocator.EdgeExplanation, error) {
	return get[allocator.EdgeExplanation](ctx, c, "/explain", url.Values{"direction": {direction.String()}, "edge": {edge}}, api.ReadTimeout)
}

// Roster returns the enrolled edges by ascending ID.
func (c *Client) Roster(ctx context.Context) ([]traffic.Edge, error) {
	return get[[]traffic.Edge](ctx, c, "/edges", nil, api.ReadTimeout)
}

// RemoveEdges revokes the credentials of the named edges.
func (c *Client) RemoveEdges(ctx context.Context, names []string) error {
	return c.sendNames(ctx, "/edges/remove", names)
}

// CorrectDates states when the traffic of the named edges began or ended, given the API's parameter since or as_of.
func (c *Client) CorrectDates(ctx context.Context, names []string, parameters url.Values) error {
	return c.sendNames(ctx, "/edges/dates?"+parameters.Encode(), names)
}

func (c *Client) sendNames(ctx context.Context, path string, names []string) error {
	for batch := range slices.Chunk(names, api.MaxEdgeBatchSize) {
		if _, err := sendJSON[[]string](ctx, c, http.MethodPost, path, batch); err != nil {
			return err
		}
	}
	return nil
}

// UpdateEdges changes the region or the peak packet rate of enrolled edges. RotateCredentials changes their tokens.
func (c *Client) UpdateEdges(ctx context.Context, updates []api.EdgeUpdate) (enrollments []api.Enrollment, _ error) {
	for batch := range slices.Chunk(updates, api.MaxEdgeBatchSize) {
		updated, err := sendJSON[[]api.Enrollment](ctx, c, http.MethodPost, "/edges/update", batch)
		if err != nil {
			return nil, err
		}
		enrollments = append(enrollments, updated...)
	}
	return enrollments, nil
}

// ConfirmRosterWithOptions states that the roster is current after a recovery, and returns it.
func (c *Client) ConfirmRosterWithOptions(ctx context.Context, options api.ConfirmationOptions) ([]traffic.Edge, error) {
	path := fmt.Sprintf("/edges/confirm?ignore_unknown=%t", options.IgnoresUnknown)
	if options.IsNothingLost {
		path += "&nothing_lost=true"
	}
	return sendChange[[]traffic.Edge](ctx, c, call{method: http.MethodPost, path: path})
}

// Contract returns the newest accepted contract.
func (c *Client) Contract(ctx context.Context) (contract.Contract, error) {
	return get[contract.Contract](ctx, c, "/contract", nil, api.ReadTimeout)
}

// SetContract returns the cost of a contract, and adopts it unless isDryRun.
func (c *Client) SetContract(ctx context.Context, proposed contract.Contract, isDryRun bool) (api.ContractChange, error) {
	return sendJSON[api.ContractChange](ctx, c, http.MethodPut, fmt.Sprintf("/contract?dry_run=%t", isDryRun), proposed)
}

// EditContract is SetContract for the contract that edit makes of the newest one. It fails
// with errortype.ErrConflict if another call changes the contract in between. The cost is that of the layer of ctx.
func (c *Client) EditContract(ctx context.Context, edit func(*contract.Contract) error, isDryRun bool) (api.ContractChange, error) {
	body, err := c.sendToAny(ctx, call{method: http.MethodGet, path: "/contract", timeout: api.ReadTimeout})
	if err != nil {
		return api.ContractChange{}, err
	}
	var proposed contract.Contract
	if err := json.Unmarshal(body, &proposed); err != nil {
		return api.ContractChange{}, fmt.Errorf("decode the contract: %w", err)
	}
	if err := edit(&proposed); err != nil {
		return api.ContractChange{}, err
	}
	path := fmt.Sprintf("/contract?dry_run=%t&base_digest=%s", isDryRun, api.ComputeDigest(body))
	if layer := query.FindLayer(ctx); layer != traffic.DefaultLayer {
		path += "&layer=" + url.QueryEscape(string(layer))
	}
	return sendJSON[api.ContractChange](ctx, c, http.MethodPut, path, proposed)
}

// SetCustomers is ChangeCustomers with no options.
func (c *Client) SetCustomers(ctx context.Context, csv []byte) (api.CustomerMap, error) {
	change, err := c.ChangeCustomers(ctx, csv, api.CustomerMapOptions{})
	return change.CustomerMap, err
}

const gzipMagic = "\x1f\x8b"

// ChangeCustomers replaces the customer map with the one in csv, which may be gzip-compressed. It compresses one that is too large to send.
func (c *Client) ChangeCustomers(ctx context.Context, csv []byte, options api.CustomerMapOptions) (api.CustomerMapChange, error) {
	path := fmt.Sprintf("/customers?dry_run=%t&confirm=%t", options.IsDryRun, options.IsConfirmed)
	if len(options.IgnoredColumns) > 0 {
		path += "&ignore_columns=" + url.QueryEscape(strings.Join(options.IgnoredColumns, ","))
	}
	if !options.Since.IsZero() {
		path += "&since=" + options.Since.UTC().Format(time.RFC3339Nano)
	}
	if len(csv) > api.MaxCustomerMapBytes && !bytes.HasPrefix(csv, []byte(gzipMagic)) {
		var compressed bytes.Buffer
		writer := gzip.NewWriter(&compressed)
		_, err := writer.Write(csv)
		if err = errors.Join(err, writer.Close()); err != nil {
			return api.CustomerMapChange{}, err
		}
		csv = compressed.Bytes()
	}
	return sendChange[api.CustomerMapChange](ctx, c, call{method: http.MethodPut, path: path, contentType: "text/csv", body: csv})
}

// ExportCustomers returns the newest accepted customer map as CSV.
func (c *Client) ExportCustomers(ctx context.Context) ([]byte, error) {
	return c.sendToAny(ctx, call{method: http.MethodGet, path: "/customers", timeout: api.AdminTimeout})
}

// Alerts returns the alert rules and the alerts that fire or were recently resolved.
func (c *Client) Alerts(ctx context.Context) (alert.State, error) {
	return get[alert.State](ctx, c, "/alerts", nil, api.ReadTimeout)
}

// ListFirings returns past and current firings, from the newest.
func (c *Client) ListFirings(ctx context.Context, selection alert.FiringQuery) ([]alert.Alert, error) {
	parameters := url.Values{"rule": {selection.Rule}, "key": {selection.Key}, "before": {selection.Before}, "limit": {fmt.Sprint(selection.Limit)}}
	return get[[]alert.Alert](ctx, c, "/alerts/history", parameters, api.ReadTimeout)
}

// ReadFiring returns one firing, with its evidence and its filter rules.
func (c *Client) ReadFiring(ctx context.Context, id string) (alert.FiringReport, error) {
	return get[alert.FiringReport](ctx, c, "/alerts/firing", url.Values{"id": {id}}, api.ReadTimeout)
}

// SetAlerts replaces the alert configuration.
func (c *Client) SetAlerts(ctx context.Context, config alert.Config) (alert.State, error) {
	body, err := json.Marshal(config)
	if err != nil {
		return alert.State{}, err
	}
	current, err := c.Alerts(ctx)
	if err != nil {
		return alert.State{}, err
	}
	return sendChange[alert.State](ctx, c, call{
		method: http.MethodPut, path: "/alerts", contentType: "application/json", body: body, baseVersion: fmt.Sprint(current.ConfigVersion),
	})
}

func get[Reply any](ctx context.Context, c *Client, path string, parameters url.Values, timeout time.Duration) (Reply, error) {
	return fetch[Reply](ctx, c, call{method: http.MethodGet, path: path + "?" + parameters.Encode(), timeout: timeout})
}

func sendJSON[Reply any](ctx context.Context, c *Client, method, path string, value any) (reply Reply, err error) {
	body, err := json.Marshal(value)
	if err != nil {
		return reply, err
	}
	return sendChange[Reply](ctx, c, call{method: method, path: path, contentType: "application/json", body: body})
}

// sendChange makes an admin call whose delayed copies cannot undo a later one. Its baseVersion defaults to the catalog's.
func sendChange[Reply any](ctx context.Context, c *Client, change call) (reply Reply, _ error) {
	if change.baseVersion == "" {
		version, err := get[uint64](ctx, c, "/catalog-version", nil, api.ReadTimeout)
		if err != nil {
			return reply, err
		}
		change.baseVersion = fmt.Sprint(version)
	}
	change.timeout = api.AdminTimeout
	return fetch[Reply](ctx, c, change)
}
