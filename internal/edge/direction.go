package edge

import (
	"cmp"
	"github.com/rivermark/sketchmon/internal/edge/controller"
	"github.com/rivermark/sketchmon/internal/edge/meter"
	"github.com/rivermark/sketchmon/internal/stats/summary"
	"github.com/rivermark/sketchmon/internal/traffic"
	"slices"
)

// directionInput is one direction that an edge counts. Each has its own totals and rate.
type directionInput struct {
	meter.Input
	direction traffic.Direction
	// controller is protected by edge.controllerMutex.
	controller *controller.Controller
}

// newDirectionInputs returns those of its arguments that are not nil.
func newDirectionInputs(ingress, egress meter.Input) (inputs []directionInput) {
	for direction, input := range []meter.Input{traffic.Ingress: ingress, traffic.Egress: egress} {
		if input != nil {
			inputs = append(inputs, directionInput{input, traffic.Direction(direction), controller.New()})
		}
	}
	if len(inputs) == traffic.DirectionCount {
		inputs[0].controller.ShareEdgeBudget(inputs[1].controller)
	}
	return inputs
}

// findController returns nil if the edge does not count direction.
func (e *edge) findController(direction traffic.Direction) *controller.Controller {
	for _, input := range e.inputs {
		if input.direction == direction {
			return input.controller
		}
	}
	return nil
}

// collectEpoch returns the measurement of each input.
func (e *edge) collectEpoch(epoch traffic.Epoch) []meter.Measurement {
	measurements := make([]meter.Measurement, len(e.inputs))
	for index, input := range e.inputs {
		measurement := &measurements[index]
		if *measurement = input.Collect(epoch); measurement.IsLossUnbounded && !e.schemas.getConfiguration().GetAcceptsUnboundedLoss() {
			measurement.Missing = cmp.Or(measurement.Missing, traffic.ReasonDeadInput)
		}
		// The same feature version brings the suffix of colliding names.
		if marked := e.interfaces.markCollisions(measurement.Interfaces); e.schemas.getConfiguration().GetAcceptsUnboundedLoss() {
			measurement.Interfaces = marked
		}
		// Feature version 4 brings the marks of a clock and of a template, and the totals of interfaces.
		// Before any configuration the edge keeps the last two, and its summary is held until isReadable.
		if !e.schemas.acceptsUnverifiedClock() && (e.schemas.getConfiguration() != nil || e.uplink.HasLeader()) {
			if measurement.Interfaces = nil; measurement.IsTemplateUnconfirmed {
				measurement.Missing = cmp.Or(measurement.Missing, traffic.ReasonNoTemplate)
			}
		}
	}
	return measurements
}

// isReadable reports whether the shard accepts all that collectEpoch may have left in the summary encoded.
func (e *edge) isReadable(encoded []byte) bool {
	if e.schemas.acceptsUnverifiedClock() {
		return true
	}
	whole, _ := summary.Parse(encoded) // The shard refuses one that is invalid.
	return !slices.ContainsFunc(e.inputs, func(input directionInput) bool {
		own := whole.SelectDirection(input.direction)
		return own != nil && (own.Interfaces != "" || own.IsTemplateUnconfirmed)
	})
}
