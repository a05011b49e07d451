package alerting

import (
	"context"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rivermark/sketchmon/internal/coordinator/storage/store"
	"github.com/rivermark/sketchmon/proto/querypb"
)

// queriesBlobName is the blob of each shard that holds the standing queries of its leader's last poll.
const queriesBlobName = "standing-queries"

// persistQueries stores the queries of relay while self leads its shard, until ctx ends. A leader that
// has restarted while the first shard is unreachable gives the stored ones to its edges.
func (s *Service) persistQueries(ctx context.Context) {
	s.tasks.RepeatAsLeader(ctx, "store standing queries", time.Second, alertStepTimeout, func(ctx context.Context) error {
		if !s.replica.IsLeader() {
			return nil
		}
		blob, err := s.store.ReadBlob(queriesBlobName)
		if err != nil {
			return err
		}
		var stored *querypb.StandingQueries
		if len(blob.Data) > 0 {
			stored = new(querypb.StandingQueries)
			if err := proto.Unmarshal(blob.Data, stored); err != nil {
				return err
			}
		}
		current := s.relay.RestoreQueries(stored)
		if current.GetVersion() == stored.GetVersion() {
			return nil
		}
		data, err := proto.Marshal(current)
		if err != nil {
			return err
		}
		command, err := store.EncodeBlob(store.Blob{Name: queriesBlobName, Version: blob.Version + 1, Data: data})
		if err != nil {
			return err
		}
		return s.log.ProposeCommand(ctx, command)
	})
}
