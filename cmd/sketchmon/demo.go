package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/rivermark/sketchmon/internal/lab/cluster"
	"github.com/rivermark/sketchmon/internal/lab/workload"
	"github.com/rivermark/sketchmon/internal/setup/configfile"
	"github.com/rivermark/sketchmon/internal/traffic"
)

func newDemoCommand() *cobra.Command {
	var options cluster.Options
	var readyPath string
	command := &cobra.Command{
		Use:   "demo",
		Short: "Run three coordinators and a simulated fleet on this machine",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			options.Progress = command.OutOrStdout()
			if spec := &options.Workload; spec.TracePath != "" {
				spec.Scenario = ""
			} else if spec.EdgeCount == 0 {
				if spec.EdgeCount = cluster.ChooseEdgeCount(); spec.EdgeCount < workload.DefaultEdgeCount {
					fmt.Fprintf(options.Progress, "This machine fits %d of the scenario's %d edges; --edges overrides that.\n", spec.EdgeCount, workload.DefaultEdgeCount)
				}
			}
			if err = runDemo(command, options, readyPath); errors.Is(err, context.Canceled) {
				return nil
			}
			return err
		},
	}
	addDemoFlags(command, &options, workload.ClientsFlashCrowd)
	flags := command.Flags()
	flags.StringVar(&options.Workload.TracePath, "trace", "", "replay this flow trace `file` instead of a scenario")
	flags.DurationVar(&options.Retention, "retention", cluster.DefaultRetention, "how long per-edge summaries are stored")
	flags.IntVar(&options.FirstAPIPort, "port", 7700, "API port of the first coordinator, if it is free")
	flags.StringVar(&options.Directory, "directory", "", "keep data and logs in this `directory` (default: a temporary one)")
	flags.StringVar(&readyPath, "ready-file", "", "write this JSON `file` once queries work")
	command.MarkFlagsMutuallyExclusive("scenario", "trace")
	command.MarkFlagsMutuallyExclusive("edges", "trace")
	return command
}

// addDemoFlags adds the flags that demo and bench share.
func addDemoFlags(command *cobra.Command, options *cluster.Options, defaultScenario string) {
	addScenarioFlags(command, &options.Workload, defaultScenario)
	flags := command.Flags()
	flags.IntVar(&options.Workload.EdgeCount, "edges", 0, "scale the scenario to this many edges (default: 4000, or what fits this machine)")
	flags.StringVar((*string)(&options.Sketch), "sketch", string(traffic.DefaultSketch), "count or keyed")
	flags.BoolVar(&options.HasRelays, "relays", false, fmt.Sprintf("give each region of %d or more edges two relays", workload.MinRelayEdgeCount))
	flags.IntVar(&options.ShardCount, "shards", 1, "number of groups of three simulated machines, each with its own shard")
	flags.IntVar(&options.ShardsPerGroup, "shards-per-group", 1, "run `N` shards on each group, with one coordinator for each shard and machine")
}

func runDemo(command *cobra.Command, options cluster.Options, readyPath string) (err error) {
	ctx := command.Context()
	stop := func() {}
	if !signal.Ignored(syscall.SIGHUP) { // Closing the terminal must also remove the data.
		ctx, stop = signal.NotifyContext(ctx, syscall.SIGHUP)
	}
	defer stop()
	running, err := cluster.Start(ctx, options)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, running.Stop()) }()
	fmt.Fprintf(options.Progress, "The first epoch ends at %s.\n", running.FirstEpoch.End().Local().Format("15:04:05"))
	if err := running.WaitForFirstAnswer(ctx); err != nil {
		return err
	}
	if readyPath != "" {
		data, err := json.Marshal(running)
		if err != nil {
			return err
		}
		if err := configfile.WriteFile(readyPath, data); err != nil {
			return err
		}
	}
	fmt.Fprintf(options.Progress, `
Ready. The web page and the API are at %[1]s
  Query:       %[3]s top --url %[1]s --watch
  Administer:  %[3]s fleet list --config %[2]s
Press Ctrl-C to stop.
`, running.Coordinators[0].APIURL, running.AdminConfigFile, os.Args[0])
	<-ctx.Done()
	fmt.Fprintln(options.Progress, "Stopping.")
	return nil
}
