package demo

import (
	"runtime"
	"syscall"

	"github.com/rivermark/sketchmon/internal/workload"
)

// What one machine can carry of simulated edges together with their three coordinators.
const (
	edgesPerCore = 400
	bytesPerEdge = 4 << 20
	// filesPerEdge covers three connections, the spool and its lock.
	filesPerEdge       = 5
	maxEdgesPerProcess = 1000
)

// ChooseEdgeCount returns workload.DefaultEdgeCount, or less if this machine cannot carry that many.
func ChooseEdgeCount() int {
	edgeCount := min(workload.DefaultEdgeCount, edgesPerCore*runtime.GOMAXPROCS(0), readFileLimit()/2)
	if memoryBytes := readMemoryBytes(); memoryBytes > 0 {
		edgeCount = min(edgeCount, int(memoryBytes/bytesPerEdge))
	}
	return edgeCount
}

func countEdgeProcesses(edgeCount int) int {
	perProcess := max(1, min(maxEdgesPerProcess, readFileLimit()/(filesPerEdge+1)))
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
