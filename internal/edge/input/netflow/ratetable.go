package netflow

import (
	"cmp"
	"slices"
	"time"

	"github.com/rivermark/sketchmon/internal/traffic"
)

const (
	// maxSamplerCount limits an exporter's announcements, and maxQueryCount its cached lookups.
	maxSamplerCount = 1024
	maxQueryCount   = 256
)

// announcementState tells whether an announcement still describes its sampler. The values are stored.
type announcementState uint8

const (
	announcementCurrent announcementState = iota
	// announcementDoubted precedes a restart of another domain than its origin.
	announcementDoubted
	// announcementWithdrawn has missed its refreshes. It applies only if no other does.
	announcementWithdrawn
	// announcementDiscarded precedes a restart of its origin. It applies to no record, and awaits the comparison with its successor.
	announcementDiscarded
)

// announcement is the state of one sampler. Its exported fields are stored.
type announcement struct {
	Scope rateScope `json:"scope"`
	// Origin is the domain that has sent it.
	Origin domainID `json:"origin"`
	// OptionsTemplate keeps apart two announcements that differ in nothing else, which are then ambiguous.
	OptionsTemplate uint16            `json:"options_template"`
	State           announcementState `json:"state,omitempty"`
	// Rate is 0 if it is unknown. Refusal, unless empty, states why the sampler is not supported.
	Rate    uint32    `json:"rate"`
	Refusal string    `json:"refusal,omitempty"`
	Time    time.Time `json:"time"`
	// Interval is the longest time between two refreshes without a loss between them, or 0.
	Interval time.Duration `json:"interval,omitempty"`
	// LowRate and HighRate bound the rates that were in force within the exporter's MaxDelay before ChangeTime.
	LowRate    uint32    `json:"low_rate,omitempty"`
	HighRate   uint32    `json:"high_rate,omitempty"`
	ChangeTime time.Time `json:"change_time,omitzero"`
	refresh    refresh
	// previousTime is the Time of the previous refresh, and index the datagram of the last.
	previousTime time.Time
	index        datagramIndex
	// unconfirmed has been counted at Rate since Time. The next announcement can show that another rate applied.
	unconfirmed counters
	// lastQuery and useEpoch are the scope and the epoch of the last record that has taken Rate.
	lastQuery rateScope
	useEpoch  traffic.Epoch
	// BorrowedByOthers has been counted at Rate in other domains, and BorrowedByOwn in its own for records that nothing
	// ties to it. A new announcement can show that they have another rate.
	BorrowedByOthers guessedCounters `json:"borrowed_by_others,omitzero"`
	BorrowedByOwn    guessedCounters `json:"borrowed_by_own,omitzero"`
}

type rateLookup struct {
	found *announcement
	// rank is that of found.Scope.
	rank int
	err  error
}

// rateTable holds an exporter's announcements.
type rateTable struct {
	announcements []*announcement
	// lookups caches find until an announcement changes.
	lookups map[rateScope]rateLookup
	// hasInterfaceScope is set if the interface or the direction of a record can matter.
	hasInterfaceScope bool
}

// replace sets the announcements.
func (t *rateTable) replace(announcements []*announcement) {
	t.announcements, t.lookups = announcements, nil
	t.hasInterfaceScope = slices.ContainsFunc(announcements, func(a *announcement) bool { return a.Scope.Interface != 0 || a.Scope.Direction != 0 })
}

// setState changes the state of one of t's announcements.
func (t *rateTable) setState(a *announcement, state announcementState) {
	if a.State != state {
		a.State, t.lookups = state, nil
	}
}

// find returns the announcement of the highest rank for a record with the scope query. Different rates of that rank are ambiguous.
func (t *rateTable) find(query rateScope) rateLookup {
	if len(t.announcements) == 0 {
		return rateLookup{}
	}
	lookup, isCached := t.lookups[query]
	if isCached {
		return lookup
	}
	if lookup = t.search(query, announcementDoubted); lookup.found == nil {
		lookup = t.search(query, announcementWithdrawn)
	}
	if t.lookups == nil || len(t.lookups) == maxQueryCount {
		t.lookups = map[rateScope]rateLookup{}
	}
	t.lookups[query] = lookup
	return lookup
}

// search is find for the announcements whose State is at most maxState.
func (t *rateTable) search(query rateScope, maxState announcementState) (lookup rateLookup) {
	for _, a := range t.announcements {
		switch rank := a.Scope.rank(query); {
		case rank == 0 || a.State > maxState:
		case rank > lookup.rank:
			lookup = rateLookup{found: a, rank: rank}
		case rank == lookup.rank && (a.Rate != lookup.found.Rate || a.Refusal != lookup.found.Refusal):
			lookup.err = errAmbiguousRate
		case rank == lookup.rank && cmp.Or(cmp.Compare(lookup.found.State, a.State), a.Time.Compare(lookup.found.Time)) > 0:
			lookup.found = a
		}
	}
	return lookup
}

// discardAnnouncements accounts for a restart of the domain id of e, whose last datagram before that arrived at stopTime.
func (e *exporter) discardAnnouncements(id domainID, stopTime time.Time) {
	for _, a := range e.rates.announcements {
		if a.Origin == id {
			e.rates.setState(a, announcementDiscarded)
			// A rate of the next run concerns only the time since the last refresh.
			a.BorrowedByOwn, a.BorrowedByOthers = guessedCounters{}, guessedCounters{}
		} else if origin := e.domains[a.Origin]; origin == nil || origin.restartTime.Before(stopTime) {
			e.rates.setState(a, max(a.State, announcementDoubted))
		}
	}
}

// expireAnnouncements withdraws the announcements of e that have missed their refreshes while others of their origin
// have continued, and deletes those that are outdated. Either amends the epochs whose rate it leaves in doubt.
func (r *Receiver) expireAnnouncements(e *exporter, now time.Time) {
	const (
		missedRefreshCount, refreshTolerance = 3, 2 * time.Second
		// announcementLifetime is the age, relative to the newest announcement of its origin, at which one is outdated.
		announcementLifetime = time.Hour
	)
	// The refresh before the newest has ended, whereas that may be in progress.
	newest, previous := map[domainID]time.Time{}, map[domainID]time.Time{}
	for _, a := range e.rates.announcements {
		newest[a.Origin], previous[a.Origin] = findLater(newest[a.Origin], a.Time), findLater(previous[a.Origin], a.previousTime)
	}
	isOutdated := func(a *announcement) bool {
		return e.domains[a.Origin] == nil || newest[a.Origin].Sub(a.Time) > max(announcementLifetime, missedRefreshCount*a.Interval)
	}
	var ended []*announcement
	for _, a := range e.rates.announcements {
		switch {
		case a.State == announcementWithdrawn:
		case isOutdated(a), a.State != announcementDiscarded && a.Interval > 0 && !e.config.HasFixedTemplates &&
			previous[a.Origin].Sub(findLater(a.Time, e.domains[a.Origin].lossTime)) > missedRefreshCount*a.Interval+refreshTolerance:
			ended = append(ended, a)
			e.rates.setState(a, max(a.State, announcementWithdrawn))
		}
	}
	for _, a := range ended {
		if r.isStateChanged = true; a.unconfirmed.packetCount == 0 || e.config.OverrideRate != 0 {
			continue
		}
		if next := e.rates.search(a.lastQuery, announcementDoubted); next.found == nil || next.err != nil || next.found.Rate != a.Rate {
			end := min(a.useEpoch+1, traffic.EpochAt(now)).Start()
			r.amendChange(e, change{a.Time, end, end})
			r.findEpoch(a.useEpoch).noteDoubtedRate(e.address)
		}
	}
	r.deleteAnnouncements(e, isOutdated)
}

func findLater(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}

func (r *Receiver) deleteAnnouncements(e *exporter, shouldDelete func(*announcement) bool) {
	count := len(e.rates.announcements)
	if remaining := slices.DeleteFunc(e.rates.announcements, shouldDelete); len(remaining) < count {
		r.reserveState(e, (len(remaining)-count)*announcementBytes)
		e.rates.replace(remaining)
		r.isStateChanged = true
	}
}
