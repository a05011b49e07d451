package sflow

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net/netip"
	"os"
	"path/filepath"
	"slices"

	"github.com/rivermark/sketchmon/internal/edge/input/telemetry"
	"github.com/rivermark/sketchmon/internal/setup/configfile"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// evidenceFileName is the file, in Config.DataDirectory, of storedEvidence.
const evidenceFileName = "sflow-evidence.json"

// storedEvidence is what the edge's next run needs to mark the epochs of this one.
type storedEvidence struct {
	Amendments  traffic.EpochSpans `json:"amendments,omitempty"`
	Checkpoints []storedCheckpoint `json:"checkpoints,omitempty"`
}

type storedCheckpoint struct {
	Address  netip.Addr `json:"address"`
	SubAgent uint32     `json:"sub_agent"`
	Sender   netip.Addr `json:"sender"`
	telemetry.Checkpoint
}

// loadEvidence returns no error for an absent file.
func loadEvidence(directory string) (evidence storedEvidence, _ error) {
	path := filepath.Join(directory, evidenceFileName)
	encoded, err := os.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(encoded, &evidence)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return evidence, fmt.Errorf("%s: %w", path, err)
	}
	return evidence, nil
}

func (s storedEvidence) save(directory string) error {
	encoded, err := json.Marshal(s)
	if err != nil {
		return err
	}
	return configfile.WriteFile(filepath.Join(directory, evidenceFileName), encoded)
}

func (r *Receiver) applyEvidence(evidence storedEvidence) {
	r.amendments.Spans = r.amendments.Spans.Add(evidence.Amendments...)
	for _, stored := range evidence.Checkpoints {
		candidates := r.exportersByAgent[agentID{stored.Address, stored.SubAgent}]
		if index := slices.IndexFunc(candidates, func(e *exporter) bool { return e.sender == stored.Sender && e.checkpoint.Time.IsZero() }); index >= 0 {
			candidates[index].checkpoint = stored.Checkpoint
		}
	}
}

func (r *Receiver) snapshotEvidence() storedEvidence {
	evidence := storedEvidence{Amendments: r.amendments.Spans}
	for _, e := range r.exporters {
		if !e.checkpoint.Time.IsZero() {
			evidence.Checkpoints = append(evidence.Checkpoints, storedCheckpoint{e.agent.address, e.agent.subAgent, e.sender, e.checkpoint})
		}
	}
	return evidence
}
