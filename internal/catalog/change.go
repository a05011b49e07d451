package catalog

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/rivermark/sketchmon/internal/contract"
	"github.com/rivermark/sketchmon/internal/traffic"
)

var (
	// ErrVersionMismatch indicates a change that was prepared for another version of the catalog.
	ErrVersionMismatch = errors.New("the catalog has another version")
	// ErrConflict indicates a request that contradicts the catalog.
	ErrConflict = errors.New("conflict")
	// ErrUnknownEdge indicates a name or an ID that is not in the roster.
	ErrUnknownEdge = errors.New("no such edge")
	// ErrUnknownRegion indicates a region in which no edge is or was enrolled.
	ErrUnknownRegion = errors.New("no edge has that region")
)

// Change is one step in the history of a catalog. It holds any subset of the optional fields.
type Change struct {
	// Version is the catalog's version after the change.
	Version uint64 `json:"version"`
	// BaseVersion is the version that a recovery's change follows. It is 0 in other changes, which follow Version-1.
	BaseVersion uint64 `json:"base_version,omitempty"`
	// FirstEpoch is the epoch from which the roster, contract and schema change.
	// Credentials, peak rates and the shard map change at once.
	FirstEpoch traffic.Epoch `json:"first_epoch"`
	// IsSnapshot makes the change replace the catalog. It stands for all changes up to Version.
	IsSnapshot bool `json:"is_snapshot,omitempty"`

	AddedEdges []Edge `json:"added_edges,omitempty"`
	// UpdatedEdges hold the new region, directions, peak rate and token hash of enrolled edges.
	// From feature version 5, the FirstEpoch of one that repeats a lost update replaces that of the change.
	UpdatedEdges []Edge           `json:"updated_edges,omitempty"`
	RemovedEdges []traffic.EdgeID `json:"removed_edges,omitempty"`
	// Departures remove edges from dates of their own.
	Departures []Departure `json:"departures,omitempty"`
	// Arrivals correct the first epochs of edges.
	Arrivals []Arrival `json:"arrivals,omitempty"`
	// RedatedEdges have each of their dates that is later than FirstEpoch lowered to it.
	RedatedEdges []traffic.EdgeID `json:"redated_edges,omitempty"`
	// NextEdgeID reserves all lower IDs.
	NextEdgeID traffic.EdgeID `json:"next_edge_id,omitempty"`
	// UnconfirmedEpoch sets the result of Catalog.UnconfirmedEpoch.
	UnconfirmedEpoch *traffic.Epoch `json:"unconfirmed_epoch,omitempty"`

	Activation   *Activation   `json:"activation,omitempty"`
	Confirmation *Confirmation `json:"confirmation,omitempty"`
	Backdating   *Backdating   `json:"backdating,omitempty"`
	// Recoveries is set in a snapshot, from feature version 4.
	Recoveries *Recoveries `json:"recoveries,omitempty"`
	// ReceiptEpochs replace those of their names in Recoveries. They need feature version 5.
	ReceiptEpochs map[string]traffic.Epoch `json:"receipt_epochs,omitempty"`

	// Fences start moves of regions. Moves commits them, and AbortedMoves names the regions that stay.
	Fences       []Move   `json:"fences,omitempty"`
	Moves        []Move   `json:"moves,omitempty"`
	AbortedMoves []string `json:"aborted_moves,omitempty"`

	// Fencing precedes and accompanies whatever narrows the roster of a shard other than the first.
	Fencing *Fencing `json:"fencing,omitempty"`

	// JoinTokens are added or replaced at once. UsedJoinToken names the token that enrolls AddedEdges.
	JoinTokens    []JoinToken `json:"join_tokens,omitempty"`
	UsedJoinToken string      `json:"used_join_token,omitempty"`

	// APITokens are added or replaced at once. They and Audit need feature version 4.
	APITokens []APIToken  `json:"api_tokens,omitempty"`
	Audit     *AuditEntry `json:"audit,omitempty"`

	// Labels replace those of their targets at once. They need feature version 4.
	Labels []LabelSet `json:"labels,omitempty"`
	// VerifiedEdges have declared their labels since a recovery. They need feature version 5.
	VerifiedEdges []traffic.EdgeID `json:"verified_edges,omitempty"`
	// HasInheritedLabels makes InheritedLabels replace all the labels of the names of AddedEdges. It needs feature version 4.
	HasInheritedLabels bool       `json:"has_inherited_labels,omitempty"`
	InheritedLabels    []LabelSet `json:"inherited_labels,omitempty"`

	// AddedRelays and RemovedRelays take effect at once. They need feature version 4.
	AddedRelays   []Relay  `json:"added_relays,omitempty"`
	RemovedRelays []string `json:"removed_relays,omitempty"`

	// Amendments add to those of their edges at once. They need feature version 4.
	Amendments Amendments `json:"amendments,omitempty"`

	Contract   *contract.Contract `json:"contract,omitempty"`
	Schema     *Schema            `json:"schema,omitempty"`
	AlertRules *AlertRules        `json:"alert_rules,omitempty"`
	Shards     []Shard            `json:"shards,omitempty"`
	// FeatureVersion raises the result of Catalog.FeatureVersion.
	FeatureVersion int `json:"feature_version,omitempty"`
	// AnnouncedEpoch is the earliest epoch to which Arrivals may soon date an edge back. It needs feature version 3.
	AnnouncedEpoch traffic.Epoch `json:"announced_epoch,omitempty"`
	// EndsAnnouncement states that no further Arrivals follow the announcement. It needs feature version 5.
	EndsAnnouncement bool `json:"ends_announcement,omitempty"`
	// DelayedEnds widen the dates of edges to those that a Delay or a summary has given them on their shards. It needs feature version 3.
	DelayedEnds []DelayedEnd `json:"delayed_ends,omitempty"`

	ReplayedFields

	// The fields below describe one shard's copy of the change, and differ between shards.

	// OpenEpoch is the first epoch that had neither ended nor a summary when the shard applied
	// the change. It is 0 in the changes of release b89c8a0.
	OpenEpoch traffic.Epoch `json:"open_epoch,omitempty"`
	// RosterChangeCount is the number of changes up to this one for which HasDatedRecords holds, among those that
	// the shard has applied with feature version 5 or above.
	RosterChangeCount uint64 `json:"roster_change_count,omitempty"`
	// Delay is set, before feature version 4, if the shard had already accepted a summary for FirstEpoch.
	Delay *Delay `json:"delay,omitempty"`
	// WidenedEdges lists the edges whose dates in a copied change the shard has widened to its summaries, in feature version 3.
	WidenedEdges []traffic.EdgeID `json:"widened_edges,omitempty"`
	// Rollback is set in the last of the changes that have replaced the shard's lost ones. It needs the shard's feature version 3.
	Rollback *Rollback `json:"rollback,omitempty"`
}

// Delay replaces Change.FirstEpoch for the removal of one shard's edges, whose acknowledged
// summaries so stay counted. In a change without an OpenEpoch it also applies to
// the enrollment of that shard's edges.
type Delay struct {
	Shard      int           `json:"shard"`
	FirstEpoch traffic.Epoch `json:"first_epoch"`
}

// selectDelayedEpoch returns FirstEpoch, or that of the Delay if edge is on its shard.
func (c Change) selectDelayedEpoch(edge *Edge) traffic.Epoch {
	if c.Delay != nil && edge.Shard == c.Delay.Shard {
		return c.Delay.FirstEpoch
	}
	return c.FirstEpoch
}

// IsBranchBefore reports whether c is the change of a recovery that lost the change with the given version.
func (c Change) IsBranchBefore(version uint64) bool {
	return c.BaseVersion != 0 && c.BaseVersion < version && version < c.Version
}

// IsEmpty reports whether the change would only raise the version.
func (c Change) IsEmpty() bool {
	return c.Audit == nil && len(c.APITokens) == 0 && c.Fencing == nil && c.AlertRules == nil && len(c.AddedRelays)+len(c.RemovedRelays) == 0 &&
		len(c.AddedEdges)+len(c.UpdatedEdges)+len(c.RemovedEdges)+len(c.RedatedEdges)+len(c.Departures)+len(c.Arrivals)+len(c.DelayedEnds) == 0 &&
		len(c.Shards)+len(c.JoinTokens)+len(c.Labels)+len(c.VerifiedEdges)+len(c.Amendments) == 0 && c.Contract == nil && c.Schema == nil && c.Activation == nil && c.Confirmation == nil &&
		c.AnnouncedEpoch == 0 && !c.EndsAnnouncement && c.FeatureVersion == 0 && len(c.Fences)+len(c.Moves)+len(c.AbortedMoves)+len(c.ReceiptEpochs) == 0
}

// HasDatedRecords reports whether the change adds to the past rosters, contracts or schemas, which a catalog holds until Prune.
func (c Change) HasDatedRecords() bool {
	return c.Contract != nil || c.Schema != nil ||
		len(c.AddedEdges)+len(c.UpdatedEdges)+len(c.RemovedEdges)+len(c.RedatedEdges)+len(c.Departures)+len(c.Arrivals)+len(c.Moves) > 0
}

// Apply modifies the catalog. It changes nothing if it returns an error.
func (c *Catalog) Apply(change Change) error {
	if err := c.validateChange(change); err != nil {
		return err
	}
	// known tells which of a snapshot's edges are new to this shard, and what a merge alters.
	known := c.roster
	if change.MergedDates != nil {
		known = c.clone()
	}
	if change.IsSnapshot {
		*c = *New()
		c.prunedEpoch = change.FirstEpoch
	}
	c.version = change.Version
	c.featureVersion = max(c.featureVersion, change.FeatureVersion)
	if change.IsSnapshot || change.BaseVersion != 0 || len(change.Moves) > 0 || change.MergedDates != nil {
		c.editLog = editLog{baseVersion: c.version}
	}
	for _, shard := range change.Shards {
		c.shards[shard.Number] = shard
	}
	c.applyMoves(change)
	for _, edge := range change.AddedEdges {
		c.addEdge(change, edge, change.IsSnapshot && known.Edge(edge.ID) != nil)
	}
	for _, edge := range change.UpdatedEdges {
		c.updateEdge(change, edge)
	}
	for _, id := range change.RemovedEdges {
		c.replaceRecords(id, c.version, func(edge *Edge) {
			endEpoch := min(edge.EndEpoch, change.selectDelayedEpoch(edge))
			// In history of the first feature version, a marker does not show whether it precedes a removal.
			if c.FeatureVersion() > FirstFeatureVersion {
				edge.version = c.version
				c.addLateEdge(*edge, max(endEpoch, edge.FirstEpoch), min(edge.EndEpoch, change.OpenEpoch))
			}
			edge.EndEpoch = endEpoch
		})
	}
	for _, departure := range change.Departures {
		c.applyDeparture(change, departure)
	}
	for _, arrival := range change.Arrivals {
		c.applyArrival(change, arrival)
	}
	c.applyFencing(change)
	c.alertRules = cmp.Or(change.AlertRules, c.alertRules)
	c.applyAnnouncement(change)
	c.applyPostponedUpdates(change)
	c.setAPITokens(change.APITokens)
	c.applyJoinTokens(change)
	c.applyRelays(change)
	c.applyLabels(change)
	c.applyVerification(change)
	c.applyAmendments(change)
	if len(change.RedatedEdges) > 0 {
		c.redateEdges(change)
	}
	c.recordDelayedEnds(change)
	c.applyDelayedEnds(change)
	c.nextEdgeID = max(c.nextEdgeID, change.NextEdgeID)
	if change.ConfirmsRoster {
		c.unconfirmedEpoch = nil
	}
	c.applyRecovery(change)
	if lost := change.LostJoins; lost != nil {
		c.lostJoins = append(slices.DeleteFunc(slices.Clone(c.lostJoins), lost.hasSameRecovery), *lost)
	}
	if change.Contract != nil {
		c.contracts = c.contracts.supersede(change.FirstEpoch, *change.Contract)
		c.contractVersion = c.version
	}
	if change.Schema != nil {
		c.applySchema(change)
	}
	if change.ReplacedMaps != nil {
		c.replacedMaps = *change.ReplacedMaps
	}
	if change.MergedDates != nil {
		c.applyMergedDates(*change.MergedDates)
		c.lateEdges = slices.Concat(known.lateEdges, c.listDifferences(&known, c.scanUnarchived(), c.version, change.OpenEpoch))
	}
	if change.Rollback != nil {
		c.ApplyRollback(*change.Rollback)
	}
	if c.version%archiveInterval == 0 {
		c.archiveEdges(change.FirstEpoch - archiveDelay)
	}
	return nil
}

func (c *Catalog) validateChange(change Change) error {
	if change.Version <= c.version || cmp.Or(change.BaseVersion, change.Version-1) != c.version && !change.IsSnapshot {
		return fmt.Errorf("apply change %d to version %d: %w", change.Version, c.version, ErrVersionMismatch)
	}
	for _, edge := range change.AddedEdges {
		if edge.ID == 0 || c.Edge(edge.ID) != nil && !change.IsSnapshot {
			return fmt.Errorf("change %d adds edge %d, and that ID is invalid or in use", change.Version, edge.ID)
		}
	}
	for _, edge := range change.UpdatedEdges {
		if existing := c.Edge(edge.ID); existing == nil || existing.IsRemoved() {
			return fmt.Errorf("change %d updates edge %d: %w", change.Version, edge.ID, ErrUnknownEdge)
		}
	}
	// Prune may have deleted an edge with a lower ID.
	for _, id := range change.RemovedEdges {
		if id >= c.nextEdgeID {
			return fmt.Errorf("change %d removes edge %d: %w", change.Version, id, ErrUnknownEdge)
		}
	}
	return nil
}

func (c *Catalog) addEdge(change Change, edge Edge, isKnown bool) {
	edge.version = c.version
	edge.FirstEpoch = cmp.Or(edge.FirstEpoch, change.FirstEpoch)
	clusterEpoch := edge.FirstEpoch
	openEpoch := change.OpenEpoch
	if openEpoch == 0 && change.Delay != nil {
		edge.FirstEpoch = change.selectDelayedEpoch(&edge)
		openEpoch = edge.FirstEpoch
	}
	// Changes of earlier feature versions replay as they were applied: the edge starts at the end of its name's previous one.
	if previous := c.findEdgeAfter(edge.Name, clusterEpoch); previous != nil && previous.IsRemoved() && c.FeatureVersion() < ThirdFeatureVersion {
		edge.FirstEpoch = max(edge.FirstEpoch, previous.EndEpoch)
		clusterEpoch = max(clusterEpoch, previous.EndEpoch)
	}
	c.noteRepeatedJoin(change, edge)
	c.addRecord(edge)
	if !isKnown {
		c.addLateEdge(edge, clusterEpoch, openEpoch)
	}
}

func (c *Catalog) updateEdge(change Change, updated Edge) {
	previous := *c.Edge(updated.ID)
	if updated.Region == previous.Region && updated.Directions == previous.Directions {
		c.replaceRecords(updated.ID, c.version, func(edge *Edge) {
			edge.PeakPacketRate = updated.PeakPacketRate
			edge.TokenHash = updated.TokenHash
		})
		return
	}
	previous.version = c.version
	updated.version = c.version
	isRepeated, firstEpoch := updated.FirstEpoch != 0 && c.FeatureVersion() >= FifthFeatureVersion, change.FirstEpoch
	if isRepeated {
		firstEpoch = min(updated.FirstEpoch, firstEpoch)
	}
	updated.FirstEpoch = max(firstEpoch, previous.FirstEpoch, c.FindLastMove(updated.Region).FirstEpoch)
	if isRepeated { // Its true date is unknown, also if the operator confirms that nothing was lost.
		c.undatedUpdates = append(slices.Clip(c.undatedUpdates), undatedUpdate{Previous: previous.Edge, Updated: updated.Edge, FirstEpoch: updated.FirstEpoch, EndEpoch: change.FirstEpoch})
	}
	c.replaceRecords(updated.ID, c.version, func(edge *Edge) { edge.EndEpoch = min(edge.EndEpoch, updated.FirstEpoch) })
	c.addRecord(updated)
	c.addUndatedUpdate(change, previous, updated)
	c.addLateEdge(previous, updated.FirstEpoch, change.OpenEpoch)
	c.addLateEdge(updated, updated.FirstEpoch, change.OpenEpoch)
}

func (c *Catalog) redateEdges(change Change) {
	for _, id := range change.RedatedEdges {
		isRetained := c.isMoveBoundary
		if c.FeatureVersion() >= ThirdFeatureVersion {
			boundaries := c.listMoveBoundaries(id)
			isRetained = func(_ *Edge, epoch traffic.Epoch) bool { return slices.Contains(boundaries, epoch) }
		}
		c.replaceRecords(id, c.version, func(edge *Edge) {
			epoch, former := change.selectDelayedEpoch(edge), *edge
			if !isRetained(edge, edge.FirstEpoch) {
				edge.FirstEpoch = min(edge.FirstEpoch, epoch)
			}
			if edge.IsRemoved() && !isRetained(edge, edge.EndEpoch) {
				edge.EndEpoch = min(edge.EndEpoch, epoch)
			}
			// As for a removal, only history of a later feature version can be amended.
			if c.FeatureVersion() > FirstFeatureVersion {
				edge.version = c.version
				c.addLateEdge(*edge, edge.FirstEpoch, min(former.FirstEpoch, edge.EndEpoch, change.OpenEpoch))
				c.addLateEdge(*edge, max(edge.EndEpoch, former.FirstEpoch), min(former.EndEpoch, change.OpenEpoch))
			}
		})
	}
	c.rebuildRosterEpochs(noEndEpoch)
}

// CheckOverwrite returns ErrConflict if change modifies an edge, the contract or the
// schema, and a change with a version above baseVersion has modified the same.
func (c *Catalog) CheckOverwrite(change Change, baseVersion uint64) error {
	newError := func(subject string) error {
		return fmt.Errorf("%w: another call changed %s during this one; check the result, and repeat the call if necessary", ErrConflict, subject)
	}
	if change.Contract != nil && c.contractVersion > baseVersion {
		return newError("the contract")
	}
	if change.Schema != nil && c.schemaVersion > baseVersion {
		return newError("the customer map")
	}
	if target, exists := c.findLabelOverwrite(change, baseVersion); exists {
		return newError("the labels of " + target.String())
	}
	for _, name := range change.listRelayNames() {
		if c.relayVersions[name] > baseVersion {
			return newError(fmt.Sprintf("relay %q", name))
		}
	}
	regions := slices.Clone(change.AbortedMoves)
	for _, fence := range change.Fences {
		regions = append(regions, fence.Region)
	}
	if index := slices.IndexFunc(regions, func(region string) bool { return c.moves[region].Version > baseVersion }); index >= 0 {
		return newError(fmt.Sprintf("region %q", regions[index]))
	}
	var edges []*Edge
	for _, edge := range slices.Concat(change.AddedEdges, change.UpdatedEdges) {
		edges = append(edges, c.FindEdge(edge.Name))
	}
	for _, id := range change.RemovedEdges {
		edges = append(edges, c.Edge(id))
	}
	for _, departure := range change.Departures {
		// A repeated call can state the same date again, for a shard that has yet to copy it.
		if _, end := c.FindEnrollment(departure.Edge); departure.EndEpoch < end {
			edges = append(edges, c.Edge(departure.Edge))
		}
	}
	for _, arrival := range change.Arrivals {
		if first, _ := c.FindEnrollment(arrival.Edge); arrival.FirstEpoch != first {
			edges = append(edges, c.Edge(arrival.Edge))
		}
	}
	for _, edge := range edges {
		if edge != nil && max(edge.version, c.findRemovalVersion(edge.ID, change)) > baseVersion {
			return newError(fmt.Sprintf("edge %q", edge.Name))
		}
	}
	return nil
}
