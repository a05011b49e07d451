//go:build linux

package faults

import (
	"slices"
	"time"

	"github.com/rivermark/sketchmon/internal/lab/audit"
	"github.com/rivermark/sketchmon/proto/ingestpb"
)

// findOwner returns the shard that stores a summary. moveRegionsAndBack lends a region to the next shard.
func (c *checker) findOwner(id summaryID) int {
	edgeIndex := int(id.edge - 1)
	isLent := slices.ContainsFunc(c.record.regionMoves, func(move regionMove) bool {
		return move.region == c.workload.Edges[edgeIndex].Region && move.firstEpoch <= id.epoch && id.epoch < move.endEpoch
	})
	if isLent {
		return (c.findShard(edgeIndex) + 1) % c.shardCount
	}
	return c.findShard(edgeIndex)
}

// isLostBetween reports whether a rollback of shard that has begun before end may have lost what was stored at storedAt.
func (c *checker) isLostBetween(shard int, storedAt, end time.Time) bool {
	return slices.ContainsFunc(c.record.rollbacks, func(r rollback) bool {
		return storedAt.After(r.lossStart) && storedAt.Before(r.restartedAt) && end.After(r.stoppedAt) && r.shard == shard
	})
}

// checkAcceptances requires a rollback between any two acceptances of a summary, and a refill after each rollback that may have lost it.
func (c *checker) checkAcceptances(h *summaryHistory) {
	var acceptedTimes []time.Time
	owner := -1
	if len(c.record.rollbacks) > 0 && len(h.events) > 0 {
		owner = c.findOwner(h.id)
	}
	var lastStoredAt time.Time
	for _, event := range h.events {
		if event.Outcome == ingestpb.Acknowledgement_OUTCOME_ACCEPTED {
			acceptedTimes = append(acceptedTimes, event.Time)
		}
		if event.isStored() && event.Time.After(lastStoredAt) {
			lastStoredAt = event.Time
		}
	}
	slices.SortFunc(acceptedTimes, time.Time.Compare)
	for index := 1; index < len(acceptedTimes); index++ {
		if c.counts["summaries refilled"]++; !c.isLostBetween(owner, acceptedTimes[index-1], acceptedTimes[index]) {
			c.addViolation(audit.CountedOnce, "a summary was accepted as new more than once: %s", h)
		}
	}
	if c.isLostBetween(owner, lastStoredAt, time.Now()) {
		c.addViolation(audit.Durable, "a summary was not sent again after a rollback: %s", h)
	}
}
