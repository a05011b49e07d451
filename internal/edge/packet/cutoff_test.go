package packet_test

import (
	"testing"

	"github.com/gopacket/gopacket/layers"

	"github.com/rivermark/sketchmon/internal/edge/input/inputtest"
	"github.com/rivermark/sketchmon/internal/edge/packet"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// A capture that changes a field is cut off, and one with all headers is not.
func TestEveryCaptureThatLacksAFieldIsCutOff(t *testing.T) {
	const frameBytes = 1500
	cases, balancers := buildCases(), newBalancers(t)
	ip, _ := inputtest.NewIP(client, service, layers.IPProtocolTCP)
	for _, endpoints := range [][2]string{{"10.99.0.1", "10.0.0.1"}, {"fd00::1", "fd01::1"}} {
		for name, frame := range buildTunnels(endpoints[0], endpoints[1], inputtest.Serialize(ip, &layers.TCP{DstPort: 443, SYN: true})) {
			cases[name+" from "+endpoints[0]] = parseCase{linkType: packet.LinkRawIP, frame: frame}
		}
	}
	for name, test := range cases {
		var partialSamples []traffic.Sample
		parseFrame := func(frame []byte) (_ traffic.Sample, isCutOff bool) {
			var header packet.Header
			header.Parse(test.linkType, frame)
			header.EnterTunnel(frame, balancers, traffic.Ingress)
			if header.IsCutOff(len(frame), len(frame)) {
				t.Errorf("%s: a whole frame of %d bytes is cut off", name, len(frame))
			}
			var sample traffic.Sample
			header.CopyFields(&sample)
			if sample.Count, isCutOff = 1, header.IsCutOff(len(frame), frameBytes); isCutOff && !header.LacksAddresses() {
				partialSamples = append(partialSamples, sample)
			}
			return sample, isCutOff
		}
		expected, _ := parseFrame(test.frame)
		for length := range test.frame {
			if actual, isCutOff := parseFrame(test.frame[:length:length]); actual != expected && !isCutOff {
				t.Errorf("%s: the first %d bytes give %+v instead of %+v, and are not cut off", name, length, actual, expected)
			}
		}
		for _, sample := range partialSamples {
			for _, field := range traffic.Fields() {
				if field.Read(&sample) != field.Read(&expected) && !sample.ListAbsentFields().Contains(field.ID) {
					t.Errorf("%s: %+v has another %s than %+v, and does not list that field as absent", name, sample, field.Name, expected)
				}
			}
		}
		if _, isCutOff := parseFrame(append(test.frame, make([]byte, 64)...)); isCutOff {
			t.Errorf("%s: a capture with all headers is cut off", name)
		}
	}
}
