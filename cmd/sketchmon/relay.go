package main

import (
	"context"
	"fmt"
	"log/slog"

	"github.com/spf13/cobra"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/api/client"
	"github.com/rivermark/sketchmon/internal/api/display"
	"github.com/rivermark/sketchmon/internal/edge/agent"
)

func newRelayCommand() *cobra.Command {
	var paths []string
	var listenAddress string
	var metrics agent.MetricsConfig
	command := &cobra.Command{
		Use:     "relay --credential FILE",
		Short:   "Run a site relay: carry the streams of a region's edges, and add their counts",
		Example: "  sketchmon relay --credential fra-a.relay",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if listenAddress != "" && len(paths) > 1 {
				return fmt.Errorf("--listen applies to one relay, and --credential names %d", len(paths))
			}
			var configs []agent.RelayConfig
			for _, path := range paths {
				configs = append(configs, agent.RelayConfig{CredentialFile: path, Listen: listenAddress})
			}
			return agent.RunRelays(command.Context(), configs, metrics, slog.Default())
		},
	}
	flags := command.Flags()
	flags.StringArrayVar(&paths, "credential", nil, "credential `file` written by fleet relay add; repeatable, for a site with several regions")
	flags.StringVar(&listenAddress, "listen", "", "`address` on which edges connect (default: the credential's port, on every interface)")
	flags.StringVar(&metrics.Listen, "metrics-listen", "", "serve /metrics and /healthz on this `address`")
	flags.StringVar(&metrics.CertificateFile, "metrics-certificate", "", "TLS certificate `file`, which every metrics address but loopback requires")
	flags.StringVar(&metrics.KeyFile, "metrics-key", "", "key `file` of --metrics-certificate")
	cobra.CheckErr(command.MarkFlagRequired("credential"))
	return command
}

func newFleetRelayCommand() *cobra.Command {
	return newCommandGroup("relay", "Manage the site relays through which a region's edges report",
		newRelayAddCommand(), newRelayListCommand(), newRelayRemoveCommand())
}

func newRelayAddCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "add NAME --region REGION --address HOST:PORT",
		Short:   "Add a relay and write its credential",
		Example: "  sketchmon fleet relay add fra-a --region fra --address 10.0.0.5:7703",
		Args:    cobra.ExactArgs(1),
	}
	var relay api.Relay
	flags := command.Flags()
	flags.StringVar(&relay.Region, "region", "", "`name` of the region whose edges use the relay")
	flags.StringVar(&relay.Address, "address", "", "`host:port` at which those edges reach the relay")
	directory := flags.String("output-directory", "credentials", "`directory` that receives NAME.relay")
	for _, name := range []string{"region", "address"} {
		cobra.CheckErr(command.MarkFlagRequired(name))
	}
	return setClientAction(command, false, func(ctx context.Context, s *session) error {
		relay.Name = s.arguments[0]
		if err := s.client.AddRelays(ctx, []api.Relay{relay}, *directory); err != nil {
			return err
		}
		_, err := fmt.Fprintf(s.printer.Output, "Added relay %s. The cluster stores only its token's hash, so keep the file: %s\n",
			relay.Name, client.RelayCredentialPath(*directory, relay.Name))
		return err
	})
}

func newRelayListCommand() *cobra.Command {
	command := &cobra.Command{Use: "list", Short: "List the relays, and the edges that each carries", Args: cobra.NoArgs}
	return setClientAction(command, true, func(ctx context.Context, s *session) error {
		status, err := s.client.Status(ctx)
		if err != nil {
			return err
		}
		return s.printer.Print(display.NewRelays(status.Relays))
	})
}

func newRelayRemoveCommand() *cobra.Command {
	command := &cobra.Command{Use: "remove NAME...", Short: "Remove relays and revoke their credentials", Args: cobra.MinimumNArgs(1)}
	return setClientAction(command, false, func(ctx context.Context, s *session) error {
		if err := s.client.RemoveRelays(ctx, s.arguments); err != nil {
			return err
		}
		_, err := fmt.Fprintln(s.printer.Output, "Removed. The edges move to their next relay, or dial the coordinators.")
		reportPendingRevocation(ctx, s, command)
		return err
	})
}
