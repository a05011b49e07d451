package catalog

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/rivermark/sketchmon/internal/traffic"
)

// This file describes shards that share machines. A group is the shards that run on one set of
// machines. Groups follow from the members' names, so every coordinator derives the same ones.

// FormatMemberName returns the name of a machine's member of a shard other than the group's
// first, whose member has the machine's name. A machine's name has no dot.
func FormatMemberName(machine string, shardNumber int) string {
	return fmt.Sprint(machine, ".", shardNumber)
}

// FindMachine returns the name of the machine that runs the coordinator memberName.
func FindMachine(memberName string) string {
	machine, _, _ := strings.Cut(memberName, ".")
	return machine
}

// listMachines returns the sorted machines of the shard's members.
func (s Shard) listMachines() (machines []string) {
	for _, member := range s.Members {
		machines = append(machines, FindMachine(member.Name))
	}
	slices.Sort(machines)
	return machines
}

// ListPreferredLeaders returns the members of the shard with the given number, from the most
// preferred leader on. It returns nil for a shard that has its machines to itself.
func (c *Catalog) ListPreferredLeaders(number int) []string {
	machines := c.Shard(number).listMachines()
	group := slices.DeleteFunc(c.ShardNumbers(), func(other int) bool { return !slices.Equal(c.Shard(other).listMachines(), machines) })
	if len(group) < 2 || len(machines) == 0 {
		return nil
	}
	var names []string
	for _, member := range c.Shard(number).Members {
		names = append(names, member.Name)
	}
	slices.SortFunc(names, func(a, b string) int { return cmp.Compare(FindMachine(a), FindMachine(b)) })
	return OrderLeaders(names, slices.Index(group, number))
}

// FindPreferredLeader returns the first of ListPreferredLeaders, or "" if there is none.
func (c *Catalog) FindPreferredLeader(number int) string {
	if names := c.ListPreferredLeaders(number); names != nil {
		return names[0]
	}
	return ""
}

// OrderLeaders returns members in their order of preference for the shard at shardIndex of its group.
// members must be sorted by machine. Consecutive shards prefer
// consecutive machines. The shards that prefer one machine have different second choices, so
// len(members)*(len(members)-1) shards split a failed machine's load evenly.
func OrderLeaders[Member any](members []Member, shardIndex int) []Member {
	count := len(members)
	var ordered []Member
	for rank := range count {
		offset := 0
		if rank > 0 {
			offset = 1 + (shardIndex/count+rank-1)%(count-1)
		}
		ordered = append(ordered, members[(shardIndex+offset)%count])
	}
	return ordered
}

// FindRetentionStart returns the epoch from which the retention of shard is counted. That is FindFirstEpoch, or the
// cluster's for a shard that takes no regions, whose cutoff also bounds its answers and the changes that it retains.
func (c *Catalog) FindRetentionStart(shard int) traffic.Epoch {
	if c.shards[shard].TakesNoRegions {
		shard = AnyShard
	}
	return c.FindFirstEpoch(shard)
}

// checkTakesRegions returns ErrConflict if the shard with the given number takes no regions, and does not have region.
func (c *Catalog) checkTakesRegions(number int, region string) error {
	if owner, exists := c.regionShards[region]; c.shards[number].TakesNoRegions && (!exists || owner != number) {
		return fmt.Errorf("%w: shard %d has no_regions set, and cannot take region %q", ErrConflict, number, region)
	}
	return nil
}

// chooseShard returns the shard for a new region of layer, given each shard's edges. The leader does most of
// a shard's work, so it is the smallest shard of the machine that leads the fewest edges.
func (c *Catalog) chooseShard(layer traffic.Layer, shardEdgeCounts map[int]int) int {
	numbers := slices.DeleteFunc(c.ListLayerShards(layer), func(number int) bool { return c.shards[number].TakesNoRegions })
	if len(numbers) == 0 {
		numbers = c.ListLayerShards(layer) // To refuse the region would leave its hosts uncounted.
	}
	machines := map[int]string{}
	machineEdgeCounts := map[string]int{}
	for _, number := range numbers {
		machines[number] = cmp.Or(FindMachine(c.FindPreferredLeader(number)), fmt.Sprint("shard ", number))
		machineEdgeCounts[machines[number]] += shardEdgeCounts[number]
	}
	return slices.MinFunc(numbers, func(a, b int) int {
		return cmp.Or(cmp.Compare(machineEdgeCounts[machines[a]], machineEdgeCounts[machines[b]]), cmp.Compare(shardEdgeCounts[a], shardEdgeCounts[b]))
	})
}
