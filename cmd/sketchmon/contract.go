package main

import (
	"context"

	"github.com/spf13/cobra"
	"go.yaml.in/yaml/v4"

	"github.com/rivermark/sketchmon/internal/api/display"
	"github.com/rivermark/sketchmon/internal/contract"
	"github.com/rivermark/sketchmon/internal/setup/configfile"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/traffic"
)

func newContractCommand() *cobra.Command {
	return newCommandGroup("contract", "Show or change the accuracy targets, watched keys and work budgets",
		newContractShowCommand(), newContractSetCommand())
}

func newContractShowCommand() *cobra.Command {
	command := &cobra.Command{Use: "show", Short: "Print the contract as the YAML that set accepts", Args: cobra.NoArgs}
	return setClientAction(command, false, func(ctx context.Context, s *session) error {
		current, err := s.client.Contract(ctx)
		if err != nil {
			return err
		}
		return s.printYAML(current)
	})
}

func (s *session) printYAML(value any) error {
	text, err := yaml.Dump(value)
	if err == nil {
		_, err = s.printer.Output.Write(text)
	}
	return err
}

func newContractSetCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "set FILE",
		Short: "Change the contract, and show the new cost",
		Long:  "Change the contract from the next epoch, and show the new cost. Keys that the YAML\nfile omits keep their values; a list of watches replaces the whole list.",
		Example: `  sketchmon contract show > contract.yaml
  sketchmon contract set contract.yaml --dry-run`,
		Args: cobra.ExactArgs(1),
	}
	isDryRun := command.Flags().Bool("dry-run", false, "show the cost and change nothing")
	var layer traffic.Layer
	command.Flags().TextVar(&layer, "layer", layer, "`name` of the layer whose cost to show; the contract applies to each")
	return setClientAction(command, true, func(ctx context.Context, s *session) error {
		loadFile := func(proposed *contract.Contract) error { return configfile.Load(s.arguments[0], proposed) }
		change, err := s.client.EditContract(query.WithLayer(ctx, layer), loadFile, *isDryRun)
		if err != nil {
			return err
		}
		return s.printer.Print(display.NewContractChange(change, *isDryRun))
	})
}
