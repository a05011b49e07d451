package segment

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rivermark/sketchmon/internal/testkit"
)

// fixture has one file for each command.
type fixture struct {
	*Set
	t         *testing.T
	state     *pebble.DB
	lastIndex uint64
}

func newFixture(t *testing.T) *fixture {
	memory := vfs.NewMem()
	state, err := pebble.Open("/state", &pebble.Options{FS: memory})
	testkit.RequireNoError(t, err)
	set, err := Open(Config{
		FileSystem: memory, Directory: "/segments", FileBytes: 1,
		PrepareDirectory: state.Flush, ReportError: func(err error) { t.Error(err) },
	})
	testkit.RequireNoError(t, err)
	t.Cleanup(func() { testkit.RequireNoError(t, errors.Join(set.Close(), state.Close())) })
	return &fixture{Set: set, t: t, state: state}
}

// storeValue logs and applies a command that sets key to selectValue of data.
func (f *fixture) storeValue(key, data string, selectValue func([]byte) []byte) {
	f.lastIndex++
	location, err := f.Append(Retained, f.lastIndex, []byte(data))
	testkit.RequireNoError(f.t, errors.Join(err, f.Sync()))
	command, batch := f.NewCommand(f.lastIndex, location, []byte(data)), f.state.NewBatch()
	testkit.RequireNoError(f.t, errors.Join(command.SetValue(batch, []byte(key), selectValue(command.Data)), batch.Commit(pebble.NoSync), batch.Close()))
}

func selectAll(data []byte) []byte { return data }

func (f *fixture) requireFiles(compactedIndex uint64, expected ...uint64) {
	f.t.Helper()
	f.RecordCompaction(compactedIndex)
	testkit.RequireNoError(f.t, f.Collect(f.state, f.state.Flush))
	actualNames, err := f.config.FileSystem.List("/segments")
	slices.Sort(actualNames)
	if err != nil || !slices.EqualFunc(actualNames, expected, func(name string, number uint64) bool { return name == formatName(number) }) {
		f.t.Fatalf("the files are %v with the error %v, expected %v", actualNames, err, expected)
	}
}

func (f *fixture) requireValue(reader *Reader, key, expected string) {
	f.t.Helper()
	reader.SeekGE([]byte(key))
	if actual, err := reader.ValueAndErr(); err != nil || string(actual) != expected {
		f.t.Errorf("key %s has %q and the error %v, expected %q", key, actual, err, expected)
	}
}

func (f *fixture) openReader() *Reader {
	reader, err := f.NewReader(f.state, nil)
	testkit.RequireNoError(f.t, err)
	return reader
}

func TestFileOutlivesItsEntriesKeysAndReaders(t *testing.T) {
	f := newFixture(t)
	f.storeValue("s1", "first", selectAll)
	f.storeValue("s2", "second", selectAll)
	earlyReader := f.openReader()
	f.storeValue("s1", "third", selectAll)
	f.storeValue("s1", "fourth", selectAll)
	f.requireFiles(0, 1, 2, 3, 4)
	// earlyReader refers to file 1, and cannot refer to file 3.
	f.requireFiles(4, 1, 2, 4)
	f.requireValue(earlyReader, "s1", "first")
	lateReader := f.openReader()
	testkit.RequireNoError(t, earlyReader.Close())
	f.requireFiles(4, 2, 4)
	f.requireValue(lateReader, "s1", "fourth")
	f.requireValue(lateReader, "s2", "second")
	testkit.RequireNoError(t, errors.Join(lateReader.Close(), f.state.DeleteRange([]byte("s"), []byte("t"), pebble.NoSync)))
	f.requireFiles(4, 4)
}

func TestOnlySlicesOfTheCommandBecomeReferences(t *testing.T) {
	for name, test := range map[string]struct {
		key         string
		selectValue func([]byte) []byte
		isReference bool
	}{
		"slice":          {"s", func(data []byte) []byte { return data[2:5] }, true},
		"copy":           {"s", func(data []byte) []byte { return bytes.Clone(data[2:5]) }, false},
		"clipped slice":  {"s", func(data []byte) []byte { return data[2:5:5] }, false},
		"another prefix": {"t", func(data []byte) []byte { return data[2:5] }, false},
	} {
		f := newFixture(t)
		f.storeValue(test.key, "0123456789", test.selectValue)
		reader := f.openReader()
		f.requireValue(reader, test.key, "234")
		f.RecordCompaction(1) // This drops the cached entry.
		f.requireValue(reader, test.key, "234")
		if _, actual := DecodeReference(reader.Value()); actual != test.isReference {
			t.Errorf("%s: isReference is %t, expected %t", name, actual, test.isReference)
		}
		testkit.RequireNoError(t, reader.Close())
	}
}
