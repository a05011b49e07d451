package peercall

import (
	"encoding/json"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/coordinator/alert"
	"github.com/rivermark/sketchmon/internal/stats/coverage"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// SummaryEpochs is the reply of ReadSummaryEpochs.
type SummaryEpochs struct {
	// Cutoff is the first epoch whose index of edges is stored. Only history knows the earlier ones.
	Cutoff traffic.Epoch `json:"cutoff"`
	// Spans bounds the summaries, from Cutoff onward, of each edge that has any.
	Spans map[traffic.EdgeID]EpochSpan `json:"spans"`
	// EndEpochs has each edge's end in this shard's copy of the catalog.
	EndEpochs map[traffic.EdgeID]traffic.Epoch `json:"end_epochs"`
}

// EpochSpan is the epochs [First, End).
type EpochSpan struct {
	First traffic.Epoch `json:"first"`
	End   traffic.Epoch `json:"end"`
}

// Intersect returns the epochs that are in both s and other.
func (s EpochSpan) Intersect(other EpochSpan) EpochSpan {
	return EpochSpan{First: max(s.First, other.First), End: min(s.End, other.End)}
}

// CountEpochs returns 0 if End is not after First.
func (s EpochSpan) CountEpochs() int { return int(max(s.End-s.First, 0)) }

// EdgeLoad is an edge's load in one epoch. The zero value has no direction.
type EdgeLoad struct {
	// Epoch is 0 for a load from history, which any summary replaces.
	Epoch traffic.Epoch                         `json:"epoch"`
	Loads [traffic.DirectionCount]coverage.Load `json:"loads"`
}

// Firing is an element of the reply of ListFirings.
type Firing struct {
	alert.Alert
	// Evidence replaces that of Alert. It is most of the firing, and the handler passes it on as it is stored.
	Evidence json.RawMessage `json:"evidence,omitempty"`
}

// InterfaceSearch is the request of ListSeenInterfaces.
type InterfaceSearch struct {
	Selections []InterfaceSelection `json:"selections"`
	// Epoch is searched even if history has recorded it.
	Epoch traffic.Epoch `json:"epoch"`
	// Shard and CatalogVersion are those of the caller.
	Shard          int    `json:"shard"`
	CatalogVersion uint64 `json:"catalog_version"`
}

// InterfaceSelection is the interfaces whose Label has Value. Without a Label, it is those of the name Value, on Edge, in Region or else anywhere.
type InterfaceSelection struct {
	Region string `json:"region,omitempty"`
	Edge   string `json:"edge,omitempty"`
	Label  string `json:"label,omitempty"`
	Value  string `json:"value"`
}

// JoinReply is the reply of CommitJoin.
type JoinReply struct {
	api.Enrollment
	// Receipt is nil before feature version 5.
	Receipt *catalog.JoinReceipt `json:"receipt,omitempty"`
}
