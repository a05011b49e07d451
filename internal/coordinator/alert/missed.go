package alert

import (
	"maps"
	"slices"
	"strconv"
	"time"

	"github.com/cespare/xxhash/v2"
)

// This file repeats a firing that one Alertmanager has missed and another has received, to the former only.
// Such a duplicate is posted once and ends by itself, so it is never among storedState.Alerts.

// duplicateLabel has the ID of the firing that a duplicate repeats.
const duplicateLabel = "duplicate_of"

// computeReceiverKey returns the key in storedState.MissedIDs of the Alertmanager at address, which may have secrets.
func computeReceiverKey(address string) string {
	return strconv.FormatUint(xxhash.Sum64String(address), 16)
}

// listSentIDs returns the IDs of the firings that the Alertmanager with the given index is known to have received.
func (n *notifier) listSentIDs(state *storedState, index int) map[string]bool {
	isSent := map[string]bool{}
	if last := n.findDelivery(state, index); last != nil {
		for version := range last.sent {
			isSent[version.id] = true
		}
	}
	return isSent
}

// updateMissed adds deliveredIDs, which have just left UnsentIDs, to the MissedIDs of the Alertmanagers
// that lack them. It removes the firings that those have received since, or that need no notification.
func (n *notifier) updateMissed(state *storedState, deliveredIDs []string) {
	wasMissed := state.MissedIDs
	if state.MissedIDs = nil; len(wasMissed)+len(deliveredIDs) == 0 {
		return
	}
	isOwed := map[string]bool{}
	for _, alert := range state.Alerts {
		isOwed[alert.computeID()] = alert.Resolution.isOwed()
	}
	for index, address := range state.Alertmanagers {
		key, isSent, missed := computeReceiverKey(address), n.listSentIDs(state, index), map[string]bool{}
		for _, id := range slices.AppendSeq(slices.Clone(deliveredIDs), maps.Keys(wasMissed[key])) {
			if isOwed[id] && !isSent[id] {
				missed[id] = true
			}
		}
		if len(missed) > 0 {
			if state.MissedIDs == nil {
				state.MissedIDs = map[string]map[string]bool{}
			}
			state.MissedIDs[key] = missed
		}
	}
}

// isUndelivered reports whether some Alertmanager is not known to have received the firing with id.
func (s *storedState) isUndelivered(id string) bool {
	for _, missed := range s.MissedIDs {
		if missed[id] {
			return true
		}
	}
	return s.UnsentIDs[id]
}

// listDuplicates returns a late alert for each of alerts that has ended without the Alertmanager
// with the given index having received it. That has the rates at which it fired. alerts must have their IDs.
func (n *notifier) listDuplicates(state *storedState, index int, alerts []Alert, now time.Time) (duplicates []Alert) {
	isMissed := state.MissedIDs[computeReceiverKey(state.Alertmanagers[index])]
	if len(isMissed) == 0 {
		return nil
	}
	isSent := n.listSentIDs(state, index)
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, alert := range alerts {
		if alert.IsFiring() || !isMissed[alert.ID] || isSent[alert.ID] {
			continue
		}
		if f := n.firings[alert.ID]; f != nil {
			alert = f.record
		}
		alert.Labels = maps.Clone(alert.Labels)
		alert.Labels[lateLabel], alert.Labels[duplicateLabel] = "true", alert.ID
		alert.NoticedAt, alert.Resolution, alert.ResolvedAt, alert.isDuplicate = now, "", time.Time{}, true
		duplicates = append(duplicates, alert)
	}
	return duplicates
}
