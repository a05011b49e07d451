package rowstore

import (
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/rivermark/sketchmon/internal/stats/samplerow"
)

// epochEdges has a set of edges for each epoch offset. A nil bitmap is empty.
type epochEdges [samplerow.MinuteEpochCount]*roaring.Bitmap

// edgeFilter selects the rows of some edge-epochs. Successive minutes mostly share one epochEdges, whose array it retains.
type edgeFilter struct {
	edges *epochEdges
	// epochMasks is indexed by edge ID, and has a bit for each epoch offset of edges. Its last element is 0.
	epochMasks []uint8
	// isUniform is set if edges has the same set in each epoch.
	isUniform bool
}

func (f *edgeFilter) loadEdges(edges *epochEdges) {
	f.edges, f.epochMasks, f.isUniform = edges, append(f.epochMasks[:0], 0), true
	for offset, ids := range edges {
		if f.isUniform = f.isUniform && ids != nil && ids.Equals(edges[0]); ids == nil || ids.IsEmpty() {
			continue
		}
		f.epochMasks = append(f.epochMasks, make([]uint8, max(int(ids.Maximum())+2-len(f.epochMasks), 0))...)
		for id := range roaring.Values(ids) {
			f.epochMasks[id] |= 1 << offset
		}
	}
}

// selectRows removes from indexes the rows of reader's block that are not of edges.
func (f *edgeFilter) selectRows(reader *blockReader, edges *epochEdges, indexes []int32) ([]int32, error) {
	if edges != f.edges {
		f.loadEdges(edges)
	}
	if err := reader.readColumns(samplerow.RowEdge); err != nil {
		return nil, err
	}
	ids, lastID, keptCount := reader.rows[samplerow.RowEdge], uint64(len(f.epochMasks)-1), 0
	for _, index := range indexes {
		indexes[keptCount] = index
		keptCount += int(min(f.epochMasks[min(ids[index], lastID)], 1))
	}
	if indexes = indexes[:keptCount]; f.isUniform || keptCount == 0 {
		return indexes, nil
	}
	err := reader.readColumns(samplerow.RowEpochOffset)
	offsets := reader.rows[samplerow.RowEpochOffset]
	return slices.DeleteFunc(indexes, func(index int32) bool { return f.epochMasks[ids[index]]>>offsets[index]&1 == 0 }), err
}
