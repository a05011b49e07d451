package main

import (
	"context"
	"fmt"
	"net/url"
	"time"

	"github.com/spf13/cobra"

	"github.com/rivermark/sketchmon/internal/api/display"
	"github.com/rivermark/sketchmon/internal/traffic"
)

func newChangesCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "changes [KEY...]",
		Short: "List the keys that rose or fell most, with bounds on each change",
		Long: "List the keys that rose or fell most between a period and a baseline, by default the equal period before it. " +
			"With keys, compare just those." + exitCodeHelp,
		Example: `  sketchmon changes --start 5m
  sketchmon changes --dimension customer --start 1h --baseline-start 25h --order rise`,
	}
	parameters := addScopeFlags(command)
	addEpochFlags(command, parameters)
	addRankingFlags(command, parameters)
	addParameterFlag(command, parameters, "baseline_start", "", "`time` at which the baseline starts")
	addParameterFlag(command, parameters, "baseline_end", "", "`time` at which the baseline ends (default: it is as long as the period)")
	addParameterFlag(command, parameters, "order", "", "`kind` of change to list: change (either), rise or fall")
	setFlagChoices(command, "order", "change", "rise", "fall")
	addExpandMissingFlag(command, parameters)
	minCoverage := addCoverageFlag(command)
	return setClientAction(command, true, func(ctx context.Context, s *session) error {
		if parameters["key"] = s.arguments; len(s.arguments) > 0 && !command.Flags().Changed("limit") {
			parameters.Del("limit")
		}
		changes, err := s.client.FindChanges(ctx, parameters)
		if err != nil {
			return err
		}
		if err := s.printer.Print(display.NewChanges(changes, time.Now())); err != nil {
			return err
		}
		return minCoverage.check(changes.Partial,
			min(changes.Period.ConvertToAnswer().ComputeCoveredShare(), changes.Baseline.ConvertToAnswer().ComputeCoveredShare()), changes.IsLoadUnknown())
	})
}

// addBillingFlags adds the flags that percentile and export share, and returns the parameters that they set.
func addBillingFlags(command *cobra.Command) url.Values {
	parameters := url.Values{"measure": {string(traffic.Bytes)}}
	addQuantityFlags(command, parameters)
	addSubsetFlags(command, parameters)
	return parameters
}

func newPercentileCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "percentile [KEY...]",
		Short: "Compute the 95th percentile of five-minute rates of customers, links or labels",
		Long: "Compute a percentile, by nearest rank, of the five-minute average rates of up to 100 keys, by default customers. " +
			"Without a key, compute that of the total, or with --all that of every customer." + exitCodeHelp,
		Example: "  sketchmon percentile --start 2027-01-01 --end 2027-02-01 --direction egress acme\n" +
			"  sketchmon percentile --all --start 2027-01-01 --end 2027-02-01 --format csv\n" +
			"  sketchmon percentile --edge fra-017 --interface eth1\n  sketchmon percentile --dimension label.provider lumen arelion",
	}
	parameters := addBillingFlags(command)
	parameters.Set("start", "30d")
	command.Flags().Lookup("start").DefValue = parameters.Get("start")
	addParameterFlag(command, parameters, "dimension", "d", "`field` of the keys, such as region, edge+interface or label.NAME (default customer)")
	addParameterFlag(command, parameters, "edge", "", "count only the edge with this `name`")
	addParameterFlag(command, parameters, "percentile", "", "`integer` from 1 to 100 (default 95)")
	addParameterFlag(command, parameters, "source", "", "`rows` counts the stored sample rows, which have five-minute steps of any field for 30 days")
	setFlagChoices(command, "source", "rows")
	isForAll := command.Flags().Bool("all", false, "list every customer of the fleet, or of one region")
	for _, name := range []string{"dimension", "edge", "label", "interface", "source"} {
		command.MarkFlagsMutuallyExclusive("all", name)
	}
	minCoverage := addCoverageFlag(command)
	return setClientAction(command, true, func(ctx context.Context, s *session) error {
		compute := s.client.ComputePercentiles
		if parameters["key"] = s.arguments; *isForAll && len(s.arguments) > 0 {
			return fmt.Errorf("--all excludes keys, such as %q", s.arguments[0])
		} else if *isForAll {
			compute = s.client.ComputeAllPercentiles
		}
		percentiles, err := compute(ctx, parameters)
		if err != nil {
			return err
		}
		if err := s.printer.Print(display.NewPercentiles(percentiles, time.Now())); err != nil {
			return err
		}
		return minCoverage.check(percentiles.Partial, percentiles.CoveredShare, percentiles.IsLoadUnknown)
	})
}
