package replica

import (
	"container/heap"
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime/debug"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rivermark/sketchmon/internal/segment"
)

type event struct {
	time     time.Duration
	sequence uint64
	action   func()
}

type eventHeap []event

func (h eventHeap) Len() int      { return len(h) }
func (h eventHeap) Swap(i, j int) { h[i], h[j] = h[j], h[i] }
func (h eventHeap) Less(i, j int) bool {
	return h[i].time < h[j].time || h[i].time == h[j].time && h[i].sequence < h[j].sequence
}
func (h *eventHeap) Push(value any) { *h = append(*h, value.(event)) }
func (h *eventHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}

// simulation is a group in virtual time. Its seed decides everything.
type simulation struct {
	random   *rand.Rand
	now      time.Duration
	events   eventHeap
	sequence uint64

	hosts            []*host
	seeds            []string
	limits           limits
	leaderPreference []string
	// checkpointTicks, if not zero, separates each member's checkpoints.
	checkpointTicks uint64
	defect          defect

	// blockedLinks holds directed pairs of hosts. latency is the mean one-way delay,
	// and a delayed message takes up to maxMessageDelay.
	blockedLinks                      map[[2]*host]bool
	latency                           time.Duration
	lossProbability, delayProbability float64
	// linkDelays adds to the latency of a link. A link delivers nothing before its time in stallEnds.
	linkDelays, stallEnds map[[2]*host]time.Duration
	// isDropped, if not nil, selects further messages to lose.
	isDropped func(from *host, message outgoing) bool

	faults       faults
	checker      *checker
	commandCount uint64
	statistics   map[string]int
	traceLines   []string
}

const (
	maxMessageDelay = 3 * time.Second
	// maxEventCount is far above what a schedule needs. It also bounds its memory.
	maxEventCount = 500_000
)

func newSimulation(seed uint64, memberCount int, defect defect) *simulation {
	s := &simulation{
		random: rand.New(rand.NewPCG(seed, 0)), defect: defect, checker: newChecker(), statistics: map[string]int{},
		limits:       limits{messageBytes: 100, pendingBytes: 2000, cacheBytes: 200, retainedBytes: 1 << 20, rangeBytes: 60},
		blockedLinks: map[[2]*host]bool{}, latency: time.Millisecond,
		linkDelays: map[[2]*host]time.Duration{}, stallEnds: map[[2]*host]time.Duration{},
	}
	for i := range memberCount {
		name := string(rune('a' + i))
		h := s.addHost(name, name)
		h.fs = bootstrappedImages(memberCount)[i].CrashClone(vfs.CrashCloneCfg{})
		s.seeds = append(s.seeds, name)
		h.images = []diskImage{{bootstrappedImages(memberCount)[i], uint64(i + 1)}}
	}
	return s
}

var bootstrapCache sync.Map

// bootstrappedImages returns the first disk of each member of a group.
func bootstrappedImages(memberCount int) []*vfs.MemFS {
	if images, ok := bootstrapCache.Load(memberCount); ok {
		return images.([]*vfs.MemFS)
	}
	var members []Member
	var directories []string
	for i := range memberCount {
		name := string(rune('a' + i))
		members = append(members, Member{Name: name, Address: name})
		directories = append(directories, "/"+name)
	}
	all := vfs.NewCrashableMem()
	errs := []error{bootstrap(all, members, directories, nil)}
	var images []*vfs.MemFS
	for _, directory := range directories {
		image := all.CrashClone(vfs.CrashCloneCfg{})
		errs = append(errs, image.Rename(directory, simulatedPath))
		for _, other := range directories {
			errs = append(errs, image.RemoveAll(other))
		}
		images = append(images, image)
		errs = append(errs, segment.SyncDirectory(image, "/"))
	}
	if err := errors.Join(errs...); err != nil {
		panic(err)
	}
	stored, _ := bootstrapCache.LoadOrStore(memberCount, images)
	return stored.([]*vfs.MemFS)
}

func (s *simulation) addHost(name, address string) *host {
	h := &host{Member: Member{Name: name, Address: address}, fs: vfs.NewCrashableMem(), writeDelay: 2 * time.Millisecond, applyDelay: time.Millisecond}
	s.hosts = append(s.hosts, h)
	return h
}

func (s *simulation) findHost(address string) *host {
	for _, h := range s.hosts {
		if h.Address == address {
			return h
		}
	}
	panic("no host at " + address)
}

// execute runs script and returns the violation or panic that ended it, or "".
func (s *simulation) execute(script func()) (failure string) {
	defer func() {
		switch value := recover().(type) {
		case nil:
		case violation:
			failure = string(value)
		default:
			failure = fmt.Sprintf("panic: %v\n%s", value, debug.Stack())
		}
		for _, h := range s.hosts {
			s.kill(h)
		}
	}()
	script()
	return ""
}

func (s *simulation) check(err error) {
	if err != nil {
		failf("unexpected error: %v", err)
	}
}

func (s *simulation) trace(format string, values ...any) {
	s.traceLines = append(s.traceLines, s.now.String()+" "+fmt.Sprintf(format, values...))
}

// drawDuration is uniform in [0, limit].
func (s *simulation) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(s.random.Int64N(int64(limit) + 1))
}

func (s *simulation) schedule(delay time.Duration, action func()) {
	if s.sequence++; s.sequence > maxEventCount {
		failf("message storm: more than %d events", maxEventCount)
	}
	heap.Push(&s.events, event{s.now + delay, s.sequence, action})
}

// runUntil runs events until condition holds, and returns false on timeout.
func (s *simulation) runUntil(timeout time.Duration, condition func() bool) bool {
	deadline := s.now + timeout
	for !condition() {
		if len(s.events) == 0 || s.events[0].time > deadline {
			s.now = deadline
			return false
		}
		next := heap.Pop(&s.events).(event)
		s.now = next.time
		next.action()
	}
	return true
}

func (s *simulation) runFor(duration time.Duration) {
	s.runUntil(duration, func() bool { return false })
}

// transmit delivers to whichever process has the address on arrival, so a message
// can outlive both its sender and its intended receiver.
func (s *simulation) transmit(from *host, address string, deliver func(*process)) {
	to := s.findHost(address)
	link := [2]*host{from, to}
	if s.blockedLinks[link] || s.random.Float64() < s.lossProbability {
		return
	}
	delay := s.drawDuration(2 * s.latency)
	if s.random.Float64() < s.delayProbability {
		delay = s.drawDuration(maxMessageDelay)
	}
	s.schedule(max(s.stallEnds[link]-s.now, 0)+s.linkDelays[link]+delay, func() {
		if receiver := to.process; receiver != nil {
			receiver.schedule(0, func() { deliver(receiver) })
		}
	})
}

func (s *simulation) isolate(h *host) {
	s.trace("isolate %s", h.Address)
	for _, other := range s.hosts {
		s.blockedLinks[[2]*host{h, other}] = true
		s.blockedLinks[[2]*host{other, h}] = true
	}
}

// stallLinks holds back the messages to and from h for duration.
func (s *simulation) stallLinks(h *host, duration time.Duration) {
	s.trace("stall the links of %s for %v", h.Address, duration)
	for _, other := range s.hosts {
		s.stallEnds[[2]*host{h, other}] = s.now + duration
		s.stallEnds[[2]*host{other, h}] = s.now + duration
	}
}

// spreadOverRegions gives each pair of hosts a round trip of 40 to 70 ms.
func (s *simulation) spreadOverRegions() {
	for index, h := range s.hosts {
		for _, other := range s.hosts[:index] {
			delay := chooseOne(s, 20*time.Millisecond, 25*time.Millisecond, 35*time.Millisecond)
			s.linkDelays[[2]*host{h, other}] = delay
			s.linkDelays[[2]*host{other, h}] = delay
		}
	}
}

// findLeader returns the host that leads in the highest term, or nil.
func (s *simulation) findLeader() (leader *host) {
	var term uint64
	for _, h := range s.hosts {
		if p := h.process; p != nil && p.core.leadership.view.IsLeader && p.core.leadership.view.Term > term {
			leader = h
			term = p.core.leadership.view.Term
		}
	}
	return leader
}
