package catalog

import (
	"bytes"
	"encoding/gob"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/tidwall/btree"

	"github.com/rivermark/sketchmon/internal/contract"
	"github.com/rivermark/sketchmon/internal/parallel"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// A checkpoint is a catalog's whole state. Unlike a Snapshot it has the ended records, so a start need not replay
// a month of changes. Its parts are checkpointSettings, the unarchived records, and each segment of the archive.

const (
	// checkpointFormat must rise with every change of the types below, or of the fields of Catalog,
	// except for a new field that is empty before the feature version that introduces it, or that may be absent.
	checkpointFormat = 1
	firstSegmentPart = 2
)

// checkpointSettings is encoded as JSON, in which the changes also hold its values.
type checkpointSettings struct {
	Format, PartCount, FeatureVersion                        int
	Version, ContractVersion, SchemaVersion, RecoveryVersion uint64
	Recoveries                                               Recoveries `json:",omitzero"`
	NextEdgeID                                               traffic.EdgeID
	UnconfirmedEpoch                                         *traffic.Epoch
	Shards                                                   map[int]Shard
	Contracts                                                timeline[contract.Contract]
	Schemas                                                  timeline[Schema]
	JoinTokens                                               map[string]JoinToken
	RegionShards, RegionEdgeCounts                           map[string]int
	Moves                                                    map[string]regionMoves
	UndatedUpdates                                           []undatedUpdate
	LostJoins                                                []LostJoins
	ReplacedMaps                                             []ReplacedMap
	EdgeFences                                               map[traffic.EdgeID]EdgeFence `json:",omitempty"`
	AlertRules                                               *AlertRules                  `json:",omitempty"`
	Labels                                                   []labelRecord                `json:",omitempty"`
	LabelEpochs                                              map[string]traffic.Epoch     `json:",omitempty"`
	APITokens                                                []APIToken                   `json:",omitempty"`
	LabelVersion                                             uint64                       `json:",omitempty"`
	Relays                                                   []Relay                      `json:",omitempty"`
	RelayVersions                                            map[string]uint64            `json:",omitempty"`
	Amendments                                               Amendments                   `json:",omitempty"`
	UnverifiedIDs                                            []traffic.EdgeID             `json:",omitempty"`
	Announcement                                             Announcement
	PrunedEpoch                                              traffic.Epoch
}

// checkpointRecords is encoded as a gob, which decodes faster. A segment has only Records and EdgeIDs.
type checkpointRecords struct {
	Records, LateRecords []versionedRecord
	EdgeIDs, RefusedIDs  map[string]traffic.EdgeID
	RosterEpochs         []traffic.Epoch
	DelayedIDs           []traffic.EdgeID
}

type versionedRecord struct {
	Record  Edge
	Version uint64
}

func addVersions(edges []*Edge) []versionedRecord {
	records := make([]versionedRecord, len(edges))
	for index, edge := range edges {
		records[index] = versionedRecord{*edge, edge.version}
	}
	return records
}

// restoreVersions returns pointers into records.
func restoreVersions(records []versionedRecord) []*Edge {
	edges := make([]*Edge, len(records))
	for index := range records {
		edges[index] = &records[index].Record
		edges[index].version = records[index].Version
	}
	return edges
}

// EncodeCheckpoint returns the parts from which DecodeCheckpoint restores c.
func (c *Catalog) EncodeCheckpoint() ([][]byte, error) {
	parts := make([][]byte, firstSegmentPart+len(c.archive))
	errs := make([]error, len(parts))
	parts[0], errs[0] = json.Marshal(checkpointSettings{
		Format: checkpointFormat, PartCount: len(parts), FeatureVersion: c.featureVersion,
		Version: c.version, ContractVersion: c.contractVersion, SchemaVersion: c.schemaVersion, RecoveryVersion: c.recoveryVersion,
		NextEdgeID: c.nextEdgeID, UnconfirmedEpoch: c.unconfirmedEpoch, Shards: c.shards, Contracts: c.contracts, Schemas: c.schemas,
		JoinTokens: c.joinTokens, RegionShards: c.regionShards, RegionEdgeCounts: c.regionEdgeCounts, Moves: c.moves, UndatedUpdates: c.undatedUpdates,
		EdgeFences: c.edgeFences, AlertRules: c.alertRules, Labels: c.labels.Values(), LabelVersion: c.labelVersion, LabelEpochs: c.labelEpochs,
		Relays: c.relays, RelayVersions: c.relayVersions, Amendments: c.amendments,
		APITokens: c.ListAPITokens(), UnverifiedIDs: c.unverifiedIDs.Keys(),
		Announcement: c.announcement, PrunedEpoch: c.prunedEpoch, Recoveries: c.recoveries, LostJoins: c.lostJoins, ReplacedMaps: c.replacedMaps,
	})
	parallel.Run(len(parts)-1, func(task int) {
		var records checkpointRecords
		if index := task + 1 - firstSegmentPart; index >= 0 {
			records = checkpointRecords{Records: addVersions(c.archive[index].edges), EdgeIDs: c.archive[index].edgeIDs}
		} else {
			records = c.describeUnarchived()
		}
		var encoded bytes.Buffer
		errs[task+1] = gob.NewEncoder(&encoded).Encode(records)
		parts[task+1] = encoded.Bytes()
	})
	return parts, errors.Join(errs...)
}

func (r *roster) describeUnarchived() checkpointRecords {
	records := checkpointRecords{
		Records: addVersions(slices.Collect(r.scanUnarchived())), EdgeIDs: maps.Collect(r.edgeIDs.Scan),
		RefusedIDs: r.refusedIDs, RosterEpochs: r.rosterEpochs.Keys(), DelayedIDs: r.delayedIDs,
	}
	for _, edge := range r.lateEdges {
		records.LateRecords = append(records.LateRecords, versionedRecord{edge, edge.version})
	}
	return records
}

// DecodeCheckpoint returns the catalog that gave parts, without its list of recent edits.
func DecodeCheckpoint(parts [][]byte) (*Catalog, error) {
	var settings checkpointSettings
	if len(parts) < firstSegmentPart {
		return nil, fmt.Errorf("the checkpoint has %d parts, and needs at least %d", len(parts), firstSegmentPart)
	}
	if err := json.Unmarshal(parts[0], &settings); err != nil {
		return nil, fmt.Errorf("decode the checkpoint's settings: %w", err)
	}
	if settings.Format != checkpointFormat || settings.PartCount != len(parts) {
		return nil, fmt.Errorf("the checkpoint has format %d and %d of %d parts, expected format %d", settings.Format, len(parts), settings.PartCount, checkpointFormat)
	}
	if settings.RecoveryVersion != 0 && len(settings.Recoveries.Branches) == 0 {
		return nil, errors.New("the checkpoint is from an earlier release, and lacks the branches of its recoveries")
	}
	c := &Catalog{
		version: settings.Version, contractVersion: settings.ContractVersion, schemaVersion: settings.SchemaVersion, featureVersion: settings.FeatureVersion,
		roster: newRoster(), shards: settings.Shards, contracts: settings.Contracts, schemas: settings.Schemas, joinTokens: settings.JoinTokens,
	}
	c.labels, c.labelVersion, c.labelEpochs = new(btree.Map[string, labelRecord]), settings.LabelVersion, settings.LabelEpochs
	c.apiTokens = new(btree.Map[string, APIToken])
	c.setAPITokens(settings.APITokens)
	c.unverifiedIDs = new(btree.Set[traffic.EdgeID])
	for _, id := range settings.UnverifiedIDs {
		c.unverifiedIDs.Load(id)
	}
	for _, record := range settings.Labels {
		c.labels.Set(record.encodeKey(), record)
	}
	for index := range c.schemas {
		c.schemas[index].Value.FirstEpoch = c.schemas[index].FirstEpoch
	}
	c.relays, c.relayVersions, c.amendments = settings.Relays, settings.RelayVersions, settings.Amendments
	c.recoveries, c.lostJoins, c.replacedMaps = settings.Recoveries, settings.LostJoins, settings.ReplacedMaps
	c.editLog, c.edgeFences, c.alertRules = editLog{baseVersion: c.version}, settings.EdgeFences, settings.AlertRules
	c.nextEdgeID, c.unconfirmedEpoch, c.recoveryVersion = settings.NextEdgeID, settings.UnconfirmedEpoch, settings.RecoveryVersion
	c.regionShards, c.regionEdgeCounts, c.moves = settings.RegionShards, settings.RegionEdgeCounts, settings.Moves
	c.undatedUpdates, c.announcement, c.prunedEpoch = settings.UndatedUpdates, settings.Announcement, settings.PrunedEpoch
	c.archive = make([]*segment, len(parts)-firstSegmentPart)
	errs := make([]error, len(parts))
	parallel.Run(len(parts)-1, func(task int) {
		var records checkpointRecords
		errs[task+1] = gob.NewDecoder(bytes.NewReader(parts[task+1])).Decode(&records)
		if index := task + 1 - firstSegmentPart; index >= 0 {
			c.archive[index] = newSegment(restoreVersions(records.Records), records.EdgeIDs)
		} else {
			c.restoreUnarchived(records)
		}
	})
	if err := errors.Join(errs...); err != nil {
		return nil, fmt.Errorf("decode the checkpoint's records: %w", err)
	}
	return c, nil
}

func (r *roster) restoreUnarchived(records checkpointRecords) {
	for _, edge := range restoreVersions(records.Records) {
		earlier, _ := r.edges.Get(edge.ID)
		r.edges.Set(edge.ID, append(earlier, edge))
	}
	for _, edge := range restoreVersions(records.LateRecords) {
		r.lateEdges = append(r.lateEdges, *edge)
	}
	for name, id := range records.EdgeIDs {
		r.edgeIDs.Set(name, id)
	}
	maps.Copy(r.refusedIDs, records.RefusedIDs)
	r.delayedIDs = records.DelayedIDs
	for _, epoch := range records.RosterEpochs {
		r.rosterEpochs.Load(epoch)
	}
}
