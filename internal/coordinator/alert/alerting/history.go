package alerting

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"strings"

	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/coordinator/alert"
	"github.com/rivermark/sketchmon/internal/coordinator/peercall"
	"github.com/rivermark/sketchmon/internal/coordinator/storage/store"
)

const (
	// maxHistoryBytes holds about 50,000 firings with their evidence.
	maxHistoryBytes = 256 << 20
	// firingCommandBytes is the size from which a command takes no further firing.
	firingCommandBytes = 1 << 20
	// evidenceSuffix follows a firing's ID in the key of its evidence.
	evidenceSuffix = "/evidence"
)

// The versions of evidence. Only a higher one replaces what is stored.
const windowVersion, provisionalVersion, finalVersion = 0, 1, 2

// firingHistory implements alert.History in the first shard's store.
type firingHistory struct {
	store *store.Store
	clock Clock
	log   Log
	peers Peers
}

// findFirstID returns a lower bound of the IDs of the firings that are within their retention.
func (s firingHistory) findFirstID() string {
	return fmt.Sprintf("%010d", max(s.clock.ReadClock().Add(-alert.HistoryRetention).Unix(), 0))
}

// StoreFirings implements alert.History, on the leader of the first shard.
func (s firingHistory) StoreFirings(ctx context.Context, alerts []alert.Alert, version uint64) error {
	var err error
	byteCount := 0
	batch := store.FiringBatch{Records: map[string]store.FiringRecord{}, FirstKey: s.findFirstID(), MaxBytes: maxHistoryBytes}
	addRecord := func(key string, value any, version uint64) {
		data, encodeErr := json.Marshal(value)
		batch.Records[key], err = store.FiringRecord{Version: version, Data: data}, errors.Join(err, encodeErr)
		byteCount += len(data)
	}
	for index, record := range alerts {
		switch evidence := record.Evidence; {
		case evidence != nil && evidence.Revision > 0:
			addRecord(record.ID+evidenceSuffix, evidence, finalVersion+evidence.Revision)
		case evidence.IsProvisional():
			addRecord(record.ID+evidenceSuffix, evidence, provisionalVersion)
		case evidence.IsEpoch():
			addRecord(record.ID+evidenceSuffix, evidence, finalVersion)
		case evidence != nil:
			addRecord(record.ID+evidenceSuffix, evidence, windowVersion)
		}
		record.Evidence = nil
		addRecord(record.ID, record, version)
		if byteCount < firingCommandBytes && index < len(alerts)-1 {
			continue
		}
		command, encodeErr := store.EncodeFirings(batch)
		if err = errors.Join(err, encodeErr); err == nil {
			err = s.log.ProposeCommand(ctx, command)
		}
		if err != nil {
			return err
		}
		clear(batch.Records)
		byteCount = 0
	}
	return nil
}

// ReadFirings implements alert.History.
func (s firingHistory) ReadFirings(ctx context.Context, selection alert.FiringQuery) ([]alert.Alert, error) {
	firings, err := peercall.ListFirings.Call(ctx, s.peers.ReadShard(catalog.FirstShard), selection)
	if err != nil {
		return nil, err
	}
	var alerts []alert.Alert
	for _, firing := range firings {
		if firing.Evidence != nil {
			if err := json.Unmarshal(firing.Evidence, &firing.Alert.Evidence); err != nil {
				return nil, fmt.Errorf("decode the evidence of firing %s: %w", firing.ID, err)
			}
		}
		alerts = append(alerts, firing.Alert)
	}
	return alerts, nil
}

// ListFirings serves peercall.ListFirings.
func (s firingHistory) ListFirings(ctx context.Context, selection alert.FiringQuery) ([]peercall.Firing, error) {
	_, err := s.log.ReadState(ctx)
	if err == nil && len(selection.IDs) == 0 {
		selection.IDs, err = s.selectIDs(selection)
	}
	if err != nil {
		return nil, err
	}
	var records []peercall.Firing
	for _, id := range selection.IDs {
		var found peercall.Firing
		data, err := s.store.ReadFiring(id)
		if data != nil {
			found.Evidence, err = s.store.ReadFiring(id + evidenceSuffix)
			err = errors.Join(err, json.Unmarshal(data, &found.Alert))
			records = append(records, found)
		}
		if err != nil {
			return nil, err
		}
	}
	return records, nil
}

func (s firingHistory) selectIDs(selection alert.FiringQuery) (ids []string, _ error) {
	const afterEveryID = "~"
	err := s.store.ScanFirings(s.findFirstID(), cmp.Or(selection.Before, afterEveryID), func(id string, data []byte) bool {
		var record struct{ Rule, Key string }
		if !strings.HasSuffix(id, evidenceSuffix) && json.Unmarshal(data, &record) == nil &&
			cmp.Or(selection.Rule, record.Rule) == record.Rule && cmp.Or(selection.Key, record.Key) == record.Key {
			ids = append(ids, id)
		}
		return len(ids) < selection.Limit
	})
	return ids, err
}
