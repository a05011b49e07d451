package atomicfile

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// createUnnamed opens a file without a name in the directory of path. Its errors name path.
func createUnnamed(path string, mode fs.FileMode) (*os.File, error) {
	descriptor, err := unix.Open(filepath.Dir(path), unix.O_TMPFILE|unix.O_RDWR|unix.O_CLOEXEC, uint32(mode.Perm()))
	if err != nil {
		return nil, err
	}
	file := os.NewFile(uintptr(descriptor), path)
	// linkUnnamed needs /proc.
	if _, err := os.Stat(formatDescriptorPath(file)); err != nil {
		_ = file.Close() // It is empty.
		return nil, err
	}
	return file, nil
}

func formatDescriptorPath(file *os.File) string { return fmt.Sprint("/proc/self/fd/", file.Fd()) }

// linkUnnamed gives file the name path, which must not exist.
func linkUnnamed(file *os.File, path string) error {
	if err := unix.Linkat(unix.AT_FDCWD, formatDescriptorPath(file), unix.AT_FDCWD, path, unix.AT_SYMLINK_FOLLOW); err != nil {
		return &fs.PathError{Op: "link", Path: path, Err: err}
	}
	return nil
}
