package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/google/renameio/v2"
	"github.com/spf13/cobra"

	"github.com/rivermark/sketchmon/internal/configfile"
	"github.com/rivermark/sketchmon/internal/coordinator"
	"github.com/rivermark/sketchmon/internal/replica"
)

func newRecoverCommand() *cobra.Command {
	return newCommandGroup("recover", "Restart a shard that has lost coordinators, at a stated risk", newSkipProbeCommand(), newForceCommand())
}

// runWithReplicaConfig makes command run with the coordinator that its --config flag names.
func runWithReplicaConfig(command *cobra.Command, run func(config replica.Config, arguments []string) error) *cobra.Command {
	configPath := command.Flags().String("config", "", "the coordinator's YAML `FILE`")
	_ = command.MarkFlagRequired("config") // the flag exists
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		config, err := coordinator.LoadConfig(*configPath)
		if err != nil {
			return err
		}
		replicaConfig, err := config.LoadReplicaConfig()
		if err != nil {
			return err
		}
		return run(replicaConfig, arguments)
	}
	return command
}

// addLossFlag returns a function that prints what may be lost, and runs change only
// if the operator has accepted that.
func addLossFlag(command *cobra.Command) func(loss string, change func() error) error {
	isAccepted := command.Flags().Bool("accept-data-loss", false, "make the change; without it, only print what may be lost")
	return func(loss string, change func() error) error {
		command.Println(loss)
		if !*isAccepted {
			return errors.New("nothing was changed: repeat the command with --accept-data-loss")
		}
		if err := change(); err != nil {
			return err
		}
		command.Println("Done. Start this coordinator now.")
		return nil
	}
}

func newBackupCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "backup FILE --config FILE",
		Short: "Copy a running coordinator's shard to a file",
		Long:  "Copy a running coordinator's shard to FILE. The backup holds everything acknowledged before it began, and secrets: keep it private.",
		Args:  cobra.ExactArgs(1),
	}
	return runWithReplicaConfig(command, func(config replica.Config, arguments []string) error {
		file, err := renameio.NewPendingFile(arguments[0], renameio.WithPermissions(0o600), renameio.WithTempDir(filepath.Dir(arguments[0])))
		if err != nil {
			return err
		}
		defer func() { _ = file.Cleanup() }()
		if err := replica.Backup(command.Context(), config, file); err != nil {
			return err
		}
		if err := file.CloseAtomicallyReplace(); err != nil {
			return err
		}
		return configfile.SyncDirectory(filepath.Dir(arguments[0]))
	})
}

const supersededNotice = `Run this on one coordinator of the shard only. The others, running or not, set their data
aside when they hear from it, and copy its data.`

func newRestoreCommand() *cobra.Command {
	command := &cobra.Command{Use: "restore FILE --config FILE", Short: "Restore a shard from a backup onto one stopped coordinator", Args: cobra.ExactArgs(1)}
	confirmLoss := addLossFlag(command)
	return runWithReplicaConfig(command, func(config replica.Config, arguments []string) error {
		file, err := os.Open(arguments[0])
		if err != nil {
			return err
		}
		defer file.Close()
		loss := "Everything that the shard acknowledged after the backup will be lost: summaries, history,\n" +
			"enrollments, revocations and contract changes.\n" + supersededNotice
		return confirmLoss(loss, func() error { return replica.Restore(config.Directory, config.Self.Name, file, time.Now()) })
	})
}

func newSkipProbeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "skip-probe NAME... --config FILE",
		Short: "Let a stopped coordinator start once without a reply from coordinators that are down",
		Args:  cobra.MinimumNArgs(1),
	}
	confirmLoss := addLossFlag(command)
	return runWithReplicaConfig(command, func(config replica.Config, names []string) error {
		loss := fmt.Sprintf("If the data of %s is exactly as it left it, nothing is lost. If it is an older copy, whatever\n"+
			"was acknowledged with only %[1]s and %s holding it may be lost.", config.Self.Name, strings.Join(names, ", "))
		return confirmLoss(loss, func() error { return replica.SkipProbe(config.Directory, names) })
	})
}

func newForceCommand() *cobra.Command {
	command := &cobra.Command{Use: "force --config FILE", Short: "Restart a shard from its one surviving, stopped coordinator", Args: cobra.NoArgs}
	confirmLoss := addLossFlag(command)
	return runWithReplicaConfig(command, func(config replica.Config, _ []string) error {
		data, err := replica.Inspect(config.Directory)
		if err != nil {
			return err
		}
		loss := fmt.Sprintf("The log of %s ends at index %d in term %d. Whatever %s acknowledged beyond it will be\n"+
			"lost: summaries, history, enrollments, revocations and contract changes.\n%s",
			data.Name, data.LastIndex, data.Term, strings.Join(data.OtherNames, " and "), supersededNotice)
		return confirmLoss(loss, func() error { return replica.ForceGroup(config.Directory, time.Now()) })
	})
}
