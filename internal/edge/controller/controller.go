// Package controller chooses one edge's sampling probability and rounding quantum from its newest
// plan and its own load. It does no I/O, reads no clock, and is not safe for concurrent use.
package controller

import (
	"fmt"
	"math"
	"time"

	"github.com/rivermark/sketchmon/internal/stats/allocator"
	"github.com/rivermark/sketchmon/internal/stats/bytebudget"
	"github.com/rivermark/sketchmon/internal/stats/forecast"
	"github.com/rivermark/sketchmon/internal/stats/keylist"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// ObserveInterval is the period at which an edge should call Controller.Observe.
const ObserveInterval = forecast.ObserveInterval

const (
	// minHintInterval allows a hint at every second observation.
	minHintInterval = 2*ObserveInterval - 100*time.Millisecond
	// A hint changes no rate before the boundary, so a change of load by less than promptHintFactor
	// is hinted only if it persists between maxHintLead and minHintLead before that.
	promptHintFactor = 1.5
	maxHintLead      = 1850 * time.Millisecond
	minHintLead      = 350 * time.Millisecond
	// replanTimeout is how long an edge waits for a plan that names its new load,
	// before it counts the coordinators as unreachable and keeps to its allowance.
	replanTimeout = 2 * time.Second
)

// Controller holds the state behind one edge's rates. Until a plan arrives it follows a built-in one.
type Controller struct {
	// opposite is the controller of the edge's other direction, or nil.
	opposite *Controller
	// exporterRate is that of the last sealed epoch that had one.
	exporterRate float64
	tracker      forecast.Tracker
	// unplannedPeak is the highest load, in packets per epoch, that no plan has accounted for.
	unplannedPeak forecast.Peak
	// peak is the highest load of a whole epoch. The planner's is at least as high, unless a new leader has lost it.
	peak forecast.Peak
	// lowestLoad covers the results of checkEpochLoad from firstCountedEpoch on.
	lowestLoad        forecast.Minimum
	firstCountedEpoch traffic.Epoch

	plan    *allocator.Plan
	version allocator.Version
	// encodedPlan is plan as it arrived, unless that is provisional.
	encodedPlan []byte
	// isLoadRequested is set while the newest plan is provisional: its sender does not know this edge's load.
	isLoadRequested bool
	// chosenPlans holds the plan behind the probability of each recent epoch, by the epoch's low bits.
	chosenPlans [4]chosenPlan
	lists       keylist.Receiver
	exemption   exemption
	// share is from the newest plan whose sender knew the fleet's usual bytes.
	share    bytebudget.Share
	profiles bytebudget.Window
	// statedBytes is the usual size that the last summary stated, or 0.
	statedBytes float64
	// storedProfile follows the usual profile in steps, so that State seldom changes.
	storedProfile bytebudget.Profile

	observedAt, replayedAt, hintedAt time.Time
	// isSettling allows one more hint after a change, for a smaller difference, since the last one may have come from mid-ramp.
	isSettling bool
	// hasSlept is set if the last observation covered too long a period to show a recent change.
	hasSlept bool
	// matchedAt is the last time at which the load agreed with the plan.
	matchedAt time.Time
}

type chosenPlan struct {
	epoch traffic.Epoch
	plan  *allocator.Plan
}

// New returns a controller without a plan.
func New() *Controller {
	return &Controller{exporterRate: 1, plan: allocator.NewBuiltInPlan(), isLoadRequested: true}
}

// ShareEdgeBudget links c with the controller of the same edge's other direction. They are then not safe for use at the same time.
func (c *Controller) ShareEdgeBudget(opposite *Controller) {
	c.opposite, opposite.opposite = opposite, c
}

// ApplyPlan adopts an encoded plan for the epochs that are chosen from now on. It
// ignores a plan that is older than the current one, and refuses one that would leave the edge no samples.
func (c *Controller) ApplyPlan(encoded []byte) error {
	received, version, err := allocator.DecodePlan(encoded)
	if err != nil {
		return fmt.Errorf("apply plan: %w", err)
	}
	if version.Compare(c.version) < 0 {
		return nil
	}
	if received.IsExhausted() {
		return fmt.Errorf("apply plan: no budget explains its rate of 1 in %.0f, so the edge keeps its previous plan", received.Weight)
	}
	c.version = version
	c.isLoadRequested = received.IsProvisional
	// A new leader's first plans lack the fleet's usual bytes, and a flood must stay limited meanwhile.
	if isKnown := received.Uplink.OwnFactor > 0 && !received.IsProvisional; isKnown || received.Uplink.Mode == bytebudget.ModeNone || c.share.OwnFactor == 0 {
		c.share = received.Uplink
	}
	if !received.IsProvisional {
		c.plan, c.encodedPlan = received, encoded
		c.matchedAt = c.observedAt
		c.unplannedPeak = forecast.Peak{}
	} else if c.plan.IsProvisional {
		c.plan = received
	}
	return nil
}

// IsLoadRequested reports whether no coordinator has sent a plan for the edge's load, or the newest one lacks that load.
func (c *Controller) IsLoadRequested() bool { return c.isLoadRequested }

// ObserveEpoch records the packets of an epoch that is not missing. The edge budget holds at the last hour's highest.
func (c *Controller) ObserveEpoch(epoch traffic.Epoch, packetCount uint64) {
	c.peak.Observe(epoch, float64(packetCount))
}

// ApplyListUpdate adopts an encoded key list update from the epoch that it names.
func (c *Controller) ApplyListUpdate(encoded []byte) error { return c.lists.ApplyUpdate(encoded) }

// Observe records the edge's cumulative packet count. If shouldHint is true, the load has
// left the plan's forecast, and the caller sends packetRate to the leader as a load hint.
func (c *Controller) Observe(now time.Time, packetCount uint64) (packetRate float64, shouldHint bool) {
	c.tracker.Observe(now, packetCount)
	wasAsleep := c.hasSlept
	c.hasSlept = !c.observedAt.IsZero() && now.Sub(c.observedAt) > 3*ObserveInterval && !c.endsWholeInterval(now)
	c.observedAt = now
	estimate, isKnown := c.tracker.EstimateLoad()
	if !isKnown {
		return 0, false
	}
	hasChanged := c.hasLeftPlan(estimate)
	if !hasChanged {
		c.matchedAt = now
	}
	lead := traffic.EpochAt(now).End().Sub(now)
	epochLoad, isLowest := c.checkEpochLoad(now, lead)
	// The mean over a sleep can mix two loads, so a hint waits for the next observation.
	if c.hasSlept && !wasAsleep || now.Sub(c.hintedAt).Abs() < minHintInterval {
		return 0, false
	}
	load := estimate.Level
	shouldHint = c.isLoadRequested || c.isChangeDue(estimate, lead)
	c.isSettling = hasChanged && shouldHint
	if !shouldHint {
		if !isLowest {
			return 0, false
		}
		load = min(epochLoad, estimate.High)
	}
	c.hintedAt = now
	return load / traffic.EpochDuration.Seconds(), true
}

// isChangeDue reports whether estimate calls for a hint at lead before a boundary.
func (c *Controller) isChangeDue(estimate forecast.Estimate, lead time.Duration) bool {
	nearest := estimate.FindNearest(c.plan.Load)
	isLarge := max(nearest, c.plan.Load) >= promptHintFactor*min(nearest, c.plan.Load)
	hasMovedOn := c.isSettling && math.Abs(nearest-c.plan.Load) > forecast.Margin*c.plan.Load
	return hasMovedOn || c.hasLeftPlan(estimate) && (isLarge || lead >= minHintLead && lead <= maxHintLead)
}

// checkEpochLoad returns the mean load of the current epoch, at the last observation whose hint can be answered. isLowest
// is set if it is well below the last hour's, where the plan's accuracy ends. The summary would tell that one epoch late.
func (c *Controller) checkEpochLoad(now time.Time, lead time.Duration) (load float64, isLowest bool) {
	if lead < minHintLead || lead >= minHintLead+ObserveInterval {
		return 0, false
	}
	load = c.tracker.ComputeMeanLoad(traffic.EpochDuration - lead)
	// After a hint in this epoch, its mean mixes two loads.
	isLowest = forecast.IsEpochBelow(load, min(c.lowestLoad.Load(), c.plan.Load)) && c.hintedAt.Before(traffic.EpochAt(now).Start())
	// The planner's lowest load leaves out the epoch in which the edge began to count packets, and can leave out the next.
	if epoch := traffic.EpochAt(now); load == 0 || c.firstCountedEpoch == 0 {
		c.firstCountedEpoch = epoch + 2
	} else if epoch >= c.firstCountedEpoch {
		c.lowestLoad.Observe(epoch, load)
	}
	return load, isLowest
}

// hasLeftPlan is also true for a load that noise explains, if it exceeds the allowance. A weight that the edge raised by
// itself would widen the bounds of its region and of the fleet, with no target named as unmet, so it asks for a plan first.
func (c *Controller) hasLeftPlan(estimate forecast.Estimate) bool {
	return forecast.HasChanged(estimate.FindNearest(c.plan.Load), c.plan.Load) || c.plan.ExceedsAllowance(estimate.Level)
}

// isPlanCurrent reports whether the load agrees with a coordinator's plan, or left it too recently for an answer.
func (c *Controller) isPlanCurrent() bool {
	return !c.plan.IsProvisional && c.observedAt.Sub(c.matchedAt) < replanTimeout
}

// ChooseProbability returns the sampling probability, in (0, 1], for an epoch that has
// not started. It may be called repeatedly; the call just before the boundary is the best informed.
func (c *Controller) ChooseProbability(epoch traffic.Epoch) float64 {
	c.chosenPlans[epoch&3] = chosenPlan{epoch, c.plan}
	estimate, isKnown := c.tracker.EstimateLoad()
	level := estimate.Level
	if !isKnown && c.plan.IsProvisional {
		// Nobody has measured this edge, so it may be at its peak.
		level = traffic.DefaultPeakPacketRate * traffic.EpochDuration.Seconds()
	}
	load := max(level, c.unplannedPeak.Load()) * (1 + forecast.Margin)
	budgetLoad := max(load, c.peak.Load())
	// A new leader gives a direction the whole edge budget until it learns of the other, which still uses its half.
	if c.opposite != nil && !c.opposite.plan.IsProvisional {
		budgetLoad *= max(c.plan.EdgeSampleRate/c.opposite.plan.EdgeSampleRate, 1)
	}
	weight := max(c.plan.ComputeWeight(budgetLoad), c.unplannedPeak.Load()/c.plan.Allowance)
	// The planned weight covers the envelope, and so a change that no plan can have answered yet.
	if !c.isPlanCurrent() {
		weight = max(weight, load/c.plan.Allowance)
	}
	return min(c.exporterRate/min(weight, allocator.MaxWeight), 1)
}
