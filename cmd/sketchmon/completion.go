package main

import (
	"context"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/rivermark/sketchmon/internal/api/client"
	"github.com/rivermark/sketchmon/internal/traffic"
)

const completionTimeout = 2 * time.Second

func setFlagChoices(command *cobra.Command, flag string, choices ...string) {
	cobra.CheckErr(command.RegisterFlagCompletionFunc(flag, cobra.FixedCompletions(choices, cobra.ShellCompDirectiveNoFileComp)))
}

// addRosterCompletion completes --region, --edge and EDGE arguments from the cluster's roster.
func addRosterCompletion(command *cobra.Command, connect func() (*client.Client, error)) {
	newCompletion := func(getName func(traffic.Edge) string) cobra.CompletionFunc {
		return func(command *cobra.Command, _ []string, prefix string) (names []string, _ cobra.ShellCompDirective) {
			ctx, cancel := context.WithTimeout(command.Context(), completionTimeout)
			defer cancel()
			var roster []traffic.Edge
			if apiClient, err := connect(); err == nil {
				roster, _ = apiClient.Roster(ctx) // Without a roster there is nothing to offer.
			}
			for _, edge := range roster {
				if name := getName(edge); strings.HasPrefix(name, prefix) {
					names = append(names, name)
				}
			}
			slices.Sort(names)
			return slices.Compact(names), cobra.ShellCompDirectiveNoFileComp
		}
	}
	completions := map[string]cobra.CompletionFunc{
		"edge":   newCompletion(func(edge traffic.Edge) string { return edge.Name }),
		"region": newCompletion(func(edge traffic.Edge) string { return edge.Region }),
	}
	for flag, completion := range completions {
		if command.Flags().Lookup(flag) != nil {
			cobra.CheckErr(command.RegisterFlagCompletionFunc(flag, completion))
		}
	}
	if strings.Contains(command.Use, " EDGE") {
		command.ValidArgsFunction = completions["edge"]
	}
}
