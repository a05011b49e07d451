package main

import (
	"bytes"
	"errors"

	"github.com/spf13/cobra"

	"github.com/rivermark/sketchmon/internal/atomicfile"
	"github.com/rivermark/sketchmon/internal/lab/benchmark"
	"github.com/rivermark/sketchmon/internal/lab/cluster"
	"github.com/rivermark/sketchmon/internal/lab/workload"
	"github.com/rivermark/sketchmon/internal/setup/configfile"
)

func newBenchCommand() *cobra.Command {
	var options benchmark.Options
	var reportPath, alertsPath string
	var replayed replayFlags
	spec := &options.Cluster.Workload
	command := &cobra.Command{
		Use:   "bench",
		Short: "Measure cost, freshness and interval coverage on a demo cluster",
		Long:  "Measure cost, freshness and interval coverage on a demo cluster.\nIt prints one statistic per line. The last is the mean sampled packets per epoch.",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if spec.EdgeCount == 0 {
				spec.EdgeCount = cluster.ChooseEdgeCount()
			}
			if alertsPath != "" {
				if err := configfile.Load(alertsPath, &options.Alerts); err != nil {
					return err
				}
			}
			options.Cluster.Progress = command.ErrOrStderr()
			options.Cluster.Replay = replayed.buildOptions(*spec)
			options.Check.Seed = spec.Seed
			report, err := benchmark.Run(command.Context(), options)
			if report == nil {
				return err
			}
			if reportPath != "" {
				var encoded bytes.Buffer
				err = errors.Join(err, writeReport(&encoded, report), atomicfile.WriteFile(reportPath, encoded.Bytes(), 0o644))
			}
			return errors.Join(err, report.WriteText(command.OutOrStdout()))
		},
	}
	addDemoFlags(command, &options.Cluster, workload.Steady)
	flags := command.Flags()
	flags.IntVar(&options.Cluster.CoordinatorCores, "coordinator-cores", 4, "GOMAXPROCS of each coordinator")
	flags.IntVar(&options.Check.StartEpoch, "warmup", 3, "epochs that run before the measured ones")
	flags.IntVar(&options.RealEdgeEpochCount, "real-edge-epochs", 0, "then measure eBPF edge processes for this many epochs, as root")
	flags.StringVar(&options.RealEdgeExecutable, "real-edge-binary", "", "`path` of the sketchmon that runs those edges (default: this one)")
	flags.StringVar(&alertsPath, "alerts", "", "measure with the alert rules in this YAML `file`")
	flags.StringVar(&reportPath, "report", "", "also write every epoch's statistics to this JSON `file`")
	replayed.declare(command)
	addCheckFlags(command, &options.Check)
	return command
}
