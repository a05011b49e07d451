package netflow

import (
	"errors"
	"slices"
	"time"

	"github.com/rivermark/sketchmon/internal/traffic"
)

var (
	errUnknownRate   = errors.New("no sampling rate is stated or announced; set default_rate (--default-rate), to 1 if it does not sample")
	errAmbiguousRate = errors.New("several announced sampling rates may apply to its records; set override_rate, or export the sampler's ID")
)

// noteRecord adds what has been counted at a.Rate for the record that m has last looked up.
func (a *announcement) noteRecord(m *messageReader, counted counters) {
	if a.unconfirmed.add(counted); m.isLookupNew {
		a.lastQuery, a.useEpoch, m.isLookupNew = m.lastQuery, m.recorder.Settings().Epoch, false
		if a.State == announcementWithdrawn || a.State == announcementDoubted && a.Origin != m.header.domain {
			m.epoch.noteDoubtedRate(m.exporter.address)
		}
	}
	if a.Scope.Domain != m.lastQuery.Domain {
		m.addGuess(&a.BorrowedByOthers, counted)
	} else if m.lastLookup.rank < rankSameID {
		m.addGuess(&a.BorrowedByOwn, counted)
	}
}

// doubtBorrowedRates widens the bounds of the traffic to which added, a new announcement, may have applied.
func (m *messageReader) doubtBorrowedRates(added *announcement) {
	for _, a := range m.exporter.rates.announcements {
		if a.Scope.Domain != added.Scope.Domain {
			if a.Scope.Sampler|a.Scope.Selector == added.Scope.Sampler|added.Scope.Selector {
				m.doubtGuess(&a.BorrowedByOthers, a.Rate, added.Rate)
			}
		} else if added.Scope.mayReplace(a.Scope, a.lastQuery) && !added.succeeds(a) {
			m.doubtGuess(&a.BorrowedByOwn, a.Rate, added.Rate)
		}
		// Another options template may have replaced that of a, or a restart may have changed its scope.
		isUsed, isDiscarded := a.unconfirmed.packetCount > 0, a.State == announcementDiscarded
		if a.Scope == added.Scope && (isUsed || isDiscarded) || isUsed && isDiscarded && added.Scope.rank(a.lastQuery) >= a.Scope.rank(a.lastQuery) {
			if a.Rate != added.Rate {
				m.amendSince(a.Time)
			}
		}
	}
}

// succeeds reports whether a, which is new, has the scope of earlier, which has been refreshed without it.
func (a *announcement) succeeds(earlier *announcement) bool {
	return a.Scope == earlier.Scope && a.Origin == earlier.Origin && (earlier.Interval > 0 || earlier.State == announcementDiscarded)
}

// counters are packets and their bytes, before scaling.
type counters struct{ packetCount, byteCount uint64 }

// guessedCounters have been counted from FirstTime to LastTime at a rate that was not announced for them. The times are stored.
type guessedCounters struct {
	counters
	FirstTime time.Time `json:"first_time"`
	LastTime  time.Time `json:"last_time"`
	// lastIndex is the datagram of LastTime.
	lastIndex datagramIndex
}

func (m *messageReader) addGuess(guessed *guessedCounters, counted counters) {
	if guessed.add(counted); guessed.lastIndex == m.index {
		return
	}
	if guessed.LastTime, guessed.lastIndex = m.now, m.index; guessed.FirstTime.IsZero() {
		guessed.FirstTime, m.isStateChanged = m.now, true
	}
}

// doubtGuess accounts for the announcement of announcedRate, which may apply to what was counted at guessedRate.
// An equal rate does not reset guessed, since it may be that of another sampler.
func (m *messageReader) doubtGuess(guessed *guessedCounters, guessedRate, announcedRate uint32) {
	if guessedRate == announcedRate {
		return
	}
	switch {
	case guessed.FirstTime.IsZero():
	case m.now.Sub(guessed.LastTime) <= minChangeDelay:
		m.addRateDoubt(guessed.counters, guessedRate, announcedRate)
		m.amendSince(guessed.FirstTime)
	default:
		m.amendChange(m.exporter, change{guessed.FirstTime, traffic.EpochAt(guessed.LastTime).End(), m.now})
	}
	*guessed = guessedCounters{}
}

// findAnnouncement returns the announcement that a record of optionsTemplate refreshes, which it adds on first use.
// It returns nil at the limit, and for a new one without a rate.
func (m *messageReader) findAnnouncement(scope rateScope, optionsTemplate uint16, rate uint32, refusal string) (_ *announcement, isNew bool) {
	e, table := m.exporter, &m.exporter.rates
	for ; ; scope.Ordinal++ {
		index := slices.IndexFunc(table.announcements, func(a *announcement) bool { return a.Scope == scope && a.OptionsTemplate == optionsTemplate })
		if index < 0 {
			break
		}
		if a := table.announcements[index]; a.index != m.index || a.Rate == rate && a.Refusal == refusal {
			return a, false
		}
	}
	if rate == 0 && refusal == "" {
		return nil, false
	}
	if len(table.announcements) == maxSamplerCount {
		m.deleteAnnouncements(e, func(a *announcement) bool { return a.State >= announcementWithdrawn })
	}
	if len(table.announcements) == maxSamplerCount || !m.reserveState(e, announcementBytes) {
		m.markUnbounded(causeLimit, errStateLimit)
		return nil, false
	}
	added := &announcement{Scope: scope, Origin: m.header.domain, OptionsTemplate: optionsTemplate, Rate: rate, Refusal: refusal}
	m.doubtBorrowedRates(added)
	for _, a := range table.announcements {
		if !added.succeeds(a) {
			continue
		}
		// Its next refresh, if there is one, makes different rates ambiguous.
		if a.State != announcementDiscarded && a.Rate != rate && min(a.Rate, rate) != 0 {
			m.addRateDoubt(a.unconfirmed, a.Rate, rate)
			added.LowRate, added.HighRate, added.ChangeTime = min(a.Rate, rate), max(a.Rate, rate), m.now
		}
		a.State, a.unconfirmed = max(a.State, announcementWithdrawn), counters{}
	}
	table.replace(append(table.announcements, added))
	m.doubtGuess(&e.assumed, e.config.DefaultRate, rate)
	m.isStateChanged = true
	return added, true
}

// announce stores the rate of an options record, or of a NetFlow 5 header.
func (m *messageReader) announce(scope rateScope, optionsTemplate uint16, rate uint32, refusal error, stated refresh) {
	// Refreshes that are closer than minInterval are copies of one.
	const minInterval = 500 * time.Millisecond
	e, table := m.exporter, &m.exporter.rates
	var cause string
	if refusal != nil {
		cause = refusal.Error()
	}
	a, isNew := m.findAnnouncement(scope, optionsTemplate, rate, cause)
	if a == nil || m.now.Before(a.Time) && m.isFlushing {
		return
	}
	isChanged, wasDiscarded := a.Rate != rate || a.Refusal != cause, a.State == announcementDiscarded
	if wasDiscarded || a.State == announcementWithdrawn {
		m.doubtGuess(&e.assumed, e.config.DefaultRate, rate)
		a.BorrowedByOwn, a.BorrowedByOthers = guessedCounters{}, guessedCounters{}
		m.doubtBorrowedRates(&announcement{Scope: a.Scope, Rate: rate})
	}
	if isChanged {
		// A NetFlow 5 header is never late, and a.unconfirmed lacks what an earlier run has counted.
		if m.addRateDoubt(a.unconfirmed, a.Rate, rate); a.Rate != 0 && scope.Domain.Version != version5 && e.config.OverrideRate == 0 {
			m.amendSince(a.Time)
		}
		if a.LowRate == 0 || m.now.Sub(a.ChangeTime) > e.config.findDelay() {
			a.LowRate, a.HighRate = maxRate, 0
		}
		for _, known := range [...]uint32{a.Rate, rate} {
			if known != 0 {
				a.LowRate, a.HighRate = min(a.LowRate, known), max(a.HighRate, known)
			}
		}
		a.Rate, a.Refusal, a.ChangeTime, table.lookups = rate, cause, m.now, nil
		a.refresh = refresh{} // If the datagram is late, either rate may be the newer one.
	}
	if interval := m.now.Sub(a.Time); wasDiscarded {
		a.LowRate, a.HighRate, a.Interval = 0, 0, 0 // The restart has emptied the exporter's cache.
	} else if a.index != 0 && a.Time.After(m.domain.lossTime) && interval >= minInterval {
		a.Interval = max(a.Interval, interval)
	}
	m.isStateChanged = m.isStateChanged || isChanged || a.State != announcementCurrent
	table.setState(a, announcementCurrent)
	a.Origin, a.previousTime, a.Time, a.index, a.unconfirmed = m.header.domain, a.Time, m.now, m.index, counters{}
	if !m.isLate || isNew {
		a.refresh = stated
	}
}

// addRateDoubt widens the bounds of traffic that is counted at countedRate, and may have been sampled at otherRate.
func (m *messageReader) addRateDoubt(counted counters, countedRate, otherRate uint32) {
	if counted.packetCount == 0 || otherRate == 0 || otherRate == countedRate {
		return
	}
	if otherRate > countedRate {
		m.epoch.variance += float64(counted.packetCount) * float64(otherRate) * float64(otherRate-1)
		m.addLoss(causeRateChange, float64(counted.packetCount)*float64(otherRate-countedRate), 1)
		return
	}
	m.addLoss(causeRateChange, 0, 1)
	m.epoch.excessPackets += float64(counted.packetCount) * float64(countedRate-otherRate)
	m.epoch.excessBytes += float64(counted.byteCount) * float64(countedRate-otherRate)
}

// readOptions learns what an options record announces.
func (m *messageReader) readOptions(t *template) {
	r := &m.record
	if r.has(slotInitMilliseconds) {
		m.domain.initMilliseconds = r.readUint(slotInitMilliseconds)
	}
	if !t.statesRate {
		return
	}
	rate, err := r.readRate()
	// The rate is only as certain as the template by which it was decoded.
	m.announce(m.readOptionsScope(), t.id, rate, err, refresh{m.domain, min(m.index, t.refresh.index)})
}

// chooseRate returns the rate that the exporter states for m.record, or 0, and the announcement that it is from, or nil.
// It returns no announcement, and only errSampledFlows, if OverrideRate replaces that rate.
func (m *messageReader) chooseRate(t *template) (rate uint32, _ *announcement, err error) {
	r, e := &m.record, m.exporter
	var a *announcement
	if t.statesRate {
		rate, err = r.readRate()
	}
	if rate == 0 && err == nil {
		// readRecords clears the query before each set, within which only a sampler or an interface can change it.
		if (m.lastQuery.Template == 0 || t.namesSampler || e.rates.hasInterfaceScope) && m.updateQuery(t) {
			if m.lastLookup, m.isLookupNew = e.rates.find(m.lastQuery), true; m.lastLookup.found != nil && e.config.OverrideRate == 0 {
				m.noteUse(m.lastLookup.found.refresh)
			}
		}
		switch a, err = m.lastLookup.found, m.lastLookup.err; {
		case a == nil || err != nil:
		case a.Refusal == "":
			rate = a.Rate
		case a.Refusal == errSampledFlows.Error():
			err = errSampledFlows
		default:
			err = errors.New(a.Refusal)
		}
	}
	if e.config.OverrideRate != 0 && !errors.Is(err, errSampledFlows) {
		return rate, nil, nil
	}
	return rate, a, err
}
