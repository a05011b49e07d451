package edge

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"github.com/gofrs/flock"

	"github.com/rivermark/sketchmon/internal/edge/spool"
	"github.com/rivermark/sketchmon/internal/setup/configfile"
	"github.com/rivermark/sketchmon/internal/wait"
)

// This file opens and closes the data directory, and keeps a disk that hangs from delaying either for long.

const (
	// DiskTimeout limits each wait for the disk at an edge's start.
	DiskTimeout = 2 * time.Second
	// cleanupTimeout limits the last writes of a stop together. A busy disk may need several syncs for them.
	cleanupTimeout = 10 * time.Second
	// After a hang, the previous process holds the lock until its last write has ended.
	lockRetryCount, lockRetryDelay = 20, 500 * time.Millisecond
)

var errDirectoryInUse = errors.New("in use by another edge")

func lockDirectory(directory string) (*flock.Flock, error) {
	if directory == "" {
		return nil, errors.New("the edge's data directory is not set")
	}
	lock := flock.New(filepath.Join(directory, "lock"))
	err := configfile.CreateDirectory(directory)
	var isLocked bool
	if err == nil {
		isLocked, err = lock.TryLock()
	}
	switch {
	case configfile.IsDiskFailure(err): // Without the lock, a second edge is found by its conflicting summaries.
	case err != nil:
		return nil, fmt.Errorf("lock data directory %s: %w", directory, err)
	case !isLocked:
		return nil, fmt.Errorf("data directory %s is %w", directory, errDirectoryInUse)
	}
	return lock, nil
}

// startLock is lockDirectory in the background.
func startLock(directory string) *wait.Call[*flock.Flock] {
	return wait.StartCall(func() (*flock.Flock, error) {
		start := time.Now()
		lock, err := lockDirectory(directory)
		hasHung := time.Since(start) >= DiskTimeout
		for retryCount := 0; hasHung && errors.Is(err, errDirectoryInUse) && retryCount < lockRetryCount; retryCount++ {
			time.Sleep(lockRetryDelay)
			lock, err = lockDirectory(directory)
		}
		return lock, err
	})
}

// waitForLock gives up after DiskTimeout without an error, unless the host has yet to store a credential, and cannot stage one.
func (c *Config) waitForLock(ctx context.Context, locking *wait.Call[*flock.Flock]) error {
	_, err := locking.WaitFor(DiskTimeout)
	if !errors.Is(err, wait.ErrTimeout) {
		return err
	}
	if c.Join != nil && wait.RunWithin(DiskTimeout, func() error { _, err := c.newJoinClient().LoadCredential(); return err }) != nil && !c.mayStageJoin() {
		c.Logger.Error("the disk does not respond, and the host joins only once it can store its credential", "directory", c.DataDirectory)
		_, err = locking.Wait(ctx)
		return err
	}
	return nil
}

// openSpool returns the stored spool, if its pending summaries may be for this edge's cluster. It needs e.schemas.
func (e *edge) openSpool() (*spool.Spool, error) {
	opened, err := spool.Open(e.DataDirectory, e.SpoolBytes)
	if err != nil {
		return nil, err
	}
	if err := e.claimDirectory(opened); err != nil {
		_ = opened.Close() // Nothing was written.
		return nil, err
	}
	return opened, nil
}

// startSpool sets e.spool. If the disk does not respond, that is in memory until it does, and an error then ends the run.
func (e *edge) startSpool(locking *wait.Call[*flock.Flock], cleanup *cleanupStack) (err error) {
	opening := wait.StartCall(func() (*spool.Spool, error) {
		if _, err := locking.Wait(context.Background()); err != nil {
			return nil, err
		}
		return e.openSpool()
	})
	if e.spool, err = opening.WaitFor(DiskTimeout); err != nil && !errors.Is(err, wait.ErrTimeout) {
		return err
	}
	cleanup.push(func() { _ = e.spool.Close() }) // Each summary was synced when it was added.
	if err == nil {
		return nil
	}
	e.Logger.Error("the disk does not respond; reporting from memory until it does", "directory", e.DataDirectory)
	e.spool = spool.NewDetached(e.DataDirectory, e.SpoolBytes)
	attaching := wait.StartCall(func() (struct{}, error) {
		if opened, err := opening.Wait(context.Background()); err != nil {
			e.abortRun(err)
		} else {
			e.reportSpoolError(e.spool.Attach(opened))
		}
		return struct{}{}, nil
	})
	cleanup.push(func() { _, _ = attaching.Wait(context.Background()) })
	return nil
}

// deleteStart is join.Client.DeleteStart. After an error, as on a failed disk, a later join of this boot is dated early.
func (c *Config) deleteStart() { _ = wait.RunWithin(DiskTimeout, c.newJoinClient().DeleteStart) }

// cleanupStack holds the steps that end a run, of which any may wait for the disk.
type cleanupStack struct{ steps []func() }

func (s *cleanupStack) push(step func()) { s.steps = append(s.steps, step) }

// run takes the steps from the last to the first. After timeout it returns an error, and they continue in the background.
func (s *cleanupStack) run(timeout time.Duration) error {
	return wait.RunWithin(timeout, func() error {
		for _, step := range slices.Backward(s.steps) {
			step()
		}
		return nil
	})
}
