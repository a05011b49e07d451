package coordinator_test

import (
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/api/client"
	"github.com/rivermark/sketchmon/internal/coordinator"
	"github.com/rivermark/sketchmon/internal/errortype"
	"github.com/rivermark/sketchmon/internal/setup/provision"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// A client tries the next coordinator only after ErrNotReady.
func TestShardWithoutTheCatalogDeniesNoRange(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := &testCluster{t: t, directory: filepath.Join(t.TempDir(), "cluster")}
		c.unixNano.Store(firstEpoch.Start().UnixNano())
		second := must(provision.Create(provision.Options{
			Directory: c.directory, Sketch: traffic.SketchKeyed, AnonymousReads: true, Shards: [][]provision.Node{describeShard(t, 0, 1), describeShard(t, 1, 1)},
		})).Coordinators[1]
		node := &testNode{cluster: c, config: must(coordinator.LoadConfig(second.ConfigFile)), client: newClient(client.Config{URLs: []string{second.APIURL}})}
		node.start()
		defer node.stop()
		defer node.client.Close()
		time.Sleep(10 * time.Second)
		_, err := node.client.Query(t.Context(), query.Request{Dimension: traffic.DstPort, Start: (firstEpoch - 10).Start(), End: (firstEpoch - 5).Start()})
		if !errors.Is(err, errortype.ErrNotReady) || !strings.Contains(fmt.Sprint(err), "not yet copied") {
			t.Errorf("the error is %v, expected that the shard has not yet copied the catalog", err)
		}
	})
}
