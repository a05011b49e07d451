package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/rivermark/sketchmon/internal/lab/loadgen"
	"github.com/rivermark/sketchmon/internal/lab/replay"
	"github.com/rivermark/sketchmon/internal/lab/workload"
	"github.com/rivermark/sketchmon/internal/traffic"
)

func newLoadgenCommand() *cobra.Command {
	var spec workload.Spec
	var config loadgen.HostConfig
	var replayed replayFlags
	command := &cobra.Command{
		Use:   "loadgen (--scenario NAME | --trace FILE) --credentials DIR (--spool DIR | --replay) --first-epoch N",
		Short: "Run a slice of a simulated fleet against a cluster",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if config.Replay = replayed.buildOptions(spec); config.Replay == nil && config.SpoolDirectory == "" {
				return errors.New("--spool is required without --replay")
			} else if config.Replay == nil && replayed.options.HasRelays {
				return errors.New("--relays requires --replay; other edges use the relays of loadgen enroll --relay-hosts without a flag")
			}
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
	addFirstEpochFlag(command, &config.FirstEpoch)
	flags.IntVar(&config.Slice, "slice", 0, "this process's slice, from 0: the edges whose index modulo --slices is this")
	flags.BoolVar(&config.IsContiguous, "contiguous", false, "make each slice a block of consecutive edges, which keeps regions together")
	flags.DurationVar(&config.FloodInterval, "flood-interval", 0, "start a flood for loadgen alerts at this interval; loadgen check does not expect its packets")
	flags.IntVar(&config.UnreachableEdgeCount, "unreachable-edges", 0, "start this many edges of the whole fleet in no slice")
	flags.IntVar(&config.SliceCount, "slices", 1, "number of processes that share the fleet")
	cobra.CheckErr(command.MarkFlagRequired("credentials"))
	replayed.declare(command)
	flags.BoolVar(&replayed.options.HasRelays, "relays", false, "also replay the relays of loadgen enroll --relays, and their prepared bundles; a slice then has whole sites")
	command.MarkFlagsMutuallyExclusive("replay", "flood-interval")
	command.AddCommand(newLoadgenPrepareCommand(), newLoadgenEnrollCommand(), newLoadgenCheckCommand(), newLoadgenAlertsCommand())
	return command
}

func addFirstEpochFlag(command *cobra.Command, firstEpoch *traffic.Epoch) {
	command.Flags().Int64Var((*int64)(firstEpoch), "first-epoch", 0, "the `epoch` (Unix seconds / 10) that starts at the workload's time 0")
	cobra.CheckErr(command.MarkFlagRequired("first-epoch"))
}

func newLoadgenEnrollCommand() *cobra.Command {
	var spec workload.Spec
	command := &cobra.Command{
		Use:   "enroll (--scenario NAME | --trace FILE) --credentials DIR",
		Short: "Enroll a simulated fleet, replace the customer map with its own, and print the first epoch with both",
		Args:  cobra.NoArgs,
	}
	addWorkloadFlags(command, &spec)
	relayHosts := command.Flags().StringSlice("relay-hosts", nil, "add the relays of each large region on these comma-separated `hosts`, which follow the order of --contiguous slices")
	hasReplayedRelays := command.Flags().Bool("relays", false, "add the relays of each large region for loadgen --replay --relays")
	command.MarkFlagsMutuallyExclusive("relays", "relay-hosts")
	directory := command.Flags().String("credentials", "", "write the edges' credentials in this `directory`")
	cobra.CheckErr(command.MarkFlagRequired("credentials"))
	return setClientAction(command, false, func(ctx context.Context, s *session) error {
		fleet, err := workload.Load(spec)
		if err != nil {
			return err
		}
		firstEpoch, err := loadgen.Enroll(ctx, s.client, fleet, *directory)
		if err == nil && *hasReplayedRelays {
			err = loadgen.AddReplayedRelays(ctx, s.client, fleet, *directory)
		} else if err == nil {
			err = loadgen.AddRelays(ctx, s.client, fleet, *relayHosts, *directory)
		}
		if err == nil {
			_, err = fmt.Fprintln(command.OutOrStdout(), firstEpoch)
		}
		return err
	})
}

// addCheckFlags declares the flags that loadgen check shares with bench.
func addCheckFlags(command *cobra.Command, config *loadgen.CheckConfig) {
	flags := command.Flags()
	flags.IntVar(&config.EpochCount, "epochs", 6, "number of measured epochs")
	flags.IntVar(&config.IntervalEpochCount, "interval-epochs", 30, "check the intervals of this many last epochs; totals are checked in all")
	flags.IntVar(&config.UnreachableEdgeCount, "unreachable-edges", 0, "number of edges that do not report, and do not count against freshness")
	flags.StringVar(&config.ProfileDirectory, "profiles", "", "then profile the coordinators for two minutes, into this `directory`, and report how their time divides")
	flags.IntVar(&config.ClientCount, "clients", 0, "number of concurrent API clients")
	flags.DurationVar(&config.ClientInterval, "client-interval", 100*time.Millisecond, "time between one client's queries; 0 sends them back to back")
}

func newLoadgenCheckCommand() *cobra.Command {
	var spec workload.Spec
	var config loadgen.CheckConfig
	var replayed replayFlags
	command := &cobra.Command{
		Use:   "check (--scenario NAME | --trace FILE) --first-epoch N",
		Short: "Measure a cluster that runs a simulated fleet, compare its answers with the truth, and print JSON",
		Args:  cobra.NoArgs,
	}
	addWorkloadFlags(command, &spec)
	addFirstEpochFlag(command, &config.FirstEpoch)
	addCheckFlags(command, &config)
	command.Flags().IntVar(&config.StartEpoch, "start", 0, "the workload's `epoch` at which to start; without --audit, no earlier than the present")
	command.Flags().BoolVar(&config.IsAuditOnly, "audit", false, "check past epochs at once, and measure no freshness or cost")
	replayed.declare(command)
	return setClientAction(command, false, func(ctx context.Context, s *session) error {
		fleet, err := workload.Load(spec)
		if options := replayed.buildOptions(spec); options != nil && err == nil {
			if config.SealSeconds, err = replay.ListSealSeconds(fleet, *options); err == nil {
				fleet, err = fleet.Repeat(options.Cycle)
			}
		}
		if err != nil {
			return err
		}
		config.Client = s.client.Config()
		config.Seed = spec.Seed
		report, err := loadgen.Check(ctx, fleet, config)
		if report == nil {
			return err
		}
		return errors.Join(writeReport(command.OutOrStdout(), report), err)
	})
}

func newLoadgenAlertsCommand() *cobra.Command {
	var spec workload.Spec
	var config loadgen.AlertsConfig
	command := &cobra.Command{
		Use:   "alerts (--scenario NAME | --trace FILE) --first-epoch N --flood-interval DURATION --alertmanager URL",
		Short: "Replace the cluster's alert rules, time their notifications and signatures for the floods of loadgen, and print JSON",
		Args:  cobra.NoArgs,
	}
	addWorkloadFlags(command, &spec)
	addFirstEpochFlag(command, &config.FirstEpoch)
	command.Flags().StringVar(&config.AlertmanagerURL, "alertmanager", "", "the `URL` at which the coordinators reach Alertmanager")
	command.Flags().StringVar(&config.ListenAddress, "listen", "127.0.0.1:9095", "receive Alertmanager's webhook at this `address`")
	command.Flags().IntVar(&config.FloodCount, "count", 80, "number of measured floods, half of them for each of two rules")
	command.Flags().DurationVar(&config.FloodInterval, "flood-interval", 0, "the value that loadgen was given")
	cobra.CheckErr(command.MarkFlagRequired("alertmanager"))
	return setClientAction(command, false, func(ctx context.Context, s *session) error {
		fleet, err := workload.Load(spec)
		if err != nil {
			return err
		}
		report, err := loadgen.MeasureAlerts(ctx, s.client, fleet, config)
		if report == nil {
			return err
		}
		return errors.Join(writeReport(command.OutOrStdout(), report), err)
	})
}
