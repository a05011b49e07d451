package sflow

import (
	"time"

	"github.com/rivermark/sketchmon/internal/traffic"
)

// lossCause is a reason for which an epoch may lack packets. docs/internals/inputs.md defines each one.
type lossCause int

const (
	lostDatagrams lossCause = iota
	lostSamples
	poolShortfall
	counterShortfall
	offloadedBuffers
	unknownInterface
	unknownDirection
	unobservedDirection
	silentExporter
	unsampledExporter
	unknownExporter
	sharedSubAgent
	changedSettings
	lossCauseCount
)

var lossCauseNames = [lossCauseCount]string{
	"lost_datagrams", "lost_samples", "sample_pool", "interface_counters", "offloaded_buffers", "unknown_interface",
	"unknown_direction", "unobserved_direction", "silent_exporter", "no_samples", "unknown_exporter", "shared_sub_agent", "changed_settings",
}

// lossRemedies continues the message of each cause that a declaration ends.
var lossRemedies = [lossCauseCount]string{
	offloadedBuffers: `; set the exporter's "mtu: 1500" (--exporter-mtu) if it is a host, or "wire_frames: true" (--wire-frames) if it is a switch`,
	unknownDirection: `; sample in one direction, and set the exporter's "sampled_direction" (--sampled-direction)`,
}

// epochLoss collects the evidence of loss in an epoch that is not finished.
type epochLoss struct {
	// packets estimates the lost packets by cause, and variance is that of their sum.
	packets  [lossCauseCount]float64
	variance float64
	// ambiguousPackets estimates the further segments that the buffers of a host with a configured MTU may have had.
	ambiguousPackets, ambiguousVariance float64
	// discardedDatagrams overflowed the socket or were undecodable. Gaps reveal most of them again.
	discardedDatagrams uint64
	sources            map[*source]*sourceEpoch
	// isUnbounded is set if no finite bound of the loss exists. packets then only estimates it.
	isUnbounded bool
	// lateStarts has the time at which each expected exporter of unknown load began to send.
	lateStarts map[*exporter]time.Time
	// unknownSenderError describes the first sender that neither counts nor is ignored. One
	// sample of such a sender stood for at most unknownWeight packets.
	unknownSenderError error
	unknownWeight      float64
	// assumedIngressCount is the number of samples that exceedsAssumedIngress has counted.
	assumedIngressCount int
	// shortfalls sums the counter intervals that ended in the epoch.
	shortfalls map[*port]float64
	exclusions map[exclusionKey]exclusion
}

// sourceEpoch is one source's part of an epochLoss.
type sourceEpoch struct {
	device *device
	port   interfaceID
	pool   tally
	// unobservedPackets were sampled only in the other direction.
	unobservedPackets float64
}

// findLoss returns the evidence of an epoch, which it creates on first use.
func (r *Receiver) findLoss(epoch traffic.Epoch) *epochLoss {
	if r.losses[epoch] == nil {
		r.losses[epoch] = &epochLoss{
			sources: map[*source]*sourceEpoch{}, shortfalls: map[*port]float64{},
			exclusions: map[exclusionKey]exclusion{}, lateStarts: map[*exporter]time.Time{},
		}
	}
	return r.losses[epoch]
}

// addSamples adds sampleCount lost samples of weight packets each.
func (l *epochLoss) addSamples(cause lossCause, sampleCount, weight float64) {
	l.packets[cause] += sampleCount * weight
	l.variance += sampleCount * weight * (weight - 1)
}

// addPackets adds lost packets whose number was estimated from samples of the given weight.
func (l *epochLoss) addPackets(cause lossCause, packets float64, weight uint32) {
	l.addSamples(cause, packets/float64(weight), float64(weight))
}

// addFurtherSegments adds the segmentCount packets that a buffer, sampled at rate, may have beyond its counted ones.
func (l *epochLoss) addFurtherSegments(segmentCount, rate float64, isAmbiguous bool) {
	packets, variance := segmentCount*rate, segmentCount*segmentCount*rate*(rate-1)
	if isAmbiguous {
		l.ambiguousPackets += packets
		l.ambiguousVariance += variance
	} else {
		l.packets[offloadedBuffers] += packets
		l.variance += variance
	}
}

// markUnbounded adds a loss that nothing limits.
func (l *epochLoss) markUnbounded(cause lossCause) {
	l.packets[cause] = max(l.packets[cause], 1) // This reports the cause.
	l.isUnbounded = true
}

// addSilence adds the traffic of an exporter in a silence of duration. Only its MaxPacketRate bounds that, since a flood
// can be the cause of the silence. estimatedPackets is from its load at another time, in samples of the given weight.
func (l *epochLoss) addSilence(settings ExporterConfig, duration time.Duration, estimatedPackets float64, weight uint32) {
	if settings.MaxPacketRate > 0 {
		l.addPackets(silentExporter, max(settings.MaxPacketRate*duration.Seconds(), 1), 1)
		return
	}
	l.addPackets(silentExporter, max(estimatedPackets, float64(weight)), max(weight, 1))
	l.markUnbounded(silentExporter)
}
