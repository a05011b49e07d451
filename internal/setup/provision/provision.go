// Package provision creates a cluster's certificates, tokens, configuration files
// and first data directories.
package provision

import (
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/contract"
	"github.com/rivermark/sketchmon/internal/coordinator/member"
	"github.com/rivermark/sketchmon/internal/coordinator/storage/store"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// Options describes a new cluster.
type Options struct {
	// Directory receives the cluster's files. It must be absent or empty.
	Directory string
	// Shards lists the coordinators of each shard, normally three each.
	Shards [][]Node
	// ShardsPerGroup above 1 puts further shards on the machines of each element of Shards. They follow it in number.
	ShardsPerGroup int
	// Control selects what the first shard does, and on which machines.
	Control ControlPlacement
	// Layer is that of all shards. It can only have a MaxDelay.
	Layer catalog.Layer
	// Contract, Sketch and Dimensions select their defaults if they are zero.
	Contract   contract.Contract
	Sketch     traffic.SketchKind
	Dimensions []traffic.Dimension
	// AnonymousReads and Retention are copied to each coordinator.Config.
	AnonymousReads bool
	Retention      time.Duration
}

// ControlPlacement is a choice of the shard that orders the catalog, evaluates the alerts and plans for the fleet.
type ControlPlacement int

const (
	// ControlWithRegions makes the first of Options.Shards do so, and take regions too.
	ControlWithRegions ControlPlacement = iota
	// ControlOnFirstGroup adds a shard without regions to the machines of the first of Options.Shards.
	ControlOnFirstGroup
	// ControlAlone makes those machines run only a shard without regions.
	ControlAlone
)

// ChooseControlPlacement returns the default: a cluster of several shards gets one without regions, if that can survive a failure.
func (o Options) ChooseControlPlacement() ControlPlacement {
	if len(o.Shards)*max(1, o.ShardsPerGroup) > 1 && len(o.Shards[0]) > 1 {
		return ControlOnFirstGroup
	}
	return ControlWithRegions
}

// Cluster locates the files of a cluster's directory.
type Cluster struct {
	// AdminClientFile and ReadClientFile are client.Config files.
	AdminClientFile string
	ReadClientFile  string
	// Coordinators lists those that the call created.
	Coordinators []Coordinator
}

// Coordinator locates one coordinator's files, in its machine's self-contained directory.
type Coordinator struct {
	Name  string
	Shard int
	// HasNoRegions is coordinator.Config.NoRegions.
	HasNoRegions bool
	// ConfigFile is the argument of "sketchmon coordinator --config".
	ConfigFile    string
	DataDirectory string
	APIURL        string
}

// Create writes a new cluster with an empty roster. Edges and customers are added
// through the admin API.
func Create(options Options) (Cluster, error) {
	cluster := layout{AnonymousReads: options.AnonymousReads, Retention: options.Retention}
	firstChange, err := newFirstChange(options)
	if err = errors.Join(err, cluster.addFirstGroups(options), cluster.setLayer(0, options.Layer)); err != nil {
		return Cluster{}, err
	}
	for number := range cluster.Shards {
		firstChange.Shards = append(firstChange.Shards, member.DescribeShard(number, cluster.listMembers(number)))
	}
	if err := checkEmpty(options.Directory); err != nil {
		return Cluster{}, err
	}
	if err := writeSecrets(options.Directory); err != nil {
		return Cluster{}, err
	}
	firstChange.FeatureVersion = catalog.FeatureVersion
	return cluster.writeShards(options.Directory, 0, func(batch *pebble.Batch) error { return store.WriteChange(batch, firstChange) })
}

// checkEmpty accepts a directory that is empty or absent.
func checkEmpty(directory string) error {
	if entries, err := os.ReadDir(directory); len(entries) > 0 {
		return fmt.Errorf("directory %s is not empty, and may hold another cluster's keys", directory)
	} else if !errors.Is(err, os.ErrNotExist) {
		return err
	}
	return nil
}

// ShardRole is the coordinator.Config.NoRegions and Layer of added shards.
type ShardRole struct {
	HasNoRegions bool
	Layer        catalog.Layer
}

// AddShard is AddShards for one shard.
func AddShard(directory string, nodes []Node) (Cluster, error) {
	return AddShards(directory, nodes, 0, ShardRole{})
}

// AddShards writes the files of further shards into a directory from Create, so that the machines of
// nodes run shardCount shards, or one more if that is 0. The machines are all new, or are an existing
// group, which nodes may give by Name alone. Once started, a shard registers itself with the first shard.
// With role.HasNoRegions, it adds one shard that takes no regions. Such shards are not part of shardCount.
func AddShards(directory string, nodes []Node, shardCount int, role ShardRole) (Cluster, error) {
	cluster, err := loadLayout(directory)
	if err != nil {
		return Cluster{}, err
	}
	firstNumber := len(cluster.Shards)
	if role.HasNoRegions && shardCount != 0 {
		return Cluster{}, errors.New("a shard without regions is added by itself, without a number of shards per group")
	}
	if slices.ContainsFunc(nodes, func(node Node) bool { return !node.hasAddress() || cluster.listShards(node.Name) != nil }) {
		err = cluster.extendGroup(nodes, shardCount)
	} else {
		err = cluster.addGroups([][]Node{nodes}, shardCount, shardCount)
	}
	if err = errors.Join(err, cluster.setLayer(firstNumber, role.Layer)); err != nil {
		return Cluster{}, err
	}
	if role.HasNoRegions {
		cluster.ShardsWithoutRegions = append(cluster.ShardsWithoutRegions, firstNumber)
	}
	return cluster.writeShards(directory, firstNumber, func(*pebble.Batch) error { return nil })
}

// Reissue writes the directory of an existing machine again, into a directory from
// Create: with a new certificate, the current tokens and no data. A node that has only a
// Name keeps its addresses. The client files are updated too.
func Reissue(directory string, node Node) (Cluster, error) {
	cluster, err := loadLayout(directory)
	if err != nil {
		return Cluster{}, err
	}
	numbers := cluster.listShards(node.Name)
	if numbers == nil {
		return Cluster{}, fmt.Errorf("%s lists no machine %q; a replacement keeps the name", filepath.Join(directory, layoutFileName), node.Name)
	}
	if node.hasAddress() {
		if err := cluster.moveMachine(node); err != nil {
			return Cluster{}, err
		}
	}
	// Without a retention in its file, a coordinator keeps its predecessor's, which the operator may have raised.
	// A predecessor of an earlier release has published none.
	replacement := cluster
	replacement.Retention = 0
	if cluster.Retention != member.DefaultRetention {
		replacement.fallbackRetention = cluster.Retention
	}
	var coordinators []Coordinator
	for _, number := range numbers {
		written, err := replacement.writeCoordinator(directory, number, *cluster.findMember(number, node.Name))
		if err != nil {
			return Cluster{}, err
		}
		coordinators = append(coordinators, written)
	}
	return cluster.writeClusterFiles(directory, coordinators)
}

func newFirstChange(options Options) (catalog.Change, error) {
	if options.Contract.Budgets == (contract.Budgets{}) {
		options.Contract = contract.Default()
	}
	schema := catalog.Schema{Sketch: options.Sketch, Dimensions: slices.Compact(slices.Sorted(slices.Values(options.Dimensions)))}
	if schema.Sketch == "" {
		schema.Sketch = traffic.DefaultSketch
	}
	if len(schema.Dimensions) == 0 {
		schema.Dimensions = traffic.DefaultDimensions()
	}
	var secret [8]byte
	_, _ = rand.Read(secret[:]) // never fails
	schema.HashSecret = binary.BigEndian.Uint64(secret[:])

	_, err := traffic.ParseSketchKind(string(schema.Sketch))
	if !slices.ContainsFunc(schema.Dimensions, func(dimension traffic.Dimension) bool { return !dimension.IsPair() }) {
		err = errors.Join(err, fmt.Errorf("dimensions %v lack a single-field dimension, which targets and coverage need", schema.Dimensions))
	}
	for _, dimension := range schema.Dimensions {
		err = errors.Join(err, dimension.CheckPushable())
	}
	for index, watch := range options.Contract.Watches {
		// The customer map comes later, and Validate names a wrong dimension.
		if watch.Dimension == traffic.SrcPrefix || watch.Dimension == traffic.DstPort {
			if _, keyErr := query.ParseKey(watch.Dimension, watch.Key, nil); keyErr != nil {
				err = errors.Join(err, fmt.Errorf("watches[%d]: %w", index, keyErr))
			}
		}
	}
	return catalog.Change{Version: 1, Contract: &options.Contract, Schema: &schema}, errors.Join(err, options.Contract.Validate())
}
