package model

import (
	"errors"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/rivermark/sketchmon/internal/errortype"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// expiredSuffix follows the region in the name of a token that expires during setUp.
const expiredSuffix = "-expired"

func (w *world) installToken(h *host, name string) {
	h.tokenName = name
	h.UseJoinToken(name)
}

func isRefused(h *host) bool { return strings.HasSuffix(h.tokenName, expiredSuffix) }

// resolveRefusal gives a refused host a valid token, or revokes the one that it has.
func (w *world) resolveRefusal() bool {
	h := w.pickHost(isRefused)
	if h == nil || !w.canChangeCatalog() {
		return false
	}
	if w.revokedTokens[h.tokenName] || w.random.IntN(3) > 0 {
		w.installToken(h, h.assignments[0].region)
		if !h.connectedAt.IsZero() {
			h.connectedAt = time.Now()
		}
		w.recordStep("give %s a valid token", h.Name)
		return true
	}
	must(w.Admin().RevokeJoinToken(w.t.Context(), h.tokenName, true))
	w.revokedTokens[h.tokenName] = true
	for _, other := range w.hosts {
		if other.tokenName == h.tokenName {
			other.isKnown, other.blindEpochs = false, nil
		}
	}
	w.recordStep("revoke the token %s", h.tokenName)
	return true
}

func (w *world) createToken(name, region string, lifetime time.Duration) {
	w.requireNoError(w.CreateJoinToken(name, region, lifetime))
}

// addJoiningHost returns a host that has the valid token of region, and whose edge has yet to start.
func (w *world) addJoiningHost(region string) *host {
	h := w.addHost(region, traffic.EpochAt(time.Now()))
	w.installToken(h, region)
	h.Config.Join.HasNoEarlierTraffic = w.random.IntN(4) > 0
	h.Config.Join.ShouldLeave = func() bool {
		h.mutex.Lock()
		defer h.mutex.Unlock()
		return h.shouldLeave
	}
	return h
}

func (w *world) joinHost() bool {
	region := pick(w.random, regions...)
	h := w.addJoiningHost(region)
	switch w.random.IntN(8) {
	case 2:
		w.installToken(h, region+expiredSuffix)
		h.wasRefused = true
	case 0:
		w.setEdgeNetwork(h, true)
	case 1:
		h.ClockOffset = pick(w.random, -time.Since(time.Unix(3600, 0)), -time.Minute, time.Hour)
		h.earliestEpoch = min(h.earliestEpoch, traffic.EpochAt(time.Now().Add(-traffic.ClockTolerance)))
	}
	h.startEdge()
	w.recordStep("join %s with the token %s: scale %d, counts egress %t, declared %t, cut off %t, clock offset %s",
		h.Name, h.tokenName, h.scale, h.CountsEgress, h.Config.Join.HasNoEarlierTraffic, h.IsCutOff(), h.ClockOffset)
	time.Sleep(10 * time.Millisecond)
	if !h.IsCutOff() && w.canRecordHost(h) {
		h.setKnown()
	}
	return true
}

func (w *world) shutDownHost() bool {
	h := w.pickHost(func(h *host) bool { return h.Config.Join != nil })
	if h != nil {
		w.shutDown(h)
	}
	return h != nil
}

// shutDown does not wait for the leave, which may fail.
func (w *world) shutDown(h *host) {
	h.endTraffic(true)
	w.recordStep("shut %s down, with a running edge: %t", h.Name, h.IsRunning())
	if h.IsRunning() {
		h.Interrupt()
	} else {
		h.departureEpoch = never
		h.recordStart()
		h.StartLeave()
	}
	h.connectedAt = time.Time{}
}

// crashHost ends a host's traffic and its edge, and tells nobody.
func (w *world) crashHost() bool {
	h := w.pickHost(func(*host) bool { return true })
	if h != nil {
		h.endTraffic(false)
		h.stopEdge()
		w.recordStep("crash %s", h.Name)
	}
	return h != nil
}

// removeHostAsOf states the end of a host that has crashed, or whose leave has failed.
func (w *world) removeHostAsOf() bool {
	w.updateModel()
	index := slices.IndexFunc(w.hosts, func(h *host) bool {
		return !h.IsRunning() && h.id != 0 && !h.hasLeft && !h.isRemoved && h.lastEpoch < traffic.EpochAt(time.Now())
	})
	if index < 0 || !w.isHealthy {
		return false
	}
	h := w.hosts[index]
	w.requireNoError(w.correctDate(h, "as_of", h.lastEpoch+1))
	h.isRemoved, h.isEndCorrected = true, true
	h.latestEpoch = max(h.lastEpoch, h.firstEpoch-1)
	w.recordStep("remove %s as of the end of epoch %d", h.Name, h.lastEpoch)
	return true
}

// correctStart states that a host's traffic began earlier or later than it joined.
func (w *world) correctStart() bool {
	w.updateModel()
	h := w.pickHost(func(h *host) bool { return isEnrolled(h) && h.Config.Join != nil && h.earliestEpoch == h.firstEpoch })
	if h == nil || !w.isHealthy {
		return false
	}
	firstEpoch := min(h.firstEpoch+pick[traffic.Epoch](w.random, -7, -1, 1, 2), traffic.EpochAt(time.Now()))
	err := w.correctDate(h, "since", firstEpoch)
	w.recordStep("update %s since epoch %d: %v", h.Name, firstEpoch, err)
	if firstEpoch > h.firstEpoch && errors.Is(err, errortype.ErrConflict) {
		return true // The cluster has a summary of an earlier epoch.
	}
	w.requireNoError(err)
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.earliestEpoch, h.firstEpoch, h.isStartCorrected = firstEpoch, firstEpoch, true
	return true
}

// drainShard ends every host of the last shard.
func (w *world) drainShard() bool {
	if len(w.regionShards) == 1 || !w.canChangeCatalog() {
		return false
	}
	for {
		h := w.pickHost(func(h *host) bool { return isEnrolled(h) && w.findShard(h) == len(w.Shards)-1 })
		switch {
		case h == nil:
			return true
		case h.Config.Join != nil:
			w.shutDown(h)
		default:
			w.remove(h)
		}
	}
}

// correctDate states the start of epoch as the parameter "since" or "as_of" of h.
func (w *world) correctDate(h *host, parameter string, epoch traffic.Epoch) error {
	return w.Admin().CorrectDates(w.t.Context(), []string{h.Name}, url.Values{parameter: {formatTime(epoch.Start())}})
}

func formatTime(t time.Time) string { return t.UTC().Format(time.RFC3339) }
