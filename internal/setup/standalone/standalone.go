// Package standalone runs a cluster of one coordinator, and an edge that counts the same host.
package standalone

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/url"
	"os"
	"os/exec"
	"syscall"
	"time"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/api/client"
	"github.com/rivermark/sketchmon/internal/coordinator"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/internal/wait"
)

const (
	pollInterval = 200 * time.Millisecond
	// readyTimeout is how long the coordinator, and then the first epoch, may take before that is an error.
	readyTimeout = time.Minute
	// edgeStopTimeout lets the edge deliver its spool before the coordinator stops.
	edgeStopTimeout = 20 * time.Second
)

// Options describes one run. The files of Directory keep Port and AdvertisedHost for later runs.
type Options struct {
	Directory string
	// Port is that of the API, which the next two follow. 0 selects the stored one, or else 7700.
	Port int
	// AdvertisedHost, unless empty, opens the ingest port to other hosts, which reach it under that name or address.
	AdvertisedHost string
	// Executable is the sketchmon program, and EdgeArguments select the input of its command "edge".
	Executable    string
	EdgeArguments []string
	// Output gets the instructions for the user, and Log the warnings of both processes.
	Output, Log io.Writer
}

// Run returns nil once ctx ends, or the error of the process that has stopped first.
func Run(ctx context.Context, options Options) error {
	files := directory(options.Directory)
	config, err := files.prepareCoordinator(options.Port, options.AdvertisedHost)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	// The coordinator outlives ctx until the edge has stopped.
	coordinatorContext, stopCoordinator := context.WithCancel(context.WithoutCancel(ctx))
	coordinatorResult, logOutput := make(chan error, 1), wait.NewLogWriter(options.Log)
	defer logOutput.Flush()
	go func() {
		logger := slog.New(slog.NewTextHandler(logOutput, &slog.HandlerOptions{Level: slog.LevelWarn}))
		coordinatorResult <- coordinator.Run(coordinatorContext, config, coordinator.Options{Logger: logger, StopTimeout: coordinator.ProcessStopTimeout})
		cancel()
	}()
	edgeErr := runEdge(ctx, files, config, options)
	if ctx.Err() != nil {
		edgeErr = nil
	}
	stopCoordinator()
	return cmp.Or(<-coordinatorResult, edgeErr)
}

// runEdge enrolls this host at the first run, and counts it in a child process, since an edge tunes its whole Go runtime.
func runEdge(ctx context.Context, files directory, config coordinator.Config, options Options) error {
	admin, err := newAdminClient(config)
	if err != nil {
		return err
	}
	defer admin.Close()
	instructions, err := formatInstructions(files, config)
	if err != nil {
		return err
	}
	if err := files.prepareEdge(ctx, admin, config.Ingest, options.Output); err != nil {
		return fmt.Errorf("enroll this host: %w", err)
	}
	edge := exec.CommandContext(ctx, options.Executable, append([]string{"edge", "--config", files.formatEdgeConfigPath()}, options.EdgeArguments...)...)
	edge.Stderr, edge.SysProcAttr, edge.WaitDelay = options.Log, newChildAttributes(), edgeStopTimeout
	edge.Cancel = func() error { return edge.Process.Signal(syscall.SIGTERM) }
	if err := edge.Start(); err != nil {
		return err
	}
	firstEpoch := traffic.EpochAt(time.Now()) + 1
	fmt.Fprintf(options.Output, "The data is in %s. The first epoch ends at %s.\n", options.Directory, firstEpoch.End().Local().Format(time.TimeOnly))
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		for ctx.Err() == nil {
			readyContext, cancel := context.WithTimeout(ctx, readyTimeout)
			err := waitForStatus(readyContext, admin, func(status api.Status) bool {
				return status.Latest != nil && status.Latest.Epoch >= firstEpoch && status.Latest.CoveredCount > 0
			})
			if cancel(); err == nil {
				fmt.Fprint(options.Output, instructions)
				return
			} else if ctx.Err() == nil {
				fmt.Fprintf(options.Log, "No epoch of this host is counted yet: %v\n", err)
			}
		}
	}()
	return fmt.Errorf("the edge has stopped: %w", cmp.Or(edge.Wait(), errors.New("its input has ended")))
}

// formatInstructions includes the read token, unless the coordinator needs none.
func formatInstructions(files directory, config coordinator.Config) (string, error) {
	pageURL, queryCommand := config.APIURL(), fmt.Sprintf("%s top --url %s --watch", os.Args[0], config.APIURL())
	if !config.AnonymousReads {
		token, err := readToken(config.ReadTokenFile)
		if err != nil {
			return "", err
		}
		pageURL, queryCommand = pageURL+"/#token="+url.QueryEscape(token), fmt.Sprintf("SKETCHMON_TOKEN=%s %s", token, queryCommand)
	}
	return fmt.Sprintf(`
Ready. The web page and the API are at %s
  Query:       %s
  Administer:  %s fleet list --config %s
Press Ctrl-C to stop.
`, pageURL, queryCommand, os.Args[0], files.formatClientPath()), nil
}

// waitForStatus returns the last error of a request, or that of ctx, if ctx ends first.
func waitForStatus(ctx context.Context, admin *client.Client, isDone func(api.Status) bool) error {
	var lastErr error
	for wait.Sleep(ctx, pollInterval) {
		status, err := admin.Status(ctx)
		if err == nil && isDone(status) {
			return nil
		}
		if ctx.Err() == nil {
			lastErr = err
		}
	}
	return cmp.Or(lastErr, ctx.Err())
}
