package main

import (
	"errors"
	"reflect"
	"strings"

	"github.com/spf13/pflag"

	"github.com/rivermark/sketchmon/internal/edge/input/sflow"
	"github.com/rivermark/sketchmon/internal/edge/input/telemetry"
)

// exporterFlags holds the flag form of sflow.exporters and sflow.ignore.
type exporterFlags struct {
	addresses, ignored []telemetry.AddressRange
	// settings is shared by all of addresses.
	settings sflow.ExporterConfig
}

func (f *exporterFlags) register(flags *pflag.FlagSet) {
	addRangesFlag(flags, &f.addresses, "exporters", "comma-separated `addresses` or prefixes of the sFlow agents that count; --sflow requires it; repeatable")
	addRangesFlag(flags, &f.ignored, "ignore-exporters", "comma-separated `addresses` or prefixes of the sFlow senders that are meant not to count; repeatable")
	addExporterFlags(flags, &f.settings, "--exporters")
}

// apply replaces the lists of config that a flag has set.
func (f *exporterFlags) apply(config *sflow.Config) error {
	if len(f.ignored) > 0 {
		config.Ignore = f.ignored
	}
	if len(f.addresses) == 0 {
		if !reflect.ValueOf(f.settings).IsZero() {
			return errors.New("--wire-frames, --exporter-mtu, --exporter-rate and --sampled-direction require --exporters")
		}
		return nil
	}
	config.Exporters = nil
	for _, address := range f.addresses {
		exporter := f.settings
		exporter.Address = address
		config.Exporters = append(config.Exporters, exporter)
	}
	return nil
}

// addExporterFlags adds the settings of the agents that the flag scope selects.
func addExporterFlags(flags *pflag.FlagSet, settings *sflow.ExporterConfig, scope string) {
	agents := "the agents of " + scope
	flags.BoolVar(&settings.HasWireFrames, "wire-frames", false, "declare that "+agents+" sample single frames, as switches do")
	flags.Uint32Var(&settings.MTU, "exporter-mtu", 0, "declare that "+agents+" sample offloaded buffers on links with this `MTU`, as hosts do")
	flags.Uint32Var(&settings.DefaultRate, "exporter-rate", 0, "sampling `rate` of "+agents+" until their first sample, and for samples that state 0")
	flags.TextVar(&settings.SampledDirection, "sampled-direction", settings.SampledDirection, "declare that "+agents+" sample only in this `direction`")
}

// addRangesFlag adds a flag that appends to ranges.
func addRangesFlag(flags *pflag.FlagSet, ranges *[]telemetry.AddressRange, name, usage string) {
	addListFlag(flags, name, usage, func(text string) error {
		*ranges = append(*ranges, telemetry.AddressRange{})
		return (*ranges)[len(*ranges)-1].UnmarshalText([]byte(text))
	})
}

// addListFlag adds a repeatable flag that calls add for each of its comma-separated values.
func addListFlag(flags *pflag.FlagSet, name, usage string, add func(text string) error) {
	flags.Func(name, usage, func(list string) error {
		for text := range strings.FieldsSeq(strings.ReplaceAll(list, ",", " ")) {
			if err := add(text); err != nil {
				return err
			}
		}
		return nil
	})
	markRepeatable(flags, name)
}
