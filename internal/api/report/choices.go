package report

import (
	"errors"
	"maps"
	"slices"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/stats/aggregate"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/stats/sketch"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// Choices tells a client how the traffic of a scope and its filters can be counted, without counting it.
type Choices struct {
	// Selected is the requested dimension. Dimensions has each field that the cluster can count.
	Selected   Choice   `json:"selected"`
	Dimensions []Choice `json:"dimensions"`
	// LabelValues has up to maxLabelValueCount values of each label, in ascending order.
	LabelValues map[string][]string `json:"label_values,omitempty"`
	// PullSeconds is how far back a pull reaches.
	PullSeconds int `json:"pull_seconds"`
	// RowSeconds is how far back sample rows reach, which answer what a pull does not. The server sets it, if it has any.
	RowSeconds int `json:"row_seconds"`
	// TotalField is a filter whose value is also a key. The count of that key, under the other
	// filters, is the total of the filtered traffic. It is 0 if there is no filter, or all are ranges.
	TotalField traffic.Dimension `json:"total_field,omitzero"`
}

// Choice states whether one epoch of Dimension needs a pull, and whether a range does.
type Choice struct {
	Dimension     traffic.NamedDimension `json:"dimension"`
	IsPulled      bool                   `json:"pulled"`
	IsRangePulled bool                   `json:"range_pulled"`
}

// ListChoices describes the dimension, the scope and the filters of request, under the newest schema of status and labels.
func ListChoices(status api.Status, labels []api.LabelSet, request query.Request) Choices {
	schema := sketch.Schema{Kind: status.Sketch, Dimensions: status.Dimensions}
	describeChoice := func(dimension traffic.NamedDimension) Choice {
		epochRequest := request
		epochRequest.Dimension, epochRequest.Grouping = dimension.Dimension, dimension.Grouping
		if epochRequest.HasSubset() {
			epochRequest.Selector = aggregate.NewSelector(epochRequest.Subset())
			for index := 0; index < len(labels) && epochRequest.Selector.ReadsLabels(); index++ {
				epochRequest.Selector.SetLabels(labels[index].Region, labels[index].Edge, labels[index].Interface, labels[index].Labels)
			}
		}
		rangeRequest := epochRequest
		rangeRequest.Start, rangeRequest.End = traffic.Epoch(0).Start(), traffic.Epoch(1).End()
		return Choice{dimension, epochRequest.SelectSource(schema) == query.SourcePull, rangeRequest.SelectSource(schema) == query.SourcePull}
	}
	choices := Choices{Selected: describeChoice(request.NameDimension()), PullSeconds: int(traffic.PullWindow.Seconds())}
	for _, field := range traffic.Fields() {
		if field.ID != traffic.Interface && (!field.ID.IsDerived() || slices.Contains(status.DerivedFields, field.ID)) {
			choices.Dimensions = append(choices.Dimensions, describeChoice(traffic.NamedDimension{Dimension: field.ID}))
		}
	}
	attributes := []string{traffic.RegionAttribute, traffic.EdgeAttribute, traffic.InterfaceAttribute}
	choices.LabelValues = listLabelValues(labels)
	for _, name := range slices.Sorted(maps.Keys(choices.LabelValues)) {
		attributes = append(attributes, traffic.LabelAttributePrefix+name)
	}
	for _, attribute := range attributes {
		choices.Dimensions = append(choices.Dimensions, describeChoice(traffic.NamedDimension{Grouping: traffic.Grouping(attribute)}))
	}
	choices.TotalField = findTotalField(request.Filters)
	return choices
}

const maxLabelValueCount = 200

func listLabelValues(labels []api.LabelSet) map[string][]string {
	valuesByName := map[string][]string{}
	for _, set := range labels {
		for name, value := range set.Labels {
			valuesByName[name] = append(valuesByName[name], value)
		}
	}
	for name, values := range valuesByName {
		slices.Sort(values)
		values = slices.Compact(values)
		valuesByName[name] = values[:min(len(values), maxLabelValueCount)]
	}
	return valuesByName
}

func findTotalField(filters map[traffic.Dimension]string) traffic.Dimension {
	for _, field := range slices.Sorted(maps.Keys(filters)) {
		if _, err := query.ParseKeyRange(field, filters[field], nil); field != traffic.Interface && (err == nil || errors.Is(err, query.ErrUnknownCustomer)) {
			return field
		}
	}
	return 0
}

// BuildTotalRequest returns the count of all the traffic that the filters of answer select, if they have a TotalField.
// It has the source of answer, since a stored table can hold less of a small key than a pull finds.
func BuildTotalRequest(answer *query.Answer) (request query.Request, exists bool) {
	field := findTotalField(answer.Filters)
	request = query.Request{
		Dimension: field, Keys: []string{answer.Filters[field]}, Filters: maps.Clone(answer.Filters),
		Layer: answer.Layer, Labels: answer.Labels, Edge: answer.Edge, Direction: answer.Direction, Measure: answer.Measure, OmitMissing: true, ShouldPull: answer.IsPulled,
		ShouldReadRows: answer.Source == query.SourceRows,
	}
	request.SetRegions(answer.Region)
	delete(request.Filters, field)
	if answer.Start.Equal(answer.Epoch.Start()) {
		request.Epoch = &answer.Epoch
	} else {
		request.Start, request.End = answer.Start, answer.End
	}
	return request, field != 0
}
