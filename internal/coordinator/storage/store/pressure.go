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
	// DiskLow defers an epoch while the earlier ones beyond the retention, which history must record first, exceed DiskSpace.SpareBytes.
	DiskLow
	// DiskVeryLow defers late summaries while the stored ones, which stay on disk for a day, exceed DiskSpace.SpareBytes.
	DiskVeryLow
	// DiskFull defers every summary.
	DiskFull
)

// DiskSpace describes the disks of a majority of a shard's members.
type DiskSpace struct {
	Pressure DiskPressure
	// SpareBytes is what late summaries, and those beyond the retention, may each take under Pressure.
	// So a disk that other data has filled still takes a backlog that is small beside its free space.
	SpareBytes uint64
}

// retentionLagCount is how many epochs beyond the retention are stored while history and the cutoff keep up.
const retentionLagCount = 3

var (
	errHistoryLags = errors.New("the shard's disks are nearly full, and history has yet to record earlier summaries")
	errDiskFull    = errors.New("the shard's disks are nearly full")
)

// CheckSpace returns an error if a summary of epoch must wait for space. summaryBytes is the mean size of a summary.
// It counts only earlier epochs, which history and retention can delete without that summary. So a wait at DiskLow always ends.
func (s *State) CheckSpace(space DiskSpace, epoch traffic.Epoch, retainedCount int, summaryBytes uint64) error {
	if space.Pressure >= DiskFull || space.Pressure >= DiskVeryLow && epoch < s.Cutoff && s.Feed.SumLateBytes() >= space.SpareBytes {
		return errDiskFull
	}
	earlier, surplusBytes := s.Feed.From(s.Cutoff).Before(epoch), uint64(0)
	for index := retainedCount + retentionLagCount; space.Pressure >= DiskLow && index < earlier.Len(); index++ {
		if surplusBytes += earlier.At(index).Stored.GetCardinality() * summaryBytes; surplusBytes >= space.SpareBytes {
			return errHistoryLags
		}
	}
	return nil
}
