package rowstore

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	"github.com/rivermark/sketchmon/internal/stats/samplerow"
	"github.com/rivermark/sketchmon/internal/stats/sketch"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/rowpb"
)

const firstMinute traffic.Epoch = 180_000_000

const maxPacketBytes = 1514

// fixture is one shard's database, with the production path from samples to segments.
type fixture struct {
	t      testing.TB
	db     *pebble.DB
	random *rand.Rand
	rises  map[uint32]map[uint32]uint64
}

// rememberPlan makes the risen customers of plan known to later segments, as its leader does.
func (f *fixture) rememberPlan(plan *rowpb.Plan) {
	id, weights := samplerow.ListRises(plan)
	f.rises[id] = weights
}

// quietLogger drops what Pebble logs at each start.
type quietLogger struct{ pebble.Logger }

func (quietLogger) Infof(string, ...any) {}

func newFixture(t testing.TB, seed uint64) *fixture {
	db, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem(), DisableWAL: true, Logger: quietLogger{pebble.DefaultLogger}})
	testkit.RequireNoError(t, err)
	return &fixture{t, db, rand.New(rand.NewPCG(seed, 0)), map[uint32]map[uint32]uint64{}}
}

func (f *fixture) close() { testkit.RequireNoError(f.t, f.db.Close()) }

// apply stores command, unless it returns the reason for its refusal.
func (f *fixture) apply(command *rowpb.Command) error {
	encoded, err := proto.Marshal(command)
	testkit.RequireNoError(f.t, err)
	batch := f.db.NewBatch()
	defer batch.Close()
	if err := Apply(f.db, batch, encoded, func(_ traffic.Epoch, edge traffic.EdgeID) bool { return edge != foreignEdge }); err != nil {
		return err
	}
	return batch.Commit(pebble.NoSync)
}

// foreignEdge is not the shard's.
const foreignEdge = 999_999

// buildSegment passes the block of each edge through its encoding.
func (f *fixture) buildSegment(minute traffic.Epoch, blocks map[traffic.EdgeID]*samplerow.Block) (*rowpb.Segment, samplerow.Cost) {
	builder, sentBytes := NewBuilder(minute, traffic.Ingress, 0), 0
	builder.FindRises = func(id uint32) map[uint32]uint64 { return f.rises[id] }
	for edge := traffic.EdgeID(1); len(blocks) > 0; edge++ {
		if block := blocks[edge]; block != nil {
			message := block.Encode()
			decoded, err := samplerow.DecodeBlock(message)
			testkit.RequireNoError(f.t, err)
			builder.AddBlock(edge, decoded, func(*samplerow.Section) bool { return true })
			sentBytes += proto.Size(message)
			delete(blocks, edge)
		}
	}
	segment, cost, err := builder.Build(f.random)
	testkit.RequireNoError(f.t, err)
	cost.SentBytes = float64(sentBytes)
	return segment, cost
}

func (f *fixture) storeBlocks(minute traffic.Epoch, blocks map[traffic.EdgeID]*samplerow.Block) error {
	segment, _ := f.buildSegment(minute, blocks)
	return f.apply(&rowpb.Command{Segments: []*rowpb.Segment{segment}})
}

func (f *fixture) storeTable(table samplerow.Table) error {
	return f.apply(&rowpb.Command{Table: table.Encode()})
}

// addBlock appends block to that of edge.
func addBlock(blocks map[traffic.EdgeID]*samplerow.Block, edge traffic.EdgeID, block *samplerow.Block) {
	if blocks[edge] == nil {
		blocks[edge] = block
	} else {
		blocks[edge].Append(block)
	}
}

// newPopulation returns the population of samples, which were taken with probability from packetCount packets.
func newPopulation(epoch traffic.Epoch, samples []traffic.Sample, probability float64, packetCount, byteCount uint64) samplerow.Population {
	return samplerow.Population{
		Epoch: epoch, Probability: probability, RetainedProbability: probability,
		Totals: sketch.Totals{PacketCount: packetCount, ByteCount: byteCount, ExporterRate: 1, MaxPacketBytes: maxPacketBytes},
		Samples: func(yield func(*traffic.Sample) bool) {
			for index := range samples {
				if !yield(&samples[index]) {
					return
				}
			}
		},
	}
}

// newScope returns the scope of the edges from 1 to edgeCount, which are always enrolled.
func newScope(first, last traffic.Epoch, edgeCount int, q Query) Scope {
	scope := Scope{First: first, Last: last, Fields: q.Filter.ListFields(q.Dimension), AcceptsMap: func(_ traffic.Epoch, digest uint64) bool { return digest == 0 }}
	for id := range traffic.EdgeID(edgeCount) {
		scope.Members = append(scope.Members, Member{&traffic.Edge{ID: id + 1}, 0, last + 1})
	}
	return scope
}

func (f *fixture) count(scope Scope, q Query) (*Selection, *Count) {
	selection, err := Select(f.t.Context(), f.db, scope)
	testkit.RequireNoError(f.t, err)
	if q.CostShare == 0 {
		q.CostShare = 1
	}
	count, err := selection.Count(f.t.Context(), q)
	testkit.RequireNoError(f.t, err)
	return selection, count
}

func newDimension(ids ...traffic.Dimension) traffic.Dimension {
	var fields []*traffic.Field
	for _, id := range ids {
		fields = slices.Concat(fields, id.Fields())
	}
	return traffic.NewDimension(fields...)
}

func filterCustomer(customer uint32) traffic.Filter {
	return traffic.Filter{{Field: traffic.Customer.Fields()[0], Values: traffic.NewValueRange(uint64(customer), uint64(customer))}}
}
