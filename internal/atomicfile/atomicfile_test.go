package atomicfile

import (
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"strconv"
	"testing"
)

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// expectFiles compares the content of every file in directory, by name.
func expectFiles(t *testing.T, directory string, expected map[string]string) {
	t.Helper()
	entries, err := os.ReadDir(directory)
	requireNoError(t, err)
	actual := map[string]string{}
	for _, entry := range entries {
		data, err := os.ReadFile(filepath.Join(directory, entry.Name()))
		requireNoError(t, err)
		actual[entry.Name()] = string(data)
	}
	if !maps.Equal(actual, expected) {
		t.Errorf("the directory has %q, expected %q", actual, expected)
	}
}

func TestOnlyACommitChangesTheDirectory(t *testing.T) {
	for name, create := range map[string]func(string, fs.FileMode) (*File, error){"default": Create, "named": createNamed} {
		t.Run(name, func(t *testing.T) {
			directory, expected := t.TempDir(), map[string]string{}
			path := filepath.Join(directory, "target")
			for _, content := range []string{"discarded", "first", "discarded", "second"} {
				file, err := create(path, 0o600)
				requireNoError(t, err)
				_, err = file.WriteString(content)
				requireNoError(t, err)
				if content != "discarded" {
					requireNoError(t, file.Commit())
					expected["target"] = content
				}
				file.Discard()
				expectFiles(t, directory, expected)
			}
			if info, err := os.Stat(path); err != nil || info.Mode() != 0o600 {
				t.Errorf("Stat returns %v and %v, expected the mode 0600", info, err)
			}
		})
	}
}

func TestFailedCommitLeavesNoFile(t *testing.T) {
	directory := t.TempDir()
	requireNoError(t, os.Mkdir(filepath.Join(directory, "target"), 0o700))
	if err := WriteFile(filepath.Join(directory, "target"), []byte("secret"), 0o600); err == nil {
		t.Error("a file has replaced a directory")
	}
	requireNoError(t, os.Remove(filepath.Join(directory, "target")))
	expectFiles(t, directory, nil)
}

// A process that is killed leaves the directory as it is before Commit.
func TestUncommittedFileHasNoName(t *testing.T) {
	directory := t.TempDir()
	path := filepath.Join(directory, "target")
	probe, err := createUnnamed(path, 0o600)
	if err != nil {
		t.Skipf("%s has no unnamed files: %v", directory, err)
	}
	requireNoError(t, probe.Close())
	file, err := Create(path, 0o600)
	requireNoError(t, err)
	defer file.Discard()
	_, err = file.WriteString("secret")
	requireNoError(t, err)
	expectFiles(t, directory, nil)
}

func TestOutputReplacesTheTargetOfALinkAndNoDevice(t *testing.T) {
	link, target := filepath.Join(t.TempDir(), "link"), filepath.Join(t.TempDir(), "target")
	requireNoError(t, os.Symlink(target, link))
	for _, expected := range []string{"first", "second"} {
		file, err := CreateOutput(link, 0o600)
		requireNoError(t, err)
		_, err = file.WriteString(expected)
		requireNoError(t, err)
		requireNoError(t, file.Commit())
		if actual, err := os.ReadFile(target); string(actual) != expected {
			t.Errorf("the target has %q with the error %v, expected %q", actual, err, expected)
		}
	}
	if file, err := CreateOutput(os.DevNull, 0o600); err == nil {
		file.Discard()
		t.Errorf("%s would be replaced", os.DevNull)
	}
}

// The kernel's limit counts the links among a path's directories too, so it refuses this path as it does a protected link.
func TestOutputFollowsNoLinkThatTheKernelRefuses(t *testing.T) {
	directory := t.TempDir()
	requireNoError(t, os.Symlink(".", filepath.Join(directory, "self")))
	path := filepath.Join(directory, "target")
	for index := range 30 {
		link := filepath.Join(directory, "self", "link"+strconv.Itoa(index))
		requireNoError(t, os.Symlink(path, link))
		path = link
	}
	if file, err := CreateOutput(path, 0o600); err == nil {
		file.Discard()
		t.Errorf("%s would be replaced through links that the kernel does not follow", file.Path())
	}
}

func TestOutputReplacesNoFileBehindADescriptor(t *testing.T) {
	opened, err := os.Create(filepath.Join(t.TempDir(), "target"))
	requireNoError(t, err)
	defer opened.Close()
	if file, err := CreateOutput("/dev/fd/"+strconv.Itoa(int(opened.Fd())), 0o600); err == nil {
		file.Discard()
		t.Errorf("%s would be replaced", file.Path())
	}
}
