package rowstore

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"

	"github.com/rivermark/sketchmon/internal/parallel"
	"github.com/rivermark/sketchmon/internal/stats/samplerow"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/rowpb"
)

// chunkReference is one chunk that a scan reads.
type chunkReference struct {
	segment *selectedSegment
	index   int
}

func (c chunkReference) describe() *rowpb.Chunk { return c.segment.chunks[c.index] }

// listChunks returns the chunks of tier and of the coarser ones that may have a row which filter selects.
func (s *Selection) listChunks(filter traffic.Filter, tier int) (chunks []chunkReference) {
	customers := traffic.NewValueRange(0, traffic.MaxCustomerID)
	for _, condition := range filter {
		if condition.Field.ID == traffic.Customer {
			customers = traffic.NewValueRange(max(customers.First.Low, condition.Values.First.Low), min(customers.Last.Low, condition.Values.Last.Low))
		}
	}
	for position := range s.segments {
		segment := &s.segments[position]
		for index, chunk := range segment.chunks {
			if int(chunk.GetTier()) >= max(tier, segment.minTier) && uint64(chunk.GetFirstCustomer()) <= customers.Last.Low && customers.First.Low <= uint64(chunk.GetLastCustomer()) {
				chunks = append(chunks, chunkReference{segment, index})
			}
		}
	}
	return chunks
}

// Batch is the selected rows of one chunk. It is valid only during a call of a Visitor.
type Batch struct {
	Minute traffic.Epoch
	// Rows has the requested columns and those of the weight. Indexes lists the selected rows.
	Rows    samplerow.Frame
	Indexes []int32
	// Tier is the one in which the chunk is read.
	Tier int
}

// ComputeWeight returns the packets that each of the RowCount packets of the row at index stands for.
func (b *Batch) ComputeWeight(index int32) uint64 {
	return b.Rows[samplerow.RowWeight][index] * samplerow.ComputeTierFactor(b.Tier, b.Rows[samplerow.RowIsProtected][index] != 0)
}

// weightColumns are those that Batch.ComputeWeight and samplerow.ComputeRowBytes read.
var weightColumns = []int{samplerow.RowWeight, samplerow.RowCount, samplerow.RowIsProtected, samplerow.RowExtraBytes, samplerow.RowPacketLength}

// Visitor receives the batches of one worker of a scan.
type Visitor func(*Batch)

// Scan passes the rows of tier that filter selects to the visitors, one for each of up to workerCount workers. filter has only
// stored fields. columns are those that the visitors read. One worker reads in the order of the minutes. Scan can fail with ErrDeleted.
func (s *Selection) Scan(ctx context.Context, filter traffic.Filter, tier int, columns []int, workerCount int, newVisitor func(worker int) Visitor) error {
	chunks := s.listChunks(filter, tier)
	// The customer's column is sorted, and so the cheapest to decode.
	filter = slices.Clone(filter)
	if index := slices.IndexFunc(filter, func(c traffic.Condition) bool { return c.Field.ID == traffic.Customer }); index > 0 {
		filter[0], filter[index] = filter[index], filter[0]
	}
	columns = slices.Concat(columns, weightColumns)
	var nextIndex atomic.Int64
	errs := make([]error, min(workerCount, len(chunks)))
	if len(errs) == 0 {
		return ctx.Err()
	}
	parallel.Run(len(errs), func(worker int) {
		var reader chunkReader
		var batch Batch
		visit := newVisitor(worker)
		for index := int(nextIndex.Add(1)) - 1; index < len(chunks); index = int(nextIndex.Add(1)) - 1 {
			chunk := chunks[index]
			err := visitValue(s.db, chunk.segment.id.encodePartKey(selectChunkKind(chunk.describe()), chunk.index), func(value []byte) (err error) {
				if err = reader.open(value, int(chunk.describe().GetRowCount())); err == nil {
					batch.Indexes, err = selectRows(&reader, filter, chunk.segment, batch.Indexes[:0])
				}
				if err == nil && len(batch.Indexes) > 0 {
					err = reader.readColumns(columns...)
				}
				return err
			})
			if errs[worker] = cmp.Or(err, ctx.Err()); errs[worker] != nil {
				nextIndex.Store(int64(len(chunks)))
				return
			}
			if len(batch.Indexes) > 0 {
				batch.Minute, batch.Rows, batch.Tier = chunk.segment.id.minute, reader.rows, max(tier, chunk.segment.minTier)
				visit(&batch)
			}
		}
	})
	return cmp.Or(errs...)
}

// selectRows appends to indexes the rows of reader's chunk that filter selects and segment counts.
func selectRows(reader *chunkReader, filter traffic.Filter, segment *selectedSegment, indexes []int32) ([]int32, error) {
	for index := range int32(reader.rowCount) {
		indexes = append(indexes, index)
	}
	for _, condition := range filter {
		columns := samplerow.FindColumns(condition.Field.ID)
		if err := reader.readColumns(columns.ListIndexes()...); err != nil {
			return nil, err
		}
		keptCount := 0
		if columns.High == 0 {
			values, first, width := reader.rows[columns.Low], condition.Values.First.Low, condition.Values.Last.Low-condition.Values.First.Low
			for _, index := range indexes {
				if indexes[keptCount] = index; values[index]-first <= width {
					keptCount++
				}
			}
		} else {
			for _, index := range indexes {
				if indexes[keptCount] = index; condition.Values.Contains(columns.ReadValue(reader.rows, int(index))) {
					keptCount++
				}
			}
		}
		if indexes = indexes[:keptCount]; keptCount == 0 {
			return indexes, nil
		}
	}
	if segment.edges == nil {
		return indexes, nil
	}
	if err := reader.readColumns(samplerow.RowEdge, samplerow.RowEpochOffset); err != nil {
		return nil, err
	}
	// A bitmap of few edges is searched for each row, so many rows read an uncompressed copy.
	const minDenseRowCount = 512
	var words [samplerow.MinuteEpochCount][]uint64
	for offset, edges := range segment.edges {
		if edges != nil && len(indexes) >= minDenseRowCount && edges.DenseSize() < uint64(len(indexes)) {
			words[offset] = edges.ToDense()
		}
	}
	offsets, ids := reader.rows[samplerow.RowEpochOffset], reader.rows[samplerow.RowEdge]
	return slices.DeleteFunc(indexes, func(index int32) bool {
		if dense, id := words[offsets[index]], ids[index]; dense != nil {
			return id/64 >= uint64(len(dense)) || dense[id/64]>>(id%64)&1 == 0
		}
		edges := segment.edges[offsets[index]]
		return edges == nil || !edges.Contains(uint32(ids[index]))
	}), nil
}
