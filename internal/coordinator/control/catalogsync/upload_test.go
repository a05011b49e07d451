package catalogsync_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/errortype"
	"github.com/rivermark/sketchmon/internal/testcluster"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// buildLargeMap returns the CSV of a map of about 1.2 MB.
func buildLargeMap() (csv []byte) {
	for index := range 8000 {
		csv = fmt.Appendf(csv, "10.%d.%d.0/24,%0120d\n", index/256, index%256, index)
	}
	return csv
}

func limitLinks(nodes []*testcluster.Node) {
	for _, source := range nodes {
		for _, target := range nodes {
			source.SetByteRate(target, 20_000)
		}
	}
}

// The map takes a minute to each follower, and as long from a follower to the leader.
func TestRepeatedUploadStoresAMapOverSlowLinks(t *testing.T) {
	testcluster.Run(t, func(t *testing.T) {
		c := testcluster.Start(t, testcluster.Options{ShardCount: 1, MemberCount: 3})
		time.Sleep(traffic.EpochDuration)
		limitLinks(c.Shards[0])
		node := c.Shards[0][2]
		term := node.ReadMetric("sketchmon_replica_term")
		var err error
		for range 3 {
			if _, err = node.Client.SetCustomers(t.Context(), buildLargeMap()); err == nil {
				break
			}
		}
		if actual := node.ReadMetric("sketchmon_replica_term"); err != nil || actual != term {
			t.Errorf("the third upload has returned %v in term %g, expected a stored map in term %g", err, actual, term)
		}
	})
}

// A chunk takes 70 s.
func TestShardCopiesAMapOverASlowLink(t *testing.T) {
	testcluster.Run(t, func(t *testing.T) {
		c := testcluster.Start(t, testcluster.Options{ShardCount: 2})
		c.Shards[1][0].SetByteRate(c.Shards[0][0], 15_000)
		_, err := c.Shards[0][0].Client.SetCustomers(t.Context(), buildLargeMap())
		testkit.RequireNoError(t, err)
		time.Sleep(2 * time.Minute)
		first, firstErr := c.ReadShardLog(0)
		copied, err := c.ReadShardLog(1)
		if testkit.RequireNoError(t, errors.Join(firstErr, err)); !first.IsPrefixOf(copied) {
			t.Errorf("shard 1 has %d of the %d changes of shard 0", first.CountCommonEntries(copied), len(first))
		}
	})
}

// A change of the catalog is one command, here of 1 MB.
func TestKnownBugLargeChangeOfLabelsFailsOverSlowLinks(t *testing.T) {
	labels, sets := traffic.Labels{}, make([]api.LabelSet, 220)
	for index := range traffic.MaxLabelCount {
		labels[fmt.Sprint("label-", index)] = strings.Repeat("v", traffic.MaxLabelValueBytes)
	}
	for index := range sets {
		sets[index] = api.LabelSet{LabelTarget: catalog.LabelTarget{Edge: "edge", Interface: fmt.Sprint("eth", index)}, Labels: labels}
	}
	testcluster.Run(t, func(t *testing.T) {
		c := testcluster.Start(t, testcluster.Options{MemberCount: 3})
		testkit.RequireNoError(t, c.NewHost("edge").Enroll(api.NewEdge{Region: "fra"}))
		limitLinks(c.Shards[0])
		if _, err := c.Shards[0][0].Client.SetLabels(t.Context(), sets); !errors.Is(err, errortype.ErrUnavailable) && !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("the change has returned %v: if it is stored, delete this test and its known issue", err)
		}
	})
}
