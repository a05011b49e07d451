package main

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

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
func setLabelAction(command *cobra.Command, targetCount int, buildTarget func(context.Context, *session, traffic.Labels) (catalog.LabelTarget, error)) *cobra.Command {
	command.Args, command.Long = cobra.MinimumNArgs(targetCount+1), command.Short+". "+labelHelp
	return setClientAction(command, true, func(ctx context.Context, s *session) error {
		labels, err := traffic.ParseLabels(s.arguments[targetCount:])
		if err != nil {
			return err
		}
		target, err := buildTarget(ctx, s, labels)
		if err != nil {
			return err
		}
		sets, err := s.client.SetLabels(ctx, []api.LabelSet{{LabelTarget: target, Labels: labels}})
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
	return setLabelAction(command, 1, func(_ context.Context, s *session, _ traffic.Labels) (catalog.LabelTarget, error) {
		return catalog.LabelTarget{Region: s.arguments[0]}, nil
	})
}

func newInterfaceCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "label EDGE INTERFACE NAME=VALUE...",
		Short:   "Set labels of an interface, as `top -d edge+interface` names it",
		Example: "  sketchmon interface label fra-017 eth1 provider=lumen\n  sketchmon interface label fra-flows 192.0.2.1/517 provider=arelion",
	}
	isConfirmed := command.Flags().Bool("confirm", false, "accept an interface on which the edge has never counted traffic")
	return newCommandGroup("interface", "Label the interfaces of edges", setLabelAction(command, 2, func(ctx context.Context, s *session, labels traffic.Labels) (catalog.LabelTarget, error) {
		target := catalog.LabelTarget{Edge: s.arguments[0], Interface: s.arguments[1]}
		// An empty value removes a label, also from a mistyped interface.
		if *isConfirmed || cmp.Or(slices.Collect(maps.Values(labels))...) == "" {
			return target, nil
		}
		if err := s.client.CheckInterface(ctx, target.Edge, target.Interface); err != nil {
			return target, fmt.Errorf("%w; --confirm labels it all the same", err)
		}
		return target, nil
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
