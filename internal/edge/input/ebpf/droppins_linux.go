package ebpf

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/cilium/ebpf"
)

// The kernel empties a program array once it has neither a descriptor nor a pin, although a program may still use it.
// Each map of a dropMap therefore has a pin in Config.PinDirectory, which outlasts a crash of the edge.

// listDropMapPins returns the paths of those pins.
func (c *Capture) listDropMapPins() (paths []string, _ error) {
	entries, err := os.ReadDir(c.pins.file.Name())
	for _, entry := range entries {
		if name, isOwn := strings.CutPrefix(entry.Name(), pinPrefix); isOwn && strings.HasSuffix(name, dropMapName) {
			paths = append(paths, c.pins.buildPath(name))
		}
	}
	return paths, err
}

// takeDropMaps holds the drop maps that the previous process held, even if it crashed or its epochs are discarded.
func (c *Capture) takeDropMaps() error {
	if !c.hasDropMapPath() {
		return nil
	}
	paths, err := c.listDropMapPins()
	for _, path := range paths {
		held, loadError := ebpf.LoadPinnedMap(path, nil)
		if err = errors.Join(err, loadError); loadError == nil {
			c.dropMap.replaced = append(c.dropMap.replaced, held)
		}
	}
	// The kernel assigns rising IDs.
	slices.SortFunc(c.dropMap.replaced, func(a, b *ebpf.Map) int { return cmp.Compare(readMapID(a), readMapID(b)) })
	if err != nil {
		return fmt.Errorf("pin_directory: open the previous process's drop maps: %w", err)
	}
	return nil
}

// pinDropMaps pins each map that c.dropMap holds, and then removes the pins of all others.
func (c *Capture) pinDropMaps() error {
	if c.pins == nil {
		return nil
	}
	stalePaths, err := c.listDropMapPins()
	var paths []string
	for _, held := range c.dropMap.listMaps() {
		path := c.buildPinPath(int(readMapID(held)), dropMapName)
		if !slices.Contains(stalePaths, path) && !slices.Contains(paths, path) {
			err = errors.Join(err, pinClone(held, path))
		}
		paths = append(paths, path)
	}
	for _, path := range stalePaths {
		if err == nil && !slices.Contains(paths, path) {
			err = os.Remove(path)
		}
	}
	if err != nil {
		return fmt.Errorf("pin the drop maps in pin_directory: %w", err)
	}
	c.dropMap.pinnedID = new(c.dropMap.entriesID)
	return nil
}

// pinClone adds a pin. Pin of held itself would move the one from which it was loaded.
func pinClone(held *ebpf.Map, path string) error {
	clone, err := held.Clone()
	if err != nil {
		return err
	}
	return errors.Join(clone.Pin(path), clone.Close())
}
