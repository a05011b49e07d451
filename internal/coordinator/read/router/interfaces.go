package router

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"sync"

	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/coordinator/peercall"
	"github.com/rivermark/sketchmon/internal/coordinator/storage/history"
	"github.com/rivermark/sketchmon/internal/coordinator/storage/store"
	"github.com/rivermark/sketchmon/internal/errortype"
	"github.com/rivermark/sketchmon/internal/parallel"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/stats/summary"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/peerpb"
)

// The catalog has no interfaces. Only a shard knows those on which its edges have counted traffic.

const (
	maxCachedSightingCount = 1 << 16
	// maxUnrecordedEpochCount limits the epochs whose summaries are searched because history has yet to record them.
	maxUnrecordedEpochCount = 90
)

// sightingCache has the shards' results for each selection. It is safe for concurrent use.
type sightingCache struct {
	mutex     sync.Mutex
	sightings map[layerSelection]sighting
}

type layerSelection struct {
	layer traffic.Layer
	// labelVersion is 0 for a selection by name.
	labelVersion uint64
	peercall.InterfaceSelection
}

// sighting is final if isSeen is set. Otherwise it is valid only for a request of epoch, while defaultEpoch is the default one.
type sighting struct {
	isSeen              bool
	epoch, defaultEpoch traffic.Epoch
}

func (c *sightingCache) find(key layerSelection) sighting {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.sightings[key]
}

func (c *sightingCache) store(key layerSelection, result sighting) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.sightings == nil || len(c.sightings) == maxCachedSightingCount {
		c.sightings = map[layerSelection]sighting{}
	}
	c.sightings[key] = result
}

// listUnseenInterfaces returns those of links, which are names in request, that select no interface on which an edge
// has counted traffic. isDecided is false if a shard that has not replied may have the only such interface in the scope of request.
// A link that only a failed shard outside that scope can have is taken to exist: it counts a true 0.
func (r *Router) listUnseenInterfaces(ctx context.Context, current *catalog.Catalog, request *query.Request, links []peercall.InterfaceSelection) (unseenLinks []peercall.InterfaceSelection, isDecided bool) {
	buildKey := func(link peercall.InterfaceSelection) layerSelection {
		key := layerSelection{layer: request.Layer, InterfaceSelection: link}
		if link.Label != "" {
			key.labelVersion = current.LabelVersion()
		}
		return key
	}
	unseen := sighting{defaultEpoch: r.ChooseDefaultEpoch()}
	unseen.epoch = *cmp.Or(request.Epoch, &unseen.defaultEpoch)
	links = slices.DeleteFunc(links, func(link peercall.InterfaceSelection) bool { return r.selectors.sightings.find(buildKey(link)).isSeen })
	if !slices.ContainsFunc(links, func(link peercall.InterfaceSelection) bool {
		return r.selectors.sightings.find(buildKey(link)) != unseen
	}) {
		return links, true
	}
	isSeen, failures := r.searchShards(ctx, current, request.Layer, peercall.InterfaceSearch{Selections: links, Epoch: unseen.epoch, Shard: r.shard, CatalogVersion: current.Version()})
	// mayHave has the edges and the regions of the failed shards, and the zero value if there is any.
	mayHave, isScopeSearched := map[peercall.InterfaceSelection]bool{}, true
	selector := r.findSelector(current, request.Subset())
	for number, err := range failures {
		for edge := range current.ScanRecords(number, 0, math.MaxInt64) {
			mayHave[peercall.InterfaceSelection{}], mayHave[peercall.InterfaceSelection{Region: edge.Region}], mayHave[peercall.InterfaceSelection{Edge: edge.Name}] = true, true, true
			// Answers stay complete during an upgrade from a release without the call.
			isScopeSearched = isScopeSearched && (errors.Is(err, errortype.ErrVersionMismatch) || !isInScope(request, selector, &edge.Edge))
		}
	}
	isDecided = true
	for index, link := range links {
		switch {
		case isSeen[index]:
			r.selectors.sightings.store(buildKey(link), sighting{isSeen: true})
		case mayHave[peercall.InterfaceSelection{Region: link.Region, Edge: link.Edge}]:
			isDecided = isScopeSearched
		default:
			r.selectors.sightings.store(buildKey(link), unseen)
			unseenLinks = append(unseenLinks, link)
		}
	}
	return unseenLinks, isDecided
}

// searchShards returns for each selection of search whether a shard of layer has seen it. Unless all are seen, failures has the error of each shard that has not replied.
func (r *Router) searchShards(ctx context.Context, current *catalog.Catalog, layer traffic.Layer, search peercall.InterfaceSearch) (isSeen []bool, failures map[int]error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	isSeen, failures = make([]bool, len(search.Selections)), map[int]error{}
	var mutex sync.Mutex
	var calls parallel.WaitGroup
	for _, number := range current.ListLayerShards(layer) {
		// Such a shard, as the control shard is, has never had an edge.
		if current.FindFirstEpoch(number) > traffic.EpochAt(r.clock.ReadClock()) {
			continue
		}
		calls.Go(func() {
			indexes, err := peercall.ListSeenInterfaces.Call(ctx, r.peers.ReadShard(number), search)
			mutex.Lock()
			defer mutex.Unlock()
			if err != nil {
				failures[number] = err
			}
			for _, index := range indexes {
				isSeen[index] = true
			}
			if !slices.Contains(isSeen, false) {
				cancel()
			}
		})
	}
	calls.Wait()
	if !slices.Contains(isSeen, false) {
		return isSeen, nil
	}
	return isSeen, failures
}

// ListSeenInterfaces serves peercall.ListSeenInterfaces.
func (r *Router) ListSeenInterfaces(ctx context.Context, search peercall.InterfaceSearch) (indexes []int, err error) {
	state, err := r.log.ReadState(ctx)
	if err == nil && state.Catalog.Version() < search.CatalogVersion {
		state, err = r.syncer.ReachCatalogVersion(ctx, &peerpb.Sender{Shard: int32(search.Shard), CatalogVersion: search.CatalogVersion})
	}
	if err != nil {
		return nil, err
	}
	pending, hasLabels := map[peercall.InterfaceSelection][]int{}, false
	for index, selection := range search.Selections {
		pending[selection], hasLabels = append(pending[selection], index), hasLabels || selection.Label != ""
	}
	markSeen := func(selection peercall.InterfaceSelection) {
		indexes = append(indexes, pending[selection]...)
		delete(pending, selection)
	}
	// An edge that has changed its region has had its interfaces in each.
	regions := map[traffic.EdgeID][]string{}
	for record := range state.Catalog.ScanRecords(r.shard, 0, math.MaxInt64) {
		regions[record.ID] = append(regions[record.ID], record.Region)
	}
	visit := func(id traffic.EdgeID, listedName string) bool {
		name, _ := traffic.CutCollisionSuffix(listedName)
		edge := state.Catalog.Edge(id)
		if edge == nil {
			return true
		}
		markSeen(peercall.InterfaceSelection{Value: name})
		markSeen(peercall.InterfaceSelection{Edge: edge.Name, Value: name})
		for _, region := range regions[id] {
			markSeen(peercall.InterfaceSelection{Region: region, Value: name})
		}
		if hasLabels {
			for label, value := range state.Catalog.FindLabels(catalog.LabelTarget{Edge: edge.Name, Interface: name}) {
				markSeen(peercall.InterfaceSelection{Label: label, Value: value})
			}
		}
		return len(pending) > 0 && ctx.Err() == nil
	}
	// In this order, an epoch that is recorded meanwhile is in at least one of the two.
	epochs, err := r.listUnrecordedEpochs(state)
	if err == nil {
		err = history.ScanInterfaceNames(r.store.HistoryDB(), visit)
	}
	r.replica.ReportReadError(err)
	if !slices.Contains(epochs, search.Epoch) {
		epochs = append(epochs, search.Epoch) // It can have a late summary.
	}
	for index := 0; index < len(epochs) && err == nil && len(pending) > 0; index++ {
		err = cmp.Or(r.scanSummaryInterfaces(state, epochs[index], visit), ctx.Err())
	}
	return indexes, err
}

// listUnrecordedEpochs returns the newest epochs of state, up to and including the first that history has recorded.
func (r *Router) listUnrecordedEpochs(state *store.State) (epochs []traffic.Epoch, _ error) {
	for index := state.Feed.Len() - 1; index >= 0 && len(epochs) < maxUnrecordedEpochCount; index-- {
		epochs = append(epochs, state.Feed.At(index).Epoch)
		if isRecorded, err := history.HasEpoch(r.store.HistoryDB(), epochs[len(epochs)-1]); isRecorded || err != nil {
			return epochs, err
		}
	}
	return epochs, nil
}

// scanSummaryInterfaces calls visit for each named interface in the stored summaries of epoch.
func (r *Router) scanSummaryInterfaces(state *store.State, epoch traffic.Epoch, visit func(traffic.EdgeID, string) bool) error {
	err := r.store.ReadSummaries(epoch, state.Feed.Find(epoch).Stored, func(edge traffic.EdgeID, data []byte) error {
		sealed, err := summary.Parse(data)
		for direction := traffic.Direction(0); direction < traffic.DirectionCount && err == nil; direction++ {
			for _, total := range listInterfaces(sealed, direction) {
				visit(edge, total.Name)
			}
		}
		return err
	})
	if errors.Is(err, store.ErrNotFound) { // Retention deletes only what history has recorded.
		return nil
	}
	return err
}
