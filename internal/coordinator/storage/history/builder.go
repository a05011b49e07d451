package history

import (
	"math/rand/v2"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/rivermark/sketchmon/internal/stats/aggregate"
	"github.com/rivermark/sketchmon/internal/stats/coverage"
	"github.com/rivermark/sketchmon/internal/stats/summary"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/historypb"
)

// epochBuilder is what the tables of one epoch share.
type epochBuilder struct {
	source    Source
	scanner   *aggregate.Scanner
	precision precision
	// idleEdges is from separateIdleRegions, or nil.
	idleEdges  *roaring.Bitmap
	canBeWhole bool
	// customerCounts has, by direction, the entries of the regions' customer tables so far, before any rounding.
	customerCounts [traffic.DirectionCount]int
	// tallies has the result of convertCoverage for each aggregate.Content.Coverage. The tables that share one must not modify it.
	tallies map[*coverage.Counted]coverage.Tally
}

func (u *update) newEpochBuilder(source Source, marker *historypb.Marker) *epochBuilder {
	u.presampler.releaseTables()
	return &epochBuilder{
		source: source, scanner: source.NewScanner(), precision: u.describePrecision(marker), canBeWhole: !u.writer.hasManyCustomers.Load(),
		tallies: map[*coverage.Counted]coverage.Tally{},
	}
}

// buildTable returns a table of the epoch of builder, in the memory of output. If the fleet's table
// follows those of the regions in its direction and dimension, no summary's table is decoded twice.
func (u *update) buildTable(output *table, builder *epochBuilder, id traffic.TableID) (*table, error) {
	scope := aggregate.Scope{Region: id.Region}
	if id.Region == "" {
		defer u.presampler.releaseTables()
	}
	isRetained := id.Region != "" && !builder.scanner.HasSums(id.Direction, aggregate.Scope{}, id.Dimension)
	return output, builder.scanner.Scan(id.Direction, scope, id.Dimension, &u.merge, func(content *aggregate.Content) error {
		parameters := builder.convertContent(content, scope)
		limit := builder.precision.computeLimit(period{level: epochLevel}, id, parameters.scopes.Packets.Total, builder.canBeWhole)
		err := u.roundContent(output, parameters, content, limit, isRetained, u.random)
		if id.Region != "" && id.Dimension == traffic.Customer && len(content.Tables) > 0 {
			builder.customerCounts[id.Direction] += max(len(u.sizes), u.presampler.estimatedKeyCount)
		}
		return err
	})
}

// roundContent makes output the table with parameters, and the entries of content within limit. isRetained is as in sumTables.
func (b *buffers) roundContent(output, parameters *table, content *aggregate.Content, limit tableLimit, isRetained bool, random *rand.Rand) error {
	b.reset(parameters, limit, randomSequence(random.Uint64()))
	blocks := content.Sums
	if len(content.Tables) > 0 {
		entries, minSize, err := b.presampler.sumTables(content.Tables, isRetained, &b.rounder, randomSequence(random.Uint64()))
		if err != nil {
			return err
		}
		b.minSize = minSize
		blocks = [][]summary.Entry{entries}
	}
	b.roundBlocks(output, blocks)
	return nil
}

// convertContent returns the table of content without its entries, and without the gaps of idle regions.
func (b *epochBuilder) convertContent(content *aggregate.Content, scope aggregate.Scope) *table {
	tally, isConverted := b.tallies[content.Coverage]
	if !isConverted {
		var idleEdges *roaring.Bitmap
		if scope.Region == "" {
			idleEdges = b.idleEdges
		}
		tally = convertCoverage(*content.Coverage, b.source.Roster().ListEdges(scope), idleEdges)
		b.tallies[content.Coverage] = tally
	}
	return &table{
		scopes: content.Scopes, coverage: tally, watchedKeys: content.UnroundedKeys,
		missingPackets: content.Coverage.Traffic[coverage.PacketsIndex].SumUncounted(),
	}
}
