// Package standalone runs a cluster of one coordinator, and an edge that counts the same host.
package standalone

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/exec"
	"syscall"
	"time"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/api/client"
	"github.com/rivermark/sketchmon/internal/coordinator"
	"github.com/rivermark/sketchmon/internal/setup/configfile"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/internal/wait"
)

const (
	pollInterval = 200 * time.Millisecond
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
	coordinatorResult := make(chan error, 1)
	go func() {
		logger := slog.New(slog.NewTextHandler(options.Log, &slog.HandlerOptions{Level: slog.LevelWarn}))
		coordinatorResult <- coordinator.Run(coordinatorContext, config, coordinator.Options{Logger: logger})
		cancel()
	}()
	edgeErr := runEdge(ctx, files, config.APIURL(), options)
	if ctx.Err() != nil {
		edgeErr = nil
	}
	stopCoordinator()
	return cmp.Or(<-coordinatorResult, edgeErr)
}

// runEdge enrolls this host at the first run, and counts it in a child process, since an edge tunes its whole Go runtime.
func runEdge(ctx context.Context, files directory, pageURL string, options Options) error {
	var clientConfig client.Config
	if err := configfile.Load(files.formatClientPath(), &clientConfig); err != nil {
		return err
	}
	admin, err := client.New(clientConfig)
	if err != nil {
		return err
	}
	defer admin.Close()
	if !waitForStatus(ctx, admin, func(status api.Status) bool { return status.Ready }) {
		return ctx.Err()
	}
	if err := files.prepareEdge(ctx, admin); err != nil {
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
		if waitForStatus(ctx, admin, func(status api.Status) bool {
			return status.Latest != nil && status.Latest.Epoch >= firstEpoch && status.Latest.CoveredCount > 0
		}) {
			fmt.Fprintf(options.Output, `
Ready. The web page and the API are at %[1]s
  Query:       %[3]s top --url %[1]s --watch
  Administer:  %[3]s fleet list --config %[2]s
Press Ctrl-C to stop.
`, pageURL, files.formatClientPath(), os.Args[0])
		}
	}()
	return fmt.Errorf("the edge has stopped: %w", cmp.Or(edge.Wait(), errors.New("its input has ended")))
}

// waitForStatus reports false if ctx ends first.
func waitForStatus(ctx context.Context, admin *client.Client, isDone func(api.Status) bool) bool {
	for wait.Sleep(ctx, pollInterval) {
		if status, err := admin.Status(ctx); err == nil && isDone(status) {
			return true
		}
	}
	return false
}
