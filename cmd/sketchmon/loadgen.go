package main

import (
	"github.com/spf13/cobra"

	"github.com/rivermark/sketchmon/internal/loadgen"
	"github.com/rivermark/sketchmon/internal/workload"
)

func init() { commandConstructors = append(commandConstructors, newLoadgenCommand) }

func newLoadgenCommand() *cobra.Command {
	var spec workload.Spec
	var config loadgen.HostConfig
	command := &cobra.Command{
		Use:   "loadgen (--scenario NAME | --trace FILE) --credentials DIR --spool DIR --first-epoch N",
		Short: "Run a slice of a simulated fleet against a cluster",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			fleet, err := workload.Load(spec)
			if err != nil {
				return err
			}
			return loadgen.Host(command.Context(), fleet, config)
		},
	}
	addWorkloadFlags(command, &spec)
	flags := command.Flags()
	flags.StringVar(&config.CredentialDirectory, "credentials", "", "`directory` of credentials, from loadgen enroll")
	flags.StringVar(&config.SpoolDirectory, "spool", "", "`directory` for the edges' spools")
	flags.Int64Var((*int64)(&config.FirstEpoch), "first-epoch", 0, "the `epoch` (Unix seconds / 10) at which the workload's time 0 falls")
	flags.IntVar(&config.Slice, "slice", 0, "host the edges whose index has this remainder, from 0")
	flags.IntVar(&config.SliceCount, "slices", 1, "number of processes that share the fleet")
	for _, name := range []string{"credentials", "spool", "first-epoch"} {
		_ = command.MarkFlagRequired(name)
	}
	return command
}
