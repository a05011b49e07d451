package capture_test

import (
	"bytes"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/edge/input/inputtest"
	"github.com/rivermark/sketchmon/internal/loopback"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// exporterLab is softflowd on one end of a veth pair. Its datagrams reach an edge through a proxy that can drop them.
type exporterLab struct {
	*fixture
	t                  *testing.T
	name               string
	socket             *os.File
	proxy              net.PacketConn
	isLossy            atomic.Bool
	edgeCommand        *exec.Cmd
	stopEdge, stopFlow func()
	// epoch is the next one to test.
	epoch traffic.Epoch
}

// startProcess returns a function that ends command with signal.
func startProcess(t *testing.T, command *exec.Cmd, signal os.Signal) (stop func()) {
	command.Stderr = t.Output()
	testkit.RequireNoError(t, command.Start())
	stop = sync.OnceFunc(func() {
		_ = command.Process.Signal(signal)
		_ = command.Wait()
	})
	t.Cleanup(stop)
	return stop
}

func (c *fixture) startExporterLab(t *testing.T, name string, port int, settings string, arguments ...string) *exporterLab {
	if _, err := exec.LookPath("softflowd"); err != nil {
		testkit.SkipUnlessRequired(t, "requires softflowd")
	}
	inputtest.CreateVethPair(t, "o-"+name, "i-"+name)
	l := &exporterLab{fixture: c, t: t, name: name, socket: inputtest.OpenPacketSocket(t, "o-"+name)}
	var err error
	l.proxy, err = net.ListenPacket("udp", "127.0.0.1:0")
	testkit.RequireNoError(t, err)
	target := &net.UDPAddr{IP: net.ParseIP(loopback.GetProcessHost()), Port: port}
	var group sync.WaitGroup
	group.Go(func() {
		buffer := make([]byte, 1<<16)
		for index := 0; ; index++ {
			length, _, err := l.proxy.ReadFrom(buffer)
			if err != nil {
				return
			}
			if !l.isLossy.Load() || index%3 != 0 {
				_, _ = l.proxy.WriteTo(buffer[:length], target) // The edge reports a failure as a gap.
			}
		}
	})
	testkit.RequireNoError(t, l.proxy.(*net.UDPConn).SetReadBuffer(8<<20))
	// Other flows keep the exporter repeating its templates, and fill the blocks in which libpcap passes it packets.
	group.Go(func() {
		for index, start := 0, time.Now(); t.Context().Err() == nil; index++ {
			_, _ = l.socket.Write(inputtest.BuildUDPFrame("192.0.2.1", "192.0.2.2", uint16(1000+index%500), nil))
			time.Sleep(time.Until(start.Add(time.Duration(index/30) * 10 * time.Millisecond)))
		}
	})
	t.Cleanup(func() {
		l.proxy.Close()
		group.Wait()
	})
	config := fmt.Sprintf("netflow: {listen: %q, max_packet_bytes: 1518, exporters: [{address: 127.0.0.1, sampled_direction: ingress, ignore_direction: true, %s}]}", target, settings)
	l.edgeCommand = c.newEdgeProcess(t, name, "--config", testkit.WriteFile(t, "edge.yaml", config))
	l.startEdgeProcess()
	// softflowd sends the template of sampled packets only at its start.
	waitUntilUDPPortIsBound(t, port)
	l.startSoftflowd(arguments...)
	l.epoch = max(c.customerEpoch, traffic.EpochAt(time.Now().Add(8*time.Second))+1)
	return l
}

func waitUntilUDPPortIsBound(t *testing.T, port int) {
	testkit.WaitUntil(t, func() error {
		sockets, err := os.ReadFile("/proc/net/udp")
		if err == nil && !bytes.Contains(sockets, fmt.Appendf(nil, ":%04X 00000000:0000", port)) {
			err = fmt.Errorf("no socket is bound to UDP port %d", port)
		}
		return err
	})
}

func (l *exporterLab) startEdgeProcess() {
	l.stopEdge = startProcess(l.t, exec.Command(l.edgeCommand.Path, l.edgeCommand.Args[1:]...), syscall.SIGKILL)
}

func (l *exporterLab) startSoftflowd(arguments ...string) {
	l.stopFlow = startProcess(l.t, exec.Command("softflowd", slices.Concat([]string{
		"-d", "-6", "-i", "7:i-" + l.name, "-n", l.proxy.LocalAddr().String(), "-c", "none", "-p", filepath.Join(l.t.TempDir(), "pid"),
		"-B", "33554432", "-C", "128", "-m", "100000", "-t", "maxlife=1", "-t", "expint=1",
	}, arguments)...), syscall.SIGKILL)
}

// runEpoch sends traffic early in the next epoch, so that it is exported within that. It calls fault, unless nil, in the middle of that traffic.
func (l *exporterLab) runEpoch(fault func()) (traffic.Epoch, *sender) {
	epoch, s := l.epoch, newSender(uint64(l.epoch))
	l.epoch++
	frames := make([][]byte, 20_000)
	for index := range frames {
		frames[index] = s.drawFrame()
	}
	// A late sender catches up, as that of the other flows does, so that its share of the epoch does not depend on the machine's load.
	for index, frame := range frames {
		time.Sleep(time.Until(epoch.Start().Add(time.Second + time.Duration(index/100)*10*time.Millisecond)))
		if index == len(frames)/2 && fault != nil {
			fault()
		}
		inputtest.SendFrames(l.t, l.socket, frame, 1)
	}
	time.Sleep(time.Until(epoch.Start().Add(6 * time.Second)))
	l.isLossy.Store(false)
	return epoch, s
}

// checkEpoch returns a function that compares the answers of an epoch with its traffic. expectedReason is empty for a complete one.
func (l *exporterLab) checkEpoch(expectedReason traffic.Reason, fault func()) func() {
	epoch, s := l.runEpoch(fault)
	return func() {
		answer := l.waitForAnswer(l.t, l.name, epoch, query.Request{Dimension: traffic.DstPort})
		gaps := slices.Concat(answer.Coverage.Missing, answer.Coverage.Degraded)
		if answer.Partial != (expectedReason != "") || answer.Partial && gaps[0].Reason != expectedReason {
			l.t.Errorf("epoch %d has coverage %+v, expected the reason %q", epoch, answer.Coverage, expectedReason)
		}
		if len(answer.Coverage.Missing) == 0 {
			l.assertIntervals(l.t, l.name, epoch, s.truth)
		}
	}
}

func runChecks(checks ...func()) {
	for _, check := range checks {
		check()
	}
}

// testSampledFrames loses datagrams of an exporter of element 315.
func (c *fixture) testSampledFrames(t *testing.T) {
	l := c.startExporterLab(t, "psamp", 12055, "kind: packets, default_rate: 4, fixed_templates: true", "-v", "psamp", "-s", "4")
	runChecks(l.checkEpoch("", nil), l.checkEpoch(traffic.ReasonCountedLoss, func() { l.isLossy.Store(true) }), l.checkEpoch("", nil))
}

const flowSettings = "kind: flows, max_delay: 10s, default_rate: 1"

// testEdgeRestart kills the edge of a NetFlow 9 exporter.
func (c *fixture) testEdgeRestart(t *testing.T) {
	l := c.startExporterLab(t, "restart", 12056, flowSettings, "-v", "9")
	runChecks(l.checkEpoch("", nil), l.checkEpoch(traffic.ReasonStartedMidEpoch, func() {
		l.stopEdge()
		l.startEdgeProcess()
	}), l.checkEpoch("", nil))
}

// testLostFlows loses IPFIX datagrams, with and without a bound.
func (c *fixture) testLostFlows(name string, port int, settings string, expectedReason traffic.Reason) func(*testing.T) {
	return func(t *testing.T) {
		l := c.startExporterLab(t, name, port, flowSettings+settings, "-v", "10")
		runChecks(l.checkEpoch("", nil), l.checkEpoch(expectedReason, func() { l.isLossy.Store(true) }), l.checkEpoch("", nil))
	}
}

// testRateChange kills an IPFIX exporter, and starts it with another rate.
func (c *fixture) testRateChange(t *testing.T) {
	l := c.startExporterLab(t, "rate", 12059, flowSettings, "-v", "10", "-s", "2")
	checkFirst := l.checkEpoch("", nil)
	l.epoch++ // The restart amends this epoch if it has the exporter's last datagram or announcement.
	runChecks(checkFirst, l.checkEpoch(traffic.ReasonSilentExporter, func() {
		l.stopFlow()
		l.startSoftflowd("-v", "10", "-s", "8")
	}), l.checkEpoch("", nil))
}

// testQuietExporter loses a datagram, and sends the next one only after that epoch has been answered.
func (c *fixture) testQuietExporter(t *testing.T) {
	const name = "quiet"
	address := net.JoinHostPort(loopback.GetProcessHost(), "12061")
	config := fmt.Sprintf("netflow: {listen: %q, exporters: [{address: 127.0.0.0/8, sampled_direction: ingress, %s}]}", address, flowSettings)
	startProcess(t, c.newEdgeProcess(t, name, "--config", testkit.WriteFile(t, "edge.yaml", config)), syscall.SIGKILL)
	connection, err := net.Dial("udp", address)
	testkit.RequireNoError(t, err)
	defer connection.Close()
	record := inputtest.NewFlowRecord("192.0.2.1", "192.0.2.2", 443, 5, 500)
	send := func(sequence uint32) {
		_, err := connection.Write(inputtest.FlowHeader{Version: 9, Sequence: sequence}.BuildDatagram(record.BuildTemplateSet(9, 256, 0), inputtest.BuildDataSet(256, record)))
		testkit.RequireNoError(t, err)
	}
	epoch := max(c.customerEpoch, traffic.EpochAt(time.Now().Add(8*time.Second))+1)
	time.Sleep(time.Until(epoch.Start().Add(time.Second)))
	send(1)
	request := query.Request{Dimension: traffic.DstPort}
	if answer := c.waitForAnswer(t, name, epoch, request); answer.Partial || answer.Total != 5 {
		t.Fatalf("before the evidence, the total is %g with the coverage %+v, expected a complete 5", answer.Total, answer.Coverage)
	}
	send(3)
	time.Sleep(time.Until(traffic.EpochAt(time.Now()).End().Add(8 * time.Second)))
	answer := c.waitForAnswer(t, name, epoch, request)
	if gaps := answer.Coverage.Degraded; !answer.Partial || answer.Total != 5 || len(gaps) != 1 || gaps[0].Reason != traffic.ReasonLateEvidence {
		t.Errorf("after the evidence, the total is %g with the coverage %+v, expected 5 with late_evidence", answer.Total, answer.Coverage)
	}
}

func TestRealExporterReachesCluster(t *testing.T) {
	testkit.SkipUnlessSlowTier(t, "takes five epochs")
	runConcurrently(t, map[string]func(*testing.T){
		"packets": func(t *testing.T) { startCluster(t, traffic.SketchKeyed).testSampledFrames(t) },
		"flows": func(t *testing.T) {
			c := startLayerCluster(t, traffic.SketchKeyed, 10*time.Second)
			runConcurrently(t, map[string]func(*testing.T){
				"edge restart":   c.testEdgeRestart,
				"bounded loss":   c.testLostFlows("bounded", 12057, ", max_packet_rate: 20000, fixed_templates: true", traffic.ReasonCountedLoss),
				"lost template":  c.testLostFlows("template", 12060, ", max_packet_rate: 20000", traffic.ReasonTemplateUnconfirmed),
				"unbounded loss": c.testLostFlows("unbounded", 12058, "", traffic.ReasonSequenceGap),
				"quiet exporter": c.testQuietExporter,
				"rate change":    c.testRateChange,
			})
		},
	})
}
