package main

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/api/display"
	"github.com/rivermark/sketchmon/internal/traffic"
)

func newFleetTokenCommand() *cobra.Command {
	return newCommandGroup("token", "Manage the join tokens with which hosts enroll themselves",
		newTokenCreateCommand(), newTokenListCommand(), newTokenRevokeCommand())
}

func newTokenCreateCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "create NAME --region REGION --count COUNT --expires-in DURATION",
		Short:   "Create a join token and write its file",
		Example: "  sketchmon fleet token create fra-autoscaling --region fra --count 10000 --expires-in 720h",
		Args:    cobra.ExactArgs(1),
	}
	var limits api.JoinTokenLimits
	flags := command.Flags()
	flags.StringVar(&limits.Region, "region", "", "`name` of the region of the edges that join")
	flags.TextVar(&limits.Layer, "layer", limits.Layer, "`name` of the layer of that region")
	flags.IntVar(&limits.MaxJoinCount, "count", 0, "`number` of edges that the token enrolls in all")
	flags.Float64Var(&limits.PeakPacketRate, "peak-packet-rate", traffic.DefaultPeakPacketRate, "most packets per second that each edge can receive")
	lifetime := flags.Duration("expires-in", 0, "`duration` after which the token enrolls no edge, such as 720h")
	path := flags.String("output-file", "join-token.yaml", "`file` that receives the token")
	assignments := addLabelFlag(command, "a label of every edge that joins")
	for _, name := range []string{"region", "count", "expires-in"} {
		cobra.CheckErr(command.MarkFlagRequired(name))
	}
	return setClientAction(command, false, func(ctx context.Context, s *session) error {
		labels, err := traffic.ParseLabels(*assignments)
		if err != nil {
			return err
		}
		limits.Name, limits.Labels = s.arguments[0], labels
		limits.ExpiresAt = time.Now().Add(*lifetime).UTC().Truncate(time.Second)
		if _, err := s.client.CreateJoinToken(ctx, limits, *path); err != nil {
			return err
		}
		_, err = fmt.Fprintf(s.printer.Output, "Created %s. The cluster stores only its hash, so keep the file: %s\n", limits.Name, *path)
		return err
	})
}

func newTokenListCommand() *cobra.Command {
	command := &cobra.Command{Use: "list", Short: "List the join tokens and their use", Args: cobra.NoArgs}
	return setClientAction(command, true, func(ctx context.Context, s *session) error {
		tokens, err := s.client.ListJoinTokens(ctx)
		if err != nil {
			return err
		}
		return s.printer.Print(display.NewJoinTokens(tokens, time.Now()))
	})
}

func newTokenRevokeCommand() *cobra.Command {
	command := &cobra.Command{Use: "revoke NAME", Short: "Revoke a join token", Args: cobra.ExactArgs(1)}
	isLeaked := command.Flags().Bool("leaked", false, "state that no real host uses the token: erase its refused hosts from past answers, and ignore later ones")
	return setClientAction(command, false, func(ctx context.Context, s *session) error {
		token, err := s.client.RevokeJoinToken(ctx, s.arguments[0], *isLeaked)
		if err != nil {
			return err
		}
		effect := "are missing from answers"
		if token.IsLeaked {
			effect = "are ignored, and answers are complete without them"
		}
		_, err = fmt.Fprintf(s.printer.Output, "Revoked. Edges that joined with it stay enrolled; there were %d. Further hosts with it %s.\n", token.JoinCount, effect)
		reportPendingRevocation(ctx, s, command)
		return err
	})
}
