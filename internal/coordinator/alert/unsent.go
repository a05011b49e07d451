package alert

import (
	"maps"
	"slices"
	"time"
)

// This file repeats, as a late alert, a firing that has ended before any Alertmanager received it.
// Alertmanager never notifies of an alert that it first receives as resolved.

// repeatLabel has the ID of the repeated firing, if Alertmanager may have notified of the late alert's other labels.
const repeatLabel = "repeat_of"

// markUnsent must be called for each alert that fires, and for each late one that is renewed.
func (s *storedState) markUnsent(alert Alert) {
	if len(s.Alertmanagers) == 0 {
		return
	}
	if s.UnsentIDs == nil {
		s.UnsentIDs = map[string]bool{}
	}
	s.UnsentIDs[alert.computeID()] = true
}

// isAwaitingDelivery reports whether a late alert must outlast lateAlertDuration.
func (s *storedState) isAwaitingDelivery(alert Alert, now time.Time) bool {
	return s.UnsentIDs[alert.computeID()] && now.Sub(alert.NoticedAt) < alertLifetime
}

// firingVersion identifies a firing, and the renewal of a late one.
type firingVersion struct {
	id        string
	noticedAt time.Time
}

func (a Alert) buildFiringVersion() firingVersion {
	if a.isDuplicate {
		return firingVersion{id: a.ID}
	}
	return firingVersion{a.computeID(), a.NoticedAt.UTC()}
}

// extendSent returns the field sent of the attempt to deliver state that follows d, which may be nil.
func (d *delivery) extendSent(state *storedState, accepted []Alert) map[firingVersion]bool {
	sent := map[firingVersion]bool{}
	if d != nil {
		for version := range d.sent {
			if state.isUndelivered(version.id) {
				sent[version] = true
			}
		}
	}
	for _, alert := range accepted {
		if alert.IsFiring() {
			sent[alert.buildFiringVersion()] = true
		}
	}
	return sent
}

// collectSent returns the firings that some Alertmanager has received.
func (n *notifier) collectSent() map[firingVersion]bool {
	isSent := map[firingVersion]bool{}
	for index := range n.delivered {
		if last := n.delivered[index].Load(); last != nil {
			maps.Copy(isSent, last.sent)
		}
	}
	return isSent
}

// updateUnsent removes the firings that were delivered or have ended from state.UnsentIDs, and repeats the latter.
// It returns the IDs of the former.
func (m *Manager) updateUnsent(state *storedState, now time.Time) (deliveredIDs []string) {
	wasUnsent := state.UnsentIDs
	if state.UnsentIDs = nil; len(wasUnsent) == 0 {
		return nil
	}
	isSent := m.collectSent()
	var ended []Alert
	for position, alert := range state.Alerts {
		switch version := alert.buildFiringVersion(); {
		case !wasUnsent[version.id]:
		case isSent[version]:
			if deliveredIDs = append(deliveredIDs, version.id); alert.IsLate() && alert.IsFiring() {
				state.Alerts[position].NoticedAt = now
			}
		case alert.IsFiring(), m.isAwaitingRecord(version.id):
			state.markUnsent(alert)
		case !alert.IsLate() && alert.Resolution.isOwed():
			ended = append(ended, alert)
		}
	}
	for _, alert := range ended {
		m.repeatFiring(state, alert, now)
	}
	return deliveredIDs
}

// isAwaitingRecord reports whether a new leader has yet to try to load the rates at which the firing with id has fired.
func (m *Manager) isAwaitingRecord(id string) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.firings[id] != nil && m.firings[id].isInherited
}

// repeatFiring fires a late alert with the rates at which ended has fired.
func (n *notifier) repeatFiring(state *storedState, ended Alert, now time.Time) {
	n.mutex.Lock()
	if f := n.firings[ended.computeID()]; f != nil {
		ended = f.record
	}
	n.mutex.Unlock()
	ended.Labels = state.chooseRepeatLabels(ended)
	ended.ID, ended.Evidence, ended.Resolution, ended.ResolvedAt = "", nil, "", time.Time{}
	if index := slices.IndexFunc(state.Rules, func(rule Rule) bool { return rule.Name == ended.Rule }); index >= 0 {
		evaluator{state: state, rule: state.Rules[index]}.storeLate(ended, now)
	}
}

// chooseRepeatLabels returns the labels of the key's late alert that awaits its delivery, or else labels that none of its late alerts has.
func (s *storedState) chooseRepeatLabels(ended Alert) map[string]string {
	labels := maps.Clone(ended.Labels)
	for _, position := range s.findIndex(ended.Rule).byKey[ended.FormatSubject()] {
		switch other := s.Alerts[position]; {
		case !other.IsLate() || other.IsLoss() != ended.IsLoss():
		case other.IsFiring() && s.UnsentIDs[other.computeID()]:
			return maps.Clone(other.Labels)
		default:
			labels[repeatLabel] = ended.computeID()
		}
	}
	return labels
}
