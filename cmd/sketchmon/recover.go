package main

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/api/display"
	"github.com/rivermark/sketchmon/internal/coordinator"
	"github.com/rivermark/sketchmon/internal/coordinator/replica"
	"github.com/rivermark/sketchmon/internal/errortype"
)

func newRecoverCommand() *cobra.Command {
	return newCommandGroup("recover", "Restart a shard that has lost coordinators, at a stated risk",
		newSkipProbeCommand(), newForceCommand(), newEmptyCommand(), newActivateCommand())
}

// setReplicaAction makes command call action with the replica of the coordinator that --config names.
func setReplicaAction(command *cobra.Command, action func(config replica.Config, arguments []string) error) *cobra.Command {
	return setCoordinatorAction(command, func(config coordinator.Config, arguments []string) error {
		replicaConfig, err := config.LoadReplicaConfig()
		if err != nil {
			return err
		}
		return action(replicaConfig, arguments)
	})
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

const copyNotice = `Run this on one coordinator of the shard only. It becomes a read-only copy. Stop the shard's
other coordinators, start this one, and run "sketchmon recover activate". Then start the
others, which set their data aside and copy its data. In a restore drill, stop nothing and
never activate the copy.`

func newSkipProbeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "skip-probe NAME... --config FILE",
		Short: "Let a stopped coordinator start once without a reply from coordinators that are down",
		Args:  cobra.MinimumNArgs(1),
	}
	confirmLoss := addLossFlag(command)
	return setReplicaAction(command, func(config replica.Config, names []string) error {
		loss := fmt.Sprintf("If the data of %s is exactly as it left it, nothing is lost. If it is an older copy, whatever\n"+
			"was acknowledged with only %[1]s and %s holding it may be lost.", config.Self.Name, strings.Join(names, ", "))
		return confirmLoss(loss, func() error { return replica.SkipProbe(config.Directory, names) })
	})
}

// refillNotice qualifies the loss of a recovery.
const refillNotice = "Edges send the summaries of up to the last day again.\n"

// maxAfterYearCount keeps a generation, in nanoseconds, within 63 bits.
const maxAfterYearCount = 100

func newForceCommand() *cobra.Command {
	command := &cobra.Command{Use: "force --config FILE", Short: "Restart a shard from its one surviving, stopped coordinator", Args: cobra.NoArgs}
	confirmLoss := addLossFlag(command)
	after := command.Flags().Time("after", time.Time{}, []string{time.RFC3339}, "date the copy after this `time`, which a refused activation names")
	return setReplicaAction(command, func(config replica.Config, _ []string) error {
		if limit := time.Now().AddDate(maxAfterYearCount, 0, 0); after.After(limit) {
			return fmt.Errorf("--after %s is over %d years ahead", after.Format(time.RFC3339), maxAfterYearCount)
		}
		data, err := replica.Inspect(config.Directory)
		if err != nil {
			return err
		}
		loss := fmt.Sprintf("The log of %s ends at index %d in term %d. Whatever %s acknowledged beyond it will be\n"+
			"lost: summaries, history, enrollments, revocations and contract changes.\n%s",
			data.Name, data.LastIndex, data.Term, strings.Join(data.OtherNames, " and "), refillNotice+copyNotice)
		return confirmLoss(loss, func() error { return replica.ForceGroup(config.Directory, time.Now().Add(max(time.Until(*after), 0))) })
	})
}

func newEmptyCommand() *cobra.Command {
	command := &cobra.Command{Use: "empty --config FILE", Short: "Restart a shard that has lost all data and has no backup", Args: cobra.NoArgs}
	confirmLoss := addLossFlag(command)
	var source coordinator.MemberSource
	command.Flags().StringSliceVar(&source.PeerAddresses, "peer", nil, "peer `addresses` of running coordinators of other shards (default: first_shard_peers)")
	command.Flags().StringToStringVar(&source.Members, "members", nil, "`NAME=PEER_ADDRESS` of each coordinator of this shard, if no other shard knows it")
	command.MarkFlagsMutuallyExclusive("peer", "members")
	return setCoordinatorAction(command, func(config coordinator.Config, _ []string) error {
		loss := fmt.Sprintf("Everything that only shard %d had will be lost: its summaries and history, and on shard 0 the past alerts.\n"+
			"Move any data directory of its other coordinators away.\n%s", config.Shard, refillNotice+copyNotice)
		return confirmLoss(loss, func() error {
			return coordinator.CreateEmptyShard(command.Context(), config, source, coordinator.Options{})
		})
	})
}

func newActivateCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "activate --shards N",
		Short: "Make the restored, forced or empty shards replace their earlier data",
		Long: `Make the restored, forced or empty shards replace their earlier data. Until then, each is a
read-only copy. This command takes the client's configuration, and can be repeated.

It fails while any coordinator reaches a leader with the earlier data. Shard 0 needs every
other shard, and adopts the changes that they have. A further shard needs only shard 0.
The exit code is 3 if another shard is unavailable, since that may be a copy too.`,
		Args: cobra.NoArgs,
	}
	shardCount := command.Flags().Int("shards", 0, "`number` of shards in the cluster, including those that were added after a backup")
	cobra.CheckErr(command.MarkFlagRequired("shards"))
	return setClientAction(command, true, func(ctx context.Context, s *session) error {
		activation, err := s.client.Activate(ctx, *shardCount)
		if err != nil {
			return err
		}
		if err := s.printer.Print(display.NewActivation(activation)); err != nil {
			return err
		}
		// A copy that does not listen yet looks like a shard that is down.
		for _, shard := range activation.Shards {
			if shard.State == api.ShardUnavailable {
				return errortype.Errorf(errPartial, "shard %d is unavailable, so a copy of it has not been activated", shard.Shard)
			}
		}
		return nil
	})
}
