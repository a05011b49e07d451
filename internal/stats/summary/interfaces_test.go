package summary

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/rivermark/sketchmon/internal/stats/sketch"
	"github.com/rivermark/sketchmon/internal/traffic"
)

func sealInterfaces(totals traffic.InterfaceTotals, packetCount uint64, byteLimit int) []byte {
	measurement := sketch.Measurement{Probability: 1, Interfaces: totals, Totals: sketch.Totals{PacketCount: packetCount, ByteCount: 100 * packetCount}}
	return Seal(Options{Schema: sketch.Schema{Kind: traffic.SketchKeyed}, ByteLimit: byteLimit}, measurement, rand.New(rand.NewPCG(1, 1)))
}

func TestSummaryKeepsCompleteInterfaces(t *testing.T) {
	ports := traffic.InterfaceTotals{{PacketCount: 1, ByteCount: 100}}
	for index := range 99 {
		ports = ports.Add(traffic.InterfaceTotal{Name: fmt.Sprint("192.0.2.1/", index), PacketCount: 1, ByteCount: 100})
	}
	sole := traffic.InterfaceTotals{{Name: "eth0", PacketCount: 5, ByteCount: 500}}
	for name, test := range map[string]struct {
		totals      traffic.InterfaceTotals
		packetCount uint64
		byteLimit   int
		isObserved  bool
	}{
		"one interface": {sole, 5, 0, true}, "many": {ports, 100, 0, true}, "no packet": {nil, 0, 0, true},
		"a packet without an interface": {sole, 6, 0, false}, "no interface": {nil, 1, 0, false}, "over the limit": {ports, 100, 500, false},
	} {
		decoded, err := Decode(sealInterfaces(test.totals, test.packetCount, test.byteLimit))
		if err != nil {
			t.Fatalf("%s: %v", name, err)
		}
		if actual, isObserved := decoded.ListInterfaces(); isObserved != test.isObserved || isObserved && !slices.Equal(actual, test.totals) {
			t.Errorf("%s: ListInterfaces() = %v, %t, expected %v, %t", name, actual, isObserved, test.totals, test.isObserved)
		}
	}
}

func TestDecodeRefusesInvalidInterfaces(t *testing.T) {
	for name, list := range map[string]InterfaceList{
		"a comma": "\x00a,b", "too few packets": "\x01\x00\x01a\x01\x01", "descending names": "\x02\x00\x01b\x01\x01\x00\x01a\x01\x01",
		"a truncated list": "\x02\x00\x01a\x01\x01", "a long shared prefix": "\x01\x05\x01a\x02\x01",
	} {
		header := Header{Directions: traffic.IngressOnly, Probability: 1, Interfaces: list, Totals: sketch.Totals{PacketCount: 2, ByteCount: 2, ExporterRate: 1}}
		if _, err := Decode(append(header.appendDirection(header.appendIdentity(nil)), 0)); !errors.Is(err, ErrInvalid) {
			t.Errorf("%s: Decode returned %v, expected ErrInvalid", name, err)
		}
	}
}

func TestInterfacesOutrankTablesWithinTheByteLimit(t *testing.T) {
	const interfaceCount, keyCount = 2000, 40_000
	random := rand.New(rand.NewPCG(1, 2))
	measurement := sketch.Measurement{Probability: 1, Totals: sketch.Totals{PacketCount: keyCount, ByteCount: 100 * keyCount}}
	measurement.Merge(sketch.Statistics{SampledCount: keyCount, MinSampledBytes: 100, MaxSampledBytes: 100})
	for index := range interfaceCount {
		measurement.Interfaces = measurement.Interfaces.Add(traffic.InterfaceTotal{Name: fmt.Sprint("port", index), PacketCount: keyCount / interfaceCount, ByteCount: 100 * keyCount / interfaceCount})
	}
	measurement.Tables = []sketch.Table{{Dimension: traffic.DstPort}, {Dimension: traffic.CustomerDstPort}}
	for index := range measurement.Tables {
		for port := range uint64(keyCount) {
			measurement.Tables[index].Entries = append(measurement.Tables[index].Entries, sketch.Entry{Key: traffic.Key{Value: 1 + port}, Count: 1, Bytes: 100})
		}
	}
	minLimit := ComputeMinByteLimit(&measurement)
	for _, byteLimit := range []int{minLimit - 1, minLimit, minLimit + 5000} {
		encoded := Seal(Options{Schema: sketch.Schema{Kind: traffic.SketchKeyed}, ByteLimit: byteLimit}, measurement, random)
		decoded, err := Decode(encoded)
		if err != nil {
			t.Fatal(err)
		}
		if totals, _ := decoded.ListInterfaces(); len(encoded) > byteLimit || slices.Equal(totals, measurement.Interfaces) != (byteLimit >= minLimit) {
			t.Errorf("under a limit of %d bytes the summary has %d, and %d interfaces; expected all from a limit of %d", byteLimit, len(encoded), len(totals), minLimit)
		}
	}
}
