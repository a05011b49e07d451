package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/api/display"
	"github.com/rivermark/sketchmon/internal/errortype"
)

func newCustomersCommand() *cobra.Command {
	return newCommandGroup("customers", "Manage the customer map", newCustomersSetCommand(), newCustomersExportCommand())
}

func newCustomersSetCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "set FILE",
		Short: "Replace the customer map with a CSV file of prefix and customer",
		Long: `Replace the customer map with a CSV file of destination prefix, customer, and optionally
port and protocol, which may be gzip-compressed. The longest prefix matches. Edges switch at
an epoch boundary, with no restart. If any row is invalid, the previous map stays in force.

A map needs --confirm if it removes many prefixes, or drops or respells a customer that
has a watch, an alert rule or recent traffic.`,
		Args: cobra.ExactArgs(1),
	}
	var options api.CustomerMapOptions
	command.Flags().BoolVar(&options.IsDryRun, "dry-run", false, "show the difference from the current map and change nothing")
	command.Flags().BoolVar(&options.IsConfirmed, "confirm", false, "accept a map that drops customers in use or many prefixes")
	addIgnoreColumnsFlag(command, &options.IgnoredColumns, "the map, since they carry no rule")
	command.Flags().TimeVar(&options.Since, "since", time.Time{}, []string{time.RFC3339},
		"`time`, such as 2027-01-08T01:52:00Z, from which the map had applied before a recovery lost it")
	return setClientAction(command, true, func(ctx context.Context, s *session) error {
		csv, err := os.ReadFile(s.arguments[0])
		if err != nil {
			return err
		}
		change, err := s.client.ChangeCustomers(ctx, csv, options)
		if errors.Is(err, errortype.ErrConflict) {
			return fmt.Errorf("upload %s: %w\nSee --dry-run and --confirm", s.arguments[0], err)
		} else if err != nil {
			return fmt.Errorf("upload %s: %w", s.arguments[0], err)
		}
		return s.printer.Print(display.NewCustomerMapChange(change, options.IsDryRun))
	})
}

func newCustomersExportCommand() *cobra.Command {
	command := &cobra.Command{Use: "export", Short: "Print the customer map as the CSV that set accepts", Args: cobra.NoArgs}
	return setClientAction(command, false, func(ctx context.Context, s *session) error {
		csv, err := s.client.ExportCustomers(ctx)
		if err == nil {
			_, err = s.printer.Output.Write(csv)
		}
		return err
	})
}
