package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/api/display"
)

func newAPITokenCommand() *cobra.Command {
	return newCommandGroup("token", "Manage the named tokens of people and programs",
		newAPITokenCreateCommand(), newAPITokenListCommand(), newAPITokenRevokeCommand())
}

func newAPITokenCreateCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "create NAME --role read|admin",
		Short:   "Create a token and print it",
		Long:    "Create a token and print it. The cluster stores only its hash, so it cannot be shown again.",
		Example: "  sketchmon token create grafana --role read --expires-in 2160h > grafana.token",
		Args:    cobra.ExactArgs(1),
	}
	role := command.Flags().String("role", "", "`role` of the token: read, or admin, which can also change the cluster")
	setFlagChoices(command, "role", string(api.RoleRead), string(api.RoleAdmin))
	cobra.CheckErr(command.MarkFlagRequired("role"))
	customer := command.Flags().String("customer", "", "`name` of the only customer whose counts a token with the role read gets")
	lifetime := command.Flags().Duration("expires-in", 0, "`duration` after which the token is refused, such as 720h (default: never)")
	return setClientAction(command, false, func(ctx context.Context, s *session) error {
		token := api.NewToken{Name: s.arguments[0], Role: api.Role(*role), Customer: *customer}
		// An unset shell variable would otherwise give a customer a token for the whole fleet.
		if command.Flags().Changed("customer") && *customer == "" {
			return errors.New("--customer is empty")
		}
		if command.Flags().Changed("expires-in") {
			token.ExpiresAt = time.Now().Add(*lifetime).UTC()
		}
		secret, err := s.client.CreateToken(ctx, token)
		if err == nil {
			_, err = fmt.Fprintln(s.printer.Output, secret)
		}
		return err
	})
}

func newAPITokenListCommand() *cobra.Command {
	command := &cobra.Command{Use: "list", Short: "List the named tokens", Args: cobra.NoArgs}
	return setClientAction(command, true, func(ctx context.Context, s *session) error {
		tokens, err := s.client.ListTokens(ctx)
		if err != nil {
			return err
		}
		return s.printer.Print(display.NewTokens(tokens))
	})
}

func newAPITokenRevokeCommand() *cobra.Command {
	command := &cobra.Command{Use: "revoke NAME", Short: "Revoke a named token", Args: cobra.ExactArgs(1)}
	return setClientAction(command, false, func(ctx context.Context, s *session) error {
		if err := s.client.RevokeToken(ctx, s.arguments[0]); err != nil {
			return err
		}
		_, err := fmt.Fprintln(s.printer.Output, "Revoked.")
		return err
	})
}

func newAuditCommand() *cobra.Command {
	command := &cobra.Command{Use: "audit", Short: "List who has changed or backed up the cluster, from the newest entry", Args: cobra.NoArgs}
	limit := command.Flags().Int("limit", 100, "`number` of entries")
	return setClientAction(command, true, func(ctx context.Context, s *session) error {
		if *limit < 1 {
			return fmt.Errorf("--limit %d is not positive", *limit)
		}
		entries, err := s.client.ListAuditEntries(ctx, *limit)
		if err != nil {
			return err
		}
		return s.printer.Print(display.NewAuditLog(entries))
	})
}
