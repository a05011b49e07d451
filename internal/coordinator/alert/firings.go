package alert

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/wait"
)

const (
	// HistoryRetention is how long after its start a firing is kept.
	HistoryRetention = 30 * 24 * time.Hour
	// DefaultFiringLimit is the default of FiringQuery.Limit.
	DefaultFiringLimit = 100
	// MaxFiringLimit is the largest FiringQuery.Limit.
	MaxFiringLimit = 1000
	// Unrecorded is the resolution of a past firing whose end was lost with its leader.
	Unrecorded Resolution = "unrecorded"
)

var firingIDPattern = regexp.MustCompile(`^[0-9]{10}-[0-9a-f]{12}$`)

// History keeps past firings, replicated.
type History interface {
	// StoreFirings stores each alert and its evidence, unless it has them from the same or a later version of the State.
	StoreFirings(ctx context.Context, alerts []Alert, version uint64) error
	ReadFirings(ctx context.Context, selection FiringQuery) ([]Alert, error)
}

// FiringQuery selects the firings with IDs or, without any, the Limit newest that match its other members.
type FiringQuery struct {
	IDs       []string
	Rule, Key string
	// Before is an ID.
	Before string
	Limit  int
}

// FiringReport is one firing, with the results of Alert.FormatRules.
type FiringReport struct {
	Alert
	Nftables string `json:"nftables"`
	Flowspec string `json:"flowspec"`
}

// computeID returns the ID of the alert's firing. IDs sort by Since.
func (a Alert) computeID() string {
	digest := xxhash.NewWithSeed(uint64(a.Since.UnixNano()))
	for _, name := range slices.Sorted(maps.Keys(a.Labels)) {
		_, _ = digest.WriteString(name + "=" + a.Labels[name] + "\xff") // It never fails.
	}
	return fmt.Sprintf("%010d-%012x", a.Since.Unix(), digest.Sum64()>>16)
}

// firing is what the leader knows of one alert beyond the State.
type firing struct {
	// record is for History: the alert as it fired, with its ID, its resolution and its evidence.
	record Alert
	// isLoaded is set once record includes what History had, and isDirty while History lacks a part of it.
	isLoaded, isDirty bool
	// isInherited is set until the first attempt to load a firing that another leader may have described.
	isInherited bool
	// version is that of the last State that had the alert.
	version uint64
	collection
}

// trackFirings must be given every stored state, since an alert that fires again replaces its resolved predecessor.
// isRead is set if state was read, so that any coordinator may have written it.
func (n *notifier) trackFirings(state *storedState, isRead bool) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if state.version <= n.trackedVersion {
		return
	}
	n.trackedVersion = state.version
	for _, alert := range state.Alerts {
		alert.ID = alert.computeID()
		f := n.firings[alert.ID]
		if f == nil {
			f = &firing{record: alert, isDirty: true, isInherited: isRead && state.isUndelivered(alert.ID)}
			f.record.MissingRates = nil
			n.firings[alert.ID] = f
		}
		if f.version = state.version; f.record.Resolution != alert.Resolution {
			f.record.Resolution, f.record.ResolvedAt, f.isDirty = alert.Resolution, alert.ResolvedAt, true
		}
		if isRead && alert.IsFiring() && f.record.Evidence == nil {
			f.isLoaded, f.isInherited = false, true
		}
		f.updateSubject(alert, state.Rules)
	}
	// A firing that History cannot take, as before the feature version rises, is not held for ever.
	maps.DeleteFunc(n.firings, func(_ string, f *firing) bool {
		return f.version < state.version && (!f.isDirty || len(n.firings) > 10*maxFiringCount)
	})
}

func (n *notifier) listRecords(isSelected func(*firing) bool) (records []Alert, version uint64) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	weight := 0
	for _, f := range n.firings {
		if weight < MaxFiringLimit && isSelected(f) {
			records, weight = append(records, f.record), weight+f.record.computeWeight()
		}
	}
	return records, n.trackedVersion
}

// updateFirings calls update for each of records that is still tracked.
func (n *notifier) updateFirings(records []Alert, update func(*firing, Alert)) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, record := range records {
		if f := n.firings[record.ID]; f != nil {
			update(f, record)
		}
	}
}

func listIDs(alerts []Alert) (ids []string) {
	for _, alert := range alerts {
		ids = append(ids, alert.ID)
	}
	return ids
}

// loadFirings reads what an earlier leader has recorded of some of the selected firings, and reports whether there were any.
func (m *Manager) loadFirings(ctx context.Context, isSelected func(*firing) bool) (hasLoaded bool, _ error) {
	unloaded, _ := m.listRecords(func(f *firing) bool { return !f.isLoaded && isSelected(f) })
	if len(unloaded) == 0 {
		return false, nil
	}
	stored, err := m.History.ReadFirings(ctx, FiringQuery{IDs: listIDs(unloaded)})
	m.updateFirings(stored, func(f *firing, record Alert) {
		if !f.isLoaded {
			record.Resolution, record.ResolvedAt = f.record.Resolution, f.record.ResolvedAt
			record.Evidence = cmp.Or(record.Evidence, f.record.Evidence)
			// The flood may have ended before this leader saw its alert.
			if f.record = record; f.fields != nil && f.subject.Estimate < minRateRatio*record.Estimate {
				f.subject = record
			}
			m.evidenceVersion.Add(1)
		}
	})
	m.updateFirings(unloaded, func(f *firing, _ Alert) { f.isLoaded, f.isInherited = f.isLoaded || err == nil, false })
	if err == nil {
		wait.SendSignal(m.EvidenceDue)
	}
	return true, err
}

// RecordFirings reads what an earlier leader has recorded of the current alerts, and then
// stores what History lacks. Only one call may run at a time.
func (m *Manager) RecordFirings(ctx context.Context) error {
	if _, err := m.loadFirings(ctx, func(*firing) bool { return true }); err != nil {
		return err
	}
	records, version := m.listRecords(func(f *firing) bool { return f.isLoaded && f.isDirty })
	if len(records) == 0 {
		return nil
	}
	if err := m.History.StoreFirings(ctx, records, version); err != nil {
		return err
	}
	m.updateFirings(records, func(f *firing, record Alert) {
		f.isDirty = f.record.Resolution != record.Resolution || f.record.Evidence != record.Evidence
	})
	return nil
}

// describeAlerts returns copies of alerts with their IDs, and the evidence that this coordinator holds.
func (n *notifier) describeAlerts(alerts []Alert) []Alert {
	described := append([]Alert{}, alerts...)
	for index := range described {
		described[index].ID = described[index].computeID()
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for index := range described {
		if f := n.firings[described[index].ID]; f != nil {
			described[index].Evidence = f.record.Evidence
		}
	}
	return described
}

func indexByID(alerts []Alert) map[string]*Alert {
	index := map[string]*Alert{}
	for position := range alerts {
		index[alerts[position].ID] = &alerts[position]
	}
	return index
}

// DescribeState is State with the ID and the evidence of each alert.
func (m *Manager) DescribeState(ctx context.Context) (State, error) {
	state, err := m.State(ctx)
	state.Alerts = m.describeAlerts(state.Alerts)
	for index := range state.Alerts {
		state.Alerts[index].widenBounds()
	}
	if err != nil || len(state.Alerts) == 0 {
		return state, err
	}
	// The alerts matter more than their evidence.
	stored, _ := m.History.ReadFirings(ctx, FiringQuery{IDs: listIDs(state.Alerts)})
	current := indexByID(state.Alerts)
	for _, record := range stored {
		current[record.ID].Evidence = cmp.Or(record.Evidence, current[record.ID].Evidence)
	}
	return state, nil
}

// ListFirings returns past and current firings from the newest, each with the rates at which it fired.
func (m *Manager) ListFirings(ctx context.Context, selection FiringQuery) ([]Alert, error) {
	if selection.Limit = cmp.Or(selection.Limit, DefaultFiringLimit); selection.Limit < 1 || selection.Limit > MaxFiringLimit {
		return nil, query.NewBadRequest("limit is %d, outside [1, %d]", selection.Limit, MaxFiringLimit)
	}
	for _, id := range append(slices.Clone(selection.IDs), selection.Before) {
		if id != "" && !firingIDPattern.MatchString(id) {
			return nil, query.NewBadRequest("%q is not the ID of a firing; `sketchmon alerts history` lists them", id)
		}
	}
	records, err := m.History.ReadFirings(ctx, selection)
	if err != nil {
		return nil, err
	}
	// The state is read last, so it is at least as new as every record.
	state, err := m.loadState(ctx)
	if err != nil {
		return nil, err
	}
	current := indexByID(m.describeAlerts(state.Alerts))
	for index := range records {
		if record, alert := &records[index], current[records[index].ID]; alert != nil {
			record.Resolution, record.ResolvedAt = alert.Resolution, alert.ResolvedAt
			delete(current, record.ID)
		} else if record.IsFiring() {
			record.Resolution, record.ResolvedAt = Unrecorded, record.Epoch.End()
		}
	}
	// A notification can name a firing before History has it.
	for _, id := range selection.IDs {
		if alert := current[id]; alert != nil {
			records = append(records, *alert)
		}
	}
	records = append([]Alert{}, records...)
	for index := range records {
		records[index].widenBounds()
	}
	return records, nil
}

// ReadFiring returns one firing, or query.ErrNotFound.
func (m *Manager) ReadFiring(ctx context.Context, id string) (Alert, error) {
	records, err := m.ListFirings(ctx, FiringQuery{IDs: []string{id}})
	if err != nil || len(records) == 0 {
		return Alert{}, cmp.Or(err, fmt.Errorf("%w: no firing with the ID %q is kept", query.ErrNotFound, id))
	}
	return records[0], nil
}
