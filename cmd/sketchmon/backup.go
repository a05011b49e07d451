package main

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"github.com/google/renameio/v2"
	"github.com/spf13/cobra"

	"github.com/rivermark/sketchmon/internal/coordinator/replica"
	"github.com/rivermark/sketchmon/internal/setup/configfile"
)

func newBackupCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "backup FILE --config FILE",
		Short: "Copy a running coordinator's shard to a file",
		Long:  "Copy a running coordinator's shard to FILE. The backup holds everything acknowledged before it began, and secrets: keep it private.",
		Args:  cobra.ExactArgs(1),
	}
	return setReplicaAction(command, func(config replica.Config, arguments []string) error {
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

func newRestoreCommand() *cobra.Command {
	command := &cobra.Command{Use: "restore FILE --config FILE", Short: "Restore a shard from a backup onto one stopped coordinator", Args: cobra.ExactArgs(1)}
	confirmLoss, checkAddresses := addLossFlag(command), addNewAddressesFlag(command)
	isAuthorityNew := command.Flags().Bool("new-authority", false, "the cluster's certificate authority was replaced after the backup")
	return setReplicaAction(command, func(config replica.Config, arguments []string) error {
		file, err := os.Open(arguments[0])
		if err != nil {
			return err
		}
		defer file.Close()
		// The file may be a pipe, so its start is kept for the second read.
		var start bytes.Buffer
		digest, err := replica.ReadAuthorityDigest(io.TeeReader(file, &start))
		backup := io.MultiReader(&start, file)
		if err != nil {
			return err
		}
		if digest != 0 && digest != config.AuthorityDigest && !*isAuthorityNew {
			return fmt.Errorf("%s is from a cluster with another certificate authority; if this cluster's was replaced after the backup, pass --new-authority", arguments[0])
		}
		loss := "Everything that the shard acknowledged after the backup will be lost: summaries, history,\n" +
			"enrollments, revocations and contract changes.\n" + supersededNotice
		if digest == 0 {
			loss += "\nAn earlier release wrote this backup, which does not name its cluster: make sure that it is this one's.\n" +
				"It also lacks an edited retention or report_retention_days: repeat those in a reissued configuration before you start."
		}
		return confirmLoss(loss, func() error {
			return checkAddresses(config, func() error { return replica.Restore(config.Directory, config.Self.Name, backup, time.Now()) })
		})
	})
}
