package catalog

import (
	"compress/gzip"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"os"
	"testing"

	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// Release 94e35a2e has recorded 150 random logs, each with a recovery, repeated changes and a confirmation, and most with
// a merge. It has computed their histories with its own predicates in place of isUncertain. The file must never be regenerated.
func TestMergedLogsOfTheLastReleaseKeepTheirRostersAndMarks(t *testing.T) {
	file, err := os.Open("testdata/merged-logs-94e35a2e.json.gz")
	testkit.RequireNoError(t, err)
	defer file.Close()
	reader, err := gzip.NewReader(file)
	testkit.RequireNoError(t, err)
	var logs []releasedLog
	if err := json.NewDecoder(reader).Decode(&logs); err != nil || len(logs) != 150 {
		t.Fatalf("the file has %d logs and the error %v, expected 150", len(logs), err)
	}
	for index, log := range logs {
		c := New()
		for _, change := range log.Changes {
			testkit.RequireNoError(t, c.Apply(change))
		}
		if actual := describeHistory(c); actual != log.History {
			t.Errorf("log %d has the history %s, expected %s", index, actual, log.History)
		}
	}
}

func isUncertain(c *Catalog, region string, direction traffic.Direction, epoch traffic.Epoch, isByCustomer, isSplit bool) bool {
	return c.ListUncertainSpans().Affects(Subject{Region: region, Direction: direction, First: epoch, Last: epoch, IsByCustomer: isByCustomer, IsSplit: isSplit})
}

// describeHistory returns a digest of the roster, the customer map and the marks of each epoch.
func describeHistory(c *Catalog) string {
	digest := sha256.New()
	for epoch := range traffic.Epoch(60) {
		fmt.Fprintln(digest, c.Schema(epoch).Customers.Digest)
		for _, shard := range []int{0, 1} {
			for _, edge := range c.ListEdges(shard, epoch) {
				fmt.Fprintln(digest, shard, edge.ID, edge.Name, edge.Region, edge.HasTraffic(traffic.Egress))
			}
		}
		for _, region := range []string{"", "ams", "fra", "lhr"} {
			for variant := range 8 {
				fmt.Fprintln(digest, isUncertain(c, region, traffic.Direction(variant%2), epoch, variant&2 != 0, variant&4 != 0 && region == ""))
			}
		}
	}
	return fmt.Sprintf("%.8x", digest.Sum(nil))
}

// releasedLog is a stored log, and the describeHistory of its catalog.
type releasedLog struct {
	Changes []Change
	History string
}
