package provision

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"slices"
	"strconv"

	"github.com/rivermark/sketchmon/internal/catalog"
)

// This file changes a layout. A group is the machines that run the same shards.

// maxShardsPerGroup is the number of shards with which five machines split a failed one's load evenly.
const maxShardsPerGroup = 20

// findMember returns machine's member of the shard with the given number, or nil.
func (l layout) findMember(number int, machine string) *Node {
	index := slices.IndexFunc(l.Shards[number], func(node Node) bool { return catalog.FindMachine(node.Name) == machine })
	if index < 0 {
		return nil
	}
	return &l.Shards[number][index]
}

// listShards returns the numbers of the shards that machine runs.
func (l layout) listShards(machine string) (numbers []int) {
	for number := range l.Shards {
		if l.findMember(number, machine) != nil {
			numbers = append(numbers, number)
		}
	}
	return numbers
}

// addFirstGroups adds the shards of a new cluster.
func (l *layout) addFirstGroups(options Options) error {
	firstCount := options.ShardsPerGroup
	switch options.Control {
	case ControlWithRegions:
		return l.addGroups(options.Shards, firstCount, firstCount)
	case ControlOnFirstGroup:
		firstCount = cmp.Or(firstCount, 1) + 1
	case ControlAlone:
		if firstCount = 1; len(options.Shards) < 2 {
			return errors.New("the first group takes no regions, so the cluster needs a second one")
		}
	}
	l.ShardsWithoutRegions = []int{catalog.FirstShard}
	return l.addGroups(options.Shards, firstCount, options.ShardsPerGroup)
}

// countRegionless returns the number of shards of machine that take no regions.
func (l layout) countRegionless(machine string) int {
	return len(slices.DeleteFunc(l.listShards(machine), func(number int) bool { return !slices.Contains(l.ShardsWithoutRegions, number) }))
}

// addGroups appends firstCount shards for the first group of new machines, and shardCount for each other. 0 stands for 1.
func (l *layout) addGroups(groups [][]Node, firstCount, shardCount int) error {
	// Reserve the ports that the operator chose, before any other is allocated.
	chosen := layout{Shards: slices.Concat(l.Shards, groups), AnonymousReads: l.AnonymousReads, Retention: l.Retention}
	if err := chosen.validate(); err != nil {
		return err
	}
	for index, nodes := range groups {
		count := shardCount
		if index == 0 {
			count = firstCount
		}
		if err := chosen.checkHosts(nodes, nodes...); err != nil {
			return err
		}
		l.Shards = append(l.Shards, nodes)
		if err := l.addFurtherShards(nodes, cmp.Or(count, 1), groups...); err != nil {
			return err
		}
	}
	return l.validate()
}

// extendGroup appends shards until the existing machines of nodes run shardCount, or one more if that is 0.
func (l *layout) extendGroup(nodes []Node, shardCount int) error {
	numbers := l.listShards(nodes[0].Name)
	names := map[string]bool{}
	for _, node := range nodes {
		own := l.listShards(node.Name)
		if own == nil || !slices.Equal(own, numbers) {
			return fmt.Errorf("machine %q is not in an existing group with %q; a shard runs on one whole group, or on new machines only", node.Name, nodes[0].Name)
		}
		if existing := l.findMember(own[0], node.Name); node.hasAddress() && node != *existing {
			return fmt.Errorf("machine %s is at %s, not %s; change its address with --reissue", node.Name, existing.API.Address(), node.API.Address())
		}
		names[node.Name] = true
	}
	group := l.Shards[numbers[0]]
	if len(names) != len(group) {
		return fmt.Errorf("%d machines are listed, and the group of %s has %d; a shard runs on one whole group", len(names), nodes[0].Name, len(group))
	}
	regionlessCount := l.countRegionless(nodes[0].Name)
	existingCount := len(numbers) - regionlessCount
	if shardCount = cmp.Or(shardCount, existingCount+1); shardCount <= existingCount {
		return fmt.Errorf("the group of %s already has %d shards, so %d shards per group adds none", nodes[0].Name, existingCount, shardCount)
	}
	if err := l.addFurtherShards(group, shardCount+regionlessCount); err != nil {
		return err
	}
	return l.validate()
}

// addFurtherShards appends shards until the machines of group, which is their first shard, run shardCount.
// The new members avoid the ports of reserved too.
func (l *layout) addFurtherShards(group []Node, shardCount int, reserved ...[]Node) error {
	machine := catalog.FindMachine(group[0].Name)
	if count := shardCount - l.countRegionless(machine); shardCount < 1 || count > maxShardsPerGroup {
		return fmt.Errorf("%d shards per group is outside [1, %d]", count, maxShardsPerGroup)
	}
	for range shardCount - len(l.listShards(machine)) {
		number := len(l.Shards)
		l.Shards = append(l.Shards, nil)
		for _, first := range group {
			node, err := allocateNode(catalog.FormatMemberName(first.Name, number), first, slices.Concat(l.Shards, reserved))
			if err != nil {
				return err
			}
			l.Shards[number] = append(l.Shards[number], node)
		}
	}
	return nil
}

// allocateNode returns a node on the host of first, with the next ports that no member of shards has.
func allocateNode(name string, first Node, shards [][]Node) (Node, error) {
	var addresses []string
	for _, node := range slices.Concat(shards...) {
		addresses = append(addresses, node.API.Address(), node.Ingest.Address(), node.Peer.Address())
	}
	host, firstPort := first.splitAddress()
	for port, freeCount := firstPort, 0; port < maxPort+portsPerNode; port++ {
		if slices.Contains(addresses, net.JoinHostPort(host, strconv.Itoa(port))) {
			freeCount = 0
		} else if freeCount++; freeCount == portsPerNode {
			return newNode(name, host, port+1-portsPerNode), nil
		}
	}
	return Node{}, fmt.Errorf("machine %s has no %d free ports above %d for coordinator %s", first.Name, portsPerNode, firstPort, name)
}

// moveMachine gives the first member of a machine the addresses of first, and the others the next free ports.
func (l layout) moveMachine(first Node) (err error) {
	numbers := l.listShards(first.Name)
	previous := l.findMember(numbers[0], first.Name)
	if *previous == first {
		return nil
	}
	*previous = first
	for _, number := range numbers[1:] {
		member := l.findMember(number, first.Name)
		*member = Node{Name: member.Name}
	}
	for _, number := range numbers[1:] {
		member := l.findMember(number, first.Name)
		if *member, err = allocateNode(member.Name, first, l.Shards); err != nil {
			return err
		}
	}
	return cmp.Or(l.validate(), l.checkHosts(l.Shards[numbers[0]], first))
}

// checkHosts refuses each of added, which are members of shard, if its host also runs a shard on another set of
// hosts. With one host down, restarting any other member of its shards stops that shard, so such sets restrict each other.
func (l layout) checkHosts(shard []Node, added ...Node) error {
	listHosts := func(nodes []Node) (hosts []string) {
		for _, node := range nodes {
			host, _ := node.splitAddress()
			hosts = append(hosts, host)
		}
		return slices.Compact(slices.Sorted(slices.Values(hosts)))
	}
	own := listHosts(shard)
	for _, node := range added {
		host, _ := node.splitAddress()
		for _, other := range l.Shards {
			if hosts := listHosts(other); slices.Contains(hosts, host) && !slices.Equal(hosts, own) {
				return fmt.Errorf("host %s would be in the groups %v and %v; a shard cannot be spread across groups", host, own, hosts)
			}
		}
	}
	return nil
}
