// Package stepexport counts any dimension step by step, and writes the steps as JSON lines, CSV or Parquet.
// docs/reports.md lists the columns.
package stepexport

import (
	"fmt"
	"time"

	"github.com/rivermark/sketchmon/internal/stats/coverage"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// Step is the counts from Start up to End. A step without a count has no Results, and Uncovered states why.
type Step struct {
	query.Timing
	Start time.Time `json:"start"`
	End   time.Time `json:"end"`
	// ExportEnd is the End of the last step. An export that is resumed after End, with that end, has the remaining steps.
	ExportEnd time.Time              `json:"export_end"`
	Dimension traffic.NamedDimension `json:"dimension"`
	Direction traffic.Direction      `json:"direction"`
	Measure   traffic.Measure        `json:"measure"`
	// Source, Total, Partial and Uncovered are as in query.Answer.
	Source    query.SourceKind `json:"source,omitempty"`
	Total     float64          `json:"total"`
	Partial   bool             `json:"partial"`
	Uncovered query.Periods    `json:"uncovered,omitempty"`
	// CoveredShare is the result of query.Answer.ComputeCoveredShare. The next four are as in query.Coverage.
	CoveredShare  float64 `json:"covered_share"`
	IsLoadUnknown bool    `json:"load_unknown,omitempty"`
	ExpectedCount int     `json:"expected_count"`
	CoveredCount  int     `json:"covered_count"`
	CoveredIDs    string  `json:"covered_ids"`
	// These are as in api.Point, whose counts are of edge-epochs. Coverage sums them.
	ExpectedEdgeEpochCount int     `json:"expected_edge_epochs,omitempty"`
	CoveredEdgeEpochCount  int     `json:"covered_edge_epochs,omitempty"`
	EstimatedTotal         float64 `json:"estimated_total,omitempty"`
	EstimatedTrafficShare  float64 `json:"estimated_traffic_share,omitempty"`
	// MaxOmittedEstimate is at least the estimate of any key without a result.
	MaxOmittedEstimate float64        `json:"max_omitted_estimate,omitempty"`
	Results            []query.Result `json:"results"`
}

// IsLast reports whether s ends its export.
func (s *Step) IsLast() bool { return !s.End.Before(s.ExportEnd) }

// Coverage sums the steps of an export. The zero value has none.
type Coverage struct {
	shares    coverage.ShareSum
	counted   time.Duration
	uncovered query.Periods
	// isShareUnknown is set by a partial step without its edge-epochs, such as one for a customer's token.
	isShareUnknown bool
	isPartial      bool
}

// AddStep adds the next step.
func (c *Coverage) AddStep(step *Step) {
	c.shares.AddStep(step.ExpectedEdgeEpochCount, step.CoveredEdgeEpochCount, max(step.EstimatedTotal, step.Total), step.EstimatedTrafficShare)
	c.counted += step.End.Sub(step.Start)
	for _, period := range step.Uncovered {
		c.counted -= period.End.Sub(period.Start)
		c.uncovered = c.uncovered.Append(period.Start, period.End, period.Reason)
	}
	c.isShareUnknown = c.isShareUnknown || step.Partial && step.Source != "" && step.ExpectedEdgeEpochCount == 0
	c.isPartial = c.isPartial || step.Partial
}

// ComputeCoveredShare is as in api.Series.
func (c *Coverage) ComputeCoveredShare() float64 {
	switch {
	case !c.isPartial:
		return 1
	case c.isShareUnknown:
		return 0
	}
	return c.shares.ComputeShare() * c.uncovered.ComputeTimeShare(c.counted)
}

// Length divides time into steps. The zero value does not divide it.
type Length struct {
	// At most one of duration, which divides a day, dayCount and monthCount is not 0. The counts are 0 or 1.
	duration             time.Duration
	dayCount, monthCount int
}

// ParseLength accepts 1d, 1mo, and a multiple of 10 s that divides a day. An empty text is the zero Length.
func ParseLength(text string) (Length, error) {
	switch text {
	case "":
		return Length{}, nil
	case "1d":
		return Length{dayCount: 1}, nil
	case "1mo":
		return Length{monthCount: 1}, nil
	}
	duration, err := time.ParseDuration(text)
	if err != nil || duration <= 0 || duration%traffic.EpochDuration != 0 || 24*time.Hour%duration != 0 {
		return Length{}, fmt.Errorf("%w: step %q is not 1d, 1mo, or a multiple of 10s that divides a day, such as 5m or 1h", query.ErrBadRequest, text)
	}
	return Length{duration: duration}, nil
}

// findStep returns the step that holds instant. Days and months are those of zone, and other steps are aligned to UTC.
// Without a length, the step is the epoch of instant.
func (l Length) findStep(instant time.Time, zone *time.Location) (start, end time.Time) {
	if l.dayCount+l.monthCount == 0 {
		duration := max(l.duration, traffic.EpochDuration)
		return instant.Truncate(duration), instant.Truncate(duration).Add(duration)
	}
	year, month, day := instant.In(zone).Date()
	if l.monthCount > 0 {
		day = 1
	}
	date := time.Date(year, month, day, 0, 0, 0, 0, time.UTC)
	return FindMidnight(date, zone), FindMidnight(date.AddDate(0, l.monthCount, l.dayCount), zone)
}

// FindMidnight returns the first instant in zone of the calendar day that date has in UTC.
func FindMidnight(date time.Time, zone *time.Location) time.Time {
	// A change of daylight saving time can skip or repeat midnight, so the search starts before it.
	const maxTransition, offsetStep = 3 * time.Hour, 15 * time.Minute
	instant := time.Date(date.Year(), date.Month(), date.Day(), 0, 0, 0, 0, zone).Add(-maxTransition)
	for text := date.Format(time.DateOnly); instant.Format(time.DateOnly) < text; {
		instant = instant.Add(offsetStep)
	}
	return instant.UTC()
}
