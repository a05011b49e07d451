package configfile

import (
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"github.com/gofrs/flock"
	"github.com/google/renameio/v2"
)

// renameio names a temporary file ".", the target's name, and a random 63-bit number in decimal.
// Fewer than minDigitCount digits occur once in 10^8 files, and may be a user's own name.
const minDigitCount, maxDigitCount = 12, 19

// RemoveAbandonedFiles deletes the temporary files that killed writers have left in directory, for each target
// whose name isTarget accepts. It keeps those of a running WriteStream, but not of WriteFile, whose concurrent calls
// for those targets the caller must exclude. A file that cannot be examined or deleted stays, and prevents no write.
func RemoveAbandonedFiles(directory string, isTarget func(name string) bool) {
	entries, _ := os.ReadDir(directory)
	for _, entry := range entries {
		if !entry.Type().IsRegular() || !isTemporaryName(entry.Name(), isTarget) {
			continue
		}
		lock := flock.New(filepath.Join(directory, entry.Name()), flock.SetFlag(os.O_RDONLY))
		if isLocked, _ := lock.TryRLock(); isLocked {
			_ = os.Remove(lock.Path())
		}
		_ = lock.Close()
	}
}

// RemoveAbandonedFilesOf is RemoveAbandonedFiles for the one target at path.
func RemoveAbandonedFilesOf(path string) {
	RemoveAbandonedFiles(filepath.Dir(path), func(name string) bool { return name == filepath.Base(path) })
}

func isTemporaryName(name string, isTarget func(name string) bool) bool {
	name, isHidden := strings.CutPrefix(name, ".")
	digitCount := len(name) - len(strings.TrimRight(name, "0123456789"))
	// The target's name may end in digits too.
	for count := minDigitCount; isHidden && count <= min(digitCount, maxDigitCount); count++ {
		if isTarget(name[:len(name)-count]) {
			return true
		}
	}
	return false
}

// WriteStream replaces the file at path atomically and durably with what write writes, after
// RemoveAbandonedFilesOf(path). Only its owner can read it.
func WriteStream(path string, write func(*os.File) error) error {
	RemoveAbandonedFilesOf(path)
	directory := filepath.Dir(path)
	file, err := renameio.NewPendingFile(path, renameio.WithPermissions(0o600), renameio.WithTempDir(directory))
	if err != nil {
		return err
	}
	defer func() { _ = file.Cleanup() }()
	// On SMB, a lock through another descriptor would block the writes. Without locks, RemoveAbandonedFiles deletes nothing.
	_ = syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB)
	if err := write(file.File); err != nil {
		return err
	}
	if err := file.CloseAtomicallyReplace(); err != nil {
		return err
	}
	return SyncDirectory(directory)
}
