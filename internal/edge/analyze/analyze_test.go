package analyze

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/rivermark/sketchmon/internal/customer"
	"github.com/rivermark/sketchmon/internal/edge/input/inputtest"
	"github.com/rivermark/sketchmon/internal/edge/input/pcap"
	"github.com/rivermark/sketchmon/internal/edge/input/sflow"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/traffic"
)

type countsByKey = map[string]inputtest.Counts

func run(t *testing.T, capture []byte, options Options, request query.Request) *query.Answer {
	t.Helper()
	answer, err := Run(t.Context(), bytes.NewReader(capture), options, request)
	if err != nil {
		t.Fatal(err)
	}
	return answer
}

// assertEstimates checks every key in both measures. Only sFlow results may have an interval of nonzero width.
func assertEstimates(t *testing.T, capture []byte, options Options, dimension traffic.Dimension, expected countsByKey) {
	t.Helper()
	actual := countsByKey{}
	for _, measure := range []traffic.Measure{traffic.Packets, traffic.Bytes} {
		for _, result := range run(t, capture, options, query.Request{Dimension: dimension, Measure: measure}).Results {
			counts := actual[result.Key]
			if measure == traffic.Packets {
				counts.Packets = uint64(result.Estimate)
			} else {
				counts.Bytes = uint64(result.Estimate)
			}
			actual[result.Key] = counts
			if result.Lower > result.Estimate || result.Upper < result.Estimate || (result.Lower < result.Upper) != options.IsSFlow {
				t.Errorf("%s in %s has the interval of %+v", dimension, measure, result)
			}
		}
	}
	if !maps.Equal(actual, expected) {
		t.Errorf("%s counts are %v, expected %v", dimension, actual, expected)
	}
}

func TestSharedCapturesMatchTshark(t *testing.T) {
	for _, capture := range append(inputtest.ReadSharedCaptures(t, "*"), inputtest.ReadSharedCaptures(t, "flow/sflow-*")...) {
		name := filepath.Base(capture.Path)
		t.Run(name, func(t *testing.T) {
			content, err := os.ReadFile(capture.Path)
			if err != nil {
				t.Fatal(err)
			}
			options := Options{Probability: 1, IsSFlow: strings.HasPrefix(name, "sflow-"), keepsRepeats: true}
			assertEstimates(t, content, options, traffic.SrcPrefix, capture.SrcPrefix)
			assertEstimates(t, content, options, traffic.DstPort, capture.DstPort)
		})
	}
}

func TestCountsCustomersAndPairs(t *testing.T) {
	customers, err := customer.ReadCSV(strings.NewReader("10.0.0.0/8,A\n10.1.0.0/16,B\n2001:db8::/32,B\n"), nil)
	if err != nil {
		t.Fatal(err)
	}
	capture := inputtest.BuildCapture(0,
		inputtest.BuildUDPFrame("192.0.2.1", "10.9.9.9", 53, make([]byte, 58)),
		inputtest.BuildUDPFrame("192.0.2.2", "10.1.2.3", 53, make([]byte, 158)),
		inputtest.BuildUDPFrame("2001:db8:1::1", "2001:db8::2", 0, make([]byte, 238)),
		inputtest.BuildUDPFrame("10.1.2.3", "192.0.2.1", 65535, make([]byte, 358)))
	options := Options{Probability: 1, Customers: customers}
	counts := func(packets, bytes uint64) inputtest.Counts { return inputtest.Counts{Packets: packets, Bytes: bytes} }
	assertEstimates(t, capture, options, traffic.Customer, countsByKey{"A": counts(1, 100), "B": counts(2, 500), "none": counts(1, 400)})
	assertEstimates(t, capture, options, traffic.CustomerDstPort,
		countsByKey{"A+53": counts(1, 100), "B+53": counts(1, 200), "B+0": counts(1, 300), "none+65535": counts(1, 400)})
	assertEstimates(t, inputtest.BuildCapture(0), options, traffic.Customer, countsByKey{})
}

func TestCountsInnerKeysOfBalancersOnly(t *testing.T) {
	inner := inputtest.BuildUDPFrame("192.0.2.1", "198.51.100.1", 443, make([]byte, 58))
	vxlan := append([]byte{8, 0, 0, 0, 0, 0, 1, 0}, inner...)
	capture := inputtest.BuildCapture(0, inputtest.BuildUDPFrame("10.99.0.1", "10.0.0.1", 4789, vxlan), inputtest.BuildUDPFrame("10.98.0.1", "10.0.0.1", 4789, vxlan))
	options := Options{Probability: 1, Balancers: []netip.Prefix{netip.MustParsePrefix("10.99.0.0/24")}}
	counts := inputtest.Counts{Packets: 1, Bytes: 150}
	assertEstimates(t, capture, options, traffic.SrcPrefix, countsByKey{"192.0.2.0/24": counts, "10.98.0.0/24": counts})
}

// The capture has more keys than an edge's table holds before it compacts.
func TestCountsStayExactAtHighCardinality(t *testing.T) {
	const keyCount = 300_000
	template := inputtest.BuildUDPFrame("0.0.0.0", "10.0.0.1", 53, nil)
	frames := make([][]byte, keyCount)
	for i := range frames {
		frames[i] = bytes.Clone(template)
		copy(frames[i][26:], []byte{byte(i >> 16), byte(i >> 8), byte(i)})
	}
	results := run(t, inputtest.BuildCapture(0, frames...), Options{Probability: 1}, query.Request{Dimension: traffic.SrcPrefix}).Results
	if len(results) != keyCount || results[0].Upper != 1 || results[keyCount-1].Lower != 1 {
		t.Errorf("%d results from %+v to %+v, expected %d of exactly 1", len(results), results[0], results[len(results)-1], keyCount)
	}
}

// With a true coverage of 97%, each of the 12 checks fails with a probability below 1e-4.
func TestSampledIntervalsHoldTrueCounts(t *testing.T) {
	var frames [][]byte
	var keys []string
	truth := countsByKey{}
	for port := 1; port <= 100; port++ {
		keys = append(keys, fmt.Sprint(port))
		for i := range 2000/(port*port) + 1 {
			frames = append(frames, inputtest.BuildUDPFrame("192.0.2.1", "10.0.0.1", uint16(port), make([]byte, (i+port)%3*700)))
			counts := truth[keys[port-1]]
			truth[keys[port-1]] = inputtest.Counts{Packets: counts.Packets + 1, Bytes: counts.Bytes + uint64(len(frames[len(frames)-1]))}
		}
	}
	capture := inputtest.BuildCapture(0, frames...)
	for _, probability := range []float64{0.7, 0.3, 0.02} {
		for _, request := range []query.Request{
			{Measure: traffic.Packets, Keys: keys[:10]}, {Measure: traffic.Bytes, Keys: keys[:10]},
			{Measure: traffic.Packets, Limit: 10}, {Measure: traffic.Bytes, Keys: keys[10:]},
		} {
			request.Dimension = traffic.DstPort
			var resultCount, coveredCount float64
			for seed := range uint64(200) {
				for _, result := range run(t, capture, Options{Probability: probability, Seed: seed}, request).Results {
					expected := float64(truth[result.Key].Packets)
					if request.Measure == traffic.Bytes {
						expected = float64(truth[result.Key].Bytes)
					}
					if resultCount++; result.Lower <= expected && expected <= result.Upper {
						coveredCount++
					}
				}
			}
			if !(coveredCount/resultCount >= 0.95) {
				t.Errorf("probability %g, %s, %d keys: %g of %g intervals hold the true count, expected 95%%",
					probability, request.Measure, len(request.Keys), coveredCount, resultCount)
			}
		}
	}
}

func TestReadsSFlowAndIgnoresOtherFrames(t *testing.T) {
	sampled := inputtest.BuildUDPFrame("192.0.2.1", "10.0.0.1", 443, make([]byte, 154))
	export := func(sequence, rate uint32) []byte {
		datagram := inputtest.BuildSFlowDatagram("10.0.0.9", sequence, inputtest.SFlowSample{Rate: rate, Frame: sampled}.Encode())
		return inputtest.BuildUDPFrame("10.0.0.9", "10.0.0.8", 6343, datagram)
	}
	options := Options{Probability: 1, IsSFlow: true}
	request := query.Request{Dimension: traffic.DstPort, Measure: traffic.Bytes}
	capture := inputtest.BuildCapture(0, export(1, 1000), sampled, export(2, 4000), export(2, 4000))
	assertEstimates(t, capture, options, traffic.DstPort, countsByKey{"443": {Packets: 5000, Bytes: 5000 * 200}})
	complete := run(t, capture, options, request)
	gapped := run(t, inputtest.BuildCapture(0, export(1, 1000), export(5, 4000)), options, request)
	if complete.Partial || !gapped.Partial || gapped.Results[0].Upper <= complete.Results[0].Upper || complete.ByteLayer != exportedLayer {
		t.Errorf("answers are %+v and, with a sequence gap, %+v; expected the second to be partial and wider", complete, gapped)
	}

	// 1,000 packets at 1 in 10,000 usually leave no sample.
	absent := run(t, inputtest.BuildCapture(0, export(1, 10_000)), options, query.Request{Dimension: traffic.DstPort, Keys: []string{"53"}}).Results[0]
	if absent.Estimate != 0 || absent.Upper < 30_000 || absent.Upper > 45_000 {
		t.Errorf("an unsampled key is %+v, expected 0 and at most 30000 to 45000", absent)
	}

	for expected, frame := range map[error][]byte{sflow.ErrUnknownRate: export(1, 0), sflow.ErrMalformed: export(1, 10)[:150]} {
		if _, err := Run(t.Context(), bytes.NewReader(inputtest.BuildCapture(0, frame)), options, request); !errors.Is(err, expected) {
			t.Errorf("error is %v, expected %v", err, expected)
		}
	}
	if _, err := Run(t.Context(), bytes.NewReader(inputtest.BuildCapture(0, sampled)), options, request); err == nil {
		t.Error("a capture without sFlow was accepted")
	}
}

func TestRejectsInvalidInput(t *testing.T) {
	capture := inputtest.BuildCapture(0, make([]byte, 60), make([]byte, 60))
	request := query.Request{Dimension: traffic.DstPort}
	if answer, err := Run(t.Context(), bytes.NewReader(capture[:len(capture)-1]), Options{Probability: 1}, request); answer != nil || !errors.Is(err, pcap.ErrTruncated) {
		t.Errorf("Run = %v, %v, expected ErrTruncated", answer, err)
	}
	for _, probability := range []float64{0, -1, 1.5} {
		if _, err := Run(t.Context(), bytes.NewReader(capture), Options{Probability: probability}, request); err == nil {
			t.Errorf("probability %g was accepted", probability)
		}
	}
}

func TestCustomerFilterAllowsForLaterFragments(t *testing.T) {
	customers, err := customer.ReadCSV(strings.NewReader("10.0.0.1/32,A,8080\n"), nil)
	if err != nil {
		t.Fatal(err)
	}
	first := inputtest.BuildUDPFrame("192.0.2.1", "10.0.0.1", 8080, make([]byte, 58))
	later := bytes.Clone(first)
	const fragmentOffsetIndex = 14 + 7
	later[fragmentOffsetIndex] = 10
	request := query.Request{Dimension: traffic.Protocol, Filters: map[traffic.Dimension]string{traffic.Customer: "A"}}
	if results := run(t, inputtest.BuildCapture(0, first, later), Options{Probability: 1, Customers: customers}, request).Results; results[0].Upper != 2 {
		t.Errorf("the results are %+v, expected an upper bound of 2", results)
	}
}

// buildCutCapture returns a capture of the first capturedBytes of one frame of frameBytes.
func buildCutCapture(frame []byte, capturedBytes int, frameBytes uint32) []byte {
	const lengthOffset = 24 + 12 // of the first record's original length
	capture := inputtest.BuildCapture(0, frame[:capturedBytes])
	binary.LittleEndian.PutUint32(capture[lengthOffset:], frameBytes)
	return capture
}

func buildCutSFlowCapture(header []byte, records ...[]byte) []byte {
	sample := inputtest.SFlowSample{Rate: 10, Records: append(records, inputtest.EncodeSFlowElement(1, inputtest.EncodeWords(1, 200, 4, uint32(len(header))), header))}
	return inputtest.BuildCapture(0, inputtest.BuildUDPFrame("192.0.2.101", "192.0.2.200", 6343, inputtest.BuildSFlowDatagram("192.0.2.1", 1, sample.Encode())))
}

// The snapshot length of the capture cuts off the ports.
func TestCutOffFieldsWidenOnlyTheCountsThatReadThem(t *testing.T) {
	frame := inputtest.BuildUDPFrame("2001:db8:1::1", "2001:db8::2", 443, make([]byte, 100))
	byPort, byPrefix := query.Request{Dimension: traffic.DstPort, Keys: []string{"443"}}, query.Request{Dimension: traffic.SrcPrefix, Keys: []string{"10.0.0.0/24"}}
	filtered := query.Request{Dimension: traffic.SrcPrefix, Keys: []string{"2001:db8:1::/48"}, Filters: map[traffic.Dimension]string{traffic.SrcPort: "53"}}
	for name, test := range map[string]struct {
		request       query.Request
		frameBytes    uint32
		expectedUpper float64
		expectedTotal float64
	}{
		"whole frame":   {byPort, 54, 0, 1},
		"port":          {byPort, 162, 1, 1},
		"port filter":   {filtered, 162, 1, 1},
		"prefix":        {byPrefix, 162, 0, 1},
		"flags for UDP": {query.Request{Dimension: traffic.TCPFlags, Keys: []string{"syn"}}, 162, 0, 1},
	} {
		if answer := run(t, buildCutCapture(frame, 54, test.frameBytes), Options{Probability: 1}, test.request); answer.Partial || answer.Total != test.expectedTotal || answer.Results[0].Upper != test.expectedUpper {
			t.Errorf("%s: the results are %+v with partial %t and the total %g, expected the total %g and a complete upper bound of %g", name, answer.Results, answer.Partial, answer.Total, test.expectedTotal, test.expectedUpper)
		}
	}
	if answer := run(t, buildCutSFlowCapture(frame[:56]), Options{Probability: 1, IsSFlow: true}, byPort); answer.Partial || answer.Total != 10 || answer.CutOff != 10 || answer.Results[0].Uncounted != 10 {
		t.Errorf("an sFlow header gives %+v, expected a complete answer with a total and an allowance of 10", answer)
	}
}

// Without its addresses, a packet may have any key and either direction.
func TestCutOffAddressesAreLoss(t *testing.T) {
	capture := buildCutCapture(inputtest.BuildUDPFrame("2001:db8:1::1", "2001:db8::2", 443, make([]byte, 100)), 50, 162)
	for _, localPrefixes := range [][]netip.Prefix{nil, {netip.MustParsePrefix("2001:db8:1::/48")}} {
		for _, direction := range []traffic.Direction{traffic.Ingress, traffic.Egress} {
			request := query.Request{Direction: direction, Dimension: traffic.SrcPrefix, Keys: []string{"2001:db8::/48"}}
			if answer := run(t, capture, Options{Probability: 1, LocalPrefixes: localPrefixes}, request); !answer.Partial || answer.Results[0].Upper != 1 {
				t.Errorf("%s with the local prefixes %v gives %+v and partial %t, expected a partial upper bound of 1", direction, localPrefixes, answer.Results, answer.Partial)
			}
		}
	}
}

// The header ends before the tunnel's inner addresses, and an IP record has only the outer ones.
func TestCutOffTunnelIsLoss(t *testing.T) {
	frame := inputtest.BuildUDPFrame("10.99.0.1", "10.0.0.1", 6081, make([]byte, 154))
	record := inputtest.EncodeSFlowElement(3, inputtest.EncodeWords(182, 17, 0x0a630001, 0x0a000001, 50000, 6081, 0, 0))
	options := Options{Probability: 1, IsSFlow: true, Balancers: []netip.Prefix{netip.MustParsePrefix("10.99.0.0/24")}}
	for _, length := range []int{36, 44} {
		if answer := run(t, buildCutSFlowCapture(frame[:length], record), options, query.Request{Dimension: traffic.SrcPrefix}); !answer.Partial {
			t.Errorf("a header of %d bytes gives the complete results %+v, expected partial ones", length, answer.Results)
		}
	}
}
