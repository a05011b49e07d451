package samples

import "github.com/rivermark/sketchmon/internal/traffic"

//go:generate go test -run TestRecordFollowsFieldTable . -rewrite

// A record is one sample, in a layout that is generated from traffic.Fields. The lowest bit of its first word is set
// in a long one, which holds any sample. A short one holds a single packet of under 64 KiB to an IPv4 address, with
// its chain's encapsulation, and with each field within its CommonValues.

// countWords returns the length of the record that starts with firstWord.
func countWords(firstWord uint64) int { return shortWords + int(firstWord&1)*(longWords-shortWords) }

// encodeRecord writes s, and returns the number of words that it used.
func encodeRecord(record *[longWords]uint64, s *traffic.Sample, chainEncapsulation int16) int {
	// Each term is 0 if its members fit. One test of them all is the only branch that depends on the traffic.
	if computeOverflow(s)|uint64(s.Count^1)|uint64(uint16(s.EncapsulationBytes^chainEncapsulation))|uint64(s.DstAddr.Family^traffic.IPv4) == 0 {
		encodeShort(record, s)
		return shortWords
	}
	encodeLong(record, s)
	return longWords
}

// decodeRecord is the inverse of encodeRecord.
func decodeRecord(s *traffic.Sample, record []uint64, chainEncapsulation int16) {
	if len(record) == longWords {
		decodeLong(s, (*[longWords]uint64)(record))
		return
	}
	decodeShort(s, (*[shortWords]uint64)(record))
	s.Count, s.EncapsulationBytes = 1, chainEncapsulation
	s.DstAddr.Words[1], s.DstAddr.Family = 0, traffic.IPv4
}
