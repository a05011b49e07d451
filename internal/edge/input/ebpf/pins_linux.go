package ebpf

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/cilium/ebpf"
	"golang.org/x/sys/unix"
)

// pinPrefix starts the name of every pin, so that other programs' pins are left alone.
const pinPrefix = "sketchmon-"

// pinDirectory is a directory on a BPF file system, which this process has locked. Apart from the
// drop maps, it holds pins only between two processes, so a crash detaches the programs.
type pinDirectory struct{ file *os.File }

func openPinDirectory(path string) (*pinDirectory, error) {
	var fileSystem unix.Statfs_t
	err := os.MkdirAll(path, 0o700)
	if err == nil {
		err = unix.Statfs(path, &fileSystem)
	}
	if err != nil {
		return nil, fmt.Errorf("pin_directory: %w", err)
	}
	if uint32(fileSystem.Type) != unix.BPF_FS_MAGIC {
		return nil, fmt.Errorf("pin_directory %s is not on a BPF file system", path)
	}
	file, err := os.Open(path)
	if err != nil {
		return nil, fmt.Errorf("pin_directory: %w", err)
	}
	if err := unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		file.Close()
		return nil, fmt.Errorf("pin_directory %s is in use by another edge: %w", path, err)
	}
	return &pinDirectory{file}, nil
}

// buildPath returns the path of a pin. The file system refuses a name with a dot.
func (d *pinDirectory) buildPath(name string) string {
	return filepath.Join(d.file.Name(), pinPrefix+strings.ReplaceAll(name, ".", ""))
}

// storeBytes pins data as the only value of a map, since the file system holds no regular files.
func (d *pinDirectory) storeBytes(name string, data []byte) error {
	container, err := ebpf.NewMap(&ebpf.MapSpec{Type: ebpf.Array, KeySize: 4, ValueSize: uint32(len(data)), MaxEntries: 1})
	if err != nil {
		return err
	}
	defer container.Close()
	if err := container.Put(uint32(0), data); err != nil {
		return err
	}
	return container.Pin(d.buildPath(name))
}

func (d *pinDirectory) loadBytes(name string) ([]byte, error) {
	container, err := ebpf.LoadPinnedMap(d.buildPath(name), nil)
	if err != nil {
		return nil, err
	}
	defer container.Close()
	return container.LookupBytes(uint32(0))
}

// clear removes every pin but those of the drop maps. The kernel frees those objects that no process holds.
func (d *pinDirectory) clear() error {
	entries, err := os.ReadDir(d.file.Name())
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), pinPrefix) && !strings.HasSuffix(entry.Name(), dropMapName) && !entry.IsDir() {
			err = errors.Join(err, os.Remove(filepath.Join(d.file.Name(), entry.Name())))
		}
	}
	return err
}

func (d *pinDirectory) close() error { return d.file.Close() }
