package agent

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os/signal"
	"runtime"
	"runtime/debug"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/rivermark/sketchmon/internal/edge"
	"github.com/rivermark/sketchmon/internal/edge/input/ebpf"
	"github.com/rivermark/sketchmon/internal/edge/input/netflow"
	"github.com/rivermark/sketchmon/internal/edge/input/pcap"
	"github.com/rivermark/sketchmon/internal/edge/input/sflow"
	"github.com/rivermark/sketchmon/internal/edge/meter"
	"github.com/rivermark/sketchmon/internal/edge/packet"
	"github.com/rivermark/sketchmon/internal/edge/samples"
	"github.com/rivermark/sketchmon/internal/setup/credential"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/internal/wait"
)

// inputCloseTimeout limits the last write of an input's state.
const inputCloseTimeout = 10 * time.Second

// Run runs an edge until ctx ends, or until a replayed capture has been delivered.
// It controls the number of processors and the timer slack of the whole process.
func Run(ctx context.Context, config Config, logger *slog.Logger) (err error) {
	reloads := subscribeToReloads(config)
	defer signal.Stop(reloads)
	recordStart(config)
	isStarted := false
	defer func() {
		if !isStarted {
			announceHost(ctx, config, logger)
		}
		if err != nil {
			awaitStartRecord(ctx, config, logger)
		}
	}()
	if err := config.validate(); err != nil {
		return err
	}
	runtimeDirectory, err := config.findRuntimeDirectory()
	if err != nil && config.Join.TokenFile != "" {
		return fmt.Errorf("a join needs a directory in memory; pass one as --runtime-directory: %w", err)
	}
	// An edge's heap has few pointers, so collecting it more often is cheap. See journal/quiet-edge.md.
	debug.SetGCPercent(50)
	hasRelay := config.Relay.CredentialFile != ""
	if !hasRelay { // A relay adds its feeds in parallel.
		runtime.GOMAXPROCS(1) // Each processor that runs holds memory of its own.
	}
	registry := prometheus.NewRegistry()
	edgeConfig := edge.Config{
		DataDirectory:    config.DataDirectory,
		RuntimeDirectory: runtimeDirectory,
		SpoolBytes:       config.SpoolBytes,
		Metrics:          edge.NewMetrics(registry),
		Join:             config.Join.newEdgeConfig(),
		Logger:           logger,
		Samples:          samples.Config{Bytes: config.SampleMemoryBytes, Retention: config.SampleRetention},
	}
	if err := edgeConfig.Samples.Validate(); err != nil {
		return fmt.Errorf("sample_memory_bytes or sample_retention: %w", err)
	}
	if edgeConfig.Labels = config.Labels; config.Labels.Validate() != nil {
		return fmt.Errorf("labels: %w", config.Labels.Validate())
	}
	if edgeConfig.Balancers, err = packet.NewBalancers(config.Balancers); err != nil {
		return err
	}
	edgeConfig.OnReady = func() { notifyReady(logger) }
	if config.CredentialFile != "" {
		edgeConfig.Credential, err = credential.Load(config.CredentialFile)
	} else if config.Join.hasLeaveFile() {
		err = fmt.Errorf("join.leave_file %s already exists, so that any stop would be a leave; delete it", config.Join.LeaveFile)
	}
	if err != nil {
		return err
	}
	if config.Metrics.Listen != "" {
		server, err := serveMetrics(config.Metrics, registry)
		if err != nil {
			return err
		}
		defer server.Close()
	}
	if hasRelay {
		stopRelay, err := startRelay(config.Relay, logger, registry)
		if err != nil {
			return fmt.Errorf("relay: %w", err)
		}
		defer stopRelay()
	}
	input, err := openInput(config, logger, registry)
	if err != nil {
		return err
	}
	defer func() {
		closeErr := wait.RunWithin(inputCloseTimeout, input.Close)
		if errors.Is(closeErr, wait.ErrTimeout) {
			closeErr = errors.New("the disk does not respond, so the input's state is not saved")
		}
		err = errors.Join(err, closeErr)
	}()
	if capture, isCapture := input.(*ebpf.Input); isCapture {
		edgeConfig.Handover = capture
		edgeConfig.LoadWatcher = capture
	}
	defer startReloader(ctx, reloads, config, input, logger)()
	edgeConfig.Exporters, _ = input.(edge.ExporterRoster)
	edgeConfig.Amender, _ = input.(edge.AmendingInput)
	inputs := []meter.Input{input.SelectDirection(traffic.Ingress), input.SelectDirection(traffic.Egress)}
	if config.Pcap.Path == "" {
		if !hasRelay {
			scaleProcessors(inputs)
		}
		timer, err := reduceWakeups(&edgeConfig)
		if err != nil {
			return err
		}
		defer timer.Close()
	}
	edgeConfig.EgressInput = inputs[traffic.Egress]
	debug.FreeOSMemory() // loading an eBPF program parses the kernel's type information
	logger.Info("edge started", "edge", edgeConfig.Credential.Edge, "coordinators", edgeConfig.Credential.Coordinators)
	isStarted = true
	return edge.Run(ctx, edgeConfig, inputs[traffic.Ingress])
}

func openInput(config Config, logger *slog.Logger, registerer prometheus.Registerer) (meter.Duplex, error) {
	switch {
	case config.Capture.Interface != "":
		return ebpf.Open(config.Capture, logger, registerer)
	case config.SFlow.Listen != "":
		config.SFlow.DataDirectory = config.DataDirectory
		return sflow.Open(config.SFlow, logger, registerer)
	case config.NetFlow.Listen != "":
		config.NetFlow.DataDirectory = config.DataDirectory
		return netflow.Open(config.NetFlow, logger, registerer)
	default:
		return pcap.Open(config.Pcap, logger)
	}
}
