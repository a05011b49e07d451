package main

import (
	"github.com/spf13/cobra"

	"github.com/rivermark/sketchmon/internal/coordinator"
)

func newCoordinatorCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "coordinator --config FILE",
		Short: "Run one coordinator",
		Long:  "Run one coordinator from a directory that `sketchmon init` wrote. With an empty data directory, it joins its shard and copies the data.",
		Args:  cobra.NoArgs,
	}
	waitsForData := command.Flags().Bool("wait-for-data", false, "while the data directory is empty and no other coordinator of the shard runs, wait so that bootstrap or restore can fill it")
	return setCoordinatorAction(command, func(config coordinator.Config, _ []string) error {
		if *waitsForData {
			if err := coordinator.WaitForData(command.Context(), config, coordinator.Options{}); err != nil || command.Context().Err() != nil {
				return err
			}
		}
		return coordinator.Run(command.Context(), config, coordinator.Options{StopTimeout: coordinator.ProcessStopTimeout})
	})
}

// setCoordinatorAction makes command call action with the configuration that its --config flag names.
func setCoordinatorAction(command *cobra.Command, action func(config coordinator.Config, arguments []string) error) *cobra.Command {
	configPath := command.Flags().String("config", "", "the coordinator's YAML `FILE`")
	cobra.CheckErr(command.MarkFlagRequired("config"))
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		config, err := coordinator.LoadConfig(*configPath)
		if err != nil {
			return err
		}
		return action(config, arguments)
	}
	return command
}
