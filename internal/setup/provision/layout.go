package provision

import (
	"cmp"
	"errors"
	"fmt"
	"path/filepath"
	"regexp"
	"slices"
	"time"

	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/coordinator"
	"github.com/rivermark/sketchmon/internal/coordinator/replica"
	"github.com/rivermark/sketchmon/internal/setup/configfile"
)

// layout is the record of a cluster, from which each coordinator's configuration follows.
type layout struct {
	// Shards holds each shard's members. Those of one machine differ in a suffix of the name: see catalog.FindMachine.
	Shards [][]Node `yaml:"shards"`
	// ShardsWithoutRegions has the numbers of the shards with coordinator.Config.NoRegions.
	ShardsWithoutRegions []int `yaml:"shards_without_regions,omitempty"`
	// Layers is indexed by the shard's number, and omits a zero coordinator.Config.Layer.
	Layers         map[int]catalog.Layer `yaml:"layers,omitempty"`
	AnonymousReads bool                  `yaml:"anonymous_reads,omitempty"`
	Retention      time.Duration         `yaml:"retention,omitempty"`
	// fallbackRetention is set in place of Retention for the files of a reissued machine.
	fallbackRetention time.Duration
}

func loadLayout(directory string) (layout, error) {
	var cluster layout
	if err := configfile.Load(filepath.Join(directory, layoutFileName), &cluster); err != nil {
		return cluster, fmt.Errorf("read the cluster that `sketchmon init` wrote: %w", err)
	}
	return cluster, nil
}

// namePattern makes a machine's name safe as a directory's. It has no dot, as every file's name has.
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
			machine := catalog.FindMachine(node.Name)
			isFurtherMember := node.Name == catalog.FormatMemberName(machine, number) && users[machine] != ""
			if !namePattern.MatchString(machine) || node.Name != machine && !isFurtherMember {
				return fmt.Errorf("coordinator name %q does not match %s", node.Name, namePattern)
			}
			if !slices.Equal(l.listShards(machine), l.listShards(catalog.FindMachine(nodes[0].Name))) && node.Name != machine {
				return fmt.Errorf("coordinators %s and %s are in different groups; a shard cannot be spread across groups", nodes[0].Name, node.Name)
			}
			if err := l.newConfig(number, node).Validate(); err != nil {
				return fmt.Errorf("coordinator %s: %w", node.Name, err)
			}
			if first := l.Shards[0][0]; node.Peer.IsLoopback() != first.Peer.IsLoopback() {
				return fmt.Errorf("only one of coordinators %s and %s is on loopback, where the other cannot reach it", first.Name, node.Name)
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

// setLayer puts the shards from firstNumber on into layer. In an existing layer, they take its MaxDelay unless they state one.
func (l *layout) setLayer(firstNumber int, layer catalog.Layer) error {
	for number := range firstNumber {
		if existing := l.Layers[number]; existing.Name == layer.Name && existing.MaxDelay == 0 && layer.MaxDelay != 0 {
			return fmt.Errorf("layer %s has no max_delay, and so counts no flows; give the shard another layer", layer.Name)
		} else if existing.Name == layer.Name {
			layer.MaxDelay = max(layer.MaxDelay, existing.MaxDelay)
		}
	}
	for number := firstNumber; number < len(l.Shards) && layer != (catalog.Layer{}); number++ {
		if err := layer.Validate(number); err != nil {
			return err
		}
		if l.Layers == nil {
			l.Layers = map[int]catalog.Layer{}
		}
		l.Layers[number] = layer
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

// listMembers returns the members of a shard that shares its machines from the most preferred leader on.
// That gives their IDs, which order the first election, since a new shard has no catalog until it has a leader.
func (l layout) listMembers(number int) []replica.Member {
	nodes := slices.Clone(l.Shards[number])
	if group := l.listShards(catalog.FindMachine(nodes[0].Name)); len(group) > 1 {
		slices.SortFunc(nodes, func(a, b Node) int { return cmp.Compare(catalog.FindMachine(a.Name), catalog.FindMachine(b.Name)) })
		nodes = catalog.OrderLeaders(nodes, slices.Index(group, number))
	}
	var members []replica.Member
	for _, node := range nodes {
		members = append(members, l.newConfig(number, node).ReplicaMember())
	}
	return members
}

// newConfig returns a configuration whose paths are relative to the machine's directory.
func (l layout) newConfig(number int, node Node) coordinator.Config {
	config := coordinator.Config{
		Name:              node.Name,
		Shard:             number,
		NoRegions:         slices.Contains(l.ShardsWithoutRegions, number),
		Layer:             l.Layers[number],
		DataDirectory:     dataDirectoryName + node.formatFileSuffix(),
		Ingest:            node.Ingest,
		Peer:              node.Peer,
		API:               node.API,
		Peers:             l.listPeerAddresses(number),
		AuthorityFile:     authorityFileName,
		CertificateFile:   certificateFileName,
		KeyFile:           keyFileName,
		ReadTokenFile:     readTokenFileName,
		AdminTokenFile:    adminTokenFileName,
		AnonymousReads:    l.AnonymousReads,
		Retention:         l.Retention,
		FallbackRetention: l.fallbackRetention,
	}
	if number != catalog.FirstShard {
		config.FirstShardPeers = l.listPeerAddresses(catalog.FirstShard)
	}
	return config
}

// newConfigFile returns the content of node's file. A machine's further members inherit the settings of its first.
func (l layout) newConfigFile(number int, node Node) coordinator.Config {
	config := l.newConfig(number, node)
	if node.formatFileSuffix() == "" {
		return config
	}
	return coordinator.Config{
		DefaultsFile:    Node{}.formatConfigFileName(),
		Name:            config.Name,
		Shard:           config.Shard,
		NoRegions:       config.NoRegions,
		Layer:           config.Layer,
		DataDirectory:   config.DataDirectory,
		Ingest:          config.Ingest,
		Peer:            config.Peer,
		API:             config.API,
		Peers:           config.Peers,
		FirstShardPeers: config.FirstShardPeers,
	}
}
