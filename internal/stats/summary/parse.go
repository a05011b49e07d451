package summary

import (
	"fmt"
	"slices"

	"github.com/rivermark/sketchmon/internal/traffic"
)

// Decode parses a summary from an untrusted source, and validates its size and every
// entry. It accepts whatever Seal returns with a byte limit. The result aliases encoded.
func Decode(encoded []byte) (*Summary, error) {
	if len(encoded) > MaxBytes {
		return nil, fmt.Errorf("%w: %d bytes exceed the limit of %d", ErrInvalid, len(encoded), MaxBytes)
	}
	first, err := readSummary(&reader{data: encoded}, len(encoded), nil)
	if err == nil {
		err = first.checkEntryCount()
	}
	if err != nil {
		return nil, err
	}
	for s := first; s != nil; s = s.next {
		if err := s.validateInterfaces(); err != nil {
			return nil, err
		}
		for i := range s.Tables {
			if err := s.Tables[i].validate(); err != nil {
				return nil, err
			}
		}
	}
	return first, nil
}

// checkEntryCount limits the entries of s and of the directions that follow it.
func (s *Summary) checkEntryCount() error {
	entryCount := 0
	for ; s != nil; s = s.next {
		for i := range s.Tables {
			entryCount += s.Tables[i].EntryCount
		}
	}
	if entryCount > MaxEntryCount {
		return fmt.Errorf("%w: %d entries exceed the limit of %d", ErrInvalid, entryCount, MaxEntryCount)
	}
	return nil
}

// Parse is Decode without the size limits and without reading the entries. It is for a
// summary that Decode has accepted before, or that this process sealed. It also reads a stored member.
func Parse(encoded []byte) (*Summary, error) {
	if IsMember(encoded) {
		return parseMember(encoded)
	}
	return readSummary(&reader{data: encoded}, len(encoded), nil)
}

// readSummary reads every direction, up to the end of r.
func readSummary(r *reader, encodedSize int, member *Member) (first *Summary, err error) {
	identity := readIdentity(r)
	for link := &first; identity.Direction < traffic.DirectionCount; identity.Direction++ {
		if !identity.Directions.Contains(identity.Direction) {
			continue
		}
		s := &Summary{Header: readDirection(r, identity), EncodedSize: encodedSize, Member: member}
		if s.Missing == "" {
			s.readTables(r)
		}
		*link = s
		link = &s.next
	}
	if len(r.data) > 0 {
		r.fail("%d bytes follow the last field", len(r.data))
	}
	if r.err != nil {
		return nil, r.err
	}
	return first, nil
}

func (s *Summary) readTables(r *reader) {
	s.Tables = make([]Table, r.readUvarint("table count", 0, maxTableCount))
	for i := 0; i < len(s.Tables) && r.err == nil; i++ {
		s.Tables[i] = readTable(r, &s.Header)
		dimension := s.Tables[i].Dimension
		if slices.ContainsFunc(s.Tables[:i], func(t Table) bool { return t.Dimension == dimension }) {
			r.fail("two tables have dimension %s", dimension)
		}
	}
}

// checkSum compares the sum of the table's estimates with the header's totals.
func (t *Table) checkSum(sum Counts) error {
	rowCount := float64(t.Header.findKind().RowCount())
	for _, measure := range []traffic.Measure{traffic.Packets, traffic.Bytes} {
		// By Chernoff's bound, a valid sum exceeds this limit with a probability below 1e-20.
		scope := t.Header.ComputeScope(measure, t.Dimension, max(t.Weight(), 1))
		limit := (2*scope.Total + 200*scope.Weight) * rowCount
		if actual := sum.Select(measure).Value; actual > limit {
			return fmt.Errorf("%w: the %s of %s sum to %g, and the total is %g", ErrInvalid, measure, t.Dimension, actual, scope.Total)
		}
	}
	return nil
}
