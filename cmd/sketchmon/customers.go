package main

import (
	"context"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"
)

func newCustomersCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "set FILE",
		Short: "Replace the customer map with a CSV file of prefix and customer",
		Long: `Replace the customer map with a CSV file of destination prefix and customer, which may
be gzip-compressed. The longest prefix matches. Edges switch at an epoch boundary, with
no restart. If any row is invalid, the previous map stays in force.`,
		Args: cobra.ExactArgs(1),
	}
	setClientAction(command, false, func(ctx context.Context, s *session) error {
		csv, err := os.ReadFile(s.arguments[0])
		if err != nil {
			return err
		}
		customers, err := s.client.SetCustomers(ctx, csv)
		if err != nil {
			return fmt.Errorf("upload %s: %w", s.arguments[0], err)
		}
		_, err = fmt.Fprintf(s.printer.Output, "Prefixes: %d. Customers: %d. The map applies from epoch %d, at %s UTC.\n",
			customers.PrefixCount, customers.CustomerCount, customers.FirstEpoch, customers.FirstEpoch.Start().UTC().Format(time.TimeOnly))
		return err
	})
	return newCommandGroup("customers", "Manage the customer map", command)
}
