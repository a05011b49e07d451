package samples

import (
	"math/rand/v2"
	"testing"

	"github.com/rivermark/sketchmon/internal/traffic"
)

func TestPrefilterSkipsExactlyTheShortRecordsThatMismatch(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	drawSample := func() traffic.Sample {
		s := traffic.Sample{
			SrcPrefix: traffic.IPv4Base + random.Uint64N(1<<24), Customer: random.Uint32N(1 << 24), Interface: random.Uint32(),
			DstPort: random.Uint32N(65537), SrcPort: random.Uint32N(65537), Bytes: random.Uint64N(1500), Count: 1,
			Protocol: uint16(random.UintN(257)), TCPFlags: uint16(random.UintN(257)), TTL: uint16(random.UintN(257)),
		}
		s.DstAddr.Family = traffic.IPv4
		return s
	}
	for range 20_000 {
		var filter traffic.Filter
		isExact := true
		for range 1 + random.IntN(2) {
			field := traffic.Fields()[random.IntN(len(traffic.Fields()))]
			values := traffic.ValueRange{First: field.Read(new(drawSample())), Last: field.Read(new(drawSample()))}
			if values.First.Compare(values.Last) > 0 {
				values.First, values.Last = values.Last, values.First
			}
			if random.IntN(4) == 0 {
				values.First = traffic.Value{}
			} else if random.IntN(4) == 0 {
				values.Last.Low = field.Limit()
			}
			filter, isExact = append(filter, traffic.Condition{Field: field, Values: values}), isExact && field.Member != ""
		}
		sample := drawSample()
		var record [longWords]uint64
		words := record[:encodeRecord(&record, &sample, 0)]
		isCandidate, isMatch := len(skipMismatches(words, buildSlotTests(filter))) > 0, filter.Matches(&sample)
		if len(words) != shortWords || isMatch && !isCandidate || isExact && isCandidate != isMatch {
			t.Fatalf("sample %+v of %d words is a candidate: %t, and matches %+v: %t", sample, len(words), isCandidate, filter, isMatch)
		}
	}
}
