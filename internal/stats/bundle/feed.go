package bundle

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/rivermark/sketchmon/internal/stats/sketch"
	"github.com/rivermark/sketchmon/internal/stats/summary"
	"github.com/rivermark/sketchmon/internal/traffic"
)

const (
	feedVersion = 2
	// MaxFeedBytes bounds a result of EncodeFeed.
	MaxFeedBytes = 8 << 20
	// maxFeedEntryCount limits the counters of single fields in a feed, which then mostly fits MaxFeedBytes.
	maxFeedEntryCount = 700_000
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
	buffers := feedBufferPool.Get().(*feedBuffers)
	defer feedBufferPool.Put(buffers)
	recordParts, samples := make([]summary.RecordPart, len(parts)), buffers.samples[:0]
	for index, part := range parts {
		for _, field := range part.Allowance.listFields() {
			samples = binary.LittleEndian.AppendUint32(samples, math.Float32bits(float32(*field)))
		}
		// The record states the further compaction of the pairs, and reads none of their entries.
		measurement, own := *part.Measurement, sealed.SelectDirection(part.Measurement.Direction)
		measurement.Tables, part.Measurement = slices.Clone(measurement.Tables), &measurement
		for i := range measurement.Tables {
			source := &measurement.Tables[i]
			table := &own.Tables[slices.IndexFunc(own.Tables, func(table summary.Table) bool { return table.Dimension == source.Dimension })]
			samples = table.AppendSamples(samples, buffers.compactPairs(source, table, random.Uint64()))
		}
		recordParts[index] = part.RecordPart
	}
	buffers.samples = samples
	record := summary.EncodeRecord(encoded, sealed, recordParts, random)
	prefix := binary.AppendUvarint([]byte{feedVersion}, uint64(len(record)))
	if len(record) > summary.MaxRecordBytes || len(prefix)+len(record)+len(samples) > MaxFeedBytes {
		return nil
	}
	return bytes.Join([][]byte{prefix, record, samples}, nil)
}

// feedBuffers is the temporary memory of EncodeFeed.
type feedBuffers struct {
	samples []byte
	pairs   []sketch.Entry
}

var feedBufferPool = sync.Pool{New: func() any { return new(feedBuffers) }}

// canFeed reports whether a site's tables can stand for sealed. The keys of a flood do not repeat
// among edges, so a summary that the uplink budget has limited is as small as its part of a site would be.
// A site's tables cannot bound the bytes of flows.
func canFeed(sealed *summary.Summary, parts []Part) bool {
	entryCount := 0
	for _, part := range parts {
		own := sealed.SelectDirection(part.Measurement.Direction)
		if own == nil || own.Missing != "" || own.IsLimited() || own.MaxDelaySeconds > 0 || own.IsTemplateUnconfirmed || own.IsLossUnbounded ||
			!sketch.FindKind(own.Sketch).ListsKeys() {
			return false
		}
		for i := range part.Measurement.Tables {
			if table := &part.Measurement.Tables[i]; !table.Dimension.IsPair() {
				entryCount += len(table.Entries)
			}
		}
	}
	return len(parts) == len(sealed.Directions.List()) && !sealed.IsClockUnverified && entryCount <= maxFeedEntryCount
}

// Feed is a validated result of EncodeFeed. It aliases those bytes, and is immutable.
type Feed struct {
	Identity
	// Record is the part that a bundle passes on unchanged.
	Record []byte
	// ByteCount is the length of the whole feed.
	ByteCount int

	member     *summary.Summary
	allowances [traffic.DirectionCount]Allowance
	// samples parallels the tables of each direction of member.
	samples [traffic.DirectionCount][]summary.Samples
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
		tables := member.SelectDirection(direction).Tables
		feed.samples[direction] = make([]summary.Samples, len(tables))
		for i := range tables {
			if feed.samples[direction][i], rest, err = tables[i].ReadSamples(rest); err != nil {
				return nil, err
			}
		}
	}
	if len(rest) > 0 || len(data) > MaxFeedBytes {
		return nil, fmt.Errorf("%w: the feed of edge %d has %d bytes, of which %d follow its samples; the limit is %d", summary.ErrInvalid, member.Edge, len(data), len(rest), MaxFeedBytes)
	}
	return feed, nil
}
