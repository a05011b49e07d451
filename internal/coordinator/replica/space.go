package replica

import (
	"errors"
	"fmt"
	"strings"
	"syscall"
	"time"

	"github.com/rivermark/sketchmon/proto/replicapb"
)

// This file finds the space for a snapshot on a disk that holds one state, but not two.

// deleteReplaceable deletes the databases of each set-aside directory that is marked as replaceable, unless
// the group's generation began after its data was created. It returns the set-aside directories that still hold data.
func (d *directory) deleteReplaceable(generation uint64) (hasDeleted bool, remaining []string, err error) {
	names, err := d.fs.List(d.path)
	for _, name := range names {
		if _, statErr := d.fs.Stat(d.join(name, stateName)); statErr != nil || !strings.HasPrefix(name, setAsidePrefix) {
			continue
		}
		// Corrupt data is marked before the member knows the group's generation, so the mark's time alone proves nothing.
		if !d.isWrittenInGeneration(d.join(name, replaceableName), generation) || generation > 0 && !d.isWrittenInGeneration(d.join(name, formatName), generation) {
			remaining = append(remaining, d.join(name))
			continue
		}
		d.logger.Warn("deleting set-aside data, because the leader's copy needs its space", "path", d.join(name))
		for _, part := range []string{segmentsName, logName, stateName} {
			hasDeleted, err = true, errors.Join(err, d.fs.RemoveAll(d.join(name, part)))
		}
	}
	return hasDeleted, remaining, err
}

// isWrittenInGeneration reports whether the file at path exists, and was written after generation began.
func (d *directory) isWrittenInGeneration(path string, generation uint64) bool {
	info, err := d.fs.Stat(path)
	return err == nil && !info.ModTime().Before(time.Unix(0, int64(generation)))
}

// lacksSpace reports whether the disk is known to have less than byteCount free.
func (d *directory) lacksSpace(byteCount uint64) bool {
	usage, err := d.fs.GetDiskUsage(d.path)
	return err == nil && usage.AvailBytes < byteCount
}

// handleStagingError acts on the error of the snapshot that began with first, whose files have been removed.
// The sender tries again unless this member stops.
func (n *Node) handleStagingError(first *replicapb.Chunk, cause error) {
	errno, isDiskError := errors.AsType[syscall.Errno](cause) // The errors of a stream have none.
	if !isDiskError {
		return
	}
	if errno != syscall.ENOSPC && errno != syscall.EDQUOT {
		n.stop(cause)
		return
	}
	hasDeleted, remaining, err := n.directory.deleteReplaceable(first.Envelope.GetGeneration())
	ownBytes, _ := n.disk.measureState()
	switch {
	case hasDeleted && err == nil:
	case len(remaining) > 0 || err != nil:
		n.stop(errors.Join(fmt.Errorf("%w; to make space, move or delete %s", cause, strings.Join(remaining, " and ")), err))
	// The own state is older than the leader's log. It is deleted only once the others have admitted this member again.
	case n.directory.lacksSpace(first.StateBytes) && !n.directory.lacksSpace(first.StateBytes-min(ownBytes, first.StateBytes)):
		n.stop(fmt.Errorf("the disk cannot hold both this member's outdated state and the leader's: %w", ErrReopen))
	default:
		n.stop(cause)
	}
}
