package ebpf

import (
	"math"

	"github.com/rivermark/sketchmon/internal/edge/meter"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// versionLatched is VERSION_LATCHED of bpf/state.h.
const versionLatched = 1

// computeGapTable returns the probabilities that bpf/gaps.h describes.
func computeGapTable(probability float64) (table gapTable) {
	computeSkipProbability := func(digit int) float64 { return math.Exp(math.Ldexp(math.Log1p(-probability), digit)) }
	for digit := range table.Digits {
		skipProbability := computeSkipProbability(digit)
		table.Digits[digit] = uint64(math.Ldexp(skipProbability/(1+skipProbability), 63))
	}
	table.Overflow = uint64(math.Ldexp(computeSkipProbability(gapDigitCount), 63))
	return table
}

// prepareVersion fills the table that version does not use, and returns the version that selects it.
func (s *kernelSchedule) prepareVersion(version uint64, probability float64) uint64 {
	next := version&^versionLatched + 2
	s.Tables[next/2%2] = computeGapTable(probability)
	return next
}

// replaceProbability fails, and changes nothing, once the program has counted a packet of the epoch.
func (p *program) replaceProbability(epoch traffic.Epoch, probability float64) (isReplaced bool) {
	schedule := &p.settings.Schedules[computeEpochIndex(epoch)]
	version := schedule.Version.Load() &^ versionLatched
	return schedule.Version.CompareAndSwap(version, schedule.prepareVersion(version, probability))
}

// Schedule implements meter.Input.
func (c *Capture) Schedule(settings meter.Settings) {
	c.samples = settings.Samples
	state := &c.epochs[computeEpochIndex(settings.Epoch)]
	if !state.IsOpen || state.Epoch != settings.Epoch {
		c.openEpoch(state, settings)
	} else if c.now().Before(settings.Epoch.Start()) {
		c.replaceSettings(state, settings)
	}
}

func (c *Capture) openEpoch(state *epochState, settings meter.Settings) {
	*state = epochState{Epoch: settings.Epoch, IsOpen: true, Probability: settings.Probability}
	c.meter.Schedule(settings)
	index := computeEpochIndex(settings.Epoch)
	for _, a := range c.attachments {
		a.Baselines[index] = a.readCounters().Epochs[index]
		if settings.Balancers != nil {
			a.program.settings.HasBalancers = 1
		}
		// The program reads the version only after it has found the epoch.
		schedule := &a.program.settings.Schedules[index]
		schedule.Version.Store(schedule.prepareVersion(schedule.Version.Load(), settings.Probability))
		schedule.Epoch.Store(uint64(settings.Epoch))
	}
	// The first packets of an epoch that has begun were not counted.
	if !c.now().Before(settings.Epoch.Start()) && !settings.HasNoEarlierTraffic {
		state.Missing = traffic.ReasonPaused
	}
}

// replaceSettings keeps the previous settings if the epoch has a packet by now. The process can
// be descheduled past the boundary at any point, so the programs decide that, and not the clock.
func (c *Capture) replaceSettings(state *epochState, settings meter.Settings) {
	// The first sample fixes the meter's settings, so it must wait until they match the programs'.
	for _, a := range c.attachments {
		a.consumer.mutex.Lock()
		defer a.consumer.mutex.Unlock()
	}
	for index, a := range c.attachments {
		if a.program.replaceProbability(state.Epoch, settings.Probability) {
			continue
		}
		for _, changed := range c.attachments[:index] {
			if !changed.program.replaceProbability(state.Epoch, state.Probability) && settings.Probability != state.Probability {
				state.Missing = traffic.ReasonPaused // Two interfaces have begun at different rates.
			}
		}
		return
	}
	state.Probability = settings.Probability
	c.meter.Schedule(settings)
}
