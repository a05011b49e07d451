package netflow

import (
	"errors"
	"slices"
	"time"
)

const (
	// maxSamplerCount limits an exporter's announcements, and maxQueryCount its cached lookups.
	maxSamplerCount = 1024
	maxQueryCount   = 256
	// announcementLifetime is the age, relative to a domain's newest announcement, at which another one is outdated.
	announcementLifetime = time.Hour
)

var (
	errUnknownRate   = errors.New("no sampling rate is stated or announced; set default_rate (--default-rate), to 1 if it does not sample")
	errAmbiguousRate = errors.New("several announced sampling rates may apply to its records; set override_rate, or export the sampler's ID")
)

// optionalID is an identifier plus 1, or 0 for none.
type optionalID uint64

func (r *record) readID(s slot) optionalID {
	if !r.has(s) {
		return 0
	}
	return optionalID(r.readUint(s)) + 1
}

// rateScope is what an announcement applies to, or what a record states about itself.
type rateScope struct {
	Domain    domainID   `json:"domain"`
	Sampler   optionalID `json:"sampler,omitempty"`
	Template  optionalID `json:"template,omitempty"`
	Interface optionalID `json:"interface,omitempty"`
}

// announcement is the state of one sampler. Its exported fields are stored.
type announcement struct {
	Scope rateScope `json:"scope"`
	// OptionsTemplate keeps apart two announcements that differ in nothing else, which are then ambiguous.
	OptionsTemplate uint16 `json:"options_template"`
	// Rate is 0 if it is unknown. Refusal, unless empty, states why the sampler is not supported.
	Rate    uint32    `json:"rate"`
	Refusal string    `json:"refusal,omitempty"`
	Time    time.Time `json:"time"`
	// LowRate and HighRate bound the rates that were in force within the exporter's MaxDelay before ChangeTime.
	LowRate    uint32    `json:"low_rate,omitempty"`
	HighRate   uint32    `json:"high_rate,omitempty"`
	ChangeTime time.Time `json:"change_time,omitzero"`
	refresh    refresh
	// unconfirmed has been counted at Rate since Time. The next announcement can show that another rate applied.
	unconfirmed counters
	// borrowedByOthers has been counted at Rate in other domains, and borrowedByOwn in its own for records that nothing
	// ties to it. A new announcement can show that they have another rate.
	borrowedByOthers, borrowedByOwn guessedCounters
}

// isSpecificTo reports whether s names the template or the interface of query.
func (s rateScope) isSpecificTo(query rateScope) bool {
	return s.Template != 0 && s.Template == query.Template || s.Interface != 0 && s.Interface == query.Interface
}

// noteBorrowing adds what has been counted at a.Rate for a record with the scope query.
func (a *announcement) noteBorrowing(query rateScope, counted counters, now time.Time) {
	if a.Scope.Domain != query.Domain {
		a.borrowedByOthers.add(counted, now)
	} else if query.Sampler == 0 && !a.Scope.isSpecificTo(query) {
		a.borrowedByOwn.add(counted, now)
	}
}

// doubtBorrowedRates widens the bounds of the traffic to which a new announcement may have applied.
func (m *messageReader) doubtBorrowedRates(scope rateScope, rate uint32) {
	for _, a := range m.exporter.rates.announcements {
		borrowed := &a.borrowedByOwn
		if a.Scope.Domain != scope.Domain {
			borrowed = &a.borrowedByOthers
		}
		if a.Scope.Domain == scope.Domain || a.Scope.Sampler == scope.Sampler {
			m.doubtGuess(borrowed, a.Rate, rate)
		}
		// Another options template may have replaced that of a.
		if a.Scope == scope && a.Rate != rate && a.unconfirmed.packetCount > 0 {
			m.amendSince(a.Time)
		}
	}
}

// counters are packets and their bytes, before scaling.
type counters struct{ packetCount, byteCount uint64 }

// guessedCounters have been counted from firstTime to lastTime at a rate that was not announced for them.
type guessedCounters struct {
	counters
	firstTime, lastTime time.Time
}

func (g *guessedCounters) add(counted counters, now time.Time) {
	if g.counters.add(counted); g.firstTime.IsZero() {
		g.firstTime = now
	}
	g.lastTime = now
}

// doubtGuess accounts for the announcement of announcedRate, which may apply to what was counted at guessedRate.
// An equal rate does not reset guessed, since it may be that of another sampler.
func (m *messageReader) doubtGuess(guessed *guessedCounters, guessedRate, announcedRate uint32) {
	if guessedRate == announcedRate {
		return
	}
	if guessed.packetCount > 0 && m.now.Sub(guessed.lastTime) <= maxChangeDelay {
		m.addRateDoubt(guessed.counters, guessedRate, announcedRate)
		m.amendSince(guessed.firstTime)
	}
	*guessed = guessedCounters{}
}

type rateLookup struct {
	found *announcement
	err   error
}

// rateTable holds an exporter's announcements.
type rateTable struct {
	announcements []*announcement
	// lookups caches find until an announcement changes.
	lookups map[rateScope]rateLookup
	// hasInterfaceScope is set if the interface of a record can matter.
	hasInterfaceScope bool
}

// replace sets the announcements.
func (t *rateTable) replace(announcements []*announcement) {
	t.announcements, t.lookups = announcements, nil
	t.hasInterfaceScope = slices.ContainsFunc(announcements, func(a *announcement) bool { return a.Scope.Interface != 0 })
}

// find returns the announcement for a record with the given scope, or nil if there is none. A record that names a
// sampler takes that of its domain, or else of any domain. Any other takes that of its template or interface, or else its domain's only rate.
func (t *rateTable) find(query rateScope) (*announcement, error) {
	if len(t.announcements) == 0 {
		return nil, nil
	}
	lookup, isCached := t.lookups[query]
	if isCached {
		return lookup.found, lookup.err
	}
	rank := func(s rateScope) int {
		isSameDomain := s.Domain == query.Domain
		switch {
		case query.Sampler != 0 && s.Sampler != query.Sampler, query.Sampler == 0 && !isSameDomain:
			return 0
		case !isSameDomain:
			return 1
		case !s.isSpecificTo(query):
			return 2
		}
		return 3
	}
	bestRank := 1
	for _, a := range t.announcements {
		switch own := rank(a.Scope); {
		case own > bestRank || own == bestRank && lookup.found == nil:
			bestRank, lookup = own, rateLookup{found: a}
		case own == bestRank && (a.Rate != lookup.found.Rate || a.Refusal != lookup.found.Refusal):
			lookup.err = errAmbiguousRate
		}
	}
	if t.lookups == nil || len(t.lookups) == maxQueryCount {
		t.lookups = map[rateScope]rateLookup{}
	}
	t.lookups[query] = lookup
	return lookup.found, lookup.err
}

// announce stores the rate of an options record, or of a NetFlow 5 header.
func (m *messageReader) announce(scope rateScope, optionsTemplate uint16, rate uint32, refusal error, stated refresh) {
	e, table := m.exporter, &m.exporter.rates
	var cause string
	if refusal != nil {
		cause = refusal.Error()
	}
	index := slices.IndexFunc(table.announcements, func(a *announcement) bool { return a.Scope == scope && a.OptionsTemplate == optionsTemplate })
	isNew := index < 0
	if isNew {
		if rate == 0 && refusal == nil {
			return
		}
		if len(table.announcements) == maxSamplerCount || !m.reserveState(e, announcementBytes) {
			m.markUnbounded(causeLimit, errStateLimit)
			return
		}
		m.doubtBorrowedRates(scope, rate)
		index, m.isStateChanged = len(table.announcements), true
		table.replace(append(table.announcements, &announcement{Scope: scope, OptionsTemplate: optionsTemplate, Rate: rate, Refusal: cause}))
		m.doubtGuess(&e.assumed, e.config.DefaultRate, rate)
	}
	a := table.announcements[index]
	if m.now.Before(a.Time) && m.isFlushing {
		return
	}
	if a.Rate != rate || a.Refusal != cause {
		// A NetFlow 5 header is never late, and a.unconfirmed lacks what an earlier run has counted.
		if m.addRateDoubt(a.unconfirmed, a.Rate, rate); a.Rate != 0 && scope.Domain.Version != version5 && e.config.OverrideRate == 0 {
			m.amendSince(a.Time)
		}
		if a.LowRate == 0 || m.now.Sub(a.ChangeTime) > e.config.MaxDelay {
			a.LowRate, a.HighRate = maxRate, 0
		}
		for _, known := range [...]uint32{a.Rate, rate} {
			if known != 0 {
				a.LowRate, a.HighRate = min(a.LowRate, known), max(a.HighRate, known)
			}
		}
		a.Rate, a.Refusal, a.ChangeTime, table.lookups, m.isStateChanged = rate, cause, m.now, nil, true
		a.refresh = refresh{} // If the datagram is late, either rate may be the newer one.
	}
	if a.Time, a.unconfirmed = m.now, (counters{}); !m.isLate || isNew {
		a.refresh = stated
	}
}

// addRateDoubt widens the bounds of traffic that is counted at countedRate, and may have been sampled at otherRate.
func (m *messageReader) addRateDoubt(traffic counters, countedRate, otherRate uint32) {
	if traffic.packetCount == 0 || otherRate == 0 || otherRate == countedRate {
		return
	}
	if otherRate > countedRate {
		m.epoch.variance += float64(traffic.packetCount) * float64(otherRate) * float64(otherRate-1)
		m.addLoss(causeRateChange, float64(traffic.packetCount)*float64(otherRate-countedRate), 1)
		return
	}
	m.addLoss(causeRateChange, 0, 1)
	m.epoch.excessPackets += float64(traffic.packetCount) * float64(countedRate-otherRate)
	m.epoch.excessBytes += float64(traffic.byteCount) * float64(countedRate-otherRate)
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
	scope := rateScope{Domain: m.header.domain, Sampler: r.readID(slotSampler), Template: r.readID(slotTemplate)}
	if number := r.readUint(slotDomain); number != 0 {
		scope.Domain.Number = uint32(number)
	}
	if t.scopes>>slotInput&1 != 0 {
		scope.Interface = r.readID(slotInput)
	}
	rate, err := r.readRate()
	// The rate is only as certain as the template by which it was decoded.
	m.announce(scope, t.id, rate, err, refresh{m.domain, min(m.index, t.refresh.index)})
}

// chooseRate returns the rate of m.record, which is 0 if none is stated, and the announcement that it is from, or nil.
func (m *messageReader) chooseRate(t *template) (rate uint32, _ *announcement, err error) {
	r, e := &m.record, m.exporter
	var a *announcement
	if t.statesRate {
		rate, err = r.readRate()
	}
	if rate == 0 && err == nil {
		query := rateScope{Domain: m.header.domain, Sampler: r.readID(slotSampler), Template: optionalID(t.id) + 1}
		if e.rates.hasInterfaceScope {
			query.Interface = r.readID(slotInput)
		}
		if query != m.lastQuery {
			m.lastQuery = query
			if m.lastLookup.found, m.lastLookup.err = e.rates.find(query); m.lastLookup.found != nil && e.config.OverrideRate == 0 {
				m.noteUse(m.lastLookup.found.refresh)
			}
		}
		switch a, err = m.lastLookup.found, m.lastLookup.err; {
		case a == nil || err != nil:
		case a.Refusal == errSampledFlows.Error():
			err = errSampledFlows
		case a.Refusal != "":
			err = errors.New(a.Refusal)
		default:
			rate = a.Rate
		}
	}
	if e.config.OverrideRate != 0 && !errors.Is(err, errSampledFlows) {
		return e.config.OverrideRate, nil, nil
	}
	return rate, a, err
}
