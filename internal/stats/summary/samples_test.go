package summary

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/rivermark/sketchmon/internal/stats/sketch"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

func newSampleTable(dimension traffic.Dimension) *Table {
	header := &Header{
		Probability: 1, SampledCount: 1, Sketch: traffic.SketchKeyed, MinSampledBytes: 60, MaxSampledBytes: 1500,
		Totals: sketch.Totals{ExporterRate: 1, MaxPacketBytes: 1500, PacketCount: 1 << 48, ByteCount: 1 << 59},
	}
	return &Table{Header: header, Dimension: dimension, threshold: 1, quantizer: newQuantizer(1), unlisted: newQuantizer(1)}
}

func TestSamplesKeepEveryCounterExactly(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, dimension := range []traffic.Dimension{traffic.SrcPrefix, traffic.CustomerSrcPrefix} {
		table := newSampleTable(dimension)
		var entries []sketch.Entry
		for index := range uint64(3*sampleChunkLength + 7) {
			key := traffic.Key{Value: [...]uint64{0, traffic.IPv4Base + index, traffic.IPv6Base + index}[min(index, 1+index%2)]}
			if dimension.IsPair() {
				key.Group = random.Uint32N(table.getKeyLimit().Group + 1)
			}
			count := 1 + random.Uint64N(1<<(index%40))
			entries = append(entries, sketch.Entry{Key: key, Count: count, Bytes: 60*count + random.Uint64N(1+1440*count>>(index%13))})
		}
		samples, rest, err := table.ReadSamples(append(table.AppendSamples(nil, entries), 9))
		testkit.RequireNoError(t, err)
		var actual []sketch.Entry
		samples.VisitEstimates(func(columns *Columns) {
			for _, key := range columns.Keys {
				counts := columns.Counts[key.Index]
				actual = append(actual, sketch.Entry{Key: key.Key(), Count: uint64(counts.Packets.Value), Bytes: uint64(counts.Bytes.Value)})
			}
		})
		if !slices.Equal(actual, entries) || len(rest) != 1 {
			t.Errorf("%s: %d entries and %d further bytes differ from the %d entries and 1 byte that were written", dimension, len(actual), len(rest), len(entries))
		}
	}
}

func TestReadSamplesRefusesWhatWouldInvalidateASite(t *testing.T) {
	key := traffic.Key{Value: traffic.IPv4Base}
	writer, watching := newSampleTable(traffic.SrcPrefix), newSampleTable(traffic.SrcPrefix)
	watching.UnroundedKeys = []traffic.Key{{Value: traffic.IPv4Base + 1}}
	encode := func(entry sketch.Entry) []byte { return writer.AppendSamples(nil, []sketch.Entry{entry}) }
	valid := encode(sketch.Entry{Key: key, Count: 1, Bytes: 60})
	cases := map[string][]byte{
		"an unassigned prefix":   encode(sketch.Entry{Key: traffic.Key{Value: 5}, Count: 1, Bytes: 60}),
		"a key beyond the limit": encode(sketch.Entry{Key: traffic.Key{Value: 1 << 50}, Count: 1, Bytes: 60}),
		"a watched key":          encode(sketch.Entry{Key: watching.UnroundedKeys[0], Count: 1, Bytes: 60}),
		"too many packets":       encode(sketch.Entry{Key: key, Count: 1 << 50, Bytes: 60 << 50}),
		"too many bytes":         encode(sketch.Entry{Key: key, Count: 1, Bytes: 1 << 61}),
		"too many entries":       slices.Concat([]byte{2}, valid[1:]),
		"too few entries":        slices.Concat([]byte{0}, valid[1:]),
		"a truncation":           valid[:len(valid)-1],
	}
	for name, data := range cases {
		if _, _, err := watching.ReadSamples(data); !errors.Is(err, ErrInvalid) {
			t.Errorf("%s: error %v, expected ErrInvalid", name, err)
		}
	}
	_, _, err := watching.ReadSamples(valid)
	testkit.RequireNoError(t, err)
}
