package edge_test

import (
	"cmp"
	"context"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/rivermark/sketchmon/internal/edge"
	"github.com/rivermark/sketchmon/internal/edge/meter"
	"github.com/rivermark/sketchmon/internal/setup/credential"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/ingestpb"
)

const absent = traffic.ReasonNoSummary

// mockRoster records joins and leaves. The fixture's mutex protects it.
type mockRoster struct {
	// joins holds the first request of each host, in the order of the IDs.
	joins      []*ingestpb.JoinRequest
	lastJoin   *ingestpb.JoinRequest
	lastEpochs []traffic.Epoch
	// isDown makes losesReplies apply to the request of a host that has ended too.
	isDown bool
	// losesReplies makes each call fail after it took effect.
	losesReplies bool
	// firstEndEpoch, unless 0, is the epoch from which the first edge is removed.
	firstEndEpoch traffic.Epoch
	// absenceAge, unless 0, is the age of the statement that the roster lacks the first edge. Its repeated join ends that.
	absenceAge time.Duration
	// refusesJoins refuses every join of a host that has not ended.
	refusesJoins bool
}

func (m *mockCoordinator) Join(_ context.Context, request *ingestpb.JoinRequest) (*ingestpb.JoinResponse, error) {
	m.fixture.mutex.Lock()
	defer m.fixture.mutex.Unlock()
	roster := &m.fixture.roster
	if roster.refusesJoins && !request.GetHasEnded() {
		roster.lastJoin = request
		return nil, status.Error(codes.PermissionDenied, "the token has expired")
	}
	if id := m.fixture.formatJoinID(request.GetTokenHash()); id == "" {
		roster.joins = append(roster.joins, request)
	} else if err := m.fixture.checkRemoval(id, codes.PermissionDenied); err != nil {
		return nil, err
	}
	if roster.lastJoin = request; request.GetLostEdgeId() == 1 {
		roster.absenceAge = 0
	}
	if request.GetHasEnded() && !roster.isDown {
		return &ingestpb.JoinResponse{HasEnded: true}, nil
	}
	if roster.losesReplies {
		return nil, status.Error(codes.Unavailable, "the reply is lost")
	}
	return &ingestpb.JoinResponse{EdgeId: uint32(len(roster.joins)), CoordinatorAddresses: m.fixture.config.Credential.Coordinators}, nil
}

func (m *mockCoordinator) Leave(_ context.Context, request *ingestpb.LeaveRequest) (*ingestpb.LeaveResponse, error) {
	f := m.fixture
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.roster.losesReplies {
		return nil, status.Error(codes.Unavailable, "the request is lost")
	}
	lastEpoch := cmp.Or(traffic.Epoch(request.GetLastEpoch()), traffic.EpochAt(time.Now()))
	f.roster.lastEpochs = slices.Compact(append(f.roster.lastEpochs, lastEpoch-f.firstEpoch))
	return &ingestpb.LeaveResponse{}, nil
}

// joiningHost starts edges that share a data directory.
type joiningHost struct {
	*fixture
	join  edge.JoinConfig
	input *meter.Meter
	// readyDelay is the time from the last start until OnReady.
	readyDelay atomic.Int64
	// stop returns the result of Run.
	stop func(isLeaving bool) error
}

func runHost(t *testing.T, test func(*testing.T, *joiningHost)) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.stopEdge()
		f.stopEdge = func() {}
		f.change(func() { f.configuration, f.plan = &ingestpb.Configuration{}, encodePlan(joiningWeight, 1e6) })
		h := &joiningHost{fixture: f, join: edge.JoinConfig{TokenFile: filepath.Join(t.TempDir(), "token.yaml"), HasNoEarlierTraffic: true}}
		token := credential.JoinToken{Token: "join", Coordinators: f.config.Credential.Coordinators, Authority: f.config.Credential.Authority}
		testkit.RequireNoError(t, token.Save(h.join.TokenFile))
		test(t, h)
	})
}

func (h *joiningHost) start() {
	var isLeaving atomic.Bool
	config := h.config
	startTime := time.Now()
	config.Join = new(h.join)
	config.Join.ShouldLeave = isLeaving.Load
	config.OnReady = func() { h.readyDelay.Store(int64(time.Since(startTime))) }
	h.input = meter.New(1514)
	ctx, cancel := context.WithCancel(h.t.Context())
	result := make(chan error)
	go func() { result <- edge.Run(ctx, config, h.input) }()
	h.stop = func(shouldLeave bool) error {
		isLeaving.Store(shouldLeave)
		cancel()
		return <-result
	}
}

func (h *joiningHost) setLosesReplies(losesReplies bool) {
	h.change(func() { h.roster.losesReplies = losesReplies })
}

func (h *joiningHost) expectRoster(joinCount int, lastEpochs ...traffic.Epoch) {
	h.t.Helper()
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if len(h.roster.joins) != joinCount || !slices.Equal(h.roster.lastEpochs, lastEpochs) {
		h.t.Errorf("the roster is %+v, expected %d joins and leaves after %v", h.roster, joinCount, lastEpochs)
	}
}

func TestFirstEpochOfJoiningEdge(t *testing.T) {
	for name, test := range map[string]struct {
		isDeclared, hasEarlyPacket  bool
		startSeconds, joinedSeconds float64
		expected                    []traffic.Reason
	}{
		"declared":                    {true, false, 4, 4, []traffic.Reason{covered, covered, covered}},
		"not declared":                {false, false, 4, 4, []traffic.Reason{started, covered, covered}},
		"across a boundary":           {true, false, 9.5, 10.2, []traffic.Reason{covered, covered, covered}},
		"not declared, in the next":   {false, false, 9.5, 10.2, []traffic.Reason{absent, started, covered}},
		"after the ready timeout":     {true, false, 6, 12, []traffic.Reason{started, started, covered}},
		"two epochs later":            {true, false, 4, 21, []traffic.Reason{absent, absent, started}},
		"with a packet before counts": {true, true, 9.5, 10.2, []traffic.Reason{traffic.ReasonPaused, covered, covered}},
	} {
		t.Run(name, func(t *testing.T) {
			runHost(t, func(t *testing.T, h *joiningHost) {
				h.join.HasNoEarlierTraffic = test.isDeclared
				h.setLosesReplies(test.joinedSeconds > test.startSeconds)
				h.sleepUntil(test.startSeconds)
				h.start()
				if test.hasEarlyPacket {
					h.input.NewWorker().Begin(h.firstEpoch)
				}
				h.sleepUntil(test.joinedSeconds)
				h.setLosesReplies(false)
				h.sleepUntil(35)
				testkit.RequireNoError(t, h.stop(false))
				h.expectReasons(test.expected...)
				h.expectRoster(1)
				if delay := time.Duration(h.readyDelay.Load()); delay > 5*time.Second || h.roster.joins[0].GetFirstEpoch() != int64(h.firstEpoch) {
					t.Errorf("the edge was ready after %s with %v, expected at most 5s and the epoch of its start", delay, h.roster.joins[0])
				}
			})
		})
	}
}

func TestRestartRepeatsJoinAndVoidsDeclaration(t *testing.T) {
	runHost(t, func(t *testing.T, h *joiningHost) {
		h.setLosesReplies(true)
		h.start()
		h.sleepUntil(12)
		if err := h.stop(false); err == nil {
			t.Error("Run returned nil, expected the unfinished join")
		}
		h.setLosesReplies(false)
		h.start()
		h.sleepUntil(35)
		testkit.RequireNoError(t, h.stop(false))
		h.start()
		h.sleepUntil(55)
		testkit.RequireNoError(t, h.stop(false))
		h.expectReasons(absent, started, covered, started, covered)
		h.expectRoster(1)
	})
}

func TestLeaveSealsLastEpoch(t *testing.T) {
	runHost(t, func(t *testing.T, h *joiningHost) {
		h.start()
		h.sleepUntil(14)
		testkit.RequireNoError(t, h.stop(true))
		h.expectRoster(1, 1)
		h.sleepUntil(33)
		h.start()
		h.sleepUntil(40)
		testkit.RequireNoError(t, h.stop(true))
		h.expectReasons(covered, covered, absent, covered, covered, absent)
		h.expectRoster(2, 1, 4)
	})
}

func TestLeaveThatDoesNotArrive(t *testing.T) {
	for name, test := range map[string]struct {
		cause      func(*joiningHost, bool)
		joinCount  int
		lastEpochs []traffic.Epoch
	}{
		"the spool is undelivered, and the same edge resumes": {func(h *joiningHost, isSet bool) { h.setAllSilent(isSet) }, 1, nil},
		"the leave is lost, and the next edge sends it":       {(*joiningHost).setLosesReplies, 2, []traffic.Epoch{1}},
	} {
		t.Run(name, func(t *testing.T) {
			runHost(t, func(t *testing.T, h *joiningHost) {
				h.start()
				h.sleepUntil(12)
				test.cause(h, true)
				h.sleepUntil(14)
				if err := h.stop(true); err == nil {
					t.Error("Run returned nil, expected the failed leave")
				}
				h.expectRoster(1)
				test.cause(h, false)
				h.start()
				h.sleepUntil(100)
				testkit.RequireNoError(t, h.stop(false))
				h.expectRoster(test.joinCount, test.lastEpochs...)
			})
		})
	}
}

func TestCoordinatorDatesLeaveOfHostWhoseClockIsBehind(t *testing.T) {
	runHost(t, func(t *testing.T, h *joiningHost) {
		h.start()
		h.sleepUntil(12)
		h.clockOffset.Store(int64(-time.Minute))
		h.sleepUntil(14)
		testkit.RequireNoError(t, h.stop(true))
		h.expectRoster(1, traffic.EpochAt(time.Now())-h.firstEpoch)
	})
}

func TestJoinStatesItsMonotonicAge(t *testing.T) {
	runHost(t, func(t *testing.T, h *joiningHost) {
		h.setLosesReplies(true)
		h.clockOffset.Store(int64(-time.Hour))
		startTime := time.Now()
		h.start()
		h.sleepUntil(12)
		_ = h.stop(false)
		h.clockOffset.Store(0)
		h.setLosesReplies(false)
		expected := time.Since(startTime).Milliseconds()
		h.start()
		h.sleepUntil(13)
		testkit.RequireNoError(t, h.stop(false))
		if request := h.roster.lastJoin; request.GetAgeMilliseconds() != expected || !request.GetIsAgeExact() {
			t.Errorf("after a restart and a clock step the request is %v, expected an exact age of %d ms", request, expected)
		}
	})
}

func TestHostThatStopsAtOnceIsKnown(t *testing.T) {
	runHost(t, func(t *testing.T, h *joiningHost) {
		h.start()
		testkit.RequireNoError(t, h.stop(true))
		h.expectRoster(1, 0)
	})
}

func TestHostShutsDownWhileItsJoinIsPending(t *testing.T) {
	for _, isDown := range []bool{false, true} {
		runHost(t, func(t *testing.T, h *joiningHost) {
			h.change(func() { h.roster.losesReplies, h.roster.isDown = true, isDown })
			h.start()
			h.sleepUntil(12)
			err := h.stop(true)
			h.mutex.Lock()
			lastJoin := h.roster.lastJoin
			h.mutex.Unlock()
			if (err != nil) != isDown || !lastJoin.GetHasEnded() {
				t.Errorf("Run returned %v after the request %v, expected the host's end, and an error: %t", err, lastJoin, isDown)
			}
			// The next boot is another edge, and sends an end that did not arrive.
			h.change(func() { h.roster.losesReplies, h.roster.isDown = false, false })
			h.start()
			h.sleepUntil(100)
			testkit.RequireNoError(t, h.stop(false))
			h.expectRoster(2)
			if retired, _ := filepath.Glob(filepath.Join(h.config.DataDirectory, "retired-*")); len(retired) > 0 {
				t.Errorf("%v are unsent, expected none", retired)
			}
		})
	}
}

func TestHostShutsDownAfterItsEdgeWasStopped(t *testing.T) {
	runHost(t, func(t *testing.T, h *joiningHost) {
		h.start()
		h.sleepUntil(12)
		h.setAllSilent(true)
		h.sleepUntil(24)
		testkit.RequireNoError(t, h.stop(false))
		h.setAllSilent(false)
		h.sleepUntil(53)
		config := h.config
		config.Join = &h.join
		for range 2 {
			testkit.RequireNoError(t, edge.Leave(t.Context(), config))
		}
		h.expectReasons(covered, covered, absent)
		h.expectRoster(1, 5)
	})
}

func TestNewHostThatReachesOnlyTheLeaderLeavesAtTheSecondReadingTimeout(t *testing.T) {
	runHost(t, func(t *testing.T, h *joiningHost) {
		h.bootHost()
		h.setAllSilent(true)
		h.change(func() { h.coordinators["a:1"].isSilent = false })
		h.sleepUntil(16)
		start := time.Now()
		h.start()
		time.Sleep(3 * time.Second)
		testkit.RequireNoError(t, h.stop(true))
		if duration := time.Since(start); duration < 25*time.Second || duration > 26*time.Second {
			t.Errorf("the host left %s after its start, expected 25s", duration)
		}
	})
}
