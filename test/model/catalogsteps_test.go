package model

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/errortype"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// canChangeCatalog reports whether an admin call must succeed. The model then has every move.
func (w *world) canChangeCatalog() bool {
	isUp := w.isUp(0, 5*time.Second) && (!w.isUnconfirmed || w.isFirstShardRepaired)
	if isUp && w.undecidedMove != nil {
		w.readMoves()
	}
	return isUp
}

// pickHost returns a random host that has traffic and satisfies isEligible, or nil.
func (w *world) pickHost(isEligible func(*host) bool) *host {
	eligible := filter(w.hosts, func(h *host) bool {
		h.mutex.Lock()
		defer h.mutex.Unlock()
		return h.lastEpoch == never && isEligible(h)
	})
	if len(eligible) == 0 {
		return nil
	}
	return pick(w.random, eligible...)
}

func isEnrolled(h *host) bool { return h.id != 0 }

func (w *world) setCustomers() bool {
	if !w.canChangeCatalog() {
		return false
	}
	customers := &customerMap{prefixCount: flowCount + len(w.customerMaps)}
	for index := range customers.names {
		customers.names[index] = pick(w.random, append([]string{""}, customerNames...)...)
	}
	change, err := w.Admin().ChangeCustomers(w.t.Context(), customers.encodeCSV(), api.CustomerMapOptions{IsConfirmed: true})
	w.requireNoError(err)
	customers.firstEpoch, customers.digest = change.FirstEpoch, change.Digest
	w.lastChangeEpoch = max(w.lastChangeEpoch, change.FirstEpoch)
	w.customerMaps = append(w.customerMaps, customers)
	customers.madeAt, customers.copiedEpoch = time.Now(), never
	w.recordStep("set the customers %q from epoch %d", customers.names, customers.firstEpoch)
	return true
}

// addHost returns a host whose traffic begins in firstEpoch. It may have the name of one that is gone.
func (w *world) addHost(region string, firstEpoch traffic.Epoch) *host {
	h := &host{
		Host:          w.NewHost(fmt.Sprint("host-", len(w.hosts))),
		scale:         pick[uint64](w.random, 1, 1, 2, 40),
		earliestEpoch: firstEpoch,
		firstEpoch:    firstEpoch,
		lastEpoch:     never,
		latestEpoch:   never,
		floodEndEpoch: w.floodEndEpoch,
		assignments:   []assignment{{region: region}},
		joinedAt:      time.Now(),
		isCovered:     map[traffic.Epoch]bool{},
		measured:      map[traffic.Epoch]int{},
		recounted:     map[traffic.Epoch]int{},
	}
	h.CountsEgress = w.random.IntN(3) > 0
	mayReuseName := w.random.IntN(3) > 0
	for _, earlier := range w.hosts {
		earlier.mutex.Lock()
		isReused := slices.ContainsFunc(w.hosts[earlier.Index+1:], func(later *host) bool { return later.Name == earlier.Name })
		if mayReuseName && earlier.hasLeft && !earlier.mayLackEnd && earlier.id != 0 && !isReused && w.isHealthy && earlier.findAssignment(never).region == region {
			h.Name = earlier.Name
			// A name that was removed lately may be expected from that removal.
			h.earliestEpoch = min(earlier.lastEpoch+1, firstEpoch)
		}
		earlier.mutex.Unlock()
	}
	h.observeEdge()
	w.allowEarlyStart(h)
	w.hosts = append(w.hosts, h)
	return h
}

func (w *world) enrollHost() bool {
	if !w.canChangeCatalog() {
		return false
	}
	w.enrollInRegion(pick(w.random, regions...))
	return true
}

func (w *world) enrollInRegion(region string) {
	h := w.addHost(region, traffic.EpochAt(time.Now())+1)
	h.assignments[0].isIngressOnly = !h.CountsEgress && w.random.IntN(4) > 0
	w.enrollNewHost(h)
}

func (w *world) enrollNewHost(h *host) {
	region := h.assignments[0].region
	request := api.NewEdge{Region: region, Shard: new(w.findRegionShard(region, never))}
	if h.assignments[0].isIngressOnly {
		request.Directions = request.Directions.With(traffic.Ingress)
	}
	w.requireNoError(h.Enroll(request))
	h.id = h.ReadID()
	h.setKnown()
	h.startEdge()
	w.recordStep("enroll %s in %s: scale %d, counts egress %t, ingress only %t", h.Name, region, h.scale, h.CountsEgress, h.assignments[0].isIngressOnly)
}

// assignHost changes a host's region or directions from the next epoch. That needs its owner, and otherwise changes nothing.
func (w *world) assignHost(h *host, edit func(*assignment, *api.EdgeUpdate)) bool {
	if h == nil || !w.canChangeCatalog() {
		return false
	}
	next := h.findAssignment(never)
	next.firstEpoch = traffic.EpochAt(time.Now()) + 1
	update := api.EdgeUpdate{Name: h.Name}
	edit(&next, &update)
	// An update follows the moves of both regions.
	for _, moved := range slices.Concat(w.moves[next.region], w.moves[h.findAssignment(never).region]) {
		next.firstEpoch = max(next.firstEpoch, moved.firstEpoch)
	}
	mustSucceed := w.areConnected(w.listShardsOfHost(h), recoveryTime)
	updated, err := w.Admin().UpdateEdges(w.t.Context(), []api.EdgeUpdate{update})
	w.recordStep("update %s: region %s, ingress only %t: %v", h.Name, next.region, next.isIngressOnly, err)
	if !mustSucceed && errors.Is(err, errortype.ErrShardUnconfirmed) {
		return true
	}
	w.requireNoError(err)
	latestEpoch := max(next.firstEpoch, traffic.EpochAt(time.Now())+1)
	actual, earliestEpoch := updated[0].FirstEpoch, next.firstEpoch
	if w.isUnconfirmed && update.Region != "" {
		earliestEpoch = min(earliestEpoch, w.findOpenSpanStart())
	}
	if actual < earliestEpoch || actual > latestEpoch {
		w.requireNoError(fmt.Errorf("the update applies from epoch %d, expected %d to %d", actual, earliestEpoch, latestEpoch))
	}
	// The cluster takes it for a repetition. The truth keeps its date, so the earlier epochs must stay marked, even if nothing was lost.
	if actual < next.firstEpoch {
		w.blindSpans = append(w.blindSpans, blindSpan{0, actual, latestEpoch - 1})
	}
	next.firstEpoch = max(next.firstEpoch, actual)
	h.assignments = append(h.assignments, next)
	return true
}

func (w *world) moveHost() bool {
	h := w.pickHost(isEnrolled)
	if h == nil || !w.canChangeCatalog() {
		return false
	}
	others := filter(regions, func(region string) bool {
		return region != h.findAssignment(never).region && w.findRegionShard(region, never) == w.findShard(h)
	})
	return len(others) > 0 && w.assignHost(h, func(next *assignment, update *api.EdgeUpdate) {
		next.region = pick(w.random, others...)
		update.Region = next.region
	})
}

func (w *world) declareDirections() bool {
	return w.toggleDirections(w.pickHost(func(h *host) bool { return isEnrolled(h) && !h.CountsEgress }))
}

func (w *world) toggleDirections(h *host) bool {
	return w.assignHost(h, func(next *assignment, update *api.EdgeUpdate) {
		next.isIngressOnly = !next.isIngressOnly
		update.Directions = next.listDirections()
	})
}

// endTraffic makes the current epoch the host's last.
func (h *host) endTraffic(shouldLeave bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.lastEpoch = traffic.EpochAt(time.Now())
	h.shouldLeave = shouldLeave
}

func (w *world) removeHost() bool {
	h := w.pickHost(isEnrolled)
	if h == nil || !w.canChangeCatalog() {
		return false
	}
	w.remove(h)
	return true
}

func (w *world) remove(h *host) {
	h.endTraffic(false)
	h.isRemoved = true
	if h.Config.Join != nil {
		h.stopEdge() // It would join again.
	}
	w.requireNoError(w.Admin().RemoveEdges(w.t.Context(), []string{h.Name}))
	w.recordStep("remove %s", h.Name)
}

// rotateCredential restarts a running edge with its new credential.
func (w *world) rotateCredential() bool {
	h := w.pickHost(func(h *host) bool { return h.Config.Join == nil })
	if h == nil || !w.canChangeCatalog() {
		return false
	}
	w.rotate(h)
	return true
}

func (w *world) rotate(h *host) {
	wasRunning := h.IsRunning()
	h.stopEdge()
	w.requireNoError(h.Rotate())
	h.isRotated = true
	if wasRunning {
		h.startEdge()
	}
	w.recordStep("rotate the credential of %s", h.Name)
}
