//go:build linux

package faults

import (
	"flag"
	"path/filepath"
	"regexp"
	"slices"
	"testing"

	"github.com/rivermark/sketchmon/internal/contract"
	"github.com/rivermark/sketchmon/internal/lab/audit"
	"github.com/rivermark/sketchmon/internal/testkit"
)

var runsMutations = flag.Bool("mutations", false, "run TestMutations")

type replacement = testkit.Replacement

// mutations each remove one mechanism from the product. faults must then make the checker report broken.
var mutations = []struct {
	name   string
	broken audit.Promise
	// evidence is a pattern that one violation of broken must match.
	evidence     string
	faults       []string
	replacements []replacement
}{
	{"no deduplication in the store", audit.CountedOnce, "", []string{"kill edges on acknowledgement", "old spools"}, []replacement{
		{"coordinator/storage/store/summaries.go", "if index.Stored.CheckedAdd(uint32(summary.Edge)) {", "if index.Stored.Add(uint32(summary.Edge)); true {"},
		{"coordinator/storage/store/summaries.go", "if !index.Stored.Contains(uint32(summary.Edge)) {", "if true {"},
	}},
	{"no deduplication in the merge", audit.CountedOnce, "", []string{"kill edges after spooling"}, []replacement{
		{"coordinator/read/epochs/cache.go", "coverage.SubtractEdges(index.Stored, entry.added)", "coverage.SubtractEdges(index.Stored, roaring.New())"},
		{"stats/aggregate/aggregate.go", "if known.Summary == nil && report.Summary != nil {",
			"if report.Summary != nil {\nif known.Summary != nil {\nreport.Summary.PacketCount += known.Summary.PacketCount\n}"},
	}},
	{"no fsync before acknowledgement", audit.Durable, "", []string{"kill the leader", "kill a shard after its acknowledgements", "kill a shard after its acknowledgements"}, []replacement{
		{"coordinator/replica/logstore.go", "if !slices.ContainsFunc(writes, (*logWrite).needsSync) {", "if !slices.ContainsFunc(writes, (*logWrite).needsSync) || len(writes[0].entries) > 0 {"},
	}},
	{"no restart rule", audit.Durable, "", []string{"old disk beside a lagging follower"}, []replacement{
		{"coordinator/replica/restart.go", "if len(missingNames) > 0 &&", "if len(missingNames) < 0 &&"},
	}},
	{"no quorum for a read", audit.Durable, "", []string{"old disk beside a lagging follower"}, []replacement{
		{"coordinator/replica/reads.go", "\tr := &c.reads\n\tr.unconfirmed = append(", "\tif finish(nil, nil); true {\nreturn\n}\nr := &c.reads\nr.unconfirmed = append("},
	}},
	{"no boundary rule", audit.FixedRate, "", []string{"kill the leader", "kill the leader"}, []replacement{
		{"edge/epochs.go", "e.observeLoad(monotonic, observedAt)\n", "e.scheduleEpoch(current.epoch)\ne.observeLoad(monotonic, observedAt)\n"},
		{"edge/meter/worker.go", "w.held = lease\n", "lease.recorder.settings.Probability = lease.schedule.latest.Load().Probability\n" +
			"lease.recorder.sampler.Reset(lease.recorder.settings.Probability, lease.seed+lease.recorder.PacketCount)\nw.held = lease\n"},
	}},
	{"no mark on a partly measured epoch", audit.NeverShort, "", []string{"kill edges", "kill edges"}, []replacement{
		{"edge/handover.go", "traffic.ReasonStartedMidEpoch, wall", `"", wall`},
	}},
	{"a wrong count of loss", audit.NeverShort, "", []string{"drop packets"}, []replacement{
		{"stats/summary/header.go", "data = appendUvarints(data, h.LostPackets, h.LostSamples)", "data = appendUvarints(data, 1, h.LostSamples)"},
	}},
	{"no mark on an unconfirmed roster", audit.NeverShort, "", []string{"restore a backup"}, []replacement{
		{"coordinator/read/router/uncertain.go", "if state.IsRosterUnconfirmed() {", "if false {"},
	}},
	{"no check of history's customer map", audit.NeverShort, "", []string{"replace the customer map across a partition"}, []replacement{
		{"coordinator/read/epochs/history.go", "if schema.Customers.Digest != digest {", "if false {"},
	}},
	{"the last epoch's roster for a range", audit.NeverShort, "", []string{"move an edge", "remove edges"}, []replacement{
		{"coordinator/read/epochs/rosters.go", "if current.RosterEpoch(epochs.Last) <= epochs.First {", "if true {"},
	}},
	{"intervals of half the width", audit.ValidBounds, "", []string{"kill the leader"}, []replacement{
		{"stats/interval/interval.go", "return Interval{s.limitLower(bounds.Lower),",
			"bounds = Interval{(bounds.Lower + estimate.Value) / 2, (bounds.Upper + estimate.Value) / 2}\nreturn Interval{s.limitLower(bounds.Lower),"},
	}},
	{"no mark on an edge that lost its samples", audit.NeverShort, "pull=true", []string{"kill edges after spooling"}, []replacement{
		{"stats/pull/round.go", "epoch.missing = reason\n", "_ = reason\n"},
	}},
	{"no filter in a pull", audit.CountedOnce, "packet_length.* has the estimate", []string{"kill the leader"}, []replacement{
		{"edge/responder/count.go", "if !isMatch {", "if !isMatch && len(query.Filter) == 0 {"},
	}},
	{"a late reply for the newest pull", audit.Durable, "pull_mismatch", []string{"delay pull replies", "delay pull replies", "delay pull replies"}, []replacement{
		{"coordinator/ingest/pulls.go", "receive, isWaiting := p.waiting[reply.GetId()]", "reply.Id = p.lastID\nreceive, isWaiting := p.waiting[reply.GetId()]"},
	}},
	{"a pushed count added to a pulled one", audit.CountedOnce, "pull=true", []string{"kill edges"}, []replacement{
		{"stats/pull/round.go", "edge.isPushed == isPushed {", "(isPushed || !edge.isPushed) {"},
		{"stats/pull/pushed.go", "edge.isCalled && !isWhole {", "edge.isCalled && (!isWhole || true) {"},
		{"stats/pull/pushed.go", "edge.isPushed = true", "edge.isPushed = edge.summary == nil"},
	}},
	{"a series point with the total of its range", audit.CountedOnce, "the point .* has the total", []string{"kill the leader", "kill the leader"}, []replacement{
		{"stats/pull/source.go", "view.Scopes.Packets.Total, view.Scopes.Bytes.Total = s.sumTotals(edges)", ""},
	}},
	{"a pull that loses fields", audit.ValidBounds, "pulled.* intervals", []string{"kill the leader"}, []replacement{
		{"edge/responder/count.go", "counter.Add(selected[:])", "selected[0].Protocol, selected[0].TCPFlags, selected[0].Customer = 0, 0, 0\ncounter.Add(selected[:])"},
	}},
	{"a refined result in another key's row", audit.ValidBounds, "refined intervals", []string{"drop key list updates", "drop key list updates"}, []replacement{
		{"stats/query/refine.go", "&answer.Results[indexes[i]]; result.Upper-result.Lower < pushed.Upper-pushed.Lower {", "&answer.Results[(indexes[i]+1)%len(answer.Results)]; true {"},
	}},
	{"no traffic for a direction that was not counted", audit.NeverShort, "direction=egress", []string{"kill the leader"}, []replacement{
		{"stats/coverage/source.go", "!edge.HasTraffic(direction)", "(source.HasSummary || !edge.HasTraffic(direction))"},
	}},
	{"no mark on a waiting join", audit.NeverShort, "is complete without edge", []string{"join and leave across partitions"}, []replacement{
		{"coordinator/read/router/uncertain.go", "if !isCurrent {", "if false {"},
		{"stats/coverage/facts.go", "f.Catalog.IsUnconfirmed || slices", "f.Catalog.IsUnconfirmed || false && slices"},
	}},
	{"a join from the next epoch", audit.NeverShort, "covers or names edge|is complete without edge", []string{"join and leave", "join and leave"}, []replacement{
		{"catalog/join.go", "edge.FirstEpoch = request.FirstEpoch\n", "edge.FirstEpoch = request.FirstEpoch + 1\n"},
		{"catalog/join.go", "if request.FirstEpoch < first &&", "if request.FirstEpoch+1 < first &&"},
	}},
	{"a leave before the last epoch", audit.NeverShort, "covers or names edge|is complete without edge", []string{"join and leave"}, []replacement{
		{"coordinator/ingest/join.go", "EndEpoch: lastEpoch + 1}", "EndEpoch: lastEpoch}"},
		{"coordinator/storage/store/catalog.go", "\tu.state.retainSummaries(change)\n", "\n"},
		{"catalog/fences.go", "max(fence.FirstEpoch, confirmation.Summaries[fence.Edge].EndEpoch)", "fence.FirstEpoch"},
	}},
}

// TestMutations checks the checker: it must detect each product that lacks a mechanism.
func TestMutations(t *testing.T) {
	if !*runsMutations {
		t.Skip("the test needs -mutations")
	}
	tests := map[string]func(*testing.T){}
	for _, m := range mutations {
		tests[m.name] = func(t *testing.T) {
			options := newOptions(t, 1, 16)
			options.hasPullsAndEgress, options.pulledTruthBudget = m.evidence != "", 300
			faults, overlay := findFaults(t, m.faults...), testkit.WriteOverlay(t, m.replacements)
			options.childBinary = filepath.Join(t.TempDir(), "mutant.test")
			runGoCommand(t, "test", "-c", "-vet=off", "-overlay", overlay, "-o", options.childBinary, ".")
			switch {
			case hasFault(recoveryFaults, m.faults[0]):
				options.sketchmonBinary, options.lateEdgeCount = buildSketchmon(t, "-overlay", overlay), 1
			case hasFault(partitionedChanges, m.faults[0]):
				options.shardCount = 2
			case hasFault(joinFaults, m.faults[0]) || hasFault(partitionedJoins, m.faults[0]):
				options.shardCount, options.lateEdgeCount, options.joinsLateEdges = 2, len(faults), true
			case m.faults[0] == "drop key list updates":
				options.keyLists = contract.KeyListsCoarse
			default:
				options.changesContract = true
			}
			result := runScripts(t, options, script{faults: faults})
			texts := slices.DeleteFunc(slices.Clone(result.violations[m.broken]), func(text string) bool { return !regexp.MustCompile(m.evidence).MatchString(text) })
			if len(texts) == 0 {
				t.Fatalf("the checker found no violation of %q that matches %q; it found %.300q, and checked %v", m.broken, m.evidence, result.violations, result.counts)
			}
			t.Logf("%d violations of %q, first: %.300s", len(texts), m.broken, texts[0])
		}
	}
	runConcurrently(t, tests)
}

// TestMutationsApply finds a mutation that a change of the product has outdated.
func TestMutationsApply(t *testing.T) {
	for _, m := range mutations {
		testkit.WriteOverlay(t, m.replacements)
	}
}
