package replica

import (
	"errors"
	"fmt"
	"io/fs"
	"strings"
	"syscall"

	"github.com/rivermark/sketchmon/proto/replicapb"
)

// This file finds the space for a snapshot on a disk that holds one state, but not two.

// deleteReplaceable deletes the databases of each set-aside directory that is marked as replaceable, if
// its data is of the group's generation. It returns the set-aside directories that still hold data.
func (d *directory) deleteReplaceable(generation uint64) (hasDeleted bool, remaining []string, err error) {
	names, err := d.fs.List(d.path)
	for _, name := range names {
		if _, statErr := d.fs.Stat(d.join(name, stateName)); statErr != nil || !strings.HasPrefix(name, setAsidePrefix) {
			continue
		}
		// Corrupt data is marked before the member knows the group's generation, so the mark alone proves nothing.
		if _, statErr := d.fs.Stat(d.join(name, replaceableName)); statErr != nil || !d.hasGeneration(name, generation) {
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

// hasGeneration reports whether storeGeneration has recorded generation for the data under name. Generation 0 has no file.
func (d *directory) hasGeneration(name string, generation uint64) bool {
	text, err := readFile(d.fs, d.join(name, generationName))
	if errors.Is(err, fs.ErrNotExist) {
		return generation == 0
	}
	return err == nil && text == fmt.Sprintln(generation)
}

// storeGeneration copies the durable generation of the data under name to a file that is readable once its databases are corrupt.
func (d *directory) storeGeneration(name string, generation uint64) {
	if !d.hasGeneration(name, generation) {
		_ = writeSyncedFile(d.fs, d.join(name, generationName), fmt.Sprintln(generation)) // Without the file, the data merely stays.
	}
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
