package aggregate

// CountSummaryBytes returns the encoded size of the summaries so far, in all directions.
func (a *Aggregate) CountSummaryBytes() int64 { return a.summaryBytes.Load() }
