// Code generated from the table of fields by go generate. DO NOT EDIT.

package samples

import "github.com/rivermark/sketchmon/internal/traffic"

const shortWords = 3

var shortSlots = map[string]shortSlot{
	"Interface":        {1, 0, 32, 0},
	"DstAddr.Words[0]": {1, 32, 32, 0},
	"SrcPrefix":        {2, 0, 24, 16777216},
	"Customer":         {2, 24, 24, 0},
	"DstPort":          {0, 1, 17, 0},
	"SrcPort":          {0, 18, 17, 0},
	"Bytes":            {2, 48, 16, 0},
	"Protocol":         {0, 35, 9, 0},
	"TCPFlags":         {0, 44, 9, 0},
	"TTL":              {0, 53, 9, 0},
}

func computeOverflow(s *traffic.Sample) uint64 {
	return ((s.SrcPrefix - 16777216) >> 24) | (s.Bytes >> 16)
}

func encodeShort(record *[longWords]uint64, s *traffic.Sample) {
	record[0] = (uint64(s.DstPort) << 1) | (uint64(s.SrcPort) << 18) | (uint64(s.Protocol) << 35) | (uint64(s.TCPFlags) << 44) | (uint64(s.TTL) << 53)
	record[1] = uint64(s.Interface) | ((s.DstAddr.Words[0] >> 32) << 32)
	record[2] = (s.SrcPrefix - 16777216) | (uint64(s.Customer) << 24) | (s.Bytes << 48)
}

func decodeShort(s *traffic.Sample, record *[shortWords]uint64) {
	s.Interface = uint32((record[1] & (1<<32 - 1)))
	s.DstAddr.Words[0] = uint64(((record[1] >> 32) << 32))
	s.SrcPrefix = uint64(((record[2] & (1<<24 - 1)) + 16777216))
	s.Customer = uint32(((record[2] >> 24) & (1<<24 - 1)))
	s.DstPort = uint32(((record[0] >> 1) & (1<<17 - 1)))
	s.SrcPort = uint32(((record[0] >> 18) & (1<<17 - 1)))
	s.Bytes = uint64((record[2] >> 48))
	s.Protocol = uint16(((record[0] >> 35) & (1<<9 - 1)))
	s.TCPFlags = uint16(((record[0] >> 44) & (1<<9 - 1)))
	s.TTL = uint16(((record[0] >> 53) & (1<<9 - 1)))
}

const longWords = 7

func encodeLong(record *[longWords]uint64, s *traffic.Sample) {
	record[0] = 1 | (s.SrcPrefix << 1) | (uint64(s.Protocol) << 50) | (uint64(s.DstAddr.Family) << 59)
	record[1] = s.DstAddr.Words[0]
	record[2] = s.DstAddr.Words[1]
	record[3] = s.Bytes
	record[4] = uint64(s.Interface) | (uint64(s.Count) << 32)
	record[5] = uint64(s.Customer) | (uint64(s.DstPort) << 24) | (uint64(s.SrcPort) << 41)
	record[6] = uint64(uint16(s.EncapsulationBytes)) | (uint64(s.TCPFlags) << 16) | (uint64(s.TTL) << 25)
}

func decodeLong(s *traffic.Sample, record *[longWords]uint64) {
	s.DstAddr.Words[0] = uint64(record[1])
	s.DstAddr.Words[1] = uint64(record[2])
	s.Bytes = uint64(record[3])
	s.SrcPrefix = uint64(((record[0] >> 1) & (1<<49 - 1)))
	s.Interface = uint32((record[4] & (1<<32 - 1)))
	s.Count = uint32((record[4] >> 32))
	s.Customer = uint32((record[5] & (1<<24 - 1)))
	s.DstPort = uint32(((record[5] >> 24) & (1<<17 - 1)))
	s.SrcPort = uint32(((record[5] >> 41) & (1<<17 - 1)))
	s.EncapsulationBytes = int16((record[6] & (1<<16 - 1)))
	s.Protocol = uint16(((record[0] >> 50) & (1<<9 - 1)))
	s.TCPFlags = uint16(((record[6] >> 16) & (1<<9 - 1)))
	s.TTL = uint16(((record[6] >> 25) & (1<<9 - 1)))
	s.DstAddr.Family = traffic.Family(((record[0] >> 59) & (1<<2 - 1)))
}
