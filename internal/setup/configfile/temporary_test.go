package configfile

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/google/renameio/v2"

	"github.com/rivermark/sketchmon/internal/testkit"
)

func TestWriteStreamRemovesOnlyAbandonedFiles(t *testing.T) {
	directory := t.TempDir()
	path := filepath.Join(directory, "backup-1")
	abandoned, err := renameio.NewPendingFile(path, renameio.WithTempDir(directory))
	testkit.RequireNoError(t, err)
	testkit.RequireNoError(t, abandoned.File.Close())
	otherNames := []string{".backup-12", "backup-11234567890123456789", ".other1234567890123456789", ".backup-11234567890123456789.old"}
	for _, name := range otherNames {
		testkit.RequireNoError(t, os.WriteFile(filepath.Join(directory, name), nil, 0o600))
	}

	// The outer call fails if the inner one deletes its file.
	testkit.RequireNoError(t, WriteStream(path, func(*os.File) error {
		return WriteStream(path, func(*os.File) error { return nil })
	}))
	if _, err := os.Stat(abandoned.Name()); !os.IsNotExist(err) {
		t.Errorf("Stat of the abandoned file returned %v, expected that it does not exist", err)
	}
	for _, name := range append(otherNames, "backup-1") {
		_, err := os.Stat(filepath.Join(directory, name))
		testkit.RequireNoError(t, err)
	}
}
