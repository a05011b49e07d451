package detector_test

import (
	"cmp"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/edge/detector"
	"github.com/rivermark/sketchmon/internal/stats/sketch"
	"github.com/rivermark/sketchmon/internal/stats/standing"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/querypb"
)

const (
	threshold   = 10_000
	probability = 0.001
	firstEpoch  = traffic.Epoch(1e8)
)

// edge feeds one detector in virtual time, and sums its reports as a leader does.
type edge struct {
	*detector.Detector
	tap     detector.Tap
	now     time.Time
	random  *rand.Rand
	windows *standing.Windows
	// isExceeded is indexed by the value of dst_port.
	isExceeded  map[uint32]bool
	probability float64
}

func newEdge(t *testing.T, query standing.Query) *edge {
	query.Dimension = cmp.Or(query.Dimension, traffic.DstPort)
	e := &edge{now: firstEpoch.Start(), random: rand.New(rand.NewPCG(1, 1)), windows: standing.NewWindows(query), isExceeded: map[uint32]bool{}, probability: probability}
	e.Detector = detector.New(traffic.Ingress, func() time.Time { return e.now.Add(-1) }, 1, func() {})
	testkit.RequireNoError(t, e.Configure(&querypb.StandingQueries{Version: 1, Queries: []*querypb.StandingQuery{query.Encode()}}))
	return e
}

// sendTraffic gives each port its factor times the threshold.
func (e *edge) sendTraffic(duration time.Duration, factors []float64) {
	for end := e.now.Add(duration); e.now.Before(end); {
		start := e.now
		if epoch := traffic.EpochAt(start); start.Equal(epoch.Start()) {
			e.tap.Reset(e.Detector, epoch, e.probability, nil, e.random.Uint64())
		}
		e.now = start.Add(standing.SlotDuration)
		for port, factor := range factors {
			meanGap := float64(time.Second) / (factor * threshold * e.probability)
			for offset := meanGap * e.random.ExpFloat64(); offset < float64(standing.SlotDuration); offset += meanGap * e.random.ExpFloat64() {
				if e.tap.Select(1, 100) {
					e.tap.Add(traffic.Sample{DstPort: uint32(port + 1), Count: 1, Bytes: 100}, detector.Origin{ArrivalTime: start.UnixNano() + int64(offset)})
				}
			}
		}
		report, _ := e.TakeRises()
		for _, count := range report.GetCounts() {
			e.windows.Add(1, count, e.now)
		}
		for _, exceedance := range e.windows.TakeExceedances(e.now) {
			e.isExceeded[uint32(exceedance.Tuple[0].Low-1)] = true
		}
	}
}

func TestFloodAfterALargerBurstIsHeld(t *testing.T) {
	// The second background has risen for longer than the hold, and is under the threshold.
	for _, background := range []float64{0, 0.7} {
		e := newEdge(t, standing.Query{Window: time.Second, Hold: 5 * time.Second, Threshold: threshold})
		e.sendTraffic(2*time.Second, []float64{background})
		e.sendTraffic(2*time.Second, []float64{60})
		if e.sendTraffic(7*time.Second, []float64{background}); e.isExceeded[0] {
			t.Fatal("a burst of 2 s has satisfied a hold of 5 s")
		}
		if e.sendTraffic(8*time.Second, []float64{8}); !e.isExceeded[0] {
			t.Errorf("with a background of %g, a flood of 8 s has not satisfied a hold of 5 s", background)
		}
	}
}

func TestLastingFloodStopsReportingAfterItsHold(t *testing.T) {
	e := newEdge(t, standing.Query{Window: time.Second, Hold: 5 * time.Second, Threshold: threshold})
	if e.sendTraffic(41*time.Second, []float64{20}); !e.isExceeded[0] || e.IsActive() {
		t.Errorf("the flood is exceeded: %t, and still reported: %t", e.isExceeded[0], e.IsActive())
	}
}

func TestLargeKeysHideNoBurstOfAnother(t *testing.T) {
	const largeKeyCount, burstCount = 150, 80
	e := newEdge(t, standing.Query{Window: 2 * time.Second, Threshold: threshold})
	factors := make([]float64, largeKeyCount+burstCount)
	for port := range largeKeyCount {
		factors[port] = 20
	}
	e.sendTraffic(32*time.Second, factors)
	for port := range burstCount {
		factors[largeKeyCount+port] = 3.5
	}
	e.sendTraffic(3*time.Second, factors)
	if len(e.isExceeded) != len(factors) {
		t.Errorf("%d of %d bursts are not exceeded", len(factors)-len(e.isExceeded), burstCount)
	}
}

func TestQuantumOfZeroEndsItsRounding(t *testing.T) {
	e := newEdge(t, standing.Query{TableQuantum: 5e-324})
	e.tap.Reset(e.Detector, firstEpoch, 1, nil, 1)
	const keyCount = 20_000
	for port := range uint32(keyCount) {
		if e.tap.Select(1, 100) {
			e.tap.Add(traffic.Sample{DstPort: port + 1, Count: 1, Bytes: 100}, detector.Origin{})
		}
	}
	var total uint64
	for _, count := range e.TakeTables(&sketch.Measurement{Epoch: firstEpoch, Probability: 1}).GetCounts() {
		total += count.GetCount()
	}
	if total < 0.9*keyCount || total > 1.1*keyCount {
		t.Errorf("the table has %d packets, expected about %d", total, keyCount)
	}
}

func TestTableThatAStalledSealHasReplacedIsWithheld(t *testing.T) {
	e := newEdge(t, standing.Query{TableQuantum: 1})
	e.sendTraffic(25*time.Second, []float64{1})
	takeTable := func(age traffic.Epoch) *querypb.StandingReport {
		return e.TakeTables(&sketch.Measurement{Epoch: traffic.EpochAt(e.now) - age, Probability: probability})
	}
	takeTable(2)
	e.sendTraffic(5*time.Second, []float64{1})
	if report := takeTable(1); report != nil {
		t.Errorf("the table is %v, expected none, since it lacks half of its epoch", report)
	}
	if e.sendTraffic(20*time.Second, []float64{1}); takeTable(1) == nil {
		t.Error("a later table is withheld too")
	}
}

func TestTableWithoutCustomersHasNoAmbiguousSamples(t *testing.T) {
	e := newEdge(t, standing.Query{TableQuantum: 1})
	e.tap.Reset(e.Detector, firstEpoch, 1, nil, 1)
	totals := sketch.Totals{ExporterRate: 1, LostSamples: 50, AmbiguousSamples: 43}
	counts := e.TakeTables(&sketch.Measurement{Epoch: firstEpoch, Probability: 1, Totals: totals}).GetCounts()
	if len(counts) != 1 || counts[0].GetBounds().GetLoss() != 7 {
		t.Errorf("the table is %v, expected a loss of 7", counts)
	}
}

func TestTableOfCustomersStatesItsUndecidedSamples(t *testing.T) {
	e := newEdge(t, standing.Query{Dimension: traffic.Customer, TableQuantum: 1})
	e.tap.Reset(e.Detector, firstEpoch, 1, nil, 1)
	totals := sketch.Totals{ExporterRate: 1, LostSamples: 50, AmbiguousSamples: 43}
	counts := e.TakeTables(&sketch.Measurement{Epoch: firstEpoch, Probability: 1, Totals: totals}).GetCounts()
	if len(counts) != 1 || counts[0].GetBounds().GetLoss() != 50 || counts[0].GetBounds().GetUndecided() != 43 {
		t.Errorf("the table is %v, expected a loss of 50, of which 43 are undecided", counts)
	}
}

func TestRiseContinuesWhenItsBaselineIsRaised(t *testing.T) {
	e := newEdge(t, standing.Query{Window: time.Second, Hold: 5 * time.Second, Threshold: threshold})
	e.probability = 0.1
	e.sendTraffic(9*time.Second, []float64{1.2})
	for range 3 * time.Second / standing.SlotDuration {
		if e.sendTraffic(standing.SlotDuration, []float64{1.2}); !e.IsActive() {
			t.Fatalf("the rise has ended after %s", e.now.Sub(firstEpoch.Start()))
		}
	}
}

// The copies of 40 packets to port 443 lack the flags, and those of 5 more lack the ports too.
func TestTableAllowsOnlyForCutOffSamplesThatMayMatch(t *testing.T) {
	for expected, texts := range map[uint64]map[traffic.Dimension]string{
		0:  {traffic.SrcPrefix: "192.0.2.0/24", traffic.TCPFlags: "syn"},
		5:  {traffic.DstPort: "80", traffic.TCPFlags: "syn"},
		45: {traffic.DstPort: "443", traffic.TCPFlags: "syn"},
	} {
		filter, err := traffic.ParseFilter(texts, nil)
		testkit.RequireNoError(t, err)
		e := newEdge(t, standing.Query{Dimension: traffic.SrcPrefix, Filter: filter, TableQuantum: 1})
		e.tap.Reset(e.Detector, firstEpoch, 1, nil, 1)
		for port, count := range map[uint32]uint32{traffic.EncodePort(443): 40, traffic.None: 5} {
			if e.tap.Select(count, 100) {
				e.tap.Add(traffic.Sample{DstPort: port, Protocol: traffic.EncodeOctet(traffic.ProtocolTCP), Count: count, Bytes: 100}, detector.Origin{})
			}
		}
		e.tap.Flush(0)
		report := e.TakeTables(&sketch.Measurement{Epoch: firstEpoch, Probability: 1, Totals: sketch.Totals{ExporterRate: 1, CutOffSamples: [4]uint64{50, 0, 5}}})
		var bounds *querypb.StandingBounds
		for _, count := range report.GetCounts() {
			bounds = count.GetBounds()
		}
		if report == nil || bounds.GetLoss() != expected || bounds.GetCutOff() != expected {
			t.Errorf("the filter %v gives %v, expected an allowance of %d", texts, report, expected)
		}
	}
}
