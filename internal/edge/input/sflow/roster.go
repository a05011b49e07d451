package sflow

import (
	"errors"
	"fmt"
	"io/fs"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/rivermark/sketchmon/internal/setup/configfile"
)

// rosterFileName is the file, in Config.DataDirectory, of the exporters that the edge
// expects. Only an operator can remove one, but a successor takes its predecessor's entry.
const rosterFileName = "sflow-exporters.yaml"

var (
	errUnknownExporter = errors.New("is not in sflow.exporters; add it there to count it, or to sflow.ignore, and reload the edge")
	errUnknownSender   = errors.New("is known from another source address; add this one to sflow.ignore, or retire the agent if its device was replaced")
	errSlowRosterWrite = errors.New("the disk has yet to store " + rosterFileName)
	errExporterLimit   = fmt.Errorf("exceeds the limit of %d exporters", maxExporterCount)
)

// rosterEntry is the stored identity of an exporter.
type rosterEntry struct {
	// Address is empty for an agent that states none.
	Address  netip.Addr `json:"address" yaml:"address"`
	SubAgent uint32     `json:"sub_agent" yaml:"sub_agent"`
	// Sender and LearnedTime are both zero for an awaited exporter, which may send from any address.
	Sender      netip.Addr `json:"sender" yaml:"sender"`
	LearnedTime time.Time  `json:"learned_time" yaml:"learned_time"`
	// SharedPackets is identityConflict.boundPackets.
	SharedPackets uint64 `json:"shared_sub_agent_packets,omitempty" yaml:"shared_sub_agent_packets,omitempty"`
}

// findExporter returns the exporter of r.datagram. It adds one if the sender may introduce it.
func (r *Receiver) findExporter(digest uint64, sender netip.Addr, now time.Time) (*exporter, match, error) {
	var best *exporter
	bestMatch := matchNone
	for _, e := range r.exportersByAgent[r.datagram.agent] {
		fit := e.matchDatagram(&r.datagram, digest, &r.digests, sender, now)
		if fit > bestMatch || fit == bestMatch && best != nil && e.sequence.measureDistance(r.datagram.sequence) < best.sequence.measureDistance(r.datagram.sequence) {
			best = e
			bestMatch = fit
		}
	}
	if best != nil && r.datagram.agent.address.IsValid() && (sender == best.sender || !r.config.isSenderIgnored(r.datagram.agent.address, sender)) {
		return best, bestMatch, nil
	}
	switch err := r.checkAdmission(r.datagram.agent.address, sender, now); {
	case err != nil:
		return nil, matchNone, err
	case best != nil:
		return best, bestMatch, nil
	case len(r.exporters) == maxExporterCount:
		return nil, matchNone, errExporterLimit
	}
	r.isRosterChanged = true
	e := r.addExporter(rosterEntry{Address: r.datagram.agent.address, SubAgent: r.datagram.agent.subAgent, Sender: sender, LearnedTime: now})
	e.wasAwaited = r.deleteAwaited(e)
	e.isSilent = e.wasAwaited
	e.mayBeSuccessor = !e.wasAwaited && r.findPredecessor(e) != nil
	return e, matchNone, nil
}

// checkAdmission returns nil if sender may add an exporter with the agent address, which must be listed. An awaited agent
// may, and a known device may add sub-agents. Any other sender must come within SilenceTimeout of the agent's first.
func (r *Receiver) checkAdmission(agent, sender netip.Addr, now time.Time) error {
	if r.IsVerbatim {
		return nil
	}
	address := selectAddress(agent, sender)
	if _, isListed := r.config.findExporter(address); !isListed {
		return errUnknownExporter
	}
	if r.config.isSenderIgnored(agent, sender) {
		return errUnknownSender
	}
	if !r.isAwaited(agent) && r.findDevice(agent, sender) == nil && slices.ContainsFunc(r.exporters, func(e *exporter) bool {
		return e.selectAddress() == address && now.Sub(e.learnedTime) > r.config.SilenceTimeout
	}) {
		return errUnknownSender
	}
	return nil
}

func (r *Receiver) findDevice(address, sender netip.Addr) *device {
	for _, e := range r.exporters {
		if e.agent.address == address && e.sender == sender {
			return e.device
		}
	}
	return nil
}

func (r *Receiver) isKnownSender(sender netip.Addr) bool {
	return slices.ContainsFunc(r.exporters, func(e *exporter) bool { return e.sender == sender })
}

func (r *Receiver) addExporter(entry rosterEntry) *exporter {
	agent := agentID{entry.Address, entry.SubAgent}
	e := &exporter{
		agent:       agent,
		sender:      entry.Sender,
		learnedTime: entry.LearnedTime,
		device:      r.findDevice(entry.Address, entry.Sender),
		sources:     map[sourceID]*source{},
		conflict:    identityConflict{boundPackets: entry.SharedPackets},
		metrics:     r.metrics.addExporter(agent),
	}
	// Two streams of one sub-agent come from two devices behind a relay.
	if e.device == nil || slices.ContainsFunc(r.exportersByAgent[agent], func(other *exporter) bool { return other.device == e.device }) {
		settings, _ := r.config.findExporter(e.selectAddress())
		e.device = newDevice(settings)
		r.devices = append(r.devices, e.device)
	}
	r.exporters = append(r.exporters, e)
	r.exportersByAgent[agent] = append(r.exportersByAgent[agent], e)
	return e
}

// loadExporters expects the stored exporters, except those that the configuration omits.
// If it cannot read them, it sets r.rosterError, and may be called again.
func (r *Receiver) loadExporters() {
	if r.config.DataDirectory == "" {
		return
	}
	var entries []rosterEntry
	path := filepath.Join(r.config.DataDirectory, rosterFileName)
	err := configfile.Load(path, &entries)
	if len(entries) > maxExporterCount {
		err = fmt.Errorf("%s %w", path, errExporterLimit)
	}
	evidence, evidenceErr := loadEvidence(r.config.DataDirectory)
	if err == nil || errors.Is(err, fs.ErrNotExist) {
		err = evidenceErr
	}
	if err != nil {
		r.rosterError = fmt.Errorf("cannot read the expected exporters; repair the file, or delete it while every exporter is sending: %w", err)
		return
	}
	r.rosterError = nil
	_, err = os.Stat(filepath.Join(r.config.DataDirectory, restoredFileName))
	r.isRestored, r.hasRestoredFile = err == nil, err == nil
	for _, entry := range entries {
		switch {
		case !r.isExpected(entry):
			r.isRosterChanged = true
		case !entry.Sender.IsValid() && entry.LearnedTime.IsZero():
			r.awaited = append(r.awaited, entry)
		default:
			r.addExporter(entry).isSilent = true
		}
	}
	r.applyEvidence(evidence)
}

func (e *exporter) buildEntry() rosterEntry {
	return rosterEntry{
		Address: e.agent.address, SubAgent: e.agent.subAgent, Sender: e.sender, LearnedTime: e.learnedTime.UTC(),
		SharedPackets: e.conflict.boundPackets,
	}
}

// listEntries returns the expected exporters. The result is not nil.
func (r *Receiver) listEntries() []rosterEntry {
	entries := []rosterEntry{}
	for _, e := range r.exporters {
		if !e.mayBeSuccessor {
			entries = append(entries, e.buildEntry())
		}
	}
	for _, entry := range r.awaited {
		entries = append(entries, rosterEntry{Address: entry.Address, SubAgent: entry.SubAgent, SharedPackets: entry.SharedPackets})
	}
	return entries
}

// rosterWrite is the result of storing a snapshot of the exporters.
type rosterWrite struct {
	// Each of these is set while its file has yet to be written.
	isRosterDue, isMarkerDue, isEvidenceDue bool
	err                                     error
}

// IsSaveDue implements telemetry.Receiver.
func (r *Receiver) IsSaveDue(now time.Time) bool { return r.confirmations.IsSaveDue(now) }

// SaveState stores the exporters if they have changed. After an error, the next call tries again.
func (r *Receiver) SaveState() error {
	r.confirmExporters(r.unfinishedEpoch, r.unfinishedEpoch)
	if r.runningWrite != nil {
		_ = r.finishWrite(<-r.runningWrite) // The next write repeats it.
	}
	if !r.startWrite() {
		return nil
	}
	return r.finishWrite(<-r.runningWrite)
}

// SaveStateWithin is SaveState for a caller that a disk must not block. A write that exceeds
// timeout continues, and later calls return at once until it has ended.
func (r *Receiver) SaveStateWithin(timeout time.Duration) (err error) {
	if r.runningWrite != nil {
		select {
		case result := <-r.runningWrite:
			err = r.finishWrite(result)
		default:
			return errSlowRosterWrite
		}
	}
	if !r.startWrite() {
		return err
	}
	select {
	case result := <-r.runningWrite:
		return r.finishWrite(result)
	case <-time.After(timeout):
		return errSlowRosterWrite
	}
}

// startWrite sets r.runningWrite if the files are out of date, and reports whether it did.
func (r *Receiver) startWrite() bool {
	write := rosterWrite{isRosterDue: r.isRosterChanged, isMarkerDue: r.isRestored && !r.hasRestoredFile}
	write.isEvidenceDue = r.rosterError == nil && !r.isEvidenceReadOnly && (r.isEvidenceChanged || r.amendments.IsChanged)
	directory := r.config.DataDirectory
	if directory == "" || !write.isRosterDue && !write.isMarkerDue && !write.isEvidenceDue {
		return false
	}
	entries, result := r.listEntries(), make(chan rosterWrite, 1)
	var evidence storedEvidence
	if write.isEvidenceDue {
		evidence, r.isEvidenceChanged, r.amendments.IsChanged = r.snapshotEvidence(), false, false
	}
	r.isRosterChanged, r.hasRestoredFile, r.runningWrite = false, r.isRestored, result
	go func() {
		if write.err = r.createDirectory(directory); write.err == nil && write.isRosterDue {
			write.err = configfile.Save(filepath.Join(directory, rosterFileName), entries)
			write.isRosterDue = write.err != nil
		}
		if write.err == nil && write.isMarkerDue {
			write.err = configfile.WriteFile(filepath.Join(directory, restoredFileName), nil)
			write.isMarkerDue = write.err != nil
		}
		if write.err == nil && write.isEvidenceDue {
			write.err = evidence.save(directory)
			write.isEvidenceDue = write.err != nil
		}
		result <- write
	}()
	return true
}

func (r *Receiver) finishWrite(write rosterWrite) error {
	r.isRosterChanged = r.isRosterChanged || write.isRosterDue
	r.hasRestoredFile = r.hasRestoredFile && !write.isMarkerDue
	r.isEvidenceChanged = r.isEvidenceChanged || write.isEvidenceDue
	r.runningWrite = nil
	return write.err
}
