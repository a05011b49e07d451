package display

import (
	"slices"
	"strconv"
	"time"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// NewRegions lists regions and their shards.
func NewRegions(regions []api.Region) *Document {
	d := &Document{value: regions}
	d.addRecord("region", "shard", "edge_count", "since", "moving_to", "layer")
	header := []string{"REGION", ">SHARD", ">EDGES", "SINCE", "MOVING TO"}
	hasLayers := slices.ContainsFunc(regions, func(region api.Region) bool { return region.Layer != traffic.DefaultLayer })
	if hasLayers {
		header = append(header, "LAYER")
	}
	var rows [][]string
	for _, region := range regions {
		var since, movingTo string
		if region.FirstEpoch != 0 {
			since = region.FirstEpoch.Start().UTC().Format(time.RFC3339)
		}
		if region.MovingTo != nil {
			movingTo = strconv.Itoa(*region.MovingTo)
		}
		d.addRecord(region.Name, region.Shard, region.EdgeCount, since, movingTo, region.Layer.String())
		rows = append(rows, []string{region.Name, strconv.Itoa(region.Shard), formatCount(region.EdgeCount), since, movingTo, region.Layer.String()}[:len(header)])
	}
	d.addTable(header, rows)
	return d
}
