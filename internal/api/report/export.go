package report

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/errortype"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// ExportRequest selects the time and scope of an export.
type ExportRequest struct {
	query.Request
	// IsStartExact and Request.IsEndExact forbid counting any traffic before Start, and from End on.
	// So two exports that meet at a stated time never count the same packet.
	IsStartExact bool
	// OmitsZeros leaves out the customers whose estimate is 0.
	OmitsZeros bool
}

// ErrWidened accompanies query.ErrNotFound in the error of CheckTimes.
var ErrWidened = errors.New("the range was widened")

// CheckTimes returns an error if answer was widened past an exact time of r.
func (r ExportRequest) CheckTimes(answer *query.Answer) error {
	name, stated, nearest := "start", r.Start, answer.Start
	if !r.IsStartExact || !nearest.Before(stated) {
		if name, stated, nearest = "end", r.End, answer.End; !r.IsEndExact || !nearest.After(stated) {
			return nil
		}
	}
	remedy := ""
	if r.Region != "" {
		remedy = ", or a midnight of the contract's billing_time_zone"
	}
	return errortype.Errorf(ErrWidened, "%w: %s %s is within a period that history stores only whole, so the export would overlap an adjacent one; use %s%s",
		query.ErrNotFound, name, stated.Format(time.RFC3339Nano), nearest.In(stated.Location()).Format(time.RFC3339), remedy)
}

// ExportCustomers counts every customer, and the traffic without one, in the time and scope of
// export. The results descend. A dropped customer is listed only if it had traffic, and then
// makes the answer partial. If history has kept only a sample of the small customers, the answer has IsRounded and wider bounds.
func ExportCustomers(ctx context.Context, backend api.Backend, export ExportRequest) (*query.Answer, error) {
	names, err := backend.ListCustomers(ctx)
	if err != nil {
		return nil, err
	}
	export.Dimension, export.IncludesRows = traffic.Customer, true
	answer, err := exportBatches(ctx, backend, export, names, maxExportBatchLength)
	if err != nil {
		return nil, err
	}
	slices.SortFunc(answer.Results, func(a, b query.Result) int {
		return cmp.Or(cmp.Compare(b.Estimate, a.Estimate), cmp.Compare(a.Key, b.Key))
	})
	return answer, nil
}

// exportKeys is ExportCustomers for export.Keys, in one count. One of them must be none.
func exportKeys(ctx context.Context, backend api.Backend, export ExportRequest) (*query.Answer, error) {
	request := export.Request
	answer, err := backend.Query(ctx, request)
	if err == nil {
		err = export.CheckTimes(answer)
	}
	if err != nil {
		return nil, err
	}
	if isIdle := func(result query.Result) bool { return result.IsUnknown && result.Estimate == 0 }; slices.ContainsFunc(answer.Results, isIdle) {
		request.Keys = nil
		for _, result := range slices.DeleteFunc(slices.Clone(answer.Results), isIdle) {
			request.Keys = append(request.Keys, result.Key)
		}
		if answer, err = countKeys(ctx, backend, request, answer, request.Keys); err == nil {
			err = export.CheckTimes(answer)
		}
		if err != nil {
			return nil, err
		}
	}
	exported := *answer
	exported.Rows = nil
	exported.Results = slices.Clone(answer.Results)
	if exported.CountsFlows() {
		// A backend for one customer counts that one whatever the keys are, even if it is idle.
		request.Keys = make([]string, len(exported.Results))
		for index, result := range exported.Results {
			request.Keys[index] = result.Key
		}
		request.IsEndExact = false // The delayed counts follow the end.
		if err := boundWireTime(ctx, backend, request, &exported); err != nil {
			return nil, err
		}
	}
	if export.OmitsZeros {
		exported.Results = slices.Clone(slices.DeleteFunc(exported.Results, func(result query.Result) bool {
			if result.IsBelowResolution && result.Estimate == 0 { // Sampling or rounding may have dropped the customer.
				exported.MaxOmittedEstimate = max(exported.MaxOmittedEstimate, result.Upper)
			}
			return result.Estimate == 0
		}))
	}
	return &exported, nil
}
