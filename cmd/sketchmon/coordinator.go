package main

import (
	"github.com/spf13/cobra"

	"github.com/rivermark/sketchmon/internal/coordinator"
)

func newCoordinatorCommand() *cobra.Command {
	var configPath string
	command := &cobra.Command{
		Use:   "coordinator --config FILE",
		Short: "Run one coordinator",
		Long:  "Run one coordinator from a directory that `sketchmon init` wrote. With an empty data directory, it joins its shard and copies the data.",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			config, err := coordinator.LoadConfig(configPath)
			if err != nil {
				return err
			}
			return coordinator.Run(command.Context(), config, coordinator.Options{})
		},
	}
	command.Flags().StringVar(&configPath, "config", "", "the coordinator's YAML `FILE`")
	_ = command.MarkFlagRequired("config") // the flag exists
	return command
}
