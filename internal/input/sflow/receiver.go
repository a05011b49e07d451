package sflow

import (
	"cmp"
	"fmt"
	"math"
	"net/netip"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/rivermark/sketchmon/internal/meter"
	"github.com/rivermark/sketchmon/internal/packet"
	"github.com/rivermark/sketchmon/internal/traffic"
)

const (
	// exporterRetention is the silence after which an exporter's state is deleted.
	// An exporter that the configuration does not list is then no longer expected.
	exporterRetention = 10 * time.Minute
	// busyDatagramCount is the number of datagrams in one epoch at which a whole epoch
	// without any is evidence of failure, before Config.SilenceTimeout has passed.
	busyDatagramCount = 50
)

// Receiver counts datagrams and tracks the loss of their exporters. It does no I/O
// and is not safe for concurrent use.
type Receiver struct {
	// IsVerbatim counts the samples of both directions, with their lengths as exported.
	IsVerbatim bool

	config    Config
	listed    map[netip.Addr]ExporterConfig
	exporters map[exporterID]*exporter
	// sourceCount is the sum of the lengths of every exporter.drops.
	sourceCount int
	// largest covers all exporters, for loss that cannot be attributed to one.
	largest datagramSize
	// silent is the last result of findSilentExporters.
	silent   []netip.Addr
	datagram datagram
	metrics  metrics
}

// datagramSize holds the largest values seen, which bound the content of a lost datagram.
type datagramSize struct{ sampleCount, rate uint32 }

// addLoss counts datagramCount lost datagrams, and returns the samples that it added to totals.
func (s datagramSize) addLoss(totals *meter.Totals, datagramCount uint64) uint64 {
	sampleCount := datagramCount * uint64(max(s.sampleCount, 1))
	if sampleCount > 0 {
		totals.LostSamples += sampleCount
		totals.ExporterRate = max(totals.ExporterRate, s.rate)
	}
	return sampleCount
}

type exporter struct {
	sequence sequenceTracker
	largest  datagramSize
	// drops holds the latest cumulative drop count of each data source.
	drops    map[uint64]uint32
	lastSeen time.Time
	// The fields below describe epoch, in which the latest datagram was recorded.
	epoch         traffic.Epoch
	datagramCount int
	// skippedCount datagrams have not arrived, and have added skippedSamples to the epoch's loss.
	skippedCount, skippedSamples uint64
	metrics                      exporterMetrics
}

// NewReceiver returns a Receiver for a valid config, whose Listen field it ignores. registerer may be nil.
func NewReceiver(config Config, registerer prometheus.Registerer) *Receiver {
	r := &Receiver{
		config: config, listed: map[netip.Addr]ExporterConfig{}, exporters: map[exporterID]*exporter{},
		metrics: newMetrics(registerer),
	}
	for _, listed := range config.Exporters {
		r.listed[listed.Address] = listed
	}
	return r
}

// Record counts a UDP payload that arrived at now. An error describes traffic that it
// could not count. The recorder's totals already show that as loss, or as Missing.
func (r *Receiver) Record(recorder *meter.Recorder, payload []byte, now time.Time) error {
	recorder.IsByteCountEstimated = true
	g := &r.datagram
	err := g.decode(payload)
	config, isListed := r.listed[g.exporter.address]
	switch {
	case len(r.listed) > 0 && !isListed && (err == nil || g.exporter.address.IsValid()):
		r.metrics.discarded.WithLabelValues("unlisted_exporter").Inc()
		return nil
	case err != nil:
		r.metrics.discarded.WithLabelValues("undecodable").Inc()
		r.largest.addLoss(&recorder.Totals, 1)
		return err
	}
	size := datagramSize{sampleCount: uint32(len(g.flowSamples))}
	for i := range g.flowSamples {
		g.flowSamples[i].rate = config.chooseRate(g.flowSamples[i].rate)
		size.rate = max(size.rate, g.flowSamples[i].rate)
	}
	r.largest.include(size)

	e := r.exporters[g.exporter]
	if e == nil {
		if len(r.exporters) == maxExporterCount {
			r.metrics.discarded.WithLabelValues("exporter_limit").Inc()
			size.addLoss(&recorder.Totals, 1)
			return fmt.Errorf("exporter %s exceeds the limit of %d exporters", g.exporter.address, maxExporterCount)
		}
		e = &exporter{drops: map[uint64]uint32{}, metrics: r.metrics.addExporter(g.exporter)}
		r.exporters[g.exporter] = e
	}
	e.largest.include(size)
	e.lastSeen = now
	arrival := e.sequence.observe(g.sequence, xxhash.Sum64(payload))
	if !e.accept(recorder, arrival) {
		return nil
	}
	// No sequence gap measures what the exporter missed between the epoch's start and its return.
	if arrival.isFirst && slices.Contains(r.silent, g.exporter.address) {
		recorder.Missing = traffic.ReasonDeadInput
	}
	e.metrics.counterSamples.Add(float64(g.counterSampleCount))
	for i := range g.flowSamples {
		err = cmp.Or(r.recordSample(recorder, e, &g.flowSamples[i]), err)
	}
	return err
}

func (s *datagramSize) include(other datagramSize) {
	s.sampleCount, s.rate = max(s.sampleCount, other.sampleCount), max(s.rate, other.rate)
}

// accept updates the epoch's loss for a datagram's arrival, and reports whether the datagram counts.
func (e *exporter) accept(recorder *meter.Recorder, arrival arrival) bool {
	if arrival.isDuplicate {
		e.metrics.duplicateDatagrams.Inc()
		return false
	}
	if epoch := recorder.Settings().Epoch; epoch != e.epoch {
		e.epoch, e.datagramCount, e.skippedCount, e.skippedSamples = epoch, 0, 0, 0
	}
	e.datagramCount++
	e.skippedCount += uint64(arrival.skippedCount)
	e.metrics.receivedDatagrams.Inc()
	e.metrics.skippedDatagrams.Add(float64(arrival.skippedCount))
	if arrival.isLate {
		e.skippedCount -= min(e.skippedCount, 1)
		e.metrics.lateDatagrams.Inc()
	}
	recorder.LostSamples -= min(e.skippedSamples, recorder.LostSamples)
	e.skippedSamples = e.largest.addLoss(&recorder.Totals, e.skippedCount)
	return true
}

func (r *Receiver) recordSample(recorder *meter.Recorder, e *exporter, sample *flowSample) error {
	if !r.IsVerbatim && sample.direction != "" && sample.direction != cmp.Or(r.config.Direction, packet.Ingress) {
		e.metrics.otherDirectionSamples.Inc()
		return nil
	}
	if sample.rate == 0 {
		e.metrics.unscaledSamples.Inc()
		recorder.Missing = traffic.ReasonUnknownSamplingRate
		return ErrUnknownRate
	}
	recorder.ExporterRate = max(recorder.ExporterRate, sample.rate)

	previousDrops, isKnown := e.drops[sample.source]
	if !isKnown && r.sourceCount == maxSourceCount {
		e.metrics.droppedSamples.Inc()
		recorder.LostSamples++
		return fmt.Errorf("data source %d exceeds the limit of %d sources", sample.source, maxSourceCount)
	}
	if !isKnown {
		r.sourceCount++
		previousDrops = sample.drops
	}
	// A lower count comes from a restarted agent, or from a late datagram.
	if dropCount := int32(sample.drops - previousDrops); dropCount > 0 {
		e.metrics.droppedSamples.Add(float64(dropCount))
		recorder.LostSamples += uint64(dropCount)
	}
	if e.sequence.highest == r.datagram.sequence || int32(sample.drops-previousDrops) >= 0 {
		e.drops[sample.source] = sample.drops
	}

	if !sample.hasHeader {
		e.metrics.undecodableSamples.Inc()
		recorder.LostSamples++
		return ErrUnsupportedSample
	}
	length := sample.linkBytes
	if r.IsVerbatim {
		length = sample.exportedBytes
	}
	e.metrics.countedSamples.Inc()
	recorder.PacketCount += uint64(sample.rate)
	if len(recorder.Select(1)) > 0 {
		recorder.AddHeader(&sample.header, sample.rate, uint64(length)*uint64(sample.rate))
	}
	return nil
}

// findSilentExporters returns the agents that were not active through epoch, which has
// ended, and deletes the state of those that have been silent for exporterRetention.
func (r *Receiver) findSilentExporters(epoch traffic.Epoch) (silent []netip.Addr) {
	isKnown := map[netip.Addr]bool{}
	for id, e := range r.exporters {
		silence := epoch.End().Sub(e.lastSeen)
		if silence > max(exporterRetention, r.config.SilenceTimeout) {
			r.sourceCount -= len(e.drops)
			delete(r.exporters, id)
			r.metrics.deleteExporter(id)
			continue
		}
		isKnown[id.address] = true
		if silence > cmp.Or(r.config.SilenceTimeout, defaultSilenceTimeout) || e.epoch < epoch && e.datagramCount >= busyDatagramCount {
			silent = append(silent, id.address)
		}
	}
	for address := range r.listed {
		if !isKnown[address] {
			silent = append(silent, address)
		}
	}
	r.silent = silent
	r.metrics.silentExporters.Set(float64(len(silent)))
	return silent
}

// Finish completes the measurement of an epoch that Record has counted.
func (r *Receiver) Finish(measurement *meter.Measurement) {
	measurement.IsPacketCountEstimated, measurement.IsByteCountEstimated = true, true
	// An exporter's rate bounds the keys that it did not sample, also in an epoch without samples.
	for _, e := range r.exporters {
		measurement.ExporterRate = max(measurement.ExporterRate, e.largest.rate)
	}
	// Record counts an exporter's lost samples. A Measurement includes their packets in
	// its total, and counts those that the edge's own sampling would have selected.
	measurement.PacketCount += measurement.LostSamples * uint64(measurement.ExporterRate)
	measurement.LostSamples = uint64(math.Ceil(float64(measurement.LostSamples) * measurement.Probability))
}
