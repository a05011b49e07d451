package mitigation

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"os"
	"slices"
	"time"

	"github.com/gofrs/flock"

	"github.com/rivermark/sketchmon/internal/atomicfile"
)

// lockTimeout lets a predecessor exit.
const lockTimeout = 2 * stopTimeout

// writeStateFile is a variable so that a test can make the disk hang.
var writeStateFile = atomicfile.WriteFile

// storedState is the content of Config.StatePath.
type storedState struct {
	Holds map[string]hold `json:"holds"`
	// Routes has every route that ExaBGP may have. A route is stored before its announcement, and until its withdrawal is acknowledged.
	Routes []string `json:"routes"`
}

// stateFile writes in the background, so that a disk that hangs delays no withdrawal. It is not safe for concurrent use.
type stateFile struct {
	path   string
	lock   *flock.Flock
	logger *slog.Logger
	// durableRoutes are in the file, whether or not the running write succeeds.
	durableRoutes map[string]bool
	// data and routes are those of the last write. While that runs, since startTime, result is not nil.
	data      []byte
	routes    map[string]bool
	result    chan error
	startTime time.Time
}

func readState(path string) (stored storedState, _ error) {
	data, err := os.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(data, &stored)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return stored, fmt.Errorf("read the announced routes in %s: %w; to start without them, delete the file and restart ExaBGP", path, err)
	}
	return stored, nil
}

func lockStateFile(ctx context.Context, path string, logger *slog.Logger) (*stateFile, error) {
	f := &stateFile{path: path, lock: flock.New(path + ".lock"), logger: logger}
	ctx, cancel := context.WithTimeout(ctx, lockTimeout)
	defer cancel()
	if _, err := f.lock.TryLockContext(ctx, pollInterval/10); err != nil {
		return nil, fmt.Errorf("lock %s, which only one announcer can use: %w", path, err)
	}
	return f, nil
}

// storeState starts a write unless one runs, and waits for up to pollInterval for one that it has started.
func (f *stateFile) storeState(holds map[string]hold, routes map[string]bool) error {
	if err := f.awaitWrite(0); err != nil || f.result != nil {
		return err
	}
	data, err := json.Marshal(storedState{Holds: holds, Routes: slices.Sorted(maps.Keys(routes))})
	if err != nil || bytes.Equal(data, f.data) {
		return err
	}
	maps.DeleteFunc(f.durableRoutes, func(text string, _ bool) bool { return !routes[text] })
	f.data, f.routes, f.result, f.startTime = data, routes, make(chan error, 1), time.Now()
	go func(result chan<- error) { result <- writeStateFile(f.path, data, 0o600) }(f.result)
	return f.awaitWrite(pollInterval)
}

// awaitWrite returns the error of the running write if that ends within timeout.
func (f *stateFile) awaitWrite(timeout time.Duration) error {
	if f.result == nil {
		return nil
	}
	// A timer must not compete with a result that is there.
	expiry := time.After(timeout)
	if len(f.result) > 0 {
		expiry = nil
	}
	select {
	case err := <-f.result:
		if f.result = nil; err != nil {
			return fmt.Errorf("store the announced routes: %w", err)
		}
		f.durableRoutes = f.routes
	case <-expiry:
		if !f.startTime.IsZero() && time.Since(f.startTime) > warningDelay {
			f.logger.Error("the write of the state file hangs, so no route is added", "path", f.path)
			f.startTime = time.Time{}
		}
	}
	return nil
}

// close keeps the lock until the process ends if a write still runs, since that could replace a successor's file.
func (f *stateFile) close() error {
	err := f.awaitWrite(pollInterval)
	if f.result != nil {
		return nil
	}
	return errors.Join(err, f.lock.Close())
}
