package ebpf

import (
	"testing"

	"github.com/rivermark/sketchmon/internal/edge/input/inputtest"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

func FuzzFindCounters(f *testing.F) {
	const line = "  eth0: 1500 2 0 0 0 0 0 0 9000 7 0 0 0 0 0 0\n"
	f.Add("Inter-|   Receive\n face |bytes    packets\neth01:1 1 0 0 0 0 0 0 1 1 0 0 0 0 0 0")
	f.Add("eth0: 1")
	f.Fuzz(func(t *testing.T, other string) {
		(&netDevFile{content: []byte(other)}).findCounters("eth0", traffic.Egress)
		file := netDevFile{content: []byte("eth01: 1 1 0 0 0 0 0 0 1 1 0 0 0 0 0 0\n" + line + other)}
		for direction, expected := range map[traffic.Direction]volume{traffic.Ingress: {2, 1500}, traffic.Egress: {7, 9000}} {
			if actual, _ := file.findCounters("eth0", direction); actual != expected {
				t.Errorf("%s counters are %+v, expected %+v", direction, actual, expected)
			}
		}
	})
}

func TestNetDevReadEndsAfterNamedLines(t *testing.T) {
	inputtest.CreateVethPair(t, senderName, receiverName)
	var file netDevFile
	defer file.close()
	for _, names := range [][]string{{"lo"}, {"lo"}, {senderName, receiverName}, {"absent", senderName}, nil, {"lo"}, {"lo"}} {
		testkit.RequireNoError(t, file.read(names...))
		for _, name := range names {
			if _, isListed := file.findCounters(name, traffic.Egress); isListed != (name != "absent") {
				t.Errorf("after a read of %q, %q is listed: %t", names, name, isListed)
			}
		}
	}
	if _, isListed := file.findCounters(senderName, traffic.Egress); isListed {
		t.Errorf("a repeated read of lo has the later line of %q", senderName)
	}
}
