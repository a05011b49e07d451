// Package collector embeds a sketchmon edge in a Go proxy or data plane.
//
// Create one Collector, call Run on a goroutine of its own, and give each goroutine
// that handles packets a Worker. The coordinators choose the sampling rate; the
// Collector seals each 10 s epoch, spools it on disk and reports it.
package collector

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/rivermark/sketchmon/internal/edge"
	"github.com/rivermark/sketchmon/internal/edge/join"
	"github.com/rivermark/sketchmon/internal/edge/packet"
	"github.com/rivermark/sketchmon/internal/edge/samples"
	"github.com/rivermark/sketchmon/internal/setup/credential"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// DefaultMaxPacketBytes is the length of a jumbo frame.
const DefaultMaxPacketBytes = 9216

// Config describes an embedded edge. It requires DataDirectory, and either CredentialFile or Join.
type Config struct {
	// CredentialFile is the file that `sketchmon fleet add` wrote for this edge.
	CredentialFile string
	// Join makes Run enroll the edge, and keep its credential in DataDirectory.
	Join JoinConfig
	// DataDirectory holds the summaries that are not yet acknowledged. Run creates and locks it.
	DataDirectory string
	// MaxPacketBytes is the length of the largest packet that can occur. A lower value
	// narrows the intervals of byte counts. Zero selects DefaultMaxPacketBytes.
	MaxPacketBytes uint32
	// SpoolBytes limits the size of DataDirectory's summaries. Zero selects 256 MiB.
	SpoolBytes int64
	// SampleMemoryBytes limits the recent samples, from which queries by any fields are
	// answered. Pages are resident only once they are used. Zero selects 96 MiB.
	SampleMemoryBytes int64
	// HasTransportFields states that each Packet has its Protocol, SourcePort and TCPFlags. Without
	// it, an edge that calls Worker.ObservePackets is missing from the queries that read those fields.
	HasTransportFields bool
	// HasTTL states the same of Packet.TTL.
	HasTTL bool
	// CountsEgress states that the program also observes every packet that it sends, with the workers of NewEgressWorker.
	CountsEgress bool
	// Balancers are the prefixes of trusted load balancers. Worker.ObserveFrames takes the keys
	// of their IP-in-IP, GRE, GUE, VXLAN and Geneve packets from the inner headers.
	Balancers []netip.Prefix
	// Labels are those of the edge, by name. A label that an operator sets for it overrides one of the same name.
	Labels map[string]string
	// Logger defaults to slog.Default().
	Logger *slog.Logger
	// Registerer, unless nil, receives the edge's metrics.
	Registerer prometheus.Registerer
}

// JoinConfig describes how an autoscaled host enrolls itself.
type JoinConfig struct {
	// TokenFile is the file that `sketchmon fleet token create` wrote.
	TokenFile string
	// Name defaults to the host name with a random suffix.
	Name string
	// HasNoEarlierTraffic declares that the program handles no traffic until Collector.Ready
	// is closed. The edge's first epoch is then complete.
	HasNoEarlierTraffic bool
	// RuntimeDirectory is in memory, and outlasts the process. It dates the join from a start that
	// could not write to DataDirectory. The default is a directory under /dev/shm.
	RuntimeDirectory string
}

// Collector is one edge. Its methods are safe for concurrent use.
type Collector struct {
	config edge.Config
	meter  *watchedMeter
	// egressMeter is nil without Config.CountsEgress.
	egressMeter *watchedMeter
	// unobserved has the fields that the caller leaves out of a Packet.
	unobserved traffic.FieldSet
	unknown    unknownName
	ready      chan struct{}
	isLeaving  atomic.Bool
}

// New reads the credential, and returns a Collector that counts nothing until Run.
func New(config Config) (_ *Collector, err error) {
	runtimeDirectory, runtimeErr := config.Join.RuntimeDirectory, error(nil)
	if runtimeDirectory == "" && config.Join.TokenFile != "" {
		runtimeDirectory, runtimeErr = join.FindRuntimeDirectory(config.DataDirectory)
	}
	defer func() {
		// The program may serve all the same, so a later join is dated from now.
		if err != nil && config.Join.TokenFile != "" && config.DataDirectory != "" {
			client, now := join.Client{Directory: config.DataDirectory, RuntimeDirectory: runtimeDirectory, ReadUptime: join.ReadHostUptime}, time.Now()
			_ = client.RecordFailedEpochs(client.RecordFailedStart(traffic.EpochAt(now)), now) // New returns the start's own error.
		}
	}()
	balancers, err := packet.NewBalancers(config.Balancers)
	if err != nil {
		return nil, fmt.Errorf("collector: %w", err)
	}
	if err := traffic.Labels(config.Labels).Validate(); err != nil {
		return nil, fmt.Errorf("collector: Labels: %w", err)
	}
	sampleConfig := samples.Config{Bytes: config.SampleMemoryBytes}
	if err := sampleConfig.Validate(); err != nil {
		return nil, fmt.Errorf("collector: SampleMemoryBytes: %w", err)
	}
	unobserved := traffic.TransportFields
	if config.HasTransportFields {
		unobserved = 0
	}
	if !config.HasTTL {
		unobserved = unobserved.With(traffic.TTL)
	}
	customers := edge.NewCustomerCache(config.DataDirectory)
	customers.IndexesNames = true
	c := &Collector{
		ready:      make(chan struct{}),
		unobserved: unobserved,
		config: edge.Config{
			DataDirectory: config.DataDirectory,
			SpoolBytes:    config.SpoolBytes,
			Samples:       sampleConfig,
			Balancers:     balancers,
			Labels:        traffic.Labels(config.Labels).Merge(nil),
			Customers:     customers,
			Logger:        config.Logger,
			Metrics:       edge.NewMetrics(config.Registerer),
		},
	}
	maxPacketBytes := cmp.Or(config.MaxPacketBytes, DefaultMaxPacketBytes)
	c.meter = c.newMeter(maxPacketBytes, time.Now)
	if config.CountsEgress {
		c.egressMeter = c.newMeter(maxPacketBytes, time.Now)
		c.egressMeter.Direction = traffic.Egress
		c.config.EgressInput = c.egressMeter
	}
	c.config.OnReady = sync.OnceFunc(func() { close(c.ready) })
	switch {
	case config.Join == JoinConfig{}:
		if c.config.Credential, err = credential.Load(config.CredentialFile); err != nil {
			return nil, fmt.Errorf("collector: load the credential: %w", err)
		}
	case config.Join.TokenFile == "" || config.CredentialFile != "":
		return nil, errors.New("collector: Join needs a TokenFile, and excludes CredentialFile")
	case runtimeErr != nil:
		return nil, fmt.Errorf("collector: set Join.RuntimeDirectory to a directory in memory: %w", runtimeErr)
	default:
		c.config.RuntimeDirectory = runtimeDirectory
		c.config.Join = &edge.JoinConfig{
			TokenFile:           config.Join.TokenFile,
			Name:                config.Join.Name,
			HasNoEarlierTraffic: config.Join.HasNoEarlierTraffic,
			ShouldLeave:         c.isLeaving.Load,
		}
	}
	return c, nil
}

// Ready returns a channel that is closed once Run counts or returns, and at the latest 5 s after
// it was called, so that an outage of the coordinators does not hold back the program's traffic.
func (c *Collector) Ready() <-chan struct{} { return c.ready }

// DeclareEnd states that the program has handled its last traffic. When Run's context ends, Run
// then seals the current epoch, delivers the spool and leaves the fleet, within a minute. It
// fails without Config.Join, since the next start could not enroll again.
func (c *Collector) DeclareEnd() error {
	if c.config.Join == nil {
		return errors.New("collector: only an edge with Config.Join can leave")
	}
	c.isLeaving.Store(true)
	return nil
}

// Run reports epochs until ctx ends, and then returns nil. It returns an error only if
// it cannot start or leave, or has not joined by then; while no coordinator is reachable, it spools. Answers list the edge
// as missing for the epochs in which Run starts and ends, unless these are declared.
func (c *Collector) Run(ctx context.Context) error {
	defer c.config.OnReady()
	ctx, cancel := context.WithCancel(ctx)
	var logging sync.WaitGroup
	defer logging.Wait()
	defer cancel()
	logging.Go(func() { c.unknown.logUntilDone(ctx, cmp.Or(c.config.Logger, slog.Default())) })
	if err := edge.Run(ctx, c.config, c.meter); err != nil {
		return fmt.Errorf("collector: %w", err)
	}
	return nil
}

// NewWorker returns a handle for one goroutine, before or during Run. A Worker and its
// tables last as long as the Collector, so create one per packet loop, not per connection.
func (c *Collector) NewWorker() *Worker { return c.newWorker(c.meter) }

// NewEgressWorker is NewWorker for the packets that the program sends. Pass them as they are on the
// wire, with the service as their source; the worker orients their keys. It panics without Config.CountsEgress.
func (c *Collector) NewEgressWorker() *Worker {
	if c.egressMeter == nil {
		panic("collector: NewEgressWorker requires Config.CountsEgress")
	}
	return c.newWorker(c.egressMeter)
}

func (c *Collector) newWorker(own *watchedMeter) *Worker {
	worker := &Worker{meter: own.LiveMeter, worker: own.NewWorker(), unobserved: c.unobserved, unknown: &c.unknown}
	own.addWorker(worker)
	return worker
}
