package sflow

import (
	"encoding/json"
	"fmt"
	"math"
	"net/netip"
	"slices"

	"github.com/rivermark/sketchmon/internal/traffic"
)

// The edge's shard has a copy of the roster. A data directory takes that copy once. From then on its
// roster file decides, so that an operator can still edit or delete it.

// restoredFileName is the empty file that marks a data directory which has taken the shard's copy.
const restoredFileName = "sflow-restored"

// exportRoster returns the copy for the shard, or nil until restoreRoster has succeeded in this data directory.
func (r *Receiver) exportRoster() ([]byte, error) {
	if r.rosterError != nil || !r.isRestored {
		return nil, r.rosterError
	}
	return json.Marshal(r.listEntries())
}

// restoreRoster also expects the exporters of encoded, a result of exportRoster that may be empty.
// They match by agent, since a switch can reach a new machine from another source address.
// The finished epochs before firstEpoch lack one of them.
func (r *Receiver) restoreRoster(encoded []byte) (firstEpoch traffic.Epoch, _ error) {
	var entries []rosterEntry
	if len(encoded) > 0 {
		if err := json.Unmarshal(encoded, &entries); err != nil {
			return 0, fmt.Errorf("decode the shard's copy of %s: %w", rosterFileName, err)
		}
	}
	r.awaited = slices.DeleteFunc(entries, func(entry rosterEntry) bool { return !r.isExpected(entry) })
	for _, e := range r.exporters {
		if !r.deleteAwaited(e) {
			continue
		}
		// The epoch of its first datagram lacks the time before that. If it is unfinished, it can still get a bound.
		e.wasAwaited = true
		epoch := traffic.EpochAt(e.learnedTime)
		if loss := r.losses[epoch]; loss != nil {
			loss.lateStarts[e] = e.learnedTime
		} else {
			epoch++
		}
		firstEpoch = max(firstEpoch, epoch)
	}
	r.isRestored = true
	if len(r.awaited) > 0 {
		r.isRosterChanged = true
		firstEpoch = math.MaxInt64
	}
	return firstEpoch, nil
}

// deleteAwaited deletes the entry of r.awaited that fits e best, and reports whether there was one.
func (r *Receiver) deleteAwaited(e *exporter) bool {
	hasAgent := func(entry rosterEntry) bool { return agentID{entry.Address, entry.SubAgent} == e.agent }
	index := slices.IndexFunc(r.awaited, func(entry rosterEntry) bool { return hasAgent(entry) && entry.Sender == e.sender })
	if index < 0 {
		index = slices.IndexFunc(r.awaited, hasAgent)
	}
	if index >= 0 {
		e.conflict.boundPackets = max(e.conflict.boundPackets, r.awaited[index].SharedPackets)
		r.isRosterChanged = r.isRosterChanged || e.conflict.boundPackets > 0
		r.awaited = slices.Delete(r.awaited, index, index+1)
	}
	return index >= 0
}

func (r *Receiver) isAwaited(address netip.Addr) bool {
	return slices.ContainsFunc(r.awaited, func(entry rosterEntry) bool { return entry.Address == address })
}
