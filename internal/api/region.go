package api

import "github.com/rivermark/sketchmon/internal/traffic"

// Region is a region and the shard that owns it.
type Region struct {
	Name      string        `json:"name"`
	Shard     int           `json:"shard"`
	Layer     traffic.Layer `json:"layer,omitempty"`
	EdgeCount int           `json:"edge_count"`
	// FirstEpoch is the first epoch that Shard owns. It is 0 if the region has never moved.
	FirstEpoch traffic.Epoch `json:"first_epoch,omitempty"`
	// MovingTo is the shard of a move that is neither committed nor aborted.
	MovingTo *int `json:"moving_to,omitempty"`
}

// RegionMove is a request to give Regions to Shard.
type RegionMove struct {
	Regions []string `json:"regions"`
	Shard   int      `json:"shard"`
}
