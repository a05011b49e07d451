package main

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/contract"
	"github.com/rivermark/sketchmon/internal/coordinator"
	"github.com/rivermark/sketchmon/internal/setup/configfile"
	"github.com/rivermark/sketchmon/internal/setup/provision"
	"github.com/rivermark/sketchmon/internal/traffic"
)

const loopbackShard = "coordinator-1=127.0.0.1:7700,coordinator-2=127.0.0.1:7710,coordinator-3=127.0.0.1:7720"

type initFlags struct {
	options                                            provision.Options
	shards                                             []string
	addedShard, reissuedNode, secretsAddress, contract string
	applySchemaFlags                                   func() error
	// hasNoRegions is nil unless --no-regions is given.
	hasNoRegions *bool
}

func newInitCommand() *cobra.Command {
	var flags initFlags
	var hasNoRegions bool
	command := &cobra.Command{
		Use:   "init DIRECTORY",
		Short: "Create a cluster's certificates, tokens and configuration",
		Long: `Create a cluster's certificate authority, tokens and client files, and one self-contained
directory for each machine. A machine is NAME=HOST[:PORT]. Its coordinator serves the API on
PORT (default 7700), edges on PORT+1 and other coordinators on PORT+2. With several shards,
a machine runs one coordinator for each, on the next three ports.

Shard 0 keeps the catalog and evaluates the alerts. With several shards it is an additional one
that takes no regions, on the first group of machines, so spread those over three sites.`,
		Example: `  sketchmon init cluster --shard a=10.0.0.1,b=10.0.0.2,c=10.0.0.3
  sketchmon init cluster --shard a=10.0.0.1,b=10.0.0.2,c=10.0.0.3 --shards-per-group 6
  sketchmon init cluster --no-regions --shard x=10.1.0.1,y=10.2.0.1,z=10.3.0.1 --shard a=10.0.0.1,b=10.0.0.2,c=10.0.0.3
  sketchmon init cluster --add-shard a,b,c --shards-per-group 6
  sketchmon init cluster --add-shard d=10.0.1.1,e=10.0.1.2,f=10.0.1.3
  sketchmon init cluster --add-shard witness=10.2.0.1 --no-regions
  sketchmon init cluster --add-shard a,b,c --layer routers
  sketchmon init cluster --reissue b=10.0.0.9`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			flags.options.Directory = arguments[0]
			if count := flags.options.ShardsPerGroup; count < 1 && command.Flags().Changed("shards-per-group") {
				return fmt.Errorf("--shards-per-group %d is less than 1", count)
			}
			if command.Flags().Changed("no-regions") {
				flags.hasNoRegions = &hasNoRegions
			}
			cluster, err := flags.provisionCluster()
			if err != nil {
				return err
			}
			if flags.secretsAddress != "" {
				fmt.Fprintf(command.OutOrStdout(), "Give every coordinator the files of %s, and use %s as the client's --config.\n"+
					"Keep the cluster's directory private: it holds the authority's key.\n", filepath.Join(arguments[0], "coordinators"), cluster.AdminClientFile)
				return nil
			}
			if flags.reissuedNode != "" {
				fmt.Fprintf(command.OutOrStdout(), "Wrote %s without data, and updated the client files. To renew the machine, install the certificate,\n"+
					"key and tokens, and restart its coordinators. To replace it, start them from this directory; they copy their shards' data.\n", filepath.Dir(cluster.Coordinators[0].ConfigFile))
				return nil
			}
			printNextSteps(command.OutOrStdout(), cluster)
			return nil
		},
	}
	set := command.Flags()
	set.StringArrayVar(&flags.shards, "shard", []string{loopbackShard}, "a group of comma-separated `MACHINES` that run a shard; repeat for more groups")
	set.IntVar(&flags.options.ShardsPerGroup, "shards-per-group", 0, "run `N` shards on each group of machines (default 1, or one more with --add-shard)")
	set.StringVar(&flags.addedShard, "add-shard", "", "add shards on these `MACHINES` to the cluster in DIRECTORY; bare NAMEs select an existing group")
	set.BoolVar(&hasNoRegions, "no-regions", false, "give the machines of the first --shard, or of --add-shard, one shard that takes no regions; with =false, shard 0 takes regions too")
	set.TextVar(&flags.options.Layer.Name, "layer", traffic.DefaultLayer, "`name` of the layer of the shards of --add-shard, for edges that see the same packets as those of another")
	set.DurationVar(&flags.options.Layer.MaxDelay, "max-delay", 0, "make the new shards' layer count flows, which are exported up to this `duration` after their packets")
	set.StringVar(&flags.reissuedNode, "reissue", "", "write the directory of this `MACHINE` again, with a new certificate and no data; a bare NAME keeps its address")
	set.StringVar(&flags.contract, "contract", "", "YAML `FILE` of targets and budgets that differ from the defaults")
	set.StringVar(&flags.secretsAddress, "secrets-for", "", "write only the secrets of coordinators in containers, whose API clients reach at this `HOST[:PORT]`")
	flags.applySchemaFlags = addSchemaFlags(set, &flags.options)
	set.DurationVar(&flags.options.Retention, "retention", coordinator.DefaultRetention, "how long each edge's summaries are stored")
	set.BoolVar(&flags.options.AnonymousReads, "anonymous-reads", false, "serve reads without a token (loopback only)")
	for _, name := range []string{"shard", "contract", "sketch", "dimensions", "retention", "anonymous-reads"} {
		command.MarkFlagsMutuallyExclusive("add-shard", "reissue", "secrets-for", name)
	}
	for _, name := range []string{"shards-per-group", "no-regions", "layer", "max-delay"} {
		command.MarkFlagsMutuallyExclusive("reissue", "secrets-for", name)
	}
	command.MarkFlagsMutuallyExclusive("no-regions", "layer")
	return command
}

// parseMachine reads NAME=HOST[:PORT], or the NAME of an existing machine.
func parseMachine(text string) (provision.Node, error) {
	if !strings.Contains(text, "=") {
		return provision.Node{Name: strings.TrimSpace(text)}, nil
	}
	return provision.ParseNode(text)
}

func (f *initFlags) provisionCluster() (provision.Cluster, error) {
	var errs []error
	parseShard := func(text string, parse func(string) (provision.Node, error)) (nodes []provision.Node) {
		for field := range strings.SplitSeq(text, ",") {
			node, err := parse(field)
			nodes = append(nodes, node)
			errs = append(errs, err)
		}
		return nodes
	}
	if f.secretsAddress != "" {
		return provision.CreateSecrets(f.options.Directory, f.secretsAddress)
	}
	if f.reissuedNode != "" {
		node, err := parseMachine(f.reissuedNode)
		if err != nil {
			return provision.Cluster{}, err
		}
		return provision.Reissue(f.options.Directory, node)
	}
	if f.addedShard != "" {
		nodes := parseShard(f.addedShard, parseMachine)
		if err := errors.Join(errs...); err != nil {
			return provision.Cluster{}, err
		}
		return provision.AddShards(f.options.Directory, nodes, f.options.ShardsPerGroup, provision.ShardRole{HasNoRegions: f.hasNoRegions != nil && *f.hasNoRegions, Layer: f.options.Layer})
	}
	for _, text := range f.shards {
		f.options.Shards = append(f.options.Shards, parseShard(text, provision.ParseNode))
	}
	errs = append(errs, f.applySchemaFlags())
	if f.options.Contract = contract.Default(); f.contract != "" {
		errs = append(errs, configfile.Load(f.contract, &f.options.Contract))
	}
	if err := errors.Join(errs...); err != nil {
		return provision.Cluster{}, err
	}
	if f.hasNoRegions == nil {
		f.options.Control = f.options.ChooseControlPlacement()
	} else if *f.hasNoRegions {
		f.options.Control = provision.ControlAlone
	}
	return provision.Create(f.options)
}

func printNextSteps(output io.Writer, cluster provision.Cluster) {
	if name := cluster.Coordinators[0].Name; name == catalog.FindMachine(name) {
		fmt.Fprintln(output, "Move each machine's directory to that machine, and start its coordinators:")
	} else {
		fmt.Fprintln(output, "Move each new coordinator-N.yaml and data-N beside its machine's coordinator.yaml, and start the coordinators:")
	}
	memberCounts := map[int]int{}
	for _, created := range cluster.Coordinators {
		description := fmt.Sprint("shard ", created.Shard)
		if created.HasNoRegions {
			description += " without regions"
		}
		// A witness has no data of its own.
		if !created.HasNoRegions || created.Shard == catalog.FirstShard {
			memberCounts[created.Shard]++
		}
		fmt.Fprintf(output, "  sketchmon coordinator --config %s    # %s, %s\n", created.ConfigFile, description, created.APIURL)
	}
	fmt.Fprintf(output, "Then check the cluster, and enroll edges with `sketchmon fleet`:\n  sketchmon status --config %s\n", cluster.AdminClientFile)
	fmt.Fprintf(output, "%s permits only reads. Keep the cluster's directory private: it holds the authority's key.\n", cluster.ReadClientFile)
	if slices.Contains(slices.Collect(maps.Values(memberCounts)), 1) {
		fmt.Fprintln(output, "WARNING: a shard of one coordinator loses its data with that machine, and cannot grow later.\nFor replication, list three in one flag: --shard a=HOST,b=HOST,c=HOST")
	}
}
