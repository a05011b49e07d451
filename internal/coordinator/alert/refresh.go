package alert

import (
	"slices"
	"time"

	"github.com/rivermark/sketchmon/internal/coordinator/alert/evidence"
	"github.com/rivermark/sketchmon/internal/stats/signature"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// This file repeats the evidence of a firing whose first description is final. A route needs a recent proof of its own flood,
// the vector can change, and an edge whose absence has left a rule unproved can return. The baselines stay the first ones.

// refreshEpochCount is the epochs between two draws for one firing. A route's proof expires after six.
const refreshEpochCount = 2

// refresh is the progress of those draws.
type refresh struct {
	// latest is the alert's last evaluation.
	latest      Alert
	isAnnounced bool
	// refreshedEpoch is the epoch of the last draw, or 0.
	refreshedEpoch traffic.Epoch
	// harmfulVectors is as in evidence.Subject.
	harmfulVectors []string
}

func (r *refresh) updateLatest(alert Alert, rules []Rule) {
	r.latest, r.isAnnounced = alert, slices.ContainsFunc(rules, func(rule Rule) bool { return rule.Announce && rule.Name == alert.Rule })
}

// isRefreshDue reports whether the epoch of latest is to be drawn.
func (f *firing) isRefreshDue(now time.Time) bool {
	alert, current := &f.latest, f.record.Evidence
	if f.fields == nil || !f.isLoaded || current == nil || !alert.IsFiring() || alert.IsLate() || !alert.WindowEnd.IsZero() || alert.Lower <= alert.ClearBelow {
		return false
	}
	lacksEdges := current.HasVerdict(signature.Unproved) && current.Signature.Partial && now.Sub(alert.Since) < maxEvidenceAge
	return (f.isAnnounced || lacksEdges) && alert.Epoch >= max(current.Epoch, f.refreshedEpoch)+refreshEpochCount
}

// acceptRefresh reports whether the outcome has become the firing's evidence. Only a proved rule does, so that History keeps the
// description of a flood that has ended.
func (f *firing) acceptRefresh(outcome evidence.Outcome, epoch traffic.Epoch) bool {
	if f.refreshedEpoch = epoch; !outcome.HasVerdict(signature.Attack) {
		return false
	}
	outcome.Revision = f.record.Evidence.Revision + 1
	f.record.Evidence, f.isDirty = outcome.Evidence, true
	return true
}
