package netflow

import (
	"bytes"
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"time"

	"github.com/rivermark/sketchmon/internal/edge/input/telemetry"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// The memory of templates, domains, announcements and interface names is limited for each exporter, and for all.
const (
	maxExporterStateBytes = 4 << 20
	maxStateBytes         = 64 << 20

	// These are what one of each is charged. A template is also charged twice its definition.
	domainBytes, templateBytes, announcementBytes, interfaceBytes = 3584, 512, 256, 128

	// domainLifetime is the silence after which a domain's templates are discarded.
	domainLifetime = 24 * time.Hour
)

var (
	errExporterLimit = fmt.Errorf("it exceeds the limit of %d exporters", telemetry.MaxExporterCount)
	errStateLimit    = fmt.Errorf("its domains, templates and samplers exceed the limit of %d samplers and %d MiB for one exporter, or of %d MiB for all",
		maxSamplerCount, maxExporterStateBytes>>20, maxStateBytes>>20)
)

// exporter is the state of one source address. Its UDP ports do not matter.
type exporter struct {
	address netip.Addr
	config  ExporterConfig
	// isExpected is set if the edge knew of it before its first datagram, so that the time before that is missing.
	isExpected bool

	// datagramCount is the index of the latest datagram.
	datagramCount datagramIndex

	domains map[domainID]*domain
	rates   rateTable
	// assumed has been counted at config.DefaultRate since the last new announcement of another rate.
	assumed     guessedCounters
	formerRates []formerRates
	// changes may concern earlier epochs than they have amended. The slice is immutable.
	changes []change
	// interfaceNames is indexed by ifIndex, and recentNames by its remainder.
	recentNames    [64]interfaceName
	interfaceNames map[uint32]interfaceName
	stateBytes     int

	activity telemetry.Activity
	// usedRate is that of its records, and datagramRecords their number in one datagram.
	usedRate, datagramRecords telemetry.RecentMax
	maxPayloadBytes           int
	// hasLongPackets is set once a record has had a mean length above maxStandardFrameBytes.
	hasLongPackets bool
	// hasSelectedRecord and hasSkippedRecord tell whether any record was in the counted direction and interfaces, or outside them.
	hasSelectedRecord, hasSkippedRecord bool
	metrics                             exporterMetrics
}

// domain is one stream of datagrams, with the templates that it has defined.
type domain struct {
	templates map[uint16]*template
	sequence  sequenceTracker
	liveness
	checkpoint telemetry.Checkpoint
	// countedEpochs has the latest even and odd epoch in which one of its records has counted.
	countedEpochs [2]traffic.Epoch
	// initMilliseconds is the announced start of an IPFIX exporter's uptime, or 0.
	initMilliseconds uint64
	// restartCount invalidates the sets that were held before a restart.
	restartCount int
	restartTime  time.Time
	// lossIndex and lossTime are those of the first datagram after the latest loss. Earlier refreshes are unconfirmed.
	lossIndex datagramIndex
	lossTime  time.Time
}

// findExporter returns the exporter at address, which it adds on first use. It returns nil if the configuration does not list it.
func (r *Receiver) findExporter(address netip.Addr) (*exporter, error) {
	if e := r.exporters[address]; e != nil {
		return e, nil
	}
	settings, isListed := telemetry.FindExporter(r.config.Exporters, r.config.Ignore, address)
	if !isListed {
		return nil, nil
	}
	if len(r.exporters) >= telemetry.MaxExporterCount && !settings.Address.IsSingleIP() {
		return nil, errExporterLimit
	}
	e := &exporter{address: address, config: settings, domains: map[domainID]*domain{}, interfaceNames: map[uint32]interfaceName{}, metrics: r.metrics.addExporter(address)}
	r.exporters[address], r.isStateChanged = e, true
	return e, nil
}

// expectExporter is findExporter for an exporter whose absence is loss.
func (r *Receiver) expectExporter(address netip.Addr) *exporter {
	e, _ := r.findExporter(address)
	if e != nil {
		e.isExpected = true
	}
	return e
}

// reconfigure applies the Exporters and Ignore of a valid config. An exporter that is no longer listed is retired.
func (r *Receiver) reconfigure(config Config) {
	r.config.Exporters, r.config.Ignore, r.isStateChanged = config.Exporters, config.Ignore, true
	for address, e := range r.exporters {
		settings, isListed := telemetry.FindExporter(config.Exporters, config.Ignore, address)
		if !isListed {
			r.reserveState(e, -e.stateBytes)
			r.metrics.deleteExporter(address)
			delete(r.exporters, address)
			continue
		}
		if settings.DefaultRate != e.config.DefaultRate {
			e.assumed = guessedCounters{}
		}
		if !slices.Equal(settings.Interfaces, e.config.Interfaces) || settings.SampledDirection != e.config.SampledDirection {
			e.hasSelectedRecord, e.hasSkippedRecord = false, false
		}
		previous := e.config.listRates()
		e.config = settings
		e.noteFormerRates(previous)
	}
	for _, listed := range config.Exporters {
		if listed.Address.IsSingleIP() && !r.isVerbatim {
			r.expectExporter(listed.Address.Addr())
		}
	}
}

// reserveState reports whether e may use byteCount more bytes, and then charges them. A negative count frees bytes.
func (r *Receiver) reserveState(e *exporter, byteCount int) bool {
	if byteCount > 0 && (e.stateBytes+byteCount > maxExporterStateBytes || r.stateBytes+byteCount > maxStateBytes) {
		return false
	}
	e.stateBytes += byteCount
	r.stateBytes += byteCount
	return true
}

// findDomain returns a domain of e, which it adds on first use. It returns nil at the limit, and for an unknown version.
func (r *Receiver) findDomain(e *exporter, id domainID) *domain {
	d := e.domains[id]
	if d == nil && int(id.Version) < len(numberings) && numberings[id.Version] != nil && r.reserveState(e, domainBytes) {
		d = &domain{templates: map[uint16]*template{}, sequence: sequenceTracker{candidates: listCandidates(id.Version, 0)}}
		e.domains[id] = d
	}
	return d
}

func (t *template) measureBytes() int { return templateBytes + 2*len(t.definition) }

// defineTemplates stores the templates of a set's content. A template past the limit also deletes the one that it replaces.
// It calls onDefinition for each template, with the one that had its ID: nil, another one, or itself.
func (r *Receiver) defineTemplates(e *exporter, d *domain, setID uint16, content []byte, now time.Time, onDefinition func(previous, t *template)) error {
	for len(content) >= 4 {
		id := uint16(content[0])<<8 | uint16(content[1])
		previous := d.templates[id]
		if previous != nil && previous.setID == setID && bytes.HasPrefix(content, previous.definition) {
			content = content[len(previous.definition):]
			onDefinition(previous, previous)
			continue
		}
		t, length, err := parseTemplate(setID, content)
		if content = content[length:]; t == nil && err == nil {
			continue
		}
		if previous != nil {
			r.reserveState(e, -previous.measureBytes())
			delete(d.templates, id)
			r.isStateChanged = true
		}
		if err != nil {
			return err
		}
		if !r.reserveState(e, t.measureBytes()) {
			return errStateLimit
		}
		if previous != nil {
			t.replacedTime = now
		}
		d.templates[id], r.isStateChanged = t, true
		onDefinition(previous, t)
	}
	return nil
}

// resetDomain discards what a domain has defined.
func (r *Receiver) resetDomain(e *exporter, id domainID) {
	d := e.domains[id]
	for _, t := range d.templates {
		r.reserveState(e, -t.measureBytes())
	}
	d.templates, d.initMilliseconds, r.isStateChanged = map[uint16]*template{}, 0, true
	d.restartCount++
}

// expireState discards the domains of e that are outdated at now.
func (r *Receiver) expireState(e *exporter, now time.Time) {
	maps.DeleteFunc(e.domains, func(id domainID, d *domain) bool {
		isExpired := now.Sub(d.sequence.latest.Arrival) > domainLifetime
		if isExpired && (!d.IsExpected || len(d.templates) > 0) {
			r.resetDomain(e, id)
			r.deleteAnnouncements(e, func(a *announcement) bool { return a.Origin == id })
		}
		if isExpired = isExpired && !d.IsExpected; isExpired {
			r.reserveState(e, -domainBytes)
		}
		return isExpired
	})
}

// interfaceName is the name of an ifIndex, such as "192.0.2.1/517", with its result of traffic.EncodeInterface.
type interfaceName struct {
	text         string
	index, value uint32
}

// nameInterface returns the name of an interface of e, which is empty for the ifIndex 0.
func (r *Receiver) nameInterface(e *exporter, index uint32) (text string, value uint32) {
	name := &e.recentNames[index%uint32(len(e.recentNames))]
	if name.index != index {
		var isCached bool
		if *name, isCached = e.interfaceNames[index]; !isCached && index != 0 {
			text = fmt.Sprintf("%s/%d", e.address, index)
			*name = interfaceName{text, index, traffic.EncodeInterface(text)}
			// Half of the limit is left for what counting needs.
			if e.stateBytes < maxExporterStateBytes/2 && r.stateBytes < maxStateBytes/2 && r.reserveState(e, interfaceBytes) {
				e.interfaceNames[index] = *name
			}
		}
	}
	return name.text, name.value
}
