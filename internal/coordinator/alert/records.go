package alert

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/rivermark/sketchmon/internal/traffic"
)

// This file encodes a storedState, as docs/internals/formats/store.md specifies.

// The names of Records.Parts.
const configPart, feedPart, rulePartPrefix = "config", "feed", "rule/"

// Records is the stored form of the state. Before feature version 4, Head has all of it, as earlier releases expect.
type Records struct {
	// Version is the number of writes.
	Version uint64
	Head    []byte
	Parts   map[string][]byte
}

// storedAlert is an Alert with the fields that the API omits.
type storedAlert struct {
	Alert
	tracking
}

// ruleRecord is the state of one rule. It outlasts the rule by its resolved alerts.
type ruleRecord struct {
	Progress       *ruleProgress            `json:"progress,omitempty"`
	Alerts         []storedAlert            `json:"alerts,omitempty"`
	Runs           map[string][]Run         `json:"runs,omitempty"`
	NotifiedEpochs map[string]traffic.Epoch `json:"notified_epochs,omitempty"`
}

// wholeRecord is Records.Head without parts.
type wholeRecord struct {
	*storedState
	Alerts []storedAlert `json:"alerts"`
}

// configCache holds the last decoded configPart, which can be large and seldom changes.
type configCache struct{ last atomic.Pointer[decodedConfig] }

type decodedConfig struct {
	data   []byte
	config Config
}

func (c *configCache) decodeConfig(data []byte) (Config, error) {
	if last := c.last.Load(); last != nil && bytes.Equal(last.data, data) {
		return last.config, nil
	}
	decoded := &decodedConfig{data: data}
	if err := json.Unmarshal(data, &decoded.config); err != nil {
		return Config{}, err
	}
	c.last.Store(decoded)
	return decoded.config, nil
}

func decodeState(records Records, configs *configCache) (_ *storedState, err error) {
	s := &storedState{
		feedCursor:  feedCursor{Revisions: map[traffic.Epoch]uint64{}, ShardRevisions: map[traffic.Epoch]ShardRevisions{}},
		Evaluations: map[string]ruleProgress{}, Runs: map[string]map[string][]Run{}, NotifiedEpochs: map[string]map[string]traffic.Epoch{},
		loaded: records, version: records.Version,
	}
	whole := wholeRecord{storedState: s}
	if len(records.Head) > 0 {
		err = json.Unmarshal(records.Head, &whole)
	}
	// An earlier release keeps the order, and drops the sequence numbers.
	for index := range whole.Alerts {
		whole.Alerts[index].Sequence = uint64(index)
	}
	for name, data := range records.Parts {
		var partErr error
		switch ruleName, isRule := strings.CutPrefix(name, rulePartPrefix); {
		case isRule:
			var record ruleRecord
			partErr = json.Unmarshal(data, &record)
			whole.Alerts = append(whole.Alerts, record.Alerts...)
			s.addRecord(ruleName, record)
		case name == configPart:
			s.Config, partErr = configs.decodeConfig(data)
		case name == feedPart:
			partErr = json.Unmarshal(data, &s.feedCursor)
		}
		err = errors.Join(err, partErr)
	}
	if err != nil {
		return nil, fmt.Errorf("decode version %d of the alerts' state: %w", records.Version, err)
	}
	s.Config, s.Alerts = s.cloneConfig(), make([]Alert, len(whole.Alerts))
	for index, stored := range whole.Alerts {
		s.Alerts[index] = stored.Alert
		s.Alerts[index].tracking, s.lastSequence = stored.tracking, max(s.lastSequence, stored.Sequence)
	}
	for index := range s.Rules {
		s.Rules[index].Thresholds = s.Rules[index].clampValues()
	}
	s.finishChange()
	return s, nil
}

func (s *storedState) addRecord(ruleName string, record ruleRecord) {
	if record.Progress != nil {
		s.Evaluations[ruleName] = *record.Progress
	}
	if record.Runs != nil {
		s.Runs[ruleName] = record.Runs
	}
	if record.NotifiedEpochs != nil {
		s.NotifiedEpochs[ruleName] = record.NotifiedEpochs
	}
}

// encodeChange returns the next version. It has only the parts that differ from the loaded ones, with nil for a deleted one.
func (s *storedState) encodeChange(usesParts bool) (change Records, isChanged bool, err error) {
	change = Records{Version: s.loaded.Version + 1}
	if !usesParts && len(s.loaded.Parts) == 0 {
		whole := wholeRecord{storedState: s, Alerts: make([]storedAlert, len(s.Alerts))}
		for index, alert := range s.Alerts {
			whole.Alerts[index] = storedAlert{alert, alert.tracking}
			whole.Alerts[index].Sequence = 0
		}
		change.Head, err = json.Marshal(whole)
		return change, !bytes.Equal(change.Head, s.loaded.Head), err
	}
	values := map[string]any{feedPart: s.feedCursor}
	for name, record := range s.splitRecords() {
		values[rulePartPrefix+name] = record
	}
	if s.isConfigChanged || s.loaded.Parts[configPart] == nil {
		values[configPart] = s.Config
	}
	change.Head, err = json.Marshal(s.stateHead)
	change.Parts = map[string][]byte{}
	for name, value := range values {
		data, partErr := json.Marshal(value)
		if err = cmp.Or(err, partErr); !bytes.Equal(data, s.loaded.Parts[name]) {
			change.Parts[name] = data
		}
	}
	for name := range s.loaded.Parts {
		if values[name] == nil && name != configPart {
			change.Parts[name] = nil
		}
	}
	return change, len(change.Parts) > 0 || !bytes.Equal(change.Head, s.loaded.Head), err
}

func (s *storedState) splitRecords() map[string]*ruleRecord {
	records := map[string]*ruleRecord{}
	findRecord := func(name string) *ruleRecord {
		if records[name] == nil {
			records[name] = &ruleRecord{Runs: s.Runs[name], NotifiedEpochs: s.NotifiedEpochs[name]}
		}
		return records[name]
	}
	for name, progress := range s.Evaluations {
		findRecord(name).Progress = &progress
	}
	for name := range s.NotifiedEpochs {
		findRecord(name)
	}
	for _, alert := range s.Alerts {
		record := findRecord(alert.Rule)
		record.Alerts = append(record.Alerts, storedAlert{alert, alert.tracking})
	}
	return records
}

// finishChange restores the order of Alerts, and discards their positions.
func (s *storedState) finishChange() {
	compareSequences := func(a, b Alert) int { return cmp.Compare(a.Sequence, b.Sequence) }
	slices.SortFunc(s.Alerts, compareSequences)
	s.indexes = nil
}
