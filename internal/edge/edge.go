// Package edge runs one edge: it schedules each epoch's sampling rate, seals the
// epoch into a summary, spools it, and hands it to the uplink.
package edge

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	mathrand "math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/gofrs/flock"

	"github.com/rivermark/sketchmon/internal/allocator"
	"github.com/rivermark/sketchmon/internal/credential"
	"github.com/rivermark/sketchmon/internal/meter"
	"github.com/rivermark/sketchmon/internal/spool"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/internal/uplink"
)

// DefaultSpoolBytes holds 30 minutes of the largest summaries that the default contract allows.
const DefaultSpoolBytes = 256 << 20

// Config holds an edge's identity and dependencies. Only the first two fields are required.
type Config struct {
	Credential credential.Credential
	// DataDirectory holds the spool and the last configuration. Run creates and locks it.
	DataDirectory string
	// SpoolBytes limits the unacknowledged summaries.
	SpoolBytes int64
	// IsLastEpoch, if it returns true for an epoch just sealed, makes Run return once
	// every summary has been answered. It is for an input that ends.
	IsLastEpoch func(traffic.Epoch) bool
	// Customers and Metrics may be shared by the edges of one process and cluster.
	Customers *CustomerCache
	Metrics   *Metrics
	Logger    *slog.Logger
	// Now reads the wall clock, which may step. Durations come from the monotonic clock.
	Now  func() time.Time
	Dial uplink.DialFunc
}

func (c *Config) applyDefaults() {
	c.SpoolBytes = cmp.Or(c.SpoolBytes, DefaultSpoolBytes)
	c.Logger = cmp.Or(c.Logger, slog.Default()).With("edge", c.Credential.Edge)
	if c.Customers == nil {
		c.Customers = NewCustomerCache(c.DataDirectory)
	}
	if c.Metrics == nil {
		c.Metrics = NewMetrics(nil)
	}
	if c.Now == nil {
		c.Now = time.Now
	}
	if c.Dial == nil {
		c.Dial = uplink.DialTCP
	}
}

type edge struct {
	Config
	input   meter.Input
	spool   *spool.Spool
	uplink  *uplink.Uplink
	schemas *schemaStore
	// random draws the rounding of summaries. instanceID tells this run's summaries from another's.
	random     *mathrand.Rand
	instanceID uint64

	// controllerMutex protects controller, which the uplink's goroutines give plans to.
	controllerMutex sync.Mutex
	controller      *allocator.Controller
}

// Run counts input and reports it until ctx ends, and then returns nil. Unacknowledged
// summaries stay in the spool for the next run. The caller closes input.
func Run(ctx context.Context, config Config, input meter.Input) error {
	config.applyDefaults()
	lock, err := lockDirectory(config.DataDirectory)
	if err != nil {
		return err
	}
	defer lock.Close()
	var seed [32]byte
	_, _ = rand.Read(seed[:]) // Read never fails.
	e := &edge{
		Config:     config,
		input:      input,
		random:     mathrand.New(mathrand.NewChaCha8(seed)),
		controller: allocator.NewController(traffic.DefaultPeakPacketRate),
	}
	e.instanceID = e.random.Uint64()
	if e.spool, err = spool.Open(config.DataDirectory, config.SpoolBytes); err != nil {
		return err
	}
	defer e.spool.Close()
	e.schemas = loadSchemaStore(config.DataDirectory, config.Customers, config.Logger)
	e.uplink, err = uplink.Start(uplink.Config{
		Credential: config.Credential, Spool: e.spool,
		OnPlan: e.applyPlan, OnConfiguration: e.schemas.replace,
		Now: config.Now, Dial: config.Dial, Logger: config.Logger, Metrics: config.Metrics.uplink,
	})
	if err != nil {
		return err
	}
	defer e.uplink.Close()

	ctx, cancel := context.WithCancel(ctx)
	var background sync.WaitGroup
	defer background.Wait()
	defer cancel()
	background.Go(func() { e.schemas.run(ctx, e.uplink) })
	e.runEpochs(ctx)
	e.waitForEmptySpool(ctx)
	return nil
}

func lockDirectory(directory string) (*flock.Flock, error) {
	if directory == "" {
		return nil, errors.New("the edge's data directory is not set")
	}
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	lock := flock.New(filepath.Join(directory, "lock"))
	if isLocked, err := lock.TryLock(); err != nil {
		return nil, fmt.Errorf("lock data directory %s: %w", directory, err)
	} else if !isLocked {
		return nil, fmt.Errorf("data directory %s is in use by another edge", directory)
	}
	return lock, nil
}

func (e *edge) applyPlan(encoded []byte) {
	e.controllerMutex.Lock()
	defer e.controllerMutex.Unlock()
	if err := e.controller.ApplyPlan(encoded); err != nil {
		e.Logger.Error("plan ignored", "error", err)
	}
}

func (e *edge) waitForEmptySpool(ctx context.Context) {
	for len(e.spool.PendingEpochs()) > 0 {
		if !sleep(ctx, 50*time.Millisecond) {
			return
		}
	}
}

// sleep reports whether duration passed before ctx ended.
func sleep(ctx context.Context, duration time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(duration):
		return true
	}
}
