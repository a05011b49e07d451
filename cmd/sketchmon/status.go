package main

import (
	"context"
	"net/url"
	"time"

	"github.com/spf13/cobra"

	"github.com/rivermark/sketchmon/internal/api/display"
	"github.com/rivermark/sketchmon/internal/traffic"
)

func newStatusCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "status",
		Short: "Show the coordinators, the newest epoch's coverage, and work against budget",
		Args:  cobra.NoArgs,
	}
	listsAllRegions := command.Flags().Bool("all-regions", false, "with JSON output, list the plan of every region, and not of at most 256")
	parameters := url.Values{}
	addLayerFlag(command, parameters)
	return setClientAction(command, true, func(ctx context.Context, s *session) error {
		if *listsAllRegions {
			parameters.Set("all_regions", "true")
		}
		status, err := s.client.StatusParameters(ctx, parameters)
		if err != nil {
			return err
		}
		return s.printer.Print(display.NewStatus(status, time.Now()))
	})
}

func newExplainCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "explain EDGE",
		Short: "Show an edge's sampling rate, the constraint that sets it, and its cost",
		Args:  cobra.ExactArgs(1),
	}
	var direction traffic.Direction
	command.Flags().TextVar(&direction, "direction", direction, "`direction` of the traffic: ingress or egress")
	return setClientAction(command, true, func(ctx context.Context, s *session) error {
		explanation, err := s.client.Explain(ctx, direction, s.arguments[0])
		if err != nil {
			return err
		}
		return s.printer.Print(display.NewExplanation(explanation))
	})
}
