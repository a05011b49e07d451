package responder

import (
	"github.com/rivermark/sketchmon/internal/edge/samples"
	"github.com/rivermark/sketchmon/internal/stats/draw"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/querypb"
)

// drawSamples is Count for a draw.
func (r *Responder) drawSamples(query draw.Query) (_ *querypb.PullReply, readBytes int) {
	reply := draw.AnswerQuery(query, func(period draw.Period, visit func(draw.Population)) {
		switch memory := r.memories[period.Direction]; {
		case memory == nil:
		case !period.IsWindow():
			memory.Read(period.Epoch(), 1, func(epochs []*samples.Epoch) {
				if epochs[0] != nil {
					readBytes += epochs[0].ByteCount
					visit(newPopulation(epochs[0], r.random.Uint64()))
				}
			})
		case r.ReadWindow != nil:
			r.ReadWindow(period, visit)
		}
	}, r.random)
	encoded, _ := reply.Encode() // An edge's reply has no string, so this cannot fail.
	return &querypb.PullReply{DrawReply: encoded}, readBytes
}

func newPopulation(epoch *samples.Epoch, seed uint64) draw.Population {
	return draw.Population{
		MaxWeight:        float64(max(epoch.Totals.ExporterRate, 1)) / epoch.RetainedProbability,
		Unobserved:       epoch.Unobserved,
		IsDegraded:       epoch.Totals.IsDegraded(),
		HasCutOffSamples: epoch.Totals.HasCutOffSamples(),
		Samples: func(yield func(*traffic.Sample, float64) bool) {
			for sample := range epoch.DrawSamples(epoch.RetainedProbability, seed) {
				if !yield(sample, epoch.RetainedProbability) {
					return
				}
			}
		},
	}
}
