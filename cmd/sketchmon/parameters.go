package main

import (
	"errors"
	"net/url"
	"strings"

	"github.com/spf13/cobra"

	"github.com/rivermark/sketchmon/internal/traffic"
)

// parameterFlag is a flag that appends to the API parameter of the same name.
type parameterFlag struct {
	parameters url.Values
	name       string
}

func (f parameterFlag) String() string { return f.parameters.Get(f.name) }
func (f parameterFlag) Type() string   { return "string" }
func (f parameterFlag) isRepeatable() bool {
	return f.name == "key" || f.name == "expand" || f.name == "label"
}
func (f parameterFlag) Set(value string) error {
	// An unset shell variable would otherwise select the whole fleet, or ingress.
	if value == "" {
		return errors.New("the value is empty")
	}
	if !f.isRepeatable() {
		f.parameters.Del(f.name)
	}
	f.parameters.Add(f.name, value)
	return nil
}

func addParameterFlag(command *cobra.Command, parameters url.Values, name, shorthand, usage string) {
	flag := parameterFlag{parameters, name}
	command.Flags().VarP(flag, strings.ReplaceAll(name, "_", "-"), shorthand, usage)
	if flag.isRepeatable() {
		markRepeatable(command.Flags(), name)
	}
}

// addEpochFlags adds the two flags that select one epoch.
func addEpochFlags(command *cobra.Command, parameters url.Values) {
	addParameterFlag(command, parameters, "epoch", "", "`number` of the epoch (default: the newest)")
	addParameterFlag(command, parameters, "at", "", "`time` whose epoch to show, or its minute or hour if only that is retained: an age such as 5m, a date, or RFC 3339")
}

// addScopeFlags adds the flags that top, count and series share, and returns the parameters that they set.
func addScopeFlags(command *cobra.Command) url.Values {
	parameters := url.Values{"dimension": {traffic.SrcPrefix.String()}, "measure": {string(traffic.Packets)}}
	addParameterFlag(command, parameters, "dimension", "d", "`field` to count by, such as customer, region, edge, interface or label.NAME, or up to three joined by +, such as protocol+src_port")
	addQuantityFlags(command, parameters)
	addSubsetFlags(command, parameters)
	addParameterFlag(command, parameters, "edge", "", "count only the edge with this `name`")
	command.Flags().BoolFunc("pull", "count from the edges' samples even if a pushed table can answer; --pull=false asks no edge", func(value string) error {
		return parameterFlag{parameters, "pull"}.Set(value)
	})
	addParameterFlag(command, parameters, "source", "", "`rows` counts packet fields from the stored sample rows even if another source can answer")
	setFlagChoices(command, "source", "rows")
	dimensions := []string{traffic.RegionAttribute, traffic.EdgeAttribute, traffic.InterfaceAttribute}
	for _, field := range traffic.Fields() {
		if field.ID == traffic.Interface {
			continue
		}
		addParameterFlag(command, parameters, field.Name, "", "count only the traffic whose "+field.Name+" is `key`")
		if !field.ID.IsPushable() {
			dimensions = append(dimensions, field.Name)
		}
	}
	for _, dimension := range traffic.PushableDimensions() {
		dimensions = append(dimensions, dimension.String())
	}
	setFlagChoices(command, "dimension", dimensions...)
	return parameters
}

// addSubsetFlags adds the flags that select traffic by where it was counted.
func addSubsetFlags(command *cobra.Command, parameters url.Values) {
	addParameterFlag(command, parameters, "region", "", "count only the regions with these `names`, joined by commas")
	addParameterFlag(command, parameters, "label", "", "count only the regions, edges and interfaces with this label, as `NAME=VALUE` or NAME=A,B; repeatable")
	addParameterFlag(command, parameters, "interface", "", "count only the interfaces with these `names`, joined by commas")
}

func addLayerFlag(command *cobra.Command, parameters url.Values) {
	addParameterFlag(command, parameters, "layer", "", "`name` of the layer to read, in a cluster that has several (default: default)")
}

// addDirectionFlag also adds the layer, since both select traffic that is never added to the rest.
func addDirectionFlag(command *cobra.Command, parameters url.Values) {
	addLayerFlag(command, parameters)
	addParameterFlag(command, parameters, "direction", "", "`direction` of the traffic: ingress (default) or egress")
	setFlagChoices(command, "direction", traffic.Ingress.String(), traffic.Egress.String())
}

// addQuantityFlags adds the flags that select a measure, a direction and a range.
func addQuantityFlags(command *cobra.Command, parameters url.Values) {
	addParameterFlag(command, parameters, "measure", "m", "`quantity` to count: packets or bytes")
	setFlagChoices(command, "measure", string(traffic.Packets), string(traffic.Bytes))
	addDirectionFlag(command, parameters)
	addRangeFlags(command, parameters)
}

func addRangeFlags(command *cobra.Command, parameters url.Values) {
	addParameterFlag(command, parameters, "start", "", "`time` at which the range starts: an age such as 15m or 7d, RFC 3339, or a date for its midnight in the contract's billing_time_zone")
	addParameterFlag(command, parameters, "end", "", "`time` at which the range ends (default now)")
}

func addRankingFlags(command *cobra.Command, parameters url.Values) {
	parameters.Set("limit", "20")
	addParameterFlag(command, parameters, "limit", "n", "`number` of keys to list")
	addParameterFlag(command, parameters, "prefix_length", "", "rank IPv4 prefixes of this `length`, of src_prefix (default 24) or of dst_addr")
	addParameterFlag(command, parameters, "ipv6_prefix_length", "", "rank IPv6 prefixes of this `length`, of src_prefix (default 48) or of dst_addr")
}
