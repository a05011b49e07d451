package workload

import (
	"math"
	"math/rand/v2"
	"time"
)

// This file generates the rates of customers over weeks, to test baselines. docs/internals/baselines.md states the model.

const (
	// WeekStep is the resolution of a customer's usual rate. Events and noise change with every epoch.
	WeekStep = 5 * time.Minute
	// AttackFactor is the rate under attack, as a multiple of the rate without it.
	AttackFactor = 10
	day          = 24 * time.Hour
	// The events of 10,000 customers in a day.
	launchesPerDay, attacksPerDay = 20, 200
)

// Event multiplies a customer's rate from Start to End, which count from a Monday's midnight.
type Event struct {
	Start, End time.Duration
	Factor     float64
	Kind       EventKind
	// ramp is how long a launch takes to reach Factor. It then falls back until End.
	ramp time.Duration
}

// EventKind is the cause of an Event.
type EventKind int

// The kinds.
const (
	DailyJob EventKind = iota
	Launch
	Attack
)

// ComputeFactor returns the mean factor of e in the time length from start.
func (e *Event) ComputeFactor(start, length time.Duration) float64 {
	if start+length <= e.Start || start >= e.End {
		return 1
	}
	share, middle := float64(min(start+length, e.End)-max(start, e.Start))/float64(length), start+length/2
	if e.Kind == Launch {
		share = max(0, min(float64(middle-e.Start)/float64(e.ramp), float64(e.End-middle)/float64(e.End-e.Start-e.ramp)))
	}
	return 1 + (e.Factor-1)*share
}

// WeekCustomer is the traffic of one customer.
type WeekCustomer struct {
	// Rates has the packets per second at the start of each WeekStep, without Events.
	Rates  []float32
	Events []Event
	// Noise is the standard deviation of the logarithm of an epoch's rate.
	Noise float64
}

// ComputeRate interpolates Rates.
func (c *WeekCustomer) ComputeRate(at time.Duration) float64 {
	step, share := at/WeekStep, float64(at%WeekStep)/float64(WeekStep)
	return float64(c.Rates[step])*(1-share) + float64(c.Rates[step+1])*share
}

// NewWeekCustomers returns customers of descending size. Their sizes have the same range for any count.
func NewWeekCustomers(seed uint64, count, dayCount int) []WeekCustomer {
	customers := make([]WeekCustomer, count)
	for index := range customers {
		random := rand.New(rand.NewPCG(seed, uint64(index)))
		customers[index] = newWeekCustomer(random, 3e6/(1+float64(index)*10_000/float64(count)), dayCount)
	}
	return customers
}

func newWeekCustomer(random *rand.Rand, meanRate float64, dayCount int) WeekCustomer {
	drawLogUniform := func(low, high float64) float64 { return low * math.Pow(high/low, random.Float64()) }
	drawDuration := func(low, high time.Duration) time.Duration {
		return time.Duration(drawLogUniform(float64(low), float64(high)))
	}
	c := WeekCustomer{Rates: make([]float32, time.Duration(dayCount)*day/WeekStep+1), Noise: drawLogUniform(0.05, 0.3)}
	amplitude, peakTime, weekendFactor := math.Log(drawLogUniform(1.5, 8))/2, time.Duration(random.Int64N(int64(day))), 1.0
	if random.Float64() < 0.3 {
		weekendFactor = drawLogUniform(0.3, 0.7)
	}
	// The level drifts by 25%, and forgets its past in two hours.
	const driftDeviation = 0.25
	memory, drift := math.Exp(-float64(WeekStep)/float64(2*time.Hour)), driftDeviation*random.NormFloat64()
	for step := range c.Rates {
		at := time.Duration(step) * WeekStep
		phase := 2 * math.Pi * float64(at-peakTime) / float64(day)
		drift = memory*drift + driftDeviation*math.Sqrt(1-memory*memory)*random.NormFloat64()
		rate := meanRate * math.Exp(amplitude*(math.Cos(phase)+0.25*math.Sin(2*phase))+drift)
		// The customer's day begins 12 hours before its peak.
		if (at-peakTime+7*day+day/2)/day%7 >= 5 {
			rate *= weekendFactor
		}
		c.Rates[step] = float32(rate)
	}
	hasJob, skipsWeekend := random.Float64() < 0.03, random.Float64() < 0.5
	jobTime, jobLength, jobFactor := time.Duration(random.Int64N(int64(day))), drawDuration(10*time.Minute, time.Hour), drawLogUniform(3, 15)
	for dayIndex := range dayCount {
		midnight := time.Duration(dayIndex) * day
		if hasJob && (!skipsWeekend || dayIndex%7 < 5) {
			start := midnight + jobTime + time.Duration(random.Int64N(int64(2*time.Minute)))
			c.Events = append(c.Events, Event{Start: start, End: start + jobLength, Factor: jobFactor, Kind: DailyJob})
		}
		if start := midnight + time.Duration(random.Int64N(int64(day))); random.IntN(10_000) < launchesPerDay {
			ramp := drawDuration(2*time.Minute, 2*time.Hour)
			c.Events = append(c.Events, Event{Start: start, End: start + ramp + drawDuration(2*time.Hour, day), Factor: drawLogUniform(1.5, 10), Kind: Launch, ramp: ramp})
		}
		// A quarter of the attacks return.
		start := midnight + time.Duration(random.Int64N(int64(day)))
		for isAttacked := random.IntN(10_000) < attacksPerDay; isAttacked; isAttacked = random.Float64() < 0.25 {
			end := start + drawDuration(30*time.Second, 3*time.Hour)
			c.Events = append(c.Events, Event{Start: start, End: end, Factor: AttackFactor, Kind: Attack})
			start = end + drawDuration(time.Minute, 2*time.Hour)
		}
	}
	return c
}
