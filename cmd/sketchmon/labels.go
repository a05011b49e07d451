package main

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/api/display"
	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/traffic"
)

const labelHelp = "A label applies by its current value to all past traffic. NAME= removes one."

// addLabelFlag returns the assignments of the repeatable flag --label.
func addLabelFlag(command *cobra.Command, usage string) *[]string {
	return command.Flags().StringArray("label", nil, usage+", as `NAME=VALUE`; repeatable")
}

// buildEdgeLabels returns a set with the labels of assignments for each of names, or none if there is no assignment.
func buildEdgeLabels(names, assignments []string) (sets []api.LabelSet, _ error) {
	labels, err := traffic.ParseLabels(assignments)
	for index := 0; index < len(names) && len(labels) > 0; index++ {
		sets = append(sets, api.LabelSet{LabelTarget: catalog.LabelTarget{Edge: names[index]}, Labels: labels})
	}
	return sets, err
}

// setLabelAction makes command set the labels of the target that its first targetCount arguments name.
func setLabelAction(command *cobra.Command, targetCount int, buildTarget func(arguments []string) catalog.LabelTarget) *cobra.Command {
	command.Args, command.Long = cobra.MinimumNArgs(targetCount+1), command.Short+". "+labelHelp
	return setClientAction(command, true, func(ctx context.Context, s *session) error {
		labels, err := traffic.ParseLabels(s.arguments[targetCount:])
		if err != nil {
			return err
		}
		sets, err := s.client.SetLabels(ctx, []api.LabelSet{{LabelTarget: buildTarget(s.arguments), Labels: labels}})
		if err != nil {
			return err
		}
		return s.printer.Print(display.NewLabels(sets))
	})
}

func newRegionLabelCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "label REGION NAME=VALUE...",
		Short:   "Set labels of a region, which its edges inherit",
		Example: "  sketchmon region label fra continent=europe tier=core",
	}
	return setLabelAction(command, 1, func(arguments []string) catalog.LabelTarget { return catalog.LabelTarget{Region: arguments[0]} })
}

func newInterfaceCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "label EDGE INTERFACE NAME=VALUE...",
		Short:   "Set labels of an interface, as `top -d edge+interface` names it",
		Example: "  sketchmon interface label fra-017 eth1 provider=lumen\n  sketchmon interface label fra-flows 192.0.2.1/517 provider=arelion",
	}
	return newCommandGroup("interface", "Label the interfaces of edges", setLabelAction(command, 2, func(arguments []string) catalog.LabelTarget {
		return catalog.LabelTarget{Edge: arguments[0], Interface: arguments[1]}
	}))
}

func newFleetLabelsCommand() *cobra.Command {
	command := &cobra.Command{Use: "labels", Short: "List the labels of regions, edges and interfaces", Args: cobra.NoArgs}
	return setClientAction(command, true, func(ctx context.Context, s *session) error {
		sets, err := s.client.ListLabels(ctx)
		if err != nil {
			return err
		}
		return s.printer.Print(display.NewLabels(sets))
	})
}
