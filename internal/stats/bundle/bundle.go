// Package bundle lets a site's relay add the unrounded counts of its edges, and round once. An edge encodes a
// feed, the relay seals feeds into a Bundle, and the coordinator validates that and stores each member.
// The package does no I/O, and has no state. docs/internals/formats/bundle.md specifies the formats.
package bundle

import (
	"fmt"

	"github.com/rivermark/sketchmon/internal/stats/summary"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// Limits on a Bundle.
const (
	MaxMemberCount = 512
	// MaxBytes limits Bundle.CountBytes.
	MaxBytes = summary.MaxBytes + maxRecordSumBytes
	// maxRecordSumBytes limits the records of a bundle together.
	maxRecordSumBytes = 1 << 20
)

// Bundle stands for the summaries that several edges of one region have sealed for one epoch.
type Bundle struct {
	// Tables has the sum of the members' counts.
	Tables []byte
	// Records has each member's header, fingerprint and cut tables, as that edge encoded them.
	Records [][]byte
}

// CountBytes returns the length of the tables and the records.
func (b Bundle) CountBytes() int {
	byteCount := len(b.Tables)
	for _, record := range b.Records {
		byteCount += len(record)
	}
	return byteCount
}

// Identity names the summary for which a record stands.
type Identity struct {
	Edge  traffic.EdgeID
	Epoch traffic.Epoch
	// Digest is the summary.ComputeDigest of that summary.
	Digest uint64
}

// ReadIdentity returns the Identity of an untrusted record, and validates only its first header.
func ReadIdentity(record []byte) (Identity, error) {
	fingerprint, header, err := summary.ParseRecordHeader(record)
	return Identity{header.Edge, header.Epoch, fingerprint.Digest}, err
}

// Outcome is what a coordinator did with one member of a Bundle. Either every member is Accepted, or the bundle has changed nothing.
type Outcome uint8

// The outcomes. After any of them, the edge's own summary is safe to send: it is counted only if no member stands for it.
const (
	// Accepted means that the bundle is committed.
	Accepted Outcome = iota + 1
	// Duplicate means that the same summary, or a record of it, was committed before.
	Duplicate
	// Excluded means that no bundle can have this member. The edge sends its summary, which gets its own outcome.
	Excluded
	// Rebuild means that another member was Duplicate or Excluded. The relay seals this member's feed again, without those.
	Rebuild
	// Retry means that the bundle may or may not be committed.
	Retry
)

// Member is one validated edge of a Bundle.
type Member struct {
	// Stored is the value that a store keeps in place of the edge's summary.
	Stored []byte
	// Summary equals the result of summary.Parse for Stored.
	*summary.Summary
}

// Decode validates a bundle from an untrusted source, and returns its members in the order of Records. Its errors wrap summary.ErrInvalid.
func Decode(b Bundle) ([]Member, error) {
	if len(b.Records) == 0 || len(b.Records) > MaxMemberCount || b.CountBytes() > MaxBytes {
		return nil, fmt.Errorf("%w: a bundle has %d members and %d bytes, expected 1 to %d members and at most %d bytes",
			summary.ErrInvalid, len(b.Records), b.CountBytes(), MaxMemberCount, MaxBytes)
	}
	first, err := ReadIdentity(b.Records[0])
	if err != nil {
		return nil, fmt.Errorf("member 0 of the bundle: %w", err)
	}
	members, records, tables := make([]Member, len(b.Records)), make([]*summary.Summary, len(b.Records)), b.Tables
	isMember := make(map[traffic.EdgeID]bool, len(b.Records))
	for index, record := range b.Records {
		// The copy is decoded, since record can alias a whole feed.
		stored := summary.EncodeMember(record, first.Edge, len(records), tables)
		decoded, err := summary.DecodeRecord(stored[len(stored)-len(record):])
		if err != nil {
			return nil, fmt.Errorf("member %d of the bundle: %w", index, err)
		}
		if isMember[decoded.Edge] {
			return nil, fmt.Errorf("%w: the bundle has edge %d twice", summary.ErrInvalid, decoded.Edge)
		}
		decoded.Member.First, decoded.Member.Count = first.Edge, len(records)
		for _, direction := range decoded.Directions.List() {
			decoded.SelectDirection(direction).EncodedSize = len(stored)
		}
		members[index], records[index], isMember[decoded.Edge], tables = Member{stored, decoded}, decoded, true, nil
	}
	if records[0].Member.Site, err = summary.DecodeSite(b.Tables, records); err != nil {
		return nil, err
	}
	return members, nil
}
