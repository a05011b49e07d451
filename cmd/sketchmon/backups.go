package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/rivermark/sketchmon/internal/api/display"
	"github.com/rivermark/sketchmon/internal/coordinator"
	"github.com/rivermark/sketchmon/internal/coordinator/control/backups"
)

func newBackupsCommand() *cobra.Command {
	return newCommandGroup("backups", "List, fetch and check a shard's scheduled backups", newBackupsListCommand(), newBackupsFetchCommand(), newBackupsCheckCommand())
}

// setRepositoryAction makes command call action with the destination of the coordinator that its --config flag names. That need not be running.
func setRepositoryAction(command *cobra.Command, action func(context.Context, *backups.Repository, []string) error) *cobra.Command {
	return setCoordinatorAction(command, func(config coordinator.Config, arguments []string) error {
		member, err := config.LoadReplicaConfig()
		if err != nil {
			return err
		}
		repository, err := backups.Open(command.Context(), config.Backups, config.Shard, member)
		if err != nil {
			return err
		}
		return action(command.Context(), repository, arguments)
	})
}

func newBackupsListCommand() *cobra.Command {
	command := &cobra.Command{Use: "list --config FILE", Short: "List the backups of the coordinator's shard, from the newest", Args: cobra.NoArgs}
	format := addFormatFlag(command)
	return setRepositoryAction(command, func(ctx context.Context, repository *backups.Repository, _ []string) error {
		stored, err := repository.List(ctx)
		if err != nil {
			return err
		}
		rows := []display.Backup{}
		for _, backup := range stored {
			rows = append(rows, display.Backup{ID: backup.FormatID(), Time: backup.Time, IsOfOtherCluster: !repository.IsOfCluster(backup)})
		}
		printer := display.Printer{Output: command.OutOrStdout(), Format: *format}
		return printer.Print(display.NewBackups(rows, time.Now()))
	})
}

// findBackupToFetch returns the backup with id, which may be backups.LatestID, and prints which one that is.
func findBackupToFetch(command *cobra.Command, repository *backups.Repository, id string) (backups.Backup, error) {
	backup, err := repository.Find(command.Context(), id, time.Now())
	if err == nil {
		command.PrintErrf("Fetching %s.\n", backup.FormatID())
	}
	return backup, err
}

func newBackupsFetchCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "fetch ID FILE --config FILE",
		Short:   "Write a backup as the file that restore takes",
		Long:    "Write the backup with ID, or the latest one, to FILE, or to standard output if FILE is -.",
		Example: "  sketchmon backups fetch latest shard.backup --config coordinator.yaml",
		Args:    cobra.ExactArgs(2),
	}
	return setRepositoryAction(command, func(ctx context.Context, repository *backups.Repository, arguments []string) error {
		backup, err := findBackupToFetch(command, repository, arguments[0])
		if err != nil {
			return err
		}
		return writeBackupFile(command, arguments[1], func(output io.Writer) error { return repository.Fetch(ctx, backup, output) })
	})
}

func newBackupsCheckCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "check [ID] --config FILE",
		Short: "Restore a backup into a temporary directory, and delete that again",
		Args:  cobra.MaximumNArgs(1),
	}
	parent := command.Flags().String("directory", os.TempDir(), "`directory` with room for the shard's data")
	return setRepositoryAction(command, func(ctx context.Context, repository *backups.Repository, arguments []string) error {
		backup, err := repository.Find(ctx, cmp.Or(append(arguments, backups.LatestID)...), time.Now())
		if err == nil {
			err = repository.CheckRestore(ctx, backup, *parent)
		}
		if err == nil {
			_, err = fmt.Fprintf(command.OutOrStdout(), "%s restores.\n", backup.FormatID())
		}
		return err
	})
}
