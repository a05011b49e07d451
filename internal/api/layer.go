package api

import "github.com/rivermark/sketchmon/internal/traffic"

// Layer describes a set of shards whose edges see disjoint packets.
type Layer struct {
	Name traffic.Layer `json:"name"`
	// MaxDelaySeconds is positive if the layer counts flows at their export, up to that long after their packets.
	MaxDelaySeconds float64 `json:"max_delay_seconds,omitempty"`
	Shards          []int   `json:"shards"`
}
