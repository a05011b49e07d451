package edge

import (
	"math/rand/v2"

	"github.com/rivermark/sketchmon/internal/edge/meter"
	"github.com/rivermark/sketchmon/internal/edge/responder"
	"github.com/rivermark/sketchmon/internal/edge/samples"
	"github.com/rivermark/sketchmon/internal/stats/draw"
	"github.com/rivermark/sketchmon/internal/stats/pull"
	"github.com/rivermark/sketchmon/internal/stats/summary"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// sampleStore has the sample memory of each direction that an edge counts.
type sampleStore struct {
	memories  [traffic.DirectionCount]*samples.Memory
	responder *responder.Responder
	metrics   *responder.Metrics
	// usedBytes is this edge's part of metrics.UsedBytes.
	usedBytes int
}

func (e *edge) openSampleStore() (err error) {
	s := &e.samples
	for _, input := range e.inputs {
		if s.memories[input.direction], err = samples.NewMemory(e.Samples, len(e.inputs), e.random.Uint64()); err != nil {
			return err
		}
	}
	s.metrics = e.Metrics.responder
	s.responder = responder.New(e.Credential.EdgeID, s.memories, rand.New(rand.NewPCG(e.random.Uint64(), e.random.Uint64())), s.metrics)
	s.responder.ReadWindow = e.readWindow
	return nil
}

// readWindow is the draw.Source of the windows of epochs that may still be open.
func (e *edge) readWindow(period draw.Period, visit func(draw.Population)) {
	risen := e.detectors[period.Direction].ListRisenSamples(period.Start, period.Start.Add(period.Duration))
	visit(draw.Population{Samples: func(yield func(*traffic.Sample, float64) bool) {
		for index := range risen {
			if !yield(&risen[index].Sample, risen[index].Probability) {
				return
			}
		}
	}})
}

// commit must precede the sending of encoded, the summary of measurements, because a pull can follow that at once.
func (s *sampleStore) commit(measurements []meter.Measurement, encoded []byte) {
	digest := pull.ComputeDigest(encoded)
	for _, measurement := range measurements {
		// The byte limit can have removed a list of several interfaces from the summary.
		if len(measurement.Interfaces) > 1 {
			if sealed, err := summary.Parse(encoded); err != nil || sealed.SelectDirection(measurement.Direction).Interfaces == "" {
				measurement.Interfaces = nil
			}
		}
		s.memories[measurement.Direction].Commit(measurement, digest)
	}
}

// trim must follow the sending of the newest epoch's summary, because it waits for a running pull.
func (s *sampleStore) trim(newest traffic.Epoch) {
	usedBytes := 0
	for _, memory := range s.memories {
		if memory != nil {
			usedBytes += memory.Trim(newest)
		}
	}
	s.metrics.UsedBytes.Add(float64(usedBytes - s.usedBytes))
	s.usedBytes = usedBytes
}
