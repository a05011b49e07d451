package catalog

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/rivermark/sketchmon/internal/traffic"
)

// Every active shard holds a prefix of one log of changes. A restored shard is a copy until a change activates it,
// and a restored first shard adopts the longest log before that change. See journal/activation.md.

// Branch is the two versions of a change that has activated the first shard. The versions between them
// are those of lost changes, if any exist: after {90, 5000}, a catalog of version 95 is no prefix of the log.
type Branch struct {
	BaseVersion uint64 `json:"base_version"`
	Version     uint64 `json:"version"`
}

func (b Branch) excludes(version uint64) bool { return b.BaseVersion < version && version < b.Version }

// ShardActivation states that a restored, forced or empty generation of a shard has replaced the earlier ones.
type ShardActivation struct {
	Shard int `json:"shard"`
	// Generation is that of the shard's Raft group. It identifies the activation, and is never 0.
	Generation uint64 `json:"generation"`
	// LostEpoch is the first epoch during which the earlier generations may have acknowledged what this one lacks.
	LostEpoch traffic.Epoch `json:"lost_epoch"`
	// PreviousGeneration is set by Apply to that of the activation which this one replaces, or to 0.
	PreviousGeneration uint64 `json:"previous_generation,omitempty"`
	// IsHeld is set by Apply, from an activation under an unconfirmed roster until the confirmation.
	IsHeld bool `json:"is_held,omitempty"`
}

// BlindSpan is the epochs [FirstEpoch, EndEpoch) whose roster may lack what a recovery has lost.
type BlindSpan struct {
	FirstEpoch traffic.Epoch `json:"first_epoch"`
	EndEpoch   traffic.Epoch `json:"end_epoch"`
	// Regions, unless empty, limits the loss to hosts that have joined those.
	Regions []string `json:"regions,omitempty"`
}

// Recoveries is what the recoveries have left in a catalog. Its slices and maps are replaced rather than modified.
type Recoveries struct {
	Branches []Branch `json:"branches,omitempty"`
	// Activations has the last one of each shard.
	Activations []ShardActivation `json:"activations,omitempty"`
	BlindSpans  []BlindSpan       `json:"blind_spans,omitempty"`
	// RepetitionEpoch is the LostEpoch of the first shard's first activation in feature version 5, or 0.
	// No shard has recorded which edges repeated their amendments after an earlier recovery.
	RepetitionEpoch traffic.Epoch `json:"repetition_epoch,omitempty"`
	// ReceiptEpochs has, by the name of a removed host, the least Epoch of a valid JoinReceipt. It needs feature version 5.
	ReceiptEpochs map[string]traffic.Epoch `json:"receipt_epochs,omitempty"`
}

// Excludes reports whether version belongs to a change that a recovery has lost.
func (r Recoveries) Excludes(version uint64) bool {
	return slices.ContainsFunc(r.Branches, func(branch Branch) bool { return branch.excludes(version) })
}

// FindActivation returns the last activation of the shard with the given number, or the zero value.
func (r Recoveries) FindActivation(shard int) ShardActivation {
	for _, activation := range r.Activations {
		if activation.Shard == shard {
			return activation
		}
	}
	return ShardActivation{}
}

// prune returns r without the spans that ended at or before horizon, and without the ReceiptEpochs that it supersedes.
func (r Recoveries) prune(horizon traffic.Epoch) Recoveries {
	r.BlindSpans = slices.DeleteFunc(slices.Clone(r.BlindSpans), func(span BlindSpan) bool { return span.EndEpoch <= horizon })
	r.ReceiptEpochs = maps.Clone(r.ReceiptEpochs)
	maps.DeleteFunc(r.ReceiptEpochs, func(_ string, epoch traffic.Epoch) bool { return epoch <= horizon })
	return r
}

// Recoveries returns the branches, activations and blind spans of c.
func (c *Catalog) Recoveries() Recoveries { return c.recoveries }

// HasVersion reports whether the catalog of version is a prefix of c.
func (c *Catalog) HasVersion(version uint64) bool {
	return version <= c.version && !c.recoveries.Excludes(version)
}

// Excludes reports whether c shows that a recovery has lost the change with the given version.
func (c Change) Excludes(version uint64) bool {
	return c.IsBranchBefore(version) || c.Recoveries != nil && c.Recoveries.Excludes(version)
}

// HoldsSummaries reports whether the shard with the given number must neither take nor expire summaries. A recovered
// shard waits for the confirmation of the roster, since its edges may have counted under changes that no log has.
func (c *Catalog) HoldsSummaries(shard int) bool {
	return c.unconfirmedEpoch != nil && (shard == FirstShard || c.recoveries.FindActivation(shard).IsHeld)
}

// Activation is the command that ends the recovery of Shards. It needs feature version 4.
type Activation struct {
	Shards []ShardActivation `json:"shards"`
	// BlindSpans are those of the further shards. That of the first shard is open until a Confirmation.
	BlindSpans []BlindSpan `json:"blind_spans,omitempty"`
}

// Confirmation is the command that ends Catalog.UnconfirmedEpoch. It needs feature version 4.
type Confirmation struct {
	// IsNothingLost waives the blind span, which otherwise lasts from UnconfirmedEpoch until the change applies.
	IsNothingLost bool `json:"is_nothing_lost,omitempty"`
}

// Backdating is the command that makes Change.Schema apply from FirstEpoch, which may have closed. It needs feature version 4.
type Backdating struct {
	FirstEpoch traffic.Epoch `json:"first_epoch"`
	// FormerEpoch, unless 0, is the date that FirstEpoch corrects, and later schemas then remain. It needs feature version 5.
	FormerEpoch traffic.Epoch `json:"former_epoch,omitempty"`
}

// RestoredShard is a shard that PrepareActivation activates.
type RestoredShard struct {
	ShardActivation
	// BlindEpoch is the first epoch in which the cluster may lack a change, or a join, that only this shard had.
	BlindEpoch traffic.Epoch `json:"blind_epoch"`
}

const (
	// lostIDCount is the least number of edge IDs that a recovery reserves for the enrollments that it may have lost.
	lostIDCount = 100_000
	// lostIDsPerEpoch more are reserved for each blind epoch, so that a second restore of one backup also
	// skips the IDs that followed the first. maxLostEpochCount, which is 30 days, wraps that number around.
	lostIDsPerEpoch   = 100
	maxLostEpochCount = 30 * traffic.EpochsPerDay
	// generationsPerVersion converts a generation, which is a Unix time in nanoseconds, to a version above every lost one:
	// changes are less frequent than microseconds. In that unit, a version is also exact in a float64 metric.
	generationsPerVersion = 1000
)

// PrepareActivation returns the change, with its Version, that activates restored during currentEpoch. It omits
// the shards that are already activated. restored must ascend by shard. If it has the first shard, c must be the longest log.
func (c *Catalog) PrepareActivation(restored []RestoredShard, currentEpoch traffic.Epoch) (Change, error) {
	change := Change{Version: c.version + 1, Activation: &Activation{}, FeatureVersion: FourthFeatureVersion}
	endEpoch := currentEpoch + 1
	for _, shard := range restored {
		if active := c.recoveries.FindActivation(shard.Shard).Generation; active > shard.Generation {
			return Change{}, fmt.Errorf("%w: generation %d of shard %d precedes its active generation %d", ErrConflict, shard.Generation, shard.Shard, active)
		} else if active == shard.Generation {
			continue
		}
		change.Activation.Shards = append(change.Activation.Shards, shard.ShardActivation)
		firstEpoch := min(shard.BlindEpoch, currentEpoch)
		if shard.Shard == FirstShard {
			// A shard of an earlier feature version would take the skipped versions for changes, and prune the archive's roster.
			change.FeatureVersion = FifthFeatureVersion
			change.BaseVersion, change.Version = c.version, max(change.Version, shard.Generation/generationsPerVersion)
			change.NextEdgeID = c.nextEdgeID + lostIDCount + lostIDsPerEpoch*traffic.EdgeID((currentEpoch-firstEpoch)%maxLostEpochCount)
			if c.unconfirmedEpoch != nil {
				firstEpoch = min(firstEpoch, *c.unconfirmedEpoch)
			}
			// The span of the first shard includes the later epochs of the others.
			change.UnconfirmedEpoch, endEpoch = &firstEpoch, firstEpoch
		} else if regions := c.listJoinableRegions(shard.Shard); len(regions) > 0 && firstEpoch < endEpoch {
			change.Activation.BlindSpans = append(change.Activation.BlindSpans, BlindSpan{firstEpoch, endEpoch, regions})
		}
	}
	if len(change.Activation.Shards) == 0 {
		return Change{}, nil
	}
	return change, nil
}

// listJoinableRegions returns the sorted regions whose hosts may have presented a token to shard.
func (c *Catalog) listJoinableRegions(shard int) (regions []string) {
	for _, token := range c.joinTokens {
		if !token.IsLeaked() && c.mayReceiveToken(shard, token) {
			regions = append(regions, token.Region)
		}
	}
	slices.Sort(regions)
	return slices.Compact(regions)
}

// PrepareConfirmation returns the change that confirms the roster which an operator has checked at baseVersion.
// It applies once every repeated change does, so that the blind span includes the epochs in which those are still pending.
func (c *Catalog) PrepareConfirmation(confirmation Confirmation, baseVersion uint64, currentEpoch traffic.Epoch) (Change, error) {
	switch {
	case c.unconfirmedEpoch == nil:
		return Change{}, nil
	case baseVersion < c.recoveryVersion:
		return Change{}, fmt.Errorf("%w: a recovery has changed the roster during this call; check the roster, and confirm it again", ErrConflict)
	}
	return Change{Confirmation: &confirmation, FirstEpoch: c.findLastDate(currentEpoch + maxPendingEpochCount)}, c.checkRecoveryFeatures()
}

// maxPendingEpochCount is 30 minutes, which exceeds the distribution of a customer map. Only a wrong clock dates a change later.
const maxPendingEpochCount = 180

// findLastDate returns the highest epoch, up to limit, from which a schema, a record or a move applies, or a fence would.
func (c *Catalog) findLastDate(limit traffic.Epoch) traffic.Epoch {
	last := max(c.Schema(limit).FirstEpoch, c.RosterEpoch(limit))
	for _, fence := range c.ListFences() {
		last = max(last, fence.FirstEpoch)
	}
	return min(last, limit)
}

// checkRecoveryFeatures fails for a roster that an earlier release has left unconfirmed, until the upgrade has finished.
func (c *Catalog) checkRecoveryFeatures() error {
	if c.FeatureVersion() < FourthFeatureVersion {
		return fmt.Errorf("%w: this needs feature version %d: first upgrade every coordinator of every shard", ErrConflict, FourthFeatureVersion)
	}
	return nil
}

// PrepareCustomerMap returns the change that applies customers from firstEpoch.
func (c *Catalog) PrepareCustomerMap(customers CustomerMap, firstEpoch traffic.Epoch) Change {
	schema := c.NewestSchema()
	if schema.Customers.Digest == customers.Digest {
		return Change{}
	}
	return Change{Schema: schema.replaceCustomers(c.addReassignments(customers, firstEpoch)), FirstEpoch: firstEpoch}
}

func (s Schema) replaceCustomers(customers CustomerMap) *Schema {
	s.Customers, s.UndatedEpoch = customers, nil
	return &s
}

// PrepareBackdatedMap returns the change that repeats a lost map, which had applied from firstEpoch.
// A repetition with the same map replaces the date. Only epochs of the open blind span can change.
func (c *Catalog) PrepareBackdatedMap(customers CustomerMap, firstEpoch traffic.Epoch) (Change, error) {
	newest := c.NewestSchema()
	isRepeated := newest.Customers.Digest == customers.Digest
	switch {
	case isRepeated && newest.FirstEpoch == firstEpoch:
		return Change{}, nil
	case c.unconfirmedEpoch == nil:
		return Change{}, fmt.Errorf("%w: since dates a map that a recovery has lost, and the roster is confirmed", ErrConflict)
	case firstEpoch < *c.unconfirmedEpoch:
		return Change{}, fmt.Errorf("%w: since precedes %s, before which no change is lost", ErrConflict, formatStart(*c.unconfirmedEpoch))
	case isRepeated && newest.FirstEpoch < *c.unconfirmedEpoch:
		return Change{}, fmt.Errorf("%w: that map is not lost; it applies from %s", ErrConflict, formatStart(newest.FirstEpoch))
	}
	return Change{Schema: newest.replaceCustomers(c.addReassignments(customers, firstEpoch)), Backdating: &Backdating{FirstEpoch: firstEpoch}}, c.checkRecoveryFeatures()
}

// ListRedatableSchemas returns the repeated schemas that could start in firstEpoch instead, and that another follows.
func (c *Catalog) ListRedatableSchemas(firstEpoch traffic.Epoch) (schemas []Schema) {
	if c.unconfirmedEpoch == nil || firstEpoch < *c.unconfirmedEpoch || c.FeatureVersion() < FifthFeatureVersion {
		return nil
	}
	inForce := c.schemas.findIndex(firstEpoch)
	for index := max(inForce, 1); index <= min(inForce+1, len(c.schemas)-2); index++ {
		if c.schemas[index].FirstEpoch >= *c.unconfirmedEpoch && c.schemas[index-1].FirstEpoch < firstEpoch {
			schemas = append(schemas, c.schemas[index].Value)
		}
	}
	return schemas
}

// PrepareRedatedMap returns the change that makes schema, a result of ListRedatableSchemas, start in firstEpoch.
func (c *Catalog) PrepareRedatedMap(schema Schema, firstEpoch traffic.Epoch) (Change, error) {
	switch isSame := func(other Schema) bool { return other.FirstEpoch == schema.FirstEpoch }; {
	case schema.FirstEpoch == firstEpoch:
		return Change{}, nil
	case !slices.ContainsFunc(c.ListRedatableSchemas(firstEpoch), isSame):
		return Change{}, fmt.Errorf("%w: the roster was confirmed, or a map was set, during this call", ErrConflict)
	}
	return Change{Schema: &schema, Backdating: &Backdating{firstEpoch, schema.FirstEpoch}}, nil
}

// applySchema applies change.Schema, with any Backdating.
func (c *Catalog) applySchema(change Change) {
	schema := *change.Schema
	schema.FirstEpoch = change.FirstEpoch
	if change.Backdating != nil {
		schema.FirstEpoch = change.Backdating.FirstEpoch
		if formerEpoch := change.Backdating.FormerEpoch; formerEpoch != 0 {
			c.schemas, c.schemaVersion = slices.Clone(c.schemas), c.version
			c.schemas[c.schemas.findIndex(formerEpoch)] = fromEpoch[Schema]{schema.FirstEpoch, schema}
			return
		}
		if last := len(c.schemas) - 1; last > 0 && c.schemas[last].Value.Customers.Digest == schema.Customers.Digest {
			c.schemas = c.schemas[:last]
		}
	}
	c.schemas, c.schemaVersion = c.schemas.supersede(schema.FirstEpoch, schema), c.version
}

// applyRecovery applies the fields of change that start, activate and confirm a recovery.
func (c *Catalog) applyRecovery(change Change) {
	r := &c.recoveries
	if change.Recoveries != nil {
		*r = *change.Recoveries
	}
	if change.BaseVersion != 0 {
		c.recoveryVersion = c.version
		r.Branches = append(slices.Clip(r.Branches), Branch{change.BaseVersion, change.Version})
	}
	if len(change.ReceiptEpochs) > 0 {
		r.ReceiptEpochs = maps.Collect(maps.All(r.ReceiptEpochs))
		maps.Copy(r.ReceiptEpochs, change.ReceiptEpochs)
	}
	if change.UnconfirmedEpoch != nil {
		c.unconfirmedEpoch = change.UnconfirmedEpoch
	}
	if activation := change.Activation; activation != nil {
		for _, activated := range activation.Shards {
			activated.IsHeld, activated.PreviousGeneration = c.unconfirmedEpoch != nil, r.FindActivation(activated.Shard).Generation
			isReplaced := func(earlier ShardActivation) bool { return earlier.Shard == activated.Shard }
			r.Activations = append(slices.DeleteFunc(slices.Clone(r.Activations), isReplaced), activated)
			if activated.Shard == FirstShard && r.RepetitionEpoch == 0 && c.FeatureVersion() >= FifthFeatureVersion {
				r.RepetitionEpoch = max(activated.LostEpoch, 1)
			}
		}
		r.BlindSpans = slices.Concat(r.BlindSpans, activation.BlindSpans)
	}
	if confirmation := change.Confirmation; confirmation != nil && c.unconfirmedEpoch != nil {
		if !confirmation.IsNothingLost {
			r.BlindSpans = append(slices.Clip(r.BlindSpans), BlindSpan{FirstEpoch: *c.unconfirmedEpoch, EndEpoch: change.FirstEpoch})
		}
		c.unconfirmedEpoch, r.Activations = nil, slices.Clone(r.Activations)
		for index := range r.Activations {
			r.Activations[index].IsHeld = false
		}
	}
}

// IsUnknownCaller reports whether an edge that presents id and the token with tokenHash may carry traffic that no answer
// expects. While the roster is unconfirmed, that includes an ID that a lost branch has given to another edge, and an
// edge from after the backup that was removed since the recovery, as by the repeated removal of an earlier edge of its name.
func (c *Catalog) IsUnknownCaller(id traffic.EdgeID, tokenHash []byte) bool {
	edge := c.Edge(id)
	if edge == nil || c.unconfirmedEpoch == nil {
		return edge == nil
	}
	if !bytes.Equal(edge.TokenHash, tokenHash) {
		return true
	}
	first, _ := c.FindEnrollment(id)
	backupEpoch := *c.unconfirmedEpoch
	if activation := c.recoveries.FindActivation(FirstShard); activation.Generation != 0 {
		backupEpoch = min(backupEpoch, activation.LostEpoch)
	}
	return edge.IsRemoved() && edge.version > c.recoveryVersion && first >= backupEpoch
}

// CountSharedCustomers returns up to which ID the map with digest, which no schema names, has the IDs of the newest map. A map
// that a recovery has lost has those of the map that the recovery restored, since a later map only appends customers.
func (c *Catalog) CountSharedCustomers(digest uint64) int {
	restored := c.NewestSchema().Customers
	if c.recoveryVersion != 0 { // It is the recovery's time in microseconds.
		restored = c.Schema(traffic.EpochAt(time.UnixMicro(int64(c.recoveryVersion)))).Customers
	}
	count := restored.CustomerCount
	for _, entry := range c.schemas {
		for _, renumbering := range entry.Value.Customers.Renumberings {
			if renumbering.Digest == digest {
				count = min(count, renumbering.RetainedCount)
			}
		}
	}
	return count
}
