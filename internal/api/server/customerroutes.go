package server

import (
	"context"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/errortype"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// A token for one customer has no role, and so reaches only listCustomerEndpoints. Those read through
// customerBackend, which forces the filter, and send only the fields that customerreplies.go copies. See journal/customer-tokens.md.

type customerKey struct{}

// findCustomer returns the customer of the caller's token, or "" for any other caller.
func findCustomer(ctx context.Context) string {
	name, _ := ctx.Value(customerKey{}).(string)
	return name
}

// customerParameters are those that name nothing of the operator's network. The filters on packet fields are permitted too.
var customerParameters = []string{
	"layer", "direction", "dimension", "measure", "key", "limit", "prefix_length", "ipv6_prefix_length",
	"epoch", "at", "start", "end", "step", "percentile", "pull", "source", "omit", "format", "resumed",
}

// listCustomerEndpoints returns the endpoints by route.pattern. They share the limits of s.
func (s *server) listCustomerEndpoints() map[string]endpoint {
	c := &server{Options: Options{Backend: customerBackend{s.Backend}, Logger: s.Logger, Memory: s.Memory}}
	c.optionalPulls, c.optionalRowReads = s.optionalPulls, s.optionalRowReads
	if _, hasRows := s.Backend.(api.SampleExporter); hasRows {
		c.Backend = customerRowBackend{customerBackend{s.Backend}}
	}
	const get = "GET " + api.BasePath
	return map[string]endpoint{
		get + "/count":        serveRestricted(c.getCount, restrictAnswer),
		get + "/top":          serveRestricted(c.getAnswer, restrictAnswer),
		get + "/series":       serveRestricted(c.getSeries, restrictSeries),
		get + "/percentile":   serveRestricted(c.getPercentiles, restrictPercentiles),
		get + "/export":       c.serveExport,
		get + "/export/steps": c.serveSteps,
	}
}

func serveRestricted[Reply any](answer func(context.Context, *http.Request, url.Values) (Reply, error), restrict func(context.Context, Reply) Reply) endpoint {
	return serveJSON(api.HistoryTimeout, func(ctx context.Context, r *http.Request, parameters url.Values) (Reply, error) {
		reply, err := answer(ctx, r, parameters)
		if err == nil {
			reply = restrict(ctx, reply)
		}
		return reply, err
	})
}

// serveCustomer calls serve, which is from listCustomerEndpoints, for a caller with the token of customer.
func (s *server) serveCustomer(serve endpoint, customer string, w http.ResponseWriter, r *http.Request, parameters url.Values) error {
	if err := checkCustomerParameters(customer, parameters); err != nil {
		return err
	}
	// customerBackend adds the filter where it is needed, and a filter would keep the customer's own count from its longest history.
	parameters.Del(traffic.Customer.String())
	r = r.Clone(context.WithValue(r.Context(), customerKey{}, customer))
	// Concurrent reads with the same query string share one reply.
	r.URL.RawQuery = "customer=" + url.QueryEscape(customer) + "&" + parameters.Encode()
	return s.restrictError(serve(w, r, parameters))
}

// checkCustomerParameters refuses another customer in the same words, whether or not that exists.
func checkCustomerParameters(customer string, parameters url.Values) error {
	for _, name := range slices.Sorted(maps.Keys(parameters)) {
		isFilter := slices.Contains(listFieldNames(), name) && name != traffic.InterfaceAttribute
		if !isFilter && !slices.Contains(customerParameters, name) {
			return newCustomerRefusal("the parameter " + name)
		}
	}
	dimension, names := parameters.Get("dimension"), parameters[traffic.Customer.String()]
	if dimension == "" || dimension == traffic.Customer.String() {
		names = slices.Concat(names, parameters["key"])
	} else if parsed, grouping, err := traffic.ParseGrouping(dimension); err != nil {
		return newBadRequest("%v", err)
	} else if fields := (traffic.Filter{}).ListFields(parsed); grouping != "" || fields.Contains(traffic.Customer) || fields.Contains(traffic.Interface) {
		return newCustomerRefusal("the dimension " + dimension)
	}
	if slices.ContainsFunc(names, func(name string) bool { return name != customer }) {
		return newCustomerRefusal("another customer")
	}
	return nil
}

func newCustomerRefusal(subject string) error {
	return errortype.NewProblem(http.StatusForbidden, "a token for one customer cannot use %s", subject)
}

// restrictError keeps the detail of an error about the request. That of any other can name edges, shards and hosts.
func (s *server) restrictError(err error) error {
	if err == nil {
		return nil
	}
	problem := errortype.ConvertError(err)
	if slices.Contains([]int{http.StatusBadRequest, http.StatusForbidden, http.StatusNotFound}, problem.Status) {
		return err
	}
	if problem.Status == http.StatusInternalServerError {
		s.Logger.Error("a customer's request failed", "error", err)
	}
	return hideDetail(err)
}

// hideDetail returns the problem of err without its cause.
func hideDetail(err error) error {
	problem := errortype.ConvertError(err)
	problem.Detail = strings.ToLower(problem.Title) + "; repeat the request later"
	return problem
}
