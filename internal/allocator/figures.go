package allocator

import (
	"math"
	"time"

	"github.com/rivermark/sketchmon/internal/forecast"
)

// figures is the solver's input for one shard. Its size depends on the number of
// regions and the spread of their loads, not on the number of edges.
type figures struct {
	Load    forecast.Range
	Regions []regionFigures
	// ReportingEdgeCount and LoadSeconds, the sum of load times data age, are for explanations.
	ReportingEdgeCount int
	LoadSeconds        float64
	// IsAssumed is set while some loads are unknownLoad. No accuracy is reported then.
	IsAssumed bool
	// SpareWork is the unused part of the shard's share of the fleet budget.
	SpareWork float64
	// At is when the loads were forecast.
	At time.Time
}

type regionFigures struct {
	Name      string
	EdgeCount float64
	Load      forecast.Range
	Classes   []class
	Watches   map[WatchedKey][]watchClass
}

// watchClass holds the edges of one class on which a watched key has a similar share. Load and Packets are sums.
type watchClass struct {
	ClassIndex           int
	Count, Load, Packets float64
}

// classifier groups the edges of a region into classes.
type classifier struct {
	classIndexes map[[4]uint16]int
	watchIndexes map[watchClassKey]int
}

type watchClassKey struct {
	key         WatchedKey
	classIndex  int
	shareBucket uint16
}

// findBucket returns a logarithm of a positive value, with 2^precision steps for each doubling.
func findBucket(value float64, precision int) uint16 {
	const mantissaBits = 52
	return uint16(math.Float64bits(value) >> (mantissaBits - precision))
}

func (c *classifier) classify(name string, edges []*edgeState) regionFigures {
	if c.classIndexes == nil {
		c.classIndexes, c.watchIndexes = map[[4]uint16]int{}, map[watchClassKey]int{}
	}
	clear(c.classIndexes)
	clear(c.watchIndexes)
	r := regionFigures{Name: name, EdgeCount: float64(len(edges))}
	for _, edge := range edges {
		one := &edge.class
		key := [4]uint16{
			findBucket(one.Load.Low+minSampleCount, 1), findBucket((one.Load.Expected+minSampleCount)/(one.Load.Low+minSampleCount), 0),
			findBucket(one.PeakPacketRate, 1), findBucket(one.ExporterRate, 1),
		}
		index, isFound := c.classIndexes[key]
		if !isFound {
			index = len(r.Classes)
			c.classIndexes[key], r.Classes = index, append(r.Classes, class{})
		}
		sum := &r.Classes[index]
		sum.Count++
		sum.Load, sum.ByteScale = sum.Load.Add(one.Load), sum.ByteScale+one.ByteScale
		sum.PeakPacketRate, sum.ExporterRate = max(sum.PeakPacketRate, one.PeakPacketRate), max(sum.ExporterRate, one.ExporterRate)
		for key, packets := range edge.watchedPackets {
			c.addWatchedPackets(&r, watchClassKey{key, index, findBucket(packets/(one.Load.High+1), 0)}, one.Load.High+1, packets)
		}
	}
	for i := range r.Classes {
		sum := &r.Classes[i]
		sum.Load, sum.ByteScale = sum.Load.Scale(1/sum.Count), sum.ByteScale/sum.Count
	}
	return r
}

func (c *classifier) addWatchedPackets(r *regionFigures, key watchClassKey, load, packets float64) {
	if r.Watches == nil {
		r.Watches = map[WatchedKey][]watchClass{}
	}
	index, isFound := c.watchIndexes[key]
	if !isFound {
		index = len(r.Watches[key.key])
		c.watchIndexes[key], r.Watches[key.key] = index, append(r.Watches[key.key], watchClass{ClassIndex: key.classIndex})
	}
	sum := &r.Watches[key.key][index]
	sum.Count, sum.Load, sum.Packets = sum.Count+1, sum.Load+load, sum.Packets+packets
}
