package bundle

import (
	"iter"
	"math"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/rivermark/sketchmon/internal/parallel"
	"github.com/rivermark/sketchmon/internal/stats/aggregate"
	"github.com/rivermark/sketchmon/internal/stats/summary"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// Partition divides feeds, which are of distinct edges of one region, into the groups that Seal accepts. It retains their order.
func Partition(feeds []*Feed) (groups [][]*Feed) {
	var layouts [][]*Feed
	for _, feed := range feeds {
		index := slices.IndexFunc(layouts, func(layout []*Feed) bool { return layout[0].member.HasSameLayout(feed.member) })
		if index < 0 {
			index, layouts = len(layouts), append(layouts, nil)
		}
		layouts[index] = append(layouts[index], feed)
	}
	for _, layout := range layouts {
		// Groups of equal size round more coarsely than full ones and a small rest.
		groupCount := (len(layout) + MaxMemberCount - 1) / MaxMemberCount
		maxLength := (len(layout) + groupCount - 1) / groupCount
		for len(layout) > 0 {
			length, byteCount := 1, len(layout[0].Record)
			for ; length < min(len(layout), maxLength) && byteCount+len(layout[length].Record) <= maxRecordSumBytes; length++ {
				byteCount += len(layout[length].Record)
			}
			groups, layout = append(groups, layout[:length:length]), layout[length:]
		}
	}
	return groups
}

// sumsPools has *aggregate.Sums. It is indexed by the position of a table, since the dimensions differ in their number of keys.
var sumsPools [8]sync.Pool

// SealGroups yields each group of Partition with its bundle. It halves a group whose tables would exceed summary.MaxBytes at
// the quantum that its members allow. A group of one feed has an empty bundle, since its edge should send its own summary.
func SealGroups(feeds []*Feed, random *rand.Rand) iter.Seq2[[]*Feed, Bundle] {
	return func(yield func([]*Feed, Bundle) bool) {
		for groups := Partition(feeds); len(groups) > 0; {
			group := groups[0]
			groups = groups[1:]
			var sealed Bundle
			var isCoarsened bool
			if len(group) > 1 {
				sealed, isCoarsened = sealGroup(group, random)
			}
			if isCoarsened {
				groups = append(groups, group[:len(group)/2], group[len(group)/2:])
			} else if !yield(group, sealed) {
				return
			}
		}
	}
}

// Seal returns the bundle of feeds, which is a group of Partition or any part of one that is not empty. Records is in the
// order of feeds. To choose between two results by their counts would bias those, but to repeat Seal for fewer feeds does not.
func Seal(feeds []*Feed, random *rand.Rand) Bundle {
	sealed, _ := sealGroup(feeds, random)
	return sealed
}

// sealGroup is Seal. isCoarsened is as in summary.SealSite, and follows from discarded trials.
func sealGroup(feeds []*Feed, random *rand.Rand) (_ Bundle, isCoarsened bool) {
	var b Bundle
	for _, feed := range feeds {
		b.Records = append(b.Records, feed.Record)
	}
	directions := feeds[0].member.Directions.List()
	sections, seeds := make([][]byte, len(directions)), [2]uint64{random.Uint64(), random.Uint64()}
	areCoarsened := make([]bool, len(directions))
	parallel.Run(len(directions), func(index int) {
		direction := directions[index]
		options := summary.SiteOptions{ByteLimit: summary.MaxBytes / len(directions)}
		samples, allowances := make([][]summary.Samples, len(feeds)), make([]Allowance, len(feeds))
		for i, feed := range feeds {
			options.Members = append(options.Members, feed.member.SelectDirection(direction))
			samples[i], allowances[i] = feed.samples[direction], feed.allowances[direction]
		}
		options.Quantum = poolAllowances(allowances)
		sections[index], areCoarsened[index] = sealDirection(options, samples, seeds[0]^seeds[1], rand.New(rand.NewPCG(seeds[0]+uint64(direction), seeds[1])))
	})
	b.Tables = sections[0]
	for _, section := range sections[1:] {
		b.Tables, _ = summary.Join(b.Tables, section) // The sections have one identity, and ascend.
	}
	return b, slices.Contains(areCoarsened, true)
}

// poolAllowances returns the quantum of a bundle. The largest of the members' own quanta adds no more variance than
// that member would have. Beyond it, the variance grows with the square of the quantum, and each member pays its share.
func poolAllowances(allowances []Allowance) float64 {
	var ownQuantum, share float64
	siteQuantum := math.Inf(1)
	for _, allowance := range allowances {
		if ownQuantum = max(ownQuantum, allowance.Quantum); allowance.SiteShare > 0 {
			share, siteQuantum = share+allowance.SiteShare, min(siteQuantum, allowance.SiteQuantum)
		}
	}
	if share == 0 || siteQuantum <= ownQuantum {
		return ownQuantum
	}
	return ownQuantum + (siteQuantum-ownQuantum)*math.Sqrt(min(share, 1))
}

// sealDirection adds samples, which parallels options.Members.
func sealDirection(options summary.SiteOptions, samples [][]summary.Samples, hashSeed uint64, random *rand.Rand) (encoded []byte, isCoarsened bool) {
	tables := options.Members[0].Tables
	sums, entries := make([]*aggregate.Sums, len(tables)), make([][]summary.Entry, len(tables))
	parallel.Run(len(tables), func(index int) {
		if sums[index], _ = sumsPools[index%len(sumsPools)].Get().(*aggregate.Sums); sums[index] == nil {
			sums[index] = new(aggregate.Sums)
		}
		// About a third of the entries have distinct keys. Most customers and all ports need no hash table.
		entryCount := 0
		if dimension := tables[index].Dimension; dimension != traffic.Customer && dimension != traffic.DstPort {
			for _, own := range samples {
				entryCount += own[index].EntryCount
			}
		}
		sums[index].ResetKeys(min(entryCount/3, 1<<19))
		sums[index].SeedHash(hashSeed) // Each entry draws its rounding by its index.
		for _, own := range samples {
			own[index].VisitEstimates(sums[index].Add)
		}
		entries[index] = sums[index].TakeEntries()
	})
	encoded, isCoarsened = summary.SealSite(options, entries, random)
	for index, used := range sums {
		sumsPools[index%len(sumsPools)].Put(used)
	}
	return encoded, isCoarsened
}
