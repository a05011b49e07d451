package workload

import (
	"cmp"
	"fmt"
	"math"
	"strings"

	"github.com/rivermark/sketchmon/internal/traffic"
)

// DefaultEdgeCount is the size of an unscaled scenario.
const DefaultEdgeCount = 4000

const (
	maxScenarioEdges    = 400_000
	regionEdgeCount     = 200
	edgesPerHotEdge     = 100
	hotPacketRate       = 3e6
	quietPacketRate     = 3000
	quietRateSigma      = 0.7
	regionalShare       = 0.8
	regionsPerHotRegion = 4

	// Standard deviations of the relative noise on an edge's rate.
	epochNoise  = 0.015
	driftNoise  = 0.02
	regionNoise = 0.01
	stepNoise   = 0.02
	// driftEpochCount is the epochs between independent values of an edge's drift.
	driftEpochCount = 6
)

var regionNames = [...]string{
	"fra", "iad", "sin", "lhr", "nrt", "ams", "sjc", "gru", "syd", "bom",
	"cdg", "ord", "hkg", "jnb", "mad", "dfw", "icn", "waw", "scl", "dxb",
}

// fleetShape describes the edges of a scenario. The zero value is DefaultEdgeCount hot and quiet edges.
type fleetShape struct {
	edgeCount, regionCount, customerCount int
	// hasSkewedRegions selects the region sizes of Global, and not equal ones.
	hasSkewedRegions bool
	hasNoHotEdges    bool
	// If meanRate is positive, all edges' base rates are log-normal with that mean, in packets
	// per second, and with rateSigma. They are then limited to hotPacketRate.
	meanRate, rateSigma float64
	// hasSessions selects client sessions for the base rate, and not independent draws.
	hasSessions bool
	// scalesSessions makes the sessions carry any rate above the base rate too.
	scalesSessions bool
}

// fleet is the source of a scenario.
type fleet struct {
	scenario *scenario
	shape    fleetShape
	seed     uint64
	edges    []fleetEdge
	// regionSizes holds each region's edge count. The first hotRegionCount regions have hot edges.
	regionSizes    []int
	hotRegionCount int
	// baseRate is the sum of the edges' base rates.
	baseRate float64
	// events and floods are those of the random scenario.
	events, floods []loadEvent

	model    *fieldModel
	regional []*population
	global   *population
	event    *population
}

type fleetEdge struct {
	index, region, indexInRegion int
	// baseRate is the packets per second of the steady scenario, before noise.
	baseRate float64
	// The clients of the edge's sessions are in prefixCount prefixes, with IDs from firstPrefixID.
	firstPrefixID, prefixCount uint64
}

func newScenarioWorkload(spec Spec) (*Workload, error) {
	selected, err := findScenario(spec.Scenario)
	if err != nil {
		return nil, err
	}
	shape := selected.shape
	if selected.name == Random {
		shape = drawRandomFleet(spec.Seed)
	}
	shape.edgeCount = cmp.Or(spec.EdgeCount, shape.edgeCount, DefaultEdgeCount)
	if shape.edgeCount < 1 || shape.edgeCount > maxScenarioEdges {
		return nil, fmt.Errorf("edge count %d is outside [1, %d]", shape.edgeCount, maxScenarioEdges)
	}
	if shape.regionCount = cmp.Or(spec.RegionCount, shape.chooseRegionCount()); shape.regionCount < 1 || shape.regionCount > shape.edgeCount {
		return nil, fmt.Errorf("region count %d is outside [1, %d], because a region needs an edge", shape.regionCount, shape.edgeCount)
	}
	if shape.customerCount = cmp.Or(spec.CustomerCount, shape.chooseCustomerCount()); shape.customerCount < minCustomerCount || shape.customerCount > maxCustomerCount {
		return nil, fmt.Errorf("customer count %d is outside [%d, %d]", shape.customerCount, minCustomerCount, maxCustomerCount)
	}
	f := newFleet(selected, shape, spec.Seed)
	if selected.name == Random {
		f.drawRandomEvents()
	}
	workload := &Workload{
		EpochCount:     selected.epochCount,
		MaxPacketBytes: traffic.FullFrameBytes,
		Watches:        selected.watches,
		seed:           spec.Seed,
		source:         f,
	}
	for _, edge := range f.edges {
		region := regionNames[edge.region%len(regionNames)]
		if edge.region >= len(regionNames) {
			region += fmt.Sprint(edge.region/len(regionNames) + 1)
		}
		name := fmt.Sprintf("%s-%03d", region, edge.indexInRegion+1)
		workload.Edges = append(workload.Edges, traffic.Edge{ID: traffic.EdgeID(edge.index + 1), Name: name, Region: region})
	}
	for id := range shape.customerCount {
		workload.Customers = append(workload.Customers, fmt.Sprintf("customer-%05d", id+1))
	}
	for _, watch := range selected.watches {
		workload.Customers = append(workload.Customers, watch.Key)
	}
	workload.isFloodedEverywhere = strings.Contains(selected.name, FloodAll)
	if selected.hasPrefixWatches {
		workload.Watches = f.listPrefixWatches()
	}
	if spec.HasEgress && selected.hasEgress {
		workload.addEgress(sessionReplies{f})
	}
	return workload, nil
}

// newFleet keeps the mean rate per edge and the hot edges' share of it at every size.
func newFleet(selected *scenario, shape fleetShape, seed uint64) *fleet {
	edgeCount, regionCount := shape.edgeCount, shape.regionCount
	f := &fleet{
		scenario:       selected,
		shape:          shape,
		seed:           seed,
		hotRegionCount: max(regionCount/regionsPerHotRegion, 1),
		model:          newFieldModel(seed, regionCount, shape.customerCount),
		regionSizes:    shape.listRegionSizes(),
	}

	hotCount := (edgeCount + edgesPerHotEdge - 1) / edgesPerHotEdge
	hotRate := hotPacketRate * float64(edgeCount) / float64(edgesPerHotEdge*hotCount)
	regionFlows := newZipf(regionPrefixCount, regionFlowCount)
	for region, size := range f.regionSizes {
		firstIndex := len(f.edges)
		for indexInRegion := range size {
			index := firstIndex + indexInRegion
			exponent := quietRateSigma*toNormal(hashValues(seed, saltBaseRate, index)) - quietRateSigma*quietRateSigma/2
			f.edges = append(f.edges, fleetEdge{
				index:         index,
				region:        region,
				indexInRegion: indexInRegion,
				baseRate:      quietPacketRate * math.Exp(exponent),
			})
		}
		if region < f.hotRegionCount && !shape.hasNoHotEdges {
			// Hot edges have different indexes in different regions, which spreads them over strided slices.
			for ordinal := region * hotCount / f.hotRegionCount; ordinal < (region+1)*hotCount/f.hotRegionCount; ordinal++ {
				edge := &f.edges[firstIndex+ordinal%size]
				edge.baseRate = hotRate
			}
		}
		f.regional = append(f.regional, f.model.newRegionPopulation(hashValues(seed, saltPopulation, region), regionFlows, region))
	}
	if shape.hasSkewedRegions {
		f.assignStratifiedRates()
	} else if shape.meanRate > 0 {
		f.drawLogNormalRates()
	}
	var nextPrefixID uint64
	for index := range f.edges {
		edge := &f.edges[index]
		f.baseRate += edge.baseRate
		edge.firstPrefixID = nextPrefixID
		edge.prefixCount = max(uint64(edge.baseRate/packetRatePerPrefix), minEdgePrefixCount)
		nextPrefixID += edge.prefixCount
	}
	f.global = f.model.newGlobalPopulation(hashValues(seed, saltPopulation, -1))
	if selected.newEventPopulation != nil {
		f.event = selected.newEventPopulation(f.model, hashValues(seed, saltPopulation, -2))
	}
	return f
}

// drawLogNormalRates replaces the edges' base rates. It scales the draws so that their mean is exact at any fleet size.
func (f *fleet) drawLogNormalRates() {
	for index := range f.edges {
		f.edges[index].baseRate = math.Exp(f.shape.rateSigma * toNormal(hashValues(f.seed, saltBaseRate, index)))
	}
	f.scaleToMeanRate()
}

// scaleToMeanRate multiplies the base rates to a mean of meanRate, and then limits them to hotPacketRate.
func (f *fleet) scaleToMeanRate() {
	var sum float64
	for index := range f.edges {
		sum += f.edges[index].baseRate
	}
	for index := range f.edges {
		edge := &f.edges[index]
		edge.baseRate = min(edge.baseRate/sum*f.shape.meanRate*float64(len(f.edges)), hotPacketRate)
	}
}

// computeStepTime returns the time, in seconds, that is stepCount steps into epoch.
func computeStepTime(epoch int, stepCount float64) float64 {
	return (float64(epoch*StepCount) + stepCount) * StepDuration.Seconds()
}

// findQuietRegion returns the regions without hot edges in turn, from the last one.
func (f *fleet) findQuietRegion(ordinal int) int {
	regionCount := len(f.regionSizes)
	return regionCount - 1 - ordinal%max(regionCount-f.hotRegionCount, 1)
}

// drawNoiseFactor returns the ratio of an edge's rate in epoch to its noiseless rate.
func (f *fleet) drawNoiseFactor(edge *fleetEdge, epoch int) float64 {
	knot, fraction := math.Modf(float64(epoch+edge.index)/driftEpochCount + 1<<20)
	drift := (1-fraction)*toNormal(hashValues(f.seed, saltDrift, edge.index, int(knot))) +
		fraction*toNormal(hashValues(f.seed, saltDrift, edge.index, int(knot)+1))
	return 1 + driftNoise*drift +
		epochNoise*toNormal(hashValues(f.seed, saltEpochNoise, edge.index, epoch)) +
		regionNoise*toNormal(hashValues(f.seed, saltRegionNoise, edge.region, epoch))
}

func (f *fleet) buildStreams(edgeIndex, epoch int) (counts stepCounts, streams *edgeStreams) {
	edge := &f.edges[edgeIndex]
	noiseFactor := f.drawNoiseFactor(edge, epoch)
	stepHash := hashValues(f.seed, saltStepNoise, edgeIndex, epoch)
	var ordinaryCount, eventCount float64
	for step := range StepCount {
		seconds := computeStepTime(epoch, float64(step)+0.5)
		stepHash = mixBits(stepHash)
		scale := StepDuration.Seconds() * noiseFactor * (1 + stepNoise*math.Sqrt(3)*toUniform(stepHash))
		rate := f.scenario.rate(f, edge, seconds)
		if f.shape.hasSessions {
			rate -= f.limitSessionRate(edge, rate)
		}
		ordinaryCount += scale * rate
		if f.event != nil {
			eventCount += scale * f.scenario.eventRate(f, edge, seconds)
		}
		counts[step+1] = uint64(math.Round(ordinaryCount) + math.Round(eventCount))
	}
	regionalCount := uint64(regionalShare * ordinaryCount)
	streamCounts := [...]uint64{regionalCount, uint64(math.Round(ordinaryCount)) - regionalCount, uint64(math.Round(eventCount))}
	streams = &edgeStreams{model: f.model, epoch: epoch}
	for index, population := range [...]*population{f.regional[edge.region], f.global, f.event} {
		if streamCounts[index] > 0 {
			streams.streams[index] = newStream(population, streamCounts[index], hashValues(f.seed, saltPhase, edgeIndex, epoch, index))
		}
	}
	return counts, streams
}

func (f *fleet) buildEdgeEpoch(edgeIndex, epoch int) (stepCounts, flowIndex) {
	counts, streams := f.buildStreams(edgeIndex, epoch)
	if !f.shape.hasSessions {
		return counts, streams
	}
	sessions := f.buildSessions(&f.edges[edgeIndex], epoch, &counts, streams)
	return counts, sessions
}

func (f *fleet) visitFlows(edgeIndexes []int, epoch, partition, partitionCount int, visit func(*traffic.Sample, Count)) {
	streamsByPopulation := map[*population][]stream{}
	for position, edgeIndex := range edgeIndexes {
		counts, edge := f.buildStreams(edgeIndex, epoch)
		if f.shape.hasSessions && position%partitionCount == partition {
			f.buildSessions(&f.edges[edgeIndex], epoch, &counts, edge).visitFlows(visit)
		}
		for _, s := range edge.streams {
			if s.count > 0 {
				streamsByPopulation[s.population] = append(streamsByPopulation[s.population], s)
			}
		}
	}
	var sums []Count
	var fields traffic.Sample
	for population, streams := range streamsByPopulation {
		for tierIndex := partition; tierIndex < len(population.tiers); tierIndex += partitionCount {
			t := &population.tiers[tierIndex]
			sums = visitTier(f.model, streams, t, sums, func(flow uint64, count Count) {
				rank, hash := population.identify(t, flow, epoch)
				population.setFields(&fields, rank, hash, t.class)
				visit(&fields, count)
			})
		}
	}
}
