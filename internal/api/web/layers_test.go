package web_test

import (
	"context"
	"sync"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/api/apitest"
	apiserver "github.com/rivermark/sketchmon/internal/api/server"
	"github.com/rivermark/sketchmon/internal/api/web/webtest"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// layeredBackend has the layer routers beside the default one, with only the traffic of the region ams.
type layeredBackend struct {
	*apitest.Backend
	// queriedLayers has the layer of each query as a key.
	queriedLayers sync.Map
}

func (b *layeredBackend) Status(ctx context.Context, options api.StatusOptions) (api.Status, error) {
	status, err := b.Backend.Status(ctx, options)
	status.Layers = []api.Layer{{Name: traffic.DefaultLayer, Shards: []int{0}}, {Name: "routers", Shards: []int{0}}}
	return status, err
}

func (b *layeredBackend) Query(ctx context.Context, request query.Request) (*query.Answer, error) {
	layer := query.FindLayer(ctx)
	if b.queriedLayers.Store(layer, true); layer != traffic.DefaultLayer {
		request.Region = "ams"
	}
	return b.Backend.Query(query.WithLayer(ctx, traffic.DefaultLayer), request)
}

func TestLayerSelectionAppliesToEveryQueryAndOutlastsLinks(t *testing.T) {
	t.Parallel()
	backend := &layeredBackend{Backend: apitest.NewBackend(t)}
	p := webtest.OpenTab(t)
	p.Do(chromedp.Navigate(apitest.Serve(t, apiserver.Options{AnonymousReads: true, Backend: backend}).URL + "/?view=top&region=fra"))
	p.ExpectText(".card", "2 of 2")
	p.SelectOption("layer", "routers")
	p.ExpectText(".card", "1 of 1")
	p.Expect(`location.search === "?view=top&layer=routers"`)
	for _, view := range []string{"Changes", "Fleet", "Alerts", "Overview", "Traffic"} {
		backend.queriedLayers.Clear()
		p.ClickLink(view)
		p.Expect(`!document.querySelector("[aria-busy]") && new URLSearchParams(location.search).get("layer") === "routers"`)
		if _, isQueried := backend.queriedLayers.Load(traffic.DefaultLayer); isQueried {
			t.Errorf("the view %s has queried the default layer, expected only routers", view)
		}
	}
	p.SelectOption("layer", "")
	p.ExpectText(".card", "3 of 3")
}
