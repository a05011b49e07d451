package report

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// A count takes over a kilobyte for each key, and a shard's reply must fit in a message. So a large map is counted in batches.
const (
	maxExportBatchLength = 400_000
	// countedKeyBytes is the memory of a key while its batch is counted, and exportedKeyBytes that of its result and its text.
	countedKeyBytes, exportedKeyBytes = 1200, 400
	// maxExportAttemptCount limits the exports that start again because summaries have arrived between two batches.
	maxExportAttemptCount = 3
)

var errBatchesDiffer = fmt.Errorf("%w: the covered edges have changed during the export; repeat it", query.ErrUnavailable)

// EstimateExportBytes returns the memory of one call of ExportCustomers, for a map of customerCount names.
func EstimateExportBytes(customerCount int) int64 {
	return int64(min(customerCount, maxExportBatchLength))*countedKeyBytes + int64(customerCount+1)*exportedKeyBytes
}

// exportBatches is exportKeys for names, which are in the order of their IDs, and for none. A count has at most batchLength of names.
func exportBatches(ctx context.Context, backend api.Backend, export ExportRequest, names []string, batchLength int) (answer *query.Answer, err error) {
	if len(names) <= batchLength {
		export.Keys = append(slices.Clone(names), traffic.NoneName)
		return exportKeys(ctx, backend, export)
	}
	for range maxExportAttemptCount {
		if answer, err = joinBatches(ctx, backend, export, names, batchLength); !errors.Is(err, errBatchesDiffer) {
			break
		}
	}
	return answer, err
}

// joinBatches is one attempt of exportBatches. The count of none fixes the time, the source and the edges of all others.
func joinBatches(ctx context.Context, backend api.Backend, export ExportRequest, names []string, batchLength int) (*query.Answer, error) {
	export.Keys = []string{traffic.NoneName}
	joined, err := exportKeys(ctx, backend, export)
	if err != nil {
		return nil, err
	}
	if export.ShouldReadRows = joined.Source == query.SourceRows; export.Start.IsZero() {
		export.Epoch = &joined.Epoch
	} else {
		export.Start, export.End = joined.Start, joined.End
	}
	// The coverage of flows is that of a longer range.
	if export.OmitsZeros && joined.Source == query.SourceHistory && !export.HasSubset() && !joined.CountsFlows() {
		if names, err = listActiveCustomers(ctx, backend, export.Request, names, joined); err != nil {
			return nil, err
		}
	}
	for batch := range slices.Chunk(names, batchLength) {
		export.Keys = append(slices.Clone(batch), traffic.NoneName)
		answer, err := exportKeys(ctx, backend, export)
		if err == nil {
			err = checkSameTraffic(answer, joined)
		}
		if err != nil {
			return nil, err
		}
		joined.Results = append(joined.Results, slices.DeleteFunc(answer.Results, func(result query.Result) bool { return result.Key == traffic.NoneName })...)
		joined.Coverage.UnmappedCustomers = slices.Concat(joined.Coverage.UnmappedCustomers, answer.Coverage.UnmappedCustomers)
		joined.MaxOmittedEstimate = max(joined.MaxOmittedEstimate, answer.MaxOmittedEstimate)
		joined.Partial, joined.IsRounded = joined.Partial || answer.Partial, joined.IsRounded || answer.IsRounded
	}
	slices.Sort(joined.Coverage.UnmappedCustomers)
	return joined, nil
}

// listActiveCustomers returns those of names that have an entry in the table of request, or that a map has dropped in its epochs.
// That takes 12 bytes for each name. reference is another count of the same table.
func listActiveCustomers(ctx context.Context, backend api.Backend, request query.Request, names []string, reference *query.Answer) (active []string, _ error) {
	request.Keys, request.OmitMissing = []string{traffic.NoneName}, true
	firstID := uint64(1)
	for batch := range slices.Chunk(names, query.MaxDenseKeyCount) {
		request.DenseKeys = &traffic.KeyRange{First: traffic.Key{Value: firstID}, Last: traffic.Key{Value: firstID + uint64(len(batch)) - 1}}
		firstID += uint64(len(batch))
		answer, err := backend.Query(ctx, request)
		if err == nil {
			err = checkSameTraffic(answer, reference)
		}
		if err != nil {
			return nil, err
		}
		// A range whose shards all count another customer map has no counts.
		if dense := answer.Rows[0].Dense; dense != nil {
			for offset, name := range batch {
				if _, isDropped := slices.BinarySearch(dense.DroppedOffsets, offset); isDropped || dense.Values[offset] > 0 {
					active = append(active, name)
				}
			}
		}
	}
	return active, nil
}

// checkSameTraffic returns errBatchesDiffer unless two counts are of the same edges and epochs.
func checkSameTraffic(a, b *query.Answer) error {
	const maxRelativeError = 1e-9 // The same totals can be summed in another order.
	if !a.Start.Equal(b.Start) || !a.End.Equal(b.End) || a.Source != b.Source || math.Abs(a.Total-b.Total) > maxRelativeError*b.Total ||
		a.Coverage.CoveredIDs != b.Coverage.CoveredIDs || a.Coverage.CoveredEdgeEpochCount != b.Coverage.CoveredEdgeEpochCount ||
		a.Coverage.ExpectedEdgeEpochCount != b.Coverage.ExpectedEdgeEpochCount || len(a.Coverage.Degraded) != len(b.Coverage.Degraded) ||
		a.Coverage.IsRosterUnconfirmed != b.Coverage.IsRosterUnconfirmed {
		return errBatchesDiffer
	}
	return nil
}
