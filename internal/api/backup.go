package api

import "time"

// BackupStatus describes one coordinator's scheduled backups.
type BackupStatus struct {
	// Time is the start of the newest one, or zero.
	Time      time.Time `json:"time,omitzero"`
	IsFailing bool      `json:"failing,omitempty"`
}
