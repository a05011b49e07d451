package main

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"github.com/rivermark/sketchmon/internal/api/display"
	"github.com/rivermark/sketchmon/internal/customer"
	"github.com/rivermark/sketchmon/internal/edge/analyze"
	"github.com/rivermark/sketchmon/internal/stats/geo"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/traffic"
)

func newAnalyzeCommand() *cobra.Command {
	var (
		options                           analyze.Options
		databaseFiles                     geo.Files
		request                           query.Request
		dimension, measure, customersPath string
		ignoredColumns                    []string
		format                            *display.Format
	)
	command := &cobra.Command{
		Use:   "analyze FILE",
		Short: "Count a pcap or pcapng file without a cluster",
		Example: "  sketchmon analyze capture.pcap --dimension dst_port\n" +
			"  sketchmon analyze capture.pcap --dimension protocol+src_port --dst-addr 203.0.113.0/24\n" +
			"  sketchmon analyze export.pcap --netflow --default-rate 1 --dimension interface\n" +
			"  sketchmon analyze capture.pcapng.gz --dimension customer --customers customers.csv --measure bytes",
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) (err error) {
			if request.Dimension, err = traffic.ParseDimension(dimension); err != nil {
				return err
			}
			if request.Measure, err = traffic.ParseMeasure(measure); err != nil {
				return err
			}
			for _, name := range []string{"default-rate", "override-rate", "ignore-direction"} {
				if command.Flags().Changed(name) && !options.IsNetFlow {
					return errors.New("--" + name + " needs --netflow")
				}
			}
			options.NetFlow.SampledDirection = options.Exporter.SampledDirection
			if len(ignoredColumns) > 0 && customersPath == "" {
				return errors.New("--ignore-columns needs --customers")
			}
			if customersPath != "" {
				if options.Customers, err = customer.ReadCSVFile(customersPath, nil, ignoredColumns...); err != nil {
					return err
				}
			} else if request.Dimension.HasCustomer() {
				command.PrintErrln("sketchmon: without --customers FILE, all traffic has the customer", customer.NoneName)
			}
			if options.Databases, err = databaseFiles.Load(os.ReadFile); err != nil {
				return err
			}
			if !command.Flags().Changed("seed") {
				options.Seed = rand.Uint64()
			}
			options.IsDirectionStated = command.Flags().Changed("direction")
			options.Warn = func(message string) { command.PrintErrln("warning:", message) }
			file, err := os.Open(arguments[0])
			if err != nil {
				return err
			}
			defer file.Close()
			answer, err := analyze.Run(command.Context(), file, options, request)
			if err != nil {
				return fmt.Errorf("%s: %w", arguments[0], err)
			}
			printer := display.Printer{Output: command.OutOrStdout(), Format: *format}
			if err := printer.Print(display.NewTotals(answer)); err != nil || !answer.Partial {
				return err
			}
			return errPartial
		},
	}
	flags := command.Flags()
	var fieldNames []string
	request.Filters = map[traffic.Dimension]string{}
	for _, field := range traffic.Fields() {
		fieldNames = append(fieldNames, field.Name)
		flags.Func(strings.ReplaceAll(field.Name, "_", "-"), "count only the traffic whose "+field.Name+" is `key`", func(text string) error {
			request.Filters[field.ID] = text
			return nil
		})
	}
	flags.StringVarP(&dimension, "dimension", "d", traffic.SrcPrefix.String(), "`fields` to count by: up to three of "+strings.Join(fieldNames, ", ")+", joined by +")
	flags.StringVarP(&measure, "measure", "m", string(traffic.Packets), "packets or bytes")
	flags.IntVarP(&request.Limit, "limit", "n", query.DefaultLimit, "number of keys to list; 0 lists every key")
	flags.StringArrayVar(&request.Keys, "key", nil, "count this key instead of listing the largest; repeatable")
	flags.Float64Var(&options.Probability, "probability", 1, "probability with which each packet is sampled; 1 is exact")
	flags.Uint64Var(&options.Seed, "seed", 0, "seed of the sampler (default random)")
	flags.BoolVar(&options.IsSFlow, "sflow", false, "read the capture's UDP payloads as sFlow version 5")
	addExporterFlags(flags, &options.Exporter, "--sflow")
	flags.Lookup("sampled-direction").Usage = "declare that the exporters of --sflow or --netflow sample only in this `direction`"
	flags.BoolVar(&options.IsNetFlow, "netflow", false, "read the capture's UDP payloads as NetFlow 5, NetFlow 9 or IPFIX")
	flags.Uint32Var(&options.NetFlow.DefaultRate, "default-rate", 0, "sampling `rate` of the records of --netflow for which the capture states none; 1 if the exporter does not sample")
	flags.Uint32Var(&options.NetFlow.OverrideRate, "override-rate", 0, "sampling `rate` of all records of --netflow")
	flags.BoolVar(&options.NetFlow.IgnoresDirection, "ignore-direction", false, "give all records of --netflow the direction of --sampled-direction, whichever they state")
	flags.StringVar(&customersPath, "customers", "", "CSV `file` of destination prefixes and their customers")
	addIgnoreColumnsFlag(command, &ignoredColumns, "the file of --customers")
	flags.TextVar(&request.Direction, "direction", traffic.Ingress, "`direction` to count: ingress or egress; without --local-prefixes every frame has it")
	addPrefixesFlag(flags, &options.LocalPrefixes, "local-prefixes", localPrefixesUsage)
	addPrefixesFlag(flags, &options.Balancers, "balancers", balancersUsage)
	command.MarkFlagsMutuallyExclusive("sflow", "netflow", "local-prefixes")
	for _, name := range []string{"probability", "wire-frames", "exporter-mtu", "exporter-rate"} {
		command.MarkFlagsMutuallyExclusive("netflow", name)
	}
	command.MarkFlagsMutuallyExclusive("key", "limit")
	addDatabaseFlags(flags, &databaseFiles)
	format = addFormatFlag(command)
	return command
}
