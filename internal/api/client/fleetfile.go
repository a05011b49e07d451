package client

import (
	"errors"
	"fmt"
	"math"
	"regexp"
	"slices"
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

var fleetColumns = []csvtable.Column{
	nameColumn:           {Name: "edge", Aliases: []string{"name", "edge_name", "hostname"}},
	regionColumn:         {Name: "region"},
	peakPacketRateColumn: {Name: "peak_packet_rate", Aliases: []string{"peak_pps"}, Optional: true},
	shardColumn:          {Name: "shard", Optional: true},
	directionsColumn:     {Name: "directions", Aliases: []string{"direction"}, Optional: true},
}

var fleetFormat = csvtable.Format{Columns: fleetColumns, IsFurtherColumn: isLabelColumn}

// settingPattern matches other names of the optional columns, such as max_pps, PeakRate, shard_id and dir.
var settingPattern = regexp.MustCompile(`peak|packet|pkt|shard|direction|ingress|egress|(^|[_-])(dirs?|(max)?(rate|[kmg]?pps))($|[_-])`)

// isLabelColumn reports whether the column with header is a label. One that resembles an optional column needs
// the prefix "label.", since the edges would otherwise get the default of a setting that the file states.
func isLabelColumn(header string) bool {
	name := convertToLabelName(header)
	if isValid := traffic.CheckLabelName(name) == nil; !isValid || name != strings.ToLower(header) {
		return isValid
	}
	for _, column := range fleetColumns {
		isMisspelled := func(known string) bool { return countEdits(name, known) <= min(len(known)/4, 2) }
		if column.Optional && (isMisspelled(column.Name) || slices.ContainsFunc(column.Aliases, isMisspelled)) {
			return false
		}
	}
	return !settingPattern.MatchString(name)
}

// countEdits returns the fewest insertions, deletions, substitutions and swaps of adjacent bytes that turn a into b.
func countEdits(a, b string) int {
	counts := make([][]int, len(a)+1)
	for i := range counts {
		counts[i] = make([]int, len(b)+1)
		for j := range counts[i] {
			switch {
			case i == 0 || j == 0:
				counts[i][j] = i + j
			case a[i-1] == b[j-1]:
				counts[i][j] = counts[i-1][j-1]
			case i > 1 && j > 1 && a[i-1] == b[j-2] && a[i-2] == b[j-1]:
				counts[i][j] = 1 + min(counts[i-1][j], counts[i][j-1], counts[i-2][j-2])
			default:
				counts[i][j] = 1 + min(counts[i-1][j], counts[i][j-1], counts[i-1][j-1])
			}
		}
	}
	return counts[len(a)][len(b)]
}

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
// It refuses the whole file if any row is invalid, or isLabelColumn refuses such a header.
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
		for _, header := range row.ListEmptyFurther() {
			edge.RemovedLabels = append(edge.RemovedLabels, convertToLabelName(header))
		}
		if line, isListed := lineByName[edge.Name]; isListed {
			return fmt.Errorf("edge %q is already on line %d", edge.Name, line)
		}
		lineByName[edge.Name] = row.Line
		edges = append(edges, edge)
		return edge.Validate()
	})
	if errors.Is(err, csvtable.ErrUnknownColumn) {
		err = fmt.Errorf("%w; to keep it as a label, name it %sNAME", err, traffic.LabelAttributePrefix)
	}
	if err == nil && len(edges) == 0 {
		err = fmt.Errorf("%s lists no edges", path)
	}
	return edges, err
}
