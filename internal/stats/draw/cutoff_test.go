package draw_test

import (
	"math/rand/v2"
	"net/netip"
	"testing"

	"github.com/rivermark/sketchmon/internal/stats/draw"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// Only the evidence of the customer whose ports are cut off is partial.
func TestCutOffSampleDegradesOnlyTheSelectionsThatItMayMatch(t *testing.T) {
	sample := traffic.Sample{Customer: 1, Protocol: traffic.EncodeOctet(traffic.ProtocolUDP), DstAddr: traffic.AddressFrom(netip.MustParseAddr("2001:db8::1")), Count: 1, Bytes: 400}
	var query draw.Query
	for _, customer := range []traffic.Value{{Low: 1}, {Low: 2}} {
		query = append(query, draw.Selection{Filter: traffic.Filter{{Field: traffic.Customer.Fields()[0], Values: traffic.ValueRange{First: customer, Last: customer}}}})
	}
	for _, isCutOff := range []bool{true, false} {
		population := draw.Population{HasCutOffSamples: isCutOff, Samples: func(yield func(*traffic.Sample, float64) bool) { yield(&sample, 1) }}
		results := draw.AnswerQuery(query, func(_ draw.Period, visit func(draw.Population)) { visit(population) }, rand.New(rand.NewPCG(1, 1))).Results
		if results[0].IsDegraded != isCutOff || results[1].IsDegraded {
			t.Errorf("the results are %+v, expected only the first to be degraded: %t", results, isCutOff)
		}
	}
}
