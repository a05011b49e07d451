// Package detector counts an edge's standing queries as its samples arrive. It reports the keys that
// rise towards a rule's threshold at once, and the tables of unpushed rules after each epoch.
package detector

import (
	"errors"
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rivermark/sketchmon/internal/stats/sketch"
	"github.com/rivermark/sketchmon/internal/stats/standing"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/querypb"
)

const (
	// ReportInterval is the time between calls of TakeRises while a key is risen.
	ReportInterval = 150 * time.Millisecond
	// maxEntryCount limits the counts in one report. The queries share it equally.
	maxEntryCount = 8192
	// burstsPerLimit is a rule's limit divided by the result of BurstPackets.
	burstsPerLimit = 8
)

// Detector counts the standing queries of one direction. It is safe for concurrent use.
type Detector struct {
	direction traffic.Direction
	now       func() time.Time
	onRise    func()
	// selection is nil while there is no query.
	selection atomic.Pointer[selection]
	isActive  atomic.Bool

	// reportMutex serializes the methods that build reports, and protects random and each monitor's unreported.
	reportMutex sync.Mutex
	random      *rand.Rand
	// mutex protects the fields below. It is acquired after reportMutex, and the packet path never waits for it.
	mutex        sync.Mutex
	version      uint32
	configuredAt time.Time
	monitors     []*monitor
	risenSamples sampleHistory
}

// selection tells a Tap which samples any monitor needs. It is immutable.
type selection struct {
	// minQuanta are in packets and in bytes.
	minQuanta    [2]float64
	fields       traffic.FieldSet
	burstPackets float64
}

// New returns a detector without queries. It calls onRise, which must not block, when IsActive
// becomes true. The caller then calls TakeRises in every ReportInterval.
func New(direction traffic.Direction, now func() time.Time, seed uint64, onRise func()) *Detector {
	return &Detector{direction: direction, now: now, onRise: onRise, random: rand.New(rand.NewPCG(seed, 0))}
}

// Configure replaces the queries, and discards their counts. After an error it has none.
func (d *Detector) Configure(message *querypb.StandingQueries) (err error) {
	var queries []standing.Query
	for _, encoded := range message.GetQueries() {
		query, decodeErr := standing.DecodeQuery(encoded)
		if err = errors.Join(err, decodeErr); query.Direction == d.direction {
			queries = append(queries, query)
		}
	}
	d.reportMutex.Lock()
	defer d.reportMutex.Unlock()
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.version, d.configuredAt, d.monitors = message.GetVersion(), d.now(), nil
	if err == nil {
		for _, query := range queries {
			d.monitors = append(d.monitors, newMonitor(query, maxEntryCount/len(queries), d.random.Uint64()))
		}
	}
	d.publishSelection()
	return err
}

// publishSelection needs d.mutex.
func (d *Detector) publishSelection() {
	if len(d.monitors) == 0 {
		d.selection.Store(nil)
		return
	}
	s := &selection{minQuanta: [2]float64{math.Inf(1), math.Inf(1)}}
	for _, m := range d.monitors {
		s.minQuanta[m.measureIndex] = min(s.minQuanta[m.measureIndex], m.minQuantum)
		s.fields |= m.fields
		burstPackets := m.ComputeLimit() / burstsPerLimit
		if m.CountsBytes {
			burstPackets /= traffic.FullFrameBytes // The fewest ordinary packets that reach the limit.
		}
		if burstPackets > 0 && (s.burstPackets == 0 || burstPackets < s.burstPackets) {
			s.burstPackets = burstPackets
		}
	}
	d.selection.Store(s)
}

// IsActive reports whether a key is risen. An input that queues samples should then deliver them about every 100 ms. d may be nil.
func (d *Detector) IsActive() bool { return d != nil && d.isActive.Load() }

// BurstPackets returns how many packets the samples that an input queues may stand for, or 0 for no limit. d may be nil.
func (d *Detector) BurstPackets() float64 {
	if s := d.loadSelection(); s != nil {
		return s.burstPackets
	}
	return 0
}

func (d *Detector) loadSelection() *selection {
	if d == nil {
		return nil
	}
	return d.selection.Load()
}

// countHits needs d.mutex.
func (d *Detector) countHits(hits []hit) {
	for index := range hits {
		h := &hits[index]
		var risenProbability float64
		absentFields := h.sample.ListAbsentFields()
		for _, m := range d.monitors {
			if h.priorities[m.measureIndex] < m.minQuantum {
				continue
			}
			if absentFields&m.fields != 0 {
				m.countCandidate(h, absentFields)
			}
			if !m.Filter.Matches(&h.sample) {
				continue
			}
			wasActive := m.isActive
			if m.countHit(h) {
				risenProbability = max(risenProbability, min(1, h.weights[m.measureIndex]/m.riseQuantum))
			}
			if m.isActive != wasActive {
				if d.publishSelection(); !d.isActive.Swap(true) {
					d.onRise()
				}
			}
		}
		if risenProbability > 0 {
			d.risenSamples.add(h, risenProbability)
		}
	}
}

// TakeRises returns the counts of risen keys since the last report, or nil. Unless
// isActive is set, the next call is not needed before the next call of onRise.
func (d *Detector) TakeRises() (report *querypb.StandingReport, isActive bool) {
	d.reportMutex.Lock()
	defer d.reportMutex.Unlock()
	now := d.now().UnixNano()
	d.mutex.Lock()
	rises := make([]counter, len(d.monitors))
	for index, m := range d.monitors {
		rises[index] = m.takeRises(now)
		isActive = isActive || m.isActive
	}
	d.isActive.Store(isActive)
	d.publishSelection()
	d.mutex.Unlock()

	var counts []*querypb.StandingCount
	for index, m := range d.monitors {
		counts = append(counts, m.selectRises(rises[index], now, d.random)...)
	}
	if len(counts) == 0 {
		return nil, isActive
	}
	return &querypb.StandingReport{Version: d.version, RiseId: d.random.Uint64() | 1, Counts: counts}, isActive
}

// TakeTables returns the tables of the epoch of measurement. It returns nil if no query has a table, or if one
// lacks samples of that epoch. The coordinator then pulls the epoch.
func (d *Detector) TakeTables(measurement *sketch.Measurement) *querypb.StandingReport {
	d.reportMutex.Lock()
	defer d.reportMutex.Unlock()
	d.mutex.Lock()
	tables := make([]epochTable, len(d.monitors))
	hasTable, isWhole := false, measurement.Missing == "" && d.configuredAt.Before(measurement.Epoch.Start())
	for index, m := range d.monitors {
		if m.TableQuantum > 0 {
			table := m.findTable(measurement.Epoch)
			hasTable, isWhole = true, isWhole && !table.isIncomplete
			tables[index] = *table
			table.counts, table.candidates.counts, table.isIncomplete = nil, nil, true
		}
	}
	d.risenSamples.dropBefore(measurement.Epoch.End().Add(-sampleRetention))
	d.mutex.Unlock()
	if !hasTable || !isWhole {
		return nil
	}
	report := &querypb.StandingReport{Version: d.version, Epoch: int64(measurement.Epoch), Direction: uint32(d.direction)}
	for index, m := range d.monitors {
		if m.TableQuantum > 0 {
			report.RuleMask |= 1 << m.RuleIndex
			report.Counts = append(report.Counts, m.encodeTable(tables[index], measurement, d.random)...)
		}
	}
	return report
}

// markIncomplete withholds the tables of epoch if hasDropped is set, or if one of them reads any of fields.
func (d *Detector) markIncomplete(epoch traffic.Epoch, fields traffic.FieldSet, hasDropped bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, m := range d.monitors {
		if m.TableQuantum > 0 && (hasDropped || m.fields&fields != 0) {
			m.findTable(epoch).isIncomplete = true
		}
	}
}
