package api

import (
	"context"
	"time"

	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/stats/samplerow"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// ParquetContentType is the media type of an export of sample rows.
const ParquetContentType = "application/vnd.apache.parquet"

// SampleExporter is a Backend that stores sample rows.
type SampleExporter interface {
	// ExportSamples passes to write the rows that the range, the scope and the filters of request select. It calls write only once request is known to be valid.
	ExportSamples(ctx context.Context, request query.Request, write func(*SampleBatch) error) (*SampleCoverage, error)
}

// SampleBatch is some rows of an export.
type SampleBatch struct {
	// The samplerow.RowEpochOffset of Rows counts from First. Their samplerow.RowWeight allows for the tier.
	First traffic.Epoch
	Rows  samplerow.Frame
	// FindEdge returns the record of an edge in an epoch.
	FindEdge  func(traffic.EdgeID, traffic.Epoch) traffic.Edge
	Customers traffic.CustomerNames
	// InterfaceNames has the name of each interface of Rows that the shard knows, by edge ID << 32 | value.
	InterfaceNames map[uint64]string
}

// SampleCoverage states what an export counts.
type SampleCoverage struct {
	query.Timing
	Start time.Time `json:"start"`
	End   time.Time `json:"end"`
	// Partial and Uncovered are as in query.Answer, and IsRosterUnconfirmed and UnmappedCustomers as in query.Coverage.
	Partial             bool          `json:"partial"`
	IsRosterUnconfirmed bool          `json:"roster_unconfirmed,omitempty"`
	UnmappedCustomers   []string      `json:"unmapped_customers,omitempty"`
	Uncovered           query.Periods `json:"uncovered,omitempty"`
	Gaps                []SampleGap   `json:"gaps"`
	// Unobserved has the times in which an edge's rows are null in some fields. Its weights are whole, so it does not set Partial.
	Unobserved []SampleGap `json:"unobserved,omitempty"`
}

// SampleGap is a time in which an edge is missing from an export, or degraded in it.
type SampleGap struct {
	Edge   string         `json:"edge"`
	Start  time.Time      `json:"start"`
	End    time.Time      `json:"end"`
	Reason traffic.Reason `json:"reason"`
	// Fields is set in SampleCoverage.Unobserved.
	Fields []string `json:"fields,omitempty"`
}

// JSONLinesContentType is that of a reply with one JSON value on each line.
const JSONLinesContentType = "application/x-ndjson"
