package rowstore

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"slices"
	"sync/atomic"

	"github.com/rivermark/sketchmon/internal/parallel"
	"github.com/rivermark/sketchmon/internal/stats/samplerow"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// chunkReference is one chunk that a scan reads.
type chunkReference struct {
	segment *selectedSegment
	index   int
}

func (c chunkReference) getTier() uint32 { return c.segment.chunks.GetTiers()[c.index] }

func (c chunkReference) getRowCount() int { return int(c.segment.chunks.GetRowCounts()[c.index]) }

// encloseCustomers returns the customers that a row which filter selects can have.
func encloseCustomers(filter traffic.Filter) traffic.ValueRange {
	customers := traffic.NewValueRange(0, traffic.MaxCustomerID)
	for _, condition := range filter {
		if condition.Field.ID == traffic.Customer {
			customers = traffic.NewValueRange(max(customers.First.Low, condition.Values.First.Low), min(customers.Last.Low, condition.Values.Last.Low))
		}
	}
	return customers
}

// scanChunks yields the chunks of tier and of the coarser ones that may have a row which filter selects.
func (s *Selection) scanChunks(filter traffic.Filter, tier int) iter.Seq[chunkReference] {
	customers := encloseCustomers(filter)
	return func(yield func(chunkReference) bool) {
		for position := range s.segments {
			segment := &s.segments[position]
			firsts, lasts := segment.chunks.GetFirstCustomers(), segment.chunks.GetLastCustomers()
			for index, chunkTier := range segment.chunks.GetTiers() {
				isSelected := int(chunkTier) >= max(tier, segment.minTier) && uint64(firsts[index]) <= customers.Last.Low && customers.First.Low <= uint64(lasts[index])
				if isSelected && !yield(chunkReference{segment, index}) {
					return
				}
			}
		}
	}
}

// Batch is the selected rows of one block. It is valid only during a call of a Visitor.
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
	chunks := slices.Collect(s.scanChunks(filter, tier))
	// The customer's column is sorted, and so the cheapest to decode.
	filter = slices.Clone(filter)
	if index := slices.IndexFunc(filter, func(c traffic.Condition) bool { return c.Field.ID == traffic.Customer }); index > 0 {
		filter[0], filter[index] = filter[index], filter[0]
	}
	columns = slices.Concat(columns, weightColumns)
	// A worker takes neighboring chunks, which its iterators reach without a search.
	const maxTaskLength, minTaskCount = 64, 16
	taskLength := min(len(chunks)/(minTaskCount*workerCount)+1, maxTaskLength)
	var nextIndex atomic.Int64
	errs := make([]error, min(workerCount, len(chunks)))
	if len(errs) == 0 {
		return ctx.Err()
	}
	parallel.Run(len(errs), func(worker int) {
		scanner := chunkScanner{parts: partReader{db: s.db}, blocks: chunkFormat.acquireReader(), filter: filter, tier: tier, columns: columns, visit: newVisitor(worker)}
		defer scanner.blocks.release()
		for errs[worker] == nil {
			first := int(nextIndex.Add(int64(taskLength))) - taskLength
			if first >= len(chunks) {
				break
			}
			errs[worker] = cmp.Or(ctx.Err(), scanner.readChunks(chunks[first:min(first+taskLength, len(chunks))]))
		}
		// The other workers stop too.
		nextIndex.Store(int64(len(chunks)))
		errs[worker] = cmp.Or(errs[worker], scanner.parts.close())
	})
	return cmp.Or(errs...)
}

// chunkScanner is one worker of Scan, whose parameters it has.
type chunkScanner struct {
	parts   partReader
	blocks  *blockReader
	filter  traffic.Filter
	tier    int
	columns []int
	visit   Visitor
	batch   Batch
	edges   edgeFilter
}

func (s *chunkScanner) readChunks(chunks []chunkReference) error {
	customers := encloseCustomers(s.filter)
	hasCustomer := func(first, last uint64) bool { return first <= customers.Last.Low && customers.First.Low <= last }
	for _, chunk := range chunks {
		segment := chunk.segment
		s.batch.Minute, s.batch.Rows, s.batch.Tier = segment.id.minute, s.blocks.rows, max(s.tier, segment.minTier)
		err := s.parts.visitPart(segment.id, selectChunkKind(chunk.getTier()), chunk.index, func(value []byte) error {
			rowCount, err := s.blocks.visitBlocks(value, hasCustomer, func() error { return s.readBlock(segment) })
			if err == nil && rowCount != chunk.getRowCount() {
				return fmt.Errorf("the chunk has %d rows, expected %d", rowCount, chunk.getRowCount())
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// readBlock visits the rows of the open block that s.filter selects and segment counts.
func (s *chunkScanner) readBlock(segment *selectedSegment) (err error) {
	if s.batch.Indexes, err = selectRows(s.blocks, s.filter, append(s.batch.Indexes[:0], allIndexes[:s.blocks.rows.Len()]...)); err != nil || len(s.batch.Indexes) == 0 {
		return err
	}
	if segment.edges != nil {
		if s.batch.Indexes, err = s.edges.selectRows(s.blocks, segment.edges, s.batch.Indexes); err != nil || len(s.batch.Indexes) == 0 {
			return err
		}
	}
	if err = s.blocks.readColumns(s.columns...); err == nil {
		s.visit(&s.batch)
	}
	return err
}

var allIndexes = func() (indexes [maxBlockRowCount]int32) {
	for index := range indexes {
		indexes[index] = int32(index)
	}
	return indexes
}()

// selectRows removes from indexes the rows of reader's block that filter rejects.
func selectRows(reader *blockReader, filter traffic.Filter, indexes []int32) ([]int32, error) {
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
	return indexes, nil
}
