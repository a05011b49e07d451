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
	return isListed || !address.IsValid()
}

// reconfigure applies the Exporters and Ignore of a valid config. An exporter with unchanged settings keeps its state.
// One with other settings starts as after a restart of the edge, and one that is no longer listed is retired.
func (r *Receiver) reconfigure(config Config) {
	r.config.Exporters, r.config.Ignore = config.Exporters, config.Ignore
	var changed []rosterEntry
	r.exporters = slices.DeleteFunc(r.exporters, func(e *exporter) bool {
		settings, isListed := r.config.findExporter(e.selectAddress())
		if e.device.config.Address = settings.Address; isListed && reflect.DeepEqual(settings, e.device.config) {
			return false
		}
		if isListed && !e.mayBeSuccessor {
			changed = append(changed, e.buildEntry())
		}
		r.exportersByAgent[e.agent] = slices.DeleteFunc(r.exportersByAgent[e.agent], func(other *exporter) bool { return other == e })
		if len(r.exportersByAgent[e.agent]) == 0 {
			delete(r.exportersByAgent, e.agent)
			r.metrics.deleteExporter(e.agent)
		}
		r.entryCount -= len(e.sources)
		return true
	})
	for _, d := range slices.Clone(r.devices) {
		r.deleteUnusedDevice(d)
	}
	for _, entry := range changed {
		r.addExporter(entry).isSilent = true
	}
	r.awaited = slices.DeleteFunc(r.awaited, func(entry rosterEntry) bool { return !r.isExpected(entry) })
	r.isRosterChanged = r.rosterError == nil // An unreadable file is never overwritten.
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
