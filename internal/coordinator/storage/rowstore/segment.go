package rowstore

import (
	"cmp"
	"maps"
	"math/rand/v2"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"
	"google.golang.org/protobuf/proto"

	"github.com/rivermark/sketchmon/internal/stats/samplerow"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/rowpb"
)

const (
	// maxChunkRowCount trades the size of a marker against the bytes that a query of one customer reads.
	maxChunkRowCount = 1 << 13
	// maxPageSectionCount holds 256 edges, which a query of one edge reads.
	maxPageSectionCount = 256 * samplerow.MinuteEpochCount
	// keyBytes is about what the store adds to each value.
	keyBytes = 32
)

// Builder collects the blocks of one segment.
type Builder struct {
	// FindRises, unless nil, returns the weights of samplerow.ListRises for an ID, or nil if it does not know them.
	FindRises func(id uint32) map[uint32]uint64

	minute    traffic.Epoch
	direction traffic.Direction
	sections  []samplerow.Section
	rows      samplerow.Frame
	marker    *rowpb.Marker
}

// NewBuilder returns the builder of an empty segment, with memory for rowCount rows.
func NewBuilder(minute traffic.Epoch, direction traffic.Direction, rowCount int) *Builder {
	b := &Builder{minute: minute, direction: direction, rows: samplerow.RowLayout.NewFrame(), marker: &rowpb.Marker{Chunks: &rowpb.Chunks{}, Pages: &rowpb.Pages{}}}
	for column := range b.rows {
		b.rows[column] = make([]uint64, 0, rowCount)
	}
	return b
}

// AddBlock adds the sections of block that isAdmitted accepts, and their rows. It modifies block.
func (b *Builder) AddBlock(edge traffic.EdgeID, block *samplerow.Block, isAdmitted func(*samplerow.Section) bool) {
	var isAdded [samplerow.MinuteEpochCount]bool
	addedCount := 0
	if len(b.sections)+len(block.Sections) > cap(b.sections) {
		b.sections = slices.Grow(b.sections, len(b.sections)+len(block.Sections)) // append would allocate five times the final size.
	}
	for _, section := range block.Sections {
		if isAdded[section.EpochOffset] = isAdmitted(&section); isAdded[section.EpochOffset] {
			section.Edge, section.Checksum = edge, 0
			b.sections = append(b.sections, section)
			addedCount++
		}
	}
	if addedCount == 0 {
		return
	}
	b.marker.RaisedWeights = samplerow.MergeWeights(b.marker.RaisedWeights, block.RaisedWeights)
	for index := range block.Rows.Len() {
		block.Rows[samplerow.RowEdge][index] = uint64(edge)
	}
	if addedCount == len(block.Sections) {
		b.rows.AppendFrame(block.Rows)
		return
	}
	for index, offset := range block.Rows[samplerow.RowEpochOffset] {
		if isAdded[offset] {
			b.rows.AppendElement(block.Rows, index)
		}
	}
}

// IsEmpty reports whether the segment would change nothing.
func (b *Builder) IsEmpty() bool { return len(b.sections) == 0 }

// GetRows returns the rows so far. The caller must not modify them.
func (b *Builder) GetRows() samplerow.Frame { return b.rows }

// CountEdgeEpochs returns the number of sections so far.
func (b *Builder) CountEdgeEpochs() int { return len(b.sections) }

// Build returns the segment, and its cost without SentBytes. random assigns the rows to tiers. It consumes b.
func (b *Builder) Build(random *rand.Rand) (_ *rowpb.Segment, cost samplerow.Cost, err error) {
	segment := &rowpb.Segment{Minute: int64(b.minute), Direction: uint32(b.direction), Marker: b.marker}
	cost.RowCount = float64(b.rows.Len())
	tiers := samplerow.AssignTiers(b.rows, random)
	b.rows.PermuteElements(slices.Concat(tiers[:]...))
	for tier, indexes := range tiers {
		tierRows := b.rows.SliceElements(0, len(indexes))
		b.rows = b.rows.SliceElements(len(indexes), b.rows.Len())
		for first, end := range divideRows(len(indexes), maxChunkRowCount) {
			rows := tierRows.SliceElements(first, end)
			chunks, customers := b.marker.Chunks, rows[samplerow.RowCustomer]
			chunks.Tiers, chunks.RowCounts = append(chunks.Tiers, uint32(tier)), append(chunks.RowCounts, uint32(len(customers)))
			chunks.FirstCustomers, chunks.LastCustomers = append(chunks.FirstCustomers, uint32(customers[0])), append(chunks.LastCustomers, uint32(customers[len(customers)-1]))
			encoded := chunkFormat.encodeFrame(rows)
			segment.Chunks = append(segment.Chunks, encoded)
			if tier == 0 {
				cost.FineBytes += float64(len(encoded) + keyBytes)
			} else {
				cost.CoarseBytes += float64(len(encoded) + keyBytes)
			}
		}
	}
	slices.SortFunc(b.sections, func(a, b samplerow.Section) int {
		return cmp.Or(cmp.Compare(a.Edge, b.Edge), cmp.Compare(a.EpochOffset, b.EpochOffset))
	})
	for sections := range slices.Chunk(b.sections, maxPageSectionCount) {
		pages := b.marker.Pages
		pages.FirstEdges, pages.LastEdges = append(pages.FirstEdges, uint32(sections[0].Edge)), append(pages.LastEdges, uint32(sections[len(sections)-1].Edge))
		page := pageFormat.encodeFrame(samplerow.BuildSectionFrame(sections))
		segment.Pages = append(segment.Pages, page)
		cost.CoarseBytes += float64(len(page) + keyBytes)
	}
	err = b.addGroups()
	cost.CoarseBytes += float64(proto.Size(b.marker) + keyBytes)
	return segment, cost, err
}

func (b *Builder) addGroups() error {
	type sum struct {
		edges  roaring.Bitmap
		totals samplerow.Totals
		rank   int
	}
	sums := map[samplerow.Attributes]*sum{}
	for index := range b.sections {
		section := &b.sections[index]
		if sums[section.Attributes] == nil {
			sums[section.Attributes] = &sum{rank: len(sums)}
		}
		sums[section.Attributes].edges.Add(uint32(section.Edge))
		sums[section.Attributes].totals.Add(&section.Totals)
	}
	for _, key := range slices.SortedFunc(maps.Keys(sums), func(a, b samplerow.Attributes) int { return sums[a].rank - sums[b].rank }) {
		sums[key].edges.RunOptimize()
		edges, err := sums[key].edges.ToBytes()
		if err != nil {
			return err
		}
		b.marker.Groups = append(b.marker.Groups, &rowpb.Group{
			EpochOffset: uint32(key.EpochOffset), CustomerMapDigest: key.CustomerMapDigest, ObservedFields: uint64(key.ObservedFields),
			TableId: key.TableID, Degradation: uint32(key.Degradation), Edges: edges, Totals: sums[key].totals[:], RiseId: key.RiseID,
		})
		if b.FindRises != nil {
			group, weights := b.marker.Groups[len(b.marker.Groups)-1], b.FindRises(key.RiseID)
			for _, customer := range slices.Sorted(maps.Keys(weights)) {
				group.RisenCustomers, group.RisenWeights = append(group.RisenCustomers, customer), append(group.RisenWeights, weights[customer])
			}
		}
	}
	return nil
}
