// Package atomicfile replaces a file in one step. On Linux the new content has no name until it is complete,
// so a process that is killed leaves no temporary file with data or secrets.
package atomicfile

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
)

// File is the next content of a path. It is open for reading and writing.
type File struct {
	*os.File
	path string
	// temporaryPath is empty while the file has no name of its own.
	temporaryPath string
}

// Create returns an empty file for path, whose mode is subject to the umask. The caller must call Discard.
func Create(path string, mode fs.FileMode) (*File, error) {
	if unnamed, err := createUnnamed(path, mode); err == nil {
		return &File{File: unnamed, path: path}, nil
	}
	// Other systems and some file systems, such as NFS, have no unnamed files. Any other error repeats here.
	return createNamed(path, mode)
}

// CreateOutput is Create for a path that a user has named. It writes through symbolic links, and refuses to replace a pipe or a device.
func CreateOutput(path string, mode fs.FileMode) (*File, error) {
	if info, err := os.Stat(path); err == nil && !info.Mode().IsRegular() {
		return nil, fmt.Errorf("%s is not a regular file", path)
	} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
		// Readlink also reads a link that the kernel refuses to follow, such as another user's in /tmp under fs.protected_symlinks.
		return nil, err
	}
	const maxLinkCount = 40
	for range maxLinkCount {
		target, err := os.Readlink(path)
		if err != nil {
			return Create(path, mode)
		}
		directory, err := filepath.EvalSymlinks(filepath.Dir(path))
		if err != nil {
			return nil, err
		}
		if strings.HasPrefix(directory, "/proc/") { // /dev/stdout leads there, and its file may be open for appending.
			return nil, fmt.Errorf("%s is a file descriptor, whose file cannot be replaced", path)
		}
		// Unlike EvalSymlinks, this also follows a link to a file that does not exist yet.
		if path = target; !filepath.IsAbs(target) {
			path = filepath.Join(directory, target)
		}
	}
	return nil, fmt.Errorf("%s leads through over %d symbolic links", path, maxLinkCount)
}

// Path returns the path that Commit replaces.
func (f *File) Path() string { return f.path }

func createNamed(path string, mode fs.FileMode) (*File, error) {
	temporaryPath := generateTemporaryPath(path)
	named, err := os.OpenFile(temporaryPath, os.O_RDWR|os.O_CREATE|os.O_EXCL, mode)
	if err != nil {
		return nil, err
	}
	return &File{named, path, temporaryPath}, nil
}

func generateTemporaryPath(path string) string {
	return filepath.Join(filepath.Dir(path), "."+filepath.Base(path)+"."+rand.Text()[:12])
}

// Commit syncs and closes f, and makes it the file at its path. It does not sync the directory.
func (f *File) Commit() error {
	if err := f.Sync(); err != nil {
		return err
	}
	if f.temporaryPath == "" {
		err := linkUnnamed(f.File, f.path)
		if !errors.Is(err, fs.ErrExist) {
			return errors.Join(err, f.Close())
		}
		// A link replaces nothing, so the file has a temporary name for two system calls.
		temporaryPath := generateTemporaryPath(f.path)
		if err := linkUnnamed(f.File, temporaryPath); err != nil {
			return err
		}
		f.temporaryPath = temporaryPath
	}
	if err := f.Close(); err != nil {
		return err
	}
	if err := os.Rename(f.temporaryPath, f.path); err != nil {
		return err
	}
	f.temporaryPath = ""
	return nil
}

// Discard deletes f, unless Commit has succeeded.
func (f *File) Discard() {
	_ = f.Close() // It may be closed.
	if f.temporaryPath != "" {
		_ = os.Remove(f.temporaryPath) // At worst, a temporary file stays.
	}
}

// WriteFile commits a file with data.
func WriteFile(path string, data []byte, mode fs.FileMode) error {
	file, err := Create(path, mode)
	if err != nil {
		return err
	}
	defer file.Discard()
	if _, err := file.Write(data); err != nil {
		return err
	}
	return file.Commit()
}
