package store

import (
	"encoding/json"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/coordinator/replica"
	"github.com/rivermark/sketchmon/internal/stats/summary"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// The documented maxima that other packages enforce.
const (
	maxFleetEdgeCount = 400_000
	// maxEnrollmentCount is api.MaxEdgeBatchSize, and maxBodyBytes limits the JSON of a request.
	maxEnrollmentCount, maxBodyBytes = 5000, 8 << 20
	// maxRowSubmissionBytes limits the sample rows of one call of an edge.
	maxRowSubmissionBytes = 32 << 20
)

// No value that a command stores is larger than the command, apart from those that TestSnapshotOfALargeCatalogHasNoLargeValueOrCommand
// checks. Packages history, alert and alerting check the commands that they build.
func TestLargestCommandOfEachKindFitsItsLimit(t *testing.T) {
	if testing.Short() {
		t.Skip("encodes 200 MB of JSON")
	}
	name := strings.Repeat("n", catalog.MaxNameBytes)
	// encoding/json writes this character as six bytes.
	escaped := func(byteCount int) string { return strings.Repeat("<", byteCount) }
	encodeChange := func(change catalog.Change) ([]byte, error) { return EncodeChange(change, math.MaxUint32) }
	departures := slices.Repeat([]catalog.Departure{{Edge: math.MaxUint32, EndEpoch: math.MaxUint32}}, maxFleetEdgeCount)
	for kind, encode := range map[string]func() ([]byte, error){
		// An entry is closed at 1 MiB.
		"summaries": func() ([]byte, error) {
			return EncodeSummaries([]Summary{{Data: make([]byte, 1<<20)}, {Data: make([]byte, summary.MaxBytes)}}), nil
		},
		"an enrollment": func() ([]byte, error) {
			edge := catalog.Edge{Edge: traffic.Edge{ID: math.MaxUint32, Name: name, Region: name, PeakPacketRate: 1e12}}
			return encodeChange(catalog.Change{AddedEdges: slices.Repeat([]catalog.Edge{edge}, maxEnrollmentCount)})
		},
		"a removal of all edges": func() ([]byte, error) {
			return encodeChange(catalog.Change{RemovedEdges: slices.Repeat([]traffic.EdgeID{math.MaxUint32}, maxFleetEdgeCount), Departures: departures})
		},
		"labels": func() ([]byte, error) {
			labels := traffic.Labels{}
			for index := range traffic.MaxLabelCount {
				labels[fmt.Sprint("l", index)] = escaped(traffic.MaxLabelValueBytes)
			}
			set := catalog.LabelSet{LabelTarget: catalog.LabelTarget{Edge: "e", Interface: "i"}, Labels: labels}
			return encodeChange(catalog.Change{Labels: slices.Repeat([]catalog.LabelSet{set}, maxBodyBytes/traffic.MaxLabelCount/traffic.MaxLabelValueBytes)})
		},
		"alert rules": func() ([]byte, error) {
			return encodeChange(catalog.Change{AlertRules: &catalog.AlertRules{Config: json.RawMessage(`"` + escaped(maxBodyBytes) + `"`)}})
		},
		"a customer map that drops every name": func() ([]byte, error) {
			return encodeChange(catalog.Change{Schema: &catalog.Schema{Customers: catalog.CustomerMap{UnmappedBits: make([]byte, traffic.MaxCustomerID/8+1)}}})
		},
		"a chunk of a map": func() ([]byte, error) { return EncodeCustomerMap(1, make([]byte, 2*customerMapChunkBytes))[0], nil },
		"pending departures of all edges": func() ([]byte, error) {
			data, err := json.Marshal(departures)
			testkit.RequireNoError(t, err)
			return EncodeBlob(Blob{Data: data})
		},
		"sample rows for another shard": func() ([]byte, error) {
			return EncodeBlob(Blob{Parts: map[string][]byte{"1": make([]byte, maxRowSubmissionBytes)}})
		},
	} {
		command, err := encode()
		if command = GuardCommand(1, command); err != nil || len(command) > replica.MaxCommandBytes {
			t.Errorf("the command for %s has %d bytes, %v, and the limit is %d", kind, len(command), err, replica.MaxCommandBytes)
		}
		t.Logf("%s: %d bytes", kind, len(command))
	}
}
