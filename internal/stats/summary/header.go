package summary

import (
	"encoding/binary"
	"math"
	"math/bits"
	"strings"

	"github.com/rivermark/sketchmon/internal/traffic"
)

// The format versions. Stored and spooled summaries keep theirs, so every released one stays readable.
const (
	// version2 has no directions, and packs a table's dimension into 3 bits.
	version2      = 2
	formatVersion = 3
)

// Bits of the header's flags.
const (
	flagCountSketch = 1 << iota
	flagPacketCountEstimated
	flagByteCountEstimated
	flagMissing
	flagLoss
	flagCustomerMap
	flagKeyList
	// flagExcess is refused by a coordinator that has not announced ingestpb.Configuration.AcceptsExcess.
	flagExcess
	// flagAmbiguity and flagCutOff are likewise refused without AcceptsAmbiguity.
	flagAmbiguity
	flagCutOff
	// flagBudget is refused by a coordinator below feature version 4, whose plans have no uplink budget.
	flagBudget
	// flagFineLengths follows a byte target, which needs feature version 4.
	flagFineLengths
	// flagInterfaces needs feature version 4.
	flagInterfaces
	// flagDelay is set only in a layer of flows, which needs feature version 4.
	flagDelay
	// flagTemplateUnconfirmed needs feature version 4.
	flagTemplateUnconfirmed
	// flagLossUnbounded needs feature version 5.
	flagLossUnbounded
	flagLimit
)

// Limits on header fields. They keep every sum and variance over a fleet finite.
const (
	minProbability  = 1e-12
	maxTotal        = 1 << 60
	maxEpoch        = 1 << 34
	maxReasonLength = 64
)

// appendIdentity appends the fields that all directions share.
func (h *Header) appendIdentity(data []byte) []byte {
	data = appendUvarints(data, formatVersion, uint64(h.Directions), uint64(h.Edge), uint64(h.Epoch))
	return binary.LittleEndian.AppendUint64(data, h.InstanceID)
}

// appendDirection appends the fields that describe h.Direction.
func (h *Header) appendDirection(data []byte) []byte {
	var flags uint64
	setFlag := func(flag uint64, isSet bool) {
		if isSet {
			flags |= flag
		}
	}
	setFlag(flagCountSketch, h.Sketch == traffic.SketchCount)
	setFlag(flagPacketCountEstimated, h.IsPacketCountEstimated)
	setFlag(flagByteCountEstimated, h.IsByteCountEstimated)
	setFlag(flagMissing, h.Missing != "")
	setFlag(flagLoss, h.LostPackets != 0 || h.LostSamples != 0)
	setFlag(flagAmbiguity, h.AmbiguousPackets != 0 || h.AmbiguousSamples != 0)
	setFlag(flagCutOff, h.HasCutOffSamples())
	setFlag(flagCustomerMap, h.CustomerMapDigest != 0)
	setFlag(flagKeyList, h.KeyList.IsSet())
	setFlag(flagBudget, h.Budget.IsSet && h.Missing == "")
	setFlag(flagFineLengths, h.HasFineLengths && h.Missing == "")
	setFlag(flagInterfaces, h.Interfaces != "" && h.Missing == "")
	setFlag(flagDelay, h.MaxDelaySeconds != 0 && h.Missing == "")
	setFlag(flagTemplateUnconfirmed, h.IsTemplateUnconfirmed && h.Missing == "")
	setFlag(flagLossUnbounded, h.IsLossUnbounded && h.Missing == "")
	setFlag(flagExcess, h.ExcessPackets != 0 && h.Missing == "")

	data = appendUvarints(data, flags)
	data = binary.LittleEndian.AppendUint64(data, math.Float64bits(h.Probability))
	data = appendUvarints(data, h.SampledCount, h.PacketCount, h.ByteCount, uint64(h.ExporterRate), uint64(h.MaxPacketBytes))
	if flags&flagLoss != 0 {
		data = appendUvarints(data, h.LostPackets, h.LostSamples)
	}
	if flags&flagAmbiguity != 0 {
		data = appendUvarints(data, h.AmbiguousPackets, h.AmbiguousSamples)
	}
	if flags&flagCutOff != 0 {
		data = appendUvarints(data, h.CutOffSamples[:]...)
	}
	if flags&flagMissing != 0 {
		return appendSection(data, []byte(h.Missing))
	}
	if flags&flagExcess != 0 {
		data = appendUvarints(data, h.ExcessPackets, h.ExcessBytes)
	}
	if flags&flagDelay != 0 {
		encoded := uint64(h.MaxDelaySeconds) << 1
		if h.IsDelayExceeded {
			encoded |= 1
		}
		data = appendUvarints(data, encoded)
	}
	if flags&flagInterfaces != 0 {
		data = appendSection(data, []byte(h.Interfaces))
	}
	if flags&flagCountSketch != 0 {
		data = binary.LittleEndian.AppendUint64(data, h.SketchDigest)
	}
	if flags&flagCustomerMap != 0 {
		data = binary.LittleEndian.AppendUint64(data, h.CustomerMapDigest)
	}
	if flags&flagBudget != 0 {
		data = h.Budget.appendTo(data)
	}
	if flags&flagKeyList != 0 {
		data = h.KeyList.appendTo(data, h.Budget.IsSet)
	}
	return appendUvarints(data, uint64(h.MinSampledBytes), uint64(h.MaxSampledBytes))
}

// ParseHeader reads and validates the header of an encoded summary's first direction, and ignores the rest.
func ParseHeader(encoded []byte) (Header, error) {
	r := reader{data: encoded}
	header := readDirection(&r, readIdentity(&r))
	return header, r.err
}

// readIdentity reads the fields that all directions share. The result has the first Direction.
func readIdentity(r *reader) (h Header) {
	r.version = r.readUvarint("format version", version2, formatVersion)
	if r.version == version2 {
		// Such a summary has always answered the queries that name no direction.
		h.Directions = h.Directions.With(traffic.Ingress)
		r.version2Flags = r.readUvarint("flags", 0, flagKeyList-1)
	} else {
		directions := r.readUvarint("directions", 1, 2*unverifiedClockBit-1)
		h.Directions, h.IsClockUnverified = traffic.DirectionSet(directions&^unverifiedClockBit), directions&unverifiedClockBit != 0
		if h.Directions == 0 {
			r.fail("directions is %d, which names none", directions)
		}
	}
	h.Direction = traffic.Direction(bits.TrailingZeros8(uint8(h.Directions)))
	h.Edge = traffic.EdgeID(r.readUvarint("edge", 0, math.MaxUint32))
	h.Epoch = traffic.Epoch(r.readUvarint("epoch", 0, maxEpoch))
	h.InstanceID = r.readFixed64()
	return h
}

// readDirection adds the fields of one direction to a result of readIdentity.
func readDirection(r *reader, h Header) Header {
	flags := r.version2Flags
	if r.version != version2 {
		flags = r.readUvarint("flags", 0, flagLimit-1)
	}
	h.Probability = math.Float64frombits(r.readFixed64())
	isUnset := h.Probability == 0 && flags&flagMissing != 0
	if isInRange := h.Probability >= minProbability && h.Probability <= 1; !isInRange && !isUnset {
		r.fail("probability is %g, outside [%g, 1]", h.Probability, minProbability)
	}
	h.SampledCount = r.readUvarint("sampled count", 0, maxTotal)
	h.PacketCount = r.readUvarint("packet count", 0, maxTotal)
	h.ByteCount = r.readUvarint("byte count", 0, maxTotal)
	h.ExporterRate = uint32(r.readUvarint("exporter rate", 1, math.MaxUint32))
	h.MaxPacketBytes = uint32(r.readUvarint("maximum packet length", 0, math.MaxUint32))
	h.IsPacketCountEstimated = flags&flagPacketCountEstimated != 0
	h.IsByteCountEstimated = flags&flagByteCountEstimated != 0
	if flags&flagLoss != 0 {
		h.LostPackets = r.readUvarint("lost packets", 0, maxTotal)
		h.LostSamples = r.readUvarint("lost samples", 0, maxTotal)
	}
	if flags&flagAmbiguity != 0 {
		h.AmbiguousPackets = r.readUvarint("ambiguous packets", 0, h.LostPackets)
		h.AmbiguousSamples = r.readUvarint("ambiguous samples", 0, h.LostSamples)
	}
	if flags&flagCutOff != 0 {
		for index := range h.CutOffSamples {
			h.CutOffSamples[index] = r.readUvarint("cut-off samples", 0, maxTotal)
		}
	}
	if flags&flagMissing != 0 {
		// Any identifier is accepted, so that a newer edge can state a new reason.
		reason := string(r.readSection("reason", maxReasonLength))
		if reason == "" || strings.Trim(reason, "abcdefghijklmnopqrstuvwxyz_") != "" {
			r.fail("reason %q is not a lower-case identifier", reason)
		}
		h.Missing = traffic.Reason(reason)
		return h
	}
	if flags&flagExcess != 0 {
		h.ExcessPackets = r.readUvarint("excess packets", 1, maxTotal)
		h.ExcessBytes = r.readUvarint("excess bytes", 0, maxTotal)
	}
	if flags&flagDelay != 0 {
		encoded := r.readUvarint("delay", 2, 2*uint64(traffic.MaxExportDelay.Seconds())+1)
		h.MaxDelaySeconds, h.IsDelayExceeded = uint8(encoded>>1), encoded&1 != 0
	}
	h.IsTemplateUnconfirmed = flags&flagTemplateUnconfirmed != 0
	h.IsLossUnbounded = flags&flagLossUnbounded != 0
	h.HasFineLengths = flags&flagFineLengths != 0
	if flags&flagInterfaces != 0 {
		h.Interfaces = InterfaceList(r.readSection("interfaces", MaxBytes))
	}
	h.Sketch = traffic.SketchKeyed
	if flags&flagCountSketch != 0 {
		h.Sketch = traffic.SketchCount
		h.SketchDigest = r.readFixed64()
	}
	if flags&flagCustomerMap != 0 {
		h.CustomerMapDigest = r.readFixed64()
	}
	if flags&flagBudget != 0 {
		h.Budget = readBudget(r)
	}
	if flags&flagKeyList != 0 {
		h.KeyList = readListReference(r, h.Budget.IsSet)
	}
	h.MinSampledBytes = uint32(r.readUvarint("smallest sampled length", 0, uint64(h.MaxPacketBytes)))
	h.MaxSampledBytes = uint32(r.readUvarint("largest sampled length", uint64(h.MinSampledBytes), uint64(h.MaxPacketBytes)))
	return h
}
