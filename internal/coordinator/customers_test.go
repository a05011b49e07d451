package coordinator_test

import (
	"fmt"
	"strconv"
	"strings"
	"testing"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/stats/summary"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

func TestCustomerWithOnlyEgressIsInUse(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t, 0, 1, 1)
		node := c.nodes[0]
		const acmeRow, boltRow = "10.0.0.0/16,Acme\n", "10.1.0.0/16,Bolt\n"
		described := must(node.client.SetCustomers(t.Context(), []byte(acmeRow+boltRow)))
		edges := node.enroll("fra-1", "ams-1")
		edges[0].customerMapDigest = must(strconv.ParseUint(described.Digest, 16, 64))
		edges[1].customerMapDigest = edges[0].customerMapDigest
		c.endEpoch(firstEpoch, midEpoch)
		edges[0].connect(0).submit(must(summary.Join(edges[0].seal(firstEpoch, 0), edges[0].sealDirection(firstEpoch, traffic.Egress, 500))), accepted)
		edges[1].connect(1).submit(edges[1].seal(firstEpoch, 0), accepted)
		for keptRow, expected := range map[string]string{boltRow: `drops customer "Acme", which has recent traffic`, acmeRow: ""} {
			testkit.WaitUntil(t, func() error {
				change, err := node.client.ChangeCustomers(t.Context(), []byte(keptRow), api.CustomerMapOptions{IsDryRun: true})
				if err == nil && change.ConfirmationReason != expected {
					err = fmt.Errorf("a map of %q needs a confirmation for %q, expected %q", strings.TrimSpace(keptRow), change.ConfirmationReason, expected)
				}
				return err
			})
		}
	})
}

// The first shard deletes a map once it has summaries past it, so a shard that copies late never gets that one.
func TestShardWithoutSummariesAnnouncesNoEarlierCustomerMap(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t, 0, 1)
		node := c.nodes[0]
		var newest api.CustomerMap
		for index := range 3 {
			newest = must(node.client.SetCustomers(t.Context(), fmt.Appendf(nil, "10.0.0.0/16,Acme\n10.%d.0.0/16,Acme\n", index)))
			c.endEpoch(newest.FirstEpoch+1, midEpoch)
		}
		schemas := node.enroll("fra-1")[0].connect(0).firstMessage.GetConfiguration().GetSchemas()
		if len(schemas) != 1 || schemas[0].FirstEpoch != int64(newest.FirstEpoch) {
			t.Errorf("the configuration has the schemas %v, expected only that from epoch %d", schemas, newest.FirstEpoch)
		}
	})
}

func TestUploadNeedsItsUnknownColumnsIgnored(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t, 0, 1, 1)
		csv := []byte("Name,Subnet,Mask,Tenant,VLAN\nweb-lan,10.0.0.0,24,Müller,7\n")
		for _, node := range c.nodes {
			_, err := node.client.ChangeCustomers(t.Context(), csv, api.CustomerMapOptions{IgnoredColumns: []string{"VLAN"}})
			if err == nil || !strings.Contains(err.Error(), `unknown column "Name"`) {
				t.Errorf("the error is %v, expected it to name the column Name", err)
			}
			must(node.client.ChangeCustomers(t.Context(), csv, api.CustomerMapOptions{IgnoredColumns: []string{"Name", "VLAN"}}))
			if actual, expected := string(must(node.client.ExportCustomers(t.Context()))), "\ufeffprefix,customer\n10.0.0.0/24,Müller\n"; actual != expected {
				t.Errorf("the export is %q, expected %q", actual, expected)
			}
		}
	})
}
