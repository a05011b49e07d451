package main

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/rivermark/sketchmon/internal/wait"
)

func newMachineCommand() *cobra.Command {
	return newCommandGroup("machine", "Check all coordinators of a machine, before and after a restart", newMachineCheckCommand(), newMachineWaitCommand())
}

func newMachineCheckCommand() *cobra.Command {
	command := &cobra.Command{Use: "check MACHINE", Short: "Exit with 0 if a restart of MACHINE would stop none of its shards", Args: cobra.ExactArgs(1)}
	return setClientAction(command, false, func(ctx context.Context, s *session) error {
		health, err := s.client.ReadMachineHealth(ctx, s.arguments[0])
		if err != nil {
			return err
		}
		if err := health.CheckRestart(); err != nil {
			return fmt.Errorf("do not restart machine %s now:\n%w", health.Machine, err)
		}
		_, err = fmt.Fprintf(command.OutOrStdout(), "Machine %s may be restarted now. Each of its shards has a healthy majority without it.\n", health.Machine)
		return err
	})
}

func newMachineWaitCommand() *cobra.Command {
	command := &cobra.Command{Use: "wait MACHINE", Short: "Wait until every coordinator of MACHINE is healthy, and its leaders have returned", Args: cobra.ExactArgs(1)}
	timeout := command.Flags().Duration("timeout", 10*time.Minute, "fail after this `duration`")
	return setClientAction(command, false, func(ctx context.Context, s *session) error {
		var printedCause string
		for deadline := time.Now().Add(*timeout); ; {
			health, err := s.client.ReadMachineHealth(ctx, s.arguments[0])
			if err != nil && selectExitCode(err) != exitUnavailable {
				return err
			} else if err == nil {
				err = health.CheckMembers()
			}
			if err == nil {
				_, err = fmt.Fprintf(command.OutOrStdout(), "Every coordinator of machine %s is healthy.\n", health.Machine)
				return err
			}
			if cause := err.Error(); cause != printedCause {
				command.PrintErrf("Waiting for machine %s:\n%s\n", s.arguments[0], cause)
				printedCause = cause
			}
			if time.Now().After(deadline) || !wait.Sleep(ctx, time.Second) {
				return fmt.Errorf("machine %s is not healthy yet:\n%w", health.Machine, err)
			}
		}
	})
}
