package member

import (
	"cmp"
	"time"

	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/coordinator/alert"
	"github.com/rivermark/sketchmon/internal/coordinator/storage/history"
)

// DefaultRetention is Retention.Summaries of a coordinator that has never had another.
const DefaultRetention = 30 * time.Minute

// The keys of Retention in replica.Member.Metadata.
const (
	summaryRetentionKey  = "retention"
	reportRetentionKey   = "report_retention"
	fallbackRetentionKey = "fallback_retention"
)

// Retention is how long a shard stores each edge's summaries, and the five-minute history.
// In a coordinator's configuration, zero keeps the value that is published for its name.
type Retention struct {
	Summaries, Reports time.Duration
	// Fallback, if not zero, replaces DefaultRetention for a coordinator that has never had a value of Summaries.
	Fallback time.Duration
}

// AddToMetadata sets the keys of r in metadata, which is a replica.Member's.
func (r Retention) AddToMetadata(metadata map[string]string) map[string]string {
	for key, duration := range map[string]time.Duration{summaryRetentionKey: r.Summaries, reportRetentionKey: r.Reports, fallbackRetentionKey: r.Fallback} {
		if metadata[key] = ""; duration != 0 {
			metadata[key] = duration.String()
		}
	}
	return metadata
}

// FindRetention returns the longest retentions of the shard's members, so that one coordinator
// with a shorter one deletes nothing. Summaries is at least what the alert rules need.
func (m *Member) FindRetention() Retention {
	longest := m.ConfiguredRetention
	for _, member := range m.listOwnMembers() {
		// An earlier release publishes none of these.
		summaries, _ := time.ParseDuration(member.Metadata[summaryRetentionKey])
		reports, _ := time.ParseDuration(member.Metadata[reportRetentionKey])
		fallback, _ := time.ParseDuration(member.Metadata[fallbackRetentionKey])
		if member.Name == m.Name { // A restored member leads before it has published anything.
			fallback = cmp.Or(longest.Fallback, fallback)
		}
		longest.Summaries = max(longest.Summaries, cmp.Or(summaries, fallback, DefaultRetention))
		longest.Reports = max(longest.Reports, cmp.Or(reports, history.DefaultReportRetention))
	}
	summaries := max(cmp.Or(longest.Summaries, longest.Fallback, DefaultRetention), m.findRuleRetention())
	return Retention{Summaries: summaries, Reports: cmp.Or(longest.Reports, history.DefaultReportRetention)}
}

// ruleRetention is the result of alert.FindRetention for one catalog.
type ruleRetention struct {
	catalog  *catalog.Catalog
	duration time.Duration
}

func (m *Member) findRuleRetention() time.Duration {
	cached, current := m.ruleRetention.Load(), m.Store.State().Catalog
	if cached == nil || cached.catalog != current {
		cached = &ruleRetention{current, alert.FindRetention(current, m.Shard)}
		m.ruleRetention.Store(cached)
	}
	return cached.duration
}
