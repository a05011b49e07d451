package sim

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/rivermark/sketchmon/internal/edge/controller"
	"github.com/rivermark/sketchmon/internal/edge/meter"
	"github.com/rivermark/sketchmon/internal/lab/workload"
	"github.com/rivermark/sketchmon/internal/parallel"
	"github.com/rivermark/sketchmon/internal/stats/bundle"
	"github.com/rivermark/sketchmon/internal/stats/bytebudget"
	"github.com/rivermark/sketchmon/internal/stats/pull"
	"github.com/rivermark/sketchmon/internal/stats/sketch"
	"github.com/rivermark/sketchmon/internal/stats/summary"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// queueSeconds models overload. An edge counts samples at the contract's edge_sample_rate,
// queues this many seconds of them, and drops the others.
const queueSeconds = 2

// simulatedEdge is one direction of an edge. It holds no table: an epoch's samples are counted at its end, in a shared recorder.
type simulatedEdge struct {
	id                           traffic.EdgeID
	direction                    traffic.Direction
	controller                   *controller.Controller
	packets, nextPackets         *workload.Packets
	probability, nextProbability float64
	exemptKeys, nextExemptKeys   *sketch.ExemptKeys
	// earlierPacketCount is the packets before the current epoch.
	earlierPacketCount uint64
	queuedSamples      float64
	// stepSamples is the packets sampled in each step of the epoch that was sealed last.
	stepSamples [workload.StepCount]uint64
	// summaryBytes is the size of that epoch's summary, had it only this direction.
	summaryBytes int
}

// findEdge returns one direction of the workload's edge at index.
func (s *Simulation) findEdge(index int, direction traffic.Direction) *simulatedEdge {
	return &s.edges[int(direction)*len(s.config.Workload.Edges)+index]
}

// startEpochs starts the epoch before nextEpoch on every edge.
func (s *Simulation) startEpochs(nextEpoch int) {
	parallel.Run(len(s.edges), func(index int) {
		edge := &s.edges[index]
		edge.startEpoch(s.workloads[edge.direction].Packets(int(edge.id)-1, nextEpoch).Arrivals())
	})
}

func (e *simulatedEdge) startEpoch(nextPackets *workload.Packets) {
	if e.packets != nil {
		e.earlierPacketCount += e.packets.Count()
	}
	e.packets = e.nextPackets
	e.nextPackets = nextPackets
	e.probability, e.exemptKeys = e.nextProbability, e.nextExemptKeys
}

// sealEdges counts and seals the epoch that has just ended, and returns the summaries by edge index.
func (s *Simulation) sealEdges(ctx context.Context, epoch int) ([]*summary.Summary, error) {
	summaries := make([]*summary.Summary, len(s.config.Workload.Edges))
	records := make([]epochRecord, len(summaries))
	defer s.puller.addRecords(traffic.Epoch(epoch), records)
	defer s.auditPuller.addRecords(traffic.Epoch(epoch), records)
	var nextIndex atomic.Int64
	group, ctx := errgroup.WithContext(ctx)
	for worker := range s.recorders {
		group.Go(func() (err error) {
			for index := int(nextIndex.Add(1)) - 1; index < len(summaries) && err == nil; index = int(nextIndex.Add(1)) - 1 {
				if summaries[index], err = s.sealEdge(&s.recorders[worker], index, epoch, &records[index]); err == nil {
					err = s.relays.finishEdge(index, summaries, &s.config, traffic.Epoch(epoch))
				}
				err = cmp.Or(err, ctx.Err())
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	s.relays.finishEpoch()
	return summaries, nil
}

func (s *Simulation) sealEdge(recorder *meter.Recorder, index, epoch int, record *epochRecord) (*summary.Summary, error) {
	var encoded []byte
	measurements, roundings := make([]meter.Measurement, len(s.workloads)), make([]controller.Rounding, len(s.workloads))
	for direction := range traffic.Direction(len(s.workloads)) {
		edge := s.findEdge(index, direction)
		record.directions[direction] = samplingState{edge.probability, edge.queuedSamples}
		settings := meter.Settings{Epoch: traffic.Epoch(epoch), Probability: edge.probability, Schema: s.schema, Customers: s.customers, ExemptKeys: edge.exemptKeys}
		measurements[direction] = s.measureEdge(recorder, edge, index, settings)
		defer measurements[direction].ReleaseTables()
		var section []byte
		section, roundings[direction] = s.sealDirection(edge, index, measurements[direction])
		if direction == traffic.Ingress {
			encoded = section
			continue
		}
		var err error
		if encoded, err = summary.Join(encoded, section); err != nil {
			return nil, err
		}
	}
	record.digest = pull.ComputeDigest(encoded)
	if s.config.OnSummary != nil {
		s.config.OnSummary(epoch, index, encoded)
	}
	sealed, err := summary.Decode(encoded)
	if err == nil && s.relays.edgeSites[index] != nil {
		random := rand.New(rand.NewPCG(s.config.Seed, record.digest))
		if feed := controller.EncodeFeed(encoded, roundings, measurements, random); feed != nil {
			s.relays.feeds[index], err = bundle.ParseFeed(feed)
		}
	}
	if err != nil {
		return nil, fmt.Errorf("edge %s, epoch %d: %w", s.config.Workload.Edges[index].Name, epoch, err)
	}
	return sealed, nil
}

func (s *Simulation) sealDirection(edge *simulatedEdge, index int, measurement meter.Measurement) ([]byte, controller.Rounding) {
	epoch := int(measurement.Epoch)
	if s.config.OnSeal != nil {
		defer func(start time.Time) { s.config.OnSeal(epoch, index, time.Since(start)) }(time.Now())
	}
	rounding := edge.controller.ChooseRounding(measurement.Epoch+allocatorEpochOffset, measurement.PacketCount, measurement.Probability, float64(measurement.ExporterRate))
	if rates, isDecided := s.control.current[edge.direction].Rates[edge.id]; isDecided {
		rounding.Quantum, rounding.Share = rates.Quantum, bytebudget.Share{}
		rounding.Site.Quantum, rounding.Site.SiteShare = rates.Quantum, 0
	}
	rounding.ByteLimit /= len(s.workloads)
	random := rand.New(rand.NewPCG(s.config.Seed, uint64(edge.direction)<<63|uint64(epoch)<<32|uint64(edge.id)))
	encoded, profile := rounding.Seal(edge.id, 0, measurement, random)
	edge.controller.ObserveProfile(profile)
	edge.summaryBytes = len(encoded)
	return encoded, rounding
}

// measureEdge samples one epoch of the edge at index, and updates the queue and the step counts of edge.
func (s *Simulation) measureEdge(recorder *meter.Recorder, edge *simulatedEdge, index int, settings meter.Settings) meter.Measurement {
	recording := s.workloads[edge.direction].StartRecording(recorder, settings, index, int(settings.Epoch))
	sampleRate := s.config.Contract.Budgets.EdgeSampleRate / float64(len(s.workloads))
	stepCapacity := sampleRate * workload.StepDuration.Seconds()
	for step := range workload.StepCount {
		earlierLostCount := recorder.LostSamples
		countedCount := recording.Advance(time.Duration(step+1)*workload.StepDuration, uint64(stepCapacity+queueSeconds*sampleRate-edge.queuedSamples))
		edge.queuedSamples = max(edge.queuedSamples+float64(countedCount)-stepCapacity, 0)
		edge.stepSamples[step] = countedCount + recorder.LostSamples - earlierLostCount
	}
	measurement := recorder.Measure()
	measurement.Direction = edge.direction
	return measurement
}
