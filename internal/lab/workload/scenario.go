package workload

import (
	"fmt"
	"math"
	"strings"

	"github.com/rivermark/sketchmon/internal/contract"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// The scenarios that other packages name.
const (
	Steady              = "steady"
	FlashCrowd          = "flash-crowd"
	RecurringFlashCrowd = "recurring-flash-crowd"
	Clients             = "clients"
	ClientsFlashCrowd   = "clients-flash-crowd"
	Outage              = "outage"
	Pulses              = "pulses"
	Reflection          = "reflection"
	FloodAll            = "flood-all"
	// FloodAllKeys adds watched prefixes and new ones to FloodAll.
	FloodAllKeys = "flood-all-keys"
	// Global is the fleet of a worldwide content network.
	Global = "global"
	// Random draws the fleet and its events from the seed.
	Random = "random"
)

// Times are in seconds from the start of epoch 0.
const (
	// eventStart is in the middle of epoch 4, after four steady epochs.
	eventStart   = 44
	eventEnd     = eventStart + 60
	rampDuration = 3
	// recurrencePeriod separates the starts of recurring flash crowds.
	recurrencePeriod = 180
	// burstPeriod is no multiple of an epoch, so bursts fall at different offsets in it.
	burstPeriod   = 23
	burstDuration = 5
)

const (
	flashCrowdShare  = 0.6
	burstShare       = 0.2
	floodShare       = 0.25
	floodedCustomer  = 100
	watchedRate      = 200
	watchedEdgeCount = 20
	// globalFloodFactor raises the flood of FloodAll to 14 G packets/s on all edges of Global.
	globalFloodFactor = 1.4
)

// rateFunction returns an edge's packets per second, before noise, at a time in seconds.
type rateFunction func(f *fleet, edge *fleetEdge, seconds float64) float64

type scenario struct {
	name       string
	epochCount int
	shape      fleetShape
	// hasEgress adds a reply to each session.
	hasEgress bool
	// rate is the packets drawn from the regional and global populations. In a fleet with
	// sessions, those carry the part of it that limitSessionRate returns.
	rate rateFunction
	// eventRate is further packets, drawn from the result of newEventPopulation.
	eventRate          rateFunction
	newEventPopulation func(model *fieldModel, key uint64) *population
	// watches name customers that follow the ordinary ones.
	watches []contract.Watch
	// hasPrefixWatches adds the result of listPrefixWatches.
	hasPrefixWatches bool
}

// clientsShape has the mean load of the other scenarios, on edges of every size.
var clientsShape = fleetShape{meanRate: 33_000, rateSigma: 2, hasSessions: true}

var globalShape = fleetShape{edgeCount: globalEdgeCount, hasSkewedRegions: true, meanRate: 150_000, rateSigma: 2, hasSessions: true}

var scenarios = []scenario{
	{name: Steady, epochCount: 8, rate: getSteadyRate},
	{name: FlashCrowd, epochCount: 14, rate: func(f *fleet, edge *fleetEdge, seconds float64) float64 {
		return f.computeFlashCrowdRate(edge, f.findQuietRegion(0), seconds)
	}},
	{name: RecurringFlashCrowd, epochCount: 32, rate: computeRecurringFlashCrowdRate},
	{name: Clients, epochCount: 12, shape: clientsShape, hasEgress: true, rate: getSteadyRate},
	{name: "live-event", epochCount: 22, shape: streamingShape, hasEgress: true, rate: computeLiveEventRate},
	{name: "segments", epochCount: 12, shape: streamingShape, hasEgress: true, rate: computeSegmentRate},
	{name: ClientsFlashCrowd, epochCount: 32, shape: clientsShape, rate: computeRecurringFlashCrowdRate},
	{name: "clients-outage", epochCount: 16, shape: clientsShape, rate: computeOutageRate},
	{name: Outage, epochCount: 16, rate: computeOutageRate},
	{name: Pulses, epochCount: 19, rate: computePulseRate},
	{name: "no-hot-edges", epochCount: 8, rate: getSteadyRate, shape: fleetShape{hasNoHotEdges: true}},
	{name: "ten-times", epochCount: 8, rate: func(_ *fleet, edge *fleetEdge, _ float64) float64 { return 10 * edge.baseRate }},
	{name: "bursts", epochCount: 16, rate: computeBurstRate},
	{name: "falling", epochCount: 14, rate: computeFallingRate},
	{name: "idle-edges", epochCount: 14, rate: computeIdleEdgeRate},
	{name: "flood", epochCount: 14, rate: getSteadyRate, eventRate: computeFloodRate, newEventPopulation: newFloodPopulation},
	{name: FloodAll, epochCount: 10, rate: getSteadyRate, eventRate: computeFloodAllRate, newEventPopulation: newFloodPopulation},
	{
		name: FloodAllKeys, epochCount: 10, rate: getSteadyRate, eventRate: computeFloodAllRate,
		newEventPopulation: newFloodKeysPopulation, hasPrefixWatches: true,
	},
	{
		name: "clients-flood-all", epochCount: 10, shape: clientsShape, rate: getSteadyRate,
		eventRate: computeFloodAllRate, newEventPopulation: newFloodPopulation,
	},
	{name: Global, epochCount: 12, shape: globalShape, hasEgress: true, rate: getSteadyRate},
	{
		name: "global-flood-all", epochCount: 10, shape: globalShape, hasEgress: true, rate: getSteadyRate,
		eventRate: func(f *fleet, edge *fleetEdge, seconds float64) float64 {
			return globalFloodFactor * computeFloodAllRate(f, edge, seconds)
		},
		newEventPopulation: newFloodPopulation,
	},
	{name: Reflection, epochCount: 8, rate: getSteadyRate, eventRate: computeReflectionRate, newEventPopulation: newReflectionPopulation},
	{
		name: Random, epochCount: randomEpochCount, newEventPopulation: newFloodPopulation,
		rate: func(f *fleet, edge *fleetEdge, seconds float64) float64 {
			return applyEvents(f.events, edge, seconds, edge.baseRate)
		},
		eventRate: func(f *fleet, edge *fleetEdge, seconds float64) float64 {
			return applyEvents(f.floods, edge, seconds, 0)
		},
	},
	newSparseScenario("sparse", false),
	newSparseScenario("sparse-spread", true),
}

// newSparseScenario adds a watched customer on a few quiet edges. They are the fleet's last edges, which
// share a region and so its surge budget, or else are spread evenly over the regions without hot edges.
func newSparseScenario(name string, isSpread bool) scenario {
	return scenario{
		name:       name,
		epochCount: 10,
		rate:       getSteadyRate,
		watches:    []contract.Watch{{Dimension: traffic.Customer, Key: "watched", RelativeError: 0.1, MinPackets: 1000}},
		newEventPopulation: func(model *fieldModel, key uint64) *population {
			return model.newCustomerPopulation(key, model.customerCount+1)
		},
		eventRate: func(f *fleet, edge *fleetEdge, _ float64) float64 {
			edgeCount := min(watchedEdgeCount, (len(f.edges)+1)/2)
			stride := 1
			if isSpread {
				stride = max(len(f.edges)*2/3/edgeCount, 1)
			}
			if distance := len(f.edges) - 1 - edge.index; distance%stride != 0 || distance/stride >= edgeCount {
				return 0
			}
			return watchedRate / float64(edgeCount)
		},
	}
}

// ScenarioNames lists the values of Spec.Scenario.
func ScenarioNames() (names []string) {
	for _, scenario := range scenarios {
		names = append(names, scenario.name)
	}
	return names
}

func findScenario(name string) (*scenario, error) {
	for index := range scenarios {
		if scenarios[index].name == name {
			return &scenarios[index], nil
		}
	}
	return nil, fmt.Errorf("scenario %q is not one of %s", name, strings.Join(ScenarioNames(), ", "))
}

// computeRampLevel rises from 0 to 1 in the rampDuration after start.
func computeRampLevel(seconds, start float64) float64 {
	return min(max((seconds-start)/rampDuration, 0), 1)
}

// computeEventLevel is 1 from eventStart to eventEnd, with a ramp after each.
func computeEventLevel(seconds float64) float64 {
	return computeRampLevel(seconds, eventStart) - computeRampLevel(seconds, eventEnd)
}

// spreadOverRegion returns edge's part of a share of the fleet's base rate that is spread evenly over region.
func (f *fleet) spreadOverRegion(edge *fleetEdge, region int, share float64) float64 {
	if edge.region != region {
		return 0
	}
	return share * f.baseRate / float64(f.regionSizes[region])
}

func getSteadyRate(_ *fleet, edge *fleetEdge, _ float64) float64 { return edge.baseRate }

func (f *fleet) computeFlashCrowdRate(edge *fleetEdge, region int, seconds float64) float64 {
	movedShare := flashCrowdShare * computeEventLevel(seconds)
	return (1-movedShare)*edge.baseRate + f.spreadOverRegion(edge, region, movedShare)
}

func computeRecurringFlashCrowdRate(f *fleet, edge *fleetEdge, seconds float64) float64 {
	cycle := max(int(seconds/recurrencePeriod), 0)
	return f.computeFlashCrowdRate(edge, f.findQuietRegion(cycle), seconds-float64(cycle)*recurrencePeriod)
}

// computeBurstRate adds repeated bursts, without a ramp, to one quiet region.
func computeBurstRate(f *fleet, edge *fleetEdge, seconds float64) float64 {
	if seconds < eventStart || math.Mod(seconds-eventStart, burstPeriod) >= burstDuration {
		return edge.baseRate
	}
	return edge.baseRate + f.spreadOverRegion(edge, f.findQuietRegion(0), burstShare)
}

// computeFallingRate drops every edge to half within a ramp, and then by 10% an epoch to a tenth.
func computeFallingRate(_ *fleet, edge *fleetEdge, seconds float64) float64 {
	decay := math.Pow(0.9, max(seconds-eventStart, 0)/traffic.EpochDuration.Seconds())
	return edge.baseRate * max((1-computeRampLevel(seconds, eventStart)/2)*decay, 0.1)
}

// computeIdleEdgeRate keeps a tenth of the edges idle. Another tenth receive their first packets
// at eventStart, and another tenth are idle from eventStart to eventEnd.
func computeIdleEdgeRate(_ *fleet, edge *fleetEdge, seconds float64) float64 {
	switch edge.index % 10 {
	case 1:
		return edge.baseRate * computeRampLevel(seconds, eventStart)
	case 2:
		return edge.baseRate * (1 - computeEventLevel(seconds))
	case 3:
		return 0
	default:
		return edge.baseRate
	}
}

// computeFloodRate spreads a flood over one quiet region, and drives one edge of another to a hot edge's rate.
func computeFloodRate(f *fleet, edge *fleetEdge, seconds float64) float64 {
	rate := f.spreadOverRegion(edge, f.findQuietRegion(0), floodShare)
	if edge.region == f.findQuietRegion(1) && edge.indexInRegion == 0 {
		rate += min(hotPacketRate, f.baseRate)
	}
	return rate * computeEventLevel(seconds)
}
