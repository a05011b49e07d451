package capture_test

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/edge/input/inputtest"
	"github.com/rivermark/sketchmon/internal/loopback"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

const (
	customerCSV = "prefix,customer\n198.51.100.0/24,even\n198.51.100.128/25,odd\n2001:db8::/32,ipv6\n"
	sflowEdge   = "sflow"
)

// runConcurrently runs subtests at once, however few cores there are, because they mostly wait for epochs.
func runConcurrently(t *testing.T, subtests map[string]func(*testing.T)) {
	var group sync.WaitGroup
	for name, subtest := range subtests {
		group.Go(func() { t.Run(name, subtest) })
	}
	group.Wait()
}

func TestInputsReachCluster(t *testing.T) {
	testkit.SkipUnlessSlowTier(t, "takes six epochs")
	testSketch := func(sketch traffic.SketchKind) func(*testing.T) {
		return func(t *testing.T) {
			c := startCluster(t, sketch)
			runConcurrently(t, map[string]func(*testing.T){
				"live": c.testLiveCapture, "drops": c.testEgressDrops, "xdp": c.testXDPDrops, "sflow": c.testSFlow, "replay": c.testReplay, "embedded": c.testEmbedded,
				"reload": c.testExporterReload,
			})
		}
	}
	runConcurrently(t, map[string]func(*testing.T){"keyed": testSketch(traffic.SketchKeyed), "count": testSketch(traffic.SketchCount)})
}

// sender draws skewed traffic and counts it.
type sender struct {
	random *rand.Rand
	ranks  *rand.Zipf
	truth  map[traffic.Dimension]countsByKey
}

func newSender(seed uint64) *sender {
	random := rand.New(rand.NewPCG(seed, 0))
	return &sender{
		random: random, ranks: rand.NewZipf(random, 1.1, 1, 199),
		truth: map[traffic.Dimension]countsByKey{traffic.SrcPrefix: {}, traffic.Customer: {}, traffic.DstPort: {}},
	}
}

// drawFrame returns a frame that it has added to s.truth.
func (s *sender) drawFrame() []byte {
	rank := s.ranks.Uint64()
	port := uint16(s.ranks.Uint64())
	source := fmt.Sprintf("10.0.%d.1", rank)
	prefix := fmt.Sprintf("10.0.%d.0/24", rank)
	destination := fmt.Sprintf("198.51.100.%d", rank%2*128)
	customer := []string{"even", "odd"}[rank%2]
	if rank%5 == 4 {
		source = fmt.Sprintf("2001:db8:%d::1", rank)
		prefix = fmt.Sprintf("2001:db8:%d::/48", rank)
		destination = "2001:db8::2"
		customer = "ipv6"
	}
	frame := inputtest.BuildUDPFrame(source, destination, port, make([]byte, s.random.IntN(1400)))
	for dimension, key := range map[traffic.Dimension]string{traffic.SrcPrefix: prefix, traffic.Customer: customer, traffic.DstPort: fmt.Sprint(port)} {
		counts := s.truth[dimension][key]
		s.truth[dimension][key] = inputtest.Counts{Packets: counts.Packets + 1, Bytes: counts.Bytes + uint64(len(frame))}
	}
	return frame
}

// sendUntil calls send about 100 times in each 10 ms from start until end.
func sendUntil(start, end time.Time, send func()) {
	for time.Sleep(time.Until(start)); time.Now().Before(end); time.Sleep(10 * time.Millisecond) {
		// On a starved machine a batch can outlast the margin between end and the epoch's boundary.
		for count := 0; count < 100 && time.Now().Before(end); count++ {
			send()
		}
	}
}

// testLiveCapture stops the edge process across a boundary while traffic flows, and then deletes the interface.
func (c *fixture) testLiveCapture(t *testing.T) {
	// margin separates the traffic from the boundary, so that the sender knows each frame's epoch.
	const margin = 300 * time.Millisecond
	senderName := "out-" + string(c.sketch)
	receiverName := "in-" + string(c.sketch)
	inputtest.CreateVethPair(t, senderName, receiverName)
	socket := inputtest.OpenPacketSocket(t, senderName)
	process, epoch := c.startEdge(t, "live", "--interface", receiverName)

	senders := []*sender{newSender(0), newSender(1)}
	boundary := epoch.End()
	send := func(index int, start, end time.Time) {
		sendUntil(start, end, func() { inputtest.SendFrames(t, socket, senders[index].drawFrame(), 1) })
	}
	send(0, epoch.Start().Add(margin), boundary.Add(-2*margin))
	stopError := process.Signal(syscall.SIGSTOP)
	send(0, time.Now(), boundary.Add(-margin))
	send(1, boundary.Add(margin), boundary.Add(2*margin))
	if err := errors.Join(stopError, process.Signal(syscall.SIGCONT)); err != nil {
		t.Fatal(err)
	}
	send(1, time.Now(), (epoch + 1).End().Add(-margin))
	c.assertCounts(t, "live", epoch, senders[0].truth)
	c.assertCounts(t, "live", epoch+1, senders[1].truth)

	inputtest.RunIP(t, "link delete %s", senderName)
	c.assertMissing(t, "live", traffic.EpochAt(time.Now()), traffic.ReasonDeadInput)
}

func (c *fixture) assertMissing(t *testing.T, edge string, epoch traffic.Epoch, expected traffic.Reason) {
	t.Helper()
	answer := c.waitForAnswer(t, edge, epoch, query.Request{Dimension: traffic.DstPort})
	if missing := answer.Coverage.Missing; !answer.Partial || len(missing) != 1 || missing[0].Reason != expected {
		t.Errorf("epoch %d has coverage %+v, expected the edge to be missing with %s", epoch, answer.Coverage, expected)
	}
}

// testSFlow plays an exporter that samples 1 in 16 at random, then loses datagrams and stops.
func (c *fixture) testSFlow(t *testing.T) {
	const rate = 16
	address := loopback.GetProcessHost() + map[traffic.SketchKind]string{traffic.SketchKeyed: ":16343", traffic.SketchCount: ":16344"}[c.sketch]
	_, epoch := c.startEdge(t, sflowEdge, "--sflow", address, "--exporters", "10.0.0.0/24")
	connection, err := net.Dial("udp", address)
	if err != nil {
		t.Fatal(err)
	}
	defer connection.Close()
	var sequence uint32
	// export sends each frame that it samples in a datagram, unless lossInterval divides its sequence number.
	export := func(epoch traffic.Epoch, lossInterval uint32) *sender {
		s := newSender(uint64(lossInterval))
		sendUntil(epoch.Start().Add(time.Second), epoch.Start().Add(6*time.Second), func() {
			if frame := s.drawFrame(); s.random.IntN(rate) == 0 {
				if sequence++; sequence%lossInterval != 0 {
					_, err = connection.Write(inputtest.BuildSFlowDatagram("10.0.0.9", sequence, inputtest.SFlowSample{Rate: rate, Frame: frame}.Encode()))
				}
			}
		})
		if err != nil {
			t.Fatal(err)
		}
		return s
	}
	complete := export(epoch, 1<<31)
	sampledCount := sequence
	// While its link is idle the exporter sends counters, as its silence would make the epoch partial.
	// The last ones follow the end, so that no lost datagram can have belonged to this epoch.
	sendCounters := func(epoch traffic.Epoch) {
		for isLast := false; err == nil && !isLast; time.Sleep(min(time.Second, time.Until(epoch.End().Add(250*time.Millisecond)))) {
			isLast = time.Now().After(epoch.End())
			sequence++
			_, err = connection.Write(inputtest.BuildSFlowDatagram("10.0.0.9", sequence, inputtest.EncodeSFlowElement(2, inputtest.EncodeWords(1, 1, 0))))
		}
	}
	sendCounters(epoch)
	lossy := export(epoch+1, 3)
	sendCounters(epoch + 1)
	c.assertIntervals(t, sflowEdge, epoch, complete.truth)
	c.assertIntervals(t, sflowEdge, epoch+1, lossy.truth)
	request := query.Request{Dimension: traffic.DstPort}
	if answer := c.waitForAnswer(t, sflowEdge, epoch, request); answer.Partial || answer.Total != float64(rate*sampledCount) {
		t.Errorf("epoch %d has %g packets with coverage %+v, expected all of %d", epoch, answer.Total, answer.Coverage, rate*sampledCount)
	}
	if answer := c.waitForAnswer(t, sflowEdge, epoch+1, request); !answer.Partial || len(answer.Coverage.Degraded) != 1 {
		t.Errorf("epoch %d has coverage %+v, expected the edge to be degraded", epoch+1, answer.Coverage)
	}
	c.assertMissing(t, sflowEdge, epoch+2, traffic.ReasonUnboundedLoss)
	c.assertMissing(t, sflowEdge, epoch+3, traffic.ReasonDeadInput)
}

func (c *fixture) testReplay(t *testing.T) {
	runConcurrently(t, map[string]func(*testing.T){
		"generated": func(t *testing.T) {
			s := newSender(0)
			frames := make([][]byte, 20_000)
			for i := range frames {
				frames[i] = s.drawFrame()
			}
			// The replay starts at the next boundary, which must not precede the customer map.
			time.Sleep(time.Until((c.customerEpoch - 1).Start()))
			c.replay(t, "generated", testkit.WriteFile(t, "capture.pcap", inputtest.BuildCapture(time.Millisecond, frames...)), s.truth)
		},
		"web-many-flows": func(t *testing.T) {
			capture := inputtest.ReadSharedCaptures(t, "web-many-flows.pcap")[0]
			c.replay(t, "web", capture.Path, map[traffic.Dimension]countsByKey{traffic.SrcPrefix: capture.SrcPrefix, traffic.DstPort: capture.DstPort})
		},
		"truncated": func(t *testing.T) {
			capture := inputtest.BuildCapture(0, make([]byte, 60), make([]byte, 60))
			process := c.newEdgeProcess(t, "truncated", "--pcap", testkit.WriteFile(t, "capture.pcap", capture[:len(capture)-1]))
			if output, err := process.CombinedOutput(); err == nil || !bytes.Contains(output, []byte("truncated capture")) {
				t.Errorf("the edge printed %q, %v, expected a truncated capture", output, err)
			}
		},
	})
}

// replay runs an edge until it exits by itself, which it does just after the replayed epoch.
func (c *fixture) replay(t *testing.T, edge, path string, truth map[traffic.Dimension]countsByKey) {
	process := c.newEdgeProcess(t, edge, "--pcap", path, "--single-epoch")
	if output, err := process.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	c.assertCounts(t, edge, traffic.EpochAt(time.Now())-1, truth)
}
