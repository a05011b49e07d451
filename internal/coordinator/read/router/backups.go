package router

import (
	"time"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/proto/peerpb"
)

// encodeBackupStatus returns nil if this coordinator has no scheduled backups.
func (r *Router) encodeBackupStatus() *peerpb.BackupStatus {
	status := r.readBackupStatus()
	if status == nil {
		return nil
	}
	return &peerpb.BackupStatus{UnixSeconds: max(status.Time.Unix(), 0), IsFailing: status.Err != nil}
}

func decodeBackupStatus(message *peerpb.BackupStatus) *api.BackupStatus {
	if message == nil {
		return nil
	}
	status := &api.BackupStatus{IsFailing: message.GetIsFailing()}
	if message.GetUnixSeconds() != 0 {
		status.Time = time.Unix(message.GetUnixSeconds(), 0).UTC()
	}
	return status
}
