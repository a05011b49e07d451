package alert

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"
)

// A restore loses the alerts since its backup, and then only the Alertmanagers know their labels. Each post names its
// Sender, and a delivery posts the whole state. So after one, an alert that still names an earlier generation of the same
// shard is lost. A deposed leader finds none of its successor's. See journal/bugs/restore-leaves-alert-firing.md.

const (
	senderAnnotation = "sender"
	// refireTimeout, plus a rule's For, is how long a flood that goes on may take to fire its lost alert again.
	refireTimeout = time.Minute
)

// Sender identifies the state from which alerts are posted. Clusters can share an Alertmanager.
type Sender struct {
	ClusterID string
	Shard     int
	// Generation is 0 until the shard's first recovery, and rises with each.
	Generation uint64
}

func (s Sender) formatPrefix() string { return fmt.Sprintf("%s/%d/", s.ClusterID, s.Shard) }

func (s Sender) String() string { return fmt.Sprint(s.formatPrefix(), s.Generation) }

// lostSearch is the progress of resolveLost for one Alertmanager.
type lostSearch struct {
	sender             Sender
	address            string
	startedAt, retryAt time.Time
	isDone             bool
}

// isLost reports whether alert names an earlier generation of the shard, or a later one that has not posted it since
// the search began, and is misdated: a true successor's generation is in the past, and its posts follow this one's.
func (s *lostSearch) isLost(alert postableAlert) bool {
	number, isSameShard := strings.CutPrefix(alert.Annotations[senderAnnotation], s.sender.formatPrefix())
	generation, err := strconv.ParseUint(number, 10, 64)
	isAbandoned := alert.EndsAt.Before(s.startedAt.Add(alertLifetime))
	isMisdated := generation > uint64(s.startedAt.UnixNano()) || uint64(alert.EndsAt.Add(-alertLifetime).UnixNano()) < s.sender.Generation
	return isSameShard && err == nil && (generation < s.sender.Generation || generation > s.sender.Generation && isAbandoned && isMisdated)
}

// hasLostSearch reports whether resolveLost needs further deliveries.
func (m *Manager) hasLostSearch() bool {
	state, sender := m.published.Load(), m.Cluster.IdentifySender()
	for index, address := range state.Alertmanagers {
		if search := m.lostSearches[index].Load(); sender.Generation > 0 && (search == nil || search.sender != sender || search.address != address || !search.isDone) {
			return true
		}
	}
	return false
}

// resolveLost must follow a delivery of state to the Alertmanager with the given index.
func (m *Manager) resolveLost(ctx context.Context, state *storedState, index int, now time.Time) error {
	search := lostSearch{sender: m.Cluster.IdentifySender(), address: state.Alertmanagers[index], startedAt: now, retryAt: now.Add(refireTimeout)}
	if last := m.lostSearches[index].Load(); last != nil && last.sender == search.sender && last.address == search.address {
		search = *last
	}
	defer m.lostSearches[index].Store(&search)
	if search.sender.Generation == 0 || search.isDone || now.Before(search.retryAt) {
		return nil
	}
	isWaiting := false
	err := callAlertmanager(m.Dial, search.address, func(p poster) error {
		firing, err := p.fetchAlerts(ctx)
		if err != nil {
			return err
		}
		var resolutions [][]byte
		for _, lost := range firing {
			isHeld := func(rule Rule) bool {
				return rule.Name == lost.Labels["alertname"] && now.Sub(search.startedAt) < refireTimeout+time.Duration(rule.For)
			}
			switch {
			case !search.isLost(lost):
			case slices.ContainsFunc(state.Rules, isHeld):
				isWaiting = true
			default:
				lost.EndsAt, lost.Annotations["resolution"] = now, string(Unrecorded)
				lost.Annotations["summary"] += " A restore has lost this alert, and its rule has not fired it again."
				encoded, _ := json.Marshal(lost) // It was decoded from JSON.
				resolutions = append(resolutions, encoded)
			}
		}
		_, err = p.postBatches(ctx, resolutions)
		return err
	})
	search.retryAt, search.isDone = now.Add(resendInterval), err == nil && !isWaiting || now.Sub(search.startedAt) > alertLifetime
	if err != nil {
		return fmt.Errorf("resolve the alerts that a restore has lost: alertmanagers[%d] %w", index, err)
	}
	return nil
}
