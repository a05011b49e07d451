package catalogsync

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/coordinator/store"
	"github.com/rivermark/sketchmon/internal/errortype"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/peerpb"
)

// After a restore, the edges have spooled the outage under a customer map that every shard may lack.
// Their summaries show which one, and so date that map once an operator has set it again.

// maxHeldMapCount limits what edges can make a coordinator remember.
const maxHeldMapCount = 1000

// heldMaps has, by digest, the epochs of the summaries that have arrived before a confirmation of the roster.
type heldMaps struct {
	mutex sync.Mutex
	// The elements of spans are replaced rather than modified.
	spans map[uint64]*peerpb.EpochSpan
}

// extendSpan adds the epochs from first to last to those of digest, and reports whether that has changed them. mutex must be held.
func (h *heldMaps) extendSpan(digest uint64, first, last int64) bool {
	if span := h.spans[digest]; span != nil {
		if span.First <= first && last <= span.Last {
			return false
		}
		first, last = min(first, span.First), max(last, span.Last)
	} else if len(h.spans) >= maxHeldMapCount {
		return false
	} else if h.spans == nil {
		h.spans = map[uint64]*peerpb.EpochSpan{}
	}
	h.spans[digest] = &peerpb.EpochSpan{First: first, Last: last}
	return true
}

// ObserveHeldSummary implements ingest.Shards.
func (s *Syncer) ObserveHeldSummary(epoch traffic.Epoch, customerMapDigest uint64) {
	// An edge that has the map from its new date proves nothing about the outage.
	newest := s.member.Store.State().Catalog.NewestSchema()
	if epoch >= newest.FirstEpoch && customerMapDigest == newest.Customers.Digest {
		return
	}
	s.heldMaps.mutex.Lock()
	defer s.heldMaps.mutex.Unlock()
	if s.heldMaps.extendSpan(customerMapDigest, int64(epoch), int64(epoch)) {
		s.member.SignalChange()
	}
}

// ListHeldMaps returns the HeldMaps of this coordinator's report.
func (s *Syncer) ListHeldMaps() map[uint64]*peerpb.EpochSpan {
	if !s.member.Store.State().IsRosterUnconfirmed() {
		return nil
	}
	s.heldMaps.mutex.Lock()
	defer s.heldMaps.mutex.Unlock()
	return maps.Clone(s.heldMaps.spans)
}

// prepareBackdating returns the change that gives the newest map of current the retained epochs in which
// edges may have counted under it. It is empty, except on the first shard's leader.
func (s *Syncer) prepareBackdating(current *catalog.Catalog) (change catalog.Change, _ error) {
	s.heldMaps.mutex.Lock()
	defer s.heldMaps.mutex.Unlock()
	state := s.member.Store.State()
	if s.member.Shard == catalog.FirstShard && state.IsRosterUnconfirmed() {
		s.collectHeldMaps(current)
	}
	newest := current.NewestSchema()
	span := s.heldMaps.spans[newest.Customers.Digest]
	// The catalog that observed the span may have lacked the map's date.
	isUsedEarlier := span != nil && traffic.Epoch(span.First) < newest.FirstEpoch
	if isUsedEarlier && s.member.Shard == catalog.FirstShard && s.member.IsLeader() && current.FeatureVersion() >= catalog.ThirdFeatureVersion {
		if first, isKnown := s.findMapEpoch(state, current, traffic.Epoch(span.First)); isKnown && first <= traffic.Epoch(span.Last) {
			change = current.PrepareBackdating(first, s.findLostMapEpoch(current))
		}
	}
	if change.IsEmpty() && current == state.Catalog && !state.IsRosterUnconfirmed() {
		s.heldMaps.spans = nil
	}
	return change, nil
}

// collectHeldMaps adds the maps that other coordinators have reported. heldMaps.mutex must be held.
func (s *Syncer) collectHeldMaps(current *catalog.Catalog) {
	for _, number := range current.ShardNumbers() {
		for _, member := range current.Shard(number).Members {
			if report, isRecent := s.member.FindRecentReport(member.Name); isRecent {
				for digest, span := range report.GetHeldMaps() {
					s.heldMaps.extendSpan(digest, span.GetFirst(), span.GetLast())
				}
			}
		}
	}
}

// findMapEpoch returns the retained epoch from which the newest map of current should apply, given the first in which a summary has used it.
func (s *Syncer) findMapEpoch(state *store.State, current *catalog.Catalog, usedEpoch traffic.Epoch) (_ traffic.Epoch, isKnown bool) {
	cutoff, highestEpoch := state.Cutoff, state.HighestEpoch
	for _, number := range current.ShardNumbers() {
		for _, member := range current.Shard(number).Members {
			// As in isEveryShardRestored, any age will do.
			report, _ := s.member.FindRecentReport(member.Name)
			cutoff = max(cutoff, traffic.Epoch(report.GetCutoffEpoch()))
			if number != s.member.Shard && report.GetIsRecovering() {
				highestEpoch = max(highestEpoch, traffic.Epoch(report.GetHighestEpoch()))
			}
		}
	}
	// A map that the backups lack began after their summaries.
	if s.isEveryShardRestored(current) {
		return max(cutoff, highestEpoch+1), true
	}
	// An intact shard may have the date of the map, and have counted under that.
	hasDigest := func(schema catalog.Schema) bool {
		return schema.Customers.Digest == current.NewestSchema().Customers.Digest
	}
	return max(cutoff, usedEpoch), s.hasEveryShardCopiedRecovery(current) && !slices.ContainsFunc(current.ListSchemas(0, usedEpoch), hasDigest)
}

// findLostMapEpoch returns the first epoch in which a customer map that every shard lacks can have taken effect. That follows the summaries
// of each restored shard. It does not precede the cutoff of an intact one, which LimitCutoff holds while the first shard is unreachable.
func (s *Syncer) findLostMapEpoch(current *catalog.Catalog) traffic.Epoch {
	epoch, _ := current.UnconfirmedEpoch()
	for _, number := range current.ShardNumbers() {
		for _, member := range current.Shard(number).Members {
			switch report, _ := s.member.FindRecentReport(member.Name); { // As in isEveryShardRestored, any age will do.
			case number == s.member.Shard:
			case report.GetIsRecovering():
				epoch = max(epoch, traffic.Epoch(report.GetHighestEpoch())+1)
			default:
				epoch = max(epoch, traffic.Epoch(report.GetCutoffEpoch()))
			}
		}
	}
	return epoch
}

// checkBackdated fails until the change of prepareBackdating is committed, which must precede the first summary.
func (s *Syncer) checkBackdated(current *catalog.Catalog) error {
	if change, _ := s.prepareBackdating(current); !change.IsEmpty() {
		return fmt.Errorf("%w: the first shard was restored, and has yet to date the customer map", errortype.ErrNotReady)
	}
	return nil
}

func (s *Syncer) backdateCustomerMap(ctx context.Context) (err error) {
	if s.checkBackdated(s.member.Store.State().Catalog) != nil {
		_, err = s.commitChange(ctx, anyVersion, s.prepareBackdating)
	}
	return err
}
