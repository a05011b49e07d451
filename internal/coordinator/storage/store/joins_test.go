package store

import (
	"errors"
	"testing"

	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// Replicas of feature version 2 ignore the repetition.
func TestEarlierRepetitionLowersAPendingJoin(t *testing.T) {
	for featureVersion, expected := range map[int]traffic.Epoch{catalog.SecondFeatureVersion: 5, catalog.ThirdFeatureVersion: 3} {
		s := newTestStore(t, 1)
		s.execute(EncodeFeatureVersion(featureVersion))
		s.change(catalog.Change{JoinTokens: []catalog.JoinToken{{TokenHash: []byte("token")}}, Shards: []catalog.Shard{{}}})
		for _, join := range []catalog.Join{{FirstEpoch: 5, EndEpoch: 9}, {FirstEpoch: 3}} {
			join.JoinTokenHash, join.Name, join.TokenHash = []byte("token"), "host", []byte("host")
			command, err := EncodePendingJoin(join)
			s.check(errors.Join(err, s.execute(command).Err))
		}
		if pending := s.State().PendingJoins; len(pending) != 1 || pending[0].FirstEpoch != expected || pending[0].EndEpoch != 9 {
			t.Errorf("feature version %d has the pending joins %+v, expected one from epoch %d to 9", featureVersion, pending, expected)
		}
	}
}
