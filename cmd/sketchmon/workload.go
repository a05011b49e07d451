package main

import (
	"encoding/json"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"github.com/rivermark/sketchmon/internal/workload"
)

// addWorkloadFlags declares the flags that select a scenario or a trace, one of which is required.
func addWorkloadFlags(command *cobra.Command, spec *workload.Spec) {
	flags := command.Flags()
	flags.StringVar(&spec.Scenario, "scenario", "", "one of "+strings.Join(workload.ScenarioNames(), ", "))
	flags.StringVar(&spec.TracePath, "trace", "", "flow trace `file`: CSV, optionally gzip-compressed")
	flags.IntVar(&spec.EdgeCount, "edges", 0, fmt.Sprintf("scale the scenario to this many edges (default %d)", workload.DefaultEdgeCount))
	flags.Uint64Var(&spec.Seed, "seed", 1, "seed of the traffic and its sampling")
	command.MarkFlagsOneRequired("scenario", "trace")
	command.MarkFlagsMutuallyExclusive("scenario", "trace")
	command.MarkFlagsMutuallyExclusive("edges", "trace")
	_ = command.RegisterFlagCompletionFunc("scenario", cobra.FixedCompletions(workload.ScenarioNames(), cobra.ShellCompDirectiveNoFileComp))
}

func writeReport(output io.Writer, report any) error {
	encoder := json.NewEncoder(output)
	encoder.SetIndent("", "  ")
	return encoder.Encode(report)
}
