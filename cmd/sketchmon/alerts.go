package main

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/rivermark/sketchmon/internal/api/display"
	"github.com/rivermark/sketchmon/internal/coordinator/alert"
	"github.com/rivermark/sketchmon/internal/setup/configfile"
	"github.com/rivermark/sketchmon/internal/stats/signature"
)

func newAlertsCommand() *cobra.Command {
	list := &cobra.Command{Use: "list", Short: "List the rules and the alerts that fire", Args: cobra.NoArgs}
	setClientAction(list, true, func(ctx context.Context, s *session) error {
		state, err := s.client.Alerts(ctx)
		if err != nil {
			return err
		}
		return s.printer.Print(display.NewAlerts(state, time.Now()))
	})

	set := &cobra.Command{
		Use:   "set FILE",
		Short: "Replace the rules and the Alertmanager URLs with those of a YAML file",
		Example: `  alertmanagers: [http://alertmanager:9093]
  rules:
    - {name: PrefixFlood, dimension: src_prefix, above: 2e6, unit: packets/s}
    - {name: AcmeBurst, dimension: customer, key: acme, above: 40e9, unit: bit/s, labels: {severity: page}}`,
		Args: cobra.ExactArgs(1),
	}
	isDryRun := set.Flags().Bool("dry-run", false, "list what the rules would have fired from --start, by default in the last hour, and change nothing")
	parameters := url.Values{}
	addRangeFlags(set, parameters)
	setClientAction(set, true, func(ctx context.Context, s *session) error {
		if len(parameters) > 0 && !*isDryRun {
			return errors.New("--start and --end need --dry-run")
		}
		var config alert.Config
		if err := configfile.Load(s.arguments[0], &config); err != nil {
			return err
		}
		if *isDryRun {
			run, err := s.client.DryRunAlerts(ctx, config, parameters.Get("start"), parameters.Get("end"))
			if err != nil {
				return err
			}
			return s.printer.Print(display.NewDryRun(run))
		}
		state, err := s.client.SetAlerts(ctx, config)
		if err != nil {
			return err
		}
		return s.printer.Print(display.NewAlerts(state, time.Now()))
	})
	return newCommandGroup("alerts", "Manage traffic alerts", list, set, newAlertHistoryCommand(), newShowAlertCommand(), newAnnounceCommand())
}

func newAlertHistoryCommand() *cobra.Command {
	command := &cobra.Command{Use: "history", Short: "List the firings of the last 30 days, from the newest", Args: cobra.NoArgs}
	var selection alert.FiringQuery
	command.Flags().StringVar(&selection.Rule, "rule", "", "list only the firings of this rule")
	command.Flags().StringVar(&selection.Key, "key", "", "list only the firings of this key")
	command.Flags().StringVar(&selection.Before, "before", "", "list only the firings before this `ID`")
	command.Flags().IntVar(&selection.Limit, "limit", alert.DefaultFiringLimit, "the most firings to list")
	return setClientAction(command, true, func(ctx context.Context, s *session) error {
		firings, err := s.client.ListFirings(ctx, selection)
		if err != nil {
			return err
		}
		return s.printer.Print(display.NewFirings(firings))
	})
}

func newShowAlertCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "show ID",
		Short:   "Show a firing's evidence and signature, or print the signature as filter rules",
		Example: "  sketchmon alerts show 1799449180-3fa9c2d41b07 --format nftables > mitigation.nft",
		Args:    cobra.ExactArgs(1),
	}
	formats := []string{"table", "json", "csv", string(signature.Nftables), string(signature.Flowspec)}
	format := command.Flags().StringP("format", "o", formats[0], "output format: "+strings.Join(formats, ", "))
	setFlagChoices(command, "format", formats...)
	acceptsUnproved := command.Flags().Bool("unproved", false, "also print a rule that could drop a service, which is otherwise commented out")
	return setClientAction(command, false, func(ctx context.Context, s *session) error {
		if !slices.Contains(formats, *format) {
			return fmt.Errorf("format %q is not one of %s", *format, strings.Join(formats, ", "))
		}
		if *acceptsUnproved && *format != string(signature.Nftables) && *format != string(signature.Flowspec) {
			return fmt.Errorf("--unproved needs --format %s or %s, not %s", signature.Nftables, signature.Flowspec, *format)
		}
		report, err := s.client.ReadFiring(ctx, s.arguments[0])
		if err != nil {
			return err
		}
		if s.printer.Format.Set(*format) == nil {
			return s.printer.Print(display.NewFiring(report))
		}
		_, err = fmt.Fprint(s.printer.Output, report.FormatRules(signature.Format(*format), *acceptsUnproved))
		return err
	})
}
