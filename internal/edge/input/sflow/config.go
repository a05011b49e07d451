// Package sflow counts the flow samples of sFlow version 5 exporters. Each sample is
// one update whose weight is the rate that the sample states.
package sflow

import (
	"cmp"
	"errors"
	"fmt"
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
	minMTU         = 576
	// maxExporterCount and maxSourceCount bound memory and metric labels. Samples from
	// further exporters, or further data sources and interfaces, count as lost.
	maxExporterCount = telemetry.MaxExporterCount
	maxSourceCount   = 1 << 17
)

// Config describes an sFlow input.
type Config struct {
	// Listen is the UDP address, such as ":6343".
	Listen string `yaml:"listen"`
	// Direction selects samples by where the exporter took them. It is ingress if empty.
	Direction traffic.DirectionSet `yaml:"direction,omitempty"`
	// Exporters are the agents that count. One that is listed by its address is expected from the
	// start, and one within a prefix from its first datagram.
	Exporters []ExporterConfig `yaml:"exporters,omitempty"`
	// Ignore has the agents and source addresses whose datagrams are no loss if they do not count.
	// An agent is left out of a prefix of Exporters by a longer one here.
	Ignore []telemetry.AddressRange `yaml:"ignore,omitempty"`
	// SilenceTimeout is the time without a datagram after which an exporter is dead. Zero selects one minute.
	SilenceTimeout time.Duration `yaml:"silence_timeout,omitempty"`
	// MaxPacketBytes is the largest frame on the sampled links. Zero selects DefaultMaxPacketBytes.
	MaxPacketBytes uint32 `yaml:"max_packet_bytes,omitempty"`
	// DataDirectory, unless empty, keeps the learned exporters across restarts.
	DataDirectory string `yaml:"-"`
}

// ExporterConfig describes one agent, or each within a prefix.
type ExporterConfig struct {
	// Address is the agent address inside the datagrams, which may differ from their source address.
	Address telemetry.AddressRange `yaml:"address"`
	// DefaultRate applies to samples that state a rate of 0.
	DefaultRate uint32 `yaml:"default_rate,omitempty"`
	// OverrideRate replaces the rate of every sample.
	OverrideRate uint32 `yaml:"override_rate,omitempty"`
	// Interfaces, if not empty, are the ifIndex values of the only ports or LAGs that count.
	Interfaces []uint32 `yaml:"interfaces,omitempty"`
	// SampledDirection states that the agent samples in this direction only. It decides
	// for the samples that do not show their direction.
	SampledDirection traffic.DirectionSet `yaml:"sampled_direction,omitempty"`
	// MTU is that of the sampled links, by which offloaded buffers are divided into packets.
	MTU uint32 `yaml:"mtu,omitempty"`
	// HasWireFrames states that each sample is one frame of the wire, as a switch's is. Without it or MTU, a
	// frame above maxEthernetFrameBytes may be an offloaded buffer, whose further segments are loss.
	HasWireFrames bool `yaml:"wire_frames,omitempty"`
	// MinMTU is the smallest IP length of a buffer's full segments. Zero selects minSegmentMTU, or MTU if that is less.
	MinMTU uint32 `yaml:"min_mtu,omitempty"`
	// MaxPacketRate, in packets per second, bounds the traffic of a silent agent. Without it, that loss is unbounded.
	MaxPacketRate float64 `yaml:"max_packet_rate,omitempty"`
	// IgnoresCounters disables the comparison of the samples with sample numbers, sample
	// pools and interface counters, for an agent that maintains them wrongly.
	IgnoresCounters bool `yaml:"ignore_counters,omitempty"`
}

func (c Config) validate() error {
	if c.Listen == "" {
		return errors.New(`sFlow listen address is empty; expected an address such as ":6343"`)
	}
	if c.SilenceTimeout < 0 || c.MaxPacketBytes > maxPacketBytes {
		return fmt.Errorf("silence_timeout %s is negative, or max_packet_bytes %d exceeds %d", c.SilenceTimeout, c.MaxPacketBytes, maxPacketBytes)
	}
	if len(c.Exporters) == 0 {
		return errors.New(`sflow.exporters is required; list the agent addresses that count, or their prefixes, ` +
			`as in "exporters: [192.0.2.1, 198.51.100.0/24]" or --exporters 192.0.2.1,198.51.100.0/24`)
	}
	return telemetry.ValidateLists(c.Exporters, c.Ignore)
}

// Validate checks the settings other than Address.
func (c ExporterConfig) Validate() error {
	if rate := max(c.DefaultRate, c.OverrideRate); rate > maxRate {
		return fmt.Errorf("rate %d exceeds %d", rate, maxRate)
	}
	if c.MTU != 0 && (c.MTU < minMTU || c.MTU > maxPacketBytes) {
		return fmt.Errorf("mtu %d is outside [%d, %d]", c.MTU, minMTU, maxPacketBytes)
	}
	if c.MTU != 0 && c.HasWireFrames {
		return errors.New("mtu and wire_frames are both set; set mtu for a host that samples offloaded buffers, and wire_frames for a switch")
	}
	if c.MinMTU != 0 && (c.MinMTU < minMTU || c.MinMTU > c.MTU) {
		return fmt.Errorf("min_mtu %d is below %d or above mtu, which is %d", c.MinMTU, minMTU, c.MTU)
	}
	for _, index := range c.Interfaces {
		if !interfaceID(index).isInterface() {
			return fmt.Errorf("interfaces: %d is not an ifIndex", index)
		}
	}
	if c.SampledDirection == traffic.BothDirections {
		return errors.New("sampled_direction is both; omit it for an agent that samples both directions")
	}
	return telemetry.CheckMaxPacketRate(c.MaxPacketRate)
}

func (c *Config) applyDefaults() {
	c.Direction = cmp.Or(c.Direction, traffic.IngressOnly)
	c.SilenceTimeout = cmp.Or(c.SilenceTimeout, defaultSilenceTimeout)
	c.MaxPacketBytes = cmp.Or(c.MaxPacketBytes, DefaultMaxPacketBytes)
}

// chooseRate returns the rate of a sample that states statedRate, or 0 if it is unknown.
func (c ExporterConfig) chooseRate(statedRate uint32) uint32 {
	return cmp.Or(c.OverrideRate, statedRate, c.DefaultRate)
}
