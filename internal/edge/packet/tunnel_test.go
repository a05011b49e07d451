package packet_test

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"

	"github.com/gopacket/gopacket"
	"github.com/gopacket/gopacket/layers"

	"github.com/rivermark/sketchmon/internal/edge/input/inputtest"
	"github.com/rivermark/sketchmon/internal/edge/packet"
	"github.com/rivermark/sketchmon/internal/traffic"
)

const client, service = "192.0.2.1", "198.51.100.7"

func newBalancers(t testing.TB) *packet.Balancers {
	t.Helper()
	balancers, err := packet.NewBalancers([]netip.Prefix{netip.MustParsePrefix("10.99.0.0/31"), netip.MustParsePrefix("fd00::/127")})
	if err != nil {
		t.Fatal(err)
	}
	return balancers
}

func parseTunnel(frame []byte, balancers *packet.Balancers, direction traffic.Direction) fields {
	var header packet.Header
	header.Parse(packet.LinkRawIP, frame)
	header.EnterTunnel(frame, balancers, direction)
	return fields{header.SrcPrefix, header.Destination, header.DstPort}
}

func buildUDP(source, destination string, port uint16, payload ...[]byte) []byte {
	ip, _ := inputtest.NewIP(source, destination, layers.IPProtocolUDP)
	return inputtest.Serialize(ip, &layers.UDP{SrcPort: 49152, DstPort: layers.UDPPort(port)}, gopacket.Payload(slices.Concat(payload...)))
}

// buildTunnels returns inner, an IPv4 packet, in each kind of tunnel.
func buildTunnels(source, destination string, inner []byte) map[string][]byte {
	wrap := func(protocol layers.IPProtocol, header string) []byte {
		return buildIP(source, destination, protocol, []byte(header), inner)
	}
	wrapUDP := func(port uint16, header string) []byte {
		return buildUDP(source, destination, port, []byte(header), inner)
	}
	const ethernet, word = macs + "\x08\x00", "\x00\x00\x00\x00"
	return map[string][]byte{
		"IP in IP":                              wrap(layers.IPProtocolIPv4, ""),
		"GRE":                                   wrap(layers.IPProtocolGRE, "\x00\x00\x08\x00"),
		"GRE with fields":                       wrap(layers.IPProtocolGRE, "\xb0\x00\x65\x58"+word+word+word+ethernet),
		"GUE":                                   wrapUDP(6080, "\x02\x04\x00\x00"+word+word),
		"GUE variant 1":                         wrapUDP(6080, ""),
		"VXLAN":                                 wrapUDP(4789, "\x08\x00\x00\x00"+word+ethernet),
		"Linux VXLAN":                           wrapUDP(8472, "\x08\x00\x00\x00"+word+ethernet),
		"Geneve":                                wrapUDP(6081, "\x01\x00\x65\x58"+word+word+ethernet),
		"GUE with private data on another port": wrapUDP(19523, "\x03\x04\x00\x00\x00\x00\x00\x02\x0a\x00\x00\x06\x0a\x00\x00\x07"),
		"FOU on a low port":                     wrapUDP(555, ""),
		"VXLAN on another port":                 wrapUDP(4790, "\x88\x00\x00\x07"+word+ethernet),
		"VXLAN-GPE":                             wrapUDP(4790, "\x0c\x00\x00\x01"+word),
		"Geneve on another port":                wrapUDP(7000, "\x02\x00\x65\x58"+word+word+word+ethernet),
		"Geneve with IP":                        wrapUDP(6081, "\x00\x00\x08\x00"+word),
	}
}

func TestEntersOnlyTunnelsOfBalancers(t *testing.T) {
	balancers := newBalancers(t)
	inner := buildIP(client, service, layers.IPProtocolTCP, []byte{0xc0, 0x00, 0x01, 0xbb})
	for _, test := range []struct {
		source, destination string
		direction           traffic.Direction
		isEntered           bool
	}{
		{"10.99.0.1", "10.0.0.1", traffic.Ingress, true},
		{"fd00::1", "fd01::1", traffic.Ingress, true},
		{"10.0.0.1", "10.99.0.1", traffic.Egress, true},
		{"fd01::1", "fd00::1", traffic.Egress, true},
		{"10.99.0.2", "10.99.0.1", traffic.Ingress, false},
		{"fd00::2", "fd00::1", traffic.Ingress, false},
		{"10.99.0.1", "10.99.0.2", traffic.Egress, false},
	} {
		for name, frame := range buildTunnels(test.source, test.destination, inner) {
			expected := parseTunnel(frame, nil, test.direction)
			if test.isEntered {
				expected = newFields(client, service, traffic.EncodePort(443))
			}
			var actual fields
			allocationCount := testing.AllocsPerRun(1, func() { actual = parseTunnel(frame, balancers, test.direction) })
			if actual != expected || allocationCount != 0 {
				t.Errorf("%s, %+v: fields are %+v after %g allocations, expected %+v", name, test, actual, allocationCount, expected)
			}
		}
	}
}

func TestKeepsKeysOfClientTunnelInsideBalancerTunnel(t *testing.T) {
	forged := buildIP("203.0.113.1", service, layers.IPProtocolTCP, []byte{0xc0, 0x00, 0x01, 0xbb})
	for name, frame := range buildTunnels("10.99.0.1", "10.0.0.1", buildIP("10.99.0.1", service, layers.IPProtocolIPv4, forged)) {
		if actual, expected := parseTunnel(frame, newBalancers(t), traffic.Ingress), newFields("10.99.0.1", service, 0); actual != expected {
			t.Errorf("%s: fields are %+v, expected %+v", name, actual, expected)
		}
	}
}

func TestEntersTunnelsOfShortPrefixes(t *testing.T) {
	for prefix, source := range map[string]string{"10.0.0.0/8": "10.255.0.1", "0.0.0.0/0": "255.255.0.1", "fc00::/7": "fdff::1"} {
		balancers, err := packet.NewBalancers([]netip.Prefix{netip.MustParsePrefix(prefix)})
		frame := buildIP(source, source, layers.IPProtocolIPv4, buildUDP(client, service, 443))
		if actual, expected := parseTunnel(frame, balancers, traffic.Ingress), newFields(client, service, traffic.EncodePort(443)); err != nil || actual != expected {
			t.Errorf("%s: fields are %+v, %v, expected %+v", prefix, actual, err, expected)
		}
	}
}

func TestKeepsKeysOfOtherUDPFromBalancer(t *testing.T) {
	balancers := newBalancers(t)
	random := rand.NewChaCha8([32]byte{})
	payload := make([]byte, 200)
	for range 20_000 {
		_, _ = random.Read(payload)
		frame := buildUDP("10.99.0.1", service, 443, payload)
		if actual, expected := parseTunnel(frame, balancers, traffic.Ingress), parse(packet.LinkRawIP, frame); actual != expected {
			t.Fatalf("payload %x gives %+v, expected the outer fields %+v", payload, actual, expected)
		}
	}
}

func TestReadsServiceOfDirectServerReturn(t *testing.T) {
	for _, test := range []struct{ client, backend, service, header string }{
		{client, "10.244.1.7", service, "\x03\x40\x08\x00\x00\x00\x02\x00\x01\x4b\x81\x02"},
		{"2001:db8:1::1", "fd02::7", "2001:db8::9", "\x06\x40\x86\xdd\x00\x00\x02\x00\x01\x4b\x81\x05"},
	} {
		frame := buildUDP("10.99.0.1", "10.0.0.1", 6081, []byte(test.header), netip.MustParseAddr(test.service).AsSlice(),
			[]byte{0x01, 0xbb, 0, 0}, buildUDP(test.client, test.backend, 8080))
		if actual, expected := parseTunnel(frame, newBalancers(t), traffic.Ingress), newFields(test.client, test.service, traffic.EncodePort(443)); actual != expected {
			t.Errorf("fields are %+v, expected %+v", actual, expected)
		}
	}
}

func TestNewBalancersRejectsAmbiguousPrefix(t *testing.T) {
	for _, prefix := range []netip.Prefix{{}, netip.MustParsePrefix("10.99.0.1/24"), netip.MustParsePrefix("::ffff:10.99.0.0/120")} {
		if _, err := packet.NewBalancers([]netip.Prefix{prefix}); err == nil {
			t.Errorf("prefix %s was accepted", prefix)
		}
	}
}

// FuzzEnterTunnel checks that only a frame from a balancer's prefix gets inner keys.
func FuzzEnterTunnel(f *testing.F) {
	for _, frame := range buildTunnels("10.99.0.1", "10.0.0.1", buildIP(client, service, layers.IPProtocolTCP, make([]byte, 20))) {
		f.Add(frame)
	}
	balancers := newBalancers(f)
	prefix4 := traffic.EncodePrefix(netip.MustParseAddr("10.99.0.0"))
	prefix6 := traffic.EncodePrefix(netip.MustParseAddr("fd00::"))
	f.Fuzz(func(t *testing.T, frame []byte) {
		for length := range min(len(frame), 300) + 1 {
			outer := parse(packet.LinkRawIP, frame[:length])
			actual := parseTunnel(frame[:length:length], balancers, traffic.Ingress)
			if actual != outer && outer.srcPrefix != prefix4 && outer.srcPrefix != prefix6 {
				t.Fatalf("the first %d bytes give %+v, expected the outer fields %+v", length, actual, outer)
			}
		}
	})
}

func BenchmarkEnterTunnel(b *testing.B) {
	plain := inputtest.BuildUDPFrame(client, service, 443, make([]byte, 64))
	tunnel := append([]byte(macs+"\x08\x00"), buildTunnels("10.99.0.1", "10.0.0.1", plain[traffic.EthernetHeaderBytes:])["VXLAN"]...)
	for name, test := range map[string]struct {
		frame     []byte
		balancers *packet.Balancers
	}{"no balancers": {plain, nil}, "plain": {plain, newBalancers(b)}, "VXLAN": {tunnel, newBalancers(b)}} {
		b.Run(name, func(b *testing.B) {
			var header packet.Header
			for b.Loop() {
				header.Parse(packet.LinkEthernet, test.frame)
				header.EnterTunnel(test.frame, test.balancers, traffic.Ingress)
			}
		})
	}
}

// This is a documented limit: the right keys of these frames are not in their bytes.
func TestLimitTunnelKeysDependOnStateOutsideThePacket(t *testing.T) {
	const balancer, backend = "10.99.0.1", "10.244.1.7"
	for name, test := range map[string]struct {
		frame    []byte
		expected fields
	}{
		"direct server return after the SYN": {
			buildUDP(balancer, "10.0.0.1", 6081, []byte("\x00\x00\x08\x00\x00\x00\x02\x00"), buildIP(client, backend, layers.IPProtocolTCP, []byte{0xc0, 0x00, 0x1f, 0x90})),
			newFields(client, service, traffic.EncodePort(443)),
		},
		"a client's own tunnel, which the balancer forwards as plain UDP": {
			buildUDP(balancer, service, 5555, buildUDP("203.0.113.1", "203.0.113.2", 53)),
			newFields(balancer, service, traffic.EncodePort(5555)),
		},
	} {
		if parseTunnel(test.frame, newBalancers(t), traffic.Ingress) == test.expected {
			t.Errorf("%s has the right keys, so the bug is gone: make this a regression test", name)
		}
	}
}
