package netflow

import (
	"cmp"
	"fmt"

	"github.com/rivermark/sketchmon/internal/edge/meter"
)

const (
	// maxHeldBytes limits the records of an epoch that await their template or rate, and maxCaptureHeldBytes those of a capture file.
	maxHeldBytes        = 16 << 20
	maxCaptureHeldBytes = 256 << 20
	// heldSetBytes is what a set is charged beyond its content.
	heldSetBytes = 256
)

// heldMessage is the part of a datagram that is counted at the end of its epoch.
type heldMessage struct {
	message
	restartCount int
	sets         []heldSet
}

type heldSet struct {
	id uint16
	// template is nil if the set awaits it. Otherwise the set has only those records of a datagram that await their rate.
	template *template
	content  []byte
}

// holdSet keeps a copy of content until Flush, and reports whether it could. A set without a template that is not kept is loss.
func (m *messageReader) holdSet(id uint16, t *template, content []byte) (isHeld bool) {
	limit := maxHeldBytes
	if m.isVerbatim {
		limit = maxCaptureHeldBytes
	}
	if m.isFlushing || m.epoch.heldBytes+len(content)+heldSetBytes > limit {
		if t == nil {
			m.markUnbounded(causeNoTemplate, fmt.Errorf("its sets without a template exceed the limit of %d MiB", limit>>20))
		}
		return false
	}
	if m.held == nil {
		m.held = &heldMessage{message: m.message, restartCount: m.domain.restartCount}
		m.epoch.held = append(m.epoch.held, m.held)
	}
	if count := len(m.held.sets); t == nil || count == 0 || m.held.sets[count-1].template != t {
		m.held.sets = append(m.held.sets, heldSet{id: id, template: t})
		m.epoch.heldBytes += heldSetBytes
	}
	last := &m.held.sets[len(m.held.sets)-1]
	last.content = append(last.content, content...)
	m.epoch.heldBytes += len(content)
	return true
}

// Flush implements telemetry.Receiver. It counts the held sets whose templates and rates have arrived. The others are loss.
func (r *Receiver) Flush(recorder *meter.Recorder) {
	epoch := r.findEpoch(recorder.Settings().Epoch)
	// Options come first, since they can announce the rate of an earlier record.
	for _, readsOptions := range [...]bool{true, false} {
		for _, held := range epoch.held {
			m := r.startMessage(recorder, held.message)
			m.isFlushing = true
			m.readHeldSets(held, readsOptions)
			held.usage = m.usage
			m.finishMessage()
		}
	}
	epoch.held, epoch.heldBytes = nil, 0
}

func (m *messageReader) readHeldSets(held *heldMessage, readsOptions bool) {
	isComplete := true
	for _, set := range held.sets {
		t := cmp.Or(set.template, m.domain.templates[set.id])
		isStale := held.restartCount != m.domain.restartCount
		if t == nil || isStale || set.template == nil && !t.replacedTime.IsZero() && !t.replacedTime.Before(m.now) {
			if isComplete = false; !readsOptions {
				m.markUnbounded(causeNoTemplate, fmt.Errorf("it has not sent template %d of domain %d; shorten its template refresh interval", set.id, m.header.domain.Number))
			}
			continue
		}
		if (t.content == contentOptions) != readsOptions {
			continue
		}
		m.isRepeating = set.template != nil
		if err := m.readRecords(t, set.content); err != nil {
			isComplete = false
			m.discardDatagram(err)
		}
	}
	if m.usage.isPartial && isComplete && !readsOptions {
		m.usage.isPartial = false
		m.observeSequence()
	}
}
