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
	"regexp"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/contract"
	"github.com/rivermark/sketchmon/internal/coordinator"
	"github.com/rivermark/sketchmon/internal/replica"
	"github.com/rivermark/sketchmon/internal/store"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// Node describes one coordinator.
type Node struct {
	Name   string               `yaml:"name"`
	Ingest coordinator.Listener `yaml:"ingest"`
	Peer   coordinator.Listener `yaml:"peer"`
	API    coordinator.Listener `yaml:"api"`
}

// Options describes a new cluster.
type Options struct {
	// Directory receives the cluster's files. It must be absent or empty.
	Directory string
	// Shards lists the coordinators of each shard, normally three each.
	Shards [][]Node
	// Contract, Sketch and Dimensions select their defaults if they are zero.
	Contract   contract.Contract
	Sketch     traffic.SketchKind
	Dimensions []traffic.Dimension
	// AnonymousReads and Retention are copied to each coordinator.Config.
	AnonymousReads bool
	Retention      time.Duration
}

// Cluster locates the files of a cluster's directory.
type Cluster struct {
	// AuthorityFile is the certificate with which clients verify coordinators.
	AuthorityFile  string
	ReadTokenFile  string
	AdminTokenFile string
	// AdminClientFile and ReadClientFile are client.Config files.
	AdminClientFile string
	ReadClientFile  string
	// Coordinators lists those that the call created.
	Coordinators []Coordinator
}

// Coordinator locates one coordinator's self-contained directory.
type Coordinator struct {
	Name  string
	Shard int
	// ConfigFile is the argument of "sketchmon coordinator --config".
	ConfigFile string
	APIURL     string
}

// layout is the record of a cluster that AddShard extends.
type layout struct {
	Shards         [][]Node      `yaml:"shards"`
	AnonymousReads bool          `yaml:"anonymous_reads,omitempty"`
	Retention      time.Duration `yaml:"retention,omitempty"`
}

// Create writes a new cluster with an empty roster. Edges and customers are added
// through the admin API.
func Create(options Options) (Cluster, error) {
	cluster := layout{Shards: options.Shards, AnonymousReads: options.AnonymousReads, Retention: options.Retention}
	firstChange, err := newFirstChange(options)
	if err = errors.Join(err, cluster.validate()); err != nil {
		return Cluster{}, err
	}
	for number := range cluster.Shards {
		firstChange.Shards = append(firstChange.Shards, coordinator.DescribeShard(number, cluster.listMembers(number)))
	}
	if entries, err := os.ReadDir(options.Directory); len(entries) > 0 {
		return Cluster{}, fmt.Errorf("directory %s is not empty, and may hold another cluster's keys", options.Directory)
	} else if err != nil && !errors.Is(err, os.ErrNotExist) {
		return Cluster{}, err
	}
	if err := writeSecrets(options.Directory); err != nil {
		return Cluster{}, err
	}
	return cluster.writeShards(options.Directory, 0, func(batch *pebble.Batch) error { return store.WriteChange(batch, firstChange) })
}

// AddShard writes the directories of one more shard into a directory from Create. Once
// started, the shard registers itself with the first shard, and receives new regions.
func AddShard(directory string, nodes []Node) (Cluster, error) {
	cluster, err := loadLayout(directory)
	if err != nil {
		return Cluster{}, err
	}
	cluster.Shards = append(cluster.Shards, nodes)
	if err := cluster.validate(); err != nil {
		return Cluster{}, err
	}
	return cluster.writeShards(directory, len(cluster.Shards)-1, nil)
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
	for _, dimension := range schema.Dimensions {
		_, dimensionErr := traffic.ParseDimension(dimension.String())
		err = errors.Join(err, dimensionErr)
	}
	return catalog.Change{Version: 1, Contract: &options.Contract, Schema: &schema}, errors.Join(err, options.Contract.Validate())
}

// namePattern makes a coordinator's name safe as a directory's. It has no dot, as every file's name has.
var namePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9_-]{0,62}$`)

func (l layout) validate() error {
	if len(l.Shards) == 0 {
		return errors.New("a cluster needs at least one shard")
	}
	users := map[string]string{}
	for number, nodes := range l.Shards {
		if len(nodes)%2 == 0 {
			return fmt.Errorf("shard %d has %d coordinators, and needs an odd number: 3 survive one failure", number, len(nodes))
		}
		for _, node := range nodes {
			if !namePattern.MatchString(node.Name) {
				return fmt.Errorf("coordinator name %q does not match %s", node.Name, namePattern)
			}
			if err := l.newConfig(number, node).Validate(); err != nil {
				return fmt.Errorf("coordinator %s: %w", node.Name, err)
			}
			for _, unique := range []string{node.Name, node.Ingest.Address(), node.Peer.Address(), node.API.Address()} {
				if user, exists := users[unique]; exists {
					return fmt.Errorf("coordinators %s and %s both use %q", user, node.Name, unique)
				}
				users[unique] = node.Name
			}
		}
	}
	return nil
}

func (l layout) listPeerAddresses(number int) []string {
	var addresses []string
	for _, node := range l.Shards[number] {
		addresses = append(addresses, node.Peer.Address())
	}
	return addresses
}

func (l layout) listMembers(number int) []replica.Member {
	var members []replica.Member
	for _, node := range l.Shards[number] {
		members = append(members, l.newConfig(number, node).ReplicaMember())
	}
	return members
}

// newConfig returns a configuration whose paths are relative to the coordinator's directory.
func (l layout) newConfig(number int, node Node) coordinator.Config {
	config := coordinator.Config{
		Name: node.Name, Shard: number, DataDirectory: dataDirectoryName,
		Ingest: node.Ingest, Peer: node.Peer, API: node.API, Peers: l.listPeerAddresses(number),
		AuthorityFile: authorityFileName, CertificateFile: certificateFileName, KeyFile: keyFileName,
		ReadTokenFile: readTokenFileName, AdminTokenFile: adminTokenFileName,
		AnonymousReads: l.AnonymousReads, Retention: l.Retention,
	}
	if number != catalog.FirstShard {
		config.FirstShardPeers = l.listPeerAddresses(catalog.FirstShard)
	}
	return config
}

// writeShards writes the coordinators of the shards from firstNumber onward, then the files that list all shards.
func (l layout) writeShards(directory string, firstNumber int, writeState func(*pebble.Batch) error) (Cluster, error) {
	secrets, err := readSecrets(directory)
	if err != nil {
		return Cluster{}, err
	}
	cluster := Cluster{
		AuthorityFile:   filepath.Join(directory, authorityFileName),
		ReadTokenFile:   filepath.Join(directory, readTokenFileName),
		AdminTokenFile:  filepath.Join(directory, adminTokenFileName),
		AdminClientFile: filepath.Join(directory, adminClientFileName),
		ReadClientFile:  filepath.Join(directory, readClientFileName),
	}
	for number := firstNumber; number < len(l.Shards); number++ {
		var dataDirectories []string
		for _, node := range l.Shards[number] {
			config, nodeDirectory := l.newConfig(number, node), filepath.Join(directory, node.Name)
			if err := secrets.writeCoordinator(nodeDirectory, config); err != nil {
				return Cluster{}, err
			}
			dataDirectories = append(dataDirectories, filepath.Join(nodeDirectory, dataDirectoryName))
			cluster.Coordinators = append(cluster.Coordinators, Coordinator{
				Name: node.Name, Shard: number, ConfigFile: filepath.Join(nodeDirectory, configFileName), APIURL: config.APIURL(),
			})
		}
		if err := replica.Bootstrap(l.listMembers(number), dataDirectories, writeState); err != nil {
			return Cluster{}, fmt.Errorf("bootstrap shard %d: %w", number, err)
		}
	}
	return cluster, l.writeClusterFiles(directory, secrets)
}
