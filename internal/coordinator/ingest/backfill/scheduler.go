// Package backfill decides which edges may send summaries from their spools. It grants credits by epoch, so that the
// epochs of a backlog become complete one after another, and history records each once. It knows no stream and no store.
package backfill

import (
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/internal/wait"
)

const (
	// CreditWindow and windowBytes limit the summaries that are granted and not yet acknowledged.
	CreditWindow = 2048
	windowBytes  = 16 << 20
	// One grant is at most maxGrantCount summaries and maxGrantBytes, or one larger summary. So that live summaries do not wait long
	// behind backfill, it has only what arrives in targetTransitTime at the rate of the last one, and at most twice that one's limit.
	maxGrantCount     = 16
	maxGrantBytes     = 2 << 20
	targetTransitTime = time.Second
	// An account is slow for slowDuration after its summaries have taken targetTransitTime each, or until it has the largest grant.
	slowDuration = time.Minute
	// grantTimeout returns a silent edge's credits to the window. They remain valid.
	grantTimeout = 3 * time.Second
	// transitTimeout is how long the next grant waits for a summary of the last. The edge may have none left.
	transitTimeout  = 30 * time.Second
	grantInterval   = 20 * time.Millisecond
	maxBacklogCount = 1 << 20
	// progressTimeout is how long other edges, and history, wait for an edge whose grants store nothing.
	progressTimeout = 10 * time.Second
	// gatheringTime is how long the edges that have connected wait for more, after their number has grown.
	// It exceeds the 4 s around each boundary in which no edge dials.
	gatheringTime = 5 * time.Second
)

// Account is the backfill state of one stream. Scheduler.mutex protects its unexported fields.
type Account struct {
	// SendCredits lets the edge send count further summaries. It must not block or call the Scheduler.
	SendCredits func(count int)

	// backlogCount is the summaries for which the edge asks, and creditCount those that it may send.
	backlogCount, creditCount int
	// pendingCount is the summaries of the last grant that are not yet acknowledged.
	pendingCount int
	// summaryBytes is the size of the last backfill summary, or 0.
	summaryBytes int
	// The last grant, at grantedAt, was of grantedCount summaries, of which transitCount have not arrived.
	grantedAt                  time.Time
	grantedCount, transitCount int
	// awaitedSince is the time of the last arrival, or of the first grant after it.
	awaitedSince time.Time
	// grantLimit is the summaries that the edge's link allows in one grant, or 0 before it is measured.
	grantLimit int
	// slowUntil is the end of slowDuration, or zero.
	slowUntil time.Time
	isQueued  bool
	// position follows the last epoch that was decided in the last such grant, or is 0 in a new backlog.
	// An edge sends its oldest summary first, so that is the epoch which its next credit stores.
	position traffic.Epoch
	// decidedCount is the summaries of this backlog that the edge need not send again.
	decidedCount int
	// undecidedSince is the time of the first grant after the last decision, or zero.
	undecidedSince time.Time
}

// Scheduler grants credits. Its zero value is not usable. It is safe for concurrent use.
type Scheduler struct {
	// hasWork holds an element if queue may have grown.
	hasWork chan struct{}
	// readClock is monotonic.
	readClock func() time.Time

	mutex sync.Mutex
	// queue has the accounts that wait for a grant, in the order of their last one.
	queue []*Account
	// grantTimes has the accounts with a grant in progress.
	grantTimes map[*Account]time.Time
	// The number of accounts was gatheredCount when it last grew or fell. They wait for more until gatheringEnd.
	gatheredCount int
	gatheringEnd  time.Time
}

// NewScheduler returns a scheduler that grants nothing until Run.
func NewScheduler() *Scheduler {
	return &Scheduler{hasWork: make(chan struct{}, 1), readClock: time.Now, grantTimes: map[*Account]time.Time{}}
}

// RequestCredits replaces the account's backlog.
func (s *Scheduler) RequestCredits(a *Account, backlogCount int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	a.backlogCount = min(backlogCount, maxBacklogCount)
	if _, isGranted := s.grantTimes[a]; !isGranted {
		s.endGrant(a)
	}
}

// CancelRequest drops the account's backlog and credits.
func (s *Scheduler) CancelRequest(a *Account) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	a.backlogCount, a.creditCount, a.transitCount = 0, 0, 0
	s.endGrant(a)
}

// ConsumeCredit reports whether the account had a credit for a summary of summaryBytes.
func (s *Scheduler) ConsumeCredit(a *Account, summaryBytes int) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if a.creditCount == 0 {
		return false
	}
	a.creditCount, a.summaryBytes, a.awaitedSince = a.creditCount-1, summaryBytes, s.readClock()
	if a.transitCount == 1 {
		transitTime := max(a.awaitedSince.Sub(a.grantedAt), time.Millisecond)
		measuredCount := int(math.Ceil(float64(a.grantedCount) * targetTransitTime.Seconds() / transitTime.Seconds()))
		a.grantLimit = min(measuredCount, 2*max(a.grantLimit, 1), maxGrantCount)
		if measuredCount == 1 {
			a.slowUntil = a.awaitedSince.Add(slowDuration)
		} else if a.grantLimit == maxGrantCount {
			a.slowUntil = time.Time{}
		}
	}
	a.transitCount = max(a.transitCount-1, 0)
	return true
}

// CompleteSummary records the acknowledgement of a summary that spent a credit. isDecided is false if the edge must send it again.
func (s *Scheduler) CompleteSummary(a *Account, epoch traffic.Epoch, isDecided bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if isDecided {
		// The summaries of one grant can commit in any order.
		if !a.undecidedSince.IsZero() || epoch >= a.position {
			a.position = epoch + 1
		}
		a.decidedCount, a.undecidedSince = a.decidedCount+1, time.Time{}
	}
	if a.pendingCount--; a.pendingCount <= 0 {
		s.endGrant(a)
	}
}

func (s *Scheduler) endGrant(a *Account) {
	delete(s.grantTimes, a)
	a.pendingCount = 0
	if a.backlogCount == 0 {
		a.position, a.decidedCount, a.undecidedSince = 0, 0, time.Time{}
	} else if !a.isQueued {
		a.isQueued = true
		s.queue = append(s.queue, a)
		wait.SendSignal(s.hasWork)
	}
}

// visitAccounts visits each account that has a backlog or a grant, once.
func (s *Scheduler) visitAccounts(visit func(*Account)) {
	for _, a := range s.queue {
		visit(a)
	}
	for a := range s.grantTimes {
		visit(a)
	}
}

// CountBacklog returns the number of summaries that edges have asked to send.
func (s *Scheduler) CountBacklog() (summaryCount int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.visitAccounts(func(a *Account) { summaryCount += a.backlogCount + a.pendingCount })
	return summaryCount
}

// ListSpans returns the epochs that each group of edges is delivering, in ascending order.
func (s *Scheduler) ListSpans() (spans []Span) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, g := range s.listGroups(s.readClock()) {
		spans = append(spans, g.Span)
	}
	return spans
}

// Run grants credits until ctx ends, except while isPaused, whose argument is set for edges on slow links.
// hasSpace reports whether the store can take more of a Span.
func (s *Scheduler) Run(ctx context.Context, isPaused func(isSlow bool) bool, hasSpace func(Span) bool) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-s.hasWork:
		}
		for isBusy := true; isBusy && wait.Sleep(ctx, grantInterval); {
			isBusy = isPaused(false) || s.grantCredits(hasSpace, isPaused(true))
		}
	}
}

// window is the summaries and the bytes that can still be granted.
type window struct{ count, byteCount int }

func (w *window) isOpen() bool { return w.count >= maxGrantCount && w.byteCount > 0 }

// spend subtracts the account's grant in progress.
func (w *window) spend(a *Account) {
	w.count, w.byteCount = w.count-a.pendingCount, w.byteCount-a.pendingCount*a.summaryBytes
}

// grantCredits fills the window, and reports whether a request or a grant remains.
func (s *Scheduler) grantCredits(hasSpace func(Span) bool, skipsSlowAccounts bool) (isBusy bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := s.readClock()
	for a, grantTime := range s.grantTimes {
		if now.Sub(grantTime) > grantTimeout {
			s.endGrant(a)
		}
	}
	groups, isGathering := s.listGroups(now), s.checkGathering(now)
	for index := range groups {
		groups[index].hasSpace = hasSpace(groups[index].Span)
	}
	whole, priority := window{CreditWindow, windowBytes}, window{CreditWindow / 2, windowBytes / 2}
	for a := range s.grantTimes {
		if whole.spend(a); groups.isBehind(a) {
			priority.spend(a)
		}
	}
	grantEach := func(isSelected func(*Account) bool) {
		s.queue = slices.DeleteFunc(s.queue, func(a *Account) bool {
			isSkipped := skipsSlowAccounts && now.Before(a.slowUntil)
			if whole.isOpen() && !isSkipped && isSelected(a) && (!isGathering || a.decidedCount < minStride) {
				s.grant(a, groups.limitGrant(a, now), now)
				whole.spend(a)
				priority.spend(a)
			}
			a.isQueued = a.backlogCount > 0 && a.pendingCount == 0
			return !a.isQueued
		})
	}
	// An edge with large summaries gets small grants, and so needs more turns. Edges on slow links must not take the whole window.
	grantEach(func(a *Account) bool { return priority.isOpen() && groups.isBehind(a) })
	grantEach(func(*Account) bool { return true })
	return len(s.queue)+len(s.grantTimes) > 0
}

// checkGathering reports whether the number of accounts has just grown by a twentieth, as while a fleet reconnects.
// The first edges would otherwise be the median, and set the pace.
func (s *Scheduler) checkGathering(now time.Time) bool {
	const minGrowth = 16
	count := len(s.queue) + len(s.grantTimes)
	if count > s.gatheredCount+max(s.gatheredCount/20, minGrowth) {
		s.gatheredCount, s.gatheringEnd = count, now.Add(gatheringTime)
	}
	s.gatheredCount = min(s.gatheredCount, count)
	return now.Before(s.gatheringEnd)
}

// grant gives the account up to limit credits, unless its last grant is in transit.
func (s *Scheduler) grant(a *Account, limit int, now time.Time) {
	count := min(max(min(a.grantLimit, maxGrantBytes/max(a.summaryBytes, 1)), 1), limit, a.backlogCount)
	if count <= 0 || a.transitCount > 0 && now.Sub(a.awaitedSince) < transitTimeout {
		return
	}
	if a.transitCount == 0 {
		a.awaitedSince = now
	}
	a.backlogCount, a.grantedAt, a.grantedCount, a.transitCount = a.backlogCount-count, now, count, count
	// An edge cannot accumulate credits by leaving them unused.
	a.creditCount, a.pendingCount = min(a.creditCount+count, 4*maxGrantCount), count
	if s.grantTimes[a] = now; a.undecidedSince.IsZero() {
		a.undecidedSince = now
	}
	a.SendCredits(count)
}
