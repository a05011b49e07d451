package server

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/contract"
	"github.com/rivermark/sketchmon/internal/coordinator/alert"
	"github.com/rivermark/sketchmon/internal/errortype"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// maxJSONBytes limits a request body.
const maxJSONBytes = 8 << 20

func (s *server) addEdges(ctx context.Context, r *http.Request, _ url.Values) ([]api.Enrollment, error) {
	edges, err := decodeBatch[api.NewEdge](r)
	if err != nil {
		return nil, err
	}
	isListed := map[string]bool{}
	for _, edge := range edges {
		if err := cmp.Or(edge.Validate(), checkTokenHash(edge.Name, edge.TokenHash), addName(isListed, edge.Name)); err != nil {
			return nil, newBadRequest("%v", err)
		}
	}
	return s.Admin.AddEdges(ctx, edges)
}

func (s *server) updateEdges(ctx context.Context, r *http.Request, _ url.Values) ([]api.Enrollment, error) {
	updates, err := decodeBatch[api.EdgeUpdate](r)
	if err != nil {
		return nil, err
	}
	isListed := map[string]bool{}
	for _, update := range updates {
		err := cmp.Or(update.Validate(), addName(isListed, update.Name))
		if err == nil && update.TokenHash != nil {
			err = checkTokenHash(update.Name, update.TokenHash)
		}
		if err != nil {
			return nil, newBadRequest("%v", err)
		}
	}
	return s.Admin.UpdateEdges(ctx, updates)
}

func checkTokenHash(name string, hash []byte) error {
	if len(hash) != sha256.Size {
		return fmt.Errorf("token_hash of edge %q has %d bytes, expected %d", name, len(hash), sha256.Size)
	}
	return nil
}

// addName adds the name of an edge to isListed, and fails if it was there.
func addName(isListed map[string]bool, name string) error {
	if isListed[name] {
		return fmt.Errorf("edge %q is listed twice", name)
	}
	isListed[name] = true
	return nil
}

func (s *server) confirmRoster(ctx context.Context, _ *http.Request, parameters url.Values) ([]traffic.Edge, error) {
	ignoresUnknown, unknownErr := parseFlag(parameters, "ignore_unknown")
	isNothingLost, lostErr := parseFlag(parameters, "nothing_lost")
	if err := cmp.Or(unknownErr, lostErr); err != nil {
		return nil, err
	}
	if !ignoresUnknown {
		if err := s.checkUnknownCallers(ctx); err != nil {
			return nil, err
		}
	}
	if err := s.Admin.ConfirmRoster(ctx, api.ConfirmationOptions{IgnoresUnknown: ignoresUnknown, IsNothingLost: isNothingLost}); err != nil {
		return nil, err
	}
	return s.Backend.Roster(ctx)
}

// parseFlag returns the value of a Boolean parameter that is false by default.
func parseFlag(parameters url.Values, name string) (bool, error) {
	value, err := strconv.ParseBool(parameters.Get(name))
	if err != nil && parameters.Has(name) {
		return false, newBadRequest("%s %q is not true or false", name, parameters.Get(name))
	}
	return value, nil
}

func (s *server) removeEdges(ctx context.Context, r *http.Request, _ url.Values) ([]string, error) {
	names, err := decodeBatch[string](r)
	if err != nil {
		return nil, err
	}
	return names, s.Admin.RemoveEdges(ctx, names)
}

func (s *server) correctDates(ctx context.Context, r *http.Request, parameters url.Values) (_ []string, err error) {
	var correction api.DateCorrection
	now := time.Now()
	switch {
	case parameters.Has("since") == parameters.Has("as_of"):
		err = newBadRequest("a correction needs exactly one of the parameters since and as_of")
	case parameters.Has("since"):
		correction.Since, err = parseTime("since", parameters.Get("since"), now)
	default:
		correction.AsOf, err = parseTime("as_of", parameters.Get("as_of"), now)
	}
	if _, isAge := parseOffset(parameters.Get("since") + parameters.Get("as_of")); isAge {
		correction.AgeOrigin = now
	}
	if err == nil {
		correction.Names, err = decodeBatch[string](r)
	}
	if err != nil {
		return nil, err
	}
	return correction.Names, s.Admin.CorrectDates(ctx, correction)
}

func (s *server) getCatalogVersion(ctx context.Context, _ *http.Request, _ url.Values) (uint64, error) {
	return s.Admin.CatalogVersion(ctx)
}

// unversionedChanges cannot undo a later change. A join token's name is never reused, and its revocation is final.
// An activation names its generations. A delayed revocation of a named token can only revoke its replacement, which grants nothing.
var unversionedChanges = []string{
	api.BasePath + "/tokens", api.BasePath + "/tokens/revoke",
	api.BasePath + "/join-tokens", api.BasePath + "/join-tokens/revoke", api.BasePath + "/activation", api.BasePath + "/alerts/dry-run",
}

// attachBaseVersion returns r with the value of api.BaseVersionHeader in its context. A change that could overwrite
// another needs the header, because a delayed request has the same bytes as a new one.
func attachBaseVersion(r *http.Request, parameters url.Values) (*http.Request, error) {
	text := r.Header.Get(api.BaseVersionHeader)
	if text == "" {
		isDryRun, err := parseFlag(parameters, "dry_run")
		if err != nil || isDryRun || r.Method == http.MethodGet || r.Method == http.MethodHead || slices.Contains(unversionedChanges, r.URL.Path) {
			return r, err
		}
		return nil, errortype.NewProblem(http.StatusPreconditionRequired,
			"this change needs the header %s, with the value of GET %s/catalog-version, or for the alerts with their config_version", api.BaseVersionHeader, api.BasePath)
	}
	version, err := strconv.ParseUint(text, 10, 64)
	if err != nil {
		return nil, newBadRequest("header %s %q is not a version number", api.BaseVersionHeader, text)
	}
	return r.WithContext(api.WithBaseVersion(r.Context(), version)), nil
}

func (s *server) setContract(ctx context.Context, r *http.Request, parameters url.Values) (api.ContractChange, error) {
	isDryRun, err := parseFlag(parameters, "dry_run")
	if err != nil {
		return api.ContractChange{}, err
	}
	var proposed contract.Contract
	if err := decodeBody(r, &proposed); err != nil {
		return api.ContractChange{}, err
	}
	if err := proposed.Validate(); err != nil {
		return api.ContractChange{}, newBadRequest("the contract is invalid: %v", err)
	}
	for index, watch := range proposed.Watches {
		proposed.Watches[index].Key = query.NormalizeKey(watch.Dimension, watch.Key)
	}
	options := api.ContractOptions{IsDryRun: isDryRun, BaseDigest: parameters.Get("base_digest")}
	if options.BaseDigest != "" && strings.HasPrefix(r.UserAgent(), "Go-http-client/") {
		if err := s.checkRetainsKeys(ctx, proposed); err != nil {
			return api.ContractChange{}, err
		}
	}
	return s.Admin.SetContract(ctx, proposed, options)
}

// checkRetainsKeys refuses an edit that may be from release 94e35a2e, if it drops the keys which that client cannot decode.
func (s *server) checkRetainsKeys(ctx context.Context, proposed contract.Contract) error {
	current, err := s.Backend.Contract(ctx)
	if key := current.FindFourthVersionKey(); err == nil && key != "" && proposed.FindFourthVersionKey() == "" {
		return errortype.NewProblem(http.StatusConflict, "the change drops %s, which this client may not know; upgrade the client, or send a User-Agent of its own", key)
	}
	return err
}

func (s *server) setCustomers(ctx context.Context, r *http.Request, parameters url.Values) (api.CustomerMapChange, error) {
	isDryRun, dryRunErr := parseFlag(parameters, "dry_run")
	isConfirmed, confirmErr := parseFlag(parameters, "confirm")
	if err := cmp.Or(dryRunErr, confirmErr); err != nil {
		return api.CustomerMapChange{}, err
	}
	csv, err := readBody(r, api.MaxCustomerMapBytes)
	if err != nil {
		return api.CustomerMapChange{}, err
	}
	options := api.CustomerMapOptions{IsDryRun: isDryRun, IsConfirmed: isConfirmed}
	if parameters.Has("ignore_columns") {
		options.IgnoredColumns = strings.Split(parameters.Get("ignore_columns"), ",")
	}
	// A repetition of an age would give another epoch.
	if options.Since, err = time.Parse(time.RFC3339, strings.ReplaceAll(parameters.Get("since"), " ", "+")); err != nil && parameters.Has("since") {
		return api.CustomerMapChange{}, newBadRequest("since %q is not a time such as 2027-01-08T01:52:00Z", parameters.Get("since"))
	}
	return s.Admin.SetCustomers(ctx, csv, options)
}

func (s *server) exportCustomers(w http.ResponseWriter, r *http.Request, _ url.Values) error {
	ctx, cancel := context.WithTimeout(r.Context(), api.AdminTimeout)
	defer cancel()
	csv, err := s.Admin.ExportCustomers(ctx)
	if err == nil {
		writeBody(w, http.StatusOK, "text/csv", csv)
	}
	return err
}

var errNoAlerting = errortype.NewProblem(http.StatusNotImplemented, "this server has no alerting")

func (s *server) getAlerts(ctx context.Context, _ *http.Request, parameters url.Values) (alert.State, error) {
	if s.Alerts == nil {
		return alert.State{}, errNoAlerting
	}
	if parameters.Has("omit") && parameters.Get("omit") != "rules" {
		return alert.State{}, newBadRequest("omit takes the value rules, not %q", parameters.Get("omit"))
	}
	state, err := s.Alerts.DescribeState(ctx)
	if parameters.Has("omit") {
		state.Rules = []alert.Rule{}
	}
	return state, err
}

func (s *server) setAlerts(ctx context.Context, r *http.Request, _ url.Values) (alert.State, error) {
	if s.Alerts == nil {
		return alert.State{}, errNoAlerting
	}
	var config alert.Config
	if err := decodeBody(r, &config); err != nil {
		return alert.State{}, err
	}
	if err := s.Alerts.Configure(ctx, config); err != nil {
		return alert.State{}, err
	}
	return s.Alerts.DescribeState(ctx)
}

func decodeBatch[Element any](r *http.Request) ([]Element, error) {
	var batch []Element
	if err := decodeBody(r, &batch); err != nil {
		return nil, err
	}
	if len(batch) == 0 || len(batch) > api.MaxEdgeBatchSize {
		return nil, newBadRequest("the request lists %d edges, outside [1, %d]", len(batch), api.MaxEdgeBatchSize)
	}
	return batch, nil
}
