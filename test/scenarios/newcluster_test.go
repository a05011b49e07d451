package scenarios

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/setup/credential"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/testcluster"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

func TestHostWithTheDirectoryOfAnotherClusterJoinsThatOfItsToken(t *testing.T) {
	t.Parallel()
	testcluster.Run(t, func(t *testing.T) {
		directory := filepath.Join(t.TempDir(), "edge")
		for clusterIndex := range 3 {
			c := testcluster.Start(t, testcluster.Options{MemberCount: 1})
			testkit.RequireNoError(t, c.CreateJoinToken("fra", "fra", time.Hour))
			host := c.NewHost("host-1")
			host.Config.DataDirectory = directory
			host.UseJoinToken("fra")
			// The second start must keep the identity of the first.
			for range 2 {
				host.Start()
				time.Sleep(4 * traffic.EpochDuration)
				answer, err := c.Admin().Query(t.Context(), query.Request{Dimension: traffic.DstPort, Limit: 1})
				testkit.RequireNoError(t, err)
				if answer.Partial || answer.Coverage.CoveredCount != 1 {
					t.Errorf("cluster %d has the coverage %+v, expected the host", clusterIndex, answer.Coverage)
				}
				host.Stop()
			}
			if clusterIndex == 1 {
				// A credential from an earlier release or from a rotation has no cluster ID.
				path := filepath.Join(directory, "credential.yaml")
				stored, err := credential.Load(path)
				testkit.RequireNoError(t, err)
				stored.ClusterID = ""
				testkit.RequireNoError(t, stored.Save(path))
			}
		}
		_, err := os.Stat(filepath.Join(directory, "previous-cluster", "spool"))
		testkit.RequireNoError(t, err)
	})
}
