package signature_test

import (
	"errors"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/rivermark/sketchmon/internal/edge/input/inputtest"
	"github.com/rivermark/sketchmon/internal/lab/attack"
	"github.com/rivermark/sketchmon/internal/stats/signature"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

func TestMain(m *testing.M) { os.Exit(inputtest.RunInNamespace(m)) }

// runNft runs script in the test's own network namespace.
func runNft(t *testing.T, script string) string {
	t.Helper()
	inputtest.RequireNamespace(t)
	command := exec.Command(testkit.FindProgram(t, "nft"), "-f", testkit.WriteFile(t, "script.nft", script+"\n"))
	output, err := command.CombinedOutput()
	if err != nil {
		t.Fatalf("nft: %v: %s\n%s", err, output, script)
	}
	return string(output)
}

// observerTable counts packets before and after the generated chain.
const observerTable = `table inet observer {
	chain before { type filter hook prerouting priority -460; iifname "receiver" counter; }
	chain after { type filter hook prerouting priority -440; iifname "receiver" counter; }
}`

var counterPattern = regexp.MustCompile(`counter packets (\d+)`)

func measureDroppedShare(t *testing.T, socket *os.File, rules string, generate attack.Generator) float64 {
	const frameCount = 10_000
	runNft(t, "flush ruleset\n"+rules+observerTable)
	random := rand.New(rand.NewPCG(7, 7))
	for range frameCount {
		inputtest.SendFrames(t, socket, generate(random).BuildFrame(), 1)
	}
	counters := counterPattern.FindAllStringSubmatch(runNft(t, "list table inet observer"), -1)
	if counters[0][1] != strconv.Itoa(frameCount) {
		t.Fatalf("%s of %d frames reached nftables", counters[0][1], frameCount)
	}
	passedCount, _ := strconv.Atoi(counters[1][1])
	return 1 - float64(passedCount)/frameCount
}

func openSender(t *testing.T) *os.File {
	inputtest.CreateVethPair(t, "sender", "receiver")
	testkit.RequireNoError(t, os.WriteFile("/proc/sys/net/ipv6/conf/receiver/disable_ipv6", []byte("0"), 0))
	return inputtest.OpenPacketSocket(t, "sender")
}

func TestNftablesDropsTheFloodAndSparesNormalTraffic(t *testing.T) {
	socket := openSender(t)
	check := func(shape attack.Shape, normal attack.Generator) {
		found := trial{normal: normal, added: shape.Generate, ratio: 3, seed: 1000}.findSignature(t)
		rules := found.FormatRules(signature.Nftables, "sketchmon_1", traffic.Ingress)
		floodShare, normalShare := measureDroppedShare(t, socket, rules, shape.Generate), measureDroppedShare(t, socket, rules, normal)
		t.Logf("%s: drops %.2f%% of the rise and %.2f%% of normal traffic", shape.Name, 100*floodShare, 100*normalShare)
		if shape.HasRule && (floodShare < 0.95 || normalShare >= 0.01) || !shape.HasRule && (floodShare+normalShare > 0 || !strings.Contains(rules, "No rule exists")) {
			t.Errorf("%s, which has a rule: %t, got:\n%s", shape.Name, shape.HasRule, rules)
		}
	}
	for _, shape := range attack.Shapes {
		check(shape, attack.Normal)
	}
	addTag := func(p *attack.Packet, _ *rand.Rand) { p.IsTagged = true }
	check(attack.Shape{Name: "own-port with VLAN tags", Generate: attack.Shapes[3].Generate.Modify(addTag), HasRule: true}, attack.Normal.Modify(addTag))
	// The clients' SYNs have 52, 60 and 64 IP bytes, which are the flood's plus a tag or a tunnel.
	setLength48 := func(p *attack.Packet, _ *rand.Rand) { p.TransportBytes = 28 }
	for name, encapsulate := range map[string]func(*attack.Packet, *rand.Rand){
		"a tag":    addTag,
		"a tunnel": func(p *attack.Packet, _ *rand.Rand) { p.IsTunneled = true },
		"a mix": func(p *attack.Packet, random *rand.Rand) {
			kind := random.IntN(3)
			p.IsTagged, p.IsTunneled = kind == 0, kind == 1
		},
	} {
		for _, flood := range []attack.Generator{attack.Shapes[1].Generate, attack.Shapes[1].Generate.Modify(setLength48)} {
			check(attack.Shape{Name: "syn with " + name, Generate: flood.Modify(encapsulate), HasRule: true}, attack.Normal.Modify(encapsulate))
		}
	}
}

// runExaBGP returns the routes that ExaBGP has parsed from rules, encoded and decoded, in its own notation. It connects to nothing.
func runExaBGP(t *testing.T, rules string) string {
	inputtest.RequireNamespace(t)
	config := "neighbor 127.0.0.2 {\nrouter-id 127.0.0.1;\nlocal-address 127.0.0.1;\nlocal-as 64496;\npeer-as 64496;\n" + rules + "}\n"
	command := exec.Command(testkit.FindProgram(t, "exabgp"), "--test", testkit.WriteFile(t, "exabgp.conf", config))
	command.Env = append(os.Environ(), "exabgp_log_all=true", "exabgp_log_level=DEBUG", "exabgp_log_destination=stdout", "exabgp_api_cli=false")
	output, err := command.CombinedOutput()
	if err != nil {
		t.Fatalf("exabgp: %v: %s", err, output[max(len(output)-2000, 0):])
	}
	return strings.Join(regexp.MustCompile(`recoded route .*`).FindAllString(string(output), -1), "\n")
}

func TestExaBGPParsesEveryFlowSpecification(t *testing.T) {
	var rules strings.Builder
	for index, shape := range attack.Shapes {
		if shape.HasRule {
			found := trial{normal: attack.Normal, added: shape.Generate, ratio: 3, seed: 1000}.findSignature(t)
			rules.WriteString(found.FormatRules(signature.Flowspec, "sketchmon_"+strconv.Itoa(index), traffic.Ingress))
		}
	}
	routes := runExaBGP(t, rules.String())
	for _, expected := range []string{
		"destination-ipv4 198.18.7.9/32 protocol =udp source-port =11211 ", "destination-ipv6 2001:db8::9/128/0 next-header =udp source-port =389 ",
		"syn&!rst&!push&!ack", "is-fragment", "source-ipv4 100.64.40.0/24", "rate-limit:0",
	} {
		if !strings.Contains(routes, expected) {
			t.Fatalf("no route has %q:\n%s", expected, routes)
		}
	}
}

func TestEgressRuleThatNeedsSplitPacketsIsNotLoaded(t *testing.T) {
	for _, test := range []struct {
		term     signature.Term
		isLoaded bool
	}{
		{signature.Term{Match: map[traffic.Dimension][]string{traffic.Protocol: {"udp"}, traffic.DstPort: {"53"}}}, true},
		{signature.Term{Match: map[traffic.Dimension][]string{traffic.Protocol: {"tcp"}, traffic.TCPFlags: {"syn|ack"}}, IPLengths: [][2]uint64{{60, 60}}}, true},
		{signature.Term{Match: map[traffic.Dimension][]string{traffic.Protocol: {"udp"}, traffic.DstPort: {"53"}}, IPLengths: [][2]uint64{{1378, 1378}}}, false},
		{signature.Term{Match: map[traffic.Dimension][]string{traffic.Protocol: {"udp"}, traffic.DstPort: {"none"}}}, false},
	} {
		found := signature.Signature{Verdict: signature.Attack, Terms: []signature.Term{test.term}}
		rules := found.FormatRules(signature.Nftables, "sketchmon_1", traffic.Egress)
		runNft(t, "flush ruleset\n"+rules)
		if isLoaded := strings.Contains(runNft(t, "list ruleset"), "drop"); isLoaded != test.isLoaded || isLoaded == strings.Contains(rules, "No nftables rule") {
			t.Errorf("%v is loaded: %t, expected %t, and otherwise the reason:\n%s", test.term, isLoaded, test.isLoaded, rules)
		}
	}
}

// mergedFloods has the shapes of long ACK segments and of UDP datagrams, with the size of their transport header.
var mergedFloods = map[string]int{"ack-with-payload": 20, "own-port": 8}

// measureMergedShare returns what the rule of one of mergedFloods drops of buffers that have six of its packets, and the rule.
func measureMergedShare(t *testing.T, shape string, editSource func(*attack.Packet, *rand.Rand)) (float64, string) {
	socket := openSender(t)
	setPayload := func(payloadBytes int) attack.Generator {
		return findVictimShape(shape).Modify(editSource).Modify(func(p *attack.Packet, _ *rand.Rand) { p.TransportBytes = mergedFloods[shape] + payloadBytes })
	}
	found := trial{normal: attack.Normal, added: setPayload(200), ratio: 3, seed: 1000}.findSignature(t)
	rules := found.FormatRules(signature.Nftables, "sketchmon_1", traffic.Ingress)
	if share := measureDroppedShare(t, socket, rules, attack.Normal); found.Verdict != signature.Attack || share >= 0.01 {
		t.Errorf("the rule drops %.1f%% of the normal traffic, expected a rule that drops under 1%%:\n%s", 100*share, rules)
	}
	return measureDroppedShare(t, socket, rules, setPayload(6*200)), rules
}

func TestRuleForFewSourcesDropsMergedSegments(t *testing.T) {
	for shape := range mergedFloods {
		t.Run(shape, func(t *testing.T) {
			share, rules := measureMergedShare(t, shape, func(p *attack.Packet, random *rand.Rand) {
				p.Source = netip.AddrFrom4([4]byte{198, 51, 100, byte(random.Uint32())})
			})
			if share < 0.95 || strings.Contains(rules, "offload") {
				t.Errorf("the rule drops %.1f%% of the merged segments, expected 95%% and no warning:\n%s", 100*share, rules)
			}
		})
	}
}

func TestLimitRuleThatNeedsALengthMissesMergedSegments(t *testing.T) {
	for shape := range mergedFloods {
		t.Run(shape, func(t *testing.T) {
			share, rules := measureMergedShare(t, shape, func(*attack.Packet, *rand.Rand) {})
			if share >= 0.95 {
				t.Error("the rule drops merged segments, so the bug is gone: make this a regression test")
			} else if !strings.Contains(rules, "receive offload") {
				t.Errorf("the rule lacks its warning:\n%s", rules)
			}
		})
	}
}

func TestEgressRuleMatchesTheTranslatedAddress(t *testing.T) {
	term := signature.Term{Match: map[traffic.Dimension][]string{traffic.Protocol: {"udp"}, traffic.DstAddr: {"127.0.0.9"}}}
	found := signature.Signature{Verdict: signature.Attack, Terms: []signature.Term{term}}
	const translation = "table ip translation { chain source { type filter hook postrouting priority srcnat; ip saddr set 127.0.0.9; }; }\n"
	runNft(t, "flush ruleset\n"+translation+found.FormatRules(signature.Nftables, "sketchmon_1", traffic.Egress))
	defer runNft(t, "flush ruleset")
	socket, err := net.ListenPacket("udp4", "127.0.0.1:0")
	testkit.RequireNoError(t, err)
	defer socket.Close()
	if _, err := socket.WriteTo(nil, socket.LocalAddr()); !errors.Is(err, syscall.EPERM) {
		t.Errorf("sending has the error %v, expected that of a drop", err)
	}
}

func TestFlowspecOfSCTPHasPortsOnlyWithAWarning(t *testing.T) {
	const protocolSCTP = 132
	setSCTP := func(p *attack.Packet, _ *rand.Rand) { p.Protocol = protocolSCTP }
	flood := findVictimShape("own-port").Modify(setSCTP)
	service := flood.Modify(func(p *attack.Packet, _ *rand.Rand) { p.DestinationPort = 3868 })
	for needsPort, normal := range map[bool]attack.Generator{false: attack.Normal, true: service} {
		found := trial{normal: normal, added: flood, ratio: 3, seed: 1000}.findSignature(t)
		rules := found.FormatRules(signature.Flowspec, "sketchmon_1", traffic.Ingress)
		if found.Verdict != signature.Attack || strings.Contains(rules, "destination-port") != needsPort || strings.Contains(rules, "may drop nothing") != needsPort {
			t.Errorf("expected a route with a port and a warning: %t, got:\n%s", needsPort, rules)
		}
	}
}

// addExtensions moves packets to IPv6, and gives them the headers that drawExtensions returns.
func addExtensions(generate attack.Generator, drawExtensions func(*rand.Rand) []attack.Extension) attack.Generator {
	return generate.Modify(func(p *attack.Packet, random *rand.Rand) {
		p.Source = netip.AddrFrom16([16]byte{0x3f, 0xff, 0, byte(random.Uint32()), byte(random.Uint32()), 15: 1})
		p.Destination, p.Extensions, p.TransportBytes = netip.MustParseAddr("2001:db8::9"), drawExtensions(random), min(p.TransportBytes, 1300)
	})
}

const protocolDestinationOptions = 60

func TestRuleMatchesBehindAnAuthenticationHeader(t *testing.T) {
	socket := openSender(t)
	authenticate := func(generate attack.Generator, drawBytes func(*rand.Rand) int) attack.Generator {
		return addExtensions(generate, func(random *rand.Rand) []attack.Extension {
			return []attack.Extension{{Protocol: protocolDestinationOptions, Bytes: 8}, {Protocol: attack.ProtocolAuthentication, Bytes: drawBytes(random)}}[random.IntN(2):]
		})
	}
	normal := authenticate(attack.Normal, func(random *rand.Rand) int { return 16 + 8*random.IntN(9) })
	for _, name := range []string{"memcached", "two-reflectors", "carpet", "invalid-flags", "gre"} {
		flood := authenticate(findVictimShape(name), func(random *rand.Rand) int { return 8 + 4*random.IntN(24) })
		found := trial{normal: normal, added: flood, ratio: 3, seed: 1000}.findSignature(t)
		rules := found.FormatRules(signature.Nftables, "sketchmon_1", traffic.Ingress)
		if floodShare, normalShare := measureDroppedShare(t, socket, rules, flood), measureDroppedShare(t, socket, rules, normal); floodShare < 0.95 || normalShare >= 0.01 {
			t.Errorf("%s: the rule drops %.1f%% of the flood and %.1f%% of the normal traffic, expected 95%% and under 1%%:\n%s", name, 100*floodShare, 100*normalShare, rules)
		}
		// Operators save their rules as a listing.
		runNft(t, "flush ruleset\n"+runNft(t, "list ruleset"))
	}
}

func TestLimitRuleMissesAnExtensionAfterAnAuthenticationHeader(t *testing.T) {
	flood := addExtensions(findVictimShape("memcached"), func(*rand.Rand) []attack.Extension {
		return []attack.Extension{{Protocol: attack.ProtocolAuthentication, Bytes: 24}, {Protocol: protocolDestinationOptions, Bytes: 8}}
	})
	found := trial{normal: attack.Normal, added: flood, ratio: 3, seed: 1000}.findSignature(t)
	rules := found.FormatRules(signature.Nftables, "sketchmon_1", traffic.Ingress)
	if measureDroppedShare(t, openSender(t), rules, flood) >= 0.95 {
		t.Error("the rule drops the flood, so the bug is gone: make this a regression test")
	} else if !strings.Contains(rules, "another extension header") {
		t.Errorf("the rule lacks its warning:\n%s", rules)
	}
}
