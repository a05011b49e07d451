package main

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/google/renameio/v2"
	"github.com/spf13/cobra"

	"github.com/rivermark/sketchmon/internal/benchmark"
	"github.com/rivermark/sketchmon/internal/demo"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/internal/workload"
)

func newBenchCommand() *cobra.Command {
	var options benchmark.Options
	var sketchName, reportPath string
	spec := &options.Cluster.Workload
	command := &cobra.Command{
		Use:   "bench",
		Short: "Measure cost, freshness and interval coverage on a demo cluster",
		Long:  "Measure cost, freshness and interval coverage on a demo cluster.\nIt prints one figure per line. The last is the mean sampled packets per epoch.",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			if options.Cluster.Sketch, err = traffic.ParseSketchKind(sketchName); err != nil {
				return err
			}
			if spec.EdgeCount == 0 {
				spec.EdgeCount = demo.ChooseEdgeCount()
			}
			options.Cluster.Progress, options.Check.Seed = command.ErrOrStderr(), spec.Seed
			report, err := benchmark.Run(command.Context(), options)
			if report == nil {
				return err
			}
			if reportPath != "" {
				var encoded bytes.Buffer
				err = errors.Join(err, writeReport(&encoded, report), renameio.WriteFile(reportPath, encoded.Bytes(), 0o644))
			}
			return errors.Join(err, report.WriteText(command.OutOrStdout()))
		},
	}
	flags := command.Flags()
	flags.StringVar(&spec.Scenario, "scenario", workload.Steady, fmt.Sprintf("one of %v", workload.ScenarioNames()))
	flags.IntVar(&spec.EdgeCount, "edges", 0, "scale the scenario to this many edges (default: 4000, or what fits this machine)")
	flags.Uint64Var(&spec.Seed, "seed", 1, "seed of the traffic and its sampling")
	flags.StringVar(&sketchName, "sketch", string(traffic.DefaultSketch), "count or keyed")
	flags.IntVar(&options.Cluster.ShardCount, "shards", 1, "number of shards, of three coordinators each")
	flags.IntVar(&options.Cluster.CoordinatorCores, "coordinator-cores", 4, "GOMAXPROCS of each coordinator")
	flags.IntVar(&options.Check.StartEpoch, "warmup", 3, "epochs that run before the measured ones")
	flags.StringVar(&reportPath, "report", "", "also write every epoch's figures to this JSON `file`")
	addCheckFlags(command, &options.Check)
	return command
}
