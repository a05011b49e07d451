// Command peak measures a cluster under many readers: dashboards on a large roster of which few edges
// report, optionally through the loss of a machine, and users who pull. It needs Linux.
//
//	go build -o sketchmon ./cmd/sketchmon
//	go run ./bench/peak -binary sketchmon -edges 200 -silent-edges 100000 -shards 4 -dashboards 500 -kill
//	go run ./bench/peak -binary sketchmon -edges 4000 -users 50
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/signal"
	"sync"
	"syscall"
	"time"

	"github.com/rivermark/sketchmon/internal/lab/cluster"
	"github.com/rivermark/sketchmon/internal/lab/workload"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/internal/wait"
)

var (
	binary            = flag.String("binary", "sketchmon", "the program to measure")
	clientFile        = flag.String("client", "", "instead measure the running cluster of this client file, whose edges have -scenario, -edges and -seed")
	dashboardPath     = flag.String("path", "", "replaces the dashboards' queries, with a random number below 1,000 for %03d")
	scenario          = flag.String("scenario", "steady", "the traffic of the edges that report")
	seed              = flag.Uint64("seed", 1, "the seed of the traffic")
	edgeCount         = flag.Int("edges", 200, "the edges that report")
	regionCount       = flag.Int("regions", 0, "their regions; 0 selects the scenario's")
	silentEdgeCount   = flag.Int("silent-edges", 0, "further edges, which are enrolled and never report")
	silentRegionCount = flag.Int("silent-regions", 4000, "the regions of those")
	shardCount        = flag.Int("shards", 1, "the shards, which share three simulated machines")
	coreCount         = flag.Int("cores", 4, "each coordinator's GOMAXPROCS")
	dashboardCount    = flag.Int("dashboards", 0, "clients that send a top or a count in each -interval")
	interval          = flag.Duration("interval", 2*time.Second, "the time between a dashboard's queries; 0 sends them back to back")
	extraParameters   = flag.String("parameters", "", "further parameters of the dashboards' queries, such as expand=regions")
	userCount         = flag.Int("users", 0, "clients that send a distinct fleet-wide pull in each epoch")
	verdicts          = flag.Bool("verdicts", false, "ask for the verdict in each epoch")
	shouldKill        = flag.Bool("kill", false, "kill the first machine's coordinators after the first epoch under load")
	idleEpochCount    = flag.Int("idle-epochs", 2, "the epochs that are measured without readers")
	epochCount        = flag.Int("epochs", 4, "the epochs that are measured with them")
	profilePrefix     = flag.String("profile", "", "write each coordinator's CPU profile of the last epoch to this prefix and its name")
)

func main() {
	if flag.Parse(); *clientFile != "" && *shouldKill {
		log.Fatal("-kill excludes -client")
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := run(ctx)
	if stop(); err != nil {
		log.Fatal(err)
	}
}

func run(ctx context.Context) (err error) {
	spec := workload.Spec{Scenario: *scenario, EdgeCount: *edgeCount, RegionCount: *regionCount, Seed: *seed}
	running := &cluster.Cluster{AdminConfigFile: *clientFile}
	if *clientFile != "" {
		running.Workload, err = workload.Load(spec)
	} else if running, err = cluster.Start(ctx, cluster.Options{Executable: *binary, ShardsPerGroup: *shardCount, CoordinatorCores: *coreCount, Workload: spec}); err == nil {
		defer func() { err = errors.Join(err, running.Stop()) }()
	}
	if err != nil {
		return err
	}
	f, err := newFleet(running)
	if err != nil {
		return err
	}
	if err := f.enrollSilentEdges(ctx); err != nil {
		return err
	}
	// The first epochs have no plan.
	first := max(running.FirstEpoch+2, traffic.EpochAt(time.Now())+1)
	loaded := first + traffic.Epoch(*idleEpochCount)
	end := loaded + traffic.Epoch(*epochCount)
	// An epoch's work starts at its end, so it is measured from the middle of the epoch to the middle of the next.
	findStart := func(epoch traffic.Epoch) time.Time { return epoch.Start().Add(traffic.EpochDuration / 2) }
	var group sync.WaitGroup
	var dashboards, pulls, verdictResults results
	f.startDashboards(ctx, &group, findStart(loaded), findStart(end), &dashboards)
	f.startUsers(ctx, &group, findStart(loaded), findStart(end), &pulls)
	for epoch := first; epoch < end && wait.Sleep(ctx, time.Until(findStart(epoch))); epoch++ {
		if *shouldKill && epoch == loaded+1 {
			f.killMachine()
		}
		if *profilePrefix != "" && epoch == end-1 {
			f.startProfiles(ctx, &group)
		}
		if *verdicts && epoch >= loaded {
			group.Go(func() { verdictResults.add(f.send(ctx, len(f.Coordinators)-1, "/verdict", time.Now())) })
		}
		coordinatorSeconds, edgeSeconds := f.readCPUSeconds()
		freshness := f.measureFreshness(ctx, epoch, findStart(epoch+1))
		wait.Sleep(ctx, time.Until(findStart(epoch+1)))
		laterCoordinatorSeconds, laterEdgeSeconds := f.readCPUSeconds()
		fmt.Printf("epoch %d loaded=%t freshness_seconds=%.2f coordinator_core_seconds=%.1f edge_core_seconds=%.1f\n",
			epoch-first, epoch >= loaded, freshness.Seconds(), laterCoordinatorSeconds-coordinatorSeconds, laterEdgeSeconds-edgeSeconds)
	}
	group.Wait()
	dashboards.print("dashboards")
	pulls.print("pulls")
	verdictResults.print("verdicts")
	return ctx.Err()
}
