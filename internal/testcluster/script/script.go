// Package script runs failure scenarios on a testcluster. A scenario is a text file in the format of
// github.com/cockroachdb/datadriven, whose blocks may have several commands:
//
//	# An isolated shard makes the fleet's answer partial.
//	init shards=2
//	enroll a region=ams shard=0
//	enroll b region=sin shard=1
//	wait 30s
//	isolate shard=1
//	query
//	----
//	query: partial, short; covers a; lacks b (shard_unreachable)
//
// A command prints its own line and its result, or nothing if it only succeeds. The flag -rewrite records the
// output, and -log prints the logs. A wrong answer fails the test even with -rewrite. The commands are the
// keys of Commands, and each one's function documents its arguments.
package script

import (
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"

	"github.com/rivermark/sketchmon/internal/coordinator"
	"github.com/rivermark/sketchmon/internal/testcluster"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// Command runs one line. It returns the text to print, which may be empty, or the error of the product.
type Command func(*Scenario, *Line) (string, error)

// Commands holds the commands of every scenario, by name.
var Commands = map[string]Command{
	"init":      initCluster,
	"add-shard": addShard,
	"wait":      wait,
	"mark":      markEpoch,

	"enroll":        enrollHost,
	"create-token":  createToken,
	"revoke-token":  revokeToken,
	"join":          joinHost,
	"leave":         leaveHost,
	"remove":        removeHost,
	"update":        updateHost,
	"rotate":        rotateCredential,
	"set-customers": setCustomers,
	"move":          moveRegion,

	"start":       startProcesses,
	"stop":        stopProcesses,
	"crash":       crashProcesses,
	"erase":       eraseDisks,
	"relocate":    relocateNodes,
	"isolate":     isolate,
	"heal":        heal,
	"set-clock":   setClock,
	"end-traffic": endTraffic,

	"add-relay":         addRelay,
	"remove-relay":      removeRelay,
	"set-relay":         setRelayState,
	"relays":            listRelays,
	"count-bundled":     countBundled,
	"wait-for-boundary": waitForBoundary,
	"crash-leader":      crashLeader,

	"backup":   takeBackup,
	"restore":  restoreBackup,
	"force":    forceMember,
	"drill":    startDrill,
	"empty":    createEmpty,
	"activate": activateShards,
	"confirm":  confirmRoster,

	"query":   queryCounts,
	"roster":  listRoster,
	"regions": listRegions,
	"status":  describeStatus,
	"logs":    compareLogs,
}

// Scenario is the state of one file.
type Scenario struct {
	// Cluster is nil until the command init.
	*testcluster.Cluster
	T *testing.T

	hosts   map[string]*host
	relays  map[string]*testcluster.Relay
	backups map[string]testcluster.Backup
	drills  map[string]*testcluster.Node
	marks   map[string]traffic.Epoch
	// customers has the customer of each of testcluster.StandardFlows.
	customers timeline[[]string]
}

// RunFiles runs each file below path as a parallel subtest. extra, which may be nil, adds to Commands.
func RunFiles(t *testing.T, path string, extra map[string]Command) {
	commands := maps.Clone(Commands)
	maps.Copy(commands, extra)
	datadriven.Walk(t, path, func(t *testing.T, path string) {
		t.Parallel()
		testcluster.Run(t, func(t *testing.T) {
			time.Sleep(time.Until(startTime))
			s := &Scenario{
				T:       t,
				hosts:   map[string]*host{},
				relays:  map[string]*testcluster.Relay{},
				backups: map[string]testcluster.Backup{},
				drills:  map[string]*testcluster.Node{},
				marks:   map[string]traffic.Epoch{},
			}
			datadriven.RunTest(t, path, func(_ *testing.T, block *datadriven.TestData) string { return s.runBlock(commands, block) })
		})
	})
}

var startTime = time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)

var (
	// detailPattern matches the URL before an error, and the advice and the details after it, which vary with timing.
	detailPattern = regexp.MustCompile(`^http://\S+ |(?s)(\n|; | \(|: (no reply|no coordinator|shard \d+ is unavailable)).*`)
	// variablePattern matches the times, epochs, versions and digests in an error, and the members that win elections.
	variablePattern = regexp.MustCompile(`\d{4}-\d\d-\d\d[T ][\d:.]+Z?|\b[\da-f]{9,}\b|shard\d+-\d+ at \S+`)
)

func (s *Scenario) runBlock(commands map[string]Command, block *datadriven.TestData) string {
	var output strings.Builder
	for text := range strings.SplitSeq(block.FullCmd()+"\n"+block.Input, "\n") {
		if text = strings.TrimSpace(text); text == "" || strings.HasPrefix(text, "#") {
			continue
		}
		line := parseLine(s.T, block.Pos, text)
		command := commands[line.Cmd]
		if command == nil || s.Cluster == nil && line.Cmd != "init" {
			line.Fatalf(s.T, "expected init and then one of %v", slices.Sorted(maps.Keys(commands)))
		}
		if s.Cluster != nil {
			s.Logger.Info("running a command", "line", text)
		}
		result, err := command(s, line)
		line.requireAllUsed()
		if err != nil {
			message := detailPattern.ReplaceAllString(err.Error(), "")
			result = "error: " + variablePattern.ReplaceAllString(message, "_")
		}
		if result != "" {
			fmt.Fprintf(&output, "%s: %s\n", text, result)
		}
	}
	if output.Len() == 0 {
		return "ok"
	}
	return output.String()
}

// initCluster is "init [shards=N] [members=N] [retention=DURATION]". It starts the cluster.
// The argument no-regions=N makes that shard take none.
func initCluster(s *Scenario, line *Line) (string, error) {
	regionlessShard := line.Int("no-regions", -1)
	s.Cluster = testcluster.Start(s.T, testcluster.Options{
		ShardCount:  line.Int("shards", 1),
		MemberCount: line.Int("members", 1),
		Retention:   line.Duration("retention", 0),
		EditConfig:  func(config *coordinator.Config) { config.NoRegions = config.Shard == regionlessShard },
	})
	return "", nil
}

// addShard is "add-shard".
func addShard(s *Scenario, _ *Line) (string, error) {
	s.AddShard()
	return "", nil
}

// wait is "wait DURATION".
func wait(s *Scenario, line *Line) (string, error) {
	duration, err := time.ParseDuration(line.Subject())
	if err != nil {
		line.Fatalf(s.T, "%v", err)
	}
	time.Sleep(duration)
	return "", nil
}

// markEpoch is "mark NAME". It names the next epoch, for the arguments that take a MARK.
func markEpoch(s *Scenario, line *Line) (string, error) {
	s.marks[line.Subject()] = traffic.EpochAt(time.Now()) + 1
	return "", nil
}

// FindMark returns the epoch of the mark in the argument key, or fallback if the line lacks that argument.
func (s *Scenario) FindMark(line *Line, key string, fallback traffic.Epoch) traffic.Epoch {
	if name := line.Text(key, ""); name != "" {
		return findNamed(line, "mark", s.marks, name)
	}
	return fallback
}

func findNamed[T any](line *Line, kind string, values map[string]T, name string) T {
	value, exists := values[name]
	if !exists {
		line.Fatalf(line.t, "no %s has the name %q", kind, name)
	}
	return value
}
