package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime/pprof"
	"slices"
	"time"

	"github.com/rivermark/sketchmon/internal/api/client"
	"github.com/rivermark/sketchmon/internal/coordinator"
	"github.com/rivermark/sketchmon/internal/lab/cluster"
	"github.com/rivermark/sketchmon/internal/setup/configfile"
	"github.com/rivermark/sketchmon/internal/setup/provision"
	"github.com/rivermark/sketchmon/internal/wait"
)

var (
	configFile  = flag.String("serve", "", "internal: run the coordinator of this configuration file")
	clockOffset = flag.Duration("clock-offset", 0, "internal: the offset of that coordinator's clock")
)

// serveCoordinator is `sketchmon coordinator` with a clock offset and a profile.
func serveCoordinator(ctx context.Context) error {
	config, err := coordinator.LoadConfig(*configFile)
	if err != nil {
		return err
	}
	if *profilePrefix != "" {
		file, err := os.Create(*profilePrefix + config.Name)
		if err == nil {
			err = pprof.StartCPUProfile(file)
		}
		if err != nil {
			return err
		}
		defer pprof.StopCPUProfile()
	}
	return coordinator.Run(ctx, config, coordinator.Options{Now: func() time.Time { return time.Now().Add(*clockOffset) }})
}

// shard is three coordinator processes.
type shard struct {
	directory string
	nodes     *cluster.Nodes
	processes []*cluster.Process
	// configPaths is indexed like processes.
	configPaths []string
	client      *client.Client
}

func createShard(directory string) (*shard, error) {
	executable, err := os.Executable()
	if err != nil {
		return nil, err
	}
	s := &shard{directory: directory}
	if s.nodes, err = cluster.ReserveNodes(1, 1, 0); err != nil {
		return nil, err
	}
	files, err := provision.Create(provision.Options{
		Directory: filepath.Join(directory, "cluster"), Shards: s.nodes.Shards, Retention: *retention,
	})
	if err != nil {
		return nil, err
	}
	for _, node := range files.Coordinators {
		s.configPaths = append(s.configPaths, node.ConfigFile)
		s.processes = append(s.processes, &cluster.Process{
			Name:        node.Name,
			Arguments:   []string{executable, "-serve", node.ConfigFile, "-profile", *profilePrefix, "-clock-offset", ""},
			Environment: []string{fmt.Sprint("GOMAXPROCS=", *coreCount)},
			LogPath:     filepath.Join(directory, node.Name+".log"),
		})
	}
	var config client.Config
	if err := configfile.Load(files.AdminClientFile, &config); err != nil {
		return nil, err
	}
	s.client, err = client.New(config)
	return s, err
}

// restart starts all coordinators with their clocks offset, and returns once one leads.
func (s *shard) restart(ctx context.Context, offset time.Duration) error {
	cluster.Stop(s.processes...)
	if err := s.start(offset); err != nil {
		return err
	}
	_, err := s.waitForLeader(ctx)
	return err
}

func (s *shard) start(offset time.Duration) error {
	for _, process := range s.processes {
		process.Arguments[len(process.Arguments)-1] = offset.String()
		if err := process.Start(); err != nil {
			return err
		}
	}
	return nil
}

func (s *shard) waitForLeader(ctx context.Context) (*cluster.Process, error) {
	for wait.Sleep(ctx, 100*time.Millisecond) {
		if index := slices.IndexFunc(s.processes, func(p *cluster.Process) bool { return !p.IsRunning() }); index >= 0 {
			return nil, s.processes[index].DescribeExit()
		}
		status, err := s.client.Status(ctx)
		if err != nil || !status.Ready {
			continue
		}
		for _, process := range s.processes {
			if process.Name == status.Shards[0].Leader {
				return process, nil
			}
		}
	}
	return nil, errors.Join(errors.New("the shard has no leader"), ctx.Err())
}

func (s *shard) killLeader(ctx context.Context) error {
	leader, err := s.waitForLeader(ctx)
	if err != nil {
		return err
	}
	cluster.Kill(leader)
	return leader.Start()
}

// measureDisk returns the mean size of a coordinator's files.
func (s *shard) measureDisk() (byteCount int64) {
	// A file that a coordinator deletes during the walk takes no space.
	_ = filepath.WalkDir(filepath.Join(s.directory, "cluster"), func(_ string, entry fs.DirEntry, err error) error {
		if entry == nil {
			return err
		}
		if info, err := entry.Info(); err == nil {
			byteCount += info.Size()
		}
		return nil
	})
	return byteCount / int64(len(s.processes))
}

func (s *shard) stop() {
	s.client.Close()
	cluster.Stop(s.processes...)
	s.nodes.Release()
}
