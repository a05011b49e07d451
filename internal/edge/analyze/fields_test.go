package analyze

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/netip"
	"slices"
	"strings"
	"testing"

	"github.com/gopacket/gopacket"
	"github.com/gopacket/gopacket/layers"
	"github.com/gopacket/gopacket/pcapgo"

	"github.com/rivermark/sketchmon/internal/customer"
	"github.com/rivermark/sketchmon/internal/edge/input/inputtest"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// describedFrame is a frame with the text of each of its fields, by the field's name.
type describedFrame struct {
	data  []byte
	texts map[string]string
}

func pick[T any](random *rand.Rand, values ...T) T { return values[random.IntN(len(values))] }

// drawFrame serializes a frame with gopacket, and describes it without the product's code.
func drawFrame(random *rand.Rand) describedFrame {
	addresses := pick(random,
		[4]string{"192.0.2.9", "192.0.2.0/24", "10.0.0.1", "c++ shop"},
		[4]string{"255.255.255.255", "255.255.255.0/24", "0.0.0.0", "none"},
		[4]string{"2001:db8:1::9", "2001:db8:1::/48", "2001:db8::1", "v6"},
		[4]string{"2001:db8:2::9", "2001:db8:2::/48", "2001:db8::1:0:0:1", "v6"},
		[4]string{"::9", "::/48", "::", "none"})
	texts := map[string]string{
		"src_prefix": addresses[1], "dst_addr": addresses[2], "customer": addresses[3], "src_port": "none", "dst_port": "none", "tcp_flags": "none",
		"ttl": "64", "interface": pick(random, "eth0", "eth1"),
	}
	protocols := map[layers.IPProtocol]string{6: "tcp", 17: "udp", 47: "gre", 253: "253"}
	protocol := pick[layers.IPProtocol](random, 6, 6, 17, 47, 253)
	texts["protocol"] = protocols[protocol]
	ip, etherType := inputtest.NewIP(addresses[0], addresses[2], protocol)
	stack := []gopacket.SerializableLayer{&layers.Ethernet{SrcMAC: make([]byte, 6), DstMAC: make([]byte, 6), EthernetType: etherType}, ip}
	source := pick[uint16](random, 0, 123, 65535)
	destination := pick[uint16](random, 53, 443)
	switch protocol {
	case layers.IPProtocolTCP:
		flags := pick(random, "0", "syn", "syn|ack", "fin|cwr")
		has := func(name string) bool { return strings.Contains(flags, name) }
		stack = append(stack, &layers.TCP{
			SrcPort: layers.TCPPort(source),
			DstPort: layers.TCPPort(destination),
			SYN:     has("syn"),
			ACK:     has("ack"),
			FIN:     has("fin"),
			CWR:     has("cwr"),
		})
		texts["tcp_flags"] = flags
	case layers.IPProtocolUDP:
		stack = append(stack, &layers.UDP{SrcPort: layers.UDPPort(source), DstPort: layers.UDPPort(destination)})
	}
	if len(stack) == 3 {
		texts["src_port"] = fmt.Sprint(source)
		texts["dst_port"] = fmt.Sprint(destination)
	}
	data := inputtest.Serialize(append(stack, gopacket.Payload(make([]byte, pick(random, 40, 1200))))...)
	texts["packet_length"] = fmt.Sprint(len(data))
	return describedFrame{data, texts}
}

func buildDescribedCapture(t *testing.T) (frames []describedFrame, capture []byte, options Options) {
	random := rand.New(rand.NewPCG(1, 2))
	var file bytes.Buffer
	// A bytes.Buffer never fails.
	writer, _ := pcapgo.NewNgWriterInterface(&file, pcapgo.NgInterface{Name: "eth0", LinkType: layers.LinkTypeEthernet}, pcapgo.NgWriterOptions{})
	_, _ = writer.AddInterface(pcapgo.NgInterface{Name: "eth1", LinkType: layers.LinkTypeEthernet})
	for range 300 {
		frame := drawFrame(random)
		frames = append(frames, frame)
		index := slices.Index([]string{"eth0", "eth1"}, frame.texts["interface"])
		_ = writer.WritePacket(gopacket.CaptureInfo{InterfaceIndex: index, CaptureLength: len(frame.data), Length: len(frame.data)}, frame.data)
	}
	_ = writer.Flush()
	customers, err := customer.ReadCSV(strings.NewReader("10.0.0.0/8,c++ shop\n2001:db8::/32,v6\n"), nil)
	if err != nil {
		t.Fatal(err)
	}
	return frames, file.Bytes(), Options{Probability: 1, Customers: customers}
}

func countFrames(frames []describedFrame, names ...string) countsByKey {
	counts := countsByKey{}
	for _, frame := range frames {
		var texts []string
		for _, name := range names {
			texts = append(texts, frame.texts[name])
		}
		key := strings.Join(texts, "+")
		counts[key] = inputtest.Counts{Packets: counts[key].Packets + 1, Bytes: counts[key].Bytes + uint64(len(frame.data))}
	}
	return counts
}

func TestEveryDimensionIsExact(t *testing.T) {
	frames, capture, options := buildDescribedCapture(t)
	var checkExtensions func(prefix []string)
	checkExtensions = func(prefix []string) {
		for _, field := range traffic.Fields() {
			if len(prefix) == traffic.MaxFieldCount || slices.Contains(prefix, field.Name) || field.ID.IsDerived() {
				continue
			}
			names := slices.Concat(prefix, []string{field.Name})
			dimension, err := traffic.ParseDimension(strings.Join(names, "+"))
			if err != nil {
				t.Fatal(err)
			}
			expected := countFrames(frames, names...)
			assertEstimates(t, capture, options, dimension, expected)
			request := query.Request{Dimension: dimension, Keys: slices.Collect(maps.Keys(expected))}
			for i, result := range run(t, capture, options, request).Results {
				if key := request.Keys[i]; result.Key != key || result.Estimate != float64(expected[key].Packets) {
					t.Errorf("%s: the count of %q is %+v, expected %d", dimension, key, result, expected[key].Packets)
				}
			}
			checkExtensions(names)
		}
	}
	checkExtensions(nil)
}

func TestInterfaceIsCountedOnlyIfTheCaptureNamesIt(t *testing.T) {
	frames, capture, options := buildDescribedCapture(t)
	request := query.Request{Dimension: traffic.TTL, Filters: map[traffic.Dimension]string{traffic.Interface: "eth1"}}
	expected := countFrames(frames, "interface")["eth1"].Packets
	if actual := run(t, capture, options, request).Results; len(actual) != 1 || actual[0].Estimate != float64(expected) {
		t.Errorf("eth1 has %+v, expected %d packets", actual, expected)
	}
	if _, err := Run(t.Context(), bytes.NewReader(inputtest.BuildCapture(0, frames[0].data)), options, request); !strings.Contains(fmt.Sprint(err), "does not state the interface") {
		t.Errorf("a classic file gives the error %v, expected a refusal of the field", err)
	}
}

func TestInterfaceThatTheCaptureLacksIsRefused(t *testing.T) {
	_, capture, options := buildDescribedCapture(t)
	for _, request := range []query.Request{
		{Dimension: traffic.TTL, Filters: map[traffic.Dimension]string{traffic.Interface: "eht1"}},
		{Dimension: traffic.Interface, Keys: []string{"eth1", "eht1"}},
	} {
		if _, err := Run(t.Context(), bytes.NewReader(capture), options, request); !strings.Contains(fmt.Sprint(err), `interface "eht1"`) {
			t.Errorf("%+v gives the error %v, expected a refusal of eht1", request, err)
		}
	}
	// The other filter leaves eth1 without a packet.
	run(t, capture, options, query.Request{Dimension: traffic.Interface, Keys: []string{"eth1"}, Filters: map[traffic.Dimension]string{traffic.PacketLength: "1"}})
}

func TestFiltersCombine(t *testing.T) {
	frames, capture, options := buildDescribedCapture(t)
	filters := map[traffic.Dimension]string{traffic.DstAddr: "2001:db8::/65", traffic.Protocol: "6-17", traffic.PacketLength: "1000-1500", traffic.Customer: "v6"}
	frames = slices.DeleteFunc(frames, func(frame describedFrame) bool {
		isInPrefix := netip.MustParsePrefix("2001:db8::/65").Contains(netip.MustParseAddr(frame.texts["dst_addr"]))
		return !isInPrefix || frame.texts["src_port"] == "none" || len(frame.data) < 1000
	})
	for _, dimension := range []traffic.Dimension{traffic.DstPort, traffic.CustomerSrcPrefix, traffic.TCPFlags} {
		expected := countFrames(frames, strings.Split(dimension.String(), "+")...)
		results := run(t, capture, options, query.Request{Dimension: dimension, Filters: filters}).Results
		for _, result := range results {
			if result.Estimate != float64(expected[result.Key].Packets) {
				t.Errorf("%s has %+v, expected %d packets", dimension, result, expected[result.Key].Packets)
			}
		}
		if len(results) != len(expected) || len(results) < 2 {
			t.Errorf("%s has %d keys, expected %d", dimension, len(results), len(expected))
		}
	}
}

func TestKeysOfOtherDimensionsAreSingleValues(t *testing.T) {
	_, capture, options := buildDescribedCapture(t)
	dimension, _ := traffic.ParseDimension("dst_addr+src_prefix")
	results := run(t, capture, options, query.Request{Dimension: dimension, Keys: []string{"2001:db8::77+none"}}).Results
	if results[0].Key != "2001:db8::77+none" || results[0].Upper != 0 {
		t.Errorf("the count of an absent key is %+v, expected that key with 0", results[0])
	}
	for _, key := range []string{"10.0.0.0/8+none", "none+192.0.0.0/8", "none", "none+none+none"} {
		if _, err := Run(t.Context(), bytes.NewReader(capture), options, query.Request{Dimension: dimension, Keys: []string{key}}); !errors.Is(err, query.ErrBadRequest) {
			t.Errorf("key %q returned %v, expected ErrBadRequest", key, err)
		}
	}
}
