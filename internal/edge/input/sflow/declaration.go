package sflow

import (
	"cmp"
	"fmt"
	"net/netip"
	"reflect"
	"slices"
	"strings"
)

// AddressRange is one address, or a prefix in CIDR notation.
type AddressRange struct{ netip.Prefix }

// UnmarshalText implements encoding.TextUnmarshaler. It refuses "192.0.2.7/24", which may mean either.
func (a *AddressRange) UnmarshalText(text []byte) error {
	address, err := netip.ParseAddr(string(text))
	prefix := netip.PrefixFrom(address, address.BitLen())
	if strings.Contains(string(text), "/") {
		prefix, err = netip.ParsePrefix(string(text))
	}
	switch {
	case err != nil:
		return fmt.Errorf("%q is neither an IP address nor a prefix such as 192.0.2.0/24", text)
	case prefix != prefix.Masked():
		return fmt.Errorf("%q has bits beyond its prefix length; write %s or %s", text, prefix.Addr(), prefix.Masked())
	}
	a.Prefix = prefix
	return nil
}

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

// findExporter returns the settings of address. The longest prefix of Exporters and Ignore decides.
func (c *Config) findExporter(address netip.Addr) (found ExporterConfig, isListed bool) {
	for _, listed := range c.Exporters {
		if listed.Address.Contains(address) && listed.Address.Bits() > found.Address.Bits() {
			found = listed // The zero Prefix has -1 bits.
		}
	}
	if found.Address.Bits() <= c.measureIgnoredBits(address) {
		return ExporterConfig{}, false
	}
	return found, true
}

// measureIgnoredBits returns the length of the longest prefix of Ignore that contains address, or -1.
func (c *Config) measureIgnoredBits(address netip.Addr) int {
	bits := -1
	for _, ignored := range c.Ignore {
		if ignored.Contains(address) {
			bits = max(bits, ignored.Bits())
		}
	}
	return bits
}

// isIgnored reports whether a datagram that does not count is declared not to, by its agent or by its sender.
func (c *Config) isIgnored(agent, sender netip.Addr) bool {
	return slices.ContainsFunc([]netip.Addr{agent, sender}, func(address netip.Addr) bool {
		_, isListed := c.findExporter(address)
		return !isListed && c.measureIgnoredBits(address) >= 0
	})
}

// ListAllAgents returns Config.Exporters that give every agent the same settings.
func ListAllAgents(settings ExporterConfig) (exporters []ExporterConfig) {
	for _, address := range []netip.Addr{netip.IPv4Unspecified(), netip.IPv6Unspecified()} {
		settings.Address = AddressRange{netip.PrefixFrom(address, 0)}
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
