package history

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/coordinator/replica"
	"github.com/rivermark/sketchmon/internal/stats/aggregate"
	"github.com/rivermark/sketchmon/internal/stats/coverage"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/historypb"
)

// maxSplitCommandBytes is the largest command that the committer builds from records that are submitted at commandBytes.
const maxSplitCommandBytes = maxPendingBytes + commandBytes + 64<<10

// limitCommands makes the writer fail on a larger command than maxSplitCommandBytes, and call afterCommand after each other.
func (f *fixture) limitCommands(afterCommand func()) {
	f.writer.Propose = func(ctx context.Context, command []byte) error {
		if len(command) > maxSplitCommandBytes {
			return fmt.Errorf("a command has %d bytes, expected at most %d", len(command), maxSplitCommandBytes)
		}
		defer afterCommand()
		return f.applyCommand(ctx, command)
	}
}

// namedSource has all interfaces of 20 edges, with names of the greatest length.
type namedSource struct{ Source }

func formatLongName(index int) string {
	return fmt.Sprintf("%0*d", traffic.MaxInterfaceNameBytes, index)
}

func (namedSource) ScanInterfaceNames(visit func(traffic.EdgeID, string)) {
	for index := range 20 * traffic.MaxInterfaceCount {
		visit(traffic.EdgeID(1+index/traffic.MaxInterfaceCount), formatLongName(index%traffic.MaxInterfaceCount))
	}
}

func TestInterfaceNamesAreSplitAmongCommands(t *testing.T) {
	f := newFixture(t)
	f.setBudget(1<<40, 1<<40)
	f.limitCommands(func() {})
	f.loadOwnEpoch = func(ctx context.Context, epoch traffic.Epoch) (Source, error) {
		source, err := f.loadEpoch(ctx, epoch)
		return namedSource{source}, err
	}
	f.advance(1)
	expected := formatLongName(traffic.MaxInterfaceCount - 1)
	if actual, err := ReadInterfaceName(f.db, 20, traffic.EncodeInterface(expected)); actual != expected {
		t.Errorf("the last name is %q, %v, expected %q", actual, err, expected)
	}
}

func TestLargeTableIsSplitAmongCommandsAndNeverReadInPart(t *testing.T) {
	f := newCustomerFixture(t)
	// Edge c is idle, and no edge is in every epoch of the range. So only the absent header shows that the others lack a table.
	idle := traffic.Edge{ID: 3, Name: "c", Region: "north"}
	f.roster = aggregate.NewRoster(append(slices.Clone(testRoster.ListEdges(aggregate.Scope{})), idle))
	f.queriedRoster, f.queriedFirst = f.roster, firstEpoch
	f.setBudget(1<<40, 1<<40)
	f.advance(2)
	p, id := period{level: epochLevel, first: firstEpoch + 1}, traffic.TableID{Dimension: traffic.Customer}
	large, err := readTable(f.db, p, id, selectAllKeys())
	testkit.RequireNoError(t, err)
	for entry := large.entries[0]; len(large.entries) < 2*maxWholeWriteEntryCount; {
		entry.Key.Value++
		large.entries, large.keyThresholds = append(large.entries, entry), nil
	}
	var coveredCounts []int
	f.limitCommands(func() {
		answer, err := f.queryRange(Range{firstEpoch - 1, p.first}, query.Request{Dimension: traffic.Customer, Keys: []string{"none"}})
		if err != nil || answer.Results[0].Estimate != float64(6*answer.Coverage.CoveredEdgeEpochCount) {
			t.Errorf("the answer is %+v, %v, expected 6 packets for each covered edge and epoch", answer, err)
			return
		}
		coveredCounts = append(coveredCounts, answer.Coverage.CoveredEdgeEpochCount)
	})
	u := f.startUpdate()
	testkit.RequireNoError(t, u.replaceTable(p, id, large))
	testkit.RequireNoError(t, u.commit())
	stored, err := readTable(f.db, p, id, selectAllKeys())
	if err != nil || len(stored.entries) != len(large.entries) || !slices.Equal(slices.Compact(coveredCounts), []int{2, 4}) {
		t.Errorf("%d of %d entries are stored, %v, and the commands left %v edge-epochs covered, expected 2 and then 4", len(stored.entries), len(large.entries), err, coveredCounts)
	}
}

// measureGapCommands returns the sizes of the commands for edgeCount missing edges with the longest names. The gaps of a header, and the
// idle regions with their marker, cannot be split. A command also has what the committer has collected before them.
func measureGapCommands(t *testing.T, edgeCount int) (tableBytes, idleBytes int) {
	const regionCount = 4000
	formatName := func(index int) string { return fmt.Sprintf("%0*d", catalog.MaxNameBytes, index) }
	load := coverage.Load{{Sum: 1e9, EpochCount: 8640}, {Sum: 1e12, EpochCount: 8640}}
	missing, regions := &table{coverage: coverage.NewTally()}, make([]*historypb.IdleRegion, regionCount)
	for index := range edgeCount {
		id := traffic.EdgeID(1<<31 + index)
		missing.coverage.Missing[id] = coverage.Gap{Edge: formatName(index), Reason: traffic.ReasonConfigurationMismatch, EpochCount: 8640, Reasons: "configuration_mismatch:4320,no_summary:4320"}
		missing.coverage.Loads[id] = load
		region := cmp.Or(regions[index%regionCount], &historypb.IdleRegion{Region: formatName(index)})
		gap := &historypb.Gap{EdgeId: uint32(id), Edge: formatName(index), EpochCount: 8640}
		setGapLoad(gap, load)
		region.Missing, regions[index%regionCount] = append(region.Missing, gap), region
	}
	header, err := encodeHeader(missing, missing)
	var idle commandBuffer
	testkit.RequireNoError(t, errors.Join(err, idle.writeIdleRegions(period{}, idleRegions{regions, regions}, &historypb.Marker{}, nil)))
	return maxSplitCommandBytes + len(header) + maxWholeWriteEntryCount*maxEntryBytes, maxSplitCommandBytes + len(idle.data)
}

// The largest documented fleet has 400,000 edges. The names of 65,000 are just within maxGapNameBytes.
func TestGapsOfTheLargestShardFitACommand(t *testing.T) {
	if testing.Short() {
		t.Skip("encodes 100 MB of gaps")
	}
	for _, edgeCount := range []int{65_000, 400_000} {
		if tableBytes, idleBytes := measureGapCommands(t, edgeCount); max(tableBytes, idleBytes) > replica.MaxCommandBytes {
			t.Errorf("the commands for a table and for idle regions of %d edges have %d and %d bytes, and the limit is %d", edgeCount, tableBytes, idleBytes, replica.MaxCommandBytes)
		}
	}
}

// Nothing limits the edges of a shard, and history would retry this command for ever.
func TestKnownBugGapsOfAMillionEdgesExceedACommand(t *testing.T) {
	const sampleCount = 70_000
	_, idleBytes := measureGapCommands(t, sampleCount)
	_, doubleBytes := measureGapCommands(t, 2*sampleCount)
	if byteCount := (doubleBytes - idleBytes) * 1_000_000 / sampleCount; byteCount <= replica.MaxCommandBytes {
		t.Errorf("the command has only %d bytes: delete this test and its known issue", byteCount)
	}
}

func TestGapsWithoutNamesAreNamedFromTheRoster(t *testing.T) {
	edges, stored := make([]traffic.Edge, 1+maxGapNameBytes/catalog.MaxNameBytes), &table{coverage: coverage.NewTally()}
	for index := range edges {
		edges[index] = traffic.Edge{ID: traffic.EdgeID(1 + index), Name: fmt.Sprintf("%0*d", catalog.MaxNameBytes, index)}
		if index == 0 {
			stored.coverage.AddStatus(&edges[0], coverage.Status{})
			stored.coverage.Degraded.Add(edges[0].ID, coverage.Gap{Edge: edges[0].Name, Reason: traffic.ReasonCountedLoss, EpochCount: 1})
		} else {
			stored.coverage.AddMissing(&edges[index], traffic.ReasonNoSummary, 1)
		}
	}
	encoded, err := encodeHeader(stored, stored)
	header := &historypb.Header{}
	testkit.RequireNoError(t, errors.Join(err, proto.Unmarshal(encoded, header)))
	decoded, _, err := decodeHeader(header, false)
	testkit.RequireNoError(t, err)
	counted := decoded.coverage.Prove(aggregate.NewRoster(edges).Expect(aggregate.Scope{}), true)
	hasName := func(gap coverage.Gap, edge traffic.Edge) bool { return gap.Edge == edge.Name }
	if len(encoded) > maxGapNameBytes || !slices.EqualFunc(slices.Concat(counted.Degraded, counted.Missing), edges, hasName) {
		t.Errorf("the header has %d bytes, and the first gaps are %+v and %+v, expected no stored names and those of the roster", len(encoded), counted.Degraded, counted.Missing[0])
	}
}
