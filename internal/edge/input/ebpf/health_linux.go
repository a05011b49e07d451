package ebpf

import (
	"cmp"
	"fmt"
	"time"

	"github.com/rivermark/sketchmon/internal/traffic"
)

const (
	minReattachDelay = 250 * time.Millisecond
	maxReattachDelay = 4 * time.Second
)

// checkHealth marks the epochs that may have missed packets since the last check, and
// attaches a program again if its interface has been replaced.
func (c *Capture) checkHealth() {
	offset := readTAIOffset(c.now)
	attachedValue := 1.0
	for _, a := range c.attachments {
		if offset != a.program.settings.TAIOffset {
			a.program.settings.TAIOffset = offset
			c.markMissing(time.Time{}, traffic.ReasonClockStep)
		}
		if c.checkLink(a); a.link == nil {
			attachedValue = 0
		}
	}
	if err := c.checkDropMap(); err != nil {
		c.dropMap.warning.Do(func() { c.logger.Error("epochs are missing while XDP's drops cannot be counted", "error", err) })
		attachedValue = 0
	}
	c.attachedGauge.Set(attachedValue)
}

func (c *Capture) checkLink(a *attachment) {
	now := c.now()
	current, err := readDevice(c.socket, a.name)
	if a.link != nil {
		if err == nil && a.isAttached(current.index) {
			a.VerifiedAt = now
			a.device.maxPacketBytes = max(a.device.maxPacketBytes, current.maxPacketBytes)
			return
		}
		a.logger.Warn("interface was removed; its epochs are missing until it returns")
		a.detach(now)
	}
	if !now.Before(a.reattachAt) {
		a.reattachAt = now.Add(a.reattachDelay)
		a.reattachDelay = min(2*a.reattachDelay, maxReattachDelay)
		if err == nil {
			a.reattach(current)
		}
	}
	c.markMissing(a.VerifiedAt, traffic.ReasonDeadInput)
	if a.link != nil {
		a.VerifiedAt = c.now()
	}
}

// detach closes the link, so that checkLink attaches the program again.
func (a *attachment) detach(now time.Time) {
	a.link.Close()
	a.link = nil
	a.reattachAt = now
	a.reattachDelay = minReattachDelay
	a.Audit = audit{}
}

func (a *attachment) reattach(current device) {
	var err error
	if current.linkType != a.device.linkType {
		err = fmt.Errorf("link type changed from %d to %d; restart the edge", a.device.linkType, current.linkType)
	} else if a.source, err = findCounterSource(current.index); err == nil {
		if err = a.updateTagBytes(current.index); err == nil {
			err = a.attach(current.index)
		}
	}
	if err != nil {
		a.logger.Error("cannot attach to the interface", "error", err)
		return
	}
	a.device = current
	a.xdpIndexes = []uint32{current.index} // inspectStacks adds the members of a bond.
	a.logger.Info("attached to the interface again")
}

// visitEpochs calls visit for each open epoch that overlaps the time from start until end.
func (c *Capture) visitEpochs(start, end time.Time, visit func(*epochState)) {
	for i := range c.epochs {
		if state := &c.epochs[i]; state.IsOpen && state.Epoch.End().After(start) && !state.Epoch.Start().After(end) {
			visit(state)
		}
	}
}

// markMissing marks the open epochs that overlap the time from since until now.
func (c *Capture) markMissing(since time.Time, reason traffic.Reason) {
	c.visitEpochs(since, c.now(), func(state *epochState) { state.Missing = cmp.Or(state.Missing, reason) })
}
