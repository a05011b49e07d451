package server

import (
	"context"
	"errors"
	"maps"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// customerBackend counts only the traffic of the customer in each call's context. It precedes every cache of the cluster.
type customerBackend struct{ api.Backend }

var errNoCustomer = errors.New("the call has no customer")

// forceCustomer makes request count only the customer of ctx. For example, the ranking of customers
// becomes the count of that one, and the ranking of dst_port gets the filter.
func forceCustomer(ctx context.Context, request *query.Request) error {
	customer := findCustomer(ctx)
	if customer == "" {
		return errNoCustomer
	}
	request.IsRestricted, request.OmitMissing, request.Filters = true, true, maps.Clone(request.Filters)
	if request.Dimension == traffic.Customer {
		request.Keys, request.Limit = []string{customer}, 0
		return nil
	}
	if request.Filters == nil {
		request.Filters = map[traffic.Dimension]string{}
	}
	request.Filters[traffic.Customer] = customer
	return nil
}

func (b customerBackend) Query(ctx context.Context, request query.Request) (*query.Answer, error) {
	if err := forceCustomer(ctx, &request); err != nil {
		return nil, err
	}
	return b.Backend.Query(ctx, request)
}

func (b customerBackend) Series(ctx context.Context, request api.SeriesRequest) (api.Series, error) {
	// The total of such a caller is its customer's.
	if len(request.Keys) == 0 {
		request.Dimension = traffic.Customer
	}
	if err := forceCustomer(ctx, &request.Request); err != nil {
		return api.Series{}, err
	}
	return b.Backend.Series(ctx, request)
}

func (customerBackend) ListCustomers(ctx context.Context) ([]string, error) {
	return []string{findCustomer(ctx)}, nil
}

// customerRowBackend stands for a backend that has sample rows, which an export by steps then reads in place of pulls.
type customerRowBackend struct{ customerBackend }

func (customerRowBackend) ExportSamples(context.Context, query.Request, func(*api.SampleBatch) error) (*api.SampleCoverage, error) {
	return nil, newCustomerRefusal("the sample rows")
}
