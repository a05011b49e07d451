package catalogsync

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/errortype"
	"github.com/rivermark/sketchmon/proto/peerpb"
)

// newLeader returns the leader of an active shard of generation 0, after edits.
func newLeader(shard int32, version uint64, edits ...func(*surveyedMember)) surveyedMember {
	leader := surveyedMember{shardMap: []catalog.Shard{{Number: int(shard)}}, MemberState: &peerpb.MemberState{
		Name: fmt.Sprint("leader-", shard), Shard: shard, IsLeader: true, ClusterId: "cluster", CatalogVersion: version,
		FeatureVersion: catalog.FeatureVersion, CatalogFeatureVersion: catalog.FeatureVersion,
	}}
	for _, edit := range edits {
		edit(&leader)
	}
	return leader
}

func markRestored(generation uint64) func(*surveyedMember) {
	return func(m *surveyedMember) { m.IsRestored, m.Generation = true, generation }
}

func TestPlanRefusesWhatCouldForkTheCatalog(t *testing.T) {
	restored := markRestored(10)
	// An earlier recovery has followed version 5 with version 100, and has activated generation 9 of shard 1.
	recovered := func(m *surveyedMember) {
		m.recoveries = catalog.Recoveries{
			Branches: []catalog.Branch{{BaseVersion: 5, Version: 100}}, Activations: []catalog.ShardActivation{{Shard: 1, Generation: 9}},
		}
	}
	active := func(m *surveyedMember) { m.Generation = 9 }
	type members = []surveyedMember
	for name, test := range map[string]struct {
		shardCount   int
		survey       survey
		expectedErr  error
		expectedText string
	}{
		"an unknown shard": {1, survey{members: members{newLeader(0, 5, restored), newLeader(1, 5)}}, errortype.ErrConflict, "knows shard 1"},
		"an absent shard":  {2, survey{members: members{newLeader(0, 5, restored)}}, errortype.ErrNotReady, "shard 1 has no leader"},
		"no first shard":   {2, survey{members: members{newLeader(1, 5, restored)}}, errortype.ErrNotReady, "shard 0 has no leader"},
		"a retired shard": {2, survey{members: members{newLeader(0, 5, restored), newLeader(1, 5, func(m *surveyedMember) { m.Retirement = "foreign" })}},
			errortype.ErrNotReady, "foreign"},
		"a restarted copy": {1, survey{members: members{newLeader(0, 5, restored, func(m *surveyedMember) { m.IsLeader = false })}},
			errortype.ErrNotReady, "recover skip-probe"},
		"a further copy that is starting": {3, survey{members: members{
			newLeader(0, 5), newLeader(1, 5, restored, func(m *surveyedMember) { m.IsLeader = false }), newLeader(2, 5, restored),
		}}, errortype.ErrNotReady, "shard 1 has no leader"},
		"a live leader": {1, survey{members: members{newLeader(0, 5, restored), newLeader(0, 6)}}, errortype.ErrConflict, "live data"},
		"a leader that only another reaches": {1, survey{members: members{newLeader(0, 5, restored)}, indirectMembers: members{newLeader(0, 6)}},
			errortype.ErrConflict, "live data"},
		"two copies": {1, survey{members: members{newLeader(0, 5, restored), newLeader(0, 5, markRestored(11))}}, errortype.ErrConflict, "different copies"},
		"a discarded backup of the first shard": {2, survey{members: members{newLeader(0, 6, restored), newLeader(1, 101, recovered, active)}},
			errortype.ErrConflict, "shard 0 has version 6"},
		"a discarded backup of a further shard": {2, survey{members: members{newLeader(0, 101, recovered), newLeader(1, 6, restored)}},
			errortype.ErrConflict, "shard 1 has version 6"},
		"a backup beyond an active first shard": {2, survey{members: members{newLeader(0, 5), newLeader(1, 6, restored)}},
			errortype.ErrConflict, "shard 1 has version 6"},
		"a replaced generation": {2, survey{members: members{newLeader(0, 101, recovered), newLeader(1, 5, markRestored(8))}},
			errortype.ErrConflict, "recover force --after"},
		"a later seal": {2, survey{members: members{newLeader(0, 5, restored), newLeader(1, 5, func(m *surveyedMember) { m.Seal = 11 })}},
			errortype.ErrConflict, "recover force --after"},
		"another cluster": {2, survey{members: members{newLeader(0, 5, restored), newLeader(1, 6, func(m *surveyedMember) { m.ClusterId = "other" })}},
			errortype.ErrConflict, "different clusters"},
		"an unfinished upgrade": {2, survey{members: members{newLeader(0, 5, restored), newLeader(1, 5, func(m *surveyedMember) { m.FeatureVersion = 3 })}},
			errortype.ErrNotReady, "upgrade"},
		"a shard that would prune its archive": {2, survey{members: members{newLeader(0, 5, restored), newLeader(1, 5, func(m *surveyedMember) { m.FeatureVersion = 4 })}},
			errortype.ErrNotReady, "upgrade"},
		"no catalog": {1, survey{members: members{newLeader(0, 0, restored)}}, errortype.ErrConflict, "no shard has a catalog"},

		"a longer log":               {2, survey{members: members{newLeader(0, 5, restored), newLeader(1, 101, recovered, active)}}, nil, ""},
		"an uninvolved absent shard": {3, survey{members: members{newLeader(0, 101, recovered), newLeader(1, 5, restored)}}, nil, ""},
		"a retired leader beside the copy": {1, survey{members: members{newLeader(0, 5, restored), newLeader(0, 6, func(m *surveyedMember) { m.Retirement = "replaced" })}},
			nil, ""},
	} {
		if _, err := planActivation(test.survey, test.shardCount); !errors.Is(err, test.expectedErr) || !strings.Contains(fmt.Sprint(err), test.expectedText) {
			t.Errorf("with %s, planActivation returned %v, expected %v with %q", name, err, test.expectedErr, test.expectedText)
		}
	}
}

func TestDelayedRequestActivatesNoLaterCopy(t *testing.T) {
	plan := activationPlan{newLeader(0, 5, markRestored(11))}
	if err := plan.checkGenerations([]string{"10"}); !errors.Is(err, errortype.ErrConflict) || plan.checkGenerations([]string{"11"}) != nil {
		t.Errorf("the generation of an earlier copy returned %v, expected that only the present one passes", err)
	}
}

func TestBlindSpanStartsAtTheLaterOfTheBackupAndAnIntactShard(t *testing.T) {
	for refreshedEpoch, expected := range map[int64]int64{0: 20, 30: 30} {
		plan := activationPlan{
			newLeader(0, 5, markRestored(10), func(m *surveyedMember) { m.LostEpoch = 20 }),
			newLeader(1, 5, func(m *surveyedMember) { m.RefreshedEpoch = refreshedEpoch }),
			newLeader(2, 5, markRestored(10), func(m *surveyedMember) { m.LostEpoch = 40 }),
		}
		if first := plan.describeRestored()[0]; int64(first.BlindEpoch) != expected || first.LostEpoch != 20 {
			t.Errorf("beside a shard that was current for epoch %d, the first is %+v, expected a span from %d", refreshedEpoch, first, expected)
		}
	}
}
