// Package netflow counts the records of NetFlow 5, NetFlow 9 and IPFIX exporters. A record
// counts wholly in the epoch of its arrival, scaled by its exporter's sampling rate.
package netflow

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/rivermark/sketchmon/internal/edge/input/telemetry"
	"github.com/rivermark/sketchmon/internal/traffic"
)

const (
	// DefaultMaxPacketBytes is the length of a jumbo frame.
	DefaultMaxPacketBytes = 9216
	defaultSilenceTimeout = time.Minute

	maxRate        = 1 << 24
	maxPacketBytes = 1 << 20
	maxHeaderBytes = 128
)

// Kind states what an exporter's records are.
type Kind string

const (
	// KindPackets records are single sampled packets, exported at once.
	KindPackets Kind = "packets"
	// KindFlows records sum the packets of a flow, and are exported up to ExporterConfig.MaxDelay after the first.
	KindFlows Kind = "flows"
)

// Config describes a NetFlow input.
type Config struct {
	// Listen is the UDP address, such as ":2055".
	Listen string `yaml:"listen"`
	// Direction selects records by where the exporter observed them. It is ingress if empty.
	Direction traffic.DirectionSet `yaml:"direction,omitempty"`
	// Exporters are the senders that count. One that is listed by its address is expected from the
	// start, and one within a prefix from its first datagram.
	Exporters []ExporterConfig `yaml:"exporters,omitempty"`
	// Ignore has the senders whose datagrams are no loss.
	Ignore []telemetry.AddressRange `yaml:"ignore,omitempty"`
	// SilenceTimeout is the time without a datagram after which an exporter is dead. Zero selects one minute plus its MaxDelay.
	SilenceTimeout time.Duration `yaml:"silence_timeout,omitempty"`
	// MaxPacketBytes is the largest frame on the observed links. Zero selects DefaultMaxPacketBytes.
	MaxPacketBytes uint32 `yaml:"max_packet_bytes,omitempty"`
	// DataDirectory, unless empty, keeps the exporters, templates and rates across restarts.
	DataDirectory string `yaml:"-"`
}

// ExporterConfig describes one exporter, or each within a prefix.
type ExporterConfig struct {
	// Address is the source address of the datagrams.
	Address telemetry.AddressRange `yaml:"address"`
	Kind    Kind                   `yaml:"kind"`
	// MaxDelay is the longest time from a packet to the export of its flow. KindFlows requires it.
	MaxDelay time.Duration `yaml:"max_delay,omitempty"`
	// DefaultRate applies to records for which no rate is stated or announced, and OverrideRate to all records.
	DefaultRate  uint32 `yaml:"default_rate,omitempty"`
	OverrideRate uint32 `yaml:"override_rate,omitempty"`
	// SampledDirection states that the exporter observes this direction only. A record that states the other is loss.
	SampledDirection traffic.DirectionSet `yaml:"sampled_direction,omitempty"`
	// IgnoresDirection gives every record the SampledDirection, for an exporter whose flowDirection means something else.
	IgnoresDirection bool `yaml:"ignore_direction,omitempty"`
	// Interfaces, if not empty, are the ifIndex values of the only interfaces that count.
	Interfaces []uint32 `yaml:"interfaces,omitempty"`
	// HeaderBytes is added to each packet's stated length. Nil selects 14 for IP lengths, and 0 for frame lengths.
	HeaderBytes *int `yaml:"header_bytes,omitempty"`
	// MaxPacketRate, in packets per second, bounds the traffic of lost flow records and of a dead exporter or domain. Without it they make the epoch Missing.
	MaxPacketRate float64 `yaml:"max_packet_rate,omitempty"`
	// KeepsFlowStart states that each record of a long flow repeats the time of its first packet, so only its last is compared with MaxDelay.
	KeepsFlowStart bool `yaml:"keeps_flow_start,omitempty"`
	// HasFixedTemplates states that the exporter changes a template or an announced rate only when it restarts, so no lost datagram has done so.
	HasFixedTemplates bool `yaml:"fixed_templates,omitempty"`
}

// Range implements telemetry.Declaration.
func (c ExporterConfig) Range() telemetry.AddressRange { return c.Address }

// UnmarshalYAML accepts the address alone, so that Validate can name the absent kind.
func (c *ExporterConfig) UnmarshalYAML(decode func(any) error) error {
	if decode(new(string)) == nil {
		return decode(&c.Address)
	}
	type mapping ExporterConfig
	return decode((*mapping)(c))
}

// Validate implements telemetry.Declaration.
func (c ExporterConfig) Validate() error {
	switch {
	case c.Kind != KindPackets && c.Kind != KindFlows:
		return fmt.Errorf("kind is %q; set kind: packets for an exporter of single sampled packets, or kind: flows for one with a flow cache", c.Kind)
	case c.Kind == KindFlows && c.MaxDelay == 0:
		return errors.New("kind: flows requires max_delay, the exporter's longer flow timeout plus its export buffering, such as 70s")
	case c.Kind == KindPackets && (c.MaxDelay != 0 || c.KeepsFlowStart):
		return errors.New("max_delay and keeps_flow_start apply only to kind: flows")
	case max(c.DefaultRate, c.OverrideRate) > maxRate:
		return fmt.Errorf("rate %d exceeds %d", max(c.DefaultRate, c.OverrideRate), maxRate)
	case c.SampledDirection == traffic.BothDirections:
		return errors.New("sampled_direction is both; omit it for an exporter whose records state their direction")
	case c.IgnoresDirection && c.SampledDirection == 0:
		return errors.New("ignore_direction requires sampled_direction")
	case slices.Contains(c.Interfaces, 0):
		return errors.New("interfaces: 0 is not an ifIndex")
	case c.HeaderBytes != nil && max(*c.HeaderBytes, -*c.HeaderBytes) > maxHeaderBytes:
		return fmt.Errorf("header_bytes %d is outside [%d, %d]", *c.HeaderBytes, -maxHeaderBytes, maxHeaderBytes)
	}
	return cmp.Or(telemetry.CheckMaxPacketRate(c.MaxPacketRate), traffic.CheckMaxDelay(c.MaxDelay))
}

func (c Config) validate() error {
	switch {
	case c.Listen == "":
		return errors.New(`netflow.listen is empty; expected an address such as ":2055"`)
	case c.SilenceTimeout < 0 || c.MaxPacketBytes > maxPacketBytes:
		return fmt.Errorf("silence_timeout %s is negative, or max_packet_bytes %d exceeds %d", c.SilenceTimeout, c.MaxPacketBytes, maxPacketBytes)
	case len(c.Exporters) == 0:
		return errors.New(`netflow.exporters is required; list the source addresses that count, as in "exporters: [{address: 192.0.2.1, kind: packets}]"`)
	}
	if err := telemetry.ValidateLists(c.Exporters, c.Ignore); err != nil {
		return fmt.Errorf("netflow: %w", err)
	}
	for _, direction := range cmp.Or(c.Direction, traffic.IngressOnly).List() {
		if !slices.ContainsFunc(c.Exporters, func(exporter ExporterConfig) bool { return exporter.mayObserve(direction) }) {
			return fmt.Errorf("netflow.direction includes %s, which the sampled_direction of every exporter excludes", direction)
		}
	}
	return nil
}

// FindMaxDelay returns the longest MaxDelay of the exporters, which is 0 unless the edge counts flows.
func (c Config) FindMaxDelay() (delay time.Duration) {
	for _, exporter := range c.Exporters {
		delay = max(delay, exporter.MaxDelay)
	}
	return delay
}

func (c *ExporterConfig) mayObserve(direction traffic.Direction) bool {
	return c.SampledDirection == 0 || c.SampledDirection.Contains(direction)
}

// findDelay returns the longest time from a packet to the export of its record.
func (c *ExporterConfig) findDelay() time.Duration { return cmp.Or(c.MaxDelay, maxPacketDelay) }
