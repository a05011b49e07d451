//go:build linux

package faults

import (
	"fmt"
	"math/rand/v2"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/lab/audit"
	"github.com/rivermark/sketchmon/internal/lab/cluster"
	"github.com/rivermark/sketchmon/internal/loopback"
	"github.com/rivermark/sketchmon/internal/setup/provision"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// This build runs beside the last two releases, and opens the data of an older one.
const (
	olderReleaseCommit    = "2b44958"
	previousReleaseCommit = "94e35a2e"
	latestReleaseCommit   = "069217c1"
)

// release is the binaries of a commit. Its test binary hosts released edges for this harness.
type release struct{ commit, sketchmonBinary, childBinary string }

func newUpgradeOptions(t *testing.T, commit string) clusterOptions {
	testkit.SkipUnlessSlowTier(t, "builds a released version")
	t.Parallel()
	options := newOptions(t, 2, 16)
	options.release, options.sketchmonBinary = buildRelease(t, commit), buildSketchmon(t)
	options.tracePath = writeTrace(t, options)
	options.hasPullsAndEgress, options.pulledTruthBudget = true, 500
	return options
}

// TestUpgradeOfAnOlderRelease stops all coordinators across a boundary, so that the edges spool, and upgrades every process.
// The cluster takes no change while one coordinator still runs the older release.
func TestUpgradeOfAnOlderRelease(t *testing.T) {
	result := runScripts(t, newUpgradeOptions(t, olderReleaseCommit), script{faults: []fault{{"upgrade everything", func(i *injector) {
		sleepUntilPhase(-time.Second)
		cluster.Stop(unwrapProcesses(listProcesses(i.members))...)
		sleepUntilPhase(2 * time.Second)
		for _, host := range i.hosts {
			i.upgradeHost(host)
		}
		lastIndex := len(i.members) - 1
		for index, m := range i.members {
			if index != lastIndex {
				m.Arguments[0] = i.sketchmonBinary
			}
			m.start()
		}
		i.expectFeatureVersions(catalog.FeatureVersion, catalog.SecondFeatureVersion)
		_, err := i.members[0].client.ChangeCustomers(t.Context(), []byte("192.0.2.1,a"), api.CustomerMapOptions{IsConfirmed: true})
		if err == nil || !strings.Contains(err.Error(), "start every coordinator with this release") {
			i.addViolation(audit.Recovery, "a change beside the older release gives the error %v, expected a refusal", err)
		}
		i.upgradeMembers(lastIndex)
		i.expectFeatureVersions(catalog.FeatureVersion, catalog.FeatureVersion)
	}}}})
	result.reportResult()
	if count := result.counts["final edge-epochs no_summary"]; count > 0 {
		t.Errorf("%d edge-epochs have no summary", count)
	}
}

func (i *injector) upgradeHost(host *process) {
	i.killProcesses(host)
	host.Arguments[0] = i.childBinary
	host.start()
}

func buildRelease(t *testing.T, commit string) *release {
	directory := t.TempDir()
	archive := filepath.Join(directory, "source.tar")
	if output, err := exec.CommandContext(t.Context(), "git", "-C", "../..", "archive", "-o", archive, commit).CombinedOutput(); err != nil {
		testkit.SkipUnlessRequired(t, "requires commit %s: %v: %s", commit, err, output)
	}
	testkit.RequireNoError(t, exec.CommandContext(t.Context(), "tar", "-xf", archive, "-C", directory).Run())
	built := &release{commit, filepath.Join(directory, "released"), filepath.Join(directory, "released.test")}
	// With -trimpath the build cache serves the next run, which has another directory.
	runGoCommand(t, "-C", directory, "build", "-trimpath", "-buildvcs=false", "-o", built.sketchmonBinary, "./cmd/sketchmon")
	runGoCommand(t, "-C", directory, "test", "-trimpath", "-c", "-vet=off", "-o", built.childBinary, "./test/faults")
	return built
}

// provisionRelease runs the released init, which gives each coordinator three consecutive ports.
func (c *harness) provisionRelease(directory string) (files provision.Cluster) {
	arguments := []string{"init", directory}
	if c.release.commit == latestReleaseCommit {
		arguments = append(arguments, "--no-regions=false") // By default it adds a shard without regions.
	}
	// The upgrades from all releases run at once, on one address.
	firstPort := map[string]int{olderReleaseCommit: 9500, previousReleaseCommit: 9600, latestReleaseCommit: 9700}[c.release.commit]
	for shard := range c.shardCount {
		var nodes []string
		for index := shard * memberCount; index < (shard+1)*memberCount; index++ {
			name := fmt.Sprint("coordinator-", index+1)
			nodes = append(nodes, fmt.Sprintf("%s=%s:%d", name, loopback.GetProcessHost(), firstPort+3*index))
			files.Coordinators = append(files.Coordinators, provision.Coordinator{Name: name, ConfigFile: filepath.Join(directory, name, "coordinator.yaml")})
		}
		arguments = append(arguments, "--shard", strings.Join(nodes, ","))
	}
	c.requireNoError(exec.CommandContext(c.t.Context(), c.release.sketchmonBinary, arguments...).Run())
	files.AdminClientFile = filepath.Join(directory, "client.yaml")
	return files
}

// enrollWithRelease is loadgen.Enroll by the released command.
func (c *harness) enrollWithRelease(credentialDirectory string) (firstEpoch traffic.Epoch, err error) {
	output, err := exec.CommandContext(c.t.Context(), c.release.sketchmonBinary, "loadgen", "enroll", "--trace", c.tracePath,
		"--credentials", credentialDirectory, "--config", filepath.Join(c.directory, "cluster", "client.yaml")).CombinedOutput()
	if err != nil {
		return 0, fmt.Errorf("%w: %s", err, output)
	}
	_, err = fmt.Sscan(regexp.MustCompile(`\d{9}`).FindString(string(output)), &firstEpoch)
	return firstEpoch, err
}

// writeTrace returns a trace, because its traffic is the same in every version and that of a scenario need not be.
func writeTrace(t *testing.T, options clusterOptions) (path string) {
	const flowCount, regionCount = 1000, 4
	random := rand.New(rand.NewPCG(options.seed, 0))
	trace := []byte("start_ms,duration_ms,edge,region,src_addr,customer,dst_port,packets,packet_bytes\n")
	for edge := range options.edgeCount {
		for rank := range flowCount {
			trace = fmt.Appendf(trace, "0,600000,edge-%02d,region-%d,10.%d.%d.1,customer-%d,%d,%d,%d\n", edge, edge*regionCount/options.edgeCount,
				random.IntN(8), random.IntN(256), random.IntN(50), probePort+rank%100, 30_000_000/(rank+1), 64+random.IntN(1400))
		}
	}
	return testkit.WriteFile(t, "trace.csv", trace)
}
