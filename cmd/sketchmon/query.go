package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/display"
	"github.com/rivermark/sketchmon/internal/traffic"
)

const (
	watchInterval = 500 * time.Millisecond
	exitCodeHelp  = "\n\nThe exit code is 0 for a complete answer, 3 for a partial one, 4 if the cluster\nis unreachable or has no quorum, and 1 for any other error."
)

var errPartial = codedError{errors.New("the answer is partial: some edges are missing or lost packets"), exitPartial}

// parameterFlag is a flag that appends to the API parameter of the same name.
type parameterFlag struct {
	parameters url.Values
	name       string
}

func (f parameterFlag) String() string { return f.parameters.Get(f.name) }
func (f parameterFlag) Type() string   { return "string" }
func (f parameterFlag) Set(value string) error {
	if f.name != "key" && f.name != "expand" {
		f.parameters.Del(f.name)
	}
	f.parameters.Add(f.name, value)
	return nil
}

func addParameterFlag(command *cobra.Command, parameters url.Values, name, shorthand, usage string) {
	command.Flags().VarP(parameterFlag{parameters, name}, strings.ReplaceAll(name, "_", "-"), shorthand, usage)
}

// addScopeFlags adds the flags that top, count and series share, and returns the parameters that they set.
func addScopeFlags(command *cobra.Command) url.Values {
	parameters := url.Values{"dimension": {traffic.SrcPrefix.String()}, "measure": {string(traffic.Packets)}}
	addParameterFlag(command, parameters, "dimension", "d", "`field` to count by: src_prefix, customer, dst_port, or a pair such as customer+dst_port")
	addParameterFlag(command, parameters, "measure", "m", "`quantity` to count: packets or bytes")
	addParameterFlag(command, parameters, "region", "", "count only the region with this `name`")
	addParameterFlag(command, parameters, "start", "", "`time` at which the range starts: an age such as 15m or 7d, or RFC 3339")
	addParameterFlag(command, parameters, "end", "", "`time` at which the range ends (default now)")
	var dimensions []string
	for dimension := traffic.SrcPrefix; dimension.IsValid(); dimension++ {
		dimensions = append(dimensions, dimension.String())
	}
	setFlagChoices(command, "dimension", dimensions...)
	setFlagChoices(command, "measure", string(traffic.Packets), string(traffic.Bytes))
	return parameters
}

func newTopCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "top",
		Short: "List the largest keys, with their bounds",
		Long:  "List the largest keys, with their bounds and the edges that the answer covers." + exitCodeHelp,
		Example: `  sketchmon top --watch
  sketchmon top --dimension customer --measure bytes --start 1h
  sketchmon top --customer acme --prefix-length 16`,
		Args: cobra.NoArgs,
	}
	parameters := addScopeFlags(command)
	parameters.Set("limit", "20")
	addParameterFlag(command, parameters, "limit", "n", "`number` of keys to list")
	addParameterFlag(command, parameters, "prefix_length", "", "rank IPv4 prefixes of this `length` (default 24)")
	addParameterFlag(command, parameters, "ipv6_prefix_length", "", "rank IPv6 prefixes of this `length` (default 48)")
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

func setQueryAction(command *cobra.Command, parameters url.Values) *cobra.Command {
	addParameterFlag(command, parameters, "edge", "", "count only the edge with this `name`")
	addParameterFlag(command, parameters, "epoch", "", "`number` of the epoch (default: the newest)")
	addParameterFlag(command, parameters, "expand", "", "add a `detail`: edges (the covered names, in JSON) or regions (count's split)")
	setFlagChoices(command, "expand", "edges", "regions")
	for _, field := range api.FilterFields {
		addParameterFlag(command, parameters, field.String(), "", fmt.Sprintf("count only the traffic whose %s is `key`", field))
	}
	isWatching := command.Flags().BoolP("watch", "w", false, "print each new answer until interrupted")
	return setClientAction(command, true, func(ctx context.Context, s *session) error {
		if *isWatching {
			return watchQuery(ctx, s, parameters, command.ErrOrStderr())
		}
		answer, err := s.client.QueryParameters(ctx, parameters)
		if err != nil {
			return err
		}
		return s.printAnswer(display.NewAnswer(answer, time.Now()), answer.Partial)
	})
}

func (s *session) printAnswer(document *display.Document, isPartial bool) error {
	if err := s.printer.Print(document); err != nil || !isPartial {
		return err
	}
	return errPartial
}

// watchQuery prints each new epoch, revision or coverage. It outlasts an outage of the cluster.
func watchQuery(ctx context.Context, s *session, parameters url.Values, errorOutput io.Writer) error {
	interval, separator := watchInterval, ""
	if parameters.Has("start") {
		interval = traffic.EpochDuration
	}
	if s.printer.Format == display.Table {
		separator = "\n"
		if file, ok := s.printer.Output.(*os.File); ok && term.IsTerminal(int(file.Fd())) {
			separator = "\x1b[H\x1b[2J" // Clear the screen.
		}
	}
	for previous := ""; ; {
		answer, err := s.client.QueryParameters(ctx, parameters)
		problem, isProblem := errors.AsType[*api.Problem](err)
		switch {
		case errors.Is(err, context.Canceled):
			return nil
		case isProblem && slices.Contains([]int{http.StatusBadRequest, http.StatusUnauthorized}, problem.Status):
			return err
		case err != nil && err.Error() != previous:
			previous = err.Error()
			fmt.Fprintf(errorOutput, "%s: no answer, retrying: %v\n", time.Now().UTC().Format(time.TimeOnly), err)
		case err == nil:
			if current := fmt.Sprint(answer.Epoch, answer.Revision, answer.Coverage.CoveredCount); current != previous {
				previous = current
				fmt.Fprint(s.printer.Output, separator)
				if err := s.printer.Print(display.NewAnswer(answer, time.Now())); err != nil {
					return err
				}
			}
		}
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(interval):
		}
	}
}

func newSeriesCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "series KEY",
		Short:   "List one key's traffic over time",
		Long:    "List one key's traffic over time, by default for the last 15 minutes." + exitCodeHelp,
		Example: "  sketchmon series --dimension customer --start 24h --format csv acme",
		Args:    cobra.ExactArgs(1),
	}
	parameters := addScopeFlags(command)
	addParameterFlag(command, parameters, "step", "", "`length` of a point: 10s, 1m or 1h (default: the shortest that is retained)")
	setFlagChoices(command, "step", "10s", "1m", "1h")
	return setClientAction(command, true, func(ctx context.Context, s *session) error {
		parameters["key"] = s.arguments
		series, err := s.client.Series(ctx, parameters)
		if err != nil {
			return err
		}
		return s.printAnswer(display.NewSeries(series), slices.ContainsFunc(series.Points, func(point api.Point) bool { return point.Partial }))
	})
}
