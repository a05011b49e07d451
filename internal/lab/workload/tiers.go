package workload

import (
	"fmt"

	"github.com/rivermark/sketchmon/internal/traffic"
)

// maxEmbeddedEdgeCount is the size of the largest region with the label tier=embedded.
const maxEmbeddedEdgeCount = 4

// LabelRegions returns the labels of every region: tier=embedded or tier=core by its size, merged with changes.
func (w *Workload) LabelRegions(changes map[string]traffic.Labels) (map[string]traffic.Labels, error) {
	edgeCounts := map[string]int{}
	for _, edge := range w.Edges {
		edgeCounts[edge.Region]++
	}
	for region := range changes {
		if edgeCounts[region] == 0 {
			return nil, fmt.Errorf("region %q has a label, but no edge in the workload", region)
		}
	}
	labels := make(map[string]traffic.Labels, len(edgeCounts))
	for region, edgeCount := range edgeCounts {
		tier := "core"
		if edgeCount <= maxEmbeddedEdgeCount {
			tier = "embedded"
		}
		labels[region] = traffic.Labels{"tier": tier}.Merge(changes[region])
	}
	return labels, nil
}
