package report

import (
	"testing"

	"github.com/rivermark/sketchmon/internal/stats/query"
)

func TestTrafficThatTheRankingLackedMayBeAnOmittedKey(t *testing.T) {
	ranking := &query.Answer{Total: 30, Results: []query.Result{{Estimate: 20}, {Estimate: 10}}}
	for limit, expected := range map[int]float64{2: 980, 3: 970} {
		if actual := findMaxOmitted(ranking, &query.Answer{Total: 1000}, limit); actual != expected {
			t.Errorf("a ranking of up to %d rows omits at most %g, expected %g", limit, actual, expected)
		}
	}
}

func TestUncountedTrafficIsBoundedIfSamplingHasMissedTheCounted(t *testing.T) {
	answer := &query.Answer{Results: []query.Result{{Key: "tcp", Upper: 5000}}, Coverage: query.Coverage{EstimatedTrafficShare: 0.01, EdgeEpochShare: 0.01}}
	if actual := boundUncounted(answer, 0); actual < 99*5000 {
		t.Errorf("the missing 99%% have at most %g, expected at least 99 times the upper bound of 5000", actual)
	}
}

func TestKeyThatIsNoCandidateCanHaveAllUnlistedTraffic(t *testing.T) {
	ranking := &query.Answer{Total: 100, MayOmitKeys: true, RanksCandidates: true, Results: []query.Result{{Estimate: 32, Lower: 30}, {Estimate: 6, Lower: 5}}}
	if actual := findMaxOmitted(ranking, ranking, 2); actual != 65 {
		t.Errorf("an omitted key has at most %g, expected 65", actual)
	}
}

func TestLostEdgeDoesNotHideTheTrafficOfAnAddedOne(t *testing.T) {
	ranking := &query.Answer{Total: 30, Results: []query.Result{{Estimate: 20}, {Estimate: 10}}, Coverage: query.Coverage{CoveredIDs: "1-2"}}
	for coveredIDs, expected := range map[string]float64{"1": 10, "1,3": 35} {
		if actual := findMaxOmitted(ranking, &query.Answer{Total: 25, Coverage: query.Coverage{CoveredIDs: coveredIDs}}, 2); actual != expected {
			t.Errorf("in counts of the edges %s, an omitted key has at most %g, expected %g", coveredIDs, actual, expected)
		}
	}
}
