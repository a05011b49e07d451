package join

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/rivermark/sketchmon/internal/testkit"
)

func TestRuntimeDirectoryIsPrivateToOneEdge(t *testing.T) {
	parent := t.TempDir()
	first, err := findRuntimeDirectory(parent, "/etc/a.yaml")
	testkit.RequireNoError(t, err)
	repeated, _ := findRuntimeDirectory(parent, "/etc/../etc/a.yaml")
	other, _ := findRuntimeDirectory(parent, "/etc/b.yaml")
	if repeated != first || other == first {
		t.Errorf("one edge has %q and %q, and another %q", first, repeated, other)
	}
	testkit.RequireNoError(t, os.Chmod(filepath.Dir(first), 0o777))
	if actual, err := findRuntimeDirectory(parent, "/etc/a.yaml"); err == nil {
		t.Errorf("findRuntimeDirectory() = %q in a directory that others can write", actual)
	}
}
