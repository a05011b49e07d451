//go:build linux

package faults

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rivermark/sketchmon/internal/coordinator"
)

// childVariable holds a childConfig, and makes the test binary an instrumented process.
const childVariable = "SKETCHMON_FAULTS_CHILD"

// childConfig describes an instrumented coordinator, or a host of edges or relays.
type childConfig struct {
	Name            string
	CoordinatorFile string
	Edges           *edgeHostConfig
}

// child is an instrumented process. It reads its conditions from standard input.
type child struct {
	childConfig
	environment *environment
}

func runChild(encodedConfig string) error {
	c := &child{environment: newEnvironment()}
	if err := json.Unmarshal([]byte(encodedConfig), &c.childConfig); err != nil {
		return fmt.Errorf("decode %s: %w", childVariable, err)
	}
	_, hasConditions := c.environment.loadConditions()
	go func() {
		for decoder := json.NewDecoder(os.Stdin); ; {
			var conditions []*condition
			if decoder.Decode(&conditions) != nil {
				os.Exit(1) // the harness has exited
			}
			c.environment.storeConditions(conditions)
		}
	}()
	<-hasConditions
	if c.Edges != nil && c.Edges.RunsRelays {
		return c.hostRelays()
	} else if c.Edges != nil {
		return c.hostEdges()
	}
	config, err := coordinator.LoadConfig(c.CoordinatorFile)
	if err != nil {
		return err
	}
	vfs.Default = volatileFS{vfs.Default, c}
	return coordinator.Run(context.Background(), config, coordinator.Options{Now: c.readClock})
}

func (c *child) readCondition() condition { return c.environment.findCondition(c.Name) }

// readClock reads the time last, because a wait for the mutex after it would look like a clock step.
func (c *child) readClock() time.Time {
	offset := c.readCondition().ClockOffset
	return time.Now().Round(0).Add(offset)
}

// volatileFS holds a file's writes in the process until it is synced or closed, so that
// SIGKILL drops them as a power loss would.
type volatileFS struct {
	vfs.FS
	child *child
}

func (f volatileFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return f.wrapFile(f.FS.Create(name, category))
}

func (f volatileFS) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return f.wrapFile(f.FS.ReuseForWrite(oldName, newName, category))
}

func (f volatileFS) wrapFile(file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return &volatileFile{File: file, child: f.child}, nil
}

type volatileFile struct {
	vfs.File
	child    *child
	unsynced bytes.Buffer
}

func (f *volatileFile) Write(data []byte) (int, error) { return f.unsynced.Write(data) }

func (f *volatileFile) SyncData() error { return f.Sync() }

func (f *volatileFile) Sync() error {
	time.Sleep(f.child.readCondition().SyncDelay)
	if _, err := io.Copy(f.File, &f.unsynced); err != nil {
		return err
	}
	return f.File.SyncData()
}

// SyncTo is a hint that promises no durability.
func (f *volatileFile) SyncTo(int64) (isFullSync bool, err error) { return false, nil }

func (f *volatileFile) Close() error {
	if _, err := io.Copy(f.File, &f.unsynced); err != nil {
		return err
	}
	return f.File.Close()
}
