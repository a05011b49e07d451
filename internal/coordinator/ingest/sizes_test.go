package ingest

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/coordinator/ingest/edgerpc"
	"github.com/rivermark/sketchmon/internal/ingestclient"
	"github.com/rivermark/sketchmon/internal/relaylink"
	"github.com/rivermark/sketchmon/internal/stats/bundle"
	"github.com/rivermark/sketchmon/internal/stats/draw"
	"github.com/rivermark/sketchmon/internal/stats/keylist"
	"github.com/rivermark/sketchmon/internal/stats/samplerow"
	"github.com/rivermark/sketchmon/internal/stats/summary"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/ingestpb"
	"github.com/rivermark/sketchmon/proto/querypb"
	"github.com/rivermark/sketchmon/proto/rowpb"
)

// measureRowMinute returns the size of an edge's rows in one minute and both directions, if it has the most and nothing compresses.
func measureRowMinute(random *rand.Rand) int {
	const rowCount = 1024
	rows := samplerow.RowLayout.NewFrame()
	limits := slices.Repeat([]uint64{1}, len(rows))
	limits[samplerow.RowWeight], limits[samplerow.RowCount], limits[samplerow.RowExtraBytes] = samplerow.MaxWeight, math.MaxUint16, math.MaxUint16
	for _, columns := range samplerow.StoredFields {
		if limits[columns.Low] = columns.Field.Limit(); columns.High != 0 {
			limits[columns.Low], limits[columns.High] = math.MaxUint64, math.MaxUint64
		}
	}
	for column := range rows {
		for range rowCount {
			rows[column] = append(rows[column], random.Uint64N(limits[column])+uint64(random.IntN(2)))
		}
	}
	return len(samplerow.RowLayout.Encode(rows)) * traffic.DirectionCount * samplerow.MaxBlockRowCount / rowCount
}

// measureRowTable returns the size of the row table of every customer ID, with levels that together exceed 30 G packets/s.
func measureRowTable(random *rand.Rand) int {
	levels := make([]byte, 1<<16)
	for index := range levels {
		levels[index] = byte(random.IntN(21))
	}
	table := samplerow.NewTable(1, levels)
	return proto.Size(table.Encode()) * (traffic.MaxCustomerID + 1) / len(levels)
}

// buildLargestCoordinatorMessage has the largest value of each field at once, for 1,000 shards of 5 members.
func buildLargestCoordinatorMessage() *ingestpb.CoordinatorMessage {
	const shardCount, maxRuleCount, maxTextBytes = 1000, 64, 512
	text, addresses := strings.Repeat("t", maxTextBytes), slices.Repeat([]string{strings.Repeat("h", 253) + ":65535"}, 5*shardCount)
	activation := &ingestpb.Activation{Shard: shardCount, Generation: 1, PreviousGeneration: 1, LostEpoch: math.MaxUint32}
	condition := &querypb.PullCondition{Field: 1, FirstLow: math.MaxUint64, LastLow: math.MaxUint64, FirstHigh: math.MaxUint64, LastHigh: math.MaxUint64, IsIpv6: true}
	conditions := slices.Repeat([]*querypb.PullCondition{condition}, len(traffic.Fields()))
	// An update can remove every key of each list, and add as many.
	keyListUpdate := make([]byte, keylist.UpdateOverhead+keylist.ListCount*len(keylist.Dimensions)*2*keylist.MaxKeyCount*8)
	pullRequest := &querypb.PullRequest{DrawQuery: make([]byte, draw.MaxSelectionCount*proto.Size(&querypb.PullQuery{FirstEpoch: math.MaxInt64, Conditions: conditions}))}
	return &ingestpb.CoordinatorMessage{
		Acknowledgements: slices.Repeat([]*ingestpb.Acknowledgement{{Epoch: math.MaxUint32, Detail: text, Activation: activation, Digest: new(uint64(1))}}, maxUnsentAcknowledgements),
		Configuration: &ingestpb.Configuration{
			CoordinatorAddresses: addresses[:5], LookupAddresses: addresses, Activations: slices.Repeat([]*ingestpb.Activation{activation}, shardCount),
		},
		KeyListUpdate: keyListUpdate, EgressKeyListUpdate: keyListUpdate,
		Pulls:           slices.Repeat([]*querypb.PullRequest{pullRequest}, maxUnsentPulls),
		StandingQueries: &querypb.StandingQueries{Queries: slices.Repeat([]*querypb.StandingQuery{{Conditions: conditions, Region: text, Edge: text, Layer: text}}, maxRuleCount)},
	}
}

// Package uplink checks the messages with reports and pull replies, and that rows beyond a relay's frame are sent directly.
func TestLargestMessageOfEachKindFitsItsLimit(t *testing.T) {
	// These are the maxima that other packages enforce.
	const maxExporterCount, maxDomainCount, maxAttachedReportBytes, maxRowCallBytes, maxLabelNameBytes = 1024, 12_000, 512, 1 << 20, 63
	const address = "ffff:ffff:ffff:ffff:ffff:ffff:ffff:ffff"
	random := rand.New(rand.NewPCG(1, 2))
	hint, hash := &ingestpb.LoadHint{PacketRate: 1, IsDeclaredStart: true}, make([]byte, 32)
	labels := map[string]string{}
	for index := range traffic.MaxLabelCount {
		labels[fmt.Sprintf("l%0*d", maxLabelNameBytes-1, index)] = strings.Repeat("v", traffic.MaxLabelValueBytes)
	}
	measureExporters := func(entry string, addedBytes int) int {
		return proto.Size(&ingestpb.SyncExportersRequest{Exporters: make([]byte, maxExporterCount*(len(entry)+1)+addedBytes), DirectoryEpoch: math.MaxUint32})
	}
	unaryBytes := edgerpc.NewUnaryMethod((*Server)(nil).Join).MaxMessageBytes
	for kind, test := range map[string]struct{ byteCount, limit int }{
		"a summary with its attachments": {maxAttachedReportBytes + proto.Size(&ingestpb.EdgeMessage{
			Summary: make([]byte, summary.MaxBytes), IsBackfill: true, Hint: hint, EgressHint: hint, BacklogCount: new(uint32(math.MaxUint32)), ClockProbeId: 1,
			PeakLoads: slices.Repeat([]*ingestpb.PeakLoad{{IsEgress: true, Epoch: math.MaxUint32, PacketCount: math.MaxUint64}}, traffic.DirectionCount),
		}), maxMessageBytes},
		"a join": {proto.Size(&ingestpb.JoinRequest{
			JoinToken: strings.Repeat("t", 256), Name: strings.Repeat("n", catalog.MaxNameBytes), TokenHash: hash, HostId: hash, Receipt: make([]byte, maxReceiptBytes),
			FirstEpoch: math.MaxUint32, AgeMilliseconds: math.MaxInt64, IsAgeExact: true, HasEnded: true, EpochCount: math.MaxUint32, RemovedEdgeId: math.MaxUint32, LostEdgeId: math.MaxUint32,
			Loads: slices.Repeat([]*ingestpb.EpochLoad{{IsEgress: true, PacketCount: math.MaxUint64, ByteCount: math.MaxUint64}}, traffic.DirectionCount),
		}), unaryBytes},
		"labels": {proto.Size(&ingestpb.DeclareLabelsRequest{Labels: labels}), maxLabelsBytes},
		"amendments": {proto.Size(&ingestpb.AmendEpochsRequest{
			Spans: slices.Repeat([]*ingestpb.EpochSpan{{First: math.MaxInt64, End: math.MaxInt64}}, traffic.MaxSpanCount),
		}), maxAmendmentBytes},
		"sFlow exporters": {measureExporters(`{"address":"`+address+`","sub_agent":4294967295,"sender":"`+address+
			`","learned_time":"2006-01-02T15:04:05.999999999+07:00","shared_sub_agent_packets":18446744073709551615}`, 0), maxExportersBytes},
		"NetFlow exporters":          {measureExporters(`{"address":"`+address+`","expected_domains":[]}`, maxDomainCount*len("47244640255,")), maxExportersBytes},
		"sample rows":                {maxRowCallBytes + measureRowMinute(random), maxRowsBytes},
		"a row table":                {measureRowTable(random), min(ingestclient.MaxReplyBytes, relaylink.MaxFrameBytes)},
		"a coordinator's message":    {proto.Size(buildLargestCoordinatorMessage()), min(ingestclient.MaxReplyBytes, relaylink.MaxFrameBytes)},
		"a chunk of a customer map":  {proto.Size(&ingestpb.FetchCustomerMapResponse{Chunk: make([]byte, customerMapChunkBytes), IsPatch: true}), ingestclient.MaxReplyBytes},
		"the answer to sample rows":  {proto.Size(&rowpb.SubmitResponse{Receipts: slices.Repeat([]*rowpb.Receipt{{Shard: 999, Generation: 1, Epoch: math.MaxUint32}}, 1000)}), ingestclient.MaxReplyBytes},
		"a feed":                     {proto.Size(&ingestpb.RelayFeed{Data: make([]byte, bundle.MaxFeedBytes), Tag: hash, Epoch: math.MaxUint32}), relaylink.MaxFrameBytes},
		"a bundle":                   {bundle.MaxBytes + bundle.MaxMemberCount*(len(hash)+16), relaylink.MaxFrameBytes},
		"a batch with a whole frame": {relaylink.BatchBytes + relaylink.MaxFrameBytes, relaylink.MaxBatchBytes},
	} {
		if test.byteCount > test.limit {
			t.Errorf("the message for %s has %d bytes, and the limit is %d", kind, test.byteCount, test.limit)
		}
		t.Logf("%s: %d of %d bytes", kind, test.byteCount, test.limit)
	}
}
