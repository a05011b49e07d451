package packet_test

import (
	"slices"
	"testing"

	"github.com/rivermark/sketchmon/internal/edge/input/inputtest"
	"github.com/rivermark/sketchmon/internal/edge/packet"
)

// From its fifth byte on, each source spells an EtherType and a valid start of that header.
func TestIPv6OverMPLSThatSpellsAPseudowireIsLoss(t *testing.T) {
	label := []byte{0x88, 0x47, 0, 1, 1, 64}
	for _, source := range []string{"2001:db8:8100:7:800:4500::1", "2001:db8:86dd:6000:0:0:600:1", "2001:db8:806:1:800:604::1"} {
		plain := inputtest.BuildUDPFrame(source, "2001:db8::2", 443, make([]byte, 200))
		frame := slices.Concat(plain[:12], label, plain[14:])
		for _, capturedBytes := range []int{128, len(frame)} {
			var header packet.Header
			if header.Parse(packet.LinkEthernet, frame[:capturedBytes]); !header.IsCutOff(capturedBytes, len(frame)) || !header.LacksAddresses() {
				t.Errorf("%s: %d bytes give %+v, expected a header that lacks its addresses", source, capturedBytes, header)
			}
			if header.IsCutOff(capturedBytes, len(frame)+100) {
				t.Errorf("%s: %d bytes of a longer frame are cut off, expected a pseudowire", source, capturedBytes)
			}
		}
	}
}
