package model

import (
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/rivermark/sketchmon/internal/testcluster"
	"github.com/rivermark/sketchmon/internal/testkit"
)

var mutationSeedCount = flag.Uint64("mutations", 0, "run TestMutations, with up to this many seeds for each")

// mutations each revert the fix of a wrong answer.
var mutations = map[string][]testkit.Replacement{
	"a pulled series joins overlapping keys": {
		{"stats/pull/query.go", "if start != rest.First && rest.Contains(start) {", "if false {"},
	},
	"an answer names no customer map": {
		{"stats/coverage/decide.go", "facts.Catalog.CustomerMaps,", "nil,"},
	},
	"a percentile omits the first step": {
		{"api/report/percentile.go", "point.End.After(point.End.Truncate(percentileStep))", "point.End.Sub(point.Start) < percentileStep"},
	},
	"time before the first edge lowers the share": {
		{"stats/query/timeline.go", "if period.Reason == PeriodExpired {", "if period.Reason != PeriodNotEnded {"},
	},
	"an unreachable shard without edges is not missed": {
		{"stats/coverage/facts.go", "return shard.IsJoinable != nil &&", "return false &&"},
	},
	"a pending join is forgotten": {
		{"coordinator/storage/store/joins.go", "ListPendingJoins() (joins []PendingJoin) {", "ListPendingJoins() (joins []PendingJoin) {\nreturn nil"},
	},
	"a refused host is not known": {
		{"catalog/refusal.go", "if token.IsLeaked() {", "if true {"},
	},
	"a host's clock dates its join": {
		{"catalog/join.go", "if start.Epoch < traffic.EpochAt(earliest) ||", "if earliest.IsZero() ||"},
	},
	"a removal ignores its date": {
		{"coordinator/control/catalogsync/dates.go", "endEpoch := max(first, traffic.EpochAt(correction.AsOf.", "endEpoch := max(first, traffic.EpochAt(now."},
	},
	"epochs before the backup are complete while the roster is unconfirmed": {
		{"coordinator/read/router/uncertain.go", "catalog.NewUnboundedSpan(catalog.ReasonUnconfirmed)",
			"func() catalog.UncertainSpan { first, _ := state.FindUnconfirmedEpoch(); return catalog.UncertainSpan{FirstEpoch: first, EndEpoch: 1 << 62} }()"},
	},
	"a lost join is enrolled again from the backup": {
		{"api/client/enroll.go", "existing.EdgeID, existing.FirstEpoch", "existing.EdgeID, 0"},
	},
	"a shard decides the epochs of another": {
		{"coordinator/storage/store/summaries.go", "isFenced || owner != shard && owner != catalog.AnyShard", "isFenced && owner != catalog.AnyShard"},
		{"coordinator/ingest/moves.go", "if owner == s.config.Shard || owner == catalog.AnyShard {", "if true {"},
	},
	"an old shard's join tokens are forgotten": {
		{"catalog/token.go", "return move.From == shard &&", "return false &&"},
		{"catalog/token.go", "return listedShard == shard ||", "return listedShard < 0 ||"},
	},
	"summaries expire with the retention": {
		{"coordinator/storage/store/summaries.go", "if summary.Epoch < s.LateCutoff {", "if summary.Epoch < s.Cutoff {"},
	},
}

// recoveryMutations each remove a part of the activation, the blind spans, the refill or the fences.
var recoveryMutations = map[string][]testkit.Replacement{
	"a restored shard is active at once": {
		{"coordinator/storage/store/recovery.go", `return s.Recovery != nil || s.Retirement != ""`, `return s.Retirement != ""`},
	},
	"an activation adopts no log": {
		{"coordinator/control/catalogsync/activationplan.go", "if first := p[catalog.FirstShard]; !first.IsRestored {", "if first := p[catalog.FirstShard]; true {"},
		{"coordinator/control/catalogsync/activationplan.go", "isCompared := first.IsRestored || leader.IsRestored", "isCompared := false"},
	},
	"an activation needs no intact shard": {
		{"coordinator/control/catalogsync/activationplan.go", "err != nil && needsEveryShard {", "err != nil && needsEveryShard && !first.GetIsRestored() {"},
		// The mutant would otherwise panic at the absent shard.
		{"coordinator/control/catalogsync/activationplan.go", "slices.MaxFunc(p, ", "slices.MaxFunc(p.listLeaders(), "},
		{"coordinator/control/catalogsync/activationplan.go", "for _, other := range p {", "for _, other := range p.listLeaders() {"},
	},
	"a confirmation leaves no blind span": {
		{"catalog/recovery.go", "if !confirmation.IsNothingLost {", "if false {"},
	},
	"edges resend nothing": {
		{"edge/uplink/refill.go", "switch receipt.Generation {", "switch last.GetGeneration() {"},
	},
	"nothing is fenced": {
		{"catalog/fences.go", "return shard != FirstShard })", "return false })"},
	},
}

// pendingJoinMutations each remove what TestLostPendingJoinMatchesModel tests.
var pendingJoinMutations = map[string][]testkit.Replacement{
	"a further shard leaves no blind span": {
		{"catalog/recovery.go", "len(regions) > 0 && firstEpoch < endEpoch {", "false {"},
	},
}

// rosterMutations each revert the fix that a step of TestRosterMatchesModel tests.
var rosterMutations = map[string][]testkit.Replacement{
	"a merged epoch outlives a late customer map": {
		{"catalog/closed.go", "max(c.AmendmentVersion(), c.schemaVersion)", "c.AmendmentVersion()"},
		{"coordinator/storage/history/reader.go", "case s.request.Dimension.HasCustomer() && !r.HasCustomerMap(", "case false && !r.HasCustomerMap("},
		// The leader would otherwise record that epoch again without a pause, and virtual time would stop.
		{"coordinator/storage/history/writer.go", "return p.HasCustomerMap != nil &&", "return false &&"},
	},
	"a pull ignores the load of missing edges": {
		{"coordinator/read/pulling/service.go", "loaded.EstimateLoad = s.epochs.NewLoadEstimator(epoch)", ""},
	},
	"a name selects one of its edges": {
		{"stats/aggregate/roster.go", "return names.repeated[scope.Edge]", "return names.repeated[scope.Edge][max(len(names.repeated[scope.Edge])-1, 0):]"},
	},
	"a host with a stopped edge does not leave": {
		{"edge/leave.go", "return e.finishLeave(ctx, join.UnknownEpoch)", "return nil"},
	},
	"a join starts at the end of its name's previous edge": {
		{"catalog/change.go", "&& c.FeatureVersion() < ThirdFeatureVersion {", `&& change.UsedJoinToken != "" {`},
	},
	"an enrollment starts at the delayed end of its name's previous edge": {
		{"catalog/change.go", "&& c.FeatureVersion() < ThirdFeatureVersion {", `&& change.UsedJoinToken == "" {`},
	},
	"an update after two moves is redated": {
		{"catalog/moves.go", "existing.IsUpdatedBy(&edge.Edge) {", "existing == nil {"},
		{"catalog/prepare.go", "!slices.Contains(c.listMoveBoundaries(edge.ID), epoch)", "!c.isMoveBoundary(edge, epoch)"},
		{"catalog/change.go", "return slices.Contains(boundaries, epoch) }", "return boundaries != nil && c.isMoveBoundary(record, epoch) }"},
		{"catalog/change.go", "func(_ *Edge, epoch traffic.Epoch) bool {", "func(record *Edge, epoch traffic.Epoch) bool {"},
	},
	"a token does not place its region": {
		{"catalog/token.go", "token.Shard = &hosts[0].Shard", ""},
	},
	"a removed host does not join again": {
		{"edge/rejoin.go", "for e.Join != nil && ctx.Err() == nil {", "for false {"},
	},
}

// alertMutations each remove a mechanism of the alerts.
var alertMutations = map[string][]testkit.Replacement{
	"alerts ignore late summaries": {
		{"coordinator/alert/late.go", "if maxGain == 0 {", "if true {"},
	},
	"alerts clear without their missing edges": {
		{"coordinator/alert/missing.go", "sum += rate", "sum += 0 * rate"},
	},
	"alerts fire below a threshold on partial answers": {
		{"coordinator/alert/missing.go", "return namesEveryGap(answer) && len(answer.Coverage.Missing) == 0", "return true"},
	},
}

// TestMutations fails unless some seed finds each mutation. Without -mutations, it only checks that each still applies.
func TestMutations(t *testing.T) {
	runMutations(t, "TestReadsMatchModel", mutations)
	runMutations(t, "TestReadsMatchModel", recoveryMutations)
	runMutations(t, "TestLostPendingJoinMatchesModel", pendingJoinMutations)
	runMutations(t, "TestRosterMatchesModel", rosterMutations)
	runMutations(t, "TestAlertsMatchModel", alertMutations)
}

func runMutations(t *testing.T, testName string, replacementsByName map[string][]testkit.Replacement) {
	for name, replacements := range replacementsByName {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			overlay := testkit.WriteOverlay(t, replacements)
			if *mutationSeedCount == 0 {
				return
			}
			binary := filepath.Join(t.TempDir(), "mutant.test")
			if output, err := exec.CommandContext(t.Context(), "go", "test", "-c", "-vet=off", "-overlay", overlay, "-o", binary, ".").CombinedOutput(); err != nil {
				t.Fatalf("build the mutant: %v\n%s", err, output)
			}
			for seed := *firstSeed; seed < *firstSeed+*mutationSeedCount; seed++ {
				process := testcluster.NewProcess(t, binary, testName, formatSeedFlags(seed)...)
				output, _ := process.CombinedOutput() // The output shows a failure.
				if failure := regexp.MustCompile(`WRONG .*`).Find(output); failure != nil {
					if err := testcluster.NewProcess(t, os.Args[0], testName, formatSeedFlags(seed)...).Run(); err != nil {
						t.Fatalf("seed %d fails without the mutation too: %v", seed, err)
					}
					t.Logf("seed %d: %s", seed, failure)
					return
				}
			}
			t.Errorf("none of %d seeds found the mutation", *mutationSeedCount)
		})
	}
}
