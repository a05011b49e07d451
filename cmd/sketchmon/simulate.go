package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"net"
	"net/http"
	"os"
	"strings"

	"github.com/schollz/progressbar/v3"
	"github.com/spf13/cobra"
	"golang.org/x/term"

	apiserver "github.com/rivermark/sketchmon/internal/api/server"
	"github.com/rivermark/sketchmon/internal/atomicfile"
	"github.com/rivermark/sketchmon/internal/connlimit"
	"github.com/rivermark/sketchmon/internal/contract"
	"github.com/rivermark/sketchmon/internal/lab/policy"
	"github.com/rivermark/sketchmon/internal/lab/sim"
	"github.com/rivermark/sketchmon/internal/lab/workload"
	"github.com/rivermark/sketchmon/internal/network"
	"github.com/rivermark/sketchmon/internal/setup/configfile"
	"github.com/rivermark/sketchmon/internal/stats/geo"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// listenRetainedBytes limits the summaries that --listen answers from.
const listenRetainedBytes = 2 << 30

type simulateOptions struct {
	spec                                    workload.Spec
	config                                  sim.Config
	databaseFiles                           geo.Files
	hasRelays                               bool
	regionLabels                            []string
	policy, sketch                          string
	contractPath, reportPath, listenAddress string
}

func newSimulateCommand() *cobra.Command {
	var options simulateOptions
	command := &cobra.Command{
		Use:     "simulate (--scenario NAME | --trace FILE) --report FILE",
		Short:   "Run a fleet in virtual time, to choose a contract before deploying it",
		Example: "  sketchmon simulate --scenario flash-crowd --edges 400 --report report.json",
		Args:    cobra.NoArgs,
		RunE:    func(command *cobra.Command, _ []string) error { return options.run(command) },
	}
	addWorkloadFlags(command, &options.spec)
	flags := command.Flags()
	flags.IntVar(&options.config.EpochCount, "epochs", 0, "number of epochs (default: the whole trace, or all events of the scenario)")
	flags.StringVar(&options.policy, "policy", string(policy.Coordinated), fmt.Sprint("one of ", policy.ListNames()))
	flags.StringVar(&options.sketch, "sketch", string(traffic.DefaultSketch), "count or keyed")
	flags.StringVar(&options.contractPath, "config", "", "contract YAML `file`; omitted values keep their defaults")
	flags.StringArrayVar(&options.regionLabels, "region-label", nil, "label a region for the contract's overrides, as `REGION:NAME=VALUE`; regions of up to 4 edges have tier=embedded, and others tier=core")
	flags.IntVar(&options.config.OutageStart, "unreachable-from", math.MaxInt, "make the coordinators unreachable from this `epoch`; -1 withholds every plan")
	flags.IntVar(&options.config.OutageEnd, "unreachable-until", math.MaxInt, "make the coordinators reachable again at this `epoch`")
	flags.Lookup("unreachable-from").DefValue, flags.Lookup("unreachable-until").DefValue = "0", "0" // not shown
	flags.BoolVar(&options.hasRelays, "relays", false, fmt.Sprintf("give each region of %d or more edges its relays", workload.MinRelayEdgeCount))
	flags.BoolVar(&options.config.SkipsCheck, "skip-check", false, "report only costs, and compare no answer with the true counts")
	flags.StringVar(&options.reportPath, "report", "", "write the JSON report to this `file`")
	flags.StringVar(&options.listenAddress, "listen", "", "then serve the HTTP API and the web page at this `address`, to this host only")
	addDatabaseFlags(flags, &options.databaseFiles)
	_ = command.MarkFlagRequired("report")
	return command
}

// buildConfig reads the files that the flags name.
func (o *simulateOptions) buildConfig(command *cobra.Command) (config sim.Config, err error) {
	config = o.config
	config.Seed = o.spec.Seed
	config.Contract = contract.Default()
	if o.hasRelays {
		config.MinRelayEdgeCount = workload.MinRelayEdgeCount
	}
	if config.Policy, err = policy.Parse(o.policy); err != nil {
		return config, err
	}
	if config.Sketch, err = traffic.ParseSketchKind(o.sketch); err != nil {
		return config, err
	}
	if config.EpochCount < 1 && command.Flags().Changed("epochs") {
		return config, fmt.Errorf("--epochs is %d, expected at least 1", config.EpochCount)
	}
	if config.OutageEnd <= config.OutageStart && command.Flags().Changed("unreachable-until") {
		return config, errors.New("--unreachable-until needs an earlier --unreachable-from")
	}
	if config.RegionLabels, err = parseRegionLabels(o.regionLabels); err != nil {
		return config, err
	}
	if config.Databases, err = o.databaseFiles.Load(os.ReadFile); err != nil {
		return config, err
	}
	if config.Workload, err = workload.Load(o.spec); err != nil {
		return config, err
	}
	config.EpochCount = cmp.Or(config.EpochCount, config.Workload.EpochCount)
	config.Contract.Watches = config.Workload.Watches
	if o.listenAddress != "" {
		config.RetainedBytes = listenRetainedBytes
	}
	if o.contractPath != "" {
		err = configfile.Load(o.contractPath, &config.Contract)
	}
	return config, err
}

func parseRegionLabels(assignments []string) (map[string]traffic.Labels, error) {
	regionLabels := map[string]traffic.Labels{}
	for _, assignment := range assignments {
		region, label, hasRegion := strings.Cut(assignment, ":")
		if !hasRegion {
			return nil, fmt.Errorf("--region-label is %q, expected REGION:NAME=VALUE", assignment)
		}
		labels, err := traffic.ParseLabels([]string{label})
		if err != nil {
			return nil, fmt.Errorf("--region-label: %w", err)
		}
		maps.Insert(labels, maps.All(regionLabels[region].Merge(labels)))
		regionLabels[region] = labels
	}
	return regionLabels, nil
}

func (o *simulateOptions) run(command *cobra.Command) error {
	// The report's directory and the address are checked first, because a run can take minutes.
	reportFile, err := atomicfile.CreateOutput(o.reportPath, 0o644)
	if err != nil {
		return fmt.Errorf("create the report %s: %w", o.reportPath, err)
	}
	defer reportFile.Discard()
	var listener net.Listener
	if o.listenAddress != "" {
		if listener, err = network.ListenTCP(o.listenAddress); err != nil {
			return err
		}
		defer listener.Close()
	}
	config, err := o.buildConfig(command)
	if err != nil {
		return err
	}
	bar := progressbar.NewOptions(config.EpochCount, progressbar.OptionSetDescription("Simulating epochs"),
		progressbar.OptionSetWriter(command.ErrOrStderr()), progressbar.OptionSetVisibility(term.IsTerminal(int(os.Stderr.Fd()))),
		progressbar.OptionShowCount(), progressbar.OptionSetRenderBlankState(true), progressbar.OptionClearOnFinish())
	config.OnEpoch = func() { _ = bar.Add(1) }
	simulation, err := sim.New(config)
	if err != nil {
		return err
	}
	report, err := simulation.Run(command.Context())
	if err != nil {
		return err
	}
	if err := cmp.Or(writeReport(reportFile, report), report.WriteText(command.OutOrStdout())); err != nil {
		return err
	}
	if err := reportFile.Commit(); err != nil || listener == nil {
		return err
	}
	fmt.Fprintf(command.OutOrStdout(), "Serving http://%s. Press Ctrl-C to stop.\n", listener.Addr())
	server := connlimit.NewHTTPServer(apiserver.NewHandler(apiserver.Options{Backend: simulation, AnonymousReads: true}))
	context.AfterFunc(command.Context(), func() { server.Close() })
	if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}
