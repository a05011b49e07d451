package netflow

import (
	"fmt"
	"time"

	"github.com/rivermark/sketchmon/internal/edge/input/telemetry"
)

// A lost datagram may have redefined a template or announced another rate, so each is unconfirmed from the loss
// until its next refresh. See journal/netflow.md.

// datagramIndex orders the datagrams of an exporter by their arrival, from 1.
type datagramIndex uint64

// unknownIndex is the refresh of a template or announcement that is unconfirmed in any case, such as a stored one.
const unknownIndex datagramIndex = 0

// refresh is the datagram that has last stated a template or an announcement. domain is nil in a stored announcement.
type refresh struct {
	domain *domain
	index  datagramIndex
}

type refreshSource struct {
	exporter *exporter
	domain   *domain
}

// noteUse records that the epoch's counts depend on what was stated at used.
func (m *messageReader) noteUse(used refresh) {
	if used.index == m.index || m.exporter.config.HasFixedTemplates || m.isVerbatim {
		return
	}
	// A held set precedes its template.
	index, source := min(used.index, m.index), refreshSource{m.exporter, used.domain}
	if oldest, exists := m.epoch.oldestRefreshes[source]; !exists || index < oldest {
		m.epoch.oldestRefreshes[source] = index
	}
}

// noteTemplateUse is noteUse for a set of t.
func (m *messageReader) noteTemplateUse(t *template) {
	if t == template5 {
		return
	}
	m.noteUse(t.refresh)
	if t.useIndex = max(t.useIndex, m.index); m.isLate && !t.replacedTime.IsZero() && m.now.Sub(t.replacedTime) < telemetry.MaxLateness {
		m.doubtTemplate(t)
	}
}

// refreshTemplate records that m has defined t in place of previous, which is nil, another template, or t itself.
func (m *messageReader) refreshTemplate(previous, t *template) {
	m.usage.templateCount++
	m.hasTemplate = m.hasTemplate || t.content == contentTraffic
	isRedefinition := previous != nil && previous != t
	// An IPFIX message of templates takes no sequence number, so an earlier copy of this one can be lost without a gap.
	if isRedefinition && previous.useIndex > previous.refresh.index && (m.isLate || m.header.domain.Version == versionIPFIX) {
		m.doubtTemplate(t)
		m.amendSince(previous.refreshTime)
	}
	switch {
	case !m.isLate || previous == nil:
		t.refresh, t.refreshTime = refresh{m.domain, m.index}, m.now
	case isRedefinition: // Either definition may be the newer one.
		t.refresh = refresh{m.domain, unknownIndex}
	}
}

// doubtTemplate marks the epoch, because a set may have been decoded by another definition of t's ID than its own.
func (m *messageReader) doubtTemplate(t *template) {
	if m.exporter.config.mayObserve(m.direction) {
		_ = m.epoch.noteCause(causeTemplateUnconfirmed, m.exporter.address, fmt.Errorf("it has redefined template %d of domain %d while that was in use", t.id, m.header.domain.Number))
	}
}

// checkRefreshes marks an epoch that has used a template or an announcement of e from before a loss.
func (e *exporter) checkRefreshes(state *epochState, epochEnd time.Time) {
	// The domain of such a datagram is unknown, and in IPFIX it need not leave a gap.
	hasUnnumberedLoss := state.overflowCount > 0 || state.discardedDatagrams[e] > 0
	isUnconfirmed := func(d *domain, lossIndex datagramIndex) bool {
		oldest, isUsed := state.oldestRefreshes[refreshSource{e, d}]
		return isUsed && (oldest == unknownIndex || oldest < lossIndex)
	}
	isMarked := isUnconfirmed(nil, unknownIndex)
	for _, d := range e.domains {
		if hasUnnumberedLoss {
			d.lossIndex, d.lossTime = e.datagramCount+1, epochEnd
		}
		for _, g := range d.sequence.chosen().gaps {
			if g.EndTime.Before(epochEnd) {
				d.lossIndex, d.lossTime = max(d.lossIndex, datagramIndex(g.EndIndex)), findLater(d.lossTime, g.EndTime)
			}
		}
		isMarked = isMarked || isUnconfirmed(d, d.lossIndex)
	}
	if isMarked {
		_ = state.noteCause(causeTemplateUnconfirmed, e.address, nil)
	}
}
