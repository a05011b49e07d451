package backups

import (
	"context"
	"time"
)

// minKeptCount backups are kept whatever their age, so that a clock that is ahead cannot delete them all.
const minKeptCount = 3

// isKept reports whether the element at index of backups, which descend in time, is of the last day, or the first of its day in UTC within retention.
func isKept(backups []Backup, index int, now time.Time, retention time.Duration) bool {
	start := backups[index].Time
	isFirstOfDay := index == len(backups)-1 || backups[index+1].Time.Before(start.Truncate(day))
	return index < minKeptCount || now.Sub(start) < day || isFirstOfDay && now.Sub(start) < retention
}

// deleteExpired deletes this coordinator's expired manifests, and then its blocks that are in no manifest and not in keptDigests.
// It must not run during takeBackup. While a kept manifest cannot be read, it deletes no block.
func (r *Repository) deleteExpired(ctx context.Context, now time.Time, retention time.Duration, keptDigests ...string) error {
	backups, err := r.listOwnBackups(ctx)
	if err != nil {
		return err
	}
	isUsed := map[string]bool{}
	for _, digest := range keptDigests {
		isUsed[digest] = true
	}
	for index, backup := range backups {
		var m manifest
		if isKept(backups, index, now, retention) {
			m, err = r.readManifest(ctx, backup)
		} else {
			err = r.bucket.deleteObject(ctx, r.formatManifestPrefix()+backup.FormatID())
		}
		if err != nil {
			return err
		}
		for _, digest := range m.Blocks {
			isUsed[digest] = true
		}
	}
	isStored, err := r.listOwnBlocks(ctx)
	for digest := range isStored {
		if err == nil && !isUsed[digest] {
			err = r.bucket.deleteObject(ctx, r.formatBlockPrefix(r.owner)+digest)
		}
	}
	return err
}
