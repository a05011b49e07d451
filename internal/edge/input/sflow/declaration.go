package sflow

import (
	"cmp"
	"net/netip"
	"reflect"
	"slices"

	"github.com/rivermark/sketchmon/internal/edge/input/telemetry"
)

// UnmarshalYAML also accepts the address alone, for an exporter without settings.
func (c *ExporterConfig) UnmarshalYAML(decode func(any) error) error {
	if decode(new(string)) == nil {
		return decode(&c.Address)
	}
	type mapping ExporterConfig
	return decode((*mapping)(c))
}

// selectAddress returns the address by which the configuration names an exporter: that of its agent, if it states one.
func selectAddress(agent, sender netip.Addr) netip.Addr { return cmp.Or(agent, sender) }

func (e *exporter) selectAddress() netip.Addr { return selectAddress(e.agent.address, e.sender) }

// Range implements telemetry.Declaration.
func (c ExporterConfig) Range() telemetry.AddressRange { return c.Address }

func (c *Config) findExporter(address netip.Addr) (_ ExporterConfig, isListed bool) {
	return telemetry.FindExporter(c.Exporters, c.Ignore, address)
}

// isIgnored reports whether a datagram that does not count is declared not to, by its agent or by its sender.
func (c *Config) isIgnored(agent, sender netip.Addr) bool {
	return slices.ContainsFunc([]netip.Addr{agent, sender}, func(address netip.Addr) bool {
		return telemetry.IsIgnored(c.Exporters, c.Ignore, address)
	})
}

// isSenderIgnored reports whether sender never counts for agent. An ignored prefix that also contains agent yields to the longer one that lists it.
func (c *Config) isSenderIgnored(agent, sender netip.Addr) bool {
	return telemetry.IsIgnored(c.Exporters, c.Ignore, sender) &&
		slices.ContainsFunc(c.Ignore, func(ignored telemetry.AddressRange) bool {
			return ignored.Contains(sender) && !ignored.Contains(agent) && ignored.Bits() > 0
		})
}

// ListAllAgents returns Config.Exporters that give every agent the same settings.
func ListAllAgents(settings ExporterConfig) (exporters []ExporterConfig) {
	for _, settings.Address = range telemetry.ListAllAddresses() {
		exporters = append(exporters, settings)
	}
	return exporters
}

// isExpected reports whether the configuration lists the entry. One without any address is kept, since it may.
func (r *Receiver) isExpected(entry rosterEntry) bool {
	address := selectAddress(entry.Address, entry.Sender)
	_, isListed := r.config.findExporter(address)
	return isListed && !r.config.isSenderIgnored(entry.Address, entry.Sender) || !address.IsValid()
}

// reconfigure applies the Exporters and Ignore of a valid config. An exporter that is no longer listed is retired.
func (r *Receiver) reconfigure(config Config) {
	r.config.Exporters, r.config.Ignore = config.Exporters, config.Ignore
	r.exporters = slices.DeleteFunc(r.exporters, func(e *exporter) bool {
		if r.isExpected(e.buildEntry()) {
			return false
		}
		r.exportersByAgent[e.agent] = slices.DeleteFunc(r.exportersByAgent[e.agent], func(other *exporter) bool { return other == e })
		if len(r.exportersByAgent[e.agent]) == 0 {
			delete(r.exportersByAgent, e.agent)
			r.metrics.deleteExporter(e.agent)
		}
		r.entryCount -= len(e.sources)
		return true
	})
	for _, e := range r.exporters {
		settings, _ := r.config.findExporter(e.selectAddress())
		r.reconfigureDevice(e.device, settings)
	}
	for _, d := range slices.Clone(r.devices) {
		r.deleteUnusedDevice(d)
	}
	r.awaited = slices.DeleteFunc(r.awaited, func(entry rosterEntry) bool { return !r.isExpected(entry) })
	r.isRosterChanged = r.rosterError == nil // An unreadable file is never overwritten.
}

// reconfigureDevice applies settings to d, and forgets only what d has learned by its former ones.
func (r *Receiver) reconfigureDevice(d *device, settings ExporterConfig) {
	former := d.config
	if d.config, former.Address = settings, settings.Address; reflect.DeepEqual(former, settings) {
		return
	}
	d.samplesBuffers, d.rate = false, cmp.Or(settings.OverrideRate, d.rate, settings.DefaultRate)
	selectsOthers := !slices.Equal(former.Interfaces, settings.Interfaces) || former.SampledDirection != settings.SampledDirection
	if selectsOthers {
		d.hasSelectedSample, d.hasOtherDirection, d.directionProof = false, false, directionProof{}
		for _, index := range settings.Interfaces {
			if d.ports[interfaceID(index)] == nil {
				d.ports[interfaceID(index)] = &port{isListed: true}
			}
		}
		for id, p := range d.ports {
			isListed := slices.Contains(settings.Interfaces, uint32(id))
			if isListed && !p.isListed {
				r.entryCount--
			} else if p.isListed && !isListed {
				r.entryCount++
			}
			p.isListed, p.isSampled, p.directionProof = isListed, false, directionProof{}
		}
	}
	// A counter's interval would have samples by both settings.
	for _, p := range d.ports {
		p.hasCounters, p.reconciler, p.shortfall = false, reconciler{}, 0
	}
	for _, e := range r.exporters {
		if e.device == d {
			e.isRescaled = e.isRescaled || selectsOthers || former.OverrideRate != settings.OverrideRate
			for _, s := range e.sources {
				if s.pool = (reconciler{}); former.SampledDirection != settings.SampledDirection {
					s.evidence, s.unobservedCount = directionEvidence{}, 0
				}
			}
		}
	}
}

// deleteUnusedDevice deletes d if no exporter has it.
func (r *Receiver) deleteUnusedDevice(d *device) {
	if slices.ContainsFunc(r.exporters, func(e *exporter) bool { return e.device == d }) {
		return
	}
	r.devices = slices.DeleteFunc(r.devices, func(other *device) bool { return other == d })
	for _, p := range d.ports {
		if !p.isListed {
			r.entryCount--
		}
	}
}
