package client

import (
	"errors"
	"fmt"
	"math"
	"strings"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/setup/csvtable"
	"github.com/rivermark/sketchmon/internal/traffic"
)

const (
	nameColumn = iota
	regionColumn
	peakPacketRateColumn
	shardColumn
	directionsColumn
)

var fleetFormat = csvtable.Format{Columns: []csvtable.Column{
	nameColumn:           {Name: "edge", Aliases: []string{"name", "edge_name", "hostname"}},
	regionColumn:         {Name: "region"},
	peakPacketRateColumn: {Name: "peak_packet_rate", Aliases: []string{"peak_pps"}, Optional: true},
	shardColumn:          {Name: "shard", Optional: true},
	directionsColumn:     {Name: "directions", Aliases: []string{"direction"}, Optional: true},
}, IsFurtherColumn: func(header string) bool { return traffic.CheckLabelName(convertToLabelName(header)) == nil }}

// convertToLabelName accepts "Role" and "label.role" for the label role.
func convertToLabelName(header string) string {
	return strings.TrimPrefix(strings.ToLower(header), traffic.LabelAttributePrefix)
}

// readLabels returns the labels in the further columns of row, or nil.
func readLabels(row *csvtable.Row) (labels traffic.Labels, _ error) {
	err := row.ScanFurther(func(header, value string) error {
		label := traffic.Labels{convertToLabelName(header): value}
		if _, isRepeated := labels[convertToLabelName(header)]; isRepeated {
			return errors.New("an earlier column has the same label")
		}
		labels = labels.Merge(label)
		return label.Validate()
	})
	return labels, err
}

// ReadFleetFile reads a CSV file with the columns edge and region, and optionally
// peak_packet_rate, shard and directions. Any other column is a label, unless it is in ignoredColumns.
// It refuses the whole file if any row is invalid, or such a header is no name of a label.
func ReadFleetFile(path string, ignoredColumns ...string) ([]api.NewEdge, error) {
	var edges []api.NewEdge
	lineByName := map[string]int{}
	err := fleetFormat.IgnoreColumns(ignoredColumns).ReadFile(path, func(row *csvtable.Row) (err error) {
		var edge api.NewEdge
		if edge.Name, err = row.Name(nameColumn); err != nil {
			return err
		}
		if edge.Region, err = row.Name(regionColumn); err != nil {
			return err
		}
		if row.Text(peakPacketRateColumn) != "" {
			if edge.PeakPacketRate, err = row.Float(peakPacketRateColumn); err != nil {
				return err
			}
		}
		if row.Text(shardColumn) != "" {
			shard, err := row.Uint(shardColumn, math.MaxInt32)
			if err != nil {
				return err
			}
			edge.Shard = new(int(shard))
		}
		if err := edge.Directions.UnmarshalText([]byte(row.Text(directionsColumn))); err != nil {
			return err
		}
		if edge.Labels, err = readLabels(row); err != nil {
			return err
		}
		if line, isListed := lineByName[edge.Name]; isListed {
			return fmt.Errorf("edge %q is already on line %d", edge.Name, line)
		}
		lineByName[edge.Name] = row.Line
		edges = append(edges, edge)
		return edge.Validate()
	})
	if err == nil && len(edges) == 0 {
		err = fmt.Errorf("%s lists no edges", path)
	}
	return edges, err
}
