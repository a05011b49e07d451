package bundle

import (
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/rivermark/sketchmon/internal/stats/sketch"
	"github.com/rivermark/sketchmon/internal/stats/summary"
	"github.com/rivermark/sketchmon/internal/traffic"
)

const (
	feedVersion = 1
	// MaxFeedBytes bounds a result of EncodeFeed.
	MaxFeedBytes = summary.MaxBytes + summary.MaxRecordBytes + 64
	// minEntryBytes is about the least that an entry takes in a feed, on average.
	minEntryBytes = 3
)

// Allowance is how coarsely the plan of one edge lets its site round one direction.
type Allowance struct {
	// Quantum is that of the edge's own summary, in packets.
	Quantum float64
	// SiteQuantum is for a bundle whose members' SiteShare sum to at least 1. Both are 0 until the planner knows of the site.
	SiteQuantum, SiteShare float64
}

func (a *Allowance) listFields() [3]*float64 {
	return [...]*float64{&a.Quantum, &a.SiteQuantum, &a.SiteShare}
}

// Part is one direction of a feed.
type Part struct {
	summary.RecordPart
	Allowance Allowance
}

// EncodeFeed returns what an edge gives its relay for the summary encoded. parts has that summary's directions in
// order. The result is nil if the summary must travel by itself. That choice depends on no draw of the summary's rounding.
func EncodeFeed(encoded []byte, parts []Part, random *rand.Rand) []byte {
	sealed, err := summary.Parse(encoded)
	if err != nil || !canFeed(sealed, parts) {
		return nil
	}
	recordParts := make([]summary.RecordPart, len(parts))
	for index := range parts {
		part := parts[index].RecordPart
		part.Measurement = compactPairs(part.Measurement, sealed.SelectDirection(part.Measurement.Direction), random)
		recordParts[index] = part
	}
	record := summary.EncodeRecord(encoded, sealed, recordParts, random)
	feed := append(binary.AppendUvarint([]byte{feedVersion}, uint64(len(record))), record...)
	var samples []byte
	for index := range parts {
		for _, field := range parts[index].Allowance.listFields() {
			feed = binary.LittleEndian.AppendUint32(feed, math.Float32bits(float32(*field)))
		}
		measurement := recordParts[index].Measurement
		own := encodeSamples(sealed.SelectDirection(measurement.Direction), measurement, random)
		if index == 0 {
			samples = own
		} else if samples, err = summary.Join(samples, own); err != nil {
			return nil
		}
	}
	if len(record) > summary.MaxRecordBytes || len(samples) > summary.MaxBytes {
		return nil
	}
	return append(feed, samples...)
}

// canFeed reports whether a site's tables can stand for sealed. The keys of a flood do not repeat
// among edges, so a summary that the uplink budget has limited is as small as its part of a site would be.
func canFeed(sealed *summary.Summary, parts []Part) bool {
	entryCount := 0
	for _, part := range parts {
		own := sealed.SelectDirection(part.Measurement.Direction)
		if own == nil || own.Missing != "" || own.IsLimited() || !sketch.FindKind(own.Sketch).ListsKeys() {
			return false
		}
		for i := range part.Measurement.Tables {
			if table := &part.Measurement.Tables[i]; !table.Dimension.IsPair() {
				entryCount += len(table.Entries)
			}
		}
	}
	return len(parts) == len(sealed.Directions.List()) && !sealed.IsClockUnverified && entryCount*minEntryBytes <= summary.MaxBytes
}

// encodeSamples returns the counters of measurement, without the watched keys of sealed, as a summary that has
// neither sampling nor compaction. Such a summary has every count and every sum of lengths in full.
func encodeSamples(sealed *summary.Summary, measurement *sketch.Measurement, random *rand.Rand) []byte {
	samples := sketch.Measurement{Epoch: sealed.Epoch, Direction: sealed.Direction, Probability: 1, Statistics: measurement.Statistics}
	for _, source := range measurement.Tables {
		entries := source.Entries
		index := slices.IndexFunc(sealed.Tables, func(table summary.Table) bool { return table.Dimension == source.Dimension })
		if watchedKeys := sealed.Tables[index].UnroundedKeys; len(watchedKeys) > 0 {
			entries = slices.DeleteFunc(slices.Clone(entries), func(entry sketch.Entry) bool {
				_, isWatched := slices.BinarySearchFunc(watchedKeys, entry.Key, traffic.Key.Compare)
				return isWatched
			})
		}
		var count, byteCount uint64
		for i := range entries {
			count, byteCount = count+entries[i].Count, byteCount+entries[i].Bytes
		}
		samples.PacketCount, samples.ByteCount = max(samples.PacketCount, count), max(samples.ByteCount, byteCount)
		samples.Tables = append(samples.Tables, sketch.Table{Dimension: source.Dimension, Weight: 1, Threshold: 1, Entries: entries})
	}
	schema := sketch.Schema{Kind: sealed.Sketch, CustomerMapDigest: sealed.CustomerMapDigest}
	return summary.Seal(summary.Options{Edge: sealed.Edge, Schema: schema}, samples, random)
}

// Feed is a validated result of EncodeFeed. It aliases those bytes, and is immutable.
type Feed struct {
	Identity
	// Record is the part that a bundle passes on unchanged.
	Record []byte
	// ByteCount is the length of the whole feed.
	ByteCount int

	member, samples *summary.Summary
	allowances      [traffic.DirectionCount]Allowance
}

// splitFeed returns a nil record if feed has another version or is truncated.
func splitFeed(feed []byte) (record, rest []byte) {
	if len(feed) == 0 || feed[0] != feedVersion {
		return nil, nil
	}
	length, lengthBytes := binary.Uvarint(feed[1:])
	if lengthBytes <= 0 || length > uint64(len(feed)-1-lengthBytes) {
		return nil, nil
	}
	rest = feed[1+lengthBytes:]
	return rest[:length:length], rest[length:]
}

// FindRecord returns the Feed.Record of a result of EncodeFeed.
func FindRecord(feed []byte) []byte {
	record, _ := splitFeed(feed)
	return record
}

// ParseFeed validates a feed from an untrusted source. Its errors wrap summary.ErrInvalid.
func ParseFeed(data []byte) (*Feed, error) {
	record, rest := splitFeed(data)
	if record == nil {
		return nil, fmt.Errorf("%w: the feed is truncated, or its version is not %d", summary.ErrInvalid, feedVersion)
	}
	member, err := summary.DecodeRecord(record)
	if err != nil {
		return nil, err
	}
	feed := &Feed{Identity: Identity{member.Edge, member.Epoch, member.Member.Digest}, Record: record, ByteCount: len(data), member: member}
	for _, direction := range member.Directions.List() {
		for _, field := range feed.allowances[direction].listFields() {
			if len(rest) < 4 {
				return nil, fmt.Errorf("%w: the allowance of edge %d is truncated", summary.ErrInvalid, member.Edge)
			}
			*field, rest = float64(math.Float32frombits(binary.LittleEndian.Uint32(rest))), rest[4:]
			if isInRange := *field >= 0 && *field <= math.MaxFloat32; !isInRange {
				return nil, fmt.Errorf("%w: the allowance of edge %d has the value %g", summary.ErrInvalid, member.Edge, *field)
			}
		}
	}
	if feed.samples, err = summary.Decode(rest); err != nil {
		return nil, err
	}
	return feed, feed.checkSamples()
}

// checkSamples compares the samples with the record, so that one faulty edge does not make its site's tables invalid.
func (f *Feed) checkSamples() error {
	if !f.member.HasSameLayout(f.samples) {
		return fmt.Errorf("%w: the samples and the record of edge %d differ in their layout", summary.ErrInvalid, f.Edge)
	}
	for _, direction := range f.member.Directions.List() {
		member, samples := f.member.SelectDirection(direction), f.samples.SelectDirection(direction)
		for i := range samples.Tables {
			table := &samples.Tables[i]
			maxPacketCount := 2*float64(member.PacketCount) + 200*max(member.Tables[i].Weight(), 1)
			if table.Weight() > 0 || len(table.UnroundedKeys) > 0 || table.EntryCount > 0 && member.SampledCount == 0 {
				return fmt.Errorf("%w: the samples of edge %d in %s are rounded or watched, or its record has none", summary.ErrInvalid, f.Edge, table.Dimension)
			} else if packetCount := float64(samples.PacketCount) / member.Probability; packetCount > maxPacketCount {
				return fmt.Errorf("%w: the samples of edge %d stand for %g packets, and its total is %d", summary.ErrInvalid, f.Edge, packetCount, member.PacketCount)
			}
		}
	}
	return nil
}
