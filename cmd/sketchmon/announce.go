package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/rivermark/sketchmon/internal/mitigation"
	"github.com/rivermark/sketchmon/internal/wait"
)

func newAnnounceCommand() *cobra.Command {
	const exabgpFormat = "exabgp"
	command := &cobra.Command{
		Use:   "announce",
		Short: "Print Flowspec announcements and withdrawals for ExaBGP, from the alerts of rules with announce",
		Example: `  sketchmon alerts announce --format exabgp --prefixes 198.51.100.0/24    # a dry run
  sketchmon alerts announce --format exabgp --prefixes 198.51.100.0/24 --apply --state-file /var/lib/exabgp/sketchmon.json`,
		Args: func(command *cobra.Command, arguments []string) error {
			if slices.Contains(arguments, ",") {
				return errors.New("ExaBGP splits its run line at each comma; repeat --prefixes or --allow-sources instead")
			}
			return cobra.NoArgs(command, arguments)
		},
	}
	var config mitigation.Config
	flags := command.Flags()
	format := flags.StringP("format", "o", exabgpFormat, "output format: "+exabgpFormat)
	setFlagChoices(command, "format", exabgpFormat)
	shouldApply := flags.Bool("apply", false, "print commands, which are otherwise commented out")
	statePath := flags.String("state-file", "", "`file` that keeps the announced routes over a restart; required with --apply")
	ownPrefixes := flags.StringSlice("prefixes", nil, "your own `CIDRs`, which contain the destination of every route; required with --apply")
	allowedSources := flags.StringSlice("allow-sources", nil, "`CIDRs` whose packets no route drops")
	flags.IntVar(&config.MaxRouteCount, "max-routes", 100, "the most routes at a time")
	flags.DurationVar(&config.Hold, "hold", 10*time.Minute, "how long a route outlasts the last proof of its flood")
	return setClientAction(command, false, func(ctx context.Context, s *session) (err error) {
		if *format != exabgpFormat {
			return fmt.Errorf("format is %q, not %s", *format, exabgpFormat)
		}
		if config.OwnPrefixes, err = mitigation.ParsePrefixes(*ownPrefixes); err != nil {
			return fmt.Errorf("--prefixes: %w", err)
		}
		if config.AllowedSources, err = mitigation.ParsePrefixes(*allowedSources); err != nil {
			return fmt.Errorf("--allow-sources: %w", err)
		}
		logOutput := wait.NewLogWriter(command.ErrOrStderr())
		defer logOutput.Flush()
		config.ReadAlerts, config.Commands, config.Logger = s.client.Alerts, s.printer.Output, slog.New(slog.NewTextHandler(logOutput, nil))
		switch config.StatePath, config.IsDryRun = *statePath, !*shouldApply; {
		case config.IsDryRun:
			config.Logger.Info("this is a dry run; --apply prints the commands without the comment sign")
		case len(config.OwnPrefixes) == 0 || *statePath == "":
			return errors.New("--apply needs --prefixes and --state-file")
		}
		if input, err := os.Stdin.Stat(); err == nil && input.Mode()&fs.ModeNamedPipe != 0 {
			config.Replies = os.Stdin
		}
		return mitigation.Run(ctx, config)
	})
}
