package catalog

import (
	"fmt"
	"slices"
	"time"

	"github.com/rivermark/sketchmon/internal/errortype"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// A shard belongs to one layer for good, and a region to its shard's. No table, plan or budget of a shard therefore
// mixes two layers, and a read stays within one by asking only ListLayerShards. See journal/layers.md.

// ErrUnknownLayer indicates a layer that no shard has declared. It wraps ErrConflict.
var ErrUnknownLayer = errortype.Errorf(ErrConflict, "there is no layer")

// Layer is what a shard declares about its regions. Any value but the zero one needs feature version 4.
type Layer struct {
	Name traffic.Layer `json:"name,omitempty" yaml:"layer,omitempty"`
	// MaxDelay is positive if the layer's edges count flows, whose packets are counted up to that long after they passed.
	MaxDelay time.Duration `json:"max_delay,omitempty" yaml:"max_delay,omitempty"`
}

// Validate checks the declaration of the shard with the given number.
func (l Layer) Validate(shardNumber int) error {
	if err := traffic.CheckMaxDelay(l.MaxDelay); err != nil {
		return err
	}
	if l.Name != traffic.DefaultLayer && shardNumber == FirstShard {
		return fmt.Errorf("shard %d is in the default layer, not in %q; add a shard for that layer", FirstShard, l.Name)
	}
	_, err := traffic.ParseLayer(string(l.Name))
	return err
}

// ListLayers returns the names of all layers in ascending order, which starts with the default one.
func (c *Catalog) ListLayers() []traffic.Layer {
	names := []traffic.Layer{traffic.DefaultLayer}
	for _, shard := range c.shards {
		names = append(names, shard.Layer.Name)
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// ListLayerShards returns the numbers of the shards of the named layer in ascending order.
func (c *Catalog) ListLayerShards(name traffic.Layer) []int {
	return slices.DeleteFunc(c.ShardNumbers(), func(number int) bool { return c.shards[number].Layer.Name != name })
}

// FindLayer returns the named layer, with the longest MaxDelay of its shards. It wraps ErrUnknownLayer if there is none.
func (c *Catalog) FindLayer(name traffic.Layer) (layer Layer, _ error) {
	layer.Name = name
	exists := name == traffic.DefaultLayer
	for _, shard := range c.shards {
		if shard.Layer.Name == name {
			layer.MaxDelay, exists = max(layer.MaxDelay, shard.Layer.MaxDelay), true
		}
	}
	if !exists {
		return layer, fmt.Errorf("%w %q; the layers are %v, and `sketchmon init --add-shard --layer` adds one", ErrUnknownLayer, name, c.ListLayers())
	}
	return layer, nil
}

// FindShardLayer is FindLayer for the layer of the shard with the given number.
func (c *Catalog) FindShardLayer(number int) Layer {
	layer, _ := c.FindLayer(c.shards[number].Layer.Name) // A shard that is not registered has the default layer.
	return layer
}

// FindPlanningShard returns the shard that sets the limits of the named layer's plans, which is the first of that layer.
func (c *Catalog) FindPlanningShard(name traffic.Layer) int {
	if numbers := c.ListLayerShards(name); len(numbers) > 0 {
		return numbers[0]
	}
	return FirstShard
}

// FindLayerFirstEpoch is FindFirstEpoch for the shards of the named layer.
func (c *Catalog) FindLayerFirstEpoch(name traffic.Layer) traffic.Epoch {
	return c.findFirstEpoch(func(shard int) bool { return shard != AnyShard && c.shards[shard].Layer.Name == name })
}

// CountLayerEdges is CountEdges for the shards of the named layer.
func (c *Catalog) CountLayerEdges(name traffic.Layer) map[int]int {
	counts := c.CountEdges()
	for number := range counts {
		if c.shards[number].Layer.Name != name {
			delete(counts, number)
		}
	}
	return counts
}

// CheckScope returns an error unless the named layer exists, and has each of regions and the edge with edgeName, as far as those exist.
// It accepts the name of an edge of another layer if an earlier edge of that name was in this one.
func (c *Catalog) CheckScope(name traffic.Layer, regions []string, edgeName string) error {
	if _, err := c.FindLayer(name); err != nil {
		return err
	}
	for _, region := range regions {
		if number, exists := c.regionShards[region]; exists && c.shards[number].Layer.Name != name {
			return newLayerError("region", region, c.shards[number].Layer.Name, name)
		}
	}
	if edge := c.FindEdge(edgeName); edge != nil && c.shards[edge.Shard].Layer.Name != name {
		for _, number := range c.ListLayerShards(name) {
			for earlier := range c.ScanRecords(number, 0, edge.FirstEpoch) {
				if earlier.Name == edgeName {
					return nil
				}
			}
		}
		return newLayerError("edge", edgeName, c.shards[edge.Shard].Layer.Name, name)
	}
	return nil
}

func newLayerError(kind, name string, actual, requested traffic.Layer) error {
	return errortype.Errorf(ErrConflict, "%s %q is in layer %s, not in %s; state `--layer %s`, since layers see the same packets and are never combined",
		kind, name, actual, requested, actual)
}

// PlaceInLayers returns requested with a Shard for each new region outside the default layer. layers is indexed like requested.
func (c *Catalog) PlaceInLayers(requested []Edge, layers []traffic.Layer) ([]Edge, error) {
	placed, shardEdgeCounts := slices.Clone(requested), c.CountEdges()
	regionLayers, newShards := map[string]traffic.Layer{}, map[string]int{}
	for index, edge := range requested {
		layer := layers[index]
		if other, isRepeated := regionLayers[edge.Region]; isRepeated && other != layer {
			return nil, newLayerError("region", edge.Region, other, layer)
		} else if err := c.CheckScope(layer, []string{edge.Region}, ""); err != nil {
			return nil, err
		}
		if shard, exists := c.shards[edge.Shard]; exists && shard.Layer.Name != layer {
			return nil, newLayerError("shard", fmt.Sprint(edge.Shard), shard.Layer.Name, layer)
		}
		if regionLayers[edge.Region] = layer; edge.Shard != AnyShard {
			newShards[edge.Region] = edge.Shard
		}
	}
	for index, edge := range requested {
		if edge.Shard != AnyShard || layers[index] == traffic.DefaultLayer || c.HasRegion(edge.Region) {
			continue
		}
		if _, isPlaced := newShards[edge.Region]; !isPlaced {
			newShards[edge.Region] = c.chooseShard(layers[index], shardEdgeCounts)
		}
		placed[index].Shard = newShards[edge.Region]
		shardEdgeCounts[placed[index].Shard]++
	}
	return placed, nil
}

// checkSameLayer returns ErrConflict if region is in another layer than the shard with the given number.
func (c *Catalog) checkSameLayer(region string, number int) error {
	if owner, exists := c.regionShards[region]; exists && c.shards[owner].Layer.Name != c.shards[number].Layer.Name {
		return fmt.Errorf("%w: region %q is in layer %s and shard %d in layer %s, and neither a region nor an edge can change its layer",
			ErrConflict, region, c.shards[owner].Layer.Name, number, c.shards[number].Layer.Name)
	}
	return nil
}

// isLayerRegistered reports whether the entry existing has the declaration of described. A MaxDelay never falls, since it bounds the past too.
func isLayerRegistered(existing, described Layer) bool {
	return existing.Name == described.Name && (existing.MaxDelay > 0) == (described.MaxDelay > 0) && existing.MaxDelay >= described.MaxDelay
}

// CheckLayer returns ErrConflict unless the shard map can take the layer of described.
func (c *Catalog) CheckLayer(described Shard) error {
	if described.Layer != (Layer{}) && c.FeatureVersion() < FourthFeatureVersion {
		return fmt.Errorf("%w: layer and max_delay need feature version %d, and the cluster has %d; upgrade every coordinator", ErrConflict, FourthFeatureVersion, c.FeatureVersion())
	}
	for _, existing := range c.shards {
		isSelf, isSameLayer := existing.Number == described.Number, existing.Layer.Name == described.Layer.Name
		isSameKind := (existing.Layer.MaxDelay > 0) == (described.Layer.MaxDelay > 0)
		if isSelf && !isSameLayer || isSameLayer && !isSameKind {
			return fmt.Errorf("%w: shard %d is configured with layer %s and max_delay %s, but shard %d was created with layer %s and max_delay %s; "+
				"a shard keeps its layer, and either all shards of a layer have a max_delay or none",
				ErrConflict, described.Number, described.Layer.Name, described.Layer.MaxDelay, existing.Number, existing.Layer.Name, existing.Layer.MaxDelay)
		}
	}
	return nil
}
