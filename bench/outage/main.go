// Command outage measures how a shard heals after all its coordinators have been down. docs/history.md has its figures.
//
// Three coordinator processes enroll a fleet under a clock that is -outage behind, and are restarted under the true clock.
// Every edge then delivers a prepared spool and its live summaries through the production uplink. The command fails
// if the total of any range differs from that of the summaries. With -restore, the shard has lost those summaries instead.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/signal"
	"path/filepath"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/rivermark/sketchmon/internal/lab/dataset"
	"github.com/rivermark/sketchmon/internal/lab/loadgen"
	"github.com/rivermark/sketchmon/internal/lab/workload"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/internal/wait"
)

// distinctEpochCount is prime to the lengths of all periods, so that adjacent periods have different totals.
const distinctEpochCount = 7

var (
	scenario      = flag.String("scenario", "steady", "the workload")
	edgeCount     = flag.Int("edges", 4000, "the number of edges")
	seed          = flag.Uint64("seed", 1, "the seed of the workload")
	outage        = flag.Duration("outage", 6*time.Hour, "the length of the outage")
	retention     = flag.Duration("retention", 5*time.Minute, "the coordinators' retention of summaries")
	backfillDelay = flag.Duration("backfill-delay", 0, "how long the edges send only live summaries; over -retention, the backlog is late")
	killTime      = flag.Duration("kill-leader", 0, "if not 0, when the leader is killed and restarted")
	timeout       = flag.Duration("timeout", time.Hour, "the longest wait for history")
	coreCount     = flag.Int("cores", 8, "each coordinator's GOMAXPROCS")
	directory     = flag.String("directory", os.TempDir(), "receives the cached dataset, and the cluster's temporary files")
	profilePrefix = flag.String("profile", "", "if set, each coordinator writes a CPU profile to this path plus its name")
)

func main() {
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	run := runBenchmark
	if *configFile != "" {
		run = serveCoordinator
	}
	err := run(ctx)
	if stop(); err != nil {
		log.Fatal(err)
	}
}

func runBenchmark(ctx context.Context) (err error) {
	spec := workload.Spec{Scenario: *scenario, EdgeCount: *edgeCount, Seed: *seed}
	summaries, err := dataset.Load(*directory, spec, distinctEpochCount)
	if err != nil {
		return err
	}
	load, err := workload.Load(spec)
	if err != nil {
		return err
	}
	clusterDirectory, err := os.MkdirTemp(*directory, "sketchmon-outage-")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(clusterDirectory)) }()
	coordinators, err := createShard(clusterDirectory)
	if err != nil {
		return err
	}
	defer coordinators.stop()
	if err := coordinators.restart(ctx, -*outage); err != nil {
		return err
	}
	credentialDirectory := filepath.Join(clusterDirectory, "credentials")
	firstEpoch, err := loadgen.Enroll(ctx, coordinators.client, load, credentialDirectory)
	if err != nil {
		return err
	}
	if *isRestored {
		err = coordinators.restore(ctx)
	} else {
		err = coordinators.restart(ctx, 0)
	}
	if err != nil {
		return err
	}
	edges, err := startFleet(summaries, credentialDirectory, firstEpoch)
	if err != nil {
		return err
	}
	defer edges.stop()
	return measureHealing(ctx, coordinators, edges)
}

// measureHealing runs until history has the whole backlog, and prints the figures.
func measureHealing(ctx context.Context, coordinators *shard, edges *fleet) error {
	o, err := newObserver(coordinators.client, edges)
	if err != nil {
		return err
	}
	healingContext, endHealing := context.WithTimeout(ctx, *timeout)
	defer endHealing()
	var group errgroup.Group
	group.Go(func() error { edges.sealEpochs(healingContext); return nil })
	group.Go(func() error { return o.measureFreshness(healingContext) })
	group.Go(func() error { o.measureBackfill(healingContext, coordinators); return nil })
	group.Go(func() error {
		if *killTime == 0 || !wait.Sleep(healingContext, *killTime) {
			return nil
		}
		return coordinators.killLeader(ctx)
	})
	healedCount, err := o.waitForHistory(healingContext)
	elapsed := time.Since(o.backfillStart)
	endHealing()
	if err = errors.Join(err, group.Wait()); err != nil {
		return err
	}
	o.printFigures()
	fmt.Printf("history: %d of %d epochs in %.0f s, %.1f times real time\n",
		healedCount, edges.backlog.EpochCount(), elapsed.Seconds(), computeSpeed(healedCount, elapsed))
	if healedCount < edges.backlog.EpochCount() {
		return fmt.Errorf("history has not healed within -timeout %s", *timeout)
	}
	rangeCount, err := o.checkRanges(ctx)
	if err == nil {
		fmt.Printf("%d further ranges have exact totals\n", rangeCount)
	}
	return err
}

// computeSpeed returns the ratio of epochCount epochs to elapsed.
func computeSpeed(epochCount int, elapsed time.Duration) float64 {
	return float64(epochCount) * traffic.EpochDuration.Seconds() / elapsed.Seconds()
}
