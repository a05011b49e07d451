package rowstore

import (
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/rivermark/sketchmon/internal/stats/samplerow"
)

// visitSections calls visit for the sections of edges in segment, and returns the number of sections in the pages that it has read.
// The argument of visit is valid only during the call.
func visitSections(parts *partReader, segment storedSegment, edges *epochEdges, visit func(*samplerow.Section)) (readCount int, _ error) {
	hasEdge := func(first, last uint64) bool {
		return slices.ContainsFunc(edges[:], func(ids *roaring.Bitmap) bool { return ids != nil && ids.IntersectsWithInterval(first, last+1) })
	}
	reader := pageFormat.acquireReader()
	defer reader.release()
	var section samplerow.Section
	visitBlock := func() error {
		err := reader.readAllColumns()
		offsets := reader.rows[samplerow.SectionEpochOffset]
		for index := 0; index < len(offsets) && err == nil; index++ {
			// ReadElement refuses an offset beyond the minute.
			if ids := edges[offsets[index]%samplerow.MinuteEpochCount]; ids != nil && ids.Contains(uint32(reader.rows[samplerow.SectionEdge][index])) {
				if err = section.ReadElement(reader.rows, index); err == nil {
					visit(&section)
				}
			}
		}
		return err
	}
	pages := segment.marker.GetPages()
	for index, firstEdge := range pages.GetFirstEdges() {
		if !hasEdge(uint64(firstEdge), uint64(pages.GetLastEdges()[index])) {
			continue
		}
		err := parts.visitPart(segment.id, kindPage, index, func(value []byte) error {
			sectionCount, err := reader.visitBlocks(value, hasEdge, visitBlock)
			readCount += sectionCount
			return err
		})
		if err != nil {
			return 0, err
		}
	}
	return readCount, nil
}
