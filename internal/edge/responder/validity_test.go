package responder

import (
	"github.com/rivermark/sketchmon/internal/stats/summary"
	"github.com/rivermark/sketchmon/proto/querypb"
	"math/rand/v2"
	"testing"

	"github.com/rivermark/sketchmon/internal/edge/meter"
	"github.com/rivermark/sketchmon/internal/edge/samples"
	"github.com/rivermark/sketchmon/internal/stats/aggregate"
	"github.com/rivermark/sketchmon/internal/stats/coverage"
	"github.com/rivermark/sketchmon/internal/stats/pull"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// pullFromMemory returns the view of a pull of epoch 0 from one edge, whose reply has at most byteLimit bytes.
func pullFromMemory(t *testing.T, memory *samples.Memory, filter traffic.Filter, byteLimit uint32) *aggregate.View {
	query := &pull.Query{EpochCount: 1, Dimension: traffic.SrcPrefix, Filter: filter}
	roster := aggregate.NewRoster([]traffic.Edge{{ID: 1, Name: "a"}})
	commitments := map[traffic.EdgeID]pull.Commitment{1: {Source: coverage.Source{HasSummary: true, HasDirection: true}, Digest: 1}}
	round := pull.NewRound(query, aggregate.Scope{}, []pull.Epoch{{Roster: roster, Commitments: commitments}})
	call := &round.Calls[0]
	call.Request.ByteLimit = byteLimit
	call.Reply, _ = Count(memory, 1, query, call.Request, rand.New(rand.NewPCG(1, uint64(byteLimit))))
	testkit.RequireNoError(t, round.Merge())
	source, err := round.Select(roster, 0, 1)
	testkit.RequireNoError(t, err)
	view, err := source.ViewDirection(traffic.Ingress, aggregate.Scope{}, query.Dimension)
	testkit.RequireNoError(t, err)
	return view
}

// Each key size, packet length, size of the reply and measure is tested by itself, on an edge that also has jumbo frames.
func TestEachClassOfPulledKeyIsValid(t *testing.T) {
	const keyCount, minHeldCount, maxPacketBytes = 400, 370, 9000
	for _, packetCount := range []int{2, 9, 40} {
		for _, packetBytes := range []int{64, 250, 900, 3500} {
			memory, err := samples.NewMemory(samples.Config{}, 1, 1)
			testkit.RequireNoError(t, err)
			var recorder meter.Recorder
			recorder.Reset(meter.Settings{Probability: 1, Schema: (&pull.Query{Dimension: traffic.DstPort}).Schema(), Samples: memory}, 1)
			recorder.MaxPacketBytes = maxPacketBytes
			addPackets := func(index, count, byteCount int) {
				for range count {
					recorder.Add(traffic.Sample{SrcPrefix: traffic.IPv4Base + uint64(index), Bytes: uint64(byteCount), Count: 1})
					recorder.PacketCount, recorder.ByteCount = recorder.PacketCount+1, recorder.ByteCount+uint64(byteCount)
				}
			}
			for index := range keyCount {
				addPackets(index, packetCount, packetBytes)
			}
			addPackets(keyCount, 1, 40)
			addPackets(keyCount+1, 1, maxPacketBytes)
			memory.Commit(recorder.Measure(), 1)
			for byteLimit := uint32(320); byteLimit < 3000; byteLimit += byteLimit / 8 {
				view := pullFromMemory(t, memory, nil, byteLimit)
				for measure, truth := range map[traffic.Measure]int{traffic.Packets: packetCount, traffic.Bytes: packetCount * packetBytes} {
					heldCount := 0
					for index := range uint64(keyCount) {
						key := traffic.Key{Value: traffic.IPv4Base + index}
						row := view.Lookup(traffic.KeyRange{First: key, Last: key}, measure)
						if bounds := row.Scope.Bound(row.Estimate); bounds.Lower <= float64(truth) && float64(truth) <= bounds.Upper {
							heldCount++
						}
					}
					if heldCount < minHeldCount {
						t.Errorf("%s of %d packets of %d bytes, in a reply of %d bytes: %d of %d intervals hold", measure, packetCount, packetBytes, byteLimit, heldCount, keyCount)
					}
				}
			}
		}
	}
}

// commitLoss retains an epoch without samples, with the given numbers of lost samples.
func commitLoss(memory *samples.Memory, epoch traffic.Epoch, probability float64, lostCount, ambiguousCount uint64) {
	var recorder meter.Recorder
	recorder.Reset(meter.Settings{Epoch: epoch, Probability: probability, Schema: (&pull.Query{Dimension: traffic.DstPort}).Schema(), Samples: memory}, 1)
	recorder.PacketCount, recorder.LostSamples, recorder.AmbiguousSamples = 1000, lostCount, ambiguousCount
	memory.Commit(recorder.Measure(), 1)
}

func TestOnlyAPullThatReadsCustomersHasTheAmbiguousSamples(t *testing.T) {
	memory, err := samples.NewMemory(samples.Config{}, 1, 1)
	testkit.RequireNoError(t, err)
	commitLoss(memory, 0, 1, 50, 50)
	for expected, filter := range map[float64]traffic.Filter{0: nil, 50: {{Field: traffic.Customer.Fields()[0]}}} {
		if actual := pullFromMemory(t, memory, filter, 1000).Lookup(traffic.KeyRange{}, traffic.Packets).Scope.Loss.Value; actual != expected {
			t.Errorf("with %d conditions the allowance is %g, expected %g", len(filter), actual, expected)
		}
	}
}

func TestThinnedRangeKeepsItsLossBesideAmbiguity(t *testing.T) {
	memory, err := samples.NewMemory(samples.Config{}, 2, 1)
	testkit.RequireNoError(t, err)
	commitLoss(memory, 0, 1, 60, 50)
	commitLoss(memory, 1, 0.1, 0, 0)
	reply, _ := Count(memory, 1, &pull.Query{EpochCount: 2, Dimension: traffic.SrcPrefix}, &querypb.PullRequest{ByteLimit: 1000}, rand.New(rand.NewPCG(1, 1)))
	sealed, err := summary.Decode(reply.GetSummary())
	if testkit.RequireNoError(t, err); !sealed.HasLoss() {
		t.Errorf("the totals are %+v, expected a loss", sealed.Totals)
	}
}

// The copies of 30 UDP packets of customer 1 lack the ports. 9 later fragments of customer 1 have none either.
func TestPullAllowsOnlyForCutOffSamplesThatMayMatch(t *testing.T) {
	memory, err := samples.NewMemory(samples.Config{}, 1, 1)
	testkit.RequireNoError(t, err)
	var recorder meter.Recorder
	recorder.Reset(meter.Settings{Probability: 1, Schema: (&pull.Query{Dimension: traffic.DstPort}).Schema(), Samples: memory}, 1)
	recorder.PacketCount, recorder.CutOffSamples[1] = 39, 30
	for range 39 {
		recorder.Add(traffic.Sample{Customer: 1, Protocol: traffic.EncodeOctet(traffic.ProtocolUDP), Count: 1, Bytes: 400})
	}
	memory.Commit(recorder.Measure(), 1)
	newCondition := func(field traffic.Dimension, value uint64) traffic.Condition {
		return traffic.Condition{Field: field.Fields()[0], Values: traffic.ValueRange{First: traffic.Value{Low: value}, Last: traffic.Value{Low: value}}}
	}
	for name, test := range map[string]struct {
		filter   traffic.Filter
		expected float64
	}{
		"no filter":        {nil, 0},
		"port":             {traffic.Filter{newCondition(traffic.SrcPort, 54)}, 30},
		"flags":            {traffic.Filter{newCondition(traffic.TCPFlags, 3)}, 0},
		"another protocol": {traffic.Filter{newCondition(traffic.Protocol, 7), newCondition(traffic.SrcPort, 54)}, 0},
	} {
		if actual := pullFromMemory(t, memory, test.filter, 1000).Lookup(traffic.KeyRange{}, traffic.Packets).Scope.Loss.Value; actual != test.expected {
			t.Errorf("%s: the allowance is %g, expected %g", name, actual, test.expected)
		}
	}
	for customer, expected := range map[uint32]uint64{1: 30, 2: 0} {
		key := traffic.Key{Group: customer, Value: 444}
		query := &pull.Query{EpochCount: 1, Dimension: traffic.CustomerDstPort, Keys: []traffic.KeyRange{{First: key, Last: key}}}
		reply, _ := Count(memory, 1, query, &querypb.PullRequest{ByteLimit: 1000}, rand.New(rand.NewPCG(1, 1)))
		sealed, err := summary.Decode(reply.GetSummary())
		if testkit.RequireNoError(t, err); sealed.CutOffSamples[1] != expected {
			t.Errorf("a key of customer %d gives the totals %+v, expected %d cut-off samples", customer, sealed.Totals, expected)
		}
	}
}
