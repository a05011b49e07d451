package netflow

import (
	"cmp"
	"slices"
	"time"
)

// declaredRates are the rates of an ExporterConfig.
type declaredRates struct {
	Override uint32 `json:"override,omitempty"`
	Default  uint32 `json:"default,omitempty"`
}

func (c *ExporterConfig) listRates() declaredRates {
	return declaredRates{c.OverrideRate, c.DefaultRate}
}

// formerRates were declared until a reload or a restart of the edge. The exporter's cache can still hold packets that it sampled at them.
type formerRates struct {
	declaredRates
	// EndTime is the arrival of the first record after that, or zero until then.
	EndTime time.Time `json:"end_time,omitzero"`
}

// noteFormerRates records that previous were the declared rates of e before those of e.config.
func (e *exporter) noteFormerRates(previous declaredRates) {
	e.formerRates = slices.DeleteFunc(e.formerRates, func(former formerRates) bool { return former.declaredRates == previous })
	if previous != e.config.listRates() {
		e.formerRates = append(e.formerRates, formerRates{declaredRates: previous})
	}
}

// doubtDeclaredRates widens the bounds of a record that is counted at rate, and that states or was announced statedRate, or else 0.
func (m *messageReader) doubtDeclaredRates(counted counters, rate, statedRate uint32) {
	e := m.exporter
	for index := range e.formerRates {
		former := &e.formerRates[index]
		former.EndTime = cmp.Or(former.EndTime, m.now)
		if m.now.Sub(former.EndTime) < e.config.findDelay() {
			m.addRateDoubt(counted, rate, cmp.Or(former.Override, statedRate, former.Default))
		}
	}
}

// expireFormerRates forgets those that no record can have from start on.
func (e *exporter) expireFormerRates(start time.Time) {
	e.formerRates = slices.DeleteFunc(e.formerRates, func(former formerRates) bool {
		return !former.EndTime.IsZero() && start.Sub(former.EndTime) >= e.config.findDelay()
	})
}
