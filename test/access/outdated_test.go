package access_test

import (
	"errors"
	"net/url"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/errortype"
	"github.com/rivermark/sketchmon/internal/testcluster"
	"github.com/rivermark/sketchmon/internal/testkit"
)

func TestShardThatLacksANewTokenRefusesAsUnavailable(t *testing.T) {
	t.Parallel()
	testcluster.Run(t, func(t *testing.T) {
		c := testcluster.Start(t, testcluster.Options{ShardCount: 2})
		c.SetShardIsolated(1, true)
		reader := c.Shards[1][0].NewClient(createToken(t, c, api.NewToken{Name: "grafana", Role: api.RoleRead}))
		if _, err := reader.ListRegions(t.Context()); !errors.Is(err, errortype.ErrUnavailable) {
			t.Errorf("a read with the new token gives the error %v, expected %v", err, errortype.ErrUnavailable)
		}
	})
}

// A client tries another coordinator only after ErrUnavailable.
func TestShardWithoutACatalogRefusesAsUnavailable(t *testing.T) {
	t.Parallel()
	testcluster.Run(t, func(t *testing.T) {
		c := testcluster.Start(t, testcluster.Options{ShardCount: 2})
		secret := createToken(t, c, api.NewToken{Name: "grafana", Role: api.RoleRead})
		node := c.Shards[1][0]
		node.Stop()
		testkit.RequireNoError(t, node.CreateEmpty(0))
		node.Start()
		time.Sleep(5 * time.Second)
		if _, err := node.NewClient(secret).QueryParameters(t.Context(), url.Values{"dimension": {"dst_port"}}); !errors.Is(err, errortype.ErrUnavailable) {
			t.Errorf("a query with a named token gives the error %v, expected %v", err, errortype.ErrUnavailable)
		}
		if _, err := node.Client.QueryParameters(t.Context(), url.Values{"dimension": {"region"}}); !errors.Is(err, errortype.ErrUnavailable) {
			t.Errorf("a query by region gives the error %v, expected %v", err, errortype.ErrUnavailable)
		}
	})
}
