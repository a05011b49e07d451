package edge_test

import (
	"bytes"
	"context"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/gofrs/flock"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/rivermark/sketchmon/internal/edge"
	"github.com/rivermark/sketchmon/internal/edge/join"
	"github.com/rivermark/sketchmon/internal/edge/meter"
	"github.com/rivermark/sketchmon/internal/setup/credential"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// checkRemoval refuses the edge with the given ID if it is the first, and removed. The fixture's mutex must be held.
func (f *fixture) checkRemoval(id string, code codes.Code) error {
	if id != "1" || f.roster.firstEndEpoch == 0 {
		return nil
	}
	return status.Error(code, credential.FormatRemoval(time.Since(f.roster.firstEndEpoch.Start())))
}

// checkCaller is checkRemoval for the edge of a stream.
func (f *fixture) checkCaller(ctx context.Context) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	id := metadata.ValueFromIncomingContext(ctx, credential.EdgeIDMetadataKey)[0]
	if id == "1" && f.roster.absenceAge != 0 {
		return status.Error(codes.Unavailable, credential.FormatAbsence(f.roster.absenceAge))
	}
	return f.checkRemoval(id, codes.Unauthenticated)
}

func (h *joiningHost) removeFirstEdge(endEpoch traffic.Epoch) {
	h.change(func() { h.roster.firstEndEpoch = h.firstEpoch + endEpoch })
}

func (h *joiningHost) expectLastJoin(expected traffic.Epoch) {
	h.t.Helper()
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if actual := traffic.Epoch(h.roster.lastJoin.GetFirstEpoch()) - h.firstEpoch; actual != expected {
		h.t.Errorf("the last join has the first epoch %d, expected %d", actual, expected)
	}
}

func TestRemovedHostJoinsAgain(t *testing.T) {
	for name, test := range map[string]struct {
		interrupt     func(*joiningHost)
		expectedJoins [][2]int64
	}{
		"from its removal, if it ran on": {func(h *joiningHost) { h.sleepUntil(43) }, [][2]int64{{0, 0}, {1, 1}, {2, 0}}},
		"from its start, if it was down": {func(h *joiningHost) {
			testkit.RequireNoError(h.t, h.stop(false))
			h.sleepUntil(43)
			h.start()
		}, [][2]int64{{0, 0}, {4, 0}}},
	} {
		t.Run(name, func(t *testing.T) {
			runHost(t, func(t *testing.T, h *joiningHost) {
				h.start()
				h.sleepUntil(14)
				h.setAllSilent(true)
				h.removeFirstEdge(2)
				test.interrupt(h)
				h.setAllSilent(false)
				h.sleepUntil(74)
				testkit.RequireNoError(t, h.stop(true))
				h.expectRoster(len(test.expectedJoins), 7)
				h.expectJoins(test.expectedJoins...)
				if header := h.findHeader(6); header.Edge < 2 || header.Missing != covered {
					t.Errorf("epoch 6 has the header %+v, expected a whole epoch of the new edge", header)
				}
			})
		})
	}
}

func TestRemovedHostShutsDownBeforeItJoinsAgain(t *testing.T) {
	runHost(t, func(t *testing.T, h *joiningHost) {
		h.start()
		h.sleepUntil(14)
		h.setLosesReplies(true)
		h.removeFirstEdge(2)
		h.sleepUntil(34)
		testkit.RequireNoError(t, h.stop(true))
		h.expectJoins([2]int64{0, 0}, [2]int64{1, 1}, [2]int64{2, 0})
		if h.expectRoster(3); !h.roster.lastJoin.GetHasEnded() || h.roster.lastJoin.GetEpochCount() > 0 {
			t.Errorf("the last request is %v, expected the host's end", h.roster.lastJoin)
		}
	})
}

func TestHostThatIsRemovedBeforeTheReplyJoinsAgain(t *testing.T) {
	runHost(t, func(t *testing.T, h *joiningHost) {
		h.setLosesReplies(true)
		h.start()
		h.sleepUntil(14)
		h.removeFirstEdge(2)
		h.setLosesReplies(false)
		h.sleepUntil(35)
		testkit.RequireNoError(t, h.stop(false))
		h.expectRoster(2)
		h.expectLastJoin(0)
	})
}

func (h *joiningHost) expectFailedStart() {
	h.t.Helper()
	config := h.config
	config.Join = &h.join
	ctx, cancel := context.WithTimeout(h.t.Context(), time.Second)
	defer cancel()
	if err := edge.Run(ctx, config, meter.New(1514)); err == nil {
		h.t.Error("Run returned nil, expected a failed start")
	}
}

// A dangling link stands for a data directory that cannot be created.
func TestHostThatCannotStoreACredentialIsKnown(t *testing.T) {
	runHost(t, func(t *testing.T, h *joiningHost) {
		h.config.DataDirectory = filepath.Join(t.TempDir(), "data")
		testkit.RequireNoError(t, os.Symlink("absent/target", h.config.DataDirectory))
		h.expectFailedStart()
		failed := h.roster.lastJoin
		testkit.RequireNoError(t, os.Remove(h.config.DataDirectory))
		h.start()
		h.sleepUntil(14)
		testkit.RequireNoError(t, h.stop(false))
		if len(failed.GetHostId()) == 0 || len(failed.GetTokenHash()) > 0 || !bytes.Equal(failed.GetHostId(), h.roster.lastJoin.GetHostId()) {
			t.Errorf("the requests are %v and %v, expected one host_id, and no token_hash in the first", failed, h.roster.lastJoin)
		}
	})
}

func TestStartThatFailsOnTheLockDatesTheJoin(t *testing.T) {
	runHost(t, func(t *testing.T, h *joiningHost) {
		lock := flock.New(filepath.Join(h.config.DataDirectory, "lock"))
		testkit.RequireNoError(t, lock.Lock())
		h.expectFailedStart()
		testkit.RequireNoError(t, lock.Close())
		h.sleepUntil(14)
		h.start()
		h.sleepUntil(35)
		testkit.RequireNoError(t, h.stop(false))
		h.expectRoster(1)
		h.expectLastJoin(0)
		h.expectReasons(absent, started, covered)
	})
}

// bootHost gives the later starts a new boot ID and uptime.
func (h *joiningHost) bootHost() {
	bootTime := time.Now()
	h.config.ReadUptime = func() join.Uptime { return join.Uptime{BootID: bootTime.String(), Elapsed: time.Since(bootTime)} }
}

// expectJoins compares the first epoch and epoch_count of each request, in ascending order.
func (h *joiningHost) expectJoins(expected ...[2]int64) {
	h.t.Helper()
	h.mutex.Lock()
	defer h.mutex.Unlock()
	var actual [][2]int64
	for _, request := range h.roster.joins {
		actual = append(actual, [2]int64{request.GetFirstEpoch() - int64(h.firstEpoch), int64(request.GetEpochCount())})
		if isPast := request.GetEpochCount() > 0; request.GetHasEnded() != isPast || isPast && len(request.GetHostId()) > 0 {
			h.t.Errorf("the request is %v, expected has_ended and no host_id with an epoch_count", request)
		}
	}
	slices.SortFunc(actual, func(a, b [2]int64) int { return slices.Compare(a[:], b[:]) })
	if !slices.Equal(actual, expected) {
		h.t.Errorf("the joins have the first epochs and epoch counts %v, expected %v", actual, expected)
	}
}

func TestRemovedHostIsExpectedFromItsFailedStart(t *testing.T) {
	for name, isAnnounced := range map[string]bool{"at once": true, "after a start, if the first reached no coordinator": false} {
		t.Run(name, func(t *testing.T) {
			runHost(t, func(t *testing.T, h *joiningHost) {
				h.bootHost()
				h.start()
				h.sleepUntil(14)
				testkit.RequireNoError(t, h.stop(false))
				config := h.config
				config.Join = &h.join
				testkit.RequireNoError(t, edge.Announce(t.Context(), config))
				h.expectJoins([2]int64{0, 0})
				h.removeFirstEdge(2)
				h.sleepUntil(44)
				testkit.RequireNoError(t, join.Client{Directory: config.DataDirectory, ReadUptime: config.ReadUptime}.RecordStart(h.firstEpoch+4))
				h.sleepUntil(64)
				if isAnnounced {
					testkit.RequireNoError(t, edge.Announce(t.Context(), config))
				} else {
					h.start()
					h.sleepUntil(68)
					testkit.RequireNoError(t, h.stop(false))
				}
				h.expectJoins([2]int64{0, 0}, [2]int64{4, 0})
			})
		})
	}
}

func TestOfflineFailedStartsOfARemovedHostOutlastARestart(t *testing.T) {
	for name, test := range map[string]struct {
		endEpoch                traffic.Epoch
		isAnnounced, isRebooted bool
		expectedJoins           [][2]int64
	}{
		"of the edge":            {2, false, false, [][2]int64{{0, 0}, {4, 0}}},
		"of the host":            {2, true, true, [][2]int64{{0, 0}, {4, 3}, {9, 0}}},
		"from its removal":       {5, true, true, [][2]int64{{0, 0}, {5, 2}, {9, 0}}},
		"not before its removal": {7, true, false, [][2]int64{{0, 0}, {9, 0}}},
	} {
		t.Run(name, func(t *testing.T) {
			runHost(t, func(t *testing.T, h *joiningHost) {
				h.bootHost()
				h.start()
				h.sleepUntil(14)
				testkit.RequireNoError(t, h.stop(false))
				h.setAllSilent(true)
				h.sleepUntil(44)
				config := h.config
				config.Join = &h.join
				join.Client{Directory: config.DataDirectory, ReadUptime: config.ReadUptime}.RecordFailedStart(h.firstEpoch + 4)
				h.sleepUntil(62)
				if test.isAnnounced {
					testkit.RequireNoError(t, edge.Announce(t.Context(), config))
					testkit.RequireNoError(t, join.Client{Directory: config.DataDirectory}.DeleteStart())
				} else {
					h.start()
					h.sleepUntil(68)
					testkit.RequireNoError(t, h.stop(false))
				}
				h.sleepUntil(94)
				h.removeFirstEdge(test.endEpoch)
				h.setAllSilent(false)
				if test.isRebooted {
					h.bootHost()
				}
				h.start()
				h.sleepUntil(124)
				testkit.RequireNoError(t, h.stop(false))
				h.expectJoins(test.expectedJoins...)
			})
		})
	}
}

func TestRemovedHostIsMissingInTheEpochsOfItsSpool(t *testing.T) {
	for name, test := range map[string]struct {
		endEpoch      traffic.Epoch
		isRebooted    bool
		expectedJoins [][2]int64
	}{
		"it runs on":                      {4, false, [][2]int64{{0, 0}, {1, 3}, {4, 0}}},
		"it is off until later":           {4, true, [][2]int64{{0, 0}, {1, 2}, {7, 0}}},
		"it is off, and removed with age": {1, true, [][2]int64{{0, 0}, {1, 2}, {7, 0}}},
	} {
		t.Run(name, func(t *testing.T) {
			runHost(t, func(t *testing.T, h *joiningHost) {
				h.bootHost()
				h.start()
				h.sleepUntil(14)
				h.setAllSilent(true)
				h.sleepUntil(34)
				if test.isRebooted {
					testkit.RequireNoError(t, h.stop(false))
				}
				h.sleepUntil(74)
				h.removeFirstEdge(test.endEpoch)
				h.setAllSilent(false)
				if test.isRebooted {
					h.bootHost()
					h.start()
				}
				h.sleepUntil(124)
				testkit.RequireNoError(t, h.stop(false))
				h.expectJoins(test.expectedJoins...)
			})
		})
	}
}

func TestLostEpochsWaitForTheJoinAndNameTheRemovedEdge(t *testing.T) {
	runHost(t, func(t *testing.T, h *joiningHost) {
		h.start()
		h.sleepUntil(14)
		h.setAllSilent(true)
		worker := h.input.NewWorker()
		worker.Begin(h.firstEpoch + 1).PacketCount = 3
		worker.End()
		h.sleepUntil(24)
		worker.Begin(h.firstEpoch + 2).PacketCount = 1
		worker.End()
		h.sleepUntil(34)
		testkit.RequireNoError(t, h.stop(false))
		h.removeFirstEdge(4)
		h.change(func() { h.roster.losesReplies = true })
		h.setAllSilent(false)
		h.sleepUntil(74)
		h.bootHost()
		h.start()
		h.sleepUntil(80)
		h.expectJoins([2]int64{0, 0}, [2]int64{7, 0})
		h.sleepUntil(94)
		h.expectJoins([2]int64{0, 0}, [2]int64{1, 2}, [2]int64{7, 0})
		testkit.RequireNoError(t, h.stop(false))
		h.change(func() {
			if id := h.roster.joins[len(h.roster.joins)-1].GetRemovedEdgeId(); id != 1 {
				t.Errorf("the last request has removed_edge_id %d, expected 1", id)
			}
			if loads := h.roster.joins[len(h.roster.joins)-1].GetLoads(); len(loads) != 1 || loads[0].GetIsEgress() || loads[0].GetPacketCount() != 3 {
				t.Errorf("the last request has the loads %v, expected the 3 packets of ingress in epoch 1", loads)
			}
		})
	})
}

func TestStartThatFailsBeforeALeaveDoesNotDateTheNextJoin(t *testing.T) {
	runHost(t, func(t *testing.T, h *joiningHost) {
		h.start()
		h.sleepUntil(14)
		h.expectFailedStart()
		h.sleepUntil(34)
		testkit.RequireNoError(t, h.stop(true))
		h.sleepUntil(54)
		h.start()
		h.sleepUntil(64)
		testkit.RequireNoError(t, h.stop(false))
		h.expectJoins([2]int64{0, 0}, [2]int64{5, 0})
	})
}

// formatJoinID returns the ID of the host of tokenHash. The fixture's mutex must be held.
func (f *fixture) formatJoinID(tokenHash []byte) string {
	for index, earlier := range f.roster.joins {
		if bytes.Equal(earlier.GetTokenHash(), tokenHash) {
			return strconv.Itoa(index + 1)
		}
	}
	return ""
}

// A directory with a file stands for a file on a read-only disk, since neither can be deleted.
func TestJoinedEdgeStartsIfItCannotDeleteAFile(t *testing.T) {
	runHost(t, func(t *testing.T, h *joiningHost) {
		testkit.RequireNoError(t, os.MkdirAll(filepath.Join(h.config.DataDirectory, "start.yaml", "file"), 0o700))
		h.start()
		h.sleepUntil(14)
		testkit.RequireNoError(t, h.stop(false))
		h.expectRoster(1)
	})
}
