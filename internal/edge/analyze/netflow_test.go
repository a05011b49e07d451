package analyze

import (
	"bytes"
	"encoding/json"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/edge/input/inputtest"
	"github.com/rivermark/sketchmon/internal/edge/input/netflow"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

func TestNetFlowCapturesMatchTshark(t *testing.T) {
	// tshark's first pass skips a set that precedes its template. These are what its second pass adds.
	heldCounts := map[string]inputtest.Counts{"netflow9-data-before-template.pcap": {Packets: 1800, Bytes: 373700}}
	captures := append(inputtest.ReadSharedCaptures(t, "netflow/*"), inputtest.ReadSharedCaptures(t, "flow/*[x9]-*")...)
	for _, capture := range captures {
		name := filepath.Base(capture.Path)
		t.Run(name, func(t *testing.T) {
			var expected struct {
				ByRate      map[string]inputtest.Counts `json:"by_sampling_rate"`
				Packets     uint64                      `json:"scaled_packets"`
				Bytes       uint64                      `json:"scaled_bytes"`
				SrcPrefixes countsByKey                 `json:"unscaled_src_prefix"`
				OrphanCount int                         `json:"sets_without_template"`
			}
			encoded, err := os.ReadFile(capture.Path + ".expected.json")
			testkit.RequireNoError(t, err)
			testkit.RequireNoError(t, json.Unmarshal(encoded, &expected))
			content, err := os.ReadFile(capture.Path)
			testkit.RequireNoError(t, err)
			unknown, lacksRate := expected.ByRate["unknown"]
			options := Options{Probability: 1, IsNetFlow: true}
			_, err = Run(t.Context(), bytes.NewReader(content), options, query.Request{Dimension: traffic.SrcPrefix})
			if name == "netflow9-cisco-asa.pcap" {
				if err == nil || !strings.Contains(err.Error(), "firewall counters") {
					t.Errorf("error is %v, expected a refusal of firewall counters", err)
				}
				return
			}
			if (err != nil) != lacksRate || lacksRate && !strings.Contains(err.Error(), "--default-rate") {
				t.Fatalf("error is %v without a default rate, and a rate is unknown: %t", err, lacksRate)
			}
			options.NetFlow.DefaultRate = 1
			held := heldCounts[name]
			for measure, total := range map[traffic.Measure]uint64{traffic.Packets: expected.Packets + unknown.Packets + held.Packets, traffic.Bytes: expected.Bytes + unknown.Bytes + held.Bytes} {
				answer := run(t, content, options, query.Request{Dimension: traffic.SrcPrefix, Measure: measure})
				if answer.Total != float64(total) || expected.OrphanCount > 0 && held.Packets == 0 && !answer.Partial {
					t.Errorf("%s total %g and partial is %t, expected %d with %d sets without a template", measure, answer.Total, answer.Partial, total, expected.OrphanCount)
				}
			}
			if expected.SrcPrefixes == nil || held.Packets > 0 {
				return
			}
			options.NetFlow.OverrideRate = 1
			maps.DeleteFunc(expected.SrcPrefixes, func(_ string, counts inputtest.Counts) bool { return counts.Packets == 0 })
			if actual := countEstimates(t, content, options); !maps.Equal(actual, expected.SrcPrefixes) {
				t.Errorf("unscaled counts are %v, expected %v", actual, expected.SrcPrefixes)
			}
		})
	}
}

func countEstimates(t *testing.T, capture []byte, options Options) countsByKey {
	counts := countsByKey{}
	for _, result := range run(t, capture, options, query.Request{Dimension: traffic.SrcPrefix}).Results {
		counts[result.Key] = inputtest.Counts{Packets: uint64(result.Estimate)}
	}
	for _, result := range run(t, capture, options, query.Request{Dimension: traffic.SrcPrefix, Measure: traffic.Bytes}).Results {
		counts[result.Key] = inputtest.Counts{Packets: counts[result.Key].Packets, Bytes: uint64(result.Estimate)}
	}
	return counts
}

func TestNetFlowCapture(t *testing.T) {
	record := inputtest.NewFlowRecord(caseClient, caseService, 443, 5, 500)
	rate := inputtest.FlowRecord{inputtest.NewFlowField(1, 4, 0), inputtest.NewFlowField(34, 4, 100)}
	buildFrame := func(sequence uint32, sets ...[]byte) []byte {
		return inputtest.BuildUDPFrame("192.0.2.1", "192.0.2.200", 2055, inputtest.FlowHeader{Version: 9, Sequence: sequence}.BuildDatagram(sets...))
	}
	data, template := buildFrame(1, inputtest.BuildDataSet(256, record)), buildFrame(2, record.BuildTemplateSet(9, 256, 0))
	announcement := buildFrame(3, rate.BuildTemplateSet(9, 257, 1), inputtest.BuildDataSet(257, rate))
	// A DNS query whose ID is a version number.
	stray := inputtest.BuildUDPFrame("192.0.2.1", "192.0.2.53", 53, []byte("\x00\x09\x01\x00\x00\x01\x00\x00\x00\x00\x00\x00\x07example\x03com\x00\x00\x01\x00\x01"))
	options := Options{Probability: 1, IsNetFlow: true, NetFlow: netflow.ExporterConfig{DefaultRate: 1}}
	for name, test := range map[string]struct {
		frames         [][]byte
		expectedTotal  float64
		expectedReason traffic.Reason
	}{
		"a later template and rate apply": {[][]byte{stray, data, template, announcement, data}, 500, ""},
		"the default rate applies":        {[][]byte{data, template}, 5, ""},
		"a template is absent":            {[][]byte{data}, 0, traffic.ReasonNoTemplate},
		"a datagram is absent":            {[][]byte{data, template, buildFrame(4, inputtest.BuildDataSet(256, record))}, 10, traffic.ReasonSequenceGap},
		"the first datagram is cut off":   {[][]byte{data[:len(data)-1], template}, 0, traffic.ReasonSequenceGap},
	} {
		answer := run(t, inputtest.BuildCapture(time.Second, test.frames...), options, query.Request{Dimension: traffic.Interface})
		if answer.Total != test.expectedTotal || answer.Partial != (test.expectedReason != "") || answer.Partial && answer.Coverage.Degraded[0].Reason != test.expectedReason ||
			answer.Total > 0 && answer.Results[0].Key != "192.0.2.1/3" {
			t.Errorf("%s: answer is %+v, expected %g packets and the reason %q", name, answer, test.expectedTotal, test.expectedReason)
		}
	}
	_, err := Run(t.Context(), bytes.NewReader(inputtest.BuildCapture(time.Second, template, data)), options, query.Request{Dimension: traffic.PacketLength})
	if err == nil || !strings.Contains(err.Error(), "packet_length") {
		t.Errorf("error is %v, expected a refusal of packet_length", err)
	}
}

// The first exporter's datagram is whole. The capture has only the start of the second's, as of a fragmented one.
func TestCutOffNetFlowDatagramMakesTheAnswerPartial(t *testing.T) {
	record := inputtest.NewFlowRecord("198.51.100.7", "203.0.113.9", 443, 5, 500)
	for _, version := range []uint16{9, 10} {
		template := record.BuildTemplateSet(version, 256, 0)
		payload := inputtest.FlowHeader{Version: version}.BuildDatagram(template, inputtest.BuildDataSet(256, record))
		whole, other := inputtest.BuildUDPFrame("192.0.2.1", "192.0.2.9", 2055, payload), inputtest.BuildUDPFrame("192.0.2.2", "192.0.2.9", 2055, payload)
		for length := len(other) - len(payload) + 4; length <= len(other); length++ {
			var warnings string
			options := Options{Probability: 1, IsNetFlow: true, NetFlow: netflow.ExporterConfig{DefaultRate: 1}, Warn: func(message string) { warnings += message }}
			answer := run(t, inputtest.BuildCapture(time.Second, whole, other[:length]), options, query.Request{Dimension: traffic.DstPort})
			if isCutOff := length < len(other); answer.Partial != isCutOff || strings.Contains(warnings, "192.0.2.2") != isCutOff {
				t.Fatalf("version %d, cut to %d of %d bytes: partial is %t with the warnings %q", version, length, len(other), answer.Partial, warnings)
			}
		}
	}
}
