package summary

import "github.com/rivermark/sketchmon/internal/traffic"

// EncodeAsMissing returns a summary with the identity and directions of s, a result of Parse or Decode, that is Missing with reason.
func (s *Summary) EncodeAsMissing(reason traffic.Reason) []byte {
	encoded := s.appendIdentity(nil)
	for ; s != nil; s = s.next {
		header := Header{Sketch: s.Sketch}
		header.Missing, header.ExporterRate = reason, 1
		encoded = header.appendDirection(encoded)
	}
	return encoded
}
