package edge_test

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/edge"
	"github.com/rivermark/sketchmon/internal/setup/credential"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/ingestpb"
)

// loseJoin starts the host, and makes the roster lack its edge from second 14, with a statement of age.
func (h *joiningHost) loseJoin(age time.Duration) {
	h.start()
	h.sleepUntil(14)
	h.setAllSilent(true)
	h.change(func() { h.roster.absenceAge = age })
	h.sleepUntil(34)
}

func (h *joiningHost) expectRepeatedJoin() {
	h.t.Helper()
	h.expectLastJoin(0)
	h.change(func() {
		if join := h.roster.lastJoin; join.GetLostEdgeId() != 1 || len(h.roster.joins) != 1 {
			h.t.Errorf("the roster is %+v, expected a repetition of the only join", h.roster)
		}
	})
}

func TestHostRepeatsALostJoinAndDeliversItsSpool(t *testing.T) {
	runHost(t, func(t *testing.T, h *joiningHost) {
		h.loseJoin(time.Hour)
		h.setAllSilent(false)
		h.sleepUntil(64)
		testkit.RequireNoError(t, h.stop(false))
		h.expectRepeatedJoin()
		h.expectReasons(covered, covered, covered, covered, covered)
	})
}

// The age dates the join of a host with a wrong clock.
func TestRepeatedJoinStatesTheAgeOfTheFirstAttempt(t *testing.T) {
	runHost(t, func(t *testing.T, h *joiningHost) {
		h.sleepUntil(7)
		h.loseJoin(time.Hour)
		testkit.RequireNoError(t, h.stop(false))
		h.start()
		h.setAllSilent(false)
		var join *ingestpb.JoinRequest
		for ; join.GetLostEdgeId() == 0 && time.Since(h.firstEpoch.Start()) < time.Minute; time.Sleep(100 * time.Millisecond) {
			h.change(func() { join = h.roster.lastJoin })
		}
		start := time.Since(h.firstEpoch.Start()) - time.Duration(join.GetAgeMilliseconds())*time.Millisecond
		if start < 7*time.Second || start > 7500*time.Millisecond {
			t.Errorf("the age of the request %v dates the join %s into its epoch, expected 7s", join, start)
		}
		testkit.RequireNoError(t, h.stop(false))
	})
}

func TestLeavingHostRepeatsALostJoin(t *testing.T) {
	runHost(t, func(t *testing.T, h *joiningHost) {
		h.loseJoin(time.Hour)
		time.AfterFunc(time.Second, func() { h.setAllSilent(false) })
		testkit.RequireNoError(t, h.stop(true))
		h.expectRepeatedJoin()
		h.expectRoster(1, 3)
		if remaining, _ := filepath.Glob(filepath.Join(h.config.DataDirectory, "*.yaml")); len(remaining) > 0 {
			t.Errorf("the leave has left %q", remaining)
		}
	})
}

// A host with a leaked token or a taken name is refused despite its receipt. An end would revoke the credential that its spool needs.
func TestHostRetainsItsSpoolWhileItsRepeatedJoinIsRefused(t *testing.T) {
	runHost(t, func(t *testing.T, h *joiningHost) {
		h.loseJoin(time.Hour)
		h.change(func() { h.roster.refusesJoins = true })
		h.setAllSilent(false)
		h.sleepUntil(44)
		err := h.stop(true)
		h.expectRepeatedJoin()
		h.change(func() {
			if h.roster.refusesJoins = false; err == nil || h.roster.lastJoin.GetHasEnded() {
				t.Errorf("the leave returns %v after the request %v, expected a failure and no end", err, h.roster.lastJoin)
			}
		})
		h.start()
		h.sleepUntil(124)
		testkit.RequireNoError(t, h.stop(false))
		for _, index := range []traffic.Epoch{1, 2, 3, 4} {
			if header := h.findHeader(index); header.Edge != 1 || header.Missing != covered {
				t.Errorf("epoch %d has the header %+v, expected a whole epoch of the first edge", index, header)
			}
		}
	})
}

func TestRestartedHostRepeatsALostJoinAndDeliversItsSpool(t *testing.T) {
	runHost(t, func(t *testing.T, h *joiningHost) {
		h.loseJoin(time.Hour)
		testkit.RequireNoError(t, h.stop(false))
		h.setAllSilent(false)
		h.start()
		h.sleepUntil(64)
		testkit.RequireNoError(t, h.stop(false))
		h.expectRepeatedJoin()
		h.expectReasons(covered, covered, covered, started, covered)
	})
}

func TestStoppedHostRepeatsALostJoin(t *testing.T) {
	for name, run := range map[string]func(*testing.T, edge.Config) error{
		"before its leave":     func(t *testing.T, config edge.Config) error { return edge.Leave(t.Context(), config) },
		"after a failed start": func(t *testing.T, config edge.Config) error { return edge.Announce(t.Context(), config) },
	} {
		t.Run(name, func(t *testing.T) {
			runHost(t, func(t *testing.T, h *joiningHost) {
				h.loseJoin(time.Hour)
				testkit.RequireNoError(t, h.stop(false))
				h.setAllSilent(false)
				config := h.config
				config.Join = &h.join
				testkit.RequireNoError(t, run(t, config))
				h.expectRepeatedJoin()
			})
		})
	}
}

func TestHostWhoseEdgeMayBePrunedJoinsAsANewEdge(t *testing.T) {
	runHost(t, func(t *testing.T, h *joiningHost) {
		h.loseJoin(time.Second)
		h.setAllSilent(false)
		h.sleepUntil(74)
		testkit.RequireNoError(t, h.stop(false))
		if header := h.findHeader(6); header.Edge < 2 || header.Missing != covered {
			t.Errorf("epoch 6 has the header %+v, expected a whole epoch of a new edge", header)
		}
	})
}

func TestJoinDialsTheLearnedAddresses(t *testing.T) {
	runHost(t, func(t *testing.T, h *joiningHost) {
		h.change(func() {
			h.configuration = &ingestpb.Configuration{CoordinatorAddresses: h.config.Credential.Coordinators}
		})
		h.start()
		h.sleepUntil(14)
		testkit.RequireNoError(t, h.stop(true))
		outdated := credential.JoinToken{Token: "join", Coordinators: []string{"replaced:1"}, Authority: h.config.Credential.Authority}
		testkit.RequireNoError(t, outdated.Save(h.join.TokenFile))
		h.start()
		h.sleepUntil(34)
		testkit.RequireNoError(t, h.stop(false))
		h.expectRoster(2, 1)
	})
}
