package replica

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"slices"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rivermark/sketchmon/internal/segment"
)

// The names in a data directory. All data is under currentName, so that one rename
// creates it or sets it aside.
const (
	currentName    = "current"
	stagingName    = "staging"
	setAsidePrefix = "set-aside-"
	// Under currentName:
	formatName  = "FORMAT"
	discardName = "DISCARD"
	// replaceableName marks set-aside data that the group's leader has too.
	replaceableName = "REPLACEABLE"
	generationName  = "GENERATION"
	logName         = "log"
	stateName       = "state"
	segmentsName    = "segments"
	snapshotName    = "snapshot"

	formatVersion  = 1
	formatTemplate = "sketchmon replica format %d\n"
)

var errUnsupportedFormat = errors.New("unsupported format")

// directory is a member's locked data directory.
type directory struct {
	fs     vfs.FS
	path   string
	logger *slog.Logger
	lock   io.Closer
	// maxOpenFileCount is that of Config.
	maxOpenFileCount int
	// segmentBytes, unless 0, replaces defaultSegmentBytes.
	segmentBytes int64
}

func lockDirectory(fileSystem vfs.FS, path string, logger *slog.Logger) (*directory, error) {
	if err := createDirectory(fileSystem, path); err != nil {
		return nil, err
	}
	lock, err := fileSystem.Lock(fileSystem.PathJoin(path, "LOCK"))
	if err != nil {
		return nil, fmt.Errorf("lock data directory %s, which a running coordinator may be using: %w", path, err)
	}
	return &directory{fs: fileSystem, path: path, logger: logger, lock: lock}, nil
}

// createDirectory creates path and its missing parents, and syncs the entry of each.
func createDirectory(fileSystem vfs.FS, path string) error {
	parent := fileSystem.PathDir(path)
	if _, err := fileSystem.Stat(parent); errors.Is(err, fs.ErrNotExist) && parent != path {
		if err := createDirectory(fileSystem, parent); err != nil {
			return err
		}
	}
	if err := fileSystem.MkdirAll(path, 0o700); err != nil {
		return err
	}
	return segment.SyncDirectory(fileSystem, parent)
}

func (d *directory) join(names ...string) string {
	return d.fs.PathJoin(append([]string{d.path}, names...)...)
}

func (d *directory) hasData() (bool, error) {
	names, err := d.fs.List(d.path)
	return slices.Contains(names, currentName), err
}

// create builds the data under a temporary name and then makes it current.
func (d *directory) create(fill func(*disk) error) (err error) {
	defer func() {
		if err != nil { // The partial data may have filled the disk.
			err = errors.Join(err, d.fs.RemoveAll(d.join(stagingName)))
		}
	}()
	if err := d.fs.RemoveAll(d.join(stagingName)); err != nil {
		return err
	}
	if err := d.fs.MkdirAll(d.join(stagingName), 0o700); err != nil {
		return err
	}
	if err := writeSyncedFile(d.fs, d.join(stagingName, formatName), fmt.Sprintf(formatTemplate, formatVersion)); err != nil {
		return err
	}
	staged, err := d.openDisk(stagingName)
	if err != nil {
		return err
	}
	if err = fill(staged); err == nil {
		err = staged.flushState(staged.ctx)
	}
	if err := errors.Join(err, staged.close()); err != nil {
		return err
	}
	return d.rename(stagingName, currentName)
}

func (d *directory) rename(oldName, newName string) error {
	if err := d.fs.Rename(d.join(oldName), d.join(newName)); err != nil {
		return err
	}
	return segment.SyncDirectory(d.fs, d.path)
}

// setAside renames the current data. Only an operator and deleteReplaceable delete it.
func (d *directory) setAside(reason error) error {
	names, err := d.fs.List(d.path)
	if err != nil {
		return err
	}
	// The reason may have been read from a file. A superseded generation can have commands that no other member has.
	if !strings.Contains(reason.Error(), supersededText) {
		_ = writeSyncedFile(d.fs, d.join(currentName, replaceableName), "") // Without the mark, the data merely stays.
	}
	for number := 1; ; number++ {
		if name := fmt.Sprint(setAsidePrefix, number); !slices.Contains(names, name) {
			d.logger.Error("setting the replica's data aside", "path", d.join(name), "reason", reason)
			return d.rename(currentName, name)
		}
	}
}

// markForDiscard makes the next openOrReset set the data aside.
func (d *directory) markForDiscard(reason error) error {
	return writeSyncedFile(d.fs, d.join(currentName, discardName), reason.Error())
}

// openOrReset opens the data, or replaces it with an empty member's if it is
// absent, corrupt or marked.
func (d *directory) openOrReset() (*disk, storedState, error) {
	hasData, err := d.hasData()
	if err != nil {
		return nil, storedState{}, err
	}
	if hasData {
		opened, stored, err := d.open()
		if err == nil || !isDataError(err) {
			return opened, stored, err
		}
		if err := d.setAside(err); err != nil {
			return nil, storedState{}, err
		}
	}
	if err := d.create(func(*disk) error { return nil }); err != nil {
		return nil, storedState{}, err
	}
	return d.open()
}

// isDataError distinguishes bad data from a failure that new data would not
// repair, such as a full disk or a missing permission.
func isDataError(err error) bool {
	_, isSystemError := errors.AsType[syscall.Errno](err)
	return !errors.Is(err, errUnsupportedFormat) && (!isSystemError || errors.Is(err, fs.ErrNotExist))
}

func (d *directory) open() (*disk, storedState, error) {
	format, err := readFile(d.fs, d.join(currentName, formatName))
	if err != nil {
		return nil, storedState{}, err
	}
	var version int
	if _, err := fmt.Sscanf(format, formatTemplate, &version); err != nil {
		return nil, storedState{}, fmt.Errorf("parse %s: %w", d.join(currentName, formatName), err)
	}
	if version != formatVersion {
		return nil, storedState{}, fmt.Errorf("%s has version %d and this program reads version %d: %w", d.path, version, formatVersion, errUnsupportedFormat)
	}
	if reason, err := readFile(d.fs, d.join(currentName, discardName)); err == nil {
		return nil, storedState{}, fmt.Errorf("marked for discard: %s", reason)
	}
	opened, err := d.openDisk(currentName)
	if err != nil {
		return nil, storedState{}, err
	}
	stored, err := opened.load()
	if err != nil {
		return nil, storedState{}, errors.Join(err, opened.close())
	}
	d.storeGeneration(currentName, stored.identity.GetGeneration()) // An earlier release has stored none.
	return opened, stored, nil
}

func readFile(fileSystem vfs.FS, path string) (string, error) {
	file, err := fileSystem.Open(path)
	if err != nil {
		return "", err
	}
	defer file.Close()
	content, err := io.ReadAll(io.LimitReader(file, 4096))
	return string(content), err
}

func writeSyncedFile(fileSystem vfs.FS, path, content string) error {
	file, err := fileSystem.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write([]byte(content))
	return errors.Join(err, file.Sync(), file.Close(), segment.SyncDirectory(fileSystem, fileSystem.PathDir(path)))
}
