package edge

import (
	"context"
	"errors"
	"sync"

	"github.com/gofrs/flock"

	"github.com/rivermark/sketchmon/internal/wait"
)

// This file lets a host join for the first time while the writes of its disk hang.

// mayStageJoin reports whether the disk's reads respond, and show that the data directory has never had an identity.
func (c *Config) mayStageJoin() bool {
	isNew, err := wait.StartCall(func() (bool, error) {
		client := c.newJoinClient()
		return !client.MayHaveIdentity() && !client.IsForAnotherCluster(), nil
	}).WaitFor(DiskTimeout)
	return c.RuntimeDirectory != "" && err == nil && isNew
}

// startFirstJoin is joinCluster for such a directory. If its disk hangs, background stores the identity once that responds.
func (e *edge) startFirstJoin(ctx context.Context, locking *wait.Call[*flock.Flock], background *sync.WaitGroup) error {
	client := e.newJoinClient()
	probing := wait.StartCall(func() (isWritable bool, err error) {
		_, err = locking.Wait(context.Background())
		return err == nil && client.ProbeDirectory() == nil, err
	})
	// A disk that has hung may have failed since, and the staged identity then still serves.
	if isWritable, err := probing.WaitFor(DiskTimeout); err == nil && (isWritable || !client.HasStaged()) {
		return e.joinCluster(ctx, background)
	} else if err != nil && !errors.Is(err, wait.ErrTimeout) {
		return err
	}
	e.Logger.Error("the disk does not respond; the host's identity stays in memory until it does", "directory", e.DataDirectory)
	staged, err := client.Stage()
	if err == nil {
		err = e.beginJoin(staged)
	}
	if err == nil {
		_ = staged.DeleteStart() // After an error, a later join of this boot is dated early.
		e.Credential, err = staged.Join(ctx)
	}
	background.Go(func() {
		// startSpool reports a refusal of the lock.
		if _, err := probing.Wait(context.Background()); err != nil {
			return
		}
		if err := errors.Join(client.MoveStaged(), client.DeleteStart()); err != nil {
			e.Logger.Error("store the host's identity; the next start of this boot repeats that", "error", err)
		}
		sendLeaves(ctx, client)
	})
	return err
}
