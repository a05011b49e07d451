package api

import "time"

// HistoryStatus describes the tables of a shard's history on each of its coordinators, without the sample rows.
type HistoryStatus struct {
	// BudgetBytes is the tables' part of history_bytes. It is lower while most of the shard's disks are nearly full.
	BudgetBytes int64 `json:"budget_bytes"`
	StoredBytes int64 `json:"stored_bytes"`
	// BytesAfter30Days and FinalBytes extrapolate the newest periods. They are 0 until an epoch is recorded.
	BytesAfter30Days int64 `json:"bytes_after_30_days"`
	FinalBytes       int64 `json:"final_bytes"`
	// CoarseningFactor is 1 unless the budget makes new tables keep that many times fewer small keys.
	CoarseningFactor int `json:"coarsening_factor"`
	// OverloadFactor is the same for new epochs, while the leader lacks the processors to keep up.
	OverloadFactor int            `json:"overload_factor"`
	Levels         []HistoryLevel `json:"levels"`
}

// HistoryLevel is one resolution of history.
type HistoryLevel struct {
	Level string `json:"level"`
	// Start is that of the oldest period. It is zero if the level has none yet.
	Start       time.Time `json:"start,omitzero"`
	StoredBytes int64     `json:"stored_bytes"`
	// IsShortened is set if the budget has deleted periods before the end of their retention.
	IsShortened bool `json:"is_shortened,omitempty"`
}
