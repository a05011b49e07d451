package join

import (
	"cmp"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/rivermark/sketchmon/internal/setup/configfile"
	"github.com/rivermark/sketchmon/internal/traffic"
)

const startFileName = "start.yaml"

// Uptime is a reading of a clock that never steps.
type Uptime struct {
	// BootID identifies the origin of Elapsed.
	BootID  string        `yaml:"boot_id,omitempty"`
	Elapsed time.Duration `yaml:"uptime,omitempty"`
}

var (
	processID    = rand.Text()
	processStart = time.Now()
)

// ReadProcessUptime is the Uptime of a system whose own is not known.
func ReadProcessUptime() Uptime { return Uptime{processID, time.Since(processStart)} }

func (c Client) readUptime() Uptime {
	if c.ReadUptime == nil {
		return ReadProcessUptime()
	}
	return c.ReadUptime()
}

// Start is when a host first tried to start its edge, on both of its clocks.
type Start struct {
	Epoch  traffic.Epoch `yaml:"first_epoch"`
	Uptime `yaml:",inline"`
}

// computeAge returns the time from s until now. After a reboot that is a lower bound.
func (s Start) computeAge(now Uptime) (age time.Duration, isExact bool) {
	if s.BootID != now.BootID {
		return max(now.Elapsed, 0), false
	}
	return now.Elapsed - s.Elapsed, true
}

// ComputeStart returns the Start that precedes now, on the wall clock, by age.
func (c Client) ComputeStart(now time.Time, age time.Duration) Start {
	uptime := c.readUptime()
	uptime.Elapsed -= age
	return Start{traffic.EpochAt(now.Add(-age)), uptime}
}

// recordedStart is the content of startFileName.
type recordedStart struct {
	Start     `yaml:",inline"`
	ProcessID string `yaml:"process_id"`
}

// RecordStart stores that this process starts in currentEpoch, unless an earlier one of this boot has
// failed to start. A service manager then lets the host's traffic begin, so the next join is dated from it.
// RecordStart needs no lock, and so can precede everything that may fail.
func (c Client) RecordStart(currentEpoch traffic.Epoch) error {
	if _, exists := c.loadStart(); exists {
		return nil
	}
	return c.saveStart(recordedStart{Start{currentEpoch, c.readUptime()}, processID})
}

// RecordFailedStart is RecordStart for a start that has failed, which this process may repeat. It returns the
// first start of this boot as far as it is known, also if it cannot store that.
func (c Client) RecordFailedStart(currentEpoch traffic.Epoch) Start {
	start := c.FindFirstStart(currentEpoch)
	_ = c.saveStart(recordedStart{Start: start}) // The caller reports the start's own error.
	return start
}

// HasFailedStart reports whether the recorded start of this boot is an earlier one, which has failed.
func (c Client) HasFailedStart() bool {
	start, exists := c.loadStart()
	return exists && start.ProcessID != processID
}

// FindFirstStart returns the recorded start of this boot, or else a start in currentEpoch.
func (c Client) FindFirstStart(currentEpoch traffic.Epoch) Start {
	if start, exists := c.loadStart(); exists {
		return start.Start
	}
	return Start{currentEpoch, c.readUptime()}
}

// listStartPaths returns the files that hold the recordedStart. The first has priority.
func (c Client) listStartPaths() []string {
	var paths []string
	for _, directory := range []string{c.RuntimeDirectory, c.Directory} {
		if directory != "" {
			paths = append(paths, filepath.Join(directory, startFileName))
		}
	}
	return paths
}

// saveStart writes every copy, since the next start may have another Directory, or a disk that is still full.
func (c Client) saveStart(start recordedStart) error {
	var errs []error
	for _, path := range c.listStartPaths() {
		errs = append(errs, configfile.CreateDirectory(filepath.Dir(path)), configfile.Save(path, start))
	}
	return errors.Join(errs...)
}

// computeHostID returns the host_id of this data directory during this boot. Containers share a boot ID.
func (c Client) computeHostID() []byte {
	host, _ := os.Hostname() // Without it or the absolute path, more hosts share the result.
	directory, _ := filepath.Abs(cmp.Or(c.dataDirectory, c.Directory))
	id := sha256.Sum256(fmt.Appendf(nil, "%q %q %q", c.readUptime().BootID, host, directory))
	return id[:]
}

// loadStart ignores a start of another boot, as in a machine image.
func (c Client) loadStart() (_ recordedStart, exists bool) {
	for _, path := range c.listStartPaths() {
		var start recordedStart
		if configfile.Load(path, &start) == nil && start.BootID == c.readUptime().BootID {
			return start, true
		}
	}
	return recordedStart{}, false
}

// DeleteStart deletes what RecordStart has stored, once the edge has an identity.
func (c Client) DeleteStart() (err error) {
	for _, path := range c.listStartPaths() {
		err = errors.Join(err, deleteFile(path))
	}
	return err
}

// deleteFile succeeds for an absent file, for which unlink(2) fails with EROFS on a read-only disk.
func deleteFile(path string) error {
	if _, err := os.Lstat(path); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return os.Remove(path)
}
