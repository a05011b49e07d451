// Command sketchmon runs and queries a fleet traffic monitor.
package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"os/signal"
	"runtime/debug"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/rivermark/sketchmon/internal/coordinator/replica"
	"github.com/rivermark/sketchmon/internal/wait"
)

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:           "sketchmon",
		Short:         "Count a fleet's traffic per key, with error bounds and named coverage",
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	if build, ok := debug.ReadBuildInfo(); ok {
		root.Version = build.Main.Version
	}
	addSection := func(title string, commands ...*cobra.Command) {
		root.AddGroup(&cobra.Group{ID: title, Title: title})
		for _, command := range commands {
			command.GroupID = title
		}
		root.AddCommand(commands...)
	}
	addSection("Try and measure:", newUpCommand(), newDemoCommand(), newAnalyzeCommand(), newSimulateCommand(), newBenchCommand(), newLoadgenCommand())
	addSection("Query:", newTopCommand(), newCountCommand(), newSeriesCommand(), newChangesCommand(), newPercentileCommand(), newExportCommand(),
		newStatusCommand(), newExplainCommand())
	addSection("Administer:", newFleetCommand(), newRegionCommand(), newInterfaceCommand(), newContractCommand(), newCustomersCommand(), newAlertsCommand(), newAPITokenCommand(), newAuditCommand())
	addSection("Deploy and recover:", newInitCommand(), newBootstrapCommand(), newCoordinatorCommand(), newEdgeCommand(), newRelayCommand(), newMachineCommand(), newBackupCommand(), newBackupsCommand(), newRestoreCommand(), newRecoverCommand())
	return root
}

// newCommandGroup returns a command that only has subcommands. An unknown one is an error.
func newCommandGroup(name, summary string, subcommands ...*cobra.Command) *cobra.Command {
	group := &cobra.Command{
		Use:   name,
		Short: summary,
		Args:  cobra.NoArgs,
		RunE:  func(group *cobra.Command, _ []string) error { return group.Help() },
	}
	group.AddCommand(subcommands...)
	return group
}

// executeCommand runs the selected command. An error in the command line itself also shows the usage line.
func executeCommand(ctx context.Context, root *cobra.Command, arguments []string) error {
	root.SetArgs(arguments)
	isParsed := false
	root.PersistentPreRunE = func(command *cobra.Command, _ []string) error {
		err := errors.Join(command.ValidateRequiredFlags(), command.ValidateFlagGroups(), checkRepeatedFlags(command, arguments))
		isParsed = err == nil
		return err
	}
	command, err := root.ExecuteContextC(ctx)
	if err != nil && !isParsed && command != root {
		return fmt.Errorf("%w\nUsage: %s\nRun `%s --help` for the flags", err, command.UseLine(), command.CommandPath())
	}
	return err
}

func main() {
	cobra.EnableCommandSorting = false
	logOutput := wait.NewLogWriter(os.Stderr)
	log.SetOutput(logOutput) // slog.Default writes to it.
	replica.HandleFatalError = func(err error) {
		fmt.Fprintln(logOutput, "sketchmon: storage failed:", err)
		logOutput.Flush()
		os.Exit(1)
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := executeCommand(ctx, newRootCommand(), os.Args[1:])
	stop()
	if err != nil {
		fmt.Fprintln(logOutput, "sketchmon:", err)
	}
	logOutput.Flush()
	os.Exit(selectExitCode(err))
}
