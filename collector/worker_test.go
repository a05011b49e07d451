package collector

import (
	"cmp"
	"errors"
	"io/fs"
	"math"
	"net/netip"
	"path/filepath"
	"reflect"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/customer"
	"github.com/rivermark/sketchmon/internal/edge/input/inputtest"
	"github.com/rivermark/sketchmon/internal/edge/meter"
	"github.com/rivermark/sketchmon/internal/edge/samples"
	"github.com/rivermark/sketchmon/internal/stats/sketch"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// fixture is a Collector whose test plays the part of Run.
type fixture struct {
	Collector
	*Worker
	settings meter.Settings
	// remaining is the time until the end of the epoch. Zero selects a second.
	remaining time.Duration
}

func newFixture(t *testing.T, probability float64) *fixture {
	customers, err := customer.ReadCSV(strings.NewReader("198.51.100.0/24,first\n2001:db8::/32,second\n"), nil)
	if err != nil {
		t.Fatal(err)
	}
	schema := sketch.Schema{Kind: traffic.SketchKeyed, Dimensions: traffic.DefaultDimensions()}
	f := &fixture{settings: meter.Settings{Probability: probability, Schema: schema, Customers: customers}}
	f.settings.Samples, err = samples.NewMemory(samples.Config{}, 1, 1)
	testkit.RequireNoError(t, err)
	f.Collector.meter = f.newMeter(1514, func() time.Time { return f.settings.Epoch.End().Add(-cmp.Or(f.remaining, time.Second)) })
	f.Worker = f.NewWorker()
	f.Collector.meter.Schedule(f.settings)
	return f
}

func (f *fixture) closeEpoch() meter.Measurement {
	f.settings.Epoch++
	f.Collector.meter.Schedule(f.settings)
	return f.Collector.meter.Collect(f.settings.Epoch - 1)
}

func describeDistinctSource(index int) Packet {
	return Packet{Source: netip.AddrFrom4([4]byte{byte(index >> 16), byte(index >> 8), byte(index)}), Length: 100}
}

func TestFramesAndPacketsGiveTheSameCounts(t *testing.T) {
	const repeatCount = 1001 // Several batches of the sampler and of the sketch.
	frames := slices.Repeat([][]byte{
		inputtest.BuildUDPFrame("192.0.2.1", "198.51.100.9", 0, make([]byte, 58)),
		inputtest.BuildUDPFrame("2001:db8:1::1", "2001:db8::2", 443, make([]byte, 138)),
		make([]byte, 5),
	}, repeatCount)
	packets := []Packet{
		{Source: netip.MustParseAddr("::ffff:192.0.2.1"), Destination: netip.MustParseAddr("::ffff:198.51.100.9"), HasPort: true, Length: 100},
		{Source: netip.MustParseAddr("2001:db8:1::1"), Destination: netip.MustParseAddr("2001:db8::2"), DestinationPort: 443, HasPort: true, Length: 200},
		{DestinationPort: 443, Length: 5},
	}
	expectedSamples := []traffic.Sample{
		{SrcPrefix: traffic.IPv4Base + 0xc00002, Customer: 1, DstPort: 1, Bytes: 100},
		{SrcPrefix: traffic.IPv6Base + 0x20010db80001, Customer: 2, DstPort: 444, Bytes: 200},
		{Bytes: 5},
	}
	f := newFixture(t, 1)
	f.ObserveFrames(frames)
	fromFrames := f.closeEpoch()
	f.ObservePackets(len(frames), func(index int) Packet { return packets[index%len(packets)] })
	for i, m := range []meter.Measurement{fromFrames, f.closeEpoch()} {
		if m.PacketCount != 3*repeatCount || m.ByteCount != 305*repeatCount || m.IsByteCountEstimated != (i == 1) || m.LostPackets+m.LostSamples != 0 {
			t.Errorf("epoch %d has totals %+v, expected %d packets of 305/3 bytes", i, m.Totals, 3*repeatCount)
		}
		for j, dimension := range traffic.DefaultDimensions() {
			var expected []sketch.Entry
			for _, sample := range expectedSamples {
				expected = append(expected, sketch.Entry{Key: sample.Key(dimension), Count: repeatCount, Bytes: sample.Bytes * repeatCount})
			}
			if actual := m.Tables[j].Entries; !reflect.DeepEqual(actual, expected) {
				t.Errorf("epoch %d has %v entries %v, expected %v", i, dimension, actual, expected)
			}
		}
	}
}

func TestEgressWorkerFeedsTheEgressInput(t *testing.T) {
	c, err := New(Config{DataDirectory: t.TempDir(), Join: JoinConfig{TokenFile: "token.yaml"}, CountsEgress: true})
	testkit.RequireNoError(t, err)
	if own := c.NewEgressWorker().meter; c.config.EgressInput != c.egressMeter || own != c.egressMeter.LiveMeter || own.Direction != traffic.Egress {
		t.Errorf("the egress worker counts %v in a meter that is not the edge's egress input", own.Direction)
	}
	if direction := c.NewWorker().meter.Direction; direction != traffic.Ingress {
		t.Errorf("NewWorker counts %v, expected ingress", direction)
	}
}

func TestEgressWorkerOrientsKeys(t *testing.T) {
	f := newFixture(t, 1)
	f.Collector.meter.Direction = traffic.Egress
	// The frame's source port is 50000.
	f.ObserveFrames([][]byte{inputtest.BuildUDPFrame("198.51.100.9", "192.0.2.1", 1234, make([]byte, 58))})
	f.ObservePackets(1, func(int) Packet {
		return Packet{
			Source: netip.MustParseAddr("198.51.100.9"), Destination: netip.MustParseAddr("192.0.2.1"),
			SourcePort: 50000, DestinationPort: 1234, HasPort: true, Length: 100,
		}
	})
	sample := traffic.Sample{SrcPrefix: traffic.IPv4Base + 0xc00002, Customer: 1, DstPort: traffic.EncodePort(50000)}
	for _, table := range f.closeEpoch().Tables {
		if expected := []sketch.Entry{{Key: sample.Key(table.Dimension), Count: 2, Bytes: 200}}; !reflect.DeepEqual(table.Entries, expected) {
			t.Errorf("%v has the entries %v, expected %v", table.Dimension, table.Entries, expected)
		}
	}
}

func TestObservePacketsDescribesOnlySampledPackets(t *testing.T) {
	const packetCount, probability = 1_000_000, 0.05
	f := newFixture(t, probability)
	var indexes []int
	f.ObservePackets(packetCount, func(index int) Packet {
		indexes = append(indexes, index)
		return Packet{Length: 100}
	})
	m := f.closeEpoch()
	// The seeds are random. The count is 7 deviations off with probability 3e-12.
	if expected := packetCount * probability; math.Abs(float64(len(indexes))-expected) > 7*math.Sqrt(expected) || m.SampledCount != uint64(len(indexes)) {
		t.Errorf("describe was called %d times for %d samples, expected about %g", len(indexes), m.SampledCount, expected)
	}
	if last := indexes[len(indexes)-1]; !slices.IsSorted(indexes) || last >= packetCount || last < packetCount-1000 {
		t.Errorf("the indexes end at %d, expected them to ascend to just below %d", last, packetCount)
	}
	if expected := uint64(len(indexes)) * 100 * 20; m.PacketCount != packetCount || m.ByteCount != expected {
		t.Errorf("totals = %+v, expected %d packets and %d bytes", m.Totals, packetCount, expected)
	}
}

func TestDropsAndPanicsAreCountedAsLoss(t *testing.T) {
	f := newFixture(t, 1)
	f.ReportDrops(7)
	func() {
		defer func() { _ = recover() }()
		f.ObservePackets(3000, func(index int) Packet { return make([]Packet, 1500)[index] })
	}()
	f.ObservePackets(1, describeDistinctSource)
	if m := f.closeEpoch(); m.Missing != "" || m.SampledCount != 1501 || m.LostPackets+m.LostSamples != 1507 || m.PacketCount+m.LostPackets != 3008 {
		t.Errorf("%d samples with totals %+v, expected 1501 and a loss of 1507", m.SampledCount, m.Totals)
	}
}

func TestEpochSpentInsideDescribeIsPaused(t *testing.T) {
	f := newFixture(t, 1)
	f.ObservePackets(1, func(int) Packet {
		for range 2 {
			if m := f.closeEpoch(); m.Missing != traffic.ReasonPaused {
				t.Errorf("epoch %d has totals %+v, expected the reason paused", m.Epoch, m.Totals)
			}
		}
		return Packet{}
	})
}

// countWorkerAllocations returns the profiled allocations within the methods of Worker.
// runtime.MemStats would include those of the runtime's own goroutines.
func countWorkerAllocations() (allocationCount int64) {
	runtime.GC() // The profile is as of the last collection.
	recordCount, _ := runtime.MemProfile(nil, true)
	records := make([]runtime.MemProfileRecord, 2*recordCount+100)
	recordCount, _ = runtime.MemProfile(records, true)
	for _, record := range records[:recordCount] {
		for frames, hasMore := runtime.CallersFrames(record.Stack()), true; hasMore; {
			var frame runtime.Frame
			if frame, hasMore = frames.Next(); strings.Contains(frame.Function, "collector.(*Worker).") {
				allocationCount += record.AllocObjects
				break
			}
		}
	}
	return allocationCount
}

// TestPacketPathDoesNotAllocate includes the first call of an epoch, table growth and compaction.
func TestPacketPathDoesNotAllocate(t *testing.T) {
	defer func(rate int) { runtime.MemProfileRate = rate }(runtime.MemProfileRate)
	runtime.MemProfileRate = 1
	f := newFixture(t, 0.5)
	frames := slices.Repeat([][]byte{inputtest.BuildUDPFrame("192.0.2.1", "198.51.100.9", 53, nil)}, 5000)
	initialCount := countWorkerAllocations()
	for _, packetCount := range []int{1_000_000, 10, 10, 1_000_000} {
		f.ObserveFrames(frames)
		f.ObservePackets(packetCount, func(index int) Packet { return describeDistinctSource(index % packetCount) })
		f.ReportDrops(1)
		m := f.closeEpoch()
		allocationCount := countWorkerAllocations() - initialCount
		if isCompacted := m.Tables[0].Threshold > 1; allocationCount != 0 || isCompacted != (packetCount > 10) {
			t.Errorf("%d allocations by epoch %d, whose threshold is %d, expected none", allocationCount, m.Epoch, m.Tables[0].Threshold)
		}
	}
	// The count is valid only if it detects an allocation.
	var retained []*Packet
	f.ObservePackets(100, func(int) Packet {
		retained = append(retained, new(Packet))
		return Packet{}
	})
	if actual := countWorkerAllocations() - initialCount; actual < int64(len(retained)) {
		t.Errorf("%d allocations were counted, expected at least %d", actual, len(retained))
	}
}

func TestStartupErrorsAreReturned(t *testing.T) {
	if _, err := New(Config{CredentialFile: filepath.Join(t.TempDir(), "absent.yaml")}); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("New returned %v, expected a missing file", err)
	}
	c, err := New(Config{CredentialFile: testkit.WriteFile(t, "credential.yaml", "{edge_id: 1, token: t, authority: a, coordinators: ['127.0.0.1:1']}")})
	if err != nil {
		t.Fatal(err)
	}
	if err := c.Run(t.Context()); err == nil || !strings.Contains(err.Error(), "data directory") {
		t.Errorf("Run returned %v, expected an error about the data directory", err)
	}
}

func TestPacketsAreRetainedWithTheFieldsThatTheProgramStates(t *testing.T) {
	packet := Packet{
		Source: netip.MustParseAddr("192.0.2.1"), Destination: netip.MustParseAddr("198.51.100.9"), Length: 100,
		HasPort: true, SourcePort: 123, DestinationPort: 80, Protocol: 6, TCPFlags: 0x12, TTL: 64,
	}
	link, err := NewInterface("uplink")
	if _, commaErr := NewInterface("a,b"); err != nil || commaErr == nil {
		t.Fatalf("NewInterface returned %v, and %v for a comma", err, commaErr)
	}
	expected := traffic.Sample{
		SrcPrefix: traffic.EncodePrefix(packet.Source), DstAddr: traffic.AddressFrom(packet.Destination), Customer: 1,
		SrcPort: 124, DstPort: 81, Protocol: 7, TCPFlags: 0x13, TTL: 65, Bytes: 100, Count: 1,
	}
	for _, unobserved := range []traffic.FieldSet{0, traffic.TransportFields, 1 << traffic.Interface} {
		f := newFixture(t, 1)
		f.Worker.unobserved = unobserved & traffic.TransportFields
		if expected.Interface = traffic.None; !unobserved.Contains(traffic.Interface) {
			f.SelectInterface(link)
			expected.Interface = traffic.EncodeInterface("uplink")
		}
		f.ObservePackets(1, func(int) Packet { return packet })
		f.settings.Samples.Commit(f.closeEpoch(), 1)
		f.settings.Samples.Read(0, 1, func(epochs []*samples.Epoch) {
			var actual []traffic.Sample
			for sample := range epochs[0].DrawSamples(1, 1) {
				actual = append(actual, *sample)
			}
			if !slices.Equal(actual, []traffic.Sample{expected}) || epochs[0].Unobserved != unobserved {
				t.Errorf("the memory has %+v without the fields %b, expected %+v without %b", actual, epochs[0].Unobserved, expected, unobserved)
			}
		})
	}
}

// A polling loop passes empty batches before Run has scheduled the first epoch.
func TestEmptyBatchBeforeScheduleKeepsEpochComplete(t *testing.T) {
	for name, poll := range map[string]func(*Worker){
		"frames":  func(w *Worker) { w.ObserveFrames(nil) },
		"packets": func(w *Worker) { w.ObservePackets(0, describeDistinctSource) },
		"drops":   func(w *Worker) { w.ReportDrops(0) },
	} {
		f := newFixture(t, 1)
		f.settings.Epoch++
		poll(f.Worker)
		f.Collector.meter.Schedule(f.settings)
		if m := f.closeEpoch(); m.Missing != "" {
			t.Errorf("%s: the epoch is missing with %q, expected it to be complete", name, m.Missing)
		}
	}
}

func TestStoppedWorkerMakesEpochsMissingUntilRestart(t *testing.T) {
	f := newFixture(t, 1)
	other := f.NewWorker()
	for index, step := range []struct {
		call     func()
		expected traffic.Reason
	}{
		{other.ReportRestart, ""},
		{other.ReportStop, traffic.ReasonDeadInput},
		{func() {}, traffic.ReasonDeadInput},
		{other.ReportRestart, traffic.ReasonDeadInput},
		{func() {}, ""},
		{func() { other.ReportStop(); other.ReportRestart() }, traffic.ReasonDeadInput},
		{other.ReportRestart, ""},
	} {
		f.ObservePackets(1, describeDistinctSource)
		step.call()
		if m := f.closeEpoch(); m.Missing != step.expected || (m.Tables == nil) != (step.expected != "") {
			t.Errorf("epoch %d has the reason %q and %d tables, expected the reason %q", index, m.Missing, len(m.Tables), step.expected)
		}
	}
}

// One worker counts 10 packets in every epoch. The other counts 100, and then makes only the call of the case.
func TestSilentWorkerDegradesTheEdgeAndKeepsOtherCounts(t *testing.T) {
	for name, test := range map[string]struct {
		call         func(*fixture, *Worker)
		expectedLoss uint64
	}{
		"hung":                 {func(*fixture, *Worker) {}, 100},
		"empty frames":         {func(_ *fixture, w *Worker) { w.ObserveFrames(nil) }, 0},
		"empty packets":        {func(_ *fixture, w *Worker) { w.ObservePackets(0, nil) }, 0},
		"no drops":             {func(_ *fixture, w *Worker) { w.ReportDrops(0) }, 0},
		"declared to block":    {func(_ *fixture, w *Worker) { w.AllowSilence() }, 0},
		"after a declared end": {func(f *fixture, _ *Worker) { f.isLeaving.Store(true) }, 0},
	} {
		f := newFixture(t, 1)
		other := f.NewWorker()
		other.ObservePackets(100, describeDistinctSource)
		f.closeEpoch()
		for range 2 * recentEpochCount {
			f.ObservePackets(10, describeDistinctSource)
			test.call(f, other)
			if m := f.closeEpoch(); m.Missing != "" || m.Tables == nil || m.PacketCount != 10 || m.LostPackets != test.expectedLoss {
				t.Fatalf("%s: totals are %+v, expected 10 packets and a loss of %d", name, m.Totals, test.expectedLoss)
			}
		}
	}
}

func TestWorkerThatNeverCallsDegradesTheEdgeUntilItDoes(t *testing.T) {
	f := newFixture(t, 1)
	f.closeEpoch()
	for index, packetCount := range []int{0, 0, 5, 5} {
		if packetCount > 0 {
			f.ObservePackets(packetCount, describeDistinctSource)
		}
		if m := f.closeEpoch(); m.HasLoss() != (index < 3) {
			t.Errorf("epoch %d has the totals %+v, expected a loss up to the epoch of the first call", index, m.Totals)
		}
	}
}

// The worker has 100 packets in each epoch. It hangs in one, and resumes for the last 30 packets of the next.
func TestEpochInWhichAHungWorkerResumesIsDegraded(t *testing.T) {
	f := newFixture(t, 1)
	for index, epoch := range []struct{ packetCount, expectedLoss uint64 }{{100, 0}, {0, 100}, {30, 100}, {100, 0}} {
		if epoch.packetCount > 0 {
			f.ObservePackets(int(epoch.packetCount), describeDistinctSource)
		}
		if m := f.closeEpoch(); m.PacketCount != epoch.packetCount || m.LostPackets != epoch.expectedLoss {
			t.Errorf("epoch %d has the totals %+v, expected %+v", index, m.Totals, epoch)
		}
	}
}

func TestHangAcrossABoundaryDegradesTheEpochInWhichItEnds(t *testing.T) {
	for resumeSecond, expectedLoss := range map[int]bool{11: false, 19: true} {
		f := newFixture(t, 1)
		f.closeEpoch()
		for second := range 30 {
			if second < 2 || second >= resumeSecond {
				f.ObservePackets(100, describeDistinctSource)
			}
			f.remaining = time.Duration(10-second%10) * time.Second
			if f.Collector.meter.PacketCount(); second%10 < 9 {
				continue
			}
			if m := f.closeEpoch(); m.Missing != "" || m.HasLoss() != (expectedLoss && second == 19) {
				t.Errorf("after a hang until second %d, the epoch of second %d has %+v", resumeSecond, second, m.Totals)
			}
		}
	}
}

// The source address spells a VLAN tag and an IPv4 header, so the MPLS payload is also an Ethernet frame.
func TestFrameWithTwoReadingsIsLoss(t *testing.T) {
	plain := inputtest.BuildUDPFrame("2001:db8:8100:7:800:4500::1", "2001:db8::2", 443, make([]byte, 200))
	f := newFixture(t, 1)
	f.ObserveFrames([][]byte{plain, slices.Concat(plain[:12], []byte{0x88, 0x47, 0, 1, 1, 64}, plain[14:])})
	if m := f.closeEpoch(); m.PacketCount != 2 || m.LostSamples != 1 {
		t.Errorf("totals are %+v, expected 2 packets and 1 lost sample", m.Totals)
	}
}
