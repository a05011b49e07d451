package backups

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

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

func (c Config) openBucket() (bucket, error) {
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
	if _, err := os.Stat(c.Directory); err != nil {
		return nil, fmt.Errorf("backups.directory must exist: %w", err)
	}
	return directoryBucket(c.Directory), nil
}

type directoryBucket string

func (d directoryBucket) putObject(_ context.Context, name string, data []byte) error {
	path := filepath.Join(string(d), name)
	if err := configfile.CreateDirectory(filepath.Dir(path)); err != nil {
		return err
	}
	return configfile.WriteFile(path, data)
}

func (d directoryBucket) getObject(_ context.Context, name string) ([]byte, error) {
	return os.ReadFile(filepath.Join(string(d), name))
}

// listObjects includes the temporary files of a process that was killed, which a later backup so deletes.
func (d directoryBucket) listObjects(_ context.Context, prefix string) (names []string, _ error) {
	root := filepath.Join(string(d), prefix)
	err := filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			names = append(names, filepath.ToSlash(strings.TrimPrefix(path, root+string(filepath.Separator))))
		} else if errors.Is(err, fs.ErrNotExist) && path == root {
			return nil
		}
		return err
	})
	return names, err
}

func (d directoryBucket) deleteObject(_ context.Context, name string) error {
	return os.Remove(filepath.Join(string(d), name))
}
