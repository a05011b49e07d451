package replica

import (
	"errors"
	"log/slog"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/segment"
)

// faults injects random faults within the fault model: any number of crashes,
// pauses and network faults, and one member at a time that has lost synced data.
type faults struct {
	// enabled is this schedule's multiset of faults. It is empty while healing.
	enabled            []func(*host)
	triggerProbability float64
	// damagedName has lost data, until it applies a command newer than damageSerial.
	damagedName  string
	damageSerial uint64
	// eraseTime is the earliest time for the next loss of a whole disk.
	eraseTime     time.Duration
	losesSegments bool
}

func chooseOne[T any](s *simulation, options ...T) T { return options[s.random.IntN(len(options))] }

// runRandomSchedule injects faults under load, heals them and requires recovery.
func (s *simulation) runRandomSchedule() {
	s.limits.retainedBytes = chooseOne(s, 600, 3000, 1<<20)
	s.latency = chooseOne(s, 200*time.Microsecond, 5*time.Millisecond, 30*time.Millisecond)
	if s.random.IntN(4) == 0 {
		s.spreadOverRegions()
	}
	s.leaderPreference = catalog.OrderLeaders(s.seeds, s.random.IntN(6))
	s.faults.triggerProbability = chooseOne(s, 0, 0.2, 0.6)
	// Each schedule has its own mix, since all faults together would hide rare interleavings.
	for _, fault := range []func(*host){
		s.injectKill, s.injectPowerLoss, s.injectColdStart, s.injectPause, s.injectIsolation, s.injectIsolation,
		s.injectOneWayPartition, s.injectPacketFaults, s.injectSlowDisk, s.injectTransfer,
		s.injectRollback, s.injectRollback, s.injectRollback, s.injectRollback, s.injectErase, s.injectDuplicate, s.injectStall,
	} {
		if s.random.IntN(2) == 0 {
			s.faults.enabled = append(s.faults.enabled, fault)
		}
	}
	for _, h := range s.hosts {
		s.start(h)
	}
	s.generateLoad(chooseOne(s, 40*time.Millisecond, 200*time.Millisecond))
	maxGap := chooseOne(s, 400*time.Millisecond, 1500*time.Millisecond)
	for s.now < 10*time.Second {
		s.runFor(s.drawDuration(maxGap))
		target := chooseOne(s, s.hosts...)
		s.saveImage(target)
		if leader := s.findLeader(); leader != nil && s.random.IntN(3) == 0 {
			target = leader
		}
		s.injectAny(target)
	}
	s.requireRecovery()
}

func (s *simulation) generateLoad(maxGap time.Duration) {
	if p := chooseOne(s, s.hosts...).process; p != nil {
		p.schedule(0, func() { chooseOne(s, s.propose, s.propose, s.read)(p, nil) })
	}
	s.schedule(s.drawDuration(maxGap), func() { s.generateLoad(maxGap) })
}

func (s *simulation) injectAny(h *host) {
	if len(s.faults.enabled) > 0 {
		chooseOne(s, s.faults.enabled...)(h)
	}
}

// trigger marks a rare state of h, such as a vote, at which a fault is most harmful.
func (s *simulation) trigger(h *host) {
	if s.random.Float64() >= s.faults.triggerProbability {
		return
	}
	s.schedule(s.drawDuration(s.latency), func() {
		if leader := s.findLeader(); leader != nil && s.random.IntN(2) == 0 {
			h = leader
		}
		s.injectAny(h)
	})
}

func (s *simulation) drawFaultDuration() time.Duration {
	return s.drawDuration(chooseOne(s, 20*time.Millisecond, 500*time.Millisecond, 3*time.Second))
}

func (s *simulation) scheduleStart(h *host) { s.schedule(s.drawFaultDuration(), func() { s.start(h) }) }

func (s *simulation) injectKill(h *host) {
	if h.process != nil {
		s.closeAndKill(h)
		s.scheduleStart(h)
	}
}

// closeAndKill ends the process of h, and lets the others see its connections close.
func (s *simulation) closeAndKill(h *host) {
	id := h.process.core.id()
	for _, other := range s.hosts {
		disconnect := func() {
			s.transmit(h, other.Address, func(p *process) { p.step(func(c *core) { c.handleDisconnect(id) }) })
		}
		// The end of the first connection can overtake messages on the second.
		disconnect()
		s.schedule(2*s.latency, disconnect)
	}
	if s.random.IntN(2) == 0 {
		s.check(h.process.disk.flushState(h.process.disk.ctx))
	}
	s.kill(h)
}

func (s *simulation) injectStall(h *host) { s.stallLinks(h, s.drawDuration(2500*time.Millisecond)) }

func (s *simulation) injectPowerLoss(h *host) {
	s.cutPower(h)
	s.scheduleStart(h)
}

func (s *simulation) injectColdStart(*host) {
	s.statistics["cold starts"]++
	for _, h := range s.hosts {
		s.cutPower(h)
		s.schedule(s.drawDuration(300*time.Millisecond), func() { s.start(h) })
	}
}

func (s *simulation) injectPause(h *host) {
	if h.process != nil {
		s.trace("pause %s", h.Address)
		h.process.pausedUntil = s.now + s.drawDuration(3*time.Second)
	}
}

func (s *simulation) injectIsolation(h *host) {
	s.isolate(h)
	s.schedule(s.drawDuration(3*time.Second), func() {
		s.trace("reconnect %s", h.Address)
		for _, other := range s.hosts {
			delete(s.blockedLinks, [2]*host{h, other})
			delete(s.blockedLinks, [2]*host{other, h})
		}
	})
}

func (s *simulation) injectOneWayPartition(h *host) {
	link := [2]*host{h, chooseOne(s, s.hosts...)}
	if s.random.IntN(2) == 0 {
		slices.Reverse(link[:])
	}
	s.trace("block %s to %s", link[0].Address, link[1].Address)
	s.blockedLinks[link] = true
	s.schedule(s.drawDuration(5*time.Second), func() { delete(s.blockedLinks, link) })
}

func (s *simulation) injectPacketFaults(*host) {
	s.lossProbability, s.delayProbability = chooseOne(s, 0, 0.05, 0.3), chooseOne(s, 0, 0.05, 0.4)
	s.trace("set loss %g and delay %g", s.lossProbability, s.delayProbability)
}

func (s *simulation) injectSlowDisk(h *host) {
	h.writeDelay = chooseOne(s, 2*time.Millisecond, 200*time.Millisecond, 3*time.Second)
	h.applyDelay = chooseOne(s, time.Millisecond, 200*time.Millisecond)
	s.trace("set delays of %s to %v and %v", h.Address, h.writeDelay, h.applyDelay)
}

func (s *simulation) injectTransfer(h *host) {
	if p := h.process; p != nil {
		p.schedule(0, func() { p.step(func(c *core) { c.transferLeadership() }) })
	}
}

func (s *simulation) saveImage(h *host) {
	if h.process != nil {
		h.images = append(h.images, diskImage{h.fs.CrashClone(vfs.CrashCloneCfg{}), h.process.core.id()})
	}
}

func (s *simulation) injectRollback(h *host) {
	if len(h.images) > 0 {
		s.injectImage(h, chooseOne(s, h.images[len(h.images)-1], chooseOne(s, h.images...)))
	}
}

// injectErase empties the disk of h. With losesSegments, a member that refers to a segment loses only its segments, and must notice that.
func (s *simulation) injectErase(h *host) {
	image := diskImage{fs: vfs.NewCrashableMem()}
	if h.process != nil && s.faults.losesSegments {
		damaged := h.fs.CrashClone(vfs.CrashCloneCfg{})
		s.check(damaged.RemoveAll(damaged.PathJoin(simulatedPath, currentName, segmentsName)))
		s.check(segment.SyncDirectory(damaged, damaged.PathJoin(simulatedPath, currentName)))
		if hasReference(s, damaged.CrashClone(vfs.CrashCloneCfg{})) {
			s.statistics["disks without segments"]++
			image.fs = damaged
		}
	}
	s.injectImage(h, image)
}

// hasReference reports whether the state on fileSystem refers to a segment.
func hasReference(s *simulation, fileSystem vfs.FS) (isFound bool) {
	db, err := pebble.Open(fileSystem.PathJoin(simulatedPath, currentName, stateName), &pebble.Options{FS: fileSystem, ReadOnly: true, Logger: libraryLogger{slog.New(slog.DiscardHandler)}})
	s.check(err)
	iterator, err := db.NewIter(nil)
	s.check(err)
	for iterator.First(); iterator.Valid() && !isFound; iterator.Next() {
		_, isFound = segment.DecodeReference(iterator.Value())
	}
	s.check(errors.Join(iterator.Close(), db.Close()))
	return isFound
}

// injectImage replaces the disk of h if the fault model allows that now.
func (s *simulation) injectImage(h *host, image diskImage) {
	f := &s.faults
	if f.damagedName != "" || h.process == nil {
		return
	}
	// An image from before a replacement is as good as an empty disk. The group
	// survives that only if every member is a voter, and knows that all are.
	if image.id == 0 || image.id != h.process.core.id() {
		isBehind := func(other *host) bool { return other.appliedMembership != s.checker.membership }
		if s.now < f.eraseTime || len(buildConfState(s.checker.membership).Learners) > 0 || slices.ContainsFunc(s.hosts, isBehind) {
			return
		}
		s.statistics["empty disks"]++
	} else {
		s.statistics["rollbacks"]++
	}
	s.replaceDisk(h, image)
	f.damagedName = h.Name
	f.damageSerial = s.commandCount
	s.scheduleStart(h)
}

func (s *simulation) replaceDisk(h *host, image diskImage) {
	s.kill(h)
	s.trace("replace the disk of %s with an image of ID %d", h.Address, image.id)
	h.fs, h.hasIdentity = image.fs.CrashClone(vfs.CrashCloneCfg{}), false
}

// observeProgress is called when h applies the command with the given serial number.
func (s *simulation) observeProgress(h *host, serial uint64) {
	// A command that is newer than a membership was synced with that one's commit index.
	if serial > s.checker.membershipSerial {
		h.appliedMembership = s.checker.membership
	}
	if f := &s.faults; h.Name == f.damagedName && serial > f.damageSerial {
		s.trace("%s has recovered", h.Address)
		f.damagedName = ""
		// A delayed probe of the empty process can still cause a second replacement.
		if h.process.core.identity.Membership != nil {
			f.eraseTime = max(f.eraseTime, s.now+maxMessageDelay)
		}
	}
}

// injectDuplicate starts a replacement while the old process still runs. Either
// may then displace the other at any time, so no other disk is erased afterwards.
func (s *simulation) injectDuplicate(h *host) {
	if len(s.hosts) == len(s.seeds) && s.faults.damagedName == "" {
		s.statistics["duplicate processes"]++
		s.faults.eraseTime = time.Hour
		s.start(s.addHost(h.Name, h.Name+"2"))
	}
}

// requireRecovery heals every fault. Each member must then vote, write and read.
func (s *simulation) requireRecovery() {
	s.trace("heal")
	s.faults.enabled = nil
	s.isDropped = nil
	s.lossProbability = 0
	s.delayProbability = 0
	clear(s.blockedLinks)
	for _, h := range s.hosts {
		h.writeDelay = 2 * time.Millisecond
		h.applyDelay = time.Millisecond
		s.start(h)
	}
	recoveredNames := map[string]bool{}
	for deadline := s.now + 30*time.Second; len(recoveredNames) < len(s.seeds); s.runFor(200 * time.Millisecond) {
		for _, h := range s.hosts {
			p := h.process
			if s.now > deadline {
				s.trace("%s has status %+v", h.Address, p.core.getStatus())
			} else if state := p.core.getState(); state == "leader" || state == "follower" {
				p.schedule(0, func() {
					s.propose(p, func() { p.schedule(0, func() { s.read(p, func() { recoveredNames[h.Name] = true }) }) })
				})
			}
		}
		if s.now > deadline {
			failf("no recovery: only %d members work after healing", len(recoveredNames))
		}
	}
}
