package main

import (
	"fmt"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

const repeatableAnnotation = "repeatable"

// markRepeatable states that the named flag keeps all of its values.
func markRepeatable(flags *pflag.FlagSet, name string) {
	flags.Lookup(name).Annotations = map[string][]string{repeatableAnnotation: nil}
}

// checkRepeatedFlags refuses arguments that give two values to a flag that would keep only the last. It sets no flag.
func checkRepeatedFlags(command *cobra.Command, arguments []string) error {
	if command.DisableFlagParsing { // The completion command receives the flags of others.
		return nil
	}
	parser := pflag.NewFlagSet("", pflag.ContinueOnError)
	parser.AddFlagSet(command.Flags())
	values := map[*pflag.Flag]string{}
	return parser.ParseAll(arguments, func(flag *pflag.Flag, value string) error {
		_, isSlice := flag.Value.(pflag.SliceValue)
		_, isRepeatable := flag.Annotations[repeatableAnnotation]
		if previous, isSet := values[flag]; isSet && previous != value && !isSlice && !isRepeatable {
			return fmt.Errorf("--%s is given twice, as %q and %q, and is not repeatable", flag.Name, previous, value)
		}
		values[flag] = value
		return nil
	})
}

// addIgnoreColumnsFlag adds the flag that declares which columns of a CSV file do not affect its rows.
func addIgnoreColumnsFlag(command *cobra.Command, names *[]string, fileDescription string) {
	command.Flags().StringSliceVar(names, "ignore-columns", nil, "`headers` of the columns to skip in "+fileDescription+"; any other unknown column is refused")
}
