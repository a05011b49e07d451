package server_test

import (
	"encoding"
	"maps"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/getkin/kin-openapi/openapi3"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/api/report"
	"github.com/rivermark/sketchmon/internal/api/server"
	"github.com/rivermark/sketchmon/internal/api/stepexport"
	"github.com/rivermark/sketchmon/internal/contract"
	"github.com/rivermark/sketchmon/internal/coordinator/alert"
	"github.com/rivermark/sketchmon/internal/errortype"
	"github.com/rivermark/sketchmon/internal/stats/allocator"
	"github.com/rivermark/sketchmon/internal/stats/coverage"
	"github.com/rivermark/sketchmon/internal/stats/query"
)

func TestSpecificationListsEveryRouteAndParameter(t *testing.T) {
	backend, caller := startServer(t)
	expected := server.ListParametersByPattern(backend)
	for path, item := range caller.Specification.Paths.Map() {
		for method, operation := range item.Operations() {
			var actual []string
			for _, parameter := range operation.Parameters {
				if parameter.Value.In == "query" {
					actual = append(actual, parameter.Value.Name)
				}
			}
			parameters, exists := expected[method+" "+path]
			if slices.Sort(actual); !exists || !slices.Equal(actual, slices.Sorted(slices.Values(parameters))) {
				t.Errorf("%s %s has parameters %v, expected %v (route exists: %t)", method, path, actual, parameters, exists)
			}
			delete(expected, method+" "+path)
		}
	}
	if len(expected) > 0 {
		t.Errorf("the document lacks %v", expected)
	}
}

func TestSpecificationMatchesGoTypes(t *testing.T) {
	_, caller := startServer(t)
	for name, value := range map[string]any{
		"Problem": errortype.Problem{}, "Answer": query.Answer{}, "Series": api.Series{}, "Status": api.Status{},
		"FleetView": api.FleetView{}, "NewEdge": api.NewEdge{}, "Enrollment": api.Enrollment{},
		"NewRelay": api.NewRelay{}, "AddedRelay": api.AddedRelay{},
		"NewJoinToken": api.NewJoinToken{}, "CreatedJoinToken": api.CreatedJoinToken{},
		"EdgeUpdate": api.EdgeUpdate{}, "CustomerMapChange": api.CustomerMapChange{},
		"Changes": report.Changes{}, "Percentiles": report.Percentiles{}, "Suggestions": report.Suggestions{}, "Verdict": report.Verdict{},
		"NewToken": api.NewToken{}, "Token": api.Token{}, "AuditEntry": api.AuditEntry{},
		"Choices": report.Choices{}, "Unusual": report.Unusual{}, "PercentileBatch": report.PercentileBatch{}, "ExportStep": stepexport.Step{},
		"Contract": contract.Contract{}, "ContractChange": api.ContractChange{},
		"EdgeExplanation": allocator.EdgeExplanation{}, "AlertState": alert.State{}, "AlertDryRun": alert.DryRun{}, "FiringReport": alert.FiringReport{},
	} {
		compareSchema(t, name, caller.Specification.Components.Schemas[name].Value, reflect.TypeOf(value))
	}
}

func compareSchema(t *testing.T, path string, schema *openapi3.Schema, goType reflect.Type) {
	// FleetExplanation contains itself.
	if strings.HasSuffix(path, ".egress.egress") {
		return
	}
	if goType.Kind() == reflect.Pointer {
		goType = goType.Elem()
	}
	if goType == reflect.TypeFor[coverage.ReasonCounts]() {
		goType = reflect.TypeFor[map[string]int]()
	}
	expected := map[reflect.Kind]string{
		reflect.Struct: "object", reflect.Map: "object", reflect.Slice: "array", reflect.Array: "array", reflect.String: "string", reflect.Bool: "boolean",
		reflect.Float64: "number", reflect.Int: "integer", reflect.Int64: "integer", reflect.Uint32: "integer", reflect.Uint64: "integer",
	}[goType.Kind()]
	if goType.Implements(reflect.TypeFor[encoding.TextMarshaler]()) || goType == reflect.TypeFor[[]byte]() {
		expected = "string"
	}
	switch {
	case !schema.Type.Is(expected):
		t.Errorf("%s has type %v, expected %s", path, schema.Type, expected)
	case expected == "array":
		compareSchema(t, path+"[]", schema.Items.Value, goType.Elem())
	case goType.Kind() == reflect.Map:
		compareSchema(t, path+"{}", schema.AdditionalProperties.Schema.Value, goType.Elem())
	case expected == "object":
		compareProperties(t, path, schema, goType)
	}
}

func compareProperties(t *testing.T, path string, schema *openapi3.Schema, goType reflect.Type) {
	properties := maps.Clone(schema.Properties)
	required := slices.Clone(schema.Required)
	for len(schema.AllOf) > 0 {
		schema = schema.AllOf[0].Value
		maps.Copy(properties, schema.Properties)
		required = append(required, schema.Required...)
	}
	for _, field := range reflect.VisibleFields(goType) {
		name, options, _ := strings.Cut(field.Tag.Get("json"), ",")
		embedding := goType.FieldByIndex(field.Index[:max(len(field.Index)-1, 1)])
		if field.Anonymous || !field.IsExported() || name == "-" || embedding.Tag.Get("json") == "-" {
			continue
		}
		if properties[name] == nil || slices.Contains(required, name) != (options == "") {
			t.Errorf("openapi.yaml lacks %s.%s, or misstates whether it is required", path, name)
			continue
		}
		compareSchema(t, path+"."+name, properties[name].Value, field.Type)
		delete(properties, name)
	}
	for name := range properties {
		t.Errorf("%s.%s is not a field of %s", path, name, goType)
	}
}
