package backups

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"time"

	"github.com/rivermark/sketchmon/internal/setup/configfile"
)

// bucket stores objects under names that have slashes. It is safe for concurrent use.
type bucket interface {
	// putObject replaces an object atomically and durably.
	putObject(ctx context.Context, name string, data []byte) error
	getObject(ctx context.Context, name string) ([]byte, error)
	// listObjects returns the rest of each name that starts with prefix, which ends with a slash.
	listObjects(ctx context.Context, prefix string) ([]string, error)
	deleteObject(ctx context.Context, name string) error
}

func (c Config) openBucket(ctx context.Context) (bucket, error) {
	if err := c.Validate(); err != nil {
		return nil, err
	}
	if c.URL != "" {
		return openS3Bucket(c.URL, c.CredentialsFile)
	}
	if c.Directory == "" {
		return nil, errors.New("the coordinator's file has no key backups")
	}
	// To create the directory would fill the local disk while a network file system is not mounted.
	if _, err := callFileSystem(ctx, objectTimeout, func() (fs.FileInfo, error) { return os.Stat(c.Directory) }); err != nil {
		return nil, fmt.Errorf("backups.directory must exist: %w", err)
	}
	return directoryBucket(c.Directory), nil
}

// abandonedCalls counts the calls of callFileSystem that have outlasted their callers.
var abandonedCalls atomic.Int64

// callFileSystem returns at the end of ctx or of timeout even if call hangs, as on a network file system without its server.
// Until such a call returns, no other starts, since it could still delete an object that a later backup has written.
func callFileSystem[T any](ctx context.Context, timeout time.Duration, call func() (T, error)) (result T, _ error) {
	if abandonedCalls.Load() > 0 {
		return result, errors.New("an earlier call to backups.directory still hangs")
	}
	ctx, cancel := context.WithTimeoutCause(ctx, timeout, fmt.Errorf("backups.directory has not responded within %s", timeout))
	defer cancel()
	var value T
	var err error
	done := make(chan struct{})
	go func() {
		defer close(done)
		value, err = call()
	}()
	select {
	case <-done:
		return value, err
	case <-ctx.Done():
	}
	// A call that is only slow gets to end, so that it does not fail the next backup.
	select {
	case <-done:
	case <-time.After(time.Second):
		abandonedCalls.Add(1)
		go func() {
			<-done
			abandonedCalls.Add(-1)
		}()
	}
	return result, context.Cause(ctx)
}

type directoryBucket string

func (d directoryBucket) putObject(ctx context.Context, name string, data []byte) error {
	path := filepath.Join(string(d), name)
	_, err := callFileSystem(ctx, objectTimeout, func() (any, error) {
		if err := configfile.CreateDirectory(filepath.Dir(path)); err != nil {
			return nil, err
		}
		return nil, configfile.WriteFile(path, data)
	})
	return err
}

func (d directoryBucket) getObject(ctx context.Context, name string) ([]byte, error) {
	return callFileSystem(ctx, objectTimeout, func() ([]byte, error) { return os.ReadFile(filepath.Join(string(d), name)) })
}

// listObjects includes the temporary files of a process that was killed, which a later backup so deletes.
func (d directoryBucket) listObjects(ctx context.Context, prefix string) ([]string, error) {
	root := filepath.Join(string(d), prefix)
	return callFileSystem(ctx, listTimeout, func() (names []string, _ error) {
		err := filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
			if err == nil && !entry.IsDir() {
				names = append(names, filepath.ToSlash(strings.TrimPrefix(path, root+string(filepath.Separator))))
			} else if errors.Is(err, fs.ErrNotExist) && path == root {
				return nil
			}
			return err
		})
		return names, err
	})
}

func (d directoryBucket) deleteObject(ctx context.Context, name string) error {
	_, err := callFileSystem(ctx, objectTimeout, func() (any, error) { return nil, os.Remove(filepath.Join(string(d), name)) })
	return err
}
