package netflow

import (
	"cmp"
	"errors"
	"fmt"
	"net/netip"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/rivermark/sketchmon/internal/edge/input/telemetry"
	"github.com/rivermark/sketchmon/internal/edge/meter"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// Receiver counts the records of one direction, and tracks the loss of their exporters. It
// reads no socket or clock, and is not safe for concurrent use.
type Receiver struct {
	config    Config
	direction traffic.Direction
	// isVerbatim is set for a capture file. See NewCaptureReceiver.
	isVerbatim bool
	// countsAllDirections makes a verbatim Receiver count the forward counters of every record.
	countsAllDirections bool
	capture             CaptureFacts

	exporters  map[netip.Addr]*exporter
	stateBytes int
	digests    telemetry.DigestHistory
	// epochs holds those that are not finished.
	epochs        map[traffic.Epoch]*epochState
	amendments    *telemetry.Amendments
	confirmations telemetry.Confirmations
	// unfinishedEpoch follows the last finished one.
	unfinishedEpoch traffic.Epoch
	storage

	reader  messageReader
	metrics metrics
}

// newReceiver returns a Receiver for a valid config, whose Listen and Direction it ignores. registerer may be nil.
func newReceiver(config Config, direction traffic.Direction, registerer prometheus.Registerer) *Receiver {
	config.MaxPacketBytes = cmp.Or(config.MaxPacketBytes, DefaultMaxPacketBytes)
	r := &Receiver{
		config: config, direction: direction, metrics: newMetrics(registerer),
		exporters: map[netip.Addr]*exporter{}, epochs: map[traffic.Epoch]*epochState{}, amendments: new(telemetry.Amendments),
	}
	r.reconfigure(config)
	return r
}

// messageReader reads one datagram.
type messageReader struct {
	*Receiver
	recorder *meter.Recorder
	epoch    *epochState
	message
	// isFlushing is set while the reader repeats what was held. Nothing is then held again.
	isFlushing bool
	// hasTemplate is set if the datagram has a template of traffic.
	hasTemplate bool
	// isRepeating is set for the records that were read before, and awaited their rate.
	isRepeating bool
	// held is the copy of message for the sets that are held, or nil.
	held *heldMessage
	// err is the first cause of loss.
	err error

	record record
	// maxAgeMilliseconds is the delay that the exporter may have.
	maxAgeMilliseconds int64
	// lastQuery and lastLookup cache rateTable.find within a set.
	lastQuery  rateScope
	lastLookup rateLookup
	// isLookupNew is set until a record has been counted by lastLookup.
	isLookupNew bool
	// selectedInterface is the ifIndex plus 1 that the recorder has selected, or 0.
	selectedInterface uint64
	// outcomes counts the records. selectedPackets is what those in the counted direction stand for.
	outcomes        [outcomeCount]uint32
	selectedPackets uint64
	// statedPackets is the packets of all records, before scaling.
	statedPackets uint64
}

// message is what is known of a datagram apart from its sets.
type message struct {
	exporter *exporter
	domain   *domain
	header   header
	now      time.Time
	index    datagramIndex
	// isLate is set if a datagram with a higher sequence number has arrived before it.
	isLate bool
	usage  usage
}

// Record implements telemetry.Receiver. Finish reports what its error describes.
func (r *Receiver) Record(recorder *meter.Recorder, payload []byte, sender netip.Addr, now time.Time) error {
	if r.loadError != nil {
		return r.loadError
	}
	if !IsDatagram(payload) {
		r.metrics.discarded.WithLabelValues("other_protocol").Inc()
		return fmt.Errorf("a datagram from %s is not NetFlow 5, NetFlow 9 or IPFIX", sender)
	}
	m := r.startMessage(recorder, message{now: now})
	var err error
	if m.exporter, err = r.findExporter(sender); m.exporter == nil {
		return r.refuseSender(m.epoch, sender, err)
	}
	// Two exporters can send the same bytes, such as their first templates.
	address := sender.As16()
	digest := xxhash.Sum64(payload) ^ xxhash.Sum64(address[:])
	h, body, err := parseHeader(payload)
	// The lookup misses the cache, and a live datagram that follows all others needs none.
	if d := m.exporter.domains[h.domain]; (d == nil || r.isVerbatim || !d.sequence.isNext(&h)) && r.digests.Contains(digest) {
		m.exporter.metrics.duplicateDatagrams.Inc()
		return nil
	}
	r.digests.Add(digest, now, r.isVerbatim)
	m.exporter.metrics.receivedDatagrams.Inc()
	m.exporter.maxPayloadBytes = max(m.exporter.maxPayloadBytes, len(payload))
	isConsecutive := err == nil && m.readDatagram(h, body)
	if err != nil {
		m.discardDatagram(err)
	}
	recordCount := m.finishMessage()
	if m.exporter.activity.Observe(now, int(recordCount), m.selectedPackets, isConsecutive); m.domain != nil {
		m.observeDomain(recordCount, isConsecutive)
	}
	return m.err
}

func (r *Receiver) startMessage(recorder *meter.Recorder, started message) *messageReader {
	r.reader = messageReader{Receiver: r, recorder: recorder, epoch: r.findEpoch(recorder.Settings().Epoch), message: started}
	return &r.reader
}

// finishMessage returns the number of records that were read.
func (m *messageReader) finishMessage() (recordCount uint32) {
	for outcome, count := range m.outcomes {
		if recordCount += count; count > 0 {
			m.exporter.metrics.records[outcome].Add(float64(count))
		}
	}
	if recordCount > 0 {
		epoch := m.recorder.Settings().Epoch
		if m.exporter.datagramRecords.Include(epoch, recordCount); m.outcomes[outcomeCounted] > 0 {
			m.domain.countedEpochs[epoch&1] = epoch
		}
	}
	return recordCount
}

// refuseSender accounts for a datagram whose sender is not listed, or for which findExporter returned cause.
func (r *Receiver) refuseSender(epoch *epochState, sender netip.Addr, cause error) error {
	switch {
	case cause != nil:
		r.metrics.discarded.WithLabelValues("exporter_limit").Inc()
		return epoch.markUnbounded(causeLimit, streamID{address: sender}, cause)
	case telemetry.IsIgnored(r.config.Exporters, r.config.Ignore, sender):
		r.metrics.discarded.WithLabelValues("ignored").Inc()
		return nil
	default:
		r.metrics.discarded.WithLabelValues("unlisted_exporter").Inc()
		return epoch.noteCause(causeUnknownExporter, sender, nil)
	}
}

// readDatagram reports whether the datagram directly follows the previous one of its domain.
func (m *messageReader) readDatagram(h header, body []byte) (isConsecutive bool) {
	var err error
	m.header = h
	if m.domain = m.findDomain(m.exporter, h.domain); m.domain == nil {
		m.markUnbounded(causeLimit, errStateLimit)
		return false
	}
	if m.domain.sequence.isRestart(&m.header, m.now) {
		m.restartDomain()
	}
	m.exporter.datagramCount++
	m.index, m.isLate = m.exporter.datagramCount, m.domain.sequence.isLate(&m.header, m.now)
	if h.domain.Version == version5 {
		m.announce(rateScope{Domain: h.domain}, 0, h.rate5, nil, refresh{m.domain, m.index})
		// Open vSwitch states the index of a datagram's last record, from 0. By the standard, the first number is 0.
		if err = m.readRecords(template5, body); m.domain.sequence.latest.Arrival.IsZero() && h.sequence > 0 && h.sequence+1 == m.usage.dataCount {
			m.domain.preferNumbering(includesOwn)
		}
	} else {
		err = m.readSets(body)
	}
	if errors.Is(err, errStateLimit) {
		m.markUnbounded(causeLimit, err)
	} else if err != nil {
		m.discardDatagram(err)
	}
	if m.usage.isPartial = m.usage.isPartial || err != nil; h.domain.Version == version9 {
		m.usage = usage{dataCount: 1}
	}
	if m.held != nil {
		m.held.usage = m.usage
	}
	return m.observeSequence()
}

func (m *messageReader) observeSequence() (isConsecutive bool) {
	m.compareCheckpoint()
	placed := m.domain.sequence.observe(&m.header, m.usage, m.now, m.index)
	if placed == placedOverlapping {
		m.epoch.hasSharedDomain = true
		m.markUnbounded(causeSequenceGap, errors.New("it has used a sequence number twice; give each export process its own observation domain or source ID"))
	}
	return placed == placedNext
}

// restartDomain accounts for a restart, which has lost the exporter's cache and may have changed its templates.
func (m *messageReader) restartDomain() {
	d, stopTime := m.domain, m.domain.sequence.latest.Arrival
	if d.sequence.isStarted {
		m.amendOutage(stopTime)
	} else {
		m.amendOutage(d.checkpoint.Time)
	}
	d.sequence.restart(m.header.domain.Version)
	d.checkpoint, d.restartTime = telemetry.Checkpoint{}, m.now
	m.markUnbounded(causeSilentExporter, errors.New("it has restarted, or several export processes share an observation domain"))
	if !m.isVerbatim {
		m.resetDomain(m.exporter, m.header.domain)
		m.exporter.discardAnnouncements(m.header.domain, stopTime)
	}
}

func (m *messageReader) readSets(body []byte) error {
	isIPFIX := m.header.domain.Version == versionIPFIX
	for len(body) > 0 {
		id, content, rest, err := splitSet(body)
		switch body = rest; {
		case err != nil:
		case id >= minDataSetID:
			if t := m.domain.templates[id]; t != nil {
				err = m.readRecords(t, content)
			} else if len(content) > 0 {
				m.usage.isPartial = true
				m.holdSet(id, nil, content)
			}
		case id <= setOptionsIPFIX && id >= setTemplatesIPFIX == isIPFIX:
			previousCount := len(m.domain.templates)
			if err = m.defineTemplates(m.exporter, m.domain, id, content, m.now, m.refreshTemplate); isIPFIX && previousCount < softflowdTemplateCount && m.domain.hasSoftflowdTemplates() {
				m.domain.preferNumbering(omitsOptions | includesOwn)
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// readRecords reads the content of a data set. It reads no record of a set that does not fit t, as after an unseen redefinition.
func (m *messageReader) readRecords(t *template, content []byte) error {
	padding := content[len(content)-len(content)%t.minLength:]
	if t.fields != nil {
		padding = content
		for length := 1; length > 0; padding = padding[length:] {
			length = t.splitRecord(&m.record, padding)
		}
	}
	if len(padding) > maxPaddingBytes && !isZero(padding) || len(padding) == len(content) && !isZero(content) {
		return fmt.Errorf("a set of %d bytes does not fit template %d", len(content), t.id)
	}
	m.lastQuery, m.maxAgeMilliseconds = rateScope{}, m.exporter.config.findDelay().Milliseconds()
	m.noteTemplateUse(t)
	for length := t.splitRecord(&m.record, content); length > 0; length = t.splitRecord(&m.record, content) {
		if t.content == contentOptions {
			m.usage.optionsCount++
			m.readOptions(t)
		} else {
			if !m.isRepeating {
				m.usage.dataCount++
			}
			m.outcomes[m.readRecord(t, content[:length])]++
		}
		content = content[length:]
	}
	return nil
}
