// Command sketchmon runs and queries a fleet traffic monitor.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"runtime/debug"
	"syscall"

	"github.com/spf13/cobra"
)

// commandConstructors lists the subcommands. Each command's file appends its own.
var commandConstructors []func() *cobra.Command

// exitCoder is an error that selects an exit code other than 1.
type exitCoder interface {
	error
	ExitStatus() int
}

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
	for _, newCommand := range commandConstructors {
		root.AddCommand(newCommand())
	}
	return root
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := newRootCommand().ExecuteContext(ctx)
	stop()
	if err == nil {
		return
	}
	fmt.Fprintln(os.Stderr, "sketchmon:", err)
	if coder, ok := errors.AsType[exitCoder](err); ok {
		os.Exit(coder.ExitStatus())
	}
	os.Exit(1)
}
