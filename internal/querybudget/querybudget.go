// Package querybudget limits the processor time of clients' queries while a coordinator needs it for summaries.
//
// The Go scheduler has no priorities, and a query's cost is not known in advance. So each query is charged for the time
// that it has computed, and the next one of its class waits until that debt is repaid. With 0.5 cores and one busy
// class, a merge of 2 s delays the next for about 4 s, and other classes not at all. The time is wall time, so queries get less on a
// machine whose cores are contended. Every function ignores a context without a Budget and a class, such as an alert's.
// See journal/query-budget.md.
package querybudget

import (
	"context"
	"sync"
	"time"

	"github.com/rivermark/sketchmon/internal/wait"
)

const (
	// maxCredit is what an idle class may spend at once.
	maxCredit = 200 * time.Millisecond
	// maxRepaymentTime limits the debt that running queries add, and so the wait of the next one.
	maxRepaymentTime = 5 * time.Second
	// A waiting query checks its class's debt, and whether the limit still applies, within these intervals.
	minPollInterval, maxPollInterval = time.Millisecond, 20 * time.Millisecond
)

// Budget divides a number of cores equally among the classes that use any. It is safe for concurrent use.
type Budget struct {
	findCores func() (coreCount float64, isLimited bool)

	// mutex protects the fields below, and those of each class.
	mutex      sync.Mutex
	classes    map[string]*class
	refilledAt time.Time
}

type class struct {
	budget *Budget
	// credit is at most maxCredit, and negative in debt.
	credit time.Duration
	// turn has an element while a query waits for credit. The others wait for it in order.
	turn chan struct{}
	// runningCount stopwatches have run since chargedAt. At most maxChargedCount of them are charged.
	runningCount, maxChargedCount int
	chargedAt                     time.Time
}

// New returns a budget that applies whenever findCores reports isLimited. coreCount must then be positive.
func New(findCores func() (coreCount float64, isLimited bool)) *Budget {
	return &Budget{findCores: findCores, classes: map[string]*class{}}
}

type (
	budgetKey    struct{}
	classKey     struct{}
	stopwatchKey struct{}
)

// Attach returns a context in which WithClass selects a class of b.
func (b *Budget) Attach(ctx context.Context) context.Context {
	return context.WithValue(ctx, budgetKey{}, b)
}

// Detach returns a context for work that many queries share, and that none is charged for.
func Detach(ctx context.Context) context.Context {
	for _, key := range []any{budgetKey{}, classKey{}, stopwatchKey{}} {
		ctx = context.WithValue(ctx, key, nil)
	}
	return ctx
}

// WithClass returns a context whose work the class with the given name pays for. Names must be from a fixed set.
// At most maxChargedCount of its queries are charged for the same time, since a hundred that wait for one merge do not repeat it.
func WithClass(ctx context.Context, name string, maxChargedCount int) context.Context {
	b, isAttached := ctx.Value(budgetKey{}).(*Budget)
	if !isAttached {
		return ctx
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.classes[name] == nil {
		b.classes[name] = &class{budget: b, credit: maxCredit, turn: make(chan struct{}, 1), maxChargedCount: maxChargedCount}
	}
	return context.WithValue(ctx, classKey{}, b.classes[name])
}

// IsAttached reports whether the work of ctx is a client's query.
func IsAttached(ctx context.Context) bool { return ctx.Value(budgetKey{}) != nil }

// Wait returns nil once the class of ctx has no debt or the limit has ended, and otherwise the error of ctx.
func Wait(ctx context.Context) error {
	c, hasClass := ctx.Value(classKey{}).(*class)
	if !hasClass || len(c.turn) == 0 && c.spend(0) == 0 {
		return nil
	}
	select {
	case c.turn <- struct{}{}:
		defer func() { <-c.turn }()
	case <-ctx.Done():
		return ctx.Err()
	}
	for debt := c.spend(0); debt > 0; debt = c.spend(0) {
		if !wait.Sleep(ctx, min(max(debt, minPollInterval), maxPollInterval)) {
			return ctx.Err()
		}
	}
	return nil
}

// LimitDebt is for a query that is about to compute a further part, such as a step of a series. It returns nil once the class
// of ctx would repay its debt within maxRepaymentTime if it had all the cores, and otherwise the error of ctx.
func LimitDebt(ctx context.Context) error {
	for c, hasClass := ctx.Value(classKey{}).(*class); hasClass; {
		debt := c.spend(0)
		if debt == 0 {
			break
		}
		if coreCount, _ := c.budget.findCores(); debt.Seconds() <= coreCount*maxRepaymentTime.Seconds() {
			break
		} else if !wait.Sleep(ctx, maxPollInterval) {
			return ctx.Err()
		}
	}
	return nil
}

// HasDebt reports whether Wait would wait.
func HasDebt(ctx context.Context) bool {
	c, hasClass := ctx.Value(classKey{}).(*class)
	return hasClass && c.spend(0) > 0
}

// Charge adds cost to the debt of the class of ctx.
func Charge(ctx context.Context, cost time.Duration) {
	if c, hasClass := ctx.Value(classKey{}).(*class); hasClass {
		c.spend(cost)
	}
}

// spend subtracts cost from the credit, and returns the debt. Without a limit, it does nothing and returns 0.
func (c *class) spend(cost time.Duration) (debt time.Duration) {
	b := c.budget
	coreCount, isLimited := b.findCores()
	if !isLimited {
		return 0
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if now := time.Now(); now.Sub(b.refilledAt) >= minPollInterval {
		b.refill(time.Duration(coreCount * float64(min(now.Sub(b.refilledAt), time.Hour))))
		b.refilledAt = now
	}
	c.credit -= cost
	return max(-c.credit, 0)
}

// refill divides amount among the classes below maxCredit. What one cannot take goes to the others. b.mutex must be held.
func (b *Budget) refill(amount time.Duration) {
	for range len(b.classes) {
		var busyCount time.Duration
		for _, c := range b.classes {
			if c.credit < maxCredit {
				busyCount++
			}
		}
		if busyCount == 0 || amount < busyCount {
			return
		}
		share := amount / busyCount
		for _, c := range b.classes {
			added := min(share, maxCredit-c.credit)
			c.credit += added
			amount -= added
		}
	}
}

// addRunning charges the stopwatches that have run until now, and then adds delta to their number.
func (c *class) addRunning(delta int) {
	c.budget.mutex.Lock()
	now := time.Now()
	cost := now.Sub(c.chargedAt) * time.Duration(min(c.runningCount, c.maxChargedCount))
	c.runningCount, c.chargedAt = c.runningCount+delta, now
	c.budget.mutex.Unlock()
	if cost > 0 {
		c.spend(cost)
	}
}

// stopwatch runs while pauseCount is 0.
type stopwatch struct {
	class      *class
	mutex      sync.Mutex
	pauseCount int
}

// Measure charges the class of ctx for the time until stop, apart from what Pause excludes in the returned context.
// It charges nothing for work that starts without a limit.
func Measure(ctx context.Context) (_ context.Context, stop func()) {
	c, hasClass := ctx.Value(classKey{}).(*class)
	if !hasClass {
		return ctx, func() {}
	}
	if _, isLimited := c.budget.findCores(); !isLimited {
		return ctx, func() {}
	}
	c.addRunning(1)
	s := &stopwatch{class: c}
	return context.WithValue(ctx, stopwatchKey{}, s), s.pause
}

// Pause excludes the time until resume from the innermost Measure of ctx. Pauses may overlap.
func Pause(ctx context.Context) (resume func()) {
	s, isMeasured := ctx.Value(stopwatchKey{}).(*stopwatch)
	if !isMeasured {
		return func() {}
	}
	s.pause()
	return s.resume
}

func (s *stopwatch) pause() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.pauseCount++; s.pauseCount == 1 {
		s.class.addRunning(-1)
	}
}

func (s *stopwatch) resume() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.pauseCount--; s.pauseCount == 0 {
		s.class.addRunning(1)
	}
}
