package cluster

import (
	"runtime"
	"syscall"
	"time"

	"github.com/rivermark/sketchmon/internal/lab/replay"
	"github.com/rivermark/sketchmon/internal/lab/workload"
)

// What one machine can carry of simulated edges together with their three coordinators.
const (
	edgesPerCore = 300
	// baseEdgeCount is the cost, in edges, of the work that does not shrink with the fleet.
	baseEdgeCount = 200
	bytesPerEdge  = 4 << 20
	baseBytes     = 2 << 30
	minEdgeCount  = 100
	// filesPerEdge covers three connections, the spool and its lock.
	filesPerEdge       = 5
	maxEdgesPerProcess = 1000
)

// ChooseEdgeCount returns workload.DefaultEdgeCount, or less if this machine cannot carry that many.
func ChooseEdgeCount() int {
	edgeCount := min(workload.DefaultEdgeCount, edgesPerCore*runtime.GOMAXPROCS(0)-baseEdgeCount, readFileLimit()/2)
	if memoryBytes := readMemoryBytes(); memoryBytes > 0 {
		edgeCount = min(edgeCount, max(minEdgeCount, int((memoryBytes-baseBytes)/bytesPerEdge)))
	}
	return edgeCount
}

// estimateStartupTime is how long edgeCount edges take to connect and download the customer map.
func estimateStartupTime(edgeCount int) time.Duration {
	const baseTime, cpuTimePerEdge = 2 * time.Second, 15 * time.Millisecond
	return baseTime + cpuTimePerEdge*time.Duration(edgeCount/runtime.GOMAXPROCS(0))
}

func countEdgeProcesses(edgeCount int, isReplayed bool) int {
	perProcess := max(1, min(maxEdgesPerProcess, readFileLimit()/(filesPerEdge+1)))
	if isReplayed {
		perProcess = max(1, min(replay.MaxEdgeCount, readFileLimit()/(CoordinatorsPerShard+1)))
	}
	return (edgeCount + perProcess - 1) / perProcess
}

// readFileLimit returns the most open files of a process. Go raises the soft limit to the hard one.
func readFileLimit() int {
	var limit syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) != nil {
		return 1024
	}
	return int(min(limit.Cur, 1<<20))
}
