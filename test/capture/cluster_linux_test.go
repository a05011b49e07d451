// Package capture_test runs real edge processes with each input against a real cluster,
// in a private network namespace, and compares the answers with the sender's own counts.
package capture_test

import (
	"context"
	"errors"
	"flag"
	"log"
	"maps"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/api/client"
	"github.com/rivermark/sketchmon/internal/edge/input/inputtest"
	"github.com/rivermark/sketchmon/internal/lab/cluster"
	"github.com/rivermark/sketchmon/internal/lab/workload"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// executableVariable passes the path of the sketchmon binary into the namespace.
const executableVariable = "SKETCHMON_TEST_EXECUTABLE"

func TestMain(m *testing.M) {
	flag.Parse()
	exitCode, err := buildAndRun(m)
	if err != nil {
		log.Fatal(err)
	}
	os.Exit(exitCode)
}

// buildAndRun builds outside the namespace, where the go command can download modules.
func buildAndRun(m *testing.M) (exitCode int, err error) {
	if testing.Short() || os.Getenv(executableVariable) != "" {
		return m.Run(), nil
	}
	directory, err := os.MkdirTemp("", "sketchmon-capture-")
	if err != nil {
		return 0, err
	}
	defer os.RemoveAll(directory)
	executable := filepath.Join(directory, "sketchmon")
	if err := testkit.BuildExecutable(executable); err != nil {
		return 0, err
	}
	os.Setenv(executableVariable, executable)
	return inputtest.RunInNamespace(m), nil
}

type countsByKey = map[string]inputtest.Counts

// fixture is three coordinator processes with one idle simulated edge.
type fixture struct {
	*cluster.Cluster
	sketch traffic.SketchKind
	// customerEpoch is the first epoch with the customer map.
	customerEpoch traffic.Epoch
}

func startCluster(t *testing.T, sketch traffic.SketchKind) *fixture {
	return startLayerCluster(t, sketch, 0)
}

// startLayerCluster starts a cluster that counts flows, unless maxDelay is 0.
func startLayerCluster(t *testing.T, sketch traffic.SketchKind, maxDelay time.Duration) *fixture {
	const trace = "start_ms,duration_ms,edge,region,src_addr,customer,dst_port,packets,packet_bytes\n0,1,idle,lab,192.0.2.1,even,1,1,64\n"
	started, err := cluster.Start(t.Context(), cluster.Options{
		Executable: os.Getenv(executableVariable), Sketch: sketch, MaxDelay: maxDelay, Workload: workload.Spec{TracePath: testkit.WriteFile(t, "trace.csv", trace)},
	})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if err := started.Stop(); err != nil {
			t.Error(err)
		}
	})
	customers, err := started.Client.SetCustomers(t.Context(), []byte(customerCSV))
	if err != nil {
		t.Fatal(err)
	}
	return &fixture{Cluster: started, sketch: sketch, customerEpoch: customers.FirstEpoch}
}

// newEdgeProcess enrolls an edge and returns its command, which the end of the test kills.
func (c *fixture) newEdgeProcess(t *testing.T, name string, inputArguments ...string) *exec.Cmd {
	directory := t.TempDir()
	if _, err := c.Client.Enroll(t.Context(), []api.NewEdge{{Name: name, Region: "lab"}}, directory); err != nil {
		t.Fatal(err)
	}
	return exec.CommandContext(t.Context(), os.Getenv(executableVariable), append([]string{
		"edge", "--credential", client.CredentialPath(directory, name), "--data-directory", filepath.Join(directory, "data"),
	}, inputArguments...)...)
}

// startEdge starts a new edge, and returns the first epoch that it must cover.
func (c *fixture) startEdge(t *testing.T, name string, inputArguments ...string) (*os.Process, traffic.Epoch) {
	command := c.newEdgeProcess(t, name, inputArguments...)
	command.Stderr = t.Output()
	if err := command.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = command.Wait() })
	const startupTime = 3 * time.Second
	return command.Process, max(c.customerEpoch, traffic.EpochAt(time.Now().Add(startupTime))+1)
}

// waitForAnswer returns the answer to request once the edge has reported the epoch.
func (c *fixture) waitForAnswer(t *testing.T, edge string, epoch traffic.Epoch, request query.Request) *query.Answer {
	t.Helper()
	request.Edge = edge
	request.Epoch = &epoch
	ctx, cancel := context.WithDeadline(t.Context(), epoch.End().Add(time.Minute))
	defer cancel()
	for time.Sleep(time.Until(epoch.End())); ; time.Sleep(200 * time.Millisecond) {
		answer, err := c.Client.Query(ctx, request)
		if err == nil && (len(answer.Coverage.Missing) == 0 || answer.Coverage.Missing[0].Reason != traffic.ReasonNoSummary) {
			return answer
		}
		if ctx.Err() != nil {
			t.Fatalf("edge %s has not reported epoch %d: %v", edge, epoch, errors.Join(err, ctx.Err()))
		}
	}
}

func selectMeasure(counts inputtest.Counts, measure traffic.Measure) float64 {
	if measure == traffic.Bytes {
		return float64(counts.Bytes)
	}
	return float64(counts.Packets)
}

// assertCounts checks that an epoch is complete, has exactly the totals of truth, and has valid intervals.
func (c *fixture) assertCounts(t *testing.T, edge string, epoch traffic.Epoch, truth map[traffic.Dimension]countsByKey) {
	t.Helper()
	for _, measure := range []traffic.Measure{traffic.Packets, traffic.Bytes} {
		for dimension, countsByKey := range truth {
			var expected float64
			for _, counts := range countsByKey {
				expected += selectMeasure(counts, measure)
			}
			if answer := c.waitForAnswer(t, edge, epoch, query.Request{Dimension: dimension, Measure: measure}); answer.Partial || answer.Total != expected {
				t.Errorf("epoch %d has %g %s by %s with coverage %+v, expected all of %g", epoch, answer.Total, measure, dimension, answer.Coverage, expected)
			}
		}
	}
	c.assertIntervals(t, edge, epoch, truth)
}

// assertIntervals checks that the intervals hold truth. An edge draws its own seeds, so the
// misses may exceed 5% by 5 deviations, and a false failure has a probability below 1e-5.
func (c *fixture) assertIntervals(t *testing.T, edge string, epoch traffic.Epoch, truth map[traffic.Dimension]countsByKey) {
	t.Helper()
	for _, measure := range []traffic.Measure{traffic.Packets, traffic.Bytes} {
		var resultCount, missCount, largestShare float64
		for dimension, counts := range truth {
			answer := c.waitForAnswer(t, edge, epoch, query.Request{Dimension: dimension, Measure: measure, Keys: slices.Sorted(maps.Keys(counts))})
			for _, result := range answer.Results {
				expected := selectMeasure(counts[result.Key], measure)
				if resultCount++; expected < result.Lower || expected > result.Upper {
					missCount++
				}
				largestShare = max(largestShare, result.Lower/answer.Total)
			}
		}
		t.Logf("%s: %g of %g intervals miss the true count", measure, missCount, resultCount)
		// Intervals from 0 to the total would hold too, so one lower bound must be substantial.
		if allowed := 0.05*resultCount + 5*math.Sqrt(0.05*0.95*resultCount); missCount > allowed || !(largestShare > 0.05) {
			t.Errorf("%g of %g intervals miss the true %s, expected at most %.1f; the largest lower bound is %g of the total",
				missCount, resultCount, measure, allowed, largestShare)
		}
	}
}
