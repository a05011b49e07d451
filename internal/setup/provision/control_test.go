package provision

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/rivermark/sketchmon/internal/coordinator"
	"github.com/rivermark/sketchmon/internal/testkit"
)

// expectRegionless expects exactly the named coordinators of the cluster in directory to have no_regions.
func expectRegionless(t *testing.T, directory string, expected ...string) {
	t.Helper()
	var actual []string
	paths, _ := filepath.Glob(filepath.Join(directory, "*", "coordinator*.yaml"))
	for _, path := range paths {
		config, err := coordinator.LoadConfig(path)
		testkit.RequireNoError(t, err)
		if config.NoRegions {
			actual = append(actual, config.Name)
		}
	}
	if !slices.Equal(actual, expected) {
		t.Errorf("the coordinators without regions are %q, expected %q", actual, expected)
	}
}

func TestOnlySeveralReplicatedShardsGetAControlShard(t *testing.T) {
	three, one := parseShard(t, "a=h1,b=h2,c=h3"), parseShard(t, "d=h4")
	for _, test := range []struct {
		options  Options
		expected ControlPlacement
	}{
		{Options{Shards: [][]Node{three}}, ControlWithRegions},
		{Options{Shards: [][]Node{three}, ShardsPerGroup: 2}, ControlOnFirstGroup},
		{Options{Shards: [][]Node{three, one}}, ControlOnFirstGroup},
		{Options{Shards: [][]Node{one, three}}, ControlWithRegions},
	} {
		if actual := test.options.ChooseControlPlacement(); actual != test.expected {
			t.Errorf("%+v has the placement %d, expected %d", test.options, actual, test.expected)
		}
	}
}

func TestControlShardIsNotAmongTheShardsPerGroup(t *testing.T) {
	directory := t.TempDir()
	groups := [][]Node{parseShard(t, "a=h1,b=h2,c=h3"), parseShard(t, "d=h4,e=h5,f=h6")}
	_, err := Create(Options{Directory: directory, Shards: groups, Control: ControlOnFirstGroup})
	testkit.RequireNoError(t, err)
	_, err = AddShards(directory, groups[0], 2, ShardRole{})
	testkit.RequireNoError(t, err)
	requireMachine(t, filepath.Join(directory, "a"), "a 0 h1:7700 data", "a.1 1 h1:7703 data-1", "a.3 3 h1:7706 data-3")
	requireMachine(t, filepath.Join(directory, "d"), "d 2 h4:7700 data")
	testkit.RequireNoError(t, os.RemoveAll(filepath.Join(directory, "b")))
	_, err = Reissue(directory, Node{Name: "b"})
	testkit.RequireNoError(t, err)
	expectRegionless(t, directory, "a", "b", "c")

	_, err = Create(Options{Directory: t.TempDir(), Shards: groups[:1], ShardsPerGroup: maxShardsPerGroup, Control: ControlOnFirstGroup})
	testkit.RequireNoError(t, err)
}

func TestControlShardAndWitnessOnTheirOwnMachines(t *testing.T) {
	options := Options{Directory: t.TempDir(), Shards: [][]Node{parseShard(t, "x=h1,y=h2,z=h3")}, ShardsPerGroup: 2, Control: ControlAlone}
	if _, err := Create(options); err == nil || !strings.Contains(err.Error(), "needs a second") {
		t.Fatalf("a cluster without a shard for regions returns %v, expected a refusal", err)
	}
	options.Shards = append(options.Shards, parseShard(t, "a=h4"))
	_, err := Create(options)
	testkit.RequireNoError(t, err)
	_, err = AddShards(options.Directory, parseShard(t, "w=h5"), 0, ShardRole{HasNoRegions: true})
	testkit.RequireNoError(t, err)
	requireMachine(t, filepath.Join(options.Directory, "x"), "x 0 h1:7700 data")
	requireMachine(t, filepath.Join(options.Directory, "a"), "a 1 h4:7700 data", "a.2 2 h4:7703 data-2")
	expectRegionless(t, options.Directory, "w", "x", "y", "z")
}
