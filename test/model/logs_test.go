package model

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/rivermark/sketchmon/internal/testcluster"
)

// This file checks the invariant: every active shard holds an unaltered prefix of one catalog log.

// checkLogs compares the log of each active shard that replies with w.log, which it extends.
func (w *world) checkLogs() {
	for shard := range w.Shards {
		log, err := w.ReadShardLog(shard)
		faults := &w.faults[shard]
		if err != nil {
			if w.isUp(shard, recoveryTime) {
				w.reportFailure("log", errors.New("an active shard does not reply"), "shard %d: %v", shard, err)
			}
			continue
		}
		w.answerCounts["log"]++
		if !faults.log.IsPrefixOf(log) {
			w.reportFailure("log", errors.New("a shard has lost or altered entries without a restore"), "shard %d: %v", shard, log.CheckNoFork(faults.log))
		}
		if faults.log = log; faults.isCopy {
			continue
		}
		if err := w.log.CheckNoFork(log); err != nil {
			w.reportFailure("log", errors.New("an active shard holds no prefix of the log"), "shard %d: %v", shard, err)
		}
		w.log = testcluster.FindLongestLog(w.log, log)
	}
}

// waitForLogs returns once shards, which run, have elected their leaders, and checkLogs has read their logs.
func (w *world) waitForLogs(shards []int) {
	deadline := time.Now().Add(recoveryTime)
	for _, shard := range shards {
		for _, err := w.ReadShardLog(shard); err != nil; _, err = w.ReadShardLog(shard) {
			if time.Sleep(500 * time.Millisecond); time.Now().After(deadline) {
				w.requireNoError(fmt.Errorf("shard %d has no leader: %w", shard, err))
			}
		}
	}
	w.checkLogs()
}

// listForkedShards returns the copies among shards whose log and that of another have forked.
func (w *world) listForkedShards(shards []int) []int {
	return filter(shards, func(shard int) bool {
		return w.faults[shard].isCopy && slices.ContainsFunc(shards, func(other int) bool {
			return w.faults[shard].log.CheckNoFork(w.faults[other].log) != nil
		})
	})
}

// adoptLongestLog follows the activation of shard 0, which must continue every log that checkLogs has read just before.
func (w *world) adoptLongestLog() {
	activated, err := w.ReadShardLog(0)
	w.requireNoError(err)
	for shard, faults := range w.faults {
		if !faults.log.IsPrefixOf(activated) {
			w.reportFailure("log", errors.New("the activation has dropped entries that a shard had"), "shard %d: %v", shard, activated.CheckNoFork(faults.log))
		}
	}
	if !w.log.IsPrefixOf(activated) {
		w.hasLostChanges = true
		w.answerCounts["activations that lose changes"]++
	}
	w.answerCounts["activations of shard 0"]++
	w.log = activated
}
