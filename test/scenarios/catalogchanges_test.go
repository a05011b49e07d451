package scenarios

import (
	"fmt"
	"time"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/testcluster/script"
)

// compactCatalog is "compact-catalog HOST". It updates that edge as often as a compaction of the catalog needs,
// and prints the shards whose logs then start with a snapshot.
func compactCatalog(s *script.Scenario, line *script.Line) (string, error) {
	const compactionInterval = 256
	name := s.FindHost(line).Name
	for index := range compactionInterval {
		if _, err := s.Admin().UpdateEdges(s.T.Context(), []api.EdgeUpdate{{Name: name, PeakPacketRate: float64(1e6 + index)}}); err != nil {
			return "", err
		}
	}
	time.Sleep(5 * time.Second)
	var compactedShards []int
	for shard := range s.Shards {
		log, err := s.ReadShardLog(shard)
		if err != nil {
			return "", err
		}
		if log[0].IsSnapshot {
			compactedShards = append(compactedShards, shard)
		}
	}
	return fmt.Sprint("snapshots on the shards ", compactedShards), nil
}
