package controller

import (
	"fmt"

	"github.com/rivermark/sketchmon/internal/stats/allocator"
	"github.com/rivermark/sketchmon/internal/stats/bytebudget"
	"github.com/rivermark/sketchmon/internal/stats/forecast"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// State is what a Controller needs to keep its budgets after a restart, while no coordinator answers.
type State struct {
	// Plan is the last encoded plan that was not provisional.
	Plan []byte `json:"plan,omitempty"`
	// Peak and UnplannedPeak have only the loads that can raise the weight.
	Peak          []forecast.PeakLoad `json:"peak,omitempty"`
	UnplannedPeak []forecast.PeakLoad `json:"unplanned_peak,omitempty"`
	// Usual lets an edge that restarts during a flood recognize it.
	Usual bytebudget.Profile `json:"usual,omitzero"`
	// ExporterRate keeps the first epochs after a restart from sampling an exporter's samples at the whole weight of Plan.
	ExporterRate float64 `json:"exporter_rate,omitempty"`
}

// ExportState returns the zero value until a coordinator has sent a plan for the edge's load.
func (c *Controller) ExportState() State {
	if c.encodedPlan == nil {
		return State{}
	}
	return State{
		Plan:          c.encodedPlan,
		Peak:          c.ListPeaks(),
		UnplannedPeak: c.unplannedPeak.ListAbove(c.plan.Allowance),
		Usual:         c.storedProfile,
		ExporterRate:  c.exporterRate,
	}
}

// ListPeaks returns the highest loads of whole epochs that can raise the weight above a plan's.
func (c *Controller) ListPeaks() []forecast.PeakLoad {
	return c.peak.ListAbove(c.plan.EdgeSampleRate * traffic.EpochDuration.Seconds())
}

// RestoreState gives a new controller the state of an earlier run. It still reports its
// load, and any plan for that load replaces the restored one, whatever its version.
func (c *Controller) RestoreState(state State) error {
	if state.Plan == nil {
		return nil
	}
	plan, _, err := allocator.DecodePlan(state.Plan)
	if err != nil {
		return fmt.Errorf("restore plan: %w", err)
	}
	c.plan, c.encodedPlan = plan, state.Plan
	c.share = plan.Uplink
	c.exporterRate = max(c.exporterRate, state.ExporterRate)
	c.ObserveProfile(state.Usual)
	c.statedBytes = c.profiles.Usual().Bytes
	c.peak.Restore(state.Peak)
	c.unplannedPeak.Restore(state.UnplannedPeak)
	return nil
}
