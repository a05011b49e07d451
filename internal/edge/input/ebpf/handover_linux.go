package ebpf

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/gob"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/link"
	"golang.org/x/sys/unix"

	"github.com/rivermark/sketchmon/internal/edge/meter"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// handoverVersion must rise when a field of handover or of the program's maps changes its
// meaning, or when the layout of a sample changes. Other changes show in describeFormat.
const handoverVersion = 3

// handover is what a stopping process knows beyond the kernel's maps. See journal/ebpf-handover.md.
type handover struct {
	Config Config
	// FirstEpoch is the oldest epoch that is not collected. The kernel has the rate of each open one.
	FirstEpoch traffic.Epoch
	// BootTime changes when the wall clock steps.
	BootTime    time.Time
	Epochs      [openEpochCount]epochState
	Attachments []attachmentState
	// needsMigration is set by the reader of a handover that has the maps of migration_linux.go.
	needsMigration bool
}

// findLastEpoch returns the last of the consecutive open epochs from FirstEpoch.
func (h *handover) findLastEpoch() traffic.Epoch {
	last := h.FirstEpoch
	for slices.ContainsFunc(h.Epochs[:], func(state epochState) bool { return state.IsOpen && state.Epoch == last+1 }) {
		last++
	}
	return last
}

// describeFormat differs between two builds unless they can exchange a handover. By itself,
// gob would skip the fields that only one of them has.
func describeFormat() string {
	var description strings.Builder
	var describe func(reflect.Type)
	describe = func(t reflect.Type) {
		fmt.Fprint(&description, " ", t.Kind())
		switch t.Kind() {
		case reflect.Struct:
			for field := range t.Fields() {
				if field.IsExported() && field.Tag.Get("handover") != "-" {
					fmt.Fprint(&description, " ", field.Name)
					describe(field.Type)
				}
			}
		case reflect.Array:
			fmt.Fprint(&description, t.Len())
			describe(t.Elem())
		case reflect.Pointer, reflect.Slice, reflect.Map:
			describe(t.Elem())
		}
	}
	describe(reflect.TypeFor[handover]())
	describe(reflect.TypeFor[cpuState]())
	describe(reflect.TypeFor[kernelSettings]())
	return fmt.Sprint(handoverVersion, description.String())
}

func (c *Capture) readBootTime() time.Time {
	var uptime unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_MONOTONIC, &uptime) // Every kernel has this clock.
	return c.now().Round(0).Add(-time.Duration(uptime.Nano()))
}

func (c *Capture) buildStateName() string { return fmt.Sprint(c.direction, "-handover") }

func (c *Capture) buildPinPath(attachmentIndex int, object string) string {
	return c.pins.buildPath(fmt.Sprintf("%s-%d-%s", c.direction, attachmentIndex, object))
}

// suspend is meter.Resumable.Suspend for one direction. It does nothing without a pin directory, or while an interface is absent.
func (c *Capture) suspend(first traffic.Epoch, missing traffic.Reason) {
	for _, a := range c.attachments {
		if c.pins == nil || a.link == nil {
			return
		}
	}
	state := &c.epochs[computeEpochIndex(first)]
	state.Missing = cmp.Or(missing, state.Missing)
	c.suspendedEpoch = &first
}

// storeHandover pins the links, the maps and the open epochs. It pins nothing if it fails.
func (c *Capture) storeHandover() error {
	state := handover{Config: c.config, FirstEpoch: *c.suspendedEpoch, BootTime: c.readBootTime()}
	var err error
	for i, a := range c.attachments {
		// Each sample is now either in the meter or, for the next process, in the kernel.
		a.consumer.drain()
		err = errors.Join(err, a.consumer.close(), a.link.Pin(c.buildPinPath(i, "link")))
		a.consumer = nil
		for name, pinned := range a.program.listMaps() {
			err = errors.Join(err, pinned.Pin(c.buildPinPath(i, name)))
		}
		state.Attachments = append(state.Attachments, a.attachmentState)
	}
	for i, epoch := range c.epochs {
		if epoch.IsOpen {
			// An epoch without samples may still change its rate and schema.
			if part := c.collectSamples(&epoch); part.SampledCount > 0 || part.Missing != "" {
				epoch.EarlierPart, epoch.EarlierSamples = &part, c.samples.ExportPart(epoch.Epoch, rand.Uint64())
			}
		}
		state.Epochs[i] = epoch
	}
	var encoded bytes.Buffer
	encoder := gob.NewEncoder(&encoded)
	if err = errors.Join(err, encoder.Encode(describeFormat()), encoder.Encode(state)); err == nil {
		err = c.pins.storeBytes(c.buildStateName(), encoded.Bytes())
	}
	if err != nil {
		return fmt.Errorf("hand over to the next process: %w", errors.Join(err, c.pins.clear()))
	}
	c.logger.Warn("the eBPF program stays attached for the next process, until its pins are deleted or unmounted",
		"pins", c.pins.buildPath("*"), "resume_before", state.findLastEpoch().End())
	return nil
}

// takeHandover continues with the previous process's links and maps, if it left any that
// are usable. The caller then removes the pins, so that no handover is used twice.
func (c *Capture) takeHandover() (isTaken bool) {
	if c.pins == nil {
		return false
	}
	encoded, err := c.pins.loadBytes(c.buildStateName())
	if errors.Is(err, fs.ErrNotExist) {
		return false
	}
	var state handover
	if err == nil {
		state, err = c.decodeHandover(encoded)
	}
	c.meter = meter.New(0)
	for i := 0; i < len(c.attachments) && err == nil; i++ {
		err = c.takeAttachment(i, state.needsMigration)
	}
	if err != nil {
		c.logger.Warn("the previous process's open epochs cannot be continued, and are missing", "error", err)
		for _, a := range c.attachments {
			a.close()
		}
		return false
	}
	for i, a := range c.attachments {
		a.attachmentState = state.Attachments[i]
	}
	c.epochs = state.Epochs
	c.resumedEpoch = &state.FirstEpoch
	return true
}

// decodeHandover returns an error unless this process can continue the handover's epochs.
func (c *Capture) decodeHandover(encoded []byte) (state handover, err error) {
	decoder := gob.NewDecoder(bytes.NewReader(encoded))
	var format string
	if err := decoder.Decode(&format); err != nil || format != describeFormat() && fmt.Sprintf("%x", sha256.Sum256([]byte(format))) != releasedFormatDigest {
		return state, errors.Join(errors.New("the previous version used another handover format"), err)
	}
	if err := decoder.Decode(&state); err != nil {
		return state, err
	}
	state.needsMigration = format != describeFormat()
	state.Config.HasDistinctInterfaces = c.config.HasDistinctInterfaces // It changes no count.
	epoch := traffic.EpochAt(c.now())
	clockStep := c.readBootTime().Sub(state.BootTime)
	switch {
	case state.Config != c.config:
		return state, fmt.Errorf("the capture's configuration changed from %+v to %+v", state.Config, c.config)
	case clockStep.Abs() > traffic.ClockTolerance:
		return state, fmt.Errorf("the clock stepped by %v", clockStep)
	case epoch < state.FirstEpoch || epoch > state.findLastEpoch():
		return state, fmt.Errorf("the previous process stopped in epoch %d, and the kernel has no rate for epoch %d", state.FirstEpoch, epoch)
	}
	return state, nil
}

// takeAttachment replaces the previous program with this build's atomically, on the same maps unless needsMigration is set.
func (c *Capture) takeAttachment(index int, needsMigration bool) (err error) {
	a := c.attachments[index]
	existingMaps := map[string]*ebpf.Map{}
	defer func() {
		for _, existing := range existingMaps {
			existing.Close()
		}
	}()
	mapNames := slices.Collect(maps.Keys(new(kernelObjects).listMaps()))
	if needsMigration {
		mapNames = releasedMapNames
	}
	for _, name := range mapNames {
		if existingMaps[name], err = ebpf.LoadPinnedMap(c.buildPinPath(index, name), nil); err != nil {
			return err
		}
	}
	if a.link, err = link.LoadPinnedLink(c.buildPinPath(index, "link"), nil); err != nil {
		return err
	}
	// The library would skip the next Pin of a link that it records as pinned.
	if err := a.link.Unpin(); err != nil {
		return err
	}
	if !a.isAttached(a.device.index) {
		return fmt.Errorf("interface %q was replaced", a.name)
	}
	if !needsMigration {
		err = a.load(c.config, existingMaps, c.meter.NewWorker())
	} else if err = a.load(c.config, nil, c.meter.NewWorker()); err == nil {
		err = a.startMigration(existingMaps)
	}
	if err != nil {
		return err
	}
	return a.link.Update(a.program.Sampler)
}

// resume is meter.Resumable.Resume for one direction.
func (c *Capture) resume(selectSettings func(traffic.Epoch, traffic.Direction) meter.Settings) (first traffic.Epoch, isResumed bool) {
	if c.resumedEpoch == nil {
		return 0, false
	}
	first = *c.resumedEpoch
	c.resumedEpoch = nil
	for _, state := range c.epochs {
		if state.IsOpen {
			settings := selectSettings(state.Epoch, c.direction)
			settings.Probability, c.samples = state.Probability, settings.Samples
			c.meter.Schedule(settings)
		}
	}
	for _, a := range c.attachments {
		a.finishMigration()
		a.consumer.start(c.notifyLoad)
	}
	c.logger.Info("continuing the previous process's epoch", "epoch", first, "direction", c.direction)
	return first, true
}
