// Package testcluster runs production coordinators and edges in the virtual time of testing/synctest, on an
// in-memory network and with the coordinators' disks in memory. time.Sleep advances the whole cluster, and a minute
// costs about 0.3 s of CPU time for each coordinator. Nothing is sampled or rounded, so counts compare exactly.
//
// A test in Go starts with Run and Start:
//
//	testcluster.Run(t, func(t *testing.T) {
//		c := testcluster.Start(t, testcluster.Options{ShardCount: 2})
//		h := c.NewHost("a")
//		testkit.RequireNoError(t, h.Enroll(api.NewEdge{Region: "ams"}))
//		h.Start()
//		c.SetShardIsolated(1, true)
//		time.Sleep(time.Minute)
//		answer, err := c.Admin().Query(t.Context(), query.Request{Dimension: traffic.DstPort})
//		// Compare answer with h.ListFlows(answer.Epoch, traffic.Ingress).
//	})
//
// A failure scenario is better written as a text file for the package script. This package imports coordinator and
// edge, so the tests of those and of their dependencies must import it from an external test package.
package testcluster

import (
	"bytes"
	"flag"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
)

var shouldShowLog = flag.Bool("log", false, "print the logs of the coordinators and edges of testcluster")

// childVariable is set in the environment of a process that NewProcess starts.
const childVariable = "SKETCHMON_TESTCLUSTER_CHILD"

// Run calls test in a synctest bubble, in a new process that runs only t. Pebble pools channels globally, and a channel
// belongs to the bubble that made it, so a process can have only one. The code of t before Run runs in both processes.
func Run(t *testing.T, test func(t *testing.T)) {
	t.Helper()
	if os.Getenv(childVariable) != "" {
		synctest.Test(t, test)
		return
	}
	output, err := NewProcess(t, os.Args[0], t.Name(), listInheritedFlags()...).CombinedOutput()
	switch {
	case err != nil:
		t.Errorf("%v\n%s", err, output)
	case !bytes.Contains(output, []byte("--- PASS: "+t.Name()+" ")):
		t.Errorf("the child process has not passed %s:\n%s", t.Name(), output)
	case testing.Verbose() || *shouldShowLog:
		t.Logf("%s", output)
	}
}

// NewProcess returns a command that runs the test testName of binary as the child of Run. It has one processor
// and collects garbage seldom, which is the fastest in virtual time.
func NewProcess(t *testing.T, binary, testName string, arguments ...string) *exec.Cmd {
	var patterns []string
	for level := range strings.SplitSeq(testName, "/") {
		patterns = append(patterns, "^"+regexp.QuoteMeta(level)+"$")
	}
	own := []string{"-test.run=" + strings.Join(patterns, "/"), "-test.v", "-test.timeout=10m"}
	command := exec.CommandContext(t.Context(), binary, slices.Concat(own, arguments)...)
	command.Env = append(os.Environ(), childVariable+"=1", "GOMAXPROCS=1", "GOGC=400")
	return command
}

// listInheritedFlags returns the flags of this process, except those of the testing package that select or report tests.
func listInheritedFlags() (arguments []string) {
	flag.Visit(func(f *flag.Flag) {
		if !strings.HasPrefix(f.Name, "test.") || f.Name == "test.short" || f.Name == "test.gocoverdir" {
			arguments = append(arguments, "-"+f.Name+"="+f.Value.String())
		}
	})
	return arguments
}
