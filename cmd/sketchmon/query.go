package main

import (
	"context"
	"errors"
	"net/url"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/rivermark/sketchmon/internal/api/display"
	"github.com/rivermark/sketchmon/internal/api/report"
	"github.com/rivermark/sketchmon/internal/stats/query"
)

func newTopCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "top",
		Short: "List the largest keys, with their bounds",
		Long:  "List the largest keys, with their bounds and the edges that the answer covers." + exitCodeHelp,
		Example: `  sketchmon top --watch
  sketchmon top --dimension customer --measure bytes --start 1h
  sketchmon top --customer acme --prefix-length 16
  sketchmon top --customer acme --dimension protocol+src_port`,
		Args: cobra.NoArgs,
	}
	parameters := addScopeFlags(command)
	addRankingFlags(command, parameters)
	return setQueryAction(command, parameters)
}

func newCountCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "count KEY...",
		Short: "Count the traffic of given keys, with their bounds",
		Long:  "Count the traffic of keys: prefixes, addresses, customer names, ports, or none." + exitCodeHelp,
		Example: `  sketchmon count 192.0.2.0/24 10.0.0.0/8
  sketchmon count --dimension dst_port 53 443 --expand regions`,
	}
	parameters := addScopeFlags(command)
	addParameterFlag(command, parameters, "key", "", "a `key`, as an alternative to an argument; repeatable")
	command.Args = func(_ *cobra.Command, keys []string) error {
		if parameters["key"] = append(parameters["key"], keys...); len(parameters["key"]) == 0 {
			return errors.New("count needs at least one key, as in: sketchmon count 192.0.2.0/24")
		}
		return nil
	}
	return setQueryAction(command, parameters)
}

// addExpandMissingFlag is for a report that states its coverage, and has no other expansion.
func addExpandMissingFlag(command *cobra.Command, parameters url.Values) {
	addParameterFlag(command, parameters, "expand", "", "add a `detail`: missing (every missing name of a large fleet)")
	setFlagChoices(command, "expand", "missing")
}

func setQueryAction(command *cobra.Command, parameters url.Values) *cobra.Command {
	addEpochFlags(command, parameters)
	addParameterFlag(command, parameters, "expand", "", "add a `detail`: edges (the covered names, except in CSV), missing (every missing name of a large fleet) or regions (count's split)")
	setFlagChoices(command, "expand", "edges", "missing", "regions")
	isWatching := command.Flags().BoolP("watch", "w", false, "print each new answer until interrupted")
	minCoverage := addCoverageFlag(command)
	command.MarkFlagsMutuallyExclusive("watch", "min-coverage")
	command.MarkFlagsMutuallyExclusive("watch", "at")
	return setClientAction(command, true, func(ctx context.Context, s *session) error {
		if slices.Contains(parameters["expand"], "edges") && s.printer.Format == display.CSV {
			return errors.New("--expand edges needs --format table or json")
		}
		if *isWatching {
			return watchQuery(ctx, s, parameters, command.ErrOrStderr())
		}
		answer, err := s.client.QueryParameters(ctx, parameters)
		if err != nil {
			return err
		}
		return s.printQueryAnswer(ctx, answer, minCoverage)
	})
}

// describeAnswer also counts the filtered traffic, if a table shows shares of it. Without a count of the same edges it shows none.
func (s *session) describeAnswer(ctx context.Context, answer *query.Answer) *display.Document {
	var filteredTotal float64
	if request, exists := report.BuildTotalRequest(answer); exists && s.printer.Format == display.Table && len(answer.Results) > 0 {
		if total, err := s.client.Query(ctx, request); err == nil && total.Coverage.HasSameEdges(&answer.Coverage) {
			filteredTotal = total.Results[0].Estimate
		}
	}
	return display.NewFilteredAnswer(answer, filteredTotal, time.Now())
}

func (s *session) printQueryAnswer(ctx context.Context, answer *query.Answer, minCoverage *coverageFlag) error {
	if err := s.printer.Print(s.describeAnswer(ctx, answer)); err != nil {
		return err
	}
	return minCoverage.check(answer.Partial, answer.ComputeCoveredShare(), answer.Coverage.IsLoadUnknown)
}

func (s *session) printAnswer(document *display.Document, isPartial bool) error {
	if err := s.printer.Print(document); err != nil || !isPartial {
		return err
	}
	return errPartial
}

func newSeriesCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "series [KEY...]",
		Short:   "List the traffic of keys, or the total, over time",
		Long:    "List the traffic of up to 100 keys over time, by default for the last 15 minutes. Without a key, list the total." + exitCodeHelp,
		Example: "  sketchmon series --dimension customer --start 24h --format csv acme",
	}
	parameters := addScopeFlags(command)
	addParameterFlag(command, parameters, "step", "", "`length` of a point: 10s, 1m, 5m, 1h, 6h or 1d (default: the shortest that is retained)")
	setFlagChoices(command, "step", "10s", "1m", "5m", "1h", "6h", "1d")
	minCoverage := addCoverageFlag(command)
	return setClientAction(command, true, func(ctx context.Context, s *session) error {
		parameters["key"] = s.arguments
		series, err := s.client.Series(ctx, parameters)
		if err != nil {
			return err
		}
		if err := s.printer.Print(display.NewSeries(series)); err != nil {
			return err
		}
		return minCoverage.check(series.Partial, series.ComputeCoveredShare(), series.IsLoadUnknown())
	})
}
