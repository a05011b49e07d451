package controller

import (
	"math/rand/v2"
	"slices"

	"github.com/rivermark/sketchmon/internal/stats/allocator"
	"github.com/rivermark/sketchmon/internal/stats/bytebudget"
	"github.com/rivermark/sketchmon/internal/stats/keylist"
	"github.com/rivermark/sketchmon/internal/stats/sketch"
	"github.com/rivermark/sketchmon/internal/stats/summary"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// Rounding holds the arguments for sealing an epoch. It shares no mutable state with its Controller.
type Rounding struct {
	// Quantum is 0 for no rounding.
	Quantum   float64
	ByteLimit int
	// WatchedKeys are sent as counted: they are summary.Options.UnroundedKeys.
	WatchedKeys map[traffic.Dimension][]traffic.Key
	// Listing is nil unless the edge holds key lists.
	Listing *summary.Listing
	// Share is the edge's part of the fleet's uplink budget.
	Share bytebudget.Share
	// HasFineLengths and ShortFactor are as in summary.Options.
	HasFineLengths bool
	ShortFactor    float64
	// Site is for the epoch's feed, unless canFeed is false.
	Site    allocator.SiteLimits
	canFeed bool

	usual bytebudget.Profile
	// statedBytes is as in Controller.
	statedBytes float64
	// isPlanned is false if the rates are not those of a coordinator's plan for the edge's load.
	isPlanned bool
}

// ChooseRounding returns the arguments for sealing an epoch that has ended, given its
// measured packet count and the probability and exporter rate really used. The quantum
// follows the epoch's real load, which is independent of what was sampled. An exporterRate
// of 0 states none, as in the replacement of a held summary, and leaves the previous one.
func (c *Controller) ChooseRounding(epoch traffic.Epoch, packetCount uint64, probability, exporterRate float64) Rounding {
	if exporterRate > 0 {
		c.exporterRate = max(exporterRate, 1)
	}
	load := float64(packetCount)
	if c.isPlanCurrent() {
		// The epoch's summary tells a coordinator its load. Observing nothing lets an old peak expire.
		c.unplannedPeak.Observe(epoch, 0)
	} else {
		c.unplannedPeak.Observe(epoch, load)
	}

	plan := c.plan
	if chosen := c.chosenPlans[epoch&3]; chosen.epoch == epoch && chosen.plan != nil {
		plan = chosen.plan
	}
	// A quantum of at most one sample's weight would save nothing.
	omitSmall := func(quantum float64) float64 {
		if quantum*probability <= c.exporterRate {
			return 0
		}
		return quantum
	}
	// A new share and a new watch need no boundary, so they come from the newest plan.
	rounding := Rounding{
		Quantum: omitSmall(plan.ComputeQuantum(load)), ByteLimit: int(plan.ByteLimit),
		Share: c.share, usual: c.profiles.Usual(), statedBytes: c.statedBytes,
		isPlanned: !plan.IsProvisional, HasFineLengths: plan.HasByteTarget, ShortFactor: plan.ShortFactor,
	}
	rounding.Site, rounding.canFeed = plan.ComputeSiteLimits(load)
	for _, watched := range c.plan.WatchedKeys {
		if rounding.WatchedKeys == nil {
			rounding.WatchedKeys = map[traffic.Dimension][]traffic.Key{}
		}
		rounding.WatchedKeys[watched.Dimension] = append(rounding.WatchedKeys[watched.Dimension], watched.Key)
	}
	assigned := c.lists.FindAssignment(epoch)
	if assigned.Holding == (keylist.Holding{}) || c.share.Mode == bytebudget.ModeNone {
		return rounding
	}
	rounding.Listing = &summary.Listing{Holding: assigned.Holding, ListedQuantum: rounding.Quantum, IsStandby: assigned.Quanta == keylist.Quanta{}}
	if !rounding.Listing.IsStandby {
		base, coarse := plan.ComputeListQuanta(assigned.Quanta, load)
		rounding.Quantum, rounding.Listing.CoarseQuantum = omitSmall(base), omitSmall(coarse)
	}
	return rounding
}

// Seal returns the summary of measurement. The caller passes profile to Controller.ObserveProfile.
func (r *Rounding) Seal(edge traffic.EdgeID, instanceID uint64, measurement sketch.Measurement, random *rand.Rand) (encoded []byte, profile bytebudget.Profile) {
	options := summary.Options{
		Edge: edge, InstanceID: instanceID, Schema: measurement.Schema,
		Quantum: r.Quantum, ByteLimit: r.ByteLimit, UnroundedKeys: r.WatchedKeys, Listing: r.Listing, HasFineLengths: r.HasFineLengths, ShortFactor: r.ShortFactor,
	}
	if r.Share.Mode == bytebudget.ModeNone {
		return summary.Seal(options, measurement, random), bytebudget.Profile{}
	}
	profile.KeyCounts = bytebudget.CountKeys(&measurement)
	profile.Customers = bytebudget.CountCustomers(&measurement, r.Quantum)
	keys := profile.RecountHeavyKeys(&measurement, r.usual.KeyCounts)
	// A fixed budget can limit an edge from its first epoch on, and that edge needs usual bytes too.
	isFlood := keys.IsFlood(r.usual.KeyCounts) && (r.usual.Bytes > 0 || r.Share.Mode != bytebudget.ModeFixed)
	// A median can jump. The planner has divided a fixed budget by the usual bytes that it knows.
	planned := r.usual
	if r.Share.Mode == bytebudget.ModeFixed {
		planned.Bytes = min(planned.Bytes, r.statedBytes)
	}
	options.Budget = summary.Budget{IsSet: true, UsualBytes: int(r.usual.Bytes), LimitBytes: r.Share.ComputeLimit(planned, keys), IsFlood: isFlood}
	if r.Listing != nil {
		options.Budget.ListChecksum = r.Listing.ComputeChecksum()
	}
	encoded, unlimitedBytes := summary.SealAndMeasure(options, measurement, random)
	isLimited := options.Budget.LimitBytes > 0 && unlimitedBytes > options.Budget.LimitBytes
	if isLimited && (isFlood || r.Share.Mode == bytebudget.ModeFlooded) || !r.isPlanned || measurement.PacketCount == 0 {
		return encoded, bytebudget.Profile{}
	}
	profile.Bytes = float64(unlimitedBytes)
	return encoded, profile
}

// ObserveProfile records a result of Rounding.Seal. It ignores one without bytes.
func (c *Controller) ObserveProfile(profile bytebudget.Profile) {
	if c.statedBytes = c.profiles.Usual().Bytes; profile.Bytes == 0 {
		return
	}
	c.profiles.Add(profile)
	const tolerance = 1.1
	usual, stored := c.profiles.Usual(), c.storedProfile
	isClose := func(a, b float64) bool { return max(a, b) <= tolerance*min(a, b) }
	if !isClose(usual.Bytes, stored.Bytes) || !isClose(usual.Distinct, stored.Distinct) {
		c.storedProfile = usual
	}
}

// exemption is the last result of ChooseExemptKeys, with its sources.
type exemption struct {
	lists   keylist.Lists
	watched []allocator.WatchedKey
	keys    *sketch.ExemptKeys
}

// ChooseExemptKeys returns the listed and the watched keys of an epoch that has not started, or nil if there are none.
func (c *Controller) ChooseExemptKeys(epoch traffic.Epoch) *sketch.ExemptKeys {
	lists := c.lists.FindAssignment(epoch).Lists
	if lists == c.exemption.lists && slices.Equal(c.plan.WatchedKeys, c.exemption.watched) {
		return c.exemption.keys
	}
	keys := new(sketch.ExemptKeys)
	for _, dimension := range keylist.Dimensions {
		listed := lists.Select(dimension)
		values := slices.Concat(listed[:]...)
		for _, watched := range c.plan.WatchedKeys {
			if watched.Dimension == dimension {
				values = append(values, watched.Key.Value)
			}
		}
		slices.Sort(values)
		keys[dimension] = slices.Compact(values)
	}
	c.exemption = exemption{lists, c.plan.WatchedKeys, keys}
	return keys
}
