package catalog

import (
	"slices"

	"github.com/rivermark/sketchmon/internal/traffic"
)

// A host that joined after a backup, and ended before the roster was confirmed, has left no record and no credential.
// Nobody can repeat its join, so the epochs in which it can have had traffic stay marked.

// LostJoins is the epochs [FirstEpoch, EndEpoch) in which Regions may have had hosts that one recovery has lost.
type LostJoins struct {
	RecoveryVersion uint64        `json:"recovery_version"`
	FirstEpoch      traffic.Epoch `json:"first_epoch"`
	EndEpoch        traffic.Epoch `json:"end_epoch"`
	Regions         []string      `json:"regions,omitempty"`
}

// PrepareLostJoins returns the LostJoins of a confirmation in currentEpoch, or nil. isIntactSince reports whether
// a shard is known to have lost nothing from an epoch onward. Such a shard has handed over all hosts of its regions.
func (c *Catalog) PrepareLostJoins(currentEpoch traffic.Epoch, isIntactSince func(shard int, epoch traffic.Epoch) bool) *LostJoins {
	if c.unconfirmedEpoch == nil {
		return nil
	}
	lost := LostJoins{RecoveryVersion: c.recoveryVersion, FirstEpoch: *c.unconfirmedEpoch, EndEpoch: currentEpoch + 1}
	// The confirmation of a merge can have further tokens and intact shards, and no further epochs.
	if index := slices.IndexFunc(c.lostJoins, lost.hasSameRecovery); index >= 0 {
		lost.FirstEpoch, lost.EndEpoch = c.lostJoins[index].FirstEpoch, c.lostJoins[index].EndEpoch
	}
	lastEpoch := lost.EndEpoch - 1
	for _, token := range c.joinTokens {
		mayHaveLostHosts := func(epoch traffic.Epoch) bool {
			owner := c.FindRegionShard(token.Region, epoch)
			return owner == FirstShard || !isIntactSince(owner, lost.FirstEpoch)
		}
		// A token that was created before the confirmation may replace a lost one. An expired one has refused hosts.
		if token.FirstEpoch <= lastEpoch && !token.isPrunable(lost.FirstEpoch) && (mayHaveLostHosts(lost.FirstEpoch) || mayHaveLostHosts(lastEpoch)) {
			lost.Regions = append(lost.Regions, token.Region)
		}
	}
	lost.Regions = slices.Compact(slices.Sorted(slices.Values(lost.Regions)))
	return &lost
}

func (l LostJoins) hasSameRecovery(other LostJoins) bool {
	return l.RecoveryVersion == other.RecoveryVersion
}

// MayLackHosts reports whether a recovery may have lost a host of region, which is "" for the fleet, in some of the epochs from first to last.
// isExempt, unless nil, reports whether no lost host matters in the epochs between its arguments.
func (c *Catalog) MayLackHosts(region string, first, last traffic.Epoch, isExempt func(first, last traffic.Epoch) bool) bool {
	return slices.ContainsFunc(c.lostJoins, func(lost LostJoins) bool {
		isInScope := slices.Contains(lost.Regions, region) || region == "" && len(lost.Regions) > 0
		first, last := max(first, lost.FirstEpoch), min(last, lost.EndEpoch-1)
		return isInScope && first <= last && (isExempt == nil || !isExempt(first, last))
	})
}
