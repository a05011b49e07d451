package provision

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/coordinator"
	"github.com/rivermark/sketchmon/internal/coordinator/member"
	"github.com/rivermark/sketchmon/internal/testkit"
)

// describeMachine returns the name, shard and API address from each configuration file of a machine's directory.
func describeMachine(t *testing.T, directory string) (members []string) {
	t.Helper()
	paths, _ := filepath.Glob(filepath.Join(directory, "coordinator*.yaml"))
	for _, path := range paths {
		config, err := coordinator.LoadConfig(path)
		testkit.RequireNoError(t, err)
		_, err = config.LoadReplicaConfig()
		testkit.RequireNoError(t, err)
		members = append(members, fmt.Sprint(config.Name, " ", config.Shard, " ", config.API.Address(), " ", filepath.Base(config.DataDirectory)))
	}
	slices.Sort(members)
	return members
}

func requireMachine(t *testing.T, directory string, expected ...string) {
	t.Helper()
	if actual := describeMachine(t, directory); !slices.Equal(actual, expected) {
		t.Fatalf("%s has the members %q, expected %q", directory, actual, expected)
	}
}

func TestGroupsHaveOneDirectoryForEachMachine(t *testing.T) {
	directory := t.TempDir()
	_, err := Create(Options{Directory: directory, ShardsPerGroup: 2, Shards: [][]Node{parseShard(t, "a=h1,b=h2,c=h3"), parseShard(t, "d=h4:9000,e=h5,f=h6")}})
	testkit.RequireNoError(t, err)
	requireMachine(t, filepath.Join(directory, "a"), "a 0 h1:7700 data", "a.1 1 h1:7703 data-1")
	requireMachine(t, filepath.Join(directory, "d"), "d 2 h4:9000 data", "d.3 3 h4:9003 data-3")

	testkit.RequireNoError(t, os.RemoveAll(filepath.Join(directory, "d")))
	_, err = Reissue(directory, parseShard(t, "d=h9:9003")[0])
	testkit.RequireNoError(t, err)
	requireMachine(t, filepath.Join(directory, "d"), "d 2 h9:9003 data", "d.3 3 h9:9006 data-3")
	if paths, _ := filepath.Glob(filepath.Join(directory, "d", "data*")); paths != nil {
		t.Errorf("the reissued machine has the data %v", paths)
	}
}

func TestFurtherMembersAvoidThePortsOfOtherMachinesOnTheHost(t *testing.T) {
	directory := t.TempDir()
	_, err := Create(Options{Directory: directory, ShardsPerGroup: 2, Shards: [][]Node{parseShard(t, "a=localhost:7700"), parseShard(t, "b=localhost:7704")}})
	testkit.RequireNoError(t, err)
	requireMachine(t, filepath.Join(directory, "a"), "a 0 localhost:7700 data", "a.1 1 localhost:7707 data-1")
	requireMachine(t, filepath.Join(directory, "b"), "b 2 localhost:7704 data", "b.3 3 localhost:7710 data-3")
}

func TestAddedMembersInheritTheSettingsOfTheirMachine(t *testing.T) {
	directory, installed := t.TempDir(), filepath.Join(t.TempDir(), "coordinator")
	_, err := Create(Options{Directory: directory, Retention: time.Minute, Shards: [][]Node{parseShard(t, "a=h1,b=h2,c=h3")}})
	testkit.RequireNoError(t, err)
	testkit.RequireNoError(t, os.Rename(filepath.Join(directory, "a"), installed))
	firstPath := filepath.Join(installed, "coordinator.yaml")
	text, err := os.ReadFile(firstPath)
	testkit.RequireNoError(t, err)
	testkit.RequireNoError(t, os.WriteFile(firstPath, []byte(strings.Replace(string(text), "1m0s", "1h", 1)), 0o600))

	_, err = AddShard(directory, parseShard(t, "c=h3,b=h2,a=h1"))
	testkit.RequireNoError(t, err)
	_, err = AddShards(directory, []Node{{Name: "a"}, {Name: "b"}, {Name: "c"}}, 3, ShardRole{})
	testkit.RequireNoError(t, err)
	testkit.RequireNoError(t, os.CopyFS(installed, os.DirFS(filepath.Join(directory, "a")))) // It overwrites no file.
	requireMachine(t, installed, "a 0 h1:7700 data", "a.1 1 h1:7703 data-1", "a.2 2 h1:7706 data-2")
	if config, err := coordinator.LoadConfig(filepath.Join(installed, "coordinator-2.yaml")); err != nil || config.Retention != time.Hour {
		t.Errorf("the added member has the retention %s and the error %v, expected the operator's hour", config.Retention, err)
	}
}

func TestInvalidGroupIsRefusedWithoutChanges(t *testing.T) {
	directory := t.TempDir()
	_, err := Create(Options{Directory: directory, ShardsPerGroup: 2, Shards: [][]Node{parseShard(t, "a=h1,b=h2,c=h3"), parseShard(t, "d=h4,e=h5,f=h6")}})
	testkit.RequireNoError(t, err)
	for _, test := range []struct {
		machines   string
		shardCount int
		expected   string
	}{
		{"a=h1,b=h2,d=h4", 0, `"d" is not in an existing group`},
		{"x=h7,b=h2,y=h8", 0, `"x" is not in an existing group`},
		{"a=h1,a=h1,b=h2", 0, "one whole group"},
		{"a=h9,b=h2,c=h3", 0, "--reissue"},
		{"a=h1,b=h2,c=h3", 2, "already has 2 shards"},
		{"a=h1,b=h2,c=h3", 21, "outside [1, 20]"},
		{"x=h1:8000,y=h4:8000,z=h7", 0, "spread across groups"},
		{"x=h1:7704,y=h2:8000,z=h3:8000", 0, `both use "h1:7705"`},
		{"x=h7:65532", 2, "no 3 free ports"},
		{"a.4=h1:8000,b.4=h2:8000,d.4=h3:8000", 0, "spread across groups"},
		{"x.4=h7", 0, "does not match"},
	} {
		if _, err := AddShards(directory, parseShard(t, test.machines), test.shardCount, ShardRole{}); err == nil || !strings.Contains(err.Error(), test.expected) {
			t.Errorf("AddShards(%s, %d) returned %v, expected %q", test.machines, test.shardCount, err, test.expected)
		}
	}
	if _, err := Reissue(directory, parseShard(t, "a=h4:8000")[0]); err == nil || !strings.Contains(err.Error(), "spread across groups") {
		t.Errorf("Reissue onto another group's host returned %v", err)
	}
	if cluster, err := loadLayout(directory); err != nil || len(cluster.Shards) != 4 {
		t.Errorf("the layout has %d shards and the error %v, expected 4", len(cluster.Shards), err)
	}
}

func TestFirstElectionFollowsThePreferredLeaders(t *testing.T) {
	var cluster layout
	testkit.RequireNoError(t, cluster.addGroups([][]Node{parseShard(t, "c=h3,a=h1,b=h2"), parseShard(t, "d=h4,e=h5,f=h6")}, 4, 4))
	change := catalog.Change{Version: 1}
	for number := range cluster.Shards {
		change.Shards = append(change.Shards, member.DescribeShard(number, cluster.listMembers(number)))
	}
	current := catalog.New()
	testkit.RequireNoError(t, current.Apply(change))
	for number := range cluster.Shards {
		var actual []string
		for _, listed := range cluster.listMembers(number) {
			actual = append(actual, listed.Name)
		}
		if expected := current.ListPreferredLeaders(number); !slices.Equal(actual, expected) {
			t.Errorf("shard %d is bootstrapped in the order %v, expected %v", number, actual, expected)
		}
	}
}
