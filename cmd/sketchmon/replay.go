package main

import (
	"github.com/spf13/cobra"

	"github.com/rivermark/sketchmon/internal/lab/replay"
	"github.com/rivermark/sketchmon/internal/lab/workload"
)

// replayFlags holds --replay, and the flags that select its summaries and imply it.
type replayFlags struct {
	command   *cobra.Command
	isEnabled bool
	options   replay.Options
}

func (f *replayFlags) declare(command *cobra.Command) {
	f.command = command
	flags := command.Flags()
	flags.BoolVar(&f.isEnabled, "replay", false, "the edges repeat prepared summaries, and count no packets; the other --replay flags imply this")
	flags.StringVar(&f.options.Path, "replay-file", "", "the `file` of prepared summaries, which bench and loadgen prepare write if it is absent")
	flags.IntVar(&f.options.Cycle.FirstEpoch, "replay-start", 3, "the first repeated `epoch` of the workload; the plans settle in the earlier ones")
	flags.IntVar(&f.options.Cycle.EpochCount, "replay-epochs", 2, "number of repeated epochs")
}

// buildOptions returns nil if no flag selects a replay.
func (f *replayFlags) buildOptions(spec workload.Spec) *replay.Options {
	if flags := f.command.Flags(); !f.isEnabled && !flags.Changed("replay-file") && !flags.Changed("replay-start") && !flags.Changed("replay-epochs") {
		return nil
	}
	f.options.Spec = spec
	return &f.options
}

func newLoadgenPrepareCommand() *cobra.Command {
	var spec workload.Spec
	var replayed replayFlags
	command := &cobra.Command{
		Use:   "prepare (--scenario NAME | --trace FILE) --replay-file FILE",
		Short: "Simulate a fleet, and write the summaries that loadgen --replay repeats",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			fleet, err := workload.Load(spec)
			if err != nil {
				return err
			}
			return replay.Prepare(command.Context(), fleet, *replayed.buildOptions(spec))
		},
	}
	addWorkloadFlags(command, &spec)
	replayed.declare(command)
	command.Flags().BoolVar(&replayed.options.HasRelays, "relays", false, "also write the bundles of each large region; the file then serves replays with and without relays")
	command.Flags().IntVar(&replayed.options.UnreachableEdgeCount, "unreachable-edges", 0, "with --relays, the value that loadgen will be given; no bundle has those edges")
	cobra.CheckErr(command.MarkFlagRequired("replay-file"))
	return command
}
