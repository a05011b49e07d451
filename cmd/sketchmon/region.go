package main

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/rivermark/sketchmon/internal/api/display"
)

func newRegionCommand() *cobra.Command {
	return newCommandGroup("region", "Show and change the shard and the labels of each region", newRegionListCommand(), newRegionLabelCommand(), newRegionMoveCommand())
}

func newRegionListCommand() *cobra.Command {
	command := &cobra.Command{Use: "list", Short: "List the regions and their shards", Args: cobra.NoArgs}
	return setClientAction(command, true, func(ctx context.Context, s *session) error {
		regions, err := s.client.ListRegions(ctx)
		if err != nil {
			return err
		}
		return s.printer.Print(display.NewRegions(regions))
	})
}

func newRegionMoveCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "move REGION... --shard N",
		Short:   "Move regions to a shard from the next possible epoch",
		Example: "  sketchmon region move fra ams --shard 1",
		Args:    cobra.MinimumNArgs(1),
	}
	shard := command.Flags().Int("shard", 0, "`number` of the shard that takes the regions")
	cobra.CheckErr(command.MarkFlagRequired("shard"))
	return setClientAction(command, true, func(ctx context.Context, s *session) error {
		regions, err := s.client.MoveRegions(ctx, s.arguments, *shard)
		if err != nil {
			return err
		}
		return s.printer.Print(display.NewRegions(regions))
	})
}
