package join

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
)

// sharedMemoryDirectory is a tmpfs that every user can write, also in a container.
const sharedMemoryDirectory = "/dev/shm"

// FindRuntimeDirectory returns the default Client.RuntimeDirectory of the edge that identityPath identifies.
// That is a path which is the same at each start, and known even if the start fails.
func FindRuntimeDirectory(identityPath string) (string, error) {
	return findRuntimeDirectory(sharedMemoryDirectory, identityPath)
}

func findRuntimeDirectory(parent, identityPath string) (string, error) {
	identityPath, err := filepath.Abs(identityPath)
	if err != nil {
		return "", err
	}
	private := filepath.Join(parent, fmt.Sprint("sketchmon-", os.Getuid()))
	if err := os.Mkdir(private, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return "", err
	}
	// Another user could create that name first, and then date this host's joins.
	info, err := os.Lstat(private)
	if err != nil {
		return "", err
	}
	if !info.IsDir() || int(info.Sys().(*syscall.Stat_t).Uid) != os.Getuid() || info.Mode().Perm() != 0o700 {
		return "", fmt.Errorf("%s is not a directory of user %d with mode 0700", private, os.Getuid())
	}
	digest := sha256.Sum256([]byte(identityPath))
	return filepath.Join(private, fmt.Sprintf("%x", digest[:8])), nil
}
