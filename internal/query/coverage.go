package query

import (
	"errors"
	"strconv"

	"github.com/RoaringBitmap/roaring/v2"
)

// mergeCoverage returns the union of the shards' coverage. It fails if two shards cover one edge.
func mergeCoverage(parts []*part, expandEdges bool) (Coverage, error) {
	coverage := Coverage{Missing: []Gap{}, Degraded: []Gap{}}
	if expandEdges {
		coverage.Covered = []string{}
	}
	covered := roaring.New()
	var coveredPackets, missingPackets, repliedEdgeCount float64
	for _, p := range parts {
		if p.reply == nil {
			for _, edge := range p.edges {
				coverage.Missing = append(coverage.Missing, Gap{Edge: edge.Name, Reason: p.reason})
			}
			continue
		}
		shard := &p.reply.Coverage
		if covered.Intersects(shard.Covered) {
			return coverage, errors.New("two shards cover the same edge")
		}
		covered.Or(shard.Covered)
		coverage.Missing = append(coverage.Missing, shard.Missing...)
		coverage.Degraded = append(coverage.Degraded, shard.Degraded...)
		coveredPackets, missingPackets = coveredPackets+shard.CoveredPackets, missingPackets+shard.MissingPackets
		repliedEdgeCount += float64(int(shard.Covered.GetCardinality()) + len(shard.Missing))
		for i := 0; expandEdges && i < len(p.edges); i++ {
			if shard.Covered.Contains(uint32(p.edges[i].ID)) {
				coverage.Covered = append(coverage.Covered, p.edges[i].Name)
			}
		}
	}
	coverage.CoveredCount, coverage.CoveredIDs = int(covered.GetCardinality()), formatRanges(covered)
	coverage.ExpectedCount = coverage.CoveredCount + len(coverage.Missing)
	switch expectedCount := float64(coverage.ExpectedCount); {
	case expectedCount == 0:
		coverage.EstimatedTrafficShare = 1
	case coveredPackets+missingPackets == 0:
		coverage.EstimatedTrafficShare = float64(coverage.CoveredCount) / expectedCount
	default:
		// The edges of a failed shard are taken to be as busy as the others.
		coverage.EstimatedTrafficShare = coveredPackets / (coveredPackets + missingPackets) * (repliedEdgeCount / expectedCount)
	}
	return coverage, nil
}

// formatRanges returns text such as "1-16,18-4000".
func formatRanges(ids *roaring.Bitmap) string {
	var text []byte
	for first, end := range ids.Ranges() {
		if len(text) > 0 {
			text = append(text, ',')
		}
		if text = strconv.AppendUint(text, uint64(first), 10); end-1 > uint64(first) {
			text = strconv.AppendUint(append(text, '-'), end-1, 10)
		}
	}
	return string(text)
}
