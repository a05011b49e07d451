package netflow

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/rivermark/sketchmon/internal/edge/input/telemetry"
	"github.com/rivermark/sketchmon/internal/setup/configfile"
	"github.com/rivermark/sketchmon/internal/traffic"
)

const (
	// stateFileName is the file, in Config.DataDirectory, of the expected exporters with their templates and rates.
	stateFileName = "netflow-exporters.json"
	// stateRefreshEpochs is the period at which the stored sequence numbers are renewed. They reveal a restart while the edge was stopped.
	stateRefreshEpochs = 30
)

var errSlowWrite = errors.New("the disk has yet to store " + stateFileName)

// storage is the part of a Receiver that concerns its file.
type storage struct {
	// isReadOnly is set in the second direction, which has the same state as the first.
	isReadOnly     bool
	isStateChanged bool
	// unsavedEpochCount is the number of epochs since the last write.
	unsavedEpochCount int
	// runningWrite receives the result of the write that is in progress, or is nil.
	runningWrite chan error
	// loadError is set while the file cannot be read. Nothing counts until firstWholeEpoch after that.
	loadError       error
	firstWholeEpoch traffic.Epoch
	// isRestored is set once the data directory has taken the shard's copy of the exporters' addresses.
	isRestored bool
}

type storedState struct {
	IsRestored bool               `json:"restored"`
	Exporters  []storedExporter   `json:"exporters"`
	Amendments traffic.EpochSpans `json:"amendments,omitempty"`
}

type storedExporter struct {
	Address       netip.Addr     `json:"address"`
	Domains       []storedDomain `json:"domains,omitempty"`
	Announcements []announcement `json:"announcements,omitempty"`
	// Rates is nil in a file of a release that did not store them.
	Rates          *declaredRates  `json:"rates,omitempty"`
	FormerRates    []formerRates   `json:"former_rates,omitempty"`
	Assumed        guessedCounters `json:"assumed,omitzero"`
	Changes        []change        `json:"changes,omitempty"`
	HasLongPackets bool            `json:"long_packets,omitempty"`
}

type storedDomain struct {
	ID               domainID             `json:"id"`
	Latest           position             `json:"latest"`
	InitMilliseconds uint64               `json:"init_milliseconds,omitempty"`
	Templates        []storedSet          `json:"templates,omitempty"`
	Numbering        numbering            `json:"numbering,omitempty"`
	Checkpoint       telemetry.Checkpoint `json:"checkpoint,omitzero"`
	storedLiveness
}

type storedSet struct {
	ID      uint16 `json:"set_id"`
	Content []byte `json:"content"`
}

// loadState expects the stored exporters, except those that the configuration omits.
// If it cannot read them, it sets r.loadError, and may be called again.
func (r *Receiver) loadState() {
	if r.config.DataDirectory == "" {
		return
	}
	var stored storedState
	path := filepath.Join(r.config.DataDirectory, stateFileName)
	encoded, err := os.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(encoded, &stored)
	}
	if r.loadError = nil; err != nil && !errors.Is(err, fs.ErrNotExist) {
		r.loadError = fmt.Errorf("cannot read %s; delete it while every exporter is sending: %w", path, err)
		return
	}
	r.isRestored = r.isRestored || stored.IsRestored
	r.amendments.Spans = r.amendments.Spans.Add(stored.Amendments...)
	for _, entry := range stored.Exporters {
		if e := r.expectExporter(entry.Address); e != nil {
			r.loadExporter(e, entry)
		}
	}
}

func (r *Receiver) loadExporter(e *exporter, entry storedExporter) {
	e.hasLongPackets = entry.HasLongPackets
	if e.formerRates, e.changes = entry.FormerRates, entry.Changes; entry.Rates != nil {
		if e.noteFormerRates(*entry.Rates); entry.Rates.Default == e.config.DefaultRate {
			e.assumed = entry.Assumed
		}
	}
	for _, stored := range entry.Domains {
		if d := r.findDomain(e, stored.ID); d != nil {
			d.sequence.candidates, d.checkpoint = listCandidates(stored.ID.Version, stored.Numbering), stored.Checkpoint
			d.sequence.latest, d.initMilliseconds, d.storedLiveness = stored.Latest, stored.InitMilliseconds, stored.storedLiveness
			for _, set := range stored.Templates {
				// After an error, its sets await the template.
				_ = r.defineTemplates(e, d, set.ID, set.Content, time.Time{}, func(_, t *template) { t.refresh = refresh{d, unknownIndex} })
			}
		}
	}
	var announcements []*announcement
	for _, a := range entry.Announcements[:min(len(entry.Announcements), maxSamplerCount)] {
		if a.Rate <= maxRate && r.reserveState(e, announcementBytes) {
			a.Origin = cmp.Or(a.Origin, a.Scope.Domain)
			announcements = append(announcements, &a)
		}
	}
	e.rates.replace(announcements)
}

// snapshotState shares only immutable memory with r.
func (r *Receiver) snapshotState() storedState {
	stored := storedState{IsRestored: r.isRestored, Exporters: r.listExporters(), Amendments: r.amendments.Spans}
	for index := range stored.Exporters {
		entry := &stored.Exporters[index]
		e := r.exporters[entry.Address]
		entry.Rates, entry.FormerRates = new(e.config.listRates()), slices.Clone(e.formerRates)
		entry.Assumed, entry.Changes, entry.HasLongPackets = e.assumed, e.changes, e.hasLongPackets
		for id, d := range e.domains {
			added := storedDomain{ID: id, Latest: d.sequence.latest, InitMilliseconds: d.initMilliseconds, storedLiveness: d.storedLiveness}
			added.Numbering, added.Checkpoint, added.PacketRate = d.sequence.chosen().numbering, d.checkpoint, d.measureSilence().PacketRate
			for _, t := range d.templates {
				added.Templates = append(added.Templates, storedSet{t.setID, t.definition})
			}
			entry.Domains = append(entry.Domains, added)
		}
		for _, a := range e.rates.announcements {
			entry.Announcements = append(entry.Announcements, *a)
		}
	}
	return stored
}

// listExporters returns the addresses in ascending order. The result is not nil.
func (r *Receiver) listExporters() []storedExporter {
	entries := []storedExporter{}
	for _, address := range slices.SortedFunc(maps.Keys(r.exporters), netip.Addr.Compare) {
		entries = append(entries, storedExporter{Address: address})
	}
	return entries
}

// IsSaveDue implements telemetry.Receiver.
func (r *Receiver) IsSaveDue(now time.Time) bool { return r.confirmations.IsSaveDue(now) }

// SaveStateWithin implements telemetry.Receiver. While an earlier write continues, it returns at once.
func (r *Receiver) SaveStateWithin(timeout time.Duration) (err error) {
	if r.runningWrite != nil {
		if err = r.awaitWrite(time.After(0)); r.runningWrite != nil {
			return err
		}
	}
	if r.unsavedEpochCount++; (r.isStateChanged || r.amendments.IsChanged || r.unsavedEpochCount >= stateRefreshEpochs) && r.startWrite() {
		return r.awaitWrite(time.After(timeout))
	}
	return err
}

// SaveState implements telemetry.Receiver.
func (r *Receiver) SaveState() error {
	r.confirmations.Reset(r.unfinishedEpoch)
	for _, e := range r.exporters {
		r.amendGaps(e, r.unfinishedEpoch)
		r.updateCheckpoints(e)
	}
	if r.runningWrite != nil {
		_ = r.awaitWrite(nil) // The next write repeats it.
	}
	if !r.startWrite() {
		return nil
	}
	return r.awaitWrite(nil)
}

// startWrite reports whether it has set r.runningWrite. An unreadable file is never overwritten.
func (r *Receiver) startWrite() bool {
	directory := r.config.DataDirectory
	if directory == "" || r.isReadOnly || r.loadError != nil {
		return false
	}
	stored, result := r.snapshotState(), make(chan error, 1)
	r.isStateChanged, r.amendments.IsChanged, r.unsavedEpochCount, r.runningWrite = false, false, 0, result
	go func() {
		encoded, err := json.Marshal(stored)
		if err = errors.Join(err, configfile.CreateDirectory(directory)); err == nil {
			err = configfile.WriteFile(filepath.Join(directory, stateFileName), encoded)
		}
		result <- err
	}()
	return true
}

func (r *Receiver) awaitWrite(timeout <-chan time.Time) error {
	if len(r.runningWrite) > 0 {
		timeout = nil
	}
	select {
	case err := <-r.runningWrite:
		r.runningWrite, r.isStateChanged = nil, r.isStateChanged || err != nil
		return err
	case <-timeout:
		return errSlowWrite
	}
}
