package store

import (
	"errors"

	"github.com/rivermark/sketchmon/internal/traffic"
)

// DiskPressure states how full the disks of a shard are. A leader defers summaries by it, which their edges then spool,
// because a member with a full disk exits. It is no part of the replicated state.
type DiskPressure int32

// Each pressure also defers what the previous one does.
const (
	DiskAmple DiskPressure = iota
	// DiskLow defers an epoch until retention has deleted the earlier ones beyond it, which history must record first.
	DiskLow
	// DiskVeryLow defers late summaries, which stay on disk for a day.
	DiskVeryLow
	// DiskFull defers every summary.
	DiskFull
)

// retentionLagCount is how many epochs beyond the retention are stored while history and the cutoff keep up.
const retentionLagCount = 3

var (
	errHistoryLags = errors.New("the shard's disks are nearly full, and history has yet to record earlier summaries")
	errDiskFull    = errors.New("the shard's disks are nearly full")
)

// CheckSpace returns an error if a summary of epoch must wait under pressure. It counts only earlier epochs, which
// history and retention can delete without that summary. So a wait at DiskLow always ends.
func (s *State) CheckSpace(pressure DiskPressure, epoch traffic.Epoch, retainedCount int) error {
	switch {
	case pressure >= DiskFull, pressure >= DiskVeryLow && epoch < s.Cutoff:
		return errDiskFull
	case pressure >= DiskLow && s.Feed.From(s.Cutoff).Before(epoch).Len() > retainedCount+retentionLagCount:
		return errHistoryLags
	}
	return nil
}
