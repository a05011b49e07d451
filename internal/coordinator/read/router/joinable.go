package router

import (
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/traffic"
)

var _ query.JoinableShard = (*shardSource)(nil)

// IsJoinable implements query.JoinableShard.
func (s *shardSource) IsJoinable(region string, last traffic.Epoch) bool {
	return s.read.state.Catalog.MayHaveUnknownHosts(s.number, region, last)
}
