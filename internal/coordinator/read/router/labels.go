package router

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/coordinator/storage/history"
	"github.com/rivermark/sketchmon/internal/coordinator/storage/store"
	"github.com/rivermark/sketchmon/internal/stats/aggregate"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/stats/summary"
	"github.com/rivermark/sketchmon/internal/traffic"
)

const (
	maxSelectorCount = 256
	// maxInterfaceNameCount holds two interfaces on each of 500,000 edges.
	maxInterfaceNameCount = 1 << 20
)

// selectorCache has the selectors of one version of the labels. Equal requests so share
// one pointer, which is part of the key of a pull's round and of a roster's selection.
type selectorCache struct {
	mutex        sync.Mutex
	labelVersion uint64
	selectors    map[aggregate.Subset]*aggregate.Selector
	holders      map[layerLabel]labelHolder
	// labelNames is nil until it is needed.
	labelNames map[string]bool
	// interfaceNames never changes a name.
	interfaceNames map[interfaceID]string
	sightings      sightingCache
}

// followLabels empties the maps that depend on labels, if current has others or they are full. The caller holds c.mutex.
func (c *selectorCache) followLabels(current *catalog.Catalog) {
	if c.selectors == nil || c.labelVersion != current.LabelVersion() || len(c.selectors) == maxSelectorCount {
		c.labelVersion, c.selectors, c.holders = current.LabelVersion(), map[aggregate.Subset]*aggregate.Selector{}, map[layerLabel]labelHolder{}
		c.labelNames = nil
	}
}

type interfaceID struct {
	edge  traffic.EdgeID
	value uint32
}

// findSelector returns the selector of subset under the labels of current.
func (r *Router) findSelector(current *catalog.Catalog, subset aggregate.Subset) *aggregate.Selector {
	c := &r.selectors
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.followLabels(current)
	if c.selectors[subset] == nil {
		selector := aggregate.NewSelector(subset)
		selector.SetInterfaceNames(r.findInterfaceName)
		if subset.ReadsLabels() {
			current.VisitLabels(selector.SetLabels)
		}
		c.selectors[subset] = selector
	}
	return c.selectors[subset]
}

// findInterfaceName reads the names that history has recorded, and else those of the edge's summaries that it has yet to record.
func (r *Router) findInterfaceName(edge traffic.EdgeID, value uint32) (name string, isKnown bool) {
	c, id := &r.selectors, interfaceID{edge, value}
	c.mutex.Lock()
	name, isKnown = c.interfaceNames[id]
	c.mutex.Unlock()
	if isKnown {
		return name, true
	}
	name, err := history.ReadInterfaceName(r.store.HistoryDB(), edge, value)
	r.replica.ReportReadError(err)
	totals := traffic.InterfaceTotals{{Name: name}}
	if name == "" {
		totals = r.readRecentInterfaces(edge, value)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.interfaceNames == nil || len(c.interfaceNames) > maxInterfaceNameCount {
		c.interfaceNames = map[interfaceID]string{}
	}
	for _, total := range totals {
		c.interfaceNames[interfaceID{edge, traffic.EncodeInterface(total.Name)}] = total.Name
	}
	name, isKnown = c.interfaceNames[id]
	return name, isKnown
}

// readRecentInterfaces returns the interfaces of the newest stored summary of edge that has value, or nil.
func (r *Router) readRecentInterfaces(edge traffic.EdgeID, value uint32) traffic.InterfaceTotals {
	for _, epoch := range slices.Backward(r.store.State().StoredEpochs()) {
		var sealed *summary.Summary
		// An unreadable summary leaves the value without its name.
		_ = r.store.ReadSummaries(epoch, roaring.BitmapOf(uint32(edge)), func(_ traffic.EdgeID, data []byte) (err error) {
			sealed, err = summary.Parse(bytes.Clone(data))
			return err
		})
		for direction := range traffic.Direction(traffic.DirectionCount) {
			if totals := listInterfaces(sealed, direction); totals.Contains(value) {
				return totals
			}
		}
	}
	return nil
}

func listInterfaces(whole *summary.Summary, direction traffic.Direction) (totals traffic.InterfaceTotals) {
	if sealed := whole.SelectDirection(direction); sealed != nil {
		totals, _ = sealed.ListInterfaces()
	}
	return totals
}

// confirmSubset resolves the layer of request, checks its names, and marks it unless this replica has the newest labels. It must precede selectSource.
func (r *Router) confirmSubset(ctx context.Context, request *query.Request) error {
	if err := r.resolveLayer(ctx, request); err != nil || !request.HasSubset() {
		return err
	}
	isNewest, err := r.syncer.ConfirmLabels(ctx)
	if err = cmp.Or(err, r.store.State().Catalog.CheckCopied(r.shard)); err != nil {
		return err
	}
	// A shard of an earlier release would answer for all of its edges.
	if err := r.features.CheckClusterFeatures(catalog.FourthFeatureVersion); err != nil {
		return fmt.Errorf("a query by labels, interfaces, edges or several regions: %w", err)
	}
	current := r.store.State().Catalog
	firstEpoch := *cmp.Or(request.Epoch, new(r.ChooseDefaultEpoch()))
	if !request.Start.IsZero() {
		firstEpoch = traffic.EpochAt(request.Start)
	}
	request.AreLabelsUnconfirmed = request.Subset().ReadsLabels() && (!isNewest || current.HasUnverifiedEdge(request.Layer, request.Region, firstEpoch))
	if _, err = r.resolveSubset(current, *request, r.ChooseDefaultEpoch()); err != nil {
		return err
	}
	return r.checkNames(ctx, current, isNewest, request)
}

// resolveSubset is query.Request.ResolveSubset under the labels of current, and its schema of epoch.
func (r *Router) resolveSubset(current *catalog.Catalog, request query.Request, epoch traffic.Epoch) (query.Request, error) {
	if request.HasSubset() {
		request.Selector = r.findSelector(current, request.Subset())
	}
	return request.ResolveSubset(current.Schema(epoch).SketchSchema())
}

// bindSelector returns request with the selector of its Subset under the catalog of state.
func (r *Router) bindSelector(state *store.State, request *query.ShardRequest) *query.ShardRequest {
	if request.Subset != nil {
		request = new(*request) // The other shards share it.
		request.Scope.Selector = r.findSelector(state.Catalog, *request.Subset)
	}
	return request
}
