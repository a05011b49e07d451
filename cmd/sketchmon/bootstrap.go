package main

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/rivermark/sketchmon/internal/coordinator"
	"github.com/rivermark/sketchmon/internal/setup/provision"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// addSchemaFlags adds the flags for what a new cluster counts, and returns a function that applies them to options.
func addSchemaFlags(set *pflag.FlagSet, options *provision.Options) func() error {
	set.StringVar((*string)(&options.Sketch), "sketch", string(traffic.DefaultSketch), "count or keyed")
	names := set.StringSlice("dimensions", nil, fmt.Sprintf("dimensions to count (default %v)", traffic.DefaultDimensions()))
	return func() (errs error) {
		for _, name := range *names {
			dimension, err := traffic.ParseDimension(name)
			options.Dimensions, errs = append(options.Dimensions, dimension), errors.Join(errs, err)
		}
		return errs
	}
}

func newBootstrapCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "bootstrap --config FILE",
		Short: "Start a new cluster whose coordinators have secrets and empty volumes",
		Long: `Write the first data of a NEW cluster, on one coordinator that runs with --wait-for-data. The others
then join it. Use restore instead if the cluster has lost its volumes.`,
		Args: cobra.NoArgs,
	}
	var options provision.Options
	applySchemaFlags := addSchemaFlags(command.Flags(), &options)
	return setCoordinatorAction(command, func(config coordinator.Config, _ []string) error {
		err := applySchemaFlags()
		if err == nil {
			err = provision.Bootstrap(command.Context(), config, options)
		}
		if err == nil {
			_, err = fmt.Fprintln(command.OutOrStdout(), "Created the cluster. `sketchmon status` shows a leader and its followers within a minute.")
		}
		return err
	})
}
