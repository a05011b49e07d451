package contract

import (
	"errors"
	"fmt"
	"slices"

	"github.com/rivermark/sketchmon/internal/traffic"
)

// MaxOverrideCount limits Contract.Overrides.
const MaxOverrideCount = 64

// Override changes the targets of the regions that have all of Labels, and of their edges.
type Override struct {
	Labels traffic.Labels `json:"labels"          yaml:"labels"`
	Region TargetOverride `json:"region,omitzero" yaml:"region,omitempty"`
	Edge   TargetOverride `json:"edge,omitzero"   yaml:"edge,omitempty"`
}

// TargetOverride replaces some fields of a Target. A nil field keeps the contract's value.
type TargetOverride struct {
	RelativeError *float64 `json:"relative_error,omitempty" yaml:"relative_error,omitempty"`
	MinShare      *float64 `json:"min_share,omitempty"      yaml:"min_share,omitempty"`
	MinPackets    *float64 `json:"min_packets,omitempty"    yaml:"min_packets,omitempty"`
	ByteError     *float64 `json:"byte_error,omitempty"     yaml:"byte_error,omitempty"`
}

func (o TargetOverride) applyTo(target Target) Target {
	replace := func(field, value *float64) {
		if value != nil {
			*field = *value
		}
	}
	replace(&target.RelativeError, o.RelativeError)
	replace(&target.MinShare, o.MinShare)
	replace(&target.MinPackets, o.MinPackets)
	replace(&target.ByteError, o.ByteError)
	return target
}

// RegionTargets are the targets of one region and of each of its edges.
type RegionTargets struct {
	Region, Edge Target
	// OverrideNumber is 1 + the index in Contract.Overrides of their source, or 0 for the contract's own targets.
	OverrideNumber int
}

// SelectTargets returns the targets of a region with labels. The first override that matches applies, and no other.
func (c Contract) SelectTargets(labels traffic.Labels) RegionTargets {
	return c.buildTargets(1 + slices.IndexFunc(c.Overrides, func(override Override) bool { return labels.Contains(override.Labels) }))
}

// ListTargets returns all possible results of SelectTargets, indexed by OverrideNumber.
func (c Contract) ListTargets() []RegionTargets {
	targets := make([]RegionTargets, 1+len(c.Overrides))
	for number := range targets {
		targets[number] = c.buildTargets(number)
	}
	return targets
}

func (c Contract) buildTargets(overrideNumber int) RegionTargets {
	var override Override
	if overrideNumber > 0 {
		override = c.Overrides[overrideNumber-1]
	}
	return RegionTargets{override.Region.applyTo(c.Region), override.Edge.applyTo(c.Edge), overrideNumber}
}

// checkOverrideLabels refuses the labels of Overrides[index] if they are invalid, or if no region could select that override.
func (c Contract) checkOverrideLabels(index int) error {
	labels := c.Overrides[index].Labels
	if len(labels) == 0 {
		return errors.New("there is none, expected at least one, such as {tier: embedded}")
	}
	for name, value := range labels {
		if value == "" {
			return fmt.Errorf("%s has an empty value", name)
		}
	}
	if number := c.SelectTargets(labels).OverrideNumber; number <= index {
		return fmt.Errorf("overrides[%d] matches every region with %s, and the first match applies; put the more specific override first", number-1, labels)
	}
	return labels.Validate()
}
