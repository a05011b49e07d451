package mitigation

import (
	"cmp"
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"strings"
	"time"

	"github.com/rivermark/sketchmon/internal/coordinator/alert"
	"github.com/rivermark/sketchmon/internal/stats/signature"
)

const (
	// maxProofAge is how long after the end of their periods an alert's rate and the evidence of a route's own flood start or renew a hold.
	maxProofAge = time.Minute
	// maxDoublingCount limits how often the hold of a destination doubles.
	maxDoublingCount = 4
)

// hold is one route that discards, and the time for which it is announced.
type hold struct {
	Route signature.Route `json:"route"`
	// Rule is the name of the alert rule that has last renewed it.
	Rule      string    `json:"rule"`
	ExpiresAt time.Time `json:"expires_at"`
	// DoublingCount is how often the flood of its destination has outlasted a hold.
	DoublingCount int `json:"doubling_count,omitempty"`
}

// table decides which routes are announced. It does no I/O, and reads no clock.
//
// A filter upstream hides its flood, so an alert that clears says nothing, and only time ends a hold. If the flood is still
// there afterwards, the next hold is twice as long. With a Hold of 10 minutes, a flood of 5 hours causes 5 withdrawals, not 30.
type table struct {
	policy Policy
	// holds is indexed by the text of the route. An expired one stays for as long again, for its DoublingCount.
	holds map[string]hold
}

func (t *table) computeDuration(h hold) time.Duration {
	return min(t.policy.Hold<<min(max(h.DoublingCount, 0), maxDoublingCount), maxHold)
}

// dropHolds drops those that no later one needs, and those that the policy forbids, as after a restart with another one.
func (t *table) dropHolds(now time.Time) {
	isAnnounced := map[string]bool{}
	for _, text := range slices.Sorted(maps.Keys(t.holds)) {
		h := t.holds[text]
		if latest := now.Add(t.computeDuration(h)); h.ExpiresAt.After(latest) { // The clock was set back, or Hold was shortened.
			h.ExpiresAt = latest
			t.holds[text] = h
		}
		if now.Sub(h.ExpiresAt) > t.computeDuration(h) || t.policy.checkRoute(h.Route) != nil || now.Before(h.ExpiresAt) && !t.reserveRoutes(isAnnounced, h.Route) {
			delete(t.holds, text)
		}
	}
}

// reserveRoutes adds route and its exceptions to isAnnounced, or reports false if they do not all fit.
func (t *table) reserveRoutes(isAnnounced map[string]bool, route signature.Route) bool {
	added := slices.DeleteFunc(t.policy.formatRoutes(route), func(text string) bool { return isAnnounced[text] })
	if len(isAnnounced)+len(added) > t.policy.MaxRouteCount {
		return false
	}
	for _, text := range added {
		isAnnounced[text] = true
	}
	return true
}

// collectRoutes returns the text of each route that is to be announced now.
func (t *table) collectRoutes(now time.Time) map[string]bool {
	isAnnounced := map[string]bool{}
	for _, h := range t.holds {
		if now.Before(h.ExpiresAt) {
			t.reserveRoutes(isAnnounced, h.Route) // dropHolds has left only those that fit.
		}
	}
	return isAnnounced
}

// applyAlerts starts and renews holds, the furthest past their thresholds first. It returns why each other firing lacks a route.
func (t *table) applyAlerts(state alert.State, now time.Time) (refusals []string) {
	isOptedIn := map[string]bool{}
	for _, rule := range state.Rules {
		isOptedIn[rule.Name] = rule.Announce
	}
	maps.DeleteFunc(t.holds, func(_ string, h hold) bool { return !isOptedIn[h.Rule] })
	firings := slices.DeleteFunc(slices.Clone(state.Alerts), func(a alert.Alert) bool {
		return !isOptedIn[a.Rule] || !a.IsFiring() || a.IsLate() || a.Lower <= a.ClearBelow || a.FormatSignature() == ""
	})
	slices.SortStableFunc(firings, func(a, b alert.Alert) int { return cmp.Compare(b.Lower/b.Above, a.Lower/a.Above) })
	isAnnounced, doublingCounts := t.collectRoutes(now), map[netip.Prefix]int{}
	for _, h := range t.holds {
		if !now.Before(h.ExpiresAt) {
			doublingCounts[h.Route.Destination] = max(doublingCounts[h.Route.Destination], min(h.DoublingCount+1, maxDoublingCount))
		}
	}
	for _, firing := range firings {
		addRefusal := func(reason string) {
			refusals = append(refusals, fmt.Sprintf("firing %s of %s for %s: %s", firing.ID, firing.Rule, firing.FormatSubject(), reason))
		}
		found := firing.Evidence.Signature
		routes := found.ListProvedRoutes(firing.Direction, now.Add(-maxProofAge))
		switch {
		case now.Sub(firing.Epoch.End()).Abs() > maxProofAge:
			addRefusal(fmt.Sprintf("its last rate is over %s from this host's clock", maxProofAge))
			continue
		case found.Verdict != signature.Attack:
			addRefusal(fmt.Sprintf("its verdict is %s, not %s: %s", found.Verdict, signature.Attack, found.Summary))
		case len(routes) == 0:
			addRefusal(fmt.Sprintf("no evidence of the last %s shows the flood of its rule", maxProofAge))
		}
		for _, route := range routes {
			if err := t.policy.checkRoute(route); err != nil {
				addRefusal(err.Error())
			} else if !t.reserveRoutes(isAnnounced, route) {
				addRefusal(fmt.Sprintf("it would exceed the limit of %d routes", t.policy.MaxRouteCount))
			} else {
				text := formatRoute(route, discardAction)
				h := t.holds[text]
				if !now.Before(h.ExpiresAt) {
					h = hold{Route: route, DoublingCount: doublingCounts[route.Destination]}
				}
				h.Rule, h.ExpiresAt = firing.Rule, now.Add(t.computeDuration(h)).Round(0).UTC()
				t.holds[text] = h
			}
		}
	}
	return refusals
}

const announceVerb, withdrawVerb = "announce", "withdraw"

// command changes one route, whose text ends in action.
type command struct{ verb, action, route string }

func (c command) String() string { return c.verb + " " + c.route }

// listCommands returns those that change the routes from before, in which an unacknowledged one is false, to after. The number of
// routes never exceeds that of either, and a route that discards is never announced without those that accept its allowed sources.
func listCommands(before, after map[string]bool) (commands []command) {
	addCommands := func(verb, action string, routes, others map[string]bool) {
		for _, text := range slices.Sorted(maps.Keys(routes)) {
			if !others[text] && strings.HasSuffix(text, action+"; } }") {
				commands = append(commands, command{verb, action, text})
			}
		}
	}
	addCommands(withdrawVerb, discardAction, before, after)
	addCommands(withdrawVerb, acceptAction, before, after)
	addCommands(announceVerb, acceptAction, after, before)
	addCommands(announceVerb, discardAction, after, before)
	return commands
}
