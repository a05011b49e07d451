package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/api/client"
	"github.com/rivermark/sketchmon/internal/api/display"
	"github.com/rivermark/sketchmon/internal/traffic"
)

func newFleetCommand() *cobra.Command {
	return newCommandGroup("fleet", "Manage the roster and edge credentials",
		newFleetAddCommand(), newFleetImportCommand(), newFleetUpdateCommand(), newFleetRotateCommand(),
		newFleetRemoveCommand(), newFleetConfirmCommand(), newFleetListCommand(), newFleetLabelsCommand(), newFleetLoadCommand(), newFleetTokenCommand(), newFleetRelayCommand())
}

func newFleetAddCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "add NAME... --region REGION",
		Short:   "Enroll edges and write their credentials",
		Example: "  sketchmon fleet add fra-017 --region fra --config cluster/client.yaml",
		Args:    cobra.MinimumNArgs(1),
	}
	var edge api.NewEdge
	command.Flags().StringVar(&edge.Region, "region", "", "`name` of the edges' region")
	command.Flags().Float64Var(&edge.PeakPacketRate, "peak-packet-rate", traffic.DefaultPeakPacketRate, "most packets per second that each edge can receive")
	addDirectionsFlag(command, &edge.Directions)
	shard := command.Flags().Int("shard", 0, "`number` of the shard that takes a new region (default: the cluster chooses)")
	cobra.CheckErr(command.MarkFlagRequired("region"))
	assignments := addLabelFlag(command, "a label of the edges")
	return setEnrollAction(command, func(names []string) (edges []api.NewEdge, err error) {
		if edge.Labels, err = traffic.ParseLabels(*assignments); err != nil {
			return nil, err
		}
		if command.Flags().Changed("shard") {
			edge.Shard = shard
		}
		for _, edge.Name = range names {
			edges = append(edges, edge)
		}
		return edges, nil
	})
}

func newFleetImportCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "import FILE",
		Short: "Enroll the edges of a CSV file and write their credentials",
		Long: `Enroll the edges of a CSV file and write their credentials. The file has the columns
edge and region, and optionally peak_packet_rate, shard and directions. Each further
column is a label, unless --ignore-columns lists it.

After a failure, or after adding rows, run the same command again: edges that are
already enrolled keep their credentials.`,
		Args: cobra.ExactArgs(1),
	}
	var ignoredColumns []string
	addIgnoreColumnsFlag(command, &ignoredColumns, "the file")
	return setEnrollAction(command, func(paths []string) ([]api.NewEdge, error) { return client.ReadFleetFile(paths[0], ignoredColumns...) })
}

func addDirectoryFlag(command *cobra.Command) *string {
	return command.Flags().String("output-directory", "credentials", "`directory` that receives one NAME.yaml for each edge")
}

// describeEdges returns the subject of a message about enrollments, and the path of their credential files.
func describeEdges(enrollments []api.Enrollment, directory string) (subject, path string) {
	if len(enrollments) == 1 {
		return enrollments[0].Name, client.CredentialPath(directory, enrollments[0].Name)
	}
	return fmt.Sprintf("%d edges", len(enrollments)), client.CredentialPath(directory, "NAME")
}

func setEnrollAction(command *cobra.Command, listEdges func(arguments []string) ([]api.NewEdge, error)) *cobra.Command {
	directory := addDirectoryFlag(command)
	var layer traffic.Layer
	command.Flags().TextVar(&layer, "layer", layer, "`name` of the layer of the edges' regions")
	return setClientAction(command, false, func(ctx context.Context, s *session) error {
		edges, err := listEdges(s.arguments)
		if err != nil {
			return err
		}
		for index := range edges {
			edges[index].Layer = layer
		}
		earlier, err := s.client.Roster(ctx)
		if err != nil {
			return err
		}
		enrollments, err := s.client.Enroll(ctx, edges, *directory)
		if err != nil {
			return err
		}
		labels := traffic.Labels{}
		for _, edge := range edges {
			maps.Copy(labels, edge.Labels)
		}
		if len(labels) > 0 {
			command.PrintErrf("Set the labels %s.\n", strings.Join(slices.Sorted(maps.Keys(labels)), ", "))
		}
		_, err = fmt.Fprint(s.printer.Output, describeEnrollment(enrollments, earlier, *directory))
		return err
	})
}

// describeEnrollment tells the new edges among enrollments from those that the roster earlier has.
func describeEnrollment(enrollments []api.Enrollment, earlier []traffic.Edge, directory string) (text string) {
	wasEnrolled := map[traffic.EdgeID]bool{}
	for _, edge := range earlier {
		wasEnrolled[edge.ID] = true
	}
	var added, repeated []api.Enrollment
	for _, enrollment := range enrollments {
		if wasEnrolled[enrollment.ID] {
			repeated = append(repeated, enrollment)
		} else {
			added = append(added, enrollment)
		}
	}
	if subject, path := describeEdges(added, directory); len(added) > 0 || len(repeated) == 0 {
		text = fmt.Sprintf("Enrolled %s. Answers are partial until each enrolled edge runs with its credential: %s\n", subject, path)
	}
	if subject, path := describeEdges(repeated, directory); len(repeated) > 0 {
		text += fmt.Sprintf("Already enrolled: %s, with the credential %s\n", subject, path)
	}
	return text
}

func newFleetUpdateCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "update EDGE...",
		Short: "Change the region, labels, directions, peak packet rate or start of edges, with no gap",
		Long:  "Change the region, directions or peak packet rate of edges. They keep their credentials and need no\nrestart. A new region applies from the next epoch, and must not belong to another shard.\n" + labelHelp,
		Args:  cobra.MinimumNArgs(1),
	}
	var update api.EdgeUpdate
	command.Flags().StringVar(&update.Region, "region", "", "`name` of the new region")
	command.Flags().Float64Var(&update.PeakPacketRate, "peak-packet-rate", 0, "most packets per second that each edge can receive")
	addDirectionsFlag(command, &update.Directions)
	since := command.Flags().String("since", "", "`time` or age at which the edges' traffic began; it cannot follow their first summaries")
	assignments := addLabelFlag(command, "a label to set")
	command.MarkFlagsOneRequired("region", "peak-packet-rate", "directions", "since", "label")
	return setClientAction(command, true, func(ctx context.Context, s *session) error {
		isEmpty := update.Region == "" && update.PeakPacketRate == 0 && update.Directions == 0
		sets, err := buildEdgeLabels(s.arguments, *assignments)
		if err == nil {
			sets, err = s.client.SetLabels(ctx, sets)
		}
		if err != nil {
			return err
		}
		if isEmpty && len(sets) > 0 && !command.Flags().Changed("since") {
			return s.printer.Print(display.NewLabels(sets))
		}
		if command.Flags().Changed("since") {
			if err := s.client.CorrectDates(ctx, s.arguments, url.Values{"since": {*since}}); err != nil {
				return err
			}
			if isEmpty {
				return s.printer.Print(display.NewDateCorrection(s.arguments, *since))
			}
		}
		if isEmpty {
			return errors.New("--region and --directions must not be empty, and --peak-packet-rate must be at least 1")
		}
		var updates []api.EdgeUpdate
		for _, update.Name = range s.arguments {
			updates = append(updates, update)
		}
		enrollments, err := s.client.UpdateEdges(ctx, updates)
		if err != nil {
			return err
		}
		var edges []traffic.Edge
		for _, enrollment := range enrollments {
			edges = append(edges, enrollment.Edge)
		}
		return s.printer.Print(display.NewRoster(edges))
	})
}

func newFleetRotateCommand() *cobra.Command {
	command := &cobra.Command{Use: "rotate EDGE...", Short: "Revoke the credentials of edges and write new ones, with no gap", Args: cobra.MinimumNArgs(1)}
	directory := addDirectoryFlag(command)
	return setClientAction(command, false, func(ctx context.Context, s *session) error {
		enrollments, err := s.client.RotateCredentials(ctx, s.arguments, *directory)
		if err != nil {
			return err
		}
		subject, path := describeEdges(enrollments, *directory)
		_, err = fmt.Fprintf(s.printer.Output, "Rotated %s. Each edge spools its summaries until its credential file is replaced: %s\n", subject, path)
		reportPendingRevocation(ctx, s, command)
		return err
	})
}

// reportPendingRevocation names the shards that may still accept a revoked credential. The revocation is stored in any case.
func reportPendingRevocation(ctx context.Context, s *session, command *cobra.Command) {
	numbers, _ := s.client.ListOutdatedShards(ctx) // The change has succeeded in any case.
	for _, number := range numbers {
		command.PrintErrf("warning: shard %d has not copied this change, and accepts the revoked credential until it reaches the first shard; a removed edge stays expected until then\n", number)
	}
}

func newFleetConfirmCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "confirm",
		Short: "State that the roster is current after a restore or a forced recovery",
		Long: `State that the roster is current after a restore or a forced recovery, so that answers can
be complete again. First repeat, in their order, the changes since the backup that the cluster
lacks. A repeated fleet add or fleet import needs the credential files that it wrote.

The command needs every shard. It waits until each has run for 30 s, and fails if an unknown
edge or a host with an unknown join token has called in that time. Answers about the epochs in
which changes may be lost stay partial, unless you pass --nothing-lost.`,
		Args: cobra.NoArgs,
	}
	var options api.ConfirmationOptions
	command.Flags().BoolVar(&options.IgnoresUnknown, "ignore-unknown", false, "confirm at once, although unknown edges or hosts may call")
	command.Flags().BoolVar(&options.IsNothingLost, "nothing-lost", false,
		"state that the recovery has lost no change, join or leave; if that is false, answers can be wrong and unmarked")
	return setClientAction(command, false, func(ctx context.Context, s *session) error {
		roster, err := s.client.ConfirmRosterWithOptions(ctx, options)
		if err != nil {
			return err
		}
		_, err = fmt.Fprintf(s.printer.Output, "Confirmed. Enrolled edges: %d.\n", len(roster))
		return err
	})
}

// warnOfRulesOfEdges names each alert rule whose scope is one of the edges in s.arguments.
func warnOfRulesOfEdges(ctx context.Context, command *cobra.Command, s *session) {
	state, _ := s.client.Alerts(ctx) // The removal has succeeded, and such a rule reports an error of its own.
	for _, rule := range state.Rules {
		if slices.Contains(s.arguments, rule.Edge) {
			command.PrintErrf("Alert rule %s names the edge %s, and has an error until you change it with `sketchmon alerts set`.\n", rule.Name, rule.Edge)
		}
	}
}

func newFleetRemoveCommand() *cobra.Command {
	command := &cobra.Command{Use: "remove EDGE...", Short: "Remove edges and revoke their credentials", Args: cobra.MinimumNArgs(1)}
	asOf := command.Flags().String("as-of", "", "`time` or age at which the edges' traffic ended; it cannot precede their last summaries")
	return setClientAction(command, false, func(ctx context.Context, s *session) (err error) {
		message := "Removed. Past epochs still count these edges; their credentials are revoked."
		if command.Flags().Changed("as-of") {
			message = "Removed. No epoch after that time expects these edges; their credentials are revoked."
			err = s.client.CorrectDates(ctx, s.arguments, url.Values{"as_of": {*asOf}})
		} else {
			err = s.client.RemoveEdges(ctx, s.arguments)
		}
		if err == nil {
			warnOfRulesOfEdges(ctx, command, s)
			_, err = fmt.Fprintln(s.printer.Output, message)
			reportPendingRevocation(ctx, s, command)
		}
		return err
	})
}

func newFleetListCommand() *cobra.Command {
	command := &cobra.Command{Use: "list", Short: "List the enrolled edges", Args: cobra.NoArgs}
	region := command.Flags().String("region", "", "list only the region with this `name`")
	return setClientAction(command, true, func(ctx context.Context, s *session) error {
		roster, err := s.client.Roster(ctx)
		if err != nil {
			return err
		}
		roster = slices.DeleteFunc(roster, func(edge traffic.Edge) bool { return *region != "" && edge.Region != *region })
		if *region != "" && len(roster) == 0 {
			return fmt.Errorf("region %q has no enrolled edge", *region)
		}
		return s.printer.Print(display.NewRoster(roster))
	})
}

func newFleetLoadCommand() *cobra.Command {
	command := &cobra.Command{Use: "load", Short: "Show each region's or edge's load, sampling rate and coverage", Args: cobra.NoArgs}
	parameters := url.Values{"epochs": {"1"}}
	addDirectionFlag(command, parameters)
	addParameterFlag(command, parameters, "region", "", "list the edges of the region with this `name`")
	addParameterFlag(command, parameters, "epoch", "", "`number` of the epoch (default: the newest)")
	return setClientAction(command, true, func(ctx context.Context, s *session) error {
		view, err := s.client.Fleet(ctx, parameters)
		if err != nil {
			return err
		}
		return s.printAnswer(display.NewFleetView(view, time.Now()), view.Timeline[0].IsPartial())
	})
}

func addDirectionsFlag(command *cobra.Command, directions *traffic.DirectionSet) {
	command.Flags().TextVar(directions, "directions", traffic.DirectionSet(0), "`directions` in which each edge has traffic: both, ingress or egress; it need not count the other")
}
