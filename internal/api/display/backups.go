package display

import (
	"time"

	"github.com/rivermark/sketchmon/internal/api"
)

// Backup is one row of NewBackups.
type Backup struct {
	ID               string    `json:"id"`
	Time             time.Time `json:"time"`
	IsOfOtherCluster bool      `json:"other_cluster,omitempty"`
}

// NewBackups returns the document of a shard's scheduled backups.
func NewBackups(backups []Backup, now time.Time) *Document {
	d := &Document{value: backups}
	d.addRecord("id", "time", "other_cluster")
	var rows [][]string
	for _, backup := range backups {
		d.addRecord(backup.ID, backup.Time.Format(time.RFC3339), backup.IsOfOtherCluster)
		rows = append(rows, []string{backup.ID, formatAge(backup.Time, now), chooseText(backup.IsOfOtherCluster, "has another certificate authority")})
	}
	d.addTable([]string{"ID", "BEGAN", "NOTE"}, rows)
	return d
}

// addBackups states the age of the shard whose newest backup is the oldest, and each failure. It adds nothing if no backups are scheduled.
func (d *Document) addBackups(shards []api.ShardStatus, now time.Time) {
	oldest, isScheduled := now, false
	var lacking []int
	for _, shard := range shards {
		var newest time.Time
		for _, coordinator := range shard.Coordinators {
			if backup := coordinator.Backup; backup != nil {
				if isScheduled = true; backup.Time.After(newest) {
					newest = backup.Time
				}
				if backup.IsFailing {
					d.addLine("Backups:      FAILING on %s, whose log has the cause", coordinator.Name)
				}
			}
		}
		if newest.IsZero() {
			lacking = append(lacking, shard.Shard)
		} else if newest.Before(oldest) {
			oldest = newest
		}
	}
	if isScheduled && lacking != nil {
		d.addLine("Backups:      NONE is known of shards %v", lacking)
	} else if isScheduled {
		d.addLine("Backups:      every shard has one from %s or later", formatAge(oldest, now))
	}
}
