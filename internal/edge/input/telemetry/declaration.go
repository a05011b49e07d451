// Package telemetry holds what the sFlow and NetFlow inputs share: the UDP listener, the list of
// exporters, and the detection of repeated datagrams and of silence.
package telemetry

import (
	"fmt"
	"net/netip"
	"strings"
)

// MaxExporterCount limits the exporters of an edge, and the entries of each list. It bounds memory and metric labels.
const MaxExporterCount = 1024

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

// ListAllAddresses returns the ranges of IPv4 and of IPv6.
func ListAllAddresses() []AddressRange {
	return []AddressRange{{netip.PrefixFrom(netip.IPv4Unspecified(), 0)}, {netip.PrefixFrom(netip.IPv6Unspecified(), 0)}}
}

// Declaration is an entry of the configuration's list of exporters.
type Declaration interface {
	Range() AddressRange
	// Validate checks the settings other than the range.
	Validate() error
}

// FindExporter returns the settings of address. The longest prefix of exporters and ignored decides.
func FindExporter[D Declaration](exporters []D, ignored []AddressRange, address netip.Addr) (found D, isListed bool) {
	bits := measureIgnoredBits(ignored, address)
	for _, listed := range exporters {
		if prefix := listed.Range(); prefix.Contains(address) && prefix.Bits() > bits {
			found, bits, isListed = listed, prefix.Bits(), true
		}
	}
	return found, isListed
}

// IsIgnored reports whether the longest prefix that contains address is one of ignored.
func IsIgnored[D Declaration](exporters []D, ignored []AddressRange, address netip.Addr) bool {
	_, isListed := FindExporter(exporters, ignored, address)
	return !isListed && measureIgnoredBits(ignored, address) >= 0
}

// measureIgnoredBits returns the length of the longest prefix of ignored that contains address, or -1.
func measureIgnoredBits(ignored []AddressRange, address netip.Addr) int {
	bits := -1
	for _, prefix := range ignored {
		if prefix.Contains(address) {
			bits = max(bits, prefix.Bits())
		}
	}
	return bits
}

// ValidateLists checks the entries of the keys exporters and ignore.
func ValidateLists[D Declaration](exporters []D, ignored []AddressRange) error {
	if count := max(len(exporters), len(ignored)); count > MaxExporterCount {
		return fmt.Errorf("%d entries of exporters or ignore exceed the limit of %d", count, MaxExporterCount)
	}
	isListed := map[AddressRange]bool{}
	for index, exporter := range exporters {
		if !exporter.Range().IsValid() || isListed[exporter.Range()] {
			return fmt.Errorf("exporters[%d]: address %s is absent or repeated", index, exporter.Range())
		}
		if err := exporter.Validate(); err != nil {
			return fmt.Errorf("exporters[%d]: %w", index, err)
		}
		isListed[exporter.Range()] = true
	}
	for index, prefix := range ignored {
		if isListed[prefix] {
			return fmt.Errorf("ignore[%d]: %s is also in exporters", index, prefix)
		}
	}
	return nil
}

// CheckMaxPacketRate validates the key max_packet_rate.
func CheckMaxPacketRate(packetsPerSecond float64) error {
	if !(packetsPerSecond >= 0 && packetsPerSecond <= 1e12) {
		return fmt.Errorf("max_packet_rate %g is outside [0, 1e12]", packetsPerSecond)
	}
	return nil
}
