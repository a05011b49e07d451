package display

import (
	"github.com/rivermark/sketchmon/internal/api"
)

// NewLabels lists the labels of regions, edges and interfaces.
func NewLabels(sets []api.LabelSet) *Document {
	d := &Document{value: sets}
	d.addRecord("region", "edge", "interface", "labels", "declared")
	var rows [][]string
	for _, set := range sets {
		d.addRecord(set.Region, set.Edge, set.Interface, set.Labels.String(), set.IsDeclared)
		rows = append(rows, []string{set.Region, set.Edge, set.Interface, set.Labels.String(), chooseText(set.IsDeclared, "from the edge's configuration")})
	}
	d.addTable([]string{"REGION", "EDGE", "INTERFACE", "LABELS", ""}, rows)
	return d
}
