package main

import (
	"fmt"
	"net"
	"os"
	"os/signal"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/rivermark/sketchmon/internal/setup/standalone"
	"github.com/rivermark/sketchmon/internal/traffic"
)

func newUpCommand() *cobra.Command {
	var options standalone.Options
	var interfaces string
	directions := traffic.BothDirections
	command := &cobra.Command{
		Use:   "up --interface NAME",
		Short: "Count this host's traffic, and serve the web page",
		Long: `Run a coordinator and an edge on this host. Their data is kept for the next run. The page and the API
listen on loopback, where reads need no token. Live capture needs root, or CAP_BPF and CAP_NET_ADMIN.`,
		Example: "  sudo sketchmon up --interface eth0",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			// A misspelled name should create no cluster.
			for name := range strings.SplitSeq(interfaces, ",") {
				if _, err := net.InterfaceByName(strings.TrimSpace(name)); err != nil {
					return fmt.Errorf("--interface %q is not one of this host's, which `ip link` lists: %w", name, err)
				}
			}
			if options.Directory == "" {
				if options.Directory, err = standalone.FindDefaultDirectory(); err != nil {
					return err
				}
			}
			if options.Executable, err = os.Executable(); err != nil {
				return err
			}
			options.EdgeArguments = []string{"--interface", interfaces, "--direction", directions.String()}
			options.Output, options.Log = command.OutOrStdout(), command.ErrOrStderr()
			ctx, stop := command.Context(), func() {}
			if !signal.Ignored(syscall.SIGHUP) {
				ctx, stop = signal.NotifyContext(ctx, syscall.SIGHUP)
			}
			defer stop()
			return standalone.Run(ctx, options)
		},
	}
	flags := command.Flags()
	flags.StringVar(&interfaces, "interface", "", "count these comma-separated network `interfaces`")
	flags.TextVar(&directions, "direction", directions, "`directions` to count: ingress, egress or both")
	flags.StringVar(&options.Directory, "directory", "", "`directory` of the data (default /var/lib/sketchmon/up for root, and otherwise ~/.local/state/sketchmon)")
	flags.IntVar(&options.Port, "port", 0, "`port` of the page and the API at the first run, which also takes the next two (default 7700)")
	flags.StringVar(&options.AdvertisedHost, "advertise", "", "from now on, accept edges of other hosts, which reach this one at this name or `address`")
	cobra.CheckErr(command.MarkFlagRequired("interface"))
	return command
}
