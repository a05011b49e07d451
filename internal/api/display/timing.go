package display

import "github.com/rivermark/sketchmon/internal/stats/query"

// addTiming states how late flows are counted, in a line and in two further columns of every record. It must precede the records.
func (d *Document) addTiming(timing query.Timing) {
	if !timing.CountsFlows() {
		return
	}
	d.addLine("Counted at export, up to %d s late.%s", timing.MaxDelaySeconds,
		chooseText(timing.TimeBasis == query.TimeBasisWire, " The bounds allow for that, and hold the traffic on the wire in this period."))
	d.nextSuffix, d.rowSuffix = []any{"time_basis", "max_delay"}, []any{timing.TimeBasis, timing.MaxDelaySeconds}
}
