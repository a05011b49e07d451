package workload

import (
	"maps"
	"math"
	"runtime"
	"sync"

	"github.com/rivermark/sketchmon/internal/traffic"
)

// Count is a true count in both measures.
type Count struct{ Packets, Bytes uint64 }

// In returns the count in measure.
func (c Count) In(measure traffic.Measure) uint64 {
	if measure == traffic.Bytes {
		return c.Bytes
	}
	return c.Packets
}

func (c Count) add(other Count) Count { return Count{c.Packets + other.Packets, c.Bytes + other.Bytes} }

// AllKeys is the Selection.SampleSize that selects every key with traffic.
const AllKeys = math.MaxInt

// Selection names the keys of one dimension to be counted.
type Selection struct {
	Dimension traffic.Dimension
	// Keys are counted whether or not they have traffic.
	Keys []traffic.Key
	// SampleSize limits a further uniform sample of the distinct keys that have traffic.
	SampleSize int
}

// CountKeys returns the true counts, over the edges and in epoch, of each selection's keys.
// It sums the flows' counts, shares no code with the product's sketches, and needs
// memory only for the selected keys.
func (w *Workload) CountKeys(edgeIndexes []int, epoch int, selections []Selection) []map[traffic.Key]Count {
	partitionCount := min(runtime.GOMAXPROCS(0), len(edgeIndexes), 8)
	hashKey := hashValues(w.seed, saltSelection, epoch)
	totals := make([]*keyCounter, len(selections))
	for index, selection := range selections {
		totals[index] = newKeyCounter(selection, hashKey)
	}
	partitions := make([][]keyCounter, partitionCount)
	var group sync.WaitGroup
	for partition := range partitions {
		group.Go(func() {
			counters := make([]keyCounter, len(totals))
			for index, total := range totals {
				counters[index] = total.cloneEmpty()
			}
			w.source.visitFlows(edgeIndexes, epoch, partition, partitionCount, func(fields *traffic.Sample, count Count) {
				for index := range counters {
					counters[index].add(fields.Key(counters[index].Dimension), count)
				}
			})
			partitions[partition] = counters
		})
	}
	group.Wait()
	results := make([]map[traffic.Key]Count, len(totals))
	for index, total := range totals {
		for _, counters := range partitions {
			total.merge(&counters[index])
		}
		results[index] = total.sampled
		for key, keyIndex := range total.namedIndexes {
			results[index][key] = total.named[keyIndex]
		}
	}
	return results
}

const filterBits = 20

// keyCounter counts the named keys, and the keys whose hash is below a limit. The limit
// only falls, so a key that is below it at the end was counted from the start.
type keyCounter struct {
	Selection
	hashKey uint64
	// filter has a bit set for the hash of each named key. Clones share it and namedIndexes.
	filter       *[1 << filterBits / 64]uint64
	namedIndexes map[traffic.Key]int
	named        []Count
	hashLimit    uint64
	sampled      map[traffic.Key]Count
}

func newKeyCounter(selection Selection, hashKey uint64) *keyCounter {
	c := &keyCounter{Selection: selection, hashKey: hashKey, filter: new([1 << filterBits / 64]uint64), namedIndexes: map[traffic.Key]int{}}
	for _, key := range selection.Keys {
		if _, isNamed := c.namedIndexes[key]; !isNamed {
			c.namedIndexes[key] = len(c.namedIndexes)
			bit := c.hash(key) % (1 << filterBits)
			c.filter[bit/64] |= 1 << (bit % 64)
		}
	}
	*c = c.cloneEmpty()
	return c
}

func (c keyCounter) cloneEmpty() keyCounter {
	c.named, c.hashLimit, c.sampled = make([]Count, len(c.namedIndexes)), math.MaxUint64, map[traffic.Key]Count{}
	return c
}

func (c *keyCounter) hash(key traffic.Key) uint64 {
	return mixBits(c.hashKey + key.Value + uint64(key.Group)*0x9e3779b97f4a7c15)
}

func (c *keyCounter) add(key traffic.Key, count Count) {
	hash := c.hash(key)
	if bit := hash % (1 << filterBits); c.filter[bit/64]>>(bit%64)&1 != 0 {
		if index, isNamed := c.namedIndexes[key]; isNamed {
			c.named[index] = c.named[index].add(count)
			return
		}
	}
	if hash < c.hashLimit {
		c.sampled[key] = c.sampled[key].add(count)
		for len(c.sampled) > c.SampleSize {
			c.lowerHashLimit(c.hashLimit / 2)
		}
	}
}

func (c *keyCounter) lowerHashLimit(hashLimit uint64) {
	c.hashLimit = min(c.hashLimit, hashLimit)
	maps.DeleteFunc(c.sampled, func(key traffic.Key, _ Count) bool { return c.hash(key) >= c.hashLimit })
}

func (c *keyCounter) merge(other *keyCounter) {
	for index, count := range other.named {
		c.named[index] = c.named[index].add(count)
	}
	c.lowerHashLimit(other.hashLimit)
	for key, count := range other.sampled {
		c.add(key, count)
	}
}
