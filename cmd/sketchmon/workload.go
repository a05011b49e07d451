package main

import (
	"encoding/json"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"github.com/rivermark/sketchmon/internal/lab/workload"
)

// addScenarioFlags declares --scenario, --seed, --regions, --customers and --egress.
func addScenarioFlags(command *cobra.Command, spec *workload.Spec, defaultScenario string) {
	command.Flags().StringVar(&spec.Scenario, "scenario", defaultScenario, "one of "+strings.Join(workload.ScenarioNames(), ", "))
	command.Flags().Uint64Var(&spec.Seed, "seed", 1, "seed of the traffic and its sampling")
	command.Flags().IntVar(&spec.RegionCount, "regions", 0, "divide the scenario's edges into this many regions (default: the scenario's)")
	command.Flags().IntVar(&spec.CustomerCount, "customers", 0, "spread the scenario's traffic over this many customers (default: the scenario's)")
	command.Flags().BoolVar(&spec.HasEgress, "egress", true, "count the egress of a scenario or trace that has any; --egress=false counts ingress alone")
	setFlagChoices(command, "scenario", workload.ScenarioNames()...)
}

// addWorkloadFlags declares the flags that select a scenario or a trace, one of which is required.
func addWorkloadFlags(command *cobra.Command, spec *workload.Spec) {
	addScenarioFlags(command, spec, "")
	flags := command.Flags()
	flags.StringVar(&spec.TracePath, "trace", "", "flow trace `file`: CSV, optionally gzip-compressed")
	flags.IntVar(&spec.EdgeCount, "edges", 0, fmt.Sprintf("scale the scenario to this many edges (default %d, and 100000 for global)", workload.DefaultEdgeCount))
	command.MarkFlagsOneRequired("scenario", "trace")
	command.MarkFlagsMutuallyExclusive("scenario", "trace")
	command.MarkFlagsMutuallyExclusive("edges", "trace")
}

func writeReport(output io.Writer, report any) error {
	encoder := json.NewEncoder(output)
	encoder.SetIndent("", "  ")
	return encoder.Encode(report)
}
