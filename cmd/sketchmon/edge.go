package main

import (
	"errors"
	"log/slog"
	"net/netip"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/rivermark/sketchmon/internal/edge/agent"
	"github.com/rivermark/sketchmon/internal/traffic"
)

func newEdgeCommand() *cobra.Command {
	var config agent.Config
	var configPath string
	var isLeaving bool
	var balancers, localPrefixes []netip.Prefix
	var directions traffic.DirectionSet
	var exporters exporterFlags
	command := &cobra.Command{
		Use:   "edge",
		Short: "Run one edge: sample an input and report a summary every epoch",
		Example: `  sketchmon edge --config /etc/sketchmon/edge.yaml
  sketchmon edge --credential fra-001.yaml --data-directory fra-001 --interface eth0 --direction both
  sketchmon edge --credential fra-001.yaml --data-directory fra-001 --sflow :6343 --exporters 192.0.2.0/24 --wire-frames
  sketchmon edge --credential fra-001.yaml --data-directory fra-001 --pcap capture.pcap`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			var loadErr error
			if configPath != "" {
				loadErr = loadUnderFlags(command.Flags(), func() error { return agent.LoadConfig(configPath, &config) })
			}
			if len(balancers) > 0 {
				config.Balancers = balancers
			}
			if len(localPrefixes) > 0 {
				config.Pcap.LocalPrefixes = localPrefixes
			}
			if directions != 0 {
				config.Capture.Direction = directions
				config.SFlow.Direction = directions
				config.NetFlow.Direction = directions
				config.Pcap.Direction = directions
			}
			loadErr = errors.Join(loadErr, exporters.apply(&config.SFlow))
			for _, name := range []string{"speed", "single-epoch", "local-prefixes"} {
				if command.Flags().Changed(name) && config.Pcap.Path == "" {
					loadErr = errors.Join(loadErr, errors.New("--"+name+" applies only to a capture file, and needs --pcap"))
				}
			}
			if configPath != "" {
				config.Reload = func() (agent.Config, error) {
					var reloaded agent.Config
					err := agent.LoadConfig(configPath, &reloaded)
					reloaded.SFlow.Listen = config.SFlow.Listen
					err = errors.Join(err, exporters.apply(&reloaded.SFlow))
					return reloaded, err
				}
			}
			if isLeaving {
				return errors.Join(loadErr, agent.Leave(command.Context(), config, slog.Default()))
			}
			if loadErr != nil {
				agent.ReportFailedStart(command.Context(), config, slog.Default())
				return loadErr
			}
			return agent.Run(command.Context(), config, slog.Default())
		},
	}
	flags := command.Flags()
	flags.StringVar(&configPath, "config", "", "YAML `file`; flags override its values")
	flags.StringVar(&config.CredentialFile, "credential", "", "credential `file` written by fleet add")
	flags.StringVar(&config.Join.TokenFile, "join-token", "", "enroll with this `file` from fleet token create, in place of --credential")
	flags.StringVar(&config.Join.Name, "join-name", "", "`name` under which to join (default: the host name and a random suffix)")
	flags.BoolVar(&config.Join.HasNoEarlierTraffic, "no-earlier-traffic", false, "declare that the host carries no traffic until the joining edge reports ready")
	flags.StringVar(&config.Join.LeaveFile, "leave-file", "", "leave the fleet if this `file` exists when the edge is stopped")
	flags.BoolVar(&isLeaving, "leave", false, "count nothing: if the leave file exists, deliver the stopped edge's spool and leave the fleet")
	flags.StringVar(&config.DataDirectory, "data-directory", "", "`directory` for the spool")
	flags.StringVar(&config.RuntimeDirectory, "runtime-directory", "", "`directory` in memory that dates a join from a start that could not use the data directory")
	flags.StringVar(&config.Relay.CredentialFile, "relay-credential", "", "also run the site relay of this `file` from fleet relay add")
	flags.StringVar(&config.Metrics.Listen, "metrics-listen", "", "loopback `address` of /metrics")
	flags.StringVar(&config.Capture.Interface, "interface", "", "count these comma-separated network `interfaces` with eBPF")
	flags.BoolVar(&config.Capture.HasDistinctInterfaces, "distinct-interfaces", false, "declare that none of --interface carries the packets of a tunnel among them")
	flags.StringVar(&config.Capture.XDPDropMap, "xdp-drop-map", "", "`path` of the pinned map through which an XDP program passes its drops to --interface; needs --pin-directory")
	flags.StringVar(&config.Capture.PinDirectory, "pin-directory", "", "`directory` on a BPF file system that keeps --interface counting during a restart")
	flags.TextVar(&directions, "direction", directions, "`directions` to count: ingress (default), egress or both")
	flags.StringVar(&config.SFlow.Listen, "sflow", "", "receive sFlow version 5 on this UDP `address`")
	exporters.register(flags)
	flags.StringVar(&config.Pcap.Path, "pcap", "", "replay this capture `file` from the next epoch, then exit")
	flags.Float64Var(&config.Pcap.Speed, "speed", 1, "replay speed `factor`")
	flags.BoolVar(&config.Pcap.SingleEpoch, "single-epoch", false, "replay the whole capture within one epoch")
	addPrefixesFlag(flags, &localPrefixes, "local-prefixes", localPrefixesUsage)
	addPrefixesFlag(flags, &balancers, "balancers", balancersUsage)
	return command
}

const (
	balancersUsage     = "comma-separated `prefixes` of load balancers, whose tunnels count by their inner headers; repeatable"
	localPrefixesUsage = "comma-separated `prefixes` whose frames in a capture file are egress, while all others are ingress; repeatable"
)

// addPrefixesFlag adds a flag that appends to prefixes.
func addPrefixesFlag(flags *pflag.FlagSet, prefixes *[]netip.Prefix, name, usage string) {
	addListFlag(flags, name, usage, func(text string) error {
		prefix, err := netip.ParsePrefix(text)
		*prefixes = append(*prefixes, prefix)
		return err
	})
}

// loadUnderFlags calls load, and then restores the values that the command line set, also after an error.
func loadUnderFlags(flags *pflag.FlagSet, load func() error) error {
	values := map[string]string{}
	flags.Visit(func(flag *pflag.Flag) { values[flag.Name] = flag.Value.String() })
	err := load()
	for name, value := range values {
		err = errors.Join(err, flags.Set(name, value))
	}
	return err
}
