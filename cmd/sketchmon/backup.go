package main

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"github.com/rivermark/sketchmon/internal/atomicfile"
	"github.com/rivermark/sketchmon/internal/coordinator"
	"github.com/rivermark/sketchmon/internal/coordinator/control/backups"
	"github.com/rivermark/sketchmon/internal/coordinator/member"
	"github.com/rivermark/sketchmon/internal/coordinator/replica"
	"github.com/rivermark/sketchmon/internal/coordinator/storage/history"
	"github.com/rivermark/sketchmon/internal/setup/configfile"
)

// standardStreamName in place of a file selects standard input or output.
const standardStreamName = "-"

func newBackupCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "backup FILE --config FILE",
		Short: "Copy a running coordinator's shard to a file",
		Long: `Copy a running coordinator's shard to FILE, or to standard output if FILE is -. The backup
holds everything acknowledged before it began, and secrets: keep it private.`,
		Args: cobra.ExactArgs(1),
	}
	return setReplicaAction(command, func(config replica.Config, arguments []string) error {
		return writeBackupFile(command, arguments[0], func(output io.Writer) error { return replica.Backup(command.Context(), config, output) })
	})
}

// writeBackupFile replaces the file at path with the output of write, unless that fails.
func writeBackupFile(command *cobra.Command, path string, write func(io.Writer) error) error {
	if path == standardStreamName {
		if file, isFile := command.OutOrStdout().(*os.File); isFile && term.IsTerminal(int(file.Fd())) {
			return errors.New("standard output is a terminal; redirect it, or name a file")
		}
		return write(command.OutOrStdout())
	}
	file, err := atomicfile.CreateOutput(path, 0o600)
	if err != nil {
		return err
	}
	defer file.Discard()
	if err := write(file); err != nil {
		return err
	}
	if err := file.Commit(); err != nil {
		return err
	}
	return configfile.SyncDirectory(filepath.Dir(file.Path()))
}

// checkBackupAddresses fails unless config has one of addresses, by which a backup that names no cluster is recognized.
func checkBackupAddresses(config coordinator.Config, name string, addresses []string) error {
	if slices.ContainsFunc(addresses, func(address string) bool {
		return address == config.Peer.Address() || slices.Contains(config.Peers, address)
	}) {
		return nil
	}
	return fmt.Errorf("%s may be from another cluster: its coordinators are at %s, and the configuration has none of those addresses; "+
		"if this shard has moved since the backup, pass --new-addresses", name, strings.Join(addresses, ", "))
}

func newRestoreCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "restore FILE --config FILE",
		Short: "Restore a shard from a backup onto one stopped coordinator",
		Long: "Restore a shard from FILE, or from standard input if FILE is -, onto one stopped coordinator.\n" +
			"With --scheduled, FILE is the ID of a scheduled backup, or latest.",
		Args: cobra.ExactArgs(1),
	}
	confirmLoss, flags := addLossFlag(command), command.Flags()
	isAuthorityNew := flags.Bool("new-authority", false, "the cluster's certificate authority was replaced after the backup")
	areAddressesNew := flags.Bool("new-addresses", false, "every coordinator of the shard has got another address since a backup that names no cluster")
	retention := flags.Duration("retention", 0, "the shard's retention, which a backup that names no cluster lacks")
	reportDays := flags.Int("report-retention-days", 0, "the shard's report_retention_days, which such a backup lacks too")
	isScheduled := flags.Bool("scheduled", false, "read the scheduled backup with this ID from its destination, which needs no space for a file")
	restore := func(config coordinator.Config, replicaConfig replica.Config, name string, input io.Reader) error {
		// The input may be a pipe, so its start is kept for the second read.
		var start bytes.Buffer
		digest, err := replica.ReadAuthorityDigest(io.TeeReader(input, &start))
		loss := "Everything that the shard acknowledged after the backup will be lost: summaries, history,\n" +
			"enrollments, revocations and contract changes.\n" + refillNotice + copyNotice
		switch {
		case err != nil:
			return err
		case digest == 0 && (*retention == 0 || *reportDays == 0):
			return fmt.Errorf("%s is from an earlier release, and lacks the shard's retention settings; state them with --retention and "+
				"--report-retention-days, whose defaults were %s and %d", name, coordinator.DefaultRetention, history.DefaultReportRetention/(24*time.Hour))
		case digest == 0:
			loss += "\nAn earlier release wrote this backup, which does not name its cluster: make sure that it is this one's."
		case digest != replicaConfig.AuthorityDigest && !*isAuthorityNew:
			return fmt.Errorf("%s is from a cluster with another certificate authority; if this cluster's was replaced after the backup, pass --new-authority", name)
		}
		stated := member.Retention{Summaries: *retention, Reports: time.Duration(*reportDays) * 24 * time.Hour}
		options := replica.RestoreOptions{Metadata: stated.AddToMetadata(map[string]string{})}
		if digest == 0 && !*areAddressesNew {
			options.CheckAddresses = func(addresses []string) error { return checkBackupAddresses(config, name, addresses) }
		}
		return confirmLoss(loss, func() error {
			return replica.RestoreWithOptions(config.DataDirectory, config.Name, io.MultiReader(&start, input), time.Now(), options)
		})
	}
	return setCoordinatorAction(command, func(config coordinator.Config, arguments []string) error {
		config.Retention, config.ReportRetentionDays = cmp.Or(*retention, config.Retention), cmp.Or(*reportDays, config.ReportRetentionDays)
		replicaConfig, err := config.LoadReplicaConfig()
		if err = cmp.Or(config.Validate(), err); err != nil {
			return err
		}
		if *isScheduled {
			repository, err := backups.Open(command.Context(), config.Backups, config.Shard, replicaConfig)
			if err != nil {
				return err
			}
			backup, err := findBackupToFetch(command, repository, arguments[0])
			if err != nil {
				return err
			}
			return repository.Stream(command.Context(), backup, func(input io.Reader) error { return restore(config, replicaConfig, backup.FormatID(), input) })
		}
		input := command.InOrStdin()
		if arguments[0] != standardStreamName {
			file, err := os.Open(arguments[0])
			if err != nil {
				return err
			}
			defer file.Close()
			input = file
		}
		return restore(config, replicaConfig, arguments[0], input)
	})
}
