package pulling

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/rivermark/sketchmon/internal/stats/draw"
	"github.com/rivermark/sketchmon/internal/stats/pull"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// minDrawTimeout is below minEpochTimeout, since a notification waits for a draw, and a draw that lacks the flooded edges is repeated.
const minDrawTimeout = time.Second

// Draw answers query from edges. It needs no admission, because only the first shard's leader draws, within a budget of its own.
func (s *Service) Draw(ctx context.Context, edges []traffic.Edge, query draw.Query, readRows draw.RowReader) draw.Reply {
	s.outcomes.WithLabelValues("evidence").Inc()
	return draw.Collector{
		Edges:    edges,
		ReadRows: readRows,
		Random:   rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())),
		Send: func(calls []pull.Call) {
			s.edges.Pull(ctx, calls, minDrawTimeout, maxEpochTimeout)
			s.recordBytes(calls)
		},
		ReadLoads: func(period draw.Period) map[traffic.EdgeID]pull.Commitment {
			// The loads only order the edges, so the draw can do without them.
			commitments, _ := s.commitments.load(s.store.State(), directedEpoch{period.Epoch(), period.Direction}, edges)
			return commitments
		},
	}.Collect(query)
}
