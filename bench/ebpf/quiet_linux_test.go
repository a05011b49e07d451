package ebpf_test

import (
	"bytes"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/api/client"
	"github.com/rivermark/sketchmon/internal/demo"
	"github.com/rivermark/sketchmon/internal/input/inputtest"
	"github.com/rivermark/sketchmon/internal/query"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/internal/workload"
)

const (
	quietPacketRate = 3000
	warmUpDuration  = 3 * traffic.EpochDuration
	// measuredDuration is the longest period of the Go runtime's garbage collections.
	measuredDuration = 2 * time.Minute
)

var executableList = flag.String("executables", "", "comma-separated absolute `paths` of sketchmon binaries, whose edges run side by side")

// BenchmarkQuietEdge measures whole edge processes that count a veth interface and report to a cluster.
func BenchmarkQuietEdge(b *testing.B) {
	if *executableList == "" {
		b.Skip("requires -executables")
	}
	executables := strings.Split(*executableList, ",")
	inputtest.CreateVethPair(b, "sender", "receiver")
	cluster, err := demo.Start(b.Context(), demo.Options{Executable: executables[0], Workload: workload.Spec{Scenario: "steady", EdgeCount: 200}})
	if err != nil {
		b.Fatal(err)
	}
	defer func() { _ = cluster.Stop() }() // The measurement does not depend on a clean stop.
	processIDs, startTimes := make([]int, len(executables)), make([]float64, len(executables))
	for i, executable := range executables {
		processIDs[i] = startEdge(b, cluster.Client, executable, fmt.Sprint("quiet-", i))
	}
	socket := inputtest.OpenPacketSocket(b, "sender")
	sendQuietTraffic(b, socket, warmUpDuration)
	for i, processID := range processIDs {
		startTimes[i] = readProcessTime(b, processID)
	}
	sendQuietTraffic(b, socket, measuredDuration)
	for i, processID := range processIDs {
		coreShare := 100 * (readProcessTime(b, processID) - startTimes[i]) / float64(measuredDuration)
		answer, err := cluster.Client.Query(b.Context(), query.Request{Dimension: traffic.DstPort, Edge: fmt.Sprint("quiet-", i)})
		if err != nil || answer.Partial {
			b.Fatalf("%s: answer is %+v, %v, expected a complete one", executables[i], answer, err)
		}
		b.Logf("%s: %.3f%% of a core; resident MiB: %.1f peak, %.1f anonymous, %.1f of the binary and ring; %g packets in the last epoch",
			executables[i], coreShare, readMemory(b, processID, "VmHWM"), readMemory(b, processID, "RssAnon"), readMemory(b, processID, "RssFile"), answer.Total)
	}
	b.ReportMetric(0, "ns/op")
}

// startEdge enrolls and starts an edge, which the end of the benchmark kills.
func startEdge(b *testing.B, admin *client.Client, executable, name string) (processID int) {
	directory := b.TempDir()
	if _, err := admin.Enroll(b.Context(), []api.NewEdge{{Name: name, Region: "fra"}}, directory); err != nil {
		b.Fatal(err)
	}
	command := exec.CommandContext(b.Context(), executable, "edge", "--interface", "receiver",
		"--credential", client.CredentialPath(directory, name), "--data-directory", filepath.Join(directory, "data"))
	if err := command.Start(); err != nil {
		b.Fatal(err)
	}
	b.Cleanup(func() { _ = command.Wait() })
	return command.Process.Pid
}

// sendQuietTraffic draws sources and customers from Zipf distributions of the steady scenario's sizes.
func sendQuietTraffic(b *testing.B, socket *os.File, duration time.Duration) {
	random := rand.New(rand.NewPCG(rand.Uint64(), 0))
	sources, customers := rand.NewZipf(random, 1.01, 1, 49_999), rand.NewZipf(random, 1.01, 1, 19_999)
	start, sentCount := time.Now(), 0
	for ; time.Since(start) < duration; time.Sleep(10 * time.Millisecond) {
		for ; float64(sentCount) < quietPacketRate*time.Since(start).Seconds(); sentCount++ {
			rank, destination := sources.Uint64(), workload.CustomerPrefixes(uint32(customers.Uint64()))[0].Addr()
			source, port := fmt.Sprintf("10.%d.%d.1", rank/256, rank%256), []uint16{443, 443, 80, 53}[random.IntN(4)]
			inputtest.SendFrames(b, socket, inputtest.BuildUDPFrame(source, destination.String(), port, make([]byte, random.IntN(1400))), 1)
		}
	}
}

// readProcessTime returns the CPU nanoseconds of a process's threads.
func readProcessTime(b *testing.B, processID int) (sum float64) {
	paths, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/schedstat", processID)) // The pattern is valid.
	for _, path := range paths {
		sum += readNumber(b, path, "")
	}
	return sum
}

// readMemory returns a field of a process's status in MiB.
func readMemory(b *testing.B, processID int, field string) float64 {
	return readNumber(b, fmt.Sprintf("/proc/%d/status", processID), field+":") / 1024
}

// readNumber returns the number that follows label in a file.
func readNumber(b *testing.B, path, label string) (number float64) {
	content, err := os.ReadFile(path)
	if err == nil {
		_, content, _ = bytes.Cut(content, []byte(label))
		_, err = fmt.Sscan(string(content), &number)
	}
	if err != nil {
		b.Fatalf("read %q from %s: %v", label, path, err)
	}
	return number
}
